//! From the planes that a codec gives to red, green and blue.
//!
//! AV1 and HEVC fix every sample of those planes, so these pixels do not depend on the decoder. Stored
//! bundles' answers do depend on each step here, and on its rounding (journal 3121).

use std::ops::Range;

use fearless_simd::{Level, dispatch};

use crate::{PhotoError, damaged};

/// A factor has this many binary places for samples of 8 bits, and one more for each further bit.
const PLACES: u32 = 13;
/// The matrix under which the planes are green, blue and red.
const IDENTITY: u16 = 0;
/// The matrix under which they are luma, and how green and how orange a pixel is.
const YCGCO: u16 = 8;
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

#[derive(PartialEq)]
pub struct Plane {
    size: [usize; 2],
    bits: u32,
    /// One for a sample of 8 bits, and two for a deeper one.
    bytes: Vec<u8>,
}

impl Plane {
    /// Each of its rows has one byte for a sample, or two.
    pub fn read<'a>(size: [usize; 2], bits: u32, row: impl Fn(usize) -> &'a [u8]) -> Self {
        let mut plane = Self { size, bits, bytes: Vec::new() };
        plane.bytes.reserve_exact(plane.stride() * size[1]);
        for row in (0..size[1]).map(row) {
            match row.len() == plane.stride() {
                true => plane.bytes.extend_from_slice(row),
                false => plane
                    .bytes
                    .extend(row.as_chunks().0.iter().map(|&it| u16::from_ne_bytes(it) as u8)),
            }
        }
        plane
    }

    fn stride(&self) -> usize {
        self.size[0] * self.bits.div_ceil(8) as usize
    }

    /// Fills `samples` from this column and row on, and leaves each so many `bits`.
    #[inline(always)]
    fn get(&self, [column, row]: [usize; 2], bits: u32, samples: &mut [i32]) {
        let row = &self.bytes[row * self.stride()..][..self.stride()];
        if self.bits == 8 {
            samples.iter_mut().zip(&row[column..]).for_each(|(to, &from)| *to = from.into());
        } else {
            for (to, &from) in samples.iter_mut().zip(&row.as_chunks().0[column..]) {
                *to = i32::from(u16::from_ne_bytes(from)) >> (self.bits - bits);
            }
        }
    }
}

