//! The kind of processor that frontends of release 0.5 chose for each model in 8 or 16 bits.
//!
//! That release's servers offer such a model whatever scores they give it. So while a fleet is upgraded,
//! those of other kinds must stay idle as they were.

use serde::Deserialize;
use tailcut_bundle::Processor;
use tailcut_core::Digest;
use tailcut_core::frontend::{Culprit, ServerId};

use crate::records::Member;
use crate::store::Entries;

/// Each choice is for one cell and bundle.
#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct Kinds {
    choices: Vec<((String, Digest), Choice)>,
}

#[derive(Clone, PartialEq, Deserialize)]
struct Choice {
    kind: Kind,
}

#[derive(Clone, PartialEq, Deserialize)]
struct Kind {
    has_vnni: bool,
    has_avx512: bool,
    has_avx2: bool,
}

impl Kinds {
    pub fn parse(suspects: &Entries) -> Self {
        suspects.get("processors").and_then(|it| serde_json::from_str(it).ok()).unwrap_or_default()
    }

    /// The servers of release 0.5 to which no cell would give a bundle.
    pub fn unlike(&self, servers: &[Member]) -> Vec<Culprit> {
        let is_older =
            |it: &&Member| it.class.as_ref().is_some_and(|it| it.contains("; aligned inputs"));
        let mut unlike = Vec::new();
        for server in servers.iter().filter(is_older) {
            let Some(own) = server.platform().map(|it| Kind::of(&Processor::of(it))) else {
                continue;
            };
            let is_chosen =
                |bundle| self.choices.iter().any(|it| it.0.1 == bundle && it.1.kind == own);
            let bundles = self.choices.iter().map(|it| it.0.1).filter(|&it| !is_chosen(it));
            unlike.extend(
                bundles.map(|bundle| Culprit { server: ServerId::of(&server.address), bundle }),
            );
        }
        unlike
    }
}

impl Kind {
    fn of(it: &Processor) -> Self {
        Self { has_vnni: it.has_vnni(), has_avx512: it.has("avx512f"), has_avx2: it.has("avx2") }
    }
}
