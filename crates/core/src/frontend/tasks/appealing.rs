//! The jobs of an [appeal](Appeal).

use super::Tasks;
use crate::frontend::api::Action;
use crate::frontend::trust::{Appeal, Culprit, Step};
use crate::protocol::{JobId, LinkId, ToServer};
use crate::{Code, Digest, Role, Time};

impl<C: Code, T> Tasks<C, T> {
    /// Asks for the evidence against a server that says it was outvoted, and that nobody accuses.
    pub(super) fn summon(&mut self, accused: &[Culprit], now: Time) {
        let is_open =
            |it: &Culprit| !accused.contains(it) && self.versions.get(it.bundle).is_some();
        let culprits = self.servers.confessors().filter(is_open);
        if let Some((link, culprit)) = self.probation.court.summon(culprits, &self.servers, now) {
            self.actions
                .push_back(Action::Send { link, message: ToServer::Summons(culprit.bundle) });
        }
    }

    pub(super) fn open_appeal(&mut self, link: LinkId, bundle: Digest, input: &[u8], now: Time) {
        if self.probation.court.admits(link)
            && let Some(witness) = self.servers.witness(link)
            && let Some(input) = self.versions.get(bundle).and_then(|it| it.code.to_input(input))
        {
            let culprit = Culprit { server: witness.server, bundle };
            let job = self.ask(link, bundle, Role::Model, input.clone(), now);
            self.probation.court.appeal = Some(Appeal::new(culprit, input, job));
        }
    }

    /// Takes the end of the appeal's job on this link, with its output if it gave one.
    pub(super) fn pursue(
        &mut self,
        mut appeal: Appeal<C>,
        link: LinkId,
        output: Option<C::Output>,
        now: Time,
    ) {
        let Culprit { server, bundle } = appeal.culprit;
        let Some(code) = self.versions.get(bundle).map(|it| it.code.clone()) else { return };
        if let Some((witness, output)) = self.servers.witness(link).zip(output) {
            appeal.count(&code, witness, output);
        }
        match appeal.next_step(&self.servers) {
            Step::Ask(link) => {
                appeal.job = self.ask(link, bundle, Role::Model, appeal.input.clone(), now);
                self.probation.court.appeal = Some(appeal);
            }
            // The name is our own, so an input that the server's memory has changed ends no charge.
            Step::Acquit => {
                let message = ToServer::Acquitted(bundle, code.fingerprint(&appeal.input));
                let link = self.servers.open_link(server);
                self.actions.extend(link.map(|link| Action::Send { link, message }));
                self.probation.court.hurry(now);
            }
            Step::Dismiss => {}
        }
    }

    /// Takes the end of any job that gave no output.
    pub(super) fn abstain(&mut self, link: LinkId, job: JobId, is_lost: bool, now: Time) {
        match self.probation.court.take(job) {
            Some(_) if is_lost => self.probation.court.rest(now),
            Some(appeal) => self.pursue(appeal, link, None, now),
            None => {}
        }
    }
}
