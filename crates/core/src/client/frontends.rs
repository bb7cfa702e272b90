//! The frontends that a client keeps connections to, their health, and the choice among them.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use rustc_hash::FxSeededState;

use super::in_transit::InTransit;
use super::lateness::Lateness;
use super::round_trip::RoundTrip;
use super::{Action, CallId, FromClient, Payload};
use crate::backoff::retry_after;
use crate::point::MOST_CONNECTIONS;
use crate::protocol::LinkId;
use crate::{Point, Time};

const UPKEEP_EVERY: Duration = Duration::from_millis(100);
/// For TCP, for the upgrade and for the first ping.
const TRIPS_TO_CONNECT: u32 = 3;
/// A new connection is quicker than TCP's backed-off retransmission, once a partition has healed.
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);
/// That doubles for each older connection to the frontend that is kept for its calls, this often.
const MOST_DOUBLINGS: usize = 4;
/// A frontend that was silent is avoided for as long again, up to this. It has a backlog to work
/// off, or a path that will drop the next packet too.
const LONGEST_REST: Duration = Duration::from_millis(500);
/// A frontend that refuses may be cut off from its servers. It is avoided for this long, and twice
/// as long whenever it refuses again after a rest, until it has gone a while without a refusal.
const FIRST_PENALTY: Duration = Duration::from_millis(25);
const LONGEST_PENALTY: Duration = Duration::from_secs(4);
const FORGIVEN_AFTER: Duration = Duration::from_secs(1);
/// Each answer takes one part in this many off the penalty, since some calls are too large or too
/// hurried for any frontend. So it grows only where over one call in 22 is refused.
const FORGIVEN_PER_ANSWER: u32 = 32;
/// Bytes that leave the zone cost money, so calls stay with a frontend up to this penalty, and up to
/// this many times the lag that is tolerated.
const PENALTY_BORNE: Duration = Duration::from_millis(75);
const LAG_BORNE: u32 = 3;
/// Refusals put no more than one frontend in this many to rest. With more, the trouble is not
/// theirs, and the others would only be overloaded too.
const ONE_RESTING_IN: usize = 4;
/// At most one in this many is avoided for having often been late, so that the others can take its calls.
const ONE_LAGGING_IN: usize = 3;

/// A frontend that is avoided tells us nothing, so what it said of its photos counts for only this long.
const BACKLOG_LASTS: Duration = Duration::from_millis(50);

/// Best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Good,
    /// It replies late much more often than most, as on a machine that is short of CPU.
    Lagging,
    Resting,
    /// It answers pings, but drains, has no model yet, or is no longer listed.
    NotReady,
    Connecting,
    Silent,
    Down,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Connecting,
    Up { ready: bool },
    Silent,
    Down { retry_at: Time },
}

pub struct Frontend {
    pub link: LinkId,
    pub address: Arc<str>,
    /// Calls that it may yet answer.
    pub open_calls: usize,
    /// How many photos waited there to be decoded, and when it said so.
    pub decoding: (usize, Time),
    pub last_heard: Time,
    /// When the ping left that it has not answered.
    pub pinged_at: Option<Time>,
    pub round_trip: RoundTrip,
    pub in_transit: InTransit,
    /// The call whose response last came in pieces, and when that was to end.
    pub receiving: Option<(CallId, Time)>,
    /// When the last of those pieces came.
    pub received_at: Time,
    pub point: Point,
    pub is_remote: bool,
    lateness: Lateness,
    /// A round trip that takes longer is late.
    late_after: Duration,
    lags: bool,
    lags_far: bool,
    state: State,
    /// On this connection.
    has_spoken: bool,
    wanted: bool,
    /// A newer connection has its place, and this one is kept only for the calls that it has.
    is_replaced: bool,
    failures: u32,
    rests_until: Time,
    /// The part of that rest which follows a silence.
    recovers_until: Time,
    penalty: Duration,
    /// Its last response was a refusal, so it gets one call at a time.
    on_probation: bool,
}

