//! The servers that this frontend talks to: which they are, how they are, and what they hold for us.

mod choosing;
mod departures;
mod exclusion;
mod fences;
mod flight;
mod holdings;
mod homes;
mod known;
mod lag;
mod link;
mod machines;
mod queue;
mod remote;
mod ring;
mod routing;
mod zones;

use std::sync::Arc;
use std::time::Duration;

use departures::Departures;
pub use exclusion::Witness;
pub use fences::{Accused, Culprit, FailedRecheck, FencedServer, Fences, Verdict};
pub use flight::{Flight, TaskId, Watch};
pub use holdings::Holdings;
pub use known::{Capacity, Usage};
pub use link::{Absence, Disconnect, Health, Place};
use link::{Link, State};
pub use machines::{MachineId, Machines};
pub use queue::Pace;
use queue::Reports;
use rand::Rng;
pub use ring::Ring;
use ring::Subset;
pub use routing::{Needs, Route};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::backoff::retry_after;
use crate::point::ServerId;
pub use crate::point::ServerInfo;
use crate::protocol::{JobId, LinkId, Load};
use crate::{Digest, Time};

const UPKEEP_EVERY: Duration = Duration::from_millis(100);
/// Servers may have shared a pause of ours that was this long, so they get twice that to speak.
const LONG_PAUSE: Duration = Duration::from_millis(500);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// The share of jobs that meet a stall is measured over about this many jobs.
const STALL_WINDOW: f32 = 8192.0;
const FALSE_ALARM_WINDOW: f32 = 1024.0;
/// False alarms slow the heartbeats, so each upkeep leaves only this much of them, however few the jobs.
const FALSE_ALARMS_KEPT: f32 = 0.95;

/// Links to a subset of the ring: as many servers as this frontend's load needs.
#[derive(Default)]
pub struct Servers {
    frontend: Arc<str>,
    links: Vec<Link>,
    /// Where each is in `links`. A hot frontend has hundreds, and looks one up for every message.
    index: FxHashMap<LinkId, usize>,
    ring: Arc<Ring>,
    /// `None` until the next upkeep after a new ring.
    subsets: Option<Vec<Subset>>,
    /// See [`Servers::spill`].
    spill: FxHashMap<Digest, f32>,
    /// The zones and names of the racks that links have used; a rack's number is its place here.
    racks: Vec<[Arc<str>; 2]>,
    /// See [`Servers::exclude`].
    excluded: FxHashSet<Culprit>,
    sought: Vec<ServerId>,
    departures: Departures,
    pub holdings: Holdings,
    peak_flights: f32,
    /// Whether it is short of servers, and has more to try.
    is_searching: bool,
    /// Until then it searches quickly for this bundle, for which a query has found no server.
    missed: FxHashMap<Digest, Time>,
    /// It spares most fleets a look at every link for every query.
    has_met_backends: bool,
    last_link: u64,
    next_upkeep: Time,
    woke_at: Time,
    /// Within our zone, and to others.
    pub jobs_sent: [u64; 2],
    suspicions: u64,
    recent: Reports,
    stall_risk: f32,
    false_alarms: f32,
}

/// What [`Servers::upkeep`] wants done to a link.
pub enum LinkAction {
    Open(LinkId, Arc<str>),
    /// Report it to [`Servers::link_down`] once it is closed.
    Close(LinkId, Disconnect),
    Ping(LinkId),
}

/// Choosing servers, and keeping links to them open.
impl Servers {
    pub fn new(frontend: Arc<str>) -> Self {
        Self { frontend, ..Self::default() }
    }

    /// It takes effect at the next upkeep.
    pub fn set_ring(&mut self, ring: Arc<Ring>) {
        self.ring = ring;
        self.subsets = None;
        for link in &mut self.links {
            let is_remote = self.ring.is_remote(&self.frontend, &link.server);
            link.remote = is_remote.then(|| link.remote.take().unwrap_or_default());
        }
        self.prefer_homes();
    }

    /// Whether upkeep would find nothing to do.
    pub fn are_settled(&self) -> bool {
        !self.is_searching
            && self
                .links
                .iter()
                .all(|link| link.wanted && link.is_up() && link.flights().is_empty())
    }

    pub fn next_upkeep(&self) -> Time {
        self.next_upkeep
    }

    /// How many were due before the one that is due now.
    pub fn upkeeps_missed(&self, now: Time) -> usize {
        (now - self.next_upkeep).div_duration_f32(UPKEEP_EVERY) as usize
    }

