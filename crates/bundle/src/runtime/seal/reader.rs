//! Checksums of many pieces of memory in a row, as fast as one core can fetch them.
//!
//! An inference leaves little of its weights in the core's own caches, and the processor reads ahead
//! only within a page. So we ask for each line well before its turn (journal 1341).

const AHEAD: usize = 16 << 10;
/// Shorter steps spend more on ending each checksum than they gain.
const STEP: usize = 4 << 10;

pub struct Reader<'a, I> {
    /// What has not been asked for yet, of one piece and then of the others.
    rest: &'a [u8],
    later: I,
}

impl<'a, I: Iterator<Item = &'a [u8]>> Reader<'a, I> {
    /// For the pieces that are about to be read, in their order. Only speed depends on them.
    pub fn new(pieces: I) -> Self {
        let mut reader = Self { rest: &[], later: pieces };
        reader.prefetch(AHEAD);
        reader
    }

    pub fn checksum(&mut self, parts: impl IntoIterator<Item = &'a [u8]>) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        for part in parts {
            for step in part.chunks(STEP) {
                self.prefetch(step.len());
                hasher.update(step);
            }
        }
        hasher.finalize()
    }

    fn prefetch(&mut self, mut bytes: usize) {
        while bytes > self.rest.len() {
            bytes -= self.rest.len();
            prefetch(std::mem::take(&mut self.rest));
            let Some(next) = self.later.next() else { return };
            self.rest = next;
        }
        prefetch(&self.rest[..bytes]);
        self.rest = &self.rest[bytes..];
    }
}

#[cfg(target_arch = "x86_64")]
fn prefetch(bytes: &[u8]) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
    const LINE: usize = 64;

    for line in 0..bytes.len().div_ceil(LINE) {
        // SAFETY: the line begins within the slice, and every x86-64 has the instruction.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(bytes.as_ptr().add(line * LINE).cast()) }
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch(_: &[u8]) {}
