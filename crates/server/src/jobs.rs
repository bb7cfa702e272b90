//! The inferences that have been given a lane, until each has an outcome.
//!
//! The serving loop speaks to worker processes itself, which saves two thread wake-ups a job. Whatever
//! may have to wait, such as a call to a backend, goes to one of its threads.

use std::collections::VecDeque;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tailcut_core::Time;
use tailcut_core::protocol::{DropReason, RanOn};
use tailcut_core::server::StopId;
use tailcut_wire::{Vital, now};

use crate::mailbox::{Command, Mailbox};
use crate::model::{Inference, Outcome};
use crate::process::{Failure, IDLERS, Lease, Reply};
use crate::settings::Settings;

type Task = Box<dyn FnOnce() -> Outcome + Send>;

pub struct Jobs {
    /// For a core, or for a worker that is being replaced.
    waiting: VecDeque<Inference>,
    running: Vec<Running>,
    cores: usize,
    /// So many running jobs leave no core idle, unless they run elsewhere.
    full_at: Option<usize>,
    can_stop: bool,
    threads: Sender<Task>,
    pub outcomes: VecDeque<Outcome>,
    /// The lanes whose jobs have just ended, and the time that other lanes have saved each.
    pub helped: Vec<(usize, Duration)>,
    /// The lanes whose jobs have just overrun.
    pub overruns: Vec<usize>,
    /// Jobs that yield and have just been told to stop, with their lanes.
    pub stopping: Vec<(StopId, usize)>,
    /// Those that have ended since, and whether each had hung.
    pub stopped: Vec<(StopId, bool)>,
    stops: u64,
}

struct Running {
    /// `None` once it has been cancelled.
    inference: Option<Inference>,
    worker: Lease,
    has_overrun: bool,
    /// Set until we know whether it stops or hangs.
    stop: Option<StopId>,
}

impl Jobs {
    /// The threads' outcomes come back as [`Command::Ran`].
    pub fn new(settings: &Settings, can_stop: bool, mailbox: &Mailbox) -> io::Result<Self> {
        let (cores, full_at) =
            (settings.workers(), settings.is_on_cores().then(|| settings.cores()));
        let (threads, queue) = mpsc::channel::<Task>();
        let queue = Arc::new(Mutex::new(queue));
        for number in 0..cores {
            let (queue, mailbox) = (Arc::clone(&queue), mailbox.clone());
            let take = move || queue.lock().ok()?.recv().ok();
            thread::Builder::new().name(format!("lane-{number}")).spawn(move || {
                let _vital = Vital::default();
                while let Some(task) = take() {
                    mailbox.post(Command::Ran(task()));
                }
            })?;
        }
        let (waiting, running, outcomes, overruns) = Default::default();
        let (stopping, stopped, stops) = Default::default();
        Ok(Self {
            waiting,
            running,
            cores,
            full_at,
            can_stop,
            threads,
            outcomes,
            helped: Vec::new(),
            overruns,
            stopping,
            stopped,
            stops,
        })
    }

    pub fn add(&mut self, inference: Inference) {
        match inference.model.embedded {
            Some(_) => {
                let place = self.waiting.partition_point(|it| it.yields <= inference.yields);
                self.waiting.insert(place, inference)
            }
            None => _ = self.threads.send(Box::new(|| inference.run())),
        }
    }

    /// With more lanes than cores, a query that has a lane may yet need the core of a job that yields.
    fn stop_for_queries(&mut self) {
        let queries = self.waiting.partition_point(|it| !it.yields);
        while self.on_cores().count() + queries > self.cores
            && let Some(lane) = self.on_cores().filter(|it| it.yields).last().map(|it| it.lane)
        {
            self.cancel(lane);
        }
    }

    /// One that has overrun may hang, and must keep no lane but its own from a core.
    fn on_cores(&self) -> impl Iterator<Item = &Inference> {
        self.running.iter().filter(|it| !it.has_overrun).filter_map(|it| it.inference.as_ref())
    }

