//! Answers an overdue query from the rest of its group.

use super::group::{GroupId, Parity};
use super::{Answer, Frontend, Reconstruction};
use crate::protocol::JobId;
use crate::{Code, Time};

impl<C: Code, T> Frontend<C, T> {
    /// Ends the task's hold.
    pub(super) fn release(&mut self, id: JobId, now: Time) {
        if let Some(group) = self.tasks.get(&id).and_then(|task| task.group) {
            self.rebuild_overdue(group, now);
        }
    }

    /// Answers each member whose hold has ended, if the group can rebuild it.
    pub(super) fn rebuild_overdue(&mut self, id: GroupId, now: Time) {
        let size = self.groups.get(&id).map_or(0, |group| group.members.len());
        for slot in 0..size {
            if let Some((member, answer)) = self.rebuild(id, slot, now) {
                self.finish(member, Ok(answer), now);
            }
        }
    }

    fn rebuild(&self, id: GroupId, slot: usize, now: Time) -> Option<(JobId, Answer<C>)> {
        let group = self.groups.get(&id)?;
        let Parity::Arrived(parity) = &group.parity else { return None };
        let member = group.members[slot];
        let waiting = self.tasks.get(&member)?.waiting.as_ref()?;
        if now < waiting.hold_until
            || group.lost() > group.code.losses_covered()
            || self.versions.get(group.code.digest())?.tenants.is_withheld(group.tenant)
        {
            return None;
        }

        let rebuilt = group.code.decode(group.size, slot, parity, &group.outputs);
        let reconstruction = Some(Reconstruction {
            group: id.0,
            size: group.size,
            slot,
            confidence: rebuilt.confidence,
            members: group.inputs.clone(),
            arrived: group.outputs.iter().map(Option::is_some).collect(),
        });
        let answer = Answer { output: rebuilt.output, reconstruction };
        (rebuilt.confidence >= waiting.min_confidence).then_some((member, answer))
    }
}
