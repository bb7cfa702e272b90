//! The parts of a HEIC or AVIF file, found without decoding any of them.

use std::collections::{HashMap, HashSet};
use std::iter;

use bytes::Buf;

use super::planes::{Colours, ODD_COLOURS};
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

/// The header of the file's largest image. The others are tiles, thumbnails and maps of depth or gain.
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
    let has_alpha = of(b"auxC").any(is_alpha);
    let encoding = if of(b"av1C").next().is_some() { Encoding::Avif } else { Encoding::Heic };
    let main = MainImage::of(file).unwrap_or_default();
    if main.has_odd_colours {
        return Err(PhotoError::Unsupported(ODD_COLOURS));
    }
    // The most that libheif 1.15 or 1.23 was seen to hold (journal 2134).
    let planes = match (main.is_deep, main.has_quartered_colour) {
        (false, true) => 4,
        (false, false) => 6,
        (true, true) => 9,
        (true, false) => 13,
    };
    let codec = if encoding == Encoding::Avif { 5 << u8::from(main.is_deep) } else { 0 };
    let scratch = planes + codec + 3 * u8::from(!main.has_tiles) + 4 * u8::from(has_alpha);
    Ok(Header {
        has_tiles: main.has_tiles,
        ..Header::new(encoding, (width, height), 3, scratch.into())
    })
}

/// How the photo itself is coded, or its first tile.
#[derive(Default)]
pub struct MainImage<'a> {
    pub id: u64,
    pub coded_id: u64,
    pub is_grey: bool,
    /// Its colours have been multiplied by its alpha.
    pub is_premultiplied: bool,
    /// libheif would convert them as if they were of another kind.
    has_odd_colours: bool,
    /// In the full range.
    pub is_ycgco: bool,
    /// The bytes whose first bit says that it uses the full range of values: its own, then its tile's.
    pub range_flags: Vec<&'a u8>,
    /// They count for more than its stream's.
    pub colours: Option<Colours>,
    is_deep: bool,
    has_quartered_colour: bool,
    has_tiles: bool,
}

impl<'a> MainImage<'a> {
    pub fn of(file: &'a [u8]) -> Option<Self> {
        let (version, mut primary) = content_of(meta(file)?, b"pitm")?.split_at_checked(4)?;
        let id = number(&mut primary, id_bytes(version[0]))?;
        let tile = references(file).find(|it| it.name == b"dimg" && it.from == id).map(|it| it.to);
        let coded_id = tile.unwrap_or(id);
        let properties = [properties_of(file, id)?, properties_of(file, coded_id)?].concat();
        let (is_grey, has_quartered_colour, is_deep) =
            properties.iter().find_map(|&(name, content)| match name {
                b"hvcC" => bytes_at(content, 16)
                    .map(|[colour, bits]| (colour & 3 == 0, colour & 3 <= 1, bits & 7 > 0)),
                b"av1C" => content.get(2).map(|it| (it & 16 != 0, it & 4 != 0, it & 64 != 0)),
                _ => None,
            })?;
        let colours = properties.iter().filter(|it| it.0 == b"colr" && it.1.starts_with(b"nclx"));
        let range_flags = colours.clone().filter_map(|it| it.1.get(10)).collect();
        // The matrices are numbered in ITU-T H.273.
        let is_odd = |it: [u8; 3]| matches!(it, [0, 0, ..0x80] | [0, 8 | 10 | 11 | 13..=17, _]);
        let matrices = colours.clone().filter_map(|it| bytes_at(it.1, 8)).filter(|_| !is_grey);
        let is_unusual = matrices.clone().any(is_odd);
        let is_ycgco =
            is_unusual && matrices.into_iter().all(|it| matches!(it, [0, 8, 0x80..=0xFF]));
        let colours = colours.into_iter().find_map(|(_, content)| {
            let number = |at| bytes_at(content, at).map(u16::from_be_bytes);
            let has_full_range = *content.get(10)? >= 0x80;
            Some(Colours { primaries: number(4)?, matrix: number(8)?, has_full_range })
        });
        Some(Self {
            id,
            coded_id,
            is_grey,
            is_premultiplied: references(file).any(|it| it.name == b"prem" && it.from == id),
            has_odd_colours: is_unusual && !is_ycgco,
            is_ycgco,
            range_flags,
            colours,
            is_deep,
            has_quartered_colour,
            has_tiles: tile.is_some(),
        })
    }

