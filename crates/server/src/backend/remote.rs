//! One bundle in the backend.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Error, Result, ensure};
use tailcut_bundle::{Bundle, MODEL_FILE, PARITY_FILE};
use tailcut_core::protocol::DropReason;
use tailcut_core::{Code, Output, Role};

use super::Backend;
use super::client::{Status, Unreachable};
use super::tensors::Job;
use crate::engine::Engine;
use crate::priority::Priority;
use crate::probes::{Probe, Wrong};

/// A backend that fails now and then is of more use in service than out, so a probe has this many.
const TRIES: usize = 5;

/// Dropping it unloads the models, if we uploaded them.
pub struct Remote {
    backend: Arc<Backend>,
    bundle: Arc<Bundle>,
    /// The model, and then the parity model if there is one.
    models: Vec<Model>,
    probes: Vec<Probe>,
    binary: AtomicBool,
    /// Whether it passed its last check. If not, it may since have restarted, with no models.
    is_known: AtomicBool,
}

struct Model {
    name: String,
    file: &'static str,
    /// Held for each request, if a batch could mix its rows: so the backend never has two to batch.
    /// It says when one last went unanswered.
    alone: Option<Mutex<Instant>>,
}

/// It would join a hang, and pass for its cause.
#[derive(Debug, thiserror::Error)]
#[error("the request before this one got no answer, so it was not sent")]
struct NotSent;

impl Remote {
    pub fn new(backend: Arc<Backend>, bundle: Arc<Bundle>, probes: Vec<Probe>) -> Self {
        let model = |(role, file)| {
            let name = backend.name(&bundle, role);
            let mixes_rows = bundle.graph(role).mixes_rows.as_ref();
            let alone = mixes_rows.filter(|_| !backend.settings.backend.backend_never_batches).map(|why| {
                tracing::warn!(
                    "`{name}` gets one request at a time, as a batch's rows could affect each other: \
                     {why}; turn the backend's batching off and pass `--backend-never-batches`"
                );
                Mutex::new(Instant::now())
            });
            Model { name, file, alone }
        };
        let models = bundle.roles().zip([MODEL_FILE, PARITY_FILE]).map(model).collect();
        Self { backend, bundle, models, probes, binary: false.into(), is_known: false.into() }
    }

    fn upload(&self, is_needed: impl Fn(&str) -> bool) -> Result<()> {
        let Backend { client, upload: Some(config), .. } = &*self.backend else { return Ok(()) };
        for Model { name, file, .. } in self.models.iter().filter(|it| is_needed(&it.name)) {
            client.upload(name, config, &self.bundle.read_verified(file)?).with_context(|| {
                format!("cannot upload `{name}`; does Triton have `--model-control-mode=explicit`?")
            })?;
        }
        Ok(())
    }

    fn check_one(&self, probe: &Probe) -> Result<()> {
        let ask = || with_tries(|| self.infer(probe.role, &probe.input));
        probe.check(&self.bundle, self.backend.settings.tolerance, ask).with_context(|| {
            let (name, version) = (&self.model(probe.role).name, &self.bundle.manifest().version);
            format!(
                "the backend's `{name}` does not answer as version {version} does (load that \
                 bundle's file under this name, or see `--backend-upload`)"
            )
        })
    }

    fn infer(&self, role: Role, input: &[u8]) -> Result<Output> {
        let (Model { name, alone, .. }, arrived) = (self.model(role), Instant::now());
        let turn = alone.as_ref().map(|alone| alone.lock().unwrap());
        ensure!(turn.as_ref().is_none_or(|last_lost| **last_lost <= arrived), NotSent);

        let job = Job { bundle: &self.bundle, role, input, is_binary: self.binary.load(SeqCst) };
        let output = self.backend.client.infer(name, &job);
        if let (Some(mut last_lost), Err(error)) = (turn, &output)
            && error.is::<Unreachable>()
        {
            *last_lost = Instant::now();
        }

        let output = output?;
        ensure!(
            self.bundle.is_plausible(role, &output),
            "an output is NaN or infinite, or does not fill its shape"
        );
        Ok(output)
    }

    fn model(&self, role: Role) -> &Model {
        &self.models[usize::from(role.is_parity())]
    }
}

impl Engine for Remote {
    fn run(&self, _: usize, role: Role, input: &[u8]) -> Result<Output, DropReason> {
        self.infer(role, input).map_err(|error| {
            tracing::warn!(bundle = %self.bundle.digest(), ?role, "the backend failed: {error:#}");
            drop_reason(&error)
        })
    }

    fn is_inline(&self) -> bool {
        false
    }

    fn probes(&self) -> &[Probe] {
        &self.probes
    }

    /// Several at once, as under load, since only then can a backend mix requests up.
    fn check(&self, probes: &[&Probe]) -> Result<()> {
        let client = &self.backend.client;
        if !self.is_known.swap(false, SeqCst) {
            let binary = with_tries(|| client.takes_binary());
            self.binary.store(binary.context("cannot read the backend's metadata")?, SeqCst);
            self.upload(|name| !client.is_ready(name))?;
        }
        for probes in probes.chunks(self.backend.settings.lanes().into()) {
            thread::scope(|scope| {
                let checks =
                    Vec::from_iter(probes.iter().map(|it| scope.spawn(|| self.check_one(it))));
                checks.into_iter().try_for_each(|check| check.join().expect("a probe panicked"))
            })?;
        }
        self.is_known.store(true, SeqCst);
        Ok(())
    }

    /// Models that we did not upload are not ours to load again.
    fn reload(&self, probes: &[&Probe], _: Priority) -> Result<()> {
        self.upload(|_| true)?;
        self.check(probes)
    }

    /// A fresh server would have the same backend, so this one stays, and keeps checking.
    fn give_up(&self, _: &Error) {}
}

impl Drop for Remote {
    fn drop(&mut self) {
        for Model { name, .. } in self.models.iter().filter(|_| self.backend.upload.is_some()) {
            if let Err(error) = self.backend.client.unload(name) {
                tracing::warn!("cannot unload `{name}` from the backend: {error:#}");
            }
        }
    }
}

fn with_tries<T>(ask: impl Fn() -> Result<T>) -> Result<T> {
    let is_final = |error: &Error| {
        error.is::<Wrong>() || error.downcast_ref().is_some_and(Unreachable::is_timeout)
    };
    let mut early = (1..TRIES).map(|_| ask());
    early.find(|result| result.as_ref().err().is_none_or(is_final)).unwrap_or_else(ask)
}

fn drop_reason(error: &Error) -> DropReason {
    if let Some(unreachable) = error.downcast_ref::<Unreachable>() {
        return if unreachable.was_sent() { DropReason::Lost } else { DropReason::NotServing };
    }
    match error.downcast_ref().map(|Status(code, ..)| code.as_u16()) {
        Some(429) => DropReason::Busy,
        // That is all that a gateway can say, when the input has killed the worker behind it.
        Some(502..=504) => DropReason::Lost,
        _ if error.is::<NotSent>() => DropReason::Busy,
        _ => DropReason::Failed,
    }
}
