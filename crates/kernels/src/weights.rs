//! A network's weights, in the order of their use. A run fetches them a little ahead, and checksums
//! them just after their last use, so they cross the memory bus once.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use memmap2::MmapMut;
use twox_hash::XxHash3_64;

use crate::memory::allocate;
use crate::simd::{InstructionSet, Vector, entered, prefetch, with_vector};

// These count words.
const LINE: usize = 16;
const BLOCK: usize = 4 << 10;
const AHEAD: usize = 16 << 10;

pub struct Weights {
    set: InstructionSet,
    memory: MmapMut,
    length: usize,
    checksums: Vec<u64>,
}

/// The rounds of xxHash32, on as many streams as fill the vector units. That takes under half of the
/// time of XXH3 on AVX2 (journal 3860). No change to a single word goes unnoticed by its stream.
pub fn checksum(set: InstructionSet, words: &[f32]) -> u64 {
    const PRIMES: [u32; 2] = [0x9e37_79b1, 0x85eb_ca77];
    let (stripes, rest) = bytemuck::cast_slice::<_, u32>(words).as_chunks::<128>();
    // SAFETY: nothing is planned for a set that the processor lacks.
    let streams: [u32; 128] = with_vector!(set, |V| unsafe {
        entered!(V, {
            let mut streams = [0_u32; 128];
            for stripe in stripes {
                for (stream, word) in streams.iter_mut().zip(stripe) {
                    let sum = stream.wrapping_add(word.wrapping_mul(PRIMES[1]));
                    *stream = sum.rotate_left(13).wrapping_mul(PRIMES[0]);
                }
            }
            streams
        })
    });
    let hash = |words| XxHash3_64::oneshot(bytemuck::cast_slice::<u32, _>(words));
    hash(&streams) ^ hash(rest)
}

impl Weights {
    pub fn new(set: InstructionSet, words: &[f32]) -> io::Result<Self> {
        let (mut memory, length) = (allocate(words.len(), words.len())?, words.len());
        memory[..4 * length].copy_from_slice(bytemuck::cast_slice(words));
        let checksums = words.chunks(BLOCK).map(|it| checksum(set, it)).collect();
        Ok(Self { set, memory, length, checksums })
    }

    pub fn bytes(&self) -> &[u8] {
        &self.memory[..4 * self.length]
    }

    #[cfg(test)]
    pub fn flip(&mut self, byte: usize) {
        self.memory[byte] ^= 1 << (byte % 8);
    }

    pub fn checks(&self) -> Checks<'_> {
        Checks {
            weights: self,
            words: bytemuck::cast_slice(self.bytes()),
            are_done: self.checksums.iter().map(|_| false.into()).collect(),
            has_failed: false.into(),
        }
    }
}

/// One run's checks of the weights, block by block, in any order and on any thread.
pub struct Checks<'a> {
    weights: &'a Weights,
    words: &'a [f32],
    are_done: Vec<AtomicBool>,
    has_failed: AtomicBool,
}

impl Checks<'_> {
    pub fn reader(&self, is_last_image: bool) -> Reader<'_> {
        Reader { checks: self, to_fetch: 0..0, last_read: None, is_last_image, is_last_pass: false }
    }

    /// Neither these words nor any before them will be used again.
    pub fn finish_up_to(&self, words: Range<usize>) {
        self.check(words.start / BLOCK..words.end / BLOCK);
    }

    fn check(&self, blocks: Range<usize>) {
        for block in blocks.filter(|&it| !self.are_done[it].load(Relaxed)) {
            let words = &self.words[block * BLOCK..self.words.len().min((block + 1) * BLOCK)];
            if checksum(self.weights.set, words) != self.weights.checksums[block] {
                self.has_failed.store(true, Relaxed);
            }
            self.are_done[block].store(true, Relaxed);
        }
    }

    /// Whether every weight was as it had been loaded, after its last use.
    pub fn were_whole(self) -> bool {
        self.check(0..self.are_done.len());
        !self.has_failed.into_inner()
    }
}

/// One piece's way through the weights.
pub struct Reader<'a> {
    checks: &'a Checks<'a>,
    to_fetch: Range<usize>,
    last_read: Option<usize>,
    is_last_image: bool,
    /// A layer of one piece goes over its weights once for each band, and sets this for the last.
    pub is_last_pass: bool,
}

impl Reader<'_> {
    /// They may be used until the next call.
    pub fn read(&mut self, words: Range<usize>) -> *const f32 {
        let is_done = self.checks.are_done[words.start / BLOCK].load(Relaxed);
        assert!(!is_done, "no checksum would vouch for this use");
        if self.is_last_image
            && self.is_last_pass
            && let Some(last) = self.last_read.replace(words.start)
        {
            self.checks.finish_up_to(last..words.start);
        }
        let Range { start, end } = self.to_fetch;
        self.to_fetch = start.max(words.start)..end.max(words.end + AHEAD.max(words.len()));
        self.checks.words[words].as_ptr()
    }

    /// This piece is done with them, and no other piece uses them. Returns where the rest begins that
    /// fills no block, and so has yet to be checked.
    pub fn finish(&self, words: Range<usize>) -> usize {
        if self.is_last_image {
            self.checks.check(words.start.div_ceil(BLOCK)..words.end / BLOCK);
        }
        words.start.max(words.end / BLOCK * BLOCK)
    }

    /// Kernels call it between tiles, so that the memory works while they do.
    #[inline(always)]
    pub fn prefetch(&mut self, lines: usize) {
        for _ in 0..lines.min(self.to_fetch.len() / LINE) {
            prefetch(self.checks.words.as_ptr().wrapping_add(self.to_fetch.start));
            self.to_fetch.start += LINE;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flip_of_one_bit_or_of_that_bit_in_two_words_changes_a_checksum() {
        let flip = |word: &mut f32, bit: u32| *word = f32::from_bits(word.to_bits() ^ 1 << bit);
        for set in InstructionSet::available() {
            let whole = checksum(set, &[0.0; 300]);
            for (word, bit) in (0..300).flat_map(|word| (0..32).map(move |bit| (word, bit))) {
                let mut words = [0.0; 300];
                flip(&mut words[word], bit);
                assert_ne!(checksum(set, &words), whole);
                flip(&mut words[(word + 128) % 300], bit);
                assert_ne!(checksum(set, &words), whole);
            }
        }
    }
}
