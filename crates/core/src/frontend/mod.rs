//! A frontend's decisions. [`Frontend`] takes an event, asks its parts, and queues actions:
//!
//! 1. A query is admitted, and [`servers`] picks a server for it. It becomes one of the [`tasks`].
//! 2. Its [`plan`] follows from the [`latency`] measured, and what the [`budget`] and [`policy`] allow.
//! 3. If it is still unanswered at the time planned, it gets an exact copy, or a seat in one of the
//!    [`groups`], whose parity query is a task too.
//! 4. An output is checked, and answers its query exactly.
//! 5. If its server stalls, it is sent to another while there is time. If it is overdue all the
//!    same, its group rebuilds it. At the deadline it is refused.
//!
//! All along, the [`quarantine`] keeps a harmful input from spreading, and the [`crosscheck`] looks
//! for a server whose outputs are wrong.

mod admission;
mod agreement;
mod api;
mod attempt;
mod budget;
mod collection;
mod config;
mod crosscheck;
mod groups;
mod latency;
mod overflow;
mod plan;
mod policy;
mod quarantine;
mod servers;
mod status;
mod tasks;
mod tenants;
mod timers;
mod versions;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

pub use admission::{Admitted, Shares};
pub use api::{Action, Answer, Disconnect, Event, LinkId, Query, Reconstruction, Refusal};
use attempt::Attempt;
use budget::Budget;
use collection::Collection;
pub use collection::{Claim, ServerId};
pub use config::Config;
pub use crosscheck::Checks;
use crosscheck::{Case, Crosscheck, Step};
use groups::{Group, GroupId, Groups};
use latency::{Sample, Schedule};
use plan::Plan;
pub use policy::{Policy, UnknownPolicy};
pub use quarantine::Suspect;
use quarantine::{Ending, Exposure, Held, Quarantine};
use rand::SeedableRng;
use rand_pcg::Pcg32;
use servers::{Chore, Flight, Needs, Place, Route, Servers};
pub use servers::{Ring, ServerInfo};
use smallvec::SmallVec;
pub use status::{Health, JobStatus, Room, Stats, Status, VersionStatus};
use tasks::{Task, Tasks, Waiting};
pub use tenants::Tenant;
use timers::{Timer, Timers};
use versions::{Occasion, Versions};

use crate::protocol::{DropReason, JobId, ToFrontend, ToServer, Update};
use crate::{Code, Digest, Role, SizeId, Time};

/// A task goes to no more servers than this, however many turn it away or fail.
const MOST_TRIES: usize = 10;
/// A copy that may not be needed leaves some for when there is trouble.
const TRIES_OF_A_PRECAUTION: usize = 7;
/// In lasting overload the next server is as full as the last, and a client is better told soon.
const TRIES_IN_OVERLOAD: usize = 4;
/// If we are this late for a timer, we were not running.
const PAUSE: Duration = Duration::from_millis(5);

/// One frontend. Call [`handle`](Self::handle), drain [`poll_action`](Self::poll_action), and
/// sleep until the next event or [`next_tick`](Self::next_tick).
///
/// `T` is whatever the driver needs to answer a client.
pub struct Frontend<C: Code, T> {
    config: Config,
    servers: Servers,
    versions: Versions<C>,
    tasks: Tasks<C, T>,
    groups: Groups<C>,
    collection: Collection<C, T>,
    quarantine: Quarantine<C>,
    crosscheck: Crosscheck<C>,
    timers: Timers,
    budget: Budget,
    stats: Stats,
    actions: VecDeque<Action<C, T>>,
    /// When we last came back from a pause of our own, which the jobs then in flight seem to include.
    woke_at: Time,
    last_event: Time,
    rng: Pcg32,
}

/// What a driver calls.
impl<C: Code, T> Frontend<C, T> {
    pub fn new(config: Config) -> Self {
        Self {
            servers: Servers::new(config.name.clone()),
            versions: Versions::new(config.agreement_floor),
            tasks: Tasks::new(),
            groups: Groups::new(config.policy.codes_every_query()),
            collection: Collection::new(&config.name),
            quarantine: Quarantine::new(),
            crosscheck: Crosscheck::new(),
            timers: Timers::default(),
            budget: Budget::new(config.policy.budget(config.spare)),
            stats: Stats::default(),
            actions: VecDeque::new(),
            woke_at: Time::ZERO,
            last_event: Time::ZERO,
            rng: Pcg32::seed_from_u64(config.seed),
            config,
        }
    }

    /// Applies one event. `now` must never go backwards.
    pub fn handle(&mut self, event: Event<C, T>, now: Time) {
        self.look_for_a_pause(now);
        match event {
            Event::Query(query) => {
                let expires = self.config.expiry(query.deadline, now);
                self.collection.begin(query, expires, now, &mut self.actions);
            }
            Event::ClientsGone(is_gone) => {
                self.tasks.abandon(is_gone).into_iter().for_each(|id| self.abandon(id, now));
            }
            Event::Message { link, message } if self.collection.owns(link) => {
                self.collection.hear(link, message.update, now, &mut self.actions);
            }
            Event::LinkDown(link) if self.collection.owns(link) => self.collection.link_down(link),
            Event::Message { link, message } => self.hear(link, message, now),
            Event::LinkDown(link) => self.link_down(link, Ending::Vanished, now),
            Event::Fleet(ring) => {
                self.collection.follow(&ring);
                self.servers.set_ring(ring);
                self.upkeep(now);
            }
            Event::Suspects(suspects) => self.quarantine.hear(suspects, now),
            Event::Tick => {
                self.collection.tick(now, &mut self.actions);
                self.tick(now);
            }
        }
        while let Some(query) = self.collection.poll_to_run() {
            self.admit(query, now);
        }
        self.skip_stale_timers();
    }

