//! The configuration that timm or Hugging Face's `transformers` keeps beside a model.

mod graph;
mod timm;
mod transformers;

use std::fmt::Display;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use prost::Message;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tailcut_bundle::manifest::{Channels, Interpolation, Layout, Resize, Rounding};
use tailcut_bundle::{Bundle, Form, MODEL_FILE, onnx};

use self::graph::{Contradiction, Expected};
use super::labels::{Listed, Tree};

const FILES: [&str; 3] = ["config.json", "preprocessor_config.json", "processor_config.json"];
/// Where `python/tailcut/export` keeps its exports, each of which it has checked against the library.
const OWN_EXPORTS: &str = "tailcut/exports";

const RECIPE_FLAGS: &str = "`--resize` with any `--crop-share` and `--interpolation`, `--mean` \
    and `--std` if it takes floats, and `--channels bgr` if it takes blue first";

/// One thing that a configuration says, or why it cannot be followed. That is an error only if no
/// flag says the thing in its place.
pub type Stated<T> = Option<Result<T, String>>;

/// `flags` are those that could say it instead.
pub fn stated<T: Clone>(value: &Stated<T>, flags: &str) -> Result<Option<T>> {
    value.clone().transpose().map_err(|problem| {
        anyhow!("{problem}\nhint: pass {flags} in its place, or `--no-model-config` to ignore it")
    })
}

#[derive(Default)]
pub struct Config {
    /// The file that describes the model's photos.
    pub path: PathBuf,
    pub geometry: Stated<Geometry>,
    /// For a model that was exported at timm's larger size for testing.
    test_geometry: Option<Geometry>,
    pub interpolation: Stated<Interpolation>,
    pub rounding: Rounding,
    pub scale: Stated<Scale>,
    pub channels: Channels,
    expected: Option<Expected>,
    pub labels: Vec<Listed>,
    /// Whether only the ONNX file's metadata names the classes.
    pub has_only_metadata: bool,
    pub head: Stated<Head>,
    /// How many that has. A model that was given a new head often keeps its base's configuration.
    classes: Option<usize>,
}

/// What a model's last layer was trained to give.
#[derive(Clone, Copy, PartialEq)]
pub enum Head {
    Classes,
    /// It has as many outputs as ImageNet has classes, of which a photo has one.
    ImageNet,
    /// Its library saves both alike.
    ClassesOrTags,
    Tags,
    Regression,
}

#[derive(Clone, Copy)]
pub struct Geometry {
    pub resize: Resize,
    pub resize_to: [usize; 2],
    pub pad_colour: [u8; 3],
    /// The height and width that the model gets, and the field that says so.
    pub size: [usize; 2],
    size_field: &'static str,
}

/// For pixels of 0-255. A configuration's has red first.
#[derive(Clone)]
pub struct Scale {
    pub mean: Vec<f32>,
    pub std: Vec<f32>,
}

impl Default for Scale {
    fn default() -> Self {
        Self { mean: vec![0.0], std: vec![1.0] }
    }
}