#[derive(PartialEq)]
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

    /// Whether some block of 16 by 16 pixels may have nothing but this byte, in every plane.
    pub fn may_have_block_of(&self, byte: u8) -> bool {
        let [width, height] = self.size();
        let places = |side: usize| (0..side).step_by(8).chain(side.checked_sub(1));
        let has_byte = |column: usize, row: usize| {
            self.planes.iter().all(|plane| {
                let at =
                    row * plane.size[1] / height * plane.stride() + column * plane.stride() / width;
                plane.bytes.get(at) == Some(&byte)
            })
        };
        places(height).any(|row| places(width).any(|column| has_byte(column, row)))
    }

    /// Zeros of this size, and otherwise alike.
    pub fn blank(&self, size: [usize; 2]) -> Self {
        let blank = |size| {
            let empty = Plane { size, bits: self.sampling.bits, bytes: Vec::new() };
            Plane { bytes: vec![0; empty.stride() * size[1]], ..empty }
        };
        Self { planes: self.sampling.sizes(size).map(blank).collect(), ..*self }
    }

    /// Puts a tile in this column and row, as far as it fits.
    pub fn paste(&mut self, tile: &Self, [column, row]: [usize; 2]) {
        for (whole, tile) in self.planes.iter_mut().zip(&tile.planes) {
            let (left, stride) = (column * tile.stride(), whole.stride());
            let width = tile.stride().min(stride.saturating_sub(left));
            let rows = whole.bytes.chunks_exact_mut(stride).skip(row * tile.size[1]);
            for (to, from) in rows.zip(tile.bytes.chunks_exact(tile.stride())) {
                to[left.min(stride)..][..width].copy_from_slice(&from[..width]);
            }
        }
    }

    pub fn into_rgb(self, colours: Colours, manner: Manner) -> Result<Rgb, PhotoError> {
        let Sampling { bits, halvings } = self.sampling;
        // For the usual matrices libavif has libyuv, which takes 8 bits, and no factor over 2.
        let is_libyuvs = manner == Manner::Libavif
            && halvings.is_some()
            && matches!(shares_in_luma(colours), Some(BT_601 | BT_709 | BT_2020));
        let bits = if is_libyuvs { 8 } else { bits };
        // libheif stretches a limited range of 8-bit colours a little too far.
        let is_stretched = manner == Manner::Libheif && bits == 8 && !colours.has_full_range;
        let mut conversion = match halvings {
            Some(_) => Conversion::new(colours, bits, if is_stretched { 256 } else { 255 })?,
            None => Conversion::new(Colours { matrix: 1, ..colours }, bits, 255)?,
        };
        if is_libyuvs {
            conversion.factors = conversion.factors.map(|row| row.map(|it| it.min(2 << PLACES)));
        }
        // There is room for a neighbour and the other pixel of a pair, at each end.
        let line = |sample| vec![sample; self.size()[0] + 4];
        let enlarging = Enlarging {
            halvings: halvings.unwrap_or_default(),
            interpolates: manner == Manner::Libavif,
            repeats_last_column: is_libyuvs.then(|| self.size()[0] - 1),
            bits,
            rows: [0; 2].map(line),
        };
        let lines = conversion.zeros.map(line);
        Ok(Rgb { planes: self.planes, enlarging, conversion, lines, level: Level::new() })
    }
}

/// Converts any part of a row when it is asked for, so that the whole photo never takes memory.
pub struct Rgb {
    planes: Vec<Plane>,
    enlarging: Enlarging,
    conversion: Conversion,
    /// Each plane's samples at the image's size.
    lines: [Vec<i32>; 3],
    level: Level,
}

impl Rgb {
    /// With the pixels from this column and row on.
    pub fn fill(&mut self, start: [usize; 2], pixels: &mut [[u8; 3]]) {
        dispatch!(self.level, _ => self.convert(start, pixels));
    }

    #[inline(always)]
    fn convert(&mut self, [column, row]: [usize; 2], pixels: &mut [[u8; 3]]) {
        let Self { planes, enlarging, conversion, lines, .. } = self;
        let (Conversion { zeros, factors }, count) = (*conversion, pixels.len());
        // A pair of pixels that share their colours is enlarged as a whole.
        let (skipped, places) = (column & 1, PLACES + enlarging.bits - 8);
        planes[0].get([column, row], enlarging.bits, &mut lines[0][skipped..][..count]);
        for (line, plane) in lines.iter_mut().zip(planes).skip(1) {
            enlarging.fill(line, plane, column - skipped..column + count, row);
        }
        let line = |plane: usize| &lines[plane][skipped..][..count];
        let (lumas, blues, reds) = (line(0), line(1), line(2));
        for at in 0..count {
            let (luma, blue, red) =
                (lumas[at] - zeros[0], blues[at] - zeros[1], reds[at] - zeros[2]);
            let mixed = |[a, b, c]: [i32; 3]| {
                ((a * luma + b * blue + c * red + (1 << (places - 1))) >> places).clamp(0, 255)
                    as u8
            };
            pixels[at] = [mixed(factors[0]), mixed(factors[1]), mixed(factors[2])];
        }
    }
}

/// How a colour plane is brought to the image's size.
struct Enlarging {
    halvings: [u32; 2],
    /// Along a halved axis, a sample lies midway between its two pixels, so each of those takes a
    /// quarter from the sample on its other side.
    interpolates: bool,
    /// The last column, if it is not interpolated across.
    repeats_last_column: Option<usize>,
    /// How many of a sample's are used.
    bits: u32,
    /// Room for the nearest row of samples, and for the next.
    rows: [Vec<i32>; 2],
}

