//! A network's weights, in the order of their use. A run fetches them a little ahead, and checksums
//! them just after their last use, so they cross the memory bus once.

use std::io;
use std::ops::Range;

use memmap2::{Advice, MmapMut};
use twox_hash::XxHash3_64;

// These count words.
const LINE: usize = 16;
const PIECE: usize = 4 << 10;
const AHEAD: usize = 16 << 10;

pub struct Weights {
    memory: MmapMut,
    checksums: Vec<u64>,
}

/// Zeros, on huge pages where Linux has them.
pub fn allocate(words: usize) -> io::Result<MmapMut> {
    let memory = MmapMut::map_anon(4 * words)?;
    _ = memory.advise(Advice::HugePage);
    Ok(memory)
}

impl Weights {
    pub fn new(words: &[f32]) -> io::Result<Self> {
        let mut memory = allocate(words.len())?;
        memory.copy_from_slice(bytemuck::cast_slice(words));
        Ok(Self { memory, checksums: words.chunks(PIECE).map(checksum).collect() })
    }

    pub fn bytes(&self) -> usize {
        self.memory.len()
    }

    pub fn reader(&self) -> Reader<'_> {
        let (words, checksums) = (bytemuck::cast_slice(&self.memory), &self.checksums);
        Reader { words, checksums, to_fetch: 0..0, checked: 0, is_whole: true, is_last_pass: false }
    }
}

fn checksum(words: &[f32]) -> u64 {
    XxHash3_64::oneshot(bytemuck::cast_slice(words))
}

/// One run's way through the weights.
pub struct Reader<'a> {
    words: &'a [f32],
    checksums: &'a [u64],
    to_fetch: Range<usize>,
    /// In pieces.
    checked: usize,
    is_whole: bool,
    /// A layer goes over its weights once for each band of the image, and sets this for the last.
    pub is_last_pass: bool,
}

impl Reader<'_> {
    /// They may be used until the next call.
    pub fn read(&mut self, words: Range<usize>) -> *const f32 {
        assert!(words.start >= self.checked * PIECE, "no checksum would vouch for this use");
        if self.is_last_pass {
            self.check(words.start / PIECE);
        }
        let Range { start, end } = self.to_fetch;
        self.to_fetch = start.max(words.start)..end.max(words.end + AHEAD.max(words.len()));
        self.words[words].as_ptr()
    }

    /// Kernels call it between tiles, so that the memory works while they do.
    #[inline(always)]
    pub fn prefetch(&mut self, lines: usize) {
        for _ in 0..lines.min(self.to_fetch.len() / LINE) {
            #[cfg(target_arch = "x86_64")]
            crate::x86::prefetch(self.words.as_ptr().wrapping_add(self.to_fetch.start));
            self.to_fetch.start += LINE;
        }
    }

    fn check(&mut self, pieces: usize) {
        for piece in self.checked..pieces {
            let words = &self.words[piece * PIECE..self.words.len().min((piece + 1) * PIECE)];
            self.is_whole &= checksum(words) == self.checksums[piece];
            self.checked += 1;
        }
    }

    /// Whether every weight was as it had been loaded, after its last use.
    pub fn were_whole(mut self) -> bool {
        self.check(self.checksums.len());
        self.is_whole
    }
}
