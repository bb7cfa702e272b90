//! The weights of a convolution in int8, and their product with a tile of pixels.

use std::ops::Range;

use super::{Filter, Layout};
use crate::simd::{InstructionSet, PAIR, Vector, load, prefetch};

/// A panel has a few vectors of outputs: their biases, their ratios, and a row for each of `offsets`.
///
/// Where products saturate, the rows are sorted by how they can be multiplied, and their numbers follow.
#[derive(Hash)]
pub struct Panels {
    /// For each row, where a pixel has the four bytes that it multiplies.
    offsets: Vec<u32>,
}

#[derive(Hash)]
pub struct Panel {
    pub vectors: Range<usize>,
    pub weights: Range<usize>,
    /// Where its group's channels begin in a pixel.
    pub first_word: usize,
    /// The rows before the first can share their 16 bits in pairs. Those from the second on would saturate.
    sorted: [usize; 2],
}

/// One word of input channels at one tap. Weights beyond a byte's range are spread over several parts.
#[derive(Clone, Copy)]
struct Row {
    tap: usize,
    word: usize,
    part: usize,
}

/// Packs one panel after another.
pub struct Packer<'a> {
    filter: &'a Filter,
    set: InstructionSet,
    words: usize,
    rows: Vec<Row>,
}

fn part_of(weight: i16, part: usize) -> i8 {
    let within = |parts: i16| weight.max(-128 * parts).min(127 * parts);
    (within(part as i16 + 1) - within(part as i16)) as i8
}

impl<'a> Packer<'a> {
    /// `panels` are in vectors. A filter with groups must be narrow.
    pub fn new(
        filter: &'a Filter,
        set: InstructionSet,
        panels: impl Iterator<Item = Range<usize>>,
    ) -> Self {
        let taps = filter.window.size.pow(2);
        let words = panels.map(|it| Self::reach(filter, set, &it).len()).max().unwrap_or(0);
        let mut parts = vec![1; taps * words];
        if !filter.is_narrow() {
            for (at, &weight) in
                filter.weights.iter().enumerate().filter(|it| part_of(*it.1, 1) != 0)
            {
                let parts = &mut parts[at % taps * words + at / taps % filter.inputs / 4];
                *parts = (*parts).max(2 + usize::from(part_of(weight, 2) != 0));
            }
        }
        let rows = parts.into_iter().enumerate().flat_map(|(at, parts)| {
            (0..parts).map(move |part| Row { tap: at / words, word: at % words, part })
        });
        Self { filter, set, words, rows: rows.collect() }
    }

    /// The words of a pixel that these vectors of outputs read.
    fn reach(filter: &Filter, set: InstructionSet, vectors: &Range<usize>) -> Range<usize> {
        let last = filter.outputs().min(vectors.end * set.lanes()) - 1;
        let end = filter.first_input(last) + filter.inputs;
        filter.first_input(vectors.start * set.lanes()) / 4..end.div_ceil(4)
    }

    pub fn pack(&self, packed: &mut Vec<f32>, vectors: Range<usize>) -> Panel {
        let Self { filter, set, words, .. } = *self;
        let (start, taps) = (packed.len(), filter.window.size.pow(2));
        let outputs = vectors.start * set.lanes()..vectors.end * set.lanes();
        let first_word = Self::reach(filter, set, &vectors).end.saturating_sub(words);
        filter.pack_header(packed, outputs.clone());
        let (at, width) = (packed.len(), outputs.len());
        packed.resize(at + self.rows.len() * width, 0.0);
        // One output's weights, by part, tap and word.
        let parts = self.rows.iter().map(|it| it.part + 1).max().unwrap_or(1);
        let mut own = vec![[0; 4]; parts * taps * words];
        for (column, output) in outputs.enumerate().filter(|it| it.1 < filter.outputs()) {
            let (weights, first) = (filter.weights_of(output), filter.first_input(output));
            for (row, bytes) in own.as_flattened_mut().chunks_mut(4 * words).enumerate() {
                bytes.fill(0);
                let (bytes, part) = (bytes[first - 4 * first_word..].iter_mut(), row / taps);
                let pack = |(to, &weight): (&mut u8, &i16)| *to = part_of(weight, part) as u8;
                match taps {
                    1 => bytes.zip(weights).for_each(pack),
                    _ => bytes.zip(weights[row % taps..].iter().step_by(taps)).for_each(pack),
                }
            }
            for (row, to) in self.rows.iter().zip(packed[at..].chunks_exact_mut(width)) {
                to[column] =
                    f32::from_le_bytes(own[(row.part * taps + row.tap) * words + row.word]);
            }
        }
        let sorted = if set.saturates() { sort(packed, at, width) } else { [0; 2] };
        Panel { vectors, weights: start..packed.len(), first_word, sorted }
    }

