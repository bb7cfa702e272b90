//! The configuration that timm or Hugging Face's `transformers` keeps beside a model.

mod timm;
mod transformers;

use std::fmt::Display;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};
use tailcut_bundle::manifest::{Channels, Interpolation, Resize, Rounding};
use tailcut_bundle::{Bundle, Form, MODEL_FILE};

const FILES: [&str; 3] = ["config.json", "preprocessor_config.json", "processor_config.json"];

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
    /// The field that names the classes, in words, and its value.
    pub labels: Option<(String, Value)>,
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
        let model = std::path::absolute(model)?;
        let bundled = is_bundled_classifier(&model).then_some(Ok(Head::Classes));
        let mut folder = model.parent().unwrap_or(&model);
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
        let config = match timm::fields(&model) {
            Some(fields) => timm::read(&fields),
            None if processor.values.is_null() => Self::default(),
            None => transformers::read(&processor, &model),
        };
        let labels = ["label_names", "id2label"].into_iter().find(|field| model.has(field));
        let labels = labels.map(|field| (model.name(field), model.values[field].clone()));
        let names = labels.as_ref().map(|it| &it.1);
        let head = transformers::head(&model).or(bundled).or(timm::head(&model).map(Ok));
        let named =
            names.and_then(|it| it.as_array().map(Vec::len).or(it.as_object().map(Map::len)));
        Ok(Self { labels, head, classes: named.or(timm::classes(&model)), ..config })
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
            None => self.labels.as_ref().map(|it| it.1.to_string()),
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
        super::recipe::before_crop(sides, self.get(field)?)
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
