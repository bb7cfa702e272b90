//! Threads for work that would hold up other queries if the runtime's thread did it.
//!
//! A job cannot be stopped once it has started. So that none can spend another's deadline, a job
//! waits only behind jobs of its own tenant and its own kind, and long ones run at a low priority.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tailcut_core::frontend::Tenant;
use tokio::sync::oneshot;

use super::error::Error;

/// A little below the runtime's thread, and no lower: a killed process keeps its sockets open until
/// its last thread has had a core to exit on, and on a busy machine an idle one waits seconds.
const NICENESS: i32 = 5;
/// Added to that for work in the background, which then gets an eighth of a contested core.
const BACKGROUND_NICENESS: i32 = 9;
/// With more tenants than this at work at once, they take turns.
const MOST_TENANTS: usize = 32;
/// A timer may fire this late: tokio rounds it up to a millisecond, and then its sleep as well.
pub const TIMER_SLACK: Duration = Duration::from_millis(2);

/// A kind of job. A small one takes a few milliseconds at most, and a large one up to a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    Tensor,
    LargeTensor,
    Photo,
    LargePhoto,
}

/// A pool of threads for each kind of [`Work`].
pub struct Workers([Arc<Pool>; 4]);

impl Workers {
    /// Each tenant may use `threads` of each pool at once. They start when they are first needed.
    pub fn new(threads: usize) -> Self {
        Self([Work::Tensor, Work::LargeTensor, Work::Photo, Work::LargePhoto].map(|work| {
            let (turns, next_turn) = crossbeam_channel::unbounded();
            Arc::new(Pool { work, threads, turns, next_turn, state: Mutex::default() })
        }))
    }

    /// Runs `job`, or refuses in time for `deadline`: a job may be long, or starved of CPU.
    pub async fn run<T: Send + 'static>(
        &self,
        work: Work,
        tenant: Tenant,
        deadline: Instant,
        job: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (give_up, too_late) = (deadline - TIMER_SLACK, || Error::too_late("decoded"));
        if give_up <= Instant::now() {
            return Err(too_late());
        }
        let (sender, result) = oneshot::channel();
        let job = Box::new(move || _ = sender.send(job()));
        let place = self.0[work as usize].push(tenant, deadline, job);
        match tokio::time::timeout_at(give_up.into(), result).await {
            Ok(Ok(result)) => result,
            Ok(Err(_)) => {
                Err(Error::bad_input("the body could not be decoded; encode it anew and retry"))
            }
            Err(_) if place.is_behind_others && place.leave() => Err(Error::overloaded(
                "this frontend is busy decoding your other requests; retry later, send small \
                 binary tensors, or raise `--decode-threads`",
            )),
            Err(_) => Err(too_late()),
        }
    }
}

/// Jobs wait in the threads' own queues. If the runtime's thread handed each one over, a worker
/// that has just finished would sit idle until that thread got round to it.
struct Pool {
    work: Work,
    threads: usize,
    /// A turn is the right to run one job of that tenant.
    turns: Sender<Tenant>,
    next_turn: Receiver<Tenant>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each tenant that holds a turn.
    queues: HashMap<Tenant, Queue>,
    jobs_seen: u64,
    turns: usize,
    threads: usize,
}

#[derive(Default)]
struct Queue {
    /// In order of arrival.
    jobs: BTreeMap<u64, Job>,
    turns: usize,
}

struct Job {
    run: Box<dyn FnOnce() + Send>,
    /// When half of its time has gone.
    stale_at: Instant,
}

/// A job's place in its queue. Dropping it frees the job, and so its body, unless it has started.
struct Place<'a> {
    pool: &'a Pool,
    tenant: Tenant,
    number: u64,
    is_behind_others: bool,
}

