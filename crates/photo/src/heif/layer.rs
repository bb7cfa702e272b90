//! A photo's colours or its alpha: one coded image, or a grid of them (ISO/IEC 23008-12).

use std::ops::Range;
use std::sync::Mutex;

use super::boxes::{self, Items};
use super::planes::Planes;
use super::threads;
use crate::file::bytes_at;
use crate::{PhotoError, damaged};

/// A coded image: its configuration, which is named for its codec, and its data.
pub struct Tile<'a> {
    pub id: u64,
    pub configuration: boxes::Property<'a>,
    pub data: boxes::Pieces<'a>,
}

impl<'a> Tile<'a> {
    /// Every coded image of a file, whatever it is for.
    pub fn all(file: &'a [u8]) -> Vec<Self> {
        let (Some(items), Some(ids)) = (Items::of(file), boxes::coded_images(file)) else {
            return Vec::new();
        };
        ids.into_keys()
            .filter_map(|id| Self::of(&items, id, &boxes::properties_of(file, id)?))
            .collect()
    }

    fn of(items: &Items<'a>, id: u64, properties: &[boxes::Property<'a>]) -> Option<Self> {
        let name = match items.kind(id)? {
            b"av01" => b"av1C",
            b"hvc1" => b"hvcC",
            _ => return None,
        };
        let configuration = *properties.iter().find(|it| it.0 == name)?;
        Some(Self { id, configuration, data: items.data(id)? })
    }
}

pub struct Layer<'a> {
    pub tiles: Vec<Tile<'a>>,
    /// Its columns, and its width and height.
    grid: Option<(usize, [usize; 2])>,
}

impl<'a> Layer<'a> {
    /// `None` for any other layout, such as an overlay or tiles that each have a crop of their own.
    pub fn of(file: &'a [u8], id: u64) -> Option<Self> {
        let (items, own) = (Items::of(file)?, boxes::properties_of(file, id)?);
        let tile = |id| {
            let properties = boxes::properties_of(file, id)?;
            let mut steps = properties.iter().filter(|it| boxes::is_transformation(it));
            Tile::of(&items, id, &properties).filter(|_| steps.all(|it| own.contains(it)))
        };
        if items.kind(id)? != b"grid" {
            return Some(Self { tiles: vec![tile(id)?], grid: None });
        }
        let description = items.data(id)?.concat();
        let [_version, flags, rows, columns] = bytes_at(&description, 0)?.map(usize::from);
        let side = |axis: usize| match flags & 1 {
            0 => bytes_at(&description, 4 + 2 * axis).map(|it| u16::from_be_bytes(it).into()),
            _ => bytes_at(&description, 4 + 4 * axis).map(u32::from_be_bytes),
        };
        let size = [side(0)?, side(1)?];
        // Memory was set aside for the size that its properties give.
        let stated = own.iter().find(|it| it.0 == b"ispe")?.1.get(4..12)?;
        let tiles = boxes::tiles_of(file, id).into_iter().map(tile).collect::<Option<Vec<_>>>()?;
        (stated == size.map(u32::to_be_bytes).as_flattened()
            && tiles.len() == (rows + 1) * (columns + 1))
            .then(|| Self { tiles, grid: Some((columns + 1, size.map(|it| it as usize))) })
    }

    /// Only the first tile is decoded, and those that the `wanted` columns and rows need, which depend
    /// on the layer's size. They are joined before their colours are enlarged, so that no seam shows.
    pub fn planes(
        &self,
        wanted: impl FnOnce([usize; 2]) -> Result<[Range<usize>; 2], PhotoError>,
        decode: impl Fn(&Tile) -> Result<Planes, PhotoError> + Sync,
    ) -> Result<Planes, PhotoError> {
        let Some((columns, size)) = self.grid else { return decode(&self.tiles[0]) };
        let first = decode(&self.tiles[0])?;
        let (counts, pitch) = ([columns, self.tiles.len() / columns], first.size());
        let halvings = first.sampling.halvings.unwrap_or_default();
        let fits = |axis: usize| {
            counts[axis] * pitch[axis] >= size[axis]
                && (counts[axis] == 1 || pitch[axis] % (1 << halvings[axis]) == 0)
        };
        let (sampling, whole) = (first.sampling, Mutex::new(first.blank(size)));
        let place = |index: usize| [index % columns, index / columns];
        let paste = |index: usize, tile: Planes| {
            if !(fits(0) && fits(1)) || (tile.size(), tile.sampling) != (pitch, sampling) {
                return Err(damaged("its tiles do not fit together"));
            }
            whole.lock().unwrap().paste(&tile, place(index));
            Ok(())
        };
        paste(0, first)?;
        let wanted = wanted(size)?;
        // A pixel's colours may come in part from its neighbour's.
        let is_needed = |&index: &usize| {
            wanted.iter().zip(place(index)).zip(pitch).all(|((wanted, place), pitch)| {
                place * pitch <= wanted.end && wanted.start <= (place + 1) * pitch
            })
        };
        let needed = (1..self.tiles.len()).filter(is_needed);
        threads::share(needed, |index| paste(index, decode(&self.tiles[index])?))?;
        Ok(whole.into_inner().unwrap())
    }
}
