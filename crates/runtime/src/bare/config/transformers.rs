//! Hugging Face's image processors. What a field means, and what its absence does, depends
//! on the processor's class, so only the classes that are listed here can be followed.

use serde::Deserialize;
use serde_json::{Value, json};
use tailcut_bundle::manifest::{Channels, Interpolation, Resize, Rounding};

use super::{Config, Fields, Geometry, Head, Scale};

/// The fields that are followed, and those that leave a photo as it is.
const KNOWN_FIELDS: &[&str] = &[
    "image_processor_type",
    "feature_extractor_type",
    "processor_class",
    "transformers_version",
    "size",
    "default_to_square",
    "resample",
    "crop_size",
    "crop_pct",
    "rescale_factor",
    "image_mean",
    "image_std",
    "data_format",
    "input_data_format",
    "device",
    "disable_grouping",
    "return_tensors",
    "image_seq_length",
    "format",
    "reduce_labels",
    "do_flip_channels",
    "do_resize",
    "do_center_crop",
    "do_rescale",
    "do_normalize",
    "do_flip_channel_order",
    "do_convert_rgb",
    "do_convert_annotations",
    "do_reduce_labels",
];

/// From this size on, ConvNeXt's processor squeezes a photo and crops nothing.
const CONVNEXT_SQUEEZES_FROM: usize = 384;

struct Processor {
    class: String,
    /// With the class's defaults.
    fields: Fields,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
enum Size {
    Number(usize),
    Pair([usize; 2]),
    Sides { height: usize, width: usize },
    Shortest { shortest_edge: usize },
}

pub fn read(file: &Fields, model: &Fields) -> Config {
    let processor = Processor::new(file, model);
    let processor = || processor.as_ref().map_err(String::clone);
    let is_bgr = processor().is_ok_and(|it| {
        it.class == "MobileViT" && it.fields.values["do_flip_channel_order"] == true
    });
    Config {
        path: file.path.clone(),
        geometry: Some(processor().and_then(Processor::geometry)),
        interpolation: Some(processor().and_then(Processor::interpolation)),
        rounding: Rounding::Down,
        scale: Some(processor().and_then(Processor::scale)),
        channels: if is_bgr { Channels::Bgr } else { Channels::Rgb },
        ..Config::default()
    }
}

/// As the pipeline for image classification reads it from the model's own file.
pub fn head(model: &Fields) -> Option<Result<Head, String>> {
    let architecture = model.values["architectures"][0].as_str().unwrap_or_default();
    let classes = model.values["id2label"].as_object().map(|it| it.len());
    let classes = classes.or(model.values["label_names"].as_array().map(Vec::len));
    let by_count = if classes == Some(1) { Head::Tags } else { Head::Classes };
    if !model.has("problem_type") {
        return architecture.contains("ForImageClassification").then_some(Ok(by_count));
    }
    Some(match model.values["problem_type"].as_str() {
        Some("single_label_classification") => Ok(by_count),
        Some("multi_label_classification") => Ok(Head::Tags),
        Some("regression") => Ok(Head::Regression),
        _ => Err(model.unsupported("problem_type")),
    })
}

/// The class of an older file, which names none.
fn class_for(model_type: &str) -> Option<&'static str> {
    Some(match model_type {
        "vit" | "swin" | "swinv2" => "ViT",
        "convnext" | "convnextv2" | "cvt" | "regnet" | "resnet" => "ConvNext",
        "bit" | "dinov2" => "Bit",
        "beit" => "Beit",
        "deit" => "DeiT",
        _ => return None,
    })
}

/// Where a class's defaults differ from ViT's. `default_to_square` is only for a size that is one
/// number, which no default is.
fn defaults_of(class: &str) -> Option<Value> {
    let (mean, std) = ([0.485, 0.456, 0.406], [0.229, 0.224, 0.225]);
    Some(match class {
        "ViT" => json!({}),
        "Beit" => json!({"resample": 3}),
        "Siglip" => json!({"resample": 3, "default_to_square": false}),
        "DeiT" => json!({"resample": 3, "size": [256, 256], "do_center_crop": true}),
        "ConvNext" => json!({
            "resample": 3, "size": {"shortest_edge": 384}, "default_to_square": false,
            "crop_pct": 0.875,
        }),
        "Bit" | "CLIP" => json!({
            "resample": 3, "default_to_square": false, "do_center_crop": true,
            "size": {"shortest_edge": 224},
            "image_mean": [0.48145466, 0.4578275, 0.40821073],
            "image_std": [0.26862954, 0.26130258, 0.27577711],
        }),
        "MobileNetV1" | "MobileNetV2" => json!({
            "size": {"shortest_edge": 256}, "default_to_square": false, "do_center_crop": true,
        }),
        "MobileViT" => json!({
            "resample": 3, "default_to_square": false, "do_center_crop": true, "crop_size": 256,
            "size": {"shortest_edge": 224}, "do_flip_channel_order": true,
        }),
        "Detr" => json!({
            "size": {"shortest_edge": 800, "longest_edge": 1333}, "default_to_square": false,
            "image_mean": mean, "image_std": std,
        }),
        _ => return None,
    })
}

