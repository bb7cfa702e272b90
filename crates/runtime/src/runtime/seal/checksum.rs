//! A checksum that keeps up with memory.
//!
//! An inference leaves little of its weights in the core's own caches, and one stream of reads cannot
//! keep the memory busy. So a long piece is read at four places at once (journal 1460).

/// It shows any one flipped bit, and misses other damage once in 2^32 times.
pub fn checksum(bytes: &[u8]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("sse4.2") {
        // SAFETY: the processor has that.
        return unsafe { x86::crc32c(bytes) };
    }
    crc32fast::hash(bytes)
}

/// Whether each piece has its checksum. Short pieces lie apart, so each is asked for before its turn.
pub fn all_match<'a>(mut pieces: impl Iterator<Item = (&'a [u8], u32)> + Clone) -> bool {
    let mut later = pieces.clone().skip(2);
    pieces.all(|(bytes, sealed)| {
        later.next().inspect(|it| prefetch(it.0));
        checksum(bytes) == sealed
    })
}

#[cfg(target_arch = "x86_64")]
use x86::prefetch;

#[cfg(not(target_arch = "x86_64"))]
fn prefetch(_: &[u8]) {}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_crc32_u8, _mm_crc32_u64, _mm_prefetch};

    const LINE: usize = 64;
    const STREAMS: usize = 4;
    const AHEAD: usize = 2 << 10;

    /// The CRC instruction leaves the vector units to the core's other thread. Each stream has two
    /// sums, so that no step waits for the last.
    #[target_feature(enable = "sse4.2")]
    pub fn crc32c(bytes: &[u8]) -> u32 {
        let lines = bytes.as_chunks::<LINE>().0;
        let length = lines.len() / STREAMS;
        let mut sums = [0; 2 * STREAMS];
        for place in 0..length {
            for stream in 0..STREAMS {
                let line = lines[stream * length + place].as_ptr();
                _mm_prefetch::<_MM_HINT_T0>(line.wrapping_add(AHEAD).cast());
                for word in 0..LINE / 8 {
                    // SAFETY: the word lies within the line.
                    let value = unsafe { line.cast::<u64>().add(word).read_unaligned() };
                    sums[2 * stream + word % 2] = _mm_crc32_u64(sums[2 * stream + word % 2], value);
                }
            }
        }
        let (words, rest) = bytes[STREAMS * length * LINE..].as_chunks();
        let mut sum = sums.iter().fold(0, |sum, &word| _mm_crc32_u64(sum, word));
        for &word in words {
            sum = _mm_crc32_u64(sum, u64::from_le_bytes(word));
        }
        rest.iter().fold(sum as u32, |sum, &byte| _mm_crc32_u8(sum, byte))
    }

    /// Asks for the start of each stream.
    pub fn prefetch(bytes: &[u8]) {
        for stream in bytes.chunks(AHEAD.max(bytes.len() / STREAMS)) {
            for line in stream.chunks(LINE).take(AHEAD / LINE) {
                // SAFETY: every x86-64 has the instruction.
                unsafe { _mm_prefetch::<_MM_HINT_T0>(line.as_ptr().cast()) }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_shows_a_flipped_bit_in_any_byte() {
        for length in [1, 13, 255, 256, 4096, 5077] {
            let mut bytes = vec![0; length];
            let sealed = checksum(&bytes);
            for place in 0..length {
                bytes[place] ^= 1 << (place % 7);
                assert_ne!(checksum(&bytes), sealed);
                bytes[place] = 0;
            }
            assert_eq!(checksum(&bytes), sealed);
        }
    }
}
