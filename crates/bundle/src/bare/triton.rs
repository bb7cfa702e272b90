//! Triton keeps a model as `NAME/VERSION/model.onnx`, where the version is a number.

use std::path::{Path, PathBuf};

const FILE: &str = "model.onnx";

/// The file in a version's folder, or that of the latest version in a model's, as Triton would serve.
pub fn model_file(folder: &Path) -> Option<PathBuf> {
    let inside = folder.read_dir().ok()?.flatten().map(|entry| entry.path());
    let versions = inside.chain([folder.to_owned()]).filter(|it| it.join(FILE).is_file());
    let (_, latest) = versions.filter_map(|it| Some((number(&it)?, it))).max()?;
    Some(latest.join(FILE))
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
