//! The photos that a server's lane decodes, so that the file crosses the network in place of its row.
//!
//! A worker holds the model and answers other queries, and servers' outputs are compared bit for bit.
//! So it runs only our own JPEG decoder, which is safe Rust and gives the same pixels on every processor.

use std::borrow::Cow;
use std::time::Duration;

use tailcut_bundle::Bundle;
use tailcut_core::Role;

use crate::file::Encoding;
use crate::{Photo, PhotoError, jpeg};

/// A frontend plans with one time for all of a model's jobs, so none may take much longer than another.
const MOST_TIME: Duration = Duration::from_millis(4);
/// A worker sets no memory aside for decoding.
const MOST_BYTES: usize = 8 << 20;

/// Whether a lane takes this file. It reads every byte once or twice, and decodes none.
pub fn suits_a_lane(bundle: &Bundle, file: &[u8]) -> bool {
    let suits = |photo: Photo| {
        matches!(photo.header.encoding, Encoding::Jpeg | Encoding::ProgressiveJpeg)
            && photo.decoding_memory() <= MOST_BYTES
            && photo.decoding_time() <= MOST_TIME
            && jpeg::is_plain(file, photo.header)
    };
    bundle.can_carry(file) && Photo::of(bundle, file).is_ok_and(suits)
}

/// A job's input as its model takes it, with any files in it decoded.
pub fn decode_job<'a>(
    bundle: &Bundle,
    role: Role,
    input: &'a [u8],
) -> Result<Cow<'a, [u8]>, PhotoError> {
    let Some(rows) = bundle.undecoded(role, input) else { return Ok(input.into()) };
    let decode = |row: &'a [u8]| match bundle.manifest().input.is_file(row) {
        true if suits_a_lane(bundle, row) => Ok(Cow::Owned(crate::decode(bundle, row)?.into())),
        true => Err(PhotoError::Unsupported("only a frontend decodes such a photo")),
        false => Ok(Cow::Borrowed(row)),
    };
    let mut rows = rows.into_iter().map(decode).collect::<Result<Vec<_>, _>>()?;
    Ok(match role {
        Role::Model => rows.remove(0),
        Role::Parity(size) => bundle.encode_rows(size, &rows).into(),
    })
}
