//! Decodes the JPEGs that cameras and most programs write, baseline or progressive, in full or at a
//! quarter or an eighth of their size. Every code is read, so that damage shows, but only the wanted
//! part gets pixels.
//!
//! Stored bundles' answers depend on these pixels, so they must never change. They are libjpeg's,
//! but for a baseline photo that is reduced under a recipe.

mod colour;
mod frame;
pub mod huffman;
pub mod progressive;
mod transform;

use std::mem;
use std::ops::Range;
use std::rc::Rc;

use fearless_simd::{Level, dispatch};
use image::DynamicImage;

use self::huffman::{AcTable, Bits, DcTable};
use self::progressive::Coefficients;
use self::transform::{Basis, Blocks, LANES};
use super::scans::{Scan, next_marker};
use super::{HEADERS_DISAGREE, NONSENSE, PART_MISSING, Wanted, damage};
use crate::file::{Encoding, Header};
use crate::{PhotoError, damaged, image_of};

/// Before each row of a plane, with room for a copy of its first sample.
const MARGIN: usize = 64;
/// libjpeg spreads the colours of a narrower photo in another way.
const LEAST_WIDTH: usize = 5;
/// A strip of so many pixels stays in a cache, and its pages serve for the next.
const STRIP_PIXELS: usize = 1 << 20;

pub struct Decoder<'a> {
    file: &'a [u8],
    scans: &'a [Scan<'a>],
    is_progressive: bool,
    components: Vec<Component>,
    /// Each component's, in a baseline scan.
    tables: Vec<Rc<(Box<DcTable<'a>>, Box<AcTable<'a>>)>>,
    /// The pixels that come out, across and down: of the image, of one unit, and those that are wanted.
    size: [usize; 2],
    unit: [usize; 2],
    wanted: [Range<usize>; 2],
    strip_lines: usize,
    /// The restart interval that is being read: where it is in the file, its data, and its units to come.
    interval: Range<usize>,
    data: Vec<u8>,
    bits: Bits,
    units_left: usize,
    level: Level,
}

struct Component {
    frame: frame::Component,
    /// The first coefficient of its latest block.
    dc: i16,
    /// Those of [`LANES`] units, row by row.
    blocks: Vec<Blocks>,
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
        let is_progressive = header.encoding == Encoding::ProgressiveJpeg;
        let (listed, scan) = (frame::components(file, scans, is_progressive)?, scans.first()?);
        let size = [header.width, header.height].map(|it| it.div_ceil(wanted.reduction) as usize);
        let (side, densest) = (8 / wanted.reduction as usize, listed[0].density);
        let unit = densest.map(|blocks| blocks * side);

