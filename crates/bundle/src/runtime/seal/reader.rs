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
    /// Whether to take whole steps with [`crc32c`].
    #[cfg(target_arch = "x86_64")]
    uses_crc32c: bool,
}

impl<'a, I: Iterator<Item = &'a [u8]>> Reader<'a, I> {
    /// For the pieces that are about to be read, in their order. Only speed depends on them.
    pub fn new(pieces: I) -> Self {
        let mut reader = Self {
            rest: &[],
            later: pieces,
            // Without wide carry-less products, `crc32fast` is slower than memory.
            #[cfg(target_arch = "x86_64")]
            uses_crc32c: is_x86_feature_detected!("sse4.2")
                && !is_x86_feature_detected!("vpclmulqdq"),
        };
        reader.prefetch(AHEAD);
        reader
    }

    pub fn checksum(&mut self, parts: impl IntoIterator<Item = &'a [u8]>) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        for part in parts {
            for step in part.chunks(STEP) {
                #[cfg(target_arch = "x86_64")]
                if self.uses_crc32c
                    && let Ok(step) = step.try_into()
                {
                    let ahead = self.rest.split_off(..STEP).unwrap_or_else(|| {
                        self.prefetch(STEP);
                        part
                    });
                    // SAFETY: the processor has SSE 4.2.
                    hasher.update(bytemuck::bytes_of(&unsafe { crc32c(step, ahead.as_ptr()) }));
                    continue;
                }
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
const LINE: usize = 64;

/// Four CRCs that take the words in turn, so that none waits for its last. They leave the vector units
/// to the core's other thread. Meanwhile it asks for as many lines from `ahead`.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "sse4.2")]
fn crc32c(step: &[u8; STEP], ahead: *const u8) -> [u32; 4] {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_crc32_u64, _mm_prefetch};

    let (words, mut sums) = (step.as_chunks::<8>().0, [0; 4]);
    for line in 0..STEP / LINE {
        _mm_prefetch::<_MM_HINT_T1>(ahead.wrapping_add(line * LINE).cast());
        for word in 0..8 {
            let value = u64::from_le_bytes(words[8 * line + word]);
            sums[word % 4] = _mm_crc32_u64(sums[word % 4], value);
        }
    }
    sums.map(|it| it as u32)
}

#[cfg(target_arch = "x86_64")]
fn prefetch(bytes: &[u8]) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};

    for line in 0..bytes.len().div_ceil(LINE) {
        // SAFETY: the line begins within the slice, and every x86-64 has the instruction.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(bytes.as_ptr().add(line * LINE).cast()) }
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch(_: &[u8]) {}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn either_checksum_shows_a_flipped_bit_in_any_byte() {
        for uses_crc32c in [false, is_x86_feature_detected!("sse4.2")] {
            let checksum = |bytes: &[u8]| {
                Reader { uses_crc32c, ..Reader::new([bytes].into_iter()) }.checksum([bytes])
            };
            let mut bytes = vec![0; AHEAD + 2 * STEP + 77];
            let sealed = checksum(&bytes);
            for place in 0..bytes.len() {
                bytes[place] ^= 1 << (place % 7);
                assert_ne!(checksum(&bytes), sealed);
                bytes[place] = 0;
            }
            assert_eq!(checksum(&bytes), sealed);
        }
    }
}
