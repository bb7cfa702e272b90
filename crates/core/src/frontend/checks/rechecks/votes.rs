//! Which of two servers that differ is right.
//!
//! More servers run the input, one at a time, until one output has a lead that the rest of the
//! [panel](super::panel) could not close. If none has, all that answered stay disputed, and the vote
//! is taken again later.

use rand::Rng;

use super::panel::Panel;
use super::{Rechecks, push_bounded};
use crate::frontend::api::Finding;
use crate::frontend::checks::case::Case;
use crate::frontend::checks::pending::Pending;
use crate::frontend::context::Context;
use crate::frontend::servers::{Culprit, Servers, Verdict, Witness};
use crate::point::ServerId;
use crate::protocol::{Dispute, JobId, LinkId, Priority, RecheckId, ToServer};
use crate::{Code, Time};

impl<C: Code> Rechecks<C> {
    /// For a spot check whose two outputs differ.
    pub fn begin<T>(&mut self, cx: &mut Context<C, T>, case: Case<C>, now: Time) {
        let bundle = case.code.digest();
        let both = || case.answers.iter().map(|it| Culprit { server: it.0.server, bundle });
        let is_pending = |culprit| self.pending.iter().any(|it| it.culprit() == culprit);
        // One input settles a dispute between two machines, however many servers they have.
        let has_its_machine_disputed = |culprit: Culprit| {
            let machine = Some(cx.servers.machines().of(culprit.server));
            self.sides.is_disputed(culprit)
                && self.pending.iter().any(|it| it.record.bundle == bundle && it.machine == machine)
        };
        if both().any(|it| cx.servers.is_excluded(it))
            || both().all(|it| is_pending(it) || has_its_machine_disputed(it))
        {
            return;
        }
        case.answers.iter().for_each(|answer| self.dispute(cx, &case, answer, now));
        self.pursue(cx, case, now);
        self.review(cx, now);
    }

    /// Takes any job's output.
    pub fn count_vote<T>(
        &mut self,
        cx: &mut Context<C, T>,
        (link, job): (LinkId, JobId),
        output: &C::Output,
        now: Time,
    ) {
        if let Some(mut case) = self.votes.remove(&job) {
            case.answers.extend(cx.servers.witness(link).map(|it| (it, output.clone())));
            self.pursue(cx, case, now);
            self.review(cx, now);
        }
    }

    /// Ends a vote, or else asks one more server.
    pub(super) fn pursue<T>(&mut self, cx: &mut Context<C, T>, mut case: Case<C>, now: Time) {
        // The machine of a server that has left is no longer known, so each would pass for one of its own.
        case.answers.retain(|it| cx.servers.find(it.0.server).is_some());
        let panel = Panel::new(&case, &cx.servers);
        if let Some(agreed) = panel.agreed().filter(|it| self.is_credible(&cx.servers, &case, it)) {
            return self.settle(cx, &case, agreed, now);
        }
        let next = cx.servers.peer(case.code.digest(), |it| panel.turn(it), false, &mut cx.rng);
        if let Some(next) = next.filter(|_| !case.may_be_harmful()) {
            self.votes.insert(case.ask(cx, (next, Priority::LIVE), now), case);
            return;
        }
        let differ = case.answers.iter().any(|it| case.giving(&it.1).count() < case.answers.len());
        for answer in case.answers.iter().filter(|a| case.answers.iter().any(|b| !case.agree(a, b)))
        {
            self.dispute(cx, &case, answer, now);
        }
        self.unsettled += 1;
        let mut is_news = false;
        for pending in self.pending.iter_mut().filter(|it| it.awaits(&case)) {
            is_news |= differ && pending.ties == 0;
            pending.vote_later(case.may_be_harmful(), now);
        }
        if is_news {
            let all = Vec::from_iter(case.answers.iter().map(|it| it.0.server));
            case.report(cx, Finding::NoMajority, &all);
        }
    }

