//! Mutual TLS between frontends and servers.
//!
//! Handshakes happen here, on the async runtime, so a link's loop never sees a stranger.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::{ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::sign::SingleCertAndKey;
use rustls::version::TLS13;
use rustls::{ClientConfig, ServerConfig};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::Stream;
use crate::certificates::{authorities, follow, identity, member, provider};
use crate::names::addresses_of;
use crate::reload::Reloading;

/// Every server's certificate has this name, and no other member's does. It says what the holder
/// may do, which an address would not, and it survives a pod's move.
const SERVER_NAME: &str = "server.tailcut";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// A frontend's end. The default speaks plain TCP.
#[derive(Clone, Default)]
pub struct Dialer(Option<Reloading<ClientConfig>>);

impl Dialer {
    pub fn new(certificates: Option<&Path>) -> Result<Self> {
        Ok(Self(certificates.map(|dir| follow(dir, client_config)).transpose()?))
    }

    /// A peer that is not one of our servers gives [`io::ErrorKind::InvalidData`].
    pub async fn dial(&self, address: &str) -> io::Result<Stream> {
        let socket = TcpStream::connect(&*addresses_of(address).await?).await?;
        let Some(config) = &self.0 else { return Ok(socket.into_std()?.into()) };
        socket.set_nodelay(true)?;
        let handshake = TlsConnector::from(config.get().clone()).connect(server_name(), socket);
        let (socket, session) = timeout(HANDSHAKE_TIMEOUT, handshake).await??.into_inner();
        Ok(Stream::encrypted(socket.into_std()?, session.into()))
    }
}

/// A server's end. The default lets everyone in.
#[derive(Clone, Default)]
pub struct Acceptor(Option<Reloading<ServerConfig>>);

impl Acceptor {
    pub fn new(certificates: Option<&Path>) -> Result<Self> {
        Ok(Self(certificates.map(|dir| follow(dir, server_config)).transpose()?))
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<Stream> {
        let Some(config) = &self.0 else { return Ok(socket.into_std()?.into()) };
        socket.set_nodelay(true)?;
        let handshake = TlsAcceptor::from(config.get().clone()).accept(socket);
        let (socket, session) = timeout(HANDSHAKE_TIMEOUT, handshake).await??.into_inner();
        Ok(Stream::encrypted(socket.into_std()?, session.into()))
    }
}

fn server_name() -> ServerName<'static> {
    SERVER_NAME.try_into().expect("it is a valid name")
}

fn client_config(dir: &Path) -> Result<ClientConfig> {
    let (identity, roots) = member(dir)?;
    Ok(ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots)
        .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(identity))))
}

fn server_config(dir: &Path) -> Result<ServerConfig> {
    let (identity, roots) = (identity(dir)?, authorities(dir)?);
    // Otherwise the mistake would show only as warnings in the frontends' logs.
    let (own, chain) = (&identity.cert[0], &identity.cert[1..]);
    WebPkiServerVerifier::builder_with_provider(roots.clone(), provider())
        .build()?
        .verify_server_cert(own, chain, &server_name(), &[], UnixTime::now())
        .with_context(|| {
            format!(
                "frontends would not trust the certificate in `{}`\n\
                 hint: a server needs a current one from `ca.crt`, for the DNS name {SERVER_NAME}",
                dir.display()
            )
        })?;

    let members = WebPkiClientVerifier::builder_with_provider(roots, provider()).build()?;
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(members)
        .with_cert_resolver(Arc::new(SingleCertAndKey::from(identity)));
    // A resumed session would skip the check of a certificate that has since expired.
    config.send_tls13_tickets = 0;
    Ok(config)
}
