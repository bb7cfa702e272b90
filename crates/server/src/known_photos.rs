//! Photos whose pixels we know, which show whether this machine decodes as every other does.

use serde_json::json;
use tailcut_bundle::manifest::InputSpec;
use tailcut_bundle::{Bundle, sha256};
use tailcut_core::Role;
use tailcut_photo::{Photo, decode, suits_a_lane};

use crate::probes::Probe;
use crate::process::Runner;

/// Gradients with a patch of noise, in the commonest kinds of JPEG.
pub const PHOTOS: [&[u8]; 3] = [
    include_bytes!("known_photos/baseline.jpg"),
    include_bytes!("known_photos/full-colour.jpg"),
    include_bytes!("known_photos/progressive.jpg"),
];
/// Of their rows for a model of 48 x 64. Stored bundles keep their pixels, so it never changes.
const ROWS_SHA256: &str = "84ac23dfb0e93e0068a910dcef7564993b206ad3b8b6f914638b02910f2725ab";

/// A server that fails this takes no files, and frontends decode for it.
pub fn decodes_rightly() -> bool {
    let spec = json!({
        "name": "image", "datatype": "UINT8", "shape": [3, 48, 64], "layout": "CHW",
        "mean": [0], "std": [1], "resize": "crop",
    });
    let spec: InputSpec = serde_json::from_value(spec).expect("it is an input");
    let rows = PHOTOS.map(|file| Photo::open(file, &spec)?.decode()).map(Result::unwrap_or_default);
    let found = sha256(&rows.concat()).to_string();
    if found != ROWS_SHA256 {
        tracing::error!(found, "this machine decodes known JPEGs wrongly, so it takes no files");
    }
    found == ROWS_SHA256
}

/// A file, for which a worker must give what it gives for the row that this process makes of it.
pub fn probe(bundle: &Bundle, runner: &mut Runner) -> Option<Probe> {
    let file = Some(PHOTOS[0]).filter(|file| suits_a_lane(bundle, file))?;
    let output = runner.run_probe(Role::Model, &decode(bundle, file).ok()?).ok()?;
    Some(Probe::of_query(file, &output))
}
