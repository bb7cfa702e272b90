//! What a driver hands to a [`Client`](super::Client), what it gets back, and what a client and a
//! frontend say to each other.

use std::sync::Arc;
use std::time::Duration;

use crate::frontend::Refusal;
use crate::protocol::LinkId;
use crate::{Point, Time};

/// What a client carries and never looks into.
pub trait Payload {
    /// The right to answer one call. It moves in and out again, so there is no second outcome.
    type Caller;
    type Request: Clone;
    type Receipt: Clone;
    type Response;
}

/// Chosen by the driver, and never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

pub enum Event<C: Payload> {
    Call {
        id: CallId,
        caller: C::Caller,
        request: C::Request,
        arrived: Time,
        /// With `None` it is the frontends' usual one, unless a receipt names another by then.
        timeout: Option<Duration>,
    },
    /// The caller no longer waits. Its call ends without an [`Action::Respond`].
    HungUp(CallId),
    Message {
        link: LinkId,
        message: FromFrontend<C>,
    },
    /// More of a long response has come. Whatever its frontend has said since is behind it.
    Receiving {
        link: LinkId,
        id: CallId,
        /// At its pace so far.
        ends_at: Time,
    },
    LinkDown(LinkId),
    /// The addresses of all frontends, at the start and whenever they change.
    Frontends(Vec<Arc<str>>),
    /// The time from [`Client::next_tick`](super::Client::next_tick) has come. Deliver any waiting
    /// messages first.
    Tick,
}

pub enum Action<C: Payload> {
    /// Try once, and report failure as [`Event::LinkDown`]. Messages sent meanwhile must be queued.
    Connect {
        link: LinkId,
        address: Arc<str>,
    },
    Disconnect(LinkId),
    Send {
        link: LinkId,
        message: FromClient<C>,
    },
    /// A frontend's response, which may be a refusal, or else the client's own refusal.
    Respond {
        caller: C::Caller,
        outcome: Result<Reply<C>, Refusal>,
    },
}

pub struct Reply<C: Payload> {
    pub frontend: Arc<str>,
    pub response: C::Response,
}

/// Times are on the client's clock. They let a frontend that wakes see how stale its socket is.
pub enum FromClient<C: Payload> {
    Call {
        id: CallId,
        request: C::Request,
        /// From a frontend that has since fallen silent, or refused. It holds the call's version.
        receipt: Option<C::Receipt>,
        arrived: Time,
        sent_at: Time,
    },
    /// The call has had its outcome elsewhere, and needs no response.
    Cancel(CallId),
    Ping {
        sent_at: Time,
    },
}

pub enum FromFrontend<C: Payload> {
    /// The frontend has read all that it could. It says so when pinged, when it begins to drain,
    /// and now and then while a long request holds up a ping.
    Alive {
        ready: bool,
        /// The deadline of a request that names none, as a rule.
        usual_timeout: Option<Duration>,
        point: Point,
        /// Whether it is in another zone than the client.
        is_remote: bool,
    },
    /// The call's jobs have left for their servers. It replaces any earlier receipt.
    Receipt {
        id: CallId,
        receipt: C::Receipt,
        /// The deadline that the call really has.
        timeout: Duration,
        /// How long the frontend has had the call. The rest of our wait was the round trip.
        held: Duration,
        /// Where its latest job went.
        server: Point,
    },
    Response {
        id: CallId,
        response: C::Response,
        refusal: Option<Refusal>,
    },
    /// So many photos wait there for a core to be decoded on, whoever sent them.
    Decoding {
        waiting: usize,
    },
    /// A response which says that there is no such model or version.
    Unknown {
        id: CallId,
        response: C::Response,
    },
}

pub struct Status {
    /// Frontends that have said that they are ready, and have not failed since.
    pub ready: usize,
    pub is_connecting: bool,
    pub stats: Stats,
}

/// Counts since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub calls: u64,
    pub pings: u64,
    /// Times that a call was sent to another zone.
    pub cross_zone: u64,
    /// Times that a frontend let a ping go unanswered.
    pub silences: u64,
    /// Calls sent on with a receipt, which costs no inference.
    pub collected: u64,
    /// Calls sent on without one, after a silence, a lost connection or a refusal.
    pub resent: u64,
}
