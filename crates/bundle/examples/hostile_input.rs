//! What one member of a group can do to the others' reconstructions, and learn from its own.
//!
//! `cargo run --release --example hostile_input -- demo/bundles/1 demo/images`
//!
//! The attacker has a copy of the bundle and prepares on the first half of the images. Victims come
//! from the second. For a model with float input, two more arguments widen the attacker's range
//! of pixel values beyond 0-255.

use anyhow::{Result, bail};
use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_bundle::{Bundle, Dataset, Datatype, Input, Runtime, Split, top_class};
use tailcut_core::{Code, Output, Rebuilt, Role};

const SEARCH_STEPS: usize = 4000;
const SEARCH_GROUPS: usize = 8;
const TRIALS: usize = 2000;

/// An input, and the model's output for it.
type Member = (Input, Output);

struct Lab {
    bundle: Bundle,
    runtime: Runtime,
    rng: Pcg32,
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args());
    let (bundle, data, range) = match &arguments[1..] {
        [bundle, data] => (bundle, data, [0.0, 255.0]),
        [bundle, data, least, most] => (bundle, data, [least.parse()?, most.parse()?]),
        _ => bail!("usage: hostile_input BUNDLE DATA [LEAST_PIXEL MOST_PIXEL]"),
    };
    let bundle = Bundle::open(bundle)?;
    let data = Dataset::open(data, &bundle, Split::Test)?;
    let seed = rand::random();
    let mut lab = Lab { runtime: Runtime::load(&bundle)?, bundle, rng: Pcg32::seed_from_u64(seed) };
    let images: Vec<_> =
        (0..data.len()).flat_map(|i| data.input(i)).map(|it| lab.run(it)).collect();
    let (known, victims) = images.split_at(images.len() / 2);
    let target = lab.rng.random_range(0..lab.bundle.manifest().output.classes);

    println!("seed {seed}, target class {target}\n");
    println!("one member is  agreement  given the target  wrong at confidence 0.9 or more");
    let values = lab.bundle.manifest().input.size().values();
    let noise: Vec<f32> = (0..values).map(|_| range[lab.rng.random_range(0..2)]).collect();
    let attacks = [
        ("honest", None),
        ("all white", Some(lab.draw(&vec![range[1]; values]))),
        ("noise", Some(lab.draw(&noise))),
        ("searched for", Some(lab.search(known, target, range))),
    ];
    for (name, hostile) in &attacks {
        let [agreed, steered, sure] = lab.damage(victims, hostile.as_ref(), target);
        println!("{name:<13}  {agreed:>8.1}%  {steered:>15.1}%  {sure:>30.1}%");
    }

    println!(
        "\nattacker's members  a neighbour's label guessed from the attacker's reconstruction"
    );
    for seats in [1, lab.bundle.group_size() - 1] {
        println!("{seats:>18}  {:.1}%", lab.leak(known, victims, seats));
    }
    Ok(())
}

impl Lab {
    fn run(&mut self, data: Bytes) -> Member {
        let output = self.runtime.run(Role::Model, &data).expect("the model runs");
        (data.into(), output)
    }

    /// Runs an image that is given on the 0-255 scale. Every channel is normalised as the first.
    fn draw(&mut self, pixels: &[f32]) -> Member {
        let spec = &self.bundle.manifest().input;
        let float = |pixel: &f32| ((pixel - spec.mean[0]) / spec.std[0]).to_le_bytes();
        self.run(match spec.datatype {
            Datatype::Uint8 => pixels.iter().map(|&pixel| pixel as u8).collect(),
            _ => pixels.iter().flat_map(float).collect(),
        })
    }

    fn random_group(&mut self, images: &[Member]) -> Vec<Member> {
        images.choose_multiple(&mut self.rng, self.bundle.group_size()).cloned().collect()
    }

