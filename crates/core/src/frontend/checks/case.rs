//! One input's outputs on several servers, and which of them most give.

use std::sync::Arc;

use crate::frontend::servers::Witness;
use crate::point::ServerId;
use crate::protocol::Class;
use crate::{Code, Role};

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
}

impl<C: Code> Case<C> {
    pub fn new(code: Arc<C>, role: Role, input: C::Input, first: (Witness, C::Output)) -> Self {
        Self { code, role, input, asked: vec![first.0.server], answers: vec![first], lost: 0 }
    }

    pub fn class(&self) -> Option<Class> {
        self.answers.iter().find_map(|(witness, _)| witness.numerics.class)
    }

    /// Whether a difference proves a fault. If not, clients could choose inputs on which each sound
    /// server differs in turn.
    pub fn is_bit_exact(&self) -> bool {
        self.answers.iter().all(|it| it.0.numerics.class.is_some_and(|class| class.is_bit_exact))
    }

    pub fn may_ask_another(&self) -> bool {
        self.asked.len() < MOST_ASKED && self.lost < MOST_LOST
    }

    /// The output that most servers give, whatever those that gave none and the `unasked` would say.
    pub fn agreed(&self, unasked: usize) -> Option<&C::Output> {
        let outputs = || self.answers.iter().map(|(_, output)| output);
        let is_same = |a, b| self.code.is_same(self.role, a, b);
        let support = |output| outputs().filter(|other| is_same(output, other)).count();
        let first = outputs().max_by_key(|output| support(output))?;
        let second = outputs().filter(|other| !is_same(first, other)).map(support).max();
        let unknown = MOST_ASKED.min(self.asked.len() + unasked) - self.answers.len();
        (support(first) > second.unwrap_or(0) + unknown).then_some(first)
    }
}
