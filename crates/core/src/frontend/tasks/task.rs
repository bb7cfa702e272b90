//! One output that we want, and the client that waits for it.

use std::cell::OnceCell;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;

use super::queues::Rank;
use crate::frontend::api::{Action, Answer, Cause, Miss, Refusal, Tenant};
use crate::frontend::groups::GroupId;
use crate::frontend::plan::{Plan, Schedule};
use crate::frontend::servers::{Flight, Place, Servers, Witness};
use crate::point::ServerId;
use crate::protocol::{JobId, Keep, LinkId, Priority, Tag};
use crate::{Code, Digest, Fingerprint, Role, Time};

/// After this many rejections a query asks no server twice, and a job that yields waits before each try.
pub const MOST_REJECTIONS: usize = 6;

/// A query's prediction, or a group's parity.
pub struct Task<C: Code, T> {
    // What is wanted, and by whom.
    pub code: Arc<C>,
    pub role: Role,
    pub input: C::Input,
    pub fingerprint: OnceCell<Fingerprint>,
    /// The queries that a parity query was made of.
    pub members: Vec<C::Input>,
    pub tenant: Tenant,
    /// The request that it is a row of: see [`Query::batch`](crate::frontend::Query::batch).
    pub request: Option<u64>,
    /// `None` for a parity query, and once its client has gone.
    pub client: Option<Client<T>>,

    // When it runs.
    pub schedule: Schedule,
    pub priority: Priority,
    pub precedence: Precedence,
    pub waiting_for: WaitingFor,
    pub retry: Retry,

    // What protects it.
    pub plan: Plan,
    pub cover: Cover,
    /// Whether its client takes a reconstruction, and it may still have one.
    pub may_rebuild: bool,
    /// Set while it shares its jobs with its [copies](super::copies).
    pub copy_key: Option<CopyKey>,

    // Where it may run.
    /// Its jobs. Those that have ended are removed only as the next leaves.
    pub jobs: SmallVec<[(LinkId, JobId); 2]>,
    /// The servers that it does not ask again. Only [`allow_again`](Self::allow_again) removes any.
    pub tried: SmallVec<[LinkId; 2]>,
    /// The servers that it may not use, so that its request cannot crash every backend.
    pub kept_back: SmallVec<[ServerId; 1]>,
    /// How many more servers may run it. A server that rejects it does not count.
    pub servers_left: usize,
    /// How many served its bundle when its last job left. The last of them is asked to take any queue.
    pub servers_then: usize,

    // What has happened so far.
    /// How often a server has had no room for it.
    pub rejections: usize,
    /// The servers whose model failed on it.
    pub failed_on: Vec<LinkId>,
    /// Outputs that no second server has [confirmed](super::confirming).
    pub unconfirmed: Vec<(Witness, C::Output)>,
    /// Whether it has had an output that shows its input to be harmless. A CPU's in a backend's place does not.
    pub is_harmless: bool,
    /// The worst that has happened to any of its jobs.
    pub setback: Setback,
    /// The total length of this frontend's pauses when the task began.
    pub paused_before: Duration,
}

/// The timer on which a task asks again for a job. It runs whatever the task is [`WaitingFor`], and
/// beside jobs that may never end.
#[derive(Clone, Copy)]
pub struct Retry {
    /// No further timer is set before this.
    pub at: Time,
    /// The task is without a job by this frontend's doing, so even a policy with no re-sends asks again.
    pub is_forced: bool,
}

/// How a slow model's query shares lanes with a quick model's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Precedence {
    /// The earliest deadline goes first.
    Normal,
    /// It has time to spare, and its job takes longer than the other model's queries can wait.
    Deferred,
    /// It would be deferred, but its model is starved of lanes, so it goes first.
    Boosted,
}

