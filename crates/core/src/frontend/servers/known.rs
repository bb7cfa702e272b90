//! What is known of the servers: which hold a bundle, how they are, and how full.

use std::time::Duration;

use rustc_hash::FxHashSet;

use super::lag::{self, Compared};
use super::link::{Absence, Link, State};
use super::{Flight, Health, ServerInfo, Servers, TaskId};
use crate::point::ServerId;
use crate::protocol::{LinkId, Load, TenantSize};
use crate::{Digest, Time};

/// A single query may reach every server of a smaller fleet.
const FEWEST_TO_KEEP_ONE: usize = 5;
/// Stalls are too rare to be sure of having seen one, so this share of jobs is always expected to meet one.
const LEAST_STALL_RISK: f32 = 0.003;

/// The lanes that can run one bundle.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// This frontend's part of them, if all frontends had equal parts.
    pub lanes: f32,
    /// Those of the servers that we use, which other frontends may use too.
    pub reached: f32,
    /// Everyone's jobs for each lane, at the servers that we use.
    pub in_use: f32,
}

/// The recent shares of the healthy servers' lane time.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub busy: f32,
    /// On redundant jobs.
    pub extra: f32,
    /// By what share a query slows for each share of lanes in use.
    pub crowding: f32,
    pub runs_batches: bool,
    pub is_on_cores: bool,
}

impl Servers {
    /// How many connected servers hold this bundle.
    pub fn holding(&self, bundle: Digest) -> usize {
        self.links.iter().filter(|link| link.serves(bundle)).count()
    }

    pub fn serves(&self, id: LinkId, bundle: Digest) -> bool {
        self.link(id).is_some_and(|link| link.serves(bundle))
    }

    /// Whether no server serves the bundle, and some whose links are down may yet.
    pub fn may_come_back_with(&self, bundle: Digest) -> bool {
        self.holding(bundle) == 0 && self.links.iter().any(|it| it.may_come_back_with(bundle))
    }

    /// Whether none of those servers' machines answers.
    pub fn are_out_of_reach(&self, bundle: Digest) -> bool {
        let mut absent = self.links.iter().filter(|it| it.may_come_back_with(bundle));
        absent.all(|it| it.absence == Absence::Unreachable)
    }

    pub fn have_backends(&self, bundle: Digest) -> bool {
        self.has_met_backends && self.links.iter().any(|it| it.has_backend() && it.serves(bundle))
    }

    pub fn has_backend(&self, link: LinkId) -> bool {
        self.link(link).is_some_and(Link::has_backend)
    }

    /// The server that no row of this request may use, so that it cannot crash every backend. It is
    /// the same for each row and each model, and any other for the next request.
    pub fn kept_from(&self, request: u64, bundle: Digest) -> Option<ServerId> {
        if !self.have_backends(bundle) || self.holding(bundle) < FEWEST_TO_KEEP_ONE {
            return None;
        }
        let salt = ServerId(request).point().0;
        let servers = self.links.iter().filter(|it| it.serves(bundle)).map(|it| it.server_id);
        servers.min_by_key(|it| ServerId(it.point().0 ^ salt).point().0)
    }

    pub fn has_job_to_stop(&self, id: LinkId) -> bool {
        self.link(id).is_some_and(|link| link.would_stop().is_some())
    }

    /// The lanes of the smallest of the bundle's servers that report each change, if any does.
    pub fn fewest_lanes_in_touch(&self, bundle: Digest) -> Option<u16> {
        let links = self.links.iter().filter(|link| link.serves(bundle) && link.reports_changes());
        links.map(|link| link.lanes).min()
    }

    pub fn are_on_cores(&self, bundle: Digest) -> bool {
        self.links.iter().any(|link| link.serves(bundle) && link.is_on_cores())
    }

    /// The task of each job that [hangs](Link::hanging).
    pub fn hanging_tasks(&self) -> impl Iterator<Item = TaskId> {
        self.links.iter().flat_map(Link::hanging).map(|it| it.task)
    }

    pub fn tasks_in_flight(&self) -> FxHashSet<TaskId> {
        self.links.iter().flat_map(Link::flights).map(|it| it.task).collect()
    }

