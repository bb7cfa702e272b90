//! What a request knows of how it came.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hyper::HeaderMap;
use tailcut_core::frontend::Refusal;

use crate::arrival::Arrival;
use crate::budget::Reservation;
use crate::digest::CONTENT_DIGEST;
use crate::error::{Error, Reason};
use crate::gate::Turn;
use crate::line::{Busy, Line, Work};
use crate::triage::in_turn;
use crate::{Due, grpc};

/// Goes with one request.
pub struct Origin {
    /// The earliest time at which its head can have reached this machine.
    pub arrived: Instant,
    /// When its last byte did, or would have if we had kept none of its body waiting.
    pub uploaded: Instant,
    pub turn: Turn,
    pub due: Due,
    /// `None` if it came by a relay.
    pub line: Option<Arc<Line>>,
    _busy: Option<Busy>,
    work: Option<Work>,
    /// Its connection holds a reservation for it.
    pub(crate) is_reserved: bool,
    reservation: Option<Reservation>,
    /// The fields that followed its body.
    pub(crate) trailers: Option<Box<HeaderMap>>,
}

impl Origin {
    pub(crate) fn new(line: Option<&Arc<Line>>, arrival: Arrival) -> Self {
        let (arrived, due) = (arrival.earliest, Due::new(arrival.doubt()));
        line.inspect(|line| line.follow(&due));
        let (line, _busy) = (line.cloned(), line.map(Line::busy));
        let (turn, work, is_reserved, reservation, trailers) = Default::default();
        Self {
            arrived,
            uploaded: arrived,
            turn,
            due,
            line,
            _busy,
            work,
            is_reserved,
            reservation,
            trailers,
        }
    }

    pub fn relayed(arrived: Instant) -> Self {
        Self::new(None, Arrival::at(arrived))
    }

    /// A client that hashes its body while it sends it puts `Content-Digest` after it. No other
    /// trailer is heeded.
    pub fn add_trailers_to(&mut self, headers: &mut HeaderMap) {
        for value in self.trailers.take().iter().flat_map(|it| it.get_all(&CONTENT_DIGEST)) {
            headers.append(&CONTENT_DIGEST, value.clone());
        }
    }

    /// When the last bytes came that have been read from its connection.
    pub(crate) fn last_read(&self) -> Instant {
        self.line.as_ref().map_or(self.arrived, |line| line.intake.last().of_last().earliest)
    }

    /// Accepts the request, if there is room for the buffers that it will be read through.
    pub(crate) fn reserve(&mut self, buffer_bytes: usize) -> Result<(), Error> {
        if let (Some(line), false) = (&self.line, self.is_reserved) {
            self.reservation = Some(line.charge.reserve(buffer_bytes)?);
        }
        Ok(())
    }

    /// Whether it is we who keep its client from sending.
    pub(crate) fn is_held_up(&self) -> bool {
        self.line.as_ref().is_some_and(|line| line.is_window_shut.load(Relaxed))
    }

    /// For a request that stopped arriving. A proxy relays only what it has whole, so there the fault
    /// is the proxy's or the link's, and the caller may try again.
    pub(crate) fn stalled(&self, advice: impl Into<String>) -> Error {
        if self.is_held_up() {
            return Error::no_window();
        } else if self.line.is_some() {
            return Error::new(Reason::Stalled, advice);
        }
        let advice = "the request was held up between the proxy and its frontend; retry";
        Error::new(Reason::Refused(Refusal::Unavailable), advice)
    }

    pub(crate) fn body_was_read(&mut self) {
        self.work = self.line.as_ref().map(Line::work);
    }

    /// A unary call's wait at the gate. After a pause it lets hastier ones by.
    pub async fn take_turn_for(&mut self, headers: &HeaderMap, framed: &Bytes) {
        let usual = self.line.as_ref().map_or(Duration::ZERO, |line| line.gate.deadline());
        let can_wait = || {
            let Some(own) = grpc::timeout_in(framed) else { return Duration::ZERO };
            own.into_iter().chain(grpc::call_timeout(headers).ok().flatten()).min().unwrap_or(usual)
        };
        in_turn(pin!(self.take_turn(|| Some(can_wait()))), |_, _| can_wait()).await;
    }

    /// Waits at the [gate](crate::gate). An HTTP request has done so before its service sees it.
    /// A gRPC call must be read first, or its bytes would fill the window that all calls share.
    pub(crate) async fn take_turn(&mut self, can_wait: impl FnOnce() -> Option<Duration>) {
        if let Some(line) = &self.line {
            self.work.get_or_insert_with(|| line.work());
            self.turn = line.gate.turn(self.arrived, can_wait).await;
        }
    }
}