impl Config {
    pub fn beside(model: &Path) -> Result<Self> {
        let file = std::path::absolute(model)?;
        let onnx = onnx::Model::decode(bytes::Bytes::from(std::fs::read(&file)?))?;
        let bundled = is_bundled_classifier(&file).then_some(Ok(Head::Classes));
        let mut folder = file.parent().unwrap_or(&file);
        // A repository on the hub keeps its exports in `onnx/`, and their configuration above.
        if folder.ends_with("onnx") && !FILES.iter().any(|name| folder.join(name).exists()) {
            folder = folder.parent().unwrap_or(folder);
        }
        let [model, alone, nested] = FILES.map(|name| Fields::read(folder.join(name)));
        let (model, nested) = (model?, nested?);
        // transformers prefers the one inside a whole processor's file.
        let processor = match nested.has("image_processor") {
            true => Fields { values: nested.values["image_processor"].clone(), ..nested },
            false => alone?,
        };
        let mut config = match timm::fields(&model) {
            Some(fields) => timm::read(&fields),
            None if processor.values.is_null() => Self::default(),
            None => {
                let is_last = processor.values["data_format"] == "channels_last";
                let layout = if is_last { Layout::Hwc } else { Layout::Chw };
                let channels = model.values["num_channels"].as_i64().unwrap_or(3);
                let expected = Some(Expected { layout, channels });
                Self { expected, ..transformers::read(&processor, &model) }
            }
        };
        if !folder.parent().is_some_and(|it| it.ends_with(OWN_EXPORTS)) {
            config = config.held_against(&onnx);
        }
        let field = ["label_names", "id2label"].into_iter().find(|field| model.has(field));
        let names = field.map(|field| &model.values[field]);
        let head = transformers::head(&model).or(bundled).or(timm::head(&model).map(Ok));
        let count = |it: &Value| it.as_array().map(Vec::len).or(it.as_object().map(|it| it.len()));
        let classes = names.and_then(count).or(timm::classes(&model));

        let mut labels = Vec::new();
        if let Some(field) = field.filter(|field| !are_made_up(&model.values[field])) {
            let names =
                Tree::json(&super::read_text(&model.path)?)?.fields(&[field]).last().cloned();
            let other = || Tree::Other(model.values[field].to_string());
            labels.push((model.name(field), names.unwrap_or_else(other)));
        }
        // Ultralytics writes them there, as a Python dict.
        let metadata = onnx.metadata.iter().find(|entry| entry.key == "names");
        let metadata = metadata.and_then(|entry| Tree::literal(&entry.value));
        let has_only_metadata = labels.is_empty() && metadata.is_some();
        labels.extend(metadata.map(|it| ("`names` in the ONNX file's metadata".into(), it)));
        Ok(Self { labels, has_only_metadata, head, classes, ..config })
    }

    /// Without the parts of its recipe that the graph contradicts.
    fn held_against(self, onnx: &onnx::Model) -> Self {
        let why =
            |fact| format!("the model {fact}, so `{}` was not written for it", self.path.display());
        match self.expected.and_then(|it| graph::contradiction(onnx, it)) {
            Some(Contradiction::Scale(fact)) => Self { scale: Some(Err(why(fact))), ..self },
            Some(Contradiction::Whole(fact)) => {
                let why = format!("{}. For photos it needs {RECIPE_FLAGS}", why(fact));
                let (geometry, scale) = (Some(Err(why.clone())), Some(Err(why)));
                Self { path: self.path, geometry, scale, ..Self::default() }
            }
            None => self,
        }
    }

    /// Fails if its recipe is that of a classifier with another number of classes.
    pub fn check_classes(&self, classes: usize) -> Result<()> {
        let has_both = self.expected.is_some() && self.head.is_some();
        let stated = self.classes.filter(|&it| has_both && it > 0).unwrap_or(classes);
        ensure!(
            stated == classes,
            "the model has {classes} classes, and the configuration beside it is for one with \
             {stated}\n\
             hint: if the model was trained with that recipe, mend the classes in its config.json. \
             Otherwise pass `--no-model-config`, {RECIPE_FLAGS}"
        );
        Ok(())
    }

    /// Whether it shows that so many logits, which the file `labels` may name, are a classifier's.
    pub fn shows_classifier(&self, classes: usize, labels: Option<&Path>) -> bool {
        // Each of ImageNet's sets has the tench. A file that cannot be read is reported later.
        let has_tench = |names: String| {
            let mut words = names.split(|it: char| !it.is_ascii_alphanumeric());
            words.any(|word| word.eq_ignore_ascii_case("tench") || word == "n01440764")
        };
        let names = match labels {
            Some(file) => super::read_text(file).ok(),
            None => self.labels.first().map(|it| format!("{:?}", it.1)),
        };
        self.classes.is_none_or(|it| it == classes)
            && match self.head {
                Some(Ok(Head::ImageNet)) => names.is_none_or(has_tench),
                ref head => *head == Some(Ok(Head::Classes)),
            }
    }

    /// For a model of this height and width.
    pub fn geometry_for(&self, sides @ [height, width]: [usize; 2]) -> Stated<Geometry> {
        let fitting = |usual: Geometry| {
            let mut each = [usual].into_iter().chain(self.test_geometry);
            each.find(|it| it.size == sides).ok_or_else(|| {
                let (Geometry { size: [high, wide], size_field, .. }, path) = (usual, &self.path);
                format!(
                    "`{size_field}` in `{}` is for images of {high}x{wide}, and the model takes \
                     {height}x{width}",
                    path.display()
                )
            })
        };
        self.geometry.clone().map(|geometry| geometry.and_then(fitting))
    }
}