    /// The id of its map of alpha.
    pub fn alpha(&self, file: &[u8]) -> Option<u64> {
        let maps = references(file).filter(|it| it.name == b"auxl" && it.to == self.id);
        let mut maps = maps.filter_map(|it| Some((it.from, properties_of(file, it.from)?)));
        Some(maps.find(|map| map.1.iter().any(|it| it.0 == b"auxC" && is_alpha(it.1)))?.0)
    }

    /// Its crops, turns and mirrorings, in their order.
    pub fn transformations(&self, file: &'a [u8]) -> Vec<Property<'a>> {
        let mut own = properties_of(file, self.id).unwrap_or_default();
        own.retain(is_transformation);
        own
    }

    /// The indices that name those, and its alpha's.
    pub fn own_transformations(&self, file: &'a [u8]) -> Vec<&'a [u8]> {
        let of = |layer| associations(file, move |id| id == layer, 1);
        let theirs = self.layers(file).into_iter().filter_map(of).flatten();
        theirs.filter(|it| is_transformation(&it.1)).map(|it| it.0).collect()
    }

    /// The indices by which its tiles, and its alpha's, repeat the turn or crop of the whole photo.
    pub fn repeated_transformations(&self, file: &'a [u8]) -> Vec<&'a [u8]> {
        let (grids, own) = (self.layers(file), self.transformations(file));
        let parts = references(file)
            .filter(|it| it.name == b"dimg" && it.count > 1 && grids.contains(&it.from));
        let tiles: HashSet<_> = parts.flat_map(Reference::targets).collect();
        let theirs = associations(file, |id| tiles.contains(&id), tiles.len()).unwrap_or_default();
        theirs.into_iter().filter(|it| own.contains(&it.1)).map(|it| it.0).collect()
    }

    /// Itself, and its maps of alpha, depth or gain.
    fn layers(&self, file: &[u8]) -> HashSet<u64> {
        let maps = references(file).filter(|it| it.name == b"auxl" && it.to == self.id);
        maps.map(|it| it.from).chain([self.id]).collect()
    }
}

pub fn tiles_of(file: &[u8], grid: u64) -> Vec<u64> {
    let tiles = references(file).find(|it| it.name == b"dimg" && it.from == grid);
    tiles.into_iter().flat_map(Reference::targets).collect()
}

/// Whether another image is made of it, as a grid is of its tiles.
pub fn is_a_part(file: &[u8], id: u64) -> bool {
    references(file).filter(|it| it.name == b"dimg").flat_map(Reference::targets).any(|it| it == id)
}

fn is_alpha(kind: &[u8]) -> bool {
    kind.ends_with(b":alpha\0") || kind.ends_with(b"auxid:1\0")
}

pub fn is_transformation(property: &Property) -> bool {
    matches!(property.0, b"irot" | b"imir" | b"clap")
}

/// From one item to `count` others, of which `to` is the first.
pub struct Reference<'a> {
    pub name: &'a [u8],
    pub count: u64,
    from: u64,
    to: u64,
    /// The others' ids, and the bytes in each.
    more: (&'a [u8], u8),
}

impl Reference<'_> {
    fn targets(self) -> impl Iterator<Item = u64> {
        let (mut rest, bytes) = self.more;
        iter::once(self.to).chain(iter::from_fn(move || number(&mut rest, bytes)))
    }
}

pub fn references(file: &[u8]) -> impl Iterator<Item = Reference<'_>> {
    let list = meta(file).and_then(|it| content_of(it, b"iref")?.split_at_checked(4));
    let (version, list) = list.unwrap_or_default();
    boxes(list).filter_map(move |(name, content)| {
        let (rest, id) = (&mut content?, id_bytes(version[0]));
        let (from, count) = (number(rest, id)?, number(rest, 2)?);
        Some(Reference { name, from, count, to: number(rest, id)?, more: (rest, id) })
    })
}

/// Its name and content.
pub type Property<'a> = (&'a [u8], &'a [u8]);

pub fn properties_of(file: &[u8], item: u64) -> Option<Vec<Property<'_>>> {
    Some(associations(file, |id| id == item, 1)?.into_iter().map(|it| it.1).collect())
}

