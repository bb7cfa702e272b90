//! The jobs of spot checks, and what servers are told of them.

use smallvec::smallvec;

use super::Tasks;
use super::sending::CHECK_TIME;
use super::task::Task;
use crate::frontend::api::Action;
use crate::frontend::servers::Flight;
use crate::frontend::trust::{Case, Finding};
use crate::protocol::{Dispute, Job, JobId, LinkId, ToServer};
use crate::{Code, Role, Time};

impl<C: Code, T> Tasks<C, T> {
    /// Runs a task that has just been answered, and so is known to be harmless, on one more server:
    /// a slow one that gets no other way to show that it has recovered, or now and then any.
    pub(super) fn spot_check(&mut self, id: JobId, link: LinkId, output: &C::Output, now: Time) {
        let Some(Task { code, role, input, .. }) = self.table.get(&id) else { return };
        let (code, role, bundle) = (code.clone(), *role, code.digest());
        let slow =
            self.servers.due_a_probe(bundle, now).filter(|&it| it != link && role == Role::Model);
        let other = match slow {
            Some(slow) if self.versions.get_or_add(&code).budget.spend_probe() => {
                self.servers.probed(slow, now);
                Some(slow)
            }
            _ if self.spot_checks.is_due(link) => {
                self.servers.any_healthy(bundle, &[link], &mut self.rng)
            }
            _ => None,
        };
        let Some(other) = other else { return };
        let answers = smallvec![(link, output.clone())];
        self.ask_about(Case { code, role, input: input.clone(), answers }, other, now);
    }

    /// Takes any job's output, in case a spot check waits for it.
    pub(super) fn compare(&mut self, id: JobId, link: LinkId, output: &C::Output, now: Time) {
        let tell = |link, code: &C, by, is_outvoted| {
            let dispute = Dispute { bundle: code.digest(), by, is_outvoted };
            Action::Send { link, message: ToServer::Disputed(dispute) }
        };
        match self.spot_checks.ended(id, link, Some(output)) {
            Some(Finding::Differed(case, by)) => {
                let (links, code) = (case.links(), case.code.clone());
                self.actions.extend(links.iter().map(|&link| tell(link, &code, by, false)));
                let third = self.servers.any_healthy(code.digest(), &links, &mut self.rng);
                let servers = links.iter().filter_map(|&it| self.servers.info(it).cloned());
                self.actions.push_back(Action::Differed { servers: servers.collect(), code });
                // A reconstruction is approximate anyway, so no server leaves over its parity model.
                if let (Some(third), Role::Model) = (third, case.role) {
                    self.ask_about(case, third, now);
                }
            }
            Some(Finding::Outvoted(code, odd, by)) => {
                self.actions.push_back(tell(odd, &code, by, true));
            }
            None => {}
        }
    }

    fn ask_about(&mut self, case: Case<C>, link: LinkId, now: Time) {
        let job = Job {
            input: case.input.clone(),
            id: self.fresh_id(),
            bundle: case.code.digest(),
            role: case.role,
            sent_at: now,
            start_by: now + CHECK_TIME,
            patience: CHECK_TIME,
            extra: true,
            heartbeat: None,
            keep: None,
        };
        self.spot_checks.expect(job.id, case);
        let flight = Flight::of(&job, job.start_by);
        self.launch(link, job, flight, None);
    }
}