    pub fn poll_action(&mut self) -> Option<Action<C, T>> {
        self.actions.pop_front()
    }

    /// When to deliver [`Event::Tick`]. The time may already have passed.
    pub fn next_tick(&self) -> Option<Time> {
        let timer = self.timers.first().map(|(at, _)| at);
        [timer, self.servers.next_alarm(), self.servers.next_upkeep(), self.collection.next_tick()]
            .into_iter()
            .chain([self.quarantine.next_review()])
            .flatten()
            .min()
    }

    /// Whether every query has had its response.
    pub fn is_idle(&self) -> bool {
        self.tasks.is_empty() && self.collection.is_idle() && self.actions.is_empty()
    }

    /// Whether some connected server holds this bundle.
    pub fn can_serve(&self, bundle: Digest) -> bool {
        self.servers.holding(bundle) > 0
    }

    /// How long a query for this bundle usually takes, once that has been measured.
    pub fn service_time(&self, bundle: Digest) -> Option<Duration> {
        Some(self.versions.get(bundle)?.latency.measured(Role::Model)?.median)
    }

    /// `None` if no healthy server holds this bundle.
    pub fn room(&self, bundle: Digest, now: Time) -> Option<Room> {
        self.servers.room(bundle, now)
    }

    /// `None` once its output is no longer wanted.
    pub fn job_status(&self, link: LinkId, job: JobId) -> Option<JobStatus<'_, T>> {
        let task = self.tasks.get(job)?;
        Some(JobStatus {
            server: self.servers.info(link)?,
            client: task.waiting.as_ref().map(Waiting::client),
            group: task.group.map(|id| id.0),
            slot: self.group_of(job).and_then(|it| it.members().iter().position(|&it| it == job)),
        })
    }

    pub fn status(&self) -> Status<C> {
        let versions = self.versions.iter().map(|it| it.status());
        Status {
            stats: Stats {
                suspicions: self.servers.suspicions(),
                collected: self.collection.collected(),
                checks: self.crosscheck.checks(),
                poisons: self.quarantine.poisons(),
                ..self.stats.clone()
            },
            cover: self.budget.cover(),
            servers: self.servers.health(),
            versions: versions.collect(),
        }
    }
}

/// A query's way to a server.
impl<C: Code, T> Frontend<C, T> {
    fn admit(&mut self, query: Query<C, T>, now: Time) {
        let Query { client, code, input, tenant, deadline, exact_only, min_confidence, claim } =
            query;
        let expires = self.config.expiry(deadline, now);
        let (policy, bundle) = (self.config.policy, code.digest());
        let version = self.versions.get_or_add(&code);
        let schedule =
            Schedule::new(version.latency.timing(Role::Model, expires - now), now, expires);
        let exact_only = exact_only || !version.allows_parity(tenant, now);
        let (budget, stall_risk) = (&self.budget, self.servers.stall_risk());
        let occasion =
            Occasion { policy, tenant, exact_only, schedule: &schedule, budget, stall_risk };
        let mut plan = version.plan(&occasion, now);

        let filling = self.groups.filling(bundle, tenant).filter(|_| !exact_only);
        let may_try = policy.chooses_sizes() && !exact_only;
        let trial = filling.and_then(|group| self.groups.get(group)?.trial());
        if let Some(size) = trial.or_else(|| may_try.then(|| version.size_to_try())?) {
            plan = plan.trying(size, code.sizes()[size.index()].members, schedule.slack);
        }
        let joins_now = plan.seat.is_some_and(|seat| seat.join_after.is_zero());
        let route = match self.place(bundle, filling.filter(|_| joins_now), &schedule, now) {
            Ok(route) => route,
            Err(refusal) => {
                if refusal == Refusal::Overloaded {
                    self.budget.crowded_out();
                }
                return self.actions.push_back(Action::Respond { client, outcome: Err(refusal) });
            }
        };
        self.budget.admitted(plan.cover);

        let hold_until = if policy.rebuilds_at_once() { now } else { expires };
        let waiting = Waiting::new(client, deadline, min_confidence, hold_until, claim);
        let id = self.add_task(Task {
            waiting: Some(waiting),
            tenant: (!exact_only).then_some(tenant),
            ..Task::new(code, Role::Model, input, schedule, plan)
        });
        let Some(route) = self.confine(id, route, now) else {
            return self.give_up_if_hopeless(id, Refusal::Unavailable, now);
        };

        // Members never wait for their group: only the parity query does.
        self.send(id, route, now);
        match plan.cover_after() {
            Some(Duration::ZERO) => self.cover(id, now),
            Some(age) => self.timers.set(now + age, Timer::Cover(id)),
            None => {}
        }
    }

