//! One bundle in the backend.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use rand::seq::IteratorRandom;
use tailcut_bundle::{Bundle, MODEL_FILE, PARITY_FILE};
use tailcut_core::protocol::DropReason;
use tailcut_core::{Code, Output, Role};

use super::Backend;
use super::client::{
    Crossed, Crowded, Extensions, Unreachable, has_lost_a_worker, is_down, status_of,
};
use super::connections::{Closed, Lane};
use super::loads::{Loads, Reloaded, Seen, Uncounted};
use super::tensors::Job;
use super::turnstiles::{Losses, Pass};
use crate::engine::{Engine, Mishap};
use crate::priority::Priority;
use crate::probes::{Down, NoRoom, Probe, Wrong};
use crate::spare_time::{Check, SpareTime};

/// A backend that fails now and then is of more use in service than out, so a probe has this many.
const TRIES: usize = 5;
/// A probe that finds the backend full asks again this often.
const KNOCK_EVERY: Duration = Duration::from_millis(5);
/// For a model that keeps failing its probes: the first time, and then each later one.
const UPLOAD_AGAIN_AFTER: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(30)];
const SET_ASIDE_FOR: Duration = Duration::from_mins(1);
const INTERNAL_ERROR: u16 = 500;
const TOO_MANY_REQUESTS: u16 = 429;

/// Dropping it unloads the models, if we uploaded them and no other load uses them.
pub struct Remote {
    backend: Arc<Backend>,
    bundle: Arc<Bundle>,
    /// The model, and then the parity model if there is one.
    models: Vec<Model>,
    probes: Vec<Probe>,
    extensions: Mutex<Extensions>,
    /// Whether it passed its last check. If not, it may since have restarted, with no models.
    is_known: AtomicBool,
    /// Our uploads, and the times that nothing listened at the backend's port.
    fresh_starts: AtomicU64,
    upload_again_at: Mutex<Option<Instant>>,
    set_aside_until: Mutex<Option<Instant>>,
}

struct Model {
    name: String,
    file: &'static str,
    pass: Pass,
    /// The count of [`Remote::upsets`] at which it last passed all its probes.
    proven_at: AtomicU64,
    loads: Loads,
}

/// The right to send one model requests, one after another.
struct Turn<'a> {
    model: &'a Model,
    losses: Option<MutexGuard<'a, Losses>>,
    lane: Lane<'a>,
}

/// What went wrong was a probe, so it is no fault of the query's.
#[derive(Debug, thiserror::Error)]
#[error("a new connection did not pass its probes")]
struct Unproven;

impl Remote {
    pub fn new(backend: Arc<Backend>, bundle: Arc<Bundle>, probes: Vec<Probe>) -> Self {
        let model = |(role, file)| {
            let name = backend.name(&bundle, role);
            let mixes_rows = bundle.graph(role).mixes_rows.as_ref();
            let mixes_rows = mixes_rows.filter(|_| !backend.settings.backend.backend_never_batches);
            if let Some(why) = mixes_rows {
                tracing::warn!(
                    "`{name}` gets one request at a time, as a batch's rows could affect each other: \
                     {why}; turn the backend's batching off and pass `--backend-never-batches`"
                );
            }
            let pass = backend.turnstiles.pass(&name, mixes_rows.is_some());
            Model { name, file, pass, proven_at: u64::MAX.into(), loads: Loads::default() }
        };
        let models = bundle.roles().zip([MODEL_FILE, PARITY_FILE]).map(model).collect();
        Self {
            backend,
            bundle,
            models,
            probes,
            extensions: Mutex::default(),
            is_known: false.into(),
            fresh_starts: 0.into(),
            upload_again_at: Mutex::default(),
            set_aside_until: Mutex::default(),
        }
    }

    fn upload(&self, is_needed: impl Fn(&str) -> bool) -> Result<()> {
        let Backend { client, upload: Some(config), .. } = &*self.backend else { return Ok(()) };
        for Model { name, file, .. } in self.models.iter().filter(|it| is_needed(&it.name)) {
            client.upload(name, config, &self.bundle.read_verified(file)?).with_context(|| {
                format!("cannot upload `{name}`; does Triton have `--model-control-mode=explicit`?")
            })?;
            self.fresh_starts.fetch_add(1, SeqCst);
        }
        Ok(())
    }

