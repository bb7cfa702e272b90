//! What comes back from servers: outputs, and word that there will be none.

use std::time::Duration;

use super::link::State;
use super::{Answer, Disconnect, Frontend, Refusal};
use crate::protocol::{DropReason, JobId, News, ToFrontend};
use crate::{Code, Digest, Time};

/// One or two jobs that fail in a row may be their inputs' fault.
const FAILED_JOBS_TO_SUSPECT: u32 = 3;

impl<C: Code, T> Frontend<C, T> {
    pub(super) fn hear(&mut self, index: usize, message: ToFrontend<C::Output>, now: Time) {
        let link = &mut self.subset.links[index];
        (link.last_heard, link.load, link.silent) = (now, message.load, false);
        match message.news {
            News::Serving { lanes, bundles, .. } => {
                (link.state, link.lanes, link.bundles) = (State::Up, lanes.max(1), bundles);
                if link.is_out() {
                    self.upkeep(now);
                }
            }
            News::Done { job, bundle, output, queued, ran } => {
                if let Some(fault) = self.fault_in(index, job, bundle, &output) {
                    return self.cut_off(index, fault, now);
                }
                self.time_job(index, job, queued, ran, now);
                self.take_output(job, output, now);
            }
            News::Dropped { job, why } => self.job_dropped(index, job, why, now),
            News::Pulse => {}
        }
    }

    /// Every output is checked here, whatever routing believed about its server.
    fn fault_in(
        &self,
        index: usize,
        job: JobId,
        bundle: Digest,
        output: &C::Output,
    ) -> Option<Disconnect> {
        let is_plausible =
            |role| self.tasks.get(&job).is_none_or(|task| task.code.is_plausible(role, output));
        match self.subset.links[index].flight(job) {
            Some(flight) if flight.bundle != bundle => Some(Disconnect::WrongBundle),
            Some(flight) if is_plausible(flight.role) => None,
            _ => Some(Disconnect::Garbage),
        }
    }

    fn time_job(&mut self, index: usize, job: JobId, queued: Duration, ran: Duration, now: Time) {
        let link = &mut self.subset.links[index];
        (link.failures, link.failed_jobs) = (0, 0);
        let Some(flight) = link.land(job) else { return };
        let Some(version) = self.versions.get_mut(flight.bundle) else { return };
        let took = (now - flight.sent_at).saturating_sub(queued);
        if version.stopwatch.learned().is_none_or(|usual| took <= usual.overdue + usual.grace / 2) {
            link.slow_until = None;
        }
        // Suspects are not typical, unless most servers are: then the model itself has slowed.
        let serving = || self.subset.links.iter().filter(|link| link.serves(flight.bundle));
        let suspects = || serving().filter(|link| link.is_suspect()).count();
        if !self.subset.links[index].is_suspect() || suspects() * 2 > serving().count() {
            version.stopwatch.record(took, ran);
        }
    }

    fn take_output(&mut self, id: JobId, output: C::Output, now: Time) {
        let group_id = self.tasks.get(&id).and_then(|task| task.group);
        if let Some(group) = group_id.and_then(|group| self.groups.get_mut(&group)) {
            group.take_output(id, output.clone());
        }
        self.finish(id, Ok(Answer { output, reconstruction: None }), now);
        if let Some(group) = group_id {
            self.rebuild_overdue(group, now);
        }
    }

    fn job_dropped(&mut self, index: usize, id: JobId, why: DropReason, now: Time) {
        let link = &mut self.subset.links[index];
        let Some(flight) = link.land(id) else {
            return self.cut_off(index, Disconnect::Garbage, now);
        };
        let group = self.tasks.get(&id).and_then(|task| self.groups.get_mut(&task.group?));
        if let Some(group) = group {
            group.places.retain(|place| place.link != link.id);
        }
        // A server that fails every job at once would look emptiest, and draw all the traffic.
        if why == DropReason::Failed && self.config.policy.resends() && self.tasks.contains_key(&id)
        {
            link.failed_jobs = link.failed_jobs.saturating_add(1);
            if link.failed_jobs >= FAILED_JOBS_TO_SUSPECT && link.slow_until.is_none() {
                link.slow_until = Some(now);
                self.stats.suspicions += 1;
            }
        }
        match why {
            // It was replaced when it was written off, or was only a probe.
            _ if flight.written_off && self.counted_on(id) > 0 => {}
            DropReason::Busy => self.job_turned_away(id, Refusal::Overloaded, now),
            DropReason::NotServing => self.job_turned_away(id, Refusal::Unavailable, now),
            DropReason::Cancelled | DropReason::Failed => self.job_in_trouble(id, now),
        }
    }
}
