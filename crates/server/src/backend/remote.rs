//! One bundle in the backend, and the thread that keeps checking that it is still that bundle.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, anyhow, ensure};
use tailcut_bundle::{Bundle, MODEL_FILE, PARITY_FILE};
use tailcut_core::protocol::DropReason;
use tailcut_core::{Code, Output, Role};
use ureq::http::StatusCode;

use super::Backend;
use super::answer::{Malformed, Wanted};
use super::client::{Crossed, Name, Status, Unreachable};
use super::tensors::{self, Encoding};
use crate::probes::{self, Probe, Wrong};

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A backend that answers wrongly again this soon after it was let back in stays out.
const PROBATION: Duration = Duration::from_secs(3600);
/// With a slower model, a NaN is reported before the backend is checked, or parity would win the race.
const QUICK_PROBE: Duration = Duration::from_millis(5);
/// How often a quicker one is asked again before an input is blamed.
const RERUNS: usize = 3;

/// Dropping it ends the checks, and unloads the models if we uploaded them.
pub struct Remote {
    models: Arc<Models>,
    check_now: SyncSender<()>,
}

impl Remote {
    pub(super) fn watch(models: Models, changed: impl Fn() + Send + 'static) -> Result<Self> {
        let (models, (check_now, asked)) = (Arc::new(models), mpsc::sync_channel(1));
        let watched = models.clone();
        thread::Builder::new().name("probes".into()).spawn(move || {
            watched.keep_checking(&asked, changed);
            watched.unload();
        })?;
        Ok(Self { models, check_now })
    }

    /// Why it is out of service, if it is.
    pub fn trouble(&self) -> Option<String> {
        self.models.trouble()
    }

    pub fn run(&self, role: Role, input: &[u8]) -> Result<Output, DropReason> {
        // A backend may fail at times on anything, and then the input is not to blame.
        let may_be_sure = self.models.is_quick() && !self.models.is_unsteady.load(SeqCst);
        let mut result = self.attempt(role, input);
        for _ in 0..if may_be_sure { RERUNS } else { 0 } {
            if result != Err(DropReason::Failed) {
                return result;
            }
            result = self.attempt(role, input);
            self.models.is_unsteady.fetch_or(result.is_ok(), SeqCst);
        }
        match result {
            Err(DropReason::Failed) if !may_be_sure => Err(DropReason::FailedOnce),
            result => result,
        }
    }

