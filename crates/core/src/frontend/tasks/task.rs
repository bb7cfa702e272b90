//! One output that we want, and the client that waits for it.

use std::cell::OnceCell;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;

use crate::frontend::api::{Action, Answer, Cause, Miss, Refusal, Tenant};
use crate::frontend::groups::GroupId;
use crate::frontend::plan::{Plan, Schedule};
use crate::frontend::servers::Witness;
use crate::point::ServerId;
use crate::protocol::{Keep, LinkId, Priority, Tag};
use crate::{Code, Digest, Fingerprint, Role, Time};

/// A query's prediction, or a group's parity. Its jobs share its id, as no server holds two.
pub struct Task<C: Code, T> {
    pub code: Arc<C>,
    pub role: Role,
    pub input: C::Input,
    pub fingerprint: OnceCell<Fingerprint>,
    /// The queries that a parity query was made of.
    pub members: Vec<C::Input>,
    pub schedule: Schedule,
    pub plan: Plan,
    pub priority: Priority,
    pub order: Order,
    /// In the backlog: see [`fairness`](crate::frontend::fairness).
    pub head_start: Duration,
    /// Whose input it is.
    pub tenant: Tenant,
    /// The request that it is a row of: see [`Query::batch`](crate::frontend::Query::batch).
    pub request: Option<u64>,
    /// Whether its client takes a reconstruction, and it may still have one.
    pub may_rebuild: bool,
    pub cover: Cover,
    /// The servers that it may not use, so that its request cannot crash every backend.
    pub kept_back: SmallVec<[ServerId; 1]>,
    /// Set while it shares its jobs with its [copies](super::copies).
    pub copy_key: Option<CopyKey>,
    /// Where its jobs have been sent.
    pub tried: SmallVec<[LinkId; 2]>,
    /// How many more servers may take it. One that turns it away has not.
    pub servers_left: usize,
    pub waiting_for: WaitingFor,
    /// How often a server has had no room for it.
    pub collisions: usize,
    /// When it is next to ask for a job, having been refused one.
    pub retry_at: Time,
    /// It is without a job by our own doing, so every policy asks again.
    pub must_retry: bool,
    /// The servers whose model failed on it.
    pub failed_on: Vec<LinkId>,
    /// Outputs that no second server has [confirmed](super::confirming).
    pub unconfirmed: Vec<(Witness, C::Output)>,
    /// Whether it has had an output that shows its input to be harmless. A CPU's in a backend's place does not.
    pub is_harmless: bool,
    /// The worst that has befallen its jobs so far.
    pub setback: Setback,
    /// For how long in all we had been paused when it began.
    pub paused_before: Duration,
    /// `None` for a parity query, and once its client has gone.
    pub client: Option<Client<T>>,
}

/// How a slow model's query shares lanes with a quick model's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    ByDeadline,
    /// It has time to spare, and its job takes longer than the other model's queries can wait.
    MakesWay,
    /// It would make way, but its model has gone without a lane for too long.
    First,
}

/// What must happen before a task can have its next job.
#[derive(Clone, Copy)]
pub enum WaitingFor {
    Nothing,
    /// It is in the [backlog](super::backlog).
    Lane(Ticket),
    /// The renewal of our right to use the servers. Until that is due, every policy asks again.
    Renewal,
}

/// Why a task needs a job.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Why {
    Begun,
    /// Its plan says so, though nothing is wrong.
    Precaution,
    /// A server had no room. Sending it on is no extra work, as it never started.
    TurnedAway,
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

/// Jobs that can use the same servers: by priority, bundle, and whether they have tried some already.
pub type QueueId = (Priority, Digest, bool);

/// A task's place in the backlog.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub why: Why,
    pub queue: QueueId,
}

/// What a query could be rebuilt from. It is one thing at most.
pub enum Cover {
    None,
    /// A parity query's task is in its own group.
    Group(GroupId),
    /// It has smaller jobs of its own. The first output that they give makes it a group of one.
    Alone,
}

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
            order: Order::ByDeadline,
            head_start: Duration::ZERO,
            tenant: Tenant::default(),
            request: None,
            may_rebuild: false,
            cover: Cover::None,
            kept_back: SmallVec::new(),
            copy_key: None,
            tried: SmallVec::new(),
            servers_left: 1,
            waiting_for: WaitingFor::Nothing,
            collisions: 0,
            retry_at: Time::ZERO,
            must_retry: false,
            failed_on: Vec::new(),
            unconfirmed: Vec::new(),
            is_harmless: false,
            setback: Setback::None,
            paused_before: Duration::ZERO,
            client: None,
        }
    }

    pub fn fingerprint(&self) -> Fingerprint {
        *self.fingerprint.get_or_init(|| self.code.fingerprint(&self.input))
    }

    /// Of the inputs that its job in this role has.
    pub fn fingerprints(&self, role: Role) -> SmallVec<[Fingerprint; 4]> {
        let own = (self.role == Role::Model).then(|| self.fingerprint());
        let all = self.members.iter().map(|it| self.code.fingerprint(it)).chain(own);
        all.map(|it| if role.is_parity() { it.in_parity() } else { it }).collect()
    }

    /// Its place in the backlog.
    pub fn due(&self) -> Time {
        let Schedule { began, expires, .. } = self.schedule;
        (if self.order == Order::First { began } else { expires }) - self.head_start
    }

    /// How many servers have had it, or have turned it away. One that yields may try for ever.
    pub fn tries(&self) -> usize {
        self.tried.len() + if self.priority.yields() { 0 } else { self.collisions }
    }

    pub fn makes_way(&self) -> bool {
        self.order == Order::MakesWay
    }

    pub fn awaits_a_lane(&self) -> bool {
        matches!(self.waiting_for, WaitingFor::Lane(_))
    }

    pub fn awaits_renewal(&self) -> bool {
        matches!(self.waiting_for, WaitingFor::Renewal)
    }

    pub fn group(&self) -> Option<GroupId> {
        if let Cover::Group(group) = self.cover { Some(group) } else { None }
    }

    pub fn is_from_a_proxy(&self) -> bool {
        self.client.as_ref().is_some_and(|it| it.tag.is_some())
    }

    pub fn suffer(&mut self, setback: Setback) {
        self.setback = self.setback.max(setback);
    }

    /// Such a job costs a worker, and so counts among its servers. The last does not yield, or a slow
    /// input might never be answered, nor a hanging one quarantined.
    pub fn note_overrun(&mut self, link: LinkId) {
        self.tried.retain(|tried| *tried != link);
        if self.servers_left == 1 {
            self.priority = Priority::LIVE;
            if self.makes_way() {
                self.order = Order::ByDeadline;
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
