//! What a running node will not believe of etcd, because of what it has read there before.

use std::collections::BTreeMap;

use crate::records::{Model, StoreKey, Stored};
use crate::store::Snapshot;

/// The keys of the admin tokens that a node has seen replaced. An old disk or a backup of etcd takes
/// such a token again.
#[derive(Default)]
pub struct ReplacedKeys {
    replaced: Vec<StoreKey>,
    latest: Option<StoreKey>,
    /// One of them has been in etcd since a break, in which etcd may have gone back.
    is_back: bool,
}

impl ReplacedKeys {
    /// Whether etcd has gone back to one, if it has this `key` now. With no break, an administrator has
    /// chosen that token again.
    pub fn is_back(&mut self, key: &StoreKey, follows_a_break: bool) -> bool {
        let was_replaced = self.replaced.iter().any(|it| it.is_like(key));
        self.is_back = was_replaced && (self.is_back || follows_a_break);
        if !self.is_back {
            self.replaced.retain(|it| !it.is_like(key));
            let last = self.latest.replace(key.clone());
            self.replaced.extend(last.filter(|it| it.id() == key.id() && !it.is_like(key)));
        }
        self.is_back
    }
}

/// By model, its record and the last step that a node followed from there.
#[derive(Default)]
pub struct FollowedSteps(BTreeMap<String, (String, String)>);

impl FollowedSteps {
    /// The snapshot, but with no step taken back. Or any frontend's key could bring back a canary that
    /// a step has rolled back.
    pub fn keep_to(&mut self, snapshot: &Snapshot) -> Snapshot {
        let mut kept = snapshot.clone();
        for now in Stored::of(snapshot) {
            if let Some((_, step)) = self.0.get(now.name).filter(|it| it.0 == now.record) {
                let goes_on = |(before, now): (Model, Model)| {
                    now.epoch >= before.epoch && before.may_lead_to(&now)
                };
                let before = Stored { step: Some(step), ..now };
                if !before.model().ok().zip(now.model().ok()).is_some_and(goes_on) {
                    kept.steps.insert(now.name.into(), step.clone());
                }
            }
        }
        let followed = Stored::of(&kept)
            .filter_map(|it| Some((it.name.into(), (it.record.into(), it.step?.into()))));
        self.0 = followed.collect();
        kept
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_key_is_back_only_after_a_break_and_until_another_comes() {
        let first = StoreKey::for_next_order(None, Some("first")).unwrap();
        let [second, third] = ["second", "third"].map(|it| first.with_token(Some(it)).unwrap());
        let mut keys = ReplacedKeys::default();
        for (at, (key, follows_a_break, is_back)) in [
            (&first, true, false),
            (&second, true, false),
            (&first, true, true),
            (&first, false, true),
            (&third, false, false),
            (&second, false, false),
            (&second, true, false),
        ]
        .into_iter()
        .enumerate()
        {
            assert_eq!(keys.is_back(key, follows_a_break), is_back, "{at}");
        }
    }
}