impl Frontend {
    fn new(link: LinkId, address: Arc<str>, now: Time) -> Self {
        Self {
            link,
            address,
            open_calls: 0,
            decoding: (0, now),
            last_heard: now,
            pinged_at: None,
            round_trip: RoundTrip::default(),
            in_transit: InTransit::default(),
            receiving: None,
            received_at: now,
            point: Point::default(),
            is_remote: false,
            lateness: Lateness::default(),
            late_after: Duration::MAX,
            lags: false,
            lags_far: false,
            state: State::Down { retry_at: now },
            has_spoken: false,
            wanted: true,
            is_replaced: false,
            failures: 0,
            rests_until: now,
            recovers_until: now,
            penalty: Duration::ZERO,
            on_probation: false,
        }
    }

    pub fn health(&self, now: Time) -> Health {
        match self.state {
            State::Up { ready } if !(ready && self.wanted) => Health::NotReady,
            State::Up { .. } if now < self.rests_until => Health::Resting,
            State::Up { .. } if self.on_probation && self.open_calls > 0 => Health::Resting,
            State::Up { .. } if self.lags => Health::Lagging,
            State::Up { .. } => Health::Good,
            State::Connecting => Health::Connecting,
            State::Silent => Health::Silent,
            State::Down { .. } => Health::Down,
        }
    }

    /// Our own calls say nothing of other clients' photos, nor of how many an album has.
    fn load(&self, now: Time) -> usize {
        let (waiting, said_at) = self.decoding;
        self.open_calls.saturating_add(if now - said_at < BACKLOG_LASTS { waiting } else { 0 })
    }

    /// Whether it has too little against it for a call to leave the zone.
    fn is_passable(&self, now: Time) -> bool {
        match self.health(now) {
            Health::Resting if now < self.recovers_until || self.penalty > PENALTY_BORNE => false,
            health => health <= Health::Resting && !self.lags_far,
        }
    }

    /// A ping or a receipt `took` so long there and back. Beyond `stall`, it says nothing of the path.
    pub fn replied(&mut self, took: Duration, stall: Duration, now: Time) {
        self.lateness.record(took > self.late_after, now);
        if took <= stall {
            self.round_trip.record(took);
        }
    }

    pub fn answered(&mut self) {
        self.on_probation = false;
        self.penalty -= self.penalty / FORGIVEN_PER_ANSWER;
    }

    pub fn ping<C: Payload>(&mut self, now: Time) -> Action<C> {
        self.pinged_at = Some(now);
        Action::Send { link: self.link, message: FromClient::Ping { sent_at: now } }
    }

    /// Returns how long its ping took, unless that included connecting.
    pub fn is_alive(&mut self, ready: bool, now: Time) -> Option<Duration> {
        let was = std::mem::replace(&mut self.state, State::Up { ready });
        let is_first = !std::mem::replace(&mut self.has_spoken, true);
        self.failures = 0;
        let took = now - self.pinged_at.take()?;
        self.in_transit.forget_until(now - took);
        if was == State::Silent {
            self.recovers_until = now + took.min(LONGEST_REST);
            self.rests_until = self.rests_until.max(self.recovers_until);
        }
        if is_first {
            self.round_trip.takes_at_best(took / TRIPS_TO_CONNECT, now);
        }
        (!is_first).then_some(took)
    }

    /// Returns whether that is news.
    pub fn fall_silent(&mut self) -> bool {
        std::mem::replace(&mut self.state, State::Silent) != State::Silent
    }

    fn connect<C: Payload>(&mut self, now: Time) -> [Action<C>; 2] {
        (self.state, self.has_spoken) = (State::Connecting, false);
        [Action::Connect { link: self.link, address: self.address.clone() }, self.ping(now)]
    }

