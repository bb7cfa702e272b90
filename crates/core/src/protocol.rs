//! What frontends and model servers say to each other.
//!
//! A server says what it is [`Update::Serving`] as each connection opens, and ends every job it
//! receives with exactly one [`Update::Done`] or [`Update::Dropped`].

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;

/// A server queues no more jobs than this. Only very long deadlines let a queue come near it.
pub const QUEUED_PER_LANE: usize = 256;
/// No job has more lanes than this. Our kernels' phases have too few pieces for more.
pub const WIDEST: u8 = 8;

/// A version of this protocol. A link speaks the newest that both of its ends know.
///
/// Each release also speaks its predecessor's, so that a fleet can be upgraded a node at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version(pub u8);

impl Version {
    /// The version that release 0.5 speaks.
    pub const V6: Self = Self(6);
    /// The version that release 0.6 speaks.
    pub const V7: Self = Self(7);
    pub const V8: Self = Self(8);

    pub const OLDEST: Self = Self::V6;
    pub const NEWEST: Self = Self::V8;
}

/// The SHA-256 that names a bundle by its content.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Tells one version's query from every other, but for chance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(u128);

impl Fingerprint {
    pub fn new(hash: impl Into<u128>) -> Self {
        Self(hash.into() << 1)
    }

    pub fn to_bits(self) -> u128 {
        self.0
    }

    pub fn from_bits(bits: u128) -> Self {
        Self(bits)
    }

    /// The same query as the parity model gets it, which can be harmed where the model is not.
    pub(crate) fn in_parity(self) -> Self {
        Self(self.0 | 1)
    }

    pub(crate) fn is_in_parity(self) -> bool {
        self == self.in_parity()
    }
}

/// An input that the model has failed on, as [nodes pass it on](crate::rumours).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rumour {
    pub input: Fingerprint,
    /// How many links it has crossed.
    pub hops: u8,
}

impl Rumour {
    /// For a failure that we have seen ourselves.
    pub fn of(input: Fingerprint) -> Self {
        Self { input, hops: 0 }
    }
}

/// Which of a bundle's two models a job runs. Any server takes either role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Model,
    Parity(SizeId),
}

impl Role {
    pub fn is_parity(self) -> bool {
        self != Self::Model
    }

    pub fn size(self) -> Option<SizeId> {
        if let Self::Parity(size) = self { Some(size) } else { None }
    }
}

/// A place in a bundle's list of [sizes](crate::Code::sizes).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SizeId(pub u8);

impl SizeId {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// What a real model gave for one job. The wire carries it and a bundle reads it, while the state
/// machines here take any type in its place.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Output {
    /// One for each class, or a parity model's values. They are all that a code deals in.
    pub scores: Arc<[f32]>,
    /// The model's other outputs, if it has any.
    pub others: Option<Arc<[u8]>>,
}

impl Output {
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.scores) + self.others.as_ref().map_or(0, |others| others.len())
    }
}

impl Deref for Output {
    type Target = [f32];

    fn deref(&self) -> &[f32] {
        &self.scores
    }
}

impl<S: Into<Arc<[f32]>>> From<S> for Output {
    fn from(scores: S) -> Self {
        Self { scores: scores.into(), others: None }
    }
}

/// One connection, as the end that dialled it knows it. A reconnection gets a new id, so stale events
/// do no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Chosen by the frontend, and never that of another job which the server still holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub u64);

/// Names one query's output, for a frontend that has only its client's receipt. It is a hash of the
/// receipt's secret, the tenant, the bundle and the input, so it cannot be guessed, and is of no use
/// for any other query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tag(pub [u8; 16]);

/// Asks the server to keep a job's output for [`ToServer::Collect`], besides sending it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keep {
    pub tag: Tag,
    pub until: Time,
    /// Stands for its tenant, whose outputs make room only at their own cost.
    pub owner: u64,
}

/// A query with a lower one goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority(pub u8);

impl Priority {
    /// The default, which nothing goes before.
    pub const LIVE: Self = Self(0);
    /// The priority of a slow model's query, for as long as it has time to be run again.
    pub const PATIENT: Self = Self(u8::MAX - 1);
    /// It takes only lanes that no other query needs.
    pub const BACKGROUND: Self = Self(u8::MAX);

    /// Triton's levels count from 1, and its 0 asks for the default.
    pub fn of_triton(level: u64) -> Self {
        Self(level.saturating_sub(1).min(u64::from(Self::PATIENT.0) - 1) as u8)
    }