/// The properties of so many wanted `items`, each with the bytes of the index that names it.
fn associations(
    file: &[u8],
    is_wanted: impl Fn(u64) -> bool,
    mut items: usize,
) -> Option<Vec<(&[u8], Property<'_>)>> {
    let parts = content_of(meta(file)?, b"iprp")?;
    let all = Vec::from_iter(boxes(content_of(parts, b"ipco")?));
    let rest = &mut content_of(parts, b"ipma")?;
    let [version, _, _, flags] = *rest.split_off(..4)?.first_chunk()?;
    let (index_bytes, mask) = if flags & 1 == 0 { (1, 0x7f) } else { (2, 0x7fff) };
    let mut found = Vec::new();
    for _ in 0..number(rest, 4)?.min(MOST_PARTS as u64) {
        let (id, count) = (number(rest, id_bytes(version))?, number(rest, 1)? as usize);
        let indices = rest.split_off(..count * usize::from(index_bytes))?;
        if !is_wanted(id) {
            continue;
        }
        for bytes in indices.chunks(index_bytes.into()) {
            let index = number(&mut { bytes }, index_bytes)? as usize & mask;
            if let Some(&(name, content)) = index.checked_sub(1).and_then(|at| all.get(at)) {
                found.push((bytes, (name, content?)));
            }
        }
        items -= 1;
        if items == 0 {
            return Some(found);
        }
    }
    None
}

fn id_bytes(version: u8) -> u8 {
    if version == 0 { 2 } else { 4 }
}

/// How much of it is coded images. A motion photo has its video in another box.
pub fn coded_length(file: &[u8]) -> Option<usize> {
    content_of(file, b"mdat").map(<[u8]>::len)
}

/// Whether a coded image lies beyond the file's end. New releases of libheif leave out such a tile.
pub fn is_cut_off(file: &[u8]) -> bool {
    streams(file).is_none()
}

/// Whether zeros stand in for a part of a coded image, which its decoder would paint over. HEVC never
/// has three in a row, and even a blank AVIF of 12 megapixels has no more.
pub fn has_hole(file: &[u8]) -> bool {
    let mut streams = streams(file).unwrap_or_default().into_iter();
    streams.any(|(_, stream)| memchr::memmem::find(stream, &[0; 128]).is_some())
}

/// Whether a grey AV1 image uses the full range of values. Its sequence header ends with that
/// flag, one more, a one, and zeros.
pub fn grey_av1_has_full_range(file: &[u8], id: u64) -> Option<bool> {
    const SEQUENCE_HEADER: u8 = 1;

    let (_, mut rest) = streams(file)?.into_iter().find(|it| it.0 == id)?;
    loop {
        let [kind, length @ ..128] = *rest.split_off(..2)? else { return None };
        let content = rest.split_off(..length.into())?;
        if kind >> 3 == SEQUENCE_HEADER {
            let end = u16::from_be_bytes(*content.last_chunk()?);
            return Some(end.checked_shr(end.trailing_zeros() + 2)? & 1 == 1);
        }
    }
}