impl Pool {
    fn push(
        self: &Arc<Self>,
        tenant: Tenant,
        deadline: Instant,
        run: Box<dyn FnOnce() + Send>,
    ) -> Place<'_> {
        let now = Instant::now();
        let stale_at = now + deadline.saturating_duration_since(now) / 2;
        let state = &mut *self.state.lock().unwrap();
        state.jobs_seen += 1;
        let queue = state.queues.entry(tenant).or_default();
        queue.jobs.insert(state.jobs_seen, Job { run, stale_at });
        let is_behind_others = queue.turns == self.threads;
        if !is_behind_others {
            queue.turns += 1;
            state.turns += 1;
            _ = self.turns.send(tenant);
        }
        if state.threads < state.turns.min(MOST_TENANTS * self.threads) {
            match self.spawn(state.threads) {
                Ok(()) => state.threads += 1,
                Err(error) => tracing::error!("cannot start a thread for decoding: {error}"),
            }
        }
        Place { pool: self, tenant, number: state.jobs_seen, is_behind_others }
    }

    fn spawn(self: &Arc<Self>, index: usize) -> io::Result<()> {
        let (pool, turns) = (Arc::downgrade(self), self.next_turn.clone());
        let name = format!("{:?}-{index}", self.work).to_lowercase();
        thread::Builder::new().name(name).spawn(move || Self::serve(&pool, &turns, index)).map(drop)
    }

    fn serve(pool: &Weak<Self>, turns: &Receiver<Tenant>, index: usize) {
        // On Linux this affects only this thread. If it is denied, we are only slower.
        _ = rustix::process::nice(NICENESS);
        while let (Ok(tenant), Some(pool)) = (turns.recv(), pool.upgrade()) {
            if let Some(Job { run, .. }) = pool.pop(tenant) {
                // A decoder's panic on one odd input must not cost us the thread.
                if catch_unwind(AssertUnwindSafe(|| pool.execute(run, index))).is_err() {
                    tracing::error!(work = ?pool.work, "a worker panicked");
                }
            }
            pool.end_turn(tenant);
        }
    }

    /// The oldest job, or the newest once there is a backlog. Taken strictly in order, every job
    /// in a backlog would start too late to be of use.
    fn pop(&self, tenant: Tenant) -> Option<Job> {
        let mut state = self.state.lock().unwrap();
        let jobs = &mut state.queues.get_mut(&tenant)?.jobs;
        let has_backlog = jobs.first_key_value()?.1.stale_at < Instant::now();
        if has_backlog { jobs.pop_last() } else { jobs.pop_first() }.map(|(_, job)| job)
    }

    fn execute(&self, run: impl FnOnce() + Send, index: usize) {
        match self.work {
            Work::Tensor => run(),
            Work::Photo => {
                // Before every job, since a process can be given other cores while it runs.
                _ = take_core(index, self.threads);
                run();
            }
            Work::LargeTensor | Work::LargePhoto => in_background(run),
        }
    }

    fn end_turn(&self, tenant: Tenant) {
        let state = &mut *self.state.lock().unwrap();
        let queue = state.queues.get_mut(&tenant).expect("it holds a turn");
        if !queue.jobs.is_empty() {
            _ = self.turns.send(tenant);
            return;
        }
        queue.turns -= 1;
        state.turns -= 1;
        if queue.turns == 0 {
            state.queues.remove(&tenant);
        }
    }
}

impl Place<'_> {
    /// Whether the job had yet to start.
    fn leave(&self) -> bool {
        let mut state = self.pool.state.lock().unwrap();
        let queue = state.queues.get_mut(&self.tenant);
        queue.and_then(|queue| queue.jobs.remove(&self.number)).is_some()
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.leave();
    }
}

/// Runs `job` well below the other workers. A thread cannot win its priority back, so this one lives
/// only as long as the job.
fn in_background(job: impl FnOnce() + Send) {
    let lowered = || {
        _ = rustix::process::nice(BACKGROUND_NICENESS);
        job();
    };
    thread::scope(|scope| scope.spawn(lowered).join()).unwrap_or_else(|panic| resume_unwind(panic));
}

