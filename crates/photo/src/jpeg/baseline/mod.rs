//! Decodes the one kind of JPEG that cameras and most programs write, in full or at a quarter or an
//! eighth of its size. Every code is read, so that damage shows, but only the wanted part gets pixels.
//!
//! Stored bundles' answers depend on these pixels, so they must never change. They are libjpeg's,
//! but for a photo that is reduced under a recipe.

mod colour;
mod frame;
pub mod huffman;
mod reader;
mod transform;

use std::ops::Range;

use fearless_simd::{Level, dispatch};

pub use self::reader::READ_AHEAD_BYTES;
use self::reader::{Reader, Run};
use self::transform::{Basis, LANES};
use super::Wanted;
use super::scans::Scan;
use crate::PhotoError;
use crate::file::Header;

/// Before each row of a plane, with room for a copy of its first sample.
const MARGIN: usize = 64;
/// libjpeg spreads the colours of a narrower photo in another way.
const LEAST_WIDTH: usize = 5;

pub struct Decoder<'a> {
    reader: Reader<'a>,
    reads_ahead: bool,
    canvas: Canvas,
}

/// From coefficients to pixels.
struct Canvas {
    components: Vec<Component>,
    /// The pixels that come out, across and down: of the image, of one unit, and those yet to be drawn.
    size: [usize; 2],
    unit: [usize; 2],
    wanted: [Range<usize>; 2],
    /// The units across and down: all of them, and those that the wanted pixels need.
    units: [usize; 2],
    needed: [Range<usize>; 2],
    level: Level,
}

struct Component {
    frame: frame::Component,
    bases: [Basis; 2],
    /// Whether it has half as many samples as there are pixels, across and down.
    is_halved: [bool; 2],
    /// The latest two rows of units, and the length of a row of samples.
    plane: Vec<u8>,
    stride: usize,
}

impl<'a> Decoder<'a> {
    /// `None` for a JPEG of any other kind.
    pub fn new(file: &'a [u8], scans: &'a [Scan], header: Header, wanted: &Wanted) -> Option<Self> {
        let [scan] = scans else { return None };
        let listed = frame::components(file, scan)?;
        let size = [header.width, header.height].map(|it| it.div_ceil(wanted.reduction) as usize);
        let (side, densest) = (8 / wanted.reduction as usize, listed[0].density);
        let unit = densest.map(|blocks| blocks * side);

        // Colours are spread two pixels at a time.
        let [columns, rows] = wanted.part.clone();
        let part = [columns.start & !1..columns.end, rows];
        // A pixel's colour may come in part from the units around it.
        let needed = [0, 1].map(|axis| {
            part[axis].start.saturating_sub(2) / unit[axis]
                ..(part[axis].end + 2).div_ceil(unit[axis])
        });
        let reader = Reader::new(file, scan, listed.iter().map(|it| it.density), needed[0].start)?;

        let mut components = Vec::new();
        for frame in listed {
            let [across, down] = frame.density;
            let covered = [unit[0] / across, unit[1] / down];
            // A block that covers more pixels gets more samples, which libjpeg allows only in a square.
            let bases = covered.map(|pixels| match side {
                8 => Basis::of(8),
                _ if wanted.is_sharp => Basis::sharp(pixels),
                _ if covered[0] == covered[1] => Basis::of(pixels),
                1 => Basis::flat(pixels),
                _ => Basis::of(side),
            });
            let stride = MARGIN + (scan.units[0] + LANES) * across * bases[0].samples;
            components.push(Component {
                frame,
                bases,
                is_halved: [0, 1].map(|axis| bases[axis].samples < covered[axis]),
                plane: vec![0; stride * 2 * down * bases[1].samples],
                stride,
            });
        }
        let (units, level) = (scan.units, Level::new());
        let canvas = Canvas { components, size, unit, wanted: part, units, needed, level };
        (size[0] >= LEAST_WIDTH).then_some(Self { reader, reads_ahead: wanted.reads_ahead, canvas })
    }

