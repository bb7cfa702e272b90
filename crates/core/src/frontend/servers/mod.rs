//! The servers that this frontend talks to: which they are, how they are, and what they hold for us.

mod health;
mod link;
mod queue;
mod ring;
mod routing;

use std::sync::Arc;
use std::time::Duration;

pub use link::{Flight, Place, Watch};
use link::{Link, State};
use rand::Rng;
use rand::seq::IteratorRandom;
pub use ring::{Ring, ServerInfo};
pub use routing::{Needs, Route};
use rustc_hash::FxHashMap;

use super::{Disconnect, Health, LinkId, Room};
use crate::backoff::retry_after;
use crate::protocol::{JobId, Load};
use crate::{Digest, Time};

/// Enough for a group to find different racks, and a free lane on each.
const SMALLEST: usize = 16;
/// A frontend's own jobs should fill no more than this share of its servers' lanes.
const OWN_SHARE: f32 = 0.4;
/// What is left of a past peak in load after each round of upkeep.
const PEAK_DECAY: f32 = 0.995;
/// With more of its servers out than this, the trouble is more likely at the frontend's end.
const MOST_STAND_INS: usize = 64;
/// No server is ejected while more than one in this many is out of service.
const LINKS_PER_EJECTION: usize = 8;

const UPKEEP_EVERY: Duration = Duration::from_millis(100);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A link is reopened when a job is this far past its deadline. After a partition heals, that is
/// quicker than waiting for TCP's backed-off retransmission.
const STUCK_AFTER: Duration = Duration::from_secs(2);
/// The same, if its server still speaks, and is at work on it or has newer jobs. Such a server may only
/// be slow, and reports a hang after a timeout of its own.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
/// Stalls are too rare to be sure of having seen one, so this share of jobs is always expected to meet one.
const LEAST_STALL_RISK: f32 = 0.003;
/// The share that does is measured over about this many jobs.
const STALL_WINDOW: f32 = 8192.0;

/// Links to a subset of the ring: as many servers as this frontend's load needs.
pub struct Servers {
    frontend: Arc<str>,
    links: Vec<Link>,
    /// Where each is in `links`. A hot frontend has hundreds, and looks one up for every message.
    index: FxHashMap<LinkId, usize>,
    ring: Arc<Ring>,
    /// What each of the ring's pools has dealt us, as far as we have needed to know.
    hands: Vec<Vec<ServerInfo>>,
    /// The names of the racks that links have used; a rack's number is its place here.
    racks: Vec<Arc<str>>,
    peak_flights: f32,
    last_link: u64,
    next_upkeep: Time,
    suspicions: u64,
    stall_risk: f32,
}

/// What [`Servers::upkeep`] wants done to a link.
pub enum Chore {
    Open(LinkId, Arc<str>),
    /// Report it to [`Servers::link_down`] once it is closed.
    Close(LinkId, Disconnect),
}

/// The recent shares of the healthy servers' lane time.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub busy: f32,
    /// On redundant jobs.
    pub extra: f32,
    /// By what share a query slows for each share of lanes in use.
    pub crowding: f32,
    /// The jobs in a batch, where servers run one at a time.
    pub batch_rows: f32,
    /// How many lanes a server has.
    pub lanes: f32,
}

/// Choosing servers, and keeping links to them open.
impl Servers {
    pub fn new(frontend: Arc<str>) -> Self {
        Self {
            frontend,
            links: Vec::new(),
            index: FxHashMap::default(),
            ring: Arc::default(),
            hands: Vec::new(),
            racks: Vec::new(),
            peak_flights: 0.0,
            last_link: 0,
            next_upkeep: Time::ZERO,
            suspicions: 0,
            stall_risk: 0.0,
        }
    }

    /// It takes effect at the next upkeep.
    pub fn set_ring(&mut self, ring: Arc<Ring>) {
        self.ring = ring;
        self.hands.clear();
    }

    /// An idle frontend whose links are all up never wakes.
    pub fn next_upkeep(&self) -> Option<Time> {
        let settled =
            |link: &Link| link.wanted && link.state == State::Up && link.flights().is_empty();
        (!self.links.iter().all(settled)).then_some(self.next_upkeep)
    }

    pub fn upkeep_is_due(&self, now: Time) -> bool {
        now >= self.next_upkeep
    }

