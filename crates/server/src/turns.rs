//! When a server that is serving may load another version.
//!
//! Even in idle time a load slows the queries beside it, with which it shares caches, memory and
//! hyperthreads. So each server waits for its turn, and the busier they are, the further apart their
//! turns lie. No server has to hear of another's (journal 1681).

use std::sync::mpsc;
use std::time::{Duration, Instant};

use tailcut_observe::metrics::ServerSnapshot;

use crate::priority::thread_cpu_time;
use crate::process::enter_idle_class;

/// There is room if an idle thread gets this much CPU time within a window.
const SAMPLE: Duration = Duration::from_millis(15);
const WINDOW: Duration = Duration::from_millis(200);
/// Even a server with few queries has no idle time in some windows.
const WINDOWS: usize = 5;
const FULL_OF_QUERIES: f64 = 0.5;
/// About what a load takes of a core, for each MiB of the model.
const CPU_PER_MIB: Duration = Duration::from_millis(80);
/// The share of a busy fleet's idle lanes that loads may take.
const SHARE_OF_ROOM: f64 = 0.25;
const LONGEST_SPREAD: Duration = Duration::from_secs(60);

/// The time from the fleet's first turn to its last, if that share of its lanes is `busy`.
fn spread(model_bytes: u64, lanes: u16, busy: f64) -> Duration {
    let cpu_s = CPU_PER_MIB.as_secs_f64() * model_bytes as f64 / f64::from(1 << 20);
    let idle_lanes = f64::from(lanes) * (1.0 - busy).max(0.01);
    // Where queries seldom wait, they can bear to be slower.
    Duration::from_secs_f64(busy.powi(2) * cpu_s / (SHARE_OF_ROOM * idle_lanes)).min(LONGEST_SPREAD)
}

/// `turn` runs from 0 for the fleet's first server to 1 for its last. It returns the share of the
/// server's cores that queries have kept busy meanwhile.
pub fn wait(turn: f64, model_bytes: u64, snapshot: impl Fn() -> Option<ServerSnapshot>) -> f64 {
    let (began, Some(before)) = (Instant::now(), snapshot()) else { return 0.0 };
    loop {
        std::thread::sleep(WINDOW);
        let Some(now) = snapshot() else { return 0.0 };
        let busy = (now.demand_s - before.demand_s) / began.elapsed().as_secs_f64();
        if began.elapsed() >= spread(model_bytes, now.lanes, busy.min(1.0)).mul_f64(turn) {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            return (busy * f64::from(now.lanes) / cores as f64).min(1.0);
        }
    }
}

/// Whether a load that can wait should begin in idle time. If it is queries that leave none, that is
/// the worst moment to compete with them (journal 1802).
pub fn gives_way(busy: f64) -> bool {
    busy >= FULL_OF_QUERIES || (0..WINDOWS).any(|_| has_room())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_lie_further_apart_the_less_room_there_is() {
        let seconds = |lanes, busy| spread(25 << 20, lanes, busy).as_secs_f64().round();
        assert_eq!([0.0, 0.5, 0.8, 1.0].map(|busy| seconds(1, busy)), [0.0, 4.0, 26.0, 60.0]);
        assert_eq!(seconds(8, 0.8), 3.0);
    }

    #[test]
    fn a_full_server_waits_for_its_turn() {
        let began = Instant::now();
        let demand_s = || began.elapsed().as_secs_f64();
        let full = || Some(ServerSnapshot { demand_s: demand_s(), lanes: 1, ..Default::default() });
        wait(0.02, 25 << 20, full);
        assert!(began.elapsed() >= LONGEST_SPREAD / 50);
    }
}
