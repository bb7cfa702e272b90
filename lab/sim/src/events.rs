//! Everything that can be on the agenda.

use std::time::Duration;

use smallvec::SmallVec;
use tailcut_core::Digest;
use tailcut_core::client::{FromClient, FromFrontend, Payload};
use tailcut_core::frontend::{Cause, ServerId};
use tailcut_core::protocol::{DropReason, RanOn, ToFrontend, ToServer};
use tailcut_workload::{Change, Ending, Node};

use crate::symbols::Symbol;

pub enum Event {
    /// The next query of the clients that belong to this frontend is due.
    Due {
        home: usize,
        image: u32,
        stream: u16,
    },
    Request {
        frontend: usize,
        request: Request,
    },
    Packet {
        connection: usize,
        packet: Packet,
    },
    Relayed {
        channel: usize,
        message: Relayed,
    },
    ProxyTick(usize),
    /// The poison is due, having been sent this many times.
    Poison(usize),
    /// `job` tells this inference from a later one on its lane, after an abort or a restart.
    Finished {
        server: usize,
        lane: usize,
        job: u64,
        result: Outcome,
    },
    /// The store tells this frontend that another has changed its list.
    Suspects(usize),
    Tick(Node),
    /// The node has spent the CPU time of its last events.
    Idle(Node),
    /// The node's host takes its core.
    Steal(Node),
    GiveBack(Node),
    Fault(Node, Change),
    /// A restarted node has its bundles, and opens its port.
    Boot(Node),
    /// The node looks at the rollouts' timetable.
    Rollout(Node),
}

#[derive(Clone, Copy)]
pub struct Request {
    /// The frontend that the client belongs to, which may not be the one that it reached.
    pub home: usize,
    pub due: Duration,
    /// Its place in `traffic.streams`.
    pub stream: u16,
    /// Mostly random, so it also names the query.
    pub input: u64,
}

pub type Outcome = (Result<(Digest, Symbol), DropReason>, RanOn);

pub enum Packet {
    Open,
    ToServer(ToServer<Symbol>),
    ClosedByFrontend,
    ToFrontend(ToFrontend<Symbol>),
    ClosedByServer,
}

impl Packet {
    pub fn is_for_server(&self) -> bool {
        matches!(self, Self::Open | Self::ToServer(_) | Self::ClosedByFrontend)
    }
}

pub enum Relayed {
    Open,
    ToFrontend(FromClient<Symbolic>),
    ToProxy(FromFrontend<Symbolic>),
    ClosedByFrontend,
}

impl Relayed {
    pub fn is_for_frontend(&self) -> bool {
        matches!(self, Self::Open | Self::ToFrontend(_))
    }
}

pub struct Symbolic;

impl Payload for Symbolic {
    type Caller = Request;
    type Request = Request;
    type Receipt = Receipt;
    type Response = (Ending, Cause);
}

#[derive(Clone)]
pub struct Receipt {
    pub version: usize,
    pub servers: SmallVec<[ServerId; 2]>,
}
