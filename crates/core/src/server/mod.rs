//! A model server's decisions: what to queue, start and drop, and when to say that it is alive.

mod api;
mod lanes;
mod queue;
mod reservations;
mod retained;
mod tenants;
#[cfg(test)]
mod tests;
mod times;

use std::collections::VecDeque;
use std::time::Duration;

pub use api::{Action, Event, PeerId, Rechecks, StopId};
use lanes::{Held, Lanes, is_same_model};
use queue::Queued;
use reservations::Reservations;
use retained::Retained;
use tenants::{Standing, Tenants, time_to_pay};

use crate::protocol::{
    Class, Cores, DropReason, Job, JobId, Keep, Load, Priority, RanOn, Reservation, Tag,
    ToFrontend, ToServer, Update,
};
use crate::{Digest, PeerClock, Role, Time, WASTEFUL_TURNS};

/// Even with a lane free, the driver needs a moment to start a job.
const LEAST_PATIENCE: Duration = Duration::from_millis(1);
/// No peer can ask for heartbeats faster than this.
const SHORTEST_HEARTBEAT: Duration = Duration::from_micros(500);
/// A report costs about a hundredth of this. So if an inference takes this long for each frontend,
/// all of them can hear of it, and need not send a row only to have it turned away.
const INFERENCE_PER_REPORT: Duration = Duration::from_millis(1);

/// Where one job would hold up every query, none that yields starts until there has been no query for
/// this long, and for so many inferences more.
const LULL: (Duration, u32) = (Duration::from_secs(2), 10);

/// One model server. Call [`handle`](Self::handle) for every waiting event and then for
/// [`Event::Tick`], drain [`poll_action`](Self::poll_action), and sleep until an event or
/// [`next_tick`](Self::next_tick).
pub struct Server<I, O> {
    bundles: Vec<Digest>,
    rechecks: Rechecks,
    peers: Vec<Peer>,
    queue: VecDeque<Queued<I>>,
    /// The most that queued inputs may weigh, and how to weigh one.
    room: (usize, fn(&I) -> usize),
    class: Option<Class>,
    has_saturating_peers: bool,
    tolerance: Option<f32>,
    is_on_cores: bool,
    has_backend: bool,
    lanes: Lanes,
    /// See [`Event::Stopping`]. They have only idle time, so each keeps a lane from other work that yields.
    stopping: Vec<(StopId, Held)>,
    reservations: Reservations,
    retained: Retained<O>,
    tenants: Tenants,
    /// A job has hung, and until then every job that overruns must yield.
    wary_until: Time,
    /// The end of the [`LULL`] after its last query.
    lull_at: Time,
    /// A quick query has stopped a long job of that priority. Until then no such job that can wait
    /// gets the last lane, only to be stopped too. So quick queries gather here, and spare other jobs.
    last_lane_kept: (Priority, Time),
    last_tick: Time,
    outbox: VecDeque<Action<I, O>>,
}

struct Peer {
    id: PeerId,
    clock: PeerClock,
    /// When it should hear from us again, if we hold a job that asked for heartbeats.
    heartbeat: Option<Heartbeat>,
    /// That of its last job.
    bundle: Option<Digest>,
    news: News,
}

/// What a peer is owed, by [`Cores::reports_changes`].
#[derive(Clone, Copy, PartialEq, Eq)]
enum News {
    None,
    Promised,
    Due,
}

/// Waking up costs about as much as the message does, so a heartbeat leaves a little early if we are
/// awake anyway.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Heartbeat {
    latest: Time,
    earliest: Time,
}

impl Heartbeat {
    fn within(silence: Duration, now: Time) -> Self {
        Self { latest: now + silence, earliest: now + silence * 7 / 8 }
    }
}

impl<I, O: Clone> Server<I, O> {
    /// Each lane takes a job as soon as it is free.
    pub fn new(lanes: u16) -> Self {
        Self::on(Lanes::new(lanes.max(1), false))
    }

