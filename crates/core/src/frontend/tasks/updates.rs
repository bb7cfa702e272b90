//! Messages from servers, and the outputs that they bring.

use std::time::Duration;

use super::Tasks;
use super::task::{Cover, Setback, Task};
use crate::frontend::api::Refusal;
use crate::frontend::checks::Case;
use crate::frontend::plan::Sample;
use crate::frontend::servers::{Disconnect, FailedRecheck, Flight, TaskId, Verdict};
use crate::protocol::{
    DropReason, JobId, LinkId, Passing, Priority, RanOn, Sharing, ToFrontend, Update,
};
use crate::{Code, Digest, Role, SizeId, Time};

impl<C: Code, T> Tasks<C, T> {
    pub fn handle_message(&mut self, link: LinkId, message: ToFrontend<C::Output>, now: Time) {
        if !self.cx.servers.heard(link, message.load, now) {
            return;
        }
        match message.update {
            Update::Serving { lanes, bundles, .. } => {
                self.cx.servers.serving(link, lanes, bundles, now);
                self.checks.rechecks.review(&mut self.cx, now);
                if self.cx.servers.needs_a_stand_in(link) {
                    self.upkeep(now);
                }
            }
            Update::Rechecking(bundle) => self.cx.servers.note_contradicted(link, bundle, None),
            Update::FailedRecheck(bundle, id) => {
                self.cx.servers.note_contradicted(link, bundle, Some(id));
                if let Some(server) = self.cx.servers.info(link).cloned() {
                    let (verdict, witnesses) = (Verdict::Failed, Vec::new());
                    let failed = FailedRecheck { id, server, bundle, verdict, witnesses };
                    self.checks.rechecks.fail(failed);
                }
            }
            Update::Done { job, bundle, output, queued, ran, ran_on, sharing } => {
                if let Some(fault) = self.fault_in(link, job, bundle, &output) {
                    return self.cut_off(link, fault, now);
                }
                let flight = self.cx.servers.land(link, job, now).expect("it has been checked");
                self.note_trip(&flight, queued + ran, now);
                self.note_for_copies(flight.task);
                if ran_on == RanOn::CpuAfterFailure {
                    self.inputs_of(&flight).for_each(|input| self.cx.cpu_only.flag(input, now));
                } else if !(flight.cpu_only && ran_on == RanOn::Cpu) {
                    // A job's odds are reckoned from the start that was planned for it.
                    let planned = flight.planned_wait.min(queued);
                    let total = now - (flight.sent_at + planned);
                    let sample = Sample { total, queued: queued - planned, ran };
                    self.record_latency(link, &flight, (sample, sharing), now);
                }
                if self.checks.rechecks.job_ran(&mut self.cx, (link, job), Some(&output), now) {
                    return;
                }
                if !self.confirm(link, &flight, &output) {
                    self.gave_no_output(&flight, false, now);
                    return self.ask_again(link, &flight, now);
                }
                let is_proven = ran_on == RanOn::Usual;
                if is_proven {
                    self.clear_inputs(link, &flight, now);
                } else if !self.quarantine.is_empty() {
                    self.inputs_of(&flight).for_each(|it| self.quarantine.note_cpu_answer(it));
                }
                self.job_done(link, &flight, output, is_proven, now);
            }
            Update::Dropped { job, why } => match self.cx.servers.land(link, job, now) {
                Some(flight) => {
                    // No server keeps a job waiting for so long, so it came too late to wait at all.
                    if why == DropReason::Busy && now > flight.expires {
                        self.note_trip(&flight, Duration::ZERO, now);
                    }
                    self.blame_inputs(link, &flight, why, now);
                    self.job_dropped(link, &flight, why, now);
                }
                None => self.cut_off(link, Disconnect::Garbage, now),
            },
            update @ (Update::Class(_) | Update::Tolerates(_)) => {
                self.cx.servers.numerics(link).into_iter().for_each(|it| it.hear(&update))
            }
            Update::Appeals(bundle, input) => {
                self.checks.rechecks.adopt(&mut self.cx, bundle, &input, now)
            }
            Update::Heartbeat
            | Update::Collected { .. }
            | Update::Epochs(_)
            | Update::Failures(_) => {}
        }
    }

    /// Every output is checked here, whatever routing believed about its server.
    fn fault_in(
        &self,
        link: LinkId,
        job: JobId,
        bundle: Digest,
        output: &C::Output,
    ) -> Option<Disconnect> {
        let Some((_, flight)) = self.cx.servers.flight(link, job) else {
            return Some(Disconnect::Garbage);
        };
        if flight.bundle != bundle {
            return Some(Disconnect::WrongBundle);
        }
        // A task keeps its code, though its version be dropped. Without either, nobody gets the output.
        let code = self.table.get(&flight.task).map(|task| &task.code);
        let code = code.or_else(|| Some(&self.cx.versions.get(bundle)?.code))?;
        (!code.is_plausible(flight.role, output)).then_some(Disconnect::Garbage)
    }

