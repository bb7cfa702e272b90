//! Connections that have shown no token, where one is needed. Every connection begins as one, and
//! probes stay so. Together they get a small share of the places, of the memory and of the thread's time.

mod fair_queue;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::{sleep_until, timeout};

use self::fair_queue::{FairQueue, First, Ticket};
use crate::connection::Connection;
use crate::runtime::{self, Owned, cpu_time};
use crate::socket::arrival::DeferredPoll;
use crate::socket::reads::Peer;
use crate::{Protocol, charged};

/// Beyond this many, each new connection drops the oldest.
const MOST: usize = 1024;
/// How long one has to show its token before that, and how long when there is no other place left.
const GRACE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_millis(250));
/// Each may use this much CPU before it is slowed down, which is far more than a first request takes.
const OWN_TIME: Duration = Duration::from_millis(2);
/// What each needs to show a token, and what all of them share beyond that.
const OWN_BYTES: usize = 48 << 10;
const SHARED_BYTES: usize = 16 << 20;
/// They may run this far ahead of their share.
const BURST: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Anonymous {
    state: Mutex<State>,
    /// For all that they use, since anyone can have more [`OWN_TIME`] by connecting again.
    all_time: Share<3>,
    /// For what they use beyond their own.
    further_time: Share<10>,
    /// Those who wait for time.
    queue: FairQueue,
    /// Those who wait for the thread that shakes hands.
    handshakes: Arc<FairQueue>,
}

/// One part in so many of the thread's time. It holds when that will have made up for what was used.
#[derive(Default)]
struct Share<const PARTS: u32>(Mutex<Option<Instant>>);

#[derive(Default)]
struct State {
    /// Oldest first.
    all: BTreeMap<u64, Entry>,
    seen: u64,
    /// What some hold beyond their own bytes, and the sum of that.
    excesses: BTreeMap<u64, usize>,
    excess: usize,
}

struct Entry {
    connection: Arc<Connection>,
    protocol: Protocol,
    came: Instant,
    place: OwnedSemaphorePermit,
    /// Dropping it ends the connection.
    _stay: oneshot::Sender<()>,
}

/// Takes a connection off the list when it ends.
struct Listed<'a>(&'a Anonymous, u64);

impl Anonymous {
    /// Drops the oldest if there are too many, or if a new connection `needs_place`.
    pub fn make_room(&self, needs_place: bool) {
        let all = &mut self.state.lock().unwrap().all;
        if needs_place || all.len() >= MOST {
            let grace = if needs_place { GRACE.1 } else { GRACE.0 };
            let mut old = all.iter().take_while(|(_, it)| it.came.elapsed() > grace);
            // An HTTP request that waits at the gate may yet show a token.
            let found = old.find(|(_, it)| {
                let state = it.connection.state();
                let can_go = it.protocol == Protocol::Grpc || !state.is_busy();
                can_go && !state.is_authorized && !state.awaits_verdict()
            });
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
        connection: &Arc<Connection>,
        protocol: Protocol,
        place: OwnedSemaphorePermit,
        unread: impl Fn() -> u64,
    ) -> Option<OwnedSemaphorePermit> {
        let (_stay, dropped) = oneshot::channel();
        let listed = self.list(Entry {
            connection: connection.clone(),
            protocol,
            came: Instant::now(),
            place,
            _stay,
        });
        let (mut used, mut deferred) = (Duration::ZERO, DeferredPoll::default());
        let mut step = |cx: &mut Context, has_turn: bool| {
            if !has_turn && self.all_time.owed_until().is_some() {
                deferred.begin();
                return Poll::Ready(Step::Queue);
            }
            let before = cpu_time();
            let is_over = deferred.end(|| conversation.as_mut().poll(cx)).is_ready();
            if connection.is_authorized() {
                self.all_time.refund(used);
                return Poll::Ready(if is_over { Step::Ended } else { Step::Known });
            }
            listed.holds(connection.charge.allocated());
            let took = cpu_time().saturating_sub(before);
            used += took;
            self.all_time.charge(took);
            if is_over {
                return Poll::Ready(Step::Ended);
            } else if used <= OWN_TIME {
                return Poll::Pending;
            }
            self.further_time.charge(took);
            let Some(until) = self.further_time.owed_until() else { return Poll::Pending };
            deferred.begin();
            Poll::Ready(Step::Wait(until))
        };
        let paced = async {
            let mut turn = None;
            loop {
                match poll_fn(|cx| step(cx, turn.take().is_some())).await {
                    Step::Ended => return None,
                    Step::Known => return listed.remove().map(|it| it.place),
                    Step::Wait(until) => sleep_until(until.into()).await,
                    Step::Queue => {
                        turn = Some(self.turn(connection.reads.peer.with_unread(unread())).await)
                    }
                }
            }
        };
        tokio::select! {
            biased;
            _ = dropped => None,
            place = paced => place,
        }
    }

    /// A peer's newest goes first, or a flood would keep newcomers out long after it.
    async fn turn(&self, peer: Peer) -> Ticket<'_> {
        let place = self.queue.join(peer, First::Newest);
        loop {
            place.is_next().await;
            let Some(until) = self.all_time.owed_until() else { return place };
            sleep_until(until.into()).await;
        }
    }

