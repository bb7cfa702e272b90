//! A bundle on our own ONNX Runtime, in worker processes.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result};
use rand::seq::IndexedRandom;
use rustix::thread::sched_getcpu;
use tailcut_bundle::Bundle;
use tailcut_bundle::memory::{NoMemory, Reserve};
use tailcut_core::{Output, Role};
use tailcut_runtime::Provider;

use crate::engine::{Engine, Mishap};
use crate::known_photos;
use crate::priority::Priority;
use crate::probes::{self, Probe, Wrong};
use crate::process::{
    Failure, Footprint, Lease, Limits, Pool, Prober, Reply, Runner, Wake, exit_to_restart,
};
use crate::settings::Settings;
use crate::tolerance::Tolerance;

/// A check gives way to other programs for this long.
const YIELD: Duration = Duration::from_secs(1);
/// To our own jobs it gives way for longer, so it slows them only in a lasting overload.
const YIELD_TO_JOBS: Duration = Duration::from_secs(6);
/// A run of so quick a model does not much delay whatever shares its core.
const QUICK: Duration = Duration::from_millis(1);
/// A quicker job would gain little more from another lane than it takes to start a thread.
const WORTH_SHARING: Duration = Duration::from_millis(2);
/// With no jobs, checks are this many runs of each copy apart. That is about 0.2% of a core.
const REST_IN_RUNS: u32 = 1500;
/// A run that has ended before has every reason to end again, so it has this many times a load's limit.
const PATIENCE_WITH_PROBES: u32 = 20;

pub struct Embedded {
    bundle: Arc<Bundle>,
    settings: Arc<Settings>,
    pool: Mutex<Arc<Pool>>,
    /// It has a worker of its own, so that no job waits for a probe.
    checker: Mutex<Runner>,
    wake: Wake,
    prober: Prober,
    probes: Vec<Probe>,
    takes_samples: bool,
    wants_sample: AtomicBool,
    has_had_jobs_since_check: AtomicBool,
    /// Of the slowest kind of job.
    cost: Duration,
    can_share: [bool; 2],
    footprint: Footprint,
    _reserve: Reserve,
    reloads: AtomicU64,
}

impl Embedded {
    /// `known` has the CPU's outputs, if it is to run on something else.
    pub fn load(
        bundle: &Arc<Bundle>,
        settings: Arc<Settings>,
        known: &[Probe],
        priority: Priority,
        wake: Wake,
    ) -> Result<Self> {
        let device = settings.device;
        let mut runner = Runner::load(bundle, device, &settings, priority)?;
        // A reconstruction is approximate anyway, so the parity model may round as it likes.
        let known = Vec::from_iter(known.iter().filter(|probe| probe.role == Role::Model));
        check(bundle, &mut runner, settings.tolerance(), &known).context(
            "the execution provider does not answer as the CPU does (see `--tolerance`)",
        )?;
        let mut probes = probes::record(bundle, &mut runner, &settings)?;
        let (cost, footprint) = (runner.cost(bundle.roles()), runner.footprint());
        let can_share = runner.can_share().map(|it| it && cost >= WORTH_SHARING);
        tracing::debug!(bundle = %bundle.dir().display(), ?cost, "loaded");

        // A seal cannot show that a copy was damaged while it loaded. Another copy can, or known answers.
        let forks = runner.source.forks();
        let is_proven = forks && bundle.own_answers().is_some();
        if forks && !is_proven {
            let priority = runner.priority;
            // So that the two are never in memory together.
            drop(runner);
            runner = Runner::load(bundle, device, &settings, priority)?;
        }
        // Other devices have a reference for their queries.
        let takes_samples =
            device.execution_provider == Provider::Cpu && probes::is_repeatable(bundle, &probes);
        if takes_samples && !bundle.graph(Role::Model).may_hang {
            probes.extend(known_photos::probe(bundle, &mut runner));
        }
        let prober = prober(bundle, settings.drift_on(device), &probes);
        let embedded = Self {
            bundle: bundle.clone(),
            pool: start_pool(&mut runner, &settings, (cost, footprint), &wake, &prober)?.into(),
            _reserve: footprint.reserve_for(settings.workers() + 1)?,
            footprint,
            settings,
            checker: runner.into(),
            wake,
            prober,
            probes,
            takes_samples,
            wants_sample: true.into(),
            has_had_jobs_since_check: false.into(),
            cost,
            can_share,
            reloads: 0.into(),
        };
        if !is_proven {
            let first =
                |is_parity| embedded.probes.iter().find(|it| it.role.is_parity() == is_parity);
            let one_of_each = Vec::from_iter([false, true].into_iter().filter_map(first));
            embedded.check_copies(&mut embedded.checker.lock().unwrap(), &one_of_each)?;
        }
        Ok(embedded)
    }

