//! What a server goes by, where a model has steps and no known answers bind it.

use serde::{Deserialize, Serialize};

use crate::Processor;

#[derive(Clone, Debug, Default)]
pub struct Peers {
    /// Of all the version's servers.
    pub processors: Vec<Processor>,
    /// How those that have loaded it compute it.
    pub precedent: Option<Precedent>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Precedent {
    pub processor: Processor,
    /// A [hash](super::KnownAnswers::hash_of_outputs) of what it gives for the probes.
    pub outputs: String,
}