    /// Runs a TLS handshake on the thread for those.
    pub async fn handshake<T: Send + 'static>(
        &self,
        peer: Peer,
        patience: Duration,
        handshake: impl Future<Output = Option<T>> + Send + 'static,
    ) -> Option<T> {
        let queue = self.handshakes.clone();
        let task = charged(timeout(patience, async move { queue.run(peer, handshake).await }));
        Owned(runtime::handshakes().spawn(task)).await.ok()?.ok()?
    }

    fn list(&self, stranger: Entry) -> Listed<'_> {
        let state = &mut *self.state.lock().unwrap();
        state.seen += 1;
        state.all.insert(state.seen, stranger);
        Listed(self, state.seen)
    }
}

impl<const PARTS: u32> Share<PARTS> {
    fn charge(&self, took: Duration) {
        let (paid_at, now) = (&mut *self.0.lock().unwrap(), Instant::now());
        *paid_at = Some(paid_at.map_or(now, |it| it.max(now)) + took * PARTS);
    }

    fn refund(&self, took: Duration) {
        let paid_at = &mut *self.0.lock().unwrap();
        *paid_at = paid_at.and_then(|it| it.checked_sub(took * PARTS));
    }

    /// Until when they must wait, if they must.
    fn owed_until(&self) -> Option<Instant> {
        self.0.lock().unwrap().filter(|&it| it > Instant::now() + BURST).map(|it| it - BURST)
    }
}

enum Step {
    Ended,
    Known,
    Wait(Instant),
    Queue,
}

impl State {
    fn remove(&mut self, number: u64) -> Option<Entry> {
        self.excess -= self.excesses.remove(&number).unwrap_or(0);
        self.all.remove(&number)
    }
}

impl Listed<'_> {
    /// A token may come at the end of a long head, so the oldest give way if there is no room.
    fn holds(&self, bytes: usize) {
        let state = &mut *self.0.state.lock().unwrap();
        state.excess -= state.excesses.remove(&self.1).unwrap_or(0);
        if let excess @ 1.. = bytes.saturating_sub(OWN_BYTES) {
            state.excesses.insert(self.1, excess);
            state.excess += excess;
        }
        while state.excess > SHARED_BYTES {
            let can_go = |it: &&u64| {
                state.all.get(it).is_none_or(|it| !it.connection.state().awaits_verdict())
            };
            let Some(&oldest) = state.excesses.keys().find(can_go) else { break };
            state.remove(oldest);
        }
    }

    fn remove(&self) -> Option<Entry> {
        self.0.state.lock().unwrap().remove(self.1)
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.remove();
    }
}
