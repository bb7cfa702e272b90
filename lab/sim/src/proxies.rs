//! The simulator's driver for tailcut's own client, and the frontends' end of its connections.

use std::hash::BuildHasher;
use std::time::Duration;

use rand::Rng;
use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use tailcut_core::client::{
    self, Action, CallId, Client, Config, FromClient, FromFrontend, Payload,
};
use tailcut_core::frontend::{Cause, Claim, LinkId, Refusal, ServerId};
use tailcut_core::protocol::Tag;
use tailcut_core::{PeerClock, Point, Time};
use tailcut_workload::{Ending, Node};

use crate::clients::Request;
use crate::world::{Event, START, World};

pub struct Symbolic;

impl Payload for Symbolic {
    type Caller = Request;
    type Request = Request;
    type Receipt = Receipt;
    type Response = (Ending, Cause);
}

#[derive(Clone)]
pub struct Receipt {
    pub version: usize,
    servers: SmallVec<[ServerId; 2]>,
}

pub struct Proxy {
    pub core: Client<Symbolic>,
    channels: FxHashMap<LinkId, usize>,
    alarm: Option<Time>,
}

/// A connection from a proxy to a frontend.
pub struct Channel {
    proxy: usize,
    link: LinkId,
    pub frontend: usize,
    open_at_frontend: bool,
    clock: PeerClock,
    /// When the last message each way arrives. None may overtake it.
    last_arrival: [Time; 2],
}

pub enum Relayed {
    Open,
    ToFrontend(FromClient<Symbolic>),
    ToProxy(FromFrontend<Symbolic>),
    ClosedByFrontend,
}

impl Relayed {
    pub fn is_for_frontend(&self) -> bool {
        matches!(self, Self::Open | Self::ToFrontend(_))
    }
}

/// What a frontend knows of a query that came from a proxy.
pub struct ProxyCall {
    channel: usize,
    id: CallId,
    pub receipt: Receipt,
    pub arrived: Time,
}

impl ProxyCall {
    pub fn claim(&self, input: u64) -> Claim {
        let halves = [input, FxBuildHasher.hash_one(self.receipt.version)];
        let tag = Tag(std::array::from_fn(|at| halves[at / 8].to_le_bytes()[at % 8]));
        Claim { tag, servers: self.receipt.servers.clone() }
    }
}

