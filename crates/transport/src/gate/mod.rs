//! Keeps a process that is short of CPU from spending it on requests that will be late anyway.
//!
//! All work shares one queue, which a request goes through four times: to be read, sent on, heard of
//! and answered. Left to grow, that queue makes every answer late. Refusing alone does not cure that,
//! since refusals can fill a core too. So requests wait here, where waiting costs nothing, and only two
//! milliseconds' work is let in at a time.
//!
//! They go in order, until the wait has not ended for two deadlines, or has grown by half of one
//! while as much work again is left. That is overload. Then the newest go first, since they can still
//! be answered in time. Those that have been passed over are refused, with as much of the CPU as that
//! takes: up to three quarters of it, or all once they are nearly late. If even that leaves them late,
//! it is better spent on answers, and they get only an eighth. HTTP/1 clients cannot send more
//! meanwhile, and so slow down to what we can do.
//!
//! A round of large batches can take far longer than it should. So a request whose time is nearly up
//! does not wait for the next, but goes ahead.

mod backoff;
mod queue;

use std::cell::Cell;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use tokio::sync::{Notify, oneshot};
use tokio::time::timeout_at;

pub use self::queue::Turn;
use self::queue::{Queue, Round};
use crate::runtime::cpu_time;
use crate::triage;

/// With more than this waiting, accepting a connection is a waste of CPU.
const CROWD: usize = 8192;
/// After a freeze, the first so many tasks to be woken may be all that there are.
const BACKLOG_CROWD: u64 = 64;

thread_local!(static IS_OVERLOADED: Cell<bool> = const { Cell::new(false) });

/// Whether this thread's gate is shedding.
pub fn is_overloaded() -> bool {
    IS_OVERLOADED.get()
}

pub struct Gate {
    queue: Mutex<Queue<oneshot::Sender<Turn>>>,
    has_waiters: Notify,
}

impl Gate {
    /// `deadline` is what requests usually have, since their own cannot be seen yet.
    pub fn new(deadline: Duration) -> Self {
        triage::set_usual_timeout(deadline);
        Self { queue: Mutex::new(Queue::new(deadline)), has_waiters: Notify::new() }
    }

    pub fn deadline(&self) -> Duration {
        self.queue.lock().unwrap().deadline
    }

    pub fn set_deadline(&self, deadline: Duration) {
        triage::set_usual_timeout(deadline);
        self.queue.lock().unwrap().deadline = deadline;
    }

    /// A turn, if there is one without waiting.
    pub(crate) fn try_turn(&self, arrived: Instant) -> Option<Turn> {
        let mut queue = self.queue.lock().unwrap();
        if let (Round::InOrder, Some(polls)) = (queue.round, triage::under_way()) {
            return Some(Turn { is_in_crowd: polls > BACKLOG_CROWD, ..Turn::default() });
        }
        queue.pass(arrived, Instant::now())
    }

    /// The request's `timeout`, if it has one, is asked for only if it must wait.
    pub async fn turn(&self, arrived: Instant, timeout: impl FnOnce() -> Option<Duration>) -> Turn {
        if let Some(turn) = self.try_turn(arrived) {
            return turn;
        }
        let (waiter, mut turn) = oneshot::channel();
        let (place, pressing_at) = {
            let mut queue = self.queue.lock().unwrap();
            let patience = queue.patience(arrived.elapsed(), timeout);
            (queue.wait(arrived, waiter), patience.map(|it| arrived + it))
        };
        self.has_waiters.notify_one();
        if let Some(at) = pressing_at {
            if at > Instant::now()
                && let Ok(turn) = Box::pin(timeout_at(at.into(), &mut turn)).await
            {
                return turn.unwrap_or_default();
            } else if let Some(turn) = self.queue.lock().unwrap().go_ahead(place, Instant::now()) {
                return turn;
            }
        }
        turn.await.unwrap_or_default()
    }

    pub(crate) fn has_queue(&self) -> bool {
        !self.queue.lock().unwrap().waiting.is_empty()
    }

    pub(crate) fn is_crowded(&self) -> bool {
        self.queue.lock().unwrap().waiting.len() > CROWD
    }

    /// Starts round after round. `catch_up` ends once the work that is queued now has been done.
    pub(crate) async fn run<F: Future>(&self, catch_up: impl Fn() -> F) {
        loop {
            self.has_waiters.notified().await;
            catch_up().await;
            let mut is_behind = true;
            while is_behind {
                let before = cpu_time();
                let grant = |waiter: oneshot::Sender<_>, turn| waiter.send(turn).is_ok();
                self.queue.lock().unwrap().start_round(Instant::now(), grant);
                // Those that were woken run first, and the sockets are polled for newer requests.
                tokio::task::yield_now().await;
                catch_up().await;
                let took = cpu_time().saturating_sub(before);
                let queue = &mut *self.queue.lock().unwrap();
                is_behind = queue.end_round(took);
                IS_OVERLOADED.set(queue.round != Round::InOrder);
            }
        }
    }
}
