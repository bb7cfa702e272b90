//! TCP, as far as it matters here: connections that deliver in order, after a delay.

use std::time::Duration;

use rand::Rng;
use rand_distr::Exp1;
use tailcut_core::Time;
use tailcut_core::frontend::{self, LinkId};
use tailcut_core::protocol::{ToFrontend, ToServer, Update};
use tailcut_core::server::{self, PeerId};
use tailcut_workload::Node;

use crate::symbols::Symbol;
use crate::world::{Event, World};

/// A round trip for TCP and one for TLS, and then the end of the handshake is on its way.
const LEGS_TO_OPEN: usize = 5;

/// A connection's index is its id at the server.
pub struct Connection {
    pub frontend: usize,
    pub server: usize,
    pub link: LinkId,
    pub open_at_frontend: bool,
    pub open_at_server: bool,
    /// When the last packet each way arrives. None may overtake it.
    last_arrival: [Time; 2],
}

pub enum Packet {
    Open,
    ToServer(ToServer<Symbol>),
    ClosedByFrontend,
    ToFrontend(ToFrontend<Symbol>),
    ClosedByServer,
}

impl Connection {
    pub fn new(frontend: usize, link: LinkId, server: usize) -> Self {
        let last_arrival = [Time::ZERO; 2];
        Self { frontend, server, link, open_at_frontend: true, open_at_server: false, last_arrival }
    }
}

impl Packet {
    pub fn is_for_server(&self) -> bool {
        matches!(self, Self::Open | Self::ToServer(_) | Self::ClosedByFrontend)
    }
}

impl World<'_> {
    pub fn transmit(&mut self, connection: usize, packet: Packet) {
        if self.is_measuring() {
            let heartbeat =
                matches!(packet, Packet::ToFrontend(ToFrontend { update: Update::Heartbeat, .. }));
            self.counters.messages += 1;
            self.counters.jobs += u64::from(matches!(packet, Packet::ToServer(ToServer::Run(_))));
            self.counters.heartbeats += u64::from(heartbeat);
        }
        let legs = if matches!(packet, Packet::Open) { LEGS_TO_OPEN } else { 1 };
        let delay: Duration = (0..legs).map(|_| self.network_delay()).sum();
        let arrival =
            &mut self.connections[connection].last_arrival[usize::from(packet.is_for_server())];
        *arrival = (self.now + delay).max(*arrival);
        self.agenda.add(*arrival, Event::Packet { connection, packet });
    }

    pub fn network_delay(&mut self) -> Duration {
        let jitter_ns = self.settings.jitter.as_nanos() as f64 * self.rng.sample::<f64, _>(Exp1);
        self.settings.round_trip / 2 + Duration::from_nanos(jitter_ns as u64)
    }

    pub fn receive(&mut self, index: usize, packet: Packet) -> Option<Node> {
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
}
