//! `manifest.json`: what a bundle holds and how to use it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::others::{ANY_SIZE, Element, TensorSpec};
pub use crate::recipe::{HeifColours, Interpolation, Recipe, Resize, Rounding};

pub const MANIFEST_FILE: &str = "manifest.json";
pub const MODEL_FILE: &str = "model.onnx";
pub const PARITY_FILE: &str = "parity.onnx";

/// A photo is never resized to more than this on the side that has to fit.
const MAX_RESIZED_SIDE: usize = 1 << 16;

/// The newest manifest format that this build reads. Each may hold what a reader of the one before
/// would overlook, and so serve wrongly.
pub const FORMAT: u32 = 5;

const MAX_SIDE: usize = 4096;
const MAX_CLASSES: usize = 1 << 20;
const MAX_GROUP_SIZE: usize = 16;
const MAX_SIZES: usize = 64;
/// For a manifest with no sizes: what the demo's parity model took, when training wrote none.
const UNSTATED_TIME: f32 = 1.45;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub format: u32,
    /// The name that clients ask for.
    pub model: String,
    pub version: String,
    pub input: InputSpec,
    #[serde(default, skip_serializing_if = "OutputSpec::is_absent")]
    pub output: OutputSpec,
    /// The rest of what the model gives, which only exact answers hold.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_outputs: Vec<TensorSpec>,
    #[serde(default, skip_serializing_if = "CodeSpec::is_absent")]
    pub code: CodeSpec,
    /// Each file's SHA-256 in hex, so that the manifest's own digest covers the whole bundle.
    pub files: BTreeMap<String, String>,
    #[serde(default)]
    pub measured: Measured,
}

/// The model's one input. A value in an FP32 tensor is `(pixel - mean) / std`, for pixels of 0-255.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputSpec {
    pub name: String,
    pub datatype: Datatype,
    /// One row, without the batch dimension, in the order that `layout` gives.
    pub shape: [usize; 3],
    pub layout: Layout,
    #[serde(default)]
    pub channels: Channels,
    /// One value for all channels, or one for each, in the order that `channels` gives.
    pub mean: Vec<f32>,
    pub std: Vec<f32>,
    #[serde(default)]
    pub resize: Resize,
    /// Without it, resizing is bilinear, keeps 7/8 for a crop, and is only near Pillow's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recipe: Option<Recipe>,
    /// A large JPEG is decoded at a quarter or an eighth of its size: the smaller that still
    /// leaves each side this many pixels. Without it, only a recipe reduces any, and only the largest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reduce_to: Option<u32>,
    #[serde(default, skip_serializing_if = "HeifColours::is_unstated")]
    pub heif_colours: HeifColours,
    /// Nobody said how the model scales pixels, so a photo cannot be turned into a row.
    #[serde(default)]
    pub tensors_only: bool,
}

/// The order in which a model takes a photo's colours.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Channels {
    #[default]
    Rgb,
    /// As OpenCV and Caffe have them.
    Bgr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Datatype {
    Uint8,
    Fp32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Layout {
    Chw,
    Hwc,
}

/// The output that can be rebuilt: one FP32 score for each class. A model that has none, such as one
/// that gives only an embedding, has no classes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OutputSpec {
    pub name: String,
    pub classes: usize,
    pub form: Form,
    /// Nothing says whether these logits are a classifier's or a tagger's, so their probabilities
    /// are unknown. Their order holds for both.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_tags: bool,
    /// For a tagger: see [`OutputSpec::tag_threshold`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub threshold: Option<f32>,
    pub labels: Option<Vec<String>>,
}

/// A bundle without a parity model has the default, and gives exact answers only.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CodeSpec {
    pub name: CodeName,
    /// The most members a group can have.
    pub k: usize,
    pub losses_covered: usize,
    /// The learned encoder of `parity` and `slots`, for sizes that have no `window`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filter: Option<FilterSpec>,
    /// In a manifest that lists no sizes: the [`SizeSpec::confidence`] of 1 to k members.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub confidence: Vec<Vec<(f32, f32)>>,
    /// The ways to run the parity model. A manifest that lists none has one for each number of
    /// members, all of which compute every slot.
    #[serde(default)]
    pub sizes: Vec<SizeSpec>,
}