impl Processor {
    fn new(file: &Fields, model: &Fields) -> Result<Self, String> {
        let [field, older] = ["image_processor_type", "feature_extractor_type"];
        let field = if !file.has(field) && file.has(older) { older } else { field };
        let implied = || model.values["model_type"].as_str().and_then(class_for);
        let name = file.values[field].as_str().or_else(implied).unwrap_or_default();
        let parts = ["ImageProcessor", "FeatureExtractor"].map(|word| name.split_once(word));
        let class = parts.into_iter().flatten().next().map_or(name, |(class, _)| class);
        let defaults = defaults_of(class).ok_or_else(|| file.unsupported(field))?;
        let mut fields = file.or(defaults).or(json!({
            "do_resize": true, "size": [224, 224], "default_to_square": true, "resample": 2,
            "do_center_crop": false, "crop_size": 224,
            "do_rescale": true, "rescale_factor": 1.0 / 255.0,
            "do_normalize": true, "image_mean": 0.5, "image_std": 0.5,
        }));
        // transformers keeps a switch that is null, and Python takes that for false.
        for (field, value) in file.values.as_object().into_iter().flatten() {
            if field.starts_with("do_") && value.is_null() {
                fields.values[field] = false.into();
            }
        }
        Ok(Self { class: class.into(), fields })
    }

    /// How the size in `field` is met, and its height and width.
    fn size(&self, field: &str, is_square: bool) -> Result<(Resize, [usize; 2]), String> {
        let mut size = self.fields.values[field].clone();
        if let Some(parts) = size.as_object_mut() {
            parts.retain(|_, part| !part.is_null());
        }
        Ok(match Size::deserialize(size).map_err(|_| self.fields.unsupported(field))? {
            Size::Number(side) if is_square => (Resize::Squeeze, [side; 2]),
            Size::Number(side) | Size::Shortest { shortest_edge: side } => {
                (Resize::Crop, [side; 2])
            }
            Size::Pair([height, width]) | Size::Sides { height, width } => {
                (Resize::Squeeze, [height, width])
            }
        })
    }

    fn geometry(&self) -> Result<Geometry, String> {
        let fields = &self.fields;
        for (field, value) in fields.values.as_object().into_iter().flatten() {
            let is_idle = value.is_null() || *value == false || field.starts_with('_');
            if !is_idle && !KNOWN_FIELDS.contains(&&**field) {
                return Err(fields.unsupported(field));
            }
        }
        if !fields.get::<bool>("do_resize")? {
            return Err(fields.unsupported("do_resize"));
        }
        let (resize, size) = self.size("size", fields.get("default_to_square")?)?;
        let uncropped =
            Geometry { resize, resize_to: size, pad_colour: [0; 3], size, size_field: "size" };
        match (&*self.class, resize, fields.get("do_center_crop")?) {
            ("ConvNext" | "Detr", _, true) => Err(fields.unsupported("do_center_crop")),
            ("ConvNext", Resize::Squeeze, _) => Err(fields.unsupported("size")),
            ("ConvNext", ..) if size[0] >= CONVNEXT_SQUEEZES_FROM => {
                Ok(Geometry { resize: Resize::Squeeze, ..uncropped })
            }
            ("ConvNext", ..) => {
                Ok(Geometry { resize_to: fields.before_crop("crop_pct", size)?, ..uncropped })
            }
            (_, _, true) => match self.size("crop_size", true)? {
                (Resize::Squeeze, crop) if crop[0] <= size[0] && crop[1] <= size[1] => {
                    Ok(Geometry { size: crop, size_field: "crop_size", ..uncropped })
                }
                _ => Err(fields.problem("crop_size", "and must be a size within `size`")),
            },
            (_, Resize::Squeeze, false) => Ok(uncropped),
            _ => Err(fields.problem("size", "which leaves each photo a shape of its own")),
        }
    }

    /// By Pillow's number for it.
    fn interpolation(&self) -> Result<Interpolation, String> {
        match self.fields.get::<u8>("resample")? {
            0 => Ok(Interpolation::Nearest),
            1 => Ok(Interpolation::Lanczos),
            2 => Ok(Interpolation::Bilinear),
            3 => Ok(Interpolation::Bicubic),
            _ => Err(self.fields.unsupported("resample")),
        }
    }

    fn scale(&self) -> Result<Scale, String> {
        let fields = &self.fields;
        let factor = if fields.get("do_rescale")? { fields.get("rescale_factor")? } else { 1.0 };
        if !(1e-3..=1.0).contains(&factor) {
            return Err(fields.unsupported("rescale_factor"));
        }
        // MobileViT's has no such step, whatever its file says.
        match self.class != "MobileViT" && fields.get("do_normalize")? {
            true => fields.scale("image_mean", "image_std", 1.0 / factor),
            false => Ok(Scale { std: vec![(1.0 / factor) as f32], ..Scale::default() }),
        }
    }
}
