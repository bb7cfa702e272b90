//! Connections that have shown no token, where one is needed. Every connection begins as one, and
//! probes stay so. Together they get a small share of the places and of the thread's time.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::Protocol;
use crate::line::Line;
use crate::runtime::cpu_time;

/// Beyond this many, each new connection drops the oldest.
const MOST: usize = 1024;
/// How long one has to show its token before that, and how long when there is no other place left.
const GRACE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_millis(250));
/// Each may use this much CPU without waiting, which is far more than a first request takes.
const OWN_TIME: Duration = Duration::from_millis(2);
/// Beyond that, they share one part in this many of the thread's time, and may run this far ahead.
const TIME_SHARE: u32 = 10;
const BURST: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Strangers(Mutex<State>);

#[derive(Default)]
struct State {
    /// Oldest first.
    all: BTreeMap<u64, Stranger>,
    seen: u64,
    /// When their share of the time will have made up for what they have used.
    paid_at: Option<Instant>,
}

struct Stranger {
    line: Arc<Line>,
    protocol: Protocol,
    came: Instant,
    place: OwnedSemaphorePermit,
    /// Dropping it ends the connection.
    _stay: oneshot::Sender<()>,
}

/// Takes a connection off the list when it ends.
struct Listed<'a>(&'a Strangers, u64);

impl Strangers {
    /// Drops the oldest if there are too many, or if a new connection `needs_place`.
    pub fn make_room(&self, needs_place: bool) {
        let all = &mut self.0.lock().unwrap().all;
        if needs_place || all.len() >= MOST {
            let grace = if needs_place { GRACE.1 } else { GRACE.0 };
            let mut old = all.iter().take_while(|(_, it)| it.came.elapsed() > grace);
            // An HTTP request that waits at the gate may yet show a token.
            let found = old.find(|(_, it)| it.protocol == Protocol::Grpc || !it.line.is_busy());
            if let Some((&number, _)) = found {
                all.remove(&number);
            }
        }
    }

    /// Runs `conversation` within the strangers' share. If it shows a token, this returns its
    /// place, and the caller runs the rest.
    pub async fn watch(
        &self,
        mut conversation: Pin<&mut impl Future<Output = ()>>,
        line: &Arc<Line>,
        protocol: Protocol,
        place: OwnedSemaphorePermit,
    ) -> Option<OwnedSemaphorePermit> {
        let (_stay, dropped) = oneshot::channel();
        let listed = self.list(Stranger {
            line: line.clone(),
            protocol,
            came: Instant::now(),
            place,
            _stay,
        });
        let mut own_time = OWN_TIME;
        let mut step = async || {
            poll_fn(|cx| {
                let before = cpu_time();
                if conversation.as_mut().poll(cx).is_ready() {
                    return Poll::Ready(Step::Ended);
                } else if line.is_known() {
                    return Poll::Ready(Step::Known);
                }
                let took = cpu_time().saturating_sub(before);
                own_time = own_time.saturating_sub(took);
                let wait = if own_time.is_zero() { self.charge(took) } else { None };
                wait.map_or(Poll::Pending, |until| Poll::Ready(Step::Wait(until)))
            })
            .await
        };
        let paced = async {
            loop {
                match step().await {
                    Step::Ended => return None,
                    Step::Known => return listed.remove().map(|it| it.place),
                    Step::Wait(until) => tokio::time::sleep_until(until.into()).await,
                }
            }
        };
        tokio::select! {
            biased;
            _ = dropped => None,
            place = paced => place,
        }
    }

    fn list(&self, stranger: Stranger) -> Listed<'_> {
        let state = &mut *self.0.lock().unwrap();
        state.seen += 1;
        state.all.insert(state.seen, stranger);
        Listed(self, state.seen)
    }

    /// Returns until when the one that `took` this time must wait, if it must.
    fn charge(&self, took: Duration) -> Option<Instant> {
        let (state, now) = (&mut *self.0.lock().unwrap(), Instant::now());
        let paid_at = state.paid_at.map_or(now, |it| it.max(now)) + took * TIME_SHARE;
        state.paid_at = Some(paid_at);
        (paid_at > now + BURST).then(|| paid_at - BURST)
    }
}

enum Step {
    Ended,
    Known,
    Wait(Instant),
}

impl Listed<'_> {
    fn remove(&self) -> Option<Stranger> {
        self.0.0.lock().unwrap().all.remove(&self.1)
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.remove();
    }
}
