//! The server's end of a worker.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tailcut_bundle::memory::oom_kills;
use tailcut_core::{Role, Time};
use tailcut_runtime::Alignment;

use super::channel::{Buffer, Channel};
use super::failure::{Damaged, Failure, LoaderEnded};
use super::footprint::Footprint;
use super::loader::Loader;
use super::messages::{Ending, Reply, Run, Started};
use super::system::{enter_idle_class, peak_bytes, resident_bytes, was_killed};
use super::term::Term;
use super::timer::{Limits, Timer};
use crate::priority::Priority;

const LONGEST_FORK: Duration = Duration::from_secs(10);

/// Dropping it ends the process.
pub struct Worker {
    channel: Channel,
    buffer: Buffer,
    pid: Pid,
    loader: Arc<Loader>,
    /// Of the job that it has not answered.
    timer: Option<Timer>,
    has_ended: bool,
    bytes_at_start: u64,
    oom_kills_at_start: Option<u64>,
    /// The one core that it may use, if it is kept to one.
    core: Option<usize>,
    pub is_in_idle_class: bool,
    /// See [`Started::can_share`].
    pub can_share: [bool; 2],
    /// The size of each block that has left its seal, and the jobs that were shown to have written to them.
    pub changes: Vec<usize>,
    pub writers: Vec<(Role, Bytes, u64)>,
    pub has_unexplained_changes: bool,
    /// The serving loop wakes for its replies.
    pub is_watched: bool,
    /// For its next job only.
    pub(super) alignment: Alignment,
    pub(super) next_seed: Option<u64>,
    /// Of its last job's draws.
    pub(super) seed: u64,
    pub(super) term: Term,
}

impl Worker {
    pub fn of(loader: Arc<Loader>) -> Result<Self> {
        let ((channel, theirs), (buffer, file)) = (Channel::pair()?, Buffer::create()?);
        loader.channel.send(&(), &[theirs.as_fd(), file.as_fd()])?;
        drop(theirs);
        let limits = Limits { usual: LONGEST_FORK, ..Limits::of(LONGEST_FORK) };
        let mut timer = Timer::start(loader.pid, loader.device, limits);
        if timer.wait_for(&channel, &mut Priority::normal()).is_err() {
            _ = kill_process(loader.pid, Signal::KILL);
        }
        let (Started { pid, is_whole, can_share }, _) =
            channel.receive().context("a worker did not start")?;
        ensure!(is_whole, Damaged::Weights);
        let pid = Pid::from_raw(pid).context("a worker has no id")?;
        Ok(Self {
            channel,
            buffer,
            pid,
            loader,
            timer: None,
            has_ended: false,
            bytes_at_start: resident_bytes(pid),
            oom_kills_at_start: oom_kills(),
            core: None,
            is_in_idle_class: false,
            can_share,
            changes: Vec::new(),
            writers: Vec::new(),
            has_unexplained_changes: false,
            is_watched: false,
            alignment: Alignment::Aligned,
            next_seed: None,
            seed: 0,
            term: Term::since(Instant::now()),
        })
    }

    /// Whether it can take another job.
    pub fn is_ready(&self) -> bool {
        self.timer.is_none() && !self.has_ended && !self.has_unexplained_changes
    }

    pub(super) fn footprint(&self) -> Footprint {
        let peak = peak_bytes(self.pid);
        // One that loaded its own copy had its peak then.
        let above =
            |bytes| if self.pid == self.loader.pid { 0 } else { peak.saturating_sub(bytes) };
        Footprint {
            peak,
            working: above(self.bytes_at_start),
            transient: above(resident_bytes(self.pid)),
        }
    }

    fn enter_idle_class(&mut self) {
        self.is_in_idle_class = self.is_in_idle_class || enter_idle_class(Some(self.pid));
    }

