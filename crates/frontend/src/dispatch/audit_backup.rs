//! A second copy of the audit log's latest lines, in a hidden folder beside it or in the cache.
//!
//! `copytruncate` drops what is written between its two steps. A frontend that ends between them cannot
//! write those lines again, so the next one with the same log takes them over from here.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use tempfile::{NamedTempFile, TempPath};

/// One file takes the lines of so long.
const SEGMENT: Duration = Duration::from_secs(10);

pub struct Backup {
    folder: PathBuf,
    segment: Weak<NamedTempFile>,
    begun: Instant,
}

/// A file of lines. It is locked while it is held, and deleted with its last clone.
type Segment = Rc<NamedTempFile>;

/// Where one line is.
pub struct Saved {
    segment: Segment,
    end: u64,
    length: usize,
}

impl Saved {
    pub fn read(&self) -> io::Result<String> {
        let mut line = vec![0; self.length];
        self.segment.as_file().read_exact_at(&mut line, self.end - self.length as u64)?;
        String::from_utf8(line).map_err(io::Error::other)
    }
}

impl Backup {
    /// A log may be the only file in its folder that we may write, as in `/var/log`.
    pub fn of(path: &Path, cache: &Path) -> io::Result<Self> {
        let path = fs::canonicalize(path)?;
        let name = [".".as_ref(), path.file_name().unwrap_or_default(), ".recent".as_ref()];
        let beside = path.with_file_name(OsString::from_iter(name));
        let cached = cache.join(".audit").join(PathBuf::from_iter(beside.iter().skip(1)));
        Self::at(beside).or_else(|_| Self::at(cached))
    }

    fn at(folder: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&folder)?;
        NamedTempFile::new_in(&folder)?;
        Ok(Self { folder, segment: Weak::new(), begun: Instant::now() })
    }

    /// For a `line` that is at `offset` in the log.
    pub fn add(&mut self, offset: u64, line: &str) -> io::Result<Saved> {
        // After a failure, which may leave part of a line, a new file is begun.
        let segment = match std::mem::take(&mut self.segment).upgrade() {
            Some(segment) if self.begun.elapsed() < SEGMENT => segment,
            _ => {
                fs::create_dir_all(&self.folder)?;
                let segment = NamedTempFile::new_in(&self.folder)?;
                segment.as_file().lock()?;
                self.begun = Instant::now();
                Rc::new(segment)
            }
        };
        segment.as_file().write_all(format!("{offset} {line}").as_bytes())?;
        self.segment = Rc::downgrade(&segment);
        Ok(Saved { end: segment.as_file().stream_position()?, length: line.len(), segment })
    }

    /// The lines, with their offsets, that frontends which have ended wrote to this log.
    pub fn take_over(&self) -> Vec<(u64, Saved)> {
        let mut lines = Vec::new();
        let files = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        for (text, segment) in files.filter_map(|it| abandoned(it.path())) {
            let mut end = 0;
            lines.extend(text.split_inclusive('\n').filter_map(|line| {
                end += line.len() as u64;
                let (offset, line) = line.split_once(' ').filter(|_| line.ends_with('\n'))?;
                Some((
                    offset.parse().ok()?,
                    Saved { segment: segment.clone(), end, length: line.len() },
                ))
            }));
        }
        lines
    }
}

fn abandoned(path: PathBuf) -> Option<(String, Segment)> {
    let (mut file, mut text) = (File::options().read(true).write(true).open(&path).ok()?, vec![]);
    file.try_lock().ok()?;
    // An empty one may be about to be locked.
    file.read_to_end(&mut text).ok().filter(|&bytes| bytes > 0)?;
    let segment = NamedTempFile::from_parts(file, TempPath::try_from_path(path).ok()?);
    Some((String::from_utf8_lossy(&text).into(), segment.into()))
}
