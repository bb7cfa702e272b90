//! How little slack a version's hastier queries have.
//!
//! It is not the least slack of any. In a busy fleet some query always comes with most of its time gone,
//! and every other version would yield to that one for good (journal 6002).

use std::time::Duration;

use crate::Time;

/// For this long, a query shows that more as hasty may come.
const LASTS: Duration = Duration::from_secs(10);
/// Each query moves the figure towards its own slack, by at most these factors. So it settles where one
/// in fifteen has less.
const STEPS: (f32, f32) = (0.5, 1.05);
/// No factor would move it from zero.
const LEAST_STEP: Duration = Duration::from_micros(200);

/// The slack, and when the last query came.
#[derive(Default)]
pub struct Haste(Option<(Duration, Time)>);

impl Haste {
    pub fn note(&mut self, slack: Duration, now: Time) {
        let near = |it: Duration| {
            slack.clamp(it.mul_f32(STEPS.0), it.mul_f32(STEPS.1).saturating_add(LEAST_STEP))
        };
        self.0 = Some((self.slack(now).map_or(slack, near), now));
    }

    pub fn slack(&self, now: Time) -> Option<Duration> {
        self.0.filter(|&(_, at)| now < at + LASTS).map(|(slack, _)| slack)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The figure after each query, where one in so many has 2 ms of slack and the others 40.
    fn figures_ms(one_in: u64) -> Vec<u128> {
        let mut haste = Haste::default();
        let figure = |query: u64| {
            let now = Time::ZERO + Duration::from_millis(query);
            haste.note(
                Duration::from_millis(if query.is_multiple_of(one_in) { 2 } else { 40 }),
                now,
            );
            haste.slack(now).unwrap().as_millis()
        };
        (1..1000).map(figure).collect()
    }

    #[test]
    fn a_few_late_queries_are_no_haste_and_a_steady_share_is() {
        assert!(figures_ms(50).iter().all(|&ms| ms >= 19));
        assert!(figures_ms(5)[100..].iter().all(|&ms| ms <= 3));
    }
}