    /// With `None`, it may use any core that its loader may.
    pub fn keep_to(&mut self, core: Option<usize>) {
        if std::mem::replace(&mut self.core, core) == core {
            return;
        }
        let cores = match core.filter(|&it| it < CpuSet::MAX_CPU) {
            Some(core) => {
                let mut one = CpuSet::new();
                one.set(core);
                Ok(one)
            }
            None => sched_getaffinity(Some(self.loader.pid)),
        };
        _ = cores.and_then(|it| sched_setaffinity(Some(self.pid), &it));
    }

    pub fn start(&mut self, role: Role, input: &[u8], limits: Limits) -> Result<(), Failure> {
        self.send((role, input), limits, false)
    }

    fn send(
        &mut self,
        (role, input): (Role, &[u8]),
        limits: Limits,
        in_idle_time: bool,
    ) -> Result<(), Failure> {
        let room = self.buffer.bytes().get_mut(..input.len());
        room.ok_or_else(|| Failure::Failed("its input is too long".into()))?.copy_from_slice(input);
        self.buffer.flags().is_cancelled.store(false, SeqCst);
        self.buffer.flags().has_begun.store(false, SeqCst);
        self.buffer.flags().lanes.store(1, SeqCst);
        self.timer = Some(Timer::start(self.pid, self.loader.device, limits));
        let alignment = std::mem::replace(&mut self.alignment, Alignment::Aligned);
        self.seed = self.next_seed.take().unwrap_or_else(rand::random);
        let job = Run {
            parity_size: role.size().map(|it| it.0),
            input_bytes: input.len(),
            alignment,
            seed: self.seed,
            in_idle_time,
        };
        let sent = self.channel.send(&job, &[]);
        self.has_ended = sent.is_err();
        sent.map_err(|error| Failure::NoWorker(error.into()))
    }

    /// Its job takes up more lanes, or gives some back, at the end of a piece of work.
    pub fn resize(&mut self, lanes: u8) {
        self.buffer.flags().lanes.store(lanes, SeqCst);
        self.timer.iter_mut().for_each(|it| it.resize(lanes));
    }

    /// Runs a job to its end.
    pub fn run(
        &mut self,
        (role, input): (Role, &[u8]),
        limits: Limits,
        priority: &mut Priority,
    ) -> Result<Reply, Failure> {
        self.keep_to(None);
        if priority.is_low() {
            self.enter_idle_class();
        }
        self.start(role, input, limits)?;
        self.wait(priority)
    }

    /// Runs a job for the pages that it brings in. The worker keeps its own priority.
    pub fn warm_up(
        &mut self,
        job: (Role, &[u8]),
        limits: Limits,
        priority: &mut Priority,
    ) -> Result<(), Failure> {
        self.send(job, limits, priority.is_low())?;
        self.wait(priority).map(drop)
    }

    fn wait(&mut self, priority: &mut Priority) -> Result<Reply, Failure> {
        let waited = self.timer.as_mut().expect("it has started").wait_for(&self.channel, priority);
        waited.map_err(|failure| self.attribute(failure))?;
        self.receive()
    }

    /// Tells what its job has done from what has befallen it. A job that takes all memory brings
    /// a kill on itself.
    fn attribute(&self, failure: Failure) -> Failure {
        let taken = || resident_bytes(self.pid).saturating_sub(self.bytes_at_start);
        let has_overrun = self.timer.as_ref().is_some_and(Timer::has_overrun);
        let may_be_greedy = || has_overrun || oom_kills() != self.oom_kills_at_start;
        match failure {
            Failure::NoMemory(full) if full.is_caused_by(taken()) => Failure::Greedy(full),
            Failure::Crashed if !may_be_greedy() && was_killed(self.pid) => Failure::Killed,
            failure => failure,
        }
    }

