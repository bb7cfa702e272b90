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

/// Rounds the input to bytes.
#[derive(Clone, Hash)]
pub struct Rounding {
    /// The bits of what each channel is multiplied by, and of what is then added.
    pub channels: Vec<[u32; 2]>,
    pub then: Rounded,
}

#[derive(Clone, Hash)]
pub enum Rounded {
    /// Each pixel is one word. The bytes that the input has no channel for are as in `blank`.
    Packed { blank: u32, channels: usize },
    /// They are floats again, less the mean with these bits.
    Centred(Vec<u32>),
}

/// Adding it rounds a small float, and leaves that whole number in the lowest bits.
const WHOLE: f32 = (1 << 23) as f32;

#[inline(always)]
#[expect(clippy::manual_clamp, reason = "NaN must become zero")]
fn byte_plus_whole(value: f32, [factor, offset]: [u32; 2]) -> f32 {
    (value * f32::from_bits(factor) + f32::from_bits(offset)).max(0.0).min(255.0) + WHOLE
}

impl Input {
    pub fn len(&self) -> usize {
        self.output.pixels()
            * self.rounding.as_ref().map_or(self.output.words, |it| it.channels.len())
    }

    pub unsafe fn run<V: Vector>(&self, input: &[f32], run: &mut Run) {
        let (planes, step) = (input.chunks(self.output.pixels()).enumerate(), self.output.step());
        let output = run.words(self.output);
        match &self.rounding {
            None => unsafe { interleave::<V, _>(input, output, step, |_| |value| value) },
            Some(Rounding { channels, then: Rounded::Centred(means) }) => unsafe {
                interleave::<V, _>(input, output, step, |channel| {
                    let (scaling, mean) = (channels[channel], f32::from_bits(means[channel]));
                    move |value| byte_plus_whole(value, scaling) - WHOLE - mean
                })
            },
            Some(Rounding { channels, then: Rounded::Packed { blank, .. } }) => {
                let output: &mut [u32] = bytemuck::cast_slice_mut(output);
                output.fill(*blank);
                for (channel, plane) in planes {
                    let scaling = channels[channel];
                    let add = |(word, &value): (&mut u32, &f32)| {
                        *word |=
                            (byte_plus_whole(value, scaling).to_bits() & 0xff) << (8 * channel);
                    };
                    unsafe { V::enter(|| output.iter_mut().zip(plane).for_each(add)) }
                }
            }
        }
    }
}

/// From planes to pixels of `step` words. `convert` gives each channel's function.
unsafe fn interleave<V: Vector, F: Fn(f32) -> f32>(
    planes: &[f32],
    output: &mut [f32],
    step: usize,
    convert: impl Fn(usize) -> F,
) {
    let pixels = output.len() / step;
    if step != 3 {
        for (channel, plane) in planes.chunks(pixels).enumerate() {
            let convert = convert(channel);
            output
                .chunks_exact_mut(step)
                .zip(plane)
                .for_each(|(to, &it)| to[channel] = convert(it));
        }
        return;
    }
    // The compiler makes vector code of this.
    let [red, green, blue] = [0, 1, 2].map(|it| &planes[it * pixels..][..pixels]);
    let (output, [of_red, of_green, of_blue]) = (output.as_chunks_mut().0, [0, 1, 2].map(convert));
    unsafe {
        V::enter(
            #[inline(always)]
            move || {
                for (((to, &red), &green), &blue) in output.iter_mut().zip(red).zip(green).zip(blue)
                {
                    *to = [of_red(red), of_green(green), of_blue(blue)];
                }
            },
        )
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

/// Of floats, in place.
#[derive(Hash)]
pub struct HardSwish(pub Tensor);

impl HardSwish {
    #[inline(always)]
    pub fn run(&self, run: &mut Run) {
        for value in run.words(self.0) {
            *value *= (*value * (1.0 / 6.0) + 0.5).clamp(0.0, 1.0);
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
