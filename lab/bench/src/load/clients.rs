//! One thread's connections: sends queries on them, and logs whatever comes back.

use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use mio::event::Event;
use mio::{Registry, Token};
use slab::Slab;
use tailcut_workload::Arrival;

use super::Load;
use super::balancer::{Balancer, Health};
use super::connection::{Connection, Task};
use super::http::{self, Parsed, Template};
use crate::record::{Entry, Log, LogWriter, QueryId};

const STRAY_BYTES_KEPT: usize = 200;

pub struct Clients<'a> {
    load: &'a Load<'a>,
    registry: Registry,
    connections: Slab<Connection>,
    /// For each frontend, its free connections.
    idle: Vec<Vec<usize>>,
    balancer: Balancer,
    /// One for each photo, or one for all tensors.
    templates: Vec<Template>,
    scratch: Vec<u8>,
    log: LogWriter,
    /// Each waiting query holds a file. Past this many the next ones fail at once, as they do in a
    /// client whose pool is used up. Queued here, they would be late whatever the fleet did.
    most_waiting: usize,
}

impl<'a> Clients<'a> {
    pub fn new(
        load: &'a Load<'a>,
        registry: Registry,
        log: LogWriter,
        most_waiting: usize,
    ) -> Self {
        Self {
            load,
            registry,
            connections: Slab::with_capacity(4096),
            idle: vec![Vec::new(); load.frontends.len()],
            balancer: Balancer::new(load.frontends.len(), load.workload.deadline()),
            templates: Template::all(load),
            scratch: vec![0; 16 << 10],
            log,
            most_waiting,
        }
    }

    pub fn open_pool(&mut self, frontend: usize, size: usize) -> io::Result<()> {
        for _ in 0..size {
            let key = self.open(frontend)?;
            self.idle[frontend].push(key);
        }
        Ok(())
    }

    fn open(&mut self, frontend: usize) -> io::Result<usize> {
        let token = Token(self.connections.vacant_key());
        let connection =
            Connection::open(frontend, self.load.frontends[frontend], &self.registry, token)?;
        Ok(self.connections.insert(connection))
    }

    /// Never waits: with no connection free, it opens one more.
    pub fn send(
        &mut self,
        query: QueryId,
        Arrival { due, image }: Arrival,
        now: Duration,
    ) -> io::Result<()> {
        self.load.progress.sent.fetch_add(1, Relaxed);
        let first = self.load.first_frontend;
        let frontend = self.balancer.choose(query.home as usize - first, now);
        let frontend = frontend.filter(|_| self.waiting() < self.most_waiting);
        self.log.push(Entry::Sent {
            query,
            due,
            at: now,
            image,
            frontend: frontend.map(|index| (first + index) as u32),
        });
        match frontend {
            Some(frontend) => {
                self.balancer.sent(frontend, now);
                let free = self.idle[frontend].pop();
                self.begin(frontend, free, Task::Query { query, due, image }, now)?;
            }
            None => _ = self.load.progress.missed.fetch_add(1, Relaxed),
        }
        while let Some(frontend) = self.balancer.poll_probe() {
            self.begin(frontend, None, Task::Probe, now)?;
        }
        Ok(())
    }

    fn begin(
        &mut self,
        frontend: usize,
        free: Option<usize>,
        task: Task,
        now: Duration,
    ) -> io::Result<()> {
        match free.map_or_else(|| self.open(frontend), Ok) {
            Ok(key) => {
                self.connections[key].begin(task);
                if self.write(key).is_err() {
                    self.lose(key, now);
                }
            }
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
                self.fail(frontend, task, now)
            }
            // Out of files or ports: our failure, which must not be put down to the fleet.
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn write(&mut self, key: usize) -> io::Result<()> {
        let connection = &mut self.connections[key];
        match connection.task {
            Task::Idle { .. } => Ok(()),
            Task::Probe => connection.write(http::PROBE, &[]),
            Task::Query { query, image, .. } => {
                let (image, count) = (image as usize, self.templates.len());
                let template = &mut self.templates[image % count];
                let (head, rest) = template.for_query(query, &self.load.images.each[image]);
                connection.write(head, rest)
            }
        }
    }

    pub fn handle(&mut self, event: &Event, now: Duration) {
        let Token(key) = event.token();
        let Some(connection) = self.connections.get_mut(key) else { return };
        let read = connection.read(&mut self.scratch, event.is_read_closed());
        if !self.take_responses(key, now) {
            self.close(key);
        } else if read.is_err() || self.write(key).is_err() {
            self.lose(key, now);
        }
    }

    /// Logs each whole response in the inbox. Returns whether the connection is still of use.
    fn take_responses(&mut self, key: usize, now: Duration) -> bool {
        loop {
            let Connection { frontend, task, ref inbox, .. } = self.connections[key];
            let (query, response, length, closes) = match (http::parse(inbox), task) {
                (Parsed::Partial, Task::Query { .. } | Task::Probe) => return true,
                (Parsed::Partial, Task::Idle { .. }) if inbox.is_empty() => return true,
                (Parsed::Whole { response, .. }, Task::Probe) => {
                    let health = if response.status == 200 { Health::Up } else { Health::Suspect };
                    self.balancer.probed(frontend, health, now);
                    return false;
                }
                (
                    Parsed::Whole { response, length, closes },
                    Task::Query { query, .. } | Task::Idle { last: Some(query) },
                ) => (query, response, length, closes),
                _ => {
                    let bytes = &inbox[..inbox.len().min(STRAY_BYTES_KEPT)];
                    let in_fleet = (self.load.first_frontend + frontend) as u32;
                    self.log.push(Entry::Stray { frontend: in_fleet, bytes });
                    self.fail(frontend, task, now);
                    return false;
                }
            };
            self.log.push(Entry::Received { query, at: now, response });
            if let Task::Query { due, .. } = task {
                if response.status != 200 || now > due + self.load.workload.deadline() {
                    self.load.progress.missed.fetch_add(1, Relaxed);
                }
                self.balancer.ended(frontend, now);
                self.idle[frontend].push(key);
            }
            let connection = &mut self.connections[key];
            connection.task = Task::Idle { last: Some(query) };
            connection.inbox.drain(..length);
            if closes {
                // That is how a frontend says that it drains, so ask whether it is still ready.
                self.balancer.lost_connection(frontend);
                return false;
            }
        }
    }

    fn lose(&mut self, key: usize, now: Duration) {
        let Connection { frontend, task, .. } = self.close(key);
        self.fail(frontend, task, now);
    }

    fn close(&mut self, key: usize) -> Connection {
        let connection = self.connections.remove(key);
        self.idle[connection.frontend].retain(|&idle| idle != key);
        connection
    }

    fn fail(&mut self, frontend: usize, task: Task, now: Duration) {
        self.balancer.lost_connection(frontend);
        match task {
            Task::Idle { .. } => {}
            Task::Probe => self.balancer.probed(frontend, Health::Dead, now),
            Task::Query { query, .. } => {
                self.log.push(Entry::Broken { query, at: now });
                self.load.progress.missed.fetch_add(1, Relaxed);
                self.balancer.ended(frontend, now);
            }
        }
    }

    pub fn waiting(&self) -> usize {
        self.balancer.waiting()
    }

    pub fn finish(self) -> Log {
        self.log.finish()
    }
}