impl World<'_> {
    /// As with a sidecar, each frontend's share of the traffic has a proxy, which knows all frontends.
    pub fn start_proxies(&mut self) {
        let all = Vec::from_iter((0..self.frontends.len()).map(|index| index.to_string().into()));
        for proxy in 0..self.frontends.len() {
            let config =
                Config { patience: Some(Config::DEFAULT_PATIENCE), seed: self.rng.random() };
            let (core, channels) = (Client::new(config), FxHashMap::default());
            self.proxies.push(Proxy { core, channels, alarm: None });
            self.tell_proxy(proxy, client::Event::Frontends(all.clone()));
        }
    }

    pub fn call_proxy(&mut self, request: Request) {
        let (id, arrived) = (CallId(request.input), self.now);
        let call = client::Event::Call { id, caller: request, request, arrived, timeout: None };
        self.tell_proxy(request.home, call);
    }

    pub fn tick_proxy(&mut self, proxy: usize) {
        let now = self.now;
        if self.proxies[proxy].alarm.take_if(|at| *at <= now).is_some() {
            self.tell_proxy(proxy, client::Event::Tick);
        }
    }

    fn tell_proxy(&mut self, proxy: usize, event: client::Event<Symbolic>) {
        self.proxies[proxy].core.handle(event, self.now);
        while let Some(action) = self.proxies[proxy].core.poll_action() {
            let channels = &mut self.proxies[proxy].channels;
            match action {
                Action::Connect { link, address } => {
                    channels.insert(link, self.channels.len());
                    self.channels.push(Channel {
                        proxy,
                        link,
                        frontend: address.parse().expect("a simulated address is an index"),
                        open_at_frontend: false,
                        clock: PeerClock::default(),
                        last_arrival: [Time::ZERO; 2],
                    });
                    self.relay(self.channels.len() - 1, Relayed::Open);
                }
                Action::Disconnect(link) => _ = channels.remove(&link),
                Action::Send { link, message } => {
                    if let Some(&channel) = channels.get(&link) {
                        self.relay(channel, Relayed::ToFrontend(message));
                    }
                }
                Action::Respond { caller, outcome } => {
                    let (ending, cause) =
                        outcome.map_or((Ending::Refused, Cause::OwnPause), |reply| reply.response);
                    // Unless the frontend that knows the deadline is alive, the proxy must keep it.
                    if self.now - (START + caller.due) > self.workload.deadline() * 2 {
                        self.violation(caller.home, "has a proxy that let the deadline pass");
                    }
                    self.record(&caller, ending, cause);
                }
            }
        }
        let Proxy { core, alarm, .. } = &mut self.proxies[proxy];
        if let Some(at) = core.next_tick().map(|at| at.max(self.now))
            && alarm.is_none_or(|set| at < set)
        {
            *alarm = Some(at);
            self.agenda.add(at, Event::ProxyTick(proxy));
        }
    }

    fn relay(&mut self, channel: usize, message: Relayed) {
        let delay = self.network_delay();
        let way = usize::from(message.is_for_frontend());
        let arrival = &mut self.channels[channel].last_arrival[way];
        *arrival = (self.now + delay).max(*arrival);
        self.agenda.add(*arrival, Event::Relayed { channel, message });
    }

    pub fn receive_relayed(&mut self, index: usize, message: Relayed) -> Option<Node> {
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

    fn serve(&mut self, channel: usize, message: FromClient<Symbolic>) -> Option<Node> {
        let Channel { frontend, clock, .. } = &mut self.channels[channel];
        let (frontend, node) = (*frontend, &self.frontends[*frontend]);
        match message {
            FromClient::Ping { sent_at } => {
                clock.prompt_arrival(sent_at, self.now);
                let (ready, usual_timeout) =
                    (node.condition.looks_ready(self.now), Some(self.workload.deadline()));
                let point = Point::of_frontend(&Node::Frontend(frontend).to_string());
                self.relay(
                    channel,
                    Relayed::ToProxy(FromFrontend::Alive { ready, usual_timeout, point }),
                );
                None
            }
            // It came before on a connection that has since been given up.
            FromClient::Call { request, .. } if node.accepted.contains_key(&request.input) => None,
            FromClient::Call { id, request, receipt, arrived, sent_at } => {
                let arrived = clock.prompt_arrival(sent_at, self.now) - (sent_at - arrived);
                let fresh = Receipt { version: node.version, servers: SmallVec::new() };
                let proxy_call =
                    ProxyCall { channel, id, receipt: receipt.unwrap_or(fresh), arrived };
                self.submit(frontend, request, Some(proxy_call))
            }
            // A real frontend that wakes saves some work by this.
            FromClient::Cancel(_) => None,
        }
    }

    /// A job has left for `server` with this tag.
    pub fn send_receipt(&mut self, frontend: usize, tag: Tag, server: usize) {
        let input = u64::from_le_bytes(std::array::from_fn(|at| tag.0[at]));
        let server = ServerId::of(&server.to_string());
        let accepted = self.frontends[frontend].accepted.get_mut(&input);
        let Some(proxy_call) = accepted.and_then(|accepted| accepted.proxy_call.as_mut()) else {
            return;
        };
        proxy_call.receipt.servers.push(server);
        let (channel, id, receipt) =
            (proxy_call.channel, proxy_call.id, proxy_call.receipt.clone());
        let (timeout, held, server) = (self.workload.deadline(), Duration::ZERO, server.point());
        self.relay(
            channel,
            Relayed::ToProxy(FromFrontend::Receipt { id, receipt, timeout, held, server }),
        );
    }

    pub fn respond_to_proxy(
        &mut self,
        to: &ProxyCall,
        response: (Ending, Cause),
        refusal: Option<Refusal>,
    ) {
        let message = FromFrontend::Response { id: to.id, response, refusal };
        self.relay(to.channel, Relayed::ToProxy(message));
    }

    pub fn close_channels_of(&mut self, frontend: usize) {
        for index in 0..self.channels.len() {
            let channel = &mut self.channels[index];
            if channel.frontend == frontend && std::mem::take(&mut channel.open_at_frontend) {
                self.relay(index, Relayed::ClosedByFrontend);
            }
        }
    }
}
