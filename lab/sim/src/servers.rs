//! The simulator's driver for model servers.

use std::time::Duration;

use tailcut_core::protocol::{DropReason, RanOn, ToServer};
use tailcut_core::server::{self, Action, PeerId, Server};
use tailcut_core::{Code, Role, Time};
use tailcut_workload::{Job, Node, Progress};

use crate::events::{Event, Outcome, Packet};
use crate::nodes::Running;
use crate::settings::Outage;
use crate::symbols::{Symbol, digest_of};
use crate::world::World;

/// A job that the core has given a lane, and what it will come to.
struct Started {
    lane: usize,
    job: Job,
    /// How many times as long as the workload's model it takes.
    slowness: f64,
    result: Outcome,
    /// How long it takes if it has poison in it.
    harm: Option<Duration>,
}

impl World<'_> {
    pub fn boot_server(&mut self, index: usize) {
        let (node, service) = (&mut self.servers[index], &self.workload.service);
        let server = if service.batches { Server::with_batches } else { Server::new };
        let has_backend = self.settings.poison.is_some_and(|it| it.harm.needs_a_backend());
        let server = server(service.lanes).on_cores(self.settings.on_cores);
        let server =
            if service.serial_share.is_some() { server.sharing(|_, _| true) } else { server };
        node.core = Some(server.behind_backend(has_backend));
        node.lanes = (0..service.lanes).map(|_| None).collect();
    }

    pub fn outage_at(&self, server: usize) -> Option<&Outage> {
        let outage = self.settings.machines.outage.as_ref();
        outage.filter(|it| server < it.servers && it.during.contains(&self.elapsed()))
    }

    pub fn kill_server(&mut self, index: usize) {
        self.servers[index].core = None;
        for connection in std::mem::take(&mut self.servers[index].connections) {
            self.connections[connection].open_at_server = false;
            self.transmit(connection, Packet::ClosedByServer);
        }
    }

    pub fn drive_server(&mut self, index: usize) -> Option<Time> {
        self.tell_server(index, server::Event::Tick)?;
        let mut batch = Vec::new();
        while let Some(action) = self.servers[index].core.as_mut()?.poll_action(self.now) {
            match action {
                Action::Send { peer, message } => {
                    self.transmit(peer.0 as usize, Packet::ToFrontend(message));
                }
                Action::Stop { lane } => self.stop_inference(index, lane),
                Action::Resize { lane, lanes } => self.resize_inference(index, lane, lanes),
                Action::Start { lane, bundle, role, input } => {
                    let job = match role {
                        Role::Model => Job::Query,
                        Role::Parity(size) => self.settings.sizes[size.index()].1,
                    };
                    let cpu_only = self.servers[index].core.as_ref()?.is_cpu_only(lane);
                    let poison = self.settings.poison.filter(|it| {
                        input.has_poison() && !(cpu_only && it.harm.needs_a_backend())
                    });
                    let (ending, harm) = poison.map(|it| it.harm.report()).unzip();
                    self.counters.poisonings.extend(poison.map(|_| self.elapsed()));
                    let bytes = self.codes[0].bytes(role, &input);
                    let outage = self.outage_at(index).filter(|it| bytes >= it.least_bytes);
                    let ending = outage.map(|it| Err(it.why)).or(ending);
                    let ending =
                        ending.unwrap_or(Ok(if cpu_only { RanOn::Cpu } else { RanOn::Usual }));
                    let output = ending.map(|_| (bundle, input.infer(bundle, role)));
                    let result = (output, ending.unwrap_or_default());
                    let own = self.own_models().find(|it| digest_of(it.0) == bundle);
                    let slowness = own.map_or(1.0, |it| it.1);
                    batch.push(Started { lane, job, slowness, result, harm });
                    if !self.workload.service.batches {
                        self.start_together(index, &mut batch);
                    }
                }
            }
        }
        if !batch.is_empty() {
            self.start_together(index, &mut batch);
        }
        self.servers[index].core.as_ref()?.next_tick()
    }

    fn start_together(&mut self, server: usize, batch: &mut Vec<Started>) {
        let (is_measuring, node) = (self.is_measuring(), &mut self.servers[server]);
        let jobs = Vec::from_iter(batch.iter().map(|started| started.job));
        let lanes_in_use = node.lanes.iter().flatten().count() + jobs.len();
        let slowdown = node.condition.slowdown.unwrap_or(1.0) * batch[0].slowness;
        let time = self.workload.service.time(&jobs, lanes_in_use, slowdown, &mut self.rng);
        let time = batch.iter().find_map(|started| started.harm).unwrap_or(time);
        if is_measuring {
            self.counters.spent.add(&jobs, time);
        }
        let time = if self.settings.on_cores {
            time + self.stolen_from(Node::Server(server), time)
        } else {
            time
        };
        let node = &mut self.servers[server];
        let progress = Progress::on_one_lane(node.clock.read(self.now - Time::ZERO) + time);
        for Started { lane, job, result, .. } in batch.drain(..) {
            node.started += 1;
            node.lanes[lane] = Some(Running {
                counted: is_measuring.then_some(job),
                number: node.started,
                progress,
                result: result.clone(),
            });
            self.agenda
                .add(self.now + time, Event::Finished { server, lane, job: node.started, result });
        }
    }

    pub fn finish_inference(
        &mut self,
        server: usize,
        lane: usize,
        job: u64,
        result: Outcome,
    ) -> Option<Node> {
        let node = &mut self.servers[server];
        let running = node.lanes[lane].as_ref().filter(|running| running.number == job)?;
        match node.clock.when(running.progress.due).map(|due| Time::ZERO + due) {
            None => node.stalled.push(Event::Finished { server, lane, job, result }),
            Some(due) if due > self.now => {
                self.agenda.add(due, Event::Finished { server, lane, job, result })
            }
            Some(_) => {
                let saved = node.lanes[lane].take()?.progress.saved();
                self.tell_server(server, server::Event::Helped { lane, saved });
                let (result, ran_on) = result;
                return self.tell_server(server, server::Event::Finished { lane, result, ran_on });
            }
        }
        None
    }

    /// A pause of the process stops its cores. An accelerator runs on.
    pub fn set_model_clock(&mut self, node: Node) {
        let Node::Server(index) = node else { return };
        let node = &mut self.servers[index];
        let stalled =
            node.condition.is_model_stalled || node.condition.paused && self.settings.on_cores;
        node.clock.set_stalled(stalled, self.now - Time::ZERO);
        node.stalled.drain(..).for_each(|end| self.agenda.add(self.now, end));
    }

    pub fn abort_if_cancelled(&mut self, server: usize, peer: PeerId, message: &ToServer<Symbol>) {
        let node = &mut self.servers[server];
        if let (true, ToServer::Cancel(job)) = (self.settings.abortable, message)
            && let Some(lane) = node.core.as_ref().and_then(|core| core.lane_of(peer, *job))
        {
            self.stop_inference(server, lane);
        }
    }

    fn stop_inference(&mut self, server: usize, lane: usize) {
        let node = &mut self.servers[server];
        if let Some(Running { counted: Some(job), progress, .. }) = node.lanes[lane].take() {
            self.counters.spent.cut_short(
                job,
                progress.due.saturating_sub(node.clock.read(self.now - Time::ZERO)),
            );
        }
        let (result, ran_on) = (Err(DropReason::Cancelled), RanOn::Usual);
        self.tell_server(server, server::Event::Finished { lane, result, ran_on });
    }
}
