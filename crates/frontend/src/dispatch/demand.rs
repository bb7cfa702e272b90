//! How much of this frontend its traffic fills, which is what an autoscaler needs to know.
//!
//! CPU use does not say. One thread reads every request however many cores there are, and a
//! frontend that is denied CPU uses little of it. So it is as full as the fullest of three things:
//! that thread, counting the time that it waits for a core; the cores that it may decode on, in its
//! own threads or in child processes; and the memory for large photos. Background photos take only
//! what is left of those cores, so they do not count.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use procfs_core::FromRead;
use procfs_core::process::{Schedstat, Stat};
use rustix::param::clock_ticks_per_second;
use rustix::time::{ClockId, clock_gettime};

/// What the threads that decode photos report, in nanoseconds.
#[derive(Default)]
pub struct Decoding {
    background_cpu: AtomicU64,
    /// For how long live photos would have filled each pool of memory, since [`Demand`] last asked.
    pools: [AtomicU64; 4],
}

impl Decoding {
    /// Runs the decoding of a live photo, which holds this `share` of a `pool`.
    pub fn live<T>(&self, (pool, share): (usize, f64), decode: impl FnOnce() -> T) -> T {
        let (began, outcome) = (Instant::now(), decode());
        self.pools[pool].fetch_add(began.elapsed().mul_f64(share).as_nanos() as u64, Relaxed);
        outcome
    }

    pub fn background<T>(&self, decode: impl FnOnce() -> T) -> T {
        let (before, outcome) = (tailcut_photo::cpu_time(), decode());
        let spent = tailcut_photo::cpu_time().saturating_sub(before);
        self.background_cpu.fetch_add(spent.as_nanos() as u64, Relaxed);
        outcome
    }
}

#[derive(Default)]
pub struct Demand {
    pub decode_threads: usize,
    pub decoding: Arc<Decoding>,
    thread_s: f64,
    process_s: f64,
    children_ticks: i64,
    total_s: f64,
}

impl Demand {
    /// Since the start. It must be asked every few seconds, as the fullest may change.
    pub fn seconds(&mut self) -> f64 {
        let thread_s: f64 = SchedStat::of("self").ran_and_waited_s().iter().sum();
        let process = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
        let process_s = process.unwrap_or_default().as_secs_f64() + self.children_s()
            - self.decoding.background_cpu.load(Relaxed) as f64 / 1e9;
        let pools = self.decoding.pools.iter().map(|it| it.swap(0, Relaxed));
        let memory_s = pools.max().unwrap_or(0) as f64 / 1e9;

        let cores = available_parallelism().map_or(1, |it| it.get().min(self.decode_threads));
        let each_core_s = (process_s - self.process_s) / cores.max(1) as f64;
        self.total_s += each_core_s.max(thread_s - self.thread_s).max(memory_s);
        (self.thread_s, self.process_s) =
            (thread_s.max(self.thread_s), process_s.max(self.process_s));
        self.total_s
    }

    /// The CPU time of the decoders that have ended.
    fn children_s(&mut self) -> f64 {
        if let Ok(stat) = Stat::from_file("/proc/self/stat") {
            self.children_ticks = stat.cutime + stat.cstime;
        }
        self.children_ticks as f64 / clock_ticks_per_second() as f64
    }
}

/// The scheduler's counts for one thread.
pub struct SchedStat(Option<File>);

impl SchedStat {
    /// In `/proc`, `self` is the main thread.
    pub fn of(thread: &str) -> Self {
        Self(File::open(format!("/proc/{thread}/schedstat")).ok())
    }

    /// How long it has run and waited for a core, or 0 if the kernel does not say.
    pub fn ran_and_waited_s(&self) -> [f64; 2] {
        let mut bytes = [0; 64];
        let read = self.0.as_ref().and_then(|file| file.read_at(&mut bytes, 0).ok());
        let stat = Schedstat::from_read(&bytes[..read.unwrap_or(0)]);
        stat.map_or([0; 2], |it| [it.sum_exec_runtime, it.run_delay]).map(|ns| ns as f64 / 1e9)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_background_photos_have_their_cpu_time_taken_off() {
        let work = || {
            let until = tailcut_photo::cpu_time() + Duration::from_millis(20);
            while tailcut_photo::cpu_time() < until {}
        };
        let decoding = Decoding::default();
        decoding.live((1, 0.5), work);
        assert_eq!(decoding.background_cpu.load(Relaxed), 0);
        assert!(decoding.pools[1].load(Relaxed) >= 10_000_000);
        decoding.background(work);
        assert!(decoding.background_cpu.load(Relaxed) >= 20_000_000);
    }
}