    /// Finds the query a server, if it can one that lets it join `group`.
    fn place(
        &mut self,
        bundle: Digest,
        group: Option<GroupId>,
        schedule: &Schedule,
        now: Time,
    ) -> Result<Route, Refusal> {
        if now >= schedule.expires {
            return Err(Refusal::Deadline);
        }
        let alone = self.needs(bundle, schedule);
        if let Some(group) = group
            && let apart_from = &self.places_of(group)
            && let Some(route) =
                self.servers.route(&Needs { apart_from, ..alone }, &mut self.rng, now)
            && route.wait <= schedule.safe_wait()
        {
            return Ok(route);
        }
        match self.servers.route(&alone, &mut self.rng, now) {
            None => Err(Refusal::Unavailable),
            Some(route) if route.wait > self.longest_wait(schedule, now) => {
                Err(Refusal::Overloaded)
            }
            Some(route) => Ok(route),
        }
    }

    fn needs(&self, bundle: Digest, schedule: &Schedule) -> Needs<'static> {
        let (turn, safe_wait) = (schedule.timing.turn, schedule.safe_wait());
        let blind = self.config.policy.is_blind();
        Needs { bundle, turn, safe_wait, apart_from: &[], tried: &[], blind }
    }

    fn add_task(&mut self, task: Task<C, T>) -> JobId {
        let expires = task.schedule.expires;
        let id = self.tasks.add(task);
        self.timers.set(expires, Timer::Expire(id));
        let task = self.tasks.get(id).expect("it was just added");
        match task.group.and_then(|group| self.groups.get(group)).filter(|_| task.role.is_parity())
        {
            Some(group) => self.quarantine.add_parity(id, group),
            None => self.quarantine.add_query(id, &task.code, &task.input, task.schedule.began),
        }
        id
    }

    /// A server for one more job of the task, if there is one with room and time left to use it.
    fn route_again(&mut self, id: JobId, now: Time) -> Option<Route> {
        let task = self.tasks.get(id)?;
        let mut barred = task.tried.clone();
        if !self.quarantine.lets_through(id) {
            barred.extend(self.servers.all_but(&self.quarantine.detours(id, &self.servers, now)));
        }
        if task.tried.len() >= self.most_tries(id) || now >= task.schedule.last_start {
            return None;
        }
        let mut places = match task.group {
            Some(group) => self.places_of(group),
            None => self.flights_of(id).map(|(place, _)| place).collect(),
        };
        places.extend(self.quarantine.keep_from(id));
        let needs = Needs { tried: &barred, ..self.needs(task.code.digest(), &task.schedule) };
        // In a small fleet, sharing a server with the group beats not running at all.
        (self.servers.route(&Needs { apart_from: &places, ..needs }, &mut self.rng, now))
            .or_else(|| self.servers.route(&needs, &mut self.rng, now))
            .filter(|route| route.wait <= self.longest_wait_at(id, route, now))
    }

    fn most_tries(&self, id: JobId) -> usize {
        if self.budget.is_saturated() {
            TRIES_IN_OVERLOAD
        } else if self.counted_on(id) > 0 {
            TRIES_OF_A_PRECAUTION
        } else {
            MOST_TRIES
        }
    }

    /// The longest queue that a job may join. A short burst is worth a gamble on the deadline. In
    /// lasting overload that would only swap prompt refusals for late ones.
    fn longest_wait(&self, schedule: &Schedule, now: Time) -> Duration {
        if self.budget.is_saturated() { schedule.safe_wait() } else { schedule.risky_wait(now) }
    }

    /// The same for one more job of a task. While nothing is wrong, redundancy takes only a lane
    /// that is free or about to be: in a queue it would turn away the queries that it protects.
    fn longest_wait_at(&self, id: JobId, route: &Route, now: Time) -> Duration {
        let Some(task) = self.tasks.get(id) else { return Duration::ZERO };
        let is_safe =
            |&member: &JobId| !self.tasks.is_awaited(member) || self.counted_on(member) > 0;
        let is_precaution = match self.group_of(id).filter(|_| task.role.is_parity()) {
            Some(group) => group.members().iter().all(is_safe),
            None => self.counted_on(id) > 0,
        };
        let longest = self.longest_wait(&task.schedule, now);
        // Behind its own parity it would be no sooner, and it can go anywhere once that has ended.
        let is_with_parity = self.group_of(id).and_then(Group::parity_task).is_some_and(|parity| {
            self.flights_of(parity).any(|(place, _)| place.link == route.place.link)
        });
        if is_with_parity {
            Duration::ZERO
        } else if is_precaution && !route.is_batch {
            longest.min(task.schedule.timing.turn / 8)
        } else {
            longest
        }
    }

    /// Sends one job for the task.
    fn send(&mut self, id: JobId, route: Route, now: Time) {
        let Some(task) = self.tasks.get(id) else { return };
        let attempt = Attempt {
            route,
            longest_wait: self.longest_wait_at(id, &route, now),
            servers: self.servers.holding(task.code.digest()),
            is_blind: self.config.policy.is_blind(),
            // A job that we have written off still takes up a lane, so its replacement is extra work.
            extra: task.role.is_parity() || self.flights_of(id).any(|(_, flight)| !flight.extra),
            alone: self.quarantine.is_due_a_trial(id),
        };
        let (link, task) = (route.place.link, self.tasks.get_mut(id).expect("it was just there"));
        let (job, flight) = attempt.make_job(id, task, now);
        self.quarantine.launched(Exposure::of(&flight, route.place));
        self.servers.launch(link, flight, task.schedule.timing.turn);
        self.actions.push_back(Action::Send { link, message: ToServer::Run(job) });
    }

    /// The task's jobs that no server has ended yet.
    fn flights_of(&self, id: JobId) -> impl Iterator<Item = (Place, &Flight)> {
        let tried = self.tasks.get(id).into_iter().flat_map(|task| &task.tried);
        tried.filter_map(move |&link| self.servers.flight(link, id))
    }

    /// Where the jobs of a group's members and its parity run.
    fn places_of(&self, group: GroupId) -> SmallVec<[Place; 8]> {
        let tasks = self.groups.get(group).into_iter().flat_map(Group::tasks);
        tasks.flat_map(|task| self.flights_of(task)).map(|(place, _)| place).collect()
    }

    /// How many of the task's jobs show no sign of trouble.
    fn counted_on(&self, id: JobId) -> usize {
        self.flights_of(id).filter(|(_, flight)| !flight.written_off).count()
    }
}

