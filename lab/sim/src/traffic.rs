//! The clients send the workload's queries.

use rand::Rng;
use tailcut_workload::Arrival;

use crate::events::{Event, Request};
use crate::network::HOP;
use crate::settings::Poison;
use crate::symbols::{POISON, query_of};
use crate::world::{START, World};

impl World<'_> {
    pub fn schedule_next_query(&mut self, home: usize) {
        if let Some(Arrival { due, image, stream }) = self.clients.arrivals[home].next() {
            self.agenda.add(START + due, Event::Due { home, image, stream });
        }
    }

    /// Like a load balancer, this passes over frontends that are dead, silent or not yet ready.
    pub fn send_query(&mut self, home: usize, image: u32, stream: u16) {
        let home = self.settings.sender(stream).frontend.unwrap_or(home);
        let request = Request {
            home,
            due: self.elapsed(),
            stream,
            input: query_of(image, self.rng.random()),
        };
        if !self.proxies.is_empty() {
            return self.call_proxy(request);
        }
        let count = self.frontends.len();
        let ready = |index: &usize| {
            let node = &self.frontends[*index];
            node.core.is_some() && node.condition.looks_ready(self.now)
        };
        let from = if ready(&home) { home } else { request.input as usize % count };
        let frontend = (from..count).chain(0..from).find(ready).unwrap_or(home);
        self.agenda.add(self.now + HOP, Event::Request { frontend, request });
    }

    pub fn send_poison(&mut self, turn: usize) {
        let Some(Poison { every, .. }) = self.settings.poison else { return };
        if self.elapsed() < self.workload.end() {
            self.send_query(turn % self.frontends.len(), POISON, 0);
            self.agenda.add(self.now + every, Event::Poison(turn + 1));
        }
    }
}