    /// The pixels, and whether they took all of the scan's bytes.
    pub fn decode(self) -> Result<(Vec<u8>, bool), PhotoError> {
        let Self { reader, reads_ahead, mut canvas } = self;
        let mut pixels = vec![0; canvas.size[0] * canvas.size[1] * canvas.components.len()];
        let took_all = reader.read_all(reads_ahead, |run| canvas.add(run, &mut pixels))?;
        Ok((pixels, took_all))
    }
}

impl Canvas {
    fn add(&mut self, run: &Run, pixels: &mut [u8]) {
        if self.needed[0].contains(&run.columns.start) && self.needed[1].contains(&run.row) {
            self.transform(run);
        }
        if run.columns.end == self.units[0] {
            let (lines, rows) = (self.wanted[1].clone(), run.row + 1);
            // The last line needs the next row's colours.
            let ready = if rows == self.units[1] { lines.end } else { rows * self.unit[1] - 1 };
            self.wanted[1].start = ready.clamp(lines.start, lines.end);
            self.draw(lines.start..self.wanted[1].start, pixels);
        }
    }

    fn transform(&mut self, run: &Run) {
        let (column, row, mut rest) = (run.columns.start, run.row, run.blocks.iter());
        for Component { frame, bases, plane, stride, .. } in &mut self.components {
            let ([across, down], [width, height]) = (frame.density, bases.map(|it| it.samples));
            for (index, blocks) in rest.by_ref().take(across * down).enumerate() {
                let left = MARGIN + (column * across + index % across * LANES) * width;
                let top = (row % 2 * down + index / across) * height;
                let plane = &mut plane[top * *stride + left..];
                dispatch!(self.level, simd => blocks.transform(simd, &frame.quantisers, *bases, plane, *stride));
            }
        }
    }

    fn draw(&mut self, lines: Range<usize>, pixels: &mut [u8]) {
        let (columns, size) = (self.wanted[0].clone(), self.size);
        let mut spread = [(); 3].map(|()| Vec::new());
        for line in lines {
            let place = line * size[0] + columns.start..line * size[0] + columns.end;
            dispatch!(self.level, _ => match (&mut self.components[..], &mut spread) {
                ([luma, blue, red], [lumas, blues, reds]) => colour::to_rgb(
                    [
                        luma.line(line, columns.clone(), size, lumas),
                        blue.line(line, columns.clone(), size, blues),
                        red.line(line, columns.clone(), size, reds),
                    ],
                    &mut pixels.as_chunks_mut().0[place],
                ),
                (grey, [greys, ..]) => {
                    pixels[place].copy_from_slice(grey[0].line(line, columns.clone(), size, greys));
                }
            });
        }
    }
}

impl Component {
    /// A sample for each of these pixels, in an image of `size`.
    #[inline(always)]
    fn line<'a>(
        &'a mut self,
        line: usize,
        columns: Range<usize>,
        size: [usize; 2],
        spread: &'a mut Vec<u8>,
    ) -> &'a [u8] {
        let [across, down] = self.is_halved.map(|is_halved| 1 + usize::from(is_halved));
        // The plane has a power of two rows.
        let rows = 2 * self.frame.density[1] * self.bases[1].samples;
        let start_of = |row: usize| (row & (rows - 1)) * self.stride + MARGIN;
        if self.is_halved == [false; 2] {
            return &self.plane[start_of(line)..][columns];
        }
        let (near, is_lower) = (line / down, line % 2 == 1);
        let far = match (down, is_lower) {
            (1, _) => near,
            (_, false) => near.saturating_sub(1),
            (_, true) => (near + 1).min((size[1] - 1) / 2),
        };
        let (starts, width) = ([start_of(near), start_of(far)], size[0].div_ceil(across));
        for start in starts {
            self.plane[start - 1] = self.plane[start];
            self.plane[start + width] = self.plane[start + width - 1];
        }
        let around = columns.start / across..columns.end.div_ceil(across) + 2;
        let (near, far) = (&self.plane[starts[0] - 1..], &self.plane[starts[1] - 1..]);
        spread.resize(columns.len() + 1, 0);
        colour::spread(&near[around.clone()], &far[around], self.is_halved, is_lower, spread);
        spread
    }
}