/// Redundancy, before any sign of trouble.
impl<C: Code, T> Frontend<C, T> {
    /// Carries out the plan of a query that is still unanswered.
    fn cover(&mut self, id: JobId, now: Time) {
        match self.tasks.get(id).filter(|task| task.group.is_none() && task.waiting.is_some()) {
            Some(task) if task.plan.seat.is_some() => self.join_group(id, now),
            Some(_) if self.budget.can_spend() => self.copy(id, now),
            _ => {}
        }
    }

    /// Sends a second job for a task that may not need one, if some server has room.
    fn copy(&mut self, id: JobId, now: Time) {
        if self.counted_on(id) < 2
            && let Some(route) = self.route_again(id, now)
        {
            self.stats.copies += 1;
            self.budget.spend(1.0);
            self.send(id, route, now);
        }
    }

    fn group_of(&self, id: JobId) -> Option<&Group<C>> {
        self.groups.get(self.tasks.get(id)?.group?)
    }

    /// Seats a query in its tenant's group that is filling, or else in the next.
    fn join_group(&mut self, id: JobId, now: Time) {
        let Some(task) = self.tasks.get(id) else { return };
        let (Some(seat), Some(tenant)) = (task.plan.seat, task.tenant) else { return };
        let (code, seal_at) = (task.code.clone(), task.schedule.began + seat.seal_after);
        // Parity needs a server of its own.
        let room = self.servers.holding(code.digest()).saturating_sub(1);
        let may_join = self.quarantine.may_join_group(id)
            || self.flights_of(id).count() < 2
                && !self.quarantine.detours(id, &self.servers, now).is_empty();
        if room == 0 || !may_join {
            return;
        }

        // A group that must be full takes whoever comes, though they share a server.
        let must_fill = self.config.policy.fills_groups();
        let filling = self.groups.filling(code.digest(), tenant);
        let group = match filling.filter(|&it| must_fill || self.fits_in(id, it, seat.trial)) {
            Some(group) => group,
            None if self.budget.can_spend() || self.config.policy.is_blind() => {
                filling.into_iter().for_each(|previous| self.seal(previous, now));
                self.groups.open(&code, tenant, seat.trial)
            }
            None => return,
        };
        let (Some(task), Some(joined)) = (self.tasks.get_mut(id), self.groups.get_mut(group))
        else {
            return;
        };
        task.group = Some(group);
        joined.join(id, task.input.clone());
        if joined.members().len() >= if must_fill { seat.members } else { seat.members.min(room) } {
            self.seal(group, now);
        } else if !must_fill {
            self.timers.set(seal_at, Timer::Seal(group));
        }
    }

    /// One stall must not take two members.
    fn fits_in(&self, id: JobId, group: GroupId, trial: Option<SizeId>) -> bool {
        let places = self.places_of(group);
        self.groups.get(group).is_some_and(|group| group.trial() == trial)
            && !self.flights_of(id).any(|(own, _)| places.iter().any(|it| it.link == own.link))
    }

    /// Closes the group to new members, and sends the best that fits the time that they have left.
    fn seal(&mut self, id: GroupId, now: Time) {
        let Some(group) = self.groups.seal(id, |member| self.tasks.contains(member)) else {
            return;
        };
        let (code, members) = (group.code(), group.members());
        let expiries = members.iter().filter_map(|&it| Some(self.tasks.get(it)?.schedule.expires));
        let left = expiries.min().expect("some member waits") - now;
        let trial =
            group.trial().filter(|size| code.sizes()[size.index()].members == members.len());
        let role = match trial {
            _ if self.config.policy.fills_groups() => {
                code.best_size(members.len()).map(Role::Parity)
            }
            Some(size) => Some(Role::Parity(size)),
            None => self.versions.get_or_add(code).best_role(members.len(), left),
        };
        match role {
            Some(Role::Parity(size)) => self.send_parity(id, size, now),
            copy_or_nothing => {
                for member in self.dissolve(id) {
                    copy_or_nothing.into_iter().for_each(|_| self.copy(member, now));
                }
            }
        }
    }

    /// A group for which no parity query runs was never one. Returns its members.
    fn dissolve(&mut self, id: GroupId) -> Vec<JobId> {
        let members = self.groups.dissolve(id);
        for &member in &members {
            self.tasks.get_mut(member).into_iter().for_each(|task| task.group = None);
        }
        members
    }

