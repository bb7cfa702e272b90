//! What an evaluation reports.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use tailcut_bundle::{Bundle, CodeName};
use tailcut_core::Code;
use tailcut_photo::Dataset;

use super::worker::{Loss, Sample};

/// Confidence is judged in this many equal ranges.
const BINS: usize = 15;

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
    /// The mean of the agreement over the classes that the model gave, so that a rare one counts as much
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
    /// One parity inference's time over one base inference's, for a group of one.
    pub parity_cost_alone: f64,
    /// In the manifest's order.
    pub sizes: Vec<SizeSummary>,
}

/// All that can be said of a classifier with no parity model.
#[derive(Serialize)]
pub(super) struct Accuracy {
    model: String,
    version: String,
    images: usize,
    skipped: usize,
    base_top1: f64,
}

impl Accuracy {
    pub(super) fn new(bundle: &Bundle, data: &Dataset, samples: &[Sample]) -> Option<Self> {
        let truth = data.truth(samples.iter().map(|it| (it.image, it.label)))?;
        (!samples.is_empty()).then(|| Self {
            model: bundle.manifest().model.clone(),
            version: bundle.manifest().version.clone(),
            images: samples.len(),
            skipped: data.len() - samples.len(),
            base_top1: share(samples.iter().map(|it| truth[it.image] == it.label)),
        })
    }
}

impl fmt::Display for Accuracy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { model, version, images, base_top1, .. } = self;
        writeln!(f, "{model} version {version}, with no parity model, on {images} images")?;
        writeln!(f, "\nRight label")?;
        row(f, "the model", Some(*base_top1))
    }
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
        random: &[Sample],
        one_class: &[Sample],
        times: &[f64],
    ) -> Self {
        let manifest = bundle.manifest();
        let k = manifest.code.k;
        let images = random.len();
        let truth = data.truth(random.iter().map(|it| (it.image, it.label)));
        let labelled = truth.is_some();
        let is_right = |sample: &Sample, label| truth.is_some_and(|it| it[sample.image] == label);
        let size = |(index, &parity_cost): (usize, &f64)| {
            let losses = Vec::from_iter(losses(random).filter(|(_, it)| it.size.index() == index));
            SizeSummary {
                members: manifest.code.sizes[index].members,
                tile: manifest.code.sizes[index].tile,
                rebuilt_top1: labelled
                    .then(|| share(losses.iter().map(|(lost, it)| is_right(lost, it.label)))),
                agreement: share(losses.iter().copied().map(agrees)),
                agreement_balanced: balanced(&losses),
                calibration_error: calibration_error(&losses),
                parity_cost,
            }
        };
        let sizes: Vec<_> = times.iter().enumerate().map(size).collect();
        let best = |members| &sizes[bundle.best_size(members).expect("each has a size").index()];
        let by_members: Vec<f64> = (1..=k).map(|members| best(members).agreement).collect();
        Self {
            model: manifest.model.clone(),
            version: manifest.version.clone(),
            code: manifest.code.name,
            k,
            images,
            skipped: data.len() - images,
            base_top1: labelled.then(|| share(random.iter().map(|it| is_right(it, it.label)))),
            rebuilt_top1: best(k).rebuilt_top1,
            agreement: best(k).agreement,
            agreement_balanced: best(k).agreement_balanced,
            agreement_alone: best(1).agreement,
            agreement_partial: by_members[..k - 1].iter().copied().fold(1.0, f64::min),
            agreement_by_members: by_members,
            agreement_one_class: (!one_class.is_empty())
                .then(|| share(losses(one_class).map(agrees))),
            calibration_error: best(k).calibration_error,
            parity_cost: best(k).parity_cost,
            parity_cost_alone: best(1).parity_cost,
            sizes,
        }
    }
}

fn losses(samples: &[Sample]) -> impl Iterator<Item = (&Sample, &Loss)> {
    samples.iter().flat_map(|sample| sample.losses.iter().map(move |loss| (sample, loss)))
}

fn agrees((lost, rebuilt): (&Sample, &Loss)) -> bool {
    lost.answer == rebuilt.answer
}

fn share(facts: impl Iterator<Item = bool>) -> f64 {
    let (part, whole) =
        facts.fold((0.0, 0.0), |(part, whole), it| (part + f64::from(it), whole + 1.0));
    part / whole
}

/// For each class that the model gave, how often a reconstruction did too. A tagger's giving no
/// tag is a class of its own.
fn balanced(losses: &[(&Sample, &Loss)]) -> f64 {
    let mut kept = BTreeMap::<_, Vec<bool>>::new();
    for (lost, rebuilt) in losses {
        for class in &lost.answer {
            kept.entry(Some(class)).or_default().push(rebuilt.answer.contains(class));
        }
        if lost.answer.is_empty() {
            kept.entry(None).or_default().push(rebuilt.answer.is_empty());
        }
    }
    kept.values().map(|kept| share(kept.iter().copied())).sum::<f64>() / kept.len() as f64
}

/// In each range of confidence, how far the agreements promised are from those that came.
fn calibration_error(losses: &[(&Sample, &Loss)]) -> f64 {
    let mut excess = [0.0; BINS];
    for &loss @ (_, &Loss { confidence, .. }) in losses {
        let bin = ((confidence * BINS as f32) as usize).min(BINS - 1);
        excess[bin] += f64::from(confidence) - f64::from(agrees(loss));
    }
    excess.map(f64::abs).iter().sum::<f64>() / losses.len() as f64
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
