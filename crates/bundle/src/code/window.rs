//! The encoder for a parity model that is made of the model's own weights: each tile is a window
//! of its member, cut out and perhaps shrunk.

use fast_image_resize::images::{Image, ImageRef};
use fast_image_resize::{FilterType, PixelType, ResizeAlg, ResizeOptions, Resizer};

use crate::manifest::require;
use crate::tensor::Size;

#[derive(Debug)]
pub struct Window {
    image: Size,
    /// Top, left, height and width.
    window: [usize; 4],
    tile: [usize; 2],
}

impl Window {
    pub fn new(image: Size, window: [usize; 4], tile: [usize; 2]) -> Result<Self, String> {
        let [top, left, height, width] = window;
        require!(
            top.saturating_add(height) <= image.height && left.saturating_add(width) <= image.width,
            "the `window` {window:?} reaches beyond the image"
        );
        require!(
            (1..=height).contains(&tile[0]) && (1..=width).contains(&tile[1]),
            "the `tile` {tile:?} is empty, or larger than its `window`"
        );
        Ok(Self { image, window, tile })
    }

    /// Whether its tiles are shrunk, and not only cut out.
    pub fn shrinks(&self) -> bool {
        self.tile != self.window[2..]
    }

    pub fn encode(&self, members: &[&[u8]], parity: &mut [u8]) {
        let [top, left, height, width] = self.window.map(|pixels| pixels as f64);
        // Plain interpolation, which aliases: a network loses more to blur than to that.
        let options = ResizeOptions::new()
            .resize_alg(ResizeAlg::Interpolation(FilterType::CatmullRom))
            .crop(left, top, width, height);
        let [rows, columns] = [self.image.height, self.image.width].map(|side| side as u32);
        let [tile_rows, tile_columns] = self.tile.map(|side| side as u32);

        let mut resizer = Resizer::new();
        let planes = members.iter().flat_map(|member| member.chunks_exact(self.image.plane()));
        for (from, to) in planes.zip(parity.chunks_exact_mut(self.tile[0] * self.tile[1])) {
            let from = ImageRef::new(columns, rows, from, PixelType::U8).expect("a whole plane");
            let mut to = Image::from_slice_u8(tile_columns, tile_rows, to, PixelType::U8)
                .expect("a whole plane");
            resizer.resize(&from, &mut to, &options).expect("the window lies within the image");
        }
    }
}
