//! A bundle on this process's own ONNX Runtime.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::RecvTimeoutError::Timeout;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result};
use tailcut_bundle::Bundle;
use tailcut_core::protocol::DropReason;
use tailcut_core::{Code, Output, Role};
use tailcut_runtime::{Damaged, Device, Provider, Runtime};

use crate::cancellation::Cancellation;
use crate::code;
use crate::engine::{Engine, Mishap};
use crate::idle_time::IdleThread;
use crate::priority::Priority;
use crate::probes::{self, Probe, Wrong};
use crate::readers;
use crate::settings::Settings;
use crate::tolerance::Tolerance;
use crate::watchdog::{self, Hung, Watchdog};

/// However short the timeout, an inference has this many times what it took at first.
pub const LEAST_TIMEOUT_IN_RUNS: u32 = 20;
/// A check gives way to other programs for this long.
const YIELD: Duration = Duration::from_secs(1);
/// To our own jobs it gives way this many times more, so it slows them only in a lasting overload.
const YIELDS_TO_JOBS: usize = 5;
/// A check of so quick a model delays no job much. It holds the session's locks for much of its time,
/// so if it starved in idle time, every lane would wait with it.
const TOO_QUICK_TO_YIELD: Duration = Duration::from_millis(1);
/// With no jobs, checks are this many runs of each copy apart. That is about 0.2% of a core.
const REST_IN_RUNS: u32 = 1500;

impl Settings {
    /// How far an output may be from an earlier one.
    pub(crate) fn drift_on(&self, device: Device) -> Tolerance {
        if device == Device::ONE_CORE { Tolerance::None } else { self.tolerance() }
    }

    /// Other devices keep threads of their own, which would inherit a low priority.
    fn loading(&self, priority: Priority) -> Priority {
        if self.device == Device::ONE_CORE { priority } else { Priority::normal() }
    }
}

pub struct Embedded {
    bundle: Arc<Bundle>,
    settings: Arc<Settings>,
    /// One for each thread that may run the model. They share a copy of it if they can.
    runtimes: Vec<Mutex<Runtime>>,
    /// The one that is being checked, so that no job waits for a probe. Each has its turn.
    spare: Mutex<Runtime>,
    idle_thread: IdleThread,
    probes: Vec<Probe>,
    /// Probes miss most of a model, and a seal has only its weights. So checks repeat a recent
    /// query too: the older of these two, which was answered before the last check.
    samples: Mutex<VecDeque<Arc<Probe>>>,
    takes_samples: bool,
    wants_sample: AtomicBool,
    /// How many have begun, and how many had as the last check did.
    jobs: AtomicU64,
    jobs_at_check: AtomicU64,
    watchdog: Watchdog,
    /// Of the slowest kind of job.
    cost: Duration,
    /// Between checks, while there are no jobs.
    rest: Duration,
    is_inline: bool,
    reloads: AtomicU64,
}

