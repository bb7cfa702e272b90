//! A job that gives no output: its server rejected it, failed on it, stalled or was lost.

use super::Tasks;
use super::task::{MOST_REJECTIONS, Reason, Setback, Task};
use super::timers::Timer;
use crate::backoff::retry_after;
use crate::frontend::api::{Action, Miss, Refusal};
use crate::frontend::context::SLOWEST_HEARTBEAT;
use crate::frontend::plan::Schedule;
use crate::frontend::servers::{Absence, Disconnect, Flight, TaskId};
use crate::protocol::{DropReason, LinkId};
use crate::{Code, Role, Time};

impl<C: Code, T> Tasks<C, T> {
    pub(super) fn job_dropped(
        &mut self,
        link: LinkId,
        flight: &Flight,
        why: DropReason,
        now: Time,
    ) {
        let id = flight.task;
        if matches!(why, DropReason::BackendFailed | DropReason::Crashed) {
            let may_turn_to_a_cpu = !flight.cpu_only && self.is_cpu_only(id, now);
            if let Some(task) = self.table.get_mut(&id) {
                task.note_setback(Setback::Stalled);
                // Nobody's parity is worth a second crash.
                if task.role.is_parity() {
                    task.servers_left = 0;
                } else if why == DropReason::Crashed {
                    task.may_rebuild &= flight.role != Role::Model;
                } else if may_turn_to_a_cpu {
                    task.servers_left = 1;
                }
            }
            self.gave_no_output(flight, true, now);
            return match why {
                DropReason::Crashed => self.job_in_trouble(id, true, now),
                _ => self.ask_again(link, flight, now),
            };
        }
        // The others have an output for this input, so to fail on it is to differ.
        if matches!(why, DropReason::Failed | DropReason::Undecodable)
            && self.checks.rechecks.job_ran(&mut self.cx, (link, flight.job), None, now)
        {
            return;
        }
        // A probe's input has had an answer, so its failure keeps its server under suspicion.
        if why == DropReason::Failed && self.checks.spot.awaits(flight.job) && self.rules.resends {
            self.cx.servers.failed_job(link, now);
        }
        self.gave_no_output(flight, false, now);
        if !self.cx.servers.serves(link, flight.bundle) {
            self.forget_full_servers(id);
        }
        let Some(task) = self.table.get_mut(&id) else { return };
        let refusal = match why {
            DropReason::Failed if flight.role == Role::Model => {
                task.failed_on.push(link);
                task.may_rebuild = false;
                if self.cx.servers.holding(flight.bundle) == 1 {
                    task.allow_again(&self.cx.servers, |_, it| it == link);
                }
                return self.try_again(id, Refusal::Deadline, now);
            }
            DropReason::Failed => return self.job_in_trouble(id, false, now),
            DropReason::Undecodable => return self.job_undecodable(id, now),
            DropReason::Busy | DropReason::Cancelled | DropReason::Overran => Refusal::Overloaded,
            _ => Refusal::Unavailable,
        };
        if why == DropReason::Overran {
            task.allow_again(&self.cx.servers, |_, it| it == link);
            task.note_overrun();
        } else {
            task.servers_left += 1;
        }
        let had_no_room = matches!(why, DropReason::Busy | DropReason::Cancelled);
        if had_no_room
            && flight.priority.yields()
            && task.role == Role::Model
            && self.back_off(link, flight, why, now)
        {
            return;
        }
        // If it was written off, it was replaced then.
        let is_replaced = flight.written_off && self.healthy_jobs(id) > 0;
        let goes_on = !self.rules.is_blind && !is_replaced && self.is_needed(id);
        let mut is_sent = goes_on && self.next_job(id, Reason::Rejected, now).is_ok();
        // Other servers come first, but this one may well have the next opening.
        if goes_on && had_no_room && self.allow_same_server(id, link) && !is_sent {
            is_sent = self.next_job(id, Reason::Rejected, now).is_ok();
        }
        if !is_sent {
            self.retry_later(id, now);
            self.give_up_if_hopeless(id, refusal, now);
        }
    }

    /// A server has had no room for the task, which says nothing of its next opening. Returns whether
    /// it may be asked again.
    fn allow_same_server(&mut self, id: TaskId, link: LinkId) -> bool {
        let is_barred = |it: &&mut Task<C, T>| it.tried.contains(&link) && it.role == Role::Model;
        let task = self.table.get_mut(&id).filter(is_barred);
        let task = task.filter(|it| !it.runs_on(link, &self.cx.servers));
        let Some(task) =
            task.filter(|it| self.rules.is_budgeted() && it.rejections < MOST_REJECTIONS)
        else {
            return false;
        };
        task.allow_again(&self.cx.servers, |_, it| it == link);
        task.rejections += 1;
        true
    }

    /// A job that yields has been rejected, or stopped for a query. Returns whether its task must
    /// wait before it asks again.
    fn back_off(&mut self, link: LinkId, flight: &Flight, why: DropReason, now: Time) -> bool {
        let task = self.table.get_mut(&flight.task).expect("its job has just been dropped");
        task.allow_again(&self.cx.servers, |_, it| it == link);
        // It takes a query to stop a job, so stops cannot come faster than those do.
        if why == DropReason::Cancelled {
            task.rejections = 0;
            return false;
        }
        task.rejections += 1;
        let must_wait = task.rejections >= MOST_REJECTIONS;
        if must_wait {
            task.retry.is_forced = true;
            task.retry.at = now + retry_after((task.rejections - MOST_REJECTIONS) as u32);
            self.timers.set(task.retry.at, Timer::Retry(flight.task));
        }
        must_wait
    }