    /// Whether its job is stopped for one that does not yield, where that can be done.
    pub fn yields(self) -> bool {
        self >= Self::PATIENT
    }

    pub fn yields_to(self, other: Self) -> bool {
        self.yields() && other < self
    }
}

/// One inference for a server to run. Its times are on the frontend's clock.
#[derive(Clone, Debug, PartialEq)]
pub struct Job<I> {
    pub id: JobId,
    pub bundle: Digest,
    pub role: Role,
    pub input: I,
    /// Stands for whose input it is.
    pub tenant: u64,
    /// See [`TenantSize::millilanes`]. Before version 8 it is zero.
    pub tenant_millilanes: u32,
    /// No server has room for it, so it is to go ahead of much larger tenants' jobs, and stop one if it must.
    pub displaces: bool,
    pub sent_at: Time,
    /// The job is dropped unless it can start by then.
    pub start_by: Time,
    /// If it is expected to queue for longer than this, the frontend would sooner try another server.
    pub patience: Duration,
    /// The lanes that it is to hold, if its server can share it among so many. Before version 8 it is 1.
    pub width: u8,
    /// From then on it is short of time, and may also use lanes that are idle. Before version 8 it never does.
    pub borrows_at: Option<Time>,
    /// Redundant work: a parity query or a second copy. It counts against the spare capacity.
    pub extra: bool,
    /// Its input may have crashed a backend, so a server that has one is to run it on its own CPU.
    /// A server of version 6 only tests its backend first.
    pub cpu_only: bool,
    pub priority: Priority,
    /// While it holds this job, the server stays silent for no longer than this.
    pub heartbeat: Option<Duration>,
    /// Once it has spoken, though, it need not again until it has held the job for this long.
    pub quiet: Duration,
    pub keep: Option<Keep>,
}

impl<I> Job<I> {
    pub fn tenant_size(&self) -> TenantSize {
        TenantSize { tenant: self.tenant, millilanes: self.tenant_millilanes }
    }

