//! The bundles on a node's disk: those in use, and the last few that were.
//!
//! Several nodes may share the folder. Each holds a shared lock on what it uses, which ends with
//! its process, so none has to know of the others.
//!
//! A bundle store has the same layout, and may be the same folder by another path. So the cache
//! removes only what it made and marked, and a bundle that is stored there loses its mark.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

/// Unused bundles that are kept, for a node that is restarting or a model that comes back.
const SPARE: usize = 2;
/// In each bundle's folder, with the time of its last use. A folder without one is never removed.
const LOCK_FILE: &str = ".in-use";
const SWEEP_PATIENCE: Duration = Duration::from_secs(10);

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

    /// `None` if the folder is there and is not the cache's.
    pub fn pin(&self, digest: &str) -> io::Result<Option<Pin>> {
        loop {
            let is_foreign = !self.make(digest)? && self.dir(digest).is_dir();
            // Each check fails if another node was sweeping this very bundle away.
            let file = match open_lock(&self.dir(digest)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                Err(_) if is_foreign => return Ok(None),
                Err(_) => continue,
                Ok(file) => file,
            };
            file.lock_shared()?;
            if file.metadata()?.nlink() > 0 {
                return Ok(Some(Pin(file)));
            }
        }
    }

    /// Makes a bundle's folder and its mark in one step, and says whether it has a mark now.
    fn make(&self, digest: &str) -> io::Result<bool> {
        if is_marked(&self.dir(digest)) {
            return Ok(true);
        }
        fs::create_dir_all(&self.0)?;
        let draft = tempfile::tempdir_in(&self.0)?;
        File::create(draft.path().join(LOCK_FILE))?;
        match fs::rename(draft.path(), self.dir(digest)) {
            Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => Ok(false),
            renamed => renamed.map(|()| true),
        }
    }

    /// Gives up the bundle if its copy in `bundle_store` has a cache's mark, as an older release
    /// may have left it.
    pub fn spare_if_stored(&self, digest: &str, bundle_store: &Path) -> io::Result<()> {
        if is_marked(&bundle_store.join(digest)) { unmark(&self.dir(digest)) } else { Ok(()) }
    }

    /// Removes what nobody has pinned, but for the spares. A `retired` bundle is never one.
    pub fn sweep(&self, retired: &BTreeSet<String>) {
        // To one sweep, what another has locked seems to be in use.
        static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
        let _turn = ONE_AT_A_TIME.lock();
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        let mut unused = Vec::from_iter(entries.filter_map(|entry| {
            let digest = entry.file_name().into_string().ok().filter(|name| is_digest(name))?;
            let lock = lock_unused(&entry.path())?;
            let is_spare = !retired.contains(&digest);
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

/// Takes a bundle's folder from any cache that holds it, for good.
pub fn unmark(dir: &Path) -> io::Result<()> {
    let lock = match open_lock(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        lock => lock?,
    };
    // A sweep that has chosen the folder must finish first.
    let began = Instant::now();
    while let Err(error) = lock.try_lock_shared() {
        if began.elapsed() > SWEEP_PATIENCE {
            return Err(error.into());
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    match fs::remove_file(dir.join(LOCK_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| File::open(dir)?.sync_all()),
    }
}

fn is_marked(dir: &Path) -> bool {
    dir.join(LOCK_FILE).exists()
}

fn is_digest(name: &str) -> bool {
    name.len() == 64 && name.bytes().all(|digit| digit.is_ascii_hexdigit())
}

/// NFS grants a shared lock only to a reader, and an exclusive one only to a writer.
fn open_lock(dir: &Path) -> io::Result<File> {
    File::options().read(true).write(true).open(dir.join(LOCK_FILE))
}

fn lock_unused(dir: &Path) -> Option<File> {
    let lock = open_lock(dir).ok()?;
    (lock.try_lock().is_ok() && lock.metadata().ok()?.nlink() > 0).then_some(lock)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_what_is_in_use_the_latest_spares_and_what_is_not_its_own() {
        let dir = tempfile::tempdir().unwrap();
        let cache = Cache(dir.path().to_owned());
        let [foreign, in_use, oldest, older, old, retired] =
            ['0', '1', '2', '3', '4', '5'].map(|digit| digit.to_string().repeat(64));
        fs::create_dir(cache.dir(&foreign)).unwrap();
        let _pin = cache.pin(&in_use).unwrap();
        for digest in [&oldest, &older, &old, &retired, "not-a-bundle"] {
            cache.pin(digest).unwrap();
        }
        cache.sweep(&[retired, in_use.clone()].into());
        let left = fs::read_dir(&dir).unwrap().map(|entry| entry.unwrap().file_name());
        let expected = [&foreign, &in_use, &old, &older, "not-a-bundle"].map(Into::into);
        assert_eq!(BTreeSet::from_iter(left), expected.into());
    }
}
