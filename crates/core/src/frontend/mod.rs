//! A frontend's decisions. A query passes through these modules in order:
//!
//! 1. `admit` takes or refuses it, and `routing` picks a server from the `subset`.
//! 2. It becomes a `task` and, `budget` allowing, takes a seat in a `group`. The group sends its
//!    parity query when it is full, or at the last call that `timing` has worked out.
//! 3. `collect` checks what the servers send back, and answers it exactly.
//! 4. If its server stalls, `rescue` sends it to another while there is time.
//! 5. If it is overdue all the same, `rebuild` answers it from its group. At the deadline it is refused.

mod admit;
mod agreement;
mod api;
mod budget;
mod collect;
mod group;
mod link;
mod policy;
mod rebuild;
mod rescue;
mod ring;
mod routing;
mod status;
mod subset;
mod task;
mod tenants;
mod timers;
mod timing;
mod versions;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_pcg::Pcg32;
use rustc_hash::FxHashMap;

pub use api::{Action, Answer, Disconnect, Event, LinkId, Query, Reconstruction, Refusal};
use budget::Budget;
use group::{Group, GroupId};
pub use policy::{Policy, UnknownPolicy};
pub use ring::{Ring, ServerInfo};
pub use status::{Health, JobStatus, Stats, Status, VersionStatus};
use subset::Subset;
use task::Task;
pub use tenants::Tenant;
use timers::{Timer, Timers};
use versions::Versions;

use crate::protocol::JobId;
use crate::{Code, Digest, Time};

#[derive(Clone, Debug)]
pub struct Config {
    /// Decides this frontend's place on the ring.
    pub name: Arc<str>,
    pub policy: Policy,
    /// The budget for extra work: spare servers, as a share of those the traffic was sized for.
    pub spare: f64,
    /// How long before its deadline a response must leave, to reach the client in time. Each query
    /// gets no less than a 32nd of its time, and no more than a quarter.
    pub margin: Duration,
    /// A version's reconstructions are withheld while its live agreement is below this. The default
    /// is four fifths of what was measured in training.
    pub agreement_floor: Option<f32>,
    pub seed: u64,
}

impl Config {
    pub const DEFAULT_MARGIN: Duration = Duration::from_micros(2500);
}

/// One frontend. Call [`handle`](Self::handle), drain [`poll_action`](Self::poll_action), and
/// sleep until the next event or [`next_tick`](Self::next_tick).
///
/// `T` is whatever the driver needs to answer a client.
pub struct Frontend<C: Code, T> {
    config: Config,
    subset: Subset,
    versions: Versions<C>,
    tasks: FxHashMap<JobId, Task<C, T>>,
    groups: FxHashMap<GroupId, Group<C>>,
    timers: Timers,
    budget: Budget,
    stats: Stats,
    actions: VecDeque<Action<C, T>>,
    /// Tasks and groups draw their ids from this.
    last_id: u64,
    rng: Pcg32,
}

impl<C: Code, T> Frontend<C, T> {
    pub fn new(config: Config) -> Self {
        Self {
            budget: Budget::new(config.policy, config.spare),
            stats: Stats::default(),
            rng: Pcg32::seed_from_u64(config.seed),
            config,
            subset: Subset::default(),
            versions: Versions::new(),
            tasks: FxHashMap::default(),
            groups: FxHashMap::default(),
            timers: Timers::default(),
            actions: VecDeque::new(),
            last_id: 0,
        }
    }

    /// Applies one event. `now` must never go backwards.
    pub fn handle(&mut self, event: Event<C, T>, now: Time) {
        match event {
            Event::Query(query) => self.admit(query, now),
            Event::Message { link, message } => {
                if let Some(index) = self.subset.position(link) {
                    self.hear(index, message, now);
                }
            }
            Event::LinkDown(link) => {
                if let Some(index) = self.subset.position(link) {
                    self.link_down(index, now);
                }
            }
            Event::Fleet(ring) => {
                self.subset.ring = ring;
                self.upkeep(now);
            }
            Event::Tick => self.tick(now),
        }
        self.skip_stale_timers();
    }

    pub fn poll_action(&mut self) -> Option<Action<C, T>> {
        self.actions.pop_front()
    }

    /// When to deliver [`Event::Tick`]. The time may already have passed.
    pub fn next_tick(&self) -> Option<Time> {
        let timer = self.timers.first().map(|(at, _)| at);
        [timer, self.next_alarm(), self.subset.next_upkeep()].into_iter().flatten().min()
    }

    /// Whether every query has had its response.
    pub fn is_idle(&self) -> bool {
        self.tasks.is_empty() && self.actions.is_empty()
    }

    /// Whether some connected server holds this bundle.
    pub fn can_serve(&self, bundle: Digest) -> bool {
        self.subset.links.iter().any(|link| link.serves(bundle))
    }

    fn tick(&mut self, now: Time) {
        self.check_alarms(now);
        while let Some((_, timer)) = self.timers.first().filter(|&(at, _)| at <= now) {
            self.timers.remove_first();
            match timer {
                Timer::Seal(group) => self.seal(group, now),
                Timer::Copy(id) => self.copy(id, now),
                Timer::Release(id) => self.release(id, now),
                Timer::Expire(id) => {
                    self.release(id, now);
                    self.finish(id, Err(Refusal::Deadline), now);
                }
            }
        }
        if self.subset.upkeep_is_due(now) {
            self.upkeep(now);
        }
    }

    /// Most queries are answered long before their timers, which should not wake the driver.
    fn skip_stale_timers(&mut self) {
        while let Some((_, timer)) = self.timers.first() {
            let live = match timer {
                Timer::Seal(group) => self.groups.get(&group).is_some_and(Group::is_open),
                Timer::Copy(id) | Timer::Release(id) | Timer::Expire(id) => {
                    self.tasks.contains_key(&id)
                }
            };
            if live {
                return;
            }
            self.timers.remove_first();
        }
    }
}