    fn send_parity(&mut self, id: GroupId, size: SizeId, now: Time) {
        let group = self.groups.get_mut(id).expect("it has live tasks");
        let members = group.members().iter().filter_map(|&member| self.tasks.get(member));
        let most_patient = members.max_by_key(|task| task.schedule.expires).expect("one waits");
        let (code, role, expires) =
            (group.code().clone(), Role::Parity(size), most_patient.schedule.expires);
        let plan = Plan { heartbeat: most_patient.plan.heartbeat, ..Plan::NONE };
        let latency = &self.versions.get_or_add(&code).latency;
        let schedule = Schedule::new(latency.timing(role, expires - now), now, expires);
        self.budget.spend(latency.cost(size));
        self.stats.count_group(group.members().len());

        let task =
            Task { group: Some(id), ..Task::new(code, role, group.encode(size), schedule, plan) };
        let task = self.add_task(task);
        self.groups.get_mut(id).expect("it has live tasks").set_parity_task(task);
        match self.route_again(task, now) {
            Some(route) => self.send(task, route, now),
            None => self.give_up_if_hopeless(task, Refusal::Overloaded, now),
        }
    }
}

/// What comes back from servers, and the way back to the client.
impl<C: Code, T> Frontend<C, T> {
    fn hear(&mut self, link: LinkId, message: ToFrontend<C::Output>, now: Time) {
        if !self.servers.heard(link, message.load, now) {
            return;
        }
        match message.update {
            Update::Serving { lanes, bundles, .. } => {
                if self.servers.serving(link, lanes, bundles) {
                    self.upkeep(now);
                }
            }
            Update::Done { job, bundle, output, queued, ran } => {
                if let Some(fault) = self.fault_in(link, job, bundle, &output) {
                    return self.cut_off(link, fault, now);
                }
                self.time_job(link, job, queued, ran, now);
                self.vet(link, job, &output, now);
                self.take_output(job, output, now);
            }
            Update::Dropped { job, why } => self.job_dropped(link, job, why, now),
            Update::Heartbeat | Update::Collected { .. } => {}
        }
    }

    /// Every output is checked here, whatever routing believed about its server.
    fn fault_in(
        &self,
        link: LinkId,
        job: JobId,
        bundle: Digest,
        output: &C::Output,
    ) -> Option<Disconnect> {
        let code = self.tasks.get(job).map(|task| &task.code);
        let code = code.or_else(|| Some(&self.versions.get(bundle)?.code));
        let is_plausible = |role| code.is_none_or(|code| code.is_plausible(role, output));
        match self.servers.flight(link, job) {
            Some((_, flight)) if flight.bundle != bundle => Some(Disconnect::WrongBundle),
            Some((_, flight)) if is_plausible(flight.role) => None,
            _ => Some(Disconnect::Garbage),
        }
    }

    fn time_job(&mut self, link: LinkId, job: JobId, queued: Duration, ran: Duration, now: Time) {
        let Some(flight) = self.servers.land(link, job, now) else { return };
        let Some(version) = self.versions.get_mut(flight.bundle) else {
            return self.servers.finished_job(link, false);
        };
        let sample = Sample { total: now - flight.sent_at, queued, ran };
        let usual = version.latency.measured(flight.role);
        let is_prompt = usual.is_none_or(|it| sample.service() <= it.overdue + it.grace / 2);
        self.servers.finished_job(link, is_prompt);
        if flight.stalled || flight.sent_at < self.woke_at {
            return;
        }
        if self.servers.is_typical(link, flight.bundle) {
            version.latency.record(flight.role, sample);
        } else if !flight.to_suspect {
            version.latency.record_mishap(flight.role, sample);
        }
    }

    fn take_output(&mut self, id: JobId, output: C::Output, now: Time) {
        let group_id = self.tasks.get(id).and_then(|task| task.group);
        if let Some(group) = group_id.and_then(|group| self.groups.get_mut(group)) {
            group.take_output(id, output.clone());
        }
        self.finish(id, Ok(Answer { output, reconstruction: None }), now);
        if let Some(group) = group_id {
            self.rebuild_overdue(group, now);
        }
    }

    /// Ends the task's hold.
    fn release(&mut self, id: JobId, now: Time) {
        if let Some(group) = self.tasks.get(id).and_then(|task| task.group) {
            self.rebuild_overdue(group, now);
        }
    }

    /// Answers each member whose hold has ended, if the group can rebuild it.
    fn rebuild_overdue(&mut self, id: GroupId, now: Time) {
        for slot in 0..self.groups.get(id).map_or(0, |group| group.members().len()) {
            if let Some((member, answer)) = self.rebuild(id, slot, now) {
                self.finish(member, Ok(answer), now);
            }
        }
    }

    fn rebuild(&self, id: GroupId, slot: usize, now: Time) -> Option<(JobId, Answer<C>)> {
        let group = self.groups.get(id)?;
        let member = group.members()[slot];
        let waiting = self.tasks.get(member)?.waiting.as_ref()?;
        if now < waiting.hold_until
            || self.quarantine.blame(member, &self.servers).is_some()
            || self
                .versions
                .get(group.code().digest())?
                .tenants
                .agreement_of(group.tenant())
                .is_too_low()
        {
            return None;
        }
        let answer = group.rebuild(slot)?;
        let confidence = answer.reconstruction.as_ref()?.confidence;
        (confidence >= waiting.min_confidence).then_some((member, answer))
    }