impl Embedded {
    /// `known` has the CPU's outputs, if it is to run on something else.
    pub fn load(
        bundle: &Arc<Bundle>,
        settings: Arc<Settings>,
        known: &[Probe],
        priority: Priority,
    ) -> Result<Self> {
        let (priority, limit) = (settings.loading(priority), settings.loading_limit());
        let device = settings.device;
        let load = || priority.run_or_hurry(|| Runtime::load_on(bundle, device, limit));
        let mut first = load()?;
        code::verify();
        let is_cpu = settings.device.execution_provider == Provider::Cpu;
        // A reconstruction is approximate anyway, so the parity model may round as it likes.
        for probe in known.iter().filter(|probe| probe.role == Role::Model) {
            probe
                .check(bundle, settings.tolerance(), || first.run(probe.role, &probe.input))
                .context(
                    "the execution provider does not answer as the CPU does (see `--tolerance`)",
                )?;
        }
        let probes = probes::record(bundle, &mut first, &settings, priority)?;
        let mut sizes = Vec::from_iter(bundle.roles().skip(1).zip(bundle.sizes()));
        sizes.sort_by(|a, b| a.1.time.total_cmp(&b.1.time));
        let [quickest, slowest] = [sizes.first(), sizes.last()].map(|size| size.map(|it| it.0));
        let model_cost = cost(&mut first, bundle, Role::Model, limit, priority)?;
        let parity_cost = slowest.map(|role| cost(&mut first, bundle, role, limit, priority));
        let cost = model_cost.max(parity_cost.transpose()?.unwrap_or_default());
        // A hang on the loop would stop our heartbeats too, and pass for a freeze.
        let may_hang = !is_cpu || bundle.roles().any(|role| bundle.graph(role).may_hang);
        let is_inline = cost < Duration::from_micros(settings.inline_below_us) && !may_hang;
        tracing::debug!(bundle = %bundle.dir().display(), ?cost, is_inline, may_hang, "loaded");
        if is_cpu {
            let roles = Vec::from_iter([Role::Model].into_iter().chain(quickest));
            code::learn_used_pages(bundle, &roles, &mut first, limit, priority);
        }

        let threads = if is_inline { 1 } else { settings.workers() };
        let (is_shared, class) = (first.share().is_some(), device.numeric_class()?);
        let copies = if is_shared { 1 } else { threads };
        // A seal cannot show that a copy was damaged while it loaded. Another copy can, or exact answers.
        let needs_second_copy =
            is_shared && !bundle.answers().is_some_and(|it| it.are_exact_for(&class));
        if needs_second_copy {
            // So that the two are never in memory together.
            drop(first);
            first = load()?;
        }
        let runtimes = (0..threads).map(|_| first.share().map_or_else(load, Ok).map(Mutex::new));
        let (runtimes, spare) = (runtimes.collect::<Result<_>>()?, Mutex::new(first));
        let watchdog =
            Watchdog::start(threads, settings.timeout().max(cost * LEAST_TIMEOUT_IN_RUNS))?;
        // Other devices have a reference for their queries.
        let takes_samples = is_cpu && probes::is_repeatable(bundle, &probes);
        let embedded = Self {
            bundle: Arc::clone(bundle),
            settings,
            runtimes,
            spare,
            idle_thread: IdleThread::default(),
            probes,
            samples: Mutex::default(),
            takes_samples,
            wants_sample: takes_samples.into(),
            jobs: 0.into(),
            jobs_at_check: 0.into(),
            watchdog,
            cost,
            rest: cost * REST_IN_RUNS * copies as u32,
            is_inline,
            reloads: 0.into(),
        };
        let one_of_each = Vec::from_iter([false, true].iter().filter_map(|is_parity| {
            embedded.probes.iter().find(|probe| probe.role.is_parity() == *is_parity)
        }));
        for mut copy in embedded.runtimes.iter().map(|it| it.lock().unwrap()) {
            if !copy.shares_with(&embedded.spare.lock().unwrap()) {
                embedded.check_copy(&mut copy, &one_of_each, priority)?;
            }
        }
        if needs_second_copy {
            embedded.check_copy(&mut embedded.spare.lock().unwrap(), &one_of_each, priority)?;
        }
        code::shorten_readings();
        readers::start();
        Ok(embedded)
    }

    fn check_copy(
        &self,
        runtime: &mut Runtime,
        probes: &[&Probe],
        priority: Priority,
    ) -> Result<()> {
        let (tolerance, limit) = (self.settings.drift_on(runtime.device()), self.limit());
        let checked = priority.run_or_hurry(|| {
            probes.iter().try_for_each(|probe @ Probe { role, input, .. }| {
                probe.check(&self.bundle, tolerance, || runtime.run_within(limit, *role, input))?;
                Ok(runtime.verify(*role, input, None)?)
            })
        });
        checked.map_err(as_fault)
    }

