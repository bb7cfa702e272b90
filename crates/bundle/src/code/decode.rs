//! From the parity model's output, and those of the members that arrived, to a lost member's scores.

use crate::manifest::SizeSpec;
use crate::{CodeName, Manifest, Output};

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
    Manifest { code, output: spec, .. }: &Manifest,
    size: &SizeSpec,
    slot: usize,
    parity: &[f32],
    outputs: &[Option<Output>],
) -> Vec<f32> {
    // The first half of a member's classes have places of their own. Each of the rest shares a
    // place with a sibling's, taking the siblings in turn.
    let (k, half) = (code.k, spec.classes.div_ceil(2));
    let place = |slot: usize, class: usize| match class.checked_sub(half) {
        None => slot * half + class,
        Some(column) => (slot + 1 + column % (k - 1)) % k * half + column,
    };
    let mut known = vec![0.0; parity.len()];
    for (sibling, output) in outputs.iter().enumerate() {
        let Some(output) = output else { continue };
        for (class, share) in spec.probabilities(output).into_iter().enumerate() {
            known[place(sibling, class)] += share;
        }
    }

    // A sibling's error lies in the classes that it finds likely, so what is left there is
    // more often that error than ours.
    let rest = |at: usize| (parity[at] - known[at]) / (1.0 + size.discount * known[at]);
    spec.scores((0..spec.classes).map(|class| rest(place(slot, class))))
}
