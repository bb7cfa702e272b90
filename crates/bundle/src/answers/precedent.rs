//! What a server goes by, where a model has steps and no known answers bind it.

use serde::{Deserialize, Serialize};

use crate::Processor;

/// How the version's servers compute it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Precedent {
    pub processor: Processor,
    /// A [hash](super::KnownAnswers::hash_of_outputs) of what they give for the probes, once one has said.
    pub outputs: Option<String>,
}
