//! An encoder's weights, in blocks that are each checksummed just after a use. They are then still
//! in the core's cache, and it does not matter which thread used them, or when (journal 3891).

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use memmap2::MmapMut;
use twox_hash::XxHash3_64;

use crate::memory::allocate;
use crate::simd::Vector;

/// Outputs that are made together.
pub const PANEL: usize = 64;
/// The most words in a vector, and those in a line of the cache.
pub const WIDEST: usize = 16;

/// Blocks as the planner writes them. Each has a multiple of [`PANEL`] words.
#[derive(Default)]
pub struct Packed {
    pub words: Vec<f32>,
    places: Vec<Range<usize>>,
}

impl Packed {
    /// The number that the next block will have.
    pub fn count(&self) -> usize {
        self.places.len()
    }

    pub fn end_block(&mut self) {
        assert!(self.words.len().is_multiple_of(PANEL));
        self.places.push(self.places.last().map_or(0, |it| it.end)..self.words.len());
    }
}

pub struct Blocks {
    memory: MmapMut,
    bytes: usize,
    /// Each with its checksum.
    places: Vec<(Range<usize>, u64)>,
}

/// One run's use of the blocks.
pub struct Reader<'a> {
    blocks: &'a Blocks,
    pub is_damaged: AtomicBool,
}

impl Blocks {
    pub unsafe fn new<V: Vector>(Packed { words, places }: Packed) -> io::Result<Self> {
        let (mut memory, bytes) = (allocate(words.len(), words.len())?, 4 * words.len());
        memory[..bytes].copy_from_slice(bytemuck::cast_slice(&words));
        let sealed = |it: Range<usize>| (it.clone(), unsafe { checksum::<V>(&words[it]) });
        Ok(Self { memory, bytes, places: places.into_iter().map(sealed).collect() })
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub unsafe fn are_whole<V: Vector>(&self) -> bool {
        let reader = self.reader();
        (0..self.places.len()).for_each(|it| unsafe { reader.with::<V, _>(it, |_| ()) });
        !reader.is_damaged.into_inner()
    }

    pub fn reader(&self) -> Reader<'_> {
        Reader { blocks: self, is_damaged: false.into() }
    }
}

impl Reader<'_> {
    /// Lends a block to the `kernel`, and then checks it.
    #[inline(always)]
    pub unsafe fn with<V: Vector, T>(&self, block: usize, kernel: impl FnOnce(*const f32) -> T) {
        let words: &[f32] = bytemuck::cast_slice(&self.blocks.memory);
        let Some((place, expected)) = self.blocks.places.get(block).cloned() else {
            return self.is_damaged.store(true, Relaxed);
        };
        let words = &words[place];
        unsafe {
            V::enter(
                #[inline(always)]
                || kernel(words.as_ptr()),
            );
            if checksum::<V>(words) != expected {
                self.is_damaged.store(true, Relaxed);
            }
        }
    }
}

/// Fletcher's two sums for each of 4 × `LANES` columns of words. The first shows any damage to one
/// word of a column. The second is rotated, so that the same bit of two words does not cancel.
unsafe fn checksum<V: Vector>(words: &[f32]) -> u64 {
    let mut all = [[[0.0_f32; WIDEST]; 2]; 4];
    unsafe {
        V::enter(
            #[inline(always)]
            || {
                let mut sums = [[V::splat(0.0); 2]; 4];
                for row in words.chunks_exact(4 * V::LANES) {
                    for (n, [plain, running]) in sums.iter_mut().enumerate() {
                        *plain = plain.add_integers(V::load(row.as_ptr().add(n * V::LANES)));
                        let high = running.shift_left(V::splat_bits(7));
                        *running = high.or(running.shift_right(V::splat_bits(25)));
                        *running = running.add_integers(*plain);
                    }
                }
                for (sum, to) in sums.as_flattened().iter().zip(all.as_flattened_mut()) {
                    sum.store(to.as_mut_ptr());
                }
            },
        );
    }
    XxHash3_64::oneshot(bytemuck::cast_slice(&all))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simd::{InstructionSet, with_vector};

    #[test]
    fn the_checksum_shows_one_flipped_bit_and_the_same_bit_of_two_words() {
        let noise = |it: u32| f32::from_bits(XxHash3_64::oneshot(&it.to_le_bytes()) as u32);
        let words = Vec::from_iter((0..70 * PANEL as u32).map(noise));
        for set in InstructionSet::available() {
            let after_flips = |places: &[usize], bit: u32| {
                let mut words = words.clone();
                places
                    .iter()
                    .for_each(|&at| words[at] = f32::from_bits(words[at].to_bits() ^ 1 << bit));
                with_vector!(set, |V| unsafe { checksum::<V>(&words) })
            };
            let sealed = after_flips(&[], 0);
            (0..words.len()).for_each(|at| assert_ne!(after_flips(&[at], at as u32 % 32), sealed));
            for (bit, row) in (0..32).flat_map(|bit| (1..70).map(move |row| (bit, row))) {
                assert_ne!(after_flips(&[5, 5 + row * PANEL], bit), sealed);
            }
        }
    }
}
