//! Decodes a camera's JPEG at a quarter or an eighth of its size. Each coefficient is added to its
//! block's few samples as it is read, so there is no inverse transform.
//! Stored bundles' answers depend on these pixels, so they must never change.

mod blocks;
mod huffman;

use std::ops::Range;

use fearless_simd::{Level, dispatch};

use self::blocks::Blocks;
use self::huffman::{Bits, Table};
use super::reader::READ_AHEAD;
use super::scans::{Scan, density, next_marker};
use super::{Decoded, PART_MISSING};
use crate::photo::file::{Encoding, Header, jpeg_segments};
use crate::photo::{PhotoError, damaged};

const QUANTISERS: u8 = 0xDB;
const ADOBE: u8 = 0xEE;
/// A float of about this size has no fraction, so adding it rounds a sample into the low bits.
const ROUNDER: f32 = (3 << 22) as f32;
/// Enough to make a half round upwards.
const UPWARDS: f32 = 1.0 / 64.0;

pub struct Decoder<'a> {
    file: &'a [u8],
    scan: &'a Scan<'a>,
    components: Vec<Component<'a>>,
    /// The pixels that come out, across and down: of the image, and of one unit.
    size: [usize; 2],
    unit: [usize; 2],
    /// The length of a plane's rows.
    stride: usize,
}

struct Component<'a> {
    blocks: Box<dyn Blocks + 'a>,
    /// Where in the plane each of its blocks in the first unit starts.
    starts: Vec<usize>,
    dc: i16,
    /// One row of units, with a sample for each pixel that comes out.
    plane: Vec<f32>,
}

impl<'a> Decoder<'a> {
    /// `None` unless the file has one scan, is grey or YCbCr, and halves its colour at most.
    pub fn new(file: &'a [u8], scans: &'a [Scan], header: Header, reduction: u32) -> Option<Self> {
        let ([scan], Encoding::Jpeg, 4 | 8) = (scans, header.encoding, reduction) else {
            return None;
        };
        let (mut frame, mut quantisers) = (None, [None; 4]);
        for (marker, segment) in jpeg_segments(file) {
            match marker {
                0xC0 | 0xC1 if frame.is_none() => frame = Some(segment),
                0xC0..=0xC3 | 0xC5..=0xCF => return None,
                QUANTISERS => read_quantisers(segment, &mut quantisers)?,
                ADOBE if segment.get(11) != Some(&1) => return None,
                _ => {}
            }
        }
        let &[8, _, _, _, _, count @ (1 | 3), ref rest @ ..] = frame? else { return None };
        let listed = rest.as_chunks::<3>().0.get(..count.into())?;
        // A scan's header ends with a name and tables for each component, and three bytes more.
        let members = &file[..scan.data.start - 3][scan.data.start - 3 - 2 * listed.len()..];
        let densest = density(&listed[0]);
        let is_usual = listed.iter().map(|it| it[0]).eq(1..=count)
            && members.iter().copied().step_by(2).eq(1..=count)
            && matches!((count, densest), (1, [1, 1]) | (3, [1 | 2, 1 | 2]))
            && listed[1..].iter().all(|it| density(it) == [1, 1])
            && scan.blocks.len() == densest[0] * densest[1] + listed.len() - 1;
        if !is_usual {
            return None;
        }

        let unit = densest.map(|blocks| blocks * 8 / reduction as usize);
        let (stride, mut block) = (unit[0] * scan.units[0], 0);
        let component = |listed: &[u8; 3]| {
            let [across, down] = density(listed);
            let size @ [width, height] = [unit[0] / across, unit[1] / down];
            let [dc, ac] = scan.blocks[block].map(Table::new);
            block += across * down;
            let quantisers = quantisers.get(usize::from(listed[2]))?.as_ref()?;
            let start = |it| it / across * height * stride + it % across * width;
            Some(Component {
                blocks: blocks::of_size(size, [dc?, ac?], quantisers)?,
                starts: (0..across * down).map(start).collect(),
                dc: 0,
                plane: vec![0.0; stride * unit[1]],
            })
        };
        let components = listed.iter().map(component).collect::<Option<_>>()?;
        let size = [header.width, header.height].map(|side| side.div_ceil(reduction) as usize);
        Some(Self { file, scan, components, size, unit, stride })
    }