    /// Follows the ring and the load, and says which links to open, retry and close to match.
    pub fn upkeep(&mut self, now: Time) -> Vec<LinkAction> {
        let missed = self.upkeeps_missed(now);
        self.compare_lags(missed, now);
        self.links.iter_mut().for_each(|link| link.forget_old_lapses(now));
        self.false_alarms *= FALSE_ALARMS_KEPT.powf(1.0 + missed as f32);
        if now - self.next_upkeep > LONG_PAUSE {
            self.woke_at = now;
        }
        let may_close = now - self.woke_at > 2 * LONG_PAUSE;
        self.next_upkeep = now + UPKEEP_EVERY;
        if !self.ring.homes.is_empty() {
            self.prefer_homes();
        }
        self.holdings.forget_idle(now);
        self.review_spill(now);
        self.choose_servers(now);
        let pings = self.due_a_ping(now).into_iter().map(LinkAction::Ping);
        let actions = self.links.iter_mut().filter_map(|link| match link.state {
            State::Down { retry_at } if link.wanted && now >= retry_at => {
                link.state = State::Connecting { give_up_at: now + CONNECT_TIMEOUT };
                Some(LinkAction::Open(link.id, link.server.address.clone()))
            }
            State::Connecting { give_up_at } if now >= give_up_at => {
                Some(LinkAction::Close(link.id, Disconnect::NoGreeting))
            }
            _ => (may_close && link.is_stuck(now))
                .then_some(LinkAction::Close(link.id, Disconnect::Stuck)),
        });
        actions.chain(pings).collect()
    }

    /// Forgets the links that are no longer wanted, and returns those of them that are open. Old
    /// links stay until their replacements have connected, so a new ring costs no query.
    pub fn drop_unwanted(&mut self) -> Vec<LinkId> {
        if self.links.iter().all(|link| link.wanted) || self.links.iter().any(Link::is_opening) {
            return Vec::new();
        }
        let unwanted = self.links.extract_if(.., |link| !link.wanted && link.flights().is_empty());
        let open = unwanted.filter(|link| !matches!(link.state, State::Down { .. }));
        let open = open.map(|link| link.id).collect();
        self.index.clear();
        self.index.extend(self.links.iter().enumerate().map(|(index, link)| (link.id, index)));
        open
    }

    /// Returns the jobs that were lost with the link.
    pub fn link_down(&mut self, id: LinkId, absence: Absence, now: Time) -> Vec<Flight> {
        let Some(index) = self.index.remove(&id) else { return Vec::new() };
        let link = &mut self.links[index];
        self.departures.note(link, &[], now);
        // A connection that has had no greeting has taken its time, and a server that wakes must find the next.
        let has_timed_out = !link.is_up() && absence == Absence::Silent;
        let wait = if has_timed_out { Duration::ZERO } else { retry_after(link.failures) };
        if !(has_timed_out && link.absence == Absence::Unreachable) {
            link.absence = absence;
        }
        self.last_link += 1;
        link.id = LinkId(self.last_link);
        self.index.insert(link.id, index);
        link.state = State::Down { retry_at: now + wait };
        (link.numerics, link.notices) = Default::default();
        link.remote = link.remote.take().map(|_| Default::default());
        link.failures = link.failures.saturating_add(1);
        let lost = link.lose_flights();
        lost.iter().for_each(|flight| self.holdings.remove(flight, now));
        lost
    }

    fn link_to(&mut self, server: &ServerInfo, now: Time) -> &mut Link {
        let known = self.links.iter().position(|link| link.server == *server);
        let index = known.unwrap_or_else(|| {
            let name = [server.zone.clone(), server.rack.clone()];
            let rack = self.racks.iter().position(|rack| *rack == name).unwrap_or_else(|| {
                self.racks.push(name);
                self.racks.len() - 1
            });
            self.last_link += 1;
            self.index.insert(LinkId(self.last_link), self.links.len());
            let mut link = Link::new(LinkId(self.last_link), server.clone(), rack as u32, now);
            link.remote = self.ring.is_remote(&self.frontend, server).then(Default::default);
            self.links.push(link);
            self.links.len() - 1
        });
        &mut self.links[index]
    }

    fn link(&self, id: LinkId) -> Option<&Link> {
        Some(&self.links[*self.index.get(&id)?])
    }

    fn link_mut(&mut self, id: LinkId) -> Option<&mut Link> {
        Some(&mut self.links[*self.index.get(&id)?])
    }
}

/// Jobs, and what their servers say.
impl Servers {
    pub fn route(&self, needs: &Needs, rng: &mut impl Rng, now: Time) -> Option<Route> {
        let spills = self.spill(needs.bundle).is_some_and(|it| rng.random::<f32>() < it);
        routing::route(&self.links, needs, (spills, self.recent), rng, now)
    }

    pub fn launch(&mut self, id: LinkId, flight: Flight, pace: Option<Pace>) {
        self.holdings.add(&flight);
        let link = self.link_mut(id).expect("a route is used at once");
        link.launch(flight, pace);
        let is_remote = link.remote.is_some();
        self.jobs_sent[usize::from(is_remote)] += 1;
    }

