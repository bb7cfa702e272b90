//! Resizes a photo in two passes as its lines are decoded, so that they never leave the cache.
//!
//! Here a line holds its channels one after another, each padded to whole vectors.

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use fearless_simd::prelude::*;
use fearless_simd::{Level, Simd, dispatch, i16x32, i32x16, u8x64, u16x32, u32x16};

use super::Line;
use super::taps::Taps;
use crate::packing::packed;

const VECTOR: usize = 64;
/// A pass across takes so many lines at once, each in one lane of a vector.
const LANES: usize = 16;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Vector([u8; VECTOR]);

/// In each lane, two pixels that one instruction multiplies by a pair of weights and adds.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Pairs([i16; 2 * LANES]);

pub struct Resizer {
    /// The first column and row that are read.
    corner: [usize; 2],
    width: [usize; 2],
    passes: [Pass; 2],
    planes: Vec<Vec<u8>>,
}

impl Resizer {
    /// The `taps` are across and down. Pixels are rounded in between the passes, so their order shows.
    pub fn new([across, down]: [Taps; 2], begins_across: bool, channels: usize) -> Self {
        let corner = [across.read.start, down.read.start];
        let (width, height) =
            ([across.read.len(), across.count()], [down.read.len(), down.count()]);
        let passes = match begins_across {
            true => {
                [Pass::across(across, channels, height[0]), Pass::down(down, channels, width[1])]
            }
            false => {
                [Pass::down(down, channels, width[0]), Pass::across(across, channels, height[1])]
            }
        };
        let planes = (0..channels).map(|_| Vec::with_capacity(width[1] * height[1])).collect();
        Self { corner, width, passes, planes }
    }

    /// Lines must come in order.
    pub fn take(&mut self, line: Line) {
        let Self { corner: [left, top], width, passes: [first, second], planes } = self;
        if line.row != *top + first.taken || first.taken == first.height {
            return;
        }
        let slots = first.next_line().chunks_exact_mut(width[0].div_ceil(VECTOR));
        for (slot, plane) in slots.zip(line.planes) {
            cast_slice_mut(slot)[..width[0]]
                .copy_from_slice(&plane[*left - line.left..][..width[0]]);
        }
        first.advance(|line| {
            second.next_line().copy_from_slice(line);
            second.advance(|line| {
                for (plane, own) in planes.iter_mut().zip(line.chunks(width[1].div_ceil(VECTOR))) {
                    plane.extend_from_slice(&cast_slice(own)[..width[1]]);
                }
            });
        });
    }

    /// The result's pixels for each channel.
    pub fn finish(self) -> Vec<Vec<u8>> {
        self.planes
    }
}

struct Pass {
    /// A ring of the latest lines, each of `length` vectors.
    lines: Vec<Vector>,
    length: usize,
    /// How many lines have come, and how many will.
    taken: usize,
    height: usize,
    result: Vec<Vector>,
    way: Way,
    level: Level,
}

enum Way {
    Across(Across),
    /// With how many lines of the result have been given.
    Down(Taps, usize),
}

/// Pixels are weighed in pairs that begin at an even column.
struct Across {
    places: u32,
    /// For each four pixels of the result, the first pair of each. All read so many `pairs`.
    firsts: Vec<[usize; 4]>,
    pairs: usize,
    /// For the same four, and each pair that they read.
    weights: Vec<[[i16; 2]; 4]>,
    /// The pairs in one channel, with a lane for each line.
    columns: Vec<Pairs>,
}

impl Pass {
    fn new(way: Way, [lines, length]: [usize; 2], height: usize, result: usize) -> Self {
        let (lines, result) =
            (vec![Vector::zeroed(); lines * length], vec![Vector::zeroed(); result]);
        Self { lines, length, taken: 0, height, result, way, level: Level::new() }
    }

    fn across(taps: Taps, channels: usize, height: usize) -> Self {
        let pairs = taps.all().map(|(it, _)| it.end.div_ceil(2) - it.start / 2).fold(1, usize::max);
        let count = taps.count().next_multiple_of(4);
        let (mut firsts, mut weights) =
            (vec![[0; 4]; count / 4], vec![[[0; 2]; 4]; count / 4 * pairs]);
        for (pixel, (sources, own)) in taps.all().enumerate() {
            firsts[pixel / 4][pixel % 4] = sources.start / 2;
            for (at, &weight) in (sources.start % 2..).zip(own) {
                weights[pixel / 4 * pairs + at / 2][pixel % 4][at % 2] = weight;
            }
        }
        let length = taps.read.len().div_ceil(VECTOR);
        let columns = vec![Pairs([0; _]); length * VECTOR / 2 + pairs];
        let way = Way::Across(Across { places: taps.places, firsts, pairs, weights, columns });
        Self::new(
            way,
            [LANES, channels * length],
            height,
            LANES * channels * count.div_ceil(VECTOR),
        )
    }

