//! From the planes that a codec gives to red, green and blue.
//!
//! AV1 and HEVC fix every sample of those planes, so these pixels do not depend on the decoder. Stored
//! bundles' answers do depend on each step here, and on its rounding (journal 3121).

use std::ops::Range;

use image::RgbImage;

use crate::{PhotoError, damaged};

/// A factor has this many binary places for samples of 8 bits, and one more for each further bit.
const PLACES: u32 = 13;
/// The matrix under which the planes are green, blue and red.
const IDENTITY: u16 = 0;
/// The shares of red and of blue in luma.
const BT_601: [f64; 2] = [0.299, 0.114];
const BT_709: [f64; 2] = [0.2126, 0.0722];
const BT_2020: [f64; 2] = [0.2627, 0.0593];

/// What the samples mean, by the numbers of ITU-T H.273.
#[derive(Clone, Copy, PartialEq)]
pub struct Colours {
    pub primaries: u16,
    pub matrix: u16,
    pub has_full_range: bool,
}

/// Whose pixels to come close to. The formats leave it open how halved colours are enlarged.
#[derive(Clone, Copy, PartialEq)]
pub enum Manner {
    /// It interpolates them, as Pillow does for an AVIF.
    Libavif,
    /// It repeats each sample, as pillow-heif does for a HEIC.
    Libheif,
}

/// All that tiles of one image have in common.
#[derive(Clone, Copy, PartialEq)]
pub struct Sampling {
    pub bits: u32,
    /// Across and down, 1 if the colour planes are halved. A grey image has no such planes.
    pub halvings: Option<[u32; 2]>,
}

impl Sampling {
    /// The width and height of each plane, in an image of this size.
    pub fn sizes(self, size: [usize; 2]) -> impl Iterator<Item = [usize; 2]> {
        let colour = self.halvings.map(|it| [0, 1].map(|axis| size[axis].div_ceil(1 << it[axis])));
        [Some(size), colour, colour].into_iter().flatten()
    }
}

#[derive(Hash)]
pub struct Plane {
    size: [usize; 2],
    bits: u32,
    samples: Vec<u16>,
}

impl Plane {
    /// Each of its rows has one byte for a sample, or two.
    pub fn read<'a>(
        size @ [width, height]: [usize; 2],
        bits: u32,
        row: impl Fn(usize) -> &'a [u8],
    ) -> Self {
        let mut samples = Vec::with_capacity(width * height);
        for row in (0..height).map(row) {
            match row.len() == width {
                true => samples.extend(row.iter().map(|&it| u16::from(it))),
                false => samples.extend(row.as_chunks().0.iter().map(|&it| u16::from_ne_bytes(it))),
            }
        }
        Self { size, bits, samples }
    }

    /// Its place among the samples.
    fn row(&self, row: usize) -> Range<usize> {
        row * self.size[0]..(row + 1) * self.size[0]
    }
}

pub struct Planes {
    pub sampling: Sampling,
    /// As the stream has them.
    pub colours: Colours,
    /// Luma, and unless it is grey the blue and the red difference.
    pub planes: Vec<Plane>,
}

impl Planes {
    pub fn size(&self) -> [usize; 2] {
        self.planes[0].size
    }

    /// Fails unless its planes are what its sampling says.
    pub fn checked(self) -> Result<Self, PhotoError> {
        let (bits, sizes) = (self.sampling.bits, self.planes.iter().map(|it| it.size));
        if self.size().contains(&0) || !sizes.eq(self.sampling.sizes(self.size())) {
            return Err(damaged("it has no pixels"));
        }
        match (8..=16).contains(&bits) && self.planes.iter().all(|it| it.bits == bits) {
            true => Ok(self),
            false => Err(PhotoError::Unsupported(ODD_COLOURS)),
        }
    }

    /// Zeros of this size, and otherwise alike.
    pub fn blank(&self, size: [usize; 2]) -> Self {
        let blank = |size @ [width, height]: [_; 2]| Plane {
            size,
            bits: self.sampling.bits,
            samples: vec![0; width * height],
        };
        Self { planes: self.sampling.sizes(size).map(blank).collect(), ..*self }
    }

