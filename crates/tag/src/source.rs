//! Finds the files that may have no tags yet: in a folder, in a bucket, or named on stdin.

use std::cell::Cell;
use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io::{self, BufRead, IsTerminal, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tailcut_objects::{Bucket, is_url};
use walkdir::WalkDir;

use crate::Args;
use crate::done::{Done, Earlier, object_stamp, stamp};
use crate::file::{File, Place, no_file, unread};
use crate::fleet::Outcome;
use crate::index::Index;

/// Linux's limit, which is above S3's.
const LONGEST_PATH: u64 = 4096;

#[derive(Clone)]
pub enum Source {
    Folder(PathBuf),
    Bucket {
        bucket: Arc<Bucket>,
        prefix: String,
    },
    /// Paths and `s3://` URLs, each ended by the `separator`.
    Stdin {
        separator: u8,
        patience: Duration,
    },
}

#[derive(Clone)]
pub struct ToDo {
    source: Source,
    /// The devices and inodes of the outputs, which may lie among the photos.
    outputs: Vec<(u64, u64)>,
    output_folder: PathBuf,
    done: Arc<Done>,
    /// The files whose lines were found to hold, by this copy's walk.
    passed_over: Cell<u64>,
}

fn identity(file: &Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

impl Source {
    pub fn open(args: &Args) -> Result<Self> {
        let (folder, patience) = (&args.folder, Duration::from_secs(args.give_up_s));
        if folder.as_os_str() == "-" {
            ensure!(
                !io::stdin().is_terminal(),
                "`-` takes paths from a pipe\nhint: as in `find photos -type f | tailcut tag - ...`"
            );
            return Ok(Self::Stdin { separator: if args.null { 0 } else { b'\n' }, patience });
        }
        ensure!(!args.null, "`--null` is for paths on stdin; pass `-` in place of the folder");
        if is_url(folder) {
            let (name, key) = Bucket::split(folder)?;
            let (bucket, prefix) = (Bucket::open(name, patience)?, Bucket::prefix_of(key));
            ensure!(
                bucket.has_any(&prefix)?,
                "there is nothing in `{}`\nhint: name a folder of photos, or pass `-` and send \
                 objects' URLs to stdin",
                bucket.url_of(&prefix)
            );
            return Ok(Self::Bucket { bucket, prefix });
        }
        fs::read_dir(folder).with_context(|| {
            format!(
                "cannot read `{}`; name a folder of photos, or s3://BUCKET/PREFIX",
                folder.display()
            )
        })?;
        Ok(Self::Folder(folder.clone()))
    }

    /// A short name for the folder that relative paths start from.
    pub fn origin(&self) -> Option<String> {
        let folder = match self {
            Self::Folder(folder) => fs::canonicalize(folder).ok()?,
            Self::Bucket { bucket, prefix } => bucket.url_of(prefix).into(),
            Self::Stdin { .. } => fs::canonicalize(".").ok()?,
        };
        Some(blake3::hash(folder.as_os_str().as_bytes()).to_hex()[..12].into())
    }

    /// Where a line's `path` is, for the user.
    pub fn show(&self, path: &Path) -> String {
        match self {
            Self::Folder(folder) => folder.join(path).display().to_string(),
            Self::Bucket { bucket, prefix } => {
                bucket.url_of(&format!("{prefix}{}", path.display()))
            }
            Self::Stdin { .. } => path.display().to_string(),
        }
    }
}

impl ToDo {
    pub fn new(source: Source, outputs: &[PathBuf], done: Done) -> Self {
        let output_folder =
            outputs.first().and_then(|it| it.parent()).map(Into::into).unwrap_or_default();
        let outputs = outputs.iter().flat_map(fs::metadata).map(|it| identity(&it)).collect();
        Self { source, outputs, output_folder, done: done.into(), passed_over: Cell::new(0) }
    }

    /// `None` for stdin, which can be read only once.
    pub fn count(&self) -> Option<u64> {
        if matches!(self.source, Source::Stdin { .. }) {
            return None;
        }
        let mut count = 0;
        let counted = self.walk(|_| {
            count += 1;
            Ok(())
        });
        counted.ok().map(|_| count)
    }

    /// In no order, since sorting would hold a whole listing in memory. Links are followed. It
    /// gives the number of files that it passed over, since their lines hold.
    pub fn walk(&self, mut found: impl FnMut(File) -> Result<()>) -> Result<u64> {
        let mut offer = |file: Option<File>| file.map_or(Ok(()), &mut found);
        match &self.source {
            Source::Folder(folder) => {
                let mut entries = WalkDir::new(folder).follow_links(true).min_depth(1).into_iter();
                entries.try_for_each(|entry| offer(self.in_folder(folder, entry)?))
            }
            Source::Bucket { bucket, prefix } => bucket.list(prefix).try_for_each(|object| {
                let object = object?;
                let path =
                    Path::new(object.key.strip_prefix(prefix).unwrap_or(&object.key)).to_owned();
                let earlier = self.done.line_of(&path)?;
                if self.passes_over(earlier, || object_stamp(&object))? {
                    return Ok(());
                }
                let place = Place::Object(bucket.clone(), object.key);
                offer(Some(File::new(path, Some(object.bytes), earlier, Ok(place))))
            }),
            &Source::Stdin { separator, patience } => {
                let mut buckets = HashMap::new();
                let read_all = Index::build(&self.output_folder, |seen| {
                    let mut stdin = io::stdin().lock();
                    while let Some(path) = next_path(&mut stdin, separator)? {
                        if !path.is_empty() && seen.insert(&path, &[])?.is_none() {
                            offer(self.named(
                                OsStr::from_bytes(&path).as_ref(),
                                &mut buckets,
                                patience,
                            )?)?;
                        }
                    }
                    Ok(())
                });
                read_all.map(drop)
            }
        }
        .map(|()| self.passed_over.take())
    }

    fn passes_over(
        &self,
        line: Option<Earlier>,
        stamp: impl Fn() -> Option<String>,
    ) -> Result<bool> {
        let holds = self.done.holds(line, stamp)?;
        self.passed_over.update(|it| it + u64::from(holds));
        Ok(holds)
    }

    fn in_folder(
        &self,
        folder: &Path,
        entry: walkdir::Result<walkdir::DirEntry>,
    ) -> Result<Option<File>> {
        let whole = match &entry {
            Ok(entry) if entry.file_type().is_dir() => return Ok(None),
            Ok(entry) => entry.path().to_owned(),
            Err(error) => error.path().unwrap_or(folder).to_owned(),
        };
        let metadata = entry.and_then(|entry| entry.metadata()).map_err(|error| {
            error
                .io_error()
                .map_or_else(|| no_file("it is a link to a folder that it is in"), unread)
        });
        self.on_disk(whole.strip_prefix(folder).unwrap_or(&whole), &whole, metadata)
    }

    fn named(
        &self,
        path: &Path,
        buckets: &mut HashMap<String, Arc<Bucket>>,
        patience: Duration,
    ) -> Result<Option<File>> {
        if !is_url(path) {
            return self.on_disk(path, path, fs::metadata(path).map_err(|error| unread(&error)));
        }
        let Ok((name, key)) = Bucket::split(path) else {
            let left = Outcome::Left("it names no bucket; write it as s3://BUCKET/KEY".into());
            return Ok(Some(File::new(path.into(), Some(0), None, Err(left))));
        };
        if !buckets.contains_key(name) {
            buckets.insert(name.into(), Bucket::open(name, patience)?);
        }
        let place = Place::Object(buckets[name].clone(), key.into());
        Ok(Some(File::new(path.into(), None, self.done.line_of(path)?, Ok(place))))
    }

    fn on_disk(
        &self,
        path: &Path,
        whole: &Path,
        metadata: Result<Metadata, Outcome>,
    ) -> Result<Option<File>> {
        let earlier = self.done.line_of(path)?;
        let (bytes, place) = match metadata {
            Ok(it) if self.outputs.contains(&identity(&it)) => return Ok(None),
            Ok(it) if self.passes_over(earlier, || stamp(&it))? => return Ok(None),
            Ok(it) if it.is_file() => (it.len(), Ok(Place::Disk(whole.into()))),
            Ok(it) if it.is_dir() => (0, Err(no_file("it is a folder"))),
            // Opening a pipe might never end.
            Ok(_) => (0, Err(no_file("it is a pipe, a socket or a device"))),
            Err(outcome) => (0, Err(outcome)),
        };
        Ok(Some(File::new(path.into(), Some(bytes), earlier, place)))
    }
}

/// A line loses the carriage return and the byte-order mark that Windows gives it.
fn next_path(stdin: &mut impl BufRead, separator: u8) -> Result<Option<Vec<u8>>> {
    let mut text = Vec::new();
    if stdin.take(LONGEST_PATH + 1).read_until(separator, &mut text).context("cannot read stdin")?
        == 0
    {
        return Ok(None);
    }
    let mut path = text.strip_suffix(&[separator]).unwrap_or(&text);
    ensure!(
        path.len() as u64 <= LONGEST_PATH && !path.contains(&0),
        "stdin is not a list of paths\nhint: send one a line in UTF-8, or end each with a zero byte \
         and pass `--null`"
    );
    if separator == b'\n' {
        path = path.strip_suffix(b"\r").unwrap_or(path);
        path = path.strip_prefix("\u{FEFF}".as_bytes()).unwrap_or(path);
    }
    Ok(Some(path.into()))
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
        let done = Done::new(Index::build(folder.path(), |_| Ok(())).unwrap().0);
        let mut files = Vec::new();
        let to_do = ToDo::new(Source::Folder(folder.path().into()), &[], done);
        let found = |file| {
            files.push(file);
            Ok(())
        };
        to_do.walk(found).unwrap();
        fs::remove_file(&path).and_then(|()| fs::write(&path, "another")).unwrap();
        assert!(
            files[0].read(1 << 20).unwrap().is_ok() && walked.is_some() && files[0].stamp != walked
        );
    }
}