    /// Whether such a job can use several lanes.
    pub fn can_share(&self, role: Role) -> bool {
        self.can_share[usize::from(role.is_parity())]
    }

    /// The cores that probes are taking.
    pub fn in_probes(&self) -> usize {
        self.pool.lock().unwrap().in_probes()
    }

    /// Hands a job to a worker, unless none is free yet. A quick job that `is_alone` runs on the
    /// caller's core, since to wake another would take a good part of its time (journal 1801).
    pub fn start(
        &self,
        role: Role,
        input: &[u8],
        yields: bool,
        is_alone: bool,
    ) -> Result<Option<Lease>, Mishap> {
        self.has_had_jobs_since_check.store(true, Relaxed);
        let pool = self.pool();
        pool.check().map_err(Mishap::Wrong)?;
        let core = (is_alone && self.cost < QUICK && pool.source.forks()).then(sched_getcpu);
        pool.start_job(role, input, yields, core).map_err(|failure| self.mishap(role, failure))
    }

    /// It may wait for another run, if the reply lists changes.
    pub fn finish(
        &self,
        mut lease: Lease,
        (role, input): (Role, &[u8]),
        reply: Result<Reply, Failure>,
    ) -> Result<Output, Mishap> {
        let (pool, mishap) = (lease.pool.clone(), |failure| self.mishap(role, failure));
        let reply = reply.map_err(mishap)?;
        let took = reply.took + reply.saved;
        let output =
            pool.source.accept(&mut lease, (role, input), reply, pool.limits()).map_err(mishap)?;
        // A smaller job's time says nothing of a larger one's.
        pool.learn(took.max(self.cost));
        if role == Role::Model && self.takes_samples {
            let (samples, query) =
                (&mut *pool.samples.lock().unwrap(), || Probe::of_query(input, &output));
            samples.offer_to_workers(query, took, Instant::now());
            // No client may choose how long a check takes.
            let is_quick = !self.bundle.graph(role).may_hang || took < 4 * self.cost;
            if is_quick && self.wants_sample.swap(false, Relaxed) {
                samples.add_for_checks(query());
            }
        }
        Ok(output)
    }

    fn mishap(&self, role: Role, failure: Failure) -> Mishap {
        if let Failure::Damaged(damaged, _) = failure {
            return Mishap::Wrong(damaged.into());
        }
        if !matches!(failure, Failure::Undecodable) {
            tracing::warn!(bundle = %self.bundle.digest(), ?role, "the model failed: {failure}");
        }
        Mishap::Dropped(failure.drop_reason())
    }

    fn pool(&self) -> Arc<Pool> {
        self.pool.lock().unwrap().clone()
    }

    fn copies(&self) -> u32 {
        if self.pool().source.forks() { 1 } else { self.settings.workers() as u32 }
    }

    fn load_again(&self, probes: &[&Probe], priority: Priority) -> Result<()> {
        let Self { bundle, settings, .. } = self;
        let load = |bundle: &Arc<Bundle>| Runner::load(bundle, settings.device, settings, priority);
        let mut fresh = match load(bundle) {
            // If the files that we hold are damaged, the cache gets new ones.
            Err(error) if !error.is::<NoMemory>() => {
                bundle.held_open().ok().and_then(|it| load(&it.into()).ok()).ok_or(error)?
            }
            loaded => loaded?,
        };
        let pool = start_pool(
            &mut fresh,
            settings,
            (self.cost, self.footprint),
            &self.wake,
            &self.prober,
        )?;
        for _ in 0..self.copies() {
            check(bundle, &mut fresh, settings.drift_on(settings.device), probes)?;
            pool.exchange_with(&mut fresh)?;
        }
        // The old one is let go of outside the lock, which the serving loop takes.
        let _old = std::mem::replace(&mut *self.pool.lock().unwrap(), pool);
        *self.checker.lock().unwrap() = fresh;
        self.reloads.fetch_add(1, Relaxed);
        (self.wake)();
        Ok(())
    }

    /// A copy is checked just before its turn in service, so one that is wrong never has another.
    fn check_copies(&self, checker: &mut Runner, probes: &[&Probe]) -> Result<()> {
        checker.source.check()?;
        self.pool().check()?;
        (0..self.copies()).try_for_each(|_| {
            check(&self.bundle, checker, self.settings.drift_on(self.settings.device), probes)?;
            self.pool().exchange_with(checker)
        })
    }
}

impl Engine for Embedded {
    fn run(&self, role: Role, input: &[u8]) -> Result<Output, Mishap> {
        let checker = &mut *self.checker.lock().unwrap();
        checker.priority = Priority::normal();
        checker.run(role, input).map_err(|failure| self.mishap(role, failure))
    }

    fn loads(&self) -> u64 {
        self.reloads.load(Relaxed)
    }

    fn probes(&self) -> &[Probe] {
        &self.probes
    }

