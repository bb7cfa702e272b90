//! The rule that withdraws a version: whichever end of a link has the later epoch decides.
//!
//! An epoch says which bundles may answer, and on what terms. A server offers only those that its
//! own lists, and announces it on every link. A frontend with an earlier one uses that server only
//! where the two agree. So one end that has heard of an order is enough to enforce it.
//!
//! A store may be wiped or restored, so what is later is what was read later. A node's number for a
//! model never falls, and a frontend need not defer to terms that the store has since contradicted.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tailcut_core::Digest;
use tailcut_core::frontend::ServerId;

use super::lease::LeaseEnd;
use super::model::{Model, Phase};
use super::settings::Defaults;
use super::store_key::StoreId;

/// How long a server takes to enforce a new epoch. It is time for the frontends to hear of it from
/// the store, and for the queries that they have sent to arrive.
pub const GRACE: Duration = Duration::from_secs(2);
/// How long a [quorum](crate::processes::Quorum) of servers stands in for a frontend's lease.
pub(crate) const VOTE_TERM: Duration = Duration::from_secs(10);
/// How long a server has to report an order that it knows of and the store lacks.
const TIME_TO_REPORT: Duration = Duration::from_secs(10);
const ALL_TRAFFIC: u32 = 1_000_000;
/// The share of a version that answers only the requests which name it.
const BY_NAME: u32 = 1;

/// The digests of each model's live bundles.
pub type Bundles = BTreeMap<String, BTreeSet<String>>;

/// Names a version's known answers, or that it has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AnswersId(String);

impl AnswersId {
    pub fn of(sha256: Option<&str>) -> Self {
        Self(format!("{:.12}", sha256.unwrap_or_default()))
    }
}

/// By digest, the known answers for which a server's copy has had the same bits, the latest last.
pub type Reproduced = BTreeMap<String, Vec<AnswersId>>;

/// By digest, until when a quorum has vouched for each bundle.
pub(crate) type Vouched = BTreeMap<String, Instant>;

/// It follows from the store's contents, and is not stored itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Epoch {
    pub number: Number,
    /// A model that was undeployed has no shares. Of one that is not listed, this says nothing.
    pub models: BTreeMap<String, Terms>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Number {
    /// Of the latest command that wrote to the store.
    pub order: u64,
    /// Grows as frontends carry a rollout on between two orders.
    pub steps: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// That of the epoch in which they were last read, or more if the store has gone back.
    pub number: Number,
    pub defaults: Defaults,
    /// By digest, the most of the model's traffic that each live bundle may have, in millionths.
    /// One that an order has withdrawn has 0, so only the frontends that know that can finish with it.
    pub shares: BTreeMap<String, u32>,
    /// Those of each bundle in the `shares`, in their order. Release 0.6 names none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub answers: Vec<AnswersId>,
    /// The digests of those whose answers [were missed](super::Version::answers_were_missed).
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub missed: BTreeSet<String>,
}

impl Terms {
    pub fn of(model: &Model, defaults: Defaults, number: Number) -> Self {
        let next = model.rollout.as_ref().map(|rollout| {
            let share = match rollout.phase {
                Phase::Loading | Phase::RollingBack { .. } => 0,
                Phase::Canary => (rollout.plan.canary_share * f64::from(ALL_TRAFFIC)).ceil() as u32,
                Phase::Promoting => ALL_TRAFFIC,
            };
            (&rollout.to, share.max(BY_NAME))
        });
        let shares =
            next.into_iter().chain([(&model.current, ALL_TRAFFIC)]).map(|(name, share)| {
                let has_ended = model.closing || model.withdrawn() == Some(name);
                (model.versions[name].digest.clone(), if has_ended { 0 } else { share })
            });
        let shares = BTreeMap::from_iter(shares);
        let version = |digest: &String| model.versions.values().find(|it| it.digest == *digest);
        let versions = shares.keys().filter_map(version);
        let answers = versions.clone().map(|it| AnswersId::of(it.answers.as_deref())).collect();
        let missed =
            versions.filter(|it| it.answers_were_missed).map(|it| it.digest.clone()).collect();
        Self { number, defaults, shares, answers, missed }
    }

    /// A live bundle's known answers, and whether a server has missed them.
    pub fn answers_of(&self, digest: &str) -> Option<(&AnswersId, bool)> {
        let (_, id) = self.shares.keys().zip(&self.answers).find(|it| it.0 == digest)?;
        Some((id, self.missed.contains(digest)))
    }