    fn attempt(&self, role: Role, input: &[u8]) -> Result<Output, DropReason> {
        let models = &*self.models;
        let in_service = || if models.trouble().is_none() { Ok(()) } else { Err(OutOfService) };
        let error = match models.run(role, input, || Ok(in_service()?)) {
            Ok(output) => return in_service().map(|()| output).or(Err(DropReason::NotServing)),
            Err(error) if error.is::<OutOfService>() => return Err(DropReason::NotServing),
            Err(error) => error,
        };
        let why = models.blame(role, &error);
        tracing::warn!(bundle = %models.bundle.digest(), ?role, "the backend failed: {error:#}");
        let _ = self.check_now.try_send(());
        Err(why)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the backend is out of service")]
struct OutOfService;

#[derive(Debug, thiserror::Error)]
#[error("its output is NaN or infinite")]
struct Implausible;

pub(super) struct Models {
    backend: Arc<Backend>,
    bundle: Arc<Bundle>,
    /// The model, and then the parity model if there is one.
    models: Vec<Model>,
    rounds: Vec<Vec<Probe>>,
    binary: AtomicBool,
    fastest_probe_us: AtomicU64,
    /// Why it is out of service.
    trouble: Mutex<Option<String>>,
    last_wrong: Mutex<Option<Instant>>,
    /// It has failed on an input and then run it.
    is_unsteady: AtomicBool,
}

struct Model {
    name: Name,
    file: &'static str,
    /// Held for each request, if a batch could mix its rows: so the backend never has two to batch.
    alone: Option<Mutex<()>>,
}

impl Models {
    pub fn new(backend: Arc<Backend>, bundle: Arc<Bundle>) -> Result<Self> {
        let model = |(role, file)| {
            let name = backend.name(&bundle, role);
            let mixes_rows = bundle.graph(role).mixes_rows.as_ref();
            let alone = mixes_rows.filter(|_| !backend.args.backend_never_batches).map(|why| {
                tracing::warn!(
                    "`{name}` gets one request at a time, as a batch's rows could affect each other: \
                     {why}; turn the backend's batching off and pass `--backend-never-batches`"
                );
                Mutex::new(())
            });
            Model { name, file, alone }
        };
        Ok(Self {
            models: bundle.roles().zip([MODEL_FILE, PARITY_FILE]).map(model).collect(),
            rounds: probes::rounds(&bundle)?,
            binary: false.into(),
            fastest_probe_us: u64::MAX.into(),
            trouble: Mutex::new(Some("it has not been checked yet".into())),
            last_wrong: Mutex::new(None),
            is_unsteady: false.into(),
            backend,
            bundle,
        })
    }

    fn trouble(&self) -> Option<String> {
        self.backend.barred.get().cloned().or_else(|| self.trouble.lock().unwrap().clone())
    }

    fn withdraw(&self, error: &Error) {
        self.trouble.lock().unwrap().get_or_insert_with(|| format!("{error:#}"));
    }

    /// Puts the bundle in service, if the backend passes every probe. That also warms it up.
    pub fn admit(&self) -> Result<()> {
        let Backend { client, upload, barred, .. } = &*self.backend;
        ensure!(barred.get().is_none(), OutOfService);
        let encoding = client.encoding().context("cannot read the backend's metadata")?;
        self.binary.store(encoding == Encoding::Binary, SeqCst);
        if let Some(config) = upload {
            for Model { name, file, .. } in
                self.models.iter().filter(|it| !client.is_ready(&it.name))
            {
                client.upload(name, config, &self.bundle.read_verified(file)?).with_context(|| {
                    format!("cannot upload `{name}`; does Triton have `--model-control-mode=explicit`?")
                })?;
            }
        }
        self.rounds.iter().try_for_each(|round| self.check(round))?;
        // And again as under load, since only then can a backend mix requests up.
        for rounds in self.rounds.chunks(self.backend.lanes.into()) {
            thread::scope(|scope| {
                let checks: Vec<_> =
                    rounds.iter().map(|it| scope.spawn(|| self.check(it))).collect();
                checks.into_iter().try_for_each(|check| check.join().expect("a probe panicked"))
            })
            .inspect_err(|error| self.bar_if_wrong(error))?;
        }
        *self.trouble.lock().unwrap() = None;
        Ok(())
    }

    fn keep_checking(&self, asked: &Receiver<()>, changed: impl Fn()) {
        let mut reported = None;
        for round in self.rounds.iter().cycle() {
            if asked.recv_timeout(CHECK_EVERY) == Err(RecvTimeoutError::Disconnected) {
                return;
            }
            if self.trouble().is_none() {
                let _ = self.check_in_service(round);
            } else if reported.is_some() {
                let _ = self.admit();
            }
            let trouble = self.trouble();
            if trouble != reported {
                match &trouble {
                    Some(why) => tracing::error!("the backend is out of service: {why}"),
                    None => tracing::info!("the backend serves `{}` again", self.models[0].name),
                }
                reported = trouble;
                changed();
            }
        }
    }

    /// Swapped weights are wrong until someone puts them back. Anything else that is wrong would
    /// soon pass its probes, and be wrong again.
    fn check_in_service(&self, probes: &[Probe]) -> Result<()> {
        let Err(error) = self.check(probes) else { return Ok(()) };
        let was_in_service = self.trouble().is_none();
        self.withdraw(&error);
        if error.is::<Wrong>() && was_in_service {
            let last = self.last_wrong.lock().unwrap().replace(Instant::now());
            if last.is_some_and(|at| at.elapsed() < PROBATION) || self.check(probes).is_ok() {
                self.bar_if_wrong(&error);
            }
        }
        Err(error)
    }

    fn bar_if_wrong(&self, error: &Error) {
        if let Some(wrong) = error.downcast_ref::<Wrong>() {
            self.backend.bar(&anyhow!("it is right at times and wrong at others: {wrong}"));
        }
    }

    fn is_quick(&self) -> bool {
        u128::from(self.fastest_probe_us.load(SeqCst)) <= QUICK_PROBE.as_micros()
    }

    /// Whether a job's failure was its input's doing, or the backend's.
    fn blame(&self, role: Role, error: &Error) -> DropReason {
        if let Some(unreachable) = error.downcast_ref::<Unreachable>() {
            // Whatever answers at that address next may be another process, with other models.
            self.withdraw(error);
            return if unreachable.was_sent() { DropReason::Lost } else { DropReason::NotServing };
        }
        let mut probes = self.rounds.iter().flatten();
        let probe = probes.find(|probe| probe.role.is_parity() == role.is_parity());
        let status = error.downcast_ref().map(Status::code);
        if error.is::<Crossed>() || error.is::<Malformed>() {
            self.withdraw(error);
            DropReason::NotServing
        } else if status == Some(StatusCode::TOO_MANY_REQUESTS) {
            DropReason::Busy
        } else if !self.is_quick() && error.is::<Implausible>() {
            DropReason::Failed
        } else if probe.is_some_and(|it| self.check_in_service(std::slice::from_ref(it)).is_err()) {
            // A gateway says 503 too, when the input has killed the worker behind it.
            DropReason::Lost
        } else if status == Some(StatusCode::SERVICE_UNAVAILABLE) {
            DropReason::Busy
        } else {
            DropReason::Failed
        }
    }

    fn check(&self, round: &[Probe]) -> Result<()> {
        let tolerance = self.backend.args.backend_tolerance;
        round.iter().try_for_each(|probe| {
            let start = Instant::now();
            let output = self.run(probe.role, &probe.input, || Ok(()));
            if output.is_ok() && probe.role == Role::Model {
                self.fastest_probe_us.fetch_min(start.elapsed().as_micros() as u64, SeqCst);
            }
            output.and_then(|output| Ok(probe.check(&self.bundle, &output, tolerance)?)).with_context(|| {
                let (name, version) =
                    (&self.model(probe.role).name, &self.bundle.manifest().version);
                format!(
                    "the backend's `{name}` does not answer as version {version} does (load that \
                     bundle's file under this name, or see `--backend-upload`)"
                )
            })
        })
    }

    /// `may_start` has the last word, once it is this request's turn.
    fn run(&self, role: Role, input: &[u8], may_start: impl Fn() -> Result<()>) -> Result<Output> {
        let Model { name, alone, .. } = self.model(role);
        let _turn = alone.as_ref().map(|alone| alone.lock().unwrap());
        may_start()?;
        let encoding = if self.binary.load(SeqCst) { Encoding::Binary } else { Encoding::Json };
        let spec = &self.bundle.manifest().input;
        let input = if role.is_parity() { input.into() } else { spec.tensor(input) };
        let inputs = tensors::of_job(&self.bundle, role, &input)?;
        let output =
            self.backend.client.infer(name, &inputs, &Wanted::by(&self.bundle, role), encoding);
        let output = output.inspect_err(|error| {
            if error.is::<Crossed>() {
                self.backend.bar(error);
            }
        })?;
        let (found, expected) = (output.len(), self.bundle.output_values(role));
        ensure!(
            found == expected,
            Malformed(format!("it gave {found} scores, and the bundle's file gives {expected}"))
        );
        ensure!(
            role.is_parity() || self.bundle.others(&output).is_some(),
            Malformed("an output does not fill its shape".into())
        );
        ensure!(self.bundle.is_plausible(role, &output), Implausible);
        Ok(output)
    }

    fn model(&self, role: Role) -> &Model {
        &self.models[usize::from(role.is_parity())]
    }

    fn unload(&self) {
        for Model { name, .. } in self.models.iter().filter(|_| self.backend.upload.is_some()) {
            if let Err(error) = self.backend.client.unload(name) {
                tracing::warn!("cannot unload `{name}` from the backend: {error:#}");
            }
        }
    }
}
