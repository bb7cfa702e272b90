//! How much time and memory a photo will take to decode, judged by its header.

use std::time::Duration;

use tailcut_bundle::manifest::HeifColours;

use crate::file::{self, Encoding, Header};
use crate::{MOST_THREADS, Photo, fit, heif};

/// What it takes to start a process and load libheif.
const PROCESS_TIME: Duration = Duration::from_millis(11);
/// Without libheif.
const BARE_PROCESS_TIME: Duration = Duration::from_millis(3);
const PROCESS_BYTES: usize = 32 << 20;

impl Photo<'_> {
    /// How long [`Photo::decode`] takes on so many quick `cores` that have nothing else to do.
    pub fn decoding_time_on(&self, cores: usize) -> Duration {
        let threads = if self.header.has_tiles { cores.clamp(1, MOST_THREADS) } else { 1 };
        self.decoding_time() / threads as u32
    }

    /// How long [`Photo::decode`] takes on one quick core that has nothing else to do.
    pub fn decoding_time(&self) -> Duration {
        // Nanoseconds for each byte, each pixel in the file, and each pixel that comes out.
        let [byte, coded, decoded] = match self.header.encoding {
            Encoding::Jpeg => [4.5, 0.35, 0.7],
            Encoding::ProgressiveJpeg => [12.0, 1.5, 1.3],
            Encoding::ArithmeticJpeg => [300.0, 3.0, 4.0],
            Encoding::Png => [3.5, 0.0, 2.0],
            Encoding::Gif => [8.0, 0.0, 4.0],
            Encoding::WebP if self.suits_libwebp() => [50.0, 0.0, 3.0],
            Encoding::WebP => [60.0, 0.0, 8.0],
            Encoding::LosslessWebP => [10.0, 0.0, 5.0],
            Encoding::Heic if self.spec.heif_colours == HeifColours::Planes => [130.0, 0.0, 18.0],
            Encoding::Heic => [220.0, 0.0, 34.0],
            Encoding::Avif => [150.0, 0.0, 24.0],
        };
        let pixel = coded + decoded / f64::from(self.reduction().pow(2));
        let length = match self.header.encoding {
            Encoding::Jpeg if self.header.scratch == 0.0 => file::jpeg_length(self.file),
            Encoding::Heic | Encoding::Avif => heif::coded_length(self.file),
            _ => None,
        };
        let nanos =
            byte * length.unwrap_or(self.file.len()) as f64 + pixel * self.header.pixels() as f64;
        Duration::from_nanos(nanos as u64)
            + match self.is_decoded_apart() {
                true if self.suits_libwebp() => BARE_PROCESS_TIME,
                true => PROCESS_TIME,
                false => Duration::ZERO,
            }
    }

    /// About the most memory that [`Photo::decode`] holds at once, in bytes.
    pub fn decoding_memory(&self) -> usize {
        let process = if self.is_decoded_apart() { PROCESS_BYTES + 2 * self.file.len() } else { 0 };
        process + self.pixels_memory()
    }

    pub(super) fn pixels_memory(&self) -> usize {
        let (Header { width, height, depth, scratch, .. }, size) = (self.header, self.spec.size());
        let [pixels, side, reduction] =
            [self.header.pixels(), width.max(height).into(), self.reduction().into()]
                .map(|it| it as usize);
        // Pixels are copied if they are not the model's kind, and resized one axis at a time.
        let copy = match usize::from(depth) {
            same if same == size.channels => 0,
            ..=3 => size.channels,
            // Alpha is dropped in place from 8-bit colour, which byte 24 of a PNG shows.
            4 if self.header.encoding == Encoding::Png && self.file[24] == 8 => 1,
            _ => 4,
        };
        let half_resized = side / reduction * size.width.max(size.height) * size.channels;
        // A reduced JPEG is first decoded into as many as four planes, and a recipe resizes it in 16 bits.
        let (planes, half_resized) = match (reduction, self.spec.recipe) {
            (1, _) => (0, half_resized),
            (_, None) => (4, half_resized),
            (_, Some(_)) => (6, 2 * half_resized),
        };
        // A sampler keeps up to four pixels for each of the model's, and copies them to turn them.
        let half_resized = match self.is_sampled() {
            true => 2 * (pixels / reduction.pow(2)).min(4 * size.plane()) * size.channels,
            false => half_resized,
        };
        if self.header.is_usual && reduction == 1 && !self.is_sampled() {
            // Each band has a few rows of blocks, and the lines that a filter reaches.
            let least = size.width.min(size.height);
            let reached = (8 * side * side / least).min(pixels) * usize::from(depth);
            let bands =
                if self.is_original() && least >= fit::LEAST_SHARED { MOST_THREADS } else { 1 };
            return self.file.len() + bands * (256 * side + reached) + 2 * size.values();
        }
        let decoded = pixels / reduction.pow(2) * (usize::from(depth) + copy + planes);
        // A JPEG's decoder works on whole rows of blocks, and pads the image to fill them.
        let rows = match self.header.encoding {
            Encoding::Jpeg | Encoding::ProgressiveJpeg | Encoding::ArithmeticJpeg => 256 * side,
            _ => 0,
        };
        decoded + half_resized + rows + (pixels as f32 * scratch) as usize
    }
}
