//! From the parity model's output, and those of the members that arrived, to a lost member's scores.

use crate::manifest::SizeSpec;
use crate::{CodeName, Manifest, Output, top_class};

/// Honest members often have less of their probability misplaced. Journal 2206 has the measurements.
const MOST_MISPLACED: f32 = 0.5;

/// The name of the parity model's output, and the number of values in it.
pub fn parity_output(Manifest { code, output, .. }: &Manifest) -> (&'static str, usize) {
    match code.name {
        CodeName::Parity => ("pairs", code.k * output.classes.div_ceil(2)),
        CodeName::Slots => ("slots", code.k * output.classes),
        _ => ("sum", output.classes),
    }
}

/// Whether the parity output is the sum of its members' scores as they are, however large.
pub fn adds(manifest: &Manifest) -> bool {
    !matches!(manifest.code.name, CodeName::Parity | CodeName::Slots)
}

/// The arguments are those of [`tailcut_core::Code::decode`].
pub fn decode(
    manifest: &Manifest,
    size: &SizeSpec,
    slot: usize,
    parity: &[f32],
    outputs: &[Option<Output>],
) -> Vec<f32> {
    let classes = manifest.output.classes;
    match manifest.code.name {
        CodeName::Parity => unpair(manifest, size, slot, parity, outputs),
        // This parity model gives a whole output for each member. No sibling is read, so any number
        // of losses is covered: it is a cheap backup model, not an erasure code.
        CodeName::Slots => parity[slot * classes..][..classes].to_vec(),
        // The others give the sum of their members' outputs, and the lost one is what remains.
        _ => {
            let mut rest = parity.to_vec();
            for output in outputs.iter().flatten() {
                rest.iter_mut().zip(output.iter()).for_each(|(rest, score)| *rest -= score);
            }
            rest
        }
    }
}

/// Each value of the parity output is the sum of two probabilities, from two members, and taking
/// away the one that arrived leaves the one that was lost.
///
/// The parity model's numbers are estimates, so whatever is taken away leaves its error behind.
/// With one sum over the whole group, every sibling's error lands on the lost member, and in an
/// album they all land on the same few classes. Here a score meets one sibling, and another class.
fn unpair(
    manifest: &Manifest,
    size: &SizeSpec,
    slot: usize,
    parity: &[f32],
    outputs: &[Option<Output>],
) -> Vec<f32> {
    let (spec, known) = (&manifest.output, known(manifest, outputs));

    // A sibling's error lies in the classes that it finds likely, so what is left there is
    // more often that error than ours.
    let rest = |at: usize| (parity[at] - known[at]) / (1.0 + size.discount * known[at]);
    spec.scores(places(manifest, slot).map(rest))
}

/// For each class. The first half of a member's have places of their own. Each of the rest shares a
/// place with a sibling's, taking the siblings in turn.
fn places(manifest: &Manifest, slot: usize) -> impl Iterator<Item = usize> {
    let (k, classes) = (manifest.code.k, manifest.output.classes);
    let half = classes.div_ceil(2);
    (0..classes).map(move |class| match class.checked_sub(half) {
        None => slot * half + class,
        Some(column) => (slot + 1 + column % (k - 1)) % k * half + column,
    })
}

/// What the members that arrived add to each place.
fn known(manifest: &Manifest, outputs: &[Option<Output>]) -> Vec<f32> {
    let mut known = vec![0.0; parity_output(manifest).1];
    for (sibling, output) in outputs.iter().enumerate() {
        let Some(output) = output else { continue };
        for (at, share) in places(manifest, sibling).zip(manifest.output.probabilities(output)) {
            known[at] += share;
        }
    }
    known
}

/// Whether one sibling's error may have given the rebuilt `scores` their label.
///
/// If the parity model takes a sibling for another class than the model does, which its sender can
/// arrange, that probability is left over in some other place. A classifier's add up to 1, so what is
/// missing from the sibling's other places lies in those that it shares with the lost member.
pub fn is_steered(
    manifest: &Manifest,
    (slot, scores): (usize, &[f32]),
    parity: &[f32],
    outputs: &[Option<Output>],
) -> bool {
    if manifest.code.name != CodeName::Parity || manifest.output.form.is_tags() {
        return false;
    }
    let Some(top) = places(manifest, slot).nth(top_class(scores)) else { return false };
    let shares_it =
        |it: &usize| outputs[*it].is_some() && places(manifest, *it).any(|at| at == top);
    let Some(sibling) = (0..outputs.len()).find(shares_it) else { return false };
    let (known, mut is_ours) = (known(manifest, outputs), vec![false; parity.len()]);
    places(manifest, slot).for_each(|at| is_ours[at] = true);
    let rest = |at: usize| parity[at] - known[at];
    let missing = |at| if is_ours[at] { -rest(at).min(0.0) } else { -rest(at) };
    let misplaced: f32 = places(manifest, sibling).map(missing).sum();
    let second = places(manifest, slot).filter(|&at| at != top).map(rest).fold(0.0, f32::max);
    misplaced > MOST_MISPLACED.max(rest(top) - second)
}
