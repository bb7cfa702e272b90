//! Gray servers: those that answer, but later than the others do.
//!
//! A machine that is slow, or loses its CPU in short gaps, trips no alarm. So each answer's time is
//! compared with the usual one, and each server's mean with the median server's. At most half of
//! them can lag behind that, and one that does still gets the jobs that would queue for longer elsewhere.

use std::time::Duration;

use crate::Time;

/// A server is gray if its jobs take this share longer than the median server's.
const GRAY: f32 = 0.2;
/// Up to this share, it may be chance.
const CHANCE: f32 = 0.05;
/// A quicker job's lateness is a share of this, as the scheduler's hiccups would dwarf its own time.
const SHORTEST_JOB: Duration = Duration::from_millis(10);
/// The mean is over about this many answers, or over [`MEMORY`] if that has fewer, as when a server
/// gets only probes.
const ANSWERS: f32 = 64.0;
const MEMORY: Duration = Duration::from_secs(2);
/// No one answer has more weight than this.
const MOST_WEIGHT: f32 = 0.125;
/// While a server gets neither queries nor probes, each upkeep forgets this share of its lag, and so
/// does each that an idle frontend sleeps through.
const FADING: f32 = 0.03;

/// By what share one server's jobs take longer than usual.
#[derive(Default)]
pub struct Lag {
    mean: f32,
    answers: f32,
    last_answer: Time,
    last_late: Time,
    /// Beyond the median server's, as of the last upkeep.
    share: f32,
}

impl Lag {
    pub fn is_gray(&self) -> bool {
        self.share > GRAY
    }

    /// What a job should expect to lose there. A server that is not gray loses it none.
    pub fn delay(&self, turn: Duration) -> Duration {
        if self.is_gray() { turn.mul_f32(self.share) } else { Duration::ZERO }
    }

    /// The share that chance does not explain.
    pub fn evident(&self) -> f32 {
        (self.share - CHANCE).max(0.0)
    }

    /// An answer took `late_s` longer than its server's distance and the `usual` time explain.
    pub fn record(&mut self, late_s: f32, usual: Duration, sent_at: Time, now: Time) {
        let excess = late_s / usual.max(SHORTEST_JOB).as_secs_f32();
        if excess > GRAY {
            // One stall holds up all of a server's jobs, and counts once.
            if sent_at < self.last_late {
                return;
            }
            self.last_late = now;
        }
        self.answers = (self.answers + 1.0).min(ANSWERS);
        let aged = (sent_at - self.last_answer).div_duration_f32(MEMORY);
        let weight = aged.max(1.0 / self.answers).min(MOST_WEIGHT);
        self.mean += (excess.min(1.0) - self.mean) * weight;
        self.last_answer = now;
    }
}

/// One of the servers to [`compare`].
pub struct Compared<'a> {
    pub rack: u32,
    pub is_up: bool,
    pub lag: &'a mut Lag,
}

/// A rack shares a machine, a switch or a neighbour, so its servers' answers count for each other.
pub fn compare(servers: Vec<Compared>, racks: usize, upkeeps_missed: usize, now: Time) {
    let timed = || servers.iter().filter(|it| it.is_up && it.lag.answers > 0.0);
    let mut means = Vec::from_iter(timed().map(|it| it.lag.mean));
    let Some(middle) = means.len().checked_sub(1).map(|last| last / 2) else { return };
    let median = *means.select_nth_unstable_by(middle, f32::total_cmp).1;
    let mut racks = vec![(0.0, 0.0); racks];
    for server in timed() {
        let (sum, count) = &mut racks[server.rack as usize];
        (*sum, *count) = (*sum + server.lag.mean, *count + 1.0);
    }
    let faded = 1.0 - (1.0 - FADING).powf(1.0 + upkeeps_missed as f32);
    for Compared { rack, lag, .. } in servers {
        if now - lag.last_answer > MEMORY {
            lag.mean += (median - lag.mean) * faded;
        }
        let (sum, count) = racks[rack as usize];
        let rack = if count > 0.0 { sum / count } else { median };
        let own = if lag.answers > 0.0 { lag.mean } else { rack };
        lag.share = (own.midpoint(rack) - median).max(0.0);
    }
}
