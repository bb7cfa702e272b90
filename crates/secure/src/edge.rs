//! TLS for clients.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use rustls::ServerConfig;
use rustls::SupportedCipherSuite::Tls12;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::server::TlsStream;
use tokio_rustls::{Accept, TlsAcceptor};

use crate::certificates::{check_dates, follow, identity, provider};
use crate::reload::Reloading;

/// What one listener shows its clients.
#[derive(Clone)]
pub struct EdgeTls(Reloading<Loaded>);

struct Loaded {
    config: Arc<ServerConfig>,
    identity: Arc<CertifiedKey>,
    dir: PathBuf,
}

impl EdgeTls {
    /// `protocol` is the listener's ALPN name, such as `h2`.
    pub fn new(dir: &Path, protocol: &'static str) -> Result<Self> {
        let config = follow(dir, move |dir| {
            let identity = Arc::new(identity(dir)?);
            check_dates(&identity, dir)?;
            let mut config = ServerConfig::builder_with_provider(provider())
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_cert_resolver(Arc::new(SingleCertAndKey::from(identity.clone())));
            config.alpn_protocols = vec![protocol.into()];
            Ok(Loaded { config: config.into(), identity, dir: dir.into() })
        });
        config.map(Self)
    }

    /// Whether the certificate in use has run out since it was loaded.
    pub fn has_expired(&self) -> bool {
        let loaded = self.0.get();
        check_dates(&loaded.identity, &loaded.dir).is_err()
    }

    /// Takes as long as the client does, so it needs a time-out around it.
    pub fn accept<S: AsyncRead + AsyncWrite + Unpin>(&self, socket: S) -> Accept<S> {
        TlsAcceptor::from(self.0.get().config.clone()).accept(socket)
    }
}

/// How much data a connection's records hold.
#[derive(Clone, Copy)]
pub struct Framing {
    /// The bytes of a record's contents that are not data, unless it is padded.
    pub overhead: usize,
    /// How many records of the client's handshake look like data.
    pub disguised: usize,
}

impl Framing {
    pub fn of<S>(stream: &TlsStream<S>) -> Self {
        const TAG: usize = 16;

        let (overhead, disguised) = match stream.get_ref().1.negotiated_cipher_suite() {
            // TLS 1.2 sends AES a nonce, and TLS 1.3 encrypts the record's type.
            Some(Tls12(suite)) => (TAG + suite.aead_alg.key_block_shape().explicit_nonce_len, 0),
            _ => (TAG + 1, 1),
        };
        Self { overhead, disguised }
    }
}
