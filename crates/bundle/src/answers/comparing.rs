//! Whether a server has reproduced the known answers. Journal 1220 has the measurements.

use anyhow::{Result, bail};
use tailcut_core::{Code, Role};

use super::stored::Known;
use super::{Answer, COUNT, KnownAnswers, Outcome};
use crate::{Bundle, NumericClass};

// These are distances between sound processors of two classes.
/// Floats were at most 2e-6 apart. This leaves room for an output that is rounded to 16 bits.
const IN_FLOATS: f32 = 2e-3;
/// An output that moves in steps, as an int8 model's or a sorted list does, may move this far, or
/// this many times as far as one level in each pixel moves it.
const IN_STEPS: f32 = 0.1;
const IN_SENSITIVITIES: f32 = 3.0;
/// Where only one of the two saturates in int8, the middle probe was up to 0.21 apart.
const IF_ONE_SATURATES: f32 = 0.5;

impl KnownAnswers {
    /// Whether [`check`](Self::check) holds that class to the very bits.
    pub fn are_exact_for(&self, class: &NumericClass) -> bool {
        *class == self.class && !self.alone_saturate()
    }

    /// They were recorded again on a processor that saturates, as the version's servers do not.
    fn alone_saturate(&self) -> bool {
        self.avoids_saturation && self.class.saturates
    }

    /// In the class that recorded them, every one of `ours` must have the same bits. In another, most
    /// of each model's must be close, since rounding can flip a near tie. `tolerated` is a distance
    /// that the operator allows between classes.
    pub fn check(
        &self,
        bundle: &Bundle,
        ours: &[Answer],
        class: &NumericClass,
        tolerated: f32,
    ) -> Result<()> {
        let pairs = Vec::from_iter(self.answers.iter().zip(ours));
        for (name, pairs) in [("model", &pairs[..COUNT]), ("parity model", &pairs[COUNT..])] {
            let (mut compared, mut misses) = (0, Vec::new());
            for &(known, Answer { role, outcome, .. }) in pairs {
                let Some(expected) = known.output() else { continue };
                let distance = match outcome {
                    Outcome::Gives(output) => bundle.distance(output, &expected),
                    // The recorder may have missed a draw that is rare.
                    Outcome::Varies if bundle.is_random(*role) => continue,
                    Outcome::Overruns => continue,
                    Outcome::Varies | Outcome::Fails => f32::INFINITY,
                };
                let is_right = match self.are_exact_for(class) {
                    true => outcome.output() == Some(&expected),
                    false => distance <= self.allowed(bundle, *role, known, class).max(tolerated),
                };
                compared += 1;
                misses.extend((!is_right).then_some(distance));
            }
            if misses.len() > if self.are_exact_for(class) { 0 } else { compared / 2 } {
                let (count, worst) = (misses.len(), misses.into_iter().fold(0.0, f32::max));
                let how = match worst.is_finite() {
                    true => format!("by up to {worst:.1e} of the largest value"),
                    false => "and gives no steady output for some".into(),
                };
                bail!(
                    "its {name} misses {count} of the {compared} known answers on this machine, \
                     {how}\nhint: {}",
                    self.advice(class)
                );
            }
        }
        Ok(())
    }

    fn allowed(&self, bundle: &Bundle, role: Role, known: &Known, class: &NumericClass) -> f32 {
        let in_steps = IN_STEPS.max(IN_SENSITIVITIES * known.sensitivity);
        let one_saturates = class.saturates != self.class.saturates || self.alone_saturate();
        match (bundle.graph(role).rounds_coarsely, one_saturates) {
            // Frontends measure what that does to reconstructions, and stop making poor ones.
            (true, true) if role.is_parity() => f32::MAX,
            (true, true) => in_steps.max(IF_ONE_SATURATES),
            (false, _) if known.sensitivity < IN_STEPS => IN_FLOATS,
            _ => in_steps,
        }
    }

    fn advice(&self, class: &NumericClass) -> String {
        let faulty = "if other servers load it, replace this machine, and if none does, run `tailcut \
                      deploy` again on another";
        match self.are_exact_for(class) {
            true => {
                format!("it is of the kind that deployed it, so one of them is faulty: {faulty}")
            }
            false => format!(
                "it is `{class}`, and the one that deployed it was `{}`. If that explains so large \
                 a difference, pass `--tolerance`. Otherwise, {faulty}",
                self.class
            ),
        }
    }
}