    fn is_settled(&self) -> bool {
        self.wanted && self.state == State::Up { ready: true }
    }
}

/// The lower one, of an even number.
fn median<T: Copy + PartialOrd>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(|a, b| a.partial_cmp(b).expect("they are numbers"));
    values.get(values.len().saturating_sub(1) / 2).copied()
}

pub struct Frontends {
    connected: Vec<Frontend>,
    /// Every address, in this client's own order of preference.
    listed: Vec<Arc<str>>,
    order: FxSeededState,
    last_link: u64,
    next_upkeep: Time,
    rng: Pcg32,
}

impl Frontends {
    pub fn new(seed: u64) -> Self {
        let mut rng = Pcg32::seed_from_u64(seed);
        Self {
            connected: Vec::new(),
            listed: Vec::new(),
            order: FxSeededState::with_seed(rng.random::<u64>() as usize),
            last_link: 0,
            next_upkeep: Time::ZERO,
            rng,
        }
    }

    /// An address keeps its place in the order, so a new list moves few connections.
    pub fn list(&mut self, mut addresses: Vec<Arc<str>>) {
        let place =
            |address: &Arc<str>| Pcg32::seed_from_u64(self.order.hash_one(address)).random();
        addresses.sort_by_cached_key::<u64, _>(place);
        addresses.dedup();
        self.listed = addresses;
    }

    pub fn get_mut(&mut self, link: LinkId) -> Option<&mut Frontend> {
        self.connected.iter_mut().find(|frontend| frontend.link == link)
    }

    pub fn healths(&self, now: Time) -> impl Iterator<Item = Health> {
        self.connected.iter().map(move |frontend| frontend.health(now))
    }

    pub fn out_of_reach(&self) -> impl Iterator<Item = &Arc<str>> {
        let is_out = |it: &&Frontend| it.wanted && !matches!(it.state, State::Up { .. });
        self.connected.iter().filter(is_out).map(|it| &it.address)
    }

    /// The calls that are on the network, for all we know. Those for a frozen frontend are not. If
    /// one has long said nothing, its expired calls were abandoned on their way.
    pub fn calls_in_transit(&self, now: Time) -> usize {
        let count = |it: &Frontend| match it.state {
            _ if now - it.last_heard < UPKEEP_EVERY => it.in_transit.len(),
            State::Silent => 0,
            _ => it.in_transit.unexpired(now),
        };
        self.connected.iter().map(count).sum()
    }

    /// Among the healthiest that are no worse than `worst`, in our zone if possible, the less busy of two. That spreads the
    /// load, without all clients choosing alike.
    /// To collect from a server, it is the nearest to that.
    pub fn choose(
        &mut self,
        tried: &[LinkId],
        worst: Health,
        server: Option<Point>,
        now: Time,
    ) -> Option<&mut Frontend> {
        let untried = (self.connected.iter().enumerate())
            .filter(|(_, it)| !it.is_replaced && !tried.contains(&it.link));
        let (is_dark, is_thinned) = (self.is_zone_dark(), self.is_zone_thinned(now));
        let rank = |it: &Frontend| {
            let is_away = if is_dark { !it.is_remote } else { it.is_remote && !is_thinned };
            (is_away || !it.is_passable(now), it.health(now), is_away)
        };
        let best = untried.clone().map(|(_, it)| rank(it)).min().filter(|it| it.1 <= worst)?;
        let choices = untried.filter(|(_, frontend)| rank(frontend) == best);
        let (index, _) = match server {
            Some(server) => choices.min_by_key(|(_, it)| it.point.distance(server))?,
            None => {
                let count = choices.clone().count();
                let two = [(); 2].map(|()| choices.clone().nth(self.rng.random_range(0..count)));
                two.into_iter().flatten().min_by_key(|(_, it)| it.load(now))?
            }
        };
        Some(&mut self.connected[index])
    }

