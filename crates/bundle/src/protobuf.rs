//! Protobuf field by field, for changing a message without dropping the fields that we do not know.

use anyhow::Result;
use prost::encoding::{self, DecodeContext, WireType};

/// Protobuf reads no message that is nested more deeply.
pub const MOST_DEPTH: usize = 100;

pub struct Field<'a> {
    pub tag: u32,
    pub kind: WireType,
    pub whole: &'a [u8],
    /// What follows its key, and its length if it has one.
    pub value: &'a [u8],
}

pub fn fields(mut rest: &[u8]) -> Result<Vec<Field<'_>>> {
    let mut fields = Vec::new();
    while !rest.is_empty() {
        let whole = rest;
        let (tag, kind) = encoding::decode_key(&mut rest)?;
        let mut value = rest;
        encoding::skip_field(kind, tag, &mut rest, DecodeContext::default())?;
        if kind == WireType::LengthDelimited {
            encoding::decode_varint(&mut value)?;
        }
        let [whole, value] = [whole, value].map(|bytes| &bytes[..bytes.len() - rest.len()]);
        fields.push(Field { tag, kind, whole, value });
    }
    Ok(fields)
}

pub fn put(message: &mut Vec<u8>, tag: u32, value: &[u8]) {
    encoding::encode_key(tag, WireType::LengthDelimited, message);
    encoding::encode_varint(value.len() as u64, message);
    message.extend_from_slice(value);
}