impl Enlarging {
    /// With these `columns` of this `row` of the image. The first is even.
    #[inline(always)]
    fn fill(&mut self, line: &mut [i32], plane: &Plane, columns: Range<usize>, row: usize) {
        let Self { halvings: [across, down], bits, rows: [ref mut near, ref mut far], .. } = *self;
        let (start, count) = (columns.start >> across, columns.len().div_ceil(1 << across));
        if !self.interpolates && across > 0 {
            plane.get([start, row >> down], bits, &mut near[..count]);
            let pairs = line.as_chunks_mut().0.iter_mut().zip(&near[..count]);
            return pairs.for_each(|(pair, &sample)| *pair = [sample; 2]);
        }
        let other_row = match self.interpolates && down > 0 {
            true => (row / 2 + 2 * (row & 1)).clamp(1, plane.size[1]) - 1,
            false => row >> down,
        };
        // With a neighbour at each end, which at the plane's edge is the sample itself.
        for (samples, row) in [(&mut *near, row >> down), (&mut *far, other_row)] {
            plane.get([start.saturating_sub(1), row], bits, &mut samples[..1]);
            plane.get([start, row], bits, &mut samples[1..=count]);
            let next = (start + count).min(plane.size[0] - 1);
            plane.get([next, row], bits, &mut samples[count + 1..][..1]);
        }
        let sums = &mut near[..count + 2];
        sums.iter_mut().zip(far).for_each(|(near, far)| *near = 3 * *near + *far);
        let (left, middle, right) = (&sums[..count], &sums[1..][..count], &sums[2..][..count]);
        let mixed = |close: i32, distant: i32| (3 * close + distant + 8) >> 4;
        if across == 0 {
            return line.iter_mut().zip(middle).for_each(|(sample, &it)| *sample = mixed(it, it));
        }
        for (at, pair) in line.as_chunks_mut().0[..count].iter_mut().enumerate() {
            *pair = [mixed(middle[at], left[at]), mixed(middle[at], right[at])];
        }
        if self.repeats_last_column == Some(columns.end - 1) {
            line[columns.len() - 1] = mixed(middle[count - 1], middle[count - 1]);
        }
    }
}

/// Each of red, green and blue is a sum over the planes of a factor times the sample less its zero.
#[derive(Clone, Copy)]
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
        } else if colours.matrix == YCGCO && colours.has_full_range {
            [[1.0, -1.0, 1.0], [1.0, 1.0, 0.0], [1.0, -1.0, -1.0]]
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
                               YCbCr, nor RGB or YCgCo in the full range; save it again with the usual \
                               settings";

/// The shares of red and of blue. Matrix 12 follows from the primaries. A matrix that is unspecified or has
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
                let samples = (0..size[0] * size[1]).map(|_| below(1 << bits) as u16);
                let bytes = Vec::from_iter(samples.flat_map(u16::to_ne_bytes));
                Plane::read(size, bits, |row| &bytes[2 * row * size[0]..][..2 * size[0]])
            }));
            let matrix = [0, 1, 2, 4, 6, 7, 9, 12][below(8) as usize];
            let has_full_range = matrix == IDENTITY || below(2) == 1;
            let colours = Colours { primaries: 12, matrix, has_full_range };
            let planes = Planes { sampling, colours, planes };
            let manner = [Manner::Libavif, Manner::Libheif][below(2) as usize];
            let mut rgb = planes.into_rgb(colours, manner).unwrap();
            for row in 0..size[1] {
                // In two parts, which meet at any column.
                let (mut pixels, cut) = (vec![[0; 3]; size[0]], row % size[0]);
                rgb.fill([0, row], &mut pixels[..=cut]);
                rgb.fill([cut, row], &mut pixels[cut..]);
                crc.update(pixels.as_flattened());
            }
        }
        assert_eq!(crc.sum(), 2_483_057_485);
    }
}
