//! One thread's part of an evaluation: run a group, lose each member in turn, and count.

use std::collections::BTreeMap;

use anyhow::ensure;
use tailcut_core::{Code, Role, SizeId};

use super::calibration::Calibration;
use crate::{Bundle, Dataset, Input, Output, Runtime, RuntimeError, top_class};

#[derive(Default)]
pub struct Tally {
    /// The model's own label for each image that could be read.
    pub labels: BTreeMap<usize, usize>,
    /// Reconstructions, by the index of their size.
    pub by_size: BTreeMap<usize, Counts>,
}

#[derive(Clone, Default)]
pub struct Counts {
    pub rebuilt: usize,
    /// Those with the model's own label.
    pub agreed: usize,
    /// Those with the true label.
    pub right: usize,
    /// For each class that the model gave: how often it did, and how often a reconstruction did too.
    /// `None` stands for a tagger's giving no tag.
    pub by_class: BTreeMap<Option<usize>, (usize, usize)>,
    pub calibration: Calibration,
}

impl Tally {
    pub fn merge(&mut self, other: Self) {
        self.labels.extend(other.labels);
        for (size, counts) in other.by_size {
            let total = self.by_size.entry(size).or_default();
            total.rebuilt += counts.rebuilt;
            total.agreed += counts.agreed;
            total.right += counts.right;
            total.calibration.merge(&counts.calibration);
            for (class, (given, kept)) in counts.by_class {
                total.add_class(class, given, kept);
            }
        }
    }
}

impl Counts {
    fn add_class(&mut self, class: Option<usize>, given: usize, kept: usize) {
        let total = self.by_class.entry(class).or_default();
        *total = (total.0 + given, total.1 + kept);
    }
}

struct Member {
    image: usize,
    input: Input,
    output: Output,
}

pub struct Worker<'a> {
    bundle: &'a Bundle,
    data: &'a Dataset,
    runtime: Runtime,
}

impl<'a> Worker<'a> {
    pub fn new(bundle: &'a Bundle, data: &'a Dataset) -> Result<Self, RuntimeError> {
        Ok(Self { bundle, data, runtime: Runtime::load(bundle)? })
    }

    pub fn runtime(&mut self) -> &mut Runtime {
        &mut self.runtime
    }

    /// Measures each of `sizes` on each group of images, split into as many members as that size
    /// is for, so that an image is read once for all.
    pub fn measure(&mut self, groups: &[&[usize]], sizes: &[SizeId]) -> anyhow::Result<Tally> {
        let mut tally = Tally::default();
        for images in groups {
            let members = self.run_members(images)?;
            tally.labels.extend(members.iter().map(|m| (m.image, top_class(&m.output))));
            for &size in sizes {
                for group in members.chunks_exact(self.bundle.sizes()[size.index()].members) {
                    self.rebuild_each(size, group, tally.by_size.entry(size.index()).or_default())?;
                }
            }
        }
        Ok(tally)
    }

    fn run_members(&mut self, images: &[usize]) -> anyhow::Result<Vec<Member>> {
        let mut members = Vec::new();
        for &image in images {
            match self.data.input(image) {
                Ok(row) => {
                    let output = self.run(Role::Model, &row)?;
                    members.push(Member { image, input: row.into(), output });
                }
                Err(error) => tracing::warn!("skipping an image: {error}"),
            }
        }
        Ok(members)
    }

    fn rebuild_each(
        &mut self,
        size: SizeId,
        group: &[Member],
        counts: &mut Counts,
    ) -> anyhow::Result<()> {
        let inputs: Vec<Input> = group.iter().map(|member| member.input.clone()).collect();
        let parity = self.run(Role::Parity(size), self.bundle.encode(size, &inputs).as_ref())?;
        for (slot, lost) in group.iter().enumerate() {
            let mut outputs: Vec<_> = group.iter().map(|m| Some(m.output.clone())).collect();
            outputs[slot] = None;
            let rebuilt = self.bundle.decode(size, slot, &parity, &outputs);
            let label = top_class(&rebuilt.output);
            let [theirs, ours] =
                [&lost.output, &rebuilt.output].map(|it| self.bundle.manifest().output.answer(it));
            let agreed = ours == theirs;
            for class in &theirs {
                counts.add_class(Some(*class), 1, ours.contains(class).into());
            }
            if theirs.is_empty() {
                counts.add_class(None, 1, agreed.into());
            }
            counts.rebuilt += 1;
            counts.agreed += usize::from(agreed);
            counts.calibration.record(rebuilt.confidence, agreed);
            counts.right += usize::from(Some(label) == self.data.label(lost.image));
        }
        Ok(())
    }

    fn run(&mut self, role: Role, input: &[u8]) -> anyhow::Result<Output> {
        let output = self.runtime.run(role, input)?;
        ensure!(
            self.bundle.is_plausible(role, &output),
            "a model in `{}` gave NaN or infinity, which a frontend would take for a broken \
             server\nhint: check the input's `mean` and `std`, and train again",
            self.bundle.dir().display()
        );
        Ok(output)
    }
}
