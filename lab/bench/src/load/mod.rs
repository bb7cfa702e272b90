//! Open-loop load: each query leaves when it is due, whatever became of the ones before it.
//!
//! Each thread is one `epoll` loop with a `timerfd`, good to tens of microseconds. It writes only
//! to sockets and to memory that was set aside beforehand.

mod balancer;
mod clients;
mod connection;
mod http;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::process::{Resource, getrlimit};
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tailcut_bundle::Manifest;
use tailcut_workload::{Arrival, Arrivals, Workload};

use self::clients::Clients;
use self::connection::Attempt;
pub use self::http::{READY, is_ready, link_traffic};
use crate::assets::Images;
use crate::interrupt;
use crate::machine::run_before_the_fleet;
use crate::record::{Log, LogWriter, QueryId};

/// Keeps a thread mostly idle, since whatever it waits for counts against the fleet.
const QPS_PER_THREAD: f64 = 4000.0;
/// How long past the last deadline a response may take before it counts as dropped.
const DRAIN_LIMIT: Duration = Duration::from_secs(10);
/// How long clients listen for second answers once all is answered.
const LINGER: Duration = Duration::from_millis(100);
/// A query's entries in the log, less its scores, with room to spare.
const LOG_BYTES_PER_QUERY: usize = 170;
const TIMER: Token = Token(usize::MAX);

pub struct Load<'a> {
    pub workload: &'a Workload,
    pub manifest: &'a Manifest,
    pub images: &'a Images,
    /// The HTTP address of every frontend on this host. Their clients know of no others.
    pub frontends: Vec<SocketAddr>,
    /// The place of the first of them in the whole fleet.
    pub first_frontend: usize,
    /// One query in so many asks for a trace, whose id ends in its own.
    pub trace_every: Option<NonZeroU32>,
    pub progress: Progress,
}

/// Running totals to show while waiting. The figures that count come from the checker.
#[derive(Default)]
pub struct Progress {
    pub sent: AtomicU64,
    pub missed: AtomicU64,
    /// Set to end the load early.
    pub stop: AtomicBool,
}

impl Load<'_> {
    /// Connects the clients of the frontends in `homes`, and deals them to players, one a thread.
    pub fn players(&self, homes: &[usize]) -> io::Result<Vec<Player<'_>>> {
        let peak_qps: f64 = homes.iter().map(|&home| self.peak_qps(home)).sum();
        let cores = std::thread::available_parallelism()?.get();
        let threads =
            ((peak_qps / QPS_PER_THREAD).ceil() as usize).min(cores / 2).max(1).min(homes.len());

        let mut hands = vec![(0.0, Vec::new()); threads];
        for &home in homes {
            let lightest =
                hands.iter_mut().min_by(|a, b| f64::total_cmp(&a.0, &b.0)).expect("at least one");
            lightest.0 += self.peak_qps(home);
            lightest.1.push(home);
        }
        let most_waiting = file_limit() as usize / 2 / threads.max(1);
        hands.iter().map(|(_, homes)| Player::new(self, homes, most_waiting)).collect()
    }

    fn peak_qps(&self, home: usize) -> f64 {
        let traffic = &self.workload.traffic;
        traffic.peak_qps() * traffic.share_of(home, self.workload.fleet.frontends)
    }

    /// Enough connections for every query at the peak to take its whole deadline.
    fn pool_size(&self, home: usize) -> usize {
        let waiting = self.peak_qps(home) * self.workload.deadline().as_secs_f64();
        (waiting + 8.0 * self.workload.traffic.burst).min(2000.0) as usize
    }
}

fn file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 16)
}

/// Logs keep time in whole microseconds, which is a fraction of the bytes in a record's file.
fn since(start: Instant) -> Duration {
    Duration::from_micros(start.elapsed().as_nanos().div_ceil(1000) as u64)
}

/// The clients of one frontend.
struct Home {
    arrivals: Arrivals,
    next: QueryId,
}

/// Plays the arrivals of some frontends.
pub struct Player<'a> {
    load: &'a Load<'a>,
    poll: Poll,
    timer: OwnedFd,
    clients: Clients<'a>,
    homes: Vec<Home>,
    /// Each home's next arrival, and every retry that waits, with its home.
    upcoming: BinaryHeap<Reverse<(Attempt, usize)>>,
}

