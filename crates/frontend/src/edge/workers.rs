//! Threads for work that would hold up other queries if the runtime's thread did it.
//!
//! A job cannot be stopped once it has started. So that none can spend another's deadline, a job
//! waits only behind jobs of its own tenant and its own kind, and long ones run at a low priority.

use std::cell::LazyCell;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU64, AtomicUsize};
use std::sync::{Arc, LazyLock, Mutex, mpsc};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tailcut_core::frontend::{Cause, Tenant};
use tailcut_photo::MOST_THREADS;
use tokio::sync::oneshot;
use tokio::time::timeout_at;

use super::slowness::Slowness;
use tailcut_transport::TIMER_SLACK;
use tailcut_transport::error::Error;
use tailcut_transport::triage::wait_turn;

/// An idle thread ends this soon, because a killed process keeps its sockets open until its last
/// thread has had a core to exit on, and one of low priority may wait long for that. Those for
/// small work stay for the second time, since a new thread or process is slow at its first job.
const LINGER: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));
const SMALL_NICENESS: i32 = 5;
/// Each waiting job also holds a connection's buffers, which `--max-buffered-mb` does not count.
const MOST_WAITING: usize = 256;

/// Starts the workers. That takes locks which one of low priority holds while it ends, so the runtime's
/// thread must not do it.
static STARTER: LazyLock<mpsc::Sender<Run>> = LazyLock::new(|| {
    let (starter, starts) = mpsc::channel::<Run>();
    let run = move || starts.into_iter().for_each(|start| start());
    thread::Builder::new().name("starter".into()).spawn(run).expect("a thread can be started");
    starter
});

/// A kind of job. A small one takes a few milliseconds at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Work {
    Tensor,
    LargeTensor,
    Photo,
    LargePhoto,
    /// One as an app sends it, that is decoded in a process.
    PhotoApart,
    /// One as a camera saves it, or as slow.
    Original,
    OriginalApart,
    /// One whose process shares its tiles among several cores.
    TiledOriginal,
    BackgroundPhoto,
    BackgroundDigest,
    Mirror,
}

impl Work {
    /// Small work is a little below the runtime's thread. Each class of photo gives way to those before it.
    fn niceness(self) -> i32 {
        match self {
            Self::Tensor | Self::Photo => SMALL_NICENESS,
            Self::LargePhoto | Self::PhotoApart => 9,
            Self::Original => 13,
            Self::LargeTensor | Self::Mirror => 14,
            Self::OriginalApart | Self::TiledOriginal => 16,
            Self::BackgroundPhoto | Self::BackgroundDigest => 19,
        }
    }

    fn is_live_photo(self) -> bool {
        use Work::*;
        matches!(self, Photo | LargePhoto | PhotoApart | Original | OriginalApart | TiledOriginal)
    }
}

pub struct Workers {
    threads: usize,
    threads_for_photos: usize,
    queues: Mutex<HashMap<(Tenant, Work), Arc<Queue>>>,
    slowness: Arc<[Slowness; Work::Mirror as usize + 1]>,
}

impl Workers {
    /// Each tenant may use `threads` for each kind of [`Work`]. They start when they are needed.
    pub fn new(threads: usize) -> Self {
        LazyLock::force(&STARTER);
        Self {
            threads,
            threads_for_photos: threads,
            queues: Mutex::default(),
            slowness: Arc::default(),
        }
    }

    pub fn with_photos(self, threads_for_photos: usize) -> Self {
        Self { threads_for_photos, ..self }
    }

    /// How many photos are being decoded or wait to be, without those in the background.
    pub fn photos(&self) -> usize {
        self.jobs(Work::is_live_photo)
    }

    pub fn has_background_photos(&self) -> bool {
        self.jobs(|work| work == Work::BackgroundPhoto) > 0
    }

    fn jobs(&self, counts: impl Fn(Work) -> bool) -> usize {
        let queues = self.queues.lock().unwrap();
        let counted = queues.values().filter(|it| counts(it.work));
        counted.map(|it| it.waiting.load(SeqCst) + it.running.load(SeqCst)).sum()
    }

