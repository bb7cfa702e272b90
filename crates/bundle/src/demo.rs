//! Finds the bundles and images that ship with the project.

use std::env;
use std::path::PathBuf;

use anyhow::Context;

use crate::python_prefixes;

/// Looks in a checkout above the executable, then where the wheel puts them, and then in a checkout
/// above the working directory.
pub fn demo_dir() -> anyhow::Result<PathBuf> {
    let above = |start: std::io::Result<PathBuf>| {
        start.iter().flat_map(|start| start.ancestors()).map(PathBuf::from).collect()
    };
    let installed = python_prefixes().iter().map(|prefix| prefix.join("share/tailcut")).collect();
    let places: [Vec<_>; 3] = [above(env::current_exe()), installed, above(env::current_dir())];
    let mut candidates = places.iter().flatten().map(|dir| dir.join("demo"));
    candidates.find(|demo| demo.join("bundles/1").is_dir() && demo.join("images").is_dir()).context(
        "cannot find the demo's bundles and images\n\
         hint: install tailcut from its wheel, which has them, or run this inside a checkout",
    )
}