/// What must happen before a task can have its next job.
#[derive(Clone, Copy)]
pub enum WaitingFor {
    Nothing,
    /// It is in the [backlog](super::backlog).
    Lane(BacklogEntry),
    /// Servers that may wake, or the renewal of our right to use them. Meanwhile every policy asks again.
    Servers,
}

/// Why a task needs a job.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reason {
    /// It has had no job yet.
    First,
    /// Its plan says so, though nothing is wrong.
    Hedge,
    /// A server had no room. Sending it on is no extra work, as it never started.
    Rejected,
    /// Its job is overdue, or came to nothing.
    Trouble,
}

/// What the queries that share their jobs have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CopyKey {
    pub tenant: Tenant,
    pub input: Fingerprint,
    pub request: Option<u64>,
}

/// One tenant's jobs that can use the same lanes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueueId {
    /// Their priority, if they yield.
    pub yields_as: Option<Priority>,
    pub tenant: Tenant,
    pub bundle: Digest,
    pub has_tried_servers: bool,
}

/// A task's place in the backlog.
#[derive(Clone, Copy)]
pub struct BacklogEntry {
    pub why: Reason,
    pub queue: QueueId,
    pub rank: Rank,
}

/// What a query could be rebuilt from. It is one thing at most.
pub enum Cover {
    None,
    /// A parity query's task is in its own group.
    Group(GroupId),
    /// It has smaller jobs of its own. The first output that they give makes it a group of one.
    Alone,
}

/// What has gone wrong with a task, from the mildest to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Setback {
    None,
    /// It was expected to wait for a lane.
    Queued,
    /// Its own job had no room, so that a smaller one had to do.
    CrowdedOut,
    Overdue,
    /// Its server fell silent, or was lost.
    Stalled,
}

impl<C: Code, T> Task<C, T> {
    pub fn new(code: Arc<C>, role: Role, input: C::Input, schedule: Schedule, plan: Plan) -> Self {
        Self {
            code,
            role,
            input,
            fingerprint: OnceCell::new(),
            members: Vec::new(),
            schedule,
            plan,
            priority: Priority::LIVE,
            precedence: Precedence::Normal,
            tenant: Tenant::default(),
            request: None,
            may_rebuild: false,
            cover: Cover::None,
            kept_back: SmallVec::new(),
            copy_key: None,
            jobs: SmallVec::new(),
            tried: SmallVec::new(),
            servers_left: 1,
            servers_then: 0,
            waiting_for: WaitingFor::Nothing,
            rejections: 0,
            retry: Retry { at: Time::ZERO, is_forced: false },
            failed_on: Vec::new(),
            unconfirmed: Vec::new(),
            is_harmless: false,
            setback: Setback::None,
            paused_before: Duration::ZERO,
            client: None,
        }
    }

