//! Groups: how they fill, are sealed, and rebuild a lost member. Nothing is sent from here.

mod agreement;
mod classes;

use std::sync::Arc;

pub use agreement::{Agreement, Compared, ParityMode};
use rustc_hash::FxHashMap;

use super::api::{Answer, Reconstruction, Tenant};
use crate::frontend::servers::TaskId;
use crate::{Code, Digest, Rebuilt, SizeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GroupId(pub u64);

/// Up to k queries of one tenant for one bundle. An output gets in only through its own task, after
/// its digest has been checked, so the decoder never sees another group's or another version's.
pub struct Group<C: Code> {
    id: GroupId,
    code: Arc<C>,
    tenant: Tenant,
    // One entry for each member, in slot order.
    members: Vec<TaskId>,
    inputs: Vec<C::Input>,
    outputs: Vec<Option<C::Output>>,
    parity: Parity<C::Output>,
    trial: Option<SizeId>,
    /// Members and parity that have not ended yet. A sealed group goes with the last of them.
    live_tasks: usize,
    parity_task: Option<TaskId>,
    /// Whether one of its outputs may be from a server that has since been contradicted.
    is_spoiled: bool,
}

enum Parity<O> {
    /// The group is still taking members.
    Unsent,
    /// It is sealed, and about to be encoded or dissolved.
    Due,
    Running(SizeId),
    Arrived(SizeId, O),
}

impl<C: Code> Group<C> {
    pub fn code(&self) -> &Arc<C> {
        &self.code
    }

    pub fn tenant(&self) -> Tenant {
        self.tenant
    }

    pub fn members(&self) -> &[TaskId] {
        &self.members
    }

    pub fn inputs(&self) -> &[C::Input] {
        &self.inputs
    }

    /// The size that it is to try, if it is not to choose.
    pub fn trial(&self) -> Option<SizeId> {
        self.trial
    }

    pub fn is_open(&self) -> bool {
        matches!(self.parity, Parity::Unsent)
    }

    /// Whether it has its parity output, and no more is missing than the code covers.
    pub fn can_rebuild(&self) -> bool {
        let has_parity = matches!(self.parity, Parity::Arrived(..));
        has_parity && !self.is_spoiled && self.lost() <= self.code.losses_covered()
    }

    pub fn lost(&self) -> usize {
        self.outputs.iter().filter(|output| output.is_none()).count()
    }

    pub fn join(&mut self, member: TaskId, input: C::Input) {
        self.members.push(member);
        self.inputs.push(input);
        self.outputs.push(None);
        self.live_tasks += 1;
    }

    fn keep_members(&mut self, wanted: impl Fn(TaskId) -> bool) {
        for slot in (0..self.members.len()).rev() {
            if !wanted(self.members[slot]) {
                self.members.remove(slot);
                self.inputs.remove(slot);
                self.outputs.remove(slot);
            }
        }
    }

    /// The input of its parity query, which is to become one of its tasks.
    pub fn encode(&mut self, size: SizeId) -> C::Input {
        self.parity = Parity::Running(size);
        self.live_tasks += 1;
        self.code.encode(size, &self.inputs)
    }

    pub fn parity_task(&self) -> Option<TaskId> {
        self.parity_task
    }

    pub fn set_parity_task(&mut self, task: TaskId) {
        self.parity_task = Some(task);
    }

    /// Its members' tasks and its parity's, ended or not.
    pub fn tasks(&self) -> impl Iterator<Item = TaskId> {
        self.members.iter().copied().chain(self.parity_task)
    }

    /// Files the output of one of the group's tasks.
    pub fn take_output(&mut self, task: TaskId, output: C::Output) {
        match (self.members.iter().position(|&member| member == task), &self.parity) {
            (Some(slot), _) => self.outputs[slot] = Some(output),
            (None, &Parity::Running(size)) => self.parity = Parity::Arrived(size, output),
            (None, _) => {}
        }
    }

    /// An answer for the member, unless more is missing than the code covers or it was steered.
    pub fn rebuild_member(&self, member: TaskId) -> Option<Answer<C>> {
        let slot = self.members.iter().position(|&it| it == member)?;
        let (size, rebuilt) = self.rebuild(slot).filter(|it| !it.1.is_steered)?;
        let reconstruction = Some(Reconstruction {
            group: self.id.0,
            size,
            slot,
            confidence: rebuilt.confidence,
            members: self.inputs.clone(),
            arrived: self.outputs.iter().map(Option::is_some).collect(),
        });
        Some(Answer { output: rebuilt.output, reconstruction })
    }

    fn rebuild(&self, slot: usize) -> Option<(SizeId, Rebuilt<C::Output>)> {
        let Parity::Arrived(size, ref parity) = self.parity else { return None };
        self.can_rebuild().then(|| (size, self.code.decode(size, slot, parity, &self.outputs)))
    }

    /// Whether every member's output came, and the parity's.
    pub fn is_complete(&self) -> bool {
        matches!(self.parity, Parity::Arrived(..)) && self.lost() == 0
    }

    /// The outputs that have come, with their slots.
    pub fn outputs(&self) -> impl Iterator<Item = (usize, &C::Output)> {
        self.outputs.iter().enumerate().filter_map(|(slot, it)| Some((slot, it.as_ref()?)))
    }

    /// One member's exact output, and what it would have been rebuilt as had it been lost.
    pub fn rehearse(&mut self, turn: usize) -> Option<Compared<C>> {
        let slot = turn % self.outputs.len();
        let exact = self.outputs[slot].take()?;
        let rebuilt = self.rebuild(slot);
        self.outputs[slot] = Some(exact.clone());
        Some(Compared { input: self.inputs[slot].clone(), exact, rebuilt: rebuilt?.1.output })
    }
}

pub struct Groups<C: Code> {
    table: FxHashMap<GroupId, Group<C>>,
    /// The groups that are taking members. The key keeps versions and tenants apart.
    open: FxHashMap<(Digest, Tenant), GroupId>,
    last_id: u64,
    /// Whether a member keeps its seat if it is answered before the group is sealed.
    keep_answered: bool,
}

impl<C: Code> Groups<C> {
    pub fn new(keep_answered: bool) -> Self {
        Self { table: FxHashMap::default(), open: FxHashMap::default(), last_id: 0, keep_answered }
    }

    pub fn get(&self, id: GroupId) -> Option<&Group<C>> {
        self.table.get(&id)
    }

    pub fn get_mut(&mut self, id: GroupId) -> Option<&mut Group<C>> {
        self.table.get_mut(&id)
    }

    /// The tenant's group that is taking members.
    pub fn filling(&self, bundle: Digest, tenant: Tenant) -> Option<GroupId> {
        self.open.get(&(bundle, tenant)).copied()
    }

    /// Starts the tenant's next group. Seal the one that is filling first.
    pub fn open(&mut self, code: &Arc<C>, tenant: Tenant, trial: Option<SizeId>) -> GroupId {
        let id = self.add(code, tenant, Parity::Unsent, trial).id;
        self.open.insert((code.digest(), tenant), id);
        id
    }

    /// A group of one, whose parity output has come already.
    pub fn of_one(
        &mut self,
        code: &Arc<C>,
        tenant: Tenant,
        (member, input): (TaskId, C::Input),
        size: SizeId,
        output: C::Output,
    ) -> GroupId {
        let group = self.add(code, tenant, Parity::Arrived(size, output), None);
        group.join(member, input);
        group.id
    }

    fn add(
        &mut self,
        code: &Arc<C>,
        tenant: Tenant,
        parity: Parity<C::Output>,
        trial: Option<SizeId>,
    ) -> &mut Group<C> {
        self.last_id += 1;
        let (id, size) = (GroupId(self.last_id), code.group_size());
        self.table.entry(id).or_insert(Group {
            id,
            code: code.clone(),
            tenant,
            members: Vec::with_capacity(size),
            inputs: Vec::with_capacity(size),
            outputs: Vec::with_capacity(size),
            parity,
            trial,
            live_tasks: 0,
            parity_task: None,
            is_spoiled: false,
        })
    }

    /// Closes the group to new members. Returns it if it was open, and some member still waits.
    pub fn seal(&mut self, id: GroupId, waits: impl Fn(TaskId) -> bool) -> Option<&Group<C>> {
        let group = self.table.get_mut(&id).filter(|group| group.is_open())?;
        self.open.remove(&(group.code.digest(), group.tenant));
        group.parity = Parity::Due;
        if group.live_tasks == 0 {
            self.table.remove(&id);
        } else if !self.keep_answered {
            group.keep_members(waits);
        }
        self.table.get(&id)
    }

    /// Forgets a group that is open, if none of its members is left.
    pub fn discard_if_deserted(&mut self, id: GroupId) {
        if self.get(id).is_some_and(|group| group.live_tasks == 0) {
            self.seal(id, |_| false);
        }
    }

    /// Rebuilds nothing from the outputs that have come for this bundle so far, and returns the
    /// members that lose their cover. That is too rare to note each output's server for it.
    pub fn spoil(&mut self, bundle: Digest) -> Vec<TaskId> {
        let mut members = Vec::new();
        for group in self.table.values_mut().filter(|it| it.code.digest() == bundle) {
            if group.outputs().next().is_some() || matches!(group.parity, Parity::Arrived(..)) {
                group.is_spoiled = true;
                members.extend(&group.members);
            }
        }
        members
    }

    /// Forgets a sealed group that will have no parity output.
    pub fn dissolve(&mut self, id: GroupId) -> Option<Group<C>> {
        self.table.remove(&id)
    }

    /// Notes that one of the group's tasks has ended. Returns the group if that was its end too.
    pub fn leave(&mut self, id: GroupId) -> Option<Group<C>> {
        let group = self.table.get_mut(&id)?;
        group.live_tasks -= 1;
        match (group.live_tasks, group.is_open()) {
            (0, false) => return self.table.remove(&id),
            (0, true) if !self.keep_answered => _ = self.seal(id, |_| false),
            _ => {}
        }
        None
    }
}
