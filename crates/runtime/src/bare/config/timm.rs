//! timm's `config.json`, read as its transform for evaluation reads it.

use serde_json::json;
use tailcut_bundle::manifest::{Layout, Resize};

use super::{Config, Expected, Fields, Geometry, Head};

/// The part that describes photos, if the file is timm's. Early ones have no part of its own.
pub fn fields(file: &Fields) -> Option<Fields> {
    if file.values["pretrained_cfg"].as_object().is_some_and(|it| !it.is_empty()) {
        return Some(Fields { values: file.values["pretrained_cfg"].clone(), ..file.clone() });
    }
    (file.has("architecture") && file.has("input_size")).then(|| file.clone())
}

pub fn classes(file: &Fields) -> Option<usize> {
    file.get("num_classes").ok().or_else(|| fields(file)?.get("num_classes").ok())
}

/// timm has no field that marks a tagger, and tells ImageNet's sets of classes by their sizes.
pub fn head(file: &Fields) -> Option<Head> {
    Some(match fields(file).map(|_| classes(file))? {
        Some(1000 | 1001 | 11_221 | 11_821 | 21_841..=21_843) => Head::ImageNet,
        _ => Head::ClassesOrTags,
    })
}

pub fn read(fields: &Fields) -> Config {
    let fields = fields.or(json!({
        "input_size": [3, 224, 224],
        "interpolation": "bicubic",
        "crop_mode": "center",
        "crop_pct": 0.875,
        "mean": [0.485, 0.456, 0.406],
        "std": [0.229, 0.224, 0.225],
    }));
    let test_share = if fields.has("test_crop_pct") { "test_crop_pct" } else { "crop_pct" };
    let channels = fields.values["input_size"][0].as_i64().unwrap_or(3);
    Config {
        expected: Some(Expected { layout: Layout::Chw, channels }),
        geometry: Some(geometry(&fields, "input_size", "crop_pct")),
        test_geometry: geometry(&fields, "test_input_size", test_share).ok(),
        interpolation: Some(fields.get("interpolation")),
        scale: Some(fields.scale("mean", "std", 255.0)),
        path: fields.path,
        ..Config::default()
    }
}

fn geometry(fields: &Fields, size_field: &'static str, share: &str) -> Result<Geometry, String> {
    let [_, height, width]: [usize; 3] = fields.get(size_field)?;
    let (resize, pad_colour) = match &*fields.get::<String>("crop_mode")? {
        "center" => (Resize::Crop, [0; 3]),
        "squash" => (Resize::Squeeze, [0; 3]),
        "border" => {
            let mean = fields.scale("mean", "std", 255.0)?.mean;
            (Resize::Pad, [0, 1, 2].map(|it| mean[it % mean.len()].round_ties_even() as u8))
        }
        _ => return Err(fields.unsupported("crop_mode")),
    };
    let size = [height, width];
    let resize_to = fields.before_crop(share, size)?;
    Ok(Geometry { resize, resize_to, pad_colour, size, size_field })
}
