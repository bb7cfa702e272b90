//! Where each member's tile goes in a parity query.

use crate::manifest::require;
use crate::tensor::Size;

/// Tiles fill the grid row by row, and pixels that are left over stay black.
#[derive(Clone, Copy, Debug)]
pub struct Grid {
    pub image: Size,
    pub rows: usize,
    pub columns: usize,
    pub tile_height: usize,
    pub tile_width: usize,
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
        Ok(Self { image, rows, columns, tile_height: height / rows, tile_width: width / columns })
    }

    /// The index, within one channel, of the top left pixel of the tile for `slot`.
    pub fn corner(&self, slot: usize) -> usize {
        let top = slot / self.columns * self.tile_height;
        let left = slot % self.columns * self.tile_width;
        top * self.image.width + left
    }
}
