//! Tells whether etcd has lost an order that it confirmed, as it can if a member votes with an old disk.
//!
//! Each command signs what it has made of a model, and names the orders that led there. A node that
//! holds an order which is not in the store's history puts it among the reports, as a [`LostOrder`], for
//! the nodes that never read it. It stays in force until an operator says what is to serve.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::checksum::Checksum;
use super::model::Model;
use super::settings::Settings;
use super::store_key::{Signer, StoreId, StoreKey};
use crate::store::Election;

/// A loss is found unless this many orders on its model come before any node looks.
const MOST_REMEMBERED: usize = 32;

/// The orders that one model has had.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    /// The [`StoreKey::order`] of each of the last few, in rising order.
    ids: Vec<u64>,
    /// The last that said what is to serve, whatever came before it.
    settled_by: Option<u64>,
}

impl History {
    pub fn then(mut self, id: u64, settles: bool) -> Self {
        self.ids.push(id);
        self.ids.drain(..self.ids.len().saturating_sub(MOST_REMEMBERED));
        Self { settled_by: settles.then_some(id).or(self.settled_by), ..self }
    }

    pub fn latest(&self) -> u64 {
        self.ids.last().copied().unwrap_or(0)
    }

    fn has(&self, id: u64) -> bool {
        self.ids.contains(&id) || self.ids.len() == MOST_REMEMBERED && id < self.ids[0]
    }

    /// Whether this goes on from the `other`, or has been settled since the two parted.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.has(other.latest()) || self.is_settled_since(other)
    }

    pub fn is_settled_since(&self, other: &Self) -> bool {
        self.settled_by.is_some_and(|id| !other.has(id))
    }
}

/// What a command has made of one model.
#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    pub store: StoreId,
    pub election: Election,
    pub name: String,
    pub history: History,
    /// With its live versions only. `None` if it is not deployed.
    pub model: Option<Model>,
    pub settings: Settings,
}

/// An [`Order`] as it is stored.
#[derive(Clone, Serialize, Deserialize)]
pub struct SignedOrder {
    json: String,
    signature: String,
}

impl SignedOrder {
    /// Begins their keys in the section `lasting`. The model's name follows.
    pub const KEYS: &str = "order-";

    pub fn new(order: &Order, signer: &Signer) -> Result<Self> {
        let json = serde_json::to_string(order)?;
        Ok(Self { signature: hex::encode(signer.signature_of(json.as_bytes())), json })
    }

    pub fn parse(stored: &str) -> Option<Self> {
        Checksum::FIELD.read(stored)
    }

    pub fn read(&self) -> Option<Order> {
        serde_json::from_str(&self.json).ok()
    }

    pub fn is_signed_by(&self, key: &StoreKey) -> bool {
        hex::decode(&self.signature).is_ok_and(|it| key.has_signed(self.json.as_bytes(), &it))
    }
}

/// An order that the store lacks.
#[derive(Clone, Serialize, Deserialize)]
pub struct LostOrder {
    pub signed: SignedOrder,
    /// The version that its rollout had left serving. That alone is a node's word.
    pub serving: Option<String>,
}

impl LostOrder {
    /// The order, with its rollout ended.
    pub fn outcome(&self) -> Option<Order> {
        let mut order = self.signed.read()?;
        if let Some(model) = &mut order.model {
            let serving = model.withdrawn().and_then(|it| model.other_live(it));
            let serving = serving.or(self.serving.as_deref().filter(|it| model.is_live(it)));
            *model = model.settled(serving.unwrap_or(&model.current), None);
        }
        Some(order)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::Contents;

    #[test]
    fn only_an_order_that_settles_makes_up_for_one_that_was_lost() {
        let common = History::default().then(1, true);
        let lost = common.clone().then(3, false);
        assert!(lost.supersedes(&common) && !common.supersedes(&lost));
        for id in [2, 4] {
            assert!(!common.clone().then(id, false).supersedes(&lost));
            assert!(common.clone().then(id, true).then(5, false).supersedes(&lost));
        }
    }

    #[test]
    fn a_reported_order_is_heeded_only_if_the_admin_signed_it_and_no_restore_undid_it() {
        let admin = Some("an admin token that is long enough");
        let key = StoreKey::for_next_order(None, admin).unwrap();
        let election = Election { cluster: 1, term: 3, was_restored: Some(false) };
        let (history, settings) = (History::default().then(1, true), Settings::default());
        let order =
            Order { store: key.id(), election, name: "m".into(), history, model: None, settings };
        let is_heeded = |token, now| {
            let signed = SignedOrder::new(&order, &key.signer(token).unwrap()).unwrap();
            let store =
                Contents { key: Some(key.clone()), election: Some(now), ..Contents::default() };
            store.vouches_for(&LostOrder { signed, serving: None })
        };
        assert!(is_heeded(admin, election) && !is_heeded(None, election));
        assert!(!is_heeded(admin, Election { cluster: 2, ..election }));
        assert!(!is_heeded(admin, Election { was_restored: Some(true), ..election }));
    }

    #[test]
    fn a_node_that_has_missed_many_orders_finds_none_lost() {
        let known = History::default().then(1, true).then(2, false);
        assert!((3..1000).fold(known.clone(), |it, id| it.then(id, false)).supersedes(&known));
    }
}
