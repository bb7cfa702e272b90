//! What a request knows of how it came.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};

use hyper::HeaderMap;

use crate::Due;
use crate::connection::{Activity, Connection, Guard};
use crate::digest::CONTENT_DIGEST;
use crate::error::{Error, Reason};
use crate::gate::Turn;
use crate::memory::budget::Reservation;
use crate::socket::arrival::Arrival;

/// Goes with one request.
pub struct Origin {
    /// The earliest time at which its head can have reached this machine.
    pub arrived: Instant,
    /// When its last byte did, or would have if we had kept none of its body waiting.
    pub uploaded: Instant,
    pub turn: Turn,
    pub due: Due,
    /// `None` if it came by a relay.
    pub connection: Option<Arc<Connection>>,
    /// A relay's count of the bytes of all its bodies, since those take turns.
    pub(crate) relayed_bytes: Option<Arc<AtomicUsize>>,
    _busy: Option<Guard>,
    work: Option<Guard>,
    /// Its connection holds a reservation for it.
    pub(crate) is_reserved: bool,
    reservation: Option<Reservation>,
    /// The fields that followed its body.
    pub(crate) trailers: Option<Box<HeaderMap>>,
}

impl Origin {
    pub(crate) fn new(connection: Option<&Arc<Connection>>, arrival: Arrival) -> Self {
        let (arrived, due) = (arrival.earliest, Due::default());
        due.add_doubt(arrival.doubt());
        if let Some(mut state) = connection.map(|it| it.state()) {
            state.is_shared |= state.count(Activity::Call) > 1;
            state.due = due.downgrade();
        }
        let _busy = connection.map(|it| it.begin(Activity::Request));
        let connection = connection.cloned();
        let (turn, work, is_reserved, reservation, trailers) = Default::default();
        Self {
            arrived,
            uploaded: arrived,
            turn,
            due,
            connection,
            relayed_bytes: None,
            _busy,
            work,
            is_reserved,
            reservation,
            trailers,
        }
    }

    pub fn relayed(arrived: Instant, relayed_bytes: Arc<AtomicUsize>) -> Self {
        Self { relayed_bytes: Some(relayed_bytes), ..Self::new(None, Arrival::at(arrived)) }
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
        self.connection.as_ref().map_or(self.arrived, |it| it.reads.last().of_last().earliest)
    }

    /// Accepts the request, if there is room for the buffers that it will be read through.
    pub(crate) fn reserve(&mut self, buffer_bytes: usize) -> Result<(), Error> {
        if let (Some(connection), false) = (&self.connection, self.is_reserved) {
            self.reservation = Some(connection.charge.reserve(buffer_bytes)?);
        }
        Ok(())
    }

    /// Whether it is we who keep its client from sending.
    pub(crate) fn is_held_up(&self) -> bool {
        self.connection.as_ref().is_some_and(|it| it.state().is_window_shut)
    }

    /// For a request that stopped arriving. A proxy relays only what it has whole, so there the fault
    /// is the proxy's or the link's, and the caller may try again.
    pub(crate) fn stalled(&self, advice: impl Into<String>) -> Error {
        if self.is_held_up() {
            return Error::no_window();
        } else if self.connection.is_some() {
            return Error::new(Reason::Stalled, advice);
        }
        let advice = "the request was held up between the proxy and its frontend; retry";
        Error::unavailable(advice)
    }

    pub(crate) fn body_was_read(&mut self) {
        self.work = self.connection.as_ref().map(Connection::owe_response);
    }

    /// Waits at the [gate](crate::gate). An HTTP request has done so before its service sees it.
    /// A gRPC call must be read first, or its bytes would fill the window that all calls share.
    pub(crate) async fn take_turn(&mut self, can_wait: impl FnOnce() -> Option<Duration>) {
        if let Some(connection) = &self.connection {
            self.work.get_or_insert_with(|| connection.owe_response());
            self.turn = connection.gate.turn(self.arrived, can_wait).await;
        }
    }
}
