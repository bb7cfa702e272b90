//! How much sooner a job ends on several lanes, and how many it is given (journal 4100).

use std::time::Duration;

use crate::protocol::{Sharing, WIDEST};

/// A job holds the fewest lanes on which it takes the first of these shares of the time that it has. The
/// rest is for a queue, or for a second try. But sharing wastes some work, so that rises to the second
/// as servers get as `BUSY`.
const SHARE_OF_TIME: (f32, f32) = (0.55, 0.85);
const BUSY: (f32, f32) = (0.75, 1.0);
/// It holds no lane that adds less than this share of a lane's work.
const LEAST_GAIN: f32 = 0.35;
/// What is learned follows about so many jobs that had a second lane.
const MEMORY: f32 = 128.0;

/// Amdahl's law for one model, learned from its jobs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Scaling {
    /// The share of a job's time on one lane that more lanes do not shorten.
    serial: f32,
    /// The lanes beside their first that those jobs had, with a little for the guess.
    evidence: f32,
    /// The mean of [`Sharing::widest`], and the jobs that it is over.
    widest: f32,
    jobs: f32,
}

impl Default for Scaling {
    fn default() -> Self {
        Self::new(0.1, 1)
    }
}

impl Scaling {
    pub fn new(serial: f32, widest: u8) -> Self {
        Self { serial, evidence: 2.0, widest: widest.min(WIDEST).into(), jobs: 0.0 }
    }

    /// A job's time on one lane, over its time on so many.
    pub fn speedup(self, lanes: impl Into<f32>) -> f32 {
        let lanes = lanes.into();
        (lanes / (1.0 + self.serial * (lanes - 1.0))).max(1.0)
    }

    /// What a job that `ran` so long would have taken on one lane. It goes by the usual speedup, so one
    /// that was held up seems as slow as it was.
    pub fn on_one_lane(self, ran: Duration, sharing: Sharing) -> Duration {
        let more = ran.as_secs_f32() * (self.speedup(sharing.lanes()) - 1.0);
        ran.saturating_add(Duration::from_secs_f32(more))
    }

    pub fn learn(&mut self, sharing: Sharing) {
        self.jobs = (self.jobs + 1.0).min(MEMORY);
        self.widest += (f32::from(sharing.widest.clamp(1, WIDEST)) - self.widest) / self.jobs;
        let (lanes, more) = (sharing.lanes(), sharing.lanes() - 1.0);
        if more > 0.0 {
            let serial = ((lanes / sharing.speedup() - 1.0) / more).clamp(0.0, 1.0);
            self.evidence = (self.evidence + more).min(MEMORY);
            self.serial += (serial - self.serial) * more / self.evidence;
        }
    }

    /// The most lanes that most of its servers would give a job.
    pub fn widest(self) -> u8 {
        self.widest.round() as u8
    }

    /// The lanes for a job that `takes` so long on one, and is `allowed` so long. That share of the
    /// servers' lanes is `busy`.
    pub fn width_for(self, takes: Duration, allowed: Duration, busy: f32) -> u8 {
        let thrift = ((busy - BUSY.0) / (BUSY.1 - BUSY.0)).clamp(0.0, 1.0);
        let share = SHARE_OF_TIME.0 + thrift * (SHARE_OF_TIME.1 - SHARE_OF_TIME.0);
        let needed = takes.div_duration_f32(allowed) / share;
        let wants_more = |&width: &u8| {
            self.speedup(width) < needed
                && self.speedup(width + 1) - self.speedup(width) >= LEAST_GAIN
        };
        1 + (1..self.widest()).take_while(wants_more).count() as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn width_at_60_ms(scaling: Scaling, takes_ms: u64) -> u8 {
        scaling.width_for(Duration::from_millis(takes_ms), Duration::from_millis(60), 0.5)
    }

    #[test]
    fn a_job_holds_the_fewest_lanes_that_leave_about_half_of_its_time() {
        let widths = [10, 29, 45, 70, 500].map(|ms| width_at_60_ms(Scaling::new(0.05, 4), ms));
        assert_eq!(widths, [1, 1, 2, 3, 4]);
    }

    #[test]
    fn on_full_servers_a_job_holds_only_the_lanes_that_it_cannot_do_without() {
        let width = |ms| {
            Scaling::new(0.05, 4).width_for(
                Duration::from_millis(ms),
                Duration::from_millis(60),
                1.0,
            )
        };
        assert_eq!([45, 70].map(width), [1, 2]);
    }

    #[test]
    fn a_model_that_gains_little_from_more_lanes_is_found_out_and_holds_one() {
        let mut scaling = Scaling::new(0.1, 4);
        assert_eq!(width_at_60_ms(scaling, 45), 2);
        (0..16).for_each(|_| scaling.learn(Sharing::new(4, 2.0, 1.1)));
        assert_eq!(width_at_60_ms(scaling, 45), 1);
    }

    #[test]
    fn jobs_that_had_one_lane_say_nothing_of_the_speedup() {
        let mut scaling = Scaling::default();
        (0..1000).for_each(|_| scaling.learn(Sharing::new(4, 4.0, 3.0)));
        (0..1000).for_each(|_| scaling.learn(Sharing::new(4, 1.0, 1.0)));
        assert!((scaling.speedup(4_u8) - 3.0).abs() < 0.01);
    }
}