    /// Ends the work for a client that has gone, unless its group needs the output for another.
    fn abandon(&mut self, id: JobId, now: Time) {
        if self.is_still_needed(id) {
            return;
        }
        let group: SmallVec<[JobId; 8]> =
            self.group_of(id).into_iter().flat_map(Group::tasks).collect();
        for task in group.into_iter().chain([id]) {
            self.finish(task, Err(Refusal::Deadline), now);
        }
    }

    /// Ends a task, and responds to its client.
    fn finish(&mut self, id: JobId, outcome: Result<Answer<C>, Refusal>, now: Time) {
        let unwanted: SmallVec<[LinkId; 2]> = self.flights_of(id).map(|(at, _)| at.link).collect();
        let Some(task) = self.tasks.remove(id) else { return };
        let outcome = outcome.map_err(|why| self.quarantine.explain(id, why, &self.servers));
        self.quarantine.task_ended(id);
        match (task.role, &outcome) {
            (Role::Model, &Err(why)) if task.was_crowded_out(why) => self.budget.crowded_out(),
            (Role::Model, _) => {}
            (Role::Parity(_), outcome) => self.budget.parity_ended(outcome.as_ref().err().copied()),
        }
        for link in unwanted {
            self.actions.push_back(Action::Send { link, message: ToServer::Cancel(id) });
        }
        self.actions.extend(task.waiting.map(|waiting| waiting.respond(outcome, now)));
        if let Some(group) = task.group.and_then(|group| self.groups.leave(group)) {
            self.stats.count_losses(group.lost());
            let version = self.versions.get_or_add(&task.code);
            let crossed = version.sample(group, now);
            self.actions.extend(crossed.map(Action::CrossedFloor));
        }
    }
}

/// Jobs that will not be done in time, or at all.
impl<C: Code, T> Frontend<C, T> {
    fn job_dropped(&mut self, link: LinkId, id: JobId, why: DropReason, now: Time) {
        let ending = match why {
            DropReason::Failed => Ending::Failed { is_sure: true },
            DropReason::FailedOnce => Ending::Failed { is_sure: false },
            DropReason::Lost => Ending::Lost,
            _ => Ending::Other,
        };
        let Some(flight) = self.servers.land(link, id, now) else {
            return self.cut_off(link, Disconnect::Garbage, now);
        };
        let held = self.job_gave_nothing(link, id, ending, now);
        match why {
            // It was replaced when it was written off, or was only a probe.
            _ if flight.written_off && self.counted_on(id) > 0 => {}
            DropReason::Busy => self.job_turned_away(id, Refusal::Overloaded, now),
            DropReason::NotServing => self.job_turned_away(id, Refusal::Unavailable, now),
            // Only another server can say whether the input is to blame, so every policy asks one.
            DropReason::FailedOnce if !self.config.policy.resends() && !flight.role.is_parity() => {
                self.job_turned_away(id, Refusal::Unavailable, now)
            }
            _ => self.job_in_trouble(id, now),
        }
        self.resume(held, Refusal::Unavailable, now);
    }

    /// The server would not take the job. Sending it on is no extra work, as it never started.
    fn job_turned_away(&mut self, id: JobId, refusal: Refusal, now: Time) {
        if !self.config.policy.is_blind()
            && self.is_still_needed(id)
            && let Some(route) = self.route_again(id, now)
        {
            self.stats.reroutes += 1;
            return self.send(id, route, now);
        }
        self.give_up_if_hopeless(id, refusal, now);
    }

    /// The job's server stalled, died or talked nonsense.
    fn job_in_trouble(&mut self, id: JobId, now: Time) {
        self.tasks.get_mut(id).into_iter().for_each(|task| task.had_trouble = true);
        if self.config.policy.resends() && self.counted_on(id) == 0 && self.is_still_needed(id) {
            self.rescue_with_parity(id, now);
            if let Some(route) = self.route_again(id, now)
                && self.budget.spend_resend()
            {
                self.stats.resends += 1;
                self.send(id, route, now);
            }
        }
        self.give_up_if_hopeless(id, Refusal::Unavailable, now);
    }

    /// Gives a query a group of its own at once, if it has none and that is surer than a copy.
    fn rescue_with_parity(&mut self, id: JobId, now: Time) {
        if self.config.policy.chooses_sizes()
            && let Some(task) = self.tasks.get_mut(id).filter(|task| task.group.is_none())
            && let Some(tenant) = task.tenant
            && let Some(version) = self.versions.get(task.code.digest())
            && let Some(Role::Parity(size)) = version.best_role(1, task.schedule.expires - now)
            && self.quarantine.may_join_group(id)
            && self.budget.spend_resend()
        {
            let group = self.groups.alone(&task.code, tenant, id, task.input.clone());
            task.group = Some(group);
            self.send_parity(group, size, now);
        }
    }

