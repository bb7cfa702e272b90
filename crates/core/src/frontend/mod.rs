//! A frontend's decisions: events go in, and actions come out.
//!
//! | | |
//! |---|---|
//! | [`tasks`] | A query's life, from its first job to its response. Start there. |
//! | [`servers`] | Which servers we talk to, how they are, and which one gets a job. |
//! | [`plan`] | How long jobs take, what redundancy may cost, and so what each query gets. |
//! | [`groups`] | Queries that share a parity query, and how a lost one is rebuilt. |
//! | [`versions`] | What is kept for each version of a model, and each of its tenants. |
//! | [`trust`] | Inputs that harm servers, and servers whose outputs are wrong. |

mod admission;
mod agreement;
mod api;
mod collection;
mod config;
mod groups;
mod plan;
mod servers;
mod status;
mod tasks;
mod tenants;
mod trust;
mod versions;

use std::time::Duration;

pub use admission::{Admitted, Shares};
pub use api::{Action, Answer, Cause, Event, Miss, Query, Reconstruction, Refusal};
use collection::Collection;
pub use collection::{Claim, ServerId};
pub use config::Config;
pub use plan::{Policy, UnknownPolicy};
pub use servers::{Disconnect, Health, Ring, Room, ServerInfo};
pub use status::{JobStatus, Stats, Status, VersionStatus};
use tasks::Tasks;
pub use tenants::Tenant;
pub use trust::{Checks, Suspect};

use crate::protocol::JobId;
pub use crate::protocol::LinkId;
use crate::{Code, Digest, Role, Time};

/// One frontend. Call [`handle`](Self::handle), drain [`poll_action`](Self::poll_action), and
/// sleep until the next event or [`next_tick`](Self::next_tick).
///
/// `T` is whatever the driver needs to answer a client.
pub struct Frontend<C: Code, T> {
    tasks: Tasks<C, T>,
    collection: Collection<C, T>,
}

impl<C: Code, T> Frontend<C, T> {
    pub fn new(config: Config) -> Self {
        Self { collection: Collection::new(&config.name), tasks: Tasks::new(config) }
    }

    /// Applies one event. `now` must never go backwards.
    pub fn handle(&mut self, event: Event<C, T>, now: Time) {
        let Self { tasks, collection } = self;
        tasks.look_for_a_pause(now);
        match event {
            Event::Query(query) => {
                let expires = tasks.config.expiry(query.deadline, now);
                collection.begin(query, expires, now, &mut tasks.actions);
            }
            Event::ClientsGone(is_gone) => tasks.abandon(is_gone, now),
            Event::Message { link, message } if collection.owns(link) => {
                collection.hear(link, message.update, now, &mut tasks.actions);
            }
            Event::LinkDown(link) if collection.owns(link) => collection.link_down(link),
            Event::Message { link, message } => tasks.hear(link, message, now),
            Event::LinkDown(link) => tasks.link_down(link, now),
            Event::Fleet(ring) => {
                collection.follow(&ring);
                tasks.servers.set_ring(ring);
                tasks.upkeep(now);
            }
            Event::Suspects(suspects) => tasks.strikes.hear(suspects, now),
            Event::Tick => {
                collection.tick(now, &mut tasks.actions);
                tasks.tick(now);
            }
        }
        while let Some(query) = collection.poll_to_run() {
            tasks.admit(query, now);
        }
        tasks.skip_stale_timers();
    }

    pub fn poll_action(&mut self) -> Option<Action<C, T>> {
        self.tasks.actions.pop_front()
    }

    /// When to deliver [`Event::Tick`]. The time may already have passed.
    pub fn next_tick(&self) -> Option<Time> {
        self.tasks.next_tick().into_iter().chain(self.collection.next_tick()).min()
    }

    /// Whether every query has had its response.
    pub fn is_idle(&self) -> bool {
        self.tasks.is_idle() && self.collection.is_idle()
    }

    /// Whether some connected server holds this bundle.
    pub fn can_serve(&self, bundle: Digest) -> bool {
        self.tasks.servers.holding(bundle) > 0
    }

    /// How long a query for this bundle usually takes, once that has been measured.
    pub fn service_time(&self, bundle: Digest) -> Option<Duration> {
        Some(self.tasks.versions.get(bundle)?.latency.measured(Role::Model)?.median)
    }

    /// `None` if no healthy server holds this bundle.
    pub fn room(&self, bundle: Digest, now: Time) -> Option<Room> {
        self.tasks.servers.room(bundle, now)
    }

    /// `None` once its output is no longer wanted.
    pub fn job_status(&self, link: LinkId, job: JobId) -> Option<JobStatus<'_, T>> {
        self.tasks.job_status(link, job)
    }

    pub fn status(&self) -> Status<C> {
        let mut status = self.tasks.status();
        status.stats.collected = self.collection.collected();
        status
    }
}