        let (mut components, mut tables, mut block) = (Vec::new(), Vec::new(), 0);
        for frame in listed {
            let [across, down] = frame.density;
            let covered = [unit[0] / across, unit[1] / down];
            // A block that covers more pixels gets more samples, which libjpeg allows only in a square.
            let bases = covered.map(|pixels| match side {
                8 => Basis::of(8),
                _ if wanted.is_sharp && !is_progressive => Basis::sharp(pixels),
                _ if covered[0] == covered[1] => Basis::of(pixels),
                1 => Basis::flat(pixels),
                _ => Basis::of(side),
            });
            if !is_progressive {
                let [dc, ac] = scan.blocks[block];
                dc.iter().skip(16).all(|&size| size < 16).then_some(())?;
                tables.push(match tables.last() {
                    Some(last) if scan.blocks[block - 1] == [dc, ac] => Rc::clone(last),
                    _ => Rc::new((DcTable::new(dc, false)?, AcTable::new(ac, true)?)),
                });
            }
            block += across * down;
            let stride = MARGIN + (size[0].div_ceil(unit[0]) + LANES) * across * bases[0].samples;
            components.push(Component {
                frame,
                dc: 0,
                blocks: vec![Blocks::EMPTY; across * down],
                bases,
                is_halved: [0, 1].map(|axis| bases[axis].samples < covered[axis]),
                plane: vec![0; stride * 2 * down * bases[1].samples],
                stride,
            });
        }
        let strip_lines = if wanted.reduction == 1 { STRIP_PIXELS / size[0] } else { size[1] };
        // Colours are spread two pixels at a time.
        let [columns, rows] = wanted.part.clone();
        let wanted = [columns.start & !1..columns.end, rows];
        let (interval, data, bits, units_left) = Default::default();
        let level = Level::new();
        (size[0] >= LEAST_WIDTH).then_some(Self {
            file,
            scans,
            is_progressive,
            components,
            tables,
            size,
            unit,
            wanted,
            strip_lines,
            interval,
            data,
            bits,
            units_left,
            level,
        })
    }

    /// It fails if the file is damaged, which may show only after the last strip.
    pub fn decode(mut self, mut take: impl FnMut(u32, DynamicImage)) -> Result<(), PhotoError> {
        let ([across, down], [width, height]) =
            ([0, 1].map(|axis| self.size[axis].div_ceil(self.unit[axis])), self.size);
        let (channels, mut pixels) = (self.components.len(), Vec::new());
        let mut took_all = true;
        // A pixel's colour may come in part from the units around it.
        let [columns, rows] = [0, 1].map(|axis| {
            let (wanted, unit) = (&self.wanted[axis], self.unit[axis]);
            wanted.start.saturating_sub(2) / unit..(wanted.end + 2).div_ceil(unit)
        });
        let mut kept = Coefficients::default();
        if self.is_progressive {
            let frames = self.components.iter().map(|it| &it.frame);
            kept = Coefficients::new(
                frames,
                [columns.start..columns.end.min(across), rows.start..rows.end.min(down)],
            );
            damage::read(self.file, self.scans, &mut kept).map_err(damaged)?;
        }
        let mut lines = self.wanted[1].clone();
        for row in 0..down {
            let mut column = 0;
            while column < across {
                let end = if column < columns.start { columns.start } else { across };
                let count = LANES.min(end - column);
                match self.is_progressive {
                    true => self.load_units(&mut kept, column..column + count, row),
                    false => self.read_units(count, &mut took_all)?,
                }
                if columns.contains(&column) && rows.contains(&row) {
                    self.transform(column, row);
                }
                column += count;
            }
            // The last line needs the next row's colours.
            let ready = if row + 1 == down { lines.end } else { (row + 1) * self.unit[1] - 1 };
            while lines.start < ready.min(lines.end) {
                let top = lines.start - lines.start % self.strip_lines;
                let bottom = height.min(top + self.strip_lines);
                let last = bottom.min(lines.end);
                pixels.resize((bottom - top) * width * channels, 0);
                self.draw(lines.start..ready.min(last), top, &mut pixels);
                lines.start = ready.min(last);
                if lines.start == last {
                    let pixels = mem::take(&mut pixels);
                    let strip = image_of(width as u32, (bottom - top) as u32, channels, pixels);
                    take(top as u32, strip.ok_or_else(|| damaged(HEADERS_DISAGREE))?);
                }
            }
        }
        if self.is_progressive {
            return Ok(());
        }
        let took_all = took_all && self.bits.bytes_read() == self.data.len();
        damage::check(self.file, self.scans, took_all).map_err(damaged)
    }

    /// Puts those of these units that were kept in their lanes.
    fn load_units(&mut self, kept: &mut Coefficients, columns: Range<usize>, row: usize) {
        for (unit, column) in columns.enumerate() {
            let mut sources = kept.of_unit(column, row).iter();
            for Component { frame, blocks, .. } in &mut self.components {
                let [across, down] = frame.density;
                let places = (0..down).flat_map(|row| {
                    (row * LANES + unit) * across..(row * LANES + unit + 1) * across
                });
                for (place, source) in places.zip(&mut sources) {
                    let lanes = blocks[place / LANES].0.iter_mut();
                    lanes.zip(source).for_each(|(lanes, &value)| lanes[place % LANES] = value);
                }
            }
        }
    }

    fn read_units(&mut self, count: usize, took_all: &mut bool) -> Result<(), PhotoError> {
        let mut lane = 0;
        while lane < count {
            if self.units_left == 0 {
                *took_all &= self.bits.bytes_read() == self.data.len();
                self.begin_interval().ok_or_else(|| damaged(PART_MISSING))?;
            }
            let lanes = lane..count.min(lane + self.units_left);
            (lane, self.units_left) = (lanes.end, self.units_left - lanes.len());
            let read = dispatch!(self.level, _ => self.read_lanes(lanes));
            if self.bits.bytes_read() > self.data.len() {
                return Err(damaged(PART_MISSING));
            }
            read.ok_or_else(|| damaged(NONSENSE))?;
        }
        Ok(())
    }

    #[inline(always)]
    fn read_lanes(&mut self, lanes: Range<usize>) -> Option<()> {
        if lanes.start == 0 {
            self.components.iter_mut().flat_map(|it| &mut it.blocks).for_each(Blocks::clear);
        }
        // A copy can stay in registers.
        let (mut bits, data) = (self.bits, &self.data[..]);
        for unit in lanes {
            for (Component { frame, dc, blocks, .. }, tables) in
                self.components.iter_mut().zip(&self.tables)
            {
                let [across, down] = frame.density;
                for row in 0..down {
                    for place in (row * LANES + unit) * across..(row * LANES + unit + 1) * across {
                        let (Blocks(coefficients), lane) =
                            (&mut blocks[place / LANES], place % LANES);
                        let put = |at: u8, value| coefficients[usize::from(at)][lane] = value;
                        bits.block(data, (&tables.0, &tables.1), dc, put)?;
                    }
                }
            }
        }
        self.bits = bits;
        Some(())
    }

    fn begin_interval(&mut self) -> Option<()> {
        let Scan { data, last_interval, restart_interval, units, .. } = &self.scans[0];
        let start = if self.interval.end == 0 { data.start } else { self.interval.end + 2 };
        let end =
            if start == last_interval.0 { data.end } else { next_marker(self.file, start)?.0 };
        huffman::unstuff(&self.file[start..end], &mut self.data);
        (self.interval, self.bits) = (start..end, Bits::default());
        self.units_left =
            if *restart_interval == 0 { units[0] * units[1] } else { *restart_interval };
        self.components.iter_mut().for_each(|component| component.dc = 0);
        Some(())
    }

    /// The units that were last read begin here.
    fn transform(&mut self, column: usize, row: usize) {
        for Component { frame, blocks, bases, plane, stride, .. } in &mut self.components {
            let ([across, down], [width, height]) = (frame.density, bases.map(|it| it.samples));
            for (index, blocks) in blocks.iter().enumerate() {
                let left = MARGIN + (column * across + index % across * LANES) * width;
                let top = (row % 2 * down + index / across) * height;
                let plane = &mut plane[top * *stride + left..];
                dispatch!(self.level, simd => blocks.transform(simd, &frame.quantisers, *bases, plane, *stride));
            }
        }
    }

    /// The `pixels` begin at the line `top`.
    fn draw(&mut self, lines: Range<usize>, top: usize, pixels: &mut [u8]) {
        let (columns, size) = (self.wanted[0].clone(), self.size);
        let mut spread = [(); 3].map(|()| Vec::new());
        for line in lines {
            let start = (line - top) * size[0];
            let place = start + columns.start..start + columns.end;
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
