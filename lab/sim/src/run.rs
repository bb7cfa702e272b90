//! The loop that moves the world through time.

use std::time::Duration;

use serde::Serialize;
use tailcut_core::client::{self, Stats};
use tailcut_core::server::{self, PeerId};
use tailcut_core::{Time, frontend};
use tailcut_workload::{Change, Client, Node, Summary};

use crate::events::{Event, Packet, Relayed};
use crate::nodes::Channel;
use crate::world::{START, World};

/// A frontend that is busy for this long on end cannot keep time, as if it had been paused.
const SWAMPED: Duration = Duration::from_millis(1);

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub summary: Summary,
    /// Messages that only said that a server was alive, per query offered.
    pub health_messages: f64,
    /// Jobs sent, and so copies of an input on the network, per query offered.
    pub jobs: f64,
    /// All messages between frontends and servers, per query offered.
    pub messages: f64,
    /// With tailcut's client: its pings, and the calls that it sent again with a receipt and
    /// without one, per query offered.
    pub pings: f64,
    pub collected: f64,
    pub resent: f64,
    pub most_frontend_links: usize,
    pub most_server_links: usize,
    /// When a server took the poison.
    #[serde(skip)]
    pub poisonings: Vec<Duration>,
    /// The last time that any other input was refused as `quarantined`.
    #[serde(skip)]
    pub last_wrongly_quarantined: Option<Duration>,
    /// The most time that a query had left when it was rebuilt.
    #[serde(skip)]
    pub most_left_when_rebuilt: Duration,
    /// The first few broken promises, in words.
    pub violation_examples: Vec<String>,
}

