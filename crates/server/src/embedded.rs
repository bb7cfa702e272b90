//! A bundle on this process's own ONNX Runtime.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result};
use tailcut_bundle::{Bundle, Device, Provider, Runtime};
use tailcut_core::protocol::DropReason;
use tailcut_core::{Code, Output, Role};

use crate::engine::Engine;
use crate::priority::Priority;
use crate::probes::{self, Probe, Wrong};
use crate::settings::Settings;
use crate::watchdog::{self, Hung, Watchdog};

const TIMED_RUNS: usize = 5;
/// However short the timeout, an inference has this many times what it took at first.
const LEAST_TIMEOUT_IN_RUNS: u32 = 20;

impl Settings {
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
    settings: Arc<Settings>,
    /// A copy of the model for each thread that may run it.
    runtimes: Vec<Mutex<Runtime>>,
    /// Stands in for each of those while it is checked, so that no job waits for a probe.
    spare: Mutex<Runtime>,
    probes: Vec<Probe>,
    watchdog: Watchdog,
    is_inline: bool,
}

impl Embedded {
    pub fn load(bundle: &Arc<Bundle>, settings: Arc<Settings>, priority: Priority) -> Result<Self> {
        let priority = settings.loading(priority);
        let load = || priority.run(|| Runtime::load_on(bundle, settings.device));
        let mut first = load()?;
        let is_cpu = settings.device.execution_provider == Provider::Cpu;
        if !is_cpu {
            compare_with_the_cpu(&mut first, bundle, settings.tolerance)?;
        }
        let probes = priority.run(|| probes::record(bundle, &mut first, settings.drift()));
        let costs = bundle.roles().map(|role| priority.run(|| cost(&mut first, bundle, role)));
        let cost = costs.collect::<Result<Vec<_>>>()?.into_iter().max().unwrap_or_default();
        // A hang on the loop would stop our heartbeats too, and pass for a freeze.
        let may_hang = !is_cpu || bundle.roles().any(|role| bundle.graph(role).may_hang);
        let is_inline = cost < Duration::from_micros(settings.inline_below_us) && !may_hang;
        tracing::debug!(bundle = %bundle.dir().display(), ?cost, is_inline, "loaded");

        let threads = if is_inline { 1 } else { settings.workers() };
        let mut runtimes = vec![Mutex::new(first)];
        while runtimes.len() < threads {
            runtimes.push(Mutex::new(load()?));
        }
        let spare = Mutex::new(load()?);
        let watchdog =
            Watchdog::start(threads, settings.timeout().max(cost * LEAST_TIMEOUT_IN_RUNS))?;
        Ok(Self {
            bundle: Arc::clone(bundle),
            settings,
            runtimes,
            spare,
            probes,
            watchdog,
            is_inline,
        })
    }

    /// It ran them all when it was loaded, so to fail on one is to be wrong too.
    fn check_copy(&self, runtime: &mut Runtime, probes: &[&Probe]) -> Result<()> {
        let tolerance = self.settings.drift();
        let checked = probes.iter().try_for_each(|probe| {
            probe.check(&self.bundle, tolerance, || runtime.run(probe.role, &probe.input))
        });
        let failed = |error| Wrong { how: format!("{error:#}"), is_steady: true };
        Ok(checked.map_err(|error| error.downcast().unwrap_or_else(failed))?)
    }
}

impl Engine for Embedded {
    fn run(&self, thread: usize, role: Role, input: &[u8]) -> Result<Output, DropReason> {
        let mut runtime = self.runtimes[thread].lock().or(Err(DropReason::NotServing))?;
        let (why, problem) = match self
            .watchdog
            .over(thread, &mut runtime, |it| it.run(role, input))
        {
            // A frontend would take any other for a broken server, so one odd query could cut off many.
            Ok(Ok(output)) if self.bundle.is_plausible(role, &output) => return Ok(output),
            Ok(Ok(_)) => (DropReason::Failed, "its output is NaN or infinite".into()),
            Ok(Err(error)) => (DropReason::Failed, error.to_string()),
            Err(Hung) => (DropReason::Lost, "it was stopped at `--inference-timeout-ms`".into()),
        };
        tracing::warn!(bundle = %self.bundle.digest(), ?role, "the model failed: {problem}");
        Err(why)
    }

    fn is_inline(&self) -> bool {
        self.is_inline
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
        let priority = self.settings.loading(priority);
        let mut hands = probes.chunks(probes.len() / self.runtimes.len() + 1).cycle();
        for runtime in self.runtimes.iter().chain([&self.spare]) {
            let mut fresh =
                priority.run(|| Runtime::load_on(&self.bundle, self.settings.device))?;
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
        probe.check(bundle, tolerance, || runtime.run(probe.role, &probe.input)).context(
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
