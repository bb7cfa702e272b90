//! Whether an input is to blame for a backend's error.
//!
//! A 500 or a 503 may mean that the input has killed a worker, or that the backend is full, starting
//! or unreliable. So the first only makes the input suspect. A later one counts against it if the backend
//! has just answered a *control*, which is a probe, and has no other query of that version.

use std::time::Instant;

use anyhow::Error;
use tailcut_core::protocol::DropReason;
use tailcut_core::{Output, Role};

use super::{INTERNAL_ERROR, Remote};
use crate::backend::client::{Crowded, status_of};
use crate::engine::Mishap;

/// With so many, a backend that fails any share of its requests at random gets under one input in a
/// million quarantined.
const CONTROLS_AFTER: usize = 64;

impl Remote {
    pub(super) fn run_between_controls(&self, role: Role, input: &[u8]) -> Result<Output, Mishap> {
        if !self.answers_a_control(role) {
            return Err(Mishap::Declined);
        }
        let alone = self.company.write().unwrap();
        let result = self.answer(role, input);
        drop(alone);
        result.map_err(|error| match (may_be_a_crash(&error), self.mishap(role, error)) {
            (true, Mishap::Dropped(DropReason::Failed | DropReason::Faulty)) => {
                if self.fails_at_random(role) { Mishap::Declined } else { Mishap::FailedAgain }
            }
            (_, mishap) => mishap,
        })
    }

    /// One that has lost its only worker fails until that is back, and not after.
    fn fails_at_random(&self, role: Role) -> bool {
        let until = Instant::now() + self.backend.settings.timeout();
        let controls = (0..CONTROLS_AFTER).take_while(|_| Instant::now() < until);
        controls.map(|_| self.answers_a_control(role)).skip_while(|it| !it).any(|it| !it)
    }

    fn answers_a_control(&self, role: Role) -> bool {
        let probe = self.probes.iter().find(|it| it.role == role).unwrap_or(&self.probes[0]);
        let _shared = self.company.read().unwrap();
        self.send(&mut self.turn(probe.role, true), true, probe.role, &probe.input).is_ok()
    }
}

fn may_be_a_crash(error: &Error) -> bool {
    status_of(error) == Some(INTERNAL_ERROR) || error.is::<Crowded>()
}
