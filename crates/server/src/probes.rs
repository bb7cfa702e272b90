//! Inputs whose outputs we know, because we ran the bundle's own files on them as they loaded.

use anyhow::{Result, bail, ensure};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use tailcut_bundle::{Bundle, Runtime};
use tailcut_core::{Code, Output, Role};

/// Of each of the two models. It is a prime, so that copies which take turns all meet every probe.
const COUNT: usize = 7;

pub struct Probe {
    pub role: Role,
    pub input: Vec<u8>,
    /// `None` if the model draws random numbers, so that any sound output will do.
    expected: Option<Output>,
}

/// The model answered a probe, and not as it should.
#[derive(Debug, thiserror::Error)]
#[error("{}{how}", if *is_steady { "" } else { "it is right at times and wrong at others: " })]
pub struct Wrong {
    pub how: String,
    /// Whether it was wrong when asked again, as changed weights would be.
    pub is_steady: bool,
}

/// The model's probes, and then the parity model's, at one size after another.
pub fn record(bundle: &Bundle, runtime: &mut Runtime, tolerance: f32) -> Vec<Probe> {
    let sizes: Vec<_> = bundle.roles().filter(|role| role.is_parity()).collect();
    let roles = [Role::Model; COUNT].into_iter().chain(sizes.into_iter().cycle().take(COUNT));
    let (mut probes, mut is_random) = (Vec::new(), false);
    for (index, role) in roles.enumerate() {
        let input = stripes(bundle, role, index % COUNT);
        // Stripes may be just what the model cannot bear.
        if let Ok(output) = runtime.run(role, &input)
            && bundle.is_plausible(role, &output)
        {
            if probes.last().is_none_or(|last: &Probe| last.role.is_parity() != role.is_parity()) {
                // The graph shows only the operators that we know to be random.
                let repeats = |again| distance(bundle, &again, &output) <= tolerance;
                is_random = bundle.is_random(role) || !runtime.run(role, &input).is_ok_and(repeats);
            }
            probes.push(Probe { role, input, expected: (!is_random).then_some(output) });
        }
    }
    probes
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
    /// Has `run` answer this. The error is [`Wrong`], or else the one that `run` gave.
    pub fn check(
        &self,
        bundle: &Bundle,
        tolerance: f32,
        mut run: impl FnMut() -> Result<Output>,
    ) -> Result<()> {
        let mut error = || {
            let output = run()?;
            ensure!(bundle.is_plausible(self.role, &output), "its output is NaN or infinite");
            Ok(self.expected.as_ref().map_or(0.0, |it| distance(bundle, &output, it)))
        };
        let off = error()?;
        if off > tolerance {
            let how =
                format!("its output for a known input is off by {off:.1e} of the largest value");
            bail!(Wrong { how, is_steady: !error().is_ok_and(|off| off <= tolerance) });
        }
        Ok(())
    }
}

fn distance(bundle: &Bundle, a: &Output, b: &Output) -> f32 {
    // Without a fraction to compare, other weights would pass unless labels must be equal.
    let has_floats = bundle.manifest().outputs().any(|spec| spec.datatype.is_float());
    if has_floats { bundle.distance(a, b) } else { f32::from(a != b) }
}
