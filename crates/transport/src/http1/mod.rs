//! An HTTP/1 connection, on `httparse`. Hyper's server would read on into the next request, where we
//! must know when each one came, and would keep buffers that are most of what a connection costs.

mod body;
mod head;
mod stream;

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use futures::FutureExt;
use http_body_util::BodyExt;
use hyper::body::Body as _;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::{Method, Request, StatusCode, Version};
use memchr::memmem;
use tailcut_core::frontend::Cause;

use self::body::{Body, Progress};
use self::head::Head;
use self::stream::BUFFER_BYTES;
pub(crate) use self::stream::Stream;
use crate::arrival::Arrival;
use crate::connection::Connection;
use crate::error::{Error, Reason};
use crate::gate::Turn;
use crate::http::longest_timeout;
use crate::memory::Lease;
use crate::patience::within;
use crate::socket::ClientIo;
use crate::triage::{HASTY, Shown};
use crate::{Due, Limits, MAX_TIMEOUT, Origin, Service, http};

const MOST_HEAD_BYTES: usize = 64 << 10;

/// What follows a response.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum After {
    NextRequest,
    Close,
    Upgrade,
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
                Poll::Pending if self.connection.closing_since().is_some() => Poll::Ready(None),
                next => next,
            });
            let Some((start, arrival)) = next.await else { return After::Close };
            // Health checks never wait.
            let turn = if start[0] == b'G' {
                drop(start);
                Turn::default()
            } else {
                let _waiting = (self.connection.busy(), self.connection.wait());
                // For all that we know, a `timeout` that does not show is short.
                let timeout = move || Head::timeout_in(&start).unwrap_or(Some(Duration::ZERO));
                self.connection.gate.turn(arrival.of_last().earliest, timeout).await
            };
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
        if self.connection.is_busy() {
            return self.connection.time_left_at(paused).unwrap_or(HASTY);
        }
        match self.stream.poll_look(cx) {
            Poll::Ready(Ok((start, _))) if !start.is_empty() => {
                glance(&start).can_wait(self.connection.gate.deadline())
            }
            _ => MAX_TIMEOUT,
        }
    }

    async fn exchange(&self, arrival: Arrival, turn: Turn) -> After {
        self.stream.take_skipped();
        let (mut lease, mut progress, mut due) = (None, Progress::default(), None);
        let (busy, version, has_body, keeps_alive, assumed);
        // The head ends with this block, and so takes no room while the request is under way.
        let answer = {
            let head = match self.read_head(&mut lease).await {
                Ok(head) => head,
                Err(refusal) => return Box::pin(self.write(*refusal, After::Close, true)).await,
            };
            busy = self.connection.busy();
            self.service.introduce(self.connection, &head.parts.headers);
            (version, has_body) = (head.parts.version, head.parts.method != Method::HEAD);
            keeps_alive = head.keeps_alive;
            let buffered = self.stream.buffer().len() as u64;
            let is_followed = head.body_bytes.is_some_and(|length| length < buffered);
            assumed = if is_followed { arrival } else { arrival.of_last() };

            let body = Body::new(self.stream, &head, &mut progress);
            if let Some(refusal) = self.early_refusal(&head, assumed, turn) {
                Box::pin(self.refuse(body, refusal)).left_future()
            } else {
                let mut origin = Origin::new(Some(self.connection), assumed);
                (origin.turn, due) = (turn, Some(origin.due.clone()));
                let request = Request::from_parts(head.parts, body);
                Box::pin(self.service.http(request, origin, self.stream.gone())).right_future()
            }
        };
        let mut response = answer.await;

        let mut after = After::Upgrade;
        if response.status() != StatusCode::SWITCHING_PROTOCOLS {
            let (stays, doubt) = self.look_behind(progress.is_done(), arrival, assumed).await;
            after = if stays && keeps_alive { After::NextRequest } else { After::Close };
            if let Some(due) = due.filter(|_| response.status().is_success())
                && let Err(late) = due.sooner_by(doubt).last_look()
            {
                response = http::describe(&late);
            }
        }
        drop(busy);
        *response.version_mut() = version;
        self.write(response, after, has_body).await
    }

    async fn refuse(&self, mut body: Body<'_, T>, refusal: Error) -> http::Response {
        self.service.turned_away(&refusal);
        let discard = async {
            while matches!(body.frame().await, Some(Ok(_))) && !body.is_end_stream() {
                // A fast uploader must not keep the thread from other queries.
                tokio::task::yield_now().await;
            }
        };
        within(self.limits.read_timeout(), discard).await;
        http::describe(&refusal)
    }

    /// Fails with what to tell the client.
    async fn read_head(&self, lease: &mut Option<Lease>) -> Result<Head, Box<http::Response>> {
        poll_fn(|cx| self.stream.poll_peek(cx)).await;
        if let Some(head) = Head::parse(&self.stream.buffer()).map_err(bare)? {
            self.stream.consume(head.bytes);
            return Ok(head);
        }
        let head = Box::pin(within(self.limits.read_timeout(), self.read_head_in_pieces(lease)));
        head.await.unwrap_or_else(|| {
            let advice = format!(
                "the request's head was not complete after {} ms; send it at once, and end it \
                 with an empty connection",
                self.limits.read_timeout_ms
            );
            Err(http::describe(&Error::new(Reason::Stalled, advice)).into())
        })
    }

    async fn read_head_in_pieces(
        &self,
        lease: &mut Option<Lease>,
    ) -> Result<Head, Box<http::Response>> {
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
                return Err(http::describe(&no_room).into());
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
    fn early_refusal(&self, head: &Head, arrival: Arrival, turn: Turn) -> Option<Error> {
        if !turn.is_in_crowd
            || head.expects_continue
            || !self.service.is_welcome(&head.parts.headers)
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
        (length <= behind.len() as u64 && arrival.earliest.elapsed() >= timeout).then(|| {
            let due = Due::new(arrival.doubt());
            due.set(arrival.earliest + timeout);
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
        reads.note_request(arrival.is_stamped && follower.is_none() && !has_hidden);
        // A drain still serves the requests that wait behind this one, unless they came too late.
        let is_leaving = match self.connection.closing_since() {
            Some(since) => next.is_none_or(|next| next.earliest > since),
            None => next.is_none() && self.service.is_draining(),
        };
        // What is left of a body must not be taken for a request.
        (was_read && !is_leaving, doubt)
    }

    fn write(
        &self,
        mut response: http::Response,
        after: After,
        has_body: bool,
    ) -> impl Future<Output = After> {
        if after == After::Close {
            response = http::closing(response);
        } else if response.version() == Version::HTTP_10 {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("keep-alive"));
        }
        let (head, body) = http::encode(response);
        let bytes = Buf::chain(Bytes::from(head), if has_body { body } else { Bytes::new() });
        self.stream.respond(bytes).map(move |written| written.map_or(After::Close, |()| after))
    }
}

/// What the first bytes of a request say of its time.
pub(crate) fn glance(bytes: &Bytes) -> Shown {
    let shown = Head::timeout_in(bytes);
    Shown {
        timeout: shown.flatten(),
        is_sure: shown.is_some(),
        is_long: bytes.len() >= BUFFER_BYTES,
    }
}

fn bare(status: StatusCode) -> Box<http::Response> {
    let mut response = Box::<http::Response>::default();
    *response.status_mut() = status;
    response
}
