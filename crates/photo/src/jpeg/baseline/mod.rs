//! Decodes the JPEGs that cameras and most programs write, baseline or progressive, in full or at a
//! quarter or an eighth of their size. Every code is read, so that damage shows, but only the wanted
//! part gets pixels.
//!
//! Stored bundles' answers depend on these pixels, so they must never change. They are libjpeg's,
//! but for a baseline photo that is reduced under a recipe.

mod bands;
mod colour;
pub mod huffman;
pub mod progressive;
mod transform;

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::{Level, dispatch};

use self::huffman::{Bits, QUARTERS, Tables};
use self::progressive::Coefficients;
use self::transform::{Basis, Blocks, Halfway, LANES};
use super::scans::{Scan, next_marker};
use super::{NONSENSE, PART_MISSING, Wanted, damage};
use crate::file::{Encoding, Header, LEAST_USUAL_WIDTH, jpeg_segments};
use crate::fit::Line;
use crate::{Fit, PhotoError, damaged, jpeg_frame};

/// Before each row of a plane, with room for a copy of its first sample.
const MARGIN: usize = 64;

#[derive(Clone)]
pub struct Decoder<'a> {
    file: &'a [u8],
    scans: &'a [Scan<'a>],
    is_progressive: bool,
    components: Vec<Component>,
    /// For each block of a unit.
    members: Vec<Member<'a>>,
    /// The blocks of [`LANES`] units: each component's, row by row.
    blocks: Vec<Blocks>,
    halfway: Box<Halfway>,
    /// The first coefficient of each component's latest block.
    dc: [i16; 4],
    /// The pixels that come out, across and down: of the image, and of one unit.
    size: [usize; 2],
    unit: [usize; 2],
    /// How many there are, across and down.
    units: [usize; 2],
    /// The restart interval that is being read: where it is in the file, its data, and its units to come.
    interval: Range<usize>,
    data: Arc<Vec<u8>>,
    bits: Bits,
    units_left: usize,
    /// Whether each interval so far has had no byte too many.
    took_all: bool,
    level: Level,
}

#[derive(Clone)]
struct Member<'a> {
    component: usize,
    /// Its lane among all the blocks' for the first unit, and how much further on for each next one.
    place: usize,
    step: usize,
    /// In a baseline scan.
    tables: Option<Arc<Tables<'a>>>,
}

#[derive(Clone)]
struct Component {
    frame: jpeg_frame::Component,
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
        let (listed, scan) = (jpeg_frame::components(jpeg_segments(file))?, scans.first()?);
        (if is_progressive { progressive::is_orderly(file, scans) } else { scans.len() == 1 })
            .then_some(())?;
        let size = [header.width, header.height].map(|it| it.div_ceil(wanted.reduction) as usize);
        let (side, densest) = (8 / wanted.reduction as usize, listed[0].density);
        let unit = densest.map(|blocks| blocks * side);

