//! Copies a bucket's objects to files, many at once.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use tailcut_bundle::sha256;

use crate::bucket::{Bucket, Error};

const FILES_AT_ONCE: usize = 64;
/// The most bytes in a file's name.
const LONGEST_NAME: usize = 255;
pub const REPORT_EVERY: Duration = Duration::from_secs(10);

/// A bucket's keys as paths under a folder with its name.
pub struct Mirror {
    pub bucket: Arc<Bucket>,
    pub root: PathBuf,
}

impl Mirror {
    pub fn path_of(&self, key: &str) -> PathBuf {
        let parts = key.split('/').filter(|_| !key.is_empty());
        parts.fold(self.root.clone(), |path, part| path.join(file_name(part)))
    }

    /// Stops at the first that fails.
    pub fn copy(&self, keys: &[String]) -> Result<()> {
        let queue = Mutex::new((0, Instant::now()));
        let take = || {
            let (next, reported) = &mut *queue.lock().expect("no holder panics");
            let key = keys.get(*next)?;
            if reported.elapsed() >= REPORT_EVERY {
                eprintln!("copied {next} of {} objects", keys.len());
                *reported = Instant::now();
            }
            *next += 1;
            Some(key)
        };
        let work = || {
            let copied = std::iter::from_fn(take).try_for_each(|key| self.copy_one(key));
            copied.inspect_err(|_| queue.lock().expect("no holder panics").0 = keys.len())
        };
        std::thread::scope(|scope| {
            let workers =
                Vec::from_iter(keys.iter().take(FILES_AT_ONCE).map(|_| scope.spawn(work)));
            workers.into_iter().try_for_each(|it| it.join().expect("no worker panics"))
        })
    }

    fn copy_one(&self, key: &str) -> Result<()> {
        let unread = |error| match error {
            Error::Object(why) => anyhow!("cannot read `{}`: {why}", self.bucket.url_of(key)),
            error => error.into(),
        };
        let (mut reader, path) = (self.bucket.read(key).map_err(unread)?, self.path_of(key));
        let mut write = || {
            fs::create_dir_all(path.parent().expect("it is under the root"))?;
            let mut file = BufWriter::with_capacity(256 << 10, File::create(&path)?);
            io::copy(&mut reader, &mut file)?;
            file.flush()
        };
        write().map_err(|error| match error.downcast::<Error>() {
            Ok(error) => unread(error),
            Err(error) => anyhow!(error).context(no_room(&path)),
        })
    }
}

pub fn no_room(path: &Path) -> String {
    format!("cannot write `{}`; set TMPDIR to a folder with room for a copy", path.display())
}

/// A part of a key that cannot be a file's name gets its hash for one.
fn file_name(part: &str) -> String {
    if !["", ".", ".."].contains(&part) && part.len() <= LONGEST_NAME && !part.contains('\0') {
        return part.into();
    }
    let ending = part.rsplit_once('.').map_or("", |it| it.1).replace('\0', "");
    format!("{}.{ending:.8}", sha256(part.as_bytes()))
}
