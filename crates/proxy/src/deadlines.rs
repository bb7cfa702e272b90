//! The models that the frontends have, and the default deadline of each.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tailcut_core::frontend::LinkId;
use tailcut_transport::relay::Deadlines;

use crate::names::Found;

/// Frontends say so whenever one changes, so they differ only while one is cut off from the store.
/// We go by most of them, and in a tie by the longer deadline, which refuses nothing too soon.
#[derive(Default)]
pub struct KnownDeadlines {
    said: HashMap<LinkId, Deadlines>,
    /// It outlasts the last frontend's connection.
    agreed: Deadlines,
    /// The models that each frontend last had, however long it has been out of reach.
    models: HashMap<Arc<str>, HashSet<String>>,
}

impl KnownDeadlines {
    pub fn of(&self, model: &str) -> Option<Duration> {
        self.agreed.get(model).copied()
    }

    /// The address of a frontend that has this model, for all we know.
    pub fn holder_of(&self, model: &str) -> Option<Arc<str>> {
        let mut holders = self.models.iter().filter(|(_, models)| models.contains(model));
        holders.next().map(|(address, _)| address.clone())
    }

    pub fn hear(&mut self, link: LinkId, address: &str, deadlines: Deadlines) {
        if self.said.get(&link) == Some(&deadlines) {
            return;
        }
        // Only the store makes a frontend drop a model, so the others will too once they hear it.
        // It may have done so between two of our links to it.
        let before = self.models.remove(address).unwrap_or_default();
        for model in before.iter().filter(|&it| !deadlines.contains_key(it)) {
            self.models.values_mut().for_each(|models| _ = models.remove(model));
        }
        self.models.insert(address.into(), deadlines.keys().cloned().collect());
        self.said.insert(link, deadlines);
        self.agree();
    }

    pub fn keep_only(&mut self, frontends: &Found) {
        self.models.retain(|address, _| frontends.contains_key(address));
    }

    pub fn forget(&mut self, link: LinkId) {
        if self.said.remove(&link).is_some() && !self.said.is_empty() {
            self.agree();
        }
    }

    fn agree(&mut self) {
        let mut by_model = HashMap::<_, Vec<_>>::new();
        for (model, &deadline) in self.said.values().flatten() {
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
    use super::*;

    #[test]
    fn a_frontend_out_of_reach_has_its_models_until_one_is_undeployed_or_it_is_unlisted() {
        let having =
            |models: &[&str]| models.iter().map(|&it| (it.into(), Duration::ZERO)).collect();
        let mut known = KnownDeadlines::default();
        known.hear(LinkId(1), "lost", having(&["old", "new"]));
        known.forget(LinkId(1));
        known.hear(LinkId(2), "behind", having(&["old"]));
        known.hear(LinkId(2), "behind", having(&[]));
        assert_eq!((known.holder_of("old"), known.holder_of("new")), (None, Some("lost".into())));
        known.keep_only(&Found::new());
        assert_eq!(known.holder_of("new"), None);
    }
}
