//! What a server goes by, where no known answers bind it.

use serde::{Deserialize, Serialize};
use tailcut_core::{Code, Role};

use super::{COUNT, KnownAnswers};
use crate::{Bundle, PROMISED_GAP, Processor};

/// A model may have millions of scores, and the store has room for few.
const SAMPLED_SCORES: usize = 256;
/// It is a prime, so that the sample meets every column of a table of scores.
const STRIDE: usize = 1_000_003;

/// How the version's servers compute it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Precedent {
    pub processor: Processor,
    /// What they give for the probes, once one has said.
    pub outputs: Option<Outputs>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Outputs {
    /// Of a model with steps, whose bits must all be the same.
    Hash(String),
    /// Some scores of a smooth model.
    Sample(Vec<f32>),
}

impl Outputs {
    pub fn of(bundle: &Bundle, answers: &KnownAnswers) -> Self {
        if bundle.has_steps(Role::Model) {
            return Self::Hash(answers.hash_of_outputs());
        }
        let outputs = answers.answers[..COUNT].iter().filter_map(|it| it.output());
        let scores = Vec::from_iter(outputs.flat_map(|it| it.scores.to_vec()));
        let places = (0..SAMPLED_SCORES.min(scores.len())).map(|it| it * STRIDE % scores.len());
        Self::Sample(places.map(|it| scores[it]).collect())
    }

    /// Whether they are as close as two exact answers must be.
    pub fn agree_with(&self, other: &Self) -> bool {
        let (Self::Sample(ours), Self::Sample(theirs)) = (self, other) else {
            return self == other;
        };
        ours.len() == theirs.len()
            && ours.iter().zip(theirs).all(|(a, b)| f64::from(a - b).abs() <= PROMISED_GAP)
    }
}
