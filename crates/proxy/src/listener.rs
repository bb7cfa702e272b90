//! Accepts callers' connections.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use tailcut_secure::EdgeTls;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, UnixListener};
use tokio::time::{sleep, timeout};

use crate::requests::Proxy;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// One gRPC connection may carry all of a caller's traffic.
const STREAMS: u32 = 4096;
const READ_BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone, Debug)]
pub enum Address {
    Tcp(SocketAddr),
    Unix(PathBuf),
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

pub struct Listener {
    pub address: Address,
    socket: Socket,
}

enum Socket {
    Tcp(TcpListener, Option<Arc<EdgeTls>>),
    Unix {
        listener: UnixListener,
        /// An abstract socket has no file, whose permissions would keep other users out.
        is_private: bool,
    },
}

impl Listener {
    pub fn bind(address: &Address, tls: Option<EdgeTls>) -> Result<Self> {
        match address {
            Address::Tcp(address) => {
                let listener = tailcut_frontend::edge::listen(*address)?;
                let address = Address::Tcp(listener.local_addr()?);
                Ok(Self { address, socket: Socket::Tcp(listener, tls.map(Arc::new)) })
            }
            Address::Unix(path) => {
                ensure!(tls.is_none(), "`--tls` is not for a Unix socket");
                let address = address.clone();
                if let Some(name) = path.to_str().and_then(|path| path.strip_prefix('@')) {
                    let listener = UnixListener::bind(format!("\0{name}"))?;
                    return Ok(Self {
                        address,
                        socket: Socket::Unix { listener, is_private: true },
                    });
                }
                // One that was killed leaves its socket behind.
                let refused = |error: io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
                if std::os::unix::net::UnixStream::connect(path).is_err_and(refused)
                    && !path.is_file()
                {
                    std::fs::remove_file(path)?;
                }
                let listener = UnixListener::bind(path)?;
                Ok(Self { address, socket: Socket::Unix { listener, is_private: false } })
            }
        }
    }

    pub async fn accept(self, proxy: &Arc<Proxy>, connections: &GracefulShutdown) -> Infallible {
        loop {
            if let Err(error) = self.accept_one(proxy.clone(), connections).await {
                tracing::warn!("cannot accept a connection: {error}");
                sleep(Duration::from_millis(50)).await;
            }
        }
    }

    async fn accept_one(&self, proxy: Arc<Proxy>, all: &GracefulShutdown) -> io::Result<()> {
        let (listener, tls) = match &self.socket {
            Socket::Tcp(listener, tls) => (listener, tls.clone()),
            Socket::Unix { listener, is_private } => {
                let (socket, _) = listener.accept().await?;
                if !is_private || socket.peer_cred()?.uid() == rustix::process::geteuid().as_raw() {
                    tokio::spawn(serve(socket, proxy, all.watcher()));
                }
                return Ok(());
            }
        };
        let ((socket, _), watcher) = (listener.accept().await?, all.watcher());
        _ = socket.set_nodelay(true);
        match tls {
            None => tokio::spawn(serve(socket, proxy, watcher)),
            Some(tls) => tokio::spawn(async move {
                if let Ok(Ok(socket)) = timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await {
                    serve(socket, proxy, watcher).await;
                }
            }),
        };
        Ok(())
    }
}

async fn serve(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    proxy: Arc<Proxy>,
    watcher: Watcher,
) {
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().half_close(true).auto_date_header(false).max_buf_size(READ_BUFFER_BYTES);
    (builder.http2().auto_date_header(false).max_concurrent_streams(STREAMS))
        .max_pending_accept_reset_streams(STREAMS as usize);
    let service = service_fn(move |request| proxy.clone().handle(request).map(Ok::<_, Infallible>));
    if let Err(error) = watcher.watch(builder.serve_connection(TokioIo::new(socket), service)).await
    {
        tracing::debug!("lost a caller: {error}");
    }
}
