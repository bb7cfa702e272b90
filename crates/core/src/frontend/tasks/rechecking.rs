//! The jobs and messages of [rechecks](crate::frontend::trust::Rechecks), and who is kept out meanwhile.

use std::sync::Arc;

use super::Tasks;
use super::task::Task;
use crate::frontend::api::{Action, Refusal, Suspect};
use crate::frontend::servers::Ring;
use crate::frontend::trust::{FailedRecheck, Step};
use crate::protocol::{Dispute, Evidence, JobId, LinkId, Recheck, RecheckId, ToServer};
use crate::{Code, Digest, Role, Time};

impl<C: Code, T> Tasks<C, T> {
    pub fn follow(&mut self, ring: Arc<Ring>, now: Time) {
        self.servers.set_ring(ring);
        self.review_rechecks(now);
        self.upkeep(now);
    }

    /// Takes any job's output, and says whether a recheck waited for it.
    pub(super) fn recheck_with(
        &mut self,
        link: LinkId,
        job: JobId,
        output: &C::Output,
        now: Time,
    ) -> bool {
        let Some(pending) = self.rechecks.take(job) else { return false };
        if let Some((version, server)) =
            self.versions.get(pending.bundle).zip(self.servers.witness(link))
        {
            pending.ran(server.numerics.allows(&*version.code, output, &pending.agreed));
        }
        self.review_rechecks(now);
        true
    }

    pub(super) fn hear_of_failure(&mut self, link: LinkId, bundle: Digest, id: RecheckId) {
        self.servers.note_contradicted(link, bundle, Some(id));
        if let Some(server) = self.servers.info(link).cloned() {
            self.rechecks.fail(FailedRecheck { id, server, bundle, witnesses: Vec::new() });
        }
    }

    /// Moves each recheck on, keeps queries from those that are out, and tells whoever should know.
    pub fn review_rechecks(&mut self, now: Time) {
        self.rechecks.review(self.servers.fences(), now);
        self.step_rechecks(now);
        self.servers.seek(self.rechecks.pending.iter().map(|it| it.culprit().server).collect());
        let messages = self.servers.fence_messages().into_iter();
        self.actions.extend(messages.map(|(link, message)| Action::Send { link, message }));

        let own = Vec::from_iter(self.rechecks.to_share(self.servers.fences()));
        let excluded = own.iter().copied().chain(self.rechecks.heard.clone());
        for bundle in self.servers.exclude(excluded.collect()) {
            for member in self.groups.spoil(bundle) {
                if self.table.get(&member).is_some_and(Task::had_trouble) {
                    self.try_again(member, Refusal::Unavailable, now);
                }
            }
        }

        let inputs = self.quarantine.to_share().iter().map(|&it| (Some(it), None));
        let all = inputs.chain(own.into_iter().map(|it| (None, Some(it))));
        let suspects = Vec::from_iter(all.map(|(crashed, culprit)| Suspect { crashed, culprit }));
        if suspects != self.shared {
            self.shared.clone_from(&suspects);
            self.actions.push_back(Action::Share(suspects));
        }
        self.actions.extend(self.rechecks.report().map(Action::Fence));
    }

    fn step_rechecks(&mut self, now: Time) {
        for mut pending in std::mem::take(&mut self.rechecks.pending) {
            let (id, bundle) = (pending.id, pending.bundle);
            let Some(code) = self.versions.get(bundle).map(|it| it.code.clone()) else { continue };
            let Some((server, offers, is_rechecking)) = self.servers.state_of(pending.culprit())
            else {
                self.rechecks.pending.push(pending);
                continue;
            };
            // A version 4 server reloads when it is outvoted, and says so until it is acquitted.
            let (link, is_v4) = (server.link, server.numerics.class.is_none());
            match pending.step(server, offers, is_rechecking, now) {
                Step::Wait => {}
                Step::Tell => {
                    let input = code.to_bytes(&pending.input);
                    let message = if is_v4 {
                        let name = code.fingerprint(&pending.input);
                        let outvoted_on = Some(Evidence { name, input });
                        ToServer::Disputed(Dispute { bundle, by: pending.by, outvoted_on })
                    } else {
                        let agreed = code.to_output(&pending.agreed);
                        ToServer::Recheck(Recheck { id, bundle, input, agreed })
                    };
                    self.actions.push_back(Action::Send { link, message });
                }
                Step::Run => {
                    pending.expect(self.ask(link, bundle, Role::Model, pending.input.clone(), now))
                }
                Step::Passed => {
                    if is_v4 {
                        let message = ToServer::Acquitted(bundle, code.fingerprint(&pending.input));
                        self.actions.push_back(Action::Send { link, message });
                    }
                    continue;
                }
                Step::Failed => {
                    let message = ToServer::Fence(bundle, id);
                    self.actions.push_back(Action::Send { link, message });
                    let (server, witnesses) = (pending.server, pending.witnesses);
                    self.rechecks.fail(FailedRecheck { id, server, bundle, witnesses });
                    continue;
                }
            }
            self.rechecks.pending.push(pending);
        }
    }
}
