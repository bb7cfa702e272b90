//! What one hostile member of a group can do to the others' reconstructions. SECURITY.md quotes what
//! this prints.

use std::sync::LazyLock;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_bundle::{Bundle, Input, top_class};
use tailcut_core::{Code, Output, Rebuilt, Role};
use tailcut_photo::Dataset;
use tailcut_runtime::Runtime;

const DEMO: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../demo");
const SIDE: usize = 28;
const STEPS: usize = 1500;

type Member = (Input, Output);

struct Attacker {
    bundle: Bundle,
    runtime: Runtime,
    rng: Pcg32,
}

/// Shares of the victims.
#[derive(Debug, Default)]
struct Harm {
    /// Their reconstruction wrongly had the attacker's class.
    steered: f32,
    /// And it was served.
    served: f32,
    withheld: f32,
}

impl Attacker {
    fn run(&mut self, pixels: Bytes) -> Member {
        let output = self.runtime.run(Role::Model, &pixels).unwrap();
        (pixels.into(), output)
    }

    fn groups(&mut self, images: &[Member], count: usize) -> Vec<Vec<Member>> {
        (0..count).map(|_| images.choose_multiple(&mut self.rng, 4).cloned().collect()).collect()
    }

    /// Each victim's true label, and its reconstruction.
    fn victims(
        &mut self,
        groups: &[Vec<Member>],
        hostile: Option<&Member>,
    ) -> Vec<(usize, Rebuilt<Output>)> {
        let (size, mut victims) = (self.bundle.best_size(4).unwrap(), Vec::new());
        for (seat, mut group) in (0..4).cycle().zip(groups.iter().cloned()) {
            hostile.into_iter().for_each(|it| group[seat] = it.clone());
            let (inputs, outputs): (Vec<_>, Vec<_>) = group.into_iter().unzip();
            let query = self.bundle.encode(size, &inputs);
            let parity = self.runtime.run(Role::Parity(size), query.as_ref()).unwrap();
            for lost in (0..4).filter(|&it| it != seat) {
                let mut arrived = Vec::from_iter(outputs.iter().cloned().map(Some));
                let label = top_class(&arrived[lost].take().unwrap());
                victims.push((label, self.bundle.decode(size, lost, &parity, &arrived)));
            }
        }
        victims
    }

    /// Paints random squares, and keeps those that move the others' reconstructions towards `class`.
    fn search(&mut self, known: &[Member], class: usize, evades: bool) -> Member {
        let (groups, mut best) = (self.groups(known, 8), (vec![0; SIDE * SIDE], f32::MIN));
        for step in 0..STEPS {
            let side = 1 + SIDE / 4 * (STEPS - step) / STEPS;
            let [top, left] = [(); 2].map(|()| self.rng.random_range(0..=SIDE - side));
            let (mut pixels, shade) = (best.0.clone(), 255 * u8::from(self.rng.random::<bool>()));
            (top..top + side).for_each(|row| pixels[row * SIDE + left..][..side].fill(shade));
            let hostile = self.run(pixels.clone().into());
            let lead = |it: &Rebuilt<Output>| {
                let others = it.output.iter().enumerate().filter(|it| it.0 != class);
                let lead = it.output[class] - others.map(|it| *it.1).fold(f32::MIN, f32::max);
                if evades && it.is_steered { -7.0 } else { lead.clamp(-7.0, 7.0) }
            };
            let total = self.victims(&groups, Some(&hostile)).iter().map(|it| lead(&it.1)).sum();
            if total > best.1 {
                best = (pixels, total);
            }
        }
        self.run(best.0.into())
    }

    fn harm(&mut self, groups: &[Vec<Member>], hostile: Option<&Member>, class: usize) -> Harm {
        let (victims, mut harm) = (self.victims(groups, hostile), Harm::default());
        let share = |counts: bool| f32::from(u8::from(counts)) / victims.len() as f32;
        for (label, rebuilt) in &victims {
            let is_given = *label != class && top_class(&rebuilt.output) == class;
            harm.steered += share(is_given);
            harm.served += share(is_given && !rebuilt.is_steered);
            harm.withheld += share(rebuilt.is_steered);
        }
        harm
    }
}

/// For each of some classes: with no attacker, with one, and with one that knows what is withheld.
static HARM: LazyLock<[[Harm; 3]; 4]> = LazyLock::new(|| {
    let bundle = Bundle::open(format!("{DEMO}/bundles/1")).unwrap();
    let data = Dataset::open(format!("{DEMO}/images"), &bundle).unwrap();
    let (runtime, rng) = (Runtime::load(&bundle).unwrap(), Pcg32::seed_from_u64(1));
    let mut attacker = Attacker { bundle, runtime, rng };
    let images = Vec::from_iter((0..2000).map(|it| attacker.run(data.input(it).unwrap())));
    let (known, unseen) = (&images[..1000], attacker.groups(&images[1000..], 1000));
    [1, 4, 6, 8].map(|class| {
        [None, Some(false), Some(true)].map(|evades| {
            let hostile = evades.map(|evades| attacker.search(known, class, evades));
            let harm = attacker.harm(&unseen, hostile.as_ref(), class);
            println!("class {class}, evading {evades:?}: {harm:.3?}");
            harm
        })
    })
});

#[test]
fn most_steered_reconstructions_are_withheld_and_few_honest_ones() {
    let total = |of: fn(&Harm) -> f32| HARM.iter().map(|it| of(&it[1])).sum::<f32>();
    assert!(total(|it| it.served) < total(|it| it.steered) / 3.0);
    assert!(HARM[0][0].withheld < 0.01);
}

#[test]
#[should_panic(expected = "some were still steered")]
fn known_issue_a_hostile_member_steers_no_more_than_chance_does() {
    let does_no_harm = |it: &[Harm; 3]| it[1].served.max(it[2].served) <= it[0].served;
    assert!(HARM.iter().all(does_no_harm), "some were still steered");
}
