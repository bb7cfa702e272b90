//! Tells whether etcd has lost an order that it confirmed, as it can if a member votes with an old disk.
//!
//! Each command signs what it has made of a model, and names the orders that led there. A node that
//! holds an order which is not in the store's history puts it among the reports, as a [`LostOrder`], for
//! the nodes that never read it. It stays in force until an operator says what is to serve.
//!
//! The signature shows that the order was given, and not that no restore has undone it. So where only
//! the admin token may change a version, a report can stop one, and never makes another serve.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::checksum::Checksum;
use super::model::{Model, Phase};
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
    /// A node has made this of what it read, which has a rollout's steps and release 0.4's orders too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_by_node: bool,
}

impl Order {
    pub fn new(
        (store, election): (StoreId, Election),
        name: &str,
        history: History,
        model: Option<&Model>,
        settings: &Settings,
    ) -> Self {
        let model = model.map(|it| {
            let live = it.live_by_name().map(|(name, version)| (name.clone(), version.clone()));
            Model { versions: live.collect(), earlier: Vec::new(), ..it.clone() }
        });
        let settings = Settings { retired: [].into(), ..settings.clone() };
        Self { store, election, name: name.into(), history, model, settings, is_by_node: false }
    }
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
        let order = serde_json::from_str::<Order>(&self.json).ok();
        order.filter(|it| it.model.as_ref().is_none_or(Model::has_live_versions))
    }

    pub fn is_signed_by(&self, key: &StoreKey) -> bool {
        hex::decode(&self.signature).is_ok_and(|it| key.has_signed(self.json.as_bytes(), &it))
    }
}

/// An order that the store lacks.
#[derive(Clone, Serialize, Deserialize)]
pub struct LostOrder {
    pub signed: SignedOrder,
    /// The version that its rollout had left serving. This and the next are only a node's word.
    serving: Option<String>,
    /// That rollout was waiting for an operator.
    #[serde(default)]
    is_held: bool,
}

impl LostOrder {
    /// `ours` is what had become of its model.
    pub fn new(signed: SignedOrder, ours: Option<&Model>) -> Self {
        let is_held = ours.and_then(|it| it.rollout.as_ref()).is_some_and(|it| it.is_held());
        Self { signed, serving: ours.map(|it| it.default_name().into()), is_held }
    }

    /// The order, with its rollout ended or held, since no driver will take its next step.
    pub fn outcome(&self) -> Option<Order> {
        let mut order = self.signed.read()?;
        let Some(model) = &mut order.model else { return Some(order) };
        if self.is_held
            && model.withdrawn().is_none()
            && let Some(rollout) = model.rollout.as_mut().filter(|it| it.plan.hold_s.is_none())
        {
            rollout.phase = Phase::Canary;
        } else {
            let serving = model.withdrawn().and_then(|it| model.other_live(it));
            let serving = serving.or(self.serving.as_deref().filter(|it| model.is_live(it)));
            *model = model.ended_on(serving.unwrap_or(&model.current));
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
        let election =
            Election { cluster: 1, term: 3, position: Some(Default::default()), restores: 0 };
        let (history, settings) = (History::default().then(1, true), Settings::default());
        let order = Order::new((key.id(), election), "m", history, None, &settings);
        let is_heeded = |token, now| {
            let signed = SignedOrder::new(&order, &key.signer(token).unwrap()).unwrap();
            let store =
                Contents { key: Some(key.clone()), election: Some(now), ..Contents::default() };
            store.vouches_for(&LostOrder::new(signed, None))
        };
        assert!(is_heeded(admin, election) && !is_heeded(None, election));
        assert!(!is_heeded(admin, Election { cluster: 2, ..election }));
        assert!(!is_heeded(admin, Election { restores: 1, ..election }));
    }

    #[test]
    fn a_node_that_has_missed_many_orders_finds_none_lost() {
        let known = History::default().then(1, true).then(2, false);
        assert!((3..1000).fold(known.clone(), |it, id| it.then(id, false)).supersedes(&known));
    }
}
