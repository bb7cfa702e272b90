//! Reads one file or object.

use std::fs;
use std::io::{self, Read};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use sha2::{Digest, Sha256};
use tailcut_objects::{Bucket, Error, Object};

use crate::done::{Earlier, object_stamp, stamp};
use crate::fleet::{Failure, Outcome, Photo};

/// Enough of a file to tell its kind.
const START_BYTES: u64 = 64 << 10;

/// Anything that gets a line.
pub struct File {
    /// Within the folder, or as stdin gave it.
    pub path: PathBuf,
    /// An object that was not listed has none until it is [measured](Self::measure).
    pub bytes: Option<u64>,
    /// The stamp of the very file that is opened, from before it is read.
    pub stamp: Option<String>,
    pub earlier: Option<Earlier>,
    /// It is too large to send, and is not what its earlier line is for.
    pub has_other_content: bool,
    /// Where to read it, or why that is no use.
    place: Result<Place, Outcome>,
}

#[derive(Clone)]
pub enum Place {
    Disk(PathBuf),
    Object(Arc<Bucket>, String),
}

pub fn no_file(why: &str) -> Outcome {
    Outcome::failed(&Failure::new("unreadable", &format!("it cannot be read: {why}")))
}

pub fn unread(error: &io::Error) -> Outcome {
    Outcome::Left(format!("it cannot be read: {error}"))
}

impl File {
    pub fn new(
        path: PathBuf,
        bytes: Option<u64>,
        earlier: Option<Earlier>,
        mut place: Result<Place, Outcome>,
    ) -> Self {
        if matches!(&place, Ok(Place::Object(_, key)) if !Object::has_url(key)) {
            place = Err(no_file(Object::NO_URL));
        }
        Self { path, bytes, stamp: None, earlier, has_other_content: false, place }
    }

    /// Finds an object's size, and whether its line holds. It fails only if the whole store does.
    pub fn measure(&mut self) -> Result<()> {
        let Ok(Place::Object(bucket, key)) = &self.place else { return Ok(()) };
        match bucket.look(key) {
            Ok(object) if self.earlier.is_some_and(|it| it.has_stamp(object_stamp(&object))) => {
                self.place = Err(Outcome::Unchanged);
            }
            Ok(object) => self.bytes = Some(object.bytes),
            // Reading it says more of why.
            Err(Error::Object(_)) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// The photo, or why none is to be sent. It fails only if the whole store does.
    pub fn read(&mut self, most_bytes: u64) -> Result<Result<Photo, Outcome>> {
        let read = match self.place.clone() {
            Err(outcome) => Ok(Err(outcome)),
            Ok(Place::Disk(path)) => fs::File::open(path).and_then(|file| {
                let opened = file.metadata()?;
                self.stamp = stamp(&opened);
                self.read_from(file, opened.len(), most_bytes)
            }),
            Ok(Place::Object(bucket, key)) => {
                bucket.read(&key).map_err(io::Error::other).and_then(|reader| {
                    self.stamp = object_stamp(&reader.object);
                    let bytes = reader.object.bytes;
                    self.read_from(reader, bytes, most_bytes)
                })
            }
        };
        read.or_else(|error| match error.get_ref().and_then(|it| it.downcast_ref()) {
            Some(Error::Store(_)) => Err(error.into()),
            _ => Ok(Err(unread(&error))),
        })
    }

    fn read_from(
        &mut self,
        mut file: impl Read,
        bytes: u64,
        most_bytes: u64,
    ) -> io::Result<Result<Photo, Outcome>> {
        let wanted = if bytes > most_bytes { START_BYTES } else { most_bytes + 1 };
        let mut content = Vec::with_capacity(bytes.min(wanted) as usize);
        file.by_ref().take(wanted).read_to_end(&mut content)?;
        let bytes = bytes.max(content.len() as u64);
        if bytes <= most_bytes {
            return Ok(Ok(Photo::new(content.into())));
        }
        let is_photo = tailcut_photo::may_be_photo(&content);
        if let Some(line) = self.earlier.filter(|_| is_photo) {
            let mut hasher = Sha256::new_with_prefix(content);
            io::copy(&mut file, &mut hasher)?;
            let sha256 = format!("{:x}", hasher.finalize());
            if line.has_tags_of(&sha256) {
                return Ok(Err(Outcome::Unchanged));
            }
            self.has_other_content = !line.has_other_tags_of(&sha256);
        }
        let size = format!("it has {} MiB", bytes.div_ceil(1 << 20));
        Ok(Err(if is_photo {
            Outcome::Left(format!("{size}; raise `--max-body-mb` here and at the frontends"))
        } else {
            Outcome::failed(&Failure::new("too_large", &format!("{size}, and is no photo")))
        }))
    }
}