    /// The job's lane could not decode a file in it, which counts against neither server nor input.
    /// A query goes back to the edge, whose decoder has the last word. A group's members are each
    /// hedged, so that one damaged file does not leave the others without cover.
    fn job_undecodable(&mut self, id: TaskId, now: Time) {
        let Some(task) = self.table.get(&id) else { return };
        if !task.role.is_parity() {
            return self.finish(id, Err(Miss::UNDECODED), now);
        }
        let members = self.group_of(id).map(|it| it.members().to_vec()).unwrap_or_default();
        self.give_up_if_hopeless(id, Refusal::Unavailable, now);
        members.into_iter().for_each(|member| self.send_spare(member, now));
    }

    /// For a job that gave no usable output, by no known fault of its input. Every policy sends
    /// another, to a server that it has tried if none is left.
    pub(super) fn ask_again(&mut self, link: LinkId, flight: &Flight, now: Time) {
        let id = flight.task;
        if flight.role != Role::Model {
            return self.job_in_trouble(id, false, now);
        }
        let Some(task) = self.table.get(&id) else { return };
        if task.tried.len() + task.kept_back.len() >= self.cx.servers.holding(flight.bundle)
            || !self.cx.servers.serves(link, flight.bundle)
        {
            self.forget_full_servers(id);
        }
        let goes_on = self.healthy_jobs(id) == 0 && self.is_needed(id);
        if goes_on && self.next_job(id, Reason::Trouble, now).is_err() {
            self.retry_later(id, now);
        }
        self.give_up_if_hopeless(id, Refusal::Unavailable, now);
    }

    /// The job is overdue, or its server has stalled or gone.
    pub(super) fn job_in_trouble(&mut self, id: TaskId, is_stalled: bool, now: Time) {
        let Some(task) = self.table.get_mut(&id) else { return };
        task.note_setback(if is_stalled { Setback::Stalled } else { Setback::Overdue });
        self.widen(id, now);
        self.try_again(id, Refusal::Unavailable, now);
    }

    /// Gives the next job more lanes, if losing one has left too little time. A query that is late
    /// only for want of room is never widened, since it would take lanes from the next query.
    fn widen(&mut self, id: TaskId, now: Time) {
        let Some(Task { code, role, schedule, .. }) = self.table.get_mut(&id) else { return };
        let Schedule { timing, began, expires, .. } = *schedule;
        let latency = &self.cx.versions.get_or_add(code).latency;
        let lanes = latency.lanes_for(expires - now);
        if lanes > timing.width.lanes {
            *schedule =
                Schedule::new(latency.timing_on(lanes, *role, expires - began), began, expires);
        }
    }

    /// Closes a link that is stuck or talks nonsense.
    pub(super) fn cut_off(&mut self, link: LinkId, why: Disconnect, now: Time) {
        self.cx.actions.push_back(Action::Disconnect(link, why));
        self.lose_jobs(link, matches!(why, Disconnect::Stuck | Disconnect::NoGreeting), now);
    }

    pub fn link_down(&mut self, link: LinkId, now: Time) {
        self.lose_jobs(link, false, now);
    }

    /// If the server `might_have_woken`, its queries are lost by our doing. So it does not count among
    /// their servers, and every policy asks again for as long as they have time.
    fn lose_jobs(&mut self, link: LinkId, might_have_woken: bool, now: Time) {
        // The kernel too gives up on a server that is paused, once its socket is full.
        let is_silent =
            might_have_woken || self.cx.servers.has_stalled(link, 2 * SLOWEST_HEARTBEAT, now);
        if is_silent && self.cx.servers.is_up(link) {
            self.force_retries(link);
        }
        let absence = if is_silent { Absence::Silent } else { Absence::Ended };
        for (step, flight) in self.cx.servers.link_down(link, absence, now).into_iter().enumerate()
        {
            self.lose_job(&flight, might_have_woken);
            self.gave_no_output(&flight, true, now);
            self.trouble_at_step(step, flight.task, true, now);
        }
    }

    /// The link could not be opened. As far as we know its jobs never arrived, so they harmed no server.
    pub fn unreachable(&mut self, link: LinkId, now: Time) {
        self.force_retries(link);
        let flights = self.cx.servers.link_down(link, Absence::Unreachable, now);
        for (step, flight) in flights.into_iter().enumerate() {
            self.lose_job(&flight, true);
            self.gave_no_output(&flight, false, now);
            self.trouble_at_step(step, flight.task, true, now);
        }
    }

    /// The queries on this link and in the backlog will ask again under every policy.
    fn force_retries(&mut self, link: LinkId) {
        for task in self.table.values_mut().filter(|it| it.role == Role::Model) {
            task.retry.is_forced |= task.awaits_a_lane() || task.runs_on(link, &self.cx.servers);
        }
    }

    fn lose_job(&mut self, flight: &Flight, was_harmless: bool) {
        self.table.entry(flight.task).and_modify(|it| it.servers_left += usize::from(was_harmless));
        self.forget_rejections(flight.task);
    }

    pub(super) fn gave_no_output(&mut self, flight: &Flight, is_lost: bool, now: Time) {
        self.note_for_copies(flight.task);
        self.checks.job_dropped(&mut self.cx, flight, is_lost, now);
        // A lost link's other jobs are about to turn to their groups.
        self.spoil_doubted_groups(now);
    }
}
