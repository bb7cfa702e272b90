//! What servers say of their jobs, and what follows when they say nothing.

use std::time::Duration;

use super::task::{Cover, Setback, Task, Why};
use super::{MAY_WAKE_WITHIN, Tasks};
use crate::frontend::api::{Action, Refusal};
use crate::frontend::checks::Case;
use crate::frontend::context::SLOWEST_HEARTBEAT;
use crate::frontend::plan::Sample;
use crate::frontend::quarantine::MOST_CRASHES;
use crate::frontend::servers::{Disconnect, FailedRecheck, Flight, Verdict};
use crate::protocol::{DropReason, JobId, LinkId, Priority, RanOn, ToFrontend, Update};
use crate::{Code, Digest, Fingerprint, Role, SizeId, Time};

impl<C: Code, T> Tasks<C, T> {
    pub fn hear(&mut self, link: LinkId, message: ToFrontend<C::Output>, now: Time) {
        if !self.cx.servers.heard(link, message.load, now) {
            return;
        }
        match message.update {
            Update::Serving { lanes, bundles, .. } => {
                self.cx.servers.serving(link, lanes, bundles);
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
            Update::Done { job, bundle, output, queued, ran, ran_on } => {
                if let Some(fault) = self.fault_in(link, job, bundle, &output) {
                    return self.cut_off(link, fault, now);
                }
                let flight = self.cx.servers.land(link, job, now).expect("it has been checked");
                self.note_trip(&flight, queued + ran, now);
                self.note_for_copies(job);
                if ran_on == RanOn::CpuAfterFailure {
                    self.inputs_of(&flight).for_each(|input| self.cx.cpu_only.flag(input, now));
                } else if !(flight.cpu_only && ran_on == RanOn::Cpu) {
                    // A job's odds are reckoned from the start that was planned for it.
                    let planned = flight.planned_wait.min(queued);
                    let total = now - (flight.sent_at + planned);
                    let sample = Sample { total, queued: queued - planned, ran };
                    self.time_job(link, &flight, sample, now);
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
                }
                self.job_done(link, &flight, output, is_proven, now);
            }
            Update::Dropped { job, why } => match self.cx.servers.land(link, job, now) {
                Some(flight) => {
                    // No server keeps a job waiting for so long, so it came too late to wait at all.
                    if why == DropReason::Busy && now > flight.expires {
                        self.note_trip(&flight, Duration::ZERO, now);
                    }
                    self.report_inputs(link, &flight, why, now);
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
            Update::Heartbeat | Update::Collected { .. } | Update::Epochs(_) => {}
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
        // A task keeps its code, though its version be dropped. Without either, nobody gets the output.
        let code = self.table.get(&job).map(|task| &task.code);
        let code = code.or_else(|| Some(&self.cx.versions.get(bundle)?.code));
        let is_plausible = |role| code.is_none_or(|code| code.is_plausible(role, output));
        match self.cx.servers.flight(link, job) {
            Some((_, flight)) if flight.bundle != bundle => Some(Disconnect::WrongBundle),
            Some((_, flight)) if is_plausible(flight.role) => None,
            _ => Some(Disconnect::Garbage),
        }
    }

    fn time_job(&mut self, link: LinkId, flight: &Flight, sample: Sample, now: Time) {
        let Some(version) = self.cx.versions.get_mut(flight.bundle) else { return };
        let usual = version.latency.measured(flight.role);
        let is_prompt = usual.is_none_or(|it| sample.service() <= it.overdue + it.grace / 2);
        self.cx.servers.finished_job(link, is_prompt);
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
            version.latency.record(flight.role, sample);
        }
    }

    fn clear_inputs(&mut self, link: LinkId, flight: &Flight, now: Time) {
        if let Some(task) = self.any_task_mut(flight.job).filter(|_| flight.role == Role::Model) {
            task.is_harmless = true;
            self.trust_copies(flight.job, now);
        }
        if !self.quarantine.is_empty() {
            self.inputs_of(flight).for_each(|input| self.quarantine.clear(input));
        }
        if !self.cx.cpu_only.is_empty() && self.cx.servers.has_backend(link) {
            self.inputs_of(flight).for_each(|input| self.cx.cpu_only.clear(input));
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
        let copies = (flight.role == Role::Model).then(|| self.unanswered_copies(flight.job));
        let copies = Vec::from_iter(copies.into_iter().flatten().map(|it| (it, output.clone())));
        let is_harmless = self.any_task(flight.job).is_some_and(|it| it.is_harmless);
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
        let id = flight.job;
        let Some(task) = self.table.get_mut(&id) else { return };
        if let (Role::Model, Role::Parity(size)) = (task.role, flight.role) {
            return self.smaller_job_done(id, size, output, now);
        }
        // Now we know that the input was not what its other jobs failed on.
        for failed in std::mem::take(&mut task.failed_on) {
            if self.rules.resends {
                self.cx.servers.failed_job(failed);
            }
        }
        if is_proven && !flight.cpu_only {
            self.spot_check(id, link, &output, now);
        }
        self.take_output(id, output, now);
    }

    /// Runs a task that has just been answered, and so is known to be harmless, on one more server:
    /// one that gets no other way to show that it has recovered, or now and then any of its class.
    fn spot_check(&mut self, id: JobId, link: LinkId, output: &C::Output, now: Time) {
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

    fn smaller_job_done(&mut self, id: JobId, size: SizeId, output: C::Output, now: Time) {
        let task = self.table.get_mut(&id).expect("its job was just done");
        if matches!(task.cover, Cover::Alone) && task.may_rebuild {
            let member = (id, task.input.clone());
            task.cover =
                Cover::Group(self.groups.of_one(&task.code, task.tenant, member, size, output));
        }
        self.release(id, now);
        // If its client will not take this reconstruction, it has only its own job to hope for.
        if self.table.contains_key(&id) && self.reconstruction(id).is_none() {
            self.table.entry(id).and_modify(|task| task.may_rebuild = false);
        }
        let lacks_room =
            |it: &Task<C, T>| it.setback == Setback::CrowdedOut && now < it.schedule.last_start;
        let is_crowded = self.table.get(&id).is_some_and(lacks_room);
        self.try_again(id, if is_crowded { Refusal::Overloaded } else { Refusal::Deadline }, now);
    }

    fn report_inputs(&mut self, link: LinkId, flight: &Flight, why: DropReason, now: Time) {
        // A timeout often comes after another server's answer.
        let is_cleared = flight.role == Role::Model
            && self.any_task(flight.job).is_some_and(|it| it.is_harmless);
        if is_cleared
            || !matches!(why, DropReason::Failed | DropReason::Crashed | DropReason::BackendFailed)
        {
            return;
        }
        for input in self.inputs_of(flight) {
            match why {
                DropReason::Failed => self.quarantine.report_failure(input),
                DropReason::Crashed => {
                    self.quarantine.report_crashes(input, 1, flight.sent_at, now)
                }
                // Its server cannot keep an input from its backend, so only a refusal will.
                _ if flight.cpu_only && flight.role == Role::Model => {
                    self.quarantine.report_crashes(input, MOST_CRASHES, flight.sent_at, now)
                }
                _ => {
                    let is_in_use = |it: &Task<C, T>| self.copies.was_answered(it.tenant, input);
                    let may_be_an_outage = flight.role.is_parity()
                        || now >= flight.hangs_at
                        || self.any_task(flight.job).is_some_and(is_in_use);
                    self.cx.cpu_only.strike(input, flight.sent_at, may_be_an_outage, now);
                    continue;
                }
            }
            // It may have ended the backend before it failed on the CPU.
            if self.cx.servers.has_backend(link) {
                self.cx.cpu_only.flag(input, now);
            }
        }
    }

    fn job_dropped(&mut self, link: LinkId, flight: &Flight, why: DropReason, now: Time) {
        let id = flight.job;
        if matches!(why, DropReason::BackendFailed | DropReason::Crashed) {
            let may_turn_to_a_cpu = !flight.cpu_only && self.is_cpu_only(id, now);
            if let Some(task) = self.table.get_mut(&id) {
                task.suffer(Setback::Stalled);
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
            && self.checks.rechecks.job_ran(&mut self.cx, (link, id), None, now)
        {
            return;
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
                    task.tried.retain(|tried| *tried != link);
                }
                return self.try_again(id, Refusal::Deadline, now);
            }
            DropReason::Failed => return self.job_in_trouble(id, false, now),
            DropReason::Undecodable => return self.job_undecodable(id, now),
            DropReason::Busy | DropReason::Cancelled | DropReason::Overran => Refusal::Overloaded,
            _ => Refusal::Unavailable,
        };
        if why == DropReason::Overran {
            task.note_overrun(link);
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
        let is_replaced = flight.written_off && self.counted_on(id) > 0;
        let goes_on = !self.rules.is_blind && !is_replaced && self.is_needed(id);
        let mut is_sent = goes_on && self.next_job(id, Why::TurnedAway, now).is_ok();
        // Other servers come first, but this one may well have the next opening.
        if goes_on && had_no_room && self.forgive(id, link) && !is_sent {
            is_sent = self.next_job(id, Why::TurnedAway, now).is_ok();
        }
        if !is_sent {
            self.retry_later(id, now);
            self.give_up_if_hopeless(id, refusal, now);
        }
    }

    /// For a job that gave no usable output, by no known fault of its input. Every policy sends
    /// another, to a server that it has tried if none is left.
    fn ask_again(&mut self, link: LinkId, flight: &Flight, now: Time) {
        let id = flight.job;
        if flight.role != Role::Model {
            return self.job_in_trouble(id, false, now);
        }
        let Some(task) = self.table.get(&id) else { return };
        if task.tried.len() + task.kept_back.len() >= self.cx.servers.holding(flight.bundle)
            || !self.cx.servers.serves(link, flight.bundle)
        {
            self.forget_full_servers(id);
        }
        let goes_on = self.counted_on(id) == 0 && self.is_needed(id);
        if goes_on && self.next_job(id, Why::Trouble, now).is_err() {
            self.retry_later(id, now);
        }
        self.give_up_if_hopeless(id, Refusal::Unavailable, now);
    }

    /// The job is overdue, or its server has stalled or gone.
    pub(super) fn job_in_trouble(&mut self, id: JobId, is_stalled: bool, now: Time) {
        let Some(task) = self.table.get_mut(&id) else { return };
        task.suffer(if is_stalled { Setback::Stalled } else { Setback::Overdue });
        self.try_again(id, Refusal::Unavailable, now);
    }

    /// Closes a link that is stuck or talks nonsense.
    pub(super) fn cut_off(&mut self, link: LinkId, why: Disconnect, now: Time) {
        self.cx.actions.push_back(Action::Disconnect(link, why));
        self.lose_jobs(link, why == Disconnect::Stuck, now);
    }

    pub fn link_down(&mut self, link: LinkId, now: Time) {
        self.lose_jobs(link, false, now);
    }

    /// If the server `might_have_woken`, its queries are lost by our doing. So it does not count among
    /// their servers, and every policy asks again for as long as they have time.
    fn lose_jobs(&mut self, link: LinkId, might_have_woken: bool, now: Time) {
        // The kernel too gives up on a server that is paused, once its socket is full.
        if might_have_woken || self.cx.servers.has_stalled(link, 2 * SLOWEST_HEARTBEAT, now) {
            self.owe_jobs(link);
        }
        for flight in self.cx.servers.link_down(link, now) {
            self.lose_job(&flight, might_have_woken);
            self.gave_no_output(&flight, true, now);
            self.job_in_trouble(flight.job, true, now);
        }
    }

    /// Its jobs never got there, for all we know, so they have harmed nobody.
    pub fn unreachable(&mut self, link: LinkId, now: Time) {
        self.owe_jobs(link);
        let had_servers = self.cx.servers.in_service() > 0;
        let flights = self.cx.servers.link_down(link, now);
        if had_servers && self.cx.servers.in_service() == 0 {
            self.renewal_due = now + MAY_WAKE_WITHIN;
        }
        for flight in flights {
            self.lose_job(&flight, true);
            self.gave_no_output(&flight, false, now);
            self.job_in_trouble(flight.job, true, now);
        }
    }

    fn owe_jobs(&mut self, link: LinkId) {
        for (&id, task) in self.table.iter_mut().filter(|it| it.1.role == Role::Model) {
            task.must_retry |= task.awaits_a_lane() || self.cx.servers.flight(link, id).is_some();
        }
    }

    fn lose_job(&mut self, flight: &Flight, was_harmless: bool) {
        self.table.entry(flight.job).and_modify(|it| it.servers_left += usize::from(was_harmless));
        self.allow_second_tries(flight.job);
    }

    /// The inputs of a job that has just ended.
    fn inputs_of(&self, flight: &Flight) -> impl Iterator<Item = Fingerprint> + use<C, T> {
        let of_task = self.any_task(flight.job).map(|it| it.fingerprints(flight.role));
        of_task.into_iter().flatten().chain(self.checks.reconstructions.checked_by(flight.job))
    }

    fn gave_no_output(&mut self, flight: &Flight, is_lost: bool, now: Time) {
        self.note_for_copies(flight.job);
        self.checks.job_dropped(&mut self.cx, flight, is_lost, now);
        // A lost link's other jobs are about to turn to their groups.
        self.spoil_doubted_groups(now);
    }
}