    pub fn map_input<J>(self, map: impl FnOnce(I) -> J) -> Job<J> {
        Job {
            id: self.id,
            bundle: self.bundle,
            role: self.role,
            input: map(self.input),
            tenant: self.tenant,
            displaces: self.displaces,
            tenant_millilanes: self.tenant_millilanes,
            sent_at: self.sent_at,
            start_by: self.start_by,
            patience: self.patience,
            width: self.width,
            borrows_at: self.borrows_at,
            extra: self.extra,
            cpu_only: self.cpu_only,
            priority: self.priority,
            heartbeat: self.heartbeat,
            quiet: self.quiet,
            keep: self.keep,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum ToServer<I> {
    Run(Job<I>),
    /// Drops the job if it is still queued. A redundant one that has not run for long is stopped too.
    Cancel(JobId),
    /// Asks for the output of another frontend's job. The answer is [`Update::Collected`], or a
    /// heartbeat now and that when the job ends.
    Collect(Tag),
    /// Asks for a [`Update::Heartbeat`], and so for the server's load.
    Ping,
    Disputed(Dispute),
    Recheck(Recheck),
    /// A frontend has seen this server, or another on its machine, fail this recheck. It is to treat
    /// the bundle as if it had [found that itself](Update::FailedRecheck).
    Fence(Digest, RecheckId),
    /// An operator has lifted the fence that this recheck led to.
    Lift(RecheckId),
    /// A disputed input, as [`Code::to_bytes`](crate::Code::to_bytes) gives it. The server is to keep
    /// it, in case the frontend stops.
    Remember(Digest, Arc<[u8]>),
    /// The dispute over this input has ended.
    Forget(Digest, Fingerprint),
    /// Asks for the disputed inputs that it keeps, each in an [`Update::Appeals`].
    Summons(Digest),
    /// The newest signed list of live bundles that the sender has. Only the fleet's code reads it.
    Epochs(Arc<[u8]>),
    /// From the first on, which may be empty, the server tells of its own in [`Update::Failures`].
    Failures(Arc<[Rumour]>),
}

/// What a server says of its arithmetic, before it offers any bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Class {
    /// See [`Class::new`].
    pub id: u64,
    /// Whether every run of an input gives the same bits.
    pub is_bit_exact: bool,
    /// Whether its lanes decode photos' files. No server of version 6 does.
    pub takes_files: bool,
}

/// Names a recheck, and the fence that follows if it fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecheckId(pub u64);

impl RecheckId {
    /// Half of it tells whether an input that a server hands back is the one that was disputed.
    pub(crate) fn new(random: u32, input: Fingerprint) -> Self {
        Self(u64::from(random) << 32 | u64::from((input.0 >> 1) as u32))
    }

    pub fn shares_its_input_with(self, other: Self) -> bool {
        self.0 as u32 == other.0 as u32
    }

    pub(crate) fn is_for(self, input: Fingerprint) -> bool {
        self == Self::new((self.0 >> 32) as u32, input)
    }
}

/// Other servers contradict this one. It is to stop offering the bundle, load it afresh,
/// and run the input again.
#[derive(Clone, Debug, PartialEq)]
pub struct Recheck {
    pub id: RecheckId,
    pub bundle: Digest,
    /// As [`Code::to_bytes`](crate::Code::to_bytes) gives it.
    pub input: Arc<[u8]>,
    /// What the others gave.
    pub agreed: Output,
}

/// Another server's output for some input differed from this one's.
#[derive(Clone, Debug, PartialEq)]
pub struct Dispute {
    pub bundle: Digest,
    /// The [distance](crate::Code::distance) between the two.
    pub by: f32,
}

/// Every message from a server carries its load, so that routing needs no traffic of its own.
#[derive(Clone, Debug, PartialEq)]
pub struct ToFrontend<O> {
    pub load: Load,
    pub update: Update<O>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// The lanes that other frontends' jobs hold or wait for. Each frontend knows its own better.
    /// Jobs that would [yield](Priority::yields) to a query do not count.
    pub others: u16,
    /// The recent share of lane time spent on any job, in percent.
    pub busy_percent: u8,
    /// The recent share of lane time spent on redundant jobs, in percent.
    pub extra_percent: u8,
    /// By how many percent a query slows when twice as many lanes are in use, roughly. Noise can
    /// make it negative.
    pub crowding_percent: i8,
    pub opening: Option<Opening>,
    /// The openings for a [patient](Priority::PATIENT) job and a [background](Priority::BACKGROUND) one,
    /// where they may differ from a query's. Version 6 has none.
    pub yielding: Option<[Opening; 2]>,
    /// Set while jobs with time to spare are queued. Servers before version 6 let none be passed.
    pub passing: Option<Passing>,
    /// Set while no lane is free, from version 8 on.
    pub largest: Option<Largest>,
    /// `None` if a device, a backend or an injected delay sets the time of its jobs.
    pub cores: Option<Cores>,
    /// Only a server of release 0.5 does. Its frontends reserve lanes until they meet one that does not.
    pub takes_reservations: bool,
    /// Whether it has a job of this frontend's.
    pub holds_ours: bool,
    /// Whether its jobs run in an outside backend, all of which one input may crash.
    pub has_backend: bool,
}

/// What a server adds if it computes on its machine's own cores. Their idle time is not free, since
/// they share caches, memory and often halves of one core.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cores {
    /// Whether it will report any job of another frontend's that takes or frees a lane.
    pub reports_changes: bool,
    /// If no lane is idle, the age of the job that a query would stop.
    pub would_stop: Option<Duration>,
}

/// The next chance for a job to start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opening {
    pub wait: Duration,
    /// How many jobs could start then.
    pub room: u16,
    /// Whether the server runs one batch at a time, so that later ones wait for all of it.
    pub is_batch: bool,
}

/// How much of the servers a job's tenant takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TenantSize {
    pub tenant: u64,
    /// The lanes that its jobs from one frontend have lately held, in thousandths. Zero if that is not known.
    pub millilanes: u32,
}

impl TenantSize {
    /// Whether its jobs give way to the other's at a server. Between tenants of like size, that would
    /// only throw work away.
    pub fn dwarfs(self, other: Self) -> bool {
        self.exceeds(other) && self.millilanes / 2 > other.millilanes
    }

    /// Whether it is another tenant, and known to be larger.
    pub fn exceeds(self, other: Self) -> bool {
        self.tenant != other.tenant && (1..self.millilanes).contains(&other.millilanes)
    }
}

