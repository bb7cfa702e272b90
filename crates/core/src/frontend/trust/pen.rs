//! Keeps a tenant whose inputs keep costing servers away from the servers that the others need.
//!
//! Strikes do nothing against a new harmful input each time. So each lost server is put down to one
//! of the tenants that it was running, and a tenant with a few such losses is kept to a part of the
//! fleet. The blame is a guess. A wrong one costs little, because the part is as large as the tenant's
//! share of the work calls for, and a tenant that has the fleet to itself is never kept from any.
//!
//! One request can bring a harmful input for every server, and then it is too late for blame. So a
//! tenant with under half of the work is always kept from a few, which are not the same for each.
//! The largest is kept from fewer, and only while it cannot miss them. Failing that, each request
//! is kept from a few of its own, which leaves none idle.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::frontend::api::Tenant;
use crate::frontend::servers::Servers;
use crate::protocol::LinkId;
use crate::{Digest, Time};

/// A tenant is penned while it has had this many losses in living [`MEMORY`].
const LOSSES: usize = 3;
/// For both a loss and a tenant's last query.
const MEMORY: Duration = Duration::from_secs(600);
/// The jobs that one server loses this close together are one loss.
const ONE_LOSS: Duration = Duration::from_millis(500);
/// The fence stands still for this long, so that it does not follow a shrinking fleet. Then it is
/// set anew, so that a tenant whose servers have gone for good has others within a minute.
const FENCE_STANDS_FOR: Duration = Duration::from_secs(50);
/// The pen has this many times the share of all servers that its tenants have of the work.
const HEADROOM: f32 = 1.25;
/// The least and the most that it has of those that hold its model. One is always left outside.
const SIZE: (f32, f32) = (0.25, 0.94);
/// One server in this many is kept from a small tenant that has done nothing, or from one request.
/// Half as many are kept from the largest tenant.
const KEPT_FOR_OTHERS: usize = 8;
/// For the largest group and its parity.
const ENOUGH_RACKS: usize = 10;
const FENCES_TO_TRY: u64 = 16;
/// What an answer counts for while its model has not been timed.
const LEAST_WORK: Duration = Duration::from_micros(1);
const WORK_HALVES_EVERY: Duration = Duration::from_secs(30);

/// Admits the servers whose [points](crate::Point) come first in some order, which are much the same
/// at every frontend.
#[derive(Clone, Copy)]
pub struct Fence {
    salt: u64,
    last: u64,
    /// The same two of another fence, which holds as well.
    outer: Option<(u64, u64)>,
}

impl Fence {
    /// `None` if so many `servers` would be all.
    fn around(servers: usize, mut points: Vec<u64>, salt: u64) -> Option<Self> {
        (servers < points.len()).then(|| {
            let last = *points.select_nth_unstable_by_key(servers - 1, |it| it ^ salt).1;
            Self { salt, last: last ^ salt, outer: None }
        })
    }

    /// Leaves out `kept` of the bundle's servers, which are others for each `name`. If it can, it
    /// leaves a group as many racks as it had.
    fn keeping(kept: usize, servers: &Servers, bundle: Digest, name: u64) -> Option<Self> {
        let points = Some(servers.points(bundle)).filter(|_| kept > 0)?;
        let racks = servers.racks(bundle, |_| true).min(ENOUGH_RACKS);
        let mut fences = (0..FENCES_TO_TRY).filter_map(|turn| {
            let salt = name.wrapping_add(turn << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            Self::around(points.len() - kept, points.clone(), salt)
        });
        let first = fences.clone().next();
        fences.find(|fence| servers.racks(bundle, |point| fence.admits(point)) >= racks).or(first)
    }

    pub fn admits(self, point: u64) -> bool {
        point ^ self.salt <= self.last && self.outer.is_none_or(|(salt, last)| point ^ salt <= last)
    }

    pub fn within(self, outer: Option<Self>) -> Self {
        Self { outer: outer.map(|it| (it.salt, it.last)), ..self }
    }
}

/// Whom a fence is for. All penned tenants share one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Fenced {
    Penned,
    Small(Tenant),
    Largest(Tenant),
}

struct Standing {
    fence: Fence,
    set_at: Time,
    /// The servers that there were. It follows a fleet that grows, as one does after an outage.
    among: usize,
}

#[derive(Default)]
pub struct Pen {
    tenants: FxHashMap<Tenant, Conduct>,
    latest_losses: Vec<(LinkId, Time)>,
    /// All tenants' together.
    work: Duration,
    fences: FxHashMap<(Fenced, Digest), Standing>,
    halved_at: Time,
}

#[derive(Default)]
struct Conduct {
    asked_at: Time,
    /// How long the model usually takes, summed over its recent answers. Models differ a hundredfold.
    work: Duration,
    losses: VecDeque<Time>,
    /// The fence of its request whose rows are coming. Others' may come between them.
    batch: Option<(u64, Option<Fence>)>,
}

impl Conduct {
    fn is_penned(&self, now: Time) -> bool {
        self.losses.len() == LOSSES && now - self.losses[0] < MEMORY
    }
}

