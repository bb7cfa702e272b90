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

    /// The index of the top left pixel of one channel of the tile for `slot`.
    pub fn corner(&self, slot: usize, channel: usize) -> usize {
        if self.stacked {
            return (slot * self.image.channels + channel) * self.tile_height * self.tile_width;
        }
        let top = slot / self.columns * self.tile_height;
        let left = slot % self.columns * self.tile_width;
        channel * self.image.plane() + top * self.image.width + left
    }

    /// From the start of one row of a tile to the start of the next.
    pub fn stride(&self) -> usize {
        if self.stacked { self.tile_width } else { self.image.width }
    }
}
