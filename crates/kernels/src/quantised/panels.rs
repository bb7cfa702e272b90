//! The weights of a convolution in int8, and their product with a tile of pixels.

use std::ops::Range;

use super::{Filter, Layout};
use crate::simd::Vector;
use crate::tensor::evenly;

/// A panel has a few vectors of outputs: their biases, their ratios, and a row for each of `offsets`.
#[derive(Hash)]
pub struct Panels {
    /// For each row, where a pixel has the four bytes that it multiplies.
    offsets: Vec<u32>,
}

#[derive(Hash)]
pub struct Panel {
    pub vectors: Range<usize>,
    pub weights: Range<usize>,
}

impl Panels {
    pub fn new(filter: &Filter, input: Layout, lanes: usize) -> Self {
        let size = filter.window.size;
        let offset = |(tap, word): (usize, usize)| {
            let (vector, word) = (word / (lanes / 4), word % (lanes / 4));
            (input.place(tap / size, tap % size) + vector * input.per_vector + word) as u32
        };
        Self { offsets: rows(filter).map(offset).collect() }
    }

    /// Cuts the outputs into panels of at most so many vectors.
    pub fn cut(filter: &Filter, lanes: usize, widest: usize) -> impl Iterator<Item = Range<usize>> {
        evenly(filter.outputs().div_ceil(lanes), widest)
    }

    pub fn pack(filter: &Filter, packed: &mut Vec<f32>, outputs: Range<usize>) {
        filter.pack_header(packed, outputs.clone());
        for (tap, word) in rows(filter) {
            let bytes =
                |output| std::array::from_fn(|it| filter.weight(output, 4 * word + it, tap));
            packed.extend(outputs.clone().map(bytes).map(f32::from_le_bytes));
        }
    }

    pub fn rows(&self) -> usize {
        self.offsets.len()
    }

    /// The sums of `M` pixels for a panel of `N` vectors.
    #[inline(always)]
    pub unsafe fn multiply<V: Vector, const M: usize, const N: usize>(
        &self,
        pixels: [*const f32; M],
        panel: *const f32,
        ahead: &mut Prefetcher,
    ) -> [[V; N]; M] {
        unsafe {
            let mut sums = [load::<V, N>(panel); M];
            let mut row = panel.add(2 * N * V::LANES);
            // Or the compiler copies every sum for the case of no rows.
            std::hint::assert_unchecked(!self.offsets.is_empty());
            for &offset in &self.offsets {
                ahead.step();
                let weights = load::<V, N>(row);
                for m in 0..M {
                    let bytes = V::splat(*pixels[m].add(offset as usize));
                    for n in 0..N {
                        sums[m][n] = sums[m][n].add_byte_products(bytes, weights[n]);
                    }
                }
                row = row.add(N * V::LANES);
            }
            sums
        }
    }
}

/// The tap of each, and its word of input channels.
fn rows(filter: &Filter) -> impl Iterator<Item = (usize, usize)> + use<> {
    let words = filter.inputs.div_ceil(4);
    (0..filter.window.size.pow(2)).flat_map(move |tap| (0..words).map(move |word| (tap, word)))
}

#[inline(always)]
pub unsafe fn load<V: Vector, const N: usize>(from: *const f32) -> [V; N] {
    unsafe {
        let mut vectors = [V::splat(0.0); N];
        for (n, vector) in vectors.iter_mut().enumerate() {
            *vector = V::load(from.add(n * V::LANES));
        }
        vectors
    }
}

/// Fetches the next panel at an even pace while this one is used, since a burst would stall the core.
pub struct Prefetcher {
    next: *const f32,
    pace: usize,
}

impl Prefetcher {
    pub fn after(panel: *const f32, words: usize, steps: usize) -> Self {
        Self { next: panel.wrapping_add(words), pace: words.div_ceil(steps).min(16) }
    }

    #[inline(always)]
    fn step(&mut self) {
        #[cfg(target_arch = "x86_64")]
        crate::x86::prefetch(self.next);
        self.next = self.next.wrapping_add(self.pace);
    }
}
