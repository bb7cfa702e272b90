//! A model server's decisions: what to queue, start and drop, and when to say that it is alive.

mod api;
mod job;
mod lanes;
mod lending;
mod queue;
mod reports;
mod retained;
mod tenants;
#[cfg(test)]
mod tests;
mod times;
mod yielding;

use std::collections::VecDeque;
use std::time::Duration;

pub use api::{Action, Event, PeerId, Rechecks, StopId};
use job::{Held, Running};
use lanes::{Lanes, is_same_model};
use queue::{Queued, displace_by};
use reports::{Changes, Heartbeat, Peer};
use retained::Retained;
use tenants::{Standing, Tenants, time_to_pay};
use yielding::Kept;

use crate::protocol::{
    Class, DropReason, Job, JobId, Keep, Priority, RanOn, Tag, ToServer, Update,
};
use crate::{Digest, Role, Time, WIDEST};

/// Even with a lane free, the driver needs a moment to start a job.
const LEAST_PATIENCE: Duration = Duration::from_millis(1);
/// A query waits for this part of the length of the job that it would stop.
const WAITS_ONE_PART_IN: u32 = 8;
/// No peer can ask for heartbeats faster than this.
const SHORTEST_HEARTBEAT: Duration = Duration::from_micros(500);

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
    /// Whether a job can be shared among lanes.
    can_share: fn(&I, Role) -> bool,
    /// See [`Event::Checking`].
    checking: usize,
    /// The width of the last query, but not of a much slower model's than the others. Reports tell when another like it could start.
    last_width: u8,
    class: Option<Class>,
    has_saturating_peers: bool,
    tolerance: Option<f32>,
    is_on_cores: bool,
    has_backend: bool,
    lanes: Lanes,
    /// See [`Event::Stopping`]. They have only idle time, so each keeps a lane from other work that yields.
    stopping: Vec<(StopId, Held)>,
    retained: Retained<O>,
    tenants: Tenants,
    /// A job has hung, and until then every job that overruns must yield.
    wary_until: Time,
    kept: Kept,
    reports: Changes,
    last_tick: Time,
    outbox: VecDeque<Action<I, O>>,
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
            can_share: |_, _| false,
            checking: 0,
            last_width: 1,
            class: None,
            has_saturating_peers: false,
            tolerance: None,
            is_on_cores: false,
            has_backend: false,
            lanes,
            stopping: Vec::new(),
            retained: Retained::new(),
            tenants: Tenants::default(),
            wary_until: Time::ZERO,
            kept: Kept::default(),
            reports: Changes::None,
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

    /// Lets those jobs have several lanes. Each lane must have a core.
    pub fn sharing(self, can_share: fn(&I, Role) -> bool) -> Self {
        Self { can_share, ..self }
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

    /// Says whether its jobs are computed on its machine's own [cores](crate::protocol::Cores).
    pub fn on_cores(self, is_on_cores: bool) -> Self {
        Self { is_on_cores: is_on_cores && !self.lanes.batches, ..self }
    }

    /// See [`Load::has_backend`](crate::protocol::Load::has_backend).
    pub fn behind_backend(self, has_backend: bool) -> Self {
        Self { has_backend, ..self }
    }

    /// `now` must never go backwards.
    pub fn handle(&mut self, event: Event<I, O>, now: Time) {
        match event {
            Event::Connected(id) => {
                self.peers.push(Peer::new(id));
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
                // If it has died, another frontend is about to ask for what can be collected.
                self.queue.retain(|queued| queued.job.peer != id || queued.job.keep.is_some());
                self.reports.note_change(None);
            }
            Event::Message { peer, message: ToServer::Run(job) } => self.accept(peer, job, now),
            Event::Message { peer, message: ToServer::Cancel(id) } => {
                let cancelled = |queued: &Queued<I>| (queued.job.peer, queued.job.id) == (peer, id);
                self.drop_queued(cancelled, DropReason::Cancelled, now);
                let lane = self.lane_of(peer, id).filter(|_| self.is_on_cores);
                let lane = lane.filter(|&it| self.lanes.is_worth_stopping(it, now));
                self.outbox.extend(lane.map(|lane| Action::Stop { lane }));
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
                self.lanes.get_mut(lane).into_iter().for_each(|it| it.stop = Some(stop))
            }
            Event::Helped { lane, saved } => {
                self.lanes.get_mut(lane).into_iter().for_each(|it| it.share.saved = saved)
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
                    | ToServer::Epochs(_)
                    | ToServer::Failures(_),
                ..
            } => {}
            Event::Serving(bundles) => {
                self.retained.keep_only(&bundles);
                self.bundles = bundles;
                self.announce_to_all(now);
            }
            Event::Checking(cores) => self.checking = cores,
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
            self.share_lanes(now);
            self.report_changes(now);
        }
        self.outbox.pop_front()
    }

    pub fn next_tick(&self) -> Option<Time> {
        let heartbeats = self.peers.iter().filter_map(|peer| Some(peer.heartbeat?.latest));
        let expiries = self.queue.iter().map(|queued| queued.start_by + Duration::from_nanos(1));
        let others =
            self.yielding_ticks().chain(self.retained.next_sweep()).chain(self.next_loan());
        let displacing = self.queue.front().and_then(|it| it.displaces_at);
        heartbeats.chain(expiries).chain(displacing).chain(others).min()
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

    /// How much later this lane's job could start again, and still be in time.
    pub fn slack(&self, lane: usize, now: Time) -> Duration {
        self.lanes.job(lane).map_or(Duration::ZERO, |it| it.last_start - now)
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
        self.lanes.note_size(job.tenant_size());
        job.displaces = job.displaces
            && !job.priority.yields()
            && self.holds_a_larger_tenant(job.tenant_size());
        // A frontend's checks are few, and must run however busy we are.
        let yields_as = Some(job.priority).filter(|it| it.yields() && !job.extra);
        let standing = self.tenants.standing(job.tenant, &self.lanes, now);
        if standing != Standing::Good {
            job.priority = job.priority.max(Priority::PATIENT);
        }
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == from) else { return };
        peer.bundle = Some(job.bundle);
        let arrival = peer.clock.prompt_arrival(job.sent_at, now);
        let on_our_clock = |time: Time| arrival + (time - job.sent_at);
        let keep = job.keep.map(|keep| Keep { until: on_our_clock(keep.until), ..keep });
        let last_start = on_our_clock(job.start_by);
        let borrows_at = job.borrows_at.map(on_our_clock);
        let can_share = (self.can_share)(&job.input, job.role) && !self.lanes.batches;
        let widest = if can_share { self.lanes.count().min(WIDEST.into()) as u8 } else { 1 };
        job.width = if job.priority.yields() { 1 } else { job.width.clamp(1, widest) };
        let usual = self.lanes.usual_on(((job.bundle, job.role), job.width));
        if !job.priority.yields() && !job.extra {
            self.kept.note_query(usual, now);
            if !self.lanes.holds_up_another(((job.bundle, job.role), job.width), now) {
                self.last_width = job.width;
            }
        }
        let start_by = last_start.min(now + job.patience.max(LEAST_PATIENCE));
        if !self.bundles.contains(&job.bundle) {
            return self.tell(
                from,
                Update::Dropped { job: job.id, why: DropReason::NotServing },
                now,
            );
        }
        let place = (standing != Standing::Refused)
            .then(|| self.make_place((&job, yields_as), (start_by, last_start), now));
        // Saying no at once leaves the frontend time to ask elsewhere.
        let Some(place) = place.flatten() else {
            return self.tell(from, Update::Dropped { job: job.id, why: DropReason::Busy }, now);
        };
        let heartbeat = job.heartbeat.map(|heartbeat| heartbeat.max(SHORTEST_HEARTBEAT));
        let peer = self.peers.iter_mut().find(|peer| peer.id == from).expect("it was just there");
        peer.heartbeat =
            peer.heartbeat.into_iter().chain(heartbeat.map(|it| Heartbeat::within(it, now))).min();
        let Job { id, extra, cpu_only, priority, width, quiet, .. } = job;
        let held = Held {
            peer: from,
            id,
            received: now,
            extra,
            cpu_only,
            last_start,
            priority,
            width,
            widest,
            borrows_at,
            heartbeat,
            quiet,
            keep,
            size: job.tenant_size(),
            displaces: job.displaces,
        };
        // If our estimate was short, the lane is about to open, and elsewhere it would wait afresh.
        let overrun = if job.extra { Duration::ZERO } else { usual / 2 };
        let start_by = last_start.min(start_by + overrun);
        let Job { bundle, role, input, .. } = job;
        // A query waits a little for a lane, sooner than throw work away.
        let at_stake =
            self.lanes.iter().filter(|it| it.1.job.yields()).map(|it| self.lanes.usual(it.1.kind));
        let worth = (usual / 3).max(at_stake.min().unwrap_or_default() / WAITS_ONE_PART_IN);
        let stops_others_at = now + ((last_start - now) / 4).min(worth);
        let is_long = |it: &Running| {
            it.expected_end == it.started || it.expected_end - it.started > 2 * usual
        };
        let may_displace = self.is_on_cores
            && held.is_query()
            && self
                .lanes
                .iter()
                .any(|(_, it)| it.job.size.tenant != held.size.tenant && is_long(it));
        let displaces_at = may_displace.then(|| start_by.min(displace_by(last_start, now)));
        let queued = Queued {
            displaces_at,
            job: held,
            bundle,
            role,
            input,
            yields_as,
            stops_others_at,
            start_by,
            last_start,
        };
        self.queue.insert(place, queued);
        // Its own frontend too must learn that a query would now stop a job.
        self.reports.note_change((!priority.yields()).then_some(from));
        self.stop_for_queries(now);
    }

    /// It may be the first of a flood, so all of its tenant's jobs yield until it ends.
    fn overran(&mut self, lane: usize, now: Time) {
        self.lanes.note_overrun(lane, now >= self.wary_until || !self.is_on_cores, now);
        self.demote_debtors(now);
        if self.is_on_cores && self.yields(lane) {
            self.stop_for_queries(now);
            self.reports.note_change(None);
        }
    }

    fn stopped(&mut self, stop: StopId, has_hung: bool, now: Time) {
        self.lanes.forget_stop(stop);
        let Some(at) = self.stopping.iter().position(|it| it.0 == stop) else { return };
        let Held { peer, id, .. } = self.stopping.remove(at).1;
        self.reports.note_change(None);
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
                .filter(|it| it.job.size.tenant == tenant)
                .for_each(|it| it.job.demote());
            self.queue.make_contiguous().sort_by_key(|it| it.job.priority);
            self.stop_for_queries(now);
            self.reports.note_change(None);
        }
    }

    /// Starts the oldest job, and in a batch those behind it that are for the same model.
    fn start_oldest(&mut self, now: Time) {
        let oldest = self.queue.iter().find(|it| self.may_start(it, now));
        let Some(oldest) = oldest.map(Queued::kind) else { return };
        for place in 0..self.lanes.room() {
            let next = (self.queue.iter())
                .position(|it| is_same_model(it.kind(), oldest) && self.may_start(it, now));
            let Some(Queued { job, bundle, role, input, .. }) =
                next.and_then(|at| self.queue.remove(at))
            else {
                return;
            };
            let lane = self.lanes.free_lane().expect("there is room");
            let (yields, asked_for) = (job.yields(), job.width);
            self.lanes.start(lane, job, (bundle, role), now);
            if yields || self.lanes.job(lane).is_some_and(|it| it.width < asked_for) {
                self.reports.note_change(None);
            }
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
        self.reports.note_change(Some(running.job.peer));
        // Or they would act on the lane's next job.
        self.outbox.retain(|it| match it {
            Action::Stop { lane: of } | Action::Resize { lane: of, .. } => *of != lane,
            _ => true,
        });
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
            self.tenants.charge(running.job.size.tenant, lost, lanes, now);
            self.demote_debtors(now);
        }
        if running.is_preempted {
            self.note_preempted(&running, now);
        }
        self.pass_on(&running.job, result.as_ref().ok(), now);
        let job = running.job.id;
        let update = match result {
            Ok((bundle, output)) => {
                let queued = running.started - running.job.received;
                let (ran, sharing) = (now - running.started, running.sharing(now));
                Update::Done { job, bundle, output, queued, ran, ran_on, sharing }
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
        if self.lanes.narrow_overdue(now) {
            self.reports.note_change(None);
        }
        self.retained.sweep(now);
        self.displace_if_due(now);
        self.drop_expired(now);
        self.stop_for_queries(now);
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
            self.reports.note_change(Some(job.peer));
            self.pass_on(&job, None, now);
            self.tell(job.peer, Update::Dropped { job: job.id, why }, now);
        }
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
}
