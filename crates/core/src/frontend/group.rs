//! Groups: how they fill, and when they are sealed.

use std::sync::Arc;

use smallvec::SmallVec;

use super::task::Task;
use super::timers::Timer;
use super::timing::Schedule;
use super::{Action, Frontend, LinkId, Tenant, VersionStatus};
use crate::protocol::JobId;
use crate::{Code, Role, SizeId, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GroupId(pub u64);

/// Where a job runs.
#[derive(Clone, Copy)]
pub struct Place {
    pub link: LinkId,
    pub rack: u32,
}

/// Up to k queries of one tenant for one bundle. An output gets in only through its own task, after
/// its digest has been checked, so the decoder never sees another group's or another version's.
pub struct Group<C: Code> {
    pub code: Arc<C>,
    pub tenant: Tenant,
    // One entry for each member, in slot order.
    pub members: Vec<JobId>,
    pub inputs: Vec<C::Input>,
    pub outputs: Vec<Option<C::Output>>,
    pub parity: Parity<C::Output>,
    /// Chosen when the group is sealed.
    pub size: SizeId,
    pub places: SmallVec<[Place; 8]>,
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

    pub fn lost(&self) -> usize {
        self.outputs.iter().filter(|output| output.is_none()).count()
    }

    /// Files the output of one of the group's tasks.
    pub fn take_output(&mut self, task: JobId, output: C::Output) {
        match self.members.iter().position(|&member| member == task) {
            Some(slot) => self.outputs[slot] = Some(output),
            None => self.parity = Parity::Arrived(output),
        }
    }
}

impl<C: Code, T> Frontend<C, T> {
    /// Starts the tenant's next group, sealing the one that was open.
    pub(super) fn open_group(&mut self, code: &Arc<C>, tenant: Tenant, now: Time) -> GroupId {
        if let Some(previous) = self.versions.get_or_add(code).tenants.open_group(tenant) {
            self.seal(previous, now);
        }
        self.last_id += 1;
        let (id, size) = (GroupId(self.last_id), code.group_size());
        let group = Group {
            code: code.clone(),
            tenant,
            members: Vec::with_capacity(size),
            inputs: Vec::with_capacity(size),
            outputs: Vec::with_capacity(size),
            parity: Parity::Unsent,
            size: SizeId(0),
            places: SmallVec::new(),
            live_tasks: 0,
        };
        self.groups.insert(id, group);
        self.versions.get_or_add(code).tenants.get_or_add(tenant).open_group = Some(id);
        id
    }

    pub(super) fn join_group(&mut self, id: GroupId, member: JobId, now: Time) {
        let group = self.groups.get_mut(&id).expect("an open group is in the table");
        let task = &self.tasks[&member];
        group.members.push(member);
        group.inputs.push(task.input.clone());
        group.outputs.push(None);
        group.live_tasks += 1;

        // A group is full at k members, or when its parity query needs the only server left.
        let servers = self.subset.links.iter().filter(|link| link.serves(group.code.digest()));
        if group.members.len() >= group.code.group_size().min(servers.count() - 1) {
            self.seal(id, now);
        } else if !self.config.policy.fills_groups() {
            self.timers.set(task.schedule.last_call, Timer::Seal(id));
        }
    }

    /// Closes the group to new members, and sends what will protect those that still wait.
    pub(super) fn seal(&mut self, id: GroupId, now: Time) {
        let Some(group) = self.groups.get_mut(&id).filter(|group| group.is_open()) else { return };
        self.versions.get_or_add(&group.code).tenants.get_or_add(group.tenant).open_group = None;
        group.parity = Parity::Missing;
        let waiting =
            group.members.iter().filter_map(|id| Some((*id, self.tasks.get(id)?.schedule)));
        let waiting: SmallVec<[(JobId, Schedule); 4]> = waiting.collect();
        match waiting[..] {
            [] => _ = self.groups.remove(&id),
            // The same work buys a lone member an exact answer.
            [(only, _)] if !self.config.policy.fills_groups() => self.copy(only, now),
            _ => {
                let most_patient = waiting.iter().map(|(_, it)| *it).max_by_key(|it| it.expires);
                self.send_parity(id, most_patient.expect("some member waits"), now);
            }
        }
    }

    fn send_parity(&mut self, id: GroupId, schedule: Schedule, now: Time) {
        let group = self.groups.get_mut(&id).expect("it has live tasks");
        group.parity = Parity::Running;
        group.live_tasks += 1;
        self.stats.count_group(group.members.len());
        group.size = group.code.best_size(group.members.len()).expect("each count has a size");
        let (code, input) = (group.code.clone(), group.code.encode(group.size, &group.inputs));
        let role = Role::Parity(group.size);
        let tried = SmallVec::new();
        let task = self.add_task(Task {
            code,
            role,
            input,
            schedule,
            group: Some(id),
            waiting: None,
            tried,
        });
        match self.route_again(task, now) {
            Some(route) => self.send(task, route, now),
            None => self.give_up_if_hopeless(task, super::Refusal::Overloaded, now),
        }
    }

    /// Notes that one of the group's tasks has ended.
    pub(super) fn leave_group(&mut self, id: GroupId) {
        let Some(group) = self.groups.get_mut(&id) else { return };
        group.live_tasks -= 1;
        if group.live_tasks == 0 && !group.is_open() {
            self.stats.count_losses(group.lost());
            let (version, floor) =
                (self.versions.get_or_add(&group.code), self.config.agreement_floor);
            let tenant = &mut version.tenants.get_or_add(group.tenant).agreement;
            let was_too_low = tenant.is_too_low();
            tenant.sample(group, floor);
            let (agreement, withheld) = (tenant.average(), tenant.is_too_low());
            if withheld != was_too_low {
                let status = VersionStatus { agreement, withheld, ..version.status(floor) };
                self.actions.push_back(Action::CrossedFloor(status));
            }
            self.groups.remove(&id);
        }
    }
}
