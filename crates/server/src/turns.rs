//! When a server that is serving may load another version.
//!
//! A load costs no query if it runs in idle time. Servers that have none must take time from queries,
//! and do so at different moments, so that the others can cover for each (journal 1343).

use std::sync::mpsc;
use std::time::{Duration, Instant};

use crate::idle_time::IdleThread;
use crate::priority::thread_cpu_time;

/// There is room if an idle thread gets this much CPU time within a window.
const SAMPLE: Duration = Duration::from_millis(15);
const WINDOW: Duration = Duration::from_millis(200);
/// Turns are spread over about ten times what a load takes.
const SPREAD_PER_MIB: Duration = Duration::from_millis(300);
const LONGEST_SPREAD: Duration = Duration::from_secs(30);

/// Returns true once there is room for a load, or false if its turn has come without any.
pub fn wait_for_room(model_bytes: u64, is_urgent: bool) -> bool {
    let mib = if is_urgent { 0.0 } else { model_bytes as f64 / f64::from(1 << 20) };
    let spread = SPREAD_PER_MIB.mul_f64(mib).min(LONGEST_SPREAD);
    // The earliest turn still leaves a burst of queries the time to pass.
    let turn = Instant::now() + spread.mul_f64(rand::random_range(0.1..1.0));
    while !has_room() {
        if Instant::now() >= turn {
            return false;
        }
    }
    true
}

/// Where there can be no idle thread to tell, there is taken to be room.
fn has_room() -> bool {
    let ((report, result), until) = (mpsc::channel(), Instant::now() + WINDOW);
    IdleThread::default().start(move || {
        while thread_cpu_time() < SAMPLE && Instant::now() < until {}
        _ = report.send(Instant::now() < until);
    });
    result.recv_timeout(WINDOW).unwrap_or_else(|why| why == mpsc::RecvTimeoutError::Disconnected)
}
