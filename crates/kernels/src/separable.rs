//! A depthwise convolution, together with the convolution before it and the pointwise one after it.
//!
//! The two images between them are a mobile network's largest, and are never whole here. One band
//! of a few channels goes through all three layers while it is in the core's own cache.

use std::ops::Range;

use crate::convolution::{BAND, Filter, Floats, Limits, convolve};
use crate::product::{Matrix, TILE};
use crate::run::{Pieces, Run};
use crate::simd::{Vector, specialise};
use crate::tensor::{Parts, Tensor, Window};

/// A row of so many outputs has its sums in registers.
const LONGEST_RUN: usize = 9;

#[derive(Hash)]
pub struct Separable {
    /// It is padded for the first convolution, which has this stride.
    pub input: Tensor,
    pub stride: usize,
    /// The size of that one's output.
    pub expanded: Tensor,
    pub window: Window,
    /// The latest rows of one panel of `expanded`, with zeros on both sides. If there are several
    /// bands, each panel of a group has its own, one after another.
    pub ring: Tensor,
    /// One band and group of the depthwise convolution's output.
    pub filtered: Tensor,
    pub groups: Vec<Group>,
    /// Of each of the three.
    pub limits: [Limits; 3],
    pub addend: Option<Tensor>,
    pub output: Tensor,
}

/// The channels that the last convolution sums at a time.
#[derive(Hash)]
pub struct Group {
    panels: Vec<Panel>,
    projection: Matrix,
}

#[derive(Hash)]
struct Panel {
    channels: Range<usize>,
    /// With none, the input is copied.
    expansion: Vec<Matrix>,
    /// For each vector of channels, each tap and then the bias.
    weights: Range<usize>,
}

impl Pieces for Separable {
    unsafe fn run<V: Vector>(&self, _: usize, run: &mut Run) {
        unsafe { self.bands_in_turn::<V>(run) };
    }
}

impl Separable {
    pub fn supports(window: Window) -> bool {
        matches!(window, Window { size: 3 | 5, stride: 1 | 2, .. })
    }

    fn bands(output: Tensor, window: Window) -> impl Iterator<Item = Range<usize>> {
        output.bands((BAND + 4) / window.stride.pow(2)).iter()
    }

    /// The sizes of `ring` and `filtered`.
    pub fn buffers(expanded: Tensor, window: Window, lanes: usize, group: usize) -> [Tensor; 2] {
        let output = window.output(expanded, group);
        let height = Self::bands(output, window).next().map_or(0, |it| it.len());
        let rows = expanded.height.min((height - 1) * window.stride + window.size);
        [
            Tensor { height: rows, words: TILE * lanes, ..window.padded(expanded) },
            Tensor { height, ..output },
        ]
    }

    pub fn pack(
        (packed, lanes): (&mut Vec<f32>, usize),
        (expansion, depthwise, projection): (Option<&Filter>, &Filter, &Filter),
        [input, filtered]: [Tensor; 2],
    ) -> Vec<Group> {
        let pack_panel = |packed: &mut Vec<f32>, channels: Range<usize>| {
            let parts = expansion.into_iter().flat_map(|it| (0..it.parts()).map(move |n| (it, n)));
            let expansion =
                Vec::from_iter(parts.map(|(it, part)| {
                    it.pack((packed, lanes), (input, 0), part, channels.clone())
                }));
            let start = packed.len();
            for vector in channels.clone().step_by(lanes).map(|it| it..it + lanes) {
                for tap in 0..depthwise.window.size.pow(2) {
                    packed.extend(vector.clone().map(|it| (depthwise.weight)(it, 0, tap)));
                }
                packed.extend(&depthwise.bias[vector]);
            }
            Panel { channels, expansion, weights: start..packed.len() }
        };
        Vec::from_iter((0..projection.parts()).map(|part| {
            let Range { start, end } = projection.channels_of(part);
            let panels =
                (start..end).step_by(TILE * lanes).map(|it| it..end.min(it + TILE * lanes));
            let panels = panels.map(|it| pack_panel(packed, it)).collect();
            let outputs = 0..projection.bias.len();
            let projection = projection.pack((packed, lanes), (filtered, start), part, outputs);
            Group { panels, projection }
        }))
    }

