//! A query's life.
//!
//! 1. It is admitted here, becomes a [`task`], and gets its [plan](super::plan) and its [priority](priorities).
//! 2. Each of its jobs is [placed](placing) and [sent](sending) by one rule: the most faithful job that can still be in
//!    time, on the server where that can start soonest. It waits in the [backlog] until some
//!    server's queue is short and the [network](pacing) has room. Many [copies] of one input wait for the first.
//! 3. If it is still unanswered at the time planned, it gets a second job, or a seat in a
//!    [group](covering), whose parity query is a task too.
//! 4. Each job ends with an output, in a server's [update](updates), or with a [failure](failures), which may be
//!    [blamed](blame) on its input. After a failure the task is [retried](retrying).
//! 5. It [ends](ending) with its exact output, with a [reconstruction](rebuilding) once that is overdue, or else
//!    with a refusal.
//!
//! [`Tasks`] holds all the state, and each of those modules adds the methods for one step.

mod backlog;
mod blame;
mod confirming;
mod copies;
mod covering;
mod ending;
mod failures;
mod pacing;
mod placing;
mod priorities;
mod queues;
mod rebuilding;
mod retrying;
mod sending;
mod task;
mod timers;
mod updates;

use std::cell::OnceCell;
use std::time::Duration;

use queues::{Backlog, Copies};
use rustc_hash::FxHashMap;
use task::{Client, Reason, Task};
use timers::{Timer, Timers};

use super::api::{Action, Query, Refusal};
use super::checks::Checks;
use super::config::Config;
use super::context::Context;
use super::groups::{Group, Groups};
use super::overload::Overload;
use super::pauses::Pauses;
use super::plan::{Rules, Schedule, Use};
use super::quarantine::{Limit, MOST_JOBS, Quarantine};
use super::servers::{Disconnect, Flight, LinkAction, Place, TaskId};
use super::status::{JobStatus, Stats, Status};
use super::versions::PlanInputs;
use crate::protocol::{JobId, LinkId, ToServer};
use crate::{Code, Role, Time};

/// The rows of one request come closer together than this.
const BETWEEN_ROWS: Duration = Duration::from_millis(1);
/// No loop over tasks takes more steps in one event. The rest is due at once, in the next tick. So the
/// driver can see to its clients in between, though hundreds of jobs must move.
const MOST_STEPS: usize = 16;

pub struct Tasks<C: Code, T> {
    pub config: Config,
    pub cx: Context<C, T>,
    pub checks: Checks<C>,
    pub quarantine: Quarantine,
    pub stats: Stats,
    /// By when our right to use the servers may be [renewed](super::Event::AwaitingRenewal).
    pub renewal_due: Time,
    rules: Rules,
    last_id: u64,
    table: FxHashMap<TaskId, Task<C, T>>,
    /// Tasks that have ended before their jobs, which may yet be reported as crashed.
    ended: FxHashMap<TaskId, Task<C, T>>,
    groups: Groups<C>,
    backlog: Backlog,
    copies: Copies,
    /// The request whose rows are coming, and when the last is taken to have come.
    arriving: Option<(u64, Time)>,
    timers: Timers,
    pub(super) pauses: Pauses,
    overload: Overload,
}

impl<C: Code, T> Tasks<C, T> {
    pub fn new(config: Config) -> Self {
        let rules = config.policy.rules();
        Self {
            cx: Context::new(&config),
            checks: Checks::new(config.seed),
            quarantine: Quarantine::default(),
            stats: Stats::default(),
            renewal_due: Time::ZERO,
            rules,
            last_id: TaskId::NONE.0,
            table: FxHashMap::default(),
            ended: FxHashMap::default(),
            groups: Groups::new(rules.parity == Use::Always),
            backlog: Backlog::default(),
            copies: Copies::default(),
            arriving: None,
            timers: Timers::default(),
            pauses: Pauses::default(),
            overload: Overload::default(),
            config,
        }
    }

