//! What decoding does to labels when a group mixes two versions and nothing checks for it.
//!
//! `cargo run --release --example mixed_versions -- demo/bundles/1 demo/bundles/2 demo/images`

use anyhow::{Result, bail};
use tailcut_bundle::{Bundle, Dataset, Input, Runtime, Split, top_class};
use tailcut_core::{Code, Output, Role};

/// One case: how many of the surviving members ran the new version, and whether the parity did.
struct Mix {
    members: usize,
    parity: bool,
    agreed: usize,
    right: usize,
    confidence: f64,
}

fn main() -> Result<()> {
    let [_, old, new, data] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: mixed_versions OLD_BUNDLE NEW_BUNDLE DATA");
    };
    let (old, new) = (Bundle::open(old)?, Bundle::open(new)?);
    let data = Dataset::open(data, &old, Split::Test)?;
    let mut runtimes = [Runtime::load(&old)?, Runtime::load(&new)?];
    let mut run_both = |role, input: &Input| -> Result<Vec<Output>> {
        runtimes.iter_mut().map(|runtime| Ok(runtime.run(role, input.as_ref())?)).collect()
    };

    let k = old.group_size();
    let size = old.best_size(k).expect("the bundle has a parity model");
    let mix = |(members, parity)| Mix { members, parity, agreed: 0, right: 0, confidence: 0.0 };
    let mut mixes: Vec<_> = (0..k).map(|n| (n, false)).chain([(0, true)]).map(mix).collect();
    let total = data.len() / k * k;
    for first in (0..total).step_by(k) {
        let inputs = (first..first + k).map(|image| Ok(data.input(image)?.into()));
        let inputs: Vec<Input> = inputs.collect::<Result<_>>()?;
        let outputs = inputs.iter().map(|input| run_both(Role::Model, input));
        let outputs = outputs.collect::<Result<Vec<_>>>()?;
        let parities = run_both(Role::Parity(size), &old.encode(size, &inputs))?;
        for (lost, mix) in (0..k).flat_map(|lost| (0..=k).map(move |mix| (lost, mix))) {
            let mix = &mut mixes[mix];
            let arrived = |slot: usize| {
                let is_new = (slot + k - lost) % k <= mix.members;
                (slot != lost).then(|| outputs[slot][usize::from(is_new)].clone())
            };
            let arrived: Vec<_> = (0..k).map(arrived).collect();
            let rebuilt = old.decode(size, lost, &parities[usize::from(mix.parity)], &arrived);
            let label = top_class(&rebuilt.output);
            mix.agreed += usize::from(label == top_class(&outputs[lost][0]));
            mix.right += usize::from(Some(label) == data.label(first + lost));
            mix.confidence += f64::from(rebuilt.confidence);
        }
    }

    println!("{total} reconstructions in each row\n");
    println!("new members  new parity  agreement  top-1  mean confidence");
    for Mix { members, parity, agreed, right, confidence } in mixes {
        let [agreed, right, confidence] =
            [agreed as f64, right as f64, confidence].map(|sum| 100.0 * sum / total as f64);
        println!("{members:>11}  {parity:>10}  {agreed:>8.1}%  {right:>4.1}%  {confidence:>14.1}%");
    }
    Ok(())
}