    /// Runs the probes in the time that queries leave, and returns those that have not passed by the
    /// time that a check must stop giving way.
    fn check_in_idle_time<'a>(
        &self,
        mut share: Runtime,
        probes: &'a [&'a Probe],
    ) -> Result<&'a [&'a Probe]> {
        let (bundle, tolerance) = (self.bundle.clone(), self.settings.drift_on(share.device()));
        let (copies, interrupter) =
            (Vec::from_iter(probes.iter().copied().cloned()), share.interrupter());
        let (report, results) = mpsc::channel();
        self.idle_thread.start(move || {
            for probe @ Probe { role, input, .. } in &copies {
                let result = probe.check(&bundle, tolerance, || share.run(*role, input));
                let is_settled = result.is_err() || share.reading(*role).finds_no_change();
                if !is_settled || report.send(result).is_err() {
                    return;
                }
            }
        });
        let mut yields = 0..YIELDS_TO_JOBS;
        let next = || loop {
            let jobs = self.jobs.load(Relaxed);
            match results.recv_timeout(YIELD) {
                Err(Timeout) if self.jobs.load(Relaxed) > jobs && yields.next().is_some() => {}
                result => return result.ok(),
            }
        };
        let passed = std::iter::from_fn(next).collect::<Result<Vec<()>>>();
        interrupter.interrupt();
        Ok(&probes[passed.map_err(as_fault)?.len()..])
    }

    fn offer_sample(&self, role: Role, input: &[u8], output: &Output, began: Instant) {
        // No client may choose how long a check takes.
        let is_quick = || !self.bundle.graph(role).may_hang || began.elapsed() < 4 * self.cost;
        if role == Role::Model && is_quick() && self.wants_sample.swap(false, Relaxed) {
            self.samples.lock().unwrap().push_back(Probe::of_query(input, output).into());
        }
    }

    /// For a run that has ended before, and so has every reason to end again.
    fn limit(&self) -> Duration {
        self.settings.loading_limit() * LEAST_TIMEOUT_IN_RUNS
    }
}

impl Engine for Embedded {
    fn run(
        &self,
        thread: usize,
        role: Role,
        input: &[u8],
        cancellation: &Cancellation,
    ) -> Result<Output, Mishap> {
        let mut runtime = self.runtimes[thread].lock().unwrap();
        self.jobs.fetch_add(1, Relaxed);
        let began = Instant::now();
        let ran = self.watchdog.over(thread, &mut runtime, |it| {
            // Only a loop that reaches its limit shows an input to be harmful.
            match self.bundle.graph(role).is_opaque {
                true => Some(it.run(role, input)),
                false => cancellation.over(it.interrupter(), || it.run(role, input)),
            }
        });
        let Some(ran) = ran.transpose() else {
            runtime
                .verify_later(role, input, watchdog::stuck)
                .map_err(|it| Mishap::Wrong(it.into()))?;
            return Err(Mishap::Dropped(DropReason::Cancelled));
        };
        // After the run, since only that shows that they were whole all through it. The serving
        // loop reads the code once for all the outputs that it has made.
        let reading = Arc::new(runtime.reading(role));
        if !self.is_inline {
            readers::ask_for_help(&reading);
            code::verify();
        }
        runtime
            .verify_by(&reading, role, input, Some(watchdog::stuck))
            .map_err(|it| Mishap::Wrong(it.into()))?;
        let (why, problem) = match ran {
            // A frontend would take any other for a broken server, so one odd query could cut off many.
            Ok(Ok(output)) if self.bundle.is_plausible(role, &output) => {
                self.offer_sample(role, input, &output, began);
                return Ok(output);
            }
            Ok(Ok(_)) => (DropReason::Failed, "its output is NaN or infinite".into()),
            Ok(Err(error)) => (DropReason::Failed, error.to_string()),
            Err(Hung) => (DropReason::Lost, "it was stopped at `--inference-timeout-ms`".into()),
        };
        tracing::warn!(bundle = %self.bundle.digest(), ?role, "the model failed: {problem}");
        Err(Mishap::Dropped(why))
    }