/// One way to run the parity model, for exactly this many members.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SizeSpec {
    pub members: usize,
    /// Its measured time, over one query's.
    pub time: f32,
    /// Its multiply-adds, over those of a full group's best size.
    pub work: f32,
    pub agreement: f32,
    /// The height and width at which each member is sent. Without it the parity query is a mosaic.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tile: Option<[usize; 2]>,
    /// The part of a member that becomes its tile: top, left, height and width.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub window: Option<[usize; 4]>,
    /// How little the `parity` decoder trusts a value that a sibling had a share in.
    #[serde(default)]
    pub discount: f32,
    /// Points of (gap to another answer, confidence). Without them confidence is `agreement`.
    #[serde(default)]
    pub confidence: Vec<(f32, f32)>,
}

/// One convolution, in 1/1024ths.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FilterSpec {
    /// By output channel, input channel, row and column.
    pub weights: Vec<i16>,
    pub bias: Vec<i32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CodeName {
    Parity,
    Slots,
    Tile,
    Sum,
    /// What a manifest without a `code` has.
    #[serde(skip_deserializing)]
    None,
}

/// What training measured on held-out data, as shares from 0 to 1.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measured {
    pub base_top1: Option<f64>,
    /// How often a reconstruction has the model's own answer: its label, or its set of tags.
    pub agreement: f64,
    /// One query's time on one core of the machine that made the bundle.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model_ms: Option<f64>,
    /// Why training left out the parity model, if it made one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub why_exact_only: Option<String>,
    /// How the parity model was made. Stored bundles may hold any value here and in `original`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub method: Option<serde_json::Value>,
    /// Only there if the model is an int8 copy of another, which this describes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original: Option<serde_json::Value>,
}

impl Datatype {
    /// Its name in the Open Inference Protocol.
    pub fn name(self) -> &'static str {
        match self {
            Self::Uint8 => "UINT8",
            Self::Fp32 => "FP32",
        }
    }

    /// Bytes in one value.
    pub fn size(self) -> usize {
        match self {
            Self::Uint8 => 1,
            Self::Fp32 => 4,
        }
    }
}

impl fmt::Display for Datatype {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// Returns a formatted problem unless the condition holds.
macro_rules! require {
    ($condition:expr, $($problem:tt)+) => {
        if !$condition {
            return Err(format!($($problem)+));
        }
    };
}
pub(crate) use require;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Form {
    /// One class for each photo, before softmax.
    #[default]
    Logits,
    /// One class for each photo, after softmax.
    Probabilities,
    /// Any number of tags for each photo, before their sigmoids.
    TagLogits,
    /// Any number of tags for each photo, after their sigmoids.
    TagProbabilities,
}

impl Form {
    pub fn is_tags(self) -> bool {
        matches!(self, Self::TagLogits | Self::TagProbabilities)
    }

    pub fn is_logits(self) -> bool {
        matches!(self, Self::Logits | Self::TagLogits)
    }
}

impl Manifest {
    /// What to assume where [`Self::int8_time`] is unknown.
    pub const USUAL_INT8_TIME: f64 = 0.5;

    /// The model's time in int8 over its time as it is. Training has measured that if the parity
    /// model is the same network in int8, and can take one whole photo.
    pub fn int8_time(&self) -> Option<f64> {
        let method = self.measured.method.as_ref().and_then(|it| it.as_str()).unwrap_or_default();
        if self.measured.original.is_some() || method.contains("in its own int8") {
            return Some(1.0);
        }
        let photo = [self.input.size().height, self.input.size().width];
        let whole = self.code.sizes.iter().filter(|it| it.members == 1 && it.tile == Some(photo));
        let time = whole.map(|it| it.time).reduce(f32::min)?;
        method.contains("own weights in int8").then(|| (f64::from(time) * 1e3).round() / 1e3)
    }

