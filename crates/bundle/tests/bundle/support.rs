//! Bundles for tests to change, here and in the crates that build on this one.
#![allow(dead_code, reason = "no crate's tests need all of it")]

use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tailcut_bundle::{Bundle, BundleError, MANIFEST_FILE};
use tempfile::TempDir;

pub fn demo(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../demo").join(path)
}

/// A bundle as release 0.1 wrote them: one mosaic for any number of members, and no sizes.
pub fn format_1() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../bundle/tests/format-1")
}

/// A copy of a bundle, by default the demo's first, for a test to change.
pub struct Scratch(TempDir);

impl Scratch {
    pub fn new() -> Self {
        Self::of(&demo("bundles/1"))
    }

    pub fn of(bundle: &Path) -> Self {
        let scratch = Self(TempDir::new().unwrap());
        for entry in fs::read_dir(bundle).unwrap().map(Result::unwrap) {
            fs::copy(entry.path(), scratch.0.path().join(entry.file_name())).unwrap();
        }
        scratch
    }

    pub fn path(&self, file: &str) -> PathBuf {
        self.0.path().join(file)
    }

    /// Replaces the manifest's value at a JSON pointer.
    pub fn set(self, pointer: &str, value: Value) -> Self {
        let path = self.path(MANIFEST_FILE);
        let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        *manifest.pointer_mut(pointer).unwrap() = value;
        fs::write(path, manifest.to_string()).unwrap();
        self
    }

    /// Claims another code and input. The models no longer fit, but only a `Runtime` can tell.
    pub fn coded(code: &str, k: usize, shape: [usize; 3]) -> Self {
        Self::new()
            .set("/code", json!({"name": code, "k": k, "losses_covered": 1}))
            .set("/input/shape", json!(shape))
    }

    pub fn open(&self) -> Result<Bundle, BundleError> {
        Bundle::open(self.0.path())
    }
}

#[track_caller]
pub fn assert_refused<T>(result: Result<T, impl Display>, phrases: &[&str]) {
    let Err(error) = result else { panic!("expected an error that says {phrases:?}") };
    let message = error.to_string();
    for phrase in phrases {
        assert!(message.contains(phrase), "expected {phrase:?} in: {message}");
    }
}

pub fn bytes_of(values: &[f32]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_le_bytes()).collect()
}
