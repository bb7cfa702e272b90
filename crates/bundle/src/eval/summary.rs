//! What an evaluation reports.

use std::fmt;

use serde::Serialize;
use tailcut_core::Code;

use super::worker::{Counts, Tally};
use crate::manifest::SizeSpec;
use crate::{Bundle, CodeName, Dataset};

/// Shares are from 0 to 1. *Agreement* is how often a reconstruction has the model's own label, or
/// its very set of tags.
/// Apart from `sizes`, each figure is for the best size that a group of its members has.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Summary {
    pub model: String,
    pub version: String,
    pub code: CodeName,
    pub k: usize,
    pub images: usize,
    /// Files that could not be read as photos.
    pub skipped: usize,
    /// The model's accuracy. This and the next need labels.
    pub base_top1: Option<f64>,
    /// The accuracy of reconstructions in random full groups.
    pub rebuilt_top1: Option<f64>,
    /// In random full groups.
    pub agreement: f64,
    /// The same as the mean over the classes that the model gave, so that a rare one counts as much
    /// as a common one.
    pub agreement_balanced: f64,
    /// In groups of one.
    pub agreement_alone: f64,
    /// The worst of groups with 1 to k-1 members.
    pub agreement_partial: f64,
    /// In random groups of 1, 2, ... k members.
    pub agreement_by_members: Vec<f64>,
    /// In full groups of one class: the true one, or else the model's. `None` if no class fills one.
    pub agreement_one_class: Option<f64>,
    /// The expected calibration error of `confidence` against agreement, in random full groups.
    pub calibration_error: f64,
    /// One parity inference's time over one base inference's, for a full group.
    pub parity_cost: f64,
    /// The same for a group of one.
    pub parity_cost_alone: f64,
    /// In the manifest's order.
    pub sizes: Vec<SizeSummary>,
}

/// One size, in random groups.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SizeSummary {
    pub members: usize,
    /// Each member's height and width in the parity query, unless that is a mosaic.
    pub tile: Option<[usize; 2]>,
    pub rebuilt_top1: Option<f64>,
    pub agreement: f64,
    pub agreement_balanced: f64,
    pub calibration_error: f64,
    pub parity_cost: f64,
}

impl Summary {
    /// `random` must hold at least one full group.
    pub(super) fn new(
        bundle: &Bundle,
        data: &Dataset,
        random: &Tally,
        one_class: &Tally,
        times: &[f64],
    ) -> Self {
        let manifest = bundle.manifest();
        let k = manifest.code.k;
        let agreement = |counts: &Counts| share(counts.agreed, counts.rebuilt);
        let balanced = |Counts { by_class, .. }: &Counts| {
            let shares = by_class.values().map(|&(given, kept)| share(kept, given));
            shares.sum::<f64>() / by_class.len() as f64
        };

        let images = random.labels.len();
        let labelled = data.label(0).is_some();
        let right = random.labels.iter().filter(|&(&i, &label)| data.label(i) == Some(label));
        let size = |((spec, counts), &parity_cost): ((&SizeSpec, &Counts), _)| SizeSummary {
            members: spec.members,
            tile: spec.tile,
            rebuilt_top1: labelled.then(|| share(counts.right, counts.rebuilt)),
            agreement: agreement(counts),
            agreement_balanced: balanced(counts),
            calibration_error: counts.calibration.error(counts.rebuilt),
            parity_cost,
        };
        let sizes = manifest.code.sizes.iter().zip(random.by_size.values()).zip(times);
        let sizes: Vec<_> = sizes.map(size).collect();
        let best = |members| &sizes[bundle.best_size(members).expect("each has a size").index()];
        let by_members: Vec<f64> = (1..=k).map(|members| best(members).agreement).collect();
        Self {
            model: manifest.model.clone(),
            version: manifest.version.clone(),
            code: manifest.code.name,
            k,
            images,
            skipped: data.len() - images,
            base_top1: labelled.then(|| share(right.count(), images)),
            rebuilt_top1: best(k).rebuilt_top1,
            agreement: best(k).agreement,
            agreement_balanced: best(k).agreement_balanced,
            agreement_alone: best(1).agreement,
            agreement_partial: by_members[..k - 1].iter().copied().fold(1.0, f64::min),
            agreement_by_members: by_members,
            agreement_one_class: one_class.by_size.values().next().map(agreement),
            calibration_error: best(k).calibration_error,
            parity_cost: best(k).parity_cost,
            parity_cost_alone: best(1).parity_cost,
            sizes,
        }
    }
}

fn share(part: usize, whole: usize) -> f64 {
    part as f64 / whole as f64
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { model, version, k, images, skipped, .. } = self;
        writeln!(f, "{model} version {version}, in groups of {k}, on {images} images")?;
        if *skipped > 0 {
            writeln!(f, "({skipped} more could not be read)")?;
        }

        writeln!(f, "\nRight label")?;
        if self.base_top1.is_some() {
            row(f, "the model", self.base_top1)?;
            row(f, "a reconstruction", self.rebuilt_top1)?;
        } else {
            writeln!(
                f,
                "  unknown: the data has no labels for the model's classes, or it is a tagger"
            )?;
        }

        writeln!(f, "\nA reconstruction has the model's own label, or set of tags")?;
        row(f, "in full groups", Some(self.agreement))?;
        row(f, "  for the average class", Some(self.agreement_balanced))?;
        row(f, "alone", Some(self.agreement_alone))?;
        row(f, "in partial groups, at worst", Some(self.agreement_partial))?;
        row(f, "in groups of one class", self.agreement_one_class)?;

        writeln!(f, "\nIts confidence is off by {:.3} on average.", self.calibration_error)?;
        writeln!(
            f,
            "A parity inference takes {:.2} times as long as the model's.",
            self.parity_cost
        )?;

        writeln!(f, "\nMembers     Tile   Time   Agreement   Balanced")?;
        for size @ SizeSummary { members, tile, parity_cost, .. } in &self.sizes {
            let [plain, balanced] = [size.agreement, size.agreement_balanced].map(|it| 100.0 * it);
            let tile = tile.map_or("mosaic".into(), |[height, width]| format!("{height}x{width}"));
            writeln!(
                f,
                "{members:>7} {tile:>8} {parity_cost:>6.2} {plain:>10.1}% {balanced:>9.1}%"
            )?;
        }
        Ok(())
    }
}

fn row(f: &mut fmt::Formatter<'_>, name: &str, share: Option<f64>) -> fmt::Result {
    match share {
        Some(share) => writeln!(f, "  {name:<28} {:5.1}%", 100.0 * share),
        None => writeln!(f, "  {name:<28} too few images"),
    }
}
