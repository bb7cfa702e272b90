//! The code that all the servers of a version compute it with (journal 4150).

use serde::{Deserialize, Serialize};
use tailcut_core::Role;

use super::KnownAnswers;
use crate::{Bundle, Processor};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Precedent {
    pub processor: Processor,
    /// The releases of ONNX Runtime and the C library, in words.
    pub libraries: String,
    /// See [`KnownAnswers::plan`].
    plan: Option<u64>,
    /// The store does not hold it yet, so no query may be answered by it. It has only a processor.
    #[serde(skip)]
    pub is_proposal: bool,
}

impl Precedent {
    pub fn of(bundle: &Bundle, answers: &KnownAnswers) -> Self {
        Self { plan: answers.plan, ..Self::of_platform(bundle, answers.platform()) }
    }

    /// Of the runtime on a platform such as `x86_64 amd avx2; L2 512 KiB; glibc 2.36; ORT ...`.
    pub fn of_platform(bundle: &Bundle, platform: &str) -> Self {
        // The runtime's own operators for attention size their blocks by the cache.
        let cache = bundle.graph(Role::Model).is_opaque.then_some("L2");
        let decides =
            |part: &&str| ["glibc", "ORT"].iter().chain(&cache).any(|it| part.starts_with(it));
        let libraries = Vec::from_iter(platform.split("; ").filter(decides)).join("; ");
        Self { processor: Processor::of(platform), libraries, plan: None, is_proposal: false }
    }

    pub fn proposal(processor: Processor) -> Self {
        Self { processor, libraries: String::new(), plan: None, is_proposal: true }
    }

    /// Whether a server that computes as `own` runs the same code on the model: the same runtime with
    /// the same instructions, or our own kernels from the same plan.
    pub fn allows(&self, own: &Self) -> bool {
        self.processor == own.processor && (self.is_proposal || self.libraries == own.libraries)
            || self.plan.is_some() && self.plan == own.plan
    }
}
