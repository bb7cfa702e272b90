//! An HTTP/1 connection, on `httparse`. Hyper's server would read on into the next request, where we
//! must know when each one came, and would keep buffers that are most of what a connection costs.

mod body;
mod head;

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hyper::{HeaderMap, Method, StatusCode, Version};
use memchr::memmem;
use tailcut_core::frontend::Cause;

use self::body::{Body, Progress};
use self::head::Head;
use crate::body::discard;
use crate::connection::{Activity, Connection};
use crate::error::{Error, Reason};
use crate::gate::Turn;
use crate::http::{Response, describe, longest_timeout};
use crate::memory::Lease;
use crate::socket::ClientIo;
use crate::socket::arrival::Arrival;
use crate::stream::{BUFFER_BYTES, Stream};
use crate::timeout::within;
use crate::triage::PeekedTimeout;
use crate::{Limits, MAX_TIMEOUT, Origin, Service};

const MOST_HEAD_BYTES: usize = 64 << 10;

/// What follows a response.
pub(crate) enum After {
    NextRequest,
    Close,
    /// With the headers of the request that asked for it.
    Upgrade(Box<HeaderMap>),
}

pub(crate) struct Server<'a, S, T> {
    pub service: &'a S,
    pub stream: &'a Stream<T>,
    pub connection: &'a Arc<Connection>,
    pub limits: &'a Limits,
}

