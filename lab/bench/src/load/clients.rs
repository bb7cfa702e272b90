//! One thread's connections: sends queries on them, and logs whatever comes back.

use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use mio::event::Event;
use mio::{Registry, Token};
use slab::Slab;

use super::Load;
use super::balancer::{Balancer, Health};
use super::connection::{Attempt, Connection, Retry, Task};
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
    /// By stream, one for each photo, or one for all tensors.
    templates: Vec<Vec<Template>>,
    /// Each attempt that failed, and the one that is to follow it.
    retries: Vec<(QueryId, Attempt)>,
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
            balancer: Balancer::new(load.frontends.len(), load.workload.longest_deadline()),
            templates: Template::all(load),
            retries: Vec::new(),
            scratch: vec![0; 16 << 10],
            log,
            most_waiting,
        }
    }

    pub fn open_pool(&mut self, frontend: usize, size: usize) -> io::Result<()> {
        for _ in 0..size {
            let key = self.open(frontend, Duration::ZERO)?;
            self.idle[frontend].push(key);
        }
        Ok(())
    }

    fn open(&mut self, frontend: usize, now: Duration) -> io::Result<usize> {
        let token = Token(self.connections.vacant_key());
        let connection =
            Connection::open(frontend, self.load.frontends[frontend], &self.registry, token, now)?;
        Ok(self.connections.insert(connection))
    }

    /// Never waits: with no connection free, it opens one more.
    pub fn send(&mut self, query: QueryId, attempt: Attempt, now: Duration) -> io::Result<()> {
        let Attempt { due, image, stream, retry } = attempt;
        match retry {
            Some(Retry { of, .. }) => self.log.push(Entry::Retry { query, of }),
            None => _ = self.load.progress.sent.fetch_add(1, Relaxed),
        }
        let first = self.load.first_frontend;
        let frontend = self.balancer.choose(query.home as usize - first, now);
        let frontend = frontend.filter(|_| self.waiting() < self.most_waiting);
        self.log.push(Entry::Sent {
            query,
            due,
            at: now,
            image,
            stream,
            frontend: frontend.map(|index| (first + index) as u32),
        });
        match frontend {
            Some(frontend) => {
                self.balancer.sent(frontend, now);
                let free = self.idle[frontend].pop();
                self.begin(frontend, free, Task::Query { query, attempt }, now)?;
            }
            None => self.retry_or_give_up(query, attempt, now),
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
        match free.map_or_else(|| self.open(frontend, now), Ok) {
            Ok(key) => {
                self.connections[key].begin(task);
                if self.write(key).is_err() {
                    self.lose(key, now);
                }
            }
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
                self.fail(frontend, task, now, now)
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
            Task::Query { query, attempt: Attempt { image, stream, retry, .. } } => {
                let templates = &mut self.templates[usize::from(stream)];
                let (image, count) = (image as usize, templates.len());
                let stamp = retry.map_or(query, |retry| retry.first);
                let (head, rest) =
                    templates[image % count].for_query(query, stamp, &self.load.images.each[image]);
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
            let Connection { frontend, task, last_used, ref inbox, .. } = self.connections[key];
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
                    self.fail(frontend, task, last_used, now);
                    return false;
                }
            };
            self.log.push(Entry::Received { query, at: now, response });
            if let Task::Query { attempt, .. } = task {
                if response.status != 200 {
                    self.retry_or_give_up(query, attempt, now);
                } else if now > attempt.due + self.load.workload.deadline_of(attempt.stream) {
                    self.load.progress.missed.fetch_add(1, Relaxed);
                }
                self.balancer.ended(frontend, now);
                self.idle[frontend].push(key);
            }
            let connection = &mut self.connections[key];
            if let Task::Query { attempt, .. } = task {
                connection.last_used = attempt.due;
            }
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
        let Connection { frontend, task, last_used, .. } = self.close(key);
        self.fail(frontend, task, last_used, now);
    }

    fn close(&mut self, key: usize) -> Connection {
        let connection = self.connections.remove(key);
        self.idle[connection.frontend].retain(|&idle| idle != key);
        connection
    }

    fn fail(&mut self, frontend: usize, task: Task, last_used: Duration, now: Duration) {
        self.balancer.lost_connection(frontend);
        match task {
            Task::Idle { .. } => {}
            Task::Probe => self.balancer.probed(frontend, Health::Dead, now),
            Task::Query { query, attempt } => {
                self.log.push(Entry::Broken { query, at: now, last_used });
                self.retry_or_give_up(query, attempt, now);
                self.balancer.ended(frontend, now);
            }
        }
    }

    fn retry_or_give_up(&mut self, failed: QueryId, attempt: Attempt, now: Duration) {
        let traffic = &self.load.workload.traffic;
        let (first, number) = attempt.retry.map_or((failed, 1), |it| (it.first, it.number + 1));
        if number > traffic.retries {
            self.load.progress.missed.fetch_add(1, Relaxed);
            return;
        }
        let due = now + Duration::from_secs_f64(traffic.retry_after_ms / 1e3);
        let retry = Some(Retry { of: failed, first, number });
        self.retries.push((failed, Attempt { due, retry, ..attempt }));
    }

    /// An attempt that has failed, and its retry, which the caller is to send when it is due.
    pub fn poll_retry(&mut self) -> Option<(QueryId, Attempt)> {
        self.retries.pop()
    }

    pub fn waiting(&self) -> usize {
        self.balancer.waiting()
    }

    pub fn finish(self) -> Log {
        self.log.finish()
    }
}