    /// Its jobs that no server has ended yet.
    pub fn flights<'a>(
        &'a self,
        servers: &'a Servers,
    ) -> impl Iterator<Item = (Place, &'a Flight)> {
        self.jobs.iter().filter_map(|&(link, job)| servers.flight(link, job))
    }

    pub fn runs_on(&self, link: LinkId, servers: &Servers) -> bool {
        self.flights(servers).any(|(at, _)| at.link == link)
    }

    /// Lets it ask some of the servers that it has tried again, but never one that still has a job of it.
    pub fn allow_again(&mut self, servers: &Servers, is_allowed: impl Fn(&Self, LinkId) -> bool) {
        let stays = |&link: &LinkId| !is_allowed(self, link) || self.runs_on(link, servers);
        self.tried = self.tried.iter().copied().filter(stays).collect();
    }

    pub fn fingerprint(&self) -> Fingerprint {
        *self.fingerprint.get_or_init(|| self.code.fingerprint(&self.input))
    }

    /// The fingerprints of the inputs that its job in this role holds.
    pub fn fingerprints(&self, role: Role) -> SmallVec<[Fingerprint; 4]> {
        let own = (self.role == Role::Model).then(|| self.fingerprint());
        let all = self.members.iter().map(|it| self.code.fingerprint(it)).chain(own);
        all.map(|it| if role.is_parity() { it.in_parity() } else { it }).collect()
    }

    /// What the backlog is sorted by.
    pub fn due(&self) -> Time {
        let Schedule { began, expires, .. } = self.schedule;
        if self.precedence == Precedence::Boosted { began } else { expires }
    }

    /// How many servers have had it, or have rejected it. A task that yields may try for ever.
    pub fn tries(&self) -> usize {
        self.tried.len() + if self.priority.yields() { 0 } else { self.rejections }
    }

    pub fn is_deferred(&self) -> bool {
        self.precedence == Precedence::Deferred
    }

    pub fn awaits_a_lane(&self) -> bool {
        matches!(self.waiting_for, WaitingFor::Lane(_))
    }

    pub fn awaits_servers(&self) -> bool {
        matches!(self.waiting_for, WaitingFor::Servers)
    }

    pub fn group(&self) -> Option<GroupId> {
        if let Cover::Group(group) = self.cover { Some(group) } else { None }
    }

    pub fn is_from_a_proxy(&self) -> bool {
        self.client.as_ref().is_some_and(|it| it.tag.is_some())
    }

    pub fn note_setback(&mut self, setback: Setback) {
        self.setback = self.setback.max(setback);
    }

    /// A job that overran has cost a worker, so it counts among the task's servers. The last job does
    /// not yield, or a slow input might never be answered, nor a hanging one quarantined.
    pub fn note_overrun(&mut self) {
        if self.servers_left == 1 {
            self.priority = Priority::LIVE;
            if self.is_deferred() {
                self.precedence = Precedence::Normal;
            }
        }
    }

    pub fn had_trouble(&self) -> bool {
        self.setback >= Setback::Overdue
    }

    /// Where the time went, for a query that has no answer. We have been `paused` this long in all.
    pub fn cause(&self, refusal: Refusal, paused: Duration) -> Cause {
        let Schedule { began, expires, timing, .. } = self.schedule;
        match (refusal, self.setback) {
            (Refusal::Quarantined | Refusal::ModelFailed, _) => Cause::Input,
            _ if !self.failed_on.is_empty() => Cause::Input,
            _ if paused - self.paused_before > (expires - began) / 8 => Cause::OwnPause,
            _ if timing.measured && expires - began < timing.median => Cause::SlowModel,
            (Refusal::Unavailable, _) | (_, Setback::Stalled) => Cause::StalledServer,
            (Refusal::Overloaded, _) => Cause::NoRoom,
            (Refusal::Deadline, Setback::Queued | Setback::CrowdedOut) => Cause::ServerQueue,
            (Refusal::Deadline, Setback::None | Setback::Overdue) => Cause::SlowModel,
        }
    }

    /// What the server of a job in this role should keep, in case we fall silent. Whoever collects
    /// an output takes it to be exact.
    pub fn keep(&self, role: Role) -> Option<Keep> {
        let client = self.client.as_ref().filter(|_| role == Role::Model)?;
        Some(Keep { tag: client.tag?, until: client.deadline, owner: self.tenant.0 })
    }
}

/// A client that has had no response yet.
pub struct Client<T> {
    handle: T,
    deadline: Time,
    tag: Option<Tag>,
    pub min_confidence: f32,
}

impl<T> Client<T> {
    pub fn new(handle: T, deadline: Time, tag: Option<Tag>, min_confidence: f32) -> Self {
        Self { handle, deadline, tag, min_confidence }
    }

    pub fn handle(&self) -> &T {
        &self.handle
    }

    /// The only way to get the handle back, so each client gets exactly one response.
    pub fn respond<C: Code>(self, outcome: Result<Answer<C>, Miss>, now: Time) -> Action<C, T> {
        Action::respond(self.handle, self.deadline, outcome, now)
    }
}
