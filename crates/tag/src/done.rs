//! What earlier runs have done. Tags hold for one file's content, and an error never holds.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::fs::Metadata;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::line::Line;

/// The coarsest clock of any file system. Two writes within it may leave the same times.
const CLOCK_STEP: Duration = Duration::from_secs(2);

/// Each path's latest line, as hashes: 64 MB for a million.
pub struct Done {
    lines: Vec<Earlier>,
    /// The entries of [`Checked`](crate::checked::Checked).
    pub checked: HashSet<Hash>,
}

#[derive(Clone, Copy)]
pub struct Earlier {
    path: Hash,
    /// Its place in the output, from 1.
    pub number: u64,
    says: Says,
}

#[derive(Clone, Copy)]
enum Says {
    Tags {
        sha256: Hash,
        stamp: Option<Hash>,
    },
    /// As release 0.4 wrote them.
    TagsOfUnknownContent {
        text: Hash,
        start: u64,
        length: u32,
        labels: u32,
    },
    /// An error, or not the tags that this run asks for.
    TooLittle {
        text: Hash,
        /// Unless it is an error.
        sha256: Option<Hash>,
    },
}

pub type Hash = [u8; 16];

pub fn hash(bytes: impl AsRef<[u8]>) -> Hash {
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
            None => Says::TagsOfUnknownContent {
                text: hash(text),
                start: place.start,
                length: (place.end - place.start) as u32,
                labels: line.most_labels() as u32,
            },
        };
        Self { path: hash(line.path().as_os_str().as_bytes()), number, says }
    }

    pub fn has_tags_of(&self, content: &str) -> bool {
        matches!(self.says, Says::Tags { sha256, .. } if sha256 == hash(content))
    }

    /// Whether it has tags of this content, though not those that this run asks for.
    pub fn has_other_tags_of(&self, content: &str) -> bool {
        matches!(self.says, Says::TooLittle { sha256, .. } if sha256 == Some(hash(content)))
    }

    /// Where it is in the output, if only the model can tell whose tags it has.
    pub fn to_check(self) -> Option<Range<u64>> {
        let Says::TagsOfUnknownContent { start, length, .. } = self.says else { return None };
        Some(start..start + u64::from(length))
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
    /// Also gives the numbers of the lines whose paths have a later one.
    pub fn new(mut lines: Vec<Earlier>) -> (Self, Vec<u64>) {
        let mut outdated = Vec::new();
        lines.sort_unstable_by_key(|it| (it.path, Reverse(it.number)));
        lines.dedup_by(|line, later| {
            outdated.extend((line.path == later.path).then_some(line.number));
            line.path == later.path
        });
        (Self { lines, checked: HashSet::new() }, outdated)
    }

    pub fn line_of(&self, path: &Path) -> Option<Earlier> {
        let path = hash(path.as_os_str().as_bytes());
        self.lines.binary_search_by_key(&path, |it| it.path).ok().map(|at| self.lines[at])
    }

    /// Whether the line's tags are known to be this file's, without reading it.
    pub fn holds(&self, line: Earlier, file: &Metadata) -> bool {
        match line.says {
            Says::Tags { stamp: then, .. } => then.is_some() && then == stamp(file).map(hash),
            Says::TagsOfUnknownContent { .. } => stamp(file)
                .and_then(|it| line.checked_entry(&it))
                .is_some_and(|entry| self.checked.contains(&hash(entry))),
            Says::TooLittle { .. } => false,
        }
    }

    pub fn has_unknown_content(&self) -> bool {
        self.lines.iter().any(|it| it.to_check().is_some())
    }

    pub fn count(&self) -> usize {
        self.lines.len()
    }
}
