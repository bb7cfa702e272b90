//! The layers that have no weights.

use tailcut_bundle::Datatype;

use crate::convolution::BAND;
use crate::run::{Pieces, Run};
use crate::simd::{Vector, entered};
use crate::tensor::{Tensor, Window};

#[derive(Hash)]
pub struct Pad {
    pub input: Tensor,
    pub window: Window,
    pub word: u32,
    pub output: Tensor,
}

impl Pieces for Pad {
    unsafe fn run<V: Vector>(&self, _: usize, run: &mut Run) {
        let Self { input, window: Window { pads: [top, left, ..], .. }, word, output } = *self;
        let (from, to) = unsafe { (run.read(input), run.write(output)) };
        let mut done = 0;
        for (y, row) in from.chunks(input.place(1, 0)).enumerate() {
            let start = output.place(top + y, left);
            to[done..start].fill(f32::from_bits(word));
            done = start + row.len();
            to[start..done].copy_from_slice(row);
        }
        to[done..].fill(f32::from_bits(word));
    }
}

#[derive(Hash)]
pub struct MaxPool {
    pub input: Tensor,
    pub window: Window,
    pub is_of_bytes: bool,
    pub output: Tensor,
}

impl Pieces for MaxPool {
    fn count(&self) -> usize {
        self.output.bands(BAND).count
    }

    unsafe fn run<V: Vector>(&self, piece: usize, run: &mut Run) {
        let Self { input, window, is_of_bytes, output } = *self;
        let (from, to, row) = (run.at(input), run.at(output), run.scratch(0));
        let length = input.place(1, 0);
        unsafe {
            entered!(V, {
                let max = |a: V, b| if is_of_bytes { a.max_bytes(b) } else { a.max(b) };
                // The last may overlap the one before it.
                let vectors = |words: usize| {
                    (0..words).step_by(V::LANES).map(move |it| it.min(words - V::LANES))
                };
                let least = V::splat(if is_of_bytes { 0.0 } else { f32::MIN });
                for y in output.bands(BAND).get(piece) {
                    let rows = window.reach(0, y, input.height);
                    for word in vectors(length) {
                        let mut most = least;
                        for y in rows.clone() {
                            most = max(most, V::load(from.add(y * length + word)));
                        }
                        most.store(row.add(word));
                    }
                    for x in 0..output.width {
                        let columns = window.reach(1, x, input.width);
                        for word in vectors(output.words) {
                            let mut most = least;
                            for x in columns.clone() {
                                most = max(most, V::load(row.add(input.place(0, x) + word)));
                            }
                            most.store(to.add(output.place(y, x) + word));
                        }
                    }
                }
            })
        }
    }
}

/// Of floats, in place.
#[derive(Hash)]
pub struct HardSwish(pub Tensor);

impl HardSwish {
    pub unsafe fn apply<V: Vector>(values: &mut [f32]) {
        unsafe {
            entered!(V, {
                for value in values {
                    *value *= (*value * (1.0 / 6.0) + 0.5).clamp(0.0, 1.0);
                }
            })
        }
    }
}

impl Pieces for HardSwish {
    unsafe fn run<V: Vector>(&self, _: usize, run: &mut Run) {
        unsafe { Self::apply::<V>(run.write(self.0)) }
    }
}

/// Of all pixels.
#[derive(Hash)]
pub struct Average {
    pub input: Tensor,
    pub output: Tensor,
}

impl Pieces for Average {
    unsafe fn run<V: Vector>(&self, _: usize, run: &mut Run) {
        let Self { input, output } = *self;
        let (from, to) = (run.at(input), run.at(output));
        unsafe {
            entered!(V, {
                for channel in (0..input.words).step_by(V::LANES) {
                    let mut sum = V::splat(0.0);
                    for pixel in (0..input.size()).step_by(input.step()) {
                        sum = sum.add(V::load(from.add(pixel + channel)));
                    }
                    sum.div(V::splat(input.pixels() as f32)).store(to.add(channel));
                }
            })
        }
    }
}

/// Hands the last tensor back in the runtime's layout: floats in planes, and bytes by pixel.
#[derive(Clone, Copy, Hash)]
pub struct Output {
    pub input: Tensor,
    /// The input may have more, to fill its last vector.
    pub channels: usize,
    pub is_of_bytes: bool,
    /// It has no axes for its one pixel.
    pub is_flat: bool,
}

impl Output {
    pub fn kind(&self, images: usize) -> (Datatype, Vec<usize>) {
        let Self { input: Tensor { height, width, .. }, channels, is_of_bytes, is_flat } = *self;
        let shape = match (is_flat, is_of_bytes) {
            (true, _) => vec![images, channels],
            (false, true) => vec![images, height, width, channels],
            (false, false) => vec![images, channels, height, width],
        };
        (if is_of_bytes { Datatype::Uint8 } else { Datatype::Fp32 }, shape)
    }

    /// For one image.
    pub fn bytes(&self) -> usize {
        self.input.pixels() * self.channels * if self.is_of_bytes { 1 } else { 4 }
    }
}

impl Pieces for Output {
    unsafe fn run<V: Vector>(&self, _: usize, run: &mut Run) {
        let Self { input, channels, is_of_bytes, .. } = *self;
        let (pixels, to) = unsafe { (run.read(input).chunks(input.step()), run.output()) };
        for (number, pixel) in pixels.enumerate() {
            if is_of_bytes {
                let bytes = &bytemuck::cast_slice(pixel)[..channels];
                to[number * channels..][..channels].copy_from_slice(bytes);
            } else {
                let places = bytemuck::cast_slice_mut(to)[number..].iter_mut();
                places.step_by(input.pixels()).zip(pixel).for_each(|(to, &from)| *to = from);
            }
        }
    }
}