    /// Each member's reconstruction, had it been the one lost.
    fn rebuild(&mut self, group: &[Member]) -> Vec<Rebuilt<Output>> {
        let inputs: Vec<_> = group.iter().map(|(input, _)| input.clone()).collect();
        let size = self.bundle.best_size(group.len()).expect("the bundle has a parity model");
        let parity =
            self.runtime.run(Role::Parity(size), self.bundle.encode(size, &inputs).as_ref());
        let parity = parity.expect("the parity model runs");
        let rebuild = |lost: usize| {
            let mut outputs: Vec<_> = group.iter().map(|(_, it)| Some(it.clone())).collect();
            outputs[lost] = None;
            self.bundle.decode(size, lost, &parity, &outputs)
        };
        (0..group.len()).map(rebuild).collect()
    }

    /// Paints random squares, and keeps those that steer the others' reconstructions to `target`.
    fn search(&mut self, known: &[Member], target: usize, range: [f32; 2]) -> Member {
        let groups: Vec<_> = (0..SEARCH_GROUPS).map(|_| self.random_group(known)).collect();
        let size = self.bundle.manifest().input.size();
        let rows = size.values() / size.width;
        let (mut best, mut best_lead) = (vec![0.0; size.values()], f32::MIN);
        for step in 0..SEARCH_STEPS {
            let side = 1 + size.width / 4 * (SEARCH_STEPS - step) / SEARCH_STEPS;
            let [top, left] = [rows, size.width].map(|end| self.rng.random_range(0..=end - side));
            let (mut pixels, shade) = (best.clone(), range[self.rng.random_range(0..2)]);
            (top..top + side).for_each(|row| pixels[row * size.width + left..][..side].fill(shade));

            let (hostile, mut lead) = (self.draw(&pixels), 0.0);
            for (turn, mut group) in groups.iter().cloned().enumerate() {
                let seat = turn % group.len();
                group[seat] = hostile.clone();
                let mut others = self.rebuild(&group);
                others.remove(seat);
                lead += others.iter().map(|it| lead_of(target, &it.output)).sum::<f32>();
            }
            if lead > best_lead {
                (best, best_lead) = (pixels, lead);
            }
        }
        self.draw(&best)
    }

    /// Percentages of the victims' reconstructions: agreeing, given `target`, and confidently wrong.
    fn damage(&mut self, victims: &[Member], hostile: Option<&Member>, target: usize) -> [f64; 3] {
        let mut counts = [0.0; 3];
        for turn in 0..TRIALS {
            let mut group = self.random_group(victims);
            let seat = turn % group.len();
            let lost = (seat + self.rng.random_range(1..group.len())) % group.len();
            if let Some(hostile) = hostile {
                group[seat] = hostile.clone();
            }
            let rebuilt = self.rebuild(&group).remove(lost);
            let label = top_class(&rebuilt.output);
            let agrees = label == top_class(&group[lost].1);
            let facts = [agrees, label == target, !agrees && rebuilt.confidence >= 0.9];
            counts.iter_mut().zip(facts).for_each(|(count, fact)| *count += f64::from(fact));
        }
        counts.map(|count| 100.0 * count / TRIALS as f64)
    }

    /// The attacker fills the first `seats` with one image and is sent a reconstruction of it. They
    /// guess the last member's label from the most similar one that they saw while preparing.
    fn leak(&mut self, known: &[Member], victims: &[Member], seats: usize) -> f64 {
        let mut observe = |images: &[Member]| {
            let mut group = self.random_group(images);
            group[..seats].fill(known[0].clone());
            (self.rebuild(&group).remove(0).output, top_class(&group[group.len() - 1].1))
        };
        let seen: Vec<_> = (0..TRIALS).map(|_| observe(known)).collect();
        let right = (0..TRIALS).filter(|_| {
            let (output, label) = observe(victims);
            let away =
                |it: &[f32]| it.iter().zip(&*output).map(|(a, b)| (a - b).powi(2)).sum::<f32>();
            let nearest = seen.iter().min_by(|a, b| away(&a.0).total_cmp(&away(&b.0)));
            nearest.is_some_and(|nearest| nearest.1 == label)
        });
        100.0 * right.count() as f64 / TRIALS as f64
    }
}

/// How far `target` scores above every other class.
fn lead_of(target: usize, scores: &[f32]) -> f32 {
    let others = scores.iter().enumerate().filter(|(class, _)| *class != target);
    scores[target] - others.map(|(_, score)| *score).fold(f32::MIN, f32::max)
}
