//! A folder of PEM files, named as in a Kubernetes TLS secret.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::RootCertStore;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;

use crate::reload::read;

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
    pub fn read(dir: &Path) -> Result<Self> {
        // Only for their errors, which name the file at fault.
        identity(dir).and(authorities(dir))?;
        let [certificate, key, authority] = files(dir).map(|file| read(&file));
        Ok(Self { certificate: certificate?, key: key?, authority: authority? })
    }
}

pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

pub fn files(dir: &Path) -> [PathBuf; 3] {
    [CERTIFICATE, KEY, AUTHORITY].map(|name| dir.join(name))
}

/// Our own certificate chain, and the key that goes with it.
pub fn identity(dir: &Path) -> Result<CertifiedKey> {
    let (chain, file) = (certificates(&dir.join(CERTIFICATE))?, dir.join(KEY));
    let key = PrivateKeyDer::from_pem_slice(&read(&file)?).ok().with_context(|| {
        format!("`{}` holds no key\nhint: give a PEM key without a passphrase", file.display())
    })?;
    CertifiedKey::from_der(chain, key, &provider()).with_context(|| {
        format!(
            "`{}` does not go with `{CERTIFICATE}`\nhint: copy both from where they were made",
            file.display()
        )
    })
}

/// Whose signatures we trust: these only, and none of the system's.
pub fn authorities(dir: &Path) -> Result<Arc<RootCertStore>> {
    let (file, mut roots) = (dir.join(AUTHORITY), RootCertStore::empty());
    for certificate in certificates(&file)? {
        roots.add(certificate).with_context(|| format!("`{}` is damaged", file.display()))?;
    }
    Ok(Arc::new(roots))
}

fn certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let parsed: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&read(file)?).collect();
    parsed.ok().filter(|all| !all.is_empty()).with_context(|| {
        format!("`{}` holds no certificate\nhint: give it in PEM form", file.display())
    })
}
