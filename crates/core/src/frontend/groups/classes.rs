//! Whether reconstructions keep each class. A rare one, such as a moderation model's flag, can be
//! lost altogether without moving the average over all queries.

use rustc_hash::FxHashMap;

/// A class's average spans about this many of its checks.
const WINDOW: f32 = 48.0;
/// Its floor is this share of the version's. Some classes are always harder than others, and the
/// short window is noisy.
const SHARE_OF_FLOOR: f32 = 0.6;

#[derive(Clone)]
pub struct Classes {
    floor: f32,
    /// What a class starts from.
    trained: f32,
    seen: FxHashMap<usize, Class>,
}

#[derive(Clone)]
struct Class {
    /// The share of its reconstructions that named it too.
    kept: f32,
    checks: u64,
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
    pub fn count(&mut self, exact: &[usize], rebuilt: &[usize]) -> Option<f32> {
        let mut too_low = None;
        for class in exact {
            let is_kept = rebuilt.contains(class);
            let Class { kept, checks } =
                self.seen.entry(*class).or_insert(Class { kept: self.trained, checks: 0 });
            *checks += 1;
            *kept += (f32::from(u8::from(is_kept)) - *kept) / WINDOW;
            if *kept < self.floor {
                too_low = too_low.or((!is_kept).then_some(*kept));
                // It sinks no further, so that a few checks can show that it has recovered.
                *kept = self.floor;
            }
        }
        too_low
    }
}