    /// How many a group can spread over. It stays in our zone, if that has a server for its parity.
    pub fn holding_nearby(&self, bundle: Digest) -> usize {
        let near = self.links.iter().filter(|it| it.serves(bundle) && it.remote.is_none()).count();
        if near > 1 { near } else { self.holding(bundle) }
    }

    pub fn racks_nearby(&self, bundle: Digest) -> usize {
        let near = self.links.iter().filter(|it| it.serves(bundle) && it.remote.is_none());
        FxHashSet::from_iter(near.map(|it| it.rack)).len()
    }

    fn healthy(&self, bundle: Digest) -> impl Iterator<Item = &Link> {
        self.links
            .iter()
            .filter(move |link| link.serves(bundle) && link.health() == Health::Healthy)
    }

    /// Those that show how full the fleet is. One that we do not use is not idle for saying nothing.
    fn sample(&self, bundle: Digest, now: Time) -> impl Iterator<Item = &Link> {
        let spills = self.spill(bundle).is_some();
        self.healthy(bundle).filter(move |link| match link.remote {
            None => !link.is_spare || link.recent_load(now).is_some(),
            Some(_) => spills && link.recent_load(now).is_some(),
        })
    }

    /// The share of the bundle's servers that have fallen silent.
    pub fn silent_share(&self, bundle: Digest) -> f32 {
        let links = || self.links.iter().filter(|link| link.serves(bundle));
        links().filter(|link| link.state == State::Silent).count() as f32
            / links().count().max(1) as f32
    }

    /// The share of the bundle's servers that are silent, or have just died or drained.
    pub fn absent_share(&self, bundle: Digest, now: Time) -> f32 {
        let (left, holding) = (self.departures.count(bundle, now), self.holding(bundle));
        let left = left as f32 / (left + holding).max(1) as f32;
        left + (1.0 - left) * self.silent_share(bundle)
    }

    pub fn owes_a_heartbeat(&self, id: LinkId, now: Time) -> bool {
        self.link(id).is_some_and(|link| link.owes_a_heartbeat(now))
    }

    pub fn is_up(&self, id: LinkId) -> bool {
        self.link(id).is_some_and(Link::is_up)
    }

    pub fn is_silent(&self, id: LinkId) -> bool {
        self.link(id).is_some_and(|link| link.state == State::Silent)
    }

    /// The same, or it holds jobs of ours and has said nothing for so `long`. No alarm watches jobs
    /// that are overdue already.
    pub fn has_stalled(&self, id: LinkId, long: Duration, now: Time) -> bool {
        self.is_silent(id)
            || self.link(id).is_some_and(|it| !it.flights().is_empty() && it.quiet_for(now) > long)
    }

    /// The chance that a job's server stalls under it, until it is too late.
    pub fn stall_risk(&self) -> f32 {
        self.stall_risk.max(LEAST_STALL_RISK)
    }

    /// The share of jobs whose server fell silent, and then answered in time.
    pub fn false_alarms(&self) -> f32 {
        self.false_alarms
    }

    /// The times of suspects and of gray servers are not typical, unless most servers are such: then the
    /// model has slowed. A job on a gray server is planned with that server's own lag.
    pub fn is_typical(&self, id: LinkId, bundle: Digest) -> bool {
        self.link(id).is_some_and(|link| !(link.is_suspect() || link.lag.is_gray()))
            || self.healthy(bundle).count() * 2 <= self.holding(bundle)
    }

    /// A job like this one can have so many lanes there.
    pub fn note_widest(&mut self, id: LinkId, flight: &Flight, widest: u8) {
        if let Some(link) = self.link_mut(id).filter(|_| !flight.role.is_parity()) {
            link.note_widest(flight.bundle, widest);
        }
    }

    /// A query's job `took` so long, less its queueing.
    pub fn time_answer(
        &mut self,
        id: LinkId,
        flight: &Flight,
        took: Duration,
        usual: Duration,
        now: Time,
    ) {
        if let Some(link) = self.link_mut(id) {
            let late_s = took.as_secs_f32() - (usual + link.detour()).as_secs_f32();
            link.lag.record(late_s, usual, flight.sent_at, now);
        }
    }