/// Moves the calling worker to a core of its own, if the process has exactly one for each, or else
/// lets it use them all. Linux often wakes a second worker on the first one's core and leaves it
/// there for milliseconds, while the other core is idle.
fn take_core(worker: usize, workers: usize) -> io::Result<()> {
    let mut cores = sched_getaffinity(Some(rustix::process::getpid()))?;
    if cores.count() as usize == workers
        && let Some(own) = (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).nth(worker)
    {
        cores = CpuSet::new();
        cores.set(own);
    }
    if cores != sched_getaffinity(None)? {
        sched_setaffinity(None, &cores)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tailcut_core::frontend::Refusal;

    use super::*;
    use crate::edge::error::Reason;

    const ANN: Tenant = Tenant(1);
    const BO: Tenant = Tenant(2);

    fn in_ms(milliseconds: u64) -> Instant {
        Instant::now() + Duration::from_millis(milliseconds)
    }

    /// Runs `meanwhile` while a job of Ann's holds her only thread for large tensors.
    async fn while_ann_is_busy(meanwhile: impl AsyncFnOnce(&Workers)) {
        let workers = Workers::new(1);
        let ((start, started), (release, released)) = (oneshot::channel(), mpsc::channel::<()>());
        let blocking = workers.run(Work::LargeTensor, ANN, in_ms(60_000), move || {
            start.send(()).unwrap();
            Ok(released.recv().is_err())
        });
        let rest = async {
            started.await.unwrap();
            meanwhile(&workers).await;
            drop(release);
        };
        assert!(tokio::join!(blocking, rest).0.is_ok());
    }

    #[tokio::test]
    async fn a_job_waits_for_no_other_tenant_and_no_other_kind() {
        while_ann_is_busy(async |workers| {
            for (work, tenant) in [(Work::LargeTensor, BO), (Work::Tensor, ANN)] {
                assert!(workers.run(work, tenant, in_ms(30_000), || Ok(())).await.is_ok());
            }
        })
        .await;
    }

    #[tokio::test]
    async fn a_job_that_cannot_start_in_time_is_refused_and_freed() {
        while_ann_is_busy(async |workers| {
            let body = Arc::new(());
            let held = body.clone();
            let result = workers.run(Work::LargeTensor, ANN, in_ms(300), move || Ok(held)).await;
            assert_eq!(result.unwrap_err().reason, Reason::Refused(Refusal::Overloaded));
            assert_eq!(Arc::strong_count(&body), 1);
        })
        .await;
    }

    #[tokio::test]
    async fn a_refusal_does_not_wait_for_a_job_that_has_started() {
        let (workers, (_release, released)) = (Workers::new(1), mpsc::channel::<()>());
        let result = workers.run(Work::Tensor, ANN, in_ms(100), move || Ok(released.recv())).await;
        assert_eq!(result.unwrap_err().reason, Reason::Refused(Refusal::Deadline));
    }

    #[tokio::test]
    async fn a_panic_fails_its_own_job_and_no_other() {
        let workers = Workers::new(1);
        for work in [Work::Photo, Work::LargePhoto] {
            let odd = workers.run::<()>(work, ANN, in_ms(60_000), || panic!("an odd input"));
            assert_eq!(odd.await.unwrap_err().reason, Reason::BadInput);
            assert!(workers.run(work, ANN, in_ms(60_000), || Ok(())).await.is_ok());
        }
    }

    #[tokio::test]
    async fn photo_workers_keep_to_one_core_only_if_there_is_one_for_each() {
        let all = sched_getaffinity(None).unwrap().count();
        for (threads, expected) in [(all, 1), (all + 1, all)] {
            let count = || Ok(sched_getaffinity(None).unwrap().count());
            let cores =
                Workers::new(threads as usize).run(Work::Photo, ANN, in_ms(60_000), count).await;
            assert_eq!(cores.ok(), Some(expected));
        }
    }
}
