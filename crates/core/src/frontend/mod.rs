//! A frontend's decisions: events go in, and actions come out.
//!
//! Each part uses only those below it, and the types in [`api`] and [`status`].
//!
//! | | |
//! |---|---|
//! | [`tasks`] | A query's life, from its first job to its response. Start there. |
//! | [`checks`] | Whether servers' outputs and reconstructions are right. |
//! | [`context`] | What both of those need in order to send a job. |
//! | [`versions`] | What is kept for each version of a model, and each of its tenants. |
//! | [`groups`] | Queries that share a parity query, and how a lost one is rebuilt. |
//! | [`plan`] | How long jobs take, what redundancy may cost, and so what each query gets. |
//! | [`admission`] | Holds a tenant to its share of the servers. |
//! | [`quarantine`] | Inputs that crash the model, or that it fails on. |
//! | [`cpu_only`] | Inputs that may have crashed an outside backend. |
//! | [`servers`] | Which servers we talk to, how they are, and which one gets a job. |
//! | [`overload`] | Whether many queries are being refused for want of room. |
//! | [`congestion`] | Whether the network to the servers is full. |
//! | [`pauses`] | When this frontend was not running. |

mod admission;
mod api;
mod checks;
mod config;
mod congestion;
mod context;
mod cpu_only;
mod groups;
mod overload;
mod pauses;
mod plan;
mod quarantine;
mod servers;
mod status;
mod tasks;
mod versions;

use std::sync::Arc;
use std::time::Duration;

pub use admission::{Admitted, LoopLag, Shares};
pub use api::{
    Action, Answer, Cause, Event, Finding, Miss, Query, Reconstruction, Refusal, Suspect, Tenant,
};
use checks::Case;
pub use config::Config;
use cpu_only::StruckInput;
pub use plan::{Policy, UnknownPolicy};
use servers::Witness;
pub use servers::{
    Accused, Capacity, Culprit, Disconnect, FailedRecheck, FencedServer, Fences, Health, Ring,
    ServerInfo, Verdict,
};
pub use status::{Checks, JobStatus, LeastTimes, Stats, Status, VersionStatus};
use tasks::Tasks;

pub use crate::collector::Claim;
use crate::collector::{self, Collector};
pub use crate::point::ServerId;
use crate::protocol::{JobId, ToServer, Update};
pub use crate::protocol::{LinkId, Priority};
use crate::{Code, Digest, Fingerprint, Role, Time};

/// One frontend. Call [`handle`](Self::handle), drain [`poll_action`](Self::poll_action), and
/// sleep until the next event or [`next_tick`](Self::next_tick).
///
/// `T` is whatever the driver needs to answer a client.
pub struct Frontend<C: Code, T> {
    tasks: Tasks<C, T>,
    collector: Collector<Query<C, T>>,
    /// What the other frontends were last told.
    shared: Vec<Suspect>,
}

impl<C: Code, T> Frontend<C, T> {
    pub fn new(config: Config) -> Self {
        Self {
            collector: Collector::new(&config.name),
            tasks: Tasks::new(config),
            shared: Vec::new(),
        }
    }

