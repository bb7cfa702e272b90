//! While servers differ and nobody knows which is right, an answer takes two that agree.

use super::Tasks;
use crate::frontend::servers::{Culprit, Flight, TaskId, Witness};
use crate::protocol::LinkId;
use crate::{Code, Role};

impl<C: Code, T> Tasks<C, T> {
    /// Whether a job's output may be used. If it needs a second server's word, its task keeps it.
    pub(super) fn confirm(&mut self, link: LinkId, flight: &Flight, output: &C::Output) -> bool {
        let Some(witness) = self.cx.servers.witness(link) else { return false };
        let (sides, bundle) = (&self.checks.rechecks.sides, flight.bundle);
        let own = Culprit { server: witness.server, bundle };
        if self.cx.servers.is_link_excluded(link, bundle) {
            return false;
        }
        // A job with no task is a check, which may be its vote.
        if !sides.is_disputed(own) || self.any_task(flight.task).is_none() {
            return true;
        }
        let task = self.table.get_mut(&flight.task).filter(|_| flight.role == Role::Model);
        let Some(task) = task else { return false };
        let is_confirmed = task.unconfirmed.iter().any(|(server, theirs)| {
            let other = Culprit { server: server.server, bundle };
            sides.can_confirm(own, other)
                && !self.cx.servers.is_excluded(other)
                && witness.numerics.allows(&*task.code, output, theirs)
        });
        // Its input has proved harmless.
        task.servers_left += usize::from(!std::mem::replace(&mut task.is_harmless, true));
        task.unconfirmed.push((witness, output.clone()));
        self.forget_full_servers(flight.task);
        is_confirmed
    }

    /// Lets the task ask the servers that had no room for it again, since no other may be left. So it
    /// may one that is no longer disputed, whose earlier output may be from before a reload mended it.
    pub(super) fn forget_full_servers(&mut self, id: TaskId) {
        let Some(task) = self.table.get_mut(&id) else { return };
        let (sides, bundle) = (&self.checks.rechecks.sides, task.code.digest());
        let is_disputed = |it: &Witness| sides.is_disputed(Culprit { server: it.server, bundle });
        task.allow_again(&self.cx.servers, |task, link| {
            !task.unconfirmed.iter().any(|(it, _)| it.link == link && is_disputed(it))
                && !task.failed_on.contains(&link)
        });
    }
}
