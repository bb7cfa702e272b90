//! The first layer, which lays the [input](crate::input) out as the next one reads it.

use crate::run::{Pieces, Run};
use crate::simd::{Vector, entered};
use crate::tensor::{Parts, Tensor};

/// The side of the squares that a parity model may cut its input into.
pub const PATCH: usize = 4;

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