    pub fn admit(&mut self, query: Query<C, T>, now: Time) {
        // What an idle frontend has slept through must not pass for lateness.
        if self.table.is_empty() && now >= self.cx.servers.next_upkeep() {
            self.upkeep(now);
        }
        let Query { client, code, input, tenant, deadline, min_confidence, claim, .. } = query;
        let (expires, fingerprint) = (self.config.expiry(deadline, now), OnceCell::new());
        let hash = || *fingerprint.get_or_init(|| code.fingerprint(&input));
        let limit = self.quarantine.limit(hash, now);
        self.copies.forget_old_answers(now);
        let servers_left = match self.quarantine.is_empty() {
            true => MOST_JOBS,
            false => self.quarantine.jobs_allowed(hash(), self.copies.was_answered(tenant, hash())),
        };
        self.cx.servers.note_demand(code.digest(), now);
        // Until its first review, a version would take full servers for idle ones, and double their load.
        if self.cx.versions.get(code.digest()).is_none() {
            let usage = self.cx.servers.usage(code.digest(), now);
            self.cx.versions.get_or_add(&code).budget.review(usage, 0);
        }
        let version = self.cx.versions.get_or_add(&code);
        let timing = version.latency.timing(Role::Model, expires - now);
        let schedule = Schedule::new(timing, now, expires);
        let rules = version.rules(self.config.policy);
        let exact_only = query.exact_only
            || min_confidence > 0.0 && code.can_be_steered()
            || rules.parity == Use::Never
            || !version.allows_parity(tenant, now)
            || limit > Limit::None
            || self.cx.cpu_only.is_in_doubt(hash);
        let plan = version.admit(&PlanInputs {
            rules,
            tenant,
            exact_only,
            most_rebuilt: query.most_rebuilt,
            schedule: &schedule,
            stall_risk: self.cx.servers.stall_risk(),
            false_alarms: self.cx.servers.false_alarms(),
            lateness: self.pauses.lateness,
            is_network_full: self.cx.congestion.was_full_since(now - (expires - now)),
            trial: self
                .groups
                .filling(code.digest(), tenant)
                .and_then(|it| self.groups.get(it)?.trial()),
        });
        if let Some(batch) = query.batch.filter(|_| !self.rules.is_blind) {
            self.arriving = Some((batch, now + BETWEEN_ROWS.min(schedule.slack / 8)));
        }
        let kept_back = query.batch.and_then(|it| self.cx.servers.kept_from(it, code.digest()));
        if !query.priority.yields() {
            self.overload.admit(&schedule);
        }
        let id = self.add(Task {
            kept_back: kept_back.into_iter().collect(),
            tenant,
            priority: query.priority,
            request: query.batch,
            fingerprint,
            may_rebuild: !exact_only,
            servers_left,
            client: Some(Client::new(client, deadline, claim.map(|it| it.tag), min_confidence)),
            ..Task::new(code, Role::Model, input, schedule, plan)
        });

        self.defer_if_slow(id, now);

        match self.next_job(id, Reason::First, now) {
            Ok(()) => self.plan_cover(id, now),
            Err(_) if self.may_await_servers(id, now) => self.await_servers(id, now),
            Err(refusal) => self.refuse(id, refusal, now),
        }
    }

    fn add(&mut self, task: Task<C, T>) -> TaskId {
        self.last_id += 1;
        let id = TaskId(self.last_id);
        self.timers.set(task.schedule.expires, Timer::Expire(id));
        self.table.insert(id, Task { paused_before: self.pauses.total, ..task });
        id
    }

    /// The task's jobs that no server has ended yet.
    fn flights_of(&self, id: TaskId) -> impl Iterator<Item = (Place, &Flight)> {
        self.table.get(&id).into_iter().flat_map(|task| task.flights(&self.cx.servers))
    }

    /// Also finds a task that has ended before its jobs.
    fn any_task(&self, id: TaskId) -> Option<&Task<C, T>> {
        self.table.get(&id).or_else(|| self.ended.get(&id))
    }

    fn any_task_mut(&mut self, id: TaskId) -> Option<&mut Task<C, T>> {
        self.table.get_mut(&id).or_else(|| self.ended.get_mut(&id))
    }

    fn flights_of_any(&self, id: TaskId) -> impl Iterator<Item = (Place, &Flight)> {
        self.any_task(id).into_iter().flat_map(|task| task.flights(&self.cx.servers))
    }

    /// How many of the task's jobs show no sign of trouble.
    fn healthy_jobs(&self, id: TaskId) -> usize {
        self.flights_of(id).filter(|(_, flight)| !flight.written_off).count()
    }

    fn group_of(&self, id: TaskId) -> Option<&Group<C>> {
        self.groups.get(self.table.get(&id)?.group()?)
    }

    /// Whether a client waits for the task's output, or for an answer that may be rebuilt from it.
    fn is_needed(&self, id: TaskId) -> bool {
        let is_awaited = |id: &TaskId| self.table.get(id).is_some_and(|it| it.client.is_some());
        is_awaited(&id) || self.group_of(id).is_some_and(|it| it.members().iter().any(is_awaited))
    }
}

/// The passing of time.
impl<C: Code, T> Tasks<C, T> {
    pub fn next_tick(&self) -> Option<Time> {
        let timer = self.timers.first().map(|(at, _)| at);
        // An idle frontend whose links are all up never wakes.
        let is_settled = self.cx.servers.are_settled()
            && self.quarantine.is_settled()
            && self.cx.cpu_only.is_settled()
            && self.checks.rechecks.is_settled()
            && self.ended.is_empty()
            && self.copies.is_empty()
            && self.backlog.is_empty();
        let upkeep = (!is_settled).then(|| self.cx.servers.next_upkeep());
        [timer, self.cx.servers.next_alarm(), self.backlog.wake_at, upkeep]
            .into_iter()
            .flatten()
            .min()
    }

    /// With a long deadline the first timer is far off, and only an alarm shows a short pause.
    pub fn look_for_a_pause(&mut self, now: Time) {
        let timer = self.timers.first().map(|(due, _)| due);
        let due = if self.pauses.may_have_ended(now) { self.next_tick() } else { timer };
        self.pauses.note_event(due, now);
    }

