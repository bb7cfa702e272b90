//! Whether a server has reproduced the known answers. Journals 1220 and 3040 have the measurements.

use anyhow::{Result, bail, ensure};
use tailcut_core::{Code, Role};

use super::{COUNT, Known, KnownAnswers};
use crate::{Bundle, PROMISED_GAP};

// These are distances between sound machines that round differently.
/// Floats were at most 2e-6 apart. This leaves room for an output that is rounded to 16 bits.
const IN_FLOATS: f32 = 2e-3;
/// An output that moves in steps, as an int8 model's or a sorted list does, may move this far, or
/// this many times as far as one level in each pixel moves it.
const IN_STEPS: f32 = 0.1;
const IN_SENSITIVITIES: f32 = 3.0;
/// Where only one of the two saturates in int8, the middle probe was up to 0.21 apart.
const IF_ONE_SATURATES: f32 = 0.5;

/// How close a server's answers must come.
#[derive(Clone, Copy, PartialEq)]
pub enum Bound {
    /// Every bit, for the parity model too.
    Identical,
    /// Every bit if the model has a step, and otherwise what an exact answer promises. The parity
    /// model's need only be rough.
    Exact,
    /// Most must be within rounding, or within this distance. Rounding can flip a near tie.
    Rough(f32),
}

impl KnownAnswers {
    /// Holds another recording to these. Outputs can hide a difference that another input would show,
    /// as when they are labels, so what entered each step must be the same too. That is traced on the
    /// runtime, which has no part in two models of one plan.
    pub fn check(&self, bundle: &Bundle, ours: &Self, bound: Bound) -> Result<()> {
        self.check_outputs(bundle, &ours.answers, bound)?;
        // A trace leaves out the probes that were stopped at a time limit.
        let mut both = self.answers.iter().zip(&ours.answers).take(COUNT);
        ensure!(
            matches!(bound, Bound::Rough(_))
                || both.any(|(known, own)| known.is_excused != own.is_excused)
                || self.plan.is_some() && self.plan == ours.plan
                || self.true_trace().is_none_or(|it| ours.true_trace() == Some(it)),
            "its model reaches the known answers on this machine by way of other bits, which other \
             inputs would show"
        );
        Ok(())
    }

    /// Holds another recording to all that these can show, if they are not binding.
    pub fn check_roughly(&self, bundle: &Bundle, ours: &Self) -> Result<()> {
        let bound = if ours.would_saturate && self.may_have_saturated(bundle, Role::Model) {
            Bound::Rough(f32::MAX)
        } else if self.are_from(bundle, ours.platform()) {
            Bound::Identical
        } else if ours.platform() == self.platform() {
            Bound::Exact
        } else {
            Bound::Rough(0.0)
        };
        self.check(bundle, ours, bound)
    }

    /// `ours` has one for each probe.
    pub fn check_outputs(&self, bundle: &Bundle, ours: &[Known], bound: Bound) -> Result<()> {
        let roles = super::probes(bundle).map(|it| it.0);
        let all = Vec::from_iter(roles.zip(self.answers.iter().zip(ours)));
        let of_parity = if bound == Bound::Exact { Bound::Rough(0.0) } else { bound };
        for (name, probes, bound) in
            [("model", &all[..COUNT], bound), ("parity model", &all[COUNT..], of_parity)]
        {
            let (mut compared, mut misses) = (0, Vec::new());
            for &(role, (known, own)) in probes {
                let Some(expected) = known.output().filter(|_| !own.is_excused) else { continue };
                let own = own.output();
                let distance =
                    own.as_ref().map_or(f32::INFINITY, |it| bundle.distance(it, &expected));
                let is_right = own.is_some_and(|own| match bound {
                    Bound::Exact if !bundle.has_steps(role) => {
                        bundle.difference(&own, &expected).gap <= PROMISED_GAP
                    }
                    Bound::Identical | Bound::Exact => own == expected,
                    Bound::Rough(most) => distance <= self.rounding(bundle, role, known).max(most),
                });
                compared += 1;
                misses.extend((!is_right).then_some(distance));
            }
            if misses.len() > if matches!(bound, Bound::Rough(_)) { compared / 2 } else { 0 } {
                let (count, worst) = (misses.len(), misses.into_iter().fold(0.0, f32::max));
                let how = match worst.is_finite() {
                    true => format!("by up to {worst:.1e} of the largest value"),
                    false => "and gives no steady output for some".into(),
                };
                bail!(
                    "its {name} misses {count} of the {compared} known answers on this machine, {how}"
                );
            }
        }
        Ok(())
    }

    fn rounding(&self, bundle: &Bundle, role: Role, known: &Known) -> f32 {
        let in_steps = IN_STEPS.max(IN_SENSITIVITIES * known.sensitivity);
        match (bundle.graph(role).rounds_coarsely, self.may_have_saturated(bundle, role)) {
            // Frontends measure what that does to reconstructions, and stop making poor ones.
            (_, true) if role.is_parity() => f32::MAX,
            (_, true) => in_steps.max(IF_ONE_SATURATES),
            (false, _) if known.sensitivity < IN_STEPS => IN_FLOATS,
            _ => in_steps,
        }
    }
}
