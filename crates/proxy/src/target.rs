//! How to reach one frontend.

use std::io;
use std::sync::Arc;

use tailcut_secure::CallerTls;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Socket for S {}

pub struct Target {
    pub address: Arc<str>,
    /// With the name that its certificate must have.
    pub tls: Option<(CallerTls, String)>,
}

impl Target {
    pub async fn dial(&self) -> io::Result<Box<dyn Socket>> {
        let socket = TcpStream::connect(&*self.address).await?;
        socket.set_nodelay(true)?;
        Ok(match &self.tls {
            None => Box::new(socket),
            Some((tls, host)) => Box::new(tls.connect(host, socket).await?),
        })
    }
}
