//! What a version's queries have lately cost their servers.

use std::collections::VecDeque;
use std::time::Duration;

use super::WINDOW;
use crate::Time;

/// Each with its length, as its server timed it, and its end.
#[derive(Default)]
pub struct Runs(VecDeque<(Duration, Time)>);

#[derive(Clone, Copy, PartialEq)]
pub struct MeanRun {
    pub mean: Duration,
    /// The standard deviation of one run.
    pub deviation: Duration,
    pub runs: usize,
}

impl Runs {
    pub fn push(&mut self, ran: Duration, now: Time) {
        if self.0.len() == WINDOW {
            self.0.pop_front();
        }
        self.0.push_back((ran, now));
    }

    /// Of two it is the shorter, since only a long one can be an accident.
    pub fn median(&self) -> Option<Duration> {
        let mut lengths = Vec::from_iter(self.0.iter().map(|it| it.0));
        let place = lengths.len().checked_sub(1)? / 2;
        Some(*lengths.select_nth_unstable(place).1)
    }

    pub fn mean(&self) -> Option<MeanRun> {
        let lengths = self.without_a_pause()?;
        let runs = lengths.len();
        let mean = lengths.iter().sum::<Duration>() / runs as u32;
        let squares = lengths.iter().map(|it| it.abs_diff(mean).as_secs_f64().powi(2));
        let deviation = Duration::from_secs_f64((squares.sum::<f64>() / runs as f64).sqrt());
        Some(MeanRun { mean, deviation, runs })
    }

    /// A pause lengthens the runs under way alike, and they end together. Slow inputs come at any
    /// time, so most of them are left in.
    fn without_a_pause(&self) -> Option<Vec<Duration>> {
        let (median, &(longest, end)) = (self.median()?, self.0.iter().max()?);
        let is_near = |at: Time| at.max(end) - at.min(end) <= median;
        let can_tell = 2 * self.0.iter().filter(|it| is_near(it.1)).count() <= self.0.len();
        let is_paused =
            |ran, at| can_tell && is_near(at) && ran > ((median + longest) / 2).max(median * 5 / 4);
        Some(self.0.iter().filter(|it| !is_paused(it.0, it.1)).map(|it| it.0).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs of 100 ms end every so often, and some take a second longer.
    fn mean_ms(every_ms: u64, is_long: impl Fn(u64) -> bool) -> u128 {
        let (mut runs, ms) = (Runs::default(), Duration::from_millis);
        for run in 0..64 {
            runs.push(
                ms(if is_long(run) { 1100 } else { 100 }),
                Time::default() + ms(run * every_ms),
            );
        }
        runs.mean().unwrap().mean.as_millis()
    }

    #[test]
    fn a_pause_is_no_part_of_the_mean_and_slow_inputs_are() {
        assert_eq!(mean_ms(10, |run| (20..30).contains(&run)), 100);
        for every_ms in [1, 10, 100] {
            assert!(mean_ms(every_ms, |run| run % 16 == 0) > 140);
        }
    }
}