    fn turn(&self, role: Role, is_probe: bool) -> Turn<'_> {
        let model = self.model(role);
        let losses = model.pass.enter();
        Turn { model, losses, lane: self.backend.client.connections.take(is_probe) }
    }

    /// Sends a query, on a connection that has shown that it leads to the right model.
    fn answer(&self, may_send: &dyn Fn() -> bool, role: Role, input: &[u8]) -> Result<Output> {
        let (arrived, turn) = (Instant::now(), &mut self.turn(role, false));
        // It would join a hang, and pass for its cause.
        let last_loss = turn.losses.as_ref().and_then(|it| it.last);
        if last_loss.max(self.backend.client.connections.hung_at()) > Some(arrived) {
            return Err(anyhow!("the backend answers nothing")).context(Unproven);
        }
        for _ in 0..TRIES {
            let loads = turn.model.loads.count();
            if !turn.lane.is_proven(self.bundle.digest()) || !self.has_passed_all(turn.model) {
                self.prove(turn, role).context(Unproven)?;
            }
            if !may_send() {
                return Err(anyhow!("its job could wait no longer")).context(Unproven);
            }
            let is_kept = turn.lane.is_kept();
            match self.send(turn, !is_kept, role, input) {
                Err(error) if error.is::<Closed>() || error.is::<Reloaded>() => {}
                // Another lane saw a load just after this one was found to be proven.
                Ok(_) if turn.model.loads.count() != loads => {}
                // Where no connection carries two requests, a probe on either side must do.
                Ok(output) if !is_kept => {
                    return self.prove(turn, role).context(Unproven).map(|()| output);
                }
                result => return result,
            }
        }
        Err(Closed).context(Unproven)
    }

    fn breaks(&self) -> u64 {
        self.backend.client.connections.breaks()
    }

    fn has_passed_all(&self, model: &Model) -> bool {
        model.proven_at.load(SeqCst) == self.upsets(model)
    }

    /// Counts the times that the backend may have changed this model. After a mere doubt, probation
    /// vets the model's own outputs, but only probes can vouch for the parity model's.
    fn upsets(&self, model: &Model) -> u64 {
        if model.file == PARITY_FILE { self.doubts() } else { self.breaks() }
    }

    /// Takes all of the model's probes after a break, and otherwise any one of them.
    fn prove(&self, turn: &mut Turn, role: Role) -> Result<()> {
        let all = || self.probes.iter().filter(|it| it.role.is_parity() == role.is_parity());
        for _ in 0..TRIES {
            let (breaks, upsets) = (self.breaks(), self.upsets(turn.model));
            let probes = match self.has_passed_all(turn.model) {
                true => Vec::from_iter(all().choose(&mut rand::rng())),
                false => all().collect(),
            };
            probes.into_iter().try_for_each(|probe| self.check_one(turn, probe))?;
            if self.breaks() == breaks {
                turn.model.proven_at.store(upsets, SeqCst);
                turn.lane.note_proof(self.bundle.digest(), breaks);
                return Ok(());
            }
        }
        bail!(Closed)
    }

    fn check_one(&self, turn: &mut Turn, probe: &Probe) -> Result<()> {
        let ask = || {
            self.with_tries(|| {
                // If it is batched with a request that we gave up on, its answer means nothing.
                if turn.losses.as_ref().is_some_and(|it| it.may_linger) {
                    self.send(turn, true, probe.role, &probe.input)?;
                }
                self.send(turn, true, probe.role, &probe.input)
            })
        };
        probe.check(&self.bundle, self.backend.settings.tolerance(), ask).with_context(|| {
            let (name, version) = (&self.model(probe.role).name, &self.bundle.manifest().version);
            format!(
                "the backend's `{name}` does not answer as version {version} does (load that \
                 bundle's file under this name, or see `--backend-upload` and `--tolerance`)"
            )
        })
    }

    fn send(&self, turn: &mut Turn, may_open: bool, role: Role, input: &[u8]) -> Result<Output> {
        let Extensions { binary: is_binary, is_triton, .. } = *self.extensions.lock().unwrap();
        // Triton batches only requests of one shape.
        let may_mix = !is_triton && !self.backend.settings.backend.backend_never_batches;
        let inside = (may_mix && role.is_parity()).then(|| turn.model.pass.shapes().enter(role));
        let example = self.probes.first().and_then(|it| it.expected.as_ref());
        let job = Job { bundle: &self.bundle, role, input, is_binary, example };
        let before = turn.model.loads.begin();
        let output = self.backend.client.infer(&mut turn.lane, may_open, &turn.model.name, &job);
        drop(inside);
        if output.as_ref().is_err_and(|error| error.is::<Crowded>()) {
            match self.is_same_load(turn, before) {
                // So no worker has died, and the input is not to blame.
                Ok(true) => return output.map(|it| it.0).context(NoRoom),
                _ => turn.lane.count_doubt(),
            }
        }
        let is_down_or_ill = |it: &Error| is_down(it) || status_of(it) >= Some(INTERNAL_ERROR);
        if output.as_ref().err().is_none_or(is_down_or_ill) {
            self.backend.set_up(output.is_ok());
        }
        match (&mut turn.losses, &output) {
            (Some(losses), Ok(_)) => losses.may_linger = false,
            (Some(losses), Err(error)) if is_down(error) => {
                **losses = Losses { last: Some(Instant::now()), may_linger: true };
            }
            _ => {}
        }
        let (output, version) = output?;
        turn.model.loads.note_version(version, || self.backend.client.connections.count_break())?;
        self.is_same_load(turn, before)?;
        ensure!(
            self.bundle.is_plausible(role, &output),
            "an output is NaN or infinite, or does not fill its shape"
        );
        Ok(output)
    }

    /// False if the backend cannot tell us, and [`Reloaded`] if it is another.
    fn is_same_load(&self, turn: &mut Turn, before: Seen) -> Result<bool> {
        let (client, Turn { model, lane, .. }) = (&self.backend.client, turn);
        if !self.extensions.lock().unwrap().statistics {
            return Ok(false);
        }
        let count = SpareTime::spend(Check::Count, || client.inferences(lane, &model.name));
        let count = count.inspect_err(|_| lane.count_doubt());
        let Some(count) = count.context(Uncounted)? else { return Ok(false) };
        Ok(model.loads.note(before, count, || client.connections.count_break())?)
    }

    /// A gateway in front of Triton may let nothing but inferences through, and refuse in any way.
    fn hides_statistics(&self) -> bool {
        let (client, name) = (&self.backend.client, &self.model(Role::Model).name);
        let is_hidden = (0..TRIES).all(|_| !client.has_statistics(name) && client.is_ready(name));
        if is_hidden {
            tracing::warn!(
                "cannot read the statistics of `{name}`, so if it is replaced in the backend, that \
                 may go unseen until the next check"
            );
        }
        is_hidden
    }

    /// To be told that the backend is full, or has loaded the model again, uses up no try.
    fn with_tries<T>(&self, mut ask: impl FnMut() -> Result<T>) -> Result<T> {
        let (began, mut tries, mut has_erred) = (Instant::now(), TRIES, false);
        loop {
            let error = match ask() {
                Ok(answer) if has_erred => {
                    self.set_aside();
                    return Ok(answer);
                }
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            if error.downcast_ref().is_some_and(Unreachable::is_refused) {
                self.fresh_starts.fetch_add(1, SeqCst);
            }
            let is_full = is_full(&error);
            if is_full || error.is::<Crowded>() || error.is::<Reloaded>() {
                if began.elapsed() > self.backend.settings.timeout() {
                    return Err(if is_full { error.context(NoRoom) } else { error });
                }
                thread::sleep(KNOCK_EVERY);
                continue;
            }
            tries -= 1;
            has_erred |= status_of(&error) == Some(INTERNAL_ERROR);
            let is_timeout = error.downcast_ref().is_some_and(Unreachable::is_timeout);
            if tries == 0 || is_timeout || error.is::<Wrong>() {
                return Err(error);
            }
        }
    }

    /// For a backend that fails at random. It may be silent at random too, which costs queries time,
    /// while the CPU costs nothing unless it is otherwise spared most jobs.
    fn set_aside(&self) {
        let (now, until) = (Instant::now(), &mut *self.set_aside_until.lock().unwrap());
        if !self.backend.settings.samples() && until.replace(now + SET_ASIDE_FOR) < Some(now) {
            tracing::warn!(
                bundle = %self.bundle.digest(),
                "the backend fails at random, so the CPU answers for a minute"
            );
        }
    }

    /// Several at once, as under load, since only then can a backend mix requests up.
    fn check_together(&self, probes: &[&Probe]) -> Result<()> {
        let client = &self.backend.client;
        if !self.is_known.swap(false, SeqCst) {
            let extensions = self.with_tries(|| client.extensions());
            let mut extensions = extensions.context("cannot read the backend's metadata")?;
            self.upload(|name| !client.is_ready(name))?;
            extensions.statistics = extensions.statistics && !self.hides_statistics();
            if extensions.statistics {
                self.models.iter().try_for_each(|it| client.refuse_cached_steps(&it.name))?;
            }
            *self.extensions.lock().unwrap() = extensions;
        }
        let check = |probe: &Probe| {
            let (breaks, turn) = (self.breaks(), &mut self.turn(probe.role, true));
            self.check_one(turn, probe).map(|()| turn.lane.note_proof(self.bundle.digest(), breaks))
        };
        for probes in probes.chunks(self.backend.settings.lanes().into()) {
            thread::scope(|scope| {
                let start =
                    |probe| thread::Builder::new().spawn_scoped(scope, move || check(probe));
                let checks = Vec::from_iter(probes.iter().map(|&it| (it, start(it))));
                checks.into_iter().try_for_each(|(probe, started)| match started {
                    Ok(thread) => thread.join().expect("a probe panicked"),
                    Err(_) => check(probe),
                })
            })?;
        }
        // Or else the next query would have to wait for this.
        for role in self.bundle.roles().filter(|&role| !self.has_passed_all(self.model(role))) {
            self.prove(&mut self.turn(role, true), role)?;
        }
        self.is_known.store(true, SeqCst);
        Ok(())
    }

    /// A model whose process in the backend has died may fail on everything, and still say that it is ready.
    pub(super) fn check_and_revive(&self, probes: &[&Probe]) -> Result<()> {
        let (result, now) = (self.check_together(probes), Instant::now());
        let is_failing = result.as_ref().is_err_and(|it| status_of(it) == Some(INTERNAL_ERROR));
        let upload_at = &mut *self.upload_again_at.lock().unwrap();
        *upload_at = is_failing.then(|| upload_at.unwrap_or(now + UPLOAD_AGAIN_AFTER[0]));
        if upload_at.is_some_and(|at| at <= now) {
            *upload_at = Some(now + UPLOAD_AGAIN_AFTER[1]);
            self.upload(|_| true)?;
        }
        result
    }

    fn mishap(&self, role: Role, error: Error) -> Mishap {
        if error.is::<Unproven>() && error.is::<Wrong>() || error.is::<Crossed>() {
            return Mishap::Wrong(error);
        }
        tracing::warn!(bundle = %self.bundle.digest(), ?role, "the backend failed: {error:#}");
        let was_sent = error.downcast_ref().is_none_or(Unreachable::was_sent);
        if is_full(&error) {
            Mishap::Dropped(DropReason::Busy)
        } else if error.is::<Unproven>() || error.is::<Uncounted>() || !was_sent {
            Mishap::Declined
        } else if is_down(&error) || has_lost_a_worker(&error) {
            Mishap::Lost
        } else {
            Mishap::Erred
        }
    }

    fn model(&self, role: Role) -> &Model {
        &self.models[usize::from(role.is_parity())]
    }
}

