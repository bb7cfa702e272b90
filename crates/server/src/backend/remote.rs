//! One bundle in the backend, and the thread that keeps checking that it is still that bundle.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tailcut_bundle::{Bundle, MODEL_FILE, PARITY_FILE};
use tailcut_core::Role;

use super::Backend;
use super::client::{Name, Unreachable};
use super::probes::{self, Probe};
use super::tensors::{self, Encoding};

const CHECK_EVERY: Duration = Duration::from_secs(1);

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

    pub fn is_trusted(&self) -> bool {
        self.models.trusted.load(SeqCst)
    }

    pub fn run(&self, role: Role, input: &[u8]) -> Result<Vec<f32>> {
        ensure!(self.is_trusted(), "the backend is out of service");
        let scores = self.models.run(role, input).inspect_err(|error| {
            // Whatever answers at that address next may be another process, with other models.
            if error.is::<Unreachable>() {
                self.models.trusted.store(false, SeqCst);
            }
            let _ = self.check_now.try_send(());
        })?;
        ensure!(self.is_trusted(), "the backend went out of service meanwhile");
        Ok(scores)
    }
}

pub(super) struct Models {
    backend: Arc<Backend>,
    bundle: Arc<Bundle>,
    /// The model's, then the parity model's.
    names: [Name; 2],
    rounds: Vec<[Probe; 2]>,
    binary: AtomicBool,
    trusted: AtomicBool,
}

impl Models {
    pub fn new(backend: Arc<Backend>, bundle: Arc<Bundle>) -> Result<Self> {
        let names = [Role::Model, Role::Parity(tailcut_core::SizeId(0))]
            .map(|role| backend.name(&bundle, role));
        let rounds = probes::rounds(&bundle)?;
        Ok(Self { backend, bundle, names, rounds, binary: false.into(), trusted: false.into() })
    }

    /// Puts the bundle in service, if the backend passes every probe. That also warms it up.
    pub fn admit(&self) -> Result<()> {
        let Backend { client, upload, .. } = &*self.backend;
        let encoding = client.encoding().context("cannot read the backend's metadata")?;
        self.binary.store(encoding == Encoding::Binary, SeqCst);
        if let Some(config) = upload {
            let models = self.names.iter().zip([MODEL_FILE, PARITY_FILE]);
            for (name, file) in models.filter(|(name, _)| !client.is_ready(name)) {
                client.upload(name, config, &self.bundle.read_verified(file)?).with_context(|| {
                    format!("cannot upload `{name}`; does Triton have `--model-control-mode=explicit`?")
                })?;
            }
        }
        self.rounds.iter().try_for_each(|round| self.check(round))?;
        self.trusted.store(true, SeqCst);
        Ok(())
    }

    fn keep_checking(&self, asked: &Receiver<()>, changed: impl Fn()) {
        let mut offered = true;
        for round in self.rounds.iter().cycle() {
            if asked.recv_timeout(CHECK_EVERY) == Err(RecvTimeoutError::Disconnected) {
                return;
            }
            let checked = match (offered, self.trusted.load(SeqCst)) {
                (true, true) => self.check(round),
                (true, false) => Err(anyhow::anyhow!("it left a query unanswered")),
                (false, _) => self.admit(),
            };
            match (offered, &checked) {
                (true, Err(error)) => {
                    self.trusted.store(false, SeqCst);
                    tracing::error!("the backend is out of service: {error:#}");
                }
                (false, Ok(())) => tracing::info!("the backend serves `{}` again", self.names[0]),
                _ => continue,
            }
            offered = checked.is_ok();
            changed();
        }
    }

    fn check(&self, round: &[Probe; 2]) -> Result<()> {
        let tolerance = self.backend.args.backend_tolerance;
        round.iter().try_for_each(|probe| {
            let scores = self.run(probe.role, &probe.input);
            scores.and_then(|scores| probe.check(&scores, tolerance)).with_context(|| {
                let (name, version) = (self.name(probe.role), &self.bundle.manifest().version);
                format!(
                    "the backend's `{name}` does not answer as version {version} does (load that \
                     bundle's file under this name, or see `--backend-upload`)"
                )
            })
        })
    }

    fn run(&self, role: Role, input: &[u8]) -> Result<Vec<f32>> {
        let encoding = if self.binary.load(SeqCst) { Encoding::Binary } else { Encoding::Json };
        let spec = &self.bundle.manifest().input;
        let input = if role.is_parity() { input.into() } else { spec.tensor(input) };
        let (inputs, output) = tensors::of_job(&self.bundle, role, &input)?;
        self.backend.client.infer(self.name(role), &inputs, output, encoding)
    }

    fn name(&self, role: Role) -> &Name {
        &self.names[usize::from(role.is_parity())]
    }

    fn unload(&self) {
        for name in self.names.iter().filter(|_| self.backend.upload.is_some()) {
            if let Err(error) = self.backend.client.unload(name) {
                tracing::warn!("cannot unload `{name}` from the backend: {error:#}");
            }
        }
    }
}
