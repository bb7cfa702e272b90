//! Closes connections: in a drain, or when they stand still, lose their token, or leave responses
//! unread in room that is needed. Each has a task of its own for that, so that its requests pay for no timer.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::HeaderMap;
use tokio::sync::{Semaphore, watch};

use crate::connection::{Activity, Connection, State};
use crate::shortage::Shortages;
use crate::timeout::oversleep;
use crate::{MAX_TIMEOUT, Protocol};

/// Longer than load balancers keep theirs, so that it is the client who closes. Google's keep them 600 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(620);
/// How long a closing connection waits for a silent client.
pub const LINGER: Duration = Duration::from_millis(250);
/// How long a new connection has for its first request, even in a drain.
const FIRST_CALL: Duration = Duration::from_secs(1);
/// A connection that carries many requests may leave responses unread for this much longer than
/// others. So one stream that is not read is ended, and told why, before all of them are.
pub const SHARED_PATIENCE: Duration = Duration::from_secs(10);

pub struct Supervisor {
    /// One for each connection.
    pub slots: Arc<Semaphore>,
    /// With no more slots than this left, idle connections give theirs up.
    few_slots: usize,
    read_timeout: Duration,
    /// Each connection holds a receiver.
    pub stop: watch::Sender<bool>,
}

impl Supervisor {
    pub fn new(connections: usize, read_timeout: Duration) -> Arc<Self> {
        let (slots, stop) = (Arc::new(Semaphore::new(connections)), watch::Sender::new(false));
        Arc::new(Self { slots, few_slots: connections / 16, read_timeout, stop })
    }

    /// Has the connection finish what it has when its time has come, and cuts it off if it does not.
    pub async fn watch(
        self: Arc<Self>,
        connection: Arc<Connection>,
        protocol: Protocol,
        is_authorized: impl Fn(&HeaderMap) -> bool,
    ) {
        let (opened, patience) = (Instant::now(), self.read_timeout);
        let mut stop = pin!(async {
            _ = self.stop.subscribe().wait_for(|&stopping| stopping).await;
            if !connection.state().is_upgraded {
                Box::pin(wait_for_requests(opened + FIRST_CALL)).await;
            }
        });
        let close = || {
            _ = connection.closing.set(Instant::now());
            connection.charge.task.wake();
        };
        let mut shortages = Shortages::from_now();
        loop {
            let is_open = !connection.closing.initialized();
            let paused = tokio::select! {
                biased;
                () = &mut stop, if is_open => {
                    close();
                    continue;
                }
                paused = oversleep(if is_open { patience / 4 } else { LINGER }) => paused,
            };
            let has_lost_its_token = connection.has_lost_its_token(&is_authorized);
            let state = &mut *connection.state();
            let idle = state.time_since(Activity::Request).unwrap_or(opened.elapsed());
            let idle = if state.is_busy() || state.is_upgraded { Duration::ZERO } else { idle };
            let since_sent = state.time_since(Activity::Unsent).unwrap_or(opened.elapsed());
            let is_sending = state.count(Activity::Unsent) > 0;
            let is_shared = protocol == Protocol::Grpc || state.is_upgraded;
            let to_read = if is_shared { patience + SHARED_PATIENCE } else { patience };

            let is_in_the_way = shortages.take()
                || self.is_crowded()
                || since_sent >= IDLE_TIMEOUT
                || !is_open
                || !state.is_authorized
                || has_lost_its_token;
            state.is_cut_off = is_in_the_way && is_sending && since_sent >= to_read + paused;
            if let Some(closing) = connection.closing.get().map(Instant::elapsed) {
                let is_done =
                    !is_sending && idle.min(since_sent).min(closing) >= 4 * LINGER + paused;
                // By then any request has been read and has ended, but a slow reader could keep us for ever.
                state.is_cut_off |= is_done || closing >= patience + MAX_TIMEOUT;
            } else if self.should_close(state, idle, has_lost_its_token) {
                close();
            }
            if state.is_cut_off {
                return connection.charge.task.wake();
            }
        }
    }

    fn is_crowded(&self) -> bool {
        self.slots.available_permits() <= self.few_slots
    }

    fn should_close(&self, state: &State, idle: Duration, has_lost_its_token: bool) -> bool {
        let is_crowded = self.is_crowded();
        let has_calls = state.is_upgraded || state.count(Activity::Call) > 0;
        has_lost_its_token && (is_crowded || has_calls)
            || is_crowded && idle >= self.read_timeout
            // A stream may be silent for as long as nobody needs its slot.
            || !has_calls && idle >= IDLE_TIMEOUT
    }
}

/// A connection looks idle until its request has been read. After a pause of ours timers fire
/// before sockets are polled, so this yields as well: that polls them.
pub async fn wait_for_requests(until: Instant) {
    tokio::time::sleep_until(until.into()).await;
    tokio::task::yield_now().await;
}