    /// Call it once its socket can be read.
    pub fn receive(&mut self) -> Result<Reply, Failure> {
        let received = self.channel.receive::<usize>();
        self.has_ended = received.is_err();
        let length = match received {
            Ok((length, _)) => length,
            Err(_) if self.loader.pid != self.pid && self.loader.has_ended() => {
                return Err(Failure::NoWorker(LoaderEnded.into()));
            }
            Err(_) if self.buffer.flags().has_begun.load(SeqCst) => {
                return Err(self.attribute(Failure::Crashed));
            }
            Err(error) => return Err(Failure::NoWorker(error.into())),
        };
        let reply = self.buffer.bytes().get(..length).and_then(|it| postcard::from_bytes(it).ok());
        let reply: Reply = reply.ok_or(Failure::Crashed)?;
        self.timer = None;
        // It would keep what it has taken.
        self.has_ended = matches!(reply.ending, Ending::NoMemory(_));
        self.changes.extend(&reply.changes);
        self.has_unexplained_changes = !reply.changes.is_empty() || !reply.code_is_whole;
        Ok(reply)
    }

    /// When to [`look`](Self::look) at its job, unless it has answered.
    pub fn next_look(&self) -> Option<Time> {
        Some(self.timer.as_ref()?.next_look)
    }

    /// Returns whether its job has overrun.
    pub fn look(&mut self) -> Result<bool, Failure> {
        self.keep_to(None);
        let Some(timer) = &mut self.timer else { return Ok(false) };
        match timer.look() {
            Ok(_) => Ok(timer.has_overrun()),
            Err(failure) if self.buffer.flags().has_begun.load(SeqCst) => {
                Err(self.attribute(failure))
            }
            Err(failure) => Err(Failure::NoWorker(failure.into())),
        }
    }

    /// Its job ends before the next operator. It still replies.
    pub fn cancel(&mut self) {
        self.timer.iter_mut().for_each(Timer::expect_stop);
        self.buffer.flags().is_cancelled.store(true, SeqCst);
        self.signal(Signal::USR1);
    }

    /// Its job did not stop promptly. It gets the time of any other, so that a long operator is not
    /// taken for a hang. A worker that has it `in_idle_time` is of no further use.
    pub fn let_operator_end(&mut self, in_idle_time: bool) {
        self.timer.iter_mut().for_each(Timer::expect_no_stop);
        if in_idle_time {
            self.enter_idle_class();
        }
    }

    /// Only while it is at work, since the id of one that has ended may be another process's.
    fn signal(&self, signal: Signal) {
        if self.timer.is_some() && !self.channel.is_ready_within(Duration::ZERO) {
            _ = kill_process(self.pid, signal);
        }
    }
}

impl AsFd for Worker {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.channel.as_fd()
    }
}

impl Drop for Worker {
    /// One that waits for a job exits when its socket closes.
    fn drop(&mut self) {
        self.signal(Signal::KILL);
    }
}

#[cfg(test)]
mod tests {
    use tailcut_runtime::{Device, Runtime};

    use super::*;
    use crate::manager::tests::{demo, settings};
    use crate::process::Runner;

    #[test]
    fn a_cancellation_stops_its_own_job_and_no_later_one() {
        let (bundle, priority) = (Arc::new(demo(1).held_open().unwrap()), &mut Priority::normal());
        let runner =
            Runner::load(&bundle, Device::ONE_CORE, &settings().into(), *priority).unwrap();
        let (mut worker, limits) = (runner.worker.unwrap(), runner.limits);
        let input = vec![1; bundle.input_bytes(Role::Model)];
        let right = Runtime::load(&bundle).unwrap().run(Role::Model, &input).unwrap();

        kill_process(worker.pid, Signal::STOP).unwrap();
        worker.start(Role::Model, &input, limits).unwrap();
        worker.cancel();
        kill_process(worker.pid, Signal::CONT).unwrap();
        assert!(matches!(worker.receive().unwrap().ending, Ending::Stopped));

        for _ in 0..2 {
            let reply = worker.run((Role::Model, &input), limits, priority).unwrap();
            assert_eq!(reply.ending.output().as_ref(), Some(&right));
            // As if its job had ended just too soon.
            worker.cancel();
            kill_process(worker.pid, Signal::USR1).unwrap();
        }
    }
}
