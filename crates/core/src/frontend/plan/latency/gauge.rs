//! The latest values of one series of times.
//!
//! On a busy frontend new values soon push out those of a fault that has ended. On a quiet one they do
//! not, and a time that seems too long may keep its own kind of job from being sent. So values also age:
//! old ones that are far above the usual are forgotten. If that was wrong, the next jobs show it.

use std::collections::VecDeque;

use super::shape::{EXPECTED, Shape};
use super::{ENOUGH, WINDOW};

/// How many samples the expected shape is worth.
const EXPECTED_WEIGHT: f32 = 2.0;
/// The usual value is the least median of the last so many periods that had any values.
const PERIODS: usize = 10;
/// A value is far above that from this multiple on.
const FAR_ABOVE: f32 = 1.5;

/// What a series' old values are judged by, besides its own past.
#[derive(Clone, Copy)]
pub enum Unit {
    /// A difference of less than this may be the scheduler's doing.
    Seconds { noise: f32 },
    /// A multiple of another time. It is taken to be as `expected` until two periods have said otherwise.
    Ratio { expected: f32 },
}

#[derive(Default)]
pub struct Window {
    values: VecDeque<f32>,
    /// How many of them are from this period.
    fresh: usize,
    medians: VecDeque<f32>,
}

/// Of two values the lower is the median, since only a high one can be an accident.
fn quantile(values: impl Iterator<Item = f32>, share: f32) -> f32 {
    let mut values = Vec::from_iter(values);
    let place = ((values.len() - 1) as f32 * share) as usize;
    *values.select_nth_unstable_by(place, f32::total_cmp).1
}

impl Window {
    pub fn push(&mut self, value: f32) {
        self.values.truncate(WINDOW - 1);
        self.values.push_front(value);
        self.fresh = WINDOW.min(self.fresh + 1);
    }

    /// The newest first.
    pub fn values(&self) -> impl Iterator<Item = f32> {
        self.values.iter().copied()
    }

    pub fn quantile(&self, share: f32) -> f32 {
        quantile(self.values(), share)
    }

    fn fresh_median(&self) -> Option<f32> {
        (self.fresh > 0).then(|| quantile(self.values().take(self.fresh), 0.5))
    }

    /// Forgets the values of earlier periods that are far above the usual, and returns the most that is not.
    pub fn end_period(&mut self, unit: Unit) -> f32 {
        if let Some(median) = self.fresh_median() {
            self.medians.truncate(PERIODS - 1);
            self.medians.push_front(median);
        }
        let fresh = std::mem::take(&mut self.fresh);
        let Some(least) = self.medians.iter().copied().reduce(f32::min) else { return f32::MAX };
        let (usual, noise) = match unit {
            Unit::Seconds { noise } => (least, noise),
            Unit::Ratio { expected } if self.medians.len() == 1 => (expected, 0.0),
            Unit::Ratio { expected } => (least.max(expected), 0.0),
        };
        let (most, old) = (FAR_ABOVE * usual + noise, self.values.split_off(fresh));
        self.values.extend(old.into_iter().filter(|&it| it <= most));
        if self.values.is_empty() {
            self.values.push_front(usual);
        }
        most
    }
}

/// The median and the shape of one series of times.
#[derive(Default)]
pub struct Gauge {
    pub window: Window,
    pub median: f32,
    shape: Shape,
    /// As it was after each of the last two periods that had no trouble, the later first.
    calm_shapes: VecDeque<Shape>,
    /// In this period.
    highest_median: f32,
    pub samples: u64,
}

impl Gauge {
    /// Returns whether the figures have been brought up to date, which is done in batches.
    pub fn record(&mut self, value: f32) -> bool {
        let value = value.max(1e-6);
        self.window.push(value);
        self.samples += 1;
        let due = self.window.values.len() as u64 <= ENOUGH || self.samples.is_multiple_of(ENOUGH);
        if due {
            self.median = self.window.quantile(0.5);
            self.highest_median = self.highest_median.max(self.median);
        }
        self.shape.record(value / self.median);
        if due {
            self.shape.refresh();
        }
        due
    }

    /// A period in which most times were far above the usual had a fault, which is no part of their
    /// shape. It may have begun in the period before.
    pub fn end_period(&mut self, unit: Unit) {
        let highest = std::mem::take(&mut self.highest_median);
        let highest = highest.max(self.window.fresh_median().unwrap_or_default());
        if self.samples == 0 {
            return;
        }
        if highest <= self.window.end_period(unit) {
            self.calm_shapes.truncate(1);
            self.calm_shapes.push_front(self.shape.clone());
        } else if let Some(calm) = self.calm_shapes.pop_back() {
            (self.shape, self.calm_shapes) = (calm.clone(), [calm].into());
        }
        self.median = self.window.quantile(0.5);
    }

    pub fn beyond(&self, place: f32) -> f32 {
        self.shape.beyond_with(place, EXPECTED.beyond(place), EXPECTED_WEIGHT)
    }
}
