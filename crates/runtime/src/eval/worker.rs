//! One thread's part of an evaluation: run a group, and lose each member in turn.

use anyhow::{Result, ensure};
use tailcut_bundle::{Bundle, Input, Output, top_class};
use tailcut_core::{Code, Role, SizeId};
use tailcut_photo::Dataset;

use crate::timing;

/// An image that could be read, and what came of losing it.
pub struct Sample {
    pub image: usize,
    /// The model's own top class.
    pub label: usize,
    /// The classes that the model named: that one, or its tags.
    pub answer: Vec<usize>,
    pub losses: Vec<Loss>,
}

/// A reconstruction, in the same terms.
pub struct Loss {
    pub size: SizeId,
    pub label: usize,
    pub answer: Vec<usize>,
    pub confidence: f32,
}

/// Tries each of `sizes` on each group of images, split into as many members as that size is for,
/// so that an image is read once for all.
pub fn measure(
    bundle: &Bundle,
    data: &Dataset,
    groups: &[&[usize]],
    sizes: &[SizeId],
) -> Result<Vec<Sample>> {
    let (mut runtime, spec) = (timing::load(bundle)?, &bundle.manifest().output);
    let mut run = |role, input: &Input| -> Result<Output> {
        let output = runtime.run(role, input.as_ref())?;
        ensure!(
            bundle.is_plausible(role, &output),
            "a model in `{}` gave NaN or infinity, which a frontend would take for a broken \
             server\nhint: check the input's `mean` and `std`, and train again",
            bundle.dir().display()
        );
        Ok(output)
    };

    let mut samples = Vec::new();
    for &images in groups {
        let (first, mut inputs, mut outputs) = (samples.len(), Vec::new(), Vec::new());
        for &image in images {
            let skip = |error: &_| tracing::warn!("skipping an image: {error}");
            let Ok(input) = data.input(image).inspect_err(skip).map(Input::from) else { continue };
            let output = run(Role::Model, &input)?;
            let (label, answer) = (top_class(&output), spec.answer(&output));
            samples.push(Sample { image, label, answer, losses: Vec::new() });
            inputs.push(input);
            outputs.push(Some(output));
        }
        for &size in sizes {
            let members = bundle.sizes()[size.index()].members;
            let parts = inputs.chunks_exact(members).zip(outputs.chunks(members));
            for ((inputs, outputs), samples) in parts.zip(samples[first..].chunks_mut(members)) {
                let parity = run(Role::Parity(size), &bundle.encode(size, inputs))?;
                for (slot, lost) in samples.iter_mut().enumerate() {
                    let mut arrived = outputs.to_vec();
                    arrived[slot] = None;
                    let rebuilt = bundle.decode(size, slot, &parity, &arrived);
                    let (label, answer) =
                        (top_class(&rebuilt.output), spec.answer(&rebuilt.output));
                    lost.losses.push(Loss { size, label, answer, confidence: rebuilt.confidence });
                }
            }
        }
    }
    Ok(samples)
}
