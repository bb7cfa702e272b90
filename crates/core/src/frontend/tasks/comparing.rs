//! The jobs of [spot checks](crate::frontend::trust::SpotChecks), and what follows when outputs differ.

use std::time::Duration;

use rand::Rng;

use super::Tasks;
use super::sending::CHECK_TIME;
use super::task::Task;
use crate::frontend::api::{Action, Finding, Query};
use crate::frontend::servers::Flight;
use crate::frontend::trust::{Case, Culprit, Witness};
use crate::protocol::{Dispute, Job, JobId, LinkId, Priority, RecheckId, ToServer};
use crate::{Code, Digest, Role, Time};

impl<C: Code, T> Tasks<C, T> {
    /// Runs a task that has just been answered, and so is known to be harmless, on one more server:
    /// one that gets no other way to show that it has recovered, or now and then any of its class.
    pub(super) fn spot_check(&mut self, id: JobId, link: LinkId, output: &C::Output, now: Time) {
        let Some(Task { code, role, input, .. }) = self.table.get(&id) else { return };
        let Some(witness) = self.servers.witness(link) else { return };
        let (role, bundle, class) = (*role, code.digest(), witness.numerics.class);
        let slow =
            self.servers.due_a_probe(bundle, now).filter(|&it| it != link && role == Role::Model);
        let is_due = self.spot_checks.is_due();
        let other = match slow {
            _ if is_due => self.servers.peers(bundle, class, &[witness.server], &mut self.rng).1,
            Some(slow) if self.versions.get_or_add(code).budget.spend_probe() => {
                self.servers.probed(slow, now);
                Some(slow)
            }
            _ => None,
        };
        let Some(other) = other else { return };
        let case = Case::new(code.clone(), role, input.clone(), (witness, output.clone()));
        self.ask_about(case, other, now);
    }

    /// The same, now and then, for an output that was collected.
    pub fn spot_check_collected(
        &mut self,
        Query { code, input, .. }: &Query<C, T>,
        witness: Witness,
        output: &C::Output,
        now: Time,
    ) {
        let (class, but) = (witness.numerics.class, [witness.server]);
        if self.spot_checks.is_due()
            && let (_, Some(other)) = self.servers.peers(code.digest(), class, &but, &mut self.rng)
        {
            let first = (witness, output.clone());
            self.ask_about(Case::new(code.clone(), Role::Model, input.clone(), first), other, now);
        }
    }

    /// Takes any job's output, in case a spot check waits for it.
    pub(super) fn compare(&mut self, id: JobId, link: LinkId, output: &C::Output, now: Time) {
        let Some(mut case) = self.spot_checks.take(id) else { return };
        let Some(witness) = self.servers.witness(link) else { return };
        case.answers.push((witness, output.clone()));
        if let [(first, theirs), _] = &case.answers[..] {
            if case.code.is_same(case.role, theirs, output) {
                self.spot_checks.checks.agreed += 1;
                return;
            }
            self.spot_checks.checks.differed += 1;
            let (bundle, by) = (case.code.digest(), case.code.distance(theirs, output));
            for link in [first.link, link] {
                let message = ToServer::Disputed(Dispute { bundle, by, outvoted_on: None });
                self.actions.push_back(Action::Send { link, message });
            }
            self.report(Finding::Differed, &case, &case.answers);
            // A reconstruction is approximate anyway, so no server leaves over its parity model.
            let is_tolerated = by <= first.numerics.tolerance.min(witness.numerics.tolerance);
            if case.role.is_parity() || is_tolerated {
                return;
            }
        }
        self.pursue(case, now);
    }

    /// Takes the end of any job that gave no output.
    pub(super) fn compare_without(&mut self, id: JobId, is_lost: bool, now: Time) {
        if let Some(mut case) = self.spot_checks.take(id).filter(|it| it.answers.len() > 1) {
            case.lost += usize::from(is_lost);
            self.pursue(case, now);
        }
    }

    /// Settles a case whose outputs differ, or else asks one more server.
    fn pursue(&mut self, case: Case<C>, now: Time) {
        let (unasked, next) =
            self.servers.peers(case.code.digest(), case.class(), &case.asked, &mut self.rng);
        if let Some(agreed) = case.agreed(unasked) {
            for answer @ (witness, output) in &case.answers {
                if !witness.numerics.allows(&*case.code, output, agreed) {
                    self.contradict(&case, answer, agreed, now);
                }
            }
        } else if let Some(next) = next.filter(|_| case.may_ask_another()) {
            self.ask_about(case, next, now);
        } else {
            self.spot_checks.checks.unsettled += 1;
            self.report(Finding::NoMajority, &case, &case.answers);
        }
    }

    fn contradict(
        &mut self,
        case: &Case<C>,
        odd: &(Witness, C::Output),
        agreed: &C::Output,
        now: Time,
    ) {
        let bundle = self.versions.get_or_add(&case.code).code.digest();
        let Some(server) = self.servers.find(odd.0.server).cloned() else { return };
        if self.servers.is_excluded(Culprit { server: odd.0.server, bundle }) {
            return;
        } else if !case.is_bit_exact() && !self.servers.can_spare_one(bundle, case.class()) {
            self.spot_checks.checks.unsettled += 1;
            return self.report(Finding::NoneToSpare, case, std::slice::from_ref(odd));
        }
        self.report(Finding::Contradicted, case, std::slice::from_ref(odd));
        self.rechecks.begin(RecheckId(self.rng.random()), server, case, odd, agreed, now);
        self.review_rechecks(now);
    }

    fn report(&mut self, finding: Finding, case: &Case<C>, about: &[(Witness, C::Output)]) {
        let servers = about.iter().filter_map(|it| self.servers.find(it.0.server).cloned());
        let (servers, code) = (servers.collect(), case.code.clone());
        self.actions.push_back(Action::Found { finding, servers, code });
    }

    /// A slow server of another class runs the input too, but its output is not compared.
    fn ask_about(&mut self, mut case: Case<C>, link: LinkId, now: Time) {
        let job = self.ask(link, case.code.digest(), case.role, case.input.clone(), now);
        if let Some(it) = self.servers.witness(link).filter(|it| it.numerics.is_of(case.class())) {
            case.asked.push(it.server);
            self.spot_checks.expect(job, case);
        }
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
            priority: Priority::LIVE,
            heartbeat: None,
            quiet: Duration::ZERO,
            tenant: 0,
            keep: None,
        };
        let flight = Flight::of(&job, job.start_by);
        self.launch(link, job, flight, None);
        id
    }
}
