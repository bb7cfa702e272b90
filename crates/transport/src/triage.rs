//! After a long pause, whatever has least time goes first.
//!
//! A process that wakes from a freeze owes hundreds of responses, and each takes a tenth of a
//! millisecond. Most can wait for that, but not those with a `timeout` of a few milliseconds. So for a
//! moment each task first says how long it can wait, which for a connection takes only a peek at its
//! bytes. The hasty go on at once. When they are through, the others follow in order, a few at a
//! time, so that a hasty request that comes meanwhile finds no queue either.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use tokio::task::yield_now;

use crate::runtime::cpu_time;
use crate::ticker::Ticker;

/// A shorter pause leaves a small backlog, much of which can still be answered.
pub(crate) const LONG_PAUSE: Duration = Duration::from_millis(50);
/// What has less time than this never waits. What may have, for all that we know, is first to follow.
pub(crate) const HASTY: Duration = Duration::from_millis(10);
/// A backlog that takes longer than this, or than requests usually have, is left to the [gate](crate::gate).
const LONGEST: Duration = Duration::from_millis(50);
const ACCEPTED_AT_ONCE: (u64, u64) = (8, 256);
const LET_GO_AT_ONCE: usize = 4;
/// What is left then goes there in batches, or a request that came just afterwards would queue behind it
/// all. They grow until each takes this long, which is more than the gate lets through, so that it sees them.
const BATCH: Duration = Duration::from_millis(3);
/// The next few follow when the last are through, or after this if the thread is never at rest.
const LET_GO_EVERY: Duration = Duration::from_micros(500);

/// What a request's first bytes say of its time.
pub(crate) struct PeekedTimeout {
    pub timeout: Option<Duration>,
    /// They can hide no shorter one.
    pub is_sure: bool,
    pub is_long: bool,
}

impl PeekedTimeout {
    pub fn can_wait(&self, usual_timeout: Duration) -> Duration {
        let timeout = self.timeout.unwrap_or(usual_timeout);
        // If in doubt it must be read to find out, and short ones are read first.
        let unknown = HASTY + Duration::from_nanos(self.is_long.into());
        if self.is_sure { timeout } else { timeout.min(unknown) }
    }
}

/// How long a task can wait, and a number that tells it from others.
type Key = (Duration, u64);

thread_local!(static STATE: RefCell<State> = RefCell::default());

#[derive(Default)]
struct State {
    /// When a task last ran.
    seen: Option<Instant>,
    polls: u64,
    polls_at_waking: u64,
    /// When the last pause began, until its backlog is through.
    paused: Option<Instant>,
    waiting: BTreeMap<Key, Waker>,
    usual_timeout: Option<Duration>,
}

/// One task's place in the order.
#[derive(Default)]
struct Waiter {
    key: Option<Key>,
    /// The pause after which it has had its turn.
    let_go: Option<Instant>,
}

/// Runs `work`, but after a long pause only in its turn. `can_wait` is told when the pause began.
pub fn in_turn<F: Future + Unpin>(
    mut work: F,
    mut can_wait: impl FnMut(&mut Context, Instant) -> Duration,
) -> impl Future<Output = F::Output> {
    let mut waiter = Waiter::default();
    poll_fn(move |cx| {
        ready!(waiter.poll_turn(cx, &mut can_wait));
        Pin::new(&mut work).poll(cx)
    })
}

/// The same for what comes next in a task.
pub async fn wait_turn(mut can_wait: impl FnMut() -> Duration) {
    in_turn(std::future::ready(()), |_, _| can_wait()).await;
}

/// Many new connections at once would hold up the requests that are under way, and would all be
/// served as late as the last of them. But in triage they are only peeked at, and any may be hasty.
pub(crate) async fn pace(accepted: u64) {
    let at_once = if under_way().is_some() { ACCEPTED_AT_ONCE.1 } else { ACCEPTED_AT_ONCE.0 };
    if accepted.is_multiple_of(at_once) {
        yield_now().await;
    }
}

pub(crate) fn set_usual_timeout(timeout: Duration) {
    STATE.with_borrow_mut(|state| state.usual_timeout = Some(timeout));
}

/// While a backlog is being sorted, how often a task has been woken for that.
pub(crate) fn under_way() -> Option<u64> {
    STATE.with_borrow(|state| state.paused.map(|_| state.polls - state.polls_at_waking))
}