    fn record_latency(
        &mut self,
        link: LinkId,
        flight: &Flight,
        (sample, sharing): (Sample, Sharing),
        now: Time,
    ) {
        let Some(version) = self.cx.versions.get_mut(flight.bundle) else { return };
        self.cx.servers.note_widest(link, flight, sharing.widest);
        let sample = version.latency.on_one_lane(flight.role, sample, sharing, flight.width);
        let usual = version.latency.measured(flight.role);
        let late =
            usual.map(|it| (sample.service().saturating_sub(it.overdue + it.grace / 2), it.turn));
        let (late, turn) = late.unwrap_or_default();
        self.cx.servers.finished_job(link, late, turn, now);
        // A spot check runs only when its server has time to spare, so its time is not a query's.
        if flight.extra && flight.priority.yields() {
            return;
        }
        // The server may share our machine, and so our pause.
        if flight.role == Role::Model && !self.pauses.was_long_within(sample.ran, now) {
            version.latency.note(sample);
        }
        if flight.sent_at < self.pauses.woke_at {
            return;
        }
        if let Some(usual) = usual.filter(|_| flight.role == Role::Model) {
            self.cx.servers.time_answer(link, flight, sample.service(), usual.median, now);
        }
        // Nothing watches a spot check, so a stall under it would pass for the model's own time.
        let may_have_stalled = flight.stalled || self.checks.spot.awaits(flight.job);
        if !may_have_stalled && self.cx.servers.is_typical(link, flight.bundle) {
            version.latency.learn_sharing(flight.role, sharing);
            version.latency.record(flight.role, sample);
            let was_hurried = Passing::allowed_by(flight.expires - now).is_none();
            if was_hurried {
                version.latency.fit_early(|| self.cx.servers.usage(flight.bundle, now).busy);
            }
        }
    }

    /// An input that `is_proven` harmless may be run again as a check.
    fn job_done(
        &mut self,
        link: LinkId,
        flight: &Flight,
        output: C::Output,
        is_proven: bool,
        now: Time,
    ) {
        self.checks.job_done(&mut self.cx, (link, flight), &output, now);
        let copies = (flight.role == Role::Model).then(|| self.unanswered_copies(flight.task));
        let copies = Vec::from_iter(copies.into_iter().flatten().map(|it| (it, output.clone())));
        let is_harmless = self.any_task(flight.task).is_some_and(|it| it.is_harmless);
        self.use_output(link, flight, output, is_proven, now);
        for (copy, output) in copies {
            if let Some(task) = self.table.get_mut(&copy) {
                task.is_harmless |= is_harmless;
                self.take_output(copy, output, now);
            }
        }
    }

    fn use_output(
        &mut self,
        link: LinkId,
        flight: &Flight,
        output: C::Output,
        is_proven: bool,
        now: Time,
    ) {
        let id = flight.task;
        let Some(task) = self.table.get_mut(&id) else { return };
        if let (Role::Model, Role::Parity(size)) = (task.role, flight.role) {
            return self.smaller_job_done(id, size, output, now);
        }
        // Now we know that the input was not what its other jobs failed on.
        for failed in std::mem::take(&mut task.failed_on) {
            if self.rules.resends {
                self.cx.servers.failed_job(failed, now);
            }
        }
        if is_proven && !flight.cpu_only {
            self.spot_check(id, link, &output, now);
        }
        self.take_output(id, output, now);
    }

    /// Runs a task that has just been answered, and so is known to be harmless, on one more server:
    /// one that gets no other way to show that it has recovered, or now and then any of its class.
    fn spot_check(&mut self, id: TaskId, link: LinkId, output: &C::Output, now: Time) {
        let (Task { code, role, input, .. }, cx) = (&self.table[&id], &mut self.cx);
        let Some(witness) = cx.servers.witness(link) else { return };
        let case = || Case::new(code.clone(), *role, input.clone(), (witness, output.clone()));
        self.checks.spot.count(cx, (code, witness), case, now);
        let slow = cx.servers.due_a_probe(code.digest(), now);
        if let Some(slow) = slow.filter(|&it| it != link && *role == Role::Model)
            && cx.versions.get_or_add(code).budget.spend_probe()
        {
            cx.servers.probed(slow, now);
            self.checks.spot.ask(cx, case(), (slow, Priority::LIVE), now);
        }
    }

    fn smaller_job_done(&mut self, id: TaskId, size: SizeId, output: C::Output, now: Time) {
        let task = self.table.get_mut(&id).expect("its job was just done");
        if matches!(task.cover, Cover::Alone) && task.may_rebuild {
            let member = (id, task.input.clone());
            task.cover =
                Cover::Group(self.groups.of_one(&task.code, task.tenant, member, size, output));
        }
        self.rebuild_if_due(id, now);
        // If its client will not take this reconstruction, it has only its own job to hope for.
        if self.table.contains_key(&id) && self.reconstruction(id).is_none() {
            self.table.entry(id).and_modify(|task| task.may_rebuild = false);
        }
        let lacks_room =
            |it: &Task<C, T>| it.setback == Setback::CrowdedOut && now < it.schedule.last_start;
        let is_crowded = self.table.get(&id).is_some_and(lacks_room);
        self.try_again(id, if is_crowded { Refusal::Overloaded } else { Refusal::Deadline }, now);
    }
}
