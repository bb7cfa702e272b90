//! Checks that an arithmetic JPEG's data ends where its picture does.
//!
//! An encoder may leave out its last zeros, so a decoder supplies any number and finishes a file that
//! was cut off. But a whole one needs few, which shows if other bytes after those change nothing.

use std::hash::{BuildHasher, RandomState};

use super::damage::TOO_LONG;
use super::scans::Scan;
use super::{END, PART_MISSING};
use crate::file::Header;
use crate::{CUT_OFF, PhotoError, damaged};

/// A photo with a blank bottom needs up to 16.
const ZEROS: [u8; 24] = [0; 24];
const OTHER: [u8; 32] = [0xFE; 32];
/// An encoder closes its data with two bytes at most.
const END_BYTES: usize = 4;

pub fn decode(
    file: &[u8],
    header: Header,
    scans: &[Scan],
    pixels: impl Fn(&[u8]) -> Result<Vec<u8>, PhotoError>,
) -> Result<Vec<u8>, PhotoError> {
    let ([Scan { data, restart_interval: 0, .. }], false) = (scans, header.is_sampled_in_thirds)
    else {
        return Err(PhotoError::Unsupported(
            "this JPEG's coding is arithmetic, and has several parts or an odd sampling, which could \
             hide damage; save it again as an ordinary one",
        ));
    };
    if !file[data.end..].starts_with(&END) {
        return Err(damaged(CUT_OFF));
    }
    // There is memory for one decoding at a time.
    let hasher = RandomState::new();
    let hash = |parts: &[&[u8]]| pixels(&parts.concat()).ok().map(|it| hasher.hash_one(it));
    let with_more = hash(&[&file[..data.end], &ZEROS, &OTHER, &END]);
    let shorter = (data.len() > END_BYTES).then(|| &file[..data.end - END_BYTES]);
    // Without the zero that follows it, 0xFF would begin a marker, and any file would then differ.
    let shorter = shorter.map(|start| start.strip_suffix(&[0xFF]).unwrap_or(start));
    let with_another_end = shorter.and_then(|start| hash(&[start, &OTHER, &END]));
    let own = pixels(&file[..data.end + END.len()])?;
    match Some(hasher.hash_one(&own)) {
        hash if hash != with_more => Err(damaged(PART_MISSING)),
        hash if hash == with_another_end => Err(damaged(TOO_LONG)),
        _ => Ok(own),
    }
}
