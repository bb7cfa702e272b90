//! What an evaluation reports.

use std::fmt;

use serde::Serialize;

use super::worker::{Counts, Tally};
use crate::{Bundle, CodeName, Dataset};

/// Shares are from 0 to 1. *Agreement* is how often a reconstruction has the model's own label.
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
    /// The worst of groups with 1 to k-1 members.
    pub agreement_partial: f64,
    /// In random groups of 1, 2, ... k members.
    pub agreement_by_members: Vec<f64>,
    /// In full groups of one class: the true one, or else the model's. `None` if no class fills one.
    pub agreement_one_class: Option<f64>,
    /// The expected calibration error of `confidence` against agreement, in random full groups.
    pub calibration_error: f64,
    /// One parity inference's time over one base inference's.
    pub parity_cost: f64,
}

impl Summary {
    /// `random` must hold at least one full group.
    pub(super) fn new(
        bundle: &Bundle,
        data: &Dataset,
        random: &Tally,
        one_class: &Tally,
        parity_cost: f64,
    ) -> Self {
        let manifest = bundle.manifest();
        let k = manifest.code.k;
        let agreement = |counts: &Counts| share(counts.agreed, counts.rebuilt);
        let by_members: Vec<f64> = random.by_size.values().map(agreement).collect();

        let images = random.labels.len();
        let labelled = data.label(0).is_some();
        let right = random.labels.iter().filter(|&(&i, &label)| data.label(i) == Some(label));
        let full = random.by_size[&k];
        Self {
            model: manifest.model.clone(),
            version: manifest.version.clone(),
            code: manifest.code.name,
            k,
            images,
            skipped: data.len() - images,
            base_top1: labelled.then(|| share(right.count(), images)),
            rebuilt_top1: labelled.then(|| share(full.right, full.rebuilt)),
            agreement: agreement(&full),
            agreement_partial: by_members[..k - 1].iter().copied().fold(1.0, f64::min),
            agreement_by_members: by_members,
            agreement_one_class: one_class.by_size.get(&k).map(agreement),
            calibration_error: full.calibration.error(full.rebuilt),
            parity_cost,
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
            writeln!(f, "  unknown: the data has no labels for the model's classes")?;
        }

        writeln!(f, "\nA reconstruction has the model's own label")?;
        row(f, "in full groups", Some(self.agreement))?;
        row(f, "in partial groups, at worst", Some(self.agreement_partial))?;
        row(f, "in groups of one class", self.agreement_one_class)?;

        writeln!(f, "\nIts confidence is off by {:.3} on average.", self.calibration_error)?;
        writeln!(
            f,
            "A parity inference takes {:.2} times as long as the model's.",
            self.parity_cost
        )
    }
}

fn row(f: &mut fmt::Formatter<'_>, name: &str, share: Option<f64>) -> fmt::Result {
    match share {
        Some(share) => writeln!(f, "  {name:<28} {:5.1}%", 100.0 * share),
        None => writeln!(f, "  {name:<28} too few images"),
    }
}
