//! Counts the parts of a `ModelInferRequest` without storing them. An empty tensor, file or
//! parameter is two bytes on the wire and dozens in memory, so a message full of them is a bomb.

use prost::encoding::{self, DecodeContext, WireType};

use tailcut_transport::error::Error;
use tailcut_transport::grpc::MAX_PARTS;

// The fields that hold further parts.
const INPUTS: u32 = 5;
const OUTPUTS: u32 = 6;
const CONTENTS: u32 = 5;
/// The field whose bytes are not parsed.
const RAW_INPUT_CONTENTS: u32 = 7;

pub fn check(request: &[u8], max_batch: usize) -> Result<(), Error> {
    let within = |(tag, part)| {
        let tensor = parts(if let INPUTS | OUTPUTS = tag { part } else { &[] });
        let files = |(tag, part)| parts(if tag == CONTENTS { part } else { &[] });
        tensor.clone().chain(tensor.flat_map(files))
    };
    // Each row may be a file.
    if !is_plain(request) || parts(request).flat_map(within).nth(MAX_PARTS + max_batch).is_some() {
        return Err(Error::bad_input(
            "the request has hundreds of tensors or parameters, more files than `--max-batch`, or a \
             proto2 group; send one input for the whole batch",
        ));
    }
    Ok(())
}

/// How many of its bytes take parsing, at most.
pub fn parsed_bytes(request: &[u8]) -> usize {
    let raw = parts(if is_plain(request) { request } else { &[] });
    let raw = raw.filter(|&(tag, _)| tag == RAW_INPUT_CONTENTS);
    request.len() - raw.map(|(_, part)| part.len()).sum::<usize>()
}

/// Whether a [quick look](tailcut_transport::grpc::peek) gets through it, and so finds its `timeout`.
fn is_plain(mut rest: &[u8]) -> bool {
    for _ in 0..MAX_PARTS {
        let Ok((tag, kind)) = encoding::decode_key(&mut rest) else { return true };
        if kind == WireType::StartGroup {
            return false;
        } else if encoding::skip_field(kind, tag, &mut rest, DecodeContext::default()).is_err() {
            return true;
        }
    }
    rest.is_empty()
}

/// The fields of a message that have a length, up to any damage, which decoding will then report.
fn parts(mut rest: &[u8]) -> impl Iterator<Item = (u32, &[u8])> + Clone {
    std::iter::from_fn(move || {
        loop {
            let (tag, kind) = encoding::decode_key(&mut rest).ok()?;
            if kind == WireType::LengthDelimited {
                let length = encoding::decode_varint(&mut rest).ok()? as usize;
                return Some((tag, rest.split_off(..length)?));
            }
            encoding::skip_field(kind, tag, &mut rest, DecodeContext::default()).ok()?;
        }
    })
}
