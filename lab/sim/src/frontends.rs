//! The simulator's driver for frontends, with their end of the proxies' connections.

use std::time::Duration;

use rand::Rng;
use smallvec::SmallVec;
use tailcut_core::client::{FromClient, FromFrontend};
use tailcut_core::frontend::{Action, Cause, Config, Event, Frontend, Query, ServerId, Tenant};
use tailcut_core::protocol::{Job, Tag, ToServer};
use tailcut_core::{Point, Time};
use tailcut_workload::{Ending, Node};

use crate::events::{self, Packet, Receipt, Relayed, Request, Symbolic};
use crate::network::HOP;
use crate::nodes::{Accepted, Channel, Connection, ProxyCall};
use crate::symbols::Symbol;
use crate::world::{START, World};

const THROUGH_THE_STORE: Duration = Duration::from_millis(50);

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

    fn submit(
        &mut self,
        index: usize,
        request: Request,
        proxy_call: Option<ProxyCall>,
    ) -> Option<Node> {
        let fresh = self.version_for(index, &request);
        let node = &mut self.frontends[index];
        // The kernel notes when a request comes, however late it is read.
        let arrived = (START + request.due + HOP).max(node.condition.reconnected_at);
        let (version, arrived) =
            proxy_call.as_ref().map_or((fresh, arrived), |it| (it.receipt.version, it.arrived));
        let (timeout, streams) =
            (self.workload.deadline_of(request.stream), &self.workload.traffic.streams);
        let tenant =
            streams.iter().position(|it| it.tenant == streams[usize::from(request.stream)].tenant);
        let query = Query {
            client: request.input,
            code: self.codes[version].clone(),
            input: Symbol::One(request.input),
            claim: proxy_call.as_ref().map(|proxy_call| proxy_call.claim(request.input)),
            deadline: arrived + timeout,
            tenant: Tenant(tenant.unwrap_or(0) as u64),
            batch: None,
            priority: self.settings.sender(request.stream).priority,
            exact_only: false,
            min_confidence: 0.0,
            most_rebuilt: self.settings.most_rebuilt,
        };
        let was_read_late = self.now - (START + request.due) > timeout / 4;
        let deadline = query.deadline;
        node.accepted.insert(
            request.input,
            Accepted { request, version, proxy_call, was_read_late, deadline },
        );
        self.tell_frontend(index, Event::Query(query))
    }

    pub fn read_suspects(&mut self, index: usize) -> Option<Node> {
        let others = self.frontends.iter().enumerate().filter(|&(other, _)| other != index);
        let suspects = others.flat_map(|(_, node)| node.suspects.clone()).collect();
        self.tell_frontend(index, Event::Suspects(suspects))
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
                Action::CrossedFloor(_) | Action::Found { .. } | Action::Fence(_) => {}
                Action::Share(suspects) => {
                    self.frontends[index].suspects = suspects;
                    for other in (0..self.frontends.len()).filter(|&other| other != index) {
                        self.agenda
                            .add(self.now + THROUGH_THE_STORE, events::Event::Suspects(other));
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

    pub fn serve(&mut self, channel: usize, message: FromClient<Symbolic>) -> Option<Node> {
        let Channel { frontend, proxy, clock, .. } = &mut self.channels[channel];
        let (frontend, node) = (*frontend, &self.frontends[*frontend]);
        let zone = |index| self.workload.fleet.zone_of(Node::Frontend(index));
        let is_remote = zone(frontend) != zone(*proxy);
        match message {
            FromClient::Ping { sent_at } => {
                clock.prompt_arrival(sent_at, self.now);
                let (ready, usual_timeout) =
                    (node.condition.looks_ready(self.now), Some(self.workload.deadline()));
                let point = Point::of_frontend(&Node::Frontend(frontend).to_string());
                self.relay(
                    channel,
                    Relayed::ToProxy(FromFrontend::Alive {
                        ready,
                        usual_timeout,
                        point,
                        is_remote,
                    }),
                );
                None
            }
            // It came before on a connection that has since been given up.
            FromClient::Call { request, .. } if node.accepted.contains_key(&request.input) => None,
            FromClient::Call { id, request, receipt, arrived, sent_at } => {
                let arrived = clock.prompt_arrival(sent_at, self.now) - (sent_at - arrived);
                let fresh = Receipt {
                    version: self.version_for(frontend, &request),
                    servers: SmallVec::new(),
                };
                let receipt = receipt.unwrap_or(fresh);
                let proxy_call = ProxyCall { channel, id, receipt, arrived, received: self.now };
                self.submit(frontend, request, Some(proxy_call))
            }
            // A real frontend that wakes saves some work by this.
            FromClient::Cancel(_) => None,
        }
    }

    /// A job has left for `server` with this tag.
    fn send_receipt(&mut self, frontend: usize, tag: Tag, server: usize) {
        let input = u64::from_le_bytes(std::array::from_fn(|at| tag.0[at]));
        let server = ServerId::of(&server.to_string());
        let accepted = self.frontends[frontend].accepted.get_mut(&input);
        let Some(Accepted { request, proxy_call: Some(proxy_call), .. }) = accepted else {
            return;
        };
        proxy_call.receipt.servers.push(server);
        let (channel, id, receipt) =
            (proxy_call.channel, proxy_call.id, proxy_call.receipt.clone());
        let (timeout, server) = (self.workload.deadline_of(request.stream), server.point());
        let held = self.now - proxy_call.received;
        self.relay(
            channel,
            Relayed::ToProxy(FromFrontend::Receipt { id, receipt, timeout, held, server }),
        );
    }

    fn close_channels_of(&mut self, frontend: usize) {
        for index in 0..self.channels.len() {
            let channel = &mut self.channels[index];
            if channel.frontend == frontend && std::mem::take(&mut channel.open_at_frontend) {
                self.relay(index, Relayed::ClosedByFrontend);
            }
        }
    }
}