    /// Puts a tile in this column and row, as far as it fits.
    pub fn paste(&mut self, tile: &Self, [column, row]: [usize; 2]) {
        for (whole, tile) in self.planes.iter_mut().zip(&tile.planes) {
            let (left, top) = (column * tile.size[0], row * tile.size[1]);
            for (from, to) in (0..tile.size[1]).zip(top..whole.size[1]) {
                let to = whole.row(to);
                let kept = whole.samples[to].iter_mut().skip(left);
                kept.zip(&tile.samples[tile.row(from)]).for_each(|(to, from)| *to = *from);
            }
        }
    }

    pub fn into_rgb(mut self, colours: Colours, manner: Manner) -> Result<RgbImage, PhotoError> {
        let (Sampling { mut bits, halvings }, [width, height]) = (self.sampling, self.size());
        // For the usual matrices libavif has libyuv, which takes 8 bits, and no factor over 2.
        let is_libyuvs = manner == Manner::Libavif
            && halvings.is_some()
            && matches!(shares_in_luma(colours), Some(BT_601 | BT_709 | BT_2020));
        if is_libyuvs && bits > 8 {
            self.planes.iter_mut().flat_map(|it| &mut it.samples).for_each(|it| *it >>= bits - 8);
            bits = 8;
        }
        // libheif stretches a limited range of 8-bit colours a little too far.
        let is_stretched = manner == Manner::Libheif && bits == 8 && !colours.has_full_range;
        let Conversion { zeros, mut factors } = match halvings {
            Some(_) => Conversion::new(colours, bits, if is_stretched { 256 } else { 255 })?,
            None => Conversion::new(Colours { matrix: 1, ..colours }, bits, 255)?,
        };
        if is_libyuvs {
            factors = factors.map(|row| row.map(|it| it.min(2 << PLACES)));
        }
        let (places, mut lines) = (PLACES + bits - 8, zeros.map(|zero| vec![zero as u16; width]));
        let enlarging = Enlarging {
            halvings: halvings.unwrap_or_default(),
            interpolates: manner == Manner::Libavif,
            repeats_last_column: is_libyuvs,
        };
        let mut image = RgbImage::new(width as u32, height as u32);
        for (row, pixels) in image.chunks_exact_mut(3 * width).enumerate() {
            lines[0].copy_from_slice(&self.planes[0].samples[self.planes[0].row(row)]);
            for (line, plane) in lines.iter_mut().zip(&self.planes).skip(1) {
                enlarging.fill(line, plane, row);
            }
            let samples = lines[0].iter().zip(&lines[1]).zip(&lines[2]);
            for (pixel, ((&luma, &blue), &red)) in pixels.as_chunks_mut().0.iter_mut().zip(samples)
            {
                let [luma, blue, red] = [luma, blue, red].map(i32::from);
                *pixel = factors.map(|[a, b, c]| {
                    let sum = a * (luma - zeros[0]) + b * (blue - zeros[1]) + c * (red - zeros[2]);
                    ((sum + (1 << (places - 1))) >> places).clamp(0, 255) as u8
                });
            }
        }
        Ok(image)
    }
}

/// How a colour plane is brought to the image's size.
struct Enlarging {
    halvings: [u32; 2],
    /// Along a halved axis, a sample lies midway between its two pixels, so each of those takes a
    /// quarter from the sample on its other side.
    interpolates: bool,
    repeats_last_column: bool,
}

impl Enlarging {
    /// With this `row` of the image.
    fn fill(&self, line: &mut [u16], plane: &Plane, row: usize) {
        let sources = |at: usize, axis: usize| {
            let near = at >> self.halvings[axis];
            match self.interpolates && self.halvings[axis] > 0 {
                true => [near, (near + 2 * (at & 1)).clamp(1, plane.size[axis]) - 1],
                false => [near, near],
            }
        };
        let [near, far] = sources(row, 1).map(|it| &plane.samples[plane.row(it)]);
        let mixed = |columns: [usize; 2]| {
            let [close, distant] = columns.map(|it| 3 * u32::from(near[it]) + u32::from(far[it]));
            ((3 * close + distant + 8) >> 4) as u16
        };
        for (column, sample) in line.iter_mut().enumerate() {
            *sample = mixed(sources(column, 0));
        }
        if self.repeats_last_column {
            line[line.len() - 1] = mixed([plane.size[0] - 1; 2]);
        }
    }
}

