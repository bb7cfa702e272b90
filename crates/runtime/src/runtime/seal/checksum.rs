//! A checksum that keeps up with memory.
//!
//! An inference leaves little of its weights in the core's own caches, and one stream of reads cannot
//! keep the memory busy. So a long piece is read at four places at once (journal 1460).

/// Some bytes, and what their checksum was. It shows any one flipped bit, and misses other damage once
/// in 2^32 times.
#[derive(Clone, Copy)]
pub struct Piece {
    pub start: usize,
    len: usize,
    checksum: u32,
}

impl Piece {
    /// The bytes must stay readable for as long as it is read.
    pub unsafe fn of(bytes: &[u8]) -> Self {
        let start = bytes.as_ptr().expose_provenance();
        Self { start, len: bytes.len(), checksum: checksum(bytes, bytes) }
    }

    fn bytes(&self) -> &[u8] {
        // SAFETY: whoever made it has promised that.
        unsafe {
            std::slice::from_raw_parts(std::ptr::with_exposed_provenance(self.start), self.len)
        }
    }
}

/// Whether each piece has its checksum. They lie apart, so each is fetched while the one before is read.
pub fn all_match(pieces: &[Piece]) -> bool {
    pieces.iter().enumerate().all(|(place, piece)| {
        let later = |by| pieces.get(place + by).unwrap_or(piece).bytes();
        #[cfg(target_arch = "x86_64")]
        x86::prefetch(later(x86::PIECES_AHEAD).as_ptr());
        checksum(piece.bytes(), later(1)) == piece.checksum
    })
}

fn checksum(bytes: &[u8], _next: &[u8]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("sse4.2") {
        // SAFETY: the processor has that.
        return unsafe { x86::crc32c(bytes, _next) };
    }
    crc32fast::hash(bytes)
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_crc32_u8, _mm_crc32_u64, _mm_prefetch};

    /// A page takes longer to find than a short piece takes to read.
    pub const PIECES_AHEAD: usize = 8;
    const LINE: usize = 64;
    const STREAMS: usize = 4;
    const LINES_AHEAD: usize = 32;

    /// The CRC instruction leaves the vector units to the core's other thread. Each stream has two
    /// sums, so that no step waits for the last.
    #[target_feature(enable = "sse4.2")]
    pub fn crc32c(bytes: &[u8], next: &[u8]) -> u32 {
        let lines = bytes.as_chunks::<LINE>().0;
        let length = lines.len() / STREAMS;
        let (next_length, mut sums) = (next.len() / LINE / STREAMS, [0; 2 * STREAMS]);
        let last_stretch = length.saturating_sub(LINES_AHEAD);
        for place in 0..length {
            let (ahead, apart) = match place.checked_sub(last_stretch) {
                None => (bytes.as_ptr().wrapping_add((place + LINES_AHEAD) * LINE), length),
                Some(line) => {
                    (next.as_ptr().wrapping_add(line.min(next_length) * LINE), next_length)
                }
            };
            for stream in 0..STREAMS {
                let line = lines[stream * length + place].as_ptr();
                prefetch(ahead.wrapping_add(stream * apart * LINE));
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

    #[inline(always)]
    pub fn prefetch(line: *const u8) {
        // SAFETY: every x86-64 has the instruction, and it takes any address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(line.cast()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_shows_a_flipped_bit_in_any_byte() {
        for length in [1, 13, 255, 256, 4096, 5077] {
            let mut bytes = vec![0; length];
            let sealed = checksum(&bytes, &[]);
            for place in 0..length {
                bytes[place] ^= 1 << (place % 7);
                assert_ne!(checksum(&bytes, &[]), sealed);
                bytes[place] = 0;
            }
            assert_eq!(checksum(&bytes, &[]), sealed);
        }
    }
}
