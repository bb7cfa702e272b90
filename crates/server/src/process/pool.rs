//! The workers that run a model's queries. Nothing here makes the serving loop wait.

mod probing;

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tailcut_core::Role;
use tailcut_wire::Vital;

pub use self::probing::Prober;
use self::probing::Request;
use super::failure::Failure;
use super::runner::Runner;
use super::source::Source;
use super::timer::Limits;
use super::worker::Worker;
use crate::priority::Priority;
use crate::probes::Wrong;
use crate::samples::Samples;

const RETRY_AFTER: Duration = Duration::from_millis(200);

/// Tells the serving loop that a job which waits for a worker should ask again.
pub type Wake = Arc<dyn Fn() + Send + Sync>;

pub struct Pool {
    pub source: Arc<Source>,
    /// Of its own workers' answers, since those of an earlier load may have been wrong.
    pub samples: Mutex<Samples>,
    limits: Mutex<Limits>,
    /// The last to have worked is at the back, and is the next, since its caches are warm.
    idle: Mutex<VecDeque<Worker>>,
    /// One message for each worker that is to be replaced.
    losses: Sender<()>,
    cannot_replace: AtomicBool,
    is_closed: AtomicBool,
    wake: Wake,
    prober: Prober,
    to_probe: Sender<Request>,
    in_probes: AtomicUsize,
    /// How one of its workers has failed a probe.
    fault: OnceLock<Wrong>,
}

impl Pool {
    /// Where workers are cheap it has one more, so that no lane waits for a cancelled or crashed one.
    pub fn start(
        source: Arc<Source>,
        lanes: usize,
        limits: Limits,
        priority: Priority,
        wake: Wake,
        prober: Prober,
    ) -> Result<Arc<Self>> {
        let workers: Result<_> = match source.forks() {
            true => thread::scope(|scope| {
                let warm = || source.warm_worker(priority);
                let warming = (0..=lanes).map(|_| thread::Builder::new().spawn_scoped(scope, warm));
                Vec::from_iter(warming)
                    .into_iter()
                    .map(|it| it?.join().expect("it panicked"))
                    .collect()
            }),
            false => (0..lanes).map(|_| source.worker()).collect(),
        };
        let (idle, (losses, lost)) = (Mutex::new(workers?), mpsc::channel());
        let (to_probe, unprobed) = mpsc::channel();
        let pool = Arc::new(Self {
            source,
            samples: Mutex::default(),
            limits: limits.into(),
            idle,
            losses,
            cannot_replace: false.into(),
            is_closed: false.into(),
            wake,
            prober,
            to_probe,
            in_probes: 0.into(),
            fault: OnceLock::new(),
        });
        let ours = Arc::downgrade(&pool);
        thread::Builder::new().name("pool".into()).spawn(move || replace(&ours, &lost))?;
        let ours = Arc::downgrade(&pool);
        thread::Builder::new()
            .name("probes".into())
            .spawn(move || probing::run(&ours, &unprobed))?;
        Ok(pool)
    }

    pub fn limits(&self) -> Limits {
        *self.limits.lock().unwrap()
    }

    /// A job has given an output in this time.
    pub fn learn(&self, took: Duration) {
        self.limits.lock().unwrap().learn(took);
    }

    /// `None` if no worker is free yet. A job that `yields` may cost its worker, and a fork can take
    /// seconds on a crowded machine, so such a job leaves the spare one for queries (journal 1800).
    pub fn start_job(
        self: &Arc<Self>,
        role: Role,
        input: &[u8],
        yields: bool,
        core: Option<usize>,
    ) -> Result<Option<Lease>, Failure> {
        let kept = usize::from(yields && self.source.forks());
        let take = || {
            let idle = &mut *self.idle.lock().unwrap();
            self.prepare_for_job(idle);
            if idle.len() > kept { idle.pop_back() } else { None }
        };
        while let worker @ Some(_) = take() {
            let mut lease = Lease { pool: self.clone(), worker, is_replaced: false };
            lease.keep_to(core);
            match lease.start(role, input, self.limits()) {
                Err(Failure::NoWorker(_)) => {}
                started => return started.map(|()| Some(lease)),
            }
        }
        match self.cannot_replace.load(Relaxed) {
            true => Err(Failure::NoWorker(anyhow!("those that ended cannot be replaced"))),
            false => Ok(None),
        }
    }

    /// Frees the memory of its load, with that of its checker.
    pub fn close(&self, checker: &mut Runner) {
        self.source.loader.iter().for_each(|it| it.kill());
        self.is_closed.store(true, Relaxed);
        self.idle.lock().unwrap().clear();
        checker.worker = None;
    }

    /// Takes the runner's worker for the one that has waited longest, so that checks reach each in turn.
    pub fn exchange_with(&self, runner: &mut Runner) -> Result<()> {
        if runner.worker.as_ref().is_none_or(|it| it.is_in_idle_class) {
            return Ok(());
        }
        runner.priority = Priority::normal();
        match self.begin_term(runner).map(|()| runner.worker.take()) {
            Ok(Some(checked)) => {
                let idle = &mut *self.idle.lock().unwrap();
                idle.push_back(checked);
                runner.worker = idle.pop_front();
            }
            Err(error) if error.is::<Wrong>() => return Err(error),
            _ => {}
        }
        runner.source.check()
    }

    fn put_back(&self, worker: Worker) {
        let idle = &mut *self.idle.lock().unwrap();
        idle.push_back(worker);
        self.probe_due(idle);
    }
}

fn replace(pool: &Weak<Pool>, lost: &Receiver<()>) {
    let _vital = Vital::default();
    while let Some(pool) = lost.recv().ok().and_then(|()| pool.upgrade()) {
        // It has any fault of its loader's, or of its own load.
        let added = pool.source.worker().map(|worker| pool.begin_probe(worker));
        let had_failed = pool.cannot_replace.swap(added.is_err(), Relaxed);
        (pool.wake)();
        if let Err(error) = added {
            if !had_failed {
                tracing::warn!("cannot replace a worker: {error:#}");
            }
            _ = pool.losses.send(());
            drop(pool);
            thread::sleep(RETRY_AFTER);
        }
    }
}

/// A worker that has a job. When this is dropped, it goes back to its pool, or is ended and replaced.
pub struct Lease {
    pub pool: Arc<Pool>,
    worker: Option<Worker>,
    is_replaced: bool,
}

impl Lease {
    /// Has another take its place in the pool at once.
    pub fn replace(&mut self) {
        if !std::mem::replace(&mut self.is_replaced, true) {
            _ = self.pool.losses.send(());
        }
    }
}

impl Deref for Lease {
    type Target = Worker;

    fn deref(&self) -> &Worker {
        self.worker.as_ref().expect("it is there until the end")
    }
}

impl DerefMut for Lease {
    fn deref_mut(&mut self) -> &mut Worker {
        self.worker.as_mut().expect("it is there until the end")
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        match self.worker.take().filter(|it| it.is_ready() && !self.is_replaced) {
            Some(worker) => self.pool.put_back(worker),
            None => self.replace(),
        }
    }
}