    /// Starts those that can. `watch` must make the loop wake when that socket can be read.
    pub fn start(&mut self, watch: impl Fn(BorrowedFd) -> io::Result<()>) {
        if self.can_stop {
            self.stop_for_queries();
        }
        let (mut on_cores, mut place) = (self.on_cores().count(), 0);
        while on_cores < self.cores && place < self.waiting.len() {
            let is_alone = self.running.is_empty() && self.waiting.len() == 1;
            let Some(started) = self.waiting[place].start(is_alone).transpose() else {
                place += 1;
                continue;
            };
            let inference = self.waiting.remove(place).expect("it was just there");
            match started {
                Ok(mut worker) => {
                    // If that fails, its reply is found at its first look.
                    worker.is_watched = worker.is_watched || watch(worker.as_fd()).is_ok();
                    worker.resize(inference.lanes);
                    let inference = Some(inference);
                    self.running.push(Running {
                        inference,
                        worker,
                        has_overrun: false,
                        stop: None,
                    });
                    on_cores += 1;
                }
                Err(mishap) => self.outcomes.push_back(inference.conclude(Err(mishap))),
            }
        }
        // A job's further lanes do not count, or they would take all the time that a load could have.
        IDLERS.set_cores_full(self.full_at.is_some_and(|it| it <= on_cores));
    }

    pub fn resize(&mut self, lane: usize, lanes: u8) {
        self.waiting.iter_mut().filter(|it| it.lane == lane).for_each(|it| it.lanes = lanes);
        let is_there = |it: &&mut Running| it.inference.as_ref().is_some_and(|it| it.lane == lane);
        self.running.iter_mut().filter(is_there).for_each(|it| it.worker.resize(lanes));
    }

    /// Frees the lane at once. Its worker stops before its next operator, or is soon ended.
    pub fn cancel(&mut self, lane: usize) {
        let count = self.waiting.len();
        self.waiting.retain(|it| it.lane != lane);
        let mut was_ours = self.waiting.len() < count;
        self.running.retain_mut(|running| {
            if let Some(inference) = running.inference.take_if(|it| it.lane == lane) {
                was_ours = true;
                if inference.yields && !running.has_overrun {
                    self.stops += 1;
                    self.stopping.push((*running.stop.insert(StopId(self.stops)), lane));
                }
                running.worker.cancel();
            }
            !running.is_abandoned()
        });
        self.outcomes.extend(was_ours.then_some(Outcome {
            lane,
            result: Err(DropReason::Cancelled),
            ran_on: RanOn::Usual,
        }));
    }

    /// Takes the replies that have come, and gives up on workers whose time is up.
    pub fn collect(&mut self) {
        if self.running.is_empty() {
            return;
        }
        let sockets = self.running.iter().map(|it| PollFd::new(&*it.worker, PollFlags::IN));
        let (mut sockets, now) = (Vec::from_iter(sockets), now());
        _ = poll(&mut sockets, Some(&Timespec::default()));
        let are_ready = Vec::from_iter(sockets.iter().map(|it| !it.revents().is_empty()));
        for (mut running, is_ready) in std::mem::take(&mut self.running).into_iter().zip(are_ready)
        {
            let reply = match is_ready {
                true => Some(running.worker.receive()),
                false if running.worker.next_look() > Some(now) => None,
                false => self.look_at(&mut running).err().map(Err),
            };
            match reply {
                Some(reply) => self.finish(running, reply),
                None if running.is_abandoned() => {}
                None => self.running.push(running),
            }
        }
    }

    pub fn next_look(&self) -> Option<Time> {
        self.running.iter().filter_map(|it| it.worker.next_look()).min()
    }

    fn look_at(&mut self, running: &mut Running) -> Result<(), Failure> {
        if !running.worker.look()? {
            return Ok(());
        } else if std::mem::replace(&mut running.has_overrun, true) {
            self.stopped.extend(running.stop.take().map(|it| (it, true)));
            return Ok(());
        }
        self.overruns.extend(running.inference.as_ref().map(|it| it.lane));
        let is_replaced = running.worker.pool.source.forks();
        if is_replaced {
            running.worker.replace();
        }
        if running.stop.is_some() {
            running.worker.let_operator_end(is_replaced);
        }
        Ok(())
    }

    fn finish(
        &mut self,
        Running { inference, worker, stop, .. }: Running,
        reply: Result<Reply, Failure>,
    ) {
        let has_hung = matches!(reply, Err(Failure::Endless(_) | Failure::Crashed));
        self.stopped.extend(stop.map(|it| (it, has_hung)));
        let Some(inference) = inference else { return };
        self.helped.extend(reply.as_ref().map(|it| (inference.lane, it.saved)));
        let has_changes = reply.as_ref().is_ok_and(|it| !it.changes.is_empty());
        if has_changes || inference.model.reference.is_some() {
            _ = self.threads.send(Box::new(|| inference.finish(worker, reply)));
        } else {
            self.outcomes.push_back(inference.finish(worker, reply));
        }
    }
}

impl Running {
    /// Whether a fresh worker would be had sooner than this one.
    fn is_abandoned(&self) -> bool {
        self.inference.is_none()
            && self.stop.is_none()
            && self.has_overrun
            && self.worker.pool.source.forks()
    }
}
