//! A relay's connections to its server, and its port, which is open only while the server's is.

use std::error::Error;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper::http::uri::Authority;
use hyper::{Request, Response, Version};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Mutex, Notify};
use tokio::time::{sleep, timeout};

/// Long enough for two lost packets.
const DIAL_PATIENCE: Duration = Duration::from_secs(4);
const DIAL_EVERY: Duration = Duration::from_millis(100);

pub type Failure = Box<dyn Error + Send + Sync>;

pub async fn dial(server: &Authority) -> io::Result<TcpStream> {
    let socket = timeout(DIAL_PATIENCE, TcpStream::connect(server.as_str())).await??;
    socket.set_nodelay(true).map(|()| socket)
}

/// Refuses connections for as long as the server does, which is how a balancer learns that it is dead.
pub async fn reopen(address: SocketAddr, server: &Authority) -> TcpListener {
    let attempt = async || {
        let port = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        port.set_reuseaddr(true)?;
        port.bind(address)?;
        while dial(server).await.is_err() {
            sleep(DIAL_EVERY).await;
        }
        port.listen(1024)
    };
    loop {
        match attempt().await {
            Ok(listener) => return listener,
            Err(_) => sleep(DIAL_EVERY).await,
        }
    }
}

/// Each client's connection has its own, so the server's limits apply as they would without us.
pub struct Upstream {
    link: Mutex<Link>,
    pub has_ended: Arc<Notify>,
}

enum Link {
    /// The first request shows the protocol.
    Unused(Option<TcpStream>),
    Http1(http1::SendRequest<Incoming>),
    Http2(http2::SendRequest<Incoming>),
}

impl Upstream {
    pub fn new(socket: TcpStream) -> Self {
        Self { link: Mutex::new(Link::Unused(Some(socket))), has_ended: Arc::default() }
    }

    pub async fn send(&self, request: Request<Incoming>) -> Result<Response<Incoming>, Failure> {
        let mut link = self.link.lock().await;
        loop {
            match &mut *link {
                Link::Unused(socket) => {
                    let socket = socket.take().ok_or("the server has hung up")?;
                    *link = self.greet(TokioIo::new(socket), request.version()).await?;
                }
                Link::Http1(sender) => {
                    sender.ready().await?;
                    return Ok(sender.send_request(request).await?);
                }
                Link::Http2(sender) => {
                    let response = sender.try_send_request(request);
                    drop(link);
                    // gRPC sends a call elsewhere if it is told that it never reached the server.
                    return response.await.map_err(|error| match error.message() {
                        Some(_) => h2::Error::from(h2::Reason::REFUSED_STREAM).into(),
                        None => error.into_error().into(),
                    });
                }
            }
        }
    }

    async fn greet(&self, socket: TokioIo<TcpStream>, version: Version) -> hyper::Result<Link> {
        Ok(if version == Version::HTTP_2 {
            let (sender, connection) = http2::handshake(TokioExecutor::new(), socket).await?;
            self.run(connection);
            Link::Http2(sender)
        } else {
            let (sender, connection) = http1::handshake(socket).await?;
            self.run(connection);
            Link::Http1(sender)
        })
    }

    fn run(&self, connection: impl Future<Output: Send> + Send + 'static) {
        let has_ended = self.has_ended.clone();
        tokio::spawn(async move {
            connection.await;
            has_ended.notify_one();
        });
    }
}
