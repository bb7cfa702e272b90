//! The audit log's file, which keeps whole lines however it is rotated.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::fs::{OFlags, fcntl_setfl};

use super::audit_backup::{Backup, Saved};

/// `copytruncate` drops what is written between its two steps, so lines are kept for this long.
const KEPT_FOR: Duration = Duration::from_secs(60);
/// Of lines that have no backup.
const MOST_IN_MEMORY: usize = 32_768;

/// Whichever file is at `path`.
pub struct Log {
    path: PathBuf,
    file: File,
    cache: PathBuf,
    /// Our last write failed, and may have left part of a line.
    is_torn: bool,
    recent: VecDeque<Recent>,
    /// A rotation has dropped these, and they have yet to be written again.
    dropped: VecDeque<Recent>,
    backup: Option<Backup>,
}

struct Recent {
    text: Text,
    offset: u64,
    written: Instant,
}

enum Text {
    Saved(Saved),
    InMemory(String),
}

impl Recent {
    fn text(&self) -> io::Result<String> {
        match &self.text {
            Text::Saved(saved) => saved.read(),
            Text::InMemory(text) => Ok(text.clone()),
        }
    }

    fn is_in(&self, file: &File) -> bool {
        self.text().is_ok_and(|text| {
            let mut found = vec![0; text.len()];
            file.read_exact_at(&mut found, self.offset).is_ok() && found == text.as_bytes()
        })
    }
}

/// Fails on a pipe that has no reader. To wait for one would keep us on a pipe that is then replaced.
/// No file is made where there `was_a_pipe`, since its reader will make it again.
pub fn open(path: &Path, was_a_pipe: bool) -> anyhow::Result<File> {
    let at_once = OFlags::NONBLOCK.bits().cast_signed();
    let file = File::options().create(!was_a_pipe).append(true).custom_flags(at_once).open(path);
    let file = file.with_context(|| {
        format!("cannot open `{}`; pass a writable file to `--audit-log`", path.display())
    })?;
    fcntl_setfl(&file, OFlags::APPEND)?;
    Ok(file)
}

impl Log {
    pub fn new(path: PathBuf, file: File, cache: PathBuf) -> Self {
        let (backup, (recent, dropped)) = (backup_of(&path, &file, &cache), Default::default());
        let mut log = Self { path, file, cache, is_torn: false, recent, dropped, backup };
        log.find_dropped();
        log
    }

    /// Gives false if a rotation may lose the line: it has no backup, or the file was moved just then.
    pub fn append(&mut self, line: &str) -> anyhow::Result<bool> {
        self.restore()?;
        Ok(self.write(line, Instant::now())? && !self.was_moved()?)
    }

    /// Whether [`restore`](Self::restore) may yet have work.
    pub fn has_recent_lines(&self) -> bool {
        !self.recent.is_empty() || !self.dropped.is_empty()
    }

    /// If the file has been emptied or deleted, writes again the lines that no copy beside it has.
    pub fn restore(&mut self) -> anyhow::Result<()> {
        let looked = Instant::now();
        if !self.recent.is_empty() {
            self.follow_move()?;
        }
        if let Some(oldest) = self.recent.front()
            && let Ok(file) = read(&self.path)
            && !oldest.is_in(&file)
            && !self.was_moved()?
        {
            self.find_dropped();
        }
        while self.recent.pop_front_if(|it| looked - it.written > KEPT_FOR).is_some() {}
        while let Some(line) = self.dropped.front() {
            match line.text() {
                Ok(text) => _ = self.write(&text, line.written)?,
                Err(error) => {
                    tracing::error!("the audit log has lost a line, and so has its backup: {error}")
                }
            }
            self.dropped.pop_front();
        }
        Ok(())
    }

    /// Looks for our recent lines, and for those of frontends that have ended.
    fn find_dropped(&mut self) {
        let (Ok(file), copies) = (read(&self.path), self.copies()) else { return };
        let (left, written) = (self.backup.iter().flat_map(Backup::take_over), Instant::now());
        let left = left.map(|(offset, it)| Recent { text: Text::Saved(it), offset, written });
        for line in std::mem::take(&mut self.recent).into_iter().chain(left) {
            if line.is_in(&file) {
                self.recent.push_back(line);
            } else if !copies.iter().any(|copy| line.is_in(copy)) {
                self.dropped.push_back(line);
            }
        }
    }

    /// The newest files that are named after the log, as `audit.jsonl.1` is.
    fn copies(&self) -> Vec<File> {
        let stem = self.path.file_stem().unwrap_or_default().as_encoded_bytes();
        let beside = fs::read_dir(self.path.with_file_name(".")).into_iter().flatten().flatten();
        let mut named =
            Vec::from_iter(beside.filter(|it| it.file_name().as_encoded_bytes().starts_with(stem)));
        named.sort_by_cached_key(|it| it.metadata().and_then(|it| it.modified()).ok());
        named.iter().rev().take(4).flat_map(|it| read(&it.path())).collect()
    }