impl<S: Service, T: ClientIo> Server<'_, S, T> {
    /// Serves one request after another.
    pub async fn run(&self) -> After {
        loop {
            let next = poll_fn(|cx| match self.poll_next(cx) {
                Poll::Pending if self.connection.closing.initialized() => Poll::Ready(None),
                next => next,
            });
            let Some((start, arrival)) = next.await else { return After::Close };
            let (gate, arrived) = (&self.connection.gate, arrival.of_last().earliest);
            // Health checks never wait.
            let at_once =
                if start[0] == b'G' { Some(Turn::default()) } else { gate.try_turn(arrived) };
            let turn = if let Some(turn) = at_once {
                drop(start);
                turn
            } else {
                let _waiting =
                    [Activity::Request, Activity::Unread].map(|it| self.connection.begin(it));
                // For all that we know, a `timeout` that does not show is short.
                let timeout = move || Head::timeout_in(&start).unwrap_or(Some(Duration::ZERO));
                Box::pin(gate.turn(arrived, timeout)).await
            };
            // Boxed, so that an idle connection keeps no room for it.
            match Box::pin(self.exchange(arrival, turn)).await {
                After::NextRequest => {}
                last => return last,
            }
        }
    }

    /// The next request's first bytes and when they came, unless the input has ended.
    fn poll_next(&self, cx: &mut Context) -> Poll<Option<(Bytes, Arrival)>> {
        if self.connection.gate.has_queue()
            && let Ok((start, arrival)) = ready!(self.stream.poll_look(cx))
            && start.first().is_some_and(u8::is_ascii_alphabetic)
        {
            return Poll::Ready(Some((start, arrival)));
        }
        self.stream
            .poll_peek(cx)
            .map(|it| it.map(|_| (self.stream.buffer(), self.connection.reads.last())))
    }

    /// How long it can wait, after a pause that began at `paused`.
    pub fn can_wait(&self, cx: &mut Context, paused: Instant) -> Duration {
        if let Some(left) = self.connection.time_left_at(paused) {
            return left;
        }
        match self.stream.poll_look(cx) {
            Poll::Ready(Ok((start, _))) if !start.is_empty() => {
                peek(&start).can_wait(self.connection.gate.deadline())
            }
            _ => MAX_TIMEOUT,
        }
    }

    async fn exchange(&self, arrival: Arrival, turn: Turn) -> After {
        self.stream.take_skipped();
        let (mut lease, mut progress) = (None, Progress::default());
        let mut head = match self.read_head(&mut lease).await {
            Ok(head) => head,
            Err(refusal) => {
                _ = Box::pin(self.write(refusal, Version::HTTP_11, true, &After::Close, None))
                    .await;
                return After::Close;
            }
        };
        self.service.note_token(self.connection, &head.parts.headers);
        let is_followed = head.body_bytes.is_some_and(|it| it < self.stream.buffer().len() as u64);
        let assumed = if is_followed { arrival } else { arrival.of_last() };
        let mut origin = Origin::new(Some(self.connection), assumed);
        origin.turn = turn;

        let body = Body::new(self.stream, &head, &mut progress);
        let response = match self.early_refusal(&head, &origin) {
            Some(refusal) => Box::pin(self.refuse(body, refusal)).await,
            None => {
                let gone = self.stream.gone();
                Box::pin(self.service.http(&mut head.parts, body, &mut origin, gone)).await
            }
        };
        Box::pin(self.finish(head, origin, response, progress.is_done(), [arrival, assumed])).await
    }

    /// Writes the `response`, or a refusal if it is too late for that.
    async fn finish(
        &self,
        head: Head,
        origin: Origin,
        response: Response,
        was_read: bool,
        [arrival, assumed]: [Arrival; 2],
    ) -> After {
        let after = if response.status == StatusCode::SWITCHING_PROTOCOLS {
            After::Upgrade(head.parts.headers.clone().into())
        } else {
            let (stays, doubt) = self.look_behind(was_read, arrival, assumed).await;
            origin.due.add_doubt(doubt);
            if stays && head.keeps_alive { After::NextRequest } else { After::Close }
        };
        let (version, has_body) = (head.parts.version, head.parts.method != Method::HEAD);
        let write = |response, by| Box::pin(self.write(response, version, has_body, &after, by));
        let is_answer = response.status.is_success();
        let mut writing = write(response, origin.due.deadline().filter(|_| is_answer));
        let (mut written, mut refusal) = (futures::poll!(&mut writing), None);
        if matches!(&written, Poll::Ready(Err(error)) if error.kind() == ErrorKind::TimedOut)
            && let Err(late) = origin.due.check()
        {
            writing = write(describe(refusal.insert(late)), None);
            written = futures::poll!(&mut writing);
        }
        if is_answer {
            origin.due.has_left(refusal.as_ref());
        }
        // A client that is slow to read must not keep the request's memory.
        drop((head, origin));
        let written =
            if let Poll::Ready(written) = written { written } else { (&mut writing).await };
        drop(writing);
        written.map_or(After::Close, |()| after)
    }

    async fn refuse(&self, body: Body<'_, T>, refusal: Error) -> Response {
        self.service.turned_away(&refusal);
        discard(body, self.limits).await;
        describe(&refusal)
    }

    /// Fails with what to tell the client.
    async fn read_head(&self, lease: &mut Option<Lease>) -> Result<Head, Response> {
        poll_fn(|cx| self.stream.poll_peek(cx)).await;
        if let Some(head) = Head::parse(&self.stream.buffer()).map_err(bare)? {
            self.stream.consume(head.bytes);
            return Ok(head);
        }
        let head = Box::pin(within(self.limits.read_timeout(), self.read_head_in_pieces(lease)));
        head.await.unwrap_or_else(|| {
            let advice = format!(
                "the request's head was not complete after {} ms; send it at once, and end it \
                 with an empty line",
                self.limits.read_timeout_ms
            );
            Err(describe(&Error::new(Reason::Stalled, advice)))
        })
    }

    async fn read_head_in_pieces(&self, lease: &mut Option<Lease>) -> Result<Head, Response> {
        let mut text = Vec::new();
        while text.len() <= MOST_HEAD_BYTES {
            let more = poll_fn(|cx| self.stream.poll_take(cx)).await;
            let (mut more, seen) = (more.map_err(|_| bare(StatusCode::BAD_REQUEST))?, text.len());
            text.extend(&more);
            let from = seen.saturating_sub(2);
            let end_of = |mark: &[u8]| Some(from + memmem::find(&text[from..], mark)? + mark.len());
            let end = [end_of(b"\n\r\n"), end_of(b"\n\n")].into_iter().flatten().min();
            text.truncate(end.unwrap_or(usize::MAX));
            if text.len() > BUFFER_BYTES
                && let Err(no_room) = self.connection.count_head(lease, text.len())
            {
                self.service.turned_away(&no_room);
                return Err(describe(&no_room));
            } else if let Some(end) = end {
                self.stream.put_back(more.split_off(end - seen));
                text.shrink_to_fit();
                let head = Head::parse(&text.into()).map_err(bare)?;
                return head.ok_or_else(|| bare(StatusCode::BAD_REQUEST));
            }
        }
        Err(bare(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE))
    }

    /// In a crowd, a request that is to be refused anyway is not parsed, and its body is not kept.
    fn early_refusal(&self, head: &Head, origin: &Origin) -> Option<Error> {
        let Origin { turn, arrived, ref due, .. } = *origin;
        if !turn.is_in_crowd
            || head.expects_continue
            || !self.service.is_authorized(&head.parts.headers)
        {
            return None;
        }
        let (length, behind) = (head.body_bytes?, self.stream.buffer());
        let model = head.model().filter(|_| length <= self.limits.max_body_bytes() as u64)?;
        let timeout = head
            .timeout(&behind)?
            .or_else(|| longest_timeout(&head.parts, model, |it| self.service.usual_timeout(it)))?;
        if turn.is_shed(timeout) {
            return Some(Error::shed(S::NAME));
        }
        // If more of it is to come it may be a photo, whose time has not begun.
        (length <= behind.len() as u64 && arrived.elapsed() >= timeout).then(|| {
            due.set(arrived + timeout);
            due.explain(Error::too_late("read").because(Cause::Socket))
        })
    }

    /// Sees what has come behind a request. Gives whether the connection may stay open, and how much
    /// sooner than `assumed` the request may have come: the stamp that we went by may have been that of
    /// what followed, or of the input's end.
    async fn look_behind(
        &self,
        was_read: bool,
        arrival: Arrival,
        assumed: Arrival,
    ) -> (bool, Duration) {
        let peek =
            |cx: &mut Context| if was_read { self.stream.poll_peek(cx) } else { Poll::Pending };
        let behind = tokio::task::unconstrained(poll_fn(|cx| Poll::Ready(peek(cx)))).await;
        let reads = &self.connection.reads;
        let next = matches!(behind, Poll::Ready(Some(_))).then(|| reads.last());
        let follower = self.stream.take_skipped().or(next.map(|next| next.earliest));
        let has_hidden = reads.with_records(|it| it.take_hidden(next.is_none())) == Some(true);
        let is_followed = follower.is_some_and(|came| came < arrival.latest);
        let is_in_doubt = behind == Poll::Ready(None) || is_followed || has_hidden;
        let doubt = if is_in_doubt { assumed.earliest - arrival.earliest } else { Duration::ZERO };
        // A drain still serves the requests that wait behind this one, unless they came too late.
        let is_leaving = match self.connection.closing.get() {
            Some(&since) => next.is_none_or(|next| next.earliest > since),
            None => next.is_none() && self.service.is_draining(),
        };
        // What is left of a body must not be taken for a request.
        (was_read && !is_leaving, doubt)
    }

    async fn write(
        &self,
        response: Response,
        version: Version,
        has_body: bool,
        after: &After,
        deadline: Option<Instant>,
    ) -> io::Result<()> {
        let (head, body) = match (after, version) {
            (After::Close, _) => response.header("connection", "close"),
            (_, Version::HTTP_10) => response.header("connection", "keep-alive"),
            _ => response,
        }
        .encode(version);
        self.stream.respond(&head, if has_body { &body } else { &[] }, deadline).await
    }
}

/// What the first bytes of a request say of its time.
pub(crate) fn peek(bytes: &Bytes) -> PeekedTimeout {
    let shown = Head::timeout_in(bytes);
    PeekedTimeout {
        timeout: shown.flatten(),
        is_sure: shown.is_some(),
        is_long: bytes.len() >= BUFFER_BYTES,
    }
}

fn bare(status: StatusCode) -> Response {
    Response::new(status, "")
}
