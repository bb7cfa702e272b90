//! After a long pause, whatever has least time goes first.
//!
//! A process that wakes from a freeze owes hundreds of responses, and each takes a tenth of a
//! millisecond. Most can wait for that, but not those with a `timeout` of a few milliseconds. So for a
//! moment each task first says how long it can wait, which for a connection takes only a glance at its
//! bytes. The hasty go on at once. When they are through, the others follow in order, a few at a
//! time, so that a hasty request that comes meanwhile finds no queue either.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use tokio::task::yield_now;

use crate::arrival::Ticker;
use crate::runtime::cpu_time;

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
pub(crate) struct Shown {
    pub timeout: Option<Duration>,
    /// They can hide no shorter one.
    pub is_sure: bool,
    pub is_long: bool,
}

impl Shown {
    pub fn can_wait(&self, usual_timeout: Duration) -> Duration {
        let timeout = self.timeout.unwrap_or(usual_timeout);
        // If in doubt it must be read to find out, and short ones are read first.
        let unknown = HASTY + Duration::from_nanos(self.is_long.into());
        if self.is_sure { timeout } else { timeout.min(unknown) }
    }
}

/// How long a task can wait, and a number that tells it from others.
type Key = (Duration, u64);

#[derive(Default)]
pub(crate) struct Triage(Mutex<State>);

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
struct Place {
    triage: Arc<Triage>,
    key: Option<Key>,
    /// The pause after which it has had its turn.
    let_go: Option<Instant>,
}

/// Runs `work`, but after a long pause only in its turn. `can_wait` is told when the pause began.
pub async fn in_turn<F: Future>(
    mut work: Pin<&mut F>,
    mut can_wait: impl FnMut(&mut Context, Instant) -> Duration,
) -> F::Output {
    let mut place = Place { triage: Triage::shared(), key: None, let_go: None };
    poll_fn(|cx| {
        ready!(place.poll_turn(cx, &mut can_wait));
        work.as_mut().poll(cx)
    })
    .await
}

/// The same for what comes next in a task.
pub async fn wait_turn(mut can_wait: impl FnMut() -> Duration) {
    in_turn(pin!(std::future::ready(())), |_, _| can_wait()).await;
}

/// Many new connections at once would hold up the requests that are under way, and would all be
/// served as late as the last of them. But in triage they get only a glance, and any may be hasty.
pub(crate) async fn pace(accepted: u64) {
    let at_once = if Triage::shared().under_way().is_some() {
        ACCEPTED_AT_ONCE.1
    } else {
        ACCEPTED_AT_ONCE.0
    };
    if accepted.is_multiple_of(at_once) {
        yield_now().await;
    }
}

impl Triage {
    /// This thread's.
    pub fn shared() -> Arc<Self> {
        thread_local!(static CURRENT: Arc<Triage> = Arc::default());
        CURRENT.with(Arc::clone)
    }

    pub fn set_usual_timeout(&self, timeout: Duration) {
        self.0.lock().unwrap().usual_timeout = Some(timeout);
    }

    /// While a backlog is being sorted, how often a task has been woken for that.
    pub fn under_way(&self) -> Option<u64> {
        let state = self.0.lock().unwrap();
        state.paused.map(|_| state.polls - state.polls_at_waking)
    }

    /// Takes note that a task runs, on a thread that had nothing to do until `idle_until`.
    /// Returns when the pause began, if its backlog is being sorted.
    pub fn notice(self: &Arc<Self>, idle_until: Instant) -> Option<Instant> {
        let (state, now) = (&mut *self.0.lock().unwrap(), Instant::now());
        let seen = state.seen.replace(now).map_or(idle_until, |seen| seen.max(idle_until));
        state.polls += 1;
        if now - seen > LONG_PAUSE {
            (state.paused, state.polls_at_waking) = (Some(seen), state.polls);
            tokio::spawn(tailcut_wire::vital(self.clone().let_go(seen, cpu_time())));
        }
        state.paused
    }

    /// It goes by the thread's CPU time, or a wait for a core would end the sorting before it had begun.
    async fn let_go(self: Arc<Self>, paused: Instant, woke: Duration) {
        let (mut polls, mut next_by) = (0, woke + HASTY);
        loop {
            // This polls the sockets, and lets the tasks that they wake run first.
            yield_now().await;
            let (state, now) = (&mut *self.0.lock().unwrap(), cpu_time());
            let is_at_rest = std::mem::replace(&mut polls, state.polls) == state.polls;
            let longest = state.usual_timeout.map_or(LONGEST, |it| it.clamp(HASTY, LONGEST));
            if state.paused != Some(paused) {
                return;
            } else if (is_at_rest && state.waiting.is_empty()) || now > woke + longest {
                state.paused = None;
                break;
            } else if is_at_rest || now > next_by {
                state.let_a_few_go();
                next_by = now + LET_GO_EVERY;
            }
        }
        let mut batch = LET_GO_AT_ONCE;
        while self.0.lock().unwrap().let_a_batch_go(batch) {
            let before = cpu_time();
            yield_now().await;
            batch = if cpu_time() < before + BATCH { 2 * batch } else { batch.div_ceil(2) };
        }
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

impl Place {
    /// A task that waits is asked again whenever it is woken, since a request may have come.
    fn poll_turn(
        &mut self,
        cx: &mut Context,
        can_wait: impl FnOnce(&mut Context, Instant) -> Duration,
    ) -> Poll<()> {
        let paused = Ticker::last_here().and_then(|beat| self.triage.notice(beat));
        let was_let_go = self.key.take().is_some_and(|key| !self.leave(key));
        if let Some(paused) = paused.filter(|&it| self.let_go != Some(it) && !was_let_go)
            && let time = can_wait(cx, paused)
            && time >= HASTY
        {
            let state = &mut *self.triage.0.lock().unwrap();
            state.waiting.insert(*self.key.insert((time, state.polls)), cx.waker().clone());
            return Poll::Pending;
        }
        self.let_go = paused;
        Poll::Ready(())
    }

    /// Whether it was still waiting.
    fn leave(&self, key: Key) -> bool {
        self.triage.0.lock().unwrap().waiting.remove(&key).is_some()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn waits_for_a_core_do_not_end_the_sorting() {
        let _pulse = Ticker::shared();
        std::thread::sleep(2 * LONG_PAUSE);
        let patient = async || {
            wait_turn(|| LONGEST).await;
            std::thread::sleep(LONGEST / 10);
            Triage::shared().under_way().is_some()
        };
        let had_turn = join_all((0..40).map(|_| tokio::spawn(patient()))).await;
        assert!(had_turn.into_iter().all(Result::unwrap));
    }
}