    /// Runs `job`, or refuses in time for `deadline`: a job may be long, or starved of CPU.
    pub async fn run<T: Send + 'static>(
        &self,
        work: Work,
        tenant: Tenant,
        deadline: Instant,
        job: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        self.run_taking(Duration::ZERO, Duration::ZERO, work, tenant, deadline, job).await
    }

    /// Runs a job that is known to take this long. It waits behind others only while it
    /// would still leave this much time for what comes `afterwards`.
    pub async fn run_taking<T: Send + 'static>(
        &self,
        takes: Duration,
        afterwards: Duration,
        work: Work,
        tenant: Tenant,
        deadline: Instant,
        job: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let end_by = deadline - TIMER_SLACK;
        if end_by < Instant::now() + takes {
            return Err(too_late());
        }
        let slowness = self.slowness.clone();
        let start_by = end_by - afterwards - slowness[work as usize].applied_to(takes);
        let job = move || {
            let (began, result) = (Instant::now(), job());
            slowness[work as usize].note(takes, began.elapsed(), result.is_ok());
            result
        };
        // After a freeze no thread is left, and starting one costs as much as several refusals.
        wait_turn(|| start_by.saturating_duration_since(Instant::now())).await;
        self.run_between(start_by, end_by, work, tenant, job).await
    }

    /// Gives up at `start_by` if the job is still waiting behind others, and in any case at `end_by`.
    /// It waits behind no freeze's backlog, since its request may have less time than we know of.
    pub async fn run_between<T: Send + 'static>(
        &self,
        start_by: Instant,
        end_by: Instant,
        work: Work,
        tenant: Tenant,
        job: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let now = Instant::now();
        let (sender, mut result) = oneshot::channel();
        let run = Box::new(move || _ = sender.send(job()));
        let queue = self.queue(tenant, work);
        let stale_at = now + start_by.saturating_duration_since(now) / 2;
        let place = queue.push(run, stale_at).ok_or_else(busy)?;
        let result = match timeout_at(start_by.into(), &mut result).await {
            Ok(result) => result,
            Err(_) if place.has_waited() && place.leave() => return Err(busy()),
            Err(_) => timeout_at(end_by.into(), result).await.map_err(|_| too_late())?,
        };
        result.map_err(|_| {
            Error::bad_input("the body could not be decoded; encode it anew and retry")
        })?
    }

    /// Whether a job that has not begun waits for others, and not only for a core.
    pub fn has_backlog(&self, tenant: Tenant, work: Work) -> bool {
        let queue = self.queue(tenant, work);
        queue.waiting.load(SeqCst) + queue.running.load(SeqCst) > queue.states.len().min(cores())
    }

    fn queue(&self, tenant: Tenant, work: Work) -> Arc<Queue> {
        let threads = match work {
            // More at once would all be late, and would together outweigh the photos that should go first.
            Work::TiledOriginal => self.threads_for_photos.div_ceil(MOST_THREADS),
            _ if work.is_live_photo() => self.threads_for_photos,
            _ => self.threads,
        };
        let queues = &mut *self.queues.lock().unwrap();
        queues.entry((tenant, work)).or_insert_with(|| Queue::new(work, threads)).clone()
    }
}

fn too_late() -> Error {
    Error::too_late("decoded").because(Cause::Decoding)
}

pub fn busy() -> Error {
    let advice = "this frontend is busy decoding other requests; retry later, send less to decode, \
                  or add frontends or cores";
    Error::overloaded(advice).because(Cause::Decoding)
}

/// The threads take jobs for themselves. If the runtime's thread handed each one over, a worker
/// that has just finished would sit idle until that thread got round to it.
///
/// That thread waits for no lock that a worker takes. One of low priority that lost its core while it held
/// the lock would hold up every query, and on a busy machine for as long as 200 ms.
struct Queue {
    work: Work,
    inbox: mpsc::Sender<Arc<Job>>,
    /// Only workers take this lock.
    backlog: Mutex<Backlog>,
    /// Each worker enters itself, before it is first idle.
    threads: Vec<ArcSwapOption<Thread>>,
    /// Each worker is [`ABSENT`], [`IDLE`] or [`BUSY`].
    states: Vec<AtomicU8>,
    waiting: AtomicUsize,
    running: AtomicUsize,
    jobs_seen: AtomicU64,
    newest_started: AtomicU64,
}

const ABSENT: u8 = 0;
const IDLE: u8 = 1;
const BUSY: u8 = 2;

type Run = Box<dyn FnOnce() + Send>;
/// The inbox's other end, and the jobs that have been taken from it, in order of arrival.
type Backlog = (mpsc::Receiver<Arc<Job>>, VecDeque<Arc<Job>>);

