//! One connection to a frontend: the core's messages as frames, both ways.

use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hyper::{HeaderMap, StatusCode};
use tailcut_core::Point;
use tailcut_core::client::{CallId, FromClient, FromFrontend, Payload, Reply};
use tailcut_core::frontend::Refusal;
use tailcut_secure::CallerTls;
use tailcut_transport::Io;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::relay::{
    self, CHECKSUMS, FromProxy, MARKS, Message, NEEDS_TOKENS, PIECES, PROTOCOL, Pace, Part, Reader,
    RequestHead, ResponseHead, ToProxy, malformed,
};
use tailcut_transport::runtime::{Owned, handshakes};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::oneshot;

use crate::incoming::Incoming;

const MOST_GREETING_BYTES: usize = 16 << 10;
/// An ordinary photo takes one write, so that no pause of ours can hold up its end.
const UNSENT_BYTES: u32 = 128 << 10;

pub struct Request {
    pub head: RequestHead,
    pub body: Bytes,
    pub due: Instant,
}

pub struct Response {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Bytes,
    pub trailers: Option<HeaderMap>,
    /// Why its body was not kept.
    pub no_room: Option<Error>,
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
    async fn open(
        self: &Arc<Self>,
        socket: TcpStream,
        host: Option<&str>,
    ) -> io::Result<Box<dyn Io>> {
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
/// `answer` gives the place for a call's response of some length.
pub async fn run(
    dialing: &Arc<Dialing>,
    address: &str,
    host: Option<&str>,
    outgoing: UnboundedReceiver<Outgoing>,
    hear: impl Fn(ToProxy, Result<Bytes, Error>) -> io::Result<()>,
    receiving: impl Fn(CallId, Duration),
    answer: impl Fn(CallId, usize) -> Incoming,
) -> io::Result<()> {
    let socket = TcpStream::connect(address).await?;
    let fd = socket.as_fd().try_clone_to_owned()?;
    let tuning = relay::keep_tuned(&fd, UNSENT_BYTES);
    let mut socket = dialing.open(socket, host).await?;
    if dialing.needs_tokens {
        let other = TcpStream::connect(address).await?;
        check_for_tokens(dialing.open(other, host).await?, address).await?;
    }
    let agreement = upgrade(&mut socket, address).await?;
    dialing.heard_of_tokens.fetch_or(agreement.contains(NEEDS_TOKENS), Relaxed);
    let ((reader, writer), has_markers) = (tokio::io::split(socket), agreement.contains(PIECES));
    let pace = Pace::default();
    let marked = agreement.contains(MARKS).then_some((&pace, FromProxy::Mark));
    let reading = async {
        let (mut reader, mut unfinished) = (Reader::new(reader, has_markers), Vec::new());
        loop {
            match reader.next().await? {
                Part::Head(ToProxy::Echo, 0) => pace.echoed(Instant::now()),
                Part::Head(head, 0) => hear(head, Ok(Bytes::new()))?,
                Part::Head(head, length) => {
                    let body = match head {
                        ToProxy::Response { id, .. } => answer(CallId(id), length),
                        _ => Incoming::uncounted(length),
                    };
                    unfinished.push((head, body));
                }
                Part::Piece(piece, left) => {
                    let (head, body) = unfinished.last_mut().expect("it has begun");
                    body.push(&piece);
                    if let (ToProxy::Response { id, .. }, 1..) = (head, left) {
                        receiving(CallId(*id), body.time_for(left));
                    } else if let Some((head, body)) = unfinished.pop_if(|_| left == 0) {
                        hear(head, body.end())?;
                    }
                }
                Part::Abandoned => _ = unfinished.pop(),
            }
        }
    };
    let before_body = |bytes| tailcut_wire::prepare_to_send(&fd, bytes);
    tokio::select! {
        biased;
        never = tuning => match never {},
        read = reading => read,
        written = relay::write_all(writer, has_markers, marked, outgoing, before_body) => written,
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
         upgrade: {PROTOCOL}\r\n{CHECKSUMS}: yes\r\n{PIECES}: yes\r\n{MARKS}: yes\r\n\r\n"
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

/// What the core's client carries for us, and never looks into.
pub struct Relayed;

impl Payload for Relayed {
    type Caller = oneshot::Sender<Result<Reply<Self>, Error>>;
    /// Its caller owns it, so one that has ended is neither kept for a frozen frontend nor sent.
    type Request = Weak<Request>;
    type Receipt = Bytes;
    /// Boxed, since every call that waits keeps room for two.
    type Response = Box<Response>;
}

pub struct Outgoing(pub FromClient<Relayed>);

impl Message for Outgoing {
    type Head = FromProxy;

    fn due(&self) -> Option<(Instant, usize)> {
        let FromClient::Call { request, .. } = &self.0 else { return None };
        request.upgrade().map(|it| (it.due, it.body.len()))
    }

    /// A frontend follows our clock by `sent_at`, so that must rise though messages overtake each other.
    fn frame(&self) -> Option<(FromProxy, Bytes)> {
        let sent_at = tailcut_wire::now().as_nanos();
        Some(match &self.0 {
            FromClient::Call { id, request, receipt, arrived, .. } => {
                let Request { head, body, .. } = &*request.upgrade()?;
                let (arrived, receipt, request) =
                    (arrived.as_nanos(), receipt.clone(), head.clone());
                (FromProxy::Call { id: id.0, arrived, sent_at, receipt, request }, body.clone())
            }
            FromClient::Cancel(id) => (FromProxy::Cancel { id: id.0 }, Bytes::new()),
            FromClient::Ping { .. } => (FromProxy::Ping { sent_at }, Bytes::new()),
        })
    }

    fn is_wanted(&self) -> bool {
        self.due().is_some()
    }
}

/// `is_remote` is for an `Alive`.
pub fn decode(
    head: ToProxy,
    body: Result<Bytes, Error>,
    is_remote: bool,
) -> io::Result<FromFrontend<Relayed>> {
    Ok(match head {
        ToProxy::Echo => return Err(malformed("an echo has a body")),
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
            // The response that replaced this one is still coming, so the call must wait for that.
            let lost = Reason::Refused(Refusal::Unavailable);
            let is_replaced = body.as_ref().is_err_and(|it| it.reason == lost);
            let refusal = refusal.or(is_replaced.then_some(Refusal::Unavailable));
            let is_unknown = (headers.get("reason"))
                .is_some_and(|reason| reason == "unknown_model" || reason == "unknown_version");
            let (body, no_room) =
                body.map_or_else(|why| (Bytes::new(), Some(why)), |it| (it, None));
            let (id, response) =
                (CallId(id), Box::new(Response { status, headers, body, trailers, no_room }));
            if is_unknown {
                FromFrontend::Unknown { id, response }
            } else {
                FromFrontend::Response { id, refusal, response }
            }
        }
    })
}
