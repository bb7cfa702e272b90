//! A folder of PEM files, named as in a Kubernetes TLS secret.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use rustls::CertificateError::{Expired, ExpiredContext, NotValidYetContext};
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{NamedGroup, RootCertStore};

use crate::reload::{Reloading, read};

const CERTIFICATE: &str = "tls.crt";
const KEY: &str = "tls.key";
const AUTHORITY: &str = "ca.crt";

/// A cluster member's files, for a library that wants to parse them itself.
pub struct Pems {
    pub certificate: Vec<u8>,
    pub key: Vec<u8>,
    pub authority: Vec<u8>,
}

impl Pems {
    pub fn follow(dir: &Path) -> Result<Reloading<Self>> {
        // Such a library takes the process's provider. It is an error only that there is one already.
        _ = Arc::unwrap_or_clone(provider()).install_default();
        follow(dir, Self::read)
    }

    fn read(dir: &Path) -> Result<Self> {
        // Only for its errors, which name the file at fault.
        member(dir)?;
        let [certificate, key, authority] = files(dir).map(|file| read(&file).map(Vec::from));
        Ok(Self { certificate: certificate?, key: key?, authority: authority? })
    }
}

pub fn provider() -> Arc<CryptoProvider> {
    let mut provider = aws_lc_rs::default_provider();
    // etcd 3.5 takes the first group that it knows, and P-384 costs it 20 ms for each node.
    provider.kx_groups.sort_by_key(|group| group.name() == NamedGroup::secp384r1);
    Arc::new(provider)
}

/// What `load` makes of the folder, now and after each change.
pub fn follow<T: Send + Sync + 'static>(
    dir: &Path,
    load: impl Fn(&Path) -> Result<T> + Send + 'static,
) -> Result<Reloading<T>> {
    let dir = dir.to_owned();
    Reloading::new(files(&dir).into(), move || load(&dir))
}

fn files(dir: &Path) -> [PathBuf; 3] {
    [CERTIFICATE, KEY, AUTHORITY].map(|name| dir.join(name))
}

/// Our own certificate chain, and the key that goes with it.
pub fn identity(dir: &Path) -> Result<CertifiedKey> {
    let (chain, file) = (certificates(&dir.join(CERTIFICATE))?, dir.join(KEY));
    let key = PrivateKeyDer::from_pem_slice(read(&file)?.as_bytes()).ok().with_context(|| {
        format!("`{}` holds no key\nhint: give a PEM key without a passphrase", file.display())
    })?;
    CertifiedKey::from_der(chain, key, &provider()).with_context(|| {
        format!(
            "`{}` does not go with `{CERTIFICATE}`\nhint: copy both from where they were made",
            file.display()
        )
    })
}

/// For a certificate from `dir` whose authority we do not know. Its dates are checked before that is sought.
pub fn check_dates(identity: &CertifiedKey, dir: &Path) -> Result<()> {
    let (own, nobody) = (ParsedCertificate::try_from(&identity.cert[0])?, RootCertStore::empty());
    match verify_server_cert_signed_by_trust_anchor(&own, &nobody, &[], UnixTime::now(), &[]) {
        Err(rustls::Error::InvalidCertificate(
            why @ (Expired | ExpiredContext { .. } | NotValidYetContext { .. }),
        )) => bail!(
            "clients would not trust the certificate in `{}`: {why}\n\
             hint: renew it, or set this machine's clock",
            dir.display()
        ),
        _ => Ok(()),
    }
}

/// A cluster member's identity and authorities. A damaged or expired certificate can still parse,
/// so it is put to the test that its peers will apply.
pub fn member(dir: &Path) -> Result<(CertifiedKey, Arc<RootCertStore>)> {
    let (identity, roots) = (identity(dir)?, authorities(dir)?);
    let (own, chain) = (&identity.cert[0], &identity.cert[1..]);
    WebPkiClientVerifier::builder_with_provider(roots.clone(), provider())
        .build()?
        .verify_client_cert(own, chain, UnixTime::now())
        .with_context(|| {
            format!(
                "the fleet would not trust the certificate in `{}`\n\
                 hint: it needs a current one from `{AUTHORITY}`, that allows client authentication",
                dir.display()
            )
        })?;
    Ok((identity, roots))
}

/// Whose signatures we trust: these only, and none of the system's.
pub fn authorities(dir: &Path) -> Result<Arc<RootCertStore>> {
    authorities_in(&dir.join(AUTHORITY))
}

pub fn authorities_in(file: &Path) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(file)? {
        roots.add(certificate).with_context(|| format!("`{}` is damaged", file.display()))?;
    }
    Ok(Arc::new(roots))
}

fn certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let parsed: Result<Vec<_>, _> =
        CertificateDer::pem_slice_iter(read(file)?.as_bytes()).collect();
    parsed.ok().filter(|all| !all.is_empty()).with_context(|| {
        format!("`{}` holds no certificate\nhint: give it in PEM form", file.display())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn etcd_is_offered_the_costly_curve_last() {
        _ = Pems::follow(Path::new("nowhere"));
        let groups = &CryptoProvider::get_default().unwrap().kx_groups;
        assert_eq!(groups[0].name(), NamedGroup::X25519MLKEM768);
        assert_eq!(groups.last().unwrap().name(), NamedGroup::secp384r1);
    }
}