struct Job {
    /// A worker takes it to run it, or its request to free it. Neither waits for the other.
    run: Mutex<Option<Run>>,
    number: u64,
    /// When half of the time that it can wait has gone.
    stale_at: Instant,
}

/// A job's place in its queue. Dropping it frees the job, and so its body, unless it has started.
struct QueuedJob<'a> {
    queue: &'a Queue,
    job: Arc<Job>,
    is_behind_others: bool,
}

impl Queue {
    fn new(work: Work, threads: usize) -> Arc<Self> {
        let (inbox, arrivals) = mpsc::channel();
        let (waiting, running, jobs_seen, newest_started) = Default::default();
        Arc::new(Self {
            work,
            inbox,
            backlog: Mutex::new((arrivals, VecDeque::new())),
            threads: (0..threads).map(|_| ArcSwapOption::empty()).collect(),
            states: (0..threads).map(|_| AtomicU8::new(ABSENT)).collect(),
            waiting,
            running,
            jobs_seen,
            newest_started,
        })
    }

    /// Gives `None` if too many wait.
    fn push(self: &Arc<Self>, run: Run, stale_at: Instant) -> Option<QueuedJob<'_>> {
        let others = self.waiting.load(SeqCst) + self.running.load(SeqCst);
        // Two jobs that shared a core could both be late, where one by one the first would not.
        let threads = LazyCell::new(|| self.states.len().min(cores()));
        if others >= MOST_WAITING && others >= MOST_WAITING + *threads {
            return None;
        }
        let number = self.jobs_seen.fetch_add(1, SeqCst) + 1;
        let job = Arc::new(Job { run: Mutex::new(Some(run)), number, stale_at });
        self.waiting.fetch_add(1, SeqCst);
        self.inbox.send(job.clone()).expect("the queue holds the other end");
        // The first workers get most jobs, and so keep their caches warm.
        let idle = (0..self.states.len()).find(|&index| self.change(index, IDLE, BUSY));
        if let Some(index) = idle {
            self.threads[index].load().as_ref().inspect(|thread| thread.unpark());
        } else if let Some(index) = (0..*threads).find(|&index| self.change(index, ABSENT, BUSY)) {
            self.spawn(index, *threads);
        }
        Some(QueuedJob { queue: self, job, is_behind_others: idle.is_none() && others >= *threads })
    }

    fn change(&self, worker: usize, from: u8, to: u8) -> bool {
        self.states[worker].compare_exchange(from, to, SeqCst, SeqCst).is_ok()
    }

    fn spawn(self: &Arc<Self>, index: usize, threads: usize) {
        let queue = self.clone();
        _ = STARTER.send(Box::new(move || {
            let (own, name) = (queue.clone(), format!("{:?}", queue.work).to_lowercase());
            let serve = move || own.serve(index, threads);
            if let Err(error) = thread::Builder::new().name(name).spawn(serve) {
                queue.change(index, BUSY, ABSENT);
                tracing::error!("cannot start a thread for decoding: {error}");
            }
        }));
    }

    fn serve(&self, index: usize, threads: usize) {
        self.threads[index].store(Some(thread::current().into()));
        // While workers for small photos leave the runtime's thread a core, a lower priority would only
        // make them give way to other processes. Each holds a clone of this.
        static UNHINDERED: LazyLock<Arc<()>> = LazyLock::new(Arc::default);
        let is_small_photo = self.work == Work::Photo && threads < cores();
        let unhindered = is_small_photo.then(|| UNHINDERED.clone());
        let unhindered = unhindered.filter(|it| Arc::strong_count(it) <= cores());
        if unhindered.is_none() {
            // On Linux this affects only this thread. If it is denied, we are only slower.
            _ = rustix::process::nice(self.work.niceness());
        }
        if self.work == Work::Photo {
            _ = take_core(index, threads);
        }
        loop {
            while let Some(run) = self.pop() {
                // A decoder's panic on one odd input must not cost us the thread.
                if catch_unwind(AssertUnwindSafe(run)).is_err() {
                    tracing::error!(work = ?self.work, "a worker panicked");
                }
                self.running.fetch_sub(1, SeqCst);
            }
            if !self.wait_for_job(index) {
                return;
            }
        }
    }

    /// Returns false if none came, and the calling worker must end.
    fn wait_for_job(&self, index: usize) -> bool {
        let is_small = matches!(self.work, Work::Tensor | Work::Photo | Work::PhotoApart);
        let linger = if is_small { LINGER.1 } else { LINGER.0 };
        let until = Instant::now() + linger;
        self.change(index, BUSY, IDLE);
        // One that came a moment ago found us busy.
        if self.waiting.load(SeqCst) > 0 {
            self.change(index, IDLE, BUSY);
        }
        while self.states[index].load(SeqCst) == IDLE {
            match until.checked_duration_since(Instant::now()) {
                Some(left) => thread::park_timeout(left),
                None => return !self.change(index, IDLE, ABSENT),
            }
        }
        true
    }

    /// The oldest job, or the newest once there is a backlog. Taken strictly in order, every job
    /// in a backlog would start too late to be of use.
    fn pop(&self) -> Option<Run> {
        let (arrivals, jobs) = &mut *self.backlog.lock().unwrap();
        jobs.extend(arrivals.try_iter());
        loop {
            // A job that nobody else holds has been given up.
            let oldest = jobs.front()?;
            let has_backlog = Arc::strong_count(oldest) > 1 && oldest.stale_at < Instant::now();
            let job = if has_backlog { jobs.pop_back() } else { jobs.pop_front() }?;
            if let Some(run) = self.take(&job) {
                self.running.fetch_add(1, SeqCst);
                self.newest_started.fetch_max(job.number, SeqCst);
                return Some(run);
            }
        }
    }

    fn take(&self, job: &Job) -> Option<Run> {
        let run = job.run.try_lock().ok()?.take()?;
        self.waiting.fetch_sub(1, SeqCst);
        Some(run)
    }
}

