//! Questions to which we know the answers, because we ran the bundle's own files on them.

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use tailcut_bundle::{Bundle, Datatype, Runtime};
use tailcut_core::{Code, Role};

const ROUNDS: u64 = 8;

pub struct Probe {
    pub role: Role,
    pub input: Vec<u8>,
    expected: Vec<f32>,
}

#[derive(Debug, thiserror::Error)]
#[error("it gave the score {found} where the bundle's file gives {expected}")]
pub struct Wrong {
    found: f32,
    expected: f32,
}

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
            let expected = runtime.run(role, &input)?;
            if bundle.is_plausible(role, &expected) {
                probes.push(Probe { role, input, expected: expected.to_vec() });
            }
        }
        rounds.push(probes);
    }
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
    pub fn check(&self, scores: &[f32], tolerance: f32) -> Result<(), Wrong> {
        let largest = self.expected.iter().fold(0.0, |largest, score| score.abs().max(largest));
        let mut pairs = scores.iter().zip(&self.expected);
        let wrong = pairs.find(|&(found, expected)| (found - expected).abs() > tolerance * largest);
        wrong.map_or(Ok(()), |(&found, &expected)| Err(Wrong { found, expected }))
    }
}
