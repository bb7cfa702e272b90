//! A gRPC connection. Each call is worked on by a task of its own, but its response is handed to
//! `h2` by the connection's task, so that nothing comes between the last look at the clock and the write.

pub(crate) mod authority;
pub(crate) mod peek;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use h2::server::{Builder, SendResponse};
use h2::{RecvStream, SendStream};
use http_body_util::BodyExt;
use hyper::body::Body;
use hyper::{Request, Response};

use crate::connection::{ANONYMOUS_CALLS, Activity, Connection, Guard, OpenCall};
use crate::error::Error;
use crate::memory::Lease;
use crate::memory::budget::{Reservation, no_room};
use crate::runtime::Owned;
use crate::shortage::Shortages;
use crate::supervisor::SHARED_PATIENCE;
use crate::timeout::within;
use crate::triage::in_turn;
use crate::window::{WIDE_BYTES, Window};
use crate::{Due, Io, Origin, Service, charged, grpc};

/// One gRPC connection may carry all of a frontend's traffic.
const STREAMS: u32 = 4096;
const HEAD_BYTES: u32 = 16 << 10;
/// What very short frames may cost while they wait unread. It allows for some 2,000.
const SHORT_FRAMES_BYTES: usize = 512 << 10;
/// A client that has been told to go has this long to hear of it. Later calls are refused.
const LAST_CALLS: Duration = Duration::from_secs(1);
/// How much is read in one turn: from a stranger, and from anyone else.
const TURN_BYTES: (usize, usize) = (8 << 10, 64 << 10);
/// `h2` keeps about this much for each call that a connection has had at once, even a refused one.
const CALL_BYTES: usize = 2 << 10;
/// So many calls may be turned away in one turn, beyond those that are open, before that is counted.
const FEW_REFUSALS: usize = 4;
/// A call's method, scheme, authority and path.
const PSEUDO_HEADERS: usize = 4;

pub(crate) async fn serve<S: Service>(
    service: &Arc<S>,
    socket: impl Io,
    connection: &Arc<Connection>,
    read_timeout: Duration,
) {
    let mut window = Window::new(&connection.pools.wide_starts, &connection.charge);
    let handshake = Box::pin(
        Builder::new()
            .max_concurrent_streams(STREAMS)
            .max_header_list_size(HEAD_BYTES)
            .initial_window_size(WIDE_BYTES as u32)
            .initial_connection_window_size(window.bytes())
            .data_frame_budget(SHORT_FRAMES_BYTES)
            // After a pause of ours, many calls may have been cancelled before we saw them. By
            // default twenty would close the connection, and take its live calls along.
            .max_pending_accept_reset_streams(STREAMS as usize)
            .handshake(authority::PlainAuthority::new(socket)),
    );
    let Ok(mut http2) = handshake.await.map(Box::new) else { return };
    let mut writers = FuturesUnordered::new();
    let mut for_refusals = connection.pools.refusals.second_lease();
    let mut is_closing = false;
    let turns = poll_fn(|cx| {
        if connection.closing.initialized() && !std::mem::replace(&mut is_closing, true) {
            http2.graceful_shutdown();
        }
        let may_have_answers = !writers.is_empty();
        while let Poll::Ready(Some(_)) = writers.poll_next_unpin(cx) {}
        grant(&mut window, &mut http2, connection);
        let bytes = if connection.is_authorized() { TURN_BYTES.1 } else { TURN_BYTES.0 };
        let (writers_before, mut refusals) = (writers.len(), 0);
        // `h2` writes only once it has read all that it may, and answers must not wait for that.
        for bytes in may_have_answers.then_some(0).into_iter().chain([bytes]) {
            connection.reads.begin_turn(bytes);
            while let Poll::Ready(accepted) = http2.poll_accept(cx) {
                let Some(Ok((request, client))) = accepted else { return Poll::Ready(()) };
                let call = Call::start(service, request, connection, &mut window);
                refusals += usize::from(call.is_err());
                writers.push(
                    respond(call, client, connection, read_timeout + SHARED_PATIENCE).boxed(),
                );
            }
        }
        if !has_room(connection, refusals, &mut for_refusals) {
            return Poll::Ready(());
        } else if writers.len() > writers_before {
            cx.waker().wake_by_ref();
        }
        if connection.is_authorized() {
            window.note_read(connection.reads.read_in_turn());
        }
        grant(&mut window, &mut http2, connection);
        Poll::Pending
    });
    // Tokio's budget could put off the write. Short turns leave other tasks their share.
    tokio::task::unconstrained(turns).await;
}

fn grant(
    window: &mut Window,
    http2: &mut h2::server::Connection<impl Io, Piece>,
    connection: &Connection,
) {
    let reserved = window.reserve(&connection.charge);
    http2.set_target_window_size(window.bytes());
    connection.state().is_window_shut = reserved.is_shut();
}

/// Whether there is room for the `refusals` of one turn. If not, the client is hung up on.
fn has_room(connection: &Connection, refusals: usize, lease: &mut Lease) -> bool {
    if !connection.is_authorized() {
        return refusals <= ANONYMOUS_CALLS;
    }
    let state = connection.state();
    let bytes = refusals.saturating_sub(state.count(Activity::Call) + FEW_REFUSALS) * CALL_BYTES;
    // Others' old bursts must not break the requests that this one has under way.
    lease.grow_to(bytes).is_ok() || state.has_work()
}

/// A call that has been accepted.
struct Call {
    work: Owned<grpc::Response>,
    due: Due,
    held: Arc<Held>,
    _busy: Guard,
}

