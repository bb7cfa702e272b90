//! Keeps each request and each tenant from some of the outside backends, where no worker contains a crash.
//!
//! A quarantine does nothing against a new harmful input each time, and one request can bring such an
//! input for every backend. So some are always kept back, and most of them from a tenant under whose
//! jobs several have been lost. That blame is a guess. A wrong one costs little, since a tenant keeps
//! as many as its share of the work calls for.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::api::Tenant;
use super::servers::{Place, Servers};
use crate::point::ServerId;
use crate::protocol::{JobId, LinkId};
use crate::{Digest, Time};

/// A tenant is confined while it is blamed for this many losses in living [`MEMORY`].
const LOSSES: usize = 3;
/// More are remembered, as the latest may yet be excused.
const MOST_LOSSES: usize = 16;
/// For both a loss and a tenant's last query.
const MEMORY: Duration = Duration::from_secs(600);
/// The jobs that one backend loses this close together are one loss.
const ONE_LOSS: Duration = Duration::from_millis(500);
/// A choice of servers stands for this long, so that it does not follow a shrinking fleet.
const STANDS_FOR: Duration = Duration::from_secs(50);
/// Confined tenants have this many times the share of all servers that they have of the work.
const HEADROOM: f32 = 1.25;
/// The least and the most that they have of those that hold their model.
const CONFINED_TO: (f32, f32) = (0.25, 0.94);
/// One server in this many is kept from a small tenant or one request, and half as many from the largest.
const ONE_IN: usize = 8;
/// From this many on, one is kept from each request. A single query may reach all of fewer.
const FEWEST: usize = 5;
/// Beyond this share of lanes in use, the largest tenant would miss any server.
const BUSY: f32 = 0.5;
const LEAST_WORK: Duration = Duration::from_micros(1);
const WORK_HALVES_EVERY: Duration = Duration::from_secs(30);

/// The servers that a query may not use.
pub type KeptBack = Arc<[ServerId]>;

#[derive(Default)]
pub struct Isolation {
    tenants: FxHashMap<Tenant, Record>,
    latest_losses: Vec<(LinkId, Time)>,
    /// All tenants' together.
    work: Duration,
    halved_at: Time,
}

#[derive(Default)]
struct Record {
    asked_at: Time,
    /// The time that its recent answers took to compute.
    work: Duration,
    losses: VecDeque<Loss>,
    choices: FxHashMap<Digest, Choice>,
    /// Its request whose rows are coming. Others' may come between them.
    request: Option<((u64, Digest), KeptBack)>,
}

struct Loss {
    at: Time,
    /// The tenant's queries that were there, and have yet to be answered elsewhere.
    unproven: Vec<JobId>,
}

struct Choice {
    kept: KeptBack,
    standing: Standing,
    made_at: Time,
    /// How many servers there were. It does follow a fleet that grows, as one does after an outage.
    among: usize,
    /// How many it leaves to its tenant, less those that have just been lost under that tenant's jobs.
    left: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Free,
    Largest,
    Small,
    Confined,
}

impl Record {
    fn is_blamed(&self, now: Time) -> bool {
        self.losses.iter().nth_back(LOSSES - 1).is_some_and(|it| now - it.at < MEMORY)
    }
}

impl Isolation {
    /// For a new query, which may be a row of a larger `request`.
    pub fn admit(
        &mut self,
        (tenant, request): (Tenant, Option<u64>),
        bundle: Digest,
        (servers, busy): (&Servers, f32),
        now: Time,
    ) -> KeptBack {
        self.age(now);
        let record = self.tenants.entry(tenant).or_default();
        record.asked_at = now;
        let request = request.map(|it| (it, bundle));
        if let Some((_, kept)) = record.request.as_ref().filter(|it| Some(it.0) == request) {
            return kept.clone();
        }
        // Its job for another model may have left too few servers for a fresh choice.
        let is_same = |it: &((u64, Digest), KeptBack)| Some(it.0.0) == request.map(|it| it.0);
        let earlier = record.request.clone().filter(is_same).map(|it| it.1).unwrap_or_default();
        let mut kept = self.kept_from(tenant, bundle, (servers, busy), now);
        if let Some(request) = request {
            if serving(&kept, bundle, servers) == 0 {
                kept = [kept, earlier].concat().into();
            }
            if serving(&kept, bundle, servers) == 0 {
                let all = in_order(servers.places(bundle), request.0);
                let more = &all[..(all.len() / ONE_IN).max((all.len() >= FEWEST).into())];
                kept = [&kept, more].concat().into();
            }
            self.tenants.entry(tenant).or_default().request = Some((request, kept.clone()));
        }
        kept
    }