    /// For a device that runs one batch at a time. It starts up to `lanes` waiting jobs of one
    /// model, as [`Action::Start`]s in a row, and nothing else until all of them have ended.
    pub fn with_batches(lanes: u16) -> Self {
        Self::on(Lanes::new(lanes.max(1), true))
    }

    fn on(lanes: Lanes) -> Self {
        Self {
            bundles: Vec::new(),
            rechecks: Rechecks::default(),
            peers: Vec::new(),
            queue: VecDeque::new(),
            room: (usize::MAX, |_| 0),
            class: None,
            has_saturating_peers: false,
            tolerance: None,
            is_on_cores: false,
            has_backend: false,
            lanes,
            stopping: Vec::new(),
            reservations: Reservations::default(),
            retained: Retained::new(),
            tenants: Tenants::default(),
            wary_until: Time::ZERO,
            lull_at: Time::ZERO,
            last_lane_kept: (Priority::BACKGROUND, Time::ZERO),
            last_tick: Time::ZERO,
            outbox: VecDeque::new(),
        }
    }

    /// Says how to measure an output that lives on the heap, for the bound on those that are kept.
    pub fn measuring_outputs(mut self, bytes_of: fn(&O) -> usize) -> Self {
        self.retained.bytes_of = bytes_of;
        self
    }

    /// Turns jobs away while those that wait for a lane hold this many bytes.
    pub fn queueing_at_most(self, bytes: usize, bytes_of: fn(&I) -> usize) -> Self {
        Self { room: (bytes, bytes_of), ..self }
    }

    pub fn of_class(self, class: Class) -> Self {
        Self { class: Some(class), ..self }
    }

    /// Tells each frontend that [so large a distance](Update::Tolerates) is no fault, if any is not.
    pub fn tolerating(self, distance: Option<f32>) -> Self {
        Self { tolerance: distance, ..self }
    }

    /// Frontends of release 0.5 would fence us for differing from servers of theirs that saturate, so
    /// from now on we claim to tolerate any distance. Later frontends ignore that claim.
    pub fn expect_saturating_peers(&mut self, now: Time) {
        if !std::mem::replace(&mut self.has_saturating_peers, true) {
            for id in Vec::from_iter(self.peers.iter().map(|it| it.id)) {
                self.tell(id, Update::Tolerates(f32::INFINITY), now);
            }
        }
    }

    /// Says whether its jobs are computed on its machine's own [`Cores`].
    pub fn on_cores(self, is_on_cores: bool) -> Self {
        Self { is_on_cores: is_on_cores && !self.lanes.batches, ..self }
    }

    /// See [`Load::has_backend`].
    pub fn behind_backend(self, has_backend: bool) -> Self {
        Self { has_backend, ..self }
    }

