//! How all the servers of a version compute it.

use serde::{Deserialize, Serialize};
use tailcut_core::{Code, Role};

use super::{KnownAnswers, Summary};
use crate::{Bundle, Processor};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Precedent {
    pub processor: Processor,
    /// See [`KnownAnswers::plan`].
    plan: Option<u64>,
    /// For a model with steps, what the probes showed.
    bits: Option<Summary>,
    /// The store does not hold it yet, so no query may be answered by it.
    #[serde(skip)]
    pub is_proposal: bool,
}

impl Precedent {
    pub fn of(bundle: &Bundle, answers: &KnownAnswers) -> Self {
        let bits = bundle.has_steps(Role::Model).then(|| Summary::of(bundle, answers));
        Self { plan: answers.plan, bits, ..Self::unrecorded(answers.processor()) }
    }

    pub fn unrecorded(processor: Processor) -> Self {
        Self { processor, plan: None, bits: None, is_proposal: false }
    }

    pub fn proposal(processor: Processor) -> Self {
        Self { is_proposal: true, ..Self::unrecorded(processor) }
    }

    /// Whether a server that computes as `own` does adds the same floats in the same order, for every
    /// input. If two of one processor give other bits, one is faulty, and this cannot say which.
    pub fn allows(&self, own: &Self) -> bool {
        let has_same_sums = self.processor.vectors() == own.processor.vectors()
            || self.plan.is_some() && self.plan == own.plan;
        let is_ours = |bits: &Summary| own.bits.as_ref().is_some_and(|it| it.agrees_with(bits));
        self.processor == own.processor || has_same_sums && self.bits.as_ref().is_none_or(is_ours)
    }
}
