//! What a connection and its requests know of each other.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::sync::watch;

use crate::gate::{Gate, Turn};
use crate::socket::Arrival;

/// What a connection shares with its requests.
pub(crate) struct Line {
    pub arrival: Arrival,
    pub gate: Arc<Gate>,
    pub stopping: watch::Receiver<bool>,
    /// With the time of its last change.
    pub activity: Mutex<(Activity, Instant)>,
}

/// Tells an idle connection from a stalled one. Hyper's own head timeout cannot: it also closes idle
/// keep-alive connections, which breaks any request that a client sends at that moment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Activity {
    Idle,
    /// Bytes have come that belong to no request yet.
    ReadingHead,
    /// This many hold a [`Busy`].
    Busy(usize),
}

/// Keeps its connection from looking idle.
pub(crate) struct Busy(Arc<Line>);

impl Line {
    /// What it is doing, and for how long it has.
    pub fn activity(&self) -> (Activity, Duration) {
        let (activity, since) = *self.activity.lock().unwrap();
        (activity, since.elapsed())
    }

    /// For HTTP/1, where bytes that come between two requests are the start of the second.
    pub fn bytes_came(&self) {
        let mut activity = self.activity.lock().unwrap();
        if activity.0 == Activity::Idle {
            *activity = (Activity::ReadingHead, Instant::now());
        }
    }

    pub fn busy(self: &Arc<Self>) -> Busy {
        let (activity, _) = &mut *self.activity.lock().unwrap();
        *activity =
            Activity::Busy(if let Activity::Busy(count) = *activity { count + 1 } else { 1 });
        Busy(self.clone())
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        match &mut *self.0.activity.lock().unwrap() {
            (Activity::Busy(count @ 2..), _) => *count -= 1,
            last => *last = (Activity::Idle, Instant::now()),
        }
    }
}

/// Goes with one request.
pub struct Origin {
    /// When its head reached this machine.
    pub arrived: Instant,
    /// When its last byte did, or would have if we had kept none of its body waiting.
    pub uploaded: Instant,
    pub turn: Turn,
    /// `None` if it came by a relay.
    connection: Option<Busy>,
}

impl Origin {
    pub(crate) fn on(line: &Arc<Line>) -> Self {
        Self { connection: Some(line.busy()), ..Self::relayed(line.arrival.get()) }
    }

    pub fn relayed(arrived: Instant) -> Self {
        Self { arrived, uploaded: arrived, turn: Turn::default(), connection: None }
    }

    /// When the last bytes came that have been read from its connection.
    pub(crate) fn last_read(&self) -> Instant {
        self.connection.as_ref().map_or(self.arrived, |Busy(line)| line.arrival.get())
    }

    /// Waits at the [gate](crate::gate). An HTTP request has done so before its service sees it.
    /// A gRPC call must be read first, or its bytes would fill the window that all calls share.
    pub async fn take_turn(&mut self) {
        if let Some(Busy(line)) = &self.connection {
            self.turn = line.gate.turn(self.arrived).await;
        }
    }

    /// For one message of the stream that this is the origin of.
    pub(crate) fn of_message(&self, arrived: Instant) -> Self {
        let connection = self.connection.as_ref().map(|Busy(line)| line.busy());
        Self { connection, ..Self::relayed(arrived) }
    }

    /// Ends once the process takes no more requests.
    pub(crate) async fn stopping(&self) {
        match &self.connection {
            Some(Busy(line)) => _ = line.stopping.clone().wait_for(|&stopping| stopping).await,
            None => std::future::pending().await,
        }
    }
}
