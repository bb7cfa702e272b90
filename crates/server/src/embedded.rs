//! A bundle on this process's own ONNX Runtime.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tailcut_bundle::{Bundle, Device, Provider, Runtime};
use tailcut_core::protocol::DropReason;
use tailcut_core::{Code, Output, Role};

use crate::watchdog::{self, Hung, Watchdog};
use crate::{batch, probes};

const TIMED_RUNS: usize = 5;
/// However short the timeout, an inference has this many times what it took at first.
const LEAST_TIMEOUT_IN_RUNS: u32 = 20;

#[derive(Clone, Copy)]
pub struct Options {
    pub device: Device,
    /// For the scores of any provider but the CPU.
    pub tolerance: f32,
    /// How many threads may run the model.
    pub workers: usize,
    pub inline_below: Duration,
    pub timeout: Duration,
}

pub struct Embedded {
    bundle: Arc<Bundle>,
    /// One for each thread that may run this model, so no lock is ever contended.
    runtimes: Vec<Mutex<Runtime>>,
    watchdog: Watchdog,
    /// The largest batch of each kind of job, if it runs on the serving loop.
    inline: Option<HashMap<Role, usize>>,
    /// An input that had a sound output when the model was loaded.
    known_good: Option<Vec<u8>>,
}

impl Embedded {
    pub fn load(bundle: &Arc<Bundle>, options: Options) -> anyhow::Result<Self> {
        let mut first = Runtime::load_on(bundle, options.device)?;
        let is_cpu = options.device.execution_provider == Provider::Cpu;
        if !is_cpu {
            compare_with_the_cpu(&mut first, bundle, options.tolerance)?;
        }
        let costs = bundle.roles().map(|role| cost(&mut first, bundle, role));
        let cost = costs.collect::<anyhow::Result<Vec<_>>>()?.into_iter().max().unwrap_or_default();
        // A hang on the loop would stop our heartbeats too, and pass for a freeze.
        let may_hang = !is_cpu || bundle.roles().any(|role| bundle.graph(role).may_hang);
        // A batch may hold up the loop for no longer than a single inference may.
        let mut most_rows =
            |role| (role, batch::most_rows(&mut first, bundle, role, options.inline_below));
        let inline = (cost < options.inline_below && !may_hang)
            .then(|| bundle.roles().map(&mut most_rows).collect());
        tracing::debug!(bundle = %bundle.dir().display(), ?cost, ?inline, "loaded");

        let is_good = |input: &Vec<u8>| {
            first.run(Role::Model, input).is_ok_and(|it| bundle.is_plausible(Role::Model, &it))
        };
        let known_good = batch::probes(bundle, Role::Model).pop().filter(is_good);
        let mut runtimes = vec![first];
        while inline.is_none() && runtimes.len() < options.workers {
            runtimes.push(Runtime::load_on(bundle, options.device)?);
        }
        let timeout = options.timeout.max(cost * LEAST_TIMEOUT_IN_RUNS);
        Ok(Self {
            watchdog: Watchdog::start(
                runtimes.iter().map(Runtime::interrupter).collect(),
                timeout,
            )?,
            runtimes: runtimes.into_iter().map(Mutex::new).collect(),
            known_good: known_good.filter(|_| !bundle.is_random(Role::Model)),
            bundle: Arc::clone(bundle),
            inline,
        })
    }

    /// `None` unless it is cheap enough to run on the serving loop.
    pub fn most_rows_inline(&self, role: Role) -> Option<usize> {
        self.inline.as_ref()?.get(&role).copied()
    }

    pub fn run(
        &self,
        thread: usize,
        role: Role,
        inputs: &[&[u8]],
    ) -> Result<Vec<Output>, DropReason> {
        let mut runtime = self.runtimes[thread].lock().or(Err(DropReason::NotServing))?;
        let is_plausible = |output| self.bundle.is_plausible(role, output);
        let (why, problem) = match self.watchdog.over(thread, || runtime.run_batch(role, inputs)) {
            // A frontend would take any other for a broken server, so one odd query could cut off many.
            Ok(Ok(outputs)) if outputs.iter().all(is_plausible) => return Ok(outputs),
            Ok(Ok(_)) => (DropReason::Failed, "its output is NaN or infinite".into()),
            Ok(Err(error)) => (DropReason::Failed, error.to_string()),
            Err(Hung) => (DropReason::Lost, "it was stopped at `--inference-timeout-ms`".into()),
        };
        if inputs.len() == 1 {
            tracing::warn!(bundle = %self.bundle.digest(), ?role, "the model failed: {problem}");
        }
        Err(why)
    }

    /// After a failure, makes sure that it was the input's doing.
    pub fn check_itself(&self, thread: usize) {
        let run = |input: &Vec<u8>| self.run(thread, Role::Model, &[input]);
        if self.known_good.as_ref().is_some_and(|input| run(input) == Err(DropReason::Failed)) {
            watchdog::give_up("the model now fails on an input that it ran when it was loaded");
        }
    }
}

/// A reconstruction is approximate anyway, so the parity model may round as it likes.
fn compare_with_the_cpu(
    runtime: &mut Runtime,
    bundle: &Bundle,
    tolerance: f32,
) -> anyhow::Result<()> {
    for probe in probes::rounds(bundle)?.iter().flatten().filter(|it| it.role == Role::Model) {
        let output = runtime.run(probe.role, &probe.input)?;
        ensure!(bundle.is_plausible(probe.role, &output), "the execution provider gives NaN");
        probe.check(bundle, &output, tolerance).context(
            "the execution provider does not answer as the CPU does (see `--provider-tolerance`)",
        )?;
    }
    Ok(())
}

/// The fastest run counts, because the others also measure cold caches and a busy machine.
fn cost(runtime: &mut Runtime, bundle: &Bundle, role: Role) -> anyhow::Result<Duration> {
    let input = vec![1; bundle.input_bytes(role)];
    let mut fastest = Duration::MAX;
    for _ in 0..TIMED_RUNS {
        let start = Instant::now();
        runtime.run(role, &input)?;
        fastest = fastest.min(start.elapsed());
    }
    Ok(fastest)
}
