//! TCP, as far as it matters here: connections that deliver in order, after a delay, over links that
//! carry so many bytes a second.

use std::time::Duration;

use rand::Rng;
use rand_distr::Exp1;
use tailcut_core::client::FromClient;
use tailcut_core::protocol::{ToFrontend, ToServer, Update};
use tailcut_core::{Code, Role, Time};
use tailcut_workload::{Node, Workload};

use crate::events::{Event, Packet, Relayed};
use crate::nodes::{Channel, Connection};
use crate::symbols::Symbol;
use crate::world::World;

/// From a client to its frontend, or back. Load generators run beside their frontends.
pub const HOP: Duration = Duration::from_micros(100);
/// A round trip for TCP and one for TLS, and then the end of the handshake is on its way.
const LEGS_TO_OPEN: usize = 5;
/// The least that Linux waits before it sends a lost packet again.
const RETRANSMISSION: Duration = Duration::from_millis(200);
/// What a message has besides any input.
const HEADER_BYTES: usize = 100;
/// Bits on a wire for each byte of a TCP stream.
const WIRE_BITS: f64 = 8.0 * 1538.0 / 1448.0;

impl World<'_> {
    pub fn transmit(&mut self, connection: usize, packet: Packet) {
        let input = match &packet {
            Packet::ToServer(ToServer::Run(job)) => Some(self.codes[0].bytes(job.role, &job.input)),
            _ => None,
        };
        if self.is_measuring() {
            let heartbeat =
                matches!(packet, Packet::ToFrontend(ToFrontend { update: Update::Heartbeat, .. }));
            self.counters.messages += 1;
            self.counters.jobs += u64::from(input.is_some());
            self.counters.heartbeats += u64::from(heartbeat);
        }
        let Connection { frontend, server, .. } = self.connections[connection];
        let legs = if matches!(packet, Packet::Open) { LEGS_TO_OPEN } else { 1 };
        let delay: Duration =
            (0..legs).map(|_| self.send(frontend, Node::Server(server), input.is_some())).sum();
        let mut ends = [Some(Node::Server(server)), Some(Node::Frontend(frontend))];
        ends.rotate_left(packet.is_for_server().into());
        let carried = self.carry(ends, input.unwrap_or(0));
        let arrival =
            &mut self.connections[connection].last_arrival[usize::from(packet.is_for_server())];
        *arrival = (carried + delay).max(*arrival);
        self.agenda.add(*arrival, Event::Packet { connection, packet });
    }

    /// When the sender's link and the receiver's will both have carried a message, which has an input
    /// of so many bytes. A proxy is no node, and its link has no limit.
    fn carry(&mut self, ends: [Option<Node>; 2], input: usize) -> Time {
        let bytes = HEADER_BYTES + input;
        let (mut starts, mut carried, usual) = (self.now, self.now, self.workload.network.mbit);
        for (way, node) in ends.into_iter().enumerate() {
            let Some(link) = node.map(|node| &mut self.condition(node).link) else { continue };
            let Some(mbit) = link.mbit.into_iter().chain(usual).reduce(f64::min) else { continue };
            // Its first packets cross the second link while its last are still on the first.
            starts = starts.max(link.free_at[way]);
            link.free_at[way] =
                starts + Duration::from_secs_f64(bytes as f64 * WIRE_BITS / mbit / 1e6);
            carried = carried.max(link.free_at[way]);
        }
        carried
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
        queued + assumed + network.delay(crosses_zones, &mut self.rng) + self.spell_delay()
    }

    fn spell_delay(&mut self) -> Duration {
        let spell = self.settings.machines.bad_spell.as_ref();
        spell.filter(|it| it.during.contains(&self.elapsed())).map_or(Duration::ZERO, |it| {
            it.delay + RETRANSMISSION * self.rng.random_bool(it.loss).into()
        })
    }

    pub fn relay(&mut self, channel: usize, message: Relayed) {
        let Channel { frontend, proxy, .. } = self.channels[channel];
        let input = match &message {
            Relayed::ToFrontend(FromClient::Call { request, .. }) => {
                Some(self.codes[0].bytes(Role::Model, &Symbol::One(request.input)))
            }
            _ => None,
        };
        // A proxy is in the zone of the frontend whose share of the traffic it has.
        let delay = self.send(frontend, Node::Frontend(proxy), input.is_some());
        let way = usize::from(message.is_for_frontend());
        let mut ends = [Some(Node::Frontend(frontend)), None];
        ends.rotate_left(way);
        let carried = self.carry(ends, input.unwrap_or(0));
        let arrival = &mut self.channels[channel].last_arrival[way];
        *arrival = (carried + delay).max(*arrival);
        self.agenda.add(*arrival, Event::Relayed { channel, message });
    }
}
