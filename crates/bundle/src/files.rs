//! Jobs that carry photos' files, for a lane to decode.
//!
//! A file is one more [form](crate::tensor) of row, and like the others it is told by its length. A
//! parity query with a file among its members is not encoded before it leaves. It travels as those
//! members, each after its length in four bytes.

use bytes::{Buf, BufMut, Bytes};
use tailcut_core::{Role, SizeId};

use crate::manifest::InputSpec;
use crate::{Bundle, Input, MAX_INPUT_BYTES};

const JPEG_START: &[u8] = b"\xFF\xD8\xFF";

impl InputSpec {
    /// Whether a row is still a photo's file.
    pub fn is_file(&self, row: &[u8]) -> bool {
        row.starts_with(JPEG_START) && self.split(row).is_none() && row.len() != self.row_bytes()
    }
}

impl Bundle {
    /// Whether the file is to stand for its row, and can whichever rows join it in a group. It may be
    /// half as long again as its pixels: those few bytes spare frontends most of the decoding that
    /// would be left (journal 3802).
    pub fn can_carry(&self, file: &[u8]) -> bool {
        let spec = &self.manifest().input;
        let longest = spec.size().values() * 3 / 2;
        spec.is_file(file)
            && file.len() <= longest
            && self.manifest().code.k * (4 + spec.row_bytes().max(longest)) < MAX_INPUT_BYTES
    }

    /// The rows that a job's input is made of, if any of them is a file.
    pub fn undecoded<'a>(&self, role: Role, mut input: &'a [u8]) -> Option<Vec<&'a [u8]>> {
        let spec = &self.manifest().input;
        let Role::Parity(size) = role else { return spec.is_file(input).then(|| vec![input]) };
        if input.len() == self.input_bytes(role) {
            return None;
        }
        let member = |_| {
            let length = input.try_get_u32_le().ok()? as usize;
            input.split_off(..length).filter(|row| spec.is_file(row) || spec.check(row).is_ok())
        };
        let rows: Option<Vec<_>> = (0..self.sizes[size.index()].members).map(member).collect();
        rows.filter(|rows| rows.iter().any(|row| spec.is_file(row)))
    }

    /// The parity query of rows that have all been decoded.
    pub fn encode_rows(&self, size: SizeId, rows: &[impl AsRef<[u8]>]) -> Vec<u8> {
        self.queries[size.index()].encode(rows)
    }

    /// The input of a parity query that its lane is to encode.
    pub(crate) fn unencoded(&self, size: SizeId, members: &[Input]) -> Input {
        let rows = members.iter().map(Input::as_ref);
        let mut input = Vec::with_capacity(rows.clone().map(|row| 4 + row.len()).sum());
        for row in rows {
            input.put_u32_le(row.len() as u32);
            input.put_slice(row);
        }
        // Or it would pass for one that is encoded.
        if input.len() == self.input_bytes(Role::Parity(size)) {
            input.push(0);
        }
        Bytes::from(input).into()
    }
}
