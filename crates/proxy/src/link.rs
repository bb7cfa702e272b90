//! One connection to a frontend: the core's messages as frames, both ways.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hyper::{HeaderMap, StatusCode};
use tailcut_core::Point;
use tailcut_core::client::{CallId, FromClient, FromFrontend};
use tailcut_core::frontend::Refusal;
use tailcut_secure::CallerTls;
use tailcut_transport::Io;
use tailcut_transport::relay::{
    self, CHECKSUMS, FromProxy, NEEDS_TOKENS, PROTOCOL, Reader, ResponseHead, ToProxy, malformed,
};
use tailcut_transport::runtime::{Owned, handshakes};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::driver::Relayed;

const MOST_GREETING_BYTES: usize = 16 << 10;

pub struct Response {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Bytes,
    pub trailers: Option<HeaderMap>,
}

/// How a proxy reaches its frontends.
pub struct Dialing {
    pub tls: Option<CallerTls>,
    pub zone: Option<String>,
    /// Other machines can call us, and only the frontends can check their tokens.
    pub needs_tokens: bool,
    /// Some frontend has said that it asks for them.
    pub heard_of_tokens: AtomicBool,
}

impl Dialing {
    /// With the `host` that its certificate must name, it speaks TLS.
    async fn connect(
        self: &Arc<Self>,
        address: &str,
        host: Option<&str>,
    ) -> io::Result<Box<dyn Io>> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let Some(host) = self.tls.as_ref().and(host) else { return Ok(Box::new(socket)) };
        let (this, host) = (self.clone(), host.to_owned());
        let handshake = async move {
            this.tls.as_ref().expect("it was just seen").connect(&host, socket).await
        };
        Ok(Box::new(Owned(handshakes().spawn(handshake)).await??))
    }
}

/// Runs until the connection fails. `receiving` is told how much longer a long response should take.
pub async fn run(
    dialing: &Arc<Dialing>,
    address: &str,
    host: Option<&str>,
    outgoing: UnboundedReceiver<FromClient<Relayed>>,
    hear: impl Fn(ToProxy, Bytes) -> io::Result<()>,
    receiving: impl Fn(CallId, Duration),
) -> io::Result<()> {
    let mut socket = dialing.connect(address, host).await?;
    if dialing.needs_tokens {
        check_for_tokens(dialing.connect(address, host).await?, address).await?;
    }
    let agreement = upgrade(&mut socket, address).await?;
    dialing.heard_of_tokens.fetch_or(agreement.contains(NEEDS_TOKENS), Relaxed);
    let (reader, writer) = tokio::io::split(socket);
    let reading = async {
        let mut reader = Reader::new(reader);
        loop {
            let (head, began) = (reader.head().await?, Instant::now());
            let body = reader.body(|read, left| {
                if let ToProxy::Response { id, .. } = head {
                    receiving(CallId(id), began.elapsed().mul_f64(left as f64 / read as f64));
                }
            });
            let body = body.await?;
            hear(head, body)?;
        }
    };
    tokio::select! {
        biased;
        read = reading => read,
        written = relay::write_all(writer, outgoing, encode) => written,
    }
}

async fn check_for_tokens(mut socket: impl Io, host: &str) -> io::Result<()> {
    socket.write_all(format!("GET /v2 HTTP/1.1\r\nhost: {host}\r\n\r\n").as_bytes()).await?;
    socket.flush().await?;
    let mut status = *b"HTTP/1.1 ...";
    socket.read_exact(&mut status).await?;
    if &status == b"HTTP/1.1 401" {
        return Ok(());
    }
    Err(malformed(
        "it asks for no token, and other machines can reach this proxy; give the frontends \
         `--tokens`, or the proxy `--insecure` on a network that you trust",
    ))
}

/// Once the frontend has agreed it says nothing until we speak, so we read no further.
async fn upgrade(socket: &mut impl Io, host: &str) -> io::Result<String> {
    let request = format!(
        "GET /v2/health/live HTTP/1.1\r\nhost: {host}\r\nconnection: upgrade\r\n\
         upgrade: {PROTOCOL}\r\n{CHECKSUMS}: yes\r\n\r\n"
    );
    socket.write_all(request.as_bytes()).await?;
    socket.flush().await?;
    let mut response = Vec::with_capacity(512);
    while response.len() < MOST_GREETING_BYTES && socket.read_buf(&mut response).await? > 0 {
        match response.get(.."HTTP/1.1 101".len()) {
            Some(b"HTTP/1.1 101") if response.ends_with(b"\r\n\r\n") => {
                let response = String::from_utf8_lossy(&response);
                return response
                    .contains(CHECKSUMS)
                    .then(|| response.into())
                    .ok_or_else(no_frontend);
            }
            Some(b"HTTP/1.1 101") | None => {}
            Some(_) => return Err(no_frontend()),
        }
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}

fn no_frontend() -> io::Error {
    malformed(
        "it does not answer as a frontend does; name the HTTP ports, with `https://` if the \
         frontends have `--tls`",
    )
}

fn encode(message: FromClient<Relayed>) -> Option<(FromProxy, Bytes)> {
    Some(match message {
        FromClient::Call { id: CallId(id), request, receipt, arrived, sent_at } => {
            let (request, body) = (*request.upgrade()?).clone();
            let (arrived, sent_at) = (arrived.as_nanos(), sent_at.as_nanos());
            (FromProxy::Call { id, arrived, sent_at, receipt, request }, body)
        }
        FromClient::Cancel(CallId(id)) => (FromProxy::Cancel { id }, Bytes::new()),
        FromClient::Ping { sent_at } => {
            (FromProxy::Ping { sent_at: sent_at.as_nanos() }, Bytes::new())
        }
    })
}

/// `is_remote` is for an `Alive`.
pub fn decode(head: ToProxy, body: Bytes, is_remote: bool) -> io::Result<FromFrontend<Relayed>> {
    Ok(match head {
        ToProxy::Alive { ready, usual_timeout, point } => FromFrontend::Alive {
            ready,
            usual_timeout: Some(usual_timeout),
            point: Point(point),
            is_remote,
        },
        ToProxy::Receipt { id, receipt, timeout, held, server } => {
            FromFrontend::Receipt { id: CallId(id), receipt, timeout, held, server: Point(server) }
        }
        ToProxy::Response { id, response: ResponseHead { status, headers, trailers } } => {
            let (status, headers) = (status.try_into().map_err(malformed)?, headers.parse()?);
            let trailers = trailers.map(|trailers| trailers.parse()).transpose()?;
            // Those that are no fault of the request's, so that another frontend might do better.
            let refusal = [Refusal::Overloaded, Refusal::Unavailable, Refusal::Deadline]
                .into_iter()
                .find(|refusal| headers.get("reason").is_some_and(|it| it == refusal.reason()));
            let is_unknown = (headers.get("reason"))
                .is_some_and(|reason| reason == "unknown_model" || reason == "unknown_version");
            let (id, response) =
                (CallId(id), Box::new(Response { status, headers, body, trailers }));
            if is_unknown {
                FromFrontend::Unknown { id, response }
            } else {
                FromFrontend::Response { id, refusal, response }
            }
        }
    })
}