    /// Parses a manifest and checks that it is possible, so that no later arithmetic has to.
    pub(crate) fn parse(json: &[u8]) -> Result<Self, String> {
        // The format comes first, since a newer one may not parse at all.
        #[derive(Deserialize)]
        struct Header {
            format: u32,
        }
        let Header { format } = serde_json::from_slice(json).map_err(|error| error.to_string())?;
        require!(
            (1..=FORMAT).contains(&format),
            "it has format {format}, and this tailcut reads 1 to {FORMAT}"
        );

        let mut manifest: Self = serde_json::from_slice(json).map_err(|error| error.to_string())?;
        manifest.check()?;
        if manifest.code.is_absent() {
            return Ok(manifest);
        }
        if manifest.code.sizes.is_empty() {
            manifest.code.sizes =
                manifest.code.implied_sizes(manifest.measured.agreement as f32)?;
        }
        manifest.code.check_sizes()?;
        Ok(manifest)
    }

    /// Every output that a client can ask for: the scores, then the others.
    pub fn outputs(&self) -> impl Iterator<Item = TensorSpec> {
        let scores = (!self.output.is_absent()).then(|| TensorSpec {
            name: self.output.name.clone(),
            datatype: Element::Fp32,
            shape: vec![ANY_SIZE, self.output.classes as i64],
        });
        scores.into_iter().chain(self.other_outputs.iter().cloned())
    }

    fn check_outputs(&self) -> Result<(), String> {
        let names: BTreeSet<_> = self.outputs().map(|output| output.name).collect();
        require!(names.len() == self.outputs().count(), "two outputs have the same name");
        if self.output.is_absent() {
            require!(!names.is_empty() && self.code.is_absent(), "it has no `output`");
            return Ok(());
        }
        self.output.validate()
    }

    pub fn check(&self) -> Result<(), String> {
        check_name("`model`", &self.model)?;
        check_name("`version`", &self.version)?;
        self.input.validate()?;
        require!(
            self.input.recipe.is_none() || self.format >= self.input.format(),
            "its `input.recipe` needs format {}, and it has format {}",
            self.input.format(),
            self.format
        );
        self.check_outputs()?;

        let k = self.code.k;
        require!(
            (2..=MAX_GROUP_SIZE).contains(&k) || self.code.is_absent(),
            "`code.k` is {k}, and must be from 2 to {MAX_GROUP_SIZE}"
        );

        for file in [MODEL_FILE].into_iter().chain((!self.code.is_absent()).then_some(PARITY_FILE))
        {
            require!(self.files.contains_key(file), "`files` does not list `{file}`");
        }
        self.files.keys().try_for_each(|file| check_name("a name in `files`", file))?;

        let Measured { base_top1, agreement, model_ms, .. } = self.measured;
        require!(
            base_top1.into_iter().chain([agreement]).all(|share| (0.0..=1.0).contains(&share)),
            "`measured` must hold shares from 0 to 1"
        );
        require!(model_ms.is_none_or(|ms| ms > 0.0), "`measured.model_ms` must be above 0");
        Ok(())
    }
}

impl Default for CodeSpec {
    fn default() -> Self {
        Self {
            name: CodeName::None,
            k: 1,
            losses_covered: 0,
            filter: None,
            confidence: Vec::new(),
            sizes: Vec::new(),
        }
    }
}

impl CodeSpec {
    pub fn is_absent(&self) -> bool {
        self.name == CodeName::None
    }

    /// What a manifest that lists no sizes means. The first is for a full group.
    fn implied_sizes(&self, agreement: f32) -> Result<Vec<SizeSpec>, String> {
        let Self { k, confidence: curves, .. } = self;
        require!(
            curves.is_empty() || curves.len() == *k && !curves.iter().any(Vec::is_empty),
            "`code.confidence` must hold {k} lists of points"
        );
        let size = |members: usize| SizeSpec {
            members,
            time: UNSTATED_TIME,
            work: 1.0,
            agreement,
            confidence: curves.get(members - 1).cloned().unwrap_or_default(),
            ..SizeSpec::default()
        };
        Ok((1..=*k).rev().map(size).collect())
    }

