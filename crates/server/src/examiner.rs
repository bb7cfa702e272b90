//! A server judges itself: each model has a thread that keeps putting its `probes` to it.
//!
//! A model also leaves service if a job shows it to be wrong, or two other servers contradict it. A job
//! that merely fails only brings the next check forward, and one server's word against another's only
//! costs a reload, so no client and no wrong server can empty the fleet.

mod recheck;

use std::fmt::Display;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Error, Result};
use tailcut_bundle::Bundle;
use tailcut_core::Digest;
use tailcut_core::protocol::{Recheck, RecheckId};
use tailcut_wire::Vital;

use crate::engine::Engine;
use crate::priority::Priority;
use crate::probes::{Down, NoRoom, Probe, Wrong};
use crate::process::{Damaged, LoaderEnded, is_for_memory, is_the_machines};
use crate::reference::Reference;
use crate::tolerance::Tolerance;

/// From one check to the next is this many times what a check takes, within the two bounds.
const PERIOD_IN_CHECKS: u32 = 200;
const SHORTEST_PERIOD: Duration = Duration::from_secs(1);
const LONGEST_PERIOD: Duration = Duration::from_secs(3);
/// Where checks are dear, only one in this many takes in the parity model, which gives no exact answer.
const ROUNDS_PER_PARITY: usize = 5;
/// How often the reference is offered the latest answers. It takes as many as its budget allows.
const AUDIT_EVERY: Duration = Duration::from_millis(100);
/// The job whose memory got a loader killed may not have ended by the first try to replace that.
const TRIES_FOR_ROOM: usize = 3;

pub enum News {
    /// The model has left service or returned.
    Changed,
    /// It has been wrong, in this way.
    WasWrong(String),
    FailedRecheck(Digest, RecheckId),
}

/// The model's end. Dropping it ends the thread, which then frees the engine.
pub struct Examiner {
    shared: Arc<Shared>,
    wake: SyncSender<()>,
}

struct Shared {
    name: String,
    reference: Option<Arc<Reference>>,
    tell: Box<dyn Fn(News) + Send + Sync>,
    standing: Mutex<Standing>,
    is_doubted: AtomicBool,
}

#[derive(Default)]
struct Standing {
    /// Why the model is out of service.
    trouble: Option<String>,
    /// That is only for giving no answers, and not for wrong ones.
    is_only_down: bool,
    is_logged: bool,
    /// Its loader has ended, and the last try to load it again has failed.
    cannot_reload: bool,
    /// So many tries in a row have failed for want of memory.
    reloads_without_room: usize,
    /// What another thread has found, until ours has dealt with it.
    charge: Option<Error>,
    /// Those that it has yet to pass.
    rechecks: Vec<Recheck>,
    is_rechecking: bool,
    is_fenced: bool,
    /// Its fence has been lifted, and it has not been loaded since.
    was_lifted: bool,
}

impl Examiner {
    pub fn start(
        bundle: &Arc<Bundle>,
        tolerance: Tolerance,
        engine: Arc<dyn Engine>,
        reference: Option<Arc<Reference>>,
        tell: impl Fn(News) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let ((wake, woken), manifest) = (mpsc::sync_channel(1), bundle.manifest());
        let shared = Arc::new(Shared {
            name: format!("version {} of {}", manifest.version, manifest.model),
            reference,
            tell: Box::new(tell),
            standing: Mutex::default(),
            is_doubted: false.into(),
        });
        let exam = Exam {
            bundle: bundle.clone(),
            tolerance,
            engine,
            shared: shared.clone(),
            period: SHORTEST_PERIOD,
            is_wrong: false,
            was_contradicted: false,
            lapses: Pause::of(&[0, 1, 4, 16, 64]),
            reloads: Pause::of(&[1, 4, 16, 64, 256]),
        };
        thread::Builder::new().name("examiner".into()).spawn(move || {
            let _vital = Vital::default();
            exam.run(&woken);
        })?;
        Ok(Self { shared, wake })
    }