    /// Applies one event. `now` must never go backwards.
    pub fn handle(&mut self, event: Event<C, T>, now: Time) {
        let Self { tasks, collector, .. } = self;
        tasks.look_for_a_pause(now);
        match event {
            Event::Query(query) => match query.claim.clone() {
                Some(claim) => {
                    let expires = tasks.config.expiry(query.deadline, now);
                    collector.begin(query, claim, expires, now);
                }
                None => tasks.admit(query, now),
            },
            Event::ClientsGone(is_gone) => tasks.abandon(is_gone, now),
            Event::Message { link, message } if collector.owns(link) => {
                self.collect(link, message.update, now)
            }
            Event::LinkDown(link) | Event::Unreachable(link) if collector.owns(link) => {
                collector.link_down(link)
            }
            Event::Message { link, message } => tasks.handle_message(link, message, now),
            Event::LinkDown(link) => tasks.link_down(link, now),
            Event::Unreachable(link) => tasks.unreachable(link, now),
            Event::AwaitingRenewal(until) => tasks.renewal_due = until,
            Event::Withdrawn(is_withdrawn) => tasks.withdraw(is_withdrawn, now),
            Event::Fleet(ring) => {
                collector.follow(ring.addresses(), ring.frontends());
                tasks.cx.servers.set_ring(ring);
                tasks.checks.rechecks.review(&mut tasks.cx, now);
                tasks.spoil_doubted_groups(now);
                tasks.upkeep(now);
            }
            Event::Suspects(suspects) => {
                tasks.checks.rechecks.heard = suspects.iter().filter_map(|it| it.culprit).collect();
                tasks.checks.rechecks.review(&mut tasks.cx, now);
                let crashed = suspects.iter().filter(|it| it.struck.is_none());
                tasks.quarantine.hear(crashed.filter_map(|it| it.crashed), now);
                let struck = |it: &Suspect| it.struck.or(it.crashed.map(StruckInput::from_blame));
                tasks.cx.cpu_only.hear(suspects.iter().filter_map(struck), now);
            }
            Event::Tick => {
                collector.tick(now);
                tasks.tick(now);
            }
        }
        self.tasks.spoil_doubted_groups(now);
        self.share_suspects();
        self.act_for_collector(now);
        self.tasks.dispatch_copies(now);
        self.tasks.dispatch_backlog(now);
        self.tasks.skip_stale_timers();
    }

    fn share_suspects(&mut self) {
        let Tasks { cx, checks, quarantine, .. } = &mut self.tasks;
        let crashed = |&it| Suspect { crashed: Some(it), ..Suspect::default() };
        let struck = |&it: &StruckInput| Suspect {
            struck: Some(it),
            crashed: Some(it.to_blame()),
            ..Suspect::default()
        };
        let culprit = |it| Suspect { culprit: Some(it), ..Suspect::default() };
        let mut suspects = Vec::from_iter(quarantine.to_share().iter().map(crashed));
        suspects.extend(cx.cpu_only.to_share().iter().map(struck));
        suspects.extend(checks.rechecks.to_share(&cx.servers).map(culprit));
        if suspects != self.shared {
            self.shared.clone_from(&suspects);
            cx.actions.push_back(Action::Share(suspects));
        }
    }

    /// Another frontend's output is checked as if we had asked for it ourselves.
    fn collect(&mut self, link: LinkId, update: Update<C::Output>, now: Time) {
        let (tag, found) = match update {
            Update::Collected { tag, found } => (tag, found),
            Update::Class(_) | Update::Tolerates(_) => {
                return self.collector.declares(link, &update);
            }
            _ => return self.collector.hear(link),
        };
        let Some((server, numerics)) = self.collector.server(link) else { return };
        let found = found.filter(|&(bundle, _)| {
            let (culprit, Tasks { cx, checks, .. }) = (Culprit { server, bundle }, &self.tasks);
            !cx.servers.is_excluded(culprit) && !checks.rechecks.sides.is_disputed(culprit)
        });
        let answers = |Query { code, .. }: &Query<C, T>| {
            found
                .as_ref()
                .is_some_and(|it| it.0 == code.digest() && code.is_plausible(Role::Model, &it.1))
        };
        if let Some((query, (_, output))) = self.collector.settle(link, tag, answers).zip(found) {
            let witness = Witness { link, server, numerics };
            let Tasks { cx, checks, .. } = &mut self.tasks;
            let Query { code, input, .. } = &query;
            let case =
                || Case::new(code.clone(), Role::Model, input.clone(), (witness, output.clone()));
            checks.spot.count(cx, (code, witness), case, now);
            self.tasks.stats.collected += u64::from(now <= query.deadline);
            let answer = Answer { output, reconstruction: None };
            self.tasks.cx.actions.push_back(Action::respond(
                query.client,
                query.deadline,
                Ok(answer),
                now,
            ));
        }
    }

