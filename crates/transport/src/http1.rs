//! An HTTP/1 connection. Hyper is given it for one request at a time, so that we know where each
//! begins and ends. That also saves hyper's buffers, which are most of what a connection costs.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use tailcut_core::frontend::Cause;
use tokio::io::AsyncWriteExt;

use crate::arrival::Arrival;
use crate::body::READ_BUFFER_BYTES;
use crate::error::Error;
use crate::gate::Turn;
use crate::hangup::{SharedSocket, Wanted};
use crate::line::Line;
use crate::patience::within;
use crate::sketch::Sketch;
use crate::{Due, Io, Limits, Origin, Service, http};

pub(crate) struct Conversation<'a, S, T> {
    service: &'a S,
    socket: &'a SharedSocket<T>,
    line: &'a Arc<Line>,
    limits: &'a Limits,
    has_responded: AtomicBool,
    is_last: AtomicBool,
    is_upgraded: AtomicBool,
}

impl<'a, S: Service, T: Io> Conversation<'a, S, T> {
    pub fn new(
        service: &'a S,
        socket: &'a SharedSocket<T>,
        line: &'a Arc<Line>,
        limits: &'a Limits,
    ) -> Self {
        let (has_responded, is_last, is_upgraded) = Default::default();
        Self { service, socket, line, limits, has_responded, is_last, is_upgraded }
    }

    /// Whether a response has switched protocols.
    pub fn is_upgraded(&self) -> bool {
        self.is_upgraded.load(Relaxed)
    }

    pub async fn run(&self) {
        loop {
            let first_byte = tokio::select! {
                biased;
                start = self.socket.peek() => start,
                () = self.line.closing() => return,
            };
            let arrival = self.line.intake.last();
            let turn = match first_byte {
                None => return,
                // Health checks never wait.
                Some(b'G') => Turn::default(),
                Some(_) => {
                    let _waiting = (self.line.busy(), self.line.wait());
                    self.line.gate.turn(arrival.of_last().earliest, || self.timeout()).await
                }
            };
            let is_open = match self.refusal_at_sight(arrival, turn) {
                Some((length, refusal)) => Box::pin(self.refuse(length, refusal)).await,
                None => Box::pin(self.exchange(arrival, turn)).await,
            };
            self.socket.forget_head();
            if !is_open {
                return;
            }
        }
    }

    /// The next request's `timeout`, if it has one. For all that we know, one that does not show is short.
    fn timeout(&self) -> Option<Duration> {
        let shown = Sketch::of(&self.socket.read_early()).and_then(|it| it.timeout());
        shown.unwrap_or(Some(Duration::ZERO))
    }

    /// In a crowd, a request that is to be refused anyway is spared hyper, and its body is not kept.
    /// Gives its length and its refusal.
    fn refusal_at_sight(&self, arrival: Arrival, turn: Turn) -> Option<(usize, Error)> {
        if !turn.is_in_crowd || self.service.is_draining() || self.line.closing_since().is_some() {
            return None;
        }
        let bytes = self.socket.read_early();
        let sketch = Sketch::of(&bytes).filter(|it| self.service.is_welcome(&it.credentials()))?;
        let length = sketch.length.filter(|&length| length <= self.limits.max_body_bytes())?;
        let (model, timeout) = (sketch.model()?, sketch.timeout()?);
        let timeout = timeout.or_else(|| self.service.usual_timeout(model))?;
        let arrival = if length < bytes.len() { arrival } else { arrival.of_last() };
        let due = Due::new(arrival.doubt());
        due.set(arrival.earliest + timeout);
        // If more of it is to come it may be a photo, whose time has not begun.
        let refusal = if turn.is_shed(timeout) {
            Error::shed(S::NAME)
        } else if length <= bytes.len() && arrival.earliest.elapsed() >= timeout {
            due.explain(Error::too_late("read").because(Cause::Socket))
        } else {
            return None;
        };
        self.line.introduce(&sketch.credentials(), self.service);
        self.service.turned_away(&refusal);
        Some((length, refusal))
    }

