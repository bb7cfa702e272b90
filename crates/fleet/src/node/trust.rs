//! What a running node will not believe of etcd, because of what it has read there before.

use crate::records::StoreKey;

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
    /// Whether etcd has gone back to one, if it has this `key` now. An administrator has chosen that token
    /// again if the key says so, which those of release 0.6 do not, or if there was no break.
    pub fn is_back(&mut self, key: &StoreKey, follows_a_break: bool) -> bool {
        let was_replaced = self.replaced.iter().any(|it| it.is_like(key));
        let is_chosen = self.latest.as_ref().is_some_and(|it| key.token_since > it.order);
        self.is_back = was_replaced && !is_chosen && (self.is_back || follows_a_break);
        if !self.is_back {
            self.replaced.retain(|it| !it.is_like(key));
            let last = self.latest.replace(key.clone());
            self.replaced.extend(last.filter(|it| it.id() == key.id() && !it.is_like(key)));
        }
        self.is_back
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

    #[test]
    fn a_token_that_is_chosen_again_counts_and_a_later_order_on_an_old_disk_does_not() {
        let next = |last: &StoreKey, token| {
            StoreKey::for_next_order(Some(last.clone()), Some(token)).unwrap()
        };
        let first = next(&StoreKey::for_next_order(None, Some("earliest")).unwrap(), "first");
        let second = next(&first, "second");
        let mut keys = ReplacedKeys::default();
        assert!(!keys.is_back(&first, true) && !keys.is_back(&second, false));
        assert!(keys.is_back(&next(&first.after(second.order), "first"), true));
        assert!(!keys.is_back(&next(&second, "first"), true));
    }
}