    /// `now` must never go backwards.
    pub fn handle(&mut self, event: Event<I, O>, now: Time) {
        match event {
            Event::Connected(id) => {
                let clock = PeerClock::default();
                self.peers.push(Peer {
                    id,
                    clock,
                    heartbeat: None,
                    bundle: None,
                    news: News::None,
                });
                if let Some(class) = self.class {
                    self.tell(id, Update::Class(class), now);
                }
                self.announce(id, now);
                let any = self.has_saturating_peers.then_some(f32::INFINITY);
                for distance in self.tolerance.into_iter().chain(any) {
                    self.tell(id, Update::Tolerates(distance), now);
                }
            }
            Event::Disconnected(id) => {
                self.peers.retain(|peer| peer.id != id);
                self.retained.forget(id);
                self.reservations.forget(id);
                // If it has died, another frontend is about to ask for what can be collected.
                self.queue.retain(|queued| queued.job.peer != id || queued.job.keep.is_some());
                self.note_change(id);
            }
            Event::Message { peer, message: ToServer::Run(job) } => self.accept(peer, job, now),
            Event::Message { peer, message: ToServer::Cancel(id) } => {
                let cancelled = |queued: &Queued<I>| (queued.job.peer, queued.job.id) == (peer, id);
                self.drop_queued(cancelled, DropReason::Cancelled, now);
                let lane = self.lane_of(peer, id).filter(|_| self.is_on_cores);
                let lane = lane.filter(|&it| self.lanes.is_worth_stopping(it, now));
                self.outbox.extend(lane.map(|lane| Action::Stop { lane }));
            }
            Event::Message { peer, message: ToServer::Reserve(reservation) } => {
                if self.peers.iter().any(|it| it.id == peer) {
                    self.reservations.add(peer, reservation);
                }
            }
            Event::Message { peer, message: ToServer::Release } => {
                if self.reservations.end_grant(peer, now) {
                    self.note_change(peer);
                }
            }
            Event::Message { peer, message: ToServer::Collect(tag) } => {
                self.collect(peer, tag, now)
            }
            Event::Message { peer, message: ToServer::Ping } => {
                self.tell(peer, Update::Heartbeat, now)
            }
            Event::Finished { lane, result, ran_on } => self.finish(lane, result, ran_on, now),
            Event::Overran { lane } => self.overran(lane, now),
            Event::Stopping { lane, stop } => {
                let running = self.lanes.running().filter(|it| it.0 == lane);
                running.for_each(|(_, it)| it.stop = Some(stop));
            }
            Event::Stopped { stop, has_hung } => self.stopped(stop, has_hung, now),
            // The models are the driver's.
            Event::Message {
                message:
                    ToServer::Disputed(_)
                    | ToServer::Recheck(_)
                    | ToServer::Remember(..)
                    | ToServer::Forget(..)
                    | ToServer::Summons(_)
                    | ToServer::Fence(..)
                    | ToServer::Lift(_)
                    | ToServer::Epochs(_),
                ..
            } => {}
            Event::Serving(bundles) => {
                self.retained.keep_only(&bundles);
                self.bundles = bundles;
                self.announce_to_all(now);
            }
            Event::Rechecks(rechecks) => self.rechecks = rechecks,
            Event::Tick => self.tick(now),
        }
    }

    /// Work starts only here, so a job whose cancellation was already waiting never runs.
    pub fn poll_action(&mut self, now: Time) -> Option<Action<I, O>> {
        if !self.queue.is_empty() && self.lanes.room() > 0 {
            self.drop_expired(now);
            self.start_oldest(now);
        }
        if self.outbox.is_empty() {
            self.grant_lanes(now);
        }
        if self.is_on_cores
            && self.outbox.is_empty()
            && let Some(peer) = self.peers.iter().find(|peer| peer.news == News::Due)
        {
            self.tell(peer.id, Update::Heartbeat, now);
        }
        self.outbox.pop_front()
    }

    pub fn next_tick(&self) -> Option<Time> {
        let heartbeats = self.peers.iter().filter_map(|peer| Some(peer.heartbeat?.latest));
        let expiries = self.queue.iter().map(|queued| queued.start_by + Duration::from_nanos(1));
        let lanes =
            [self.reservations.next_expiry(), self.next_early_grant()].into_iter().flatten();
        heartbeats.chain(expiries).chain(lanes).chain(self.retained.next_sweep()).min()
    }

