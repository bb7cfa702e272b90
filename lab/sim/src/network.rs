//! TCP, as far as it matters here: connections that deliver in order, after a delay.

use std::time::Duration;

use rand::Rng;
use rand_distr::Exp1;
use tailcut_core::protocol::{ToFrontend, ToServer, Update};

use crate::events::{Event, Packet, Relayed};
use crate::world::World;

/// From a client to its frontend, or back. Load generators run beside their frontends.
pub const HOP: Duration = Duration::from_micros(100);
/// A round trip for TCP and one for TLS, and then the end of the handshake is on its way.
const LEGS_TO_OPEN: usize = 5;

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

    fn network_delay(&mut self) -> Duration {
        let jitter_ns = self.settings.jitter.as_nanos() as f64 * self.rng.sample::<f64, _>(Exp1);
        self.settings.round_trip / 2 + Duration::from_nanos(jitter_ns as u64)
    }

    pub fn relay(&mut self, channel: usize, message: Relayed) {
        let delay = self.network_delay();
        let way = usize::from(message.is_for_frontend());
        let arrival = &mut self.channels[channel].last_arrival[way];
        *arrival = (self.now + delay).max(*arrival);
        self.agenda.add(*arrival, Event::Relayed { channel, message });
    }
}