impl Engine for Remote {
    fn run(&self, role: Role, input: &[u8]) -> Result<Output, Mishap> {
        self.run_if(&|| true, role, input)
    }

    fn run_if(
        &self,
        may_send: &dyn Fn() -> bool,
        role: Role,
        input: &[u8],
    ) -> Result<Output, Mishap> {
        self.answer(may_send, role, input).map_err(|error| self.mishap(role, error))
    }

    fn is_set_aside(&self) -> bool {
        *self.set_aside_until.lock().unwrap() > Some(Instant::now())
            || self.backend.client.connections.hung_at().is_some()
    }

    fn doubts(&self) -> u64 {
        self.breaks() + self.backend.client.connections.doubts()
    }

    fn loads(&self) -> u64 {
        self.model(Role::Model).loads.count() + self.fresh_starts.load(SeqCst)
    }

    fn probes(&self) -> &[Probe] {
        &self.probes
    }

    fn check(&self, probes: &[&Probe]) -> Result<()> {
        self.check_and_revive(probes).map_err(as_down)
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
        for Model { name, pass, .. } in
            self.models.drain(..).filter(|_| self.backend.upload.is_some())
        {
            pass.give_up(|| {
                if let Err(error) = self.backend.client.unload(&name) {
                    tracing::warn!("cannot unload `{name}` from the backend: {error:#}");
                }
            });
        }
    }
}

fn as_down(error: Error) -> Error {
    if error.is::<Wrong>() { error } else { error.context(Down) }
}

fn is_full(error: &Error) -> bool {
    status_of(error) == Some(TOO_MANY_REQUESTS) || error.is::<NoRoom>()
}
