//! A temporary copy of objects, for commands that read their files many times.

use std::fs::{self, File};
use std::io::{self};
use std::ops::Deref;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::bucket::{Bucket, is_url};
use crate::mirror::{Mirror, no_room};

const PREFIX: &str = "tailcut-s3-copy-";
const PATIENCE: Duration = Duration::from_secs(60);

/// A path on this machine. One that was `s3://BUCKET/KEY` is a copy, which is deleted when this is
/// dropped, or after a kill when the next is made.
pub struct Local {
    path: PathBuf,
    _locked_folder: Option<(TempDir, File)>,
}

impl Deref for Local {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

impl Local {
    /// An ONNX file, or the folder of a bundle or a model, with all that is read beside it.
    pub fn model(path: &Path) -> Result<Self> {
        Self::new(path, crate::model::copy)
    }

    /// A folder of the files whose paths are `wanted`. Of very many, the same sample each time.
    pub fn photos(path: &Path, wanted: fn(&Path) -> bool) -> Result<Self> {
        Self::new(path, |mirror, key| crate::sample::copy(mirror, &Bucket::prefix_of(key), wanted))
    }

    fn new(path: &Path, fill: impl FnOnce(&Mirror, &str) -> Result<()>) -> Result<Self> {
        if !is_url(path) {
            return Ok(Self { path: path.into(), _locked_folder: None });
        }
        let (name, key) = Bucket::split(path)?;
        let locked = new_folder().with_context(|| no_room(&std::env::temp_dir()))?;
        let mirror =
            Mirror { bucket: Bucket::open(name, PATIENCE)?, root: locked.0.path().join(name) };
        fill(&mirror, key)?;
        let path = mirror.path_of(key.strip_suffix('/').unwrap_or(key));
        Ok(Self { path, _locked_folder: Some(locked) })
    }
}

fn new_folder() -> io::Result<(TempDir, File)> {
    for entry in std::env::temp_dir().read_dir().into_iter().flatten().flatten() {
        if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) {
            _ = remove_if_abandoned(&entry.path());
        }
    }
    let private = PermissionsExt::from_mode(0o700);
    let folder = tempfile::Builder::new().prefix(PREFIX).permissions(private).tempdir()?;
    let lock = File::open(&folder)?;
    // Where folders cannot be locked, none is taken for abandoned either.
    _ = lock.lock();
    Ok((folder, lock))
}

fn remove_if_abandoned(folder: &Path) -> io::Result<()> {
    // Its owner locks it before putting anything in it.
    if folder.symlink_metadata()?.is_dir() && folder.read_dir()?.next().is_some() {
        File::open(folder)?.try_lock()?;
        fs::remove_dir_all(folder)?;
    }
    Ok(())
}
