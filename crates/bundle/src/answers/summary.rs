//! A server's outputs for the probes, in few enough bytes for the store.

use prost::Message;
use serde::{Deserialize, Serialize};
use tailcut_core::{Code, Role};

use super::{COUNT, Known, KnownAnswers};
use crate::{Bundle, PROMISED_GAP, sha256};

/// A model may have millions of scores. Each goes into one of so many sums.
const SUMS: usize = 31;

/// It has a part for each of the model's probes and one for its trace. Those that a busy machine cut
/// short are `None`. It is empty if the model crashes on a probe.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary(Vec<Option<Part>>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Part {
    /// Of a model with steps, whose bits must all be the same.
    Hash(String),
    Sums(Vec<f64>),
}

impl Summary {
    pub fn of(bundle: &Bundle, answers: &KnownAnswers) -> Self {
        let part = |known: &Known| match known.output() {
            Some(output) if !bundle.has_steps(Role::Model) => {
                let mut sums = vec![0.0; SUMS.min(output.scores.len())];
                for (place, &score) in output.scores.iter().enumerate() {
                    sums[place % SUMS] += f64::from(score);
                }
                Part::Sums(sums)
            }
            _ => {
                let mut known = known.clone();
                known.sensitivity = 0.0;
                Part::Hash(format!("{:.16}", sha256(&known.encode_to_vec()).to_string()))
            }
        };
        let probes = answers.answers[..COUNT].iter();
        let mut parts = Vec::from_iter(probes.map(|it| (!it.is_excused).then(|| part(it))));
        let trace = answers.true_trace().filter(|_| !parts.contains(&None));
        parts.push(trace.map(|it| Part::Hash(format!("{it:x}"))));
        Self(parts)
    }

    /// Whether they are as close as two exact answers must be.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.0.len() == other.0.len()
            && self.0.iter().zip(&other.0).all(|parts| match parts {
                (Some(Part::Sums(ours)), Some(Part::Sums(theirs))) => {
                    ours.len() == theirs.len()
                        && ours.iter().zip(theirs).all(|(a, b)| (a - b).abs() <= PROMISED_GAP)
                }
                (Some(ours), Some(theirs)) => ours == theirs,
                _ => true,
            })
    }
}
