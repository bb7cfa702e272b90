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
use crate::backend::client::{Crowded, Unreachable, status_of};
use crate::engine::Mishap;

/// With so many, a backend that fails any share of its requests at random gets a few inputs in a
/// million quarantined.
const CONTROLS_AFTER: usize = 64;

impl Remote {
    pub(super) fn run_between_controls(&self, role: Role, input: &[u8]) -> Result<Output, Mishap> {
        self.send_a_control(role).map_err(|error| {
            // The CPU's answer would clear an input that may just have killed the backend.
            let lives =
                may_be_a_crash(&error) || error.downcast_ref().is_some_and(Unreachable::is_timeout);
            if lives { Mishap::Declined } else { Mishap::Dropped(DropReason::NotServing) }
        })?;
        let result = self.company.run(true, || self.answer(role, input));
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
        controls.map(|_| self.send_a_control(role).is_ok()).skip_while(|it| !it).any(|it| !it)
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