/// An HEVC image's parameter sets, and then its own units.
pub fn units<'a>(mut configuration: &'a [u8], mut stream: &'a [u8]) -> Option<Vec<&'a [u8]>> {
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

fn number(rest: &mut &[u8], bytes: u8) -> Option<u64> {
    rest.try_get_uint(usize::from(bytes).min(8)).ok()
}

/// Each item's id, its kind, and the byte of flags that may hide it.
fn items(file: &[u8]) -> Option<impl Iterator<Item = (u64, &[u8], &u8)>> {
    let list = content_of(meta(file)?, b"iinf")?;
    let entries = boxes(list.get(if *list.first()? == 0 { 6 } else { 8 }..)?);
    Some(entries.filter_map(|(_, entry)| {
        let ([version, _, _, flags], mut rest) = entry?.split_first_chunk()?;
        let id = number(&mut rest, if *version < 3 { 2 } else { 4 })?;
        Some((id, rest.get(2..6)?, flags))
    }))
}

/// Each coded image's id, and the byte of flags that may hide it.
pub fn coded_images(file: &[u8]) -> Option<HashMap<u64, &u8>> {
    let coded = items(file)?.filter(|it| matches!(it.1, b"hvc1" | b"av01"));
    Some(coded.map(|(id, _, flags)| (id, flags)).collect())
}

/// A piece of an item's data. A length of 0 means all that is left.
struct Extent {
    item: u64,
    /// What `start` counts from: [`IN_FILE`], [`IN_META`] or another item.
    origin: u64,
    start: usize,
    length: usize,
}

const IN_FILE: u64 = 0;
const IN_META: u64 = 1;

/// Gives each to `take`, until that fails.
fn each_extent(file: &[u8], mut take: impl FnMut(Extent) -> Option<()>) -> Option<()> {
    let mut places = content_of(meta(file)?, b"iloc")?;
    let [version, _, _, _, first, second] = *places.split_off(..6)?.first_chunk()?;
    let [offset, length, base] = [first >> 4, first & 15, second >> 4];
    let (id, index) = (if version < 2 { 2 } else { 4 }, if version == 0 { 0 } else { second & 15 });
    let rest = &mut places;
    for _ in 0..number(rest, id)? {
        let item = number(rest, id)?;
        let origin = if version == 0 { IN_FILE } else { number(rest, 2)? & 15 };
        let (_other_file, base) = (number(rest, 2)?, number(rest, base)?);
        for _ in 0..number(rest, 2)? {
            let (_, start) = (number(rest, index)?, base.checked_add(number(rest, offset)?)?);
            let (start, length) = (start as usize, number(rest, length)? as usize);
            take(Extent { item, origin, start, length })?;
        }
    }
    Some(())
}

/// The pieces of each coded image, with its id.
fn streams(file: &[u8]) -> Option<Vec<(u64, &[u8])>> {
    let (ids, mut streams) = (coded_images(file)?, Vec::new());
    each_extent(file, |Extent { item, origin, start, length }| {
        if ids.contains_key(&item) && origin == IN_FILE && length > 0 {
            streams.push((item, file.get(start..)?.get(..length)?));
        }
        Some(())
    })?;
    Some(streams)
}

/// Each item's kind, and the pieces of its data if they can all be found.
pub struct Items<'a>(HashMap<u64, (&'a [u8], Option<Pieces<'a>>)>);

pub type Pieces<'a> = Vec<&'a [u8]>;

impl<'a> Items<'a> {
    pub fn of(file: &'a [u8]) -> Option<Self> {
        let mut all = HashMap::from_iter(items(file)?.map(|it| (it.0, (it.1, Some(Vec::new())))));
        let in_meta = content_of(meta(file)?, b"idat");
        each_extent(file, |Extent { item, origin, start, length }| {
            let within = [(IN_FILE, Some(file)), (IN_META, in_meta)];
            let rest =
                within.into_iter().find(|it| it.0 == origin).and_then(|it| it.1?.get(start..));
            let piece = rest.and_then(|it| if length == 0 { Some(it) } else { it.get(..length) });
            match (all.get_mut(&item), piece) {
                (Some((_, Some(pieces))), Some(piece)) => pieces.push(piece),
                (Some((_, pieces)), _) => *pieces = None,
                (None, _) => {}
            }
            Some(())
        })?;
        Some(Self(all))
    }

    pub fn kind(&self, id: u64) -> Option<&'a [u8]> {
        Some(self.0.get(&id)?.0)
    }

    pub fn data(&self, id: u64) -> Option<Pieces<'a>> {
        self.0.get(&id)?.1.clone()
    }
}
