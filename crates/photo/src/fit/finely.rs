//! Resizes a reduced JPEG in 16 bits, as it has too few lines to average out a rounding between the passes.

use std::ops::Range;

use fast_image_resize::images::{Image, ImageRef};
use fast_image_resize::{FilterType, PixelType, ResizeAlg, ResizeOptions, Resizer};
use tailcut_bundle::manifest::Interpolation;

use super::{Line, Span};

pub struct FineResizer {
    /// Across and down: the pixels that are read, and the span within those.
    axes: [(Range<u32>, Span); 2],
    interpolation: Interpolation,
    planes: Vec<Vec<u16>>,
}

impl FineResizer {
    pub(super) fn new(
        axes: [(Range<u32>, Span); 2],
        interpolation: Interpolation,
        channels: usize,
    ) -> Self {
        let plane = |_| Vec::with_capacity(axes[0].0.len() * axes[1].0.len());
        Self { planes: (0..channels).map(plane).collect(), axes, interpolation }
    }

    pub fn take(&mut self, line: Line) {
        let [(columns, _), (rows, _)] = &self.axes;
        if rows.contains(&(line.row as u32)) {
            for (plane, values) in self.planes.iter_mut().zip(line.planes) {
                let values = &values[columns.start as usize - line.left..][..columns.len()];
                plane.extend(values.iter().map(|&value| u16::from(value) << 8));
            }
        }
    }

    pub fn finish(self) -> Vec<Vec<u8>> {
        let [(columns, across), (rows, down)] = self.axes;
        let filter = match self.interpolation {
            Interpolation::Bilinear => FilterType::Bilinear,
            Interpolation::Bicubic => FilterType::CatmullRom,
            _ => FilterType::Lanczos3,
        };
        let options = ResizeOptions::new().resize_alg(ResizeAlg::Convolution(filter)).crop(
            across.start,
            down.start,
            across.length,
            down.length,
        );
        let resized = |plane: &Vec<u16>| {
            let (width, height) = (columns.len() as u32, rows.len() as u32);
            let source = ImageRef::new(width, height, bytemuck::cast_slice(plane), PixelType::U16);
            let mut target = Image::new(across.count, down.count, PixelType::U16);
            Resizer::new()
                .resize(&source.expect("every line that is read has come"), &mut target, &options)
                .expect("the crop lies within the image");
            let narrow = |&value| (u16::from_ne_bytes(value).saturating_add(128) >> 8) as u8;
            target.buffer().as_chunks().0.iter().map(narrow).collect()
        };
        self.planes.iter().map(resized).collect()
    }
}
