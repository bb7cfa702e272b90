//! A processor, as far as it decides which kernels a model runs on.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

const MAKERS: [&str; 3] = ["intel", "amd", "other"];
const WIDTHS: [(&str, &str); 5] =
    [("avx512f", "AVX-512"), ("avx2", "AVX2"), ("avx", "AVX"), ("sse4.1", "SSE"), ("sve", "SVE")];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Processor {
    architecture: String,
    instruction_sets: BTreeSet<String>,
}

impl Processor {
    /// Reads the start of a platform's description, such as `x86_64 amd avx2 fma; L2 512 KiB; ...`.
    pub fn of(platform: &str) -> Self {
        let mut words = platform.split(';').next().unwrap_or_default().split_whitespace();
        Self {
            architecture: words.next().unwrap_or_default().into(),
            instruction_sets: words.filter(|it| !MAKERS.contains(it)).map(Into::into).collect(),
        }
    }

    pub fn has(&self, instruction_set: &str) -> bool {
        self.instruction_sets.contains(instruction_set)
    }

    /// Whether it can do all that the other can.
    pub fn covers(&self, other: &Self) -> bool {
        self.architecture == other.architecture
            && self.instruction_sets.is_superset(&other.instruction_sets)
    }

    /// This processor, without what any of the others of its architecture lacks.
    pub fn shared_with<'a>(&self, others: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut shared = self.clone();
        for other in others.into_iter().filter(|it| it.architecture == self.architecture) {
            shared.instruction_sets.retain(|it| other.has(it));
        }
        shared
    }

    /// The other's instruction sets that it does not have.
    pub fn lacks<'a>(&self, other: &'a Self) -> Vec<&'a str> {
        other.instruction_sets.iter().map(String::as_str).filter(|it| !self.has(it)).collect()
    }

    /// Whether its quickest int8 kernels add pairs of products in 16 bits, which can overflow.
    pub fn can_saturate(&self) -> bool {
        self.has("avx2") && !self.has_vnni()
    }

    /// The name of its widest vectors, which decide the order of most sums of floats.
    pub fn vectors(&self) -> &str {
        WIDTHS.iter().find(|it| self.has(it.0)).map_or(&self.architecture, |it| it.1)
    }

    pub fn has_vnni(&self) -> bool {
        self.has("avxvnni") || self.has("avx512vnni")
    }
}

/// The name that people know it by, which leaves out the lesser instruction sets.
impl fmt::Display for Processor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.vectors())?;
        f.write_str(if self.has_vnni() { " with VNNI" } else { "" })
    }
}
