//! Finds the bundles and images that ship with the project.

use std::env;
use std::path::PathBuf;

use anyhow::Context;

/// Looks above the executable, then above the working directory, then where this was built.
pub fn demo_dir() -> anyhow::Result<PathBuf> {
    let built_in = Some(PathBuf::from(env!("CARGO_MANIFEST_DIR")));
    let starts = [env::current_exe().ok(), env::current_dir().ok(), built_in];
    let mut candidates =
        starts.iter().flatten().flat_map(|start| start.ancestors()).map(|dir| dir.join("demo"));
    candidates.find(|demo| demo.join("bundles/1").is_dir() && demo.join("images").is_dir()).context(
        "cannot find the `demo` folder\nhint: run this inside a tailcut checkout, or pass `--bundle DIR`",
    )
}