/// Each of red, green and blue is a sum over the planes of a factor times the sample less its zero.
struct Conversion {
    zeros: [i32; 3],
    factors: [[i32; 3]; 3],
}

impl Conversion {
    /// The top of the samples' range becomes `white`.
    fn new(colours: Colours, bits: u32, white: i32) -> Result<Self, PhotoError> {
        let (unit, most) = (1 << (bits - 8), (1 << bits) - 1);
        let (mut zeros, spans) = match colours.has_full_range {
            true => ([0, 128 * unit, 128 * unit], [most; 3]),
            false => ([16, 128, 128].map(|it| it * unit), [219, 224, 224].map(|it| it * unit)),
        };
        let matrix = if colours.matrix == IDENTITY && colours.has_full_range {
            zeros = [0; 3];
            [[0.0, 0.0, 1.0], [1.0, 0.0, 0.0], [0.0, 1.0, 0.0]]
        } else {
            let [red, blue] =
                shares_in_luma(colours).ok_or(PhotoError::Unsupported(ODD_COLOURS))?;
            let (green, from_red, from_blue) =
                (1.0 - red - blue, 2.0 - 2.0 * red, 2.0 - 2.0 * blue);
            let to_green = [1.0, -from_blue * blue / green, -from_red * red / green];
            [[1.0, 0.0, from_red], to_green, [1.0, from_blue, 0.0]]
        };
        let one = f64::from(white * unit) * f64::from(1 << PLACES);
        let fixed =
            |row: [f64; 3]| [0, 1, 2].map(|it| (row[it] * one / f64::from(spans[it])).round());
        Ok(Self { zeros, factors: matrix.map(|row| fixed(row).map(|it| it as i32)) })
    }
}

pub const ODD_COLOURS: &str = "programs disagree on this photo's colours, which are neither plain \
                               YCbCr nor RGB in the full range; save it again with the usual settings";

/// Those of red and of blue. Matrix 12 follows from the primaries. A matrix that is unspecified or has
/// no meaning yet is BT.601's, as in libavif and libheif.
fn shares_in_luma(Colours { primaries, matrix, .. }: Colours) -> Option<[f64; 2]> {
    Some(match (matrix, primaries) {
        (1, _) | (12, 1 | 2) => BT_709,
        (2 | 3 | 5 | 6 | 18.., _) | (12, 5 | 6) => BT_601,
        (4, _) => [0.3, 0.11],
        (7, _) => [0.212, 0.087],
        (9, _) | (12, 9) => BT_2020,
        (12, 12) => [0.229, 0.0793],
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sum is of the pixels that this code first gave, which stored bundles must keep.
    #[test]
    fn planes_of_every_kind_keep_their_pixels() {
        let (mut state, mut crc) = (1_u32, flate2::Crc::new());
        let mut below = |end: u32| {
            state = state.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
            (state >> 12) % end
        };
        for _ in 0..2000 {
            let halvings = [None, Some([0, 0]), Some([1, 0]), Some([1, 1])][below(4) as usize];
            let sampling = Sampling { bits: 8 + 2 * below(3), halvings };
            let (bits, size) = (sampling.bits, [1 + below(9) as usize, 1 + below(9) as usize]);
            let planes = Vec::from_iter(sampling.sizes(size).map(|size| {
                let samples = (0..size[0] * size[1]).map(|_| below(1 << bits) as u16).collect();
                Plane { size, bits, samples }
            }));
            let matrix = [0, 1, 2, 4, 6, 7, 9, 12][below(8) as usize];
            let has_full_range = matrix == IDENTITY || below(2) == 1;
            let colours = Colours { primaries: 12, matrix, has_full_range };
            let planes = Planes { sampling, colours, planes };
            let manner = [Manner::Libavif, Manner::Libheif][below(2) as usize];
            crc.update(&planes.into_rgb(colours, manner).unwrap());
        }
        assert_eq!(crc.sum(), 2_483_057_485);
    }
}
