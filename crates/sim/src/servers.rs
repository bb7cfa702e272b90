//! The simulator's driver for model servers.

use std::time::Duration;

use rand::Rng;
use rand_distr::StandardNormal;
use tailcut_core::protocol::ToServer;
use tailcut_core::server::{self, Action, PeerId, Server};
use tailcut_core::{Digest, Time};
use tailcut_workload::Node;

use crate::faults::Condition;
use crate::network::Packet;
use crate::symbols::Symbol;
use crate::world::{Event, World};

#[derive(Default)]
pub struct ServerNode {
    /// `None` while the process is not running.
    pub core: Option<Server<Symbol, Symbol>>,
    pub condition: Condition,
    pub connections: Vec<usize>,
    /// For each lane, the number of the inference on it, or 0.
    running: Vec<u64>,
    started: u64,
}

impl World<'_> {
    pub fn boot_server(&mut self, index: usize) {
        let (node, lanes) = (&mut self.servers[index], self.workload.service.lanes);
        node.core = Some(Server::new(lanes));
        node.running = vec![0; lanes.into()];
    }

    pub fn kill_server(&mut self, index: usize) {
        self.servers[index].core = None;
        for connection in std::mem::take(&mut self.servers[index].connections) {
            self.connections[connection].open_at_server = false;
            self.transmit(connection, Packet::ClosedByServer);
        }
    }

    pub fn tell_server(
        &mut self,
        index: usize,
        event: server::Event<Symbol, Symbol>,
    ) -> Option<Node> {
        self.servers[index].core.as_mut()?.handle(event, self.now);
        Some(Node::Server(index))
    }

    pub fn drive_server(&mut self, index: usize) -> Option<Time> {
        self.tell_server(index, server::Event::Tick)?;
        while let Some(action) = self.servers[index].core.as_mut()?.poll_action(self.now) {
            match action {
                Action::Send { peer, message } => {
                    self.transmit(peer.0 as usize, Packet::ToFrontend(message));
                }
                Action::Start { lane, bundle, input, .. } => {
                    self.start_inference(index, lane, (bundle, input.infer(bundle)));
                }
            }
        }
        self.servers[index].core.as_ref()?.next_tick()
    }

    /// Its time runs on through a pause of the process, as it would on an accelerator.
    fn start_inference(&mut self, server: usize, lane: usize, result: (Digest, Symbol)) {
        self.counters.inferences += u64::from(self.is_measuring());
        let (node, service) = (&mut self.servers[server], &self.workload.service);
        node.started += 1;
        node.running[lane] = node.started;
        let luck = (service.sigma * self.rng.sample::<f64, _>(StandardNormal)).exp();
        let ms = service.median_ms * luck * node.condition.slowdown.unwrap_or(1.0);
        let done = self.now + Duration::from_nanos((ms * 1e6) as u64);
        self.agenda.add(done, Event::Finished { server, lane, job: node.started, result });
    }

    pub fn finish_inference(
        &mut self,
        server: usize,
        lane: usize,
        job: u64,
        result: (Digest, Symbol),
    ) -> Option<Node> {
        if self.servers[server].running[lane] != job {
            return None;
        }
        self.tell_server(server, server::Event::Finished { lane, result: Some(result) })
    }

    pub fn abort_if_cancelled(&mut self, server: usize, peer: PeerId, message: &ToServer<Symbol>) {
        let node = &mut self.servers[server];
        if let (true, ToServer::Cancel(job)) = (self.settings.abortable, message)
            && let Some(lane) = node.core.as_ref().and_then(|core| core.lane_of(peer, *job))
        {
            node.running[lane] = 0;
            self.tell_server(server, server::Event::Finished { lane, result: None });
        }
    }
}