    pub fn finish(self, input: Layout) -> Panels {
        let (size, words) = (self.filter.window.size, self.set.lanes() / 4);
        let offset = |&Row { tap, word, .. }| {
            let place = input.place(tap / size, tap % size);
            (place + word / words * input.per_vector + word % words) as u32
        };
        Panels { offsets: self.rows.iter().map(offset).collect() }
    }
}

/// Sorts the rows from `at` on, and appends their numbers. Returns where each kind ends.
fn sort(packed: &mut Vec<f32>, at: usize, width: usize) -> [usize; 2] {
    /// A row looks for a partner among so many.
    const CANDIDATES: usize = 8;
    let rows = packed.split_off(at);
    let sums = Vec::from_iter(bytemuck::cast_slice::<_, [i8; 2]>(&rows).iter().map(|pair| {
        let [a, b] = pair.map(i16::from);
        [a.max(0) + b.max(0), -a.min(0) - b.min(0)]
    }));
    let sums = Vec::from_iter(sums.as_flattened().chunks(4 * width));
    let fit =
        |a: &[i16], b: &[i16]| a.iter().zip(b).fold(true, |all, (a, b)| all & (a + b <= PAIR));
    let (mut paired, mut single, mut wide) = (Vec::new(), Vec::<usize>::new(), Vec::new());
    for (row, own) in sums.iter().enumerate() {
        let partner = single.iter().rev().take(CANDIDATES).position(|&it| fit(own, sums[it]));
        match partner {
            Some(back) => paired.extend([single.remove(single.len() - 1 - back), row]),
            None if own.iter().all(|&it| it <= PAIR) => single.push(row),
            None => wide.push(row),
        }
    }
    let (ends, order) =
        ([paired.len(), paired.len() + single.len()], [paired, single, wide].concat());
    order.iter().for_each(|row| packed.extend(&rows[row * width..][..width]));
    packed.extend(order.iter().map(|&it| f32::from_bits(it as u32)));
    packed.resize(packed.len().next_multiple_of(8), 0.0);
    ends
}

impl Panels {
    pub fn rows(&self) -> usize {
        self.offsets.len()
    }

    /// The sums of `M` pixels for a panel of `N` vectors, whose weights are at `start`.
    #[inline(always)]
    pub unsafe fn multiply<V: Vector, const M: usize, const N: usize>(
        &self,
        pixels: [*const f32; M],
        (panel, start): (&Panel, *const f32),
        ahead: &mut Prefetcher,
    ) -> [[V; N]; M] {
        unsafe {
            let mut sums = [load::<V, N>(start); M];
            let mut row = start.add(2 * N * V::LANES);
            macro_rules! add_row {
                ($offset:expr, $add:ident) => {{
                    ahead.step();
                    let (offset, weights) = ($offset as usize, load::<V, N>(row));
                    for m in 0..M {
                        let bytes = V::splat(*pixels[m].add(offset));
                        for n in 0..N {
                            sums[m][n] = sums[m][n].$add(bytes, weights[n]);
                        }
                    }
                    row = row.add(N * V::LANES);
                }};
            }
            if !V::SATURATES {
                // Or the compiler copies every sum for the case of no rows.
                std::hint::assert_unchecked(!self.offsets.is_empty());
                for &offset in &self.offsets {
                    add_row!(offset, add_byte_products);
                }
                return sums;
            }
            let numbers = row.add(self.rows() * N * V::LANES).cast::<u32>();
            // A damaged number must not lead outside the table, since it is checked only afterwards.
            let last = self.rows() - 1;
            let offset =
                |at: usize| *self.offsets.get_unchecked(last.min(*numbers.add(at) as usize));
            let [paired, single] = panel.sorted;
            for pair in 0..paired / 2 {
                ahead.step();
                ahead.step();
                let offsets = [offset(2 * pair) as usize, offset(2 * pair + 1) as usize];
                let weights = [load::<V, N>(row), load::<V, N>(row.add(N * V::LANES))];
                for m in 0..M {
                    let bytes = [
                        V::splat(*pixels[m].add(offsets[0])),
                        V::splat(*pixels[m].add(offsets[1])),
                    ];
                    for n in 0..N {
                        sums[m][n] =
                            sums[m][n].add_two_byte_products(bytes, [weights[0][n], weights[1][n]]);
                    }
                }
                row = row.add(2 * N * V::LANES);
            }
            for at in paired..single {
                add_row!(offset(at), add_byte_products);
            }
            for at in single..self.rows() {
                add_row!(offset(at), add_any_byte_products);
            }
            sums
        }
    }
}

/// Fetches the next panel at an even pace while this one is used, since a burst would stall the core.
#[derive(Clone, Copy)]
pub struct Prefetcher {
    next: *const u8,
    pace: usize,
}

impl Prefetcher {
    pub fn after(panel: *const f32, words: usize, steps: usize) -> Self {
        Self { next: panel.wrapping_add(words).cast(), pace: (4 * words).div_ceil(steps).min(64) }
    }

    #[inline(always)]
    pub fn step(&mut self) {
        prefetch(self.next.cast());
        self.next = self.next.wrapping_add(self.pace);
    }
}
