//! One input's outputs on several servers.

use std::sync::Arc;

use crate::frontend::api::{Action, Finding, Tenant};
use crate::frontend::context::Context;
use crate::frontend::servers::Witness;
use crate::point::ServerId;
use crate::protocol::{JobId, LinkId, Priority};
use crate::{Code, Role, Time};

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
}

impl<C: Code> Case<C> {
    pub fn new(code: Arc<C>, role: Role, input: C::Input, first: (Witness, C::Output)) -> Self {
        let (asked, answers) = (vec![first.0.server], vec![first]);
        Self { role, asked, answers, ..Self::vote(code, input) }
    }

    /// One in which no earlier output counts, as its server may have come back at another address.
    pub fn vote(code: Arc<C>, input: C::Input) -> Self {
        let (asked, answers) = Default::default();
        Self { code, role: Role::Model, input, asked, answers, lost: 0 }
    }

    pub fn first(&self) -> Witness {
        self.answers[0].0
    }

    /// Whether two sound servers could have given these.
    pub fn agree(&self, a: &(Witness, C::Output), b: &(Witness, C::Output)) -> bool {
        self.code.is_same(self.role, &a.1, &b.1)
            || self.code.distance(&a.1, &b.1) <= self.slack(a.0).max(self.slack(b.0))
    }

    /// How far from this output another server may be, if the closest of those that gave it is right.
    pub fn slack_of(&self, output: &C::Output) -> f32 {
        let same = self.answers.iter().filter(|it| self.code.is_same(self.role, &it.1, output));
        same.map(|it| self.slack(it.0)).fold(f32::INFINITY, f32::min)
    }

    fn slack(&self, server: Witness) -> f32 {
        server.numerics.slack(&*self.code, self.role)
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
}