    /// Follows the ring and the load, and says which links to open, retry and close to match.
    pub fn upkeep(&mut self, now: Time) -> Vec<Chore> {
        self.next_upkeep = now + UPKEEP_EVERY;
        self.choose_servers(now);
        let chores = self.links.iter_mut().filter_map(|link| match link.state {
            State::Down { retry_at } if link.wanted && now >= retry_at => {
                link.state = State::Connecting { give_up_at: now + CONNECT_TIMEOUT };
                Some(Chore::Open(link.id, link.server.address.clone()))
            }
            State::Connecting { give_up_at } if now >= give_up_at => {
                Some(Chore::Close(link.id, Disconnect::NoGreeting))
            }
            State::Up => {
                let is_quiet = now - link.last_heard() > STUCK_AFTER / 2;
                let is_in_use = link.says_it_holds_ours()
                    || link.flights().iter().any(|job| now < job.expires + STUCK_AFTER);
                let limit = if is_in_use && !is_quiet { FORGOTTEN_AFTER } else { STUCK_AFTER };
                let is_stuck = link.flights().iter().any(|job| now >= job.expires + limit);
                is_stuck.then_some(Chore::Close(link.id, Disconnect::Stuck))
            }
            _ => None,
        });
        chores.collect()
    }

    /// Forgets the links that are no longer wanted, and returns those of them that are open. Old
    /// links stay until their replacements have connected, so a new ring costs no query.
    pub fn drop_unwanted(&mut self) -> Vec<LinkId> {
        let opening = |link: &Link| link.wanted && link.state != State::Up && !link.is_out();
        if self.links.iter().any(opening) {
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
    pub fn link_down(&mut self, id: LinkId, now: Time) -> Vec<Flight> {
        let Some(index) = self.index.remove(&id) else { return Vec::new() };
        let link = &mut self.links[index];
        let wait = retry_after(link.failures);
        self.last_link += 1;
        link.id = LinkId(self.last_link);
        self.index.insert(link.id, index);
        link.state = State::Down { retry_at: now + wait };
        link.failures = link.failures.saturating_add(1);
        link.lose_flights()
    }

    fn size_needed(&mut self) -> usize {
        let flights: usize = self.links.iter().map(|link| link.flights().len()).sum();
        self.peak_flights = (self.peak_flights * PEAK_DECAY).max(flights as f32);
        let lanes = self.links.iter().map(|link| link.lanes).max().unwrap_or(1);
        let for_load = (self.peak_flights / OWN_SHARE / f32::from(lanes)) as usize;
        for_load.max(SMALLEST)
    }

    /// Marks the first servers that it is dealt as wanted, passing over those that are out.
    fn choose_servers(&mut self, now: Time) {
        let (ring, size) = (self.ring.clone(), self.size_needed());
        let mut hands = std::mem::take(&mut self.hands);
        hands.resize(ring.pools().len(), Vec::new());
        self.links.iter_mut().for_each(|link| link.wanted = false);
        for (pool, hand) in ring.pools().iter().zip(&mut hands) {
            let mut needed = size.max(pool.covering_size());
            let most = needed + MOST_STAND_INS;
            if hand.len() < most.min(pool.size()) {
                *hand = pool.dealt_to(&self.frontend, most);
            }
            for server in hand.iter().take(most) {
                let link = self.link_to(server, now);
                link.wanted = true;
                needed -= usize::from(!link.is_out());
                if needed == 0 {
                    break;
                }
            }
        }
        self.hands = hands;
    }

    fn link_to(&mut self, server: &ServerInfo, now: Time) -> &mut Link {
        let known = self.links.iter().position(|link| link.server == *server);
        let index = known.unwrap_or_else(|| {
            let rack =
                self.racks.iter().position(|rack| *rack == server.rack).unwrap_or_else(|| {
                    self.racks.push(server.rack.clone());
                    self.racks.len() - 1
                });
            self.last_link += 1;
            self.index.insert(LinkId(self.last_link), self.links.len());
            self.links.push(Link::new(LinkId(self.last_link), server.clone(), rack as u32, now));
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
        routing::route(&self.links, needs, rng, now)
    }

    pub fn launch(&mut self, id: LinkId, flight: Flight, turn: Duration) {
        self.link_mut(id).expect("a route is used at once").launch(flight, turn);
    }

    pub fn flight(&self, id: LinkId, job: JobId) -> Option<(Place, &Flight)> {
        let link = self.link(id)?;
        Some((link.place(), link.flight(job)?))
    }

    /// The server has ended the job.
    pub fn land(&mut self, id: LinkId, job: JobId, now: Time) -> Option<Flight> {
        let flight = self.link_mut(id)?.land(job)?;
        // A busy machine pauses often and briefly, which costs nothing and should buy no redundancy.
        let is_lost = flight.stalled && now > flight.expires;
        self.stall_risk += (f32::from(is_lost) - self.stall_risk) / STALL_WINDOW;
        Some(flight)
    }

    /// Notes any message. Returns false if its link has since been closed.
    pub fn heard(&mut self, id: LinkId, load: Load, now: Time) -> bool {
        self.link_mut(id).map(|link| link.heard(load, now)).is_some()
    }

    /// Notes what a server can run. Returns whether another should stand in for it.
    pub fn serving(&mut self, id: LinkId, lanes: u16, bundles: Vec<Digest>) -> bool {
        let Some(link) = self.link_mut(id) else { return false };
        (link.state, link.lanes, link.bundles) = (State::Up, lanes.max(1), bundles.into());
        link.is_out()
    }

    pub fn finished_job(&mut self, id: LinkId, promptly: bool) {
        if let Some(link) = self.link_mut(id) {
            link.failures = 0;
            link.condition.finished_job(promptly);
        }
    }

    pub fn failed_job(&mut self, id: LinkId, now: Time) {
        let suspected = self.link_mut(id).is_some_and(|link| link.condition.failed_job(now));
        self.suspicions += u64::from(suspected);
    }

    pub fn next_alarm(&self) -> Option<Time> {
        self.links.iter().filter_map(Link::alarm).min()
    }

    /// Returns the jobs that can no longer be counted on.
    pub fn check_alarms(&mut self, now: Time) -> Vec<JobId> {
        let mut in_trouble = Vec::new();
        for link in self.links.iter_mut().filter(|link| link.alarm().is_some_and(|at| now >= at)) {
            link.check_alarm(now, &mut in_trouble);
            self.suspicions += u64::from(link.condition.is_suspect());
        }
        in_trouble
    }

    /// A slow server gets no queries, so without a probe we would never see it recover.
    pub fn due_a_probe(&self, bundle: Digest, now: Time) -> Option<Route> {
        let link = self.links.iter().find(|link| {
            link.condition.is_due_a_probe(now) && link.flights().is_empty() && link.serves(bundle)
        })?;
        Some(Route { place: link.place(), wait: Duration::ZERO, is_batch: link.runs_batches() })
    }

    pub fn probed(&mut self, id: LinkId, now: Time) {
        if let Some(link) = self.link_mut(id) {
            link.condition.probed(now);
        }
    }
}

/// Which of them are to blame for a job's fate.
impl Servers {
    /// Whether silence is all that is wrong with a job. A hang can make heartbeats late too.
    pub fn is_frozen(&self, id: LinkId, job: JobId) -> bool {
        self.link(id).is_some_and(|link| link.condition.is_silent()) && !self.outlasted(id, job)
    }

    /// Whether its server was still heard from when the job was overdue.
    fn outlasted(&self, id: LinkId, job: JobId) -> bool {
        let overdue_at = |link: &Link| Some(link.flight(job)?.watch?.overdue_at);
        self.link(id).is_some_and(|link| overdue_at(link).is_some_and(|at| link.last_heard() > at))
    }

    pub fn is_in_service(&self, id: LinkId) -> bool {
        self.link(id).is_some_and(|link| link.state == State::Up && !link.is_out())
    }

    /// Whether it has owed us heartbeats for so long that TCP may have given up on it.
    pub fn was_cut_off(&self, id: LinkId, now: Time) -> bool {
        self.link(id).is_some_and(|link| {
            let mut watched = link.flights().iter().filter(|job| job.watch.is_some());
            watched.any(|job| now - job.sent_at.max(link.last_heard()) > STUCK_AFTER * 3 / 4)
        })
    }

    /// Whether it showed signs of life until lately, and so was not frozen or cut off.
    pub fn was_alive(&self, id: LinkId, now: Time) -> bool {
        self.link(id).is_some_and(|link| {
            let asked = link.flights().first().map_or(now, |oldest| oldest.sent_at);
            // Its alarms are off once its jobs are written off, but its heartbeats are still owed.
            let owed = link.flights().iter().filter_map(|job| Some(job.watch?.longest_silence));
            let is_heard =
                now - asked.max(link.last_heard()) <= owed.fold(STUCK_AFTER / 2, Ord::min);
            // After a pause, ours or its own, the outputs may be just behind the first message.
            let has_caught_up = link.resumed_at().is_none_or(|at| now - at > STUCK_AFTER / 2);
            link.state == State::Up && !link.condition.is_silent() && is_heard && has_caught_up
        })
    }

    /// One at random, whatever its load, so that each is checked as often as another.
    pub fn any_healthy(
        &self,
        bundle: Digest,
        except: &[LinkId],
        rng: &mut impl Rng,
    ) -> Option<LinkId> {
        let healthy =
            self.links.iter().filter(|it| it.serves(bundle) && it.health() == Health::Healthy);
        healthy.map(|link| link.id).filter(|id| !except.contains(id)).choose(rng)
    }

    pub fn jobs_on(&self, id: LinkId) -> Vec<JobId> {
        self.link(id).into_iter().flat_map(Link::flights).map(|flight| flight.job).collect()
    }

    pub fn healthy(&self) -> impl Iterator<Item = (LinkId, &ServerInfo)> {
        let healthy = self.links.iter().filter(|link| link.health() == Health::Healthy);
        healthy.map(|link| (link.id, &link.server))
    }

    pub fn all_but(&self, some: &[LinkId]) -> Vec<LinkId> {
        self.links.iter().map(|link| link.id).filter(|id| !some.contains(id)).collect()
    }

    /// The jobs that servers still hold past their deadlines.
    pub fn late_jobs(&self, now: Time) -> impl Iterator<Item = JobId> {
        let flights = self.links.iter().flat_map(Link::flights);
        flights.filter(move |flight| now > flight.expires).map(|flight| flight.job)
    }

    /// Stops using a server, unless so many are out that the fault may be ours, or the model's.
    pub fn eject(&mut self, id: LinkId) -> bool {
        let withdrawn = self.links.iter().filter(|it| it.state == State::Up && it.is_out()).count();
        let may_eject = withdrawn * LINKS_PER_EJECTION < self.links.len();
        self.link_mut(id).filter(|_| may_eject).map(|link| link.bundles.clear()).is_some()
    }
}

/// What is known of them.
impl Servers {
    /// How many connected servers hold this bundle.
    pub fn holding(&self, bundle: Digest) -> usize {
        self.links.iter().filter(|link| link.serves(bundle)).count()
    }

    /// The chance that a job's server stalls under it, until it is too late.
    pub fn stall_risk(&self) -> f32 {
        self.stall_risk.max(LEAST_STALL_RISK)
    }

    /// Suspects' times are not typical, unless most servers are suspects: then the model has slowed.
    pub fn is_typical(&self, id: LinkId, bundle: Digest) -> bool {
        let suspects =
            self.links.iter().filter(|it| it.serves(bundle) && it.condition.is_suspect());
        self.link(id).is_some_and(|link| !link.condition.is_suspect())
            || suspects.count() * 2 > self.holding(bundle)
    }

    pub fn usage(&self, bundle: Digest, now: Time) -> Usage {
        let healthy =
            || self.links.iter().filter(|it| it.serves(bundle) && it.health() == Health::Healthy);
        let count = healthy().count().max(1) as f32;
        let mean = |percent: fn(Load) -> f32| {
            healthy().filter_map(|link| link.recent_load(now)).map(percent).sum::<f32>()
                / count
                / 100.0
        };
        Usage {
            busy: mean(|load| load.busy_percent.into()),
            extra: mean(|load| load.extra_percent.into()),
            batch_rows: healthy().map(|link| link.batch_rows(now)).sum::<f32>() / count,
            lanes: healthy().map(|link| f32::from(link.lanes)).sum::<f32>() / count,
            crowding: mean(|load| load.crowding_percent.into()),
        }
    }

    pub fn room(&self, bundle: Digest, now: Time) -> Option<Room> {
        let (mut lanes, mut jobs) = (0.0, 0.0);
        for link in
            self.links.iter().filter(|it| it.serves(bundle) && it.health() == Health::Healthy)
        {
            let others = link.recent_load(now).map_or(0, |load| load.others);
            lanes += f32::from(link.lanes);
            jobs += f32::from(others) + link.flights().len() as f32;
        }
        // Our servers are a sample of the fleet's.
        let ours = self.ring.servers_per_frontend() / self.links.len() as f32;
        (lanes > 0.0).then(|| Room { lanes: lanes * ours, reached: lanes, in_use: jobs / lanes })
    }

    /// Whether the fleet has other frontends.
    pub fn are_shared(&self) -> bool {
        self.ring.frontends() > 1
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frontend_reaches_a_pool_however_far_away_it_is() {
        let server = |index: usize| ServerInfo {
            name: format!("{index:03}").into(),
            address: format!("{index:03}").into(),
            rack: "rack".into(),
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
