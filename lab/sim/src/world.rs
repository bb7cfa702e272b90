//! The simulated cluster, and the loop that moves it through time.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use tailcut_core::Time;
use tailcut_core::client::Stats;
use tailcut_core::frontend::{Ring, ServerInfo};
use tailcut_workload::{Change, Client, Node, Spent, Workload};

use crate::agenda::Agenda;
use crate::clients::{Clients, Request};
use crate::faults::Condition;
use crate::frontends::FrontendNode;
use crate::network::{Connection, Packet};
use crate::proxies::{Channel, Proxy, Relayed};
use crate::servers::{Outcome, ServerNode};
use crate::symbols::SymbolCode;
use crate::{Report, Settings};

pub enum Event {
    /// The next query of the clients that belong to this frontend is due.
    Due {
        home: usize,
        image: u32,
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
    Fault(Node, Change),
    /// A restarted node has its bundles, and opens its port.
    Boot(Node),
    /// The node looks at the rollouts' timetable.
    Rollout(Node),
}

#[derive(Default)]
pub struct Counters {
    pub spent: Spent,
    pub poisonings: Vec<Duration>,
    pub last_wrongly_quarantined: Option<Duration>,
    pub heartbeats: u64,
    pub messages: u64,
    pub jobs: u64,
    pub most_frontend_links: usize,
    pub most_server_links: usize,
}

pub struct World<'a> {
    pub workload: &'a Workload,
    pub settings: &'a Settings,
    pub now: Time,
    pub agenda: Agenda<Event>,
    pub rng: Pcg64Mcg,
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
        };
        let names = (0..fleet.frontends).map(|index| Node::Frontend(index).to_string().into());
        let code = |version| Arc::new(SymbolCode::new(version, settings));
        Self {
            workload,
            settings,
            now: Time::ZERO,
            agenda: Agenda::new(),
            rng: Pcg64Mcg::seed_from_u64(workload.seed),
            ring: Arc::new(Ring::new((0..servers).map(info).collect(), names.collect())),
            codes: (0..=workload.rollouts.len()).map(code).collect(),
            clients: Clients::new(workload),
            frontends: (0..fleet.frontends).map(|_| FrontendNode::default()).collect(),
            servers: (0..servers).map(|_| ServerNode::default()).collect(),
            connections: Vec::new(),
            proxies: Vec::new(),
            channels: Vec::new(),
            counters: Counters::default(),
        }
    }

    pub fn run(mut self) -> Report {
        let servers = (0..self.servers.len()).map(Node::Server);
        for node in servers.chain((0..self.frontends.len()).map(Node::Frontend)) {
            self.agenda.add(Time::ZERO, Event::Boot(node));
            self.schedule_rollouts(node);
        }
        for fault in self.workload.fault_schedule(self.servers.len(), 0) {
            self.agenda.add(START + fault.at, Event::Fault(fault.node, fault.change));
        }
        if self.settings.client == Client::Tailcut {
            self.start_proxies();
        }
        (0..self.frontends.len()).for_each(|frontend| self.schedule_next_query(frontend));
        self.agenda.add(START, Event::Poison(0));

        let end = START + self.workload.end() + 2 * self.workload.deadline();
        while let Some((at, event)) = self.agenda.pop().filter(|(at, _)| *at <= end) {
            self.now = at;
            if let Some(node) = self.deliver(event) {
                self.drive(node);
            }
        }
        self.report()
    }

    /// Applies an event, unless a fault holds it up. Returns the node that may now want to act.
    pub fn deliver(&mut self, event: Event) -> Option<Node> {
        if let Some(node) = self.held_up_by(&event) {
            self.condition(node).backlog.push(event);
            return None;
        }
        match event {
            Event::Due { home, image } => {
                self.send_query(home, image);
                self.schedule_next_query(home);
            }
            Event::Poison(turn) => self.send_poison(turn),
            Event::Suspects(frontend) => return self.read_suspects(frontend),
            Event::Request { frontend, request } => return self.take_request(frontend, request),
            Event::Packet { connection, packet } => return self.receive(connection, packet),
            Event::Relayed { channel, message } => return self.receive_relayed(channel, message),
            Event::ProxyTick(proxy) => self.tick_proxy(proxy),
            Event::Finished { server, lane, job, result } => {
                return self.finish_inference(server, lane, job, result);
            }
            Event::Tick(node) => return self.tick(node),
            Event::Fault(node, change) => self.apply_fault(node, change),
            Event::Boot(node) => return self.boot(node),
            Event::Rollout(node) => return self.follow_rollouts(node),
        }
        None
    }

    /// Carries out everything that a node's core wants done, and sets its alarm.
    pub fn drive(&mut self, node: Node) {
        let next_tick = match node {
            Node::Frontend(index) => self.drive_frontend(index),
            Node::Server(index) => self.drive_server(index),
            Node::Control(_) => None,
        };
        let Some(at) = next_tick.map(|at| at.max(self.now)) else { return };
        let alarm = &mut self.condition(node).alarm;
        if alarm.is_none_or(|set| at < set) {
            *alarm = Some(at);
            self.agenda.add(at, Event::Tick(node));
        }
    }

    fn tick(&mut self, node: Node) -> Option<Node> {
        let now = self.now;
        self.condition(node).alarm.take_if(|at| *at <= now)?;
        match node {
            Node::Frontend(index) => self.tell_frontend(index, tailcut_core::frontend::Event::Tick),
            // A server ticks whenever it is driven.
            Node::Server(_) => Some(node),
            Node::Control(_) => None,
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

    fn report(mut self) -> Report {
        self.settle_open_queries();
        let mut summary = self.clients.tally.summary(self.counters.spent, self.servers.len());
        summary.violations = self.clients.violations;
        summary.rollouts_finished = self.rollouts_finished();
        let per_call = |count: fn(Stats) -> u64| {
            let all = || self.proxies.iter().map(|proxy| proxy.core.status(self.now).stats);
            all().map(count).sum::<u64>() as f64
                / all().map(|it| it.calls).sum::<u64>().max(1) as f64
        };
        Report {
            pings: per_call(|stats| stats.pings),
            collected: per_call(|stats| stats.collected),
            resent: per_call(|stats| stats.resent),
            health_messages: summary.counts.per_query(self.counters.heartbeats as f64),
            messages: summary.counts.per_query(self.counters.messages as f64),
            jobs: summary.counts.per_query(self.counters.jobs as f64),
            poisonings: self.counters.poisonings,
            last_wrongly_quarantined: self.counters.last_wrongly_quarantined,
            most_frontend_links: self.counters.most_frontend_links,
            most_server_links: self.counters.most_server_links,
            violation_examples: self.clients.violation_examples,
            summary,
        }
    }
}

/// The workload's clock starts here, once the fleet has had time to connect.
pub const START: Time = Time::from_nanos(1_000_000_000);