    /// Turns to the group for a task in trouble, or refuses it if nothing is left that could answer.
    fn give_up_if_hopeless(&mut self, id: JobId, refusal: Refusal, now: Time) {
        let in_flight = self.flights_of(id).next().is_some() || self.quarantine.is_holding(id);
        let is_blamed = self.quarantine.blame(id, &self.servers).is_some();
        let Some(task) = self.tasks.get_mut(id) else { return };
        let group = task.group.and_then(|group| self.groups.get_mut(group));
        if let Some(waiting) = &mut task.waiting {
            waiting.hold_until = waiting.hold_until.min(task.schedule.overdue_at);
            self.timers.set(waiting.hold_until, Timer::Release(id));
        }
        match (&task.waiting, group) {
            (Some(_), Some(group)) if group.may_rebuild() && !is_blamed => return,
            _ if in_flight => return,
            (None, Some(_)) if task.role.is_parity() && !task.had_trouble => {
                let group = task.group.take().expect("it has one");
                self.dissolve(group);
                return self.finish(id, Err(refusal), now);
            }
            (None, Some(group)) if task.role.is_parity() => group.lose_parity(),
            _ => {}
        }
        // A client that is told at once may retry at a frontend that has not been warned yet.
        match self.quarantine.warned_by(id).filter(|&at| at > now && self.servers.are_shared()) {
            Some(at) => {
                self.timers.set(at.min(task.schedule.expires), Timer::Refuse(id));
                self.share_suspects(now);
            }
            None => self.finish(id, Err(refusal), now),
        }
    }

    /// Whether a client waits for the task's output, or for an answer that may be rebuilt from it.
    fn is_still_needed(&self, id: JobId) -> bool {
        let some_wait = |it: &Group<C>| it.members().iter().any(|&it| self.tasks.is_awaited(it));
        self.tasks.is_awaited(id) || self.group_of(id).is_some_and(some_wait)
    }

    /// Closes a link that is stuck or talks nonsense.
    fn cut_off(&mut self, link: LinkId, why: Disconnect, now: Time) {
        self.actions.push_back(Action::Disconnect(link, why));
        self.link_down(
            link,
            if why == Disconnect::Stuck { Ending::Overdue } else { Ending::Other },
            now,
        );
    }

    fn link_down(&mut self, link: LinkId, ending: Ending, now: Time) {
        let jobs = self.servers.jobs_on(link);
        // A process that is on its way out falls silent first.
        let has_died =
            ending == Ending::Vanished && !jobs.is_empty() && !self.servers.was_cut_off(link, now);
        let counts = self.servers.was_alive(link, now) || has_died;
        let ending = if counts { ending } else { Ending::Other };
        self.crosscheck.link_down(link);
        // All at once, so that each is known to be a suspect before the first is sent again.
        let end = |job| self.job_gave_nothing(link, job, ending, now);
        let held: Vec<JobId> = jobs.into_iter().flat_map(end).collect();
        if ending == Ending::Vanished {
            self.quarantine.server_died(now);
        }
        let lost = self.servers.link_down(link, now);
        for flight in lost {
            self.job_in_trouble(flight.job, now);
        }
        self.resume(held, Refusal::Unavailable, now);
    }
}

/// Inputs that harm servers, and servers whose outputs are wrong.
impl<C: Code, T> Frontend<C, T> {
    /// Where a query goes in place of `route`, if its input is already known to a server.
    fn confine(&mut self, id: JobId, route: Route, now: Time) -> Option<Route> {
        let (task, reached) =
            (self.tasks.get(id)?, self.quarantine.reached(id, &self.servers, now));
        // The first for as long as it has room, which leaves the second for their redundancy.
        for link in reached {
            let tried = &self.servers.all_but(&[link]);
            let needs = Needs { tried, ..self.needs(task.code.digest(), &task.schedule) };
            let known = self.servers.route(&needs, &mut self.rng, now);
            // If it were turned away it could go nowhere else, so it is ready for a long wait.
            let wait = self.longest_wait(&task.schedule, now);
            if let Some(known) = known.filter(|it| it.wait <= wait) {
                return Some(Route { wait, ..known });
            }
        }
        self.quarantine.lets_through(id).then_some(route)
    }

    fn share_suspects(&mut self, now: Time) {
        self.actions.extend(self.quarantine.review(&self.servers, now).map(Action::Share));
    }

    /// Learns from an output, before its task ends.
    fn vet(&mut self, link: LinkId, job: JobId, output: &C::Output, now: Time) {
        let has_copy = self.flights_of(job).next().is_some();
        let step = match self.tasks.get(job) {
            Some(Task { code, role, input, .. }) => {
                let case = || Case::new(code, *role, input, link, output);
                self.crosscheck.first_output(job, has_copy, case)
            }
            None => self.crosscheck.later_output(job, link, output),
        };
        match step {
            Some(Step::Ask(case, server)) => self.check(case, server, now),
            Some(Step::Convict(link, code)) => self.convict(link, code),
            None => self.probe_a_slow_server(link, job, output, now),
        }

        // Now we know that those failures were not the input's fault.
        for failed in self.quarantine.take_failures(job) {
            if self.config.policy.resends() {
                self.servers.failed_job(failed, now);
            }
        }
        let Some(server) = self.servers.info(link) else { return };
        let held = self.quarantine.landed(job, (link, server), Ending::Answered, now);
        self.resume(held.into_iter().filter(|&task| task != job), Refusal::Deadline, now);
    }