impl Pen {
    pub fn asked(&mut self, tenant: Tenant, now: Time) {
        self.tenants.entry(tenant).or_default().asked_at = now;
    }

    pub fn answered(&mut self, tenant: Tenant, takes: Option<Duration>) {
        let work = takes.unwrap_or_default().max(LEAST_WORK);
        self.tenants.entry(tenant).or_default().work += work;
        self.work += work;
    }

    /// A server has been lost with these tenants' `jobs`, each of which was overdue or not. The
    /// tenant with the least work is the least likely to have been there by chance.
    pub fn blame(&mut self, link: LinkId, jobs: impl Iterator<Item = (Tenant, bool)>, now: Time) {
        self.latest_losses.retain(|&(_, at)| now - at < ONE_LOSS);
        if self.latest_losses.iter().any(|&(lost, _)| lost == link) {
            return;
        }
        let likeliest = jobs.min_by_key(|(tenant, was_overdue)| {
            let conduct = self.tenants.get(tenant);
            let is_penned = conduct.is_some_and(|it| it.is_penned(now));
            (!is_penned, !was_overdue, conduct.map(|it| it.work))
        });
        let Some((tenant, _)) = likeliest else { return };
        self.latest_losses.push((link, now));
        let conduct = self.tenants.entry(tenant).or_default();
        let was_penned = conduct.is_penned(now);
        conduct.losses.push_back(now);
        if conduct.losses.len() > LOSSES {
            conduct.losses.pop_front();
        }
        if conduct.is_penned(now) && !was_penned {
            self.fences.retain(|&(fenced, _), _| fenced != Fenced::Penned);
        }
    }

    /// What keeps the tenant from some of the servers, if anything does.
    pub fn fence(
        &mut self,
        tenant: Tenant,
        bundle: Digest,
        servers: &Servers,
        are_busy: bool,
        now: Time,
    ) -> Option<Fence> {
        let conduct = self.tenants.get(&tenant)?;
        let fenced = if conduct.is_penned(now) && self.tenants.values().any(|it| !it.is_penned(now))
        {
            Fenced::Penned
        } else if 2 * conduct.work < self.work {
            Fenced::Small(tenant)
        } else if self.tenants.len() > 1 && !are_busy {
            Fenced::Largest(tenant)
        } else {
            return None;
        };
        let among = servers.holding(bundle);
        let stands = |it: &&Standing| now - it.set_at < FENCE_STANDS_FOR && among <= it.among;
        if let Some(standing) = self.fences.get(&(fenced, bundle)).filter(stands) {
            return Some(standing.fence);
        }
        let kept = among / KEPT_FOR_OTHERS;
        let fence = match fenced {
            Fenced::Penned => {
                // Else each server that came back alone would be the pen's, and none would last.
                let points =
                    if among > 1 { servers.points(bundle) } else { servers.former_points(bundle) };
                let all = servers.up().max(points.len());
                Fence::around(self.size_of_pen(points.len(), all, now), points, 0)
            }
            Fenced::Small(_) => Fence::keeping(kept, servers, bundle, tenant.0),
            Fenced::Largest(_) => Fence::keeping(kept.div_ceil(2), servers, bundle, tenant.0),
        }?;
        self.fences.insert((fenced, bundle), Standing { fence, set_at: now, among });
        Some(fence)
    }

    /// What keeps the rows of one request from some of the servers: the fence that is their
    /// `tenants` as the first of them comes, or else one of their own.
    pub fn fence_for_batch(
        &mut self,
        (tenant, batch): (Tenant, u64),
        bundle: Digest,
        servers: &Servers,
        tenants: Option<Fence>,
    ) -> Option<Fence> {
        let latest = &mut self.tenants.entry(tenant).or_default().batch;
        latest.take_if(|it| it.0 != batch);
        let kept = servers.holding(bundle) / KEPT_FOR_OTHERS;
        let new = || (batch, tenants.or_else(|| Fence::keeping(kept, servers, bundle, batch)));
        latest.get_or_insert_with(new).1
    }

    /// How many it has of the servers that are `holding` a model, which may be few of `all`.
    fn size_of_pen(&self, holding: usize, all: usize, now: Time) -> usize {
        let inside = self.tenants.values().filter(|it| it.is_penned(now));
        let work: Duration = inside.map(|it| it.work).sum();
        let needed = HEADROOM * work.div_duration_f32(self.work.max(LEAST_WORK)) * all as f32;
        (needed.clamp(SIZE.0 * holding as f32, SIZE.1 * holding as f32) as usize).max(1)
    }

    pub fn review(&mut self, now: Time) {
        if now - self.halved_at >= WORK_HALVES_EVERY {
            self.halved_at = now;
            self.fences.retain(|_, it| now - it.set_at < FENCE_STANDS_FOR);
            self.tenants.retain(|_, it| now - it.asked_at < MEMORY);
            self.tenants.values_mut().for_each(|it| it.work /= 2);
            self.work = self.tenants.values().map(|it| it.work).sum();
        }
    }
}
