//! The jobs of spot checks, of trials and of votes, and what servers are told of them.

use std::sync::Arc;

use smallvec::smallvec;

use super::Tasks;
use super::sending::CHECK_TIME;
use super::task::Task;
use crate::frontend::api::{Action, Query, Refusal};
use crate::frontend::servers::{Flight, Ring};
use crate::frontend::trust::{
    Case, Culprit, Dissent, Finding, Probation, Suspect, Verdict, Witness,
};
use crate::protocol::{Dispute, Evidence, Job, JobId, LinkId, ToServer};
use crate::{Code, Digest, Role, Time};

impl<C: Code, T> Tasks<C, T> {
    /// Runs a task that has just been answered, and so is known to be harmless, on one more server:
    /// one that gets no other way to show that it has recovered, or now and then any.
    pub(super) fn spot_check(&mut self, id: JobId, link: LinkId, output: &C::Output, now: Time) {
        let Some(Task { code, role, input, .. }) = self.table.get(&id) else { return };
        let Some(witness) = self.servers.witness(link) else { return };
        let (code, role, bundle) = (code.clone(), *role, code.digest());
        // Trials can go on for as long as another server is wrong, so they put off no spot check.
        let is_due = self.spot_checks.is_due();
        let trial = (self.probation.on_trial())
            .filter(|it| it.bundle == bundle && role == Role::Model && !is_due)
            .find_map(|it| Some((it, self.servers.ready_for_trial(it)?)));
        let slow =
            self.servers.due_a_probe(bundle, now).filter(|&it| it != link && role == Role::Model);
        let other = match (trial, slow) {
            _ if is_due => self.servers.any_healthy(bundle, &[witness.server], &mut self.rng),
            (Some((_, on_trial)), _) => Some(on_trial),
            (_, Some(slow)) if self.versions.get_or_add(&code).budget.spend_probe() => {
                self.servers.probed(slow, now);
                Some(slow)
            }
            _ => None,
        };
        let Some(other) = other else { return };
        let (answers, on_trial) = (smallvec![(witness, output.clone())], trial.map(|it| it.0));
        self.ask_about(Case { code, role, input: input.clone(), answers, on_trial }, other, now);
    }

    /// The same, now and then, for an output that was collected.
    pub fn spot_check_collected(
        &mut self,
        query: &Query<C, T>,
        witness: Witness,
        output: &C::Output,
        now: Time,
    ) {
        if self.spot_checks.is_due()
            && let Some(other) =
                self.servers.any_healthy(query.code.digest(), &[witness.server], &mut self.rng)
        {
            let (code, input) = (query.code.clone(), query.input.clone());
            let answers = smallvec![(witness, output.clone())];
            self.ask_about(
                Case { code, role: Role::Model, input, answers, on_trial: None },
                other,
                now,
            );
        }
    }

    /// Takes any job's output, in case a spot check waits for it.
    pub(super) fn compare(&mut self, id: JobId, link: LinkId, output: &C::Output, now: Time) {
        let Some(witness) = self.servers.witness(link) else { return };
        let Some((case, finding)) = self.spot_checks.ended(id, witness, output) else { return };
        match (finding, case.on_trial) {
            (Finding::Agreed, None) => {}
            (Finding::Differed(by), None) => {
                let witnesses = case.answers.iter().map(|(witness, _)| witness.link);
                let servers = witnesses.clone().filter_map(|it| self.servers.info(it).cloned());
                let differed =
                    Action::Differed { servers: servers.collect(), code: case.code.clone() };
                witnesses.for_each(|link| self.dispute(link, case.code.digest(), by, None));
                self.actions.push_back(differed);
                self.ask_a_third(case, now);
            }
            (Finding::Differed(by), Some(culprit)) if by > witness.tolerance => {
                self.probation.begin_trials(culprit);
                self.ask_a_third(case, now);
            }
            (Finding::Outvoted(odd, by), None) => self.outvote(case, odd, by, now),
            (Finding::Outvoted(odd, by), Some(culprit)) if odd.server == culprit.server => {
                self.outvote(case, odd, by, now)
            }
            // With only two in service, no spot check could find a third to outvote either.
            (Finding::Outvoted(odd, by), Some(culprit))
                if self.servers.holding(culprit.bundle) == 2
                    && self.probation.on_trial().any(|it| it == culprit) =>
            {
                self.outvote(Case { on_trial: None, ..case }, odd, by, now)
            }
            (_, Some(culprit)) => self.probation.was_right(culprit),
        }
    }