impl World<'_> {
    pub fn run(mut self) -> Report {
        let servers = (0..self.servers.len()).map(Node::Server);
        for node in servers.chain((0..self.frontends.len()).map(Node::Frontend)) {
            self.agenda.add(Time::ZERO, Event::Boot(node));
            self.schedule_rollouts(node);
            self.plan_theft(node);
        }
        for fault in self.workload.fault_schedule(self.servers.len(), 0) {
            self.agenda.add(START + fault.at, Event::Fault(fault.node, fault.change));
        }
        if self.settings.client == Client::Tailcut {
            self.start_proxies();
        }
        (0..self.frontends.len()).for_each(|frontend| self.schedule_next_query(frontend));
        self.agenda.add(START, Event::Poison(0));

        let end = START + self.workload.end() + 2 * self.workload.longest_deadline();
        while let Some((at, event)) = self.agenda.pop().filter(|(at, _)| *at <= end) {
            self.now = at;
            if let Some(node) = self.deliver(event) {
                self.drive(node);
            }
        }
        self.report()
    }

    /// Applies an event, unless a fault holds it up. Returns the node that may now want to act.
    fn deliver(&mut self, event: Event) -> Option<Node> {
        if let Some(node) = self.held_up_by(&event) {
            self.condition(node).backlog.push(event);
            return None;
        }
        match event {
            Event::Due { home, image, stream } => {
                self.send_query(home, image, stream);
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
            Event::Fault(node, change) => {
                self.apply_fault(node, change);
                if matches!(change, Change::Resume | Change::Reconnect | Change::Kill) {
                    self.condition(node).last_held_up = self.now;
                    self.release_backlog(node);
                }
            }
            Event::Idle(node) => {
                let now = self.now;
                let condition = self.condition(node);
                if condition.busy_since.take().is_some_and(|since| now - since > SWAMPED) {
                    condition.last_held_up = now;
                }
                self.release_backlog(node);
            }
            Event::Steal(node) => self.condition(node).is_stolen = true,
            Event::GiveBack(node) => {
                self.plan_theft(node);
                self.condition(node).is_stolen = false;
                self.condition(node).last_held_up = self.now;
                self.release_backlog(node);
            }
            Event::Boot(node) => return self.boot(node),
            Event::Rollout(node) => return self.follow_rollouts(node),
        }
        None
    }

    /// A waking process reads everything that waits before it looks at its timers or acts.
    fn release_backlog(&mut self, node: Node) {
        let mut backlog = std::mem::take(&mut self.condition(node).backlog);
        backlog.sort_by_key(|event| matches!(event, Event::Tick(_)));
        let mut stirred: Vec<Node> =
            backlog.into_iter().filter_map(|held| self.deliver(held)).collect();
        stirred.sort();
        stirred.dedup();
        stirred.into_iter().for_each(|node| self.drive(node));
    }

    fn receive(&mut self, index: usize, packet: Packet) -> Option<Node> {
        let connection = &mut self.connections[index];
        let (link, peer) = (connection.link, PeerId(index as u64));
        let (frontend, server) = (connection.frontend, connection.server);
        match packet {
            Packet::Open if self.servers[server].core.is_none() => {
                self.transmit(index, Packet::ClosedByServer);
                None
            }
            Packet::Open => {
                connection.open_at_server = true;
                let open = &mut self.servers[server].connections;
                open.push(index);
                self.counters.most_server_links = self.counters.most_server_links.max(open.len());
                self.tell_server(server, server::Event::Connected(peer))
            }
            Packet::ToServer(message) if connection.open_at_server => {
                self.abort_if_cancelled(server, peer, &message);
                self.tell_server(server, server::Event::Message { peer, message })
            }
            Packet::ClosedByFrontend if connection.open_at_server => {
                connection.open_at_server = false;
                self.servers[server].connections.retain(|&open| open != index);
                self.tell_server(server, server::Event::Disconnected(peer))
            }
            Packet::ToFrontend(message) if connection.open_at_frontend => {
                self.tell_frontend(frontend, frontend::Event::Message { link, message })
            }
            Packet::ClosedByServer if connection.open_at_frontend => {
                connection.open_at_frontend = false;
                self.frontends[frontend].connections.remove(&link);
                self.tell_frontend(frontend, frontend::Event::LinkDown(link))
            }
            _ => None,
        }
    }

    fn receive_relayed(&mut self, index: usize, message: Relayed) -> Option<Node> {
        let Channel { proxy, link, frontend, open_at_frontend, .. } = self.channels[index];
        match message {
            Relayed::Open if self.frontends[frontend].core.is_none() => {
                self.relay(index, Relayed::ClosedByFrontend);
            }
            Relayed::Open => self.channels[index].open_at_frontend = true,
            Relayed::ToFrontend(message) if open_at_frontend => return self.serve(index, message),
            Relayed::ToFrontend(_) => {}
            Relayed::ToProxy(message) => {
                self.tell_proxy(proxy, client::Event::Message { link, message });
            }
            Relayed::ClosedByFrontend => self.tell_proxy(proxy, client::Event::LinkDown(link)),
        }
        None
    }

    /// Carries out everything that a node's core wants done, and sets its alarm.
    fn drive(&mut self, node: Node) {
        let next_tick = match node {
            Node::Frontend(index) => self.drive_frontend(index),
            Node::Server(index) => self.drive_server(index),
            Node::Control(_) => None,
        };
        if let Node::Frontend(index) = node {
            self.spend_cpu(index);
        }
        let Some(at) = next_tick.map(|at| at.max(self.now)) else { return };
        let alarm = &mut self.condition(node).alarm;
        if alarm.is_none_or(|set| at < set) {
            *alarm = Some(at);
            self.agenda.add(at, Event::Tick(node));
        }
    }

    fn spend_cpu(&mut self, index: usize) {
        let node = &mut self.frontends[index];
        let us =
            f64::from(std::mem::take(&mut node.unpaid_events)) * self.workload.network.frontend_us;
        if us > 0.0 {
            node.condition.busy_since = Some(self.now);
            let idle_at = self.now + Duration::from_secs_f64(us / 1e6);
            self.agenda.add(idle_at, Event::Idle(Node::Frontend(index)));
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

    fn report(mut self) -> Report {
        self.settle_open_queries();
        let mut summary = self.clients.tally.summary(self.counters.spent, self.servers.len());
        summary.violations = self.clients.violations;
        summary.cross_zone =
            self.counters.cross_zone_rows as f64 / self.counters.rows.max(1) as f64;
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
            most_left_when_rebuilt: self.counters.most_left_when_rebuilt,
            most_frontend_links: self.counters.most_frontend_links,
            most_server_links: self.counters.most_server_links,
            violation_examples: self.clients.violation_examples,
            summary,
        }
    }
}