    pub fn tick(&mut self, now: Time) {
        if let Some(due) = self.next_tick().filter(|&due| due <= now) {
            self.pauses.note_tick(now - due);
        }
        // All at once, so that no job is moved to a server that is about to be written off too.
        for (step, (id, is_silent)) in self.cx.servers.check_alarms(now).into_iter().enumerate() {
            self.trouble_at_step(step, id, is_silent, now);
        }
        for _ in 0..MOST_STEPS {
            self.skip_stale_timers();
            let Some((_, timer)) = self.timers.first().filter(|&(at, _)| at <= now) else { break };
            self.timers.remove_first();
            match timer {
                Timer::Seal(group) => self.seal(group, now),
                Timer::Cover(id) => self.cover(id, now),
                Timer::Spare(id) => self.send_spare(id, now),
                Timer::Rebuild(id) => self.rebuild_if_due(id, now),
                Timer::RestorePriority(id, priority) => self.restore_priority(id, priority, now),
                Timer::Retry(id) => self.retry(id, now),
                Timer::Trouble(id, is_stalled) => self.job_in_trouble(id, is_stalled, now),
                Timer::Discard(group) => self.groups.discard_if_deserted(group),
                Timer::Expire(id) => {
                    self.rebuild_if_due(id, now);
                    self.refuse(id, Refusal::Deadline, now);
                }
            }
        }
        if now >= self.cx.servers.next_upkeep() {
            self.upkeep(now);
        }
    }

    /// For one of many jobs that are in trouble. Beyond [`MOST_STEPS`] it waits for the next tick.
    fn trouble_at_step(&mut self, step: usize, id: TaskId, is_stalled: bool, now: Time) {
        match step {
            ..MOST_STEPS => self.job_in_trouble(id, is_stalled, now),
            _ => self.timers.set(now, Timer::Trouble(id, is_stalled)),
        }
    }

    pub fn upkeep(&mut self, now: Time) {
        let missed = self.cx.servers.upkeeps_missed(now);
        for action in self.cx.servers.upkeep(now) {
            match action {
                LinkAction::Open(link, address) => {
                    self.cx.actions.push_back(Action::Connect { link, address })
                }
                LinkAction::Close(link, why) => self.cut_off(link, why, now),
                LinkAction::Ping(link) => self.cx.send(link, ToServer::Ping),
            }
        }
        let unwanted = self.cx.servers.drop_unwanted().into_iter();
        self.cx.actions.extend(unwanted.map(|link| Action::Disconnect(link, Disconnect::Unneeded)));

        let in_flight = self.cx.servers.tasks_in_flight();
        self.ended.retain(|id, _| in_flight.contains(id));
        self.review_copies(&in_flight, now);
        self.cx.congestion.forget_old_trips(now);
        self.quarantine.review(now);
        self.cx.cpu_only.review(now);
        self.checks.spot.review(&self.cx);
        self.checks.rechecks.review(&mut self.cx, now);
        self.cx.versions.review(missed, |bundle| self.cx.servers.usage(bundle, now));
    }

    /// Most queries are answered long before their timers, which should not wake the driver.
    pub fn skip_stale_timers(&mut self) {
        while let Some((_, timer)) = self.timers.first() {
            let is_live = match timer {
                Timer::Seal(group) | Timer::Discard(group) => {
                    self.groups.get(group).is_some_and(Group::is_open)
                }
                Timer::Cover(id)
                | Timer::Spare(id)
                | Timer::Rebuild(id)
                | Timer::RestorePriority(id, _)
                | Timer::Retry(id)
                | Timer::Trouble(id, _)
                | Timer::Expire(id) => self.table.contains_key(&id),
            };
            if is_live {
                return;
            }
            self.timers.remove_first();
        }
    }
}

/// What an operator may know.
impl<C: Code, T> Tasks<C, T> {
    pub fn is_idle(&self) -> bool {
        self.table.is_empty() && self.cx.actions.is_empty()
    }

    pub fn job_status(&self, link: LinkId, job: JobId) -> Option<JobStatus<'_, T>> {
        let id = self.cx.servers.flight(link, job)?.1.task;
        let task = self.table.get(&id)?;
        Some(JobStatus {
            server: self.cx.servers.info(link)?,
            client: task.client.as_ref().map(Client::handle),
            group: task.group().map(|id| id.0),
            slot: self.group_of(id).and_then(|it| it.members().iter().position(|&it| it == id)),
        })
    }

    pub fn status(&self) -> Status<C> {
        let [fenced, suspended] = self.cx.servers.fences().counts();
        Status {
            stats: Stats {
                suspicions: self.cx.servers.suspicions(),
                jobs_by_zone: self.cx.servers.jobs_sent,
                checks: self.checks.counts(),
                fenced,
                suspended,
                quarantined: self.quarantine.count(self.pauses.last_event),
                flagged: self.cx.cpu_only.count(),
                ..self.stats.clone()
            },
            cover: self.cx.versions.iter().map(|it| it.budget.cover()).fold(1.0, f32::min),
            servers: self.cx.servers.health(),
            versions: self.cx.versions.iter().map(|it| it.status()).collect(),
        }
    }
}
