//! One kind of processor for each model that computes in 8 or 16 bits.
//!
//! Sound processors of two kinds give such a model scores that are up to 0.18 apart, and both cannot be
//! exact. The commonest kind is chosen, and the store keeps that choice. It is made again when servers
//! are added, drained or placed, or the others have all restarted, and never because some were lost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tailcut_core::Digest;
use tokio::sync::watch;

use super::context::Context;
use crate::records::checksum::Checksum;
use crate::records::{Member, Placement};
use crate::store::{Section, Store};

/// It is among the suspects, where frontends may write.
pub const KEY: &str = "processors";
const MOST_REMEMBERED: usize = 512;
const MOST_BYSTANDERS: usize = 8;
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// What the runtime chooses its kernels by. Unlike a numeric class, no upgrade changes it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Kind {
    has_vnni: bool,
    has_avx512: bool,
    has_avx2: bool,
    architecture: String,
    provider: String,
}

impl Kind {
    /// `None` if the server does not say, or its operator has allowed differences.
    fn of(server: &Member) -> Option<Self> {
        let class = server.class.as_deref().filter(|it| !it.contains("; tolerance "))?;
        let (architecture, sets) = class.split(';').next()?.split_once(' ')?;
        let mut devices = class.rsplit("; ").filter_map(|it| it.split_once(" x"));
        let (provider, _) = devices.find(|(_, threads)| threads.parse::<u16>().is_ok())?;
        let [has_vnni, has_avx512, has_avx2] =
            ["vnni", "avx512", "avx2"].map(|set| sets.contains(set));
        let [architecture, provider] = [architecture, provider].map(str::to_owned);
        Some(Self { has_vnni, has_avx512, has_avx2, architecture, provider })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Choice {
    kind: Kind,
    /// How many servers the next commonest kind had.
    runner_up: usize,
    placed: Vec<Placement>,
    /// Processes of other kinds. If all have gone, ours may have been drained while no frontend ran.
    bystanders: Vec<String>,
}

impl Choice {
    /// Chooses among a model's `servers`, unless the `last` choice stands.
    pub fn new(
        servers: &[&Member],
        placed: &[Placement],
        last: Option<&Self>,
        drained: &[Member],
    ) -> Option<Self> {
        let mut counts = BTreeMap::<Kind, usize>::new();
        for kind in servers.iter().filter_map(|it| Kind::of(it)) {
            *counts.entry(kind).or_default() += 1;
        }
        let runner_up = |to: &Kind| counts.iter().filter(|it| it.0 != to).map(|it| *it.1).max();
        let is_chosen = |kind: &Kind| last.is_some_and(|it| it.kind == *kind);
        let runs = |process| servers.iter().any(|it| it.process.as_ref() == Some(process));
        let was_drained = drained.iter().filter_map(Kind::of).any(|it| is_chosen(&it))
            || last.is_some_and(|it| it.placed != placed || !it.bystanders.iter().any(runs));
        let has_grown = last.is_none_or(|it| runner_up(&it.kind) > Some(it.runner_up));
        if !was_drained && !has_grown {
            return last.cloned();
        }
        // Drained servers may only be restarting.
        let weight = |kind| if is_chosen(kind) && !has_grown { 3 } else { 1 };
        let (kind, _) =
            counts.iter().max_by_key(|&(kind, n)| (n * weight(kind), is_chosen(kind)))?;
        let others = servers.iter().filter(|it| Kind::of(it).is_some_and(|it| it != *kind));
        Some(Self {
            kind: kind.clone(),
            runner_up: runner_up(kind).unwrap_or(0),
            placed: placed.to_vec(),
            bystanders: others.filter_map(|it| it.process.clone()).take(MOST_BYSTANDERS).collect(),
        })
    }

    /// Another cell's choice as ours, unless that would leave under a third of the commonest kind's servers.
    pub fn adopted_for(&self, servers: &[&Member], placed: &[Placement]) -> Option<Self> {
        let open = Self { runner_up: usize::MAX, bystanders: Vec::new(), ..self.clone() };
        Self::new(servers, placed, Some(&open), &[]).filter(|it| it.is_like(self))
    }

    pub fn is_like(&self, other: &Self) -> bool {
        self.kind == other.kind
    }

    pub fn bars(&self, server: &Member) -> bool {
        Kind::of(server).is_some_and(|it| it != self.kind)
    }
}

/// Each is for one cell and bundle. The oldest is first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Choices {
    choices: Vec<((String, Digest), Choice)>,
}

impl Choices {
    /// A damaged value holds none, and running frontends write theirs again.
    pub fn parse(json: Option<&String>) -> Self {
        json.and_then(|json| Checksum::FIELD.read(json)).unwrap_or_default()
    }

    pub fn of_cell(&self, cell: &str) -> BTreeMap<Digest, Choice> {
        let own = self.choices.iter().filter(|it| it.0.0 == cell);
        own.map(|it| (it.0.1, it.1.clone())).collect()
    }

