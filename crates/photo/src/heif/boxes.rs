//! The parts of a HEIC or AVIF file, found without decoding any of them.

use std::collections::{HashMap, HashSet};
use std::iter;

use bytes::Buf;

use crate::file::{Encoding, Header, MOST_PARTS, bytes_at};
use crate::{CUT_OFF, PhotoError, damaged};

/// Each box's name and content (ISO/IEC 14496-12). One that is cut off has no content.
fn boxes(mut rest: &[u8]) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
    let next = move || {
        let (start, end) = match u32::from_be_bytes(bytes_at(rest, 0)?) {
            0 => (8, rest.len()),
            1 => (16, u64::from_be_bytes(bytes_at(rest, 8)?) as usize),
            length => (8, length as usize),
        };
        let (name, content) = (rest.get(4..8)?, rest.get(start..end));
        rest = content.map_or(&[], |_| &rest[end..]);
        Some((name, content))
    };
    iter::from_fn(next).take(MOST_PARTS)
}

fn content_of<'a>(within: &'a [u8], wanted: &[u8]) -> Option<&'a [u8]> {
    boxes(within).find(|(name, _)| *name == wanted)?.1
}

fn meta(file: &[u8]) -> Option<&[u8]> {
    content_of(file, b"meta")?.get(4..)
}

/// That of its largest image. The others are tiles, thumbnails and maps of depth or gain.
pub fn header(file: &[u8]) -> Result<Header, PhotoError> {
    let brands = content_of(file, b"ftyp").unwrap_or_default().as_chunks::<4>().0;
    if !brands.iter().any(|brand| matches!(brand, b"mif1" | b"heic" | b"heix" | b"avif")) {
        return Err(PhotoError::Unsupported(
            "this is a video or a raw file; send a photo, such as a JPEG",
        ));
    }
    let properties = || content_of(content_of(meta(file)?, b"iprp")?, b"ipco");
    let properties = properties().ok_or_else(|| damaged(CUT_OFF))?;
    let of = |wanted: &'static [u8]| {
        boxes(properties).filter_map(move |it| it.1.filter(|_| it.0 == wanted))
    };
    let side = |content, at| bytes_at(content, at).map_or(0, u32::from_be_bytes);
    let sizes = of(b"ispe").map(|content| (side(content, 4), side(content, 8)));
    let (width, height) =
        sizes.max_by_key(|it| u64::from(it.0) * u64::from(it.1)).unwrap_or_default();
    // A count of channels, and then the bits of each.
    let is_deep = of(b"pixi").any(|content| content.iter().skip(5).any(|&bits| bits > 8));
    let has_alpha = of(b"auxC").any(|it| it.ends_with(b":alpha\0") || it.ends_with(b"auxid:1\0"));
    let (encoding, planes) = match of(b"av1C").next() {
        Some(_) => (Encoding::Avif, 7.0),
        None => (Encoding::Heic, 4.0),
    };
    let scratch = (planes + f32::from(u8::from(has_alpha)) * 4.0) * if is_deep { 2.5 } else { 1.0 };
    Ok(Header::new(encoding, (width, height), 3, scratch))
}

/// How much of it is coded images. A motion photo has its video in another box.
pub fn coded_length(file: &[u8]) -> Option<usize> {
    content_of(file, b"mdat").map(<[u8]>::len)
}

/// Whether zeros stand in for a part of a coded image, which its decoder would paint over. HEVC never
/// has three in a row, and even a blank AVIF of 12 megapixels has no more.
pub fn has_hole(file: &[u8]) -> bool {
    let mut streams = streams(file).unwrap_or_default().into_iter();
    streams.any(|(_, stream)| memchr::memmem::find(stream, &[0; 128]).is_some())
}

/// Each image that is coded in HEVC, as its parameter sets and then its own units.
pub fn hevc_images(file: &[u8]) -> Vec<Vec<&[u8]>> {
    let (streams, configurations) =
        streams(file).zip(hevc_configurations(file)).unwrap_or_default();
    // An image in several pieces may have a unit across two of them.
    let whole = streams.chunk_by(|a, b| a.0 == b.0).filter(|pieces| pieces.len() == 1).flatten();
    whole.filter_map(|(id, stream)| units(configurations.get(id)?, stream)).collect()
}