/// What a call keeps until the last of its response has been written.
struct Held {
    _open: OpenCall,
    _reservation: Option<Reservation>,
    /// Some of its response has been written since this was last cleared.
    has_moved: AtomicBool,
}

impl Call {
    /// Starts the work at once, while the last turn is still the one that brought the call.
    fn start<S: Service>(
        service: &Arc<S>,
        request: Request<RecvStream>,
        connection: &Arc<Connection>,
        window: &mut Window,
    ) -> Result<Self, Error> {
        let (head, body) = request.into_parts();
        service.note_token(connection, &head.headers);
        let plain_headers = head.headers.keys().filter(|&name| name != "grpc-timeout").count();
        connection.state().plain_headers = PSEUDO_HEADERS + plain_headers;
        let is_stream = head.uri.path().ends_with(grpc::stream::METHOD);
        // Probes must get through, however little room there is.
        let infers = is_stream || head.uri.path().ends_with("/ModelInfer");
        let accept = || {
            if connection
                .closing
                .get()
                .is_some_and(|&it| connection.reads.last().earliest > it + LAST_CALLS)
            {
                return Err(Error::unavailable("this connection is closing; open another"));
            } else if infers && connection.state().is_window_shut {
                return Err(Error::no_window());
            } else if is_stream
                && window.is_wide_and_unreserved()
                && !connection.charge.has_room_to_spare()
            {
                return Err(no_room());
            }
            let _open = connection.open_call_with(&head)?;
            // A stream's bytes are reserved with the window.
            let reserve = || connection.charge.reserve(if is_stream { 0 } else { TURN_BYTES.1 });
            Ok(Arc::new(Held {
                _open,
                _reservation: infers.then(reserve).transpose()?,
                has_moved: false.into(),
            }))
        };
        let held = accept().inspect_err(|error| {
            if connection.is_authorized() {
                service.turned_away(error);
            }
        })?;
        let mut origin = Origin::new(Some(connection), connection.reads.last());
        origin.is_reserved = infers;
        let request = Request::from_parts(head, window.body_of(body, is_stream));
        let (due, _busy, service) =
            (origin.due.clone(), connection.begin(Activity::Request), service.clone());
        let work = async move {
            let due = origin.due.clone();
            let work = pin!(service.grpc(request, origin));
            in_turn(work, |_, paused| due.left_at(paused).unwrap_or_default()).await
        };
        Ok(Self { work: Owned(tokio::spawn(charged(work))), due, held, _busy })
    }

    async fn response(self) -> (grpc::Response, Arc<Held>) {
        let response =
            self.work.await.map_err(|_| Error::unavailable("the call has failed; retry"));
        // A failure is a head and nothing else.
        let in_time = |it: grpc::Response| match it.body().is_end_stream() {
            true => Ok(it),
            false => self.due.check_before_write().map(|()| it),
        };
        (response.and_then(in_time).unwrap_or_else(|error| grpc::describe(&error)), self.held)
    }
}

/// Writes a call's response. It gives up if the client resets the call, which cancels the work.
async fn respond(
    call: Result<Call, Error>,
    mut client: SendResponse<Piece>,
    connection: &Arc<Connection>,
    patience: Duration,
) -> Option<()> {
    let (response, held) = match call {
        Err(refusal) => (grpc::describe(&refusal), None),
        Ok(call) => tokio::select! {
            biased;
            (response, held) = call.response() => (response, Some(held)),
            _ = poll_fn(|cx| client.poll_reset(cx)) => return None,
        },
    };
    let (head, mut body) = response.into_parts();
    let is_whole = body.is_end_stream();
    let mut client = client.send_response(Response::from_parts(head, ()), is_whole).ok()?;
    if is_whole {
        return Some(());
    }
    loop {
        let frame = tokio::select! {
            biased;
            _ = poll_fn(|cx| client.poll_reset(cx)) => return None,
            frame = body.frame() => frame,
        };
        let piece =
            |bytes| Piece { bytes, unsent: connection.begin(Activity::Unsent), held: held.clone() };
        match frame.transpose().ok()?.map(|frame| frame.into_data()) {
            Some(Ok(bytes)) => send(&mut client, piece(bytes), patience).await?,
            Some(Err(last)) => return client.send_trailers(last.into_trailers().ok()?).ok(),
            None => return client.send_data(piece(Bytes::new()), true).ok(),
        }
    }
}

/// Waits until the client takes more, or `h2` would keep any number of responses for it. A call that
/// stands still in a [shortage](crate::shortage) is given up, however lively its connection is.
async fn send(client: &mut SendStream<Piece>, piece: Piece, patience: Duration) -> Option<()> {
    client.reserve_capacity(1);
    while client.capacity() == 0 {
        let mut shortages = Shortages::from_now();
        let has_moved = || piece.held.as_ref().is_some_and(|it| it.has_moved.swap(false, Relaxed));
        has_moved();
        match within(patience, poll_fn(|cx| client.poll_capacity(cx))).await {
            Some(granted) => _ = granted?.ok()?,
            None if shortages.take() && !has_moved() => return None,
            None => {}
        }
    }
    client.send_data(piece, false).ok()
}

/// A piece of a response, which tells its connection whether the client is reading.
struct Piece {
    bytes: Bytes,
    unsent: Guard,
    held: Option<Arc<Held>>,
}

impl Buf for Piece {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        if count > 0 {
            self.unsent.note_progress();
            self.held.as_ref().inspect(|it| it.has_moved.store(true, Relaxed));
        }
        self.bytes.advance(count);
    }
}
