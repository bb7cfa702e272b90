//! TLS from a proxy to the frontends.

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::certificates::{authorities_in, provider};
use crate::reload::Reloading;

#[derive(Clone)]
pub struct CallerTls(Reloading<ClientConfig>);

impl CallerTls {
    /// Trusts the authorities in a PEM file, or else the system's.
    pub fn new(authorities: Option<&Path>) -> Result<Self> {
        let Some(file) = authorities.map(Path::to_owned) else {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            return Ok(Self(Reloading::never(config(roots.into())?)));
        };
        Reloading::new(vec![file.clone()], move || config(authorities_in(&file)?)).map(Self)
    }

    /// `host` is the name or address that the frontend's certificate must have.
    pub async fn connect(&self, host: &str, socket: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let connector = TlsConnector::from(self.0.get().clone());
        connector.connect(name, socket).await
    }
}

fn config(roots: Arc<RootCertStore>) -> Result<ClientConfig> {
    let builder = ClientConfig::builder_with_provider(provider());
    let builder = builder.with_safe_default_protocol_versions()?;
    Ok(builder.with_root_certificates(roots).with_no_client_auth())
}