fn units<'a>(mut configuration: &'a [u8], mut stream: &'a [u8]) -> Option<Vec<&'a [u8]>> {
    let counted = |rest: &mut &'a [u8], bytes| {
        let length = number(rest, bytes)? as usize;
        rest.split_off(..length)
    };
    let (length_bytes, mut units) = ((configuration.split_off(..22)?[21] & 3) + 1, Vec::new());
    for _ in 0..number(&mut configuration, 1)? {
        // The first of these bytes is the units' type.
        for _ in 0..number(&mut configuration, 3)? & 0xffff {
            units.push(counted(&mut configuration, 2)?);
        }
    }
    units.extend(iter::from_fn(|| counted(&mut stream, length_bytes)).take(MOST_PARTS));
    Some(units)
}

/// By the id of the image that each is for.
fn hevc_configurations(file: &[u8]) -> Option<HashMap<u64, &[u8]>> {
    let parts = content_of(meta(file)?, b"iprp")?;
    let properties = Vec::from_iter(boxes(content_of(parts, b"ipco")?));
    let (rest, mut found) = (&mut content_of(parts, b"ipma")?, HashMap::new());
    let [version, _, _, flags] = *rest.split_off(..4)?.first_chunk()?;
    let (index_bytes, mask) = if flags & 1 == 0 { (1, 0x7f) } else { (2, 0x7fff) };
    for _ in 0..number(rest, 4)? {
        let id = number(rest, if version == 0 { 2 } else { 4 })?;
        for _ in 0..number(rest, 1)? {
            let index = (number(rest, index_bytes)? as usize & mask).checked_sub(1);
            if let Some(&(b"hvcC", Some(content))) = index.and_then(|it| properties.get(it)) {
                found.insert(id, content);
            }
        }
    }
    Some(found)
}

fn number(rest: &mut &[u8], bytes: u8) -> Option<u64> {
    rest.try_get_uint(usize::from(bytes).min(8)).ok()
}

/// The pieces of each coded image, with its id.
fn streams(file: &[u8]) -> Option<Vec<(u64, &[u8])>> {
    let (list, mut places) = (content_of(meta(file)?, b"iinf")?, content_of(meta(file)?, b"iloc")?);
    let id_if_coded = |(_, entry): (_, Option<&[u8]>)| {
        let (version, mut rest) = (*entry?.first()?, entry?.get(4..)?);
        let id = number(&mut rest, if version < 3 { 2 } else { 4 })?;
        matches!(rest.get(2..6)?, b"hvc1" | b"av01").then_some(id)
    };
    let entries = list.get(if *list.first()? == 0 { 6 } else { 8 }..)?;
    let ids: HashSet<_> = boxes(entries).filter_map(id_if_coded).collect();

    let [version, _, _, _, first, second] = *places.split_off(..6)?.first_chunk()?;
    let [offset, length, base] = [first >> 4, first & 15, second >> 4];
    let (id, index) = (if version < 2 { 2 } else { 4 }, if version == 0 { 0 } else { second & 15 });
    let (rest, mut streams) = (&mut places, Vec::new());
    for _ in 0..number(rest, id)? {
        let item = number(rest, id)?;
        let is_coded = ids.contains(&item);
        let is_in_file = version == 0 || number(rest, 2)? & 15 == 0;
        let (_other_file, base) = (number(rest, 2)?, number(rest, base)?);
        for _ in 0..number(rest, 2)? {
            let (_, start) = (number(rest, index)?, base.checked_add(number(rest, offset)?)?);
            let length = number(rest, length)? as usize;
            if is_coded && is_in_file && length > 0 {
                streams.push((item, file.get(start as usize..)?.get(..length)?));
            }
        }
    }
    Some(streams)
}
