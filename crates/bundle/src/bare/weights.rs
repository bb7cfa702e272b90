//! PyTorch saves a model's weights in a second file by default. A bundle needs them inside.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Component, Path};

use anyhow::{Context, Result, ensure};
use prost::Message;
use prost::encoding::{self, DecodeContext, WireType};

use crate::onnx::Entry;

/// The way from a model to each of its weights: `ModelProto.graph`, then `GraphProto.initializer`.
const WAY_TO_WEIGHTS: [u32; 2] = [7, 5];
const RAW_DATA: u32 = 9;

/// The fields of a `TensorProto` that say where else its values are.
#[derive(Message)]
struct Elsewhere {
    #[prost(message, repeated, tag = "13")]
    entries: Vec<Entry>,
    #[prost(int32, tag = "14")]
    is_external: i32,
}

/// The model with all its weights inside. One that has them there already comes back unchanged.
pub fn as_one_file(model: &[u8], folder: &Path) -> Result<Vec<u8>> {
    rewrite(model, &WAY_TO_WEIGHTS, folder)
}

/// Copies a message field by field, since decoding it would drop the fields that we do not know.
fn rewrite(message: &[u8], way: &[u32], folder: &Path) -> Result<Vec<u8>> {
    let Some((&next, way)) = way.split_first() else { return take_in(message, folder) };
    let mut copy = Vec::with_capacity(message.len());
    for (tag, whole, mut value) in fields(message)? {
        if tag == next {
            encoding::decode_varint(&mut value)?;
            put(&mut copy, tag, &rewrite(value, way, folder)?);
        } else {
            copy.extend_from_slice(whole);
        }
    }
    Ok(copy)
}

fn take_in(tensor: &[u8], folder: &Path) -> Result<Vec<u8>> {
    let Elsewhere { entries, is_external: 1 } = Elsewhere::decode(tensor)? else {
        return Ok(tensor.to_vec());
    };
    let entry = |key: &str| entries.iter().find(|entry| entry.key == key).map(|entry| &entry.value);
    let number = |key, default| entry(key).map_or(Ok(default), |text| text.parse());
    let name = Path::new(entry("location").context("a weight does not say which file it is in")?);
    // Otherwise a model could have any file on this machine copied into the bundle store.
    let is_inside = |part| matches!(part, Component::Normal(_) | Component::CurDir);
    ensure!(name.components().all(is_inside), "its weights are outside its folder, in {name:?}");

    let mut file = File::open(folder.join(name))
        .with_context(|| format!("cannot read its weights in `{}`", name.display()))?;
    file.seek(SeekFrom::Start(number("offset", 0)?))?;
    let mut values = Vec::new();
    file.take(number("length", u64::MAX)?).read_to_end(&mut values)?;

    let kept = fields(tensor)?.into_iter().filter(|(tag, ..)| ![13, 14].contains(tag));
    let mut copy: Vec<u8> = kept.flat_map(|(_, whole, _)| whole).copied().collect();
    put(&mut copy, RAW_DATA, &values);
    Ok(copy)
}

/// A field's tag, all of its bytes, and those after its key.
type Field<'a> = (u32, &'a [u8], &'a [u8]);

fn fields(mut rest: &[u8]) -> Result<Vec<Field<'_>>> {
    let mut fields = Vec::new();
    while !rest.is_empty() {
        let whole = rest;
        let (tag, kind) = encoding::decode_key(&mut rest)?;
        let value = rest;
        encoding::skip_field(kind, tag, &mut rest, DecodeContext::default())?;
        fields.push((tag, &whole[..whole.len() - rest.len()], &value[..value.len() - rest.len()]));
    }
    Ok(fields)
}

fn put(message: &mut Vec<u8>, tag: u32, value: &[u8]) {
    encoding::encode_key(tag, WireType::LengthDelimited, message);
    encoding::encode_varint(value.len() as u64, message);
    message.extend_from_slice(value);
}
