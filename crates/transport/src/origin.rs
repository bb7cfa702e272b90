//! What a request's connection knows about it.

use std::sync::Arc;
use std::time::Instant;

use tokio::sync::watch;

use crate::activity::{Activity, Busy};
use crate::gate::{Gate, Turn};
use crate::socket::Arrival;

/// What a connection shares with its requests.
pub(crate) struct Line {
    pub arrival: Arrival,
    pub activity: Arc<Activity>,
    pub gate: Arc<Gate>,
    pub stopping: watch::Receiver<bool>,
}

/// Goes with one request, and keeps its connection from looking idle.
pub struct Origin {
    /// When its head reached this machine.
    pub arrived: Instant,
    /// When its last byte did, or would have if we had kept none of its body waiting.
    pub uploaded: Instant,
    pub turn: Turn,
    /// `None` if it came by a relay.
    connection: Option<(Arc<Line>, Busy)>,
}

impl Origin {
    pub(crate) fn on(line: &Arc<Line>) -> Self {
        let connection = Some((line.clone(), line.activity.start_request()));
        Self { connection, ..Self::relayed(line.arrival.get()) }
    }

    pub fn relayed(arrived: Instant) -> Self {
        Self { arrived, uploaded: arrived, turn: Turn::default(), connection: None }
    }

    /// When the last bytes came that have been read from its connection.
    pub(crate) fn last_read(&self) -> Instant {
        self.connection.as_ref().map_or(self.arrived, |(line, _)| line.arrival.get())
    }

    /// Waits at the [gate](crate::gate). An HTTP request has done so before its service sees it.
    /// A gRPC call must be read first, or its bytes would fill the window that all calls share.
    pub async fn take_turn(&mut self) {
        if let Some((line, _)) = &self.connection {
            self.turn = line.gate.turn(self.arrived).await;
        }
    }

    /// For one message of the stream that this is the origin of.
    pub(crate) fn of_message(&self, arrived: Instant) -> Self {
        let connection = self.connection.as_ref().and_then(|(line, _)| Self::on(line).connection);
        Self { connection, ..Self::relayed(arrived) }
    }

    /// Ends once the process takes no more requests.
    pub(crate) fn stopping(&self) -> impl Future<Output = ()> + use<> {
        let stopping = self.connection.as_ref().map(|(line, _)| line.stopping.clone());
        async move {
            match stopping {
                Some(mut stopping) => _ = stopping.wait_for(|&stopping| stopping).await,
                None => std::future::pending().await,
            }
        }
    }
}
