//! A worker serves for a *term* from its first job, and must then pass a probe before it serves again.
//!
//! No seal covers all of a worker's own memory, and no other process can show a fault in that.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tailcut_wire::Vital;

use super::{Pool, Runner, Worker};
use crate::probes::Wrong;
use crate::process::LoaderEnded;

/// Each is drawn from this, so that a server's workers are not all probed at once.
pub const TERM: Range<Duration> = Duration::from_millis(2500)..Duration::from_millis(3300);

/// Puts a probe to the runner's worker.
pub type Prober = Arc<dyn Fn(&mut Runner) -> Result<()> + Send + Sync>;

pub enum Request {
    Probe(Box<Worker>),
    /// A term has begun, and ends then.
    LookAt(Instant),
}

/// Probes the workers that it is sent, and those whose term ends while they are idle.
pub fn run(pool: &Weak<Pool>, requests: &Receiver<Request>) {
    let _vital = Vital::default();
    let mut looks = Vec::<Instant>::new();
    loop {
        let wait = looks.iter().min().map_or(Duration::MAX, |&at| at - Instant::now());
        let sent = match requests.recv_timeout(wait) {
            Ok(Request::Probe(worker)) => Some(*worker),
            Ok(Request::LookAt(at)) => {
                looks.push(at);
                continue;
            }
            Err(RecvTimeoutError::Timeout) => None,
            Err(RecvTimeoutError::Disconnected) => return,
        };
        looks.retain(|&at| at > Instant::now());
        let Some(pool) = pool.upgrade() else { return };
        for worker in sent.into_iter().chain(pool.take_due()) {
            let ours = pool.clone();
            if thread::Builder::new()
                .name("probe".into())
                .spawn(move || ours.probe(worker))
                .is_err()
            {
                _ = pool.losses.send(());
            }
        }
    }
}

impl Pool {
    /// Once this fails, only another load will do.
    pub fn check(&self) -> Result<()> {
        ensure!(!self.is_closed.load(Relaxed), LoaderEnded);
        self.fault.get().map_or(Ok(()), |wrong| Err(wrong.clone().into()))
    }

    fn take_due(&self) -> impl IntoIterator<Item = Worker> + use<> {
        let (idle, due) = (&mut *self.idle.lock().unwrap(), Worker::is_due);
        let (due, others) = idle.drain(..).partition(due);
        *idle = others;
        due
    }

    fn probe(&self, worker: Worker) {
        let mut runner = Runner::of(self.source.clone(), self.limits());
        runner.worker = Some(worker);
        let result = (self.prober)(&mut runner);
        let passed = runner.worker.filter(|_| result.is_ok());
        if let Err(Ok(wrong)) = result.map_err(|error| error.downcast::<Wrong>()) {
            _ = self.fault.set(wrong);
        }
        match passed {
            Some(mut worker) => {
                worker.term_ends = None;
                self.idle.lock().unwrap().push_back(worker);
            }
            None => _ = self.losses.send(()),
        }
        (self.wake)();
    }
}