    /// No answer can be wrong while no job runs.
    fn is_at_rest(&self, since_check: Duration) -> bool {
        !self.has_had_jobs_since_check.load(Relaxed)
            && since_check < self.cost * REST_IN_RUNS * self.copies()
            && self.pool().source.check().is_ok()
            && self.pool().check().is_ok()
    }

    fn check(&self, probes: &[&Probe]) -> Result<()> {
        let has_jobs = self.has_had_jobs_since_check.swap(false, Relaxed);
        let sample = self.pool().samples.lock().unwrap().for_check();
        let checker = &mut *self.checker.lock().unwrap();
        checker.priority = match checker.source.forks() && self.cost >= QUICK {
            true => Priority::low_for(if has_jobs { YIELD_TO_JOBS } else { YIELD }),
            false => Priority::normal(),
        };
        let with_sample = Vec::from_iter(probes.iter().copied().chain(sample.as_deref()));
        match self.check_copies(checker, &with_sample) {
            // A query that fitted once may never fit again, and says nothing against the model.
            Err(error) if error.is::<NoMemory>() && sample.is_some() => {
                self.pool().samples.lock().unwrap().forget_for_checks();
                self.check_copies(checker, probes)?
            }
            checked => checked?,
        }
        self.pool().samples.lock().unwrap().pass_check();
        self.wants_sample.store(true, Relaxed);
        Ok(())
    }

    /// Only a model that is in service reloads at low priority. Any other can do without its old copy.
    fn reload(&self, probes: &[&Probe], priority: Priority) -> Result<()> {
        match self.load_again(probes, priority) {
            Err(error) if error.is::<NoMemory>() && !priority.is_low() => {
                self.pool().close(&mut self.checker.lock().unwrap());
                self.load_again(probes, priority)
            }
            result => result,
        }
    }

    fn give_up(&self, why: &Error) {
        // The model is out of service, and the alert goes by a count that ends with us.
        tailcut_observe::metrics::wait_for_scrape();
        exit_to_restart(&format!("its model is wrong, and a reload did not mend it: {why:#}"));
    }
}

/// The runner stays on as its checker.
fn start_pool(
    runner: &mut Runner,
    settings: &Settings,
    (cost, footprint): (Duration, Footprint),
    wake: &Wake,
    prober: &Prober,
) -> Result<Arc<Pool>> {
    runner.limits = Limits::for_runs_of(cost, settings.loading_limit() * PATIENCE_WITH_PROBES);
    let limits = Limits {
        usual_bytes: footprint.usual_bytes(),
        ..Limits::for_runs_of(cost, settings.timeout())
    };
    let (source, lanes) = (runner.source.clone(), settings.workers());
    Pool::start(source, lanes, limits, runner.priority, wake.clone(), prober.clone())
}

/// For the workers that serve. One has only a job's time for it, so to overrun is not to be wrong.
/// They repeat a query too, since a check may wait for idle time for longer than a term (journal 7100).
/// It comes first, so that however slow it is, the probe is no older for it.
fn prober(bundle: &Arc<Bundle>, tolerance: Tolerance, probes: &[Probe]) -> Prober {
    let bundle = bundle.clone();
    let probes = Vec::from_iter(probes.iter().filter(|it| it.role == Role::Model).cloned());
    Arc::new(move |runner, samples| {
        let mut put = |probe: &Probe, when_too_much: &dyn Fn()| {
            probe.check(&bundle, tolerance, || match runner.run(probe.role, &probe.input) {
                Err(Failure::Failed(how)) => Err(Wrong { how, is_steady: true }.into()),
                Err(failure) if failure.may_be_the_inputs() => {
                    when_too_much();
                    Err(failure.into_error())
                }
                result => result.map_err(Failure::into_error),
            })
        };
        let query = samples.lock().unwrap().for_worker();
        query.iter().try_for_each(|it| put(it, &|| samples.lock().unwrap().forget(it)))?;
        probes.choose(&mut rand::rng()).map_or(Ok(()), |it| put(it, &|| ()))
    })
}

/// A model ran all of its probes when it was loaded, so to fail on one is to be wrong too.
fn check(
    bundle: &Bundle,
    runner: &mut Runner,
    tolerance: Tolerance,
    probes: &[&Probe],
) -> Result<()> {
    probes.iter().try_for_each(|probe @ Probe { role, input, .. }| {
        probe.check(bundle, tolerance, || {
            match runner.run_probe(*role, input) {
                // If the output is off, that tells more than the seal does.
                Ok(output) | Err(Failure::Damaged(_, Some(output))) => Ok(output),
                Err(
                    failure @ (Failure::Failed(_)
                    | Failure::Undecodable
                    | Failure::Crashed
                    | Failure::Endless(_)),
                ) => Err(Wrong { how: failure.to_string(), is_steady: true }.into()),
                Err(failure) => Err(failure.into_error()),
            }
        })
    })?;
    runner.source.check()
}