    unsafe fn bands_in_turn<V: Vector>(&self, run: &mut Run) -> Option<()> {
        let Self { expanded, window, filtered, addend, output, .. } = *self;
        let rings = if filtered.height < output.height { self.groups[0].panels.len() } else { 1 };
        let ring =
            |panel| Tensor { at: self.ring.at + panel % rings * self.ring.size(), ..self.ring };
        for (ring, y) in (0..rings).flat_map(|it| (0..self.ring.height).map(move |y| (ring(it), y)))
        {
            let row = unsafe { &mut run.write(ring)[ring.place(y, 0)..ring.place(y + 1, 0)] };
            row[..ring.place(0, window.pads[1])].fill(0.0);
            row[ring.place(0, window.pads[1] + expanded.width)..].fill(0.0);
        }
        let (addend, limits) = (addend.map(|it| run.at(it)), self.limits[2]);
        let floats = Floats { output: run.at(output), addend, limits };
        for (part, group) in self.groups.iter().enumerate() {
            let mut rows = 0..0;
            for band in Self::bands(output, window) {
                run.begin_band(band.end == output.height)?;
                rows = rows.end..window.reach(0, band.end - 1, expanded.height).end;
                run.choose_pixels(rows.clone(), expanded.width, |y, x| {
                    let to = self.ring.place(y % self.ring.height, window.pads[1] + x);
                    (self.input.place(y * self.stride, x * self.stride), to)
                });
                for (number, panel) in group.panels.iter().enumerate() {
                    unsafe {
                        self.expand::<V>(panel, ring(number), run);
                        let to = run.at(filtered).add(number * TILE * V::LANES);
                        self.filter::<V>(panel, ring(number), band.clone(), to, run);
                    }
                }
                run.choose_pixels(band.clone(), output.width, |y, x| {
                    (filtered.place(y - band.start, x), output.place(y, x))
                });
                let floats = floats.of_part(part, self.groups.len());
                unsafe { run.multiply::<V>(&group.projection, filtered, floats) };
            }
        }
        Some(())
    }

    unsafe fn expand<V: Vector>(&self, panel: &Panel, ring: Tensor, run: &mut Run) {
        let floats = Floats { output: run.at(ring), addend: None, limits: self.limits[0] };
        if !panel.expansion.is_empty() {
            return unsafe { convolve::<V>(&panel.expansion, self.input, floats, run) };
        }
        for &(from, to) in &run.lists.places {
            unsafe {
                let from = run.at(self.input).add(from as usize + panel.channels.start);
                from.copy_to_nonoverlapping(floats.output.add(to as usize), panel.channels.len());
            }
        }
    }

    unsafe fn filter<V: Vector>(
        &self,
        panel: &Panel,
        ring: Tensor,
        band: Range<usize>,
        output: *mut f32,
        run: &mut Run,
    ) {
        let (Window { size, stride, pads }, step) = (self.window, self.filtered.step());
        let (weights, vectors) =
            (run.weights.read(panel.weights.clone()), panel.channels.len() / V::LANES);
        let runs = Parts::new(self.output.width, LONGEST_RUN).iter();
        for y in band.clone() {
            let mut rows = [(0, 0); 5];
            let reach = self.window.reach(0, y, self.expanded.height);
            let mut in_ring = reach.start % ring.height;
            for (row, from) in rows.iter_mut().zip(reach.clone()) {
                *row = (ring.place(in_ring, 0), (from + pads[0] - y * stride) * size * V::LANES);
                in_ring = if in_ring + 1 == ring.height { 0 } else { in_ring + 1 };
            }
            for pixels in runs.clone() {
                run.weights.prefetch(4);
                let pixels_run = Pixels {
                    input: run.at(ring).wrapping_add(ring.place(0, pixels.start * stride)),
                    rows: &rows[..reach.len()],
                    weights,
                    vectors,
                    limits: self.limits[1],
                    output: output.wrapping_add(self.filtered.place(y - band.start, pixels.start)),
                    step,
                };
                specialise!(SIZE = size, [3 5], specialise!(STRIDE = stride, [1 2], {
                    specialise!(N = pixels.len(), [1 2 3 4 5 6 7 8 9], unsafe {
                        pixels_run.filter::<V, SIZE, STRIDE, N>()
                    })
                }))
            }
        }
    }
}

/// Some neighbours in one row of a depthwise convolution's output.
struct Pixels<'a> {
    input: *const f32,
    /// For each row of the window that is not padding, where its inputs and its weights begin.
    rows: &'a [(usize, usize)],
    weights: *const f32,
    vectors: usize,
    limits: Limits,
    output: *mut f32,
    step: usize,
}

impl Pixels<'_> {
    unsafe fn filter<V: Vector, const SIZE: usize, const STRIDE: usize, const N: usize>(&self) {
        unsafe {
            V::enter(
                #[inline(always)]
                || {
                    let Self { limits, output, step, .. } = *self;
                    for channel in (0..self.vectors).map(|it| it * V::LANES) {
                        let weights = self.weights.add(channel * (SIZE * SIZE + 1));
                        let mut sums = [V::splat(0.0); N];
                        for &(inputs, taps) in self.rows {
                            let (inputs, taps) =
                                (self.input.add(inputs + channel), weights.add(taps));
                            for tap in 0..SIZE {
                                let weight = V::load(taps.add(tap * V::LANES));
                                // With few registers, loading an input again beats spilling it.
                                let inputs = if V::LANES == 8 {
                                    std::hint::black_box(inputs)
                                } else {
                                    inputs
                                };
                                for (x, sum) in sums.iter_mut().enumerate() {
                                    let input = inputs.add((x * STRIDE + tap) * TILE * V::LANES);
                                    *sum = sum.add_product(V::load(input), weight);
                                }
                            }
                        }
                        let bias = V::load(weights.add(SIZE * SIZE * V::LANES));
                        for (x, sum) in sums.iter().enumerate() {
                            limits.clip(sum.add(bias)).store(output.add(x * step + channel));
                        }
                    }
                },
            )
        }
    }
}
