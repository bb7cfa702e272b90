//! A frontend's end of a connection from `tailcut proxy`.
//!
//! It carries many requests at once in frames, and each is handled just as if it had come by
//! HTTP or gRPC. What it adds is a [receipt](super::receipt) for each, and prompt answers to pings.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::{CONNECTION, UPGRADE};
use hyper::{HeaderMap, StatusCode};
use tailcut_core::{PeerClock, Time};
use tailcut_transport::error::Error;
use tailcut_transport::grpc::stream;
use tailcut_transport::http::{Response, describe};
use tailcut_transport::relay::{
    CHECKSUMS, DECODING, Deadlines, FromProxy, Headers, Inventory, MARKS, NEEDS_TOKENS, PIECES,
    PROTOCOL, Part, Reader, RequestHead, ResponseHead, ToProxy, malformed, write_all,
};
use tailcut_transport::{
    ANONYMOUS_CALLS, Connection, Guard, Io, MAX_TIMEOUT, Origin, Protocol, Service, charged,
};
use tokio::io::AsyncRead;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::timeout;

use super::receipt::{Outgoing, ProxyCall};
use super::{Edge, grpc, http};

/// Frames that wait to be written. Beyond this we stop reading. Nothing else may stop that, since the
/// link's urgent calls, its pings and the rest of its bodies would wait too.
const MOST_UNWRITTEN: u32 = 4096;
/// While a long body on the way keeps a ping from us, we say this often that we are reading.
const PROGRESS_EVERY: Duration = Duration::from_millis(2);
/// So many pieces of a body may wait for its request to read them.
const PIECES_AHEAD: usize = 16;
/// The proxy connects again. Without this, one whose machine has gone would keep its place for ever.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// The response that accepts a proxy's connection, if that is what the request asks for.
pub(super) fn upgrade(edge: &Edge, headers: &HeaderMap) -> Option<Response> {
    let protocol = headers.get(UPGRADE).filter(|asked| *asked == PROTOCOL)?;
    let response = Response::new(StatusCode::SWITCHING_PROTOCOLS, "")
        .header(UPGRADE, protocol)
        .header(CONNECTION, "upgrade")
        .header(CHECKSUMS, headers.get(CHECKSUMS)?);
    let agreed = [PIECES, MARKS].into_iter().filter_map(|name| Some((name, headers.get(name)?)));
    let response = agreed.fold(response, |it, (name, yes)| it.header(name, yes));
    Some(if edge.access.has_tenants() { response.header(NEEDS_TOKENS, "yes") } else { response })
}

/// Serves until the proxy leaves, or until `stop` and the responses that are owed by then.
pub(super) async fn serve(
    edge: &Arc<Edge>,
    socket: impl Io,
    asked: &HeaderMap,
    connection: &Arc<Connection>,
    stop: impl Future<Output = ()>,
) {
    let ((reader, writer), has_markers) = (tokio::io::split(socket), asked.contains_key(PIECES));
    let (outbox, outgoing) = mpsc::unbounded_channel();
    let places = Arc::new(Semaphore::new(MOST_UNWRITTEN as usize));
    let (calls, pinged, is_closing) = Default::default();
    let session = Session { edge, connection, outbox, places, calls, pinged, is_closing };
    let drained = async {
        stop.await;
        let all_ended = async {
            session.is_closing.send_replace(true);
            session.say_alive().await;
            session.is_closing.closed().await;
            session.places.acquire_many(MOST_UNWRITTEN).await
        };
        // Requests end by their deadlines, but a proxy that does not read could keep us for ever.
        _ = timeout(MAX_TIMEOUT, all_ended).await;
    };
    let mut writing = pin!(write_all(writer, has_markers, None, outgoing, |_| ()));
    let ended = tokio::select! {
        biased;
        read = session.read(Reader::new(reader, has_markers)) => read,
        never = session.answer_pings() => match never {},
        written = &mut writing => written,
        () = drained => Ok(()),
    };
    session.calls.lock().unwrap().drain().for_each(|(_, call)| call.abort());
    drop(session);
    match ended {
        Ok(()) => _ = timeout(edge.settings.limits.read_timeout(), writing).await,
        Err(error) => tracing::debug!("lost a proxy: {error}"),
    }
}

struct Session<'a> {
    edge: &'a Arc<Edge>,
    connection: &'a Arc<Connection>,
    outbox: mpsc::UnboundedSender<Outgoing>,
    places: Arc<Semaphore>,
    calls: Arc<Mutex<HashMap<u64, AbortHandle>>>,
    pinged: Notify,
    /// Each call that was accepted holds a receiver, until its response has a place.
    is_closing: watch::Sender<bool>,
}

/// A call whose body is on its way.
struct Incoming {
    id: u64,
    pieces: mpsc::Sender<Bytes>,
    /// It is work only once its body has come.
    work: Arc<OnceLock<Guard>>,
}