    fn act_for_collector(&mut self, now: Time) {
        while let Some(action) = self.collector.poll_action() {
            let action = match action {
                collector::Action::Connect(link, address) => Action::Connect { link, address },
                collector::Action::Disconnect(link) => {
                    Action::Disconnect(link, Disconnect::Unneeded)
                }
                collector::Action::Ask(link, tag) => {
                    Action::Send { link, message: ToServer::Collect(tag) }
                }
                collector::Action::Expired(query) => {
                    let miss = Miss { refusal: Refusal::Deadline, cause: Cause::StalledServer };
                    Action::respond(query.client, query.deadline, Err(miss), now)
                }
                collector::Action::HandBack(query) => {
                    self.tasks.admit(query, now);
                    continue;
                }
            };
            self.tasks.cx.actions.push_back(action);
        }
    }

    /// The inputs that the model has newly failed on here, for the driver to [spread](crate::rumours).
    pub fn take_failures(&mut self) -> Vec<Fingerprint> {
        self.tasks.quarantine.take_failures()
    }

    /// Those that it has failed on at other frontends.
    pub fn hear_failures(&mut self, inputs: Vec<Fingerprint>) {
        self.tasks.quarantine.hear_failures(inputs);
    }

    pub fn poll_action(&mut self) -> Option<Action<C, T>> {
        self.tasks.cx.actions.pop_front()
    }

    /// When to deliver [`Event::Tick`]. The time may already have passed.
    pub fn next_tick(&self) -> Option<Time> {
        self.tasks.next_tick().into_iter().chain(self.collector.next_tick()).min()
    }

    /// Whether every query has had its response.
    pub fn is_idle(&self) -> bool {
        self.tasks.is_idle() && self.collector.is_idle()
    }

    /// Whether some connected server holds this bundle.
    pub fn can_serve(&self, bundle: Digest) -> bool {
        self.tasks.cx.servers.holding(bundle) > 0
    }

    /// A version that has had queries, for as long as it may have jobs.
    pub fn code(&self, bundle: Digest) -> Option<&Arc<C>> {
        Some(&self.tasks.cx.versions.get(bundle)?.code)
    }

    /// How long a query for this bundle usually takes, once that has been measured.
    pub fn service_time(&self, bundle: Digest) -> Option<Duration> {
        self.tasks.cx.versions.get(bundle)?.service_time()
    }

    /// The same for a query that is `allowed` so long, which decides how many lanes it gets.
    pub fn service_time_within(&self, bundle: Digest, allowed: Duration) -> Option<Duration> {
        self.tasks.cx.versions.get(bundle)?.service_time_within(allowed)
    }

    /// `None` until its queries have been timed.
    pub fn least_times(&self, bundle: Digest, allowed: Duration) -> Option<LeastTimes> {
        self.tasks.cx.versions.get(bundle)?.least_times(self.tasks.config.policy, allowed)
    }

    /// `None` if no healthy server holds this bundle.
    pub fn room(&self, bundle: Digest, now: Time) -> Option<Capacity> {
        // Any query that is being collected may be handed back and run. If those took no room, a
        // tenant with made-up receipts would always find the servers idle.
        let (room, held) = (self.tasks.cx.servers.room(bundle, now)?, self.collector.held() as f32);
        Some(Capacity { in_use: room.in_use + held / room.reached, ..room })
    }

    /// `None` once its output is no longer wanted.
    pub fn job_status(&self, link: LinkId, job: JobId) -> Option<JobStatus<'_, T>> {
        self.tasks.job_status(link, job)
    }

    pub fn status(&self) -> Status<C> {
        self.tasks.status()
    }
}
