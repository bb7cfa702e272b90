//! The files that may have no tags yet.

use std::fs::{self, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use sha2::{Digest, Sha256};
use walkdir::WalkDir;

use crate::done::{Done, Earlier, stamp};
use crate::fleet::{Failure, Outcome, Photo};

/// Enough of a file to tell its kind.
const START_BYTES: u64 = 64 << 10;

#[derive(Clone)]
pub struct ToDo {
    folder: PathBuf,
    /// The devices and inodes of the outputs, which may lie in the folder.
    outputs: Vec<(u64, u64)>,
    done: Arc<Done>,
}

/// Anything but a folder that could be listed.
pub struct File {
    /// Within the folder.
    pub path: PathBuf,
    pub bytes: u64,
    /// That of the very file that is opened, from before it is read.
    pub stamp: Option<String>,
    pub earlier: Option<Earlier>,
    /// It is too large to send, and is not what its earlier line is for.
    pub has_other_content: bool,
    /// Where to read it, or why that is no use.
    source: Result<PathBuf, Outcome>,
}

fn identity(file: &Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

fn no_file(what: &str) -> Outcome {
    Outcome::failed(&Failure::new("unreadable", &format!("it cannot be read: it is {what}")))
}

fn unread(error: &io::Error) -> Outcome {
    Outcome::Left(format!("it cannot be read: {error}"))
}

impl ToDo {
    pub fn new(folder: &Path, outputs: &[PathBuf], done: Done) -> Self {
        let outputs = outputs.iter().flat_map(fs::metadata).map(|it| identity(&it)).collect();
        Self { folder: folder.into(), outputs, done: done.into() }
    }

    /// In no order, since sorting would hold a whole listing in memory. Links are followed.
    pub fn walk(&self) -> impl Iterator<Item = File> {
        WalkDir::new(&self.folder).follow_links(true).min_depth(1).into_iter().filter_map(|entry| {
            let whole = match &entry {
                Ok(entry) if entry.file_type().is_dir() => return None,
                Ok(entry) => entry.path(),
                Err(error) => error.path().unwrap_or(&self.folder),
            };
            let path = whole.strip_prefix(&self.folder).unwrap_or(whole).to_owned();
            let (whole, earlier) = (whole.to_owned(), self.done.line_of(&path));
            let metadata = entry.and_then(|entry| entry.metadata());
            let (bytes, source) = match metadata {
                Ok(it) if self.outputs.contains(&identity(&it)) => return None,
                Ok(it) if earlier.is_some_and(|line| self.done.holds(line, &it)) => return None,
                Ok(it) if it.is_file() => (it.len(), Ok(whole)),
                // Opening a pipe might never end.
                Ok(_) => (0, Err(no_file("a pipe, a socket or a device"))),
                Err(error) => {
                    let circle = || no_file("a link to a folder that it is in");
                    (0, Err(error.io_error().map_or_else(circle, unread)))
                }
            };
            Some(File { path, bytes, stamp: None, earlier, has_other_content: false, source })
        })
    }
}

impl File {
    pub fn read(&mut self, most_bytes: u64) -> Result<Photo, Outcome> {
        let file = fs::File::open(self.source.clone()?).map_err(|error| unread(&error))?;
        let opened = file.metadata().map_err(|error| unread(&error))?;
        self.stamp = stamp(&opened);
        let wanted = if opened.len() > most_bytes { START_BYTES } else { most_bytes + 1 };
        let mut content = Vec::with_capacity(opened.len().min(wanted) as usize);
        (&file).take(wanted).read_to_end(&mut content).map_err(|error| unread(&error))?;
        let bytes = opened.len().max(content.len() as u64);
        if bytes <= most_bytes {
            return Ok(Photo::new(content.into()));
        }
        let is_photo = tailcut_photo::may_be_photo(&content);
        if let Some(line) = self.earlier.filter(|_| is_photo) {
            let mut hasher = Sha256::new_with_prefix(content);
            io::copy(&mut &file, &mut hasher).map_err(|error| unread(&error))?;
            let sha256 = format!("{:x}", hasher.finalize());
            if line.has_tags_of(&sha256) {
                return Err(Outcome::Unchanged);
            }
            self.has_other_content = !line.has_other_tags_of(&sha256);
        }
        let size = format!("it has {} MiB", bytes.div_ceil(1 << 20));
        Err(if is_photo {
            Outcome::Left(format!("{size}; raise `--max-body-mb` here and at the frontends"))
        } else {
            Outcome::failed(&Failure::new("too_large", &format!("{size}, and is no photo")))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_file_that_is_swapped_after_the_walk_does_not_lend_its_stamp() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("photo");
        symlink(concat!(env!("CARGO_MANIFEST_DIR"), "/Cargo.toml"), &path).unwrap();
        let walked = stamp(&fs::metadata(&path).unwrap());
        let mut file =
            ToDo::new(folder.path(), &[], Done::new(Vec::new()).0).walk().next().unwrap();
        fs::remove_file(&path).and_then(|()| fs::write(&path, "another")).unwrap();
        assert!(file.read(1 << 20).is_ok() && walked.is_some() && file.stamp != walked);
    }
}
