//! The first frame of an animated WebP, which is the chunks of a still one behind a short header.

use super::file::{MOST_PARTS, bytes_at, webp_chunks};

pub struct Frame<'a> {
    /// The width and height of the whole picture, and where in that the frame starts.
    pub canvas: [u32; 2],
    pub corner: [u32; 2],
    /// Its chunks, after twelve bytes of no meaning, so that they lie where a file's do.
    pub as_file: &'a [u8],
}

impl<'a> Frame<'a> {
    /// `None` unless the file is an animated WebP whose first frame is whole.
    pub fn first(file: &'a [u8]) -> Option<Self> {
        const ANIMATED: u8 = 2;

        let pair = |bytes, at| {
            let [a, b, c, d, e, f] = bytes_at(bytes, at)?;
            Some([[a, b, c, 0], [d, e, f, 0]].map(u32::from_le_bytes))
        };
        let mut chunks = webp_chunks(file).take(MOST_PARTS);
        let (_, head) = chunks.next().filter(|(name, head)| {
            name == b"VP8X" && head.first().is_some_and(|flags| flags & ANIMATED != 0)
        })?;
        let (_, frame) = chunks.find(|(name, _)| name == b"ANMF")?;
        Some(Self {
            canvas: pair(head, 4)?.map(|side| side + 1),
            corner: pair(frame, 0)?.map(|half| 2 * half),
            as_file: frame.get(4..)?,
        })
    }
}