    fn kept_from(
        &mut self,
        tenant: Tenant,
        bundle: Digest,
        (servers, busy): (&Servers, f32),
        now: Time,
    ) -> KeptBack {
        let (record, among) = (&self.tenants[&tenant], servers.holding(bundle));
        let standing =
            if record.is_blamed(now) && self.tenants.values().any(|it| !it.is_blamed(now)) {
                Standing::Confined
            } else if 2 * record.work < self.work {
                Standing::Small
            } else if self.tenants.len() > 1 && busy < BUSY {
                Standing::Largest
            } else {
                Standing::Free
            };
        // Its servers may stop or stall by no doing of its own, and it must then get others.
        let is_deprived = |it: &Choice| {
            standing == Standing::Confined && left_by(&it.kept, bundle, servers) < it.left
        };
        let count = match standing {
            Standing::Free | Standing::Confined => 0,
            Standing::Largest => (among / ONE_IN).div_ceil(2),
            Standing::Small => among / ONE_IN,
        };
        let stands = |it: &&Choice| {
            it.standing == standing
                && now - it.made_at < STANDS_FOR
                && among <= it.among
                && !is_deprived(it)
                && (count == 0 || serving(&it.kept, bundle, servers) >= count)
        };
        if record.choices.get(&bundle).filter(stands).is_some() {
            let has_settled = record.losses.back().is_some_and(|it| now - it.at > 2 * ONE_LOSS);
            let choices = &mut self.tenants.entry(tenant).or_default().choices;
            let choice = choices.get_mut(&bundle).expect("it stands");
            if standing == Standing::Confined && has_settled {
                choice.left = left_by(&choice.kept, bundle, servers);
            }
            return choice.kept.clone();
        }
        let kept = match standing {
            Standing::Confined => self.kept_from_the_blamed(bundle, servers, now),
            _ => in_order(servers.places(bundle), tenant.0)[..count].into(),
        };
        let left = left_by(&kept, bundle, servers);
        let choice = Choice { kept: kept.clone(), standing, made_at: now, among, left };
        self.tenants.entry(tenant).or_default().choices.insert(bundle, choice);
        kept
    }

    /// They all share one part of the fleet.
    fn kept_from_the_blamed(&self, bundle: Digest, servers: &Servers, now: Time) -> KeptBack {
        // Those that are out count too, or each that came back would be theirs, and none would last.
        let listed = servers.places_or_out(bundle);
        let awake = Vec::from_iter(awake(bundle, servers));
        let all = if awake.len() > 1 { awake } else { listed.clone() };
        let (holding, all) = (all.len() as f32, in_order(all, 0));
        let work: Duration =
            self.tenants.values().filter(|it| it.is_blamed(now)).map(|it| it.work).sum();
        let share = work.div_duration_f32(self.work.max(LEAST_WORK));
        let needed = HEADROOM * share * holding.max(servers.in_service() as f32);
        let left = needed.clamp(CONFINED_TO.0 * holding, CONFINED_TO.1 * holding) as usize;
        // With one, a query that met a stall would have nowhere else to go.
        let theirs = &all[all.len().saturating_sub(left.max((all.len() / 2).clamp(1, 2)))..];
        listed.iter().map(|it| it.server).filter(|it| !theirs.contains(it)).collect()
    }