    pub fn flight(&self, id: LinkId, job: JobId) -> Option<(Place, &Flight)> {
        let link = self.link(id)?;
        Some((link.place(), link.flight(job)?))
    }

    /// Nobody waits for the job any more.
    pub fn cancel(&mut self, id: LinkId, job: JobId, now: Time) {
        self.link_mut(id).into_iter().for_each(|link| link.cancel(job, now));
    }

    /// The server has ended the job.
    pub fn land(&mut self, id: LinkId, job: JobId, now: Time) -> Option<Flight> {
        let flight = self.link_mut(id)?.land(job)?;
        self.holdings.remove(&flight, now);
        // A busy machine pauses often and briefly, which costs nothing and should buy no redundancy.
        let is_lost = flight.stalled && now > flight.expires;
        self.stall_risk += (f32::from(is_lost) - self.stall_risk) / STALL_WINDOW;
        let was_in_vain = flight.stalled && !is_lost;
        self.false_alarms += (f32::from(was_in_vain) - self.false_alarms) / FALSE_ALARM_WINDOW;
        Some(flight)
    }

    /// Notes any message. Returns false if its link has since been closed.
    pub fn heard(&mut self, id: LinkId, load: Load, now: Time) -> bool {
        self.recent.note(load);
        self.link_mut(id).map(|link| link.heard(load, now)).is_some()
    }

    /// Notes what a server can run.
    pub fn serving(&mut self, id: LinkId, lanes: u16, bundles: Vec<Digest>, now: Time) {
        let Some(link) = self.index.get(&id).map(|&at| &mut self.links[at]) else { return };
        self.departures.note(link, &bundles, now);
        (link.state, link.lanes, link.offered) = (State::Up, lanes.max(1), bundles.into());
        self.has_met_backends |= link.has_backend();
        link.notices.take_offer();
        link.take_offer(&self.excluded);
        self.is_searching |= self.ring.bundles.iter().any(|&it| !link.serves(it));
    }

    pub fn needs_a_stand_in(&self, id: LinkId) -> bool {
        self.link(id).is_some_and(Link::is_out)
    }

    pub fn finished_job(&mut self, id: LinkId, late: Duration, usual: Duration, now: Time) {
        if let Some(link) = self.link_mut(id) {
            link.finished_job(late, usual, now);
        }
    }

    pub fn failed_job(&mut self, id: LinkId, now: Time) {
        let suspected = self.link_mut(id).is_some_and(|link| link.failed_job(now));
        self.suspicions += u64::from(suspected);
    }

    pub fn next_alarm(&self) -> Option<Time> {
        self.links.iter().filter_map(Link::alarm).min()
    }

    /// Returns the task of each job that can no longer be counted on, and whether its server is silent.
    pub fn check_alarms(&mut self, now: Time) -> Vec<(TaskId, bool)> {
        let mut in_trouble = Vec::new();
        for link in self.links.iter_mut().filter(|link| link.alarm().is_some_and(|at| now >= at)) {
            link.check_alarm(now, &mut in_trouble);
            self.suspicions += u64::from(link.is_suspect());
        }
        in_trouble
    }

    /// A slow server may get no queries, and without a probe we would then never see it recover.
    pub fn due_a_probe(&self, bundle: Digest, now: Time) -> Option<LinkId> {
        let is_due = |link: &&Link| link.is_due_a_probe(now) && link.serves(bundle);
        let is_wanted = |link: &&Link| link.remote.is_none() || self.spill(bundle).is_some();
        Some(self.links.iter().filter(is_due).find(is_wanted)?.id)
    }

    pub fn probed(&mut self, id: LinkId, now: Time) {
        if let Some(link) = self.link_mut(id) {
            link.put_off_probe(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frontend_reaches_a_pool_however_far_away_it_is() {
        let server = |index: usize| ServerInfo {
            name: format!("{index:03}").into(),
            address: format!("{index:03}").into(),
            rack: "rack".into(),
            zone: Default::default(),
        };
        let (all, far) =
            (Vec::from_iter((0..750).map(server)), Vec::from_iter((370..375).map(server)));
        let ring = Ring::new(all.clone(), (0..200).map(|i| format!("f{i}").into()).collect());
        let mut servers = Servers::new("f0".into());
        servers.set_ring(Arc::new(ring.with_pools(vec![all, far.clone()])));
        servers.upkeep(Time::ZERO);
        let linked = Vec::from_iter(servers.health().into_iter().map(|(server, _)| server));
        assert!(far.iter().all(|server| linked.contains(server)) && linked.len() < 100);
    }
}
