//! Groups: how they fill, when they are sealed, and what can be rebuilt from them.

use std::sync::Arc;

use smallvec::SmallVec;

use super::routing::Needs;
use super::task::{Purpose, Task};
use super::timers::Timer;
use super::timing::Timing;
use super::{Answer, Frontend, LinkId, Policy, Reconstruction};
use crate::protocol::JobId;
use crate::{Code, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GroupId(u64);

/// Where a job was sent.
#[derive(Clone, Copy)]
pub struct Place {
    pub link: LinkId,
    pub rack: u32,
}

/// Up to k queries for one bundle. An output gets in only through its own task, after its digest
/// has been checked, so the decoder never sees another group's or another version's.
pub struct Group<C: Code> {
    code: Arc<C>,
    // One entry for each member, in slot order.
    members: Vec<JobId>,
    inputs: Vec<C::Input>,
    pub outputs: Vec<Option<C::Output>>,
    pub parity: Parity<C::Output>,
    pub places: SmallVec<[Place; 8]>,
    /// When the most patient member gives up.
    expires: Time,
    /// Members and parity that have not ended yet. A sealed group goes with the last of them.
    live_tasks: usize,
}

pub enum Parity<O> {
    /// The group is still taking members.
    Unsent,
    Running,
    Arrived(O),
    /// It was not worth sending, or was lost.
    Missing,
}

impl<C: Code> Group<C> {
    pub fn is_open(&self) -> bool {
        matches!(self.parity, Parity::Unsent)
    }
}

impl<C: Code, T> Frontend<C, T> {
    /// Starts a version's next group, sealing the one that was open.
    pub(super) fn open_group(&mut self, code: &Arc<C>, now: Time) -> GroupId {
        if let Some(previous) = self.versions.get_or_add(code).open_group {
            self.seal(previous, now);
        }
        self.last_id += 1;
        let (id, size) = (GroupId(self.last_id), code.group_size());
        let group = Group {
            code: code.clone(),
            members: Vec::with_capacity(size),
            inputs: Vec::with_capacity(size),
            outputs: Vec::with_capacity(size),
            parity: Parity::Unsent,
            places: SmallVec::new(),
            expires: now,
            live_tasks: 0,
        };
        self.groups.insert(id, group);
        self.versions.get_or_add(code).open_group = Some(id);
        id
    }

    /// Returns the new member's slot.
    pub(super) fn join_group(
        &mut self,
        id: GroupId,
        member: JobId,
        input: C::Input,
        expires: Time,
        timing: Timing,
    ) -> usize {
        let group = self.groups.get_mut(&id).expect("an open group is in the table");
        group.members.push(member);
        group.inputs.push(input);
        group.outputs.push(None);
        group.expires = group.expires.max(expires);
        group.live_tasks += 1;
        if self.config.policy != Policy::Parm {
            // The last moment at which a parity query would still be of use to this member.
            self.timers.set(expires - timing.nearly_all, Timer::Seal(id));
        }
        group.members.len() - 1
    }

    /// A group is full at k members, or when its parity query needs the only server left.
    pub(super) fn seal_if_full(&mut self, id: GroupId, now: Time) {
        let group = &self.groups[&id];
        let servers = self.subset.links.iter().filter(|link| link.serves(group.code.digest()));
        if group.members.len() >= group.code.group_size().min(servers.count() - 1) {
            self.seal(id, now);
        }
    }

    /// Closes the group to new members, and sends what will protect those it has.
    pub(super) fn seal(&mut self, id: GroupId, now: Time) {
        let Some(group) = self.groups.get_mut(&id).filter(|group| group.is_open()) else { return };
        let (code, expires, places) = (group.code.clone(), group.expires, group.places.clone());
        self.versions.get_or_add(&code).open_group = None;
        group.parity = Parity::Missing;
        if group.live_tasks == 0 {
            self.groups.remove(&id);
            return;
        }

        let timing = self.versions.timing(code.digest(), expires - now);
        let needs = Needs { bundle: code.digest(), timing, apart_from: &places };
        let Some(route) = self.route(&needs, now) else { return };
        let task_id = self.new_task_id();
        let group = self.groups.get_mut(&id).expect("it has live tasks");
        if let [only] = group.members[..] {
            // The same work buys a group of one an exact answer.
            return self.send(only, route, now);
        }
        group.parity = Parity::Running;
        group.live_tasks += 1;
        let (input, purpose) = (code.encode(&group.inputs), Purpose::Parity(id));
        self.tasks.insert(task_id, Task { code, input, expires, purpose, tried: SmallVec::new() });
        self.timers.set(expires, Timer::Expire(task_id));
        self.send(task_id, route, now);
    }

    /// Notes that one of the group's tasks has ended.
    pub(super) fn leave_group(&mut self, id: GroupId) {
        let Some(group) = self.groups.get_mut(&id) else { return };
        group.live_tasks -= 1;
        if group.live_tasks == 0 && !group.is_open() {
            self.groups.remove(&id);
        }
    }

    /// Answers each overdue member that the group can rebuild.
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
        let Purpose::Query(waiting) = &self.tasks.get(&member)?.purpose else { return None };
        let lost = group.outputs.iter().filter(|output| output.is_none()).count();
        if now < waiting.hold_until || lost > group.code.losses_covered() {
            return None;
        }

        let rebuilt = group.code.decode(slot, parity, &group.outputs);
        let reconstruction = Some(Reconstruction {
            group: id.0,
            slot,
            confidence: rebuilt.confidence,
            members: group.inputs.clone(),
            arrived: group.outputs.iter().map(Option::is_some).collect(),
        });
        let answer = Answer { output: rebuilt.output, reconstruction };
        (rebuilt.confidence >= waiting.min_confidence).then_some((member, answer))
    }
}
