//! Notices servers that have stalled or slowed, and sends their jobs elsewhere.

use std::time::Duration;

use super::group::Parity;
use super::routing::Route;
use super::timers::Timer;
use super::timing::Schedule;
use super::{Frontend, Policy, Refusal};
use crate::protocol::JobId;
use crate::{Code, Time};

/// The most pulses that a frontend asks for, from all of its servers together.
const PULSES_PER_SECOND: u32 = 1000;
/// How often a slow server is given a spare copy of a query, to see whether it has recovered.
const PROBE_EVERY: Duration = Duration::from_millis(200);

impl<C: Code, T> Frontend<C, T> {
    /// How long a server that holds this job may stay silent.
    ///
    /// Pulses are most of a frontend's messages, so the more servers it has jobs on, the less often
    /// each is to pulse. Parity covers what that lets through.
    pub(super) fn pulse_for(&self, schedule: &Schedule) -> Option<Duration> {
        let pulse = match self.config.policy {
            // With nothing to fall back on, early warning is worth any number of messages.
            Policy::Resend => schedule.slack / 8,
            policy if policy.resends() => {
                let busy = self.subset.links.iter().filter(|link| !link.flights.is_empty());
                let affordable = Duration::from_secs(1) * busy.count() as u32 / PULSES_PER_SECOND;
                affordable.max(schedule.slack / 2)
            }
            _ => return None,
        };
        Some(pulse.max(schedule.timing.grace))
    }

    pub(super) fn next_alarm(&self) -> Option<Time> {
        let alarms = self.subset.links.iter().filter_map(|link| link.alarms());
        alarms.map(|(silent_at, overdue_at)| silent_at.min(overdue_at)).min()
    }

    /// One bad sign writes off all of a server's jobs, as most of them still have time to be saved.
    pub(super) fn check_alarms(&mut self, now: Time) {
        let mut in_trouble = Vec::new();
        for link in &mut self.subset.links {
            match link.alarms() {
                Some((silent_at, _)) if now >= silent_at => link.silent = true,
                Some((_, overdue_at)) if now >= overdue_at => link.slow_until = Some(now),
                _ => continue,
            }
            self.stats.suspicions += 1;
            for flight in link.flights.iter_mut().filter(|flight| !flight.written_off) {
                flight.written_off = true;
                in_trouble.push(flight.job);
            }
        }
        // Only now, so that no job is moved to a server that is about to be written off too.
        in_trouble.into_iter().for_each(|job| self.job_in_trouble(job, now));
    }

    /// The job's server stalled, died or talked nonsense.
    pub(super) fn job_in_trouble(&mut self, id: JobId, now: Time) {
        if self.config.policy.resends()
            && self.counted_on(id) == 0
            && self.is_still_needed(id)
            && let Some(route) = self.route_again(id, now)
            && self.budget.spend_resend()
        {
            self.stats.resends += 1;
            self.send(id, route, now);
        }
        self.give_up_if_hopeless(id, Refusal::Unavailable, now);
    }

    /// The server would not take the job. Sending it on is no extra work, as it never started.
    pub(super) fn job_turned_away(&mut self, id: JobId, refusal: Refusal, now: Time) {
        if !self.config.policy.is_blind()
            && self.is_still_needed(id)
            && let Some(route) = self.route_again(id, now)
        {
            self.stats.reroutes += 1;
            return self.send(id, route, now);
        }
        self.give_up_if_hopeless(id, refusal, now);
    }

    /// Turns to the group for a task in trouble, or refuses it if nothing is left that could answer.
    pub(super) fn give_up_if_hopeless(&mut self, id: JobId, refusal: Refusal, now: Time) {
        let in_flight = self.flights_of(id).next().is_some();
        let Some(task) = self.tasks.get_mut(&id) else { return };
        let group = task.group.and_then(|group| self.groups.get_mut(&group));
        match (&mut task.waiting, group) {
            (Some(waiting), Some(group)) if !matches!(group.parity, Parity::Missing) => {
                waiting.hold_until = waiting.hold_until.min(task.schedule.overdue_at);
                return self.timers.set(waiting.hold_until, Timer::Release(id));
            }
            _ if in_flight => return,
            (None, Some(group)) => group.parity = Parity::Missing,
            _ => {}
        }
        self.finish(id, Err(refusal), now);
    }

    /// A parity query is of no use once all of its members have their responses.
    fn is_still_needed(&self, id: JobId) -> bool {
        let Some(task) = self.tasks.get(&id) else { return false };
        let members = task.group.and_then(|group| self.groups.get(&group)).map(|it| &it.members);
        members.is_none_or(|members| members.iter().any(|member| self.tasks.contains_key(member)))
    }

    /// A slow server gets no queries, so without this we would never see it recover.
    pub(super) fn probe_a_slow_server(&mut self, id: JobId, now: Time) {
        let Some(task) = self.tasks.get(&id) else { return };
        let due = self.subset.links.iter().position(|link| {
            link.slow_until.is_some_and(|until| now >= until)
                && link.flights.is_empty()
                && link.serves(task.code.digest())
        });
        if let Some(index) = due
            && self.budget.spend_resend()
        {
            self.subset.links[index].slow_until = Some(now + PROBE_EVERY);
            self.send(id, Route { index, wait: Duration::ZERO }, now);
        }
    }
}
