//! Turns `openapi.yaml`, which may repeat itself by anchors, into the JSON that is served.

use std::path::Path;
use std::{env, fs};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=openapi.yaml");
    let yaml = fs::read_to_string("openapi.yaml")?;
    let mut description: serde_json::Map<_, _> =
        serde_saphyr::from_str(&yaml).map_err(|error| error.to_string())?;
    description.remove("shared");
    description["info"]["version"] = env::var("CARGO_PKG_VERSION")?.into();
    let json = serde_json::to_string(&description)?;
    Ok(fs::write(Path::new(&env::var("OUT_DIR")?).join("openapi.json"), json)?)
}
