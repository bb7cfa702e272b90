//! What earlier runs have done. Tags hold for one file's content, and an error never holds.

use std::fs::Metadata;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tailcut_objects::Object;

use crate::index::{Draft, Index};
use crate::line::Line;

/// The coarsest clock of any file system. Two writes within it may leave the same times.
const CLOCK_STEP: Duration = Duration::from_secs(2);

pub struct Done {
    /// Each path's latest line.
    lines: Index,
    /// With `--moved`, the origin that lines from elsewhere are to be given.
    pub moved_to: Option<String>,
    /// The entries of [`Checked`](crate::checked::Checked).
    pub checked: Option<Index>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Earlier {
    /// Its place in the output, from 1.
    pub number: u64,
    says: Says,
    origin: Option<Hash>,
    start: u64,
    length: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Says {
    Tags {
        sha256: Hash,
        stamp: Option<Hash>,
    },
    /// As release 0.4 wrote them.
    TagsOfUnknownContent {
        text: Hash,
        labels: u32,
    },
    /// An error, or not the tags that this run asks for.
    TooLittle {
        text: Hash,
        /// Unless it is an error.
        sha256: Option<Hash>,
    },
}

type Hash = [u8; 16];

fn hash(bytes: impl AsRef<[u8]>) -> Hash {
    *blake3::hash(bytes.as_ref()).as_bytes().first_chunk().expect("it is longer")
}

/// Unlike the time of modification, no copy or move keeps this one.
fn changed(file: &Metadata) -> SystemTime {
    UNIX_EPOCH + Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32)
}

/// It differs once the file has been written or replaced. One that has only just changed has none.
pub fn stamp(file: &Metadata) -> Option<String> {
    changed(file).elapsed().ok().filter(|&age| age > CLOCK_STEP)?;
    let times = [file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec()];
    let numbers = times.map(i64::cast_unsigned).into_iter().chain([file.ino(), file.len()]);
    let bytes = Vec::from_iter(numbers.flat_map(u64::to_le_bytes));
    Some(blake3::hash(&bytes).to_hex()[..16].into())
}

pub fn object_stamp(object: &Object) -> Option<String> {
    let text = format!("{} {}", object.version.as_ref()?, object.key);
    Some(blake3::hash(text.as_bytes()).to_hex()[..16].into())
}

impl Earlier {
    /// Its `text` is at `place` in the output. `trial` shows what the fleet now answers.
    pub fn new(
        number: u64,
        line: &Line,
        text: &[u8],
        place: Range<u64>,
        trial: Option<&Line>,
    ) -> Self {
        let says = match &line.sha256 {
            _ if line.has_failed() || trial.is_some_and(|it| line.falls_short_of(it)) => {
                let sha256 = line.sha256.as_ref().filter(|_| !line.has_failed()).map(hash);
                Says::TooLittle { text: hash(text), sha256 }
            }
            Some(it) => Says::Tags { sha256: hash(it), stamp: line.stamp.as_ref().map(hash) },
            None => {
                Says::TagsOfUnknownContent { text: hash(text), labels: line.most_labels() as u32 }
            }
        };
        let (start, length) = (place.start, (place.end - place.start) as u32);
        Self { number, says, origin: line.origin.as_ref().map(hash), start, length }
    }

    /// Makes it the latest line of its `path`, and gives the one that was.
    pub fn add_to(self, lines: &mut Draft, path: &Path) -> Result<Option<Self>> {
        let before = lines.insert(path.as_os_str().as_bytes(), &postcard::to_stdvec(&self)?)?;
        Ok(before.map(|it| postcard::from_bytes(&it)).transpose()?)
    }

    pub fn has_stamp(&self, now: Option<String>) -> bool {
        matches!(self.says, Says::Tags { stamp: Some(then), .. } if Some(then) == now.map(hash))
    }

    /// Whether it is known to be for a file in another folder than this `origin`.
    pub fn is_from_elsewhere(&self, origin: Option<&str>) -> bool {
        self.origin.zip(origin).is_some_and(|(then, now)| then != hash(now))
    }

    pub fn has_tags_of(&self, content: &str) -> bool {
        matches!(self.says, Says::Tags { sha256, .. } if sha256 == hash(content))
    }

    /// Whether it has tags of this content, though not those that this run asks for.
    pub fn has_other_tags_of(&self, content: &str) -> bool {
        matches!(self.says, Says::TooLittle { sha256, .. } if sha256 == Some(hash(content)))
    }

    /// In the output.
    pub fn place(self) -> Range<u64> {
        self.start..self.start + u64::from(self.length)
    }

    /// Whether only the model can tell whose tags it has.
    pub fn needs_check(self) -> bool {
        matches!(self.says, Says::TagsOfUnknownContent { .. })
    }

    pub fn labels_to_check(self) -> u32 {
        if let Says::TagsOfUnknownContent { labels, .. } = self.says { labels } else { 0 }
    }

    /// What records that it has the tags of the file with this `stamp`.
    pub fn checked_entry(&self, stamp: &str) -> Option<String> {
        let Says::TagsOfUnknownContent { text, .. } = self.says else { return None };
        Some(format!("{:032x} {stamp}", u128::from_be_bytes(text)))
    }

    pub fn is_same_error(&self, line: &str) -> bool {
        matches!(self.says, Says::TooLittle { text, .. } if text == hash(line))
    }
}

impl Done {
    pub fn new(lines: Index) -> Self {
        Self { lines, moved_to: None, checked: None }
    }

    pub fn line_of(&self, path: &Path) -> Result<Option<Earlier>> {
        let line = self.lines.get(path.as_os_str().as_bytes())?;
        Ok(line.map(|it| postcard::from_bytes(&it)).transpose()?)
    }

    /// Whether the line's tags are known to be those of the file with this `stamp`.
    pub fn holds(&self, line: Option<Earlier>, stamp: impl Fn() -> Option<String>) -> Result<bool> {
        let line = line.filter(|it| !it.is_from_elsewhere(self.moved_to.as_deref()));
        let Some(line) = line else { return Ok(false) };
        let entry = || line.checked_entry(&stamp()?);
        match self.checked.as_ref().and_then(|checked| Some((checked, entry()?))) {
            Some((checked, entry)) => Ok(checked.get(entry.as_bytes())?.is_some()),
            None => Ok(line.has_stamp(stamp())),
        }
    }
}
