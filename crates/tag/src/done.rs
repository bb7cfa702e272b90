//! What earlier runs have done. Tags hold for one file's content, and an error never holds.

use std::cmp::Reverse;
use std::fs::Metadata;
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
        after_ms: u64,
    },
    Error {
        text: Hash,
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

impl Earlier {
    /// The output was `begun_ms` after 1970.
    pub fn new(number: u64, line: &Line, text: &[u8], begun_ms: u64) -> Self {
        let says = match &line.sha256 {
            _ if line.has_failed() => Says::Error { text: hash(text) },
            Some(it) => Says::Tags { sha256: hash(it), stamp: line.stamp.as_ref().map(hash) },
            None => {
                Says::TagsOfUnknownContent { after_ms: line.tagged_after_ms.unwrap_or(begun_ms) }
            }
        };
        Self { path: hash(line.path().as_os_str().as_bytes()), number, says }
    }

    pub fn has_tags_of(&self, content: &str) -> bool {
        matches!(self.says, Says::Tags { sha256, .. } if sha256 == hash(content))
    }

    pub fn has_unknown_content(&self) -> bool {
        matches!(self.says, Says::TagsOfUnknownContent { .. })
    }

    pub fn is_same_error(&self, line: &str) -> bool {
        matches!(self.says, Says::Error { text } if text == hash(line))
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
        (Self { lines }, outdated)
    }

    pub fn line_of(&self, path: &Path) -> Option<Earlier> {
        let path = hash(path.as_os_str().as_bytes());
        self.lines.binary_search_by_key(&path, |it| it.path).ok().map(|at| self.lines[at])
    }

    /// Whether the line's tags are known to be this file's, without reading it.
    pub fn holds(&self, line: Earlier, file: &Metadata) -> bool {
        match line.says {
            Says::Tags { stamp: then, .. } => then.is_some() && then == stamp(file).map(hash),
            Says::TagsOfUnknownContent { after_ms } => {
                changed(file) <= UNIX_EPOCH + Duration::from_millis(after_ms)
            }
            Says::Error { .. } => false,
        }
    }

    pub fn has_unknown_content(&self) -> bool {
        self.lines.iter().any(Earlier::has_unknown_content)
    }

    pub fn count(&self) -> usize {
        self.lines.len()
    }
}