/// The largest tenant that has a job at a server, and what one that it [dwarfs](TenantSize::dwarfs) would find there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Largest {
    pub size: TenantSize,
    /// Until a lane comes free for the smaller tenant's job.
    pub wait: Duration,
    /// How many running jobs would be stopped, for jobs that cannot wait so long.
    pub stoppable: u8,
}

/// A job goes ahead of those that have far more time left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Passing {
    /// It must have less time than this to start in.
    pub below: Duration,
    /// The least that it would then wait.
    pub wait: Duration,
}

impl Passing {
    /// A queued job lets another go first if it has 250 ms `left`, and twice as long as that one.
    pub(crate) fn allowed_by(left: Duration) -> Option<Duration> {
        (left >= Duration::from_millis(250)).then(|| left / 2)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Update<O> {
    /// What the server can run, sent again whenever that changes. A draining server lists no bundles.
    Serving {
        lanes: u16,
        bundles: Vec<Digest>,
    },
    /// `bundle` is the one that really ran. `queued` and `ran` are the job's time at the server.
    Done {
        job: JobId,
        bundle: Digest,
        output: O,
        queued: Duration,
        ran: Duration,
        ran_on: RanOn,
        sharing: Sharing,
    },
    Dropped {
        job: JobId,
        why: DropReason,
    },
    /// With the bundle that really ran, or `None` if there is no such output and will be none.
    Collected {
        tag: Tag,
        found: Option<(Digest, O)>,
    },
    /// Its operator has said that a sound server's outputs may be at this [distance](crate::Code::distance)
    /// from its own. It follows the first [`Serving`](Self::Serving), if there is any such.
    Tolerates(f32),
    /// It comes once, before the first [`Serving`](Self::Serving).
    Class(Class),
    /// It has been sent a [`Recheck`] of this bundle, and does not offer it yet. While that is so, this
    /// comes before each [`Serving`](Self::Serving).
    Rechecking(Digest),
    /// It still differed after a fresh load, and does not offer the bundle. Until that is
    /// [lifted](ToServer::Lift), this comes before each [`Serving`](Self::Serving).
    FailedRecheck(Digest, RecheckId),
    /// An input that it was told to [remember](ToServer::Remember), so that another frontend can
    /// finish the rechecks over it.
    Appeals(Digest, Arc<[u8]>),
    /// The newest [list](ToServer::Epochs) that the server has.
    Epochs(Arc<[u8]>),
    /// See [`ToServer::Failures`].
    Failures(Arc<[Rumour]>),
    /// Nothing has finished, but the server is alive.
    Heartbeat,
}

/// How a job was shared among its server's lanes. Before version 8 none is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sharing {
    /// The most lanes that such a job can have there.
    pub widest: u8,
    /// The lanes that it had on average beside its first, in hundredths.
    pub more_lanes: u16,
    /// By how many percent it would have taken longer on one.
    pub saved_percent: u16,
}

impl Sharing {
    pub const NONE: Self = Self { widest: 1, more_lanes: 0, saved_percent: 0 };

    pub fn new(widest: u8, lanes: f32, speedup: f32) -> Self {
        let [more_lanes, saved_percent] = [lanes, speedup].map(|it| (100.0 * it - 99.5) as u16);
        Self { widest, more_lanes, saved_percent }
    }

    pub fn lanes(self) -> f32 {
        (1.0 + f32::from(self.more_lanes) / 100.0).min(WIDEST.into())
    }

    pub fn speedup(self) -> f32 {
        1.0 + f32::from(self.saved_percent) / 100.0
    }
}

/// What computed an output.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RanOn {
    /// The server's backend if it has one, and otherwise its workers.
    #[default]
    Usual,
    /// Its CPU, in a backend's place. That does not show that the input is harmless to backends.
    Cpu,
    /// Its CPU, after the backend died, hung or gave an error with this job in it.
    CpuAfterFailure,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropReason {
    /// No lane is free soon enough for the job, or the queue is full.
    Busy,
    Cancelled,
    /// It was stopped for another job, after it had run for so long that it may have been hanging.
    Overran,
    /// The server does not hold that bundle, or is draining.
    NotServing,
    /// The model raised an error or gave NaN for this input.
    Failed,
    /// The lane could not decode a file in its input, and the model never ran.
    Undecodable,
    /// This job, and no other, crashed or hung the worker process that ran it.
    Crashed,
    /// Its backend died, hung or gave an error with this job in it, and its CPU cannot be relied on to
    /// take over: it may be far slower, or the server is of version 6.
    BackendFailed,
}
