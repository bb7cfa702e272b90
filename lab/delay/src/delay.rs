//! The injected delay, its flags, and the faults that a benchmark plays on it.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use tailcut_core::{Role, Time};
use tailcut_server::{Gate, Inference, Outcome};
use tailcut_workload::{Job, ModelClock, Service, Spent, WorkLog};

/// The simplest of a workload's `[service]` keys, as flags. workloads/README.md has the formula.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(skip)]
#[command(next_help_heading = "For benchmarks (see workloads/README.md)")]
pub struct DelayArgs {
    /// Hold each output back for a lognormal time with this median, as a stand-in for a bigger
    /// model. The lines `slow FACTOR`, `stall` and `resume` on stdin then act on it.
    #[arg(long, value_name = "MS")]
    pub inject_median_ms: Option<f64>,
    /// The spread of the injected delay: the standard deviation of its logarithm.
    #[arg(long, value_name = "SIGMA", default_value_t = 0.0)]
    pub inject_sigma: f64,
    /// The part of the delay that a smaller job does not save [default: 1].
    #[arg(long, value_name = "SHARE")]
    pub inject_fixed_share: Option<f64>,
    /// All of a workload's `[service]` table, as `bench` passes it in place of those.
    #[arg(long, value_name = "JSON", hide = true, value_parser = |json: &str| serde_json::from_str::<Service>(json))]
    pub inject_service: Option<Service>,
    /// Seeds the injected delay.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub seed: u64,
    /// Keep the number and the time of all inferences in this file, where they survive SIGKILL.
    /// Each server needs its own.
    #[arg(long, value_name = "FILE")]
    pub work_log: Option<PathBuf>,
}

/// What a benchmark does to the delay, without the frontends being told.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// Multiplies the delay from now on. 1 restores it.
    Slow(f64),
    /// Whether inference stands still.
    Stalled(bool),
}

impl Fault {
    pub fn parse(line: &str) -> Option<Self> {
        match line.trim() {
            "stall" => Some(Self::Stalled(true)),
            "resume" => Some(Self::Stalled(false)),
            other => {
                let factor = other.strip_prefix("slow ")?.trim().parse::<f64>().ok()?;
                (factor.is_finite() && factor >= 0.0).then_some(Self::Slow(factor))
            }
        }
    }
}

/// Holds each outcome, and so its lane, for the time that the workload's formula gives. With a
/// median of 0 an outcome waits only for the rest of its batch.
pub struct Delay {
    service: Service,
    slowdown: f64,
    clock: ModelClock,
    rng: Pcg64Mcg,
    /// By lane, the jobs that the real model has not finished.
    running: BTreeMap<usize, Started>,
    /// Those that it has, while the rest of their batch runs.
    jobs: Vec<Job>,
    outcomes: Vec<Outcome>,
    /// By the model's clock when they are due, and then by lane.
    held: BTreeMap<(Duration, usize), Outcome>,
    /// The real and the injected time of all jobs so far.
    spent: Spent,
    work_log: Option<WorkLog>,
    faults: Receiver<Fault>,
}

struct Started {
    job: Job,
    at: Time,
    lanes_in_use: usize,
}

impl Delay {
    pub fn new(args: &DelayArgs, lanes: u16, batches: bool) -> Result<(Self, Sender<Fault>)> {
        let service = args.inject_service.clone().unwrap_or(Service {
            lanes,
            median_ms: args.inject_median_ms.unwrap_or(0.0),
            sigma: args.inject_sigma,
            parity_cost: None,
            fixed_share: args.inject_fixed_share.unwrap_or(1.0),
            crowding: 0.0,
            slow_share: 0.0,
            slow_factor: 1.0,
            serial_share: None,
            batches,
        });
        service.validate().context("the `--inject-` flag of this key is out of range")?;
        ensure!(
            service.serial_share.is_none() || service.median_ms == 0.0,
            "no lanes can share an injected delay, so only `tailcut sim` plays `service.serial_share`"
        );
        let work_log = args.work_log.as_ref().map(|path| {
            WorkLog::open(path).with_context(|| {
                format!("cannot open `{}`; pass a writable file to `--work-log`", path.display())
            })
        });
        let (sender, faults) = mpsc::channel();
        let delay = Self {
            service,
            slowdown: 1.0,
            clock: ModelClock::default(),
            rng: Pcg64Mcg::seed_from_u64(args.seed),
            running: BTreeMap::new(),
            jobs: Vec::new(),
            outcomes: Vec::new(),
            held: BTreeMap::new(),
            spent: Spent::default(),
            work_log: work_log.transpose()?,
            faults,
        };
        Ok((delay, sender))
    }