    fn is_inline(&self) -> bool {
        self.is_inline
    }

    fn loads(&self) -> u64 {
        self.reloads.load(Relaxed)
    }

    fn probes(&self) -> &[Probe] {
        &self.probes
    }

    /// No answer can be wrong while no job runs.
    fn is_at_rest(&self, since_check: Duration) -> bool {
        self.jobs.load(Relaxed) == self.jobs_at_check.load(Relaxed) && since_check < self.rest
    }

    /// A copy is checked just before its turn in service, so one that is wrong never has another.
    fn check(&self, probes: &[&Probe]) -> Result<()> {
        self.jobs_at_check.store(self.jobs.load(Relaxed), Relaxed);
        let sample = self.samples.lock().unwrap().front().cloned();
        let probes = &Vec::from_iter(probes.iter().copied().chain(sample.as_deref()));
        let step = self.cost * probes.len() as u32;
        let priority = Priority::low_within(YIELD, step);
        let spare = &mut *self.spare.lock().unwrap();
        let mut is_checked = false;
        for runtime in &self.runtimes {
            if !is_checked {
                let (probes, priority) = match spare.share() {
                    Some(_) if self.cost < TOO_QUICK_TO_YIELD => (&probes[..], Priority::normal()),
                    Some(share) => (self.check_in_idle_time(share, probes)?, Priority::normal()),
                    None => (&probes[..], priority),
                };
                self.check_copy(spare, probes, priority)?;
            }
            let runtime = &mut *runtime.lock().unwrap();
            is_checked = runtime.shares_with(spare);
            if !is_checked {
                std::mem::swap(spare, runtime);
            }
        }
        let mut samples = self.samples.lock().unwrap();
        *samples = samples.pop_back().into_iter().collect();
        self.wants_sample.store(self.takes_samples, Relaxed);
        Ok(())
    }

    /// One copy at a time, with the probes dealt out among them.
    fn reload(&self, probes: &[&Probe], priority: Priority) -> Result<()> {
        let priority = self.settings.loading(priority);
        let mut hands = probes.chunks(probes.len() / self.runtimes.len() + 1).cycle();
        let all = || self.runtimes.iter().chain([&self.spare]);
        for runtime in all() {
            let mut fresh = priority
                .run(|| Runtime::load_on(&self.bundle, self.settings.device, self.limit()))?;
            if let Some(shares) = all().map(|_| fresh.share()).collect::<Option<Vec<_>>>() {
                self.check_copy(&mut fresh, probes, priority)?;
                all().zip(shares).for_each(|(old, share)| *old.lock().unwrap() = share);
                break;
            }
            let hand = hands.next().unwrap_or_default();
            self.check_copy(&mut fresh, hand, priority)?;
            std::mem::swap(&mut fresh, &mut runtime.lock().unwrap());
        }
        // They may be the answers of a copy that was wrong.
        self.samples.lock().unwrap().clear();
        self.reloads.fetch_add(1, Relaxed);
        code::shorten_readings();
        Ok(())
    }

    fn give_up(&self, why: &Error) {
        watchdog::give_up(&format!("its model is wrong, and a reload did not mend it: {why:#}"));
    }
}

/// A model ran all of its probes when it was loaded, so to fail on one is to be wrong too.
fn as_fault(error: Error) -> Error {
    match error.is::<Wrong>() || error.is::<Damaged>() {
        true => error,
        false => Wrong { how: format!("{error:#}"), is_steady: true }.into(),
    }
}

pub fn cost(
    runtime: &mut Runtime,
    bundle: &Bundle,
    role: Role,
    limit: Duration,
    priority: Priority,
) -> Result<Duration> {
    let input = vec![1; bundle.input_bytes(role)];
    // For a large table or forest, the seal's reading is most of a job.
    priority.time(|| runtime.run_verified(limit, role, &input).map(drop))
}
