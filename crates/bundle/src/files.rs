//! Photos that travel as the files that they are, and are decoded by whoever needs their pixels.
//!
//! Such a job is a mark, and then each file after its length. It is padded so that it is never as
//! long as a job of pixels, which a client could begin with the same mark.

use std::borrow::Cow;

use bytes::{Buf, BufMut, Bytes};

use crate::manifest::InputSpec;
use crate::{PhotoError, photo};

const MARK: &[u8] = b"tailcut files";

/// What a group of such photos sends as its parity query.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Parity {
    /// The frontend decodes the members after all, and encodes them.
    Tiles,
    /// The parity query's server does.
    Files,
}

pub(crate) fn join(files: &[&[u8]], parity: Parity, is_taken: impl Fn(&[u8]) -> bool) -> Bytes {
    let mut job = [MARK, &[parity as u8]].concat();
    for file in files {
        job.put_u32_le(file.len() as u32);
        job.put_slice(file);
    }
    while is_taken(&job) {
        job.push(0);
    }
    job.into()
}

pub(crate) fn split(job: &[u8]) -> Option<(Vec<&[u8]>, Parity)> {
    let (mut rest, mut files) = (job.strip_prefix(MARK)?, Vec::new());
    let parity = if rest.try_get_u8().ok()? == 0 { Parity::Tiles } else { Parity::Files };
    while let Ok(length) = rest.try_get_u32_le() {
        files.push(rest.split_off(..length as usize)?);
    }
    Some((files, parity))
}

impl InputSpec {
    /// A row that holds `file`, if all is well with it that can be seen without decoding it.
    pub fn row_of_file(&self, file: &[u8], parity: Parity) -> Result<Bytes, PhotoError> {
        photo::open(file)?;
        Ok(join(&[file], parity, |row| self.has_length_of_row(row)))
    }

    pub(crate) fn file_in<'a>(&self, row: &'a [u8]) -> Option<(&'a [u8], Parity)> {
        let (files, parity) = split(row).filter(|_| !self.has_length_of_row(row))?;
        Some((*files.first()?, parity))
    }

    pub(crate) fn decoded<'a>(&self, row: &'a [u8]) -> Result<Cow<'a, [u8]>, PhotoError> {
        match self.file_in(row) {
            Some((file, _)) => Ok(Vec::from(photo::to_row(file, self)?).into()),
            None => Ok(row.into()),
        }
    }
}
