//! Reading a model's output.

use crate::manifest::Form;

/// The class with the highest score; the first of them in a tie.
pub fn top_class(scores: &[f32]) -> usize {
    (0..scores.len()).fold(0, |best, class| if scores[class] > scores[best] { class } else { best })
}

/// Scores as shares that add up to 1.
pub(crate) fn probabilities(form: Form, scores: &[f32]) -> Vec<f32> {
    let top = scores.iter().copied().fold(f32::NEG_INFINITY, f32::max);
    // Rebuilt probabilities can be negative, even all of them. Softmax then still keeps their order.
    let mut shares: Vec<f32> = if form == Form::Probabilities && top > 0.0 {
        scores.iter().map(|score| score.max(0.0)).collect()
    } else {
        scores.iter().map(|score| (score - top).exp()).collect()
    };
    let total: f32 = shares.iter().sum();
    shares.iter_mut().for_each(|share| *share /= total);
    shares
}
