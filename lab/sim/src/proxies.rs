//! The simulator's driver for tailcut's own client.

use rand::Rng;
use rustc_hash::FxHashMap;
use tailcut_core::client::{self, Action, CallId, Client, Config};
use tailcut_core::frontend::Cause;
use tailcut_core::{PeerClock, Time};
use tailcut_workload::Ending;

use crate::events::{Event, Relayed, Request, Symbolic};
use crate::nodes::{Channel, Proxy};
use crate::world::{START, World};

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
        let timeout = Some(self.workload.deadline_of(request.stream))
            .filter(|&it| it != self.workload.deadline());
        let call = client::Event::Call { id, caller: request, request, arrived, timeout };
        self.tell_proxy(request.home, call);
    }

    pub fn tick_proxy(&mut self, proxy: usize) {
        let now = self.now;
        if self.proxies[proxy].alarm.take_if(|at| *at <= now).is_some() {
            self.tell_proxy(proxy, client::Event::Tick);
        }
    }

    pub fn tell_proxy(&mut self, proxy: usize, event: client::Event<Symbolic>) {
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
                    if self.now - (START + caller.due)
                        > self.workload.deadline_of(caller.stream) * 2
                    {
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
}
