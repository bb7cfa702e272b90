//! What a model's scores mean. Everything that differs between a classifier and a tagger is here.
//!
//! A classifier's answer is its top class. A tagger decides each class alone, and its answer is the
//! set of those that reach the threshold. `python/tailcut/train/forms.py` is the twin that trains.

use crate::manifest::{Form, OutputSpec};

/// How near a rebuilt probability may come to certainty, so that it has a logit.
const FLOOR: f32 = 1e-6;
const DEFAULT_THRESHOLD: f32 = 0.5;

/// The class with the highest score; the first of them in a tie.
pub fn top_class(scores: &[f32]) -> usize {
    (0..scores.len()).fold(0, |best, class| if scores[class] > scores[best] { class } else { best })
}

impl OutputSpec {
    /// What a user is told of logits that [may be tags](Self::may_be_tags).
    pub const UNKNOWN_FORM: &str = "nothing shows whether the model is a classifier or a tagger, so \
        its labels have no probabilities; for those, make its version with `--form logits` (one \
        class a photo) or `--form tag-logits` (any number of tags)";

    /// The least probability at which a photo has a tag.
    pub fn tag_threshold(&self) -> f32 {
        self.threshold.unwrap_or(DEFAULT_THRESHOLD)
    }

    /// Exact or rebuilt scores, each from 0 to 1. A classifier's add up to 1.
    pub fn probabilities(&self, scores: &[f32]) -> Vec<f32> {
        let each = scores.iter().copied();
        let top = each.clone().fold(f32::NEG_INFINITY, f32::max);
        match self.form {
            Form::TagLogits => each.map(|score| 1.0 / (1.0 + (-score).exp())).collect(),
            Form::TagProbabilities => each.map(|score| score.clamp(0.0, 1.0)).collect(),
            Form::Probabilities if top > 0.0 => normalised(each.map(|score| score.max(0.0))),
            // Rebuilt probabilities can be negative, even all of them. Softmax keeps their order.
            Form::Logits | Form::Probabilities => normalised(each.map(|score| (score - top).exp())),
        }
    }

    /// The probabilities that a client is shown, if they are known. If the model gives them they stay
    /// as they are, though rounding may keep them from adding up to 1.
    pub fn shown(&self, scores: &[f32]) -> Option<Vec<f32>> {
        (!self.may_be_tags).then(|| match self.form.is_logits() {
            true => self.probabilities(scores),
            false => scores.to_vec(),
        })
    }

    /// Estimated probabilities, which may be out of range, as the model would give them.
    pub(crate) fn scores(&self, probabilities: impl Iterator<Item = f32>) -> Vec<f32> {
        let mut scores = if self.form.is_tags() {
            probabilities.map(|share| share.clamp(FLOOR, 1.0 - FLOOR)).collect()
        } else {
            normalised(probabilities.map(|share| share.max(FLOOR)))
        };
        match self.form {
            Form::Logits => scores.iter_mut().for_each(|p| *p = p.max(f32::MIN_POSITIVE).ln()),
            Form::TagLogits => scores.iter_mut().for_each(|p| *p = (*p / (1.0 - *p)).ln()),
            Form::Probabilities | Form::TagProbabilities => {}
        }
        scores
    }

    /// Rebuilt scores, moved to where the model's own could lie.
    pub(crate) fn in_range(&self, scores: Vec<f32>) -> Vec<f32> {
        if self.form.is_logits() { scores } else { self.probabilities(&scores) }
    }

    /// The classes that the scores name, in rising order: the top one, or the set of tags.
    pub fn answer(&self, scores: &[f32]) -> Vec<usize> {
        if !self.form.is_tags() {
            return vec![top_class(scores)];
        }
        let shares = self.probabilities(scores);
        (0..shares.len()).filter(|&class| shares[class] >= self.tag_threshold()).collect()
    }

    pub fn same_answer(&self, first: &[f32], second: &[f32]) -> bool {
        self.answer(first) == self.answer(second)
    }

    /// How far the scores are from giving another answer, from 0 to 1.
    pub(crate) fn gap(&self, scores: &[f32]) -> f32 {
        let shares = self.probabilities(scores).into_iter();
        if self.form.is_tags() {
            let threshold = self.tag_threshold();
            let distance = |above: f32| (above / (1.0 - threshold)).max(-above / threshold);
            return shares.map(|share| distance(share - threshold)).fold(1.0, f32::min);
        }
        let (first, second) = shares.fold((0.0, 0.0), |(first, second), share| {
            (share.max(first), share.min(first).max(second))
        });
        first - second
    }
}

fn normalised(weights: impl Iterator<Item = f32>) -> Vec<f32> {
    let mut shares: Vec<f32> = weights.collect();
    let total: f32 = shares.iter().sum();
    shares.iter_mut().for_each(|share| *share /= total);
    shares
}