impl Session<'_> {
    async fn read(&self, mut reader: Reader<impl AsyncRead + Unpin>) -> io::Result<()> {
        let (mut clock, mut said_at) = (PeerClock::default(), Instant::now());
        let body_bytes = Arc::<AtomicUsize>::default();
        // `None` stands for a frame that should have had no body.
        let mut unfinished = Vec::<Option<Incoming>>::new();
        loop {
            // One read may bring hundreds of frames that ask for nothing.
            tokio::task::coop::consume_budget().await;
            timeout(IDLE_TIMEOUT, reader.wait()).await??;
            if unfinished.is_empty() {
                said_at = Instant::now();
            } else if said_at.elapsed() >= PROGRESS_EVERY {
                said_at = Instant::now();
                self.pinged.notify_one();
            }
            let left = match timeout(self.edge.settings.limits.read_timeout(), reader.next())
                .await??
            {
                Part::Head(head, length) => {
                    unfinished.push(self.take_frame(head, length, &mut clock, &body_bytes).await?);
                    length
                }
                Part::Piece(piece, left) => {
                    body_bytes.fetch_add(piece.len(), Relaxed);
                    if let Some(Some(call)) = unfinished.last() {
                        _ = call.pieces.send(piece).await;
                    }
                    left
                }
                Part::Abandoned => {
                    unfinished.pop().flatten().inspect(|call| self.cancel(call.id));
                    continue;
                }
            };
            if let Some(Some(call)) = unfinished.pop_if(|_| left == 0) {
                _ = call.work.set(self.connection.owe_response());
                if self.edge.draining.load(Relaxed) {
                    self.pinged.notify_one();
                }
            }
        }
    }

    async fn take_frame(
        &self,
        head: FromProxy,
        length: usize,
        clock: &mut PeerClock,
        body_bytes: &Arc<AtomicUsize>,
    ) -> io::Result<Option<Incoming>> {
        match head {
            FromProxy::Ping { sent_at } => {
                clock.prompt_arrival(Time::from_nanos(sent_at), tailcut_wire::now());
                self.pinged.notify_one();
            }
            FromProxy::Mark => {
                let place = take_place(&self.places, self.connection).await;
                _ = self.outbox.send(Outgoing::Frame(ToProxy::Echo, Bytes::new(), None, place));
            }
            FromProxy::Cancel { id } => self.cancel(id),
            FromProxy::Call { id, arrived, sent_at, receipt, request } => {
                // The time in our socket counts, so we run nothing stale when we wake.
                let (sent_at, now) = (Time::from_nanos(sent_at), tailcut_wire::now());
                let age = (now - clock.prompt_arrival(sent_at, now))
                    + (sent_at - Time::from_nanos(arrived));
                let arrived = Instant::now().checked_sub(age);
                let arrived = arrived.ok_or_else(|| malformed("a call is impossibly old"))?;
                let proxy_call =
                    ProxyCall::new(id, arrived, receipt.as_deref(), self.outbox.clone());
                // It takes no turn. A steady wait in the socket would pass for a change of clocks.
                let origin = Origin::relayed(arrived, body_bytes.clone());
                return self
                    .take_call(id, request, origin, proxy_call.into(), length)
                    .await
                    .map(Some);
            }
        }
        Ok(None)
    }

    fn cancel(&self, id: u64) {
        self.calls.lock().unwrap().remove(&id).inspect(|call| call.abort());
    }

    /// The body is passed on as it comes, so that the usual bounds and checks apply to it.
    async fn take_call(
        &self,
        id: u64,
        head: RequestHead,
        origin: Origin,
        proxy_call: Arc<ProxyCall>,
        length: usize,
    ) -> io::Result<Incoming> {
        let (pieces, receiver) = mpsc::channel(PIECES_AHEAD);
        let request = head.to_request(Upload { chunks: receiver, left: length })?;
        let was_a_stranger = !self.connection.is_authorized();
        self.edge.note_token(self.connection, request.headers());
        if was_a_stranger && self.connection.is_authorized() {
            self.say_alive().await;
        }
        drop(take_place(&self.places, self.connection).await);
        let open = self.accept().inspect_err(|error| self.edge.turned_away(error));
        let (places, connection) = (self.places.clone(), self.connection.clone());

        let (edge, outbox, calls) = (self.edge.clone(), self.outbox.clone(), self.calls.clone());
        let work = Arc::new(OnceLock::new());
        let held = work.clone();
        let call = tokio::spawn(charged(async move {
            let _work = held;
            let (tracked, refusal) = (Some(proxy_call.clone()), open.as_ref().err());
            let (mut response, body) = match head.protocol {
                Protocol::Http => by_http(&edge, request, origin, tracked, refusal).await,
                Protocol::Grpc => Box::pin(by_grpc(&edge, request, origin, tracked, refusal)).await,
            };
            if let waiting @ 1.. =
                edge.workers.photos().saturating_sub(edge.settings.threads_for_photos())
            {
                response.headers.add(DECODING, waiting);
            }
            let place = take_place(&places, &connection).await;
            calls.lock().unwrap().remove(&id);
            _ = outbox.send(Outgoing::Frame(
                ToProxy::Response { id, response },
                body,
                proxy_call.deadline(),
                place,
            ));
        }));
        if let Some(twin) = self.calls.lock().unwrap().insert(id, call.abort_handle()) {
            twin.abort();
        }
        Ok(Incoming { id, pieces, work })
    }

    fn accept(&self) -> Result<impl Send + Sync + use<>, Error> {
        if *self.is_closing.borrow() {
            return Err(Error::unavailable("this frontend is stopping; retry"));
        }
        Ok((self.connection.open_call()?, self.is_closing.subscribe()))
    }

    async fn answer_pings(&self) -> Infallible {
        let mut configured = self.edge.catalog.deadlines.subscribe();
        let mut stocks = self.edge.catalog.stocks.subscribe();
        loop {
            tokio::select! {
                () = self.pinged.notified() => {}
                _ = configured.changed() => {}
                _ = stocks.changed() => {}
            }
            self.say_alive().await;
        }
    }

    /// It tells of no model until a call has shown a token.
    async fn say_alive(&self) {
        let Edge { catalog, settings, dispatcher, .. } = &**self.edge;
        let (ready, usual_timeout) = (self.edge.is_ready().await, settings.deadline());
        let place = take_place(&self.places, self.connection).await;
        let body = if self.connection.is_authorized() {
            let deadlines: Deadlines = (catalog.deadlines.borrow().iter())
                .map(|(model, deadline)| (model.clone(), deadline.unwrap_or(usual_timeout)))
                .collect();
            postcard::to_stdvec(&(deadlines, &*catalog.stocks.borrow(), &settings.zone))
        } else {
            postcard::to_stdvec(&(Deadlines::new(), Inventory::new(), &settings.zone))
        };
        let alive = ToProxy::Alive { ready, usual_timeout, point: dispatcher.point.0 };
        _ = self.outbox.send(Outgoing::Frame(
            alive,
            body.expect("it is plain data").into(),
            None,
            place,
        ));
    }
}