/// Takes note that a task runs, on a thread that had nothing to do until `idle_until`, if that is known.
/// Returns when the pause began, if its backlog is being sorted.
pub(crate) fn notice(idle_until: impl FnOnce() -> Option<Instant>) -> Option<Instant> {
    STATE.with_borrow_mut(|state| {
        let now = Instant::now();
        let seen = match state.seen {
            Some(seen) if now - seen <= LONG_PAUSE => seen,
            seen => seen.max(Some(idle_until()?))?,
        };
        (state.seen, state.polls) = (Some(now), state.polls + 1);
        if now - seen > LONG_PAUSE {
            (state.paused, state.polls_at_waking) = (Some(seen), state.polls);
            tokio::spawn(tailcut_wire::vital(let_go(seen, cpu_time())));
        }
        state.paused
    })
}

/// It goes by the thread's CPU time, or a wait for a core would end the sorting before it had begun.
async fn let_go(paused: Instant, woke: Duration) {
    let (mut polls, mut next_by) = (0, woke + HASTY);
    let mut has_ended = |state: &mut State| {
        let now = cpu_time();
        let is_at_rest = std::mem::replace(&mut polls, state.polls) == state.polls;
        let longest = state.usual_timeout.map_or(LONGEST, |it| it.clamp(HASTY, LONGEST));
        if (is_at_rest && state.waiting.is_empty()) || now > woke + longest {
            state.paused = None;
        } else if is_at_rest || now > next_by {
            state.let_a_few_go();
            next_by = now + LET_GO_EVERY;
        }
        state.paused.is_none()
    };
    loop {
        // This polls the sockets, and lets the tasks that they wake run first.
        yield_now().await;
        if STATE.with_borrow(|state| state.paused != Some(paused)) {
            return;
        } else if STATE.with_borrow_mut(&mut has_ended) {
            break;
        }
    }
    let mut batch = LET_GO_AT_ONCE;
    while STATE.with_borrow_mut(|state| state.let_a_batch_go(batch)) {
        let before = cpu_time();
        yield_now().await;
        batch = if cpu_time() < before + BATCH { 2 * batch } else { batch.div_ceil(2) };
    }
}

impl State {
    /// Returns whether more are left, with no new pause to sort them again.
    fn let_a_batch_go(&mut self, size: usize) -> bool {
        if self.paused.is_none() {
            let batch = std::iter::from_fn(|| self.waiting.pop_first()).take(size);
            batch.for_each(|(_, task)| task.wake());
        }
        self.paused.is_none() && !self.waiting.is_empty()
    }

    /// They all have the same time, so that no long work gets in the way of one that is hasty.
    fn let_a_few_go(&mut self) {
        let Some(&(least, _)) = self.waiting.keys().next() else { return };
        for _ in 0..LET_GO_AT_ONCE {
            let Some(next) = self.waiting.first_entry().filter(|it| it.key().0 == least) else {
                return;
            };
            next.remove().wake();
        }
    }
}

impl Waiter {
    /// A task that waits is asked again whenever it is woken, since a request may have come.
    fn poll_turn(
        &mut self,
        cx: &mut Context,
        can_wait: &mut dyn FnMut(&mut Context, Instant) -> Duration,
    ) -> Poll<()> {
        let paused = notice(Ticker::last_here);
        let has_left = |key| STATE.with_borrow_mut(|state| state.waiting.remove(&key)).is_none();
        let was_let_go = self.key.take().is_some_and(has_left);
        if let Some(paused) = paused.filter(|&it| self.let_go != Some(it) && !was_let_go)
            && let time = can_wait(cx, paused)
            && time >= HASTY
        {
            STATE.with_borrow_mut(|state| {
                state.waiting.insert(*self.key.insert((time, state.polls)), cx.waker().clone())
            });
            return Poll::Pending;
        }
        self.let_go = paused;
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn waits_for_a_core_do_not_end_the_sorting() {
        let _ticker = Ticker::shared();
        std::thread::sleep(2 * LONG_PAUSE);
        let patient = async || {
            wait_turn(|| LONGEST).await;
            std::thread::sleep(LONGEST / 10);
            under_way().is_some()
        };
        let had_turn = join_all((0..40).map(|_| tokio::spawn(patient()))).await;
        assert!(had_turn.into_iter().all(Result::unwrap));
    }
}