    /// Returns the tasks to [`resume`](Self::resume), once the job's own has been seen to.
    fn job_gave_nothing(&mut self, link: LinkId, job: JobId, ending: Ending, now: Time) -> Held {
        self.crosscheck.job_dropped(job);
        let Some(server) = self.servers.info(link) else { return Held::new() };
        self.quarantine.landed(job, (link, server), ending, now)
    }

    /// Tries again for tasks that the quarantine held back.
    fn resume(&mut self, held: impl IntoIterator<Item = JobId>, or_else: Refusal, now: Time) {
        for id in held {
            if self.counted_on(id) == 0 && self.is_still_needed(id) {
                match self.route_again(id, now) {
                    Some(route) => self.send(id, route, now),
                    None => self.give_up_if_hopeless(id, or_else, now),
                }
            }
        }
    }

    /// With an input that has just been answered, and so is known to be harmless.
    fn probe_a_slow_server(&mut self, link: LinkId, job: JobId, output: &C::Output, now: Time) {
        if let Some(Task { code, role: Role::Model, input, .. }) = self.tasks.get(job)
            && let Some(Route { place, .. }) = self.servers.due_a_probe(code.digest(), now)
            && place.link != link
            && self.budget.spend_probe()
        {
            self.servers.probed(place.link, now);
            self.check(Case::new(code, Role::Model, input, link, output), Some(place.link), now);
        }
    }

    /// Runs an input once more, on `server` or on one that has not had it.
    fn check(&mut self, case: Case<C>, server: Option<LinkId>, now: Time) {
        let (bundle, witnesses) = (case.code.digest(), case.witnesses());
        let link = server.filter(|&link| self.servers.is_in_service(link)).or_else(|| {
            self.servers.any_healthy(bundle, &witnesses, &mut self.rng).filter(|_| server.is_none())
        });
        let Some(link) = link else { return self.crosscheck.give_up(&case) };
        let job = case.job(self.tasks.fresh_id(), now);
        self.crosscheck.wait_for(job.id, case);
        self.servers.launch(link, Flight::of(&job, job.start_by, None), Duration::ZERO);
        self.actions.push_back(Action::Send { link, message: ToServer::Run(job) });
    }

    fn convict(&mut self, link: LinkId, code: Arc<C>) {
        let Some(server) = self.servers.info(link).cloned() else { return };
        let ejected = self.servers.eject(link);
        if ejected {
            self.actions.push_back(Action::Send { link, message: ToServer::Reload });
        }
        self.actions.push_back(Action::Convicted { server, code, ejected });
    }
}

/// The passing of time.
impl<C: Code, T> Frontend<C, T> {
    /// With a long deadline the first timer is far off, and only an alarm shows a short pause.
    fn look_for_a_pause(&mut self, now: Time) {
        let is_after_a_gap = now - std::mem::replace(&mut self.last_event, now) > PAUSE;
        let timer = self.timers.first().map(|(due, _)| due);
        let due = if is_after_a_gap { self.next_tick() } else { timer };
        if due.is_some_and(|due| now > due + PAUSE) {
            self.woke_at = now;
        }
    }

    fn tick(&mut self, now: Time) {
        // All at once, so that no job is moved to a server that is about to be written off too.
        for job in self.servers.check_alarms(now) {
            self.job_in_trouble(job, now);
        }
        while let Some((_, timer)) = self.timers.first().filter(|&(at, _)| at <= now) {
            self.timers.remove_first();
            match timer {
                Timer::Seal(group) => self.seal(group, now),
                Timer::Cover(id) => self.cover(id, now),
                Timer::Release(id) => self.release(id, now),
                Timer::Refuse(id) if self.flights_of(id).next().is_some() => {}
                Timer::Refuse(id) => self.finish(id, Err(Refusal::Unavailable), now),
                Timer::Expire(id) => {
                    self.release(id, now);
                    self.finish(id, Err(Refusal::Deadline), now);
                }
            }
        }
        if self.servers.upkeep_is_due(now)
            || self.quarantine.next_review().is_some_and(|at| at <= now)
        {
            self.upkeep(now);
        }
    }

    fn upkeep(&mut self, now: Time) {
        for chore in self.servers.upkeep(now) {
            match chore {
                Chore::Open(link, address) => {
                    self.actions.push_back(Action::Connect { link, address })
                }
                Chore::Close(link, why) => self.cut_off(link, why, now),
            }
        }
        let unwanted = self.servers.drop_unwanted().into_iter();
        self.actions.extend(unwanted.map(|link| Action::Disconnect(link, Disconnect::Unneeded)));
        self.share_suspects(now);
        self.versions.forget_unused();
        // Where models are placed apart, the busiest of them sets the budget.
        let usage = self.versions.iter().map(|it| self.servers.usage(it.code.digest(), now));
        self.budget.review(usage.max_by(|a, b| a.busy.total_cmp(&b.busy)).unwrap_or_default());
    }

    /// Most queries are answered long before their timers, which should not wake the driver.
    fn skip_stale_timers(&mut self) {
        while let Some((_, timer)) = self.timers.first() {
            let live = match timer {
                Timer::Seal(group) => self.groups.get(group).is_some_and(Group::is_open),
                Timer::Cover(id) | Timer::Release(id) | Timer::Refuse(id) | Timer::Expire(id) => {
                    self.tasks.contains(id)
                }
            };
            if live {
                return;
            }
            self.timers.remove_first();
        }
    }
}
