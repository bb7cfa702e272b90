//! What a server does when other servers contradict it: it leaves service, loads the model
//! afresh, and runs that input again. If it still differs, it stays out until an operator lifts that.

use anyhow::{Result, bail};
use tailcut_core::protocol::{DropReason, Recheck};
use tailcut_core::{Code, Role};

use super::{Exam, Examiner, News, is_a_fault};
use crate::engine::Mishap;
use crate::probes::Wrong;
use crate::tolerance::Off;

/// A device that does not repeat itself may miss a near tie, but not this many times.
const RERUNS: usize = 20;
const MOST_PENDING: usize = 16;

const CONTRADICTED: &str = "two other servers agree on an output, and its own differed";
const FENCED: &str = "its machine gave a wrong output even after a fresh load; `tailcut status` \
    says how to lift the fence";

impl Examiner {
    /// Takes the model out of service at once.
    pub fn recheck(&self, recheck: Recheck) {
        let standing = &mut *self.shared.standing.lock().unwrap();
        if !standing.is_fenced && standing.rechecks.len() < MOST_PENDING {
            standing.rechecks.push(recheck);
            standing.is_rechecking = true;
            self.shared.withdraw(standing, CONTRADICTED);
            self.check_soon();
        }
    }

    /// From a [`recheck`](Self::recheck) until it serves again, or is fenced.
    pub fn is_rechecking(&self) -> bool {
        self.shared.standing.lock().unwrap().is_rechecking
    }

    pub fn fence(&self) {
        self.shared.fence();
    }

    /// It serves again once a fresh load has passed its probes.
    pub fn lift_fence(&self) {
        let standing = &mut *self.shared.standing.lock().unwrap();
        (standing.is_fenced, standing.was_lifted) = (false, true);
        self.check_soon();
    }
}

impl super::Shared {
    fn fence(&self) {
        let standing = &mut *self.standing.lock().unwrap();
        (standing.is_fenced, standing.is_rechecking) = (true, false);
        standing.rechecks.clear();
        self.withdraw(standing, FENCED);
    }
}

impl Exam {
    /// Returns whether a recheck or a fence takes the place of this round's check.
    pub(super) fn attend_to_rechecks(&mut self) -> bool {
        let mut standing = self.standing();
        if standing.is_fenced {
            return true;
        }
        let (was_lifted, pending) =
            (std::mem::take(&mut standing.was_lifted), standing.rechecks.clone());
        drop(standing);
        if was_lifted {
            (self.lapses.count, self.was_contradicted) = (0, false);
        }
        if !pending.is_empty() {
            self.recheck(&pending);
        } else if was_lifted {
            self.reload_to_serve();
        }
        was_lifted || !pending.is_empty()
    }

    fn recheck(&mut self, pending: &[Recheck]) {
        let name = self.shared.name.clone();
        // However many frontends have seen one fault, it counts once.
        if !std::mem::replace(&mut self.was_contradicted, true) {
            self.lapses.begin();
            (self.shared.tell)(News::WasWrong(format!("{name}: {CONTRADICTED}")));
        }
        let reloaded = self.reload_all();
        if let Some(error) = reloaded.as_ref().err().filter(|it| !is_a_fault(it)) {
            self.engine.give_up(error);
        }
        let rerun = |recheck: &Recheck| self.rerun(recheck).map_err(|error| (recheck.id, error));
        let reloaded = reloaded.map_err(|error| (pending[0].id, error));
        match reloaded.and_then(|()| pending.iter().try_for_each(rerun)) {
            Ok(()) => {
                self.standing().rechecks.retain(|it| !pending.contains(it));
                self.pass();
            }
            Err((id, error)) if is_a_fault(&error) => {
                tracing::error!("{name} has failed its recheck, and stays out: {error:#}");
                self.shared.fence();
                (self.shared.tell)(News::FailedRecheck(self.bundle.digest(), id));
            }
            Err((_, error)) => tracing::warn!("cannot recheck {name} yet: {error:#}"),
        }
    }

    fn rerun(&self, Recheck { input, agreed, .. }: &Recheck) -> Result<()> {
        let mut how = "it fails on the input that the others agree on".to_owned();
        for _ in 0..RERUNS {
            match self.engine.run(Role::Model, input) {
                Ok(ours) if self.bundle.is_same(Role::Model, &ours, agreed) => return Ok(()),
                Ok(ours) => {
                    let difference = self.bundle.disagreement(&ours, agreed);
                    if self.tolerance.explains(difference.share) {
                        return Ok(());
                    }
                    how = format!("after a fresh load, its output is still {}", Off(difference));
                }
                Err(Mishap::Dropped(DropReason::Failed | DropReason::Undecodable)) => {}
                Err(Mishap::Dropped(why)) => bail!("that input got no output ({why:?})"),
                Err(Mishap::Declined | Mishap::Lost | Mishap::Erred) => {
                    bail!("the backend gave no output for that input")
                }
                Err(Mishap::Wrong(error)) => return Err(error),
            }
        }
        bail!(Wrong { how, is_steady: true })
    }
}