        let (mut components, mut members) = (Vec::new(), Vec::<Member>::new());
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
            let first = members.len();
            let tables = match (scan.blocks.get(first).filter(|_| !is_progressive), members.last())
            {
                (None, _) => None,
                (Some(own), Some(last)) if scan.blocks[first - 1] == *own => last.tables.clone(),
                (Some(&[dc, ac]), _) => {
                    dc.iter().skip(16).all(|&size| size < 16).then_some(())?;
                    Some(Tables::new([dc, ac])?)
                }
            };
            members.extend((0..across * down).map(|block| Member {
                component: components.len(),
                place: (first + block - block % across) * LANES + block % across,
                step: across,
                tables: tables.clone(),
            }));
            let stride = MARGIN + (size[0].div_ceil(unit[0]) + LANES) * across * bases[0].samples;
            components.push(Component {
                frame,
                bases,
                is_halved: [0, 1].map(|axis| bases[axis].samples < covered[axis]),
                plane: vec![0; stride * 2 * down * bases[1].samples + 2 * colour::BLOCK],
                stride,
            });
        }
        let (interval, data, bits, units_left) = Default::default();
        let level = Level::new();
        (size[0] >= LEAST_USUAL_WIDTH as usize).then_some(Self {
            file,
            scans,
            is_progressive,
            components,
            blocks: vec![Blocks::EMPTY; members.len()],
            halfway: Box::default(),
            members,
            dc: [0; 4],
            size,
            unit,
            units: [0, 1].map(|axis| size[axis].div_ceil(unit[axis])),
            interval,
            data,
            bits,
            units_left,
            took_all: true,
            level,
        })
    }

    /// It fails if the file is damaged, which may show only after the last line.
    pub fn decode(mut self, fits: &mut [Fit], threads: usize) -> Result<(), PhotoError> {
        if self.is_progressive {
            return self.decode_rows(0..self.units[1], fits);
        }
        let band = |index| fits.iter().map(|it| it.band(index, threads)).collect::<Option<_>>();
        match (0..threads).map(band).collect::<Option<Vec<_>>>() {
            Some(mut bands) => {
                self.decode_bands(&mut bands)?;
                for band in bands {
                    fits.iter_mut().zip(band).for_each(|(fit, band)| fit.append(band));
                }
            }
            None => self.decode_rows(0..self.units[1], fits)?,
        }
        damage::check(self.file, self.scans, self.took_all).map_err(damaged)
    }

    /// The columns and rows of units that these pixels need. A colour may come in part from a neighbour.
    fn units_of(&self, pixels: &[Range<usize>; 2]) -> [Range<usize>; 2] {
        [0, 1].map(|axis| {
            let (pixels, unit) = (&pixels[axis], self.unit[axis]);
            pixels.start.saturating_sub(2) / unit
                ..(pixels.end + 2).div_ceil(unit).min(self.units[axis])
        })
    }

    /// Reads these rows of units, which must be the next, and gives the `fits` their lines.
    fn decode_rows(&mut self, read: Range<usize>, fits: &mut [Fit]) -> Result<(), PhotoError> {
        let ([across, down], [wanted, mut lines]) = (self.units, Fit::part_of_all(fits));
        // Colours are spread two pixels at a time.
        let wanted = wanted.start & !1..wanted.end;
        let mut room = [(); 5].map(|()| vec![0; wanted.len().next_multiple_of(colour::BLOCK)]);
        let [columns, rows] = self.units_of(&[wanted.clone(), lines.clone()]);
        let mut kept = Coefficients::default();
        if self.is_progressive {
            let frames = self.components.iter().map(|it| &it.frame);
            kept = Coefficients::new(frames, [columns.clone(), rows.clone()]);
            damage::read(self.file, self.scans, &mut kept).map_err(damaged)?;
        }
        for row in read {
            let mut column = 0;
            while column < across {
                let is_wanted = columns.contains(&column) && rows.contains(&row);
                let end = match is_wanted {
                    true => columns.end.min(column + LANES),
                    false if column < columns.start => columns.start,
                    false => across,
                };
                match self.is_progressive {
                    true if is_wanted => self.load_units(&mut kept, column..end, row),
                    true => {}
                    false => self.read_units(end - column, is_wanted)?,
                }
                if is_wanted {
                    self.transform(column..end, row);
                }
                column = end;
            }
            // The last line needs the next row's colours.
            let ready = if row + 1 == down { lines.end } else { (row + 1) * self.unit[1] - 1 };
            while lines.start < ready.min(lines.end) {
                self.draw([wanted.start, lines.start], &mut room, fits);
                lines.start += 1;
            }
        }
        Ok(())
    }

    /// Puts those of these units that were kept in their lanes.
    fn load_units(&mut self, kept: &mut Coefficients, columns: Range<usize>, row: usize) {
        for (unit, column) in columns.enumerate() {
            for (member, source) in self.members.iter().zip(kept.of_unit(column, row)) {
                let place = member.place + unit * member.step;
                let lanes = self.blocks[place / LANES].0.iter_mut();
                lanes.zip(source).for_each(|(lanes, value)| lanes[place % LANES] = *value);
            }
        }
    }

    fn read_units(&mut self, count: usize, is_wanted: bool) -> Result<(), PhotoError> {
        let mut lane = 0;
        while lane < count {
            if self.units_left == 0 {
                self.begin_interval()?;
            }
            let lanes = lane..count.min(lane + self.units_left);
            (lane, self.units_left) = (lanes.end, self.units_left - lanes.len());
            let read = match is_wanted {
                true => dispatch!(self.level, _ => self.read_lanes::<true>(lanes)),
                false => dispatch!(self.level, _ => self.read_lanes::<false>(lanes)),
            };
            if self.bits.bytes_read() > self.data.len() {
                return Err(damaged(PART_MISSING));
            }
            read.ok_or_else(|| damaged(NONSENSE))?;
            self.took_all &= self.units_left > 0 || self.bits.bytes_read() == self.data.len();
        }
        Ok(())
    }

    #[inline(always)]
    fn read_lanes<const KEEPS: bool>(&mut self, lanes: Range<usize>) -> Option<()> {
        if KEEPS && lanes.start == 0 {
            self.blocks.iter_mut().for_each(Blocks::clear);
        }
        // Copies can stay in registers.
        let (mut bits, data, blocks) = (self.bits, &self.data[..], &mut self.blocks[..]);
        for unit in lanes {
            for Member { component, place, step, tables } in &self.members {
                let (tables, dc) = (tables.as_deref()?, &mut self.dc[component % 4]);
                *dc = dc.wrapping_add(bits.difference(data, tables)?);
                if KEEPS {
                    let place = place + unit * step;
                    let own = &mut blocks[place / LANES].0.as_flattened_mut()[place % LANES..];
                    own[0] = *dc;
                    bits.rest_of_block(data, tables, 0, |at, it| {
                        own[at * (LANES / QUARTERS)] = it
                    })?;
                } else {
                    bits.pass_block(data, tables)?;
                }
            }
        }
        self.bits = bits;
        Some(())
    }

    fn begin_interval(&mut self) -> Result<(), PhotoError> {
        let Scan { data, last_interval, restart_interval, units, .. } = &self.scans[0];
        let start = if self.interval.end == 0 { data.start } else { self.interval.end + 2 };
        let end = if start == last_interval.0 {
            data.end
        } else {
            next_marker(self.file, start).ok_or_else(|| damaged(PART_MISSING))?.0
        };
        if Arc::get_mut(&mut self.data).is_none() {
            self.data = Arc::default();
        }
        huffman::unstuff(&self.file[start..end], Arc::make_mut(&mut self.data));
        (self.interval, self.bits) = (start..end, Bits::default());
        self.units_left = match start == last_interval.0 {
            true => units[0] * units[1] - last_interval.1,
            false => *restart_interval,
        };
        self.dc = [0; 4];
        Ok(())
    }

    /// These are the units that were last read.
    fn transform(&mut self, columns: Range<usize>, row: usize) {
        let mut all = self.blocks.iter();
        for Component { frame, bases, plane, stride, .. } in &mut self.components {
            let ([across, down], [width, height]) = (frame.density, bases.map(|it| it.samples));
            let own = all.by_ref().take(across * down).enumerate();
            for (index, blocks) in own.filter(|it| it.0 % across * LANES < columns.len() * across) {
                let left = MARGIN + (columns.start * across + index % across * LANES) * width;
                let top = (row % 2 * down + index / across) * height;
                let (room, to) =
                    (&mut *self.halfway, (&mut plane[top * *stride + left..], *stride));
                dispatch!(self.level, simd => blocks.transform(simd, &frame.quantisers, *bases, room, to));
            }
        }
    }

    fn draw(&mut self, [left, row]: [usize; 2], room: &mut [Vec<u8>; 5], fits: &mut [Fit]) {
        let size = self.size;
        let [blue_room, red_room, colours @ ..] = room;
        let [luma, blue, red] = &mut self.components[..] else {
            let greys = self.components[0].line([left, row], size, blue_room);
            return Fit::take_all(fits, Line { row, left, planes: &[greys] });
        };
        dispatch!(self.level, _ => {
            let lumas = &luma.plane[luma.start_of(row) + left..];
            let blues = blue.line([left, row], size, blue_room);
            colour::to_rgb([lumas, blues, red.line([left, row], size, red_room)], colours);
        });
        Fit::take_all(fits, Line { row, left, planes: &colours.each_ref().map(Vec::as_slice) });
    }
}