    pub(super) fn compare_lags(&mut self, upkeeps_missed: usize, now: Time) {
        let links = self.links.iter_mut();
        let servers =
            links.map(|it| Compared { rack: it.rack, is_up: it.is_up(), lag: &mut it.lag });
        lag::compare(servers.collect(), self.racks.len(), upkeeps_missed, now);
    }

    pub fn usage(&self, bundle: Digest, now: Time) -> Usage {
        let healthy = || self.sample(bundle, now);
        let count = healthy().count().max(1) as f32;
        let mean = |percent: fn(Load) -> f32| {
            healthy().filter_map(|link| link.recent_load(now)).map(percent).sum::<f32>()
                / count
                / 100.0
        };
        Usage {
            busy: mean(|load| load.busy_percent.into()),
            extra: mean(|load| load.extra_percent.into()),
            runs_batches: healthy().any(Link::runs_batches),
            is_on_cores: self.are_on_cores(bundle),
            crowding: mean(|load| load.crowding_percent.into()),
        }
    }

    pub fn room(&self, bundle: Digest, now: Time) -> Option<Capacity> {
        let (mut lanes, mut jobs) = (0.0, 0.0);
        for link in self.sample(bundle, now) {
            let others = link.recent_load(now).map_or(0, |load| load.others);
            lanes += f32::from(link.lanes);
            jobs += f32::from(others) + link.own_jobs() as f32;
        }
        // Our servers are a sample of the fleet's.
        let ours = self.ring.servers_per_frontend() / self.links.len() as f32;
        let reached = self.healthy(bundle).map(|link| f32::from(link.lanes)).sum::<f32>();
        (reached > 0.0).then(|| Capacity {
            lanes: reached * ours,
            reached,
            in_use: jobs / f32::max(lanes, 1.0),
        })
    }

    /// Whether one more job there might leave no lane that a query could have at once, of several.
    ///
    /// Other frontends may be taking the rest at this moment. So while there are enough of them
    /// for that, all count the same server's lanes as the last.
    pub fn may_be_the_last_lane(&self, id: LinkId, bundle: Digest) -> bool {
        let agreed = self
            .healthy(bundle)
            .filter(|it| it.has_free_lane() || it.id == id)
            .min_by_key(|it| it.server_id.0);
        let free = self.healthy(bundle).map(Link::free_lanes).sum::<usize>();
        (free <= 1 || free <= self.ring.frontends() && agreed.is_some_and(|it| it.id == id))
            && self.healthy(bundle).map(|link| usize::from(link.lanes)).sum::<usize>() > 1
    }

    /// The bundles that share servers with this one, each as often as it does.
    pub fn neighbours(&self, bundle: Digest) -> impl Iterator<Item = Digest> {
        let links = self.links.iter().filter(move |link| link.serves(bundle));
        links.flat_map(|link| &link.bundles).copied().filter(move |&it| it != bundle)
    }

    /// Whether one of the bundle's servers is full with jobs of a tenant that dwarfs this one.
    pub fn hold_a_larger_tenant(&self, bundle: Digest, size: TenantSize) -> bool {
        self.healthy(bundle).any(|it| it.wait_if_small(size, Duration::ZERO, Time::ZERO).is_some())
    }

    pub fn have_other_frontends(&self) -> bool {
        self.ring.frontends() > 1
    }

    /// Whether one of our jobs for this bundle has a lane that it need not give up.
    pub fn hold_a_lane_for(&self, bundle: Digest) -> bool {
        let mut flights = self.healthy(bundle).flat_map(Link::flights);
        flights.any(|it| it.bundle == bundle && !it.priority.yields())
    }

    pub fn info(&self, id: LinkId) -> Option<&ServerInfo> {
        Some(&self.link(id)?.server)
    }

    pub fn health(&self) -> Vec<(ServerInfo, Health)> {
        self.links.iter().map(|link| (link.server.clone(), link.health())).collect()
    }

    /// Times that a server fell silent, let a job go overdue or kept failing jobs.
    pub fn suspicions(&self) -> u64 {
        self.suspicions
    }
}
