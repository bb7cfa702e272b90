//! Each model's default deadline, as the frontends have it.

use std::collections::HashMap;
use std::time::Duration;

use tailcut_core::frontend::LinkId;
use tailcut_transport::relay::Deadlines;

/// Frontends say so whenever one changes, so they differ only while one is cut off from the store.
/// We go by most of them, and in a tie by the longer deadline, which refuses nothing too soon.
#[derive(Default)]
pub struct KnownDeadlines {
    said: HashMap<LinkId, Deadlines>,
    /// It outlasts the last frontend's connection.
    agreed: Deadlines,
}

impl KnownDeadlines {
    pub fn of(&self, model: &str) -> Option<Duration> {
        self.agreed.get(model).copied()
    }

    pub fn hear(&mut self, link: LinkId, deadlines: Deadlines) {
        if self.said.get(&link) != Some(&deadlines) {
            self.said.insert(link, deadlines);
            self.agree();
        }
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
