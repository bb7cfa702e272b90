//! Reading a model's input, which has a plane for each channel.
//!
//! A model begins by doing the same arithmetic to each value of a channel. A photo has only 256 values
//! there, so that is done to its palette, and its floats are never stored.

use std::slice;

use crate::simd::{Vector, entered};

/// One image after another.
#[derive(Clone, Copy)]
pub enum Images<'a> {
    Floats(&'a [f32]),
    Bytes(&'a [u8]),
    /// Each byte stands for the float at that place among its channel's 256.
    Coded {
        pixels: &'a [u8],
        palette: &'a [f32],
    },
}

#[derive(Hash)]
pub struct Input {
    /// Channels, height and width.
    pub shape: [usize; 3],
    /// With the bits of a float for each channel.
    pub steps: Vec<(Step, Vec<u32>)>,
}

#[derive(Clone, Copy, Hash)]
pub enum Step {
    Add,
    Multiply,
    Divide,
    /// To a whole number, which is then added to the float and clipped to a byte's range.
    Round,
}

/// What one channel's bytes stand for.
pub struct Palette {
    /// The bits of floats.
    floats: [u32; 256],
    /// Whether each is the first one plus its byte, as when the model rounds its input to pixels again.
    is_shift: bool,
}

impl Input {
    #[inline(always)]
    fn apply(&self, channel: usize, values: &mut [f32]) {
        for (step, operands) in &self.steps {
            let (by, values) = (f32::from_bits(operands[channel]), values.iter_mut());
            match step {
                Step::Add => values.for_each(|it| *it += by),
                Step::Multiply => values.for_each(|it| *it *= by),
                Step::Divide => values.for_each(|it| *it /= by),
                Step::Round => values.for_each(|it| {
                    // Adding it leaves no bits for a fraction.
                    const WHOLE: f32 = (3 << 22) as f32;
                    *it = (it.max(-by).min(255.0 - by) + WHOLE) - WHOLE + by;
                }),
            }
        }
    }

    /// What the steps make of each byte. It is empty for floats.
    pub fn palette(&self, images: Images, count: usize) -> Vec<Palette> {
        let (length, mut palette) = match images {
            Images::Floats(floats) => (floats.len(), Vec::new()),
            Images::Bytes(bytes) => {
                (bytes.len(), vec![std::array::from_fn(|it| it as f32); self.shape[0]])
            }
            Images::Coded { pixels, palette } => (pixels.len(), palette.as_chunks().0.to_vec()),
        };
        assert_eq!(length, count * self.shape.iter().product::<usize>());
        palette.iter_mut().enumerate().for_each(|(channel, it)| self.apply(channel, it));
        Vec::from_iter(palette.into_iter().map(|floats| {
            let shifted = (0..=u8::MAX).map(|it| (floats[0] + f32::from(it)).to_bits());
            let floats = floats.map(f32::to_bits);
            Palette { floats, is_shift: shifted.eq(floats) }
        }))
    }

    pub fn source<'a>(&'a self, images: Images<'a>, image: usize, of: &'a [Palette]) -> Source<'a> {
        Source { input: self, images, first_plane: image * self.shape[0], palette: of }
    }
}

/// One image.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    input: &'a Input,
    images: Images<'a>,
    first_plane: usize,
    palette: &'a [Palette],
}

impl Source<'_> {
    pub fn shape(&self) -> [usize; 3] {
        self.input.shape
    }

    /// Writes one row of one channel, as the model's first steps leave it.
    pub unsafe fn row<V: Vector>(self, channel: usize, y: usize, to: *mut f32) {
        let [_, height, width] = self.shape();
        let start = ((self.first_plane + channel) * height + y) * width;
        unsafe {
            let to = slice::from_raw_parts_mut(to, width);
            match self.images {
                Images::Floats(floats) => {
                    to.copy_from_slice(&floats[start..][..width]);
                    entered!(V, self.input.apply(channel, to));
                }
                Images::Bytes(pixels) | Images::Coded { pixels, .. } => entered!(V, {
                    let (row, Palette { floats, is_shift }) =
                        (&pixels[start..][..width], &self.palette[channel]);
                    let Some(last) = width.checked_sub(V::LANES) else {
                        return to
                            .iter_mut()
                            .zip(row)
                            .for_each(|(to, &it)| *to = f32::from_bits(floats[usize::from(it)]));
                    };
                    for x in (0..width).step_by(V::LANES).map(|it| it.min(last)) {
                        let bytes = V::load_bytes(row.as_ptr().add(x));
                        let shifted = bytes.to_floats().add(V::splat_bits(floats[0]));
                        if *is_shift { shifted } else { bytes.look_up(floats) }
                            .store(to.as_mut_ptr().add(x));
                    }
                }),
            }
        }
    }
}