    fn check_sizes(&self) -> Result<(), String> {
        let Self { name, k, losses_covered, sizes, .. } = self;
        let most = if *name == CodeName::Slots { *k } else { 1 };
        require!(
            (1..=most).contains(losses_covered),
            "`code.losses_covered` is {losses_covered}, and this code covers {most}"
        );
        require!(
            sizes.len() <= MAX_SIZES
                && (1..=*k).all(|members| sizes.iter().any(|size| size.members == members)),
            "`code.sizes` must have one for each of 1 to {k} members, and {MAX_SIZES} at most"
        );
        for SizeSpec { members, time, work, agreement, discount, confidence, .. } in sizes {
            require!(
                confidence.is_sorted_by(|left, right| left.0 < right.0)
                    && confidence
                        .iter()
                        .flat_map(|&(x, y)| [x, y])
                        .all(|it| (0.0..=1.0).contains(&it)),
                "`confidence` must hold points from 0 to 1, in order of rising gap"
            );
            require!((0.0..=1e6).contains(discount), "a `discount` must be from 0 to a million");
            require!(
                (1..=*k).contains(members)
                    && [time, work].iter().all(|ratio| (1e-3..=1e3).contains(*ratio))
                    && (0.0..=1.0).contains(agreement),
                "each of `code.sizes` must have 1 to {k} `members`, a `time` and `work` from 0.001 \
                 to 1000, and an `agreement` from 0 to 1"
            );
        }
        Ok(())
    }
}

/// These names end up in URLs and paths, where a slash or a leading dot would mean something else.
fn check_name(what: &str, name: &str) -> Result<(), String> {
    let plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c));
    require!(
        plain && (1..=128).contains(&name.len()) && !name.starts_with('.'),
        "{what} is {name:?}, and must be 1 to 128 letters, digits, `.`, `_` or `-`, not starting \
         with `.`"
    );
    Ok(())
}

impl InputSpec {
    /// The format to write it in: the oldest whose readers follow its recipe.
    pub fn format(&self) -> u32 {
        match self.recipe {
            Some(recipe) if !recipe.interpolation.antialiases() => 5,
            Some(_) => 4,
            None => 3,
        }
    }

    pub(crate) fn check_recipe(&self) -> Result<(), String> {
        let Some(Recipe { resize_to: [height, width], .. }) = self.recipe else {
            require!(self.resize != Resize::Pad, "padding needs an `input.recipe`");
            return Ok(());
        };
        require!(
            (self.size().height..=MAX_RESIZED_SIDE).contains(&height)
                && (self.size().width..=MAX_RESIZED_SIDE).contains(&width),
            "`input.recipe.resize_to` must be from the model's size to {MAX_RESIZED_SIDE} a side"
        );
        Ok(())
    }

    pub fn validate(&self) -> Result<(), String> {
        let (shape, channels) = (self.shape, self.size().channels);
        require!(
            shape.iter().all(|side| (1..=MAX_SIDE).contains(side)),
            "`input.shape` is {shape:?}, and each side must be from 1 to {MAX_SIDE}"
        );
        require!(
            channels == 1 || channels == 3,
            "`input.shape` and `input.layout` give {channels} channels, and an image has 1 or 3"
        );
        for (field, values) in [("mean", &self.mean), ("std", &self.std)] {
            require!(
                [1, channels].contains(&values.len()) && values.iter().all(|v| v.is_finite()),
                "`input.{field}` must hold one finite number, or one for each channel"
            );
        }
        require!(self.std.iter().all(|&std| std > 0.0), "`input.std` must be above 0");
        require!(self.reduce_to != Some(0), "`input.reduce_to` must be above 0");
        self.check_recipe()
    }
}

impl OutputSpec {
    pub fn is_absent(&self) -> bool {
        self.classes == 0 && self.name.is_empty()
    }

    pub fn validate(&self) -> Result<(), String> {
        let (classes, fewest) = (self.classes, if self.form.is_tags() { 1 } else { 2 });
        require!(
            (fewest..=MAX_CLASSES).contains(&classes),
            "`output.classes` is {classes}, and must be from {fewest} to {MAX_CLASSES}"
        );
        let labels = self.labels.as_ref().map_or(classes, Vec::len);
        require!(labels == classes, "`output.labels` has {labels} names for {classes} classes");
        let threshold = self.tag_threshold();
        require!(0.0 < threshold && threshold < 1.0, "`output.threshold` must be between 0 and 1");
        Ok(())
    }
}