    pub fn are_like(&self, other: &Self) -> bool {
        (self.defaults, &self.shares) == (other.defaults, &other.shares)
    }

    /// Whether a frontend that goes by its `own` terms is ahead of these, or keeps to them with this bundle.
    pub fn allow(&self, own: &Self, digest: &str) -> bool {
        own.number >= self.number
            || self.defaults == own.defaults && self.shares.get(digest) >= own.shares.get(digest)
    }
}

impl Epoch {
    pub fn bundles(&self) -> Bundles {
        let live = self.models.iter().filter(|(_, terms)| !terms.shares.is_empty());
        live.map(|(name, terms)| (name.clone(), terms.shares.keys().cloned().collect())).collect()
    }

    pub fn has_ended(&self, model: &str, digest: &str) -> bool {
        self.models.get(model).is_some_and(|terms| !terms.shares.contains_key(digest))
    }

    /// Whether a server that announces this one has taken in all of the `other`.
    pub fn acknowledges(&self, other: &Self) -> bool {
        let agrees = |(name, terms): (&String, &Terms)| {
            self.models.get(name).is_none_or(|own| own.are_like(terms))
        };
        self.number >= other.number && other.models.iter().all(agrees)
    }
}

/// The models whose terms a frontend's last reading of the store had, and when it asked for that.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Confirmed {
    pub models: BTreeSet<String>,
    pub at: Option<Instant>,
    /// Those of which that reading had a record that the frontend does not follow.
    pub declined: BTreeSet<String>,
    /// The store may have lost orders that no node has reported yet.
    pub may_lack_orders: bool,
}

/// How far a process has followed the store. Servers send theirs on every link.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Announcement {
    pub(crate) process: String,
    /// A server's address and machine, as its member record has them or soon will.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub machine: Option<(ServerId, String)>,
    /// Servers of release 0.6 do not say.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub reproduced: Reproduced,
    /// Every store that it has read, since a wipe makes another.
    #[serde(default)]
    pub(crate) stores: BTreeSet<StoreId>,
    pub(crate) epoch: Epoch,
    /// The latest order that a server has heard of. It binds only once its epoch has it, after the [`GRACE`].
    #[serde(default)]
    pub(crate) coming: u64,
    pub(crate) has_lease: bool,
    #[serde(skip)]
    pub(crate) lease_end: Option<LeaseEnd>,
    /// The last [round](crate::processes) that it heard of while it had a lease.
    pub(crate) round: u64,
    /// As in its [record](crate::processes::ProcessRecord::partners).
    pub(crate) partners: BTreeSet<String>,
    #[serde(skip)]
    pub(crate) confirmed: Confirmed,
    /// Where the server sees the link come from.
    pub(crate) peer: Option<SocketAddr>,
    /// As in [`Host::needs_store`](crate::Host::needs_store).
    #[serde(skip)]
    pub(crate) needs_store: bool,
    /// `None` if it needs no quorum.
    #[serde(skip)]
    pub(crate) vouched: Option<Vouched>,
}

impl Announcement {
    pub fn has_lease(&self) -> bool {
        self.has_lease
    }

    pub fn has_traffic_for(&self, bundle: Digest) -> bool {
        self.epoch.models.values().any(|it| it.shares.get(&bundle.to_string()) > Some(&0))
    }

    pub fn needs_store(&self) -> bool {
        self.needs_store
    }

    /// By the clock. A process that wakes from a freeze can answer before the task that follows its
    /// lease has run.
    pub fn has_lease_now(&self) -> bool {
        self.lease_end.as_ref().is_some_and(LeaseEnd::is_ahead)
    }

    /// What it should say by now, if that differs.
    pub fn corrected(&self) -> Option<Self> {
        let has_lease = self.has_lease_now();
        let mut terms = self.vouched.iter().flat_map(BTreeMap::values);
        (has_lease != self.has_lease || terms.any(|end| *end <= Instant::now())).then(|| {
            let mut now = Self { has_lease, ..self.clone() };
            now.vouched.iter_mut().for_each(|all| all.retain(|_, end| *end > Instant::now()));
            now
        })
    }

