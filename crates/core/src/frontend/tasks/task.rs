//! One output that we want, and the client that waits for it.

use std::cell::OnceCell;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;

use crate::frontend::api::{Action, Answer, Cause, Miss, Refusal, Tenant};
use crate::frontend::groups::GroupId;
use crate::frontend::plan::{Plan, Schedule};
use crate::frontend::servers::Needs;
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
    /// Its client's, while it has time to yield.
    pub hurries_to: Option<Priority>,
    /// Whether it has time to spare, and its job takes longer than another model's queries can wait.
    pub makes_way: bool,
    /// Whether it would, but that its model is owed a turn.
    pub goes_first: bool,
    /// Whose input it is.
    pub owner: Tenant,
    /// See [`Query::batch`](crate::frontend::Query::batch).
    pub batch: Option<u64>,
    /// Whose groups it may join. `None` if it takes no reconstruction.
    pub tenant: Option<Tenant>,
    pub cover: Cover,
    /// The servers that it may not use, so that its request cannot crash every backend.
    pub kept_back: SmallVec<[ServerId; 1]>,
    /// Set while it shares its jobs with its [copies](super::copies).
    pub copy_key: Option<CopyKey>,
    /// Where its jobs have been sent.
    pub tried: SmallVec<[LinkId; 2]>,
    /// How many more may take it. One that turns it away has not.
    pub servers_left: usize,
    /// Set while it needs a job, and is in the [backlog](super::backlog).
    pub awaits_a_lane: Option<Ticket>,
    /// How often a lane that it was sent to had just been taken.
    pub collisions: usize,
    /// When it is next to ask for a job, having been refused one.
    pub retry_at: Time,
    /// It is without a job by our own doing, so every policy asks again.
    pub is_owed_a_job: bool,
    /// The same, but only until our right to use the servers should have been renewed.
    pub awaits_renewal: bool,
    /// Those whose model failed on it.
    pub failed_on: Vec<LinkId>,
    /// Outputs that no second server has [confirmed](super::confirming).
    pub unconfirmed: Vec<(Witness, C::Output)>,
    /// Whether it has had an output that shows its input to be harmless. A CPU's in a backend's place does not.
    pub has_run: bool,
    /// The worst that has befallen its jobs so far.
    pub setback: Setback,
    /// For how long in all we had been paused when it began.
    pub paused_before: Duration,
    /// `None` for a parity query, and once its client has gone.
    pub waiting: Option<Waiting<T>>,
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
            hurries_to: None,
            makes_way: false,
            goes_first: false,
            owner: Tenant::default(),
            batch: None,
            tenant: None,
            cover: Cover::None,
            kept_back: SmallVec::new(),
            copy_key: None,
            tried: SmallVec::new(),
            servers_left: 1,
            awaits_a_lane: None,
            collisions: 0,
            retry_at: Time::ZERO,
            is_owed_a_job: false,
            awaits_renewal: false,
            failed_on: Vec::new(),
            unconfirmed: Vec::new(),
            has_run: false,
            setback: Setback::None,
            paused_before: Duration::ZERO,
            waiting: None,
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
        if self.goes_first { self.schedule.began } else { self.schedule.expires }
    }

    /// Any server that it has not tried, and may use.
    pub fn needs(&self) -> Needs<'_> {
        let any = Needs::any_server(self.code.digest(), self.schedule.timing.turn);
        Needs { tried: &self.tried, kept_back: &self.kept_back, ..any }
    }

    pub fn group(&self) -> Option<GroupId> {
        if let Cover::Group(group) = self.cover { Some(group) } else { None }
    }

    pub fn is_from_a_proxy(&self) -> bool {
        self.waiting.as_ref().is_some_and(|it| it.tag.is_some())
    }

    pub fn suffer(&mut self, setback: Setback) {
        self.setback = self.setback.max(setback);
    }

    /// Such a job costs a worker, and so counts among its servers. The last does not yield, or a slow
    /// input might never be answered, nor a hanging one quarantined.
    pub fn note_overrun(&mut self, link: LinkId) {
        self.tried.retain(|tried| *tried != link);
        if self.servers_left == 1 {
            (self.priority, self.makes_way) = (Priority::LIVE, false);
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
        let waiting = self.waiting.as_ref().filter(|_| role == Role::Model)?;
        Some(Keep { tag: waiting.tag?, until: waiting.deadline, owner: self.owner.0 })
    }
}

/// A client that has had no response yet.
pub struct Waiting<T> {
    client: T,
    deadline: Time,
    tag: Option<Tag>,
    pub min_confidence: f32,
}

impl<T> Waiting<T> {
    pub fn new(client: T, deadline: Time, tag: Option<Tag>, min_confidence: f32) -> Self {
        Self { client, deadline, tag, min_confidence }
    }

    pub fn client(&self) -> &T {
        &self.client
    }

    /// The only way to get the client back, so each one gets exactly one response.
    pub fn respond<C: Code>(self, outcome: Result<Answer<C>, Miss>, now: Time) -> Action<C, T> {
        Action::respond(self.client, self.deadline, outcome, now)
    }
}