    /// Whether two frontends that were well owe a ping, and none at all has spoken since.
    pub fn is_our_path_stalled(&self) -> bool {
        let last_heard = self.connected.iter().map(|it| it.last_heard).max();
        self.connected.iter().filter(|it| it.is_settled() && it.pinged_at > last_heard).count() >= 2
    }

    fn nearby(&self) -> impl Iterator<Item = &Frontend> {
        self.connected.iter().filter(|it| it.wanted && !it.is_remote)
    }

    /// Whether two of our zone's frontends owe a ping, and none has spoken since. To find each of the
    /// rest silent in turn would take a call all of its time.
    fn is_zone_dark(&self) -> bool {
        let last_heard = self.nearby().map(|it| it.last_heard).max();
        self.nearby().filter(|it| it.has_spoken && it.pinged_at > last_heard).count() >= 2
    }

    /// Whether too few of them are well to take the zone's load.
    fn is_zone_thinned(&self, now: Time) -> bool {
        2 * self.nearby().filter(|it| it.health(now) <= Health::Resting).count()
            < self.nearby().count()
    }

    pub fn refused(&mut self, link: LinkId, now: Time) {
        let others =
            self.connected.iter().filter(|it| it.link != link && it.health(now) == Health::Resting);
        let has_room = others.count() < (self.connected.len() / ONE_RESTING_IN).max(1);
        let Some(frontend) = self.get_mut(link).filter(|_| has_room) else { return };
        frontend.on_probation = true;
        // One pause makes it refuse all the calls that it had, and counts once.
        if now < frontend.rests_until {
            return;
        }
        let is_forgiven = now > frontend.rests_until + FORGIVEN_AFTER;
        let penalty = if is_forgiven { Duration::ZERO } else { frontend.penalty * 2 };
        frontend.penalty = penalty.clamp(FIRST_PENALTY, LONGEST_PENALTY);
        frontend.rests_until = frontend.rests_until.max(now + frontend.penalty);
    }

    /// A frontend that was well is dialled again at once, since it may only have closed an idle
    /// connection, and may be the only one.
    pub fn link_down<C: Payload>(
        &mut self,
        link: LinkId,
        now: Time,
        out: &mut VecDeque<Action<C>>,
    ) {
        self.last_link += 1;
        let fresh = LinkId(self.last_link);
        let Some(frontend) = self.get_mut(link) else { return };
        let wait = retry_after(frontend.failures);
        let was_well = frontend.is_settled();
        frontend.state = State::Down { retry_at: now + wait };
        frontend.failures = frontend.failures.saturating_add(1);
        (frontend.link, frontend.open_calls, frontend.pinged_at) = (fresh, 0, None);
        (frontend.in_transit, frontend.receiving) = Default::default();
        if was_well {
            out.extend(frontend.connect(now));
        }
    }

    /// Dials a frontend again, beside a connection that is stuck and cannot be spared yet. It may
    /// be the path that is dead, or the frontend that is frozen.
    pub fn replace<C: Payload>(&mut self, link: LinkId, now: Time, out: &mut VecDeque<Action<C>>) {
        self.last_link += 1;
        let fresh = LinkId(self.last_link);
        let Some(old) = self.get_mut(link).filter(|old| old.wanted) else { return };
        (old.wanted, old.is_replaced) = (false, true);
        let failures = old.failures.saturating_add(1);
        let mut new = Frontend { failures, ..Frontend::new(fresh, old.address.clone(), now) };
        out.extend(new.connect(now));
        self.connected.push(new);
    }

    /// A client whose frontends are all well never wakes for them.
    pub fn next_upkeep(&self) -> Option<Time> {
        (!self.connected.iter().all(Frontend::is_settled)).then_some(self.next_upkeep)
    }

    pub fn upkeep_is_due(&self, now: Time) -> bool {
        now >= self.next_upkeep
    }