    /// Whether its own reading of the model overrules the terms that it has known of `since` then.
    pub(crate) fn has_read(&self, model: &str, theirs: Option<&Terms>, since: Instant) -> bool {
        let may_be_lost = self.confirmed.may_lack_orders
            && theirs.is_some_and(|it| it.number.order > self.epoch.number.order);
        self.confirmed.at > Some(since + TIME_TO_REPORT * u32::from(may_be_lost))
            && self.confirmed.models.contains(model)
    }

    pub fn encode_for(&self, peer: Option<SocketAddr>) -> Arc<[u8]> {
        serde_json::to_vec(&Self { peer, ..self.clone() }).expect("its keys are strings").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        serde_json::from_slice(bytes).ok()
    }

    pub fn has_epoch_of(&self, other: &Self) -> bool {
        self.epoch == other.epoch
    }

    pub fn lease(&self) -> LeaseState {
        let (process, number) =
            (self.process.clone(), self.epoch.number.max(Number { order: self.coming, steps: 0 }));
        LeaseState { process, is_held: self.has_lease, round: self.round, number }
    }

    /// Whether this frontend may send queries for a bundle to a `server`, whose epoch it has known
    /// `since` then.
    pub fn may_use(&self, server: &Self, since: Instant, bundle: Digest) -> bool {
        let digest = bundle.to_string();
        let may_do_without = !self.needs_store
            && self.is_known_partner(server)
            && self.vouched.as_ref().is_none_or(|all| all.contains_key(&digest));
        (self.has_lease || server.has_lease || may_do_without)
            && !self.is_stranger_to(server)
            && self.keeps_to(server, since, &digest)
    }

    /// Whether the two have read only different stores. Another fleet's server may have come to the
    /// address of one of ours.
    pub fn is_stranger_to(&self, other: &Self) -> bool {
        !self.stores.is_empty()
            && !other.stores.is_empty()
            && self.stores.is_disjoint(&other.stores)
    }

    /// Those of this frontend's bundles for which a `server` that has just announced this votes.
    pub(crate) fn vouched_by(&self, server: &Self) -> BTreeSet<String> {
        let ours = self.epoch.bundles().into_values().flatten();
        ours.filter(|it| self.is_known_partner(server) && self.keeps_to(server, Instant::now(), it))
            .collect()
    }

    /// Two without leases serve together only if the store knows that they might. That is what
    /// lets a command succeed though frontends and servers have died.
    fn is_known_partner(&self, server: &Self) -> bool {
        self.round.abs_diff(server.round) <= 1
            || self.partners.contains(&server.process)
            || server.partners.contains(&self.process)
    }

    fn keeps_to(&self, server: &Self, since: Instant, digest: &str) -> bool {
        self.epoch.models.iter().all(|(name, ours)| {
            !ours.shares.contains_key(digest)
                || self.has_read(name, server.epoch.models.get(name), since)
                || match server.epoch.models.get(name) {
                    Some(theirs) => theirs.allow(ours, digest),
                    None => self.epoch.number >= server.epoch.number,
                }
        })
    }
}

/// The part of an [`Announcement`] that both ends of a link tell each other.
#[derive(Serialize, Deserialize)]
pub struct LeaseState {
    pub(crate) process: String,
    pub is_held: bool,
    pub(crate) round: u64,
    /// Of a server's epoch.
    #[serde(skip)]
    pub(crate) number: Number,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::{HeardTerms, Outcome, Plan, Version};

    const BUNDLE: Digest = Digest([1; 32]);

    fn at(order: u64, share: Option<u32>, min_confidence: f32) -> Announcement {
        let shares = share.map(|share| (BUNDLE.to_string(), share)).into_iter().collect();
        let number = Number { order, steps: 0 };
        let defaults = Defaults { min_confidence, ..Defaults::default() };
        let terms = Terms { number, defaults, shares, ..Terms::default() };
        let epoch = Epoch { number, models: [("m".into(), terms)].into() };
        Announcement { epoch, has_lease: true, ..Announcement::default() }
    }

    #[test]
    fn a_frontend_that_is_behind_uses_a_server_only_on_the_servers_terms() {
        let frontend = at(5, Some(100), 0.0);
        for (share, min_confidence, is_allowed) in [
            (Some(100), 0.0, true),
            (Some(99), 0.0, false),
            (None, 0.0, false),
            (Some(100), 0.9, false),
        ] {
            assert_eq!(
                frontend.may_use(&at(6, share, min_confidence), Instant::now(), BUNDLE),
                is_allowed
            );
            assert!(frontend.may_use(&at(4, share, min_confidence), Instant::now(), BUNDLE));
        }
    }

