//! Whether reconstructions keep each class. A rare one, such as a moderation model's flag, can be
//! lost altogether without moving the average over all queries.

use std::cell::LazyCell;

use rustc_hash::FxHashMap;

use crate::Fingerprint;

/// A class's average spans about this many of its checks.
const WINDOW: f32 = 48.0;
/// Its floor is this share of the version's. Some classes are always harder than others, and the
/// short window is noisy.
const SHARE_OF_FLOOR: f32 = 0.6;
/// After this many checks, a class's average owes little to what it started from.
const SETTLED_AFTER: u64 = 2 * WINDOW as u64;

#[derive(Clone)]
pub struct Classes {
    floor: f32,
    /// What a class starts from.
    trained: f32,
    seen: FxHashMap<usize, Class>,
}

#[derive(Clone, Copy)]
struct Class {
    /// The share of its reconstructions that named it too.
    kept: f32,
    checks: u64,
    /// Whether it has ever done as well as training measured, so that doing badly is a change.
    was_easy: bool,
    /// One busy input may be most of its queries, and says no more about it than any other.
    last_lost_on: Option<Fingerprint>,
}

impl Classes {
    pub fn new(trained: f32, floor: f32) -> Self {
        Self { floor: SHARE_OF_FLOOR * floor, trained, seen: FxHashMap::default() }
    }

    /// How often the least known of these has been checked.
    pub fn least_checks(&self, classes: &[usize]) -> u64 {
        let checks = |class| self.seen.get(class).map_or(0, |it| it.checks);
        classes.iter().map(checks).min().unwrap_or(u64::MAX)
    }

    /// Counts one check. If it lost a class that is below its floor, returns that class's average.
    pub fn count(
        &mut self,
        exact: &[usize],
        rebuilt: &[usize],
        input: impl FnOnce() -> Fingerprint,
    ) -> Option<f32> {
        // The more classes there are, the worse the hardest is kept though nothing is wrong.
        let floor_if_hard = self.floor / (self.seen.len() as f32).log10().max(1.0);
        let unseen = Class { kept: self.trained, checks: 0, was_easy: false, last_lost_on: None };
        let (input, mut too_low) = (LazyCell::new(input), None);
        for class in exact {
            let is_kept = rebuilt.contains(class);
            let Class { kept, checks, was_easy, last_lost_on } =
                self.seen.entry(*class).or_insert(unseen);
            if !is_kept && last_lost_on.replace(*input) == Some(*input) {
                continue;
            }
            *checks += 1;
            *kept += (f32::from(u8::from(is_kept)) - *kept) / WINDOW;
            *was_easy |= *checks >= SETTLED_AFTER && *kept >= self.trained;
            let floor = if *was_easy { self.floor } else { floor_if_hard };
            if *kept < floor {
                too_low = too_low.or((!is_kept).then_some(*kept));
                // It sinks no further, so that a few checks can show that it has recovered.
                *kept = floor;
            }
        }
        too_low
    }
}
