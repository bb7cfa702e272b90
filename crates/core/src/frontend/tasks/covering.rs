//! Redundancy before any sign of trouble: a second job, or a seat in a group.

use std::time::Duration;

use smallvec::SmallVec;

use super::Tasks;
use super::task::{Cover, Reason, Task};
use super::timers::Timer;
use crate::frontend::api::Refusal;
use crate::frontend::groups::{Group, GroupId};
use crate::frontend::plan::{Plan, Schedule, Seat};
use crate::frontend::servers::{Place, TaskId};
use crate::{Code, Role, SizeId, Time};

/// Each member counts one of a parity query's servers among its own, so no input reaches more than four servers in all.
const SERVERS_FOR_PARITY: usize = 2;
/// A group that must be full waits for more members for this long after its last one's deadline.
const DESERTED_AFTER: Duration = Duration::from_secs(2);

impl<C: Code, T> Tasks<C, T> {
    /// For a query that has just had its first job. Members never wait for their group: only the
    /// parity query does.
    pub(super) fn plan_cover(&mut self, id: TaskId, now: Time) {
        let Some(task) = self.table.get(&id).filter(|it| !it.awaits_a_lane()) else { return };
        match task.plan.cover_after().map(|age| task.schedule.began + age) {
            Some(at) if at <= now => self.cover(id, now),
            Some(at) => self.timers.set(at, Timer::Cover(id)),
            None => {}
        }
    }

    /// Carries out the plan of a query that is still unanswered.
    pub(super) fn cover(&mut self, id: TaskId, now: Time) {
        let is_uncovered =
            |it: &&Task<C, T>| matches!(it.cover, Cover::None) && it.client.is_some();
        let Some(task) = self.table.get(&id).filter(is_uncovered) else { return };
        let can_spend = self.cx.versions.get_or_add(&task.code).budget.can_spend();
        match task.plan.seat {
            Some(seat) => self.join_group(id, seat, can_spend, now),
            None if can_spend => self.send_spare(id, now),
            None => {}
        }
    }

    /// Sends a parity query, or a second job for a query that may not need one, if some server has
    /// room. The rest of its request's rows have first call on that.
    pub(super) fn send_spare(&mut self, id: TaskId, now: Time) {
        let Some(task) = self.table.get(&id) else { return };
        let arriving =
            self.arriving.filter(|&(request, until)| task.request == Some(request) && now < until);
        if let Some((_, until)) = arriving {
            self.timers.set(until, Timer::Spare(id));
        } else if task.role.is_parity() {
            if self.next_job(id, Reason::First, now).is_err() {
                self.give_up_if_hopeless(id, Refusal::Overloaded, now);
            }
        } else if self.healthy_jobs(id) < 2 {
            _ = self.next_job(id, Reason::Hedge, now);
        }
    }

    /// Seats a query in its tenant's group that is filling, or else in the next.
    fn join_group(&mut self, id: TaskId, seat: Seat, can_spend: bool, now: Time) {
        let task = &self.table[&id];
        let (code, seal_at) = (task.code.clone(), task.schedule.began + seat.seal_after);
        // Parity needs a server of its own.
        let room =
            self.cx.servers.holding_nearby(code.digest()).saturating_sub(1 + task.kept_back.len());
        let expires = task.schedule.expires;
        let tenant = task.tenant;
        if !task.may_rebuild || room == 0 || task.servers_left == 0 {
            return;
        }
        if self.waits_for_copy(id) || !self.claim_a_job(id, now) {
            return;
        }

        // A group that must be full takes whoever comes, though they share a server.
        let must_fill = self.rules.is_blind;
        let filling = self.groups.filling(code.digest(), tenant);
        let group = match filling.filter(|&it| must_fill || self.fits_in(id, it, seat)) {
            Some(group) => group,
            None if can_spend || must_fill => {
                filling.into_iter().for_each(|previous| self.seal(previous, now));
                self.groups.open(&code, tenant, seat.trial)
            }
            None => return,
        };
        let (Some(task), Some(joined)) = (self.table.get_mut(&id), self.groups.get_mut(group))
        else {
            return;
        };
        (task.cover, task.servers_left) = (Cover::Group(group), task.servers_left - 1);
        joined.join(id, task.input.clone());
        if joined.members().len() >= if must_fill { seat.members } else { seat.members.min(room) } {
            self.seal(group, now);
        } else if must_fill {
            self.timers.set(expires + DESERTED_AFTER, Timer::Discard(group));
        } else {
            self.timers.set(seal_at, Timer::Seal(group));
        }
    }