    fn down(taps: Taps, channels: usize, width: usize) -> Self {
        let (mut end, mut lines) = (0, 1);
        for (sources, _) in taps.all() {
            end = sources.end.max(end);
            lines = lines.max(end - sources.start);
        }
        let length = channels * width.div_ceil(VECTOR);
        Self::new(Way::Down(taps, 0), [lines, length], end, length)
    }

    /// To be filled before each call of [`Self::advance`].
    fn next_line(&mut self) -> &mut [Vector] {
        let start = self.taken * self.length % self.lines.len();
        &mut self.lines[start..][..self.length]
    }

    /// Gives any lines of the result that are now finished.
    fn advance(&mut self, mut give: impl FnMut(&[Vector])) {
        self.taken += 1;
        let Self { ref lines, length, taken, height, ref mut result, level, .. } = *self;
        match &mut self.way {
            Way::Across(across) if taken.is_multiple_of(LANES) || taken == height => {
                dispatch!(level, simd => across.apply(simd, lines, result));
                result.chunks(result.len() / LANES).take((taken - 1) % LANES + 1).for_each(give);
            }
            Way::Across(_) => {}
            Way::Down(taps, given) => {
                while let Some((sources, weights)) = taps.of(*given).filter(|it| it.0.end <= taken)
                {
                    let (first, places) = (sources.start * length % lines.len(), taps.places);
                    dispatch!(level, simd => add_lines(simd, lines, first, weights, places, result));
                    give(result);
                    *given += 1;
                }
            }
        }
    }
}

impl Across {
    #[inline(always)]
    fn apply<S: Simd>(&mut self, simd: S, lines: &[Vector], result: &mut [Vector]) {
        let (from, to) = (lines.len() / LANES, result.len() / LANES);
        let channels = to / self.firsts.len().div_ceil(LANES);
        let in_pairs = u8x64::from_fn(simd, |at| (at / 4 % 4 * 4 + [0, 2, 1, 3][at % 4]) as u8);
        let mut words = [u32x16::splat(simd, 0); LANES];
        for channel in 0..channels {
            let blocks = self.columns.as_chunks_mut::<2>().0.as_chunks_mut::<LANES>().0;
            for (block, columns) in blocks[..from / channels].iter_mut().enumerate() {
                let at = channel * from / channels + block;
                for lane in 0..LANES {
                    let line = u8x64::from_slice(simd, &lines[lane * from + at].0);
                    words[lane] = line.swizzle_dyn_within_blocks(in_pairs).bitcast();
                }
                for (column, &four) in columns.iter_mut().zip(&transposed(words)) {
                    let [left, right] = halves(four);
                    *column = [Pairs(left.into()), Pairs(right.into())];
                }
            }
            let weights = self.weights.chunks(LANES * self.pairs);
            for (block, (firsts, weights)) in self.firsts.chunks(LANES).zip(weights).enumerate() {
                // Loops of a known length leave no counting or checking between the products.
                match self.pairs {
                    2 => self.weigh(2, firsts, weights, &mut words),
                    3 => self.weigh(3, firsts, weights, &mut words),
                    pairs => self.weigh(pairs, firsts, weights, &mut words),
                }
                let (at, lines) = (channel * to / channels + block, transposed(words));
                for lane in 0..LANES {
                    lines[lane].to_bytes().store_slice(&mut result[lane * to + at].0);
                }
            }
        }
    }

    #[inline(always)]
    fn weigh<S: Simd>(
        &self,
        pairs: usize,
        firsts: &[[usize; 4]],
        weights: &[[[i16; 2]; 4]],
        words: &mut [u32x16<S>; LANES],
    ) {
        let (simd, all) = (words[0].simd, &self.columns[..]);
        for ((word, firsts), weights) in
            words.iter_mut().zip(firsts).zip(weights.chunks_exact(pairs))
        {
            let mut sums = Sums::new(simd, self.places);
            let columns = firsts.map(|first| &all[first..first + pairs]);
            for pair in 0..pairs {
                for pixel in 0..4 {
                    let pixels = i16x32::from_slice(simd, &columns[pixel][pair].0);
                    sums.add(pixel, pixels, weights[pair][pixel]);
                }
            }
            *word = sums.pixels();
        }
    }
}

/// The `weights` are for the lines of a `ring` from the vector `first` on.
#[inline(always)]
fn add_lines<S: Simd>(
    simd: S,
    ring: &[Vector],
    first: usize,
    weights: &[i16],
    places: u32,
    to: &mut [Vector],
) {
    let length = to.len();
    let next =
        |at: usize| if at + length < ring.len() { at + length } else { at + length - ring.len() };
    for (column, to) in to.iter_mut().enumerate() {
        let (mut sums, mut at) = (Sums::new(simd, places), first + column);
        for weights in weights.chunks(2) {
            let upper: u32x16<S> = u8x64::from_slice(simd, &ring[at].0).bitcast();
            let lower: u32x16<S> = u8x64::from_slice(simd, &ring[next(at)].0).bitcast();
            let [first, second] = halves(upper & 0xFFFF | lower << 16);
            let [third, fourth] = halves(upper >> 16 | lower & 0xFFFF_0000);
            // The line after an odd one has no weight.
            let weights = [weights[0], weights.get(1).copied().unwrap_or(0)];
            for (pixel, &pixels) in [first, second, third, fourth].iter().enumerate() {
                sums.add(pixel, pixels, weights);
            }
            at = next(next(at));
        }
        sums.pixels().to_bytes().store_slice(&mut to.0);
    }
}

