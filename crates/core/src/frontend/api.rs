//! What a driver hands to a [`Frontend`](super::Frontend), and what it gets back.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::cpu_only::StruckInput;
use super::quarantine::CrashedInput;
use super::servers::{Culprit, Disconnect, FailedRecheck, Ring, ServerInfo};
use super::status::VersionStatus;
use crate::collector::Claim;
use crate::protocol::{LinkId, Priority, ToFrontend, ToServer};
use crate::{Code, Digest, Fingerprint, SizeId, Time};

/// Clients that trust each other. Where nobody is told apart, all are the default one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tenant(pub u64);

/// A query that has passed validation.
///
/// `T` is the right to answer it. It moves in here and out again in [`Action::Respond`], so the
/// compiler rules out a second answer.
pub struct Query<C: Code, T> {
    pub client: T,
    /// The version that must answer.
    pub code: Arc<C>,
    pub input: C::Input,
    /// It shares a group only with the same tenant's queries.
    pub tenant: Tenant,
    /// The same for all the queries of one request, if it has several, and for no others.
    pub batch: Option<u64>,
    /// When the client needs the response in hand.
    pub deadline: Time,
    pub priority: Priority,
    pub exact_only: bool,
    pub min_confidence: f32,
    /// The largest share of its model's answers that may be rebuilt for want of room or time.
    pub most_rebuilt: f32,
    /// For a client that takes receipts.
    pub claim: Option<Claim>,
}

pub enum Event<C: Code, T> {
    Query(Query<C, T>),
    /// The clients that this picks out have hung up. They are dropped without a response, and their
    /// jobs are cancelled. Every waiting client is looked at, so report many at once.
    ClientsGone(Box<dyn Fn(&T) -> bool + Send>),
    Message {
        link: LinkId,
        message: ToFrontend<C::Output>,
    },
    /// The connection failed, closed, or carried something that is not our protocol.
    LinkDown(LinkId),
    /// The connection failed because the other machine acknowledged nothing. A frozen or killed server's does.
    Unreachable(LinkId),
    /// Our right to use the servers has lapsed, as it does in a long pause. It may be renewed by then.
    AwaitingRenewal(Time),
    /// We have learnt of an order, after which the versions that this picks out may no longer answer.
    Withdrawn(Box<dyn Fn(Digest) -> bool + Send>),
    /// The fleet's membership, at the start and whenever it changes.
    Fleet(Arc<Ring>),
    /// All that the other frontends say in [`Action::Share`], whenever that changes.
    Suspects(Vec<Suspect>),
    /// The time from [`Frontend::next_tick`](super::Frontend::next_tick) has come. Deliver any
    /// waiting messages first, or a pause of our own will look like every server's silence.
    Tick,
}

pub enum Action<C: Code, T> {
    /// Try once, and report failure as [`Event::LinkDown`]. Retries and time-outs are the core's.
    Connect {
        link: LinkId,
        address: Arc<str>,
    },
    Disconnect(LinkId, Disconnect),
    Send {
        link: LinkId,
        message: ToServer<C::Input>,
    },
    Respond {
        client: T,
        outcome: Result<Answer<C>, Miss>,
    },
    /// A version's reconstructions have just been stopped or resumed. Only the operator cares.
    CrossedFloor(VersionStatus<C>),
    /// The inputs and servers that other frontends should beware of. It replaces the last list.
    Share(Vec<Suspect>),
    /// The rechecks that the store should have a record of. It replaces the last list.
    Fence(Vec<FailedRecheck>),
    /// What a spot check has shown about these servers. Only the operator cares.
    Found {
        finding: Finding,
        servers: Vec<ServerInfo>,
        code: Arc<C>,
    },
}

/// One entry of a frontend's list in the store: an input, or a server that has been contradicted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspect {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) crashed: Option<CrashedInput>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) struck: Option<StruckInput>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) culprit: Option<Culprit>,
    /// The model has failed on it. Release 0.6 tells that here, and hears no [rumours](crate::rumours).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub failed: Option<Fingerprint>,
}

