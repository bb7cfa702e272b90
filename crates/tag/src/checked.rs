//! Release 0.4 wrote lines that do not name their photo's content, so they may be another photo's.
//! Only the model can tell. It is asked once for each, and a file beside the output records that.

use std::fs::{File, OpenOptions};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use anyhow::{Context, Result};
use serde_json::Value;

use crate::done::Earlier;
use crate::index::Index;

/// Ten times what two exact answers may differ by.
const TOLERANCE: f64 = 1e-3;

pub struct Checked(File);

impl Checked {
    /// Also gives its entries. A damaged one matches no file, which is checked again.
    pub fn open(path: &Path) -> Result<(Self, Index)> {
        let file = OpenOptions::new().read(true).append(true).create(true).open(path);
        let file = file.with_context(|| {
            format!("cannot open `{}`; put `--out` in a folder that you may write", path.display())
        })?;
        let (entries, ()) = Index::build(path.parent().expect("it is a file's"), |index| {
            let mut entries = BufReader::new(&file).split(b'\n');
            entries.try_for_each(|entry| index.insert(&entry?, &[]).map(drop))
        })?;
        Ok((Self(file), entries))
    }

    pub fn add(&mut self, line: Earlier, stamp: &str) -> Result<()> {
        let Some(entry) = line.checked_entry(stamp) else { return Ok(()) };
        let written = self.0.write_all(format!("{entry}\n").as_bytes());
        written.context("cannot write beside the output; mend that, and run this again to carry on")
    }
}

/// A version may have been given a new name.
pub fn are_alike(old: &Value, new: &Value) -> bool {
    match (old, new, old.as_f64().zip(new.as_f64())) {
        _ if old.is_u64() && new.is_u64() => old == new,
        (.., Some((old, new))) => (old - new).abs() <= TOLERANCE * old.abs().max(1.0),
        (Value::Array(old), Value::Array(new), _) => {
            old.len() == new.len() && old.iter().zip(new).all(|(old, new)| are_alike(old, new))
        }
        (Value::Object(old), Value::Object(new), _) => old.iter().all(|(name, old)| {
            ["model_version", "digest"].contains(&&**name)
                || new.get(name).is_none_or(|new| are_alike(old, new))
        }),
        _ => old == new,
    }
}