    fn ask_a_third(&mut self, case: Case<C>, now: Time) {
        let third = self.servers.any_healthy(case.code.digest(), &case.servers(), &mut self.rng);
        // A reconstruction is approximate anyway, so no server leaves over its parity model.
        if let (Some(third), Role::Model) = (third, case.role) {
            self.ask_about(case, third, now);
        }
    }

    pub(super) fn outvote(&mut self, case: Case<C>, odd: Witness, by: f32, now: Time) {
        let bundle = self.versions.get_or_add(&case.code).code.digest();
        if by <= odd.tolerance {
            return;
        }
        let (code, is_news) = (case.code.clone(), case.on_trial.is_none());
        let verdict = Verdict::new(case, odd.server, now);
        // No client's receipt can make a server pause. It is told if it gets our own job wrong too.
        if odd.ran_our_job {
            self.dispute(odd.link, bundle, by, Some(verdict.evidence(&code)));
        }
        if is_news {
            self.report(odd, code);
        }
        self.probation.add(verdict);
        self.apply_probation(now);
    }

    fn report(&mut self, odd: Witness, code: Arc<C>) {
        let server = self.servers.find(odd.server).cloned();
        self.actions.extend(server.map(|server| Action::Shunned { server, code }));
    }

    fn dispute(&mut self, link: LinkId, bundle: Digest, by: f32, outvoted_on: Option<Evidence>) {
        let message = ToServer::Disputed(Dispute { bundle, by, outvoted_on });
        self.actions.push_back(Action::Send { link, message });
    }

    /// The server pauses when it is told, so it is not while the version needs it to vote again.
    fn confirm(&mut self, bundle: Digest, evidence: Evidence, (odd, by): Dissent) {
        if self.servers.holding(bundle) >= 2 {
            self.dispute(odd.link, bundle, by, Some(evidence));
        }
    }

    /// Takes the output of a job that a verdict waits for.
    pub(super) fn count_vote(&mut self, link: LinkId, job: JobId, output: C::Output, now: Time) {
        let Some(verdict) = self.probation.awaiting(link, job) else { return };
        let bundle = verdict.bundle;
        let charges = Vec::from_iter(verdict.charges());
        if let Some((version, witness)) = self.versions.get(bundle).zip(self.servers.witness(link))
            && let Some(dissent) = verdict.count(&version.code, witness, output, now)
        {
            let evidence = verdict.evidence(&version.code);
            self.confirm(bundle, evidence, dissent);
        }
        self.probation.acquitted.extend(charges);
        self.review_probation(now);
    }

    pub fn follow(&mut self, ring: Arc<Ring>, now: Time) {
        let new = self.servers.set_ring(ring);
        self.probation.verdicts.iter_mut().for_each(|it| it.follow(&new, &self.servers));
        self.probation.newcomers.follow(&new, &self.servers);
        self.upkeep(now);
    }

    /// Brings each verdict's vote up to date, and lets those servers back that may be.
    pub(super) fn review_probation(&mut self, now: Time) {
        let mut accused = Vec::from_iter(self.probation.accused_anywhere());
        for mut verdict in std::mem::take(&mut self.probation.verdicts) {
            let bundle = verdict.bundle;
            let Some(code) = self.versions.get(bundle).map(|it| it.code.clone()) else { continue };
            self.probation.acquitted.extend(verdict.charges());
            if let Some(heir) = verdict.review(&code, &self.servers, &accused) {
                accused.extend(verdict.accused());
                self.report(heir.0, code.clone());
                self.confirm(bundle, verdict.evidence(&code), heir);
            }
            let is_needed = !verdict.is_spent() || self.probation.owes_word_of(&verdict);
            if is_needed && !verdict.is_stranded(&code, &self.servers, &accused) {
                for link in verdict.due(&self.servers, now) {
                    let input = verdict.input.clone();
                    verdict.expect(link, self.ask(link, bundle, Role::Model, input, now));
                }
                self.probation.verdicts.push(verdict);
            }
        }
        self.tell_the_acquitted();
        self.probation.review(&self.servers);
        self.apply_probation(now);
        self.summon(&accused, now);
    }