impl Suspect {
    pub fn failed_on(input: Fingerprint) -> Self {
        Self { failed: Some(input), ..Self::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// They gave different outputs for one input, and have been told to reload.
    Differed,
    /// Most servers agree on another output, so it is being rechecked.
    Contradicted,
    /// They differ, and too few others can show which is right. Two must agree on each answer.
    NoMajority,
}

impl<C: Code, T> Action<C, T> {
    pub(super) fn respond(
        client: T,
        deadline: Time,
        outcome: Result<Answer<C>, Miss>,
        now: Time,
    ) -> Self {
        // If we were paused ourselves, an output may be waiting that is no longer wanted.
        let cause = outcome.as_ref().err().map_or(Cause::OwnPause, |miss| miss.cause);
        let too_late = Refusal::Deadline.because(cause);
        Self::Respond { client, outcome: if now > deadline { Err(too_late) } else { outcome } }
    }
}

pub struct Answer<C: Code> {
    pub output: C::Output,
    /// `None` for an exact answer.
    pub reconstruction: Option<Reconstruction<C::Input>>,
}

/// How a reconstruction was made: enough for anyone to compute it again.
#[derive(Clone, Debug)]
pub struct Reconstruction<I> {
    /// Unique within one run of one frontend.
    pub group: u64,
    pub size: SizeId,
    pub slot: usize,
    pub confidence: f32,
    /// The group's queries, in slot order.
    pub members: Vec<I>,
    /// For each member, whether the decoder had its output.
    pub arrived: Vec<bool>,
}

/// A query that has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Miss {
    /// For its client.
    pub refusal: Refusal,
    /// For the operator.
    pub cause: Cause,
}

impl Miss {
    /// A lane could not decode its file. No client is told this: the edge decodes the file itself.
    pub const UNDECODED: Self = Self { refusal: Refusal::ModelFailed, cause: Cause::Decoding };
}

/// Where a missed query's time went, in the order of its path. The first three are the edge's to find.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// Its client sent it slowly, hung up, or was over its share.
    Client,
    /// It waited to be read, or the frontend had no room to read it.
    Socket,
    /// It was being decoded, or waited to be.
    Decoding,
    /// The network to the servers had no room for its bytes.
    Network,
    /// No server could have started it in time.
    NoRoom,
    /// It waited for a lane, and then had too little time left.
    ServerQueue,
    /// It ran on a live server, for longer than the deadline allows.
    SlowModel,
    /// Its server fell silent or was lost, or there was none.
    StalledServer,
    /// Its frontend was not running.
    OwnPause,
    /// It is malformed, the model fails on it, or it is in quarantine.
    Input,
}

impl Cause {
    pub const ALL: [Self; 10] = [
        Self::Client,
        Self::Socket,
        Self::Decoding,
        Self::Network,
        Self::NoRoom,
        Self::ServerQueue,
        Self::SlowModel,
        Self::StalledServer,
        Self::OwnPause,
        Self::Input,
    ];

    /// The word that programs read.
    pub fn name(self) -> &'static str {
        match self {
            Self::Client => "client",
            Self::Socket => "socket",
            Self::Decoding => "decoding",
            Self::Network => "network",
            Self::NoRoom => "no_room",
            Self::ServerQueue => "server_queue",
            Self::SlowModel => "slow_model",
            Self::StalledServer => "stalled_server",
            Self::OwnPause => "frontend_pause",
            Self::Input => "input",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|cause| cause.name() == name)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the model servers are full, or this frontend is; retry later, or add more of them")]
    Overloaded,
    #[error(
        "no model server with this version is reachable and in service; retry later, or see `tailcut status`"
    )]
    Unavailable,
    #[error("no answer was ready by the deadline; retry, or allow a longer `timeout`")]
    Deadline,
    #[error(
        "the model raised an error or gave NaN or infinity on each server that ran this input; check the input"
    )]
    ModelFailed,
    #[error(
        "the model crashed or hung more than once while it ran this input; check the input, or retry in a minute"
    )]
    Quarantined,
}

impl Refusal {
    pub fn because(self, cause: Cause) -> Miss {
        Miss { refusal: self, cause }
    }

    /// The word that programs read.
    pub fn reason(self) -> &'static str {
        match self {
            Self::Overloaded => "overloaded",
            Self::Unavailable => "unavailable",
            Self::Deadline => "deadline",
            Self::ModelFailed => "model_failed",
            Self::Quarantined => "quarantined",
        }
    }
}
