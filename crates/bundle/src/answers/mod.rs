//! A version's known answers: what its models gave for a few made-up inputs, the *probes*, when it
//! was deployed. A server offers the version only once it has reproduced them.
//!
//! They are stored beside the bundle and are no part of its digest, since another machine would
//! record other bits for the same files.

mod comparing;
mod method;
mod precedent;
mod stored;
mod summary;

use std::time::Duration;

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use tailcut_core::{Code, Role};

pub use self::comparing::Bound;
pub use self::method::Method;
pub use self::precedent::{Precedent, cache_decides, deciding_libraries};
pub use self::stored::{Known, KnownAnswers};
pub use self::summary::Summary;
use crate::{Bundle, Output};

/// Of the model, and at least of the parity model. It is a prime, so that copies which take turns
/// all meet every probe.
pub const COUNT: usize = 7;

#[derive(Debug, thiserror::Error)]
#[error(
    "the model was still running after {0:.0?}, and was stopped\n\
     hint: see that its loops end for every input, or give servers a longer `--inference-timeout-ms`"
)]
pub struct Endless(pub Duration);

pub struct Answer {
    pub role: Role,
    pub input: Vec<u8>,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    Gives(Output),
    /// It gave an output, but the model does not repeat itself.
    Varies,
    /// It raised an error or gave NaN. Stripes may be just what the model cannot bear.
    Fails,
    /// It was stopped at a time limit, which says nothing of its arithmetic.
    Overruns,
}

/// Has `run` answer the model's probes, and then the parity model's at each of its sizes.
pub fn record(
    bundle: &Bundle,
    mut run: impl FnMut(Role, &[u8]) -> Result<Output>,
    is_same: impl Fn(Role, &Output, &Output) -> bool,
) -> Vec<Answer> {
    let mut run = |role, input: &[u8]| match run(role, input) {
        Ok(output) if bundle.is_plausible(role, &output) => Outcome::Gives(output),
        Err(error) if error.is::<Endless>() => Outcome::Overruns,
        _ => Outcome::Fails,
    };
    let mut all = Vec::from_iter(probes(bundle).map(|(role, index)| {
        let input = stripes(bundle, role, index);
        Answer { role, outcome: run(role, &input), input }
    }));
    let (of_model, of_parity) = all.split_at_mut(COUNT);
    for answers in [of_model, of_parity] {
        // A graph shows neither all the operators that are random, nor whether they are ever reached.
        let may_draw = answers.iter().any(|it| bundle.is_random(it.role));
        let given = answers.iter().filter_map(|it| Some((it, it.outcome.output()?)));
        let repeats =
            given.cycle().take(if may_draw { 3 * COUNT } else { 1 }).all(|(it, first)| {
                match run(it.role, &it.input) {
                    Outcome::Gives(again) => is_same(it.role, &again, first),
                    // Unless a draw made the run longer, the machine was only busy.
                    Outcome::Overruns => !may_draw,
                    Outcome::Varies | Outcome::Fails => false,
                }
            });
        for answer in answers.iter_mut().filter(|it| !repeats && it.outcome.output().is_some()) {
            answer.outcome = Outcome::Varies;
        }
    }
    all
}

impl Outcome {
    pub fn output(&self) -> Option<&Output> {
        if let Self::Gives(output) = self { Some(output) } else { None }
    }
}

/// Each probe's role, and the number of its stripes.
pub fn probes(bundle: &Bundle) -> impl Iterator<Item = (Role, usize)> {
    let sizes = Vec::from_iter(bundle.roles().filter(|role| role.is_parity()));
    let count = sizes.len().max(COUNT);
    let roles = [Role::Model; COUNT].into_iter().chain(sizes.into_iter().cycle().take(count));
    roles.zip((0..COUNT).cycle())
}

/// Stripes of `2^index` pixels: pure noise looks alike to most models. Stored answers are for these
/// very bytes, so they must never change.
pub fn stripes(bundle: &Bundle, role: Role, index: usize) -> Vec<u8> {
    let (spec, mut random) = (&bundle.manifest().input, Pcg64::seed_from_u64(index as u64));
    let stripe = || std::iter::repeat_n(random.random::<u8>(), 1 << index);
    let pixels = std::iter::repeat_with(stripe).flatten().take(pixel_count(bundle, role));
    match role {
        Role::Model => spec.row_from_interleaved(&Vec::from_iter(pixels)).into(),
        // Where flags follow the pixels, they say that every slot is filled.
        Role::Parity(_) => {
            pixels.chain(std::iter::repeat(1)).take(bundle.input_bytes(role)).collect()
        }
    }
}

/// How many of an input's first bytes are pixels.
pub fn pixel_count(bundle: &Bundle, role: Role) -> usize {
    role.size().map_or(bundle.manifest().input.size().values(), |size| bundle.parity_pixels(size))
}
