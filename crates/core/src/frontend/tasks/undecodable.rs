//! A job whose lane could not decode a file in it. That is held against neither the server nor the input.

use super::Tasks;
use crate::frontend::api::{Miss, Refusal};
use crate::protocol::JobId;
use crate::{Code, Time};

impl<C: Code, T> Tasks<C, T> {
    /// A query goes back to the edge, whose own decoder has the last word. The members of a group
    /// get covers of their own, so that one damaged file costs the others none.
    pub(super) fn job_undecodable(&mut self, id: JobId, now: Time) {
        let Some(task) = self.table.get(&id) else { return };
        if !task.role.is_parity() {
            return self.finish(id, Err(Miss::UNDECODED), now);
        }
        let members = self.group_of(id).map(|it| it.members().to_vec()).unwrap_or_default();
        self.give_up_if_hopeless(id, Refusal::Unavailable, now);
        members.into_iter().for_each(|member| self.send_spare(member, now));
    }
}
