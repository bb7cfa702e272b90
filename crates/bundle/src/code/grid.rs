//! Where each member's tile goes in a parity query.

use crate::manifest::require;
use crate::tensor::Size;

/// In a mosaic tiles fill the grid row by row, and pixels that are left over stay black. In a stack
/// they follow one another.
#[derive(Clone, Copy, Debug)]
pub struct Grid {
    pub image: Size,
    pub rows: usize,
    pub columns: usize,
    pub tile_height: usize,
    pub tile_width: usize,
    stacked: bool,
}

impl Grid {
    /// The squarest grid that holds k: 1x2, 2x2, 2x3, 3x3 and so on.
    pub fn new(image: Size, k: usize) -> Result<Self, String> {
        let columns = (k - 1).isqrt() + 1;
        let rows = k.div_ceil(columns);
        let Size { height, width, .. } = image;
        require!(
            height >= rows && width >= columns,
            "an image of {height}x{width} is too small for {k} tiles"
        );
        let (tile_height, tile_width) = (height / rows, width / columns);
        Ok(Self { image, rows, columns, tile_height, tile_width, stacked: false })
    }

    pub fn stacked(self) -> Self {
        Self { stacked: true, ..self }
    }

    /// The rows of one channel of the tile for `slot`.
    pub fn tile_rows<'a>(
        &self,
        parity: &'a mut [u8],
        slot: usize,
        channel: usize,
    ) -> impl Iterator<Item = &'a mut [u8]> + use<'a> {
        let Self { image, columns, tile_height, tile_width, .. } = *self;
        let (corner, stride) = if self.stacked {
            ((slot * image.channels + channel) * tile_height * tile_width, tile_width)
        } else {
            let (top, left) = (slot / columns * tile_height, slot % columns * tile_width);
            (channel * image.plane() + top * image.width + left, image.width)
        };
        parity[corner..].chunks_mut(stride).take(tile_height).map(move |row| &mut row[..tile_width])
    }
}
