//! The simulator's driver for frontends.

use std::time::Duration;

use rand::Rng;
use rustc_hash::FxHashMap;
use tailcut_core::Time;
use tailcut_core::frontend::{Action, Cause, Config, Event, Frontend, LinkId, Query, Suspect};
use tailcut_core::protocol::{Job, ToServer};
use tailcut_workload::{Ending, Node};

use crate::clients::Request;
use crate::faults::Condition;
use crate::network::{Connection, Packet};
use crate::proxies::ProxyCall;
use crate::symbols::{Symbol, SymbolCode};
use crate::world::{self, World};

const THROUGH_THE_STORE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct FrontendNode {
    /// `None` while the process is not running. Clients are known by their query's input.
    pub core: Option<Frontend<SymbolCode, u64>>,
    pub condition: Condition,
    pub connections: FxHashMap<LinkId, usize>,
    /// The version that new queries get.
    pub version: usize,
    /// The queries that it has taken and not responded to.
    pub accepted: FxHashMap<u64, Accepted>,
    suspects: Vec<Suspect>,
}

pub struct Accepted {
    pub request: Request,
    pub version: usize,
    pub proxy_call: Option<ProxyCall>,
}

impl World<'_> {
    pub fn boot_frontend(&mut self, index: usize) {
        let config = Config {
            name: Node::Frontend(index).to_string().into(),
            policy: self.settings.policy,
            spare: self.workload.fleet.spare,
            margin: Config::DEFAULT_MARGIN,
            agreement_floor: None,
            seed: self.rng.random(),
        };
        self.frontends[index].core = Some(Frontend::new(config));
        self.tell_frontend(index, Event::Fleet(self.ring.clone()));
        self.read_suspects(index);
    }

    pub fn kill_frontend(&mut self, index: usize) {
        self.frontends[index].core = None;
        for (_, connection) in std::mem::take(&mut self.frontends[index].connections) {
            self.hang_up(connection);
        }
        self.close_channels_of(index);
        let accepted = std::mem::take(&mut self.frontends[index].accepted);
        for lost in accepted.into_values().filter(|accepted| accepted.proxy_call.is_none()) {
            self.record(&lost.request, Ending::Broken, Cause::OwnPause);
        }
    }

    pub fn take_request(&mut self, index: usize, request: Request) -> Option<Node> {
        if self.frontends[index].core.is_none() {
            self.record(&request, Ending::Broken, Cause::OwnPause);
            return None;
        }
        self.submit(index, request, None)
    }

    pub fn submit(
        &mut self,
        index: usize,
        request: Request,
        proxy_call: Option<ProxyCall>,
    ) -> Option<Node> {
        let node = &mut self.frontends[index];
        let (version, arrived) = proxy_call
            .as_ref()
            .map_or((node.version, self.now), |it| (it.receipt.version, it.arrived));
        let query = Query {
            client: request.input,
            code: self.codes[version].clone(),
            input: Symbol::One(request.input),
            claim: proxy_call.as_ref().map(|proxy_call| proxy_call.claim(request.input)),
            deadline: arrived + self.workload.deadline(),
            tenant: Default::default(),
            exact_only: false,
            min_confidence: 0.0,
            most_rebuilt: self.settings.most_rebuilt,
        };
        node.accepted.insert(request.input, Accepted { request, version, proxy_call });
        self.tell_frontend(index, Event::Query(query))
    }

    pub fn read_suspects(&mut self, index: usize) -> Option<Node> {
        let others = self.frontends.iter().enumerate().filter(|&(other, _)| other != index);
        let suspects = others.flat_map(|(_, node)| node.suspects.clone()).collect();
        self.tell_frontend(index, Event::Suspects(suspects))
    }

    pub fn tell_frontend(&mut self, index: usize, event: Event<SymbolCode, u64>) -> Option<Node> {
        self.frontends[index].core.as_mut()?.handle(event, self.now);
        Some(Node::Frontend(index))
    }

    pub fn drive_frontend(&mut self, index: usize) -> Option<Time> {
        while let Some(action) = self.frontends[index].core.as_mut()?.poll_action() {
            let connections = &mut self.frontends[index].connections;
            match action {
                Action::Connect { link, address } => {
                    let server = address.parse().expect("a simulated address is a server's index");
                    connections.insert(link, self.connections.len());
                    let most = &mut self.counters.most_frontend_links;
                    *most = connections.len().max(*most);
                    self.connections.push(Connection::new(index, link, server));
                    self.transmit(self.connections.len() - 1, Packet::Open);
                }
                Action::CrossedFloor(_) | Action::Differed { .. } => {}
                Action::Share(suspects) => {
                    self.frontends[index].suspects = suspects;
                    for other in (0..self.frontends.len()).filter(|&other| other != index) {
                        self.agenda
                            .add(self.now + THROUGH_THE_STORE, world::Event::Suspects(other));
                    }
                }
                Action::Disconnect(link, _) => {
                    if let Some(connection) = connections.remove(&link) {
                        self.hang_up(connection);
                    }
                }
                Action::Send { link, message } => {
                    if let Some(&connection) = connections.get(&link) {
                        if let ToServer::Run(Job { keep: Some(keep), .. }) = message {
                            self.send_receipt(index, keep.tag, self.connections[connection].server);
                        }
                        self.transmit(connection, Packet::ToServer(message));
                    }
                }
                Action::Respond { client, outcome } => self.take_response(index, client, outcome),
            }
        }
        self.frontends[index].core.as_ref()?.next_tick()
    }

    fn hang_up(&mut self, connection: usize) {
        self.connections[connection].open_at_frontend = false;
        self.transmit(connection, Packet::ClosedByFrontend);
    }
}