    /// Why the model is out of service, if it is.
    pub fn trouble(&self) -> Option<String> {
        self.shared.standing.lock().unwrap().trouble.clone()
    }

    pub fn is_accused(&self) -> bool {
        self.shared.standing.lock().unwrap().is_accused()
    }

    pub fn cannot_reload(&self) -> bool {
        self.shared.standing.lock().unwrap().cannot_reload
    }

    /// Whether its loader has ended, and a new one keeps finding too little memory.
    pub fn has_no_room(&self) -> bool {
        self.shared.standing.lock().unwrap().reloads_without_room >= TRIES_FOR_ROOM
    }

    pub fn check_soon(&self) {
        let _ = self.wake.try_send(());
    }

    /// Asks for a reload, while serving goes on.
    pub fn doubt(&self) {
        self.shared.reference.iter().for_each(|reference| reference.doubt());
        self.shared.is_doubted.store(true, Relaxed);
        self.check_soon();
    }

    /// Takes the model out of service at once, as [`Wrong`] or [`Damaged`].
    pub fn accuse(&self, error: Error) {
        let standing = &mut *self.shared.standing.lock().unwrap();
        if standing.trouble.is_none() || standing.is_only_down {
            self.shared.withdraw_to_judge(standing, &error);
            standing.charge = Some(error);
            self.check_soon();
        }
    }
}

impl Standing {
    fn is_accused(&self) -> bool {
        !self.is_clear() || self.trouble.is_some() && !self.is_only_down
    }

    fn is_clear(&self) -> bool {
        self.charge.is_none() && self.rechecks.is_empty() && !self.is_fenced && !self.was_lifted
    }
}

impl Shared {
    fn withdraw(&self, standing: &mut Standing, why: impl Display) {
        self.withdraw_quietly(standing, &why);
        if !std::mem::replace(&mut standing.is_logged, true) {
            tracing::error!("{} is out of service: {why:#}", self.name);
        }
    }

    /// A fault that gets a second look is logged only after that. If its operator mended it sooner,
    /// it would pass for one that comes and goes.
    fn withdraw_to_judge(&self, standing: &mut Standing, error: &Error) {
        let is_only_down = error.is::<Down>() && !standing.is_accused();
        match error.downcast_ref() {
            _ if is_only_down && standing.is_only_down => {}
            _ if is_only_down => {
                self.withdraw(standing, format!("{error:#}; its CPU answers meanwhile"))
            }
            Some(Wrong { is_steady: true, .. }) => self.withdraw_quietly(standing, error),
            _ => self.withdraw(standing, error),
        }
        standing.is_only_down = is_only_down;
    }

    fn withdraw_quietly(&self, standing: &mut Standing, why: impl Display) {
        self.reference.iter().for_each(|reference| reference.start_afresh());
        let was_only_down = std::mem::take(&mut standing.is_only_down);
        standing.is_logged &= !was_only_down;
        if standing.trouble.replace(format!("{why:#}")).is_none() || was_only_down {
            (self.tell)(News::Changed);
        }
    }
}

struct Exam {
    bundle: Arc<Bundle>,
    tolerance: Tolerance,
    engine: Arc<dyn Engine>,
    shared: Arc<Shared>,
    period: Duration,
    /// It has been wrong, and has not passed a check since.
    is_wrong: bool,
    /// It has begun a recheck, and has not served since.
    was_contradicted: bool,
    /// For how long it must be right before it serves again.
    lapses: Pause,
    /// Two sound processors can differ for ever, so most doubts are not acted on.
    reloads: Pause,
}

