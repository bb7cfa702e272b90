//! What a driver hands to a [`Frontend`](super::Frontend), and what it gets back.

use std::sync::Arc;

use super::{Claim, Ring, ServerInfo, Suspect, Tenant, VersionStatus};
use crate::protocol::{ToFrontend, ToServer};
use crate::{Code, SizeId, Time};

/// One connection to a server. A reconnection gets a new id, so stale events do no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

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
    /// When the client needs the response in hand.
    pub deadline: Time,
    pub exact_only: bool,
    pub min_confidence: f32,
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
        outcome: Result<Answer<C>, Refusal>,
    },
    /// A version's reconstructions have just been stopped or resumed. Only the operator cares.
    CrossedFloor(VersionStatus<C>),
    /// The inputs that other frontends should beware of. It replaces the last list.
    Share(Vec<Suspect>),
    /// A server gave a wrong output. It has been ejected, unless too many are out already.
    Convicted {
        server: ServerInfo,
        code: Arc<C>,
        ejected: bool,
    },
}

/// Why a link is closed from our side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Disconnect {
    #[error("nearer servers are enough")]
    Unneeded,
    #[error("it did not say in time what it serves")]
    NoGreeting,
    #[error("it still holds a job long past its deadline; it is frozen, or out of reach")]
    Stuck,
    #[error("it answered with another bundle than the one asked for; check what it runs")]
    WrongBundle,
    #[error("it sent a malformed output, or news of a job that it never got; check what it runs")]
    Garbage,
}

impl Disconnect {
    /// The word that programs read.
    pub fn reason(self) -> &'static str {
        match self {
            Self::Unneeded => "unneeded",
            Self::NoGreeting => "no_greeting",
            Self::Stuck => "stuck",
            Self::WrongBundle => "wrong_bundle",
            Self::Garbage => "garbage",
        }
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the model servers are full, or this frontend is; retry later, or add more of them")]
    Overloaded,
    #[error("no model server with this version is reachable; retry later, or check the servers")]
    Unavailable,
    #[error("no answer was ready by the deadline; retry, or allow a longer `timeout`")]
    Deadline,
    #[error("the model fails on this input, or gives NaN or infinity for it; do not retry it")]
    ModelFailed,
    #[error(
        "model servers failed while they ran this input, which may be innocent; retry in a few seconds"
    )]
    Quarantined,
    #[error("model servers crashed or hung while they ran this input; do not retry it")]
    Poison,
}

impl Refusal {
    pub const ALL: [Self; 6] = [
        Self::Overloaded,
        Self::Unavailable,
        Self::Deadline,
        Self::ModelFailed,
        Self::Quarantined,
        Self::Poison,
    ];

    /// The word that programs read.
    pub fn reason(self) -> &'static str {
        match self {
            Self::Overloaded => "overloaded",
            Self::Unavailable => "unavailable",
            Self::Deadline => "deadline",
            Self::ModelFailed => "model_failed",
            Self::Quarantined => "quarantined",
            Self::Poison => "poison",
        }
    }
}