    /// Whether no cell would give the server this bundle.
    pub fn bar(&self, server: &Member, digest: &str) -> bool {
        let mut own = self.choices.iter().filter(|it| it.0.1.to_string() == digest).peekable();
        own.peek().is_some() && own.all(|it| it.1.bars(server))
    }

    /// For each bundle, the choice of the cell that stored one first, if this cell is to follow that.
    pub fn ahead_of(&self, cell: &str) -> BTreeMap<Digest, Choice> {
        let firsts = BTreeMap::from_iter(self.choices.iter().rev().map(|it| (it.0.1, it)));
        let others = firsts.into_iter().filter(|(_, it)| it.0.0 != cell && !cell.is_empty());
        others.map(|(bundle, it)| (bundle, it.1.clone())).collect()
    }

    /// Whether the server would get a bundle that it was barred from `before`.
    pub fn promote(&self, before: &Self, server: &Member) -> bool {
        let was_barred = |key| before.choices.iter().any(|it| &it.0 == key && it.1.bars(server));
        let mut changed = self.choices.iter().filter(|it| !before.choices.contains(it));
        changed.any(|(key, choice)| !choice.bars(server) && was_barred(key))
    }

    pub fn set(&mut self, key: (String, Digest), choice: Choice) {
        match self.choices.iter_mut().find(|it| it.0 == key) {
            Some(entry) => entry.1 = choice,
            // With only one kind there is no choice to keep.
            None if choice.runner_up == 0 => {}
            None => self.choices.push((key, choice)),
        }
        self.choices.drain(..self.choices.len().saturating_sub(MOST_REMEMBERED));
    }

    /// Takes what has changed from `old` to `new`.
    pub fn merge(&mut self, old: &Self, new: &Self) {
        for (key, choice) in new.choices.iter().filter(|it| !old.choices.contains(it)) {
            self.set(key.clone(), choice.clone());
        }
    }

    /// Writes what has changed since it was `last` written, and what the store has lost.
    async fn write(&self, last: &Self, store: &dyn Store) -> Result<()> {
        loop {
            let read = store.get(Section::Suspects, KEY).await?;
            let old = Self::parse(read.as_ref());
            let mut new = old.clone();
            let lost = self.choices.iter().filter(|own| old.choices.iter().all(|it| it.0 != own.0));
            lost.for_each(|(key, choice)| new.set(key.clone(), choice.clone()));
            new.merge(last, self);
            let json = Checksum::FIELD.write(&new)?;
            if new == old || store.swap(Section::Suspects, KEY, read.as_deref(), &json).await? {
                return Ok(());
            }
        }
    }
}

/// `choices` are this frontend's, and then the store's.
pub async fn record(context: Arc<Context>, mut choices: watch::Receiver<(Choices, Choices)>) {
    let mut written = Choices::default();
    while choices.changed().await.is_ok() {
        let (own, stored) = choices.borrow_and_update().clone();
        if own == stored || own.write(&written, &*context.session.store).await.is_ok() {
            written = own;
        } else {
            tokio::time::sleep(RETRY_AFTER).await;
            choices.mark_changed();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::ring::Placements;

    #[test]
    fn a_cell_follows_the_first_to_choose_unless_it_has_too_few_of_that_kind() {
        let servers = |narrow, wide| {
            let sets = [["avx2"].repeat(narrow), ["avx2 avx512vnni"].repeat(wide)].concat();
            Vec::from_iter(sets.iter().enumerate().map(|(at, sets)| Member {
                class: Some(format!("x86_64 intel {sets}; Cpu x1")),
                process: Some(at.to_string()),
                ..Member::server("s", "s:1", "r")
            }))
        };
        let (bundle, mut choices) = (Digest([1; 32]), Choices::default());
        let coarse = vec![(bundle, vec![Placement::default()])];
        let placements = Placements { coarse, ..Placements::default() };
        let bars_wide = [("a", 5, 4), ("b", 4, 5), ("c", 1, 8)].map(|(cell, narrow, wide)| {
            let ahead = choices.ahead_of(cell);
            placements.choose(&mut choices, (cell, &ahead), &servers(narrow, wide), &[]);
            choices.of_cell(cell)[&bundle].bars(&servers(0, 1)[0])
        });
        assert_eq!(bars_wide, [true, true, false]);
    }

    /// Its last bits are enough to move a dynamically quantised transformer's scores by 0.2.
    #[test]
    fn wider_floats_make_another_kind() {
        let [narrow, wide] = ["avx2", "avx2 avx512f"].map(|sets| {
            let class = Some(format!("x86_64 intel {sets}; Cpu x1"));
            Kind::of(&Member { class, ..Member::server("s", "s:1", "r") }).unwrap()
        });
        assert!(narrow != wide);
    }
}