impl Exam {
    fn run(mut self, woken: &Receiver<()>) {
        let (engine, mut due) = (self.engine.clone(), Instant::now() + self.period);
        let all = Vec::from_iter(engine.probes());
        let (parity, model): (Vec<_>, Vec<_>) = all.iter().partition(|it| it.role.is_parity());
        let (mut rounds, mut began) = (0.., Instant::now());
        loop {
            let is_asked_for = match self.audit_until(due, woken, &all) {
                Err(RecvTimeoutError::Disconnected) => return,
                woken => woken.is_ok(),
            };
            if self.attend_to_rechecks() {
                due = Instant::now() + self.period;
                continue;
            }
            let charge = self.standing().charge.take();
            if let Some(error) = charge {
                self.judge(Err(error), &all);
                continue;
            }
            if !is_asked_for && self.is_in_service() && engine.is_at_rest(began.elapsed()) {
                due = Instant::now() + self.period;
                continue;
            }
            let round = rounds.next().expect("they have no end");
            let takes_parity = self.period < LONGEST_PERIOD || round % ROUNDS_PER_PARITY == 0;
            let mut probes = Vec::from_iter(in_turn(&model, round));
            probes.extend(in_turn(&parity, round).filter(|_| takes_parity));
            let probes = if self.is_in_service() { &probes } else { &all };

            began = Instant::now();
            let result = engine.check(probes);
            self.period =
                (PERIOD_IN_CHECKS * began.elapsed()).clamp(SHORTEST_PERIOD, LONGEST_PERIOD);
            // Servers load a version together, and must not all be slowed by their checks at once.
            let share = if round == 0 { rand::random() } else { 1.0 };
            due = Instant::now() + self.period.mul_f64(share);
            self.judge(result, probes);
            self.audit(&all);
            if self.shared.is_doubted.swap(false, Relaxed) && self.is_in_service() {
                self.reload_in_service(probes);
            }
            // However many jobs fail, checks must not take their lanes.
            thread::sleep(self.period / 10);
        }
    }

    /// Waits until a check is due or asked for. An answer that is wrong should not wait for one.
    fn audit_until(
        &mut self,
        due: Instant,
        woken: &Receiver<()>,
        probes: &[&Probe],
    ) -> Result<(), RecvTimeoutError> {
        let rest = || due.saturating_duration_since(Instant::now());
        while self.shared.reference.is_some() && rest() > AUDIT_EVERY {
            match woken.recv_timeout(AUDIT_EVERY) {
                Err(RecvTimeoutError::Timeout) => self.audit(probes),
                woken => return woken,
            }
        }
        woken.recv_timeout(rest())
    }

    fn audit(&mut self, probes: &[&Probe]) {
        let reference = self.shared.reference.as_ref().filter(|_| self.is_in_service());
        if let Some(Err(error)) = reference.map(|it| it.audit()) {
            self.judge(Err(error), probes);
        }
    }

