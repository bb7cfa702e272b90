//! Crops, turns and mirrors a photo as its file says to (ISO/IEC 23008-12).
//!
//! Every release of libheif can turn one. But 1.15 cannot mirror 10 bits, and 1.23 takes an image that
//! is much larger than its crop for a bomb.

use std::ops::Range;

use image::RgbImage;

use super::boxes::Property;
use crate::file::bytes_at;

pub fn is_beyond_libheif(steps: &[Property]) -> bool {
    steps.iter().any(|step| step.0 != b"irot")
}

/// Where the upright photo lies in the coded one.
#[derive(Clone)]
pub struct View {
    /// Across and down the upright photo: the coded pixels that it has, and whether they run backwards.
    axes: [(Range<usize>, bool); 2],
    is_sideways: bool,
}

impl View {
    /// Of a coded photo of this size. `None` if a step makes no sense.
    pub fn new(size: [usize; 2], steps: &[Property]) -> Option<Self> {
        let mut view = Self { axes: size.map(|side| (0..side, false)), is_sideways: false };
        for &(name, content) in steps {
            let (code, size) = (usize::from(*content.first()?), view.size());
            match name {
                // Each quarter is against the clock.
                b"irot" => (0..code & 3).for_each(|_| {
                    view.axes.reverse();
                    view.axes[1].1 ^= true;
                    view.is_sideways ^= true;
                }),
                b"imir" => view.axes[1 - (code & 1)].1 ^= true,
                _ => view = view.cropped([kept(content, 0, size[0])?, kept(content, 1, size[1])?]),
            }
        }
        Some(view)
    }

    pub fn size(&self) -> [u32; 2] {
        self.axes.each_ref().map(|it| it.0.len() as u32)
    }

    /// To these columns and rows of the upright photo.
    pub fn cropped(&self, part: [Range<usize>; 2]) -> Self {
        let axes = [0, 1].map(|axis| match (&self.axes[axis], &part[axis]) {
            ((all, false), kept) => (all.start + kept.start..all.start + kept.end, false),
            ((all, true), kept) => (all.end - kept.end..all.end - kept.start, true),
        });
        Self { axes, ..*self }
    }

    /// The columns and rows of the coded photo that it shows.
    pub fn coded_part(&self) -> [Range<usize>; 2] {
        [0, 1].map(|axis| self.axes[axis ^ usize::from(self.is_sideways)].0.clone())
    }

    /// Draws it in a `strip` of its height, from the column `left` on. `fill` gives the coded photo's
    /// pixels from a column and row on.
    pub fn draw(
        &self,
        strip: &mut RgbImage,
        left: usize,
        mut fill: impl FnMut([usize; 2], &mut [[u8; 3]]),
    ) {
        let ([columns, rows], stride) = (self.coded_part(), strip.width() as usize);
        let (pixels, mut line) =
            (&mut strip.as_chunks_mut().0[left..], vec![[0; 3]; columns.len()]);
        let [across, down] = [0, 1].map(|axis| self.axes[axis ^ usize::from(self.is_sideways)].1);
        for (index, row) in rows.clone().enumerate() {
            fill([columns.start, row], &mut line);
            if across {
                line.reverse();
            }
            let index = if down { rows.len() - 1 - index } else { index };
            if self.is_sideways {
                let column = pixels[index..].chunks_mut(stride);
                column.zip(&line).for_each(|(to, from)| to[0] = *from);
            } else {
                pixels[index * stride..][..line.len()].copy_from_slice(&line);
            }
        }
    }
}

/// A crop is four fractions: its width and height, and how far its middle is from the photo's.
fn kept(crop: &[u8], axis: usize, side: u32) -> Option<Range<usize>> {
    let number = |at| bytes_at(crop, at).map(|it| f64::from(i32::from_be_bytes(it)));
    let fraction = |index: usize| Some(number(8 * index)? / number(8 * index + 4)?);
    let (length, offset) = (fraction(axis)?, fraction(2 + axis)?);
    // As in libheif, a corner between pixels moves left and down.
    let start = ((f64::from(side) - length) / 2.0 + offset + [0.0, 0.5][axis]).floor();
    let kept = start as usize..side.min((start + length).round() as u32) as usize;
    (!kept.is_empty()).then_some(kept)
}
