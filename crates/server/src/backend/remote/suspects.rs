//! Whether an input is to blame for a backend's error.
//!
//! A 500 or a 503 may mean that the input has killed a worker, or that the backend is full, starting
//! or unreliable. So the first only makes the input suspect. A later one counts against it if the backend
//! has just answered a *control*, which is a probe, and has no other query of that version.

use std::time::{Duration, Instant};

use anyhow::Error;
use tailcut_core::protocol::DropReason;
use tailcut_core::{Output, Role};

use super::{INTERNAL_ERROR, Remote, is_full};
use crate::backend::client::{Crowded, status_of};
use crate::engine::{Engine, Mishap};

/// With so many, a backend that fails any share of its requests at random gets a few inputs in a
/// million quarantined.
const CONTROLS_AFTER: usize = 64;
const SET_ASIDE_FOR: Duration = Duration::from_mins(1);

impl Remote {
    pub(super) fn run_between_controls(&self, role: Role, input: &[u8]) -> Result<Output, Mishap> {
        self.send_a_control(role).or(Err(Mishap::Declined))?;
        let result = self.company.run(true, || self.answer(role, input));
        result.map_err(|error| match (may_be_a_crash(&error), self.mishap(role, error)) {
            (true, Mishap::Dropped(DropReason::Failed | DropReason::Faulty)) => {
                if self.fails_at_random(role) { Mishap::Declined } else { Mishap::FailedAgain }
            }
            (_, mishap) => mishap,
        })
    }

    /// Each of its errors costs a query time and casts doubt on an input, so the CPU takes its jobs for
    /// a while. That costs nothing, unless the CPU is otherwise spared most of them.
    pub(super) fn set_aside_if_unsteady(&self) {
        if !self.backend.settings.samples() && !self.is_set_aside() && self.is_unsteady() {
            *self.set_aside_until.lock().unwrap() = Some(Instant::now() + SET_ASIDE_FOR);
            tracing::warn!(
                bundle = %self.bundle.digest(),
                "the backend fails at random, so the CPU answers for a minute"
            );
        }
    }

    /// Whether it fails one control between two that it answers, and not for being full.
    fn is_unsteady(&self) -> bool {
        let passes =
            self.controls(|| match self.company.watch(|| self.send_a_control(Role::Model)) {
                (Err(error), false) if error.is::<Crowded>() || is_full(&error) => None,
                (result, _) => Some(result.is_ok()),
            });
        let mut passes = passes.flatten().skip_while(|it| !it);
        passes.any(|it| !it) && self.send_a_control(Role::Model).is_ok()
    }

    /// One that has lost its only worker fails until that is back, and not after.
    fn fails_at_random(&self, role: Role) -> bool {
        self.controls(|| self.send_a_control(role).is_ok()).skip_while(|it| !it).any(|it| !it)
    }

    fn controls<T>(&self, send: impl Fn() -> T) -> impl Iterator<Item = T> {
        let until = Instant::now() + self.backend.settings.timeout();
        (0..CONTROLS_AFTER).take_while(move |_| Instant::now() < until).map(move |_| send())
    }

    fn send_a_control(&self, role: Role) -> anyhow::Result<Output> {
        let probe = self.probes.iter().find(|it| it.role == role).unwrap_or(&self.probes[0]);
        let send = || self.send(&mut self.turn(probe.role, true), true, probe.role, &probe.input);
        self.company.run(false, send)
    }
}

fn may_be_a_crash(error: &Error) -> bool {
    status_of(error) == Some(INTERNAL_ERROR) || error.is::<Crowded>()
}
