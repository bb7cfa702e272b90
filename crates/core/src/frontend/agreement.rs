//! How good a version's reconstructions are on the traffic that it really gets.
//!
//! Nearly every group ends with all of its outputs. Rebuilding one of them and comparing costs no
//! inference, and shows when the inputs have drifted from what the parity model was trained on.

use super::groups::Group;
use crate::Code;

/// One complete group in this many is checked.
const SAMPLE_EVERY: u64 = 2;
/// The average spans about this many checks, which puts its noise near one point.
const WINDOW: f32 = 256.0;
/// Unless the operator sets one, the floor is this share of the agreement measured in training.
const DEFAULT_FLOOR: f32 = 0.8;
/// Reconstructions resume this far above the floor, so that they do not flicker on and off.
const RESUME_ABOVE: f32 = 0.02;

pub struct Agreement {
    complete_groups: u64,
    average: f32,
    too_low: bool,
}

impl Agreement {
    pub fn new(measured_in_training: f32) -> Self {
        Self { complete_groups: 0, average: measured_in_training, too_low: false }
    }

    pub fn floor(code: &impl Code, chosen: Option<f32>) -> f32 {
        chosen.unwrap_or(DEFAULT_FLOOR * code.measured_agreement())
    }

    pub fn average(&self) -> f32 {
        self.average
    }

    pub fn checks(&self) -> u64 {
        self.complete_groups / SAMPLE_EVERY
    }

    pub fn is_too_low(&self) -> bool {
        self.too_low
    }

    /// Takes a group that has ended, and spends one of its outputs on a check.
    pub fn sample<C: Code>(&mut self, group: Group<C>, floor: f32) {
        if !group.is_complete() {
            return;
        }
        self.complete_groups += 1;
        if !self.complete_groups.is_multiple_of(SAMPLE_EVERY) {
            return;
        }
        let Some(agrees) = group.would_agree(self.checks() as usize) else { return };
        self.average += (f32::from(u8::from(agrees)) - self.average) / WINDOW;
        self.too_low = self.average < floor + if self.too_low { RESUME_ABOVE } else { 0.0 };
    }
}
