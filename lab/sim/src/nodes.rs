//! What the simulator knows of each node, and of the connections between them.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tailcut_core::client::{CallId, Client};
use tailcut_core::frontend::{Claim, Frontend, LinkId, Suspect};
use tailcut_core::protocol::Tag;
use tailcut_core::server::Server;
use tailcut_core::{PeerClock, Time};
use tailcut_workload::{Job, ModelClock, Progress};

use crate::events::{Event, Outcome, Receipt, Request, Symbolic};
use crate::symbols::{Symbol, SymbolCode};

/// Clients leave a frontend that has been silent for this long, as they do in `tailcut bench`.
const BALANCER_PATIENCE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Condition {
    pub dead: bool,
    pub paused: bool,
    pub cut: bool,
    /// Since when it has been spending CPU time, and so reading nothing.
    pub busy_since: Option<Time>,
    /// The share of its cores that a neighbour takes.
    pub starved: f64,
    /// Whether its thread's core has been taken, and until when it next will be.
    pub is_stolen: bool,
    pub theft_ends: Time,
    pub is_model_stalled: bool,
    pub link: Link,
    pub reconnected_at: Time,
    pub slowdown: Option<f64>,
    pub ready_at: Time,
    /// The last time that a pause or a cut began.
    pub held_up_at: Time,
    /// The last time that a pause or a cut ended. Until then it could not keep time.
    pub last_held_up: Time,
    /// Events that wait for a pause or a cut to end. TCP delivers late, but loses nothing.
    pub backlog: Vec<Event>,
    /// The tick that is on the agenda.
    pub alarm: Option<Time>,
}

#[derive(Default)]
pub struct Link {
    /// What a fault has capped it at.
    pub mbit: Option<f64>,
    /// When it will have carried all that is queued, outwards and inwards.
    pub free_at: [Time; 2],
}

impl Condition {
    pub fn is_deaf(&self) -> bool {
        self.paused || self.is_stolen || self.busy_since.is_some()
    }

    /// Whether a load balancer would send queries here.
    pub fn looks_ready(&self, now: Time) -> bool {
        let silent = (self.paused || self.cut) && now - self.held_up_at > BALANCER_PATIENCE;
        now >= self.ready_at && !silent
    }
}

#[derive(Default)]
pub struct FrontendNode {
    /// `None` while the process is not running. Clients are known by their query's input.
    pub core: Option<Frontend<SymbolCode, u64>>,
    pub condition: Condition,
    pub connections: FxHashMap<LinkId, usize>,
    /// The version that new queries get, and the one before it, which keeps the rest beside a canary.
    pub version: usize,
    pub old_version: usize,
    /// The queries that it has taken and not responded to.
    pub accepted: FxHashMap<u64, Accepted>,
    pub suspects: Vec<Suspect>,
    /// When its machine will have passed on all of the messages to and from it.
    pub network_free_at: Time,
    /// The queries and messages whose CPU time it has yet to spend.
    pub unpaid_events: u32,
}

pub struct Accepted {
    pub was_read_late: bool,
    /// As its frontend knows it.
    pub deadline: Time,
    pub request: Request,
    pub version: usize,
    pub proxy_call: Option<ProxyCall>,
}

/// What a frontend knows of a query that came from a proxy.
pub struct ProxyCall {
    pub channel: usize,
    pub id: CallId,
    pub receipt: Receipt,
    pub arrived: Time,
    /// When the frontend read it.
    pub received: Time,
}

impl ProxyCall {
    pub fn claim(&self, input: u64) -> Claim {
        let halves = [input, FxBuildHasher.hash_one(self.receipt.version)];
        let tag = Tag(std::array::from_fn(|at| halves[at / 8].to_le_bytes()[at % 8]));
        Claim { tag, servers: self.receipt.servers.clone() }
    }
}

#[derive(Default)]
pub struct ServerNode {
    /// `None` while the process is not running.
    pub core: Option<Server<Symbol, Symbol>>,
    pub condition: Condition,
    pub connections: Vec<usize>,
    pub lanes: Vec<Option<Running>>,
    pub started: u64,
    pub clock: ModelClock,
    /// The ends of inferences that a stall of the model has put off.
    pub stalled: Vec<Event>,
}

pub struct Running {
    /// What it was counted as, if it began while we measured.
    pub counted: Option<Job>,
    pub number: u64,
    pub progress: Progress,
    pub result: Outcome,
}

pub struct Proxy {
    pub core: Client<Symbolic>,
    pub channels: FxHashMap<LinkId, usize>,
    pub alarm: Option<Time>,
}

/// A connection's index is its id at the server.
pub struct Connection {
    pub frontend: usize,
    pub server: usize,
    pub link: LinkId,
    pub open_at_frontend: bool,
    pub open_at_server: bool,
    /// When the last packet each way arrives. None may overtake it.
    pub last_arrival: [Time; 2],
}

impl Connection {
    pub fn new(frontend: usize, link: LinkId, server: usize) -> Self {
        let last_arrival = [Time::ZERO; 2];
        Self { frontend, server, link, open_at_frontend: true, open_at_server: false, last_arrival }
    }
}

/// A connection from a proxy to a frontend.
pub struct Channel {
    pub proxy: usize,
    pub link: LinkId,
    pub frontend: usize,
    pub open_at_frontend: bool,
    pub clock: PeerClock,
    /// When the last message each way arrives. None may overtake it.
    pub last_arrival: [Time; 2],
}
