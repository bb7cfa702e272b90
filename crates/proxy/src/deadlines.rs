//! The models and versions that the frontends have, and the default deadline of each model.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tailcut_core::frontend::LinkId;
use tailcut_transport::relay::{Deadlines, Inventory};

use crate::names::Found;

/// Frontends say so whenever one changes, so they differ only while one is cut off from the store.
/// We go by most of them, and in a tie by the longer deadline, which refuses nothing too soon.
#[derive(Default)]
pub struct KnownDeadlines {
    said: HashMap<LinkId, (Deadlines, Inventory)>,
    /// It outlasts the last frontend's connection.
    agreed: Deadlines,
    /// What each frontend last had, however long it has been out of reach.
    had: HashMap<Arc<str>, (HashSet<Name>, Inventory)>,
}

/// A model, and one of its versions or else nothing.
type Name = (String, String);

impl KnownDeadlines {
    pub fn is_current(&self) -> bool {
        !self.said.is_empty()
    }

    pub fn of(&self, model: &str) -> Option<Duration> {
        self.agreed.get(model).copied()
    }

    /// The address of a frontend that has this model, or this version of it, for all we know.
    pub fn holder_of(&self, model: &str, version: &str) -> Option<Arc<str>> {
        let (name, undeployed_at) = ((model.into(), version.into()), self.undeployed_at(model));
        let mut holders = self.had.iter().filter(|(_, (names, stocks))| {
            names.contains(&name) && stocks.get(model).map(|it| it.epoch) >= undeployed_at
        });
        holders.next().map(|(address, _)| address.clone())
    }

    /// Whether this frontend has ever named its models, or any has said that this one was undeployed.
    pub fn can_tell(&self, address: &str, model: &str) -> bool {
        self.had.contains_key(address) || self.undeployed_at(model).is_some()
    }

    fn undeployed_at(&self, model: &str) -> Option<u64> {
        let stocks = self.had.values().filter_map(|(_, stocks)| stocks.get(model));
        stocks.filter(|it| it.versions.is_empty()).map(|it| it.epoch).max()
    }

    pub fn hear(&mut self, link: LinkId, address: &str, said: (Deadlines, Inventory)) {
        if self.said.get(&link) == Some(&said) {
            return;
        }
        let (deadlines, stocks) = &said;
        let mut names = HashSet::from_iter(deadlines.keys().map(|it| (it.clone(), String::new())));
        for (model, stock) in stocks {
            names.extend(stock.versions.iter().map(|it| (model.clone(), it.clone())));
        }
        // Only the store makes a frontend drop either, so the others will too once they hear it.
        // It may have done so between two of our links to it.
        let (before, _) = self.had.remove(address).unwrap_or_default();
        for name in before.difference(&names) {
            self.had.values_mut().for_each(|(names, _)| _ = names.remove(name));
        }
        self.had.insert(address.into(), (names, stocks.clone()));
        self.said.insert(link, said);
        self.agree();
    }

    pub fn keep_only(&mut self, frontends: &Found) {
        self.had.retain(|address, _| frontends.contains_key(address));
    }

    pub fn forget(&mut self, link: LinkId) {
        if self.said.remove(&link).is_some() && !self.said.is_empty() {
            self.agree();
        }
    }

    fn agree(&mut self) {
        let mut by_model = HashMap::<_, Vec<_>>::new();
        for (model, &deadline) in self.said.values().flat_map(|(deadlines, _)| deadlines) {
            by_model.entry(model).or_default().push(deadline);
        }
        let median = |(model, mut deadlines): (&String, Vec<_>)| {
            deadlines.sort_unstable();
            (model.clone(), deadlines[deadlines.len() / 2])
        };
        self.agreed = by_model.into_iter().map(median).collect();
    }
}

#[cfg(test)]
mod tests {
    use tailcut_transport::relay::Versions;

    use super::*;

    #[test]
    fn a_frontend_out_of_reach_has_its_models_until_one_is_undeployed_or_it_is_unlisted() {
        let having = |models: &[&str]| {
            (models.iter().map(|&it| (it.into(), Duration::ZERO)).collect(), Inventory::new())
        };
        let mut known = KnownDeadlines::default();
        known.hear(LinkId(1), "lost", having(&["old", "new"]));
        known.forget(LinkId(1));
        known.hear(LinkId(2), "behind", having(&["old"]));
        known.hear(LinkId(2), "behind", having(&[]));
        assert_eq!(
            (known.holder_of("old", ""), known.holder_of("new", "")),
            (None, Some("lost".into()))
        );
        known.keep_only(&Found::new());
        assert_eq!(known.holder_of("new", ""), None);
    }

    fn with(epoch: u64, versions: &[&str]) -> (Deadlines, Inventory) {
        let deadlines = versions.iter().map(|_| ("m".into(), Duration::ZERO)).collect();
        let versions = versions.iter().map(|&it| it.into()).collect();
        (deadlines, [("m".into(), Versions { epoch, versions })].into())
    }

    #[test]
    fn a_version_is_held_until_any_frontend_drops_it() {
        let mut known = KnownDeadlines::default();
        known.hear(LinkId(1), "lost", with(0, &["1", "2"]));
        known.hear(LinkId(2), "well", with(0, &["1"]));
        known.hear(LinkId(2), "well", with(0, &["3"]));
        assert_eq!(
            ["1", "2", "4"].map(|it| known.holder_of("m", it).is_some()),
            [false, true, false]
        );
    }

    #[test]
    fn word_of_an_undeploy_counts_only_against_older_word() {
        let mut known = KnownDeadlines::default();
        known.hear(LinkId(1), "older", with(1, &["1"]));
        known.hear(LinkId(2), "behind", with(2, &[]));
        assert_eq!(known.holder_of("m", ""), None);
        known.hear(LinkId(3), "newer", with(3, &["2"]));
        assert_eq!(known.holder_of("m", ""), Some("newer".into()));
    }
}
