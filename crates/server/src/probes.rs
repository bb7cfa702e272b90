//! Inputs whose outputs we know, because we ran the bundle's own files on them as they loaded.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use tailcut_bundle::{Bundle, Runtime};
use tailcut_core::{Code, Output, Role};

use crate::draws::Middle;
use crate::priority::Priority;
use crate::tolerance::{Off, Tolerance};

/// Of each of the two models. It is a prime, so that copies which take turns all meet every probe.
const COUNT: usize = 7;
/// A model that could draw random numbers, and was never seen to, may yet do so now and then. Other
/// weights differ every time.
const TRIES_IF_IT_MAY_DRAW: usize = 8;

pub struct Probe {
    pub role: Role,
    pub input: Vec<u8>,
    /// `None` if the model draws random numbers.
    expected: Option<Output>,
    /// Then a backend is held to this. Without it, any sound output will do.
    middle: Option<Middle>,
}

/// The model answered, and not as it should.
#[derive(Debug, thiserror::Error)]
#[error("{}{how}", if *is_steady { "" } else { "it is right at times and wrong at others: " })]
pub struct Wrong {
    pub how: String,
    /// It is wrong on the probes whenever it is asked, as changed weights would be.
    pub is_steady: bool,
}

/// A backend was too full to take a probe, which says nothing against it.
#[derive(Debug, thiserror::Error)]
#[error("it has no room")]
pub struct NoRoom;

/// The model's probes, and then the parity model's, at one size after another.
pub fn record(
    bundle: &Bundle,
    runtime: &mut Runtime,
    tolerance: Tolerance,
    limit: Duration,
    priority: Priority,
) -> Vec<Probe> {
    let sizes: Vec<_> = bundle.roles().filter(|role| role.is_parity()).collect();
    let of_parity = Vec::from_iter(sizes.into_iter().cycle().take(COUNT));
    let mut run = |role, input: &[u8]| sound_output(bundle, runtime, limit, priority, role, input);
    let mut all = Vec::new();
    for roles in [&[Role::Model; COUNT][..], &of_parity] {
        // Stripes may be just what the model cannot bear.
        let mut probes = Vec::from_iter(roles.iter().enumerate().filter_map(|(index, &role)| {
            let input = stripes(bundle, role, index);
            Some(Probe { role, expected: Some(run(role, &input)?), middle: None, input })
        }));
        // A graph shows neither all the operators that are random, nor whether they are ever reached.
        let may_draw = roles.first().is_some_and(|&role| bundle.is_random(role));
        let repeats = |probe: &Probe| {
            let again = run(probe.role, &probe.input);
            again.is_some_and(|it| probe.how_far_off(bundle, tolerance, &it).is_none())
        };
        if !probes.iter().cycle().take(if may_draw { 3 * COUNT } else { 1 }).all(repeats) {
            probes.iter_mut().for_each(|probe| probe.expected = None);
        }
        all.extend(probes);
    }
    all
}

/// Learns what to expect of the probes that have no one output.
pub fn record_draws(
    bundle: &Bundle,
    runtime: &mut Runtime,
    probes: &mut [Probe],
    limit: Duration,
    priority: Priority,
) {
    for Probe { role, input, middle, .. } in probes.iter_mut().filter(|it| it.expected.is_none()) {
        *middle =
            Middle::of(bundle, || sound_output(bundle, runtime, limit, priority, *role, input));
    }
}

/// Each run is a step of its own, since a step keeps a low priority however long it takes.
fn sound_output(
    bundle: &Bundle,
    runtime: &mut Runtime,
    limit: Duration,
    priority: Priority,
    role: Role,
    input: &[u8],
) -> Option<Output> {
    let output = priority.run_or_hurry(|| runtime.run_within(limit, role, input));
    runtime.verify(role, input, None).ok()?;
    output.ok().filter(|it| bundle.is_plausible(role, it))
}

/// Whether the model gives one output for one input, every time.
pub fn is_repeatable(bundle: &Bundle, probes: &[Probe]) -> bool {
    !bundle.is_random(Role::Model) && !was_seen_to_draw(probes)
}

pub fn was_seen_to_draw(probes: &[Probe]) -> bool {
    probes.iter().any(|probe| probe.role == Role::Model && probe.expected.is_none())
}

/// Stripes of `2^index` pixels: pure noise looks alike to most models.
fn stripes(bundle: &Bundle, role: Role, index: usize) -> Vec<u8> {
    let (spec, mut random) = (&bundle.manifest().input, Pcg64::seed_from_u64(index as u64));
    let stripe = || std::iter::repeat_n(random.random::<u8>(), 1 << index);
    let pixels = std::iter::repeat_with(stripe).flatten();
    match role {
        Role::Model => {
            spec.row_from_interleaved(&Vec::from_iter(pixels.take(spec.size().values()))).into()
        }
        // Where flags follow the pixels, they say that every slot is filled.
        Role::Parity(size) => (pixels.take(bundle.parity_pixels(size)))
            .chain(std::iter::repeat(1))
            .take(bundle.input_bytes(role))
            .collect(),
    }
}

impl Probe {
    /// A query that has been answered, to see whether it gets that answer again.
    pub fn of_query(input: &[u8], output: &Output) -> Self {
        Self {
            role: Role::Model,
            input: input.into(),
            expected: Some(output.clone()),
            middle: None,
        }
    }

    /// Has `run` answer this. The error is [`Wrong`], or else the one that `run` gave.
    pub fn check(
        &self,
        bundle: &Bundle,
        tolerance: Tolerance,
        mut run: impl FnMut() -> Result<Output>,
    ) -> Result<()> {
        let mut run = || {
            let output = run()?;
            ensure!(bundle.is_plausible(self.role, &output), "its output is NaN or infinite");
            Ok(output)
        };
        if let Some(middle) = &self.middle {
            let is_allowed = |bias| tolerance.allows_for_a_probe(self.role, bias);
            let Some(bias) = middle.bias(bundle, self.role, is_allowed, run)? else {
                return Ok(());
            };
            let how = format!("its random outputs for a known input are all {}", Off(bias));
            bail!(Wrong { how, is_steady: true });
        }
        let mut tries = if bundle.is_random(self.role) { TRIES_IF_IT_MAY_DRAW } else { 1 };
        loop {
            let Some(off) = self.how_far_off(bundle, tolerance, &run()?) else { return Ok(()) };
            tries -= 1;
            if tries == 0 {
                bail!(Wrong {
                    how: format!("its output for a known input is {off}"),
                    is_steady: true
                });
            }
        }
    }

    /// `None` if the output will do.
    fn how_far_off(&self, bundle: &Bundle, tolerance: Tolerance, output: &Output) -> Option<Off> {
        let difference = bundle.difference(output, self.expected.as_ref()?);
        (!tolerance.allows_for_a_probe(self.role, difference)).then_some(Off(difference))
    }
}
