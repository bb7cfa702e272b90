//! The bundles on a node's disk: those in use, and the last few that were.
//!
//! Several nodes may share the folder. Each holds a shared lock on what it uses, which ends with
//! its process, so none has to know of the others.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// Unused bundles that are kept, so that a rollback needs no download.
const SPARE: usize = 2;
/// In each bundle's folder, with the time of its last use. A folder without one is never removed.
const LOCK_FILE: &str = ".in-use";

#[derive(Clone)]
pub struct Cache(pub PathBuf);

/// Keeps a bundle in the cache until it is dropped.
pub struct Pin(File);

impl Drop for Pin {
    fn drop(&mut self) {
        let _ = self.0.set_modified(SystemTime::now());
    }
}

impl Cache {
    pub fn dir(&self, digest: &str) -> PathBuf {
        self.0.join(digest)
    }

    /// A bundle store has the same layout, and what is in it must never be swept.
    pub fn is_at(&self, location: &str) -> bool {
        fs::canonicalize(location).is_ok_and(|it| fs::canonicalize(&self.0).ok() == Some(it))
    }

    pub fn pin(&self, digest: &str) -> io::Result<Pin> {
        loop {
            fs::create_dir_all(self.dir(digest))?;
            let file = open_lock(&self.dir(digest), true);
            // Each check fails if another node was sweeping this very bundle away.
            if file.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
                continue;
            }
            let file = file?;
            file.lock_shared()?;
            if file.metadata()?.nlink() > 0 {
                return Ok(Pin(file));
            }
        }
    }

    /// Removes what nobody has pinned, but for the spares. A `retired` bundle is never one.
    pub fn sweep(&self, retired: &BTreeSet<String>) {
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        let mut unused = Vec::from_iter(entries.filter_map(|entry| {
            let lock = lock_unused(&entry.path())?;
            let is_spare = !retired.contains(entry.file_name().to_str()?);
            Some((
                is_spare.then(|| lock.metadata().ok()?.modified().ok()).flatten(),
                entry.path(),
                lock,
            ))
        }));
        unused.sort_by_key(|(used, ..)| std::cmp::Reverse(*used));
        for (rank, (used, dir, _lock)) in unused.iter().enumerate() {
            if rank >= SPARE || used.is_none() {
                let _ = self.remove(dir).inspect_err(|error| {
                    tracing::warn!("cannot remove `{}`: {error}", dir.display());
                });
            }
        }
    }

    /// Moves it aside first, so that a node which wants it just then starts on an empty folder.
    fn remove(&self, dir: &Path) -> io::Result<()> {
        let bin = tempfile::tempdir_in(&self.0)?;
        fs::rename(dir, bin.path())?;
        bin.close()
    }
}

/// NFS grants a shared lock only to a reader, and an exclusive one only to a writer.
fn open_lock(dir: &Path, create: bool) -> io::Result<File> {
    File::options().read(true).write(true).create(create).open(dir.join(LOCK_FILE))
}

fn lock_unused(dir: &Path) -> Option<File> {
    let lock = open_lock(dir, false).ok()?;
    (lock.try_lock().is_ok() && lock.metadata().ok()?.nlink() > 0).then_some(lock)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_what_is_in_use_the_latest_spares_and_what_is_not_its_own() {
        let dir = tempfile::tempdir().unwrap();
        let cache = Cache(dir.path().to_owned());
        fs::create_dir(cache.dir("foreign")).unwrap();
        let _pin = cache.pin("in-use").unwrap();
        for digest in ["oldest", "older", "old", "retired"] {
            cache.pin(digest).unwrap();
        }
        cache.sweep(&["retired".into(), "in-use".into()].into());
        let left = fs::read_dir(&dir).unwrap().map(|entry| entry.unwrap().file_name());
        let expected = ["foreign", "in-use", "old", "older"].map(Into::into);
        assert_eq!(BTreeSet::from_iter(left), expected.into());
    }
}