    #[test]
    fn another_fleets_server_binds_no_other_link() {
        let stores = |ids: &[u8]| ids.iter().map(|it| [*it; 16]).collect();
        for (ids, is_allowed) in [(&[1][..], false), (&[], false), (&[1, 2], false), (&[2], true)] {
            let ours = Announcement { stores: stores(&[1]), ..at(5, Some(1), 0.0) };
            let mut heard = HeardTerms::default();
            heard.note(
                &ours,
                &Announcement { stores: stores(ids), ..at(6, None, 0.0) },
                Instant::now(),
            );
            assert_eq!(heard.allow(&ours, BUNDLE), is_allowed);
        }
    }

    #[test]
    fn another_fleets_server_is_not_used_though_it_has_the_same_bundle() {
        let node = |ids: &[u8]| {
            let stores = ids.iter().map(|it| [*it; 16]).collect();
            Announcement { stores, ..at(5, Some(1), 0.0) }
        };
        let uses = |ours, theirs| node(ours).may_use(&node(theirs), Instant::now(), BUNDLE);
        assert!(!uses(&[1], &[2]));
        // A wipe gives one fleet a second store.
        assert!(uses(&[1], &[1]) && uses(&[1, 2], &[2]) && uses(&[1], &[1, 2]));
    }

    /// Our own server, restarted on a folder that was wiped, announces just what another fleet's does.
    #[test]
    #[should_panic(expected = "it passes for another fleet's")]
    fn known_issue_a_cut_off_frontend_uses_a_server_that_restarted_on_a_wiped_folder() {
        let on_store = |id| Announcement { stores: [[id; 16]].into(), ..at(5, Some(1), 0.0) };
        let cut_off = Announcement { has_lease: false, ..on_store(1) };
        let is_used = cut_off.may_use(&on_store(2), Instant::now(), BUNDLE);
        assert!(is_used, "it passes for another fleet's");
    }

    #[test]
    fn a_withdrawal_binds_a_frontend_that_missed_it_from_the_order_on() {
        let version = |digest: String| Version { digest, ..Version::default() };
        let mut first = Model::new("m", "1", version("old".into()));
        first.versions.insert("2".into(), version(BUNDLE.to_string()));
        let loading = first.clone().start("2", Plan::DEFAULT, 1).unwrap();
        let second =
            first.settled("2", Some(Outcome::Finished { from: "1".into(), to: "2".into() }));
        let terms =
            |model, order| Terms::of(model, Defaults::default(), Number { order, steps: 0 });
        let orders = [
            (&second, second.clone().roll_back(1).unwrap()),
            (&second, second.clone().vacate("2", 1)),
            (&second, Model { closing: true, ..second.clone() }),
            (&loading, loading.clone().roll_back(1).unwrap()),
        ];
        for (before, ordered) in &orders {
            let is_allowed = |own| terms(ordered, 2).allow(&terms(own, 1), &BUNDLE.to_string());
            assert!(!is_allowed(before) && is_allowed(ordered), "{ordered:?}");
        }
    }

    #[test]
    fn a_server_has_time_to_report_an_order_that_the_store_may_have_lost() {
        let (server, since) = (at(6, None, 0.0), Instant::now());
        let may_use = |may_lack_orders, after| {
            let (models, read_at) = (["m".into()].into(), Some(since + after));
            let confirmed =
                Confirmed { models, at: read_at, may_lack_orders, ..Confirmed::default() };
            Announcement { confirmed, ..at(5, Some(1), 0.0) }.may_use(&server, since, BUNDLE)
        };
        assert!(
            may_use(false, GRACE) && !may_use(true, GRACE) && may_use(true, 2 * TIME_TO_REPORT)
        );
    }

    #[test]
    fn two_without_leases_serve_together_only_if_they_lost_them_together() {
        let node = |round, has_lease| Announcement { round, has_lease, ..at(1, Some(1), 0.0) };
        for (ours, theirs) in [(3, 5), (5, 3)] {
            assert!(!node(ours, false).may_use(&node(theirs, false), Instant::now(), BUNDLE));
            assert!(node(ours, true).may_use(&node(theirs, false), Instant::now(), BUNDLE));
            assert!(node(ours, false).may_use(&node(theirs, true), Instant::now(), BUNDLE));
            assert!(node(ours, false).may_use(&node(4, false), Instant::now(), BUNDLE));
        }
    }
}
