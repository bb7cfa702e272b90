//! What the end of a job says about its inputs: that they are harmless, or may have caused a crash.

use super::Tasks;
use super::task::Task;
use crate::frontend::quarantine::MOST_CRASHES;
use crate::frontend::servers::Flight;
use crate::protocol::{DropReason, LinkId};
use crate::{Code, Fingerprint, Role, Time};

impl<C: Code, T> Tasks<C, T> {
    /// The job gave an output, so its inputs are no longer under suspicion.
    pub(super) fn clear_inputs(&mut self, link: LinkId, flight: &Flight, now: Time) {
        if let Some(task) = self.any_task_mut(flight.task).filter(|_| flight.role == Role::Model) {
            task.is_harmless = true;
            self.trust_copies(flight.task, now);
        }
        if !self.quarantine.is_empty() {
            self.inputs_of(flight).for_each(|input| self.quarantine.clear(input));
        }
        if !self.cx.cpu_only.is_empty() && self.cx.servers.has_backend(link) {
            self.inputs_of(flight).for_each(|input| self.cx.cpu_only.clear(input));
        }
    }

    /// Counts a failure or a crash against each of the job's inputs.
    pub(super) fn blame_inputs(
        &mut self,
        link: LinkId,
        flight: &Flight,
        why: DropReason,
        now: Time,
    ) {
        // A timeout often comes after another server's answer.
        let is_cleared = flight.role == Role::Model
            && self.any_task(flight.task).is_some_and(|it| it.is_harmless);
        if is_cleared
            || !matches!(why, DropReason::Failed | DropReason::Crashed | DropReason::BackendFailed)
        {
            return;
        }
        for input in self.inputs_of(flight) {
            match why {
                DropReason::Failed => self.quarantine.report_failure(input),
                DropReason::Crashed => {
                    self.quarantine.report_crashes(input, 1, flight.sent_at, now)
                }
                // Its server cannot keep an input from its backend, so only a refusal will.
                _ if flight.cpu_only && flight.role == Role::Model => {
                    self.quarantine.report_crashes(input, MOST_CRASHES, flight.sent_at, now)
                }
                _ => {
                    let is_in_use = |it: &Task<C, T>| self.copies.was_answered(it.tenant, input);
                    let may_be_an_outage = flight.role.is_parity()
                        || now >= flight.hangs_at
                        || self.any_task(flight.task).is_some_and(is_in_use);
                    self.cx.cpu_only.strike(input, flight.sent_at, may_be_an_outage, now);
                    continue;
                }
            }
            // It may have ended the backend before it failed on the CPU.
            if self.cx.servers.has_backend(link) {
                self.cx.cpu_only.flag(input, now);
            }
        }
    }

    /// The inputs of a job that has just ended.
    pub(super) fn inputs_of(
        &self,
        flight: &Flight,
    ) -> impl Iterator<Item = Fingerprint> + use<C, T> {
        let of_task = self.any_task(flight.task).map(|it| it.fingerprints(flight.role));
        of_task.into_iter().flatten().chain(self.checks.reconstructions.checked_by(flight.job))
    }
}
