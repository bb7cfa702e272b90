//! Between a model's input tensor, in whichever type and layout, and plain pixels.

use std::borrow::Cow;

use bytes::Bytes;
use fearless_simd::{Level, dispatch};

use crate::manifest::{Datatype, InputSpec, Layout};

/// An image's dimensions, whatever its layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    pub channels: usize,
    pub height: usize,
    pub width: usize,
}

impl Size {
    pub fn values(self) -> usize {
        self.channels * self.plane()
    }

    /// Values in one channel.
    pub fn plane(self) -> usize {
        self.height * self.width
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InputError {
    #[error("the input has {found} bytes, and the model takes {expected}")]
    Length { found: usize, expected: usize },
    #[error("value {index} of the input is NaN or infinite")]
    NotFinite { index: usize },
}

impl InputSpec {
    pub fn size(&self) -> Size {
        match (self.layout, self.shape) {
            (Layout::Chw, [channels, height, width]) | (Layout::Hwc, [height, width, channels]) => {
                Size { channels, height, width }
            }
        }
    }

    /// Bytes in one row.
    pub fn row_bytes(&self) -> usize {
        self.size().values() * self.datatype.size()
    }

    /// Whether `row` is fit to run, and to enter a group.
    pub fn check(&self, row: &[u8]) -> Result<(), InputError> {
        if row.len() != self.row_bytes() {
            return Err(InputError::Length { found: row.len(), expected: self.row_bytes() });
        }
        if self.datatype == Datatype::Fp32
            && let Some(index) = floats(row).position(|value| !value.is_finite())
        {
            return Err(InputError::NotFinite { index });
        }
        Ok(())
    }

    /// A row as CHW pixels of 0-255, which is what encoders work on. Clamping keeps one member's
    /// wild values from drowning out the rest of its group.
    pub(crate) fn pixels<'a>(&self, row: &'a [u8]) -> Cow<'a, [u8]> {
        let pixels = match self.datatype {
            Datatype::Uint8 => Cow::Borrowed(row),
            Datatype::Fp32 => Cow::Owned(self.convert(row.as_chunks().0, |value, (mean, std)| {
                truncate(f32::from_le_bytes(value) * std + mean + 0.5)
            })),
        };
        match (self.layout, self.size().channels) {
            (Layout::Hwc, 3) => Cow::Owned(colour_planes(&pixels)),
            _ => pixels,
        }
    }

    /// The row for an image of the model's size, given as interleaved (HWC) pixels.
    pub fn row_from_interleaved(&self, pixels: &[u8]) -> Bytes {
        let pixels = match (self.layout, self.size().channels) {
            (Layout::Chw, 3) => colour_planes(pixels),
            _ => pixels.to_vec(),
        };
        let normalise = |pixel, (mean, std)| f32::to_le_bytes((f32::from(pixel) - mean) / std);
        match self.datatype {
            Datatype::Uint8 => pixels.into(),
            Datatype::Fp32 => self.convert(&pixels, normalise).into_flattened().into(),
        }
    }

    /// Maps each value of a row, given its channel's [normalisation](Self::normalisation).
    fn convert<A: Copy, B: Copy + Default>(
        &self,
        row: &[A],
        each: impl Fn(A, (f32, f32)) -> B,
    ) -> Vec<B> {
        let size = self.size();
        let mut converted = vec![B::default(); row.len()];
        // This compiles the loops once for each width of vector, and runs the widest that we have.
        dispatch!(Level::new(), _ => if (self.layout, size.channels) == (Layout::Hwc, 3) {
            let [red, green, blue] = [0, 1, 2].map(|channel| self.normalisation(channel));
            for (to, &[r, g, b]) in converted.as_chunks_mut().0.iter_mut().zip(row.as_chunks().0) {
                *to = [each(r, red), each(g, green), each(b, blue)];
            }
        } else {
            let planes = converted.chunks_mut(size.plane()).zip(row.chunks(size.plane()));
            for (channel, (to, from)) in planes.enumerate() {
                let normalisation = self.normalisation(channel);
                for (to, &from) in to.iter_mut().zip(from) {
                    *to = each(from, normalisation);
                }
            }
        });
        converted
    }

    /// A channel's mean and standard deviation.
    pub fn normalisation(&self, channel: usize) -> (f32, f32) {
        (self.mean[channel % self.mean.len()], self.std[channel % self.std.len()])
    }
}

/// From HWC to CHW.
fn colour_planes(interleaved: &[u8]) -> Vec<u8> {
    let mut planes = vec![0; interleaved.len()];
    let (reds, rest) = planes.split_at_mut(interleaved.len() / 3);
    let (greens, blues) = rest.split_at_mut(reds.len());
    dispatch!(Level::new(), _ => {
        let places = reds.iter_mut().zip(greens).zip(blues);
        for (((red, green), blue), pixel) in places.zip(interleaved.as_chunks().0) {
            [*red, *green, *blue] = *pixel;
        }
    });
    planes
}

/// The same as `value as u8`, which the compiler does not vectorise.
#[inline(always)]
fn truncate(value: f32) -> u8 {
    // From 2^23 on, a float's last bits count in ones.
    (value.clamp(0.0, 255.0).trunc() + 8_388_608.0).to_bits() as u8
}

pub(crate) fn floats(little_endian: &[u8]) -> impl Iterator<Item = f32> {
    little_endian.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes))
}