    fn standing(&self) -> MutexGuard<'_, Standing> {
        self.shared.standing.lock().unwrap()
    }

    fn is_in_service(&self) -> bool {
        self.standing().trouble.is_none()
    }

    fn judge(&mut self, result: Result<()>, probes: &[&Probe]) {
        let mut error = match result {
            Ok(()) => return self.pass(),
            Err(error) if error.is::<NoRoom>() => return,
            Err(error) => error,
        };
        if error.is::<LoaderEnded>() {
            return self.replace_loader(&error);
        } else if is_the_machines(&error) && !(error.is::<Down>() || is_a_fault(&error)) {
            // The check has found no worker, and those that serve are probed all the same.
            return;
        }
        self.shared.withdraw_to_judge(&mut self.standing(), &error);
        if !is_a_fault(&error) {
            return;
        } else if std::mem::replace(&mut self.is_wrong, true) {
            return self.lapses.start_again();
        }
        // Damage to the weights is caught before an answer leaves, so it earns no pause.
        if let Some(Wrong { is_steady, .. }) = error.downcast_mut() {
            *is_steady = *is_steady && self.engine.check(probes).is_err();
            // What comes and goes is no reload's to mend, so it has no second chance for free.
            (0..if *is_steady { 1 } else { 2 }).for_each(|_| self.lapses.begin());
        }
        // A job may have found the same fault meanwhile.
        self.standing().charge = None;
        self.shared.withdraw(&mut self.standing(), &error);
        if let Some(minutes @ 1..) = self.lapses.length() {
            let wait = format!("it must first pass its checks for {minutes} min");
            tracing::warn!("{} stays out: {wait}", self.shared.name);
            self.shared.withdraw(&mut self.standing(), format!("{error:#}; {wait}"));
        }
        (self.shared.tell)(News::Changed);
        (self.shared.tell)(News::WasWrong(format!("{}: {error:#}", self.shared.name)));
        self.reload_to_serve();
    }

    /// If that fails, the failure becomes the reason why the model is out of service.
    fn replace_loader(&mut self, ended: &Error) {
        if !self.standing().cannot_reload {
            self.shared.withdraw_to_judge(&mut self.standing(), ended);
        }
        let Err(error) = self.reload_all() else { return self.pass() };
        let standing = &mut *self.standing();
        standing.is_logged &= std::mem::replace(&mut standing.cannot_reload, true);
        standing.reloads_without_room =
            if is_for_memory(&error) { standing.reloads_without_room + 1 } else { 0 };
        self.shared.withdraw(standing, format!("it cannot be loaded again: {error:#}"));
        (self.shared.tell)(News::Changed);
    }

    fn reload_all(&self) -> Result<()> {
        self.engine.reload(&Vec::from_iter(self.engine.probes()), Priority::normal())
    }

    fn reload_to_serve(&mut self) {
        let (engine, reloaded) = (self.engine.clone(), self.reload_all());
        if let Err(error) = &reloaded {
            engine.give_up(error);
        }
        self.judge(reloaded, &Vec::from_iter(engine.probes()));
    }

    fn pass(&mut self) {
        self.is_wrong = false;
        let standing = &mut *self.shared.standing.lock().unwrap();
        (standing.cannot_reload, standing.reloads_without_room) = (false, 0);
        if standing.is_clear() && self.lapses.is_over() && standing.trouble.take().is_some() {
            standing.is_only_down = false;
            (standing.is_rechecking, standing.is_logged, self.was_contradicted) =
                Default::default();
            tracing::info!("{} has passed its checks, and serves again", self.shared.name);
            (self.shared.tell)(News::Changed);
        }
    }

    fn reload_in_service(&mut self, probes: &[&Probe]) {
        if !self.reloads.is_over() {
            return;
        }
        self.reloads.begin();
        let name = &self.shared.name;
        tracing::warn!("reloading {name}, as a frontend saw another server differ from this one");
        match self.engine.reload(probes, Priority::low()) {
            Ok(()) => tracing::info!("reloaded {name}"),
            // Either the new copy is wrong, or the old ones have been from the start.
            Err(error) if error.is::<Wrong>() => self.judge(Err(error), probes),
            Err(error) => tracing::warn!("cannot reload {name}: {error:#}"),
        }
    }
}

/// Whether the model was wrong, and did not merely give no answer.
fn is_a_fault(error: &Error) -> bool {
    error.is::<Wrong>() || error.is::<Damaged>()
}

fn in_turn<'a>(probes: &[&'a Probe], round: usize) -> Option<&'a Probe> {
    Some(probes[round.checked_rem(probes.len())?])
}

/// A pause that is longer each time, until a day has passed without one.
struct Pause {
    /// The length of the first, the second and so on. The last is repeated.
    minutes: &'static [u64],
    count: usize,
    began: Instant,
}

impl Pause {
    fn of(minutes: &'static [u64]) -> Self {
        Self { minutes, count: 0, began: Instant::now() }
    }

    fn begin(&mut self) {
        let is_forgotten = self.began.elapsed() > Duration::from_hours(24);
        self.count = if is_forgotten { 1 } else { self.minutes.len().min(self.count + 1) };
        self.start_again();
    }

    fn start_again(&mut self) {
        self.began = Instant::now();
    }

    /// In minutes.
    fn length(&self) -> Option<u64> {
        self.minutes[..self.count].last().copied()
    }

    fn is_over(&self) -> bool {
        self.length().is_none_or(|minutes| self.began.elapsed() >= Duration::from_mins(minutes))
    }
}

#[cfg(test)]
mod tests;
