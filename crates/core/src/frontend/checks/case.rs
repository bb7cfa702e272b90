//! One input's outputs on several servers, and which of them most give.

use std::sync::Arc;

use crate::frontend::api::{Action, Finding, Tenant};
use crate::frontend::context::Context;
use crate::frontend::servers::Witness;
use crate::point::ServerId;
use crate::protocol::{Class, JobId, LinkId, Priority};
use crate::{Code, Role, Time};

/// No more servers than this run one input, however large the class.
const MOST_ASKED: usize = 9;
/// The input may have turned harmful, so a case ends once it has been on this many lost servers.
const MOST_LOST: usize = 2;

/// An input, and what servers have answered to it so far.
pub struct Case<C: Code> {
    pub code: Arc<C>,
    pub role: Role,
    pub input: C::Input,
    pub answers: Vec<(Witness, C::Output)>,
    /// With those that gave no output.
    pub asked: Vec<ServerId>,
    pub lost: usize,
    /// Of the servers that may be asked, or `None` for any.
    pub class: Option<Class>,
}

impl<C: Code> Case<C> {
    pub fn new(code: Arc<C>, role: Role, input: C::Input, first: (Witness, C::Output)) -> Self {
        let (class, asked, answers) = (first.0.numerics.class, vec![first.0.server], vec![first]);
        Self { role, asked, answers, ..Self::vote(code, input, class) }
    }

    /// One in which no earlier output counts, as its server may have come back at another address.
    pub fn vote(code: Arc<C>, input: C::Input, class: Option<Class>) -> Self {
        let (asked, answers) = Default::default();
        Self { code, role: Role::Model, input, asked, answers, lost: 0, class }
    }

    pub fn first(&self) -> Witness {
        self.answers[0].0
    }

    /// Rounding cannot explain that, as it may a difference between classes.
    pub fn differs_from_its_class(&self, (server, own): &(Witness, C::Output)) -> bool {
        let mut class = self.answers.iter().filter(|it| it.0.numerics.is_of(server.numerics.class));
        class.any(|it| !self.code.is_same(self.role, &it.1, own))
    }

    /// Whether the server is in the case only for differing from one of another class, which its own
    /// class has now shown to be wrong. No nudge has shown that it is too far from the `agreed` output.
    pub fn excuses(&self, server: ServerId, agreed: &C::Output) -> bool {
        let [first, second, ..] = &self.answers[..] else { return false };
        [(first, second), (second, first)].into_iter().any(|(own, other)| {
            own.0.server == server
                && !self.differs_from_its_class(own)
                && self.differs_from_its_class(other)
                && [&own.1, agreed].iter().all(|it| !self.code.is_same(self.role, &other.1, it))
        })
    }

    pub fn may_be_harmful(&self) -> bool {
        self.lost >= MOST_LOST
    }

    /// The servers that gave this output.
    pub fn giving(&self, output: &C::Output) -> impl Iterator<Item = ServerId> {
        let same = self.answers.iter().filter(|it| self.code.is_same(self.role, &it.1, output));
        same.map(|it| it.0.server)
    }

    /// Has one more server run the input.
    pub fn ask<T>(
        &mut self,
        cx: &mut Context<C, T>,
        (link, priority): (LinkId, Priority),
        now: Time,
    ) -> JobId {
        self.asked.extend(cx.servers.witness(link).map(|it| it.server));
        let input = (self.input.clone(), Tenant::default());
        cx.launch_check((link, priority), (self.code.digest(), self.role), input, now)
    }

    /// Tells the operator about these of its servers.
    pub fn report<T>(&self, cx: &mut Context<C, T>, finding: Finding, about: &[ServerId]) {
        let servers = about.iter().filter_map(|&it| cx.servers.find(it).cloned()).collect();
        cx.actions.push_back(Action::Found { finding, servers, code: self.code.clone() });
    }

    pub fn may_ask_another(&self) -> bool {
        self.asked.len() < MOST_ASKED && !self.may_be_harmful()
    }

    /// The output that most servers give, whatever those that gave none and the `unasked` would say.
    pub fn agreed(&self, unasked: usize) -> Option<&C::Output> {
        let outputs = || self.answers.iter().map(|(_, output)| output);
        let is_same = |a, b| self.code.is_same(self.role, a, b);
        let support = |output| self.giving(output).count();
        let first = outputs().max_by_key(|output| support(output))?;
        let second = outputs().filter(|other| !is_same(first, other)).map(support).max();
        let unknown = MOST_ASKED.min(self.asked.len() + unasked) - self.answers.len();
        (support(first) > second.unwrap_or(0) + unknown).then_some(first)
    }
}