    pub fn decode(mut self) -> Result<Decoded, PhotoError> {
        let Scan { units: [across, down], restart_interval, .. } = *self.scan;
        let mut pixels = Vec::with_capacity(self.size[0] * self.size[1] * self.components.len());
        let (mut start, mut data, mut unread) = (self.scan.data.start, Vec::new(), Vec::new());
        let interval = if restart_interval == 0 { across * down } else { restart_interval };
        for first in (0..across * down).step_by(interval) {
            let end = match start == self.scan.last_interval.0 {
                true => self.scan.data.end,
                false => next_marker(self.file, start).ok_or_else(|| damaged(PART_MISSING))?.0,
            };
            huffman::unstuff(&self.file[start..end], &mut data);
            let mut bits = Bits::new(&data);
            self.components.iter_mut().for_each(|component| component.dc = 0);
            for unit in first..(first + interval).min(across * down) {
                let column = unit % across;
                let decoded = self.decode_unit(&mut bits, column);
                if bits.bytes_read() > data.len() {
                    return Err(damaged(PART_MISSING));
                }
                decoded.ok_or_else(|| damaged("some of its codes make no sense"))?;
                if column + 1 == across {
                    dispatch!(Level::new(), _ => self.append_rows(unit / across, &mut pixels));
                }
            }
            unread.extend(rest_of(start..end, &data, bits.bytes_read()));
            start = end + 2;
        }
        Ok((pixels, unread))
    }

    fn decode_unit(&mut self, bits: &mut Bits, column: usize) -> Option<()> {
        for Component { blocks, starts, dc, plane } in &mut self.components {
            blocks.decode(bits, dc, &mut plane[column * self.unit[0]..], starts, self.stride)?;
        }
        Some(())
    }

    /// Those of this row of units, which the planes hold.
    #[inline(always)]
    fn append_rows(&self, units_above: usize, pixels: &mut Vec<u8>) {
        let ([width, height], rows) = (self.size, self.unit[1]);
        let mut packed = vec![0; width];
        for row in 0..rows.min(height - units_above * rows) {
            let of = |it: usize| &self.components[it].plane[row * self.stride..][..width];
            if self.components.len() == 1 {
                pixels.extend(of(0).iter().map(|&luma| level(luma) as u8));
                continue;
            }
            let (lumas, blues, reds) = (of(0), of(1), of(2));
            // With a word for each pixel, this loop vectorises.
            for (at, pixel) in packed[..width].iter_mut().enumerate() {
                // A full decoding rounds colour twice, and in a smooth area that does not average out.
                let (blue, red) = (rounded(blues[at] + UPWARDS), rounded(reds[at] + UPWARDS));
                let with = |colour| level(lumas[at] + rounded(colour));
                *pixel = with(1.402 * red)
                    | with(-0.344_136 * blue - 0.714_136 * red) << 8
                    | with(1.772 * blue) << 16;
            }
            let start = pixels.len();
            pixels.resize(start + 3 * width, 0);
            for (pixel, word) in pixels[start..].as_chunks_mut().0.iter_mut().zip(&packed) {
                let [red, green, blue, _] = word.to_le_bytes();
                *pixel = [red, green, blue];
            }
        }
    }
}

#[inline(always)]
fn rounded(sample: f32) -> f32 {
    sample + ROUNDER - ROUNDER
}

/// The nearest of 0 to 255 for a sample, which is 0 for mid-grey.
#[inline(always)]
fn level(sample: f32) -> u32 {
    (sample.clamp(-128.0, 127.0) + (ROUNDER + 128.0)).to_bits() & 0xFF
}

/// The part of an interval in the file that is left once `read` bytes of its `data` have been read.
/// Like the other decoder, it overlooks a few bytes, so that both refuse the same files.
fn rest_of(interval: Range<usize>, data: &[u8], read: usize) -> Option<Range<usize>> {
    (data.len() - read > READ_AHEAD).then(|| {
        let stuffed = memchr::memchr_iter(0xFF, &data[..read]).count();
        interval.start + read + stuffed..interval.end
    })
}

fn read_quantisers(mut segment: &[u8], tables: &mut [Option<[u16; 64]>; 4]) -> Option<()> {
    while let Some(name) = segment.split_off_first() {
        let width = if name >> 4 == 0 { 1 } else { 2 };
        let values = segment.split_off(..64 * width)?;
        let value =
            |at| values[at * width..][..width].iter().fold(0, |all, &it| all << 8 | u16::from(it));
        *tables.get_mut(usize::from(name & 15))? = Some(std::array::from_fn(value));
    }
    Some(())
}