    /// One stall must not take two members, and nor must one rack's if there are enough of those.
    fn fits_in(&self, id: TaskId, group: GroupId, seat: Seat) -> bool {
        let (places, bundle) = (self.places_of(group), self.table[&id].code.digest());
        let clash = |a: &Place, b: &Place| {
            a.server == b.server
                || a.rack == b.rack && self.cx.servers.racks_nearby(bundle) > seat.members
        };
        self.groups.get(group).is_some_and(|group| group.trial() == seat.trial)
            && !self.flights_of(id).any(|(own, _)| places.iter().any(|it| clash(it, &own)))
    }

    /// Where the jobs of a group's members and its parity run.
    pub(super) fn places_of(&self, group: GroupId) -> SmallVec<[Place; 8]> {
        let tasks = self.groups.get(group).into_iter().flat_map(Group::tasks);
        tasks.flat_map(|task| self.flights_of(task)).map(|(place, _)| place).collect()
    }

    /// Closes the group to new members, and sends the best that fits the time that they have left.
    pub(super) fn seal(&mut self, id: GroupId, now: Time) {
        let Some(group) = self.groups.seal(id, |member| self.table.contains_key(&member)) else {
            return;
        };
        let (code, members) = (group.code(), group.members());
        let expiries = members.iter().filter_map(|it| Some(self.table.get(it)?.schedule.expires));
        let left = expiries.min().expect("some member waits") - now;
        let trial = group.trial().filter(|it| code.sizes()[it.index()].members == members.len());
        let size = match trial {
            _ if self.rules.is_blind => code.best_size(members.len()),
            Some(size) => Some(size),
            None if members.len() == 1 => {
                let member = members[0];
                self.dissolve(id, now);
                return self.send_spare(member, now);
            }
            None => self
                .cx
                .versions
                .get_or_add(code)
                .best_role(members.len(), left)
                .and_then(Role::size),
        };
        match size {
            Some(size) => self.send_parity(id, size, now),
            None => self.dissolve(id, now),
        }
    }

    /// A group that will have no parity output is none, and its members must not wait for it.
    pub(super) fn dissolve(&mut self, id: GroupId, now: Time) {
        let Some(group) = self.groups.dissolve(id) else { return };
        let parity = group.parity_task().and_then(|task| self.table.get(&task));
        let was_harmless = !parity.is_some_and(Task::had_trouble);
        for &member in group.members() {
            let Some(task) = self.table.get_mut(&member) else { continue };
            task.cover = Cover::None;
            task.servers_left += usize::from(was_harmless);
            // A parity query that a server took and lost was its one group's, and it gets no other.
            task.may_rebuild &= was_harmless;
            if self.flights_of(member).next().is_none() {
                let refusal = if was_harmless { Refusal::Overloaded } else { Refusal::Unavailable };
                self.try_again(member, refusal, now);
            }
        }
    }

    /// Call this after every event, so that nothing is rebuilt from a contradicted server's output.
    pub fn spoil_doubted_groups(&mut self, now: Time) {
        let doubted = self.checks.rechecks.doubted.drain(..);
        for member in Vec::from_iter(doubted.flat_map(|bundle| self.groups.spoil(bundle))) {
            if self.table.get(&member).is_some_and(Task::had_trouble) {
                self.try_again(member, Refusal::Unavailable, now);
            }
        }
    }

    fn send_parity(&mut self, id: GroupId, size: SizeId, now: Time) {
        let group = self.groups.get_mut(id).expect("it has live tasks");
        let members = || group.members().iter().filter_map(|member| self.table.get(member));
        let (inputs, tenant) = (group.inputs().to_vec(), group.tenant());
        let most_patient = members().max_by_key(|task| task.schedule.expires).expect("one waits");
        let (code, role, expires) =
            (group.code().clone(), Role::Parity(size), most_patient.schedule.expires);
        let plan = Plan { backup_after: None, seat: None, ..most_patient.plan };
        let request = most_patient.request;
        let mut kept_back = SmallVec::from_iter(members().flat_map(|it| it.kept_back.clone()));
        kept_back.dedup();
        let priority = members().map(|task| task.priority).min().unwrap_or_default();
        let lanes = most_patient.schedule.timing.width.lanes;
        let version = self.cx.versions.get_or_add(&code);
        let schedule =
            Schedule::new(version.latency.timing_on(lanes, role, expires - now), now, expires);
        version.budget.spend(version.latency.cost(role));
        self.stats.count_group(group.members().len());

        let task = Task::new(code, role, group.encode(size), schedule, plan);
        let task = self.add(Task {
            cover: Cover::Group(id),
            priority,
            members: inputs,
            tenant,
            request,
            kept_back,
            servers_left: SERVERS_FOR_PARITY,
            ..task
        });
        self.groups.get_mut(id).expect("it has live tasks").set_parity_task(task);
        self.send_spare(task, now);
    }
}