    /// A server that is left alone in a dispute is no majority, and nor is a machine that is left alone
    /// in a dispute with another.
    fn is_credible(&self, servers: &Servers, case: &Case<C>, output: &C::Output) -> bool {
        let (bundle, giving) = (case.code.digest(), || case.giving(output));
        let parties = || self.pending.iter().filter(|it| it.concerns(case));
        let mut machines = parties().map(|it| it.machine);
        // A frontend that has taken the dispute over knows only the parties that it can reach.
        let is_within_one = machines.next().is_none_or(|first| machines.all(|it| it == first))
            && !parties().any(|it| servers.fences().between_machines.contains(&it.record.id));
        let is_party = |server| {
            let machine = servers.machines().listed(server);
            self.sides.is_disputed(Culprit { server, bundle })
                || !is_within_one && machine.is_some() && parties().any(|it| it.machine == machine)
        };
        !giving().any(is_party)
            || !servers.are_on_one_machine(giving())
            || giving().count() > 1 && is_within_one
    }

    fn settle<T>(&mut self, cx: &mut Context<C, T>, case: &Case<C>, agreed: &C::Output, now: Time) {
        let majority =
            || case.answers.iter().filter(|it| case.code.is_same(case.role, &it.1, agreed));
        for answer in case.answers.iter().filter(|own| majority().any(|it| !case.agree(own, it))) {
            self.dispute(cx, case, answer, now);
        }
        for mut pending in Vec::from_iter(self.pending.extract_if(.., |it| it.awaits(case))) {
            (pending.agreed, pending.slack) = (Some(agreed.clone()), case.slack_of(agreed));
            match pending.own.as_ref().map(|own| pending.allows(&case.code, pending.numerics, own))
            {
                Some(true) => {
                    self.clear(pending);
                    continue;
                }
                Some(false) => {
                    pending.record.verdict = Verdict::Outvoted;
                    case.report(cx, Finding::Contradicted, &[pending.culprit().server]);
                }
                None => {}
            }
            pending.record.witnesses = case.giving(agreed).collect();
            // A neighbour that wavers as it does would excuse it, so other machines are tried first.
            let machine = |&server: &ServerId| cx.servers.machines().listed(server);
            pending.record.witnesses.sort_by_key(|it| machine(it) == pending.machine);
            self.pending.push(pending);
        }
    }

    fn verdict_in(&self, case: &Case<C>, server: ServerId) -> Option<Verdict> {
        let culprit = Culprit { server, bundle: case.code.digest() };
        let own = self.pending.iter().find(|it| it.culprit() == culprit && it.input == case.input);
        own.map(|it| it.record.verdict)
    }

    /// Begins a recheck of the server that gave one of the case's answers, unless it is out already.
    fn dispute<T>(
        &mut self,
        cx: &mut Context<C, T>,
        case: &Case<C>,
        (witness, own): &(Witness, C::Output),
        now: Time,
    ) {
        let (Case { code, input, .. }, server) = (case, witness.server);
        let (bundle, Some(info)) = (code.digest(), cx.servers.find(server).cloned()) else {
            return;
        };
        if self.verdict_in(case, server).is_some()
            || cx.servers.is_excluded(Culprit { server, bundle })
        {
            return;
        }
        let id = RecheckId::new(cx.rng.random(), code.fingerprint(input));
        let by = case.answers.iter().map(|it| code.distance(own, &it.1)).fold(0.0, f32::max);
        cx.send(witness.link, ToServer::Disputed(Dispute { bundle, by }));

        let mut alike = case.giving(own).filter_map(|it| self.verdict_in(case, it));
        let verdict = alike.find(|it| matches!(it, Verdict::Disputed { .. }));
        let verdict = verdict.unwrap_or_else(|| Verdict::Disputed { side: cx.rng.random() });
        drop(alike);
        cx.versions.get_or_add(code);
        let (input, own) = ((&**code, code.detach(input)), Some(own.clone()));
        let mut pending = Pending::new((id, verdict), (info, *witness), input, own, now);
        pending.machine = cx.servers.machines().listed(server);
        push_bounded(&mut self.pending, pending);
    }
}
