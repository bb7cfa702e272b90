//! Whether a server that is serving should load another version in its idle time.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use tailcut_observe::metrics::ServerSnapshot;

use crate::priority::thread_cpu_time;
use crate::process::{IDLERS, enter_idle_class};

/// There is room if an idle thread gets this much CPU time within a window.
const SAMPLE: Duration = Duration::from_millis(15);
const WINDOW: Duration = Duration::from_millis(200);
/// Even a server with few queries has no idle time in some windows.
const WINDOWS: usize = 5;
const FULL_OF_QUERIES: f64 = 0.5;

/// The share of the server's cores that queries keep busy, over one window.
pub fn busy_share(snapshot: impl Fn() -> Option<ServerSnapshot>) -> Option<f64> {
    let (began, before) = (Instant::now(), snapshot()?);
    std::thread::sleep(WINDOW);
    let lane_s = (snapshot()?.demand_s - before.demand_s) * f64::from(before.lanes);
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    Some((lane_s / began.elapsed().as_secs_f64() / cores as f64).min(1.0))
}

/// Whether a load that can wait should begin in idle time. If it is queries that leave none, that is
/// the worst moment to compete with them (journal 1802). A long job adds to `busy` only once it has ended.
pub fn gives_way(busy: f64) -> bool {
    busy >= FULL_OF_QUERIES || (0..WINDOWS).any(|_| IDLERS.are_cores_full() || has_room())
}

/// Where there can be no idle thread to tell, there is taken to be room.
pub fn has_room() -> bool {
    let ((report, result), until) = (mpsc::channel(), Instant::now() + WINDOW);
    _ = std::thread::Builder::new().name("idle-time".into()).spawn(move || {
        if enter_idle_class(None) {
            while thread_cpu_time() < SAMPLE && Instant::now() < until {}
            _ = report.send(Instant::now() < until);
        }
    });
    result.recv_timeout(WINDOW).unwrap_or_else(|why| why == mpsc::RecvTimeoutError::Disconnected)
}