    /// Returns whether the connection is open for another request.
    async fn refuse(&self, length: usize, refusal: Error) -> bool {
        let (_busy, mut socket) = (self.line.busy(), self.socket);
        let rest = within(self.limits.read_timeout(), socket.discard(length));
        let is_fit = matches!(rest.await, Some(Ok(())));
        let response = http::spell_out(&refusal, !is_fit);
        socket.write_all(response.as_bytes()).await.is_ok()
            && socket.flush().await.is_ok()
            && is_fit
    }

    /// Serves one request, and returns whether the connection is open for another.
    async fn exchange(&self, arrival: Arrival, turn: Turn) -> bool {
        self.socket.want(Wanted::Head(0));
        self.socket.take_skipped();
        self.has_responded.store(false, Relaxed);
        let service = service_fn(|request: Request<Incoming>| {
            let length = request.body().size_hint().exact();
            self.socket.want(length.map_or(Wanted::Lines, Wanted::Bytes));
            self.line.body_was_read.store(length == Some(0), Relaxed);
            self.line.introduce(request.headers(), self.service);
            let is_followed = length.is_some_and(|length| self.socket.has_more_than(length));
            let assumed = if is_followed { arrival } else { arrival.of_last() };
            let mut origin = Origin::new(Some(self.line), assumed);
            origin.turn = turn;
            self.respond(request, origin, arrival).map(Ok::<_, Infallible>).boxed()
        });
        let mut connection = http1::Builder::new()
            .half_close(true)
            .auto_date_header(false)
            .max_buf_size(READ_BUFFER_BYTES)
            .serve_connection(TokioIo::new(self.socket), service);
        poll_fn(|cx| {
            let is_written = || self.has_responded.load(Relaxed) && !self.socket.is_backed_up();
            match connection.poll_unpin(cx) {
                Poll::Ready(_) => Poll::Ready(false),
                Poll::Pending if is_written() => Poll::Ready(!self.is_last.load(Relaxed)),
                Poll::Pending => Poll::Pending,
            }
        })
        .await
    }

    /// Hyper writes what this returns at once, since the response before it has been written.
    async fn respond(
        &self,
        request: Request<Incoming>,
        origin: Origin,
        arrival: Arrival,
    ) -> http::Response {
        let (_busy, mut due, assumed) = (self.line.busy(), origin.due.clone(), origin.arrived);
        let mut response = self.service.http(request, origin, self.socket.gone()).await;
        self.socket.want(Wanted::Bytes(0));
        let is_upgraded = response.status() == StatusCode::SWITCHING_PROTOCOLS;
        // What is left of a body must not be taken for a request.
        let is_fit = self.line.body_was_read.load(Relaxed);
        let behind = if is_fit && !is_upgraded { self.look_behind().await } else { Poll::Pending };
        let next = matches!(behind, Poll::Ready(Some(_))).then(|| self.line.intake.last());
        let follower = self.socket.take_skipped().or(next.map(|next| next.earliest));
        let is_followed = follower.is_some_and(|came| came < arrival.latest);
        let has_hidden = self.line.intake.with_records(|it| it.take_hidden(next.is_none()));
        if behind == Poll::Ready(None) || is_followed || has_hidden == Some(true) {
            // The stamp that we went by may have been that of what followed, or of the input's end.
            due = due.sooner_by(assumed - arrival.earliest);
        }
        // A drain still serves the requests that wait behind this one, unless they came too late.
        let is_leaving = match self.line.closing_since() {
            Some(since) => next.is_none_or(|next| next.earliest > since),
            None => next.is_none() && self.service.is_draining(),
        };
        let is_last = is_upgraded || is_leaving || !is_fit;
        self.is_upgraded.store(is_upgraded, Relaxed);
        self.is_last.store(is_last, Relaxed);
        self.has_responded.store(true, Relaxed);
        if let (true, Err(late)) = (response.status().is_success(), due.last_look()) {
            response = http::describe(&late);
        }
        if is_last && !is_upgraded { http::closing(response) } else { response }
    }

    /// The next request's first byte or the input's end, if either has come.
    async fn look_behind(&self) -> Poll<Option<u8>> {
        let mut peek = pin!(tokio::task::unconstrained(self.socket.peek()));
        poll_fn(|cx| Poll::Ready(peek.as_mut().poll(cx))).await
    }
}