    /// A file that is left with no name may have been copied first, as `mv` does between file systems.
    fn follow_move(&mut self) -> anyhow::Result<()> {
        if self.was_moved()? {
            let old = self.file.metadata()?;
            (self.file, self.is_torn) = (open(&self.path, !old.is_file())?, false);
            self.backup = backup_of(&self.path, &self.file, &self.cache);
            if old.nlink() == 0 { self.find_dropped() } else { self.recent.clear() }
        }
        Ok(())
    }

    /// For a line that is or was first `written` then. Gives false if its backup failed.
    fn write(&mut self, line: &str, written: Instant) -> anyhow::Result<bool> {
        self.follow_move()?;
        let start = if self.ends_mid_line().unwrap_or(self.is_torn) { "\n" } else { "" };
        self.is_torn = true;
        self.write_whole([start, line].concat().as_bytes())?;
        self.is_torn = false;
        // A pipe has no position.
        let end = self.file.stream_position().ok();
        let Some(offset) = end.and_then(|end| end.checked_sub(line.len() as u64)) else {
            return Ok(true);
        };
        let backup = self.backup.as_mut().map(|it| it.add(offset, line)).transpose();
        let is_safe = backup.is_ok();
        let text = backup.ok().flatten().map_or_else(|| Text::InMemory(line.into()), Text::Saved);
        if matches!(text, Text::InMemory(_)) && self.recent.len() >= MOST_IN_MEMORY {
            self.recent.pop_front_if(|it| matches!(it.text, Text::InMemory(_)));
        }
        self.recent.push_back(Recent { text, offset, written });
        Ok(is_safe)
    }

    /// Takes back the part that fitted on a full disk.
    fn write_whole(&mut self, bytes: &[u8]) -> io::Result<()> {
        if !self.file.metadata()?.is_file() {
            return self.file.write_all(bytes);
        }
        let written = self.file.write(bytes)?;
        if written == bytes.len() {
            return Ok(());
        }
        let end = self.file.stream_position()?;
        // Another frontend may share the file.
        if end == self.file.metadata()?.len() {
            self.file.set_len(end - written as u64)?;
        }
        Err(io::ErrorKind::StorageFull.into())
    }

    fn was_moved(&self) -> io::Result<bool> {
        let ours = self.file.metadata()?;
        let is_ours = |named: fs::Metadata| (named.dev(), named.ino()) == (ours.dev(), ours.ino());
        // A pipe that has gone is its reader's to make again. We would put a file in its place.
        Ok(self.path.metadata().map_or(ours.is_file(), |named| !is_ours(named)))
    }

    /// Another process may have left it so. `None` for a pipe, or a file that we may not read.
    fn ends_mid_line(&self) -> Option<bool> {
        let length = self.file.metadata().ok().filter(|it| it.is_file())?.len();
        let mut last = [b'\n'];
        read(&self.path).ok()?.read_at(&mut last, length.saturating_sub(1)).ok()?;
        Some(last != [b'\n'])
    }
}

/// The backups stay, for the next frontend.
impl Drop for Log {
    fn drop(&mut self) {
        self.recent.drain(..).chain(self.dropped.drain(..)).for_each(std::mem::forget);
    }
}

/// A pipe needs none.
fn backup_of(path: &Path, file: &File, cache: &Path) -> Option<Backup> {
    file.metadata().ok().filter(|it| it.is_file())?;
    let warn = |error: &io::Error| {
        tracing::warn!(
            "cannot write beside the audit log or in the cache ({error}); rotate it only by moving it"
        );
    };
    Backup::of(path, cache).inspect_err(warn).ok()
}

/// It does not wait, even for a pipe.
fn read(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(OFlags::NONBLOCK.bits().cast_signed()).open(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many lines are left of so many, which were written `ago` between the steps of `copytruncate`.
    fn left_of(lines: usize, ago: Duration) -> usize {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("audit.jsonl");
        let mut log = Log::new(path.clone(), open(&path, false).unwrap(), folder.path().into());
        fs::copy(&path, path.with_extension("1")).unwrap();
        for line in 0..lines {
            log.write(&format!("{line}\n"), Instant::now()).unwrap();
        }
        log.recent.iter_mut().for_each(|it| it.written = Instant::now() - ago);
        log.restore().unwrap();
        File::create(&path).unwrap();
        log.restore().unwrap();
        fs::read_to_string(&path).unwrap().lines().count()
    }

    #[test]
    fn a_rotation_drops_no_line_however_many_come_meanwhile() {
        assert_eq!(left_of(MOST_IN_MEMORY + 1, Duration::ZERO), MOST_IN_MEMORY + 1);
    }

    #[test]
    #[should_panic(expected = "it was dropped")]
    fn known_issue_a_rotation_drops_no_line_however_long_it_takes() {
        assert_eq!(left_of(1, 2 * KEPT_FOR), 1, "it was dropped");
    }
}
