//! Triton keeps a model as `NAME/VERSION/model.onnx`, where the version is a number.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use tailcut_bundle::{MANIFEST_FILE, PARITY_FILE};

const FILE: &str = "model.onnx";

/// The file in a version's folder, or that of the latest version in a model's, as Triton would serve.
pub fn model_file(folder: &Path) -> Result<Option<PathBuf>> {
    let inside = folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    let numbered = |it: PathBuf| Some((number(&it).filter(|_| it.is_dir())?, it));
    let latest = inside.filter_map(numbered).max().or_else(|| numbered(folder.to_owned()));
    // Bundles often lie in numbered folders too, and must not go out without their parity.
    let is_bundle = |it: &Path| [MANIFEST_FILE, PARITY_FILE].iter().any(|f| it.join(f).exists());
    let Some((_, latest)) = latest.filter(|(_, it)| !is_bundle(folder) && !is_bundle(it)) else {
        return Ok(None);
    };
    ensure!(
        latest.join(FILE).is_file(),
        "`{}` holds neither a bundle nor a file `{FILE}`\n\
         hint: tailcut serves ONNX; pass the model's own file, with `--name` and `--version`",
        latest.display()
    );
    Ok(Some(latest.join(FILE)))
}

/// The model's name and version, if the file lies where Triton would have it.
pub fn names(file: &Path) -> Option<(String, String)> {
    let file = std::path::absolute(file).ok().filter(|file| file.ends_with(FILE))?;
    let version = file.parent()?;
    Some((version.parent()?.file_name()?.to_str()?.into(), number(version)?.to_string()))
}

fn number(folder: &Path) -> Option<u64> {
    folder.file_name()?.to_str()?.parse().ok()
}
