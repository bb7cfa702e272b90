//! Questions to which we know the answers, because we ran the bundle's own files on them.

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use tailcut_bundle::{Bundle, Datatype, Runtime};
use tailcut_core::{Code, Output, Role};

const ROUNDS: u64 = 8;

pub struct Probe {
    pub role: Role,
    pub input: Vec<u8>,
    expected: Output,
}

#[derive(Debug, thiserror::Error)]
#[error("its output is off by {0} of the largest value that the bundle's file gives")]
pub struct Wrong(f32);

/// Each round has a probe for the model, and one for a size of the parity model.
pub fn rounds(bundle: &Bundle) -> Result<Vec<Vec<Probe>>> {
    let mut runtime = Runtime::load(bundle)?;
    let mut sizes =
        bundle.roles().filter(|role| role.is_parity()).collect::<Vec<_>>().into_iter().cycle();
    let mut rounds = Vec::new();
    for round in 0..ROUNDS {
        let mut probes = Vec::new();
        for role in [Role::Model].into_iter().chain(sizes.next()) {
            let input = input(bundle, role, round);
            // Stripes may be just what the model cannot bear.
            if let Ok(expected) = runtime.run(role, &input)
                && bundle.is_plausible(role, &expected)
            {
                probes.push(Probe { role, input, expected });
            }
        }
        rounds.push(probes);
    }
    ensure!(rounds.iter().any(|probes| !probes.is_empty()), "its model fails on every probe");
    Ok(rounds)
}

/// Stripes whose width doubles each round: pure noise looks alike to most models.
fn input(bundle: &Bundle, role: Role, round: u64) -> Vec<u8> {
    let manifest = bundle.manifest();
    let mut random = Pcg64::seed_from_u64(round);
    let stripes = std::iter::repeat_with(|| std::iter::repeat_n(random.random::<u8>(), 1 << round));
    let pixels = stripes.flatten().take(match role {
        Role::Model => manifest.input.size().values(),
        Role::Parity(size) => bundle.parity_inputs(size)[0].bytes(),
    });
    match (role, manifest.input.datatype) {
        // Where flags follow the pixels, they say that every slot is filled.
        (Role::Parity(_), _) => {
            pixels.chain(std::iter::repeat(1)).take(bundle.input_bytes(role)).collect()
        }
        (Role::Model, Datatype::Uint8) => pixels.collect(),
        (Role::Model, Datatype::Fp32) => {
            let (mean, std) = (manifest.input.mean[0], manifest.input.std[0]);
            pixels.flat_map(|pixel| ((f32::from(pixel) - mean) / std).to_le_bytes()).collect()
        }
    }
}

impl Probe {
    pub fn check(&self, bundle: &Bundle, output: &Output, tolerance: f32) -> Result<(), Wrong> {
        // Without a fraction to compare, other weights would pass unless labels must be equal.
        let has_floats = bundle.manifest().outputs().any(|spec| spec.datatype.is_float());
        let off = match has_floats {
            true => bundle.distance(output, &self.expected),
            false => f32::from(*output != self.expected),
        };
        if off <= tolerance { Ok(()) } else { Err(Wrong(off)) }
    }
}
