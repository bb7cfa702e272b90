//! What a frontend tells the store about servers that failed a recheck, and what it hears back.

use serde::{Deserialize, Serialize};

use crate::Digest;
use crate::point::{ServerId, ServerInfo};
use crate::protocol::RecheckId;

/// A server, by its address, and the version that it got wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Culprit {
    pub server: ServerId,
    pub bundle: Digest,
}

/// How far the evidence against a server goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// It differs from another, and either may be right. Those that gave its output have its `side`.
    Disputed { side: u64 },
    /// Most servers agree on another output.
    Outvoted,
    /// It still differed from them after a fresh load.
    Failed,
    /// It was right, or a fresh load has mended it.
    Cleared,
}

/// What a recheck has shown so far.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FailedRecheck {
    pub id: RecheckId,
    pub server: ServerInfo,
    pub bundle: Digest,
    pub verdict: Verdict,
    /// Those that contradicted it. Only the frontend that asked them knows.
    pub witnesses: Vec<ServerId>,
}

impl FailedRecheck {
    pub fn culprit(&self) -> Culprit {
        Culprit { server: ServerId::of(&self.server.address), bundle: self.bundle }
    }
}

/// The store's record of failed rechecks, applied to the fleet's present members.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fences {
    pub servers: Vec<FencedServer>,
    /// For these, `servers` says who is kept out, and the address that failed no longer matters.
    pub recorded: Vec<RecheckId>,
    pub lifted: Vec<RecheckId>,
    /// The rechecks that have not ended. The first server that is listed for each is the one to examine.
    pub accused: Vec<Accused>,
    /// Those of them whose input is disputed by another machine too, which may have left.
    pub between_machines: Vec<RecheckId>,
    pub cleared: Vec<RecheckId>,
    /// Sound servers of release 0.5 that would give a bundle other scores than its other servers do.
    pub unlike: Vec<Culprit>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Accused {
    pub id: RecheckId,
    pub culprit: Culprit,
    pub verdict: Verdict,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FencedServer {
    pub id: RecheckId,
    pub server: ServerId,
    /// A fence holds for every bundle. Where the fleet had no room for one, the server is only
    /// suspended from the bundle that it got wrong.
    pub only: Option<Digest>,
}

impl Fences {
    pub fn against(&self, Culprit { server, bundle }: Culprit) -> Option<RecheckId> {
        let mut own = self.servers.iter().filter(|it| it.server == server);
        Some(own.find(|it| it.only.is_none_or(|only| only == bundle))?.id)
    }

    /// How many servers are fenced, and how many suspended.
    pub fn counts(&self) -> [usize; 2] {
        [false, true].map(|is_suspended| {
            let kind = self.servers.iter().filter(|it| it.only.is_some() == is_suspended);
            rustc_hash::FxHashSet::from_iter(kind.map(|it| it.server)).len()
        })
    }
}

/// What one link's server says of its rechecks, and what it has been told.
#[derive(Default)]
pub struct Notices {
    /// The bundles that it was contradicted on, each with its recheck if that has failed.
    pub current: Vec<(Digest, Option<RecheckId>)>,
    /// What `current` becomes with the server's next offer.
    pub next: Vec<(Digest, Option<RecheckId>)>,
    pub fences_sent: Vec<(Digest, RecheckId)>,
    /// The bundles on which it is [disputed](Verdict::Disputed).
    pub disputed: Vec<Digest>,
}

impl Notices {
    pub fn take_offer(&mut self) {
        self.current = std::mem::take(&mut self.next);
    }
}
