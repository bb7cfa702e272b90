//! How many times their forecasts one kind of job has lately taken on this machine.
//!
//! A job that begins too late is refused all the same, and has kept the next one waiting.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A job that must wait is on a busy core, which may be half as quick.
const LEAST: f32 = 2.0;
/// So one job that was held up sheds few others.
const MOST: f32 = 6.0;
/// The weight of the latest job.
const WEIGHT: f32 = 0.25;

/// The bits of a float.
#[derive(Default)]
pub struct Slowness(AtomicU32);

impl Slowness {
    /// The time to allow a job that has had to wait.
    pub fn applied_to(&self, forecast: Duration) -> Duration {
        forecast.mul_f32(self.times().max(LEAST))
    }

    /// A job that was not `finished` shows only that it needed at least so long.
    pub fn note(&self, forecast: Duration, took: Duration, finished: bool) {
        let (before, own) = (self.times(), took.div_duration_f32(forecast).min(MOST));
        if !forecast.is_zero() && (finished || own > before) {
            self.0.store((before + WEIGHT * (own - before)).to_bits(), Relaxed);
        }
    }

    fn times(&self) -> f32 {
        f32::from_bits(self.0.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slowness_follows_finished_jobs_within_its_bounds_and_is_not_lowered_by_ended_ones() {
        let (slowness, seconds) = (Slowness::default(), Duration::from_secs);
        let after = |took, finished| {
            (0..50).for_each(|_| slowness.note(seconds(10), seconds(took), finished));
            slowness.applied_to(seconds(10)).as_secs_f32().round()
        };
        assert_eq!([after(35, true), after(5, false), after(50, false)], [35.0, 35.0, 50.0]);
        assert_eq!([after(900, true), after(10, true)], [60.0, 20.0]);
    }
}
