//! The clients hold each response to the promises.

use std::time::Duration;

use tailcut_core::Role;
use tailcut_core::client::FromFrontend;
use tailcut_core::frontend::{Answer, Cause, Miss, Refusal};
use tailcut_workload::Ending;

use crate::events::{Event, Relayed, Request};
use crate::network::HOP;
use crate::nodes::{Accepted, ProxyCall};
use crate::symbols::{POISON, Symbol, SymbolCode, digest_of, image_of};
use crate::world::{START, World};

const EXAMPLES: usize = 5;

impl World<'_> {
    pub fn take_response(
        &mut self,
        frontend: usize,
        input: u64,
        outcome: Result<Answer<SymbolCode>, Miss>,
    ) {
        let Some(Accepted { request, version, proxy_call, was_read_late, deadline }) =
            self.frontends[frontend].accepted.remove(&input)
        else {
            return self.violation(frontend, "answered a query twice");
        };
        let condition = &self.frontends[frontend].condition;
        let (cut, excused) = (condition.cut, condition.last_held_up >= START + request.due);
        if !excused
            && proxy_call.is_none()
            && self.latency(&request) > self.workload.deadline_of(request.stream) + 2 * HOP
        {
            self.violation(frontend, "responded after the deadline");
        }
        let refusal = outcome.as_ref().err().map(|miss| miss.refusal);
        let cause = match &outcome {
            Err(miss) if !cut && was_read_late && miss.cause == Cause::SlowModel => Cause::Socket,
            Err(miss) if !cut => miss.cause,
            _ => Cause::OwnPause,
        };
        if refusal == Some(Refusal::Quarantined) && image_of(input) != POISON {
            self.counters.last_wrongly_quarantined = Some(self.elapsed());
        }
        if refusal == Some(Refusal::ModelFailed) {
            self.violation(frontend, "blamed an input that is harmless");
        }
        let ending = outcome.map_or(Ending::Refused, |answer| {
            if matches!(answer.output, Symbol::Undecoded(..)) {
                self.violation(frontend, "took one model's output for the other's");
            } else if answer.output != Symbol::One(input).infer(digest_of(version), Role::Model) {
                self.violation(frontend, "gave an output that is not its query's and version's");
            }
            let Some(made) = answer.reconstruction else { return Ending::Exact { good: 1.0 } };
            let most_left = &mut self.counters.most_left_when_rebuilt;
            *most_left = (deadline - self.now).max(*most_left);
            let lost = made.arrived.iter().filter(|arrived| !**arrived).count();
            if lost > self.settings.losses_covered || made.members[made.slot] != Symbol::One(input)
            {
                self.violation(frontend, "rebuilt an answer that its group does not cover");
            }
            let (size, _) = self.settings.sizes[made.size.index()];
            if size.members != made.members.len() {
                self.violation(frontend, "used a size that is for another number of members");
            }
            Ending::Reconstructed { good: size.agreement.into() }
        });
        match proxy_call {
            Some(ProxyCall { channel, id, .. }) => {
                let message = FromFrontend::Response { id, response: (ending, cause), refusal };
                self.relay(channel, Relayed::ToProxy(message));
            }
            None => self.record(&request, if cut { Ending::Unanswered } else { ending }, cause),
        }
    }

    pub fn record(&mut self, request: &Request, ending: Ending, cause: Cause) {
        let Request { home, stream, due, .. } = *request;
        self.clients.tally.record((home, stream), due, self.latency(request), ending, cause);
    }

    /// Accounts for the queries that are still open when the run ends.
    pub fn settle_open_queries(&mut self) {
        for frontend in 0..self.frontends.len() {
            let node = &mut self.frontends[frontend];
            let held_up_lately = node.condition.paused
                || self.now - node.condition.last_held_up <= self.workload.longest_deadline();
            let backlog = std::mem::take(&mut node.condition.backlog);
            for (_, Accepted { request, proxy_call, deadline, .. }) in
                std::mem::take(&mut node.accepted)
            {
                // A call that a full network has held up may only just have come.
                if !held_up_lately && self.now > deadline {
                    self.violation(frontend, "dropped a query");
                }
                if proxy_call.is_none() {
                    self.record(&request, Ending::Unanswered, Cause::OwnPause);
                }
            }
            if self.proxies.get(frontend).is_some_and(|proxy| !proxy.core.is_idle()) {
                self.violation(frontend, "has a proxy that dropped a query");
            }
            for event in backlog {
                if let Event::Request { request, .. } = event {
                    self.record(&request, Ending::Unanswered, Cause::OwnPause);
                }
            }
        }
    }

    fn latency(&self, request: &Request) -> Duration {
        self.elapsed() + HOP - request.due
    }

    pub fn violation(&mut self, frontend: usize, what: &str) {
        self.clients.violations += 1;
        if self.clients.violation_examples.len() < EXAMPLES {
            let example = format!("at {:.3?} frontend-{frontend} {what}", self.elapsed());
            self.clients.violation_examples.push(example);
        }
    }
}