    /// Marks those whose round trips are, lately or often, over `tolerance` longer than the median's.
    /// They get no calls, so pings must show when they are better.
    pub fn find_laggards<C: Payload>(
        &mut self,
        tolerance: Duration,
        now: Time,
        out: &mut VecDeque<Action<C>>,
    ) {
        let measured =
            self.connected.iter().filter(|it| it.is_settled() && it.round_trip.is_measured());
        let Some(usual) = median(measured.clone().map(|it| it.round_trip.bound())) else { return };
        let usual_lateness = median(measured.map(|it| it.lateness.share())).unwrap_or_default();
        let settled = || self.connected.iter().filter(|it| it.is_settled());
        let most_lagging = settled().count().div_ceil(ONE_LAGGING_IN);
        let mut lagging = settled().filter(|it| it.lateness.lags()).count();
        for frontend in self.connected.iter_mut().filter(|it| it.is_settled()) {
            frontend.late_after = usual + tolerance;
            frontend.lags_far = frontend.round_trip.bound() > usual + LAG_BORNE * tolerance;
            lagging -= usize::from(frontend.lateness.lags());
            frontend.lateness.compare(usual_lateness, lagging < most_lagging);
            lagging += usize::from(frontend.lateness.lags());
            frontend.lags =
                frontend.lateness.lags() || frontend.round_trip.bound() > frontend.late_after;
            if frontend.lags && frontend.pinged_at.is_none() {
                out.push_back(frontend.ping(now));
            }
        }
    }

    /// Opens, retries and closes connections to follow the list. Returns those that are stuck.
    pub fn upkeep<C: Payload>(&mut self, now: Time, out: &mut VecDeque<Action<C>>) -> Vec<LinkId> {
        self.next_upkeep = now + UPKEEP_EVERY;
        self.mark_wanted(now);
        for frontend in self.connected.extract_if(.., |it| !it.wanted && it.open_calls == 0) {
            out.push_back(Action::Disconnect(frontend.link));
        }
        let replaced = self.connected.iter().filter(|it| it.is_replaced);
        let replaced = Vec::from_iter(replaced.map(|it| it.address.clone()));
        let give_up_after = |address: &Arc<str>| {
            let kept = replaced.iter().filter(|&old| old == address).count();
            GIVE_UP_AFTER * (1 << kept.min(MOST_DOUBLINGS))
        };
        let (mut stuck, is_dark) =
            (Vec::new(), self.is_zone_dark() && self.connected.iter().any(|it| it.is_remote));
        for frontend in &mut self.connected {
            match (frontend.state, frontend.pinged_at) {
                (State::Down { retry_at }, _) if now >= retry_at => {
                    out.extend(frontend.connect(now))
                }
                (State::Up { ready: false }, None) => out.push_back(frontend.ping(now)),
                (State::Up { .. }, None) if is_dark && !frontend.is_remote => {
                    out.push_back(frontend.ping(now))
                }
                (_, Some(at))
                    if now - at.max(frontend.received_at) >= give_up_after(&frontend.address) =>
                {
                    stuck.push(frontend.link);
                }
                _ => {}
            }
        }
        stuck
    }

    /// The first on the list are wanted, with a stand-in for each one that cannot be reached.
    fn mark_wanted(&mut self, now: Time) {
        self.connected.iter_mut().for_each(|frontend| frontend.wanted = false);
        let mut needed = MOST_CONNECTIONS;
        for address in self.listed.iter().take(2 * MOST_CONNECTIONS) {
            let known =
                self.connected.iter().position(|it| it.address == *address && !it.is_replaced);
            let index = known.unwrap_or_else(|| {
                self.last_link += 1;
                self.connected.push(Frontend::new(LinkId(self.last_link), address.clone(), now));
                self.connected.len() - 1
            });
            self.connected[index].wanted = true;
            needed -= usize::from(self.connected[index].failures == 0);
            if needed == 0 {
                break;
            }
        }
    }
}