/// Hugging Face makes names up for classes that nobody named.
fn are_made_up(names: &Value) -> bool {
    let is_made_up = |name: &Value, class: &dyn Display| *name == format!("LABEL_{class}");
    match names {
        Value::Array(list) => list.iter().enumerate().all(|(class, it)| is_made_up(it, &class)),
        Value::Object(map) => map.iter().all(|(class, it)| is_made_up(it, class)),
        _ => false,
    }
}

/// Whether the file is the model of a bundle, whose manifest calls it a classifier.
fn is_bundled_classifier(file: &Path) -> bool {
    let folder = file.parent().filter(|_| file.ends_with(MODEL_FILE));
    folder.and_then(|it| Bundle::open(it).ok()).is_some_and(|bundle| {
        let output = &bundle.manifest().output;
        !output.is_absent() && output.form == Form::Logits && !output.may_be_tags
    })
}

/// A JSON object whose problems name the field and the file. A field that is null is absent.
#[derive(Clone)]
struct Fields {
    path: PathBuf,
    values: Value,
}

impl Fields {
    /// A file that is not there has no fields.
    fn read(path: PathBuf) -> Result<Self> {
        if path.symlink_metadata().is_err() {
            return Ok(Self { path, values: Value::Null });
        }
        let parse = || anyhow::Ok(serde_json::from_str(&super::read_text(&path)?)?);
        let values = parse().with_context(|| {
            format!(
                "cannot read `{}` as JSON\nhint: mend it, or pass `--no-model-config` to ignore it",
                path.display()
            )
        })?;
        Ok(Self { path, values })
    }

    fn has(&self, field: &str) -> bool {
        !self.values[field].is_null()
    }

    fn name(&self, field: &str) -> String {
        format!("`{field}` in `{}`", self.path.display())
    }

    fn problem(&self, field: &str, why: impl Display) -> String {
        match self.has(field) {
            true => format!("{} is {}, {why}", self.name(field), self.values[field]),
            false => format!("{} is missing", self.name(field)),
        }
    }

    fn unsupported(&self, field: &str) -> String {
        self.problem(field, "which tailcut cannot follow")
    }

    fn get<T: DeserializeOwned>(&self, field: &str) -> Result<T, String> {
        T::deserialize(&self.values[field])
            .map_err(|why| format!("{}: {why}", self.unsupported(field)))
    }

    /// With `defaults` for the fields that it lacks.
    fn or(&self, mut defaults: Value) -> Self {
        for (field, value) in self.values.as_object().into_iter().flatten() {
            if !value.is_null() {
                defaults[field] = value.clone();
            }
        }
        Self { path: self.path.clone(), values: defaults }
    }

    /// The size of which `sides` are the share in `field`.
    fn before_crop(&self, field: &str, sides: [usize; 2]) -> Result<[usize; 2], String> {
        before_crop(sides, self.get(field)?)
            .ok_or_else(|| self.problem(field, "and must be from 0.1 to 1"))
    }

    /// From two fields that are for pixels divided by `unit`.
    fn scale(&self, mean: &str, std: &str, unit: f64) -> Result<Scale, String> {
        let read = |field, range: std::ops::RangeInclusive<f32>| {
            let one = self.get(field).map(|one: f64| vec![one]);
            let values = one.or_else(|_| self.get(field))?;
            let values = Vec::from_iter(values.iter().map(|value| (value * unit) as f32));
            match [1, 3].contains(&values.len()) && values.iter().all(|it| range.contains(it)) {
                true => Ok(values),
                false => Err(self.problem(
                    field,
                    format!("which does not suit pixels of 0-{:.0}", 255.0 / unit),
                )),
            }
        };
        Ok(Scale { mean: read(mean, -255.0..=255.0)?, std: read(std, 1.0..=1024.0)? })
    }
}

/// The size of which `sides` are this share, if a crop can be that.
pub fn before_crop(sides: [usize; 2], share: f64) -> Option<[usize; 2]> {
    (0.1..=1.0).contains(&share).then(|| sides.map(|side| (side as f64 / share) as usize))
}