/// For four pixels in each lane, with so many binary places.
struct Sums<S: Simd>([i32x16<S>; 4], i32x16<S>);

impl<S: Simd> Sums<S> {
    /// They start at a half, less what packing adds.
    #[inline(always)]
    fn new(simd: S, places: u32) -> Self {
        Self([i32x16::splat(simd, -255 << (places - 1)); 4], i32x16::splat(simd, places as i32))
    }

    #[inline(always)]
    fn add(&mut self, pixel: usize, pairs: i16x32<S>, weights: [i16; 2]) {
        let both: i16x32<S> = u32x16::splat(pairs.simd, bytemuck::cast(weights)).bitcast();
        self.0[pixel] += pairs.pairwise_dot_product(both);
    }

    #[inline(always)]
    fn pixels(self) -> u32x16<S> {
        let Self([a, b, c, d], places) = self;
        packed([a >> places, b >> places, c >> places, d >> places])
    }
}

/// The even bytes of each lane, and the odd ones.
#[inline(always)]
fn halves<S: Simd>(words: u32x16<S>) -> [i16x32<S>; 2] {
    let pairs: u16x32<S> = words.bitcast();
    [(pairs & 0xFF).bitcast(), (pairs >> 8).bitcast()]
}

#[inline(always)]
fn transposed<S: Simd>(mut words: [u32x16<S>; LANES]) -> [u32x16<S>; LANES] {
    for _ in 0..LANES.ilog2() {
        let before = words;
        for at in 0..LANES / 2 {
            (words[2 * at], words[2 * at + 1]) = before[at].interleave(before[at + LANES / 2]);
        }
    }
    words
}

#[cfg(test)]
mod tests {
    use fast_image_resize::images::{Image, ImageRef};
    use fast_image_resize::{FilterType, PixelType, ResizeAlg, ResizeOptions};
    use rand::{Rng, SeedableRng};
    use tailcut_bundle::manifest::Interpolation::{Bicubic, Bilinear, Lanczos};

    use super::*;
    use crate::fit::Span;

    /// Stored bundles' pixels came from this library, a pass at a time.
    #[test]
    fn lines_give_the_pixels_that_fast_image_resize_makes_of_the_whole_photo() {
        let mut rng = rand_pcg::Pcg32::seed_from_u64(0);
        for _ in 0..600 {
            let (interpolation, filter) = [
                (Bilinear, FilterType::Bilinear),
                (Bicubic, FilterType::CatmullRom),
                (Lanczos, FilterType::Lanczos3),
            ][rng.random_range(0..3)];
            let (sides, first) =
                ([(); 2].map(|()| rng.random_range(1..300)), rng.random_range(0..2));
            let spans = sides.map(|side: u32| {
                let start = f64::from(rng.random_range(0..2 * side)) / 4.0;
                Span { start, length: f64::from(side) / 2.0, count: rng.random_range(1..150) }
            });
            let pixels =
                Vec::from_iter((0..sides[0] * sides[1]).map(|_| 255 * rng.random_range(0..2)));

            let (mut expected, mut size) = (pixels.clone(), sides);
            for axis in [first, 1 - first] {
                let mut crop = size.map(|side| [0.0, side.into()]);
                let source = ImageRef::new(size[0], size[1], &expected, PixelType::U8).unwrap();
                (crop[axis], size[axis]) =
                    ([spans[axis].start, spans[axis].length], spans[axis].count);
                let options = ResizeOptions::new()
                    .resize_alg(ResizeAlg::Convolution(filter))
                    .crop(crop[0][0], crop[1][0], crop[0][1], crop[1][1]);
                let mut target = Image::new(size[0], size[1], PixelType::U8);
                fast_image_resize::Resizer::new().resize(&source, &mut target, &options).unwrap();
                expected = target.into_vec();
            }

            let taps = [0, 1].map(|axis| {
                Taps::new(spans[axis], 0..sides[axis], 0..spans[axis].count as usize, interpolation)
            });
            let mut resizer = Resizer::new(taps, first == 0, 3);
            for (row, line) in pixels.chunks(sides[0] as usize).enumerate() {
                resizer.take(Line { row, left: 0, planes: &[line; 3] });
            }
            assert!(
                resizer.finish() == vec![expected; 3],
                "{sides:?} to {size:?}, {interpolation:?}"
            );
        }
    }
}
