//! TCP, as far as it matters here: connections that deliver in order, after a delay.

use std::time::Duration;

use rand::Rng;
use rand_distr::Exp1;
use tailcut_core::client::FromClient;
use tailcut_core::protocol::{ToFrontend, ToServer, Update};
use tailcut_workload::{Node, Workload};

use crate::events::{Event, Packet, Relayed};
use crate::nodes::{Channel, Connection};
use crate::world::World;

/// From a client to its frontend, or back. Load generators run beside their frontends.
pub const HOP: Duration = Duration::from_micros(100);
/// A round trip for TCP and one for TLS, and then the end of the handshake is on its way.
const LEGS_TO_OPEN: usize = 5;

impl World<'_> {
    pub fn transmit(&mut self, connection: usize, packet: Packet) {
        let has_row = matches!(packet, Packet::ToServer(ToServer::Run(_)));
        if self.is_measuring() {
            let heartbeat =
                matches!(packet, Packet::ToFrontend(ToFrontend { update: Update::Heartbeat, .. }));
            self.counters.messages += 1;
            self.counters.jobs += u64::from(has_row);
            self.counters.heartbeats += u64::from(heartbeat);
        }
        let Connection { frontend, server, .. } = self.connections[connection];
        let legs = if matches!(packet, Packet::Open) { LEGS_TO_OPEN } else { 1 };
        let delay: Duration =
            (0..legs).map(|_| self.send(frontend, Node::Server(server), has_row)).sum();
        let arrival =
            &mut self.connections[connection].last_arrival[usize::from(packet.is_for_server())];
        *arrival = (self.now + delay).max(*arrival);
        self.agenda.add(*arrival, Event::Packet { connection, packet });
    }

    /// Counts a message between a frontend and the place of another node, and returns its delay.
    fn send(&mut self, frontend: usize, other: Node, has_row: bool) -> Duration {
        let Workload { fleet, network, .. } = self.workload;
        let crosses_zones = fleet.zone_of(Node::Frontend(frontend)) != fleet.zone_of(other);
        if has_row && self.is_measuring() {
            self.counters.rows += 1;
            self.counters.cross_zone_rows += u64::from(crosses_zones);
        }
        let free_at = &mut self.frontends[frontend].network_free_at;
        *free_at = self.now.max(*free_at) + Duration::from_secs_f64(network.packet_us / 1e6);
        let queued = *free_at - self.now;
        let jitter_ns = self.settings.jitter.as_nanos() as f64 * self.rng.sample::<f64, _>(Exp1);
        let assumed = self.settings.round_trip / 2 + Duration::from_nanos(jitter_ns as u64);
        queued + assumed + network.delay(crosses_zones, &mut self.rng)
    }

    pub fn relay(&mut self, channel: usize, message: Relayed) {
        let Channel { frontend, proxy, .. } = self.channels[channel];
        let has_row = matches!(message, Relayed::ToFrontend(FromClient::Call { .. }));
        // A proxy is in the zone of the frontend whose share of the traffic it has.
        let delay = self.send(frontend, Node::Frontend(proxy), has_row);
        let way = usize::from(message.is_for_frontend());
        let arrival = &mut self.channels[channel].last_arrival[way];
        *arrival = (self.now + delay).max(*arrival);
        self.agenda.add(*arrival, Event::Relayed { channel, message });
    }
}