impl Component {
    #[inline(always)]
    fn start_of(&self, row: usize) -> usize {
        // The plane has a power of two rows.
        let rows = 2 * self.frame.density[1] * self.bases[1].samples;
        (row & (rows - 1)) * self.stride + MARGIN
    }

    /// As many samples as there is `room` for, from this pixel on, in an image of `size`.
    #[inline(always)]
    fn line<'a>(
        &'a mut self,
        [left, row]: [usize; 2],
        size: [usize; 2],
        room: &'a mut [u8],
    ) -> &'a [u8] {
        let [across, down] = self.is_halved.map(|is_halved| 1 + usize::from(is_halved));
        if self.is_halved == [false; 2] {
            return &self.plane[self.start_of(row) + left..][..room.len()];
        }
        let (near, is_lower) = (row / down, row % 2 == 1);
        let far = match (down, is_lower) {
            (1, _) => near,
            (_, false) => near.saturating_sub(1),
            (_, true) => (near + 1).min((size[1] - 1) / 2),
        };
        let (starts, width) = ([near, far].map(|it| self.start_of(it)), size[0].div_ceil(across));
        for start in starts {
            self.plane[start - 1] = self.plane[start];
            self.plane[start + width] = self.plane[start + width - 1];
        }
        let [near, far] =
            starts.map(|it| &self.plane[it - 1 + left / across..][..room.len() / across + 2]);
        colour::spread(near, far, self.is_halved, is_lower, room);
        room
    }
}
