use std::collections::BTreeMap;
use std::fmt;

const EXAMPLES_KEPT: usize = 3;

/// The ways to break a promise. PROMISES.md numbers the promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    Dropped,
    Disconnected,
    Doubled,
    WrongId,
    StrayBytes,
    UnexplainedRefusal,
    Unmarked,
    WrongDigest,
    WrongExact,
    Unaudited,
    CrossGroup,
    MixedVersions,
    WrongReconstruction,
    WrongConfidence,
    TooManyLost,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (promise, text) = match self {
            Self::Dropped => (1, "a query got no response"),
            Self::Disconnected => {
                (1, "a frontend that was neither killed nor cut off broke a connection")
            }
            Self::Doubled => (1, "a query was answered twice"),
            Self::WrongId => (1, "a response does not carry its query's id"),
            Self::StrayBytes => (1, "a frontend sent bytes that are no response to a query"),
            Self::UnexplainedRefusal => {
                (1, "a response is neither an answer nor a refusal with a reason")
            }
            Self::Unmarked => (2, "an answer lacks its kind, or a version that was served"),
            Self::WrongDigest => (2, "an answer's digest is not that of its version's bundle"),
            Self::WrongExact => (2, "an exact answer differs from its version run directly"),
            Self::Unaudited => (3, "a reconstruction is not in the audit log"),
            Self::CrossGroup => (3, "a reconstruction used a query from outside its group"),
            Self::MixedVersions => (3, "a group mixes versions"),
            Self::WrongReconstruction => {
                (3, "a reconstruction differs from what its group and version give")
            }
            Self::WrongConfidence => {
                (3, "a reconstruction's confidence is not what its bundle gives for it")
            }
            Self::TooManyLost => {
                (4, "a group was decoded with more members lost than its code covers")
            }
        };
        write!(f, "promise {promise}: {text}")
    }
}

/// How often each violation happened, with its first few cases.
#[derive(Debug, Default)]
pub struct Violations(BTreeMap<Violation, (u64, Vec<String>)>);

impl Violations {
    pub(super) fn add(&mut self, violation: Violation, case: impl fmt::Display) {
        let (count, examples) = self.0.entry(violation).or_default();
        *count += 1;
        if examples.len() < EXAMPLES_KEPT {
            examples.push(case.to_string());
        }
    }

    pub fn count(&self) -> u64 {
        self.0.values().map(|(count, _)| count).sum()
    }

    pub fn kinds(&self) -> Vec<Violation> {
        self.0.keys().copied().collect()
    }
}

impl fmt::Display for Violations {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(violation, (count, examples))| {
            write!(f, "\n{violation} ({count} in all)")?;
            examples.iter().try_for_each(|example| write!(f, "\n    {example}"))
        })
    }
}
