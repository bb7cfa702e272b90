//! Reading a model's input, which has a plane for each channel.
//!
//! A model begins by doing the same arithmetic to each value of a channel. A photo has only 256 values
//! there, so that is done to its palette, and its floats are never stored.

use std::slice;

use crate::run::{Pieces, Run};
use crate::simd::{Vector, entered};
use crate::tensor::{Parts, Tensor};

/// The side of the squares that a parity model may cut its input into.
pub const PATCH: usize = 4;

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

/// Makes a tensor of the input.
#[derive(Hash)]
pub struct Unpack {
    pub form: Form,
    pub output: Tensor,
}

#[derive(Clone, Copy, Hash)]
pub enum Form {
    Floats,
    /// Each pixel's bytes are one word. Those that the input has no channel for are as in `blank`.
    Words {
        blank: u32,
    },
    /// Each square is a pixel, with a word for each of its channels and rows. `blank` fills the last ones up.
    Patches {
        blank: u8,
    },
}

impl Unpack {
    /// A row of floats and one of bytes, with room for a last whole vector.
    pub fn scratch(width: usize) -> usize {
        2 * width.next_multiple_of(16)
    }

    fn bands(&self) -> Parts {
        self.output.bands(4096)
    }
}

impl Pieces for Unpack {
    fn count(&self) -> usize {
        self.bands().count
    }

    unsafe fn run<V: Vector>(&self, piece: usize, run: &mut Run) {
        let (&Self { form, output }, source) = (self, run.source);
        let ([channels, height, width], step) = (source.shape(), output.step());
        let (floats, bytes) = (run.scratch(0), run.scratch(Self::scratch(width) / 2).cast::<u8>());
        for (y, channel) in
            self.bands().get(piece).flat_map(|y| (0..channels).map(move |it| (y, it)))
        {
            let to = run.at(output).wrapping_add(output.place(y, 0));
            unsafe {
                match form {
                    Form::Floats => {
                        source.row::<V>(channel, y, floats);
                        (0..width).for_each(|x| *to.add(x * step + channel) = *floats.add(x));
                    }
                    Form::Words { blank } => {
                        source.row::<V>(channel, y, floats);
                        entered!(V, {
                            let shift = V::splat_bits(8 * channel as u32);
                            for x in (0..width).step_by(V::LANES) {
                                let words = bytes.cast::<f32>().add(x);
                                let before = if channel == 0 {
                                    V::splat_bits(blank)
                                } else {
                                    V::load(words)
                                };
                                V::load(floats.add(x))
                                    .to_integers()
                                    .shift_left(shift)
                                    .or(before)
                                    .store(words);
                            }
                        });
                        if channel + 1 == channels {
                            to.copy_from_nonoverlapping(bytes.cast(), width);
                        }
                    }
                    Form::Patches { blank } => {
                        for row in 0..PATCH {
                            let real = if y * PATCH + row < height { width } else { 0 };
                            if real > 0 {
                                source.row::<V>(channel, y * PATCH + row, floats);
                            }
                            entered!(V, {
                                for x in (0..real).step_by(V::LANES) {
                                    V::load(floats.add(x)).to_integers().store_bytes(bytes.add(x));
                                }
                            });
                            bytes.add(real).write_bytes(blank, output.width * PATCH - real);
                            for x in 0..output.width {
                                *to.add(x * step + channel * PATCH + row) =
                                    *bytes.cast::<f32>().add(x);
                            }
                        }
                    }
                }
            }
        }
    }
}