/// Until a call has shown a token, each frame takes so many places that only a few fit.
async fn take_place(places: &Arc<Semaphore>, connection: &Connection) -> OwnedSemaphorePermit {
    let count =
        if connection.is_authorized() { 1 } else { MOST_UNWRITTEN / ANONYMOUS_CALLS as u32 };
    places.clone().acquire_many_owned(count).await.expect("it is never closed")
}

async fn by_http(
    edge: &Edge,
    request: hyper::Request<Upload>,
    mut origin: Origin,
    proxy_call: Option<Arc<ProxyCall>>,
    refusal: Option<&Error>,
) -> (ResponseHead, Bytes) {
    let ((mut head, body), never) = (request.into_parts(), std::future::pending());
    let response = match refusal {
        None => http::handle(edge, &mut head, body, &mut origin, proxy_call, never).await,
        Some(error) => describe(error),
    };
    ((&response).into(), response.body)
}

async fn by_grpc(
    edge: &Arc<Edge>,
    request: hyper::Request<Upload>,
    origin: Origin,
    proxy_call: Option<Arc<ProxyCall>>,
    refusal: Option<&Error>,
) -> (ResponseHead, Bytes) {
    use tailcut_transport::grpc::{describe, ending, respond};

    let is_stream = request.uri().path().ends_with(stream::METHOD);
    let response = match refusal {
        None => grpc::handle(edge, request, origin, proxy_call).await,
        // A bare head would end the caller's whole stream.
        Some(error) if is_stream => respond(futures::stream::iter([ending(Err(error))])),
        Some(error) => describe(error),
    };
    let (mut head, body) = response.into_parts();
    // Our own bodies do not fail.
    let body = body.collect().await.unwrap_or_default();
    let (trailers, body) = (body.trailers().map(Headers::new), body.to_bytes());
    // A proxy knows a refusal by this header, and a stream has its own inside the message.
    if is_stream && let Some(reason) = stream::reason_in(&body) {
        head.headers.insert("reason", reason);
    }
    let (status, headers) = (head.status.as_u16(), Headers::new(&head.headers));
    (ResponseHead { status, headers, trailers }, body)
}

/// A request's body, on its way from the connection's reader.
struct Upload {
    chunks: mpsc::Receiver<Bytes>,
    left: usize,
}

impl Body for Upload {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        if self.left == 0 {
            return Poll::Ready(None);
        }
        let chunk = std::task::ready!(self.chunks.poll_recv(cx));
        self.left -= chunk.as_ref().map_or(self.left, Bytes::len);
        Poll::Ready(Some(chunk.map(Frame::data).ok_or(io::ErrorKind::UnexpectedEof.into())))
    }

    fn is_end_stream(&self) -> bool {
        self.left == 0
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.left as u64)
    }
}