impl<'a> Player<'a> {
    fn new(load: &'a Load<'a>, homes: &[usize], most_waiting: usize) -> io::Result<Self> {
        let poll = Poll::new()?;
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
        // The kernel takes milliseconds to grow a threaded process's table of files. Have it do so now.
        rustix::io::fcntl_dupfd_cloexec(&timer, file_limit() as i32 - 1)?;

        let clients_of = |&home| Home {
            arrivals: load.workload.arrivals(home, load.images.each.len()),
            next: QueryId { home: home as u32, number: 0 },
        };
        let each: Vec<_> = homes.iter().map(clients_of).collect();
        let queries: usize = each.iter().map(|home| home.arrivals.clone().count()).sum();
        let attempts = queries * (1 + usize::from(load.workload.traffic.retries));
        let log = LogWriter::with_room(
            attempts * (LOG_BYTES_PER_QUERY + 4 * load.manifest.output.classes),
        );

        let mut clients = Clients::new(load, poll.registry().try_clone()?, log, most_waiting);
        homes.iter().try_for_each(|&home| {
            clients.open_pool(home - load.first_frontend, load.pool_size(home))
        })?;
        let mut player =
            Self { load, poll, timer, clients, homes: each, upcoming: BinaryHeap::new() };
        (0..homes.len()).for_each(|home| player.queue_next(home));
        Ok(player)
    }

    fn queue_next(&mut self, home: usize) {
        let Some(Arrival { due, image, stream }) = self.homes[home].arrivals.next() else { return };
        let image = self.load.images.choose(stream, image);
        self.upcoming.push(Reverse((Attempt { due, image, stream, retry: None }, home)));
    }

    fn queue_retries(&mut self) {
        while let Some((failed, retry)) = self.clients.poll_retry() {
            let home = self.homes.iter().position(|home| home.next.home == failed.home);
            self.upcoming.push(Reverse((retry, home.expect("we sent it"))));
        }
    }

    /// Plays to the end of a run that begins at `start`, and waits for the last responses.
    pub fn play(mut self, start: Instant) -> io::Result<Log> {
        run_before_the_fleet();
        let workload = self.load.workload;
        // After a black hole, TCP may wait as long again before it next sends.
        let backoff = if workload.needs_network() { workload.end() } else { Duration::ZERO };
        let patience = workload.longest_deadline() + DRAIN_LIMIT + backoff;
        let mut last_due = workload.end();
        let mut events = Events::with_capacity(256);
        let (mut armed_for, mut busy_at) = (None, Duration::ZERO);
        while !self.load.progress.stop.load(Relaxed) {
            let now = start.elapsed();
            let due = self.upcoming.peek().map(|Reverse((attempt, _))| attempt.due);
            last_due = last_due.max(due.unwrap_or_default());
            if due.is_some() || self.clients.waiting() > 0 {
                busy_at = now;
            }
            if (due.is_none() && now > last_due + patience) || now > busy_at + LINGER {
                break;
            }
            if let Some(due) = due.filter(|&due| armed_for != Some(due)) {
                self.wake_at(start + due)?;
                armed_for = Some(due);
            }

            match self.poll.poll(&mut events, Some(interrupt::POLL_EVERY)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                polled => polled?,
            }
            for event in events.iter().filter(|event| event.token() != TIMER) {
                self.clients.handle(event, since(start));
            }
            self.send_due(start)?;
            self.queue_retries();
        }
        Ok(self.clients.finish())
    }

    fn wake_at(&self, moment: Instant) -> io::Result<()> {
        // A wait of zero would disarm the timer.
        let wait = moment.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = Timespec::try_from(wait).map_err(io::Error::other)?;
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        Ok(())
    }

    fn send_due(&mut self, start: Instant) -> io::Result<()> {
        // What falls due meanwhile waits its turn, so that responses are read however far behind we are.
        let until = Instant::now();
        while let Some(&Reverse((attempt, home))) = self.upcoming.peek()
            && start + attempt.due <= until
        {
            self.upcoming.pop();
            self.clients.send(self.homes[home].next, attempt, since(start))?;
            self.homes[home].next.number += 1;
            if attempt.retry.is_none() {
                self.queue_next(home);
            }
        }
        Ok(())
    }
}
