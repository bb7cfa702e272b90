//! Where callers connect.

use std::net::SocketAddr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixListener, UnixStream};
use std::path::PathBuf;
use std::str::FromStr;
use std::{fmt, io};

use anyhow::{Context, Result};
use tailcut_transport::Listener;

#[derive(Clone, Debug)]
pub enum Address {
    Tcp(SocketAddr),
    Unix(PathBuf),
}

impl Address {
    /// Returns the address too, which differs if its port was 0.
    pub fn listen(&self) -> io::Result<(Listener, Self)> {
        let path = match self {
            Self::Tcp(address) => {
                return Listener::tcp(*address).map(|(listener, it)| (listener, Self::Tcp(it)));
            }
            Self::Unix(path) => path,
        };
        let listener = match path.to_str().and_then(|path| path.strip_prefix('@')) {
            Some(name) => UnixListener::bind_addr(&net::SocketAddr::from_abstract_name(name)?)?,
            None => {
                // One that was killed leaves its socket behind.
                let refused = |error: io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
                if UnixStream::connect(path).is_err_and(refused) && !path.is_file() {
                    std::fs::remove_file(path)?;
                }
                UnixListener::bind(path)?
            }
        };
        Ok((Listener::unix(listener)?, self.clone()))
    }
}

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.strip_prefix("unix:") {
            Some(path) => Ok(Self::Unix(path.into())),
            None => text.parse().map(Self::Tcp).context("write `IP:PORT` or `unix:PATH`"),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tcp(address) => address.fmt(f),
            Self::Unix(path) => write!(f, "unix:{}", path.display()),
        }
    }
}
