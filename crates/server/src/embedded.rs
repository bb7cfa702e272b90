//! A bundle on this process's own ONNX Runtime.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result};
use tailcut_bundle::{Bundle, Device, Provider, Runtime};
use tailcut_core::protocol::DropReason;
use tailcut_core::{Code, Output, Role};

use crate::batch;
use crate::model::Engine;
use crate::priority::Priority;
use crate::probes::{self, Probe, Wrong};
use crate::watchdog::{self, Hung, Watchdog};

const TIMED_RUNS: usize = 5;
/// However short the timeout, an inference has this many times what it took at first.
const LEAST_TIMEOUT_IN_RUNS: u32 = 20;

#[derive(Clone, Copy)]
pub struct Options {
    pub device: Device,
    /// For the scores of any device but one core.
    pub tolerance: f32,
    /// How many threads may run the model.
    pub workers: usize,
    pub inline_below: Duration,
    pub timeout: Duration,
}

impl Options {
    /// How far an output may be from an earlier one. One core repeats itself bit for bit.
    fn drift(&self) -> f32 {
        if self.device == Device::ONE_CORE { 0.0 } else { self.tolerance }
    }

    /// Other devices keep threads of their own, which would inherit a low priority.
    fn loading(&self, priority: Priority) -> Priority {
        if self.device == Device::ONE_CORE { priority } else { Priority::normal() }
    }
}

pub struct Embedded {
    bundle: Arc<Bundle>,
    options: Options,
    /// A copy of the model for each thread that may run it.
    runtimes: Vec<Mutex<Runtime>>,
    /// Stands in for each of those while it is checked, so that no job waits for a probe.
    spare: Mutex<Runtime>,
    probes: Vec<Probe>,
    watchdog: Watchdog,
    /// The largest batch of each kind of job, if it runs on the serving loop.
    inline: Option<HashMap<Role, usize>>,
}

impl Embedded {
    pub fn load(bundle: &Arc<Bundle>, options: Options, priority: Priority) -> Result<Self> {
        let priority = options.loading(priority);
        let load = || priority.run(|| Runtime::load_on(bundle, options.device));
        let mut first = load()?;
        let is_cpu = options.device.execution_provider == Provider::Cpu;
        if !is_cpu {
            compare_with_the_cpu(&mut first, bundle, options.tolerance)?;
        }
        let probes = priority.run(|| probes::record(bundle, &mut first, options.drift()));
        let costs = bundle.roles().map(|role| priority.run(|| cost(&mut first, bundle, role)));
        let cost = costs.collect::<Result<Vec<_>>>()?.into_iter().max().unwrap_or_default();
        // A hang on the loop would stop our heartbeats too, and pass for a freeze.
        let may_hang = !is_cpu || bundle.roles().any(|role| bundle.graph(role).may_hang);
        // A batch may hold up the loop for no longer than a single inference may.
        let mut most_rows =
            |role| (role, batch::most_rows(&mut first, bundle, role, options.inline_below));
        let inline = (cost < options.inline_below && !may_hang)
            .then(|| priority.run(|| bundle.roles().map(&mut most_rows).collect()));
        tracing::debug!(bundle = %bundle.dir().display(), ?cost, ?inline, "loaded");

        let threads = if inline.is_some() { 1 } else { options.workers };
        let mut runtimes = vec![Mutex::new(first)];
        while runtimes.len() < threads {
            runtimes.push(Mutex::new(load()?));
        }
        let spare = Mutex::new(load()?);
        let watchdog = Watchdog::start(threads, options.timeout.max(cost * LEAST_TIMEOUT_IN_RUNS))?;
        Ok(Self { bundle: Arc::clone(bundle), options, runtimes, spare, probes, watchdog, inline })
    }

    /// It ran them all when it was loaded, so to fail on one is to be wrong too.
    fn check_copy(&self, runtime: &mut Runtime, probes: &[&Probe]) -> Result<()> {
        let tolerance = self.options.drift();
        let checked = probes.iter().try_for_each(|probe| {
            probe.check(&self.bundle, tolerance, || Ok(runtime.run(probe.role, &probe.input)?))
        });
        let failed = |error| Wrong { how: format!("{error:#}"), is_steady: true };
        Ok(checked.map_err(|error| error.downcast().unwrap_or_else(failed))?)
    }
}

impl Engine for Embedded {
    fn run(&self, thread: usize, role: Role, inputs: &[&[u8]]) -> Result<Vec<Output>, DropReason> {
        let mut runtime = self.runtimes[thread].lock().or(Err(DropReason::NotServing))?;
        let is_plausible = |output| self.bundle.is_plausible(role, output);
        let (why, problem) = match self
            .watchdog
            .over(thread, &mut runtime, |it| it.run_batch(role, inputs))
        {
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

    fn most_rows_inline(&self, role: Role) -> Option<usize> {
        self.inline.as_ref()?.get(&role).copied()
    }

    fn probes(&self) -> &[Probe] {
        &self.probes
    }

    fn check(&self, probes: &[&Probe]) -> Result<()> {
        let spare = &mut *self.spare.lock().unwrap();
        self.runtimes.iter().try_for_each(|runtime| {
            std::mem::swap(spare, &mut runtime.lock().unwrap());
            Priority::low().run(|| self.check_copy(spare, probes))
        })
    }

    /// One copy at a time, with the probes dealt out among them.
    fn reload(&self, probes: &[&Probe], priority: Priority) -> Result<()> {
        let priority = self.options.loading(priority);
        let mut hands = probes.chunks(probes.len() / self.runtimes.len() + 1).cycle();
        for runtime in self.runtimes.iter().chain([&self.spare]) {
            let mut fresh = priority.run(|| Runtime::load_on(&self.bundle, self.options.device))?;
            let hand = hands.next().unwrap_or_default();
            priority.run(|| self.check_copy(&mut fresh, hand))?;
            std::mem::swap(&mut fresh, &mut runtime.lock().unwrap());
        }
        Ok(())
    }

    fn give_up(&self, why: &Error) {
        watchdog::give_up(&format!("its model is wrong, and a reload did not mend it: {why:#}"));
    }
}

/// A reconstruction is approximate anyway, so the parity model may round as it likes.
fn compare_with_the_cpu(runtime: &mut Runtime, bundle: &Bundle, tolerance: f32) -> Result<()> {
    let probes = probes::record(bundle, &mut Runtime::load(bundle)?, 0.0);
    for probe in probes.iter().filter(|probe| probe.role == Role::Model) {
        probe.check(bundle, tolerance, || Ok(runtime.run(probe.role, &probe.input)?)).context(
            "the execution provider does not answer as the CPU does (see `--tolerance`)",
        )?;
    }
    Ok(())
}

/// The fastest run counts, because the others also measure cold caches and a busy machine.
fn cost(runtime: &mut Runtime, bundle: &Bundle, role: Role) -> Result<Duration> {
    let input = vec![1; bundle.input_bytes(role)];
    let mut fastest = Duration::MAX;
    for _ in 0..TIMED_RUNS {
        let start = Instant::now();
        runtime.run(role, &input)?;
        fastest = fastest.min(start.elapsed());
    }
    Ok(fastest)
}
