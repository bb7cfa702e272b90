//! Carries IP packets between machines, and delays, queues and loses them on the way.
//!
//! The nodes' own TCP does the rest, so a lost packet costs what it does on a real network. Packets
//! to and from the runner, which has the clients and etcd, suffer only from cuts.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::num::NonZero;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::thread::set_current_timer_slack;
use tailcut_workload::Network;

use super::burst::{self, Burst};
use super::namespace::RUNNER;
use crate::machine::run_before_the_fleet;
use crate::record::Packets;

/// A capped link drops what would wait longer than this for its turn.
const LONGEST_QUEUE: Duration = Duration::from_millis(50);
/// How soon an idle port's thread sees that the run has ended.
const IDLE_WAIT: Duration = Duration::from_millis(100);

/// Ports are numbered from the runner's, which is 0.
pub fn address_of(port: usize) -> Ipv4Addr {
    (RUNNER.to_bits() + port as u32).into()
}

/// What faults have done to one machine's link.
#[derive(Clone, Copy, Default)]
pub struct Link {
    pub cut: bool,
    pub loss: f64,
    pub mbit: Option<f64>,
}

pub struct Port {
    device: File,
    zone: usize,
    link: Mutex<Link>,
    /// When a capped link will have carried all that is queued, outwards and inwards.
    free_at: [Mutex<Instant>; 2],
    /// A count of the packets that its machine sent.
    packets: Mutex<Packets>,
}

impl Port {
    pub fn new(device: File, zone: usize) -> Self {
        let free_at = [(); 2].map(|()| Instant::now().into());
        Self { device, zone, link: Mutex::default(), free_at, packets: Mutex::default() }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no port's thread panics")
}

struct Shared {
    ports: Vec<Port>,
    network: Network,
    stop: AtomicBool,
}

/// Has a thread for each port, until it is dropped.
pub struct Switch {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

impl Switch {
    pub fn start(ports: Vec<Port>, network: Network, seed: u64) -> io::Result<Self> {
        let shared = Arc::new(Shared { ports, network, stop: false.into() });
        let start = |from| {
            let sender = Sender {
                shared: shared.clone(),
                from,
                rng: Pcg64Mcg::seed_from_u64(seed.rotate_left(32) ^ from as u64),
                on_the_way: BTreeMap::new(),
                last_due: vec![Instant::now(); shared.ports.len()],
                serial: 0,
            };
            thread::Builder::new().name("switch".into()).spawn(move || sender.run())
        };
        let threads = (0..shared.ports.len()).map(start).collect::<Result<_, _>>()?;
        Ok(Self { shared, threads })
    }

    pub fn link(&self, port: usize) -> MutexGuard<'_, Link> {
        lock(&self.shared.ports[port].link)
    }

    pub fn packets(&self) -> Packets {
        let each = self.shared.ports.iter().map(|port| *lock(&port.packets));
        each.fold(Packets::default(), Packets::plus)
    }
}

impl Drop for Switch {
    fn drop(&mut self) {
        self.shared.stop.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

/// Carries all that one machine sends.
struct Sender {
    shared: Arc<Shared>,
    from: usize,
    rng: Pcg64Mcg,
    /// Each burst and its port, by when it is due and then in the order of sending.
    on_the_way: BTreeMap<(Instant, u64), (usize, Burst)>,
    /// By port. Jitter makes no packet overtake another.
    last_due: Vec<Instant>,
    serial: u64,
}

impl Sender {
    fn run(mut self) {
        run_before_the_fleet();
        // Without that priority, every wait would otherwise be 50 us too long.
        _ = set_current_timer_slack(NonZero::new(1));
        let (shared, mut buffer) = (self.shared.clone(), vec![0; burst::LARGEST]);
        let mut device = &shared.ports[self.from].device;
        while !shared.stop.load(Relaxed) {
            let wait = self.deliver().unwrap_or(IDLE_WAIT).min(IDLE_WAIT);
            match device.read(&mut buffer) {
                Ok(length) => {
                    Burst::new(&buffer[..length]).into_iter().for_each(|it| self.send(it))
                }
                Err(_) => {
                    let mut readable = [PollFd::new(device, PollFlags::IN)];
                    _ = poll(&mut readable, wait.try_into().ok().as_ref());
                }
            }
        }
    }

    /// Hands over all that is due, and returns how long it is until more will be.
    fn deliver(&mut self) -> Option<Duration> {
        loop {
            let (first, now) = (self.on_the_way.first_entry()?, Instant::now());
            let (due, _) = *first.key();
            if due > now {
                return Some(due - now);
            }
            let (to, burst) = first.remove();
            _ = (&self.shared.ports[to].device).write(&burst.0);
            lock(&self.shared.ports[self.from].packets).lag += (now - due) * burst.packets() as u32;
        }
    }

    fn send(&mut self, burst: Burst) {
        let Shared { ports, network, .. } = &*self.shared;
        let to = burst.destination().to_bits().wrapping_sub(RUNNER.to_bits()) as usize;
        let to = if to < ports.len() { to } else { 0 };
        let ends = [&ports[self.from], &ports[to]];
        let links = ends.map(|port| *lock(&port.link));
        if links.iter().any(|link| link.cut) {
            return;
        }
        if self.from == 0 || to == 0 {
            _ = (&ports[to].device).write(&burst.0);
            return;
        }

        let (mut counts, packets) = (lock(&ends[0].packets), burst.packets() as u64);
        counts.sent += packets;
        let Some(carried) = queue(&burst, ends, links, network) else {
            counts.overflowed += packets;
            return;
        };
        let delay = network.delay(ends[0].zone != ends[1].zone, &mut self.rng);
        self.last_due[to] = self.last_due[to].max(carried + delay);

        let kept = (1.0 - network.loss) * (1.0 - links[0].loss) * (1.0 - links[1].loss);
        let parts = burst.without(|| !self.rng.random_bool(kept));
        counts.lost += packets - parts.iter().map(Burst::packets).sum::<usize>() as u64;
        for part in parts {
            self.serial += 1;
            self.on_the_way.insert((self.last_due[to], self.serial), (to, part));
        }
    }
}

/// When the sender's link and the receiver's will both have carried it. `None` if either is full.
fn queue(burst: &Burst, ends: [&Port; 2], links: [Link; 2], network: &Network) -> Option<Instant> {
    let now = Instant::now();
    let (mut starts, mut carried) = (now, now);
    for (way, (port, link)) in ends.into_iter().zip(links).enumerate() {
        let Some(mbit) = link.mbit.into_iter().chain(network.mbit).reduce(f64::min) else {
            continue;
        };
        let mut free_at = lock(&port.free_at[way]);
        if *free_at > starts + LONGEST_QUEUE {
            return None;
        }
        // Its first packets cross the second link while its last are still on the first.
        starts = starts.max(*free_at);
        *free_at = starts + Duration::from_secs_f64(burst.bits_on_wire() as f64 / mbit / 1e6);
        carried = carried.max(*free_at);
    }
    Some(carried)
}
