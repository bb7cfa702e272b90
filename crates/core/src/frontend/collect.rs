//! What comes back from servers: outputs, and word that there will be none.

use std::time::Duration;

use super::group::Parity;
use super::link::State;
use super::task::Purpose;
use super::{Answer, Frontend, Refusal};
use crate::protocol::{DropReason, JobId, News, ToFrontend};
use crate::{Code, Digest, Time};

impl<C: Code, T> Frontend<C, T> {
    pub(super) fn hear(&mut self, index: usize, message: ToFrontend<C::Output>, now: Time) {
        let link = &mut self.subset.links[index];
        link.last_heard = now;
        link.load = message.load;
        match message.news {
            News::Serving { lanes, bundles } => {
                (link.state, link.lanes, link.bundles) = (State::Up, lanes.max(1), bundles);
                if link.is_out() {
                    self.upkeep(now);
                }
            }
            News::Done { job, bundle, output, queued, .. } => {
                if self.is_what_we_asked_for(index, job, bundle, &output) {
                    self.time_job(index, job, queued, now);
                    self.take_output(job, output, now);
                } else {
                    self.cut_off(index, now);
                }
            }
            News::Dropped { job, why } => match (link.land(job), why) {
                (None, _) => self.cut_off(index, now),
                (_, DropReason::Busy) => self.give_up_on_job(job, Refusal::Overloaded, now),
                _ => self.job_lost(job, now),
            },
            News::Pulse => {}
        }
    }

    /// Every output is checked here, whatever routing believed about its server.
    fn is_what_we_asked_for(
        &mut self,
        index: usize,
        job: JobId,
        bundle: Digest,
        output: &C::Output,
    ) -> bool {
        let flights = &self.subset.links[index].flights;
        flights.iter().find(|flight| flight.job == job).is_some_and(|flight| {
            let task = self.tasks.get(&job);
            flight.bundle == bundle
                && task.is_none_or(|task| task.code.is_plausible(flight.role, output))
        })
    }

    fn time_job(&mut self, index: usize, job: JobId, queued: Duration, now: Time) {
        let link = &mut self.subset.links[index];
        link.failures = 0;
        if let Some(flight) = link.land(job)
            && let Some(version) = self.versions.get(flight.bundle)
        {
            version.stopwatch.record((now - flight.sent_at).saturating_sub(queued));
        }
    }

    fn take_output(&mut self, id: JobId, output: C::Output, now: Time) {
        let Some(task) = self.tasks.get(&id) else { return };
        let group_id = task.group();
        if let Some(group) = group_id.and_then(|group| self.groups.get_mut(&group)) {
            match &task.purpose {
                Purpose::Parity(_) => group.parity = Parity::Arrived(output.clone()),
                Purpose::Query(waiting) => {
                    if let Some((_, slot)) = waiting.seat {
                        group.outputs[slot] = Some(output.clone());
                    }
                }
            }
        }
        self.finish(id, Ok(Answer { output, reconstruction: None }), now);
        if let Some(group) = group_id {
            self.rebuild_overdue(group, now);
        }
    }

    /// The job's server died, or could not run it.
    pub(super) fn job_lost(&mut self, id: JobId, now: Time) {
        self.give_up_on_job(id, Refusal::Unavailable, now);
    }

    /// Refuses a query as soon as nothing is left that could answer it.
    fn give_up_on_job(&mut self, id: JobId, refusal: Refusal, now: Time) {
        let Some(task) = self.tasks.get(&id) else { return };
        if self.is_in_flight(id) {
            return;
        }
        let group = task.group().and_then(|group| self.groups.get_mut(&group));
        match (&task.purpose, group) {
            (Purpose::Query(_), Some(group)) if !matches!(group.parity, Parity::Missing) => return,
            (Purpose::Parity(_), Some(group)) => group.parity = Parity::Missing,
            _ => {}
        }
        self.finish(id, Err(refusal), now);
    }
}
