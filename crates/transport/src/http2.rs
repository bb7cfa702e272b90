//! A gRPC connection. Each call is worked on by a task of its own, but its response is handed to
//! hyper by the connection's task, so that nothing comes between the last look at the clock and the write.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hyper::body::{Body, Frame, Incoming};
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use tailcut_core::frontend::Refusal;

use crate::error::{Error, Reason};
use crate::line::{Line, OpenCall, STRANGERS_CALLS, Standing, Unsent};
use crate::memory::Lease;
use crate::runtime::Owned;
use crate::triage::in_turn;
use crate::{Io, Origin, Service, charged, grpc};

/// One gRPC connection may carry all of a frontend's traffic.
const STREAMS: u32 = 4096;
/// How much may wait unread: of one call, and of a connection. A wider one for the connection would
/// invite more than there is room for, and it would be closed with its requests unanswered.
const WINDOW_BYTES: (u32, u32) = (1 << 20, 1 << 20);
/// A client that has been told to go has this long to hear of it. Later calls are refused.
const LAST_CALLS: Duration = Duration::from_secs(1);
/// How much is read in one turn: from a stranger, and from anyone else.
const TURN_BYTES: (usize, usize) = (8 << 10, 64 << 10);
/// Hyper keeps about this much for each call that a connection has had at once, even a refused one.
const CALL_BYTES: usize = 2 << 10;
/// So many calls may be turned away in one turn, beyond those that are open, before that is counted.
const FEW_REFUSALS: usize = 4;
/// A call's method, scheme, authority and path.
const PSEUDO_HEADERS: usize = 4;

pub(crate) async fn converse<S: Service>(service: &Arc<S>, socket: &mut impl Io, line: &Arc<Line>) {
    let (begun, mut writers) = (Begun::default(), FuturesUnordered::new());
    let (turned_away, mut for_refusals) = (AtomicUsize::new(0), line.spare.refusals.second_lease());
    let connection = http2::Builder::new(begun.clone())
        .auto_date_header(false)
        .max_concurrent_streams(STREAMS)
        .initial_stream_window_size(WINDOW_BYTES.0)
        .initial_connection_window_size(WINDOW_BYTES.1)
        // After a pause of ours, many calls may have been cancelled before we saw them. By
        // default twenty would close the connection, and take its live calls along.
        .max_pending_accept_reset_streams(STREAMS as usize)
        .serve_connection(
            TokioIo::new(socket),
            service_fn(|request| call(service.clone(), request, line.clone(), &turned_away)),
        );
    let (mut connection, mut closing) = (pin!(connection), pin!(line.closing().fuse()));
    let turns = poll_fn(|cx| {
        if closing.as_mut().poll(cx).is_ready() {
            connection.as_mut().graceful_shutdown();
        }
        while let Poll::Ready(Some(())) = writers.poll_next_unpin(cx) {}
        let bytes = if line.is_known() { TURN_BYTES.1 } else { TURN_BYTES.0 };
        line.intake.begin_turn(bytes);
        let ended = connection.as_mut().poll(cx);
        let new = std::mem::take(&mut *begun.0.lock().unwrap());
        if !has_room(line, turned_away.swap(0, Relaxed), &mut for_refusals) {
            return Poll::Ready(());
        } else if !new.is_empty() {
            writers.extend(new);
            cx.waker().wake_by_ref();
        }
        ended.map(drop)
    });
    // Tokio's budget could put off the write. Short turns leave other tasks their share.
    tokio::task::unconstrained(turns).await;
}

/// Whether there is room for the `refusals` of one turn. If not, the client is hung up on.
fn has_room(line: &Line, refusals: usize, lease: &mut Lease) -> bool {
    if !line.is_known() {
        return refusals <= STRANGERS_CALLS;
    }
    let bytes = refusals.saturating_sub(line.open_calls() + FEW_REFUSALS) * CALL_BYTES;
    // Others' old bursts must not break the requests that this one has under way.
    lease.grow_to(bytes).is_ok() || line.standing(Instant::now()) == Standing::Working
}

/// Starts the work at once, while the last turn is still the one that brought the call.
fn call<S: Service>(
    service: Arc<S>,
    request: Request<Incoming>,
    line: Arc<Line>,
    turned_away: &AtomicUsize,
) -> impl Future<Output = Result<Response<Outgoing>, Infallible>> + use<S> {
    let unavailable = |advice| Error::new(Reason::Refused(Refusal::Unavailable), advice);
    let (head, body) = request.into_parts();
    line.introduce(&head.headers, &*service);
    let plain_headers = head.headers.keys().filter(|&name| name != "grpc-timeout").count();
    line.plain_headers.store(PSEUDO_HEADERS + plain_headers, Relaxed);
    let open = match line.closing_since() {
        Some(since) if line.intake.last().earliest > since + LAST_CALLS => {
            Err(unavailable("this connection is closing; open another"))
        }
        _ => line.open_call_with(&head),
    };
    turned_away.fetch_add(open.is_err().into(), Relaxed);
    if let (true, Err(error)) = (line.is_known(), &open) {
        service.turned_away(error);
    }
    let started = open.map(|open| {
        let origin = Origin::new(Some(&line), line.intake.last());
        let (due, busy) = (origin.due.clone(), line.busy());
        let work = async move {
            let due = origin.due.clone();
            let work = pin!(service.grpc(Request::from_parts(head, body), origin));
            in_turn(work, |_, paused| due.left_at(paused).unwrap_or_default()).await
        };
        (Owned(tokio::spawn(charged(work))), due, open, busy)
    });
    async move {
        let (response, open) = match started {
            Err(error) => (Err(error), None),
            Ok((work, due, open, _busy)) => {
                let response = work.await.map_err(|_| unavailable("the call has failed; retry"));
                // A failure is a head and nothing else.
                let in_time = |it: grpc::Response| match it.body().is_end_stream() {
                    true => Ok(it),
                    false => due.last_look().map(|()| it),
                };
                (response.and_then(in_time), Some(Arc::new(open)))
            }
        };
        let response = response.unwrap_or_else(|error| grpc::describe(&error));
        Ok(response.map(|body| Outgoing { body, line, open }))
    }
}

/// Hyper's futures for new calls, each of which waits for a response and passes it on. Each also
/// holds this, so any that were left here would never be freed.
#[derive(Clone, Default)]
struct Begun(Arc<Mutex<Vec<BoxFuture<'static, ()>>>>);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Begun {
    fn execute(&self, writer: F) {
        self.0.lock().unwrap().push(writer.boxed());
    }
}

/// A response's body. Its call counts as open until the last of it has been written.
struct Outgoing {
    body: tonic::body::Body,
    line: Arc<Line>,
    open: Option<Arc<OpenCall>>,
}

/// A piece of that, which tells its connection whether the client is reading.
struct Piece {
    bytes: Bytes,
    unsent: Unsent,
    _open: Option<Arc<OpenCall>>,
}

impl Body for Outgoing {
    type Data = Piece;
    type Error = tonic::Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Piece>, Self::Error>>> {
        let Self { body, line, open } = &mut *self;
        let piece = |bytes| Piece { bytes, unsent: line.unsent(), _open: open.clone() };
        Pin::new(body).poll_frame(cx).map_ok(|frame| frame.map_data(piece))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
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
            self.unsent.some_were_taken();
        }
        self.bytes.advance(count);
    }
}