    /// A loss was not its doing if all of its inputs that were there have proved harmless.
    pub fn answered(&mut self, tenant: Tenant, query: Option<JobId>, ran: Duration) {
        let Record { work, losses, .. } = self.tenants.entry(tenant).or_default();
        losses.retain_mut(|loss| {
            loss.unproven.extract_if(.., |it| Some(*it) == query).count() == 0
                || !loss.unproven.is_empty()
        });
        *work += ran.max(LEAST_WORK);
        self.work += ran.max(LEAST_WORK);
    }

    /// Whether that counts towards confining the tenant, which the only one never is.
    pub fn is_blamed_for(&self, tenant: Tenant, query: JobId) -> bool {
        let mut losses = self.tenants.get(&tenant).into_iter().flat_map(|it| &it.losses);
        self.tenants.len() > 1 && losses.any(|it| it.unproven.contains(&query))
    }

    /// Another task of the same input is to show whether that `query` was harmless.
    pub fn hand_over(&mut self, tenant: Tenant, query: JobId, heir: JobId) {
        let losses = self.tenants.get_mut(&tenant).into_iter().flat_map(|it| &mut it.losses);
        losses.flat_map(|it| &mut it.unproven).filter(|it| **it == query).for_each(|it| *it = heir);
    }

    /// A backend has been lost with these tenants' `jobs`, each with its query unless it was a parity's.
    /// The tenant with the least work is the least likely to have been there by chance.
    pub fn blame(&mut self, link: LinkId, jobs: &[(Tenant, Option<JobId>)], now: Time) {
        let tenants = jobs.iter().map(|it| it.0);
        self.latest_losses.retain(|&(_, at)| now - at < ONE_LOSS);
        let is_new = self.latest_losses.iter().all(|&(lost, _)| lost != link);
        let likeliest =
            tenants.min_by_key(|it| self.tenants.get(it).map(|it| (!it.is_blamed(now), it.work)));
        if let Some(tenant) = likeliest.filter(|_| is_new) {
            self.latest_losses.push((link, now));
            let Record { losses, choices, .. } = self.tenants.entry(tenant).or_default();
            choices.values_mut().for_each(|it| it.left = it.left.saturating_sub(1));
            let unproven = jobs.iter().filter(|it| it.0 == tenant).filter_map(|it| it.1).collect();
            losses.push_back(Loss { at: now, unproven });
            if losses.len() > MOST_LOSSES {
                losses.pop_front();
            }
        }
    }

    fn age(&mut self, now: Time) {
        if now - self.halved_at >= WORK_HALVES_EVERY {
            self.halved_at = now;
            self.tenants.retain(|_, it| {
                it.work /= 2;
                it.choices.retain(|_, choice| now - choice.made_at < STANDS_FOR);
                now - it.asked_at < MEMORY
            });
            self.work = self.tenants.values().map(|it| it.work).sum();
        }
    }
}

fn awake(bundle: Digest, servers: &Servers) -> impl Iterator<Item = Place> {
    servers.places(bundle).into_iter().filter(|it| !servers.is_silent(it.link))
}

/// To keep back a server that has gone protects nobody.
fn serving(kept: &[ServerId], bundle: Digest, servers: &Servers) -> usize {
    servers.places(bundle).iter().filter(|it| kept.contains(&it.server)).count()
}

fn left_by(kept: &[ServerId], bundle: Digest, servers: &Servers) -> usize {
    awake(bundle, servers).filter(|it| !kept.contains(&it.server)).count()
}

/// The order in which servers are kept back, which is another for each `salt` and much the same at every
/// frontend. Each rack's last comes last, as a group needs its racks.
fn in_order(mut places: Vec<Place>, salt: u64) -> Vec<ServerId> {
    let salt = ServerId(salt).point().0;
    places.sort_unstable_by_key(|it| ServerId(it.server.point().0 ^ salt).point().0);
    let mut racks = BTreeSet::new();
    let (last, first): (Vec<_>, Vec<_>) = places.into_iter().partition(|it| racks.insert(it.rack));
    first.into_iter().chain(last).map(|it| it.server).collect()
}
