//! Whether a canary is what crashes backends. Each server counts, and reports its counts.
//!
//! A backend takes jobs of both versions with it, and they are answered elsewhere. So a canary that is
//! the cause misses nothing, and shows only by being there every time.

use std::iter::Sum;

use serde::{Deserialize, Serialize};

/// A canary that is to blame is taken to cause this share of the losses.
const CAUSED: f64 = 0.9;
/// One request can be in several backends as they die, so no one loss may count for more than this allows.
const LEAST_CHANCE: f64 = 0.5;
/// These odds take two losses at least, and these nine.
const SUSPICIOUS_ODDS: f64 = 2.0;
const DAMNING_ODDS: f64 = 200.0;

/// The times that a backend has died or hung under a job, since a version's trial began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct BackendLosses {
    pub all: u64,
    /// Those at which it had a job of that version.
    pub with_canary: u64,
    /// How many those would be by chance, given how often it had one just before.
    pub by_chance: f64,
}

impl BackendLosses {
    pub(crate) fn cast_doubt(&self, share: f64) -> bool {
        self.log_odds(share) > SUSPICIOUS_ODDS.ln()
    }

    /// Why a canary with this share of the traffic must go, if it must.
    pub(crate) fn verdict(&self, share: f64) -> Option<String> {
        let Self { all, with_canary, .. } = self;
        (self.log_odds(share) > DAMNING_ODDS.ln()).then(|| {
            format!(
                "backends crashed or hung {all} times, {with_canary} of them under the new version"
            )
        })
    }

    /// How much likelier these counts are if the canary is to blame. Chance takes such odds to `n` at
    /// most one time in `n`, however often they are looked at.
    fn log_odds(&self, share: f64) -> f64 {
        let chance = (self.by_chance / self.all.max(1) as f64).max(share).max(LEAST_CHANCE);
        let (with, without) = (self.with_canary, self.all.saturating_sub(self.with_canary));
        with as f64 * (CAUSED / chance + 1.0 - CAUSED).ln() + without as f64 * (1.0 - CAUSED).ln()
    }
}

impl Sum for BackendLosses {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, next| Self {
            all: sum.all + next.all,
            with_canary: sum.with_canary + next.with_canary,
            by_chance: sum.by_chance + next.by_chance,
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn all_with_canary(all: u64, chance: f64) -> BackendLosses {
        BackendLosses { all, with_canary: all, by_chance: chance * all as f64 }
    }

    #[test]
    fn two_losses_cast_doubt_and_nine_condemn_or_more_where_the_canary_is_often_there() {
        let needed = |chance, holds: fn(BackendLosses) -> bool| {
            (0..100).find(|&all| holds(all_with_canary(all, chance)))
        };
        assert_eq!(needed(0.1, |it| it.cast_doubt(0.1)), Some(2));
        let to_condemn = [0.1, 0.57, 0.8].map(|it| needed(it, |it| it.verdict(0.1).is_some()));
        assert_eq!(to_condemn, [9, 11, 27].map(Some));
    }

    #[test]
    fn losses_by_chance_seldom_condemn_a_canary_however_long_it_is_held() {
        let random = &mut StdRng::seed_from_u64(1);
        for by_chance in [0.1, 0.5, 0.9, 1.0] {
            let mut is_condemned = || {
                let mut losses = BackendLosses::default();
                (0..200).any(|_| {
                    let with_canary = random.random_bool(by_chance).into();
                    let next = BackendLosses { all: 1, with_canary, by_chance };
                    losses = [losses, next].into_iter().sum();
                    losses.verdict(0.1).is_some()
                })
            };
            assert!((0..2000).filter(|_| is_condemned()).count() < 20);
        }
    }

    /// With half of the traffic, it has a job in a backend of eight busy lanes 255 times in 256.
    #[test]
    #[should_panic(expected = "it is not blamed")]
    fn known_issue_a_canary_that_is_always_in_the_backends_is_blamed_for_crashing_them() {
        assert!(all_with_canary(20, 255.0 / 256.0).verdict(0.5).is_some(), "it is not blamed");
    }
}
