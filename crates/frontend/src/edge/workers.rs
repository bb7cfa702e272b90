//! A few threads for work that would hold up other queries if the runtime's thread did it.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Instant;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::sync::oneshot;

use super::error::Error;

/// A little below the runtime's thread, and no lower: a killed process keeps its sockets open until
/// its last thread has had a core to exit on, and on a busy machine an idle one waits seconds.
const NICENESS: i32 = 5;
/// Added to that for work in the background, which then gets an eighth of a contested core.
const BACKGROUND_NICENESS: i32 = 9;
/// A job that has given up keeps its place in the queue until a thread gets to it, so without this
/// a flood of impatient requests could take any amount of memory.
const MOST_UNFINISHED: usize = 16_384;

/// From a worker, runs `job` well below the other workers. A thread cannot win its priority back, so
/// this one lives only as long as the job.
pub fn in_background<T: Send>(job: impl FnOnce() -> T + Send) -> T {
    let humbly = || {
        _ = rustix::process::nice(BACKGROUND_NICENESS);
        job()
    };
    thread::scope(|scope| scope.spawn(humbly).join()).unwrap_or_else(|panic| resume_unwind(panic))
}

/// Where a pool's threads run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cores {
    Any,
    /// One each, if the process has exactly as many. Linux often wakes a second worker on the
    /// first one's core and leaves it there for milliseconds, while the other core is idle.
    OneEach,
}

type Job = Box<dyn FnOnce() + Send>;

/// A job waits in the threads' own queue. If the runtime's thread handed each one over, a worker
/// that has just finished would sit idle until that thread got round to it.
pub struct Workers {
    queue: crossbeam_channel::Sender<Job>,
    threads: usize,
    /// Jobs that are queued or running.
    unfinished: Arc<AtomicUsize>,
}

impl Workers {
    pub fn start(name: &'static str, threads: usize, cores: Cores) -> io::Result<Self> {
        let (queue, jobs) = crossbeam_channel::unbounded::<Job>();
        let unfinished = Arc::new(AtomicUsize::new(0));
        for index in 0..threads {
            let (jobs, unfinished) = (jobs.clone(), unfinished.clone());
            thread::Builder::new().name(format!("{name}-{index}")).spawn(move || {
                // On Linux this affects only this thread. If it is denied, we are only slower.
                _ = rustix::process::nice(NICENESS);
                for job in jobs {
                    // Before every job, since a process can be given other cores while it runs.
                    if cores == Cores::OneEach {
                        _ = take_core(index, threads);
                    }
                    // A decoder's panic on one odd input must not cost us the thread.
                    if catch_unwind(AssertUnwindSafe(job)).is_err() {
                        tracing::error!("a {name} worker panicked");
                    }
                    unfinished.fetch_sub(1, Relaxed);
                }
            })?;
        }
        Ok(Self { queue, threads, unfinished })
    }

    /// Runs `job`, unless no thread is free for it by `start_by`.
    pub async fn run<T: Send + 'static>(
        &self,
        start_by: Instant,
        job: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let busy = || {
            Error::overloaded(
                "this frontend is busy decoding other requests; retry later, send small \
                 binary tensors, or raise `--decode-threads`",
            )
        };
        if self.unfinished.load(Relaxed) >= MOST_UNFINISHED {
            return Err(busy());
        }
        // Only we own the job, so its body is freed as soon as we give up or the client hangs up.
        let unstarted = Arc::new(Mutex::new(Some(job)));
        let (claim, (sender, mut result)) = (Arc::downgrade(&unstarted), oneshot::channel());
        let thread_is_free = self.unfinished.fetch_add(1, Relaxed) < self.threads;
        _ = self.queue.send(Box::new(move || {
            if let Some(job) = claim.upgrade().and_then(|job| job.lock().unwrap().take()) {
                _ = sender.send(job());
            }
        }));
        let result = match tokio::time::timeout_at(start_by.into(), &mut result).await {
            Ok(result) => result,
            Err(_) if thread_is_free || unstarted.lock().unwrap().take().is_none() => result.await,
            Err(_) => return Err(busy()),
        };
        result.unwrap_or_else(|_| {
            Err(Error::bad_input("the body could not be decoded; encode it anew and retry"))
        })
    }
}

/// Moves the calling worker to the core that is its own, or else lets it use all of the process's.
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
    use std::time::Duration;

    use super::*;

    fn later() -> Instant {
        Instant::now() + Duration::from_secs(60)
    }

    #[tokio::test]
    async fn a_job_that_cannot_start_in_time_is_refused_and_freed() {
        let workers = Workers::start("test", 1, Cores::Any).unwrap();
        let ((start, started), (release, released)) = (oneshot::channel(), mpsc::channel());
        // Its time is up already, but a thread is free.
        let first = workers.run(Instant::now(), move || {
            start.send(()).unwrap();
            Ok(released.recv().unwrap())
        });
        let second = async {
            started.await.unwrap();
            let body = Arc::new(());
            let held = body.clone();
            let soon = Instant::now() + Duration::from_millis(10);
            assert!(workers.run(soon, move || Ok(held)).await.is_err());
            assert_eq!(Arc::strong_count(&body), 1);
            release.send(7).unwrap();
        };
        assert_eq!(tokio::join!(first, second).0.ok(), Some(7));
    }

    #[tokio::test]
    async fn jobs_that_gave_up_cannot_pile_up_without_bound() {
        let workers = Workers::start("test", 1, Cores::Any).unwrap();
        let (release, released) = mpsc::channel();
        let first = workers.run(later(), move || Ok(released.recv().is_ok()));
        let flood = async {
            for _ in 0..2 * MOST_UNFINISHED {
                // Polled once and dropped, as when a client hangs up.
                tokio::select! {
                    biased;
                    _ = workers.run(later(), || Ok(())) => {}
                    () = std::future::ready(()) => {}
                }
            }
            assert_eq!(workers.unfinished.load(Relaxed), MOST_UNFINISHED);
            release.send(()).unwrap();
        };
        assert!(tokio::join!(biased; first, flood).0.is_ok());
    }

    #[tokio::test]
    async fn a_panic_fails_its_own_job_and_no_other() {
        let workers = Workers::start("test", 1, Cores::Any).unwrap();
        assert!(workers.run::<()>(later(), || panic!("an odd input")).await.is_err());
        assert!(workers.run(later(), || Ok(())).await.is_ok());
    }

    #[tokio::test]
    async fn workers_keep_to_one_core_only_if_there_is_one_for_each() {
        let all = sched_getaffinity(None).unwrap().count();
        for (threads, expected) in [(all, 1), (all + 1, all)] {
            let workers = Workers::start("test", threads as usize, Cores::OneEach).unwrap();
            let cores = workers.run(later(), || Ok(sched_getaffinity(None).unwrap().count()));
            assert_eq!(cores.await.ok(), Some(expected));
        }
    }
}