    /// Whether it holds no job and has nothing left to say.
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.lanes.in_use() == 0 && self.outbox.is_empty()
    }

    /// Whether this lane's job gives way to queries.
    pub fn yields(&self, lane: usize) -> bool {
        self.lanes.job(lane).is_some_and(Held::yields)
    }

    /// Whether this lane's job must [stay off the backend](Job::cpu_only).
    pub fn is_cpu_only(&self, lane: usize) -> bool {
        self.lanes.job(lane).is_some_and(|it| it.cpu_only)
    }

    /// The outputs that are kept for collection.
    pub fn retained_bytes(&self) -> usize {
        self.retained.bytes()
    }

    /// For how long the whole server would have been busy, had there been no redundant jobs, and had
    /// every query had its own.
    pub fn demand(&self) -> Duration {
        self.lanes.demand()
    }

    /// Where a job is running, for a driver whose inference can be aborted.
    pub fn lane_of(&self, peer: PeerId, id: JobId) -> Option<usize> {
        self.lanes.find(|job| (job.peer, job.id) == (peer, id))
    }

    fn accept(&mut self, from: PeerId, mut job: Job<I>, now: Time) {
        if self.tenants.admit(&job, now) {
            self.demote_debtors(now);
        }
        let standing = self.tenants.standing(job.tenant, &self.lanes, now);
        if standing != Standing::Good {
            job.priority = job.priority.max(Priority::PATIENT);
        }
        let claim = self.claim_of(job.priority);
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == from) else { return };
        peer.bundle = Some(job.bundle);
        let arrival = peer.clock.prompt_arrival(job.sent_at, now);
        let on_our_clock = |time: Time| arrival + (time - job.sent_at);
        let keep = job.keep.map(|keep| Keep { until: on_our_clock(keep.until), ..keep });
        let last_start = on_our_clock(job.start_by);
        let usual = self.lanes.usual((job.bundle, job.role));
        if !job.priority.yields() && !job.extra {
            self.lull_at = now + LULL.0 + usual * LULL.1;
        }
        // Its lane may have been granted a little before it comes free.
        let is_granted = self.reservations.end_grant(from, now);
        let least = if is_granted { usual / 4 } else { Duration::ZERO };
        let start_by = last_start.min(now + job.patience.max(least).max(LEAST_PATIENCE));
        if !self.bundles.contains(&job.bundle) {
            return self.tell(
                from,
                Update::Dropped { job: job.id, why: DropReason::NotServing },
                now,
            );
        }
        let place = self.place_for(&job, (start_by, last_start), now);
        // Saying no at once leaves the frontend time to ask elsewhere.
        let Some(place) = place.filter(|_| standing != Standing::Refused) else {
            return self.tell(from, Update::Dropped { job: job.id, why: DropReason::Busy }, now);
        };
        let heartbeat = job.heartbeat.map(|heartbeat| heartbeat.max(SHORTEST_HEARTBEAT));
        let peer = self.peers.iter_mut().find(|peer| peer.id == from).expect("it was just there");
        peer.heartbeat =
            peer.heartbeat.into_iter().chain(heartbeat.map(|it| Heartbeat::within(it, now))).min();
        let Job { id, extra, cpu_only, priority, quiet, tenant, .. } = job;
        let held = Held {
            peer: from,
            id,
            received: now,
            extra,
            cpu_only,
            priority,
            heartbeat,
            quiet,
            keep,
            tenant,
        };
        // If our estimate was short, the lane is about to open, and elsewhere it would wait afresh.
        let overrun = if job.extra { Duration::ZERO } else { usual / 2 };
        let start_by = last_start.min(start_by + overrun);
        let Job { bundle, role, input, .. } = job;
        self.queue.insert(place, Queued { job: held, bundle, role, input, start_by, last_start });
        self.promise_news_of(bundle);
        // Its own frontend too must learn that a query would now stop a job.
        self.note_change((!priority.yields()).then_some(from));
        if claim < Priority::BACKGROUND {
            self.stop_for_queries();
        }
    }

    fn stop_for_queries(&mut self) {
        for claim in [Priority::LIVE, Priority::PATIENT] {
            let waiting = self.queue.iter().filter(|it| !it.job.priority.yields_to(claim)).count();
            while let Some(lane) = self.lanes.preempt(waiting, claim) {
                self.outbox.push_back(Action::Stop { lane });
            }
        }
    }

    /// It may be the first of a flood, so all of its tenant's jobs yield until it ends.
    fn overran(&mut self, lane: usize, now: Time) {
        self.lanes.note_overrun(lane, now >= self.wary_until || !self.is_on_cores, now);
        self.demote_debtors(now);
        if self.is_on_cores && self.yields(lane) {
            self.stop_for_queries();
            self.note_change(None);
        }
    }

    fn stopped(&mut self, stop: StopId, has_hung: bool, now: Time) {
        self.lanes.running().for_each(|(_, it)| _ = it.stop.take_if(|it| *it == stop));
        let Some(at) = self.stopping.iter().position(|it| it.0 == stop) else { return };
        let Held { peer, id, .. } = self.stopping.remove(at).1;
        let why = if has_hung { DropReason::Overran } else { DropReason::Cancelled };
        self.tell(peer, Update::Dropped { job: id, why }, now);
    }

    /// The jobs that it holds already are treated as new ones of their tenants would be.
    fn demote_debtors(&mut self, now: Time) {
        if !self.is_on_cores {
            return;
        }
        for tenant in self.tenants.debtors(&self.lanes, now) {
            self.lanes.demote(tenant, now);
            self.queue
                .iter_mut()
                .filter(|it| it.job.tenant == tenant)
                .for_each(|it| it.job.demote());
            self.queue.make_contiguous().sort_by_key(|it| it.job.priority);
            self.stop_for_queries();
            self.note_change(None);
        }
    }

    /// What a job's priority is worth against those that run, which only cores can stop.
    fn claim_of(&self, priority: Priority) -> Priority {
        if self.is_on_cores { priority } else { Priority::BACKGROUND }
    }

    /// The jobs that one of this priority cannot displace.
    fn rivals(&self, priority: Priority) -> impl Iterator<Item = &Held> {
        let held = self.lanes.jobs().chain(self.queue.iter().map(|queued| &queued.job));
        let claim = self.claim_of(priority);
        held.filter(move |job| !job.priority.yields_to(claim))
    }

    /// Gives each lane that nobody has a claim on to the most urgent reservation.
    fn grant_lanes(&mut self, now: Time) {
        while let Some(Reservation { priority, may_stop, slack, .. }) = self.reservations.first() {
            let kept_for = self.last_lane_kept.1 - now;
            let is_kept = priority >= self.last_lane_kept.0 && !kept_for.is_zero();
            // A patient query becomes a live one in time.
            let can_wait = priority < Priority::BACKGROUND || slack > kept_for;
            let claim = if may_stop { priority } else { Priority::BACKGROUND };
            let taken = self.rivals(claim).count()
                + self.reservations.grants(claim).count()
                + if priority.yields() {
                    self.stopping.iter().filter(|it| !it.1.priority.yields_to(claim)).count()
                } else {
                    0
                };
            let lanes = match self.lanes.count() {
                // Some are left for queries, if such a job could not be stopped for them.
                _ if priority.yields() && self.needs_a_lull() && now < self.lull_at => 0,
                all if priority.yields() && !self.is_on_cores => (all - (all / 4).max(1)).max(1),
                all if is_kept && can_wait => all - 1,
                all if priority.yields() => all,
                all => {
                    all + self.lanes.ends(self.reservations.lead()).filter(|&at| at <= now).count()
                }
            };
            if taken >= lanes {
                return;
            }
            let peer = self.reservations.grant(now);
            self.note_change(peer);
            self.tell(peer, Update::Granted, now);
        }
    }

    /// Whether any job, once it has started, keeps every query waiting until it ends.
    fn needs_a_lull(&self) -> bool {
        !self.is_on_cores && (self.lanes.batches || self.lanes.count() == 1)
    }

    /// When a lull comes, or a job is next so near its end that its lane's next row should set out.
    fn next_early_grant(&self) -> Option<Time> {
        if self.reservations.first()?.priority.yields() && self.needs_a_lull() {
            return Some(self.lull_at).filter(|&at| at > self.last_tick);
        }
        let ends = self.lanes.ends(self.reservations.lead());
        ends.chain([self.last_lane_kept.1]).filter(|&at| at > self.last_tick).min()
    }

    /// Starts the oldest job, and in a batch those behind it that are for the same model.
    fn start_oldest(&mut self, now: Time) {
        let Some(oldest) = self.queue.front().map(Queued::kind) else { return };
        for place in 0..self.lanes.room() {
            let next = self.queue.iter().position(|it| is_same_model(it.kind(), oldest));
            let Some(Queued { job, bundle, role, input, .. }) =
                next.and_then(|at| self.queue.remove(at))
            else {
                return;
            };
            let lane = self.lanes.free_lane().expect("there is room");
            self.lanes.start(lane, job, (bundle, role), now);
            self.outbox.insert(place, Action::Start { lane, bundle, role, input });
        }
    }

    fn finish(
        &mut self,
        lane: usize,
        result: Result<(Digest, O), DropReason>,
        ran_on: RanOn,
        now: Time,
    ) {
        let Some(running) = self.lanes.finish(lane, now) else { return };
        self.note_change(running.job.peer);
        // Or it would stop the lane's next job.
        self.outbox.retain(|it| !matches!(it, Action::Stop { lane: of } if *of == lane));
        if result.is_ok() {
            // It may have waited out a backend's hang.
            if ran_on != RanOn::CpuAfterFailure {
                self.lanes.learn(&running, now);
            }
        } else if running.has_overrun || matches!(result, Err(DropReason::Crashed)) {
            let (lost, lanes) = (now - running.started, self.lanes.count());
            if running.has_overrun && !running.job.yields() {
                self.wary_until = running.started + time_to_pay(lost, lanes);
            }
            self.tenants.charge(running.job.tenant, lost, lanes, now);
            self.demote_debtors(now);
        }
        let long = self.lanes.usual(running.kind);
        let is_quick = |it: &Queued<I>| self.lanes.usual(it.kind()) * WASTEFUL_TURNS < long;
        if running.is_preempted && self.queue.iter().next().is_some_and(is_quick) {
            self.last_lane_kept = (running.job.priority, now + long);
        }
        // First, or the report on its output would show its frontend a free lane.
        self.grant_lanes(now);
        self.pass_on(&running.job, result.as_ref().ok(), now);
        let job = running.job.id;
        let update = match result {
            Ok((bundle, output)) => {
                let queued = running.started - running.job.received;
                Update::Done { job, bundle, output, queued, ran: now - running.started, ran_on }
            }
            Err(DropReason::Cancelled) if running.has_overrun => {
                Update::Dropped { job, why: DropReason::Overran }
            }
            Err(DropReason::Cancelled) if let Some(stop) = running.stop => {
                return self.stopping.push((stop, running.job));
            }
            Err(why) => Update::Dropped { job, why },
        };
        self.tell(running.job.peer, update, now);
    }

    fn collect(&mut self, peer: PeerId, tag: Tag, now: Time) {
        let found = self.retained.take(tag, now);
        let mut held = self.lanes.jobs().chain(self.queue.iter().map(|queued| &queued.job));
        let is_coming = found.is_none()
            && held.any(|job| job.keep.is_some_and(|keep| keep.tag == tag))
            && self.retained.reserve(tag, peer);
        drop(held);
        self.tell(
            peer,
            if is_coming { Update::Heartbeat } else { Update::Collected { tag, found } },
            now,
        );
    }

    /// A job has ended. Its output goes to the frontend that came for it, or is kept in case one does.
    fn pass_on(&mut self, job: &Held, result: Option<&(Digest, O)>, now: Time) {
        let Some(keep @ Keep { tag, until, .. }) = job.keep else { return };
        match (self.retained.take_collector(tag), result.filter(|_| now <= until).cloned()) {
            (Some(peer), found) => self.tell(peer, Update::Collected { tag, found }, now),
            (None, Some((bundle, output))) => self.retained.keep(keep, bundle, output),
            (None, None) => {}
        }
    }

    fn tick(&mut self, now: Time) {
        self.last_tick = now;
        self.retained.sweep(now);
        while let Some(peer) = self.reservations.expire(now) {
            self.note_change(peer);
        }
        self.drop_expired(now);
        for index in 0..self.peers.len() {
            if self.peers[index].heartbeat.is_some_and(|heartbeat| heartbeat.earliest <= now) {
                self.tell(self.peers[index].id, Update::Heartbeat, now);
            }
        }
    }

    fn drop_expired(&mut self, now: Time) {
        self.drop_queued(|queued| queued.start_by < now, DropReason::Busy, now);
    }

    fn drop_queued(&mut self, unwanted: impl Fn(&Queued<I>) -> bool, why: DropReason, now: Time) {
        while let Some(Queued { job, .. }) =
            self.queue.iter().position(&unwanted).and_then(|index| self.queue.remove(index))
        {
            self.note_change(job.peer);
            self.pass_on(&job, None, now);
            self.tell(job.peer, Update::Dropped { job: job.id, why }, now);
        }
    }

    /// The `owner` of the job knows of it anyway.
    fn note_change(&mut self, owner: impl Into<Option<PeerId>>) {
        let owner = owner.into();
        let others = self.peers.iter_mut().filter(|peer| Some(peer.id) != owner);
        let promised = others.filter(|peer| peer.news == News::Promised);
        promised.for_each(|peer| peer.news = News::Due);
    }

    fn announce_to_all(&mut self, now: Time) {
        for index in 0..self.peers.len() {
            self.announce(self.peers[index].id, now);
        }
    }

    fn announce(&mut self, peer: PeerId, now: Time) {
        let Rechecks { running, failed } = &self.rechecks;
        let failed = failed.iter().map(|&(bundle, id)| Update::FailedRecheck(bundle, id));
        for update in Vec::from_iter(running.iter().copied().map(Update::Rechecking).chain(failed))
        {
            self.tell(peer, update, now);
        }
        let lanes = self.lanes.count() as u16;
        self.tell(peer, Update::Serving { lanes, bundles: self.bundles.clone() }, now);
    }

    /// Any message shows that we are alive, so each one puts off the peer's next heartbeat.
    fn tell(&mut self, to: PeerId, update: Update<O>, now: Time) {
        let reports_changes = self.is_on_cores && self.can_report_changes(to);
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == to) else { return };
        peer.news = if reports_changes { News::Promised } else { News::None };
        let held = || {
            let queued = self.queue.iter().map(|it| &it.job);
            self.lanes.jobs().chain(queued).chain(self.stopping.iter().map(|it| &it.1))
        };
        let silence = held().filter(|job| job.peer == to).filter_map(|job| job.silence(now)).min();
        peer.heartbeat = silence.map(|silence| Heartbeat::within(silence, now));

        let rivals = self.rivals(Priority::LIVE).map(|job| job.peer);
        let others = rivals.chain(self.reservations.grants(Priority::LIVE)).filter(|&it| it != to);
        let claim = self.claim_of(Priority::LIVE);
        let ahead = self.queue.iter().filter(|it| !it.job.priority.yields_to(claim));
        let load = self.lanes.load(others.count(), ahead.map(Queued::kind), claim, now);
        let would_stop = self.lanes.would_stop(self.queue.iter().map(|queued| &queued.job), now);
        let cores = Cores { reports_changes, would_stop };
        let holds_ours = held().any(|job| job.peer == to);
        let (cores, has_backend) = (self.is_on_cores.then_some(cores), self.has_backend);
        let load = Load { cores, passing: self.passing(now), holds_ours, has_backend, ..load };
        self.outbox.push_back(Action::Send { peer: to, message: ToFrontend { load, update } });
    }

    fn can_report_changes(&self, to: PeerId) -> bool {
        let bundle = self.peers.iter().find(|peer| peer.id == to).and_then(|peer| peer.bundle);
        let held = self.lanes.bundles().chain(self.queue.front().map(|queued| queued.bundle));
        bundle.is_some_and(|own| {
            self.is_worth_reports(own)
                || held.filter(|&it| it != own).any(|it| self.is_worth_reports(it))
        })
    }

    fn is_worth_reports(&self, bundle: Digest) -> bool {
        let frontends = self.peers.iter().filter(|peer| peer.bundle.is_some()).count() as u32;
        self.lanes.usual((bundle, Role::Model)) >= INFERENCE_PER_REPORT * frontends
    }

    /// A slow model's job concerns the frontends of a quick one too.
    fn promise_news_of(&mut self, bundle: Digest) {
        if self.is_worth_reports(bundle) {
            let frontends = self.peers.iter_mut().filter(|peer| peer.bundle.is_some());
            frontends.filter(|it| it.news == News::None).for_each(|it| it.news = News::Promised);
        }
    }
}
