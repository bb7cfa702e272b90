//! The state of the simulated cluster.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use tailcut_core::frontend::{self, Ring, ServerInfo};
use tailcut_core::{Time, server};
use tailcut_workload::{Arrivals, Node, Spent, Tally, Workload};

use crate::agenda::Agenda;
use crate::events::Event;
use crate::nodes::{Channel, Condition, Connection, FrontendNode, Proxy, ServerNode};
use crate::settings::Settings;
use crate::symbols::{Symbol, SymbolCode};

/// The workload's clock starts here, once the fleet has had time to connect.
pub const START: Time = Time::from_nanos(1_000_000_000);

/// As many as the demo has.
const IMAGES: usize = 10_000;

pub struct Clients {
    pub arrivals: Vec<Arrivals>,
    pub tally: Tally,
    pub violations: u64,
    pub violation_examples: Vec<String>,
}

impl Clients {
    pub fn new(workload: &Workload) -> Self {
        Self {
            arrivals: (0..workload.fleet.frontends)
                .map(|home| workload.arrivals(home, IMAGES))
                .collect(),
            tally: Tally::new(workload),
            violations: 0,
            violation_examples: Vec::new(),
        }
    }
}

#[derive(Default)]
pub struct Counters {
    pub spent: Spent,
    pub poisonings: Vec<Duration>,
    pub last_wrongly_quarantined: Option<Duration>,
    pub most_left_when_rebuilt: Duration,
    pub heartbeats: u64,
    pub messages: u64,
    pub jobs: u64,
    /// The messages with an input in them, which are nearly all of the bytes.
    pub rows: u64,
    pub cross_zone_rows: u64,
    pub most_frontend_links: usize,
    pub most_server_links: usize,
}

pub struct World<'a> {
    pub workload: &'a Workload,
    pub settings: &'a Settings,
    pub now: Time,
    pub agenda: Agenda<Event>,
    pub rng: Pcg64Mcg,
    /// Apart, so that two policies with one seed meet the same pauses.
    pub pauses_rng: Pcg64Mcg,
    pub ring: Arc<Ring>,
    pub codes: Vec<Arc<SymbolCode>>,
    pub clients: Clients,
    pub frontends: Vec<FrontendNode>,
    pub servers: Vec<ServerNode>,
    pub connections: Vec<Connection>,
    /// Empty with stock clients.
    pub proxies: Vec<Proxy>,
    pub channels: Vec<Channel>,
    pub counters: Counters,
}

impl<'a> World<'a> {
    pub fn new(workload: &'a Workload, settings: &'a Settings) -> Self {
        let fleet = &workload.fleet;
        let servers = fleet.grown_by(settings.policy.spare(fleet.spare));
        let info = |index| ServerInfo {
            name: Node::Server(index).to_string().into(),
            address: index.to_string().into(),
            rack: fleet.rack_of(index).to_string().into(),
            zone: fleet.zone_name(Node::Server(index)).unwrap_or_default().into(),
        };
        let names = (0..fleet.frontends).map(|index| Node::Frontend(index).to_string().into());
        let zone = |node: Node| Some((node.to_string().into(), fleet.zone_name(node)?.into()));
        let zones = (0..fleet.frontends).map(Node::Frontend).filter_map(zone).collect();
        let code = |version| Arc::new(SymbolCode::new(version, settings));
        Self {
            workload,
            settings,
            now: Time::ZERO,
            agenda: Agenda::new(),
            rng: Pcg64Mcg::seed_from_u64(workload.seed),
            pauses_rng: Pcg64Mcg::seed_from_u64(!workload.seed),
            ring: Arc::new(
                Ring::new((0..servers).map(info).collect(), names.collect()).with_zones(zones),
            ),
            codes: (0..=workload.rollouts.len() + settings.senders.len()).map(code).collect(),
            clients: Clients::new(workload),
            frontends: (0..fleet.frontends).map(|_| FrontendNode::default()).collect(),
            servers: (0..servers).map(|_| ServerNode::default()).collect(),
            connections: Vec::new(),
            proxies: Vec::new(),
            channels: Vec::new(),
            counters: Counters::default(),
        }
    }

    pub fn condition(&mut self, node: Node) -> &mut Condition {
        match node {
            Node::Frontend(index) => &mut self.frontends[index].condition,
            Node::Server(index) => &mut self.servers[index].condition,
            Node::Control(_) => unreachable!("the simulated fleet has no control nodes"),
        }
    }

    /// The time on the workload's clock.
    pub fn elapsed(&self) -> Duration {
        self.now - START
    }

    pub fn is_measuring(&self) -> bool {
        self.clients.tally.measures(self.elapsed())
    }

    pub fn tell_frontend(
        &mut self,
        index: usize,
        event: frontend::Event<SymbolCode, u64>,
    ) -> Option<Node> {
        let node = &mut self.frontends[index];
        node.unpaid_events += u32::from(!matches!(event, frontend::Event::Tick));
        node.core.as_mut()?.handle(event, self.now);
        Some(Node::Frontend(index))
    }

    pub fn tell_server(
        &mut self,
        index: usize,
        event: server::Event<Symbol, Symbol>,
    ) -> Option<Node> {
        self.servers[index].core.as_mut()?.handle(event, self.now);
        Some(Node::Server(index))
    }
}
