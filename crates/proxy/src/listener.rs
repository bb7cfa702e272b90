//! Accepts callers' connections.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, io};

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use hyper::Version;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use tailcut_frontend::edge::arrival::{Arrival, Stamped};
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
                    tokio::spawn(serve(socket, None, proxy, all.watcher()));
                }
                return Ok(());
            }
        };
        let ((socket, _), watcher) = (listener.accept().await?, all.watcher());
        _ = socket.set_nodelay(true);
        let (socket, arrival) = Stamped::new(socket);
        match tls {
            None => tokio::spawn(serve(socket, Some(arrival), proxy, watcher)),
            Some(tls) => tokio::spawn(async move {
                if let Ok(Ok(socket)) = timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await {
                    serve(socket, Some(arrival), proxy, watcher).await;
                }
            }),
        };
        Ok(())
    }
}

/// A Unix socket has no `arrival`, so its requests count from when they are read.
async fn serve(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    arrival: Option<Arrival>,
    proxy: Arc<Proxy>,
    watcher: Watcher,
) {
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().half_close(true).auto_date_header(false).max_buf_size(READ_BUFFER_BYTES);
    (builder.http2().auto_date_header(false).max_concurrent_streams(STREAMS))
        .max_pending_accept_reset_streams(STREAMS as usize);
    let service = service_fn(move |request: hyper::Request<_>| {
        let waited = arrival.as_ref().map(|it| it.get().elapsed()).unwrap_or_default();
        let in_line = arrival.clone().filter(|_| request.version() < Version::HTTP_2);
        proxy.clone().handle(request, tailcut_wire::now() - waited).map(move |response| {
            // A pipelined request has been waiting for this one, and not for us.
            if let Some(arrival) = in_line {
                arrival.advance_to(Instant::now());
            }
            Ok::<_, Infallible>(response)
        })
    });
    if let Err(error) = watcher.watch(builder.serve_connection(TokioIo::new(socket), service)).await
    {
        tracing::debug!("lost a caller: {error}");
    }
}
