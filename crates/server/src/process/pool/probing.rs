//! Gives each worker of a pool a probe before its term ends, whether or not it has had a job.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tailcut_wire::Vital;

use super::{Pool, RETRY_AFTER, Runner, Worker};
use crate::probes::Wrong;
use crate::process::LoaderEnded;
use crate::process::term::{TERM, Term};
use crate::samples::Samples;

/// Workers are probed this long before their terms end, one at a time, while the spare stands in.
const EARLY: Duration = Duration::from_millis(400);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Puts one of the queries and a probe to the runner's worker.
pub type Prober = Arc<dyn Fn(&mut Runner, &Mutex<Samples>) -> Result<()> + Send + Sync>;

pub enum Request {
    Probe(Box<Worker>),
    /// A term has had its first job.
    Watch,
}

/// Probes the workers that it is sent, and those whose terms end while they are idle.
pub fn run(pool: &Weak<Pool>, requests: &Receiver<Request>) {
    let _vital = Vital::default();
    let mut watch_until = Instant::now();
    loop {
        let wait = if Instant::now() < watch_until { LOOK_EVERY } else { Duration::MAX };
        let request = requests.recv_timeout(wait);
        let Some(pool) = pool.upgrade() else { return };
        match request {
            Ok(Request::Probe(worker)) => {
                let (ours, worker) = (pool.clone(), Arc::new(Mutex::new(Some(worker))));
                let probe = move || worker.lock().unwrap().take().map(|it| ours.probe(*it));
                // With no thread to be had, a worker that was let go could not be replaced either.
                if thread::Builder::new().name("probe".into()).spawn(probe.clone()).is_err() {
                    probe();
                }
            }
            Ok(Request::Watch) => watch_until = Instant::now() + TERM.end,
            Err(RecvTimeoutError::Timeout) => pool.probe_due(&mut pool.idle.lock().unwrap()),
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

impl Pool {
    /// Once this fails, only another load will do.
    pub fn check(&self) -> Result<()> {
        ensure!(!self.is_closed.load(Relaxed), LoaderEnded);
        self.fault.get().map_or(Ok(()), |wrong| Err(wrong.clone().into()))
    }

    /// How many of its workers are being probed.
    pub fn in_probes(&self) -> usize {
        self.in_probes.load(Relaxed)
    }

    /// Leaves only workers that may take a job now, however late other threads are.
    pub(super) fn prepare_for_job(&self, idle: &mut VecDeque<Worker>) {
        let now = Instant::now();
        if idle.iter_mut().fold(false, |is_first, it| is_first | it.term.count_job(now)) {
            _ = self.to_probe.send(Request::Watch);
        }
        self.probe_lapsed(idle, now);
    }

    pub(super) fn probe_due(&self, idle: &mut VecDeque<Worker>) {
        let now = Instant::now();
        self.probe_lapsed(idle, now);
        let due = idle.iter().enumerate().filter(|it| it.1.term.needs_probe_by(now + EARLY));
        if self.in_probes.load(Relaxed) == 0
            && let Some((place, _)) = due.min_by_key(|it| it.1.term.ends)
        {
            self.begin_probe(idle.remove(place).expect("it was just there"));
        }
    }

    fn probe_lapsed(&self, idle: &mut VecDeque<Worker>, now: Instant) {
        while let Some(place) = idle.iter().position(|it| it.term.needs_probe_by(now)) {
            self.begin_probe(idle.remove(place).expect("it was just there"));
        }
    }

    pub(super) fn begin_probe(&self, worker: Worker) {
        self.in_probes.fetch_add(1, Relaxed);
        _ = self.to_probe.send(Request::Probe(worker.into()));
    }

    /// For the runner's worker, if it passes.
    pub(super) fn begin_term(&self, runner: &mut Runner) -> Result<()> {
        let began = Instant::now();
        (self.prober)(runner, &self.samples)?;
        runner.worker.iter_mut().for_each(|it| it.term = Term::since(began));
        Ok(())
    }

    fn probe(&self, worker: Worker) {
        (self.wake)();
        let mut runner = Runner::of(self.source.clone(), self.limits());
        runner.worker = Some(worker);
        let result = self.begin_term(&mut runner);
        let passed = runner.worker.filter(|_| result.is_ok());
        match result.map_err(|error| error.downcast::<Wrong>()) {
            Ok(()) => {}
            Err(Ok(wrong)) => _ = self.fault.set(wrong),
            // Its replacement may be as short of memory.
            Err(Err(_)) => thread::sleep(RETRY_AFTER),
        }
        self.end_probe(passed);
    }

    fn end_probe(&self, passed: Option<Worker>) {
        self.in_probes.fetch_sub(1, Relaxed);
        match passed {
            Some(worker) => self.put_back(worker),
            None if self.check().is_ok() => _ = self.losses.send(()),
            None => {}
        }
        (self.wake)();
    }
}
