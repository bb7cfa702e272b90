//! Questions to which we know the answers, because we ran the bundle's own files on them.

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use tailcut_bundle::{Bundle, Datatype, Runtime};
use tailcut_core::Role;

const ROUNDS: u64 = 8;

pub struct Probe {
    pub role: Role,
    pub input: Vec<u8>,
    expected: Vec<f32>,
}

/// Each round is one probe for each of the two models.
pub fn rounds(bundle: &Bundle) -> Result<Vec<[Probe; 2]>> {
    let mut runtime = Runtime::load(bundle)?;
    let mut probe = |role, round| {
        let input = input(bundle, role, round);
        anyhow::Ok(Probe { role, expected: runtime.run(role, &input)?.to_vec(), input })
    };
    (0..ROUNDS)
        .map(|round| {
            Ok([probe(Role::Model, round)?, probe(Role::Parity(tailcut_core::SizeId(0)), round)?])
        })
        .collect()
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
    pub fn check(&self, scores: &[f32], tolerance: f32) -> Result<()> {
        let (found, expected) = (scores.len(), self.expected.len());
        ensure!(
            found == expected,
            "it gave {found} scores, and the bundle's file gives {expected}"
        );
        let largest = self.expected.iter().fold(0.0, |largest, score| score.abs().max(largest));
        for (found, expected) in scores.iter().zip(&self.expected) {
            ensure!(
                (found - expected).abs() <= tolerance * largest,
                "it gave the score {found} where the bundle's file gives {expected}"
            );
        }
        Ok(())
    }
}