    fn apply(&mut self, fault: Fault, now: Time) {
        match fault {
            Fault::Slow(factor) => self.slowdown = factor,
            Fault::Stalled(stalled) => self.clock.set_stalled(stalled, now - Time::ZERO),
        }
    }

    fn start_job(&mut self, lane: usize, job: Job, at: Time) {
        let lanes_in_use = self.running.len() + self.held.len() + 1;
        self.running.insert(lane, Started { job, at, lanes_in_use });
    }

    fn next_due(&self) -> Option<Time> {
        let &(due, _) = self.held.keys().next()?;
        Some(Time::ZERO + self.clock.when(due)?)
    }
}

impl Gate for Delay {
    fn start(&mut self, inference: &Inference, now: Time) {
        let bundle = &inference.model.bundle;
        let job = match inference.role {
            Role::Model => Job::Query,
            role => Job::Parity {
                size: bundle.work(role).into(),
                measured_cost: bundle.parity_cost().into(),
            },
        };
        self.start_job(inference.lane, job, now);
    }

    /// A workload's inferences cannot be cancelled once they have started.
    fn allows_stops(&self) -> bool {
        self.service.median_ms == 0.0
    }

    fn finish(&mut self, outcome: Outcome, now: Time) {
        let Some(Started { job, at, lanes_in_use }) = self.running.remove(&outcome.lane) else {
            return;
        };
        self.jobs.push(job);
        self.outcomes.push(outcome);
        if self.service.batches && !self.running.is_empty() {
            return;
        }
        let delay = self.service.time(&self.jobs, lanes_in_use, self.slowdown, &mut self.rng);
        self.spent.add(&self.jobs, now - at + delay);
        self.jobs.clear();
        let due = self.clock.read(now - Time::ZERO) + delay;
        self.held.extend(self.outcomes.drain(..).map(|outcome| ((due, outcome.lane), outcome)));
    }

    fn release(&mut self, now: Time) -> Option<Outcome> {
        while let Ok(fault) = self.faults.try_recv() {
            self.apply(fault, now);
        }
        self.next_due().filter(|&due| due <= now)?;
        self.held.pop_first().map(|(_, outcome)| outcome)
    }

    fn end_turn(&mut self) -> io::Result<Option<Time>> {
        if let Some(log) = &mut self.work_log {
            log.write(self.spent)?;
        }
        Ok(self.next_due())
    }
}

#[cfg(test)]
mod tests {
    use tailcut_core::protocol::DropReason;

    use super::*;

    fn at(ms: f64) -> Time {
        Time::ZERO + Duration::from_secs_f64(ms / 1e3)
    }

    fn args(inject_sigma: f64) -> DelayArgs {
        DelayArgs { inject_median_ms: Some(32.0), inject_sigma, ..DelayArgs::default() }
    }

    fn run(delay: &mut Delay, lanes: usize) {
        (0..lanes).for_each(|lane| delay.start_job(lane, Job::Query, Time::ZERO));
        (0..lanes).for_each(|lane| {
            delay.finish(
                Outcome { lane, result: Err(DropReason::Failed), ran_on: Default::default() },
                Time::ZERO,
            )
        });
    }

    fn released_by(delay: &mut Delay, ms: f64) -> usize {
        std::iter::from_fn(|| delay.release(at(ms))).count()
    }

    #[test]
    fn delays_follow_the_median_the_spread_and_the_factor() {
        let (delay, faults) = &mut Delay::new(&args(0.1), 10_000, false).unwrap();
        faults.send(Fault::parse("slow 3").unwrap()).unwrap();
        assert_eq!(released_by(delay, 0.0), 0);
        run(delay, 10_000);
        assert!((4_800..5_200).contains(&released_by(delay, 96.0)));
        // Another 34% lie within one sigma above the median.
        assert!((3_200..3_600).contains(&released_by(delay, 96.0 * 0.1f64.exp())));
    }

    #[test]
    fn a_batch_ends_together_and_a_stall_puts_it_off() {
        let args = DelayArgs { inject_fixed_share: Some(0.5), ..args(0.0) };
        let delay = &mut Delay::new(&args, 8, true).unwrap().0;
        run(delay, 4);
        assert_eq!((delay.spent.query_runs, delay.spent.query_ns), (4, 24_000_000));
        delay.apply(Fault::Stalled(true), at(10.0));
        assert_eq!(released_by(delay, 100.0), 0);
        delay.apply(Fault::Stalled(false), at(110.0));
        assert_eq!([123.9, 124.1].map(|ms| released_by(delay, ms)), [0, 4]);
    }
}
