//! The files that have no line yet.

use std::fs;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use walkdir::WalkDir;

use crate::fleet::Failure;
use crate::output::Done;

#[derive(Clone)]
pub struct ToDo {
    folder: PathBuf,
    /// The device and inode of the output, which may lie in the folder.
    output: (u64, u64),
    done: Arc<Done>,
}

/// Anything but a folder that could be listed.
pub struct File {
    /// Within the folder.
    pub path: PathBuf,
    pub bytes: u64,
    /// Where to read it, or why that is no use.
    source: Result<PathBuf, String>,
}

impl ToDo {
    pub fn new(folder: &Path, output: &Path, done: Done) -> Result<Self> {
        let output = fs::metadata(output)?;
        Ok(Self { folder: folder.into(), output: (output.dev(), output.ino()), done: done.into() })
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
            if self.done.has(&path) {
                return None;
            }
            let whole = whole.to_owned();
            let (bytes, source) = match entry.and_then(|entry| entry.metadata()) {
                Ok(it) if (it.dev(), it.ino()) == self.output => return None,
                Ok(it) if it.is_file() => (it.len(), Ok(whole)),
                // Opening a pipe might never end.
                Ok(_) => (0, Err("it is a pipe, a socket or a device".into())),
                Err(error) => {
                    (0, Err(error.io_error().map_or(error.to_string(), io::Error::to_string)))
                }
            };
            Some(File { path, bytes, source })
        })
    }
}

impl File {
    pub fn read(&self, most_bytes: u64) -> Result<Vec<u8>, Failure> {
        let unreadable =
            |why: String| Failure::new("unreadable", &format!("it cannot be read: {why}"));
        let source = self.source.clone().map_err(unreadable)?;
        if self.bytes > most_bytes {
            let why = format!(
                "it has {} MiB; raise `--max-body-mb` here and at the frontends",
                self.bytes.div_ceil(1 << 20)
            );
            return Err(Failure::new("too_large", &why));
        }
        let mut content = Vec::with_capacity(self.bytes as usize);
        let read =
            fs::File::open(source).and_then(|it| it.take(most_bytes).read_to_end(&mut content));
        read.map(|_| content).map_err(|error| unreadable(error.to_string()))
    }
}