    /// Of those that were accused before this review, it tells the ones that are no longer, and
    /// again if the link is lost before they have heard. They may have been outvoted anew by then, so
    /// they must first be right on the new link.
    fn tell_the_acquitted(&mut self) {
        let charges = Vec::from_iter(self.probation.verdicts.iter().flat_map(Verdict::charges));
        let Probation { acquitted, told, verdicts, .. } = &mut self.probation;
        told.retain(|&(charge @ (culprit, _), link)| {
            let is_lost = self.servers.info(link).is_none();
            acquitted.extend(is_lost.then_some(charge));
            !is_lost
                && !self.servers.is_blameless(link, culprit.bundle)
                && self.servers.is_listed(culprit.server)
                && self.versions.get(culprit.bundle).is_some()
        });
        acquitted.retain(|&charge @ (culprit, input)| {
            if charges.contains(&charge)
                || !self.servers.is_listed(culprit.server)
                || self.versions.get(culprit.bundle).is_none()
            {
                return false;
            }
            let Some(link) = self.servers.open_link(culprit.server) else { return true };
            // With no verdict, it has given way.
            let verdict = verdicts.iter().rfind(|it| it.is_about(charge));
            let is_right = verdict.map_or(Some(true), |it| it.bears_out(culprit.server, link));
            if is_right == Some(true) {
                let message = ToServer::Acquitted(culprit.bundle, input);
                self.actions.push_back(Action::Send { link, message });
                told.retain(|it| it.0 != charge);
                told.push((charge, link));
            }
            is_right.is_none()
        });
    }

    /// Keeps queries from those that are on probation, and tells the other frontends what is new.
    pub fn apply_probation(&mut self, now: Time) {
        let held = self.probation.held(&self.servers, now);
        let (verdicts, servers) = (&self.probation.verdicts, &self.servers);
        let sought = verdicts.iter().flat_map(|it| it.sought(servers));
        let told = self.probation.told.iter().map(|(charge, _)| charge);
        let sought =
            sought.chain(told.chain(&self.probation.acquitted).map(|it| it.0.server)).collect();
        let shunned = self.probation.shunned().collect();
        for Culprit { bundle, .. } in self.servers.shun(shunned, held, sought) {
            for member in self.groups.spoil(bundle) {
                if self.table.get(&member).is_some_and(Task::had_trouble) {
                    self.try_again(member, Refusal::Unavailable, now);
                }
            }
        }
        let accused = self.probation.accused().map(Suspect::server);
        let suspects = Vec::from_iter(self.strikes.to_share().iter().cloned().chain(accused));
        if suspects != self.shared {
            self.shared.clone_from(&suspects);
            self.actions.push_back(Action::Share(suspects));
        }
    }

    fn ask_about(&mut self, case: Case<C>, link: LinkId, now: Time) {
        let job = self.ask(link, case.code.digest(), case.role, case.input.clone(), now);
        self.spot_checks.expect(job, case);
    }

    pub(super) fn ask(
        &mut self,
        link: LinkId,
        bundle: Digest,
        role: Role,
        input: C::Input,
        now: Time,
    ) -> JobId {
        let id = self.fresh_id();
        let job = Job {
            input,
            id,
            bundle,
            role,
            sent_at: now,
            start_by: now + CHECK_TIME,
            patience: CHECK_TIME,
            extra: true,
            heartbeat: None,
            keep: None,
        };
        let flight = Flight::of(&job, job.start_by);
        self.launch(link, job, flight, None);
        id
    }
}
