//! Between a model's input tensor, in whichever type and layout, and plain pixels.

use std::borrow::Cow;

use bytes::Bytes;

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
        let size = self.size();
        if self.datatype == Datatype::Uint8 && (self.layout == Layout::Chw || size.channels == 1) {
            return Cow::Borrowed(row);
        }
        let mut pixels = vec![0; size.values()];
        for (channel, plane) in pixels.chunks_exact_mut(size.plane()).enumerate() {
            let (mean, std) = self.normalisation(channel);
            let (start, step) = self.channel_stride(channel);
            let indices = (start..).step_by(step);
            match self.datatype {
                Datatype::Uint8 => plane.iter_mut().zip(indices).for_each(|(p, i)| *p = row[i]),
                Datatype::Fp32 => {
                    let values = row.as_chunks().0;
                    for (pixel, index) in plane.iter_mut().zip(indices) {
                        // The cast clamps to 0-255.
                        *pixel = (f32::from_le_bytes(values[index]) * std + mean + 0.5) as u8;
                    }
                }
            }
        }
        Cow::Owned(pixels)
    }

    /// The row for an image of the model's size, given as interleaved (HWC) pixels.
    pub fn row_from_interleaved(&self, pixels: &[u8]) -> Bytes {
        let channels = self.size().channels;
        let mut row = vec![0; self.row_bytes()];
        if (self.datatype, self.layout, channels) == (Datatype::Uint8, Layout::Chw, 3) {
            // The usual case, which is several times faster with its strides fixed.
            let (reds, rest) = row.split_at_mut(self.size().plane());
            let (greens, blues) = rest.split_at_mut(reds.len());
            let planes = reds.iter_mut().zip(greens).zip(blues);
            for (((red, green), blue), pixel) in planes.zip(pixels.as_chunks().0) {
                [*red, *green, *blue] = *pixel;
            }
            return row.into();
        }
        for channel in 0..channels {
            let (mean, std) = self.normalisation(channel);
            let (start, step) = self.channel_stride(channel);
            let plane = pixels[channel..].iter().step_by(channels);
            for (&pixel, index) in plane.zip((start..).step_by(step)) {
                match self.datatype {
                    Datatype::Uint8 => row[index] = pixel,
                    Datatype::Fp32 => {
                        let value = (f32::from(pixel) - mean) / std;
                        row.as_chunks_mut().0[index] = value.to_le_bytes();
                    }
                }
            }
        }
        row.into()
    }

    /// Where a channel's first value is in a row, and how far apart its values are.
    fn channel_stride(&self, channel: usize) -> (usize, usize) {
        match self.layout {
            Layout::Chw => (channel * self.size().plane(), 1),
            Layout::Hwc => (channel, self.size().channels),
        }
    }

    /// A channel's mean and standard deviation.
    pub fn normalisation(&self, channel: usize) -> (f32, f32) {
        (self.mean[channel % self.mean.len()], self.std[channel % self.std.len()])
    }
}

pub(crate) fn floats(little_endian: &[u8]) -> impl Iterator<Item = f32> {
    little_endian.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes))
}
