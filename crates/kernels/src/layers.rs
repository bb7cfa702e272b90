//! The layers that have no weights.

use std::ops::Range;

use tailcut_bundle::Datatype;

use crate::network::Run;
use crate::simd::Vector;
use crate::tensor::{Tensor, Window};

/// Takes in the model's input, which has a plane of floats for each channel.
#[derive(Hash)]
pub struct Input {
    pub rounding: Option<Rounding>,
    pub output: Tensor,
}

/// Makes each pixel one word: a byte for each channel, and the rest as in `blank`.
#[derive(Clone, Hash)]
pub struct Rounding {
    /// The bits of what each channel is multiplied by, and of what is then added.
    pub channels: Vec<[u32; 2]>,
    pub blank: u32,
}

impl Input {
    pub fn len(&self) -> usize {
        self.output.pixels()
            * self.rounding.as_ref().map_or(self.output.words, |it| it.channels.len())
    }

    pub unsafe fn run<V: Vector>(&self, planes: &[f32], run: &mut Run) {
        let (planes, step) = (planes.chunks(self.output.pixels()).enumerate(), self.output.step());
        let output = run.words(self.output);
        let Some(Rounding { channels, blank }) = &self.rounding else {
            for (channel, plane) in planes {
                output.chunks_exact_mut(step).zip(plane).for_each(|(to, &it)| to[channel] = it);
            }
            return;
        };
        /// Adding it leaves the nearest whole number in a float's lowest bits.
        const WHOLE: f32 = (1 << 23) as f32;
        let output: &mut [u32] = bytemuck::cast_slice_mut(output);
        output.fill(*blank);
        for (channel, plane) in planes {
            let [factor, offset] = channels[channel].map(f32::from_bits);
            let add = |(word, value): (&mut u32, &f32)| {
                #[expect(clippy::manual_clamp, reason = "NaN must become zero")]
                let byte = ((value * factor + offset).max(0.0).min(255.0) + WHOLE).to_bits() & 0xff;
                *word |= byte << (8 * channel);
            };
            unsafe { V::enter(|| output.iter_mut().zip(plane).for_each(add)) }
        }
    }
}

#[derive(Hash)]
pub struct Pad {
    pub input: Tensor,
    pub window: Window,
    pub word: u32,
    pub output: Tensor,
}

impl Pad {
    pub fn run(&self, run: &mut Run) {
        let Self { input, window: Window { pads: [top, left, ..], .. }, word, output } = *self;
        let (all, mut done) = (run.all_words(), output.at);
        for y in 0..input.height {
            let (row, to) = (input.at + input.place(y, 0), output.at + output.place(top + y, left));
            all[done..to].fill(f32::from_bits(word));
            all.copy_within(row..row + input.place(1, 0), to);
            done = to + input.place(1, 0);
        }
        all[done..output.at + output.size()].fill(f32::from_bits(word));
    }
}

#[derive(Hash)]
pub struct MaxPool {
    pub input: Tensor,
    pub window: Window,
    pub is_of_bytes: bool,
    pub output: Tensor,
}

impl MaxPool {
    #[inline(always)]
    pub unsafe fn run<V: Vector>(&self, run: &mut Run) {
        let Self { input, window, is_of_bytes, output } = *self;
        let (from, to) = (run.at(input), run.at(output));
        for (y, x) in (0..output.pixels()).map(|it| (it / output.width, it % output.width)) {
            let (rows, columns) =
                (window.reach(0, y, input.height), window.reach(1, x, input.width));
            for word in (0..output.words).step_by(V::LANES) {
                unsafe {
                    let mut most = V::splat(if is_of_bytes { 0.0 } else { f32::MIN });
                    for y in rows.clone() {
                        for x in columns.clone() {
                            let next = V::load(from.add(input.place(y, x) + word));
                            most = if is_of_bytes { most.max_bytes(next) } else { most.max(next) };
                        }
                    }
                    most.store(to.add(output.place(y, x) + word));
                }
            }
        }
    }
}

/// Of all pixels.
#[derive(Hash)]
pub struct Average {
    pub input: Tensor,
    pub output: Tensor,
}

impl Average {
    #[inline(always)]
    pub unsafe fn run<V: Vector>(&self, run: &mut Run) {
        let Self { input, output } = *self;
        for channel in (0..input.words).step_by(V::LANES) {
            unsafe {
                let mut sum = V::splat(0.0);
                for pixel in (0..input.size()).step_by(input.step()) {
                    sum = sum.add(V::load(run.at(input).add(pixel + channel)));
                }
                sum.div(V::splat(input.pixels() as f32)).store(run.at(output).add(channel));
            }
        }
    }
}

/// Hands the last tensor back in the runtime's layout: floats in planes, and bytes by pixel.
#[derive(Hash)]
pub struct Output {
    pub input: Tensor,
    /// The input may have more, to fill its last vector.
    pub channels: usize,
    pub is_of_bytes: bool,
    /// It is aligned as the runtime's own tensors are, since the order of some of its sums depends on that.
    pub room: Tensor,
}

impl Output {
    pub fn kind(&self) -> (Datatype, [usize; 4]) {
        let Tensor { height, width, .. } = self.input;
        match self.is_of_bytes {
            true => (Datatype::Uint8, [1, height, width, self.channels]),
            false => (Datatype::Fp32, [1, self.channels, height, width]),
        }
    }

    /// Returns where its bytes are in the working space.
    pub fn run(&self, run: &mut Run) -> Range<usize> {
        let Self { input, channels, is_of_bytes, room } = *self;
        let (all, pixels, step) = (run.all_words(), input.pixels(), input.step());
        let words = if is_of_bytes { channels / 4 } else { channels };
        let (per_pixel, per_word) = if is_of_bytes { (words, 1) } else { (1, pixels) };
        for word in 0..words {
            for pixel in 0..pixels {
                all[room.at + pixel * per_pixel + word * per_word] =
                    all[input.at + pixel * step + word];
            }
        }
        4 * room.at..4 * (room.at + words * pixels)
    }
}
