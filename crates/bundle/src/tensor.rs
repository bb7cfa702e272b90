//! Between a model's input tensor, in whichever type and layout, and plain pixels.
//!
//! A *row* is one image as nodes hold it and send it. Floats would be four times the bytes of the
//! pixels that they came from, so for a float model a row has three forms, which differ in length:
//!
//! - **Pixels,** in the model's layout, that stand for `(pixel - mean) / std`.
//! - **Pixels and a palette** of the float that each of the 256 stands for, in each channel. A client
//!   that normalised in another order, as torchvision does, has floats that differ in their last bits.
//! - **The tensor itself,** if it is made of more values than that.
//!
//! Whichever it is, the model gets the very bits that the client sent.

use std::borrow::Cow;

use bytes::Bytes;
use fearless_simd::{Level, dispatch};

use crate::manifest::{Channels, Datatype, InputSpec, Layout};

/// In one channel of a palette.
const LEVELS: usize = 256;

type Palette<'a> = Cow<'a, [[u8; 4]]>;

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

    /// Bytes in one image as the model takes it. No row is longer.
    pub fn row_bytes(&self) -> usize {
        self.size().values() * self.datatype.size()
    }

    /// Whether `row` is fit to run, and to enter a group.
    pub fn check(&self, row: &[u8]) -> Result<(), InputError> {
        let values = match self.split(row) {
            Some((_, palette)) => palette,
            None if row.len() == self.row_bytes() => row,
            None => {
                return Err(InputError::Length { found: row.len(), expected: self.row_bytes() });
            }
        };
        match floats(values).position(|value| !value.is_finite()) {
            Some(index) => Err(InputError::NotFinite { index }),
            None => Ok(()),
        }
    }

    /// Whether every float of an image is a pixel of its own channel, but for rounding. An encoder
    /// would clamp any other, and the model would not.
    pub fn is_in_range(&self, tensor: &[u8]) -> bool {
        let each = self.convert(tensor.as_chunks().0, |channel| {
            let (mean, std) = self.normalisation(channel);
            move |value| (f32::from_le_bytes(value) * std + mean - 127.5).abs() <= 128.0
        });
        // A loop that never stops early vectorises.
        each.iter().fold(true, |all, &is_pixel| all & is_pixel)
    }

    /// A row's pixels and its palette, which may be empty, if it has that form.
    pub(crate) fn split<'a>(&self, row: &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
        let (pixels, palette) = row.split_at_checked(self.size().values())?;
        let has_palette =
            self.datatype == Datatype::Fp32 && palette.len() == self.size().channels * LEVELS * 4;
        (palette.is_empty() || has_palette).then_some((pixels, palette))
    }

    /// A shorter row for one image's finite floats, if there is one.
    pub fn pack(&self, tensor: &[u8]) -> Option<Bytes> {
        // It is a NaN, and so not in the tensor.
        const UNSEEN: [u8; 4] = [0xFF; 4];

        if self.datatype != Datatype::Fp32 {
            return None;
        }
        let (mut row, tensor) = (self.round(tensor), tensor.as_chunks::<4>().0);
        let mut palette = vec![[UNSEEN; LEVELS]; self.size().channels];
        for (colours, (start, step)) in palette.iter_mut().zip(self.channels()) {
            let values = row[start..].iter().zip(&tensor[start..]).step_by(step);
            for (&pixel, &value) in values.take(self.size().plane()) {
                match &mut colours[usize::from(pixel)] {
                    colour if *colour == value => {}
                    colour @ &mut UNSEEN => *colour = value,
                    _ => return None,
                }
            }
        }
        let (mut palette, usual) = (palette.into_flattened(), self.usual_palette());
        for (colour, usual) in palette.iter_mut().zip(&usual).filter(|(it, _)| **it == UNSEEN) {
            *colour = *usual;
        }
        if palette != usual {
            row.reserve_exact(size_of_val(&palette[..]));
            row.extend_from_slice(palette.as_flattened());
        }
        (row.len() < self.row_bytes()).then(|| row.into())
    }

    /// A row as the model takes it.
    pub fn tensor<'a>(&self, row: &'a [u8]) -> Cow<'a, [u8]> {
        let (Datatype::Fp32, Some((pixels, palette))) = (self.datatype, self.split(row)) else {
            return Cow::Borrowed(row);
        };
        let palette = self.palette(palette);
        let palette = palette.as_chunks::<LEVELS>().0;
        let tensor = self.convert(pixels, |channel| {
            let colours = &palette[channel];
            move |pixel: u8| colours[usize::from(pixel)]
        });
        Cow::Owned(tensor.into_flattened())
    }

    /// A row's planes of pixels and the float for each of a channel's levels, if it has that form.
    pub fn planes<'a>(&self, row: &'a [u8]) -> Option<(&'a [u8], Palette<'a>)> {
        let (pixels, palette) = self.split(row).filter(|_| self.layout == Layout::Chw)?;
        Some((pixels, self.palette(palette)))
    }

    fn palette<'a>(&self, own: &'a [u8]) -> Palette<'a> {
        if own.is_empty() { self.usual_palette().into() } else { own.as_chunks().0.into() }
    }

    /// A row as CHW pixels of 0-255, which is what encoders work on.
    pub(crate) fn pixels<'a>(&self, row: &'a [u8]) -> Cow<'a, [u8]> {
        let pixels = match self.split(row) {
            Some((pixels, _)) => Cow::Borrowed(pixels),
            None => Cow::Owned(self.round(row)),
        };
        match (self.layout, self.size().channels) {
            (Layout::Hwc, 3) => Cow::Owned(colour_planes(&pixels)),
            _ => pixels,
        }
    }

    /// The row with each pixel one level up or down, as `is_up` says for its place.
    pub fn nudged(&self, row: &[u8], is_up: impl Fn(usize) -> bool) -> Vec<u8> {
        let mut row = if self.split(row).is_some() { row.to_vec() } else { self.round(row) };
        for (place, pixel) in row[..self.size().values()].iter_mut().enumerate() {
            *pixel = pixel.saturating_add_signed(if is_up(place) { 1 } else { -1 });
        }
        row
    }

    /// The row for an image of the model's size, given as interleaved (HWC) pixels of grey or RGB.
    pub fn row_from_interleaved(&self, pixels: &[u8]) -> Bytes {
        let mut pixels = Cow::Borrowed(pixels);
        if self.channels == Channels::Bgr {
            pixels.to_mut().chunks_exact_mut(self.size().channels).for_each(<[u8]>::reverse);
        }
        match (self.layout, self.size().channels) {
            (Layout::Chw, 3) => colour_planes(&pixels).into(),
            _ => pixels.into_owned().into(),
        }
    }

    /// The nearest pixel to each float. Clamping keeps one member's wild values from drowning out
    /// the rest of its group.
    fn round(&self, tensor: &[u8]) -> Vec<u8> {
        self.convert(tensor.as_chunks().0, |channel| {
            let (mean, std) = self.normalisation(channel);
            move |value| truncate(f32::from_le_bytes(value) * std + mean + 0.5)
        })
    }

    fn usual_palette(&self) -> Vec<[u8; 4]> {
        let colours = |(mean, std): (f32, f32)| {
            (0..=u8::MAX).map(move |pixel| ((f32::from(pixel) - mean) / std).to_le_bytes())
        };
        (0..self.size().channels).flat_map(|channel| colours(self.normalisation(channel))).collect()
    }

    /// Where each channel's values start in a row, and how far apart they are.
    fn channels(&self) -> impl Iterator<Item = (usize, usize)> {
        let size = self.size();
        (0..size.channels).map(move |channel| match self.layout {
            Layout::Chw => (channel * size.plane(), 1),
            Layout::Hwc => (channel, size.channels),
        })
    }

    /// Maps each value of a row by the function for its channel.
    fn convert<A: Copy, B: Copy + Default, F: Fn(A) -> B>(
        &self,
        row: &[A],
        for_channel: impl Fn(usize) -> F,
    ) -> Vec<B> {
        let size = self.size();
        let mut converted = vec![B::default(); row.len()];
        // This compiles the loops once for each width of vector, and runs the widest that we have.
        dispatch!(Level::new(), _ => if (self.layout, size.channels) == (Layout::Hwc, 3) {
            let [red, green, blue] = [0, 1, 2].map(&for_channel);
            for (to, &[r, g, b]) in converted.as_chunks_mut().0.iter_mut().zip(row.as_chunks().0) {
                *to = [red(r), green(g), blue(b)];
            }
        } else {
            let planes = converted.chunks_mut(size.plane()).zip(row.chunks(size.plane()));
            for (channel, (to, from)) in planes.enumerate() {
                let each = for_channel(channel);
                for (to, &from) in to.iter_mut().zip(from) {
                    *to = each(from);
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

pub fn floats(little_endian: &[u8]) -> impl Iterator<Item = f32> {
    little_endian.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes))
}
