//! How much of this frontend its traffic fills, which is what an autoscaler needs to know.
//!
//! CPU use does not say. One thread reads every request however many cores there are, and a
//! frontend that is denied CPU uses little of it. So it is as full as the fuller of two things: that
//! thread, counting the time that it waits for a core, and the cores that it may decode on.

use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

const WINDOW: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Demand {
    pub decode_threads: usize,
    thread_s: f64,
    process_s: f64,
    total_s: f64,
}

impl Demand {
    /// Since the start. It must be asked every few seconds, as the fuller of the two may change.
    pub fn seconds(&mut self) -> f64 {
        let thread_s = seconds_of("/proc/self").iter().sum::<f64>();
        let process = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
        let process_s = process.unwrap_or_default().as_secs_f64();

        let cores = available_parallelism().map_or(1, |it| it.get().min(self.decode_threads));
        let each_core_s = (process_s - self.process_s) / cores.max(1) as f64;
        self.total_s += each_core_s.max(thread_s - self.thread_s);
        (self.thread_s, self.process_s) = (thread_s.max(self.thread_s), process_s);
        self.total_s
    }
}

/// The shares of a window in which a thread ran, and in which it waited for a core.
#[derive(Clone, Copy)]
pub struct Usage {
    pub ran: f32,
    pub waited: f32,
}

/// Gives the calling thread's usage once in each window, and `None` in between.
pub fn gauge() -> impl FnMut() -> Option<Usage> {
    let (mut since, mut before) = (Instant::now(), seconds_of("/proc/thread-self"));
    move || {
        let window = Some(since.elapsed()).filter(|&window| window >= WINDOW)?;
        let now = seconds_of("/proc/thread-self");
        let [ran, waited] = [0, 1].map(|it| ((now[it] - before[it]) / window.as_secs_f64()) as f32);
        (since, before) = (Instant::now(), now);
        Some(Usage { ran, waited })
    }
}

/// For how long a thread has run, and waited to. On a kernel that does not say, both stay 0.
fn seconds_of(thread: &str) -> [f64; 2] {
    let text = std::fs::read_to_string(format!("{thread}/schedstat")).unwrap_or_default();
    let mut nanos = text.split(' ').map_while(|field| field.parse::<f64>().ok());
    [(); 2].map(|()| nanos.next().unwrap_or_default() / 1e9)
}