impl QueuedJob<'_> {
    /// One that found a thread free may have lost it to a newer job.
    fn has_waited(&self) -> bool {
        self.is_behind_others || self.queue.newest_started.load(SeqCst) > self.job.number
    }

    /// Whether the job had yet to start.
    fn leave(&self) -> bool {
        self.queue.take(&self.job).is_some()
    }
}

impl Drop for QueuedJob<'_> {
    fn drop(&mut self) {
        self.leave();
    }
}

fn cores() -> usize {
    sched_getaffinity(None).map_or(usize::MAX, |cores| cores.count() as usize)
}

/// Moves the calling worker to a core of its own, if the process has exactly one for each. Linux
/// often wakes a second worker on the first one's core, while the other has only a large photo.
fn take_core(worker: usize, workers: usize) -> io::Result<()> {
    let cores = sched_getaffinity(None)?;
    if cores.count() as usize == workers
        && let Some(own) = (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).nth(worker)
    {
        let mut cores = CpuSet::new();
        cores.set(own);
        sched_setaffinity(None, &cores)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::Barrier;

    use futures::FutureExt;
    use tailcut_core::frontend::Refusal;
    use tailcut_transport::Listener;

    use super::*;
    use tailcut_transport::error::Reason;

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
    async fn photos_of_every_size_have_threads_beyond_those_of_other_work() {
        let count = cores().min(3);
        let (workers, all) = (Workers::new(1).with_photos(3), Arc::new(Barrier::new(count)));
        for work in [Work::Photo, Work::LargePhoto, Work::Original, Work::OriginalApart] {
            let jobs = std::iter::repeat_n(all.clone(), count)
                .map(|all| workers.run(work, ANN, in_ms(30_000), move || Ok(all.wait())));
            assert!(futures::future::try_join_all(jobs).await.is_ok());
        }
    }

    #[tokio::test]
    async fn a_refusal_does_not_wait_for_a_worker_that_lost_its_core_amid_the_queue() {
        let workers = Workers::new(1);
        let queue = workers.queue(ANN, Work::Tensor);
        let ((hold, held), (_release, released)) = (oneshot::channel(), mpsc::channel::<()>());
        let holder = thread::spawn(move || {
            let _backlog = queue.backlog.lock().unwrap();
            hold.send(()).unwrap();
            _ = released.recv_timeout(Duration::from_secs(30));
        });
        held.await.unwrap();
        assert!(workers.run(Work::Tensor, ANN, in_ms(50), || Ok(())).await.is_err());
        assert!(!holder.is_finished());
    }

    #[tokio::test]
    async fn the_thread_that_serves_starts_no_worker() {
        // A thread inherits this from the one that starts it.
        let (workers, mark) = (Workers::new(1), 54_321);
        rustix::thread::set_current_timer_slack(mark.try_into().ok()).unwrap();
        let slack = || Ok(rustix::thread::current_timer_slack().unwrap());
        assert_ne!(
            workers.run(Work::OriginalApart, ANN, in_ms(60_000), slack).await.unwrap(),
            mark
        );
    }

    #[tokio::test]
    async fn no_job_is_left_waiting_however_it_meets_a_worker_that_is_finishing() {
        let workers = Workers::new(3);
        for count in (1..5).cycle().take(2000) {
            let jobs = (0..count).map(|_| workers.run(Work::Tensor, ANN, in_ms(60_000), || Ok(())));
            assert!(futures::future::try_join_all(jobs).await.is_ok());
        }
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
        for (threads, expected) in [(all, 1), (1, all)] {
            let count = || Ok(sched_getaffinity(None).unwrap().count());
            let cores =
                Workers::new(threads as usize).run(Work::Photo, ANN, in_ms(60_000), count).await;
            assert_eq!(cores.ok(), Some(expected));
        }
    }

    #[tokio::test]
    async fn a_full_queue_refuses_without_waiting() {
        while_ann_is_busy(async |workers| {
            let job = |_| Box::pin(workers.run(Work::LargeTensor, ANN, in_ms(600_000), || Ok(())));
            let (first, index, _) = futures::future::select_all((0..=MOST_WAITING).map(job)).await;
            assert_eq!(first.unwrap_err().reason, Reason::Refused(Refusal::Overloaded));
            assert_eq!(index, MOST_WAITING);
        })
        .await;
    }

    #[test]
    fn a_backlog_is_served_newest_first() {
        let (queue, (ran, order)) = (Queue::new(Work::Photo, 0), mpsc::channel());
        let _places = [in_ms(0), in_ms(60_000), in_ms(60_000)].map(|stale_at| {
            let (ran, number) = (ran.clone(), queue.jobs_seen.load(SeqCst));
            queue.push(Box::new(move || ran.send(number).unwrap()), stale_at)
        });
        (0..3).for_each(|_| queue.pop().unwrap()());
        assert_eq!(order.try_iter().collect::<Vec<_>>(), [2, 1, 0]);
    }

    #[tokio::test]
    async fn a_job_that_is_overtaken_is_refused_when_it_should_have_started() {
        let workers = Workers::new(1);
        let queue = workers.queue(ANN, Work::Tensor);
        // We play its only thread, which is slow to wake.
        queue.change(0, ABSENT, IDLE);
        let job = |ms| workers.run_between(in_ms(ms), in_ms(9000), Work::Tensor, ANN, || Ok(()));
        let overtake = async {
            thread::sleep(Duration::from_millis(1100));
            queue.pop().unwrap()();
        };
        let (first, ..) = tokio::join!(job(2000), job(9000), overtake);
        assert_eq!(first.unwrap_err().reason, Reason::Refused(Refusal::Overloaded));
    }

    #[tokio::test]
    async fn after_a_pause_a_patient_job_starts_no_thread_before_its_turn() {
        // A thread notices its pauses only while it has a socket that needs to know of them.
        let _socket = Listener::unix(&format!("@workers-{}", rand::random::<u64>())).unwrap();
        thread::sleep(Duration::from_millis(100));
        let workers = Workers::new(1);
        let mut job = pin!(workers.run(Work::Tensor, ANN, in_ms(600_000), || Ok(())));
        assert!(job.as_mut().now_or_never().is_none() && workers.queues.lock().unwrap().is_empty());
        assert!(job.await.is_ok());
    }

    #[tokio::test]
    async fn after_a_pause_a_job_whose_time_is_unknown_starts_at_once() {
        let _socket = Listener::unix(&format!("@workers-{}", rand::random::<u64>())).unwrap();
        thread::sleep(Duration::from_millis(100));
        let (workers, at_most) = (Workers::new(1), in_ms(600_000));
        _ = workers.run_between(at_most, at_most, Work::Tensor, ANN, || Ok(())).now_or_never();
        assert!(!workers.queues.lock().unwrap().is_empty());
    }

    #[tokio::test]
    async fn a_job_is_refused_once_it_could_no_longer_finish() {
        while_ann_is_busy(async |workers| {
            let (takes, deadline) = (Duration::from_secs(299), in_ms(600_000));
            let result =
                workers
                    .run_taking(takes, Duration::ZERO, Work::LargeTensor, ANN, deadline, || Ok(()));
            assert_eq!(result.await.unwrap_err().reason, Reason::Refused(Refusal::Overloaded));
            assert!(Instant::now() < deadline - takes);
        })
        .await;
    }
}
