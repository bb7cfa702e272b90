//! Peers' addresses take turns. Before a connection has been read, little else tells it from a flood.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::ops::Bound::{Excluded, Unbounded};
use std::pin::pin;
use std::sync::Mutex;
use std::task::{Poll, Waker};

use crate::socket::reads::Peer;

/// More than a handshake needs. Work that goes on and on would keep all later work waiting.
const STEPS_IN_RANK: usize = 8;

/// Which of one peer's connections goes first.
#[derive(Clone, Copy)]
pub(crate) enum First {
    Oldest,
    Newest,
}

#[derive(Default)]
pub(crate) struct FairQueue(Mutex<State>);

#[derive(Default)]
struct State {
    /// By peer and rank.
    waiting: BTreeMap<(Peer, i64), Waker>,
    /// Who had the last turn.
    last: Peer,
    seen: i64,
}

/// Dropping it calls the next.
pub(crate) struct Ticket<'a>(&'a FairQueue, (Peer, i64));

impl FairQueue {
    pub fn join(&self, peer: Peer, first: First) -> Ticket<'_> {
        let state = &mut *self.0.lock().unwrap();
        state.seen += 1;
        Ticket(self, (peer, if let First::Oldest = first { state.seen } else { -state.seen }))
    }

    /// Takes a turn for each step of `work`. The thread must have nothing more urgent to do.
    pub async fn run<T>(&self, peer: Peer, work: impl Future<Output = T>) -> T {
        let (mut work, key) = (pin!(work), self.join(peer, First::Oldest).1);
        // It keeps its rank for a while, so that what has been begun is finished first.
        let mut kept = std::iter::repeat_n(key, STEPS_IN_RANK);
        loop {
            let anew = || self.join(peer, First::Oldest);
            let ticket = kept.next().map_or_else(anew, |key| Ticket(self, key));
            ticket.is_next().await;
            // Whoever else is ready must get into the queue, and may come before us.
            tokio::task::yield_now().await;
            ticket.is_next().await;
            let step = futures::poll!(work.as_mut());
            drop(ticket);
            match step {
                Poll::Ready(outcome) => return outcome,
                Poll::Pending => futures::pending!(),
            }
        }
    }
}

impl State {
    fn next(&self) -> Option<(&(Peer, i64), &Waker)> {
        let mut later = self.waiting.range((Excluded((self.last, i64::MAX)), Unbounded));
        later.next().or_else(|| self.waiting.first_key_value())
    }

    fn is_next(&self, key: (Peer, i64)) -> bool {
        self.next().is_some_and(|(next, _)| *next == key)
    }
}

impl Ticket<'_> {
    pub async fn is_next(&self) {
        poll_fn(|cx| {
            let state = &mut *self.0.0.lock().unwrap();
            state.waiting.insert(self.1, cx.waker().clone());
            if state.is_next(self.1) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let state = &mut *self.0.0.lock().unwrap();
        let was_next = state.is_next(self.1);
        state.waiting.remove(&self.1);
        // A needless call would cut short the pause in which others get into the queue.
        if was_next {
            state.last = self.1.0;
            state.next().inspect(|(_, next)| next.wake_by_ref());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use futures::future::join_all;

    use super::*;
    use crate::runtime::on_one_thread;

    #[test]
    fn a_peer_with_one_connection_does_not_wait_for_anothers_hundred() {
        let (thread, (release, held)) = (on_one_thread("queue"), std::sync::mpsc::channel::<()>());
        thread.spawn(async move { held.recv() });
        let shared = Arc::new((FairQueue::default(), Mutex::new(Vec::new())));
        let flood = (0..100).map(|it| format!("2001:db8::{it}"));
        let tasks = flood.chain(["10.0.0.1".into()]).enumerate().map(|(number, address)| {
            let (shared, peer) = (shared.clone(), Peer::at(address.parse().unwrap()));
            thread.spawn(async move {
                shared.0.run(peer, async { shared.1.lock().unwrap().push(number) }).await;
            })
        });
        let all = join_all(tasks);
        drop(release);
        thread.block_on(all);
        let order = shared.1.lock().unwrap();
        assert!(order[..50].contains(&100), "{order:?}");
        assert_eq!(order.len(), 101);
    }

    #[test]
    fn work_that_never_ends_does_not_keep_its_peers_later_work_waiting() {
        let thread = on_one_thread("queue");
        let shared = Arc::new((FairQueue::default(), AtomicUsize::new(0)));
        let tasks = (0..=20).map(|number| {
            let shared = shared.clone();
            thread.spawn(async move {
                let (queue, steps) = &*shared;
                let work = async {
                    while number < 20 && steps.fetch_add(1, Relaxed) < 10_000 {
                        tokio::task::yield_now().await;
                    }
                    steps.load(Relaxed)
                };
                queue.run(Peer::default(), work).await
            })
        });
        let (release, held) = std::sync::mpsc::channel::<()>();
        thread.spawn(async move { held.recv() });
        let all = join_all(tasks);
        drop(release);
        let waited = thread.block_on(all).pop().unwrap().unwrap();
        assert!(waited < 1000, "{waited}");
    }
}
