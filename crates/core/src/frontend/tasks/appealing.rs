//! The jobs of an [appeal](Appeal) or a rehearing.

use super::Tasks;
use crate::frontend::api::Action;
use crate::frontend::trust::{Appeal, Case, Culprit, Step};
use crate::protocol::{JobId, LinkId, ToServer};
use crate::{Code, Digest, Role, Time};

impl<C: Code, T> Tasks<C, T> {
    /// Asks for the evidence against a server that says it was outvoted or is on parole, and that nobody accuses.
    pub(super) fn summon(&mut self, accused: &[Culprit], now: Time) {
        let is_open =
            |it: Culprit| !accused.contains(&it) && self.versions.get(it.bundle).is_some();
        if let Some((link, culprit)) = self.probation.court.summon(is_open, &self.servers, now) {
            self.actions
                .push_back(Action::Send { link, message: ToServer::Summons(culprit.bundle) });
        }
    }

    pub(super) fn open_appeal(&mut self, link: LinkId, bundle: Digest, input: &[u8], now: Time) {
        let Some(witness) = self.servers.witness(link) else { return };
        let (court, culprit) =
            (&mut self.probation.court, Culprit { server: witness.server, bundle });
        if input.is_empty() {
            court.paroles.add(link, culprit, &self.servers);
        } else if court.admits(link)
            && let Some(code) = self.versions.get(bundle).map(|it| &it.code)
            && let Some(input) = code.to_input(input)
        {
            let name = code.fingerprint(&input);
            if self.strikes.is_refused(name, now) {
                court.adjourn(&mut self.rng, now);
            } else {
                let job = self.ask(link, bundle, Role::Model, input.clone(), now);
                self.probation.court.open(culprit, input, name, job);
            }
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
            if appeal.is_with_the_jury() {
                self.strikes.clear_strikes(appeal.name, now);
            }
            appeal.count(&code, witness, output);
        }
        match appeal.next_step(&code, &self.servers) {
            Step::Ask(link) => {
                appeal.job = self.ask(link, bundle, Role::Model, appeal.input.clone(), now);
                self.probation.court.appeal = Some(appeal);
            }
            // The name is our own, so an input that the server's memory has changed ends no charge.
            Step::Acquit => {
                let message = ToServer::Acquitted(bundle, appeal.name);
                let link = self.servers.open_link(server);
                self.actions.extend(link.map(|link| Action::Send { link, message }));
                self.probation.court.hurry(now);
            }
            Step::Convict(odd, by, majority) => {
                let (input, answers) = (appeal.input, majority.into());
                let case = Case { code, role: Role::Model, input, answers, on_trial: None };
                self.outvote(case, odd, by, now);
                self.probation.court.hurry(now);
            }
            Step::Dismiss => {}
        }
    }

    /// Ends the appeal, if it waits for this link, which is about to be cut for its silence.
    pub(super) fn abandon_appeal(&mut self, link: LinkId, now: Time) {
        let court = &mut self.probation.court;
        let is_there = |it: &mut Appeal<C>| self.servers.flight(link, it.job).is_some();
        let Some(appeal) = court.appeal.take_if(is_there) else { return };
        if appeal.is_with_the_jury() {
            let server = self.servers.witness(link).map(|it| it.server);
            self.strikes.strike_at_once(appeal.name, link, server, now);
        }
        if self.strikes.is_in_quarantine(appeal.name) {
            court.rest(&mut self.rng, now);
        } else {
            court.note_silence(&mut self.rng, now);
        }
    }

    /// Takes the end of any job that gave no output.
    pub(super) fn abstain(&mut self, link: LinkId, job: JobId, is_lost: bool, now: Time) {
        match self.probation.court.take(job) {
            Some(appeal) if is_lost => {
                // The culprit chose the input, so its own loss is not held against that.
                if appeal.is_with_the_jury() {
                    self.strikes.strike_at_once(appeal.name, link, None, now);
                }
                self.probation.court.rest(&mut self.rng, now);
            }
            Some(appeal) => self.pursue(appeal, link, None, now),
            None => {}
        }
    }
}
