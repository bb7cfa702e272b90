//! The encoder for a parity model that was trained from scratch: tiles again, each shrunk by a
//! filter that was trained with that model and so keeps what it needs.
//!
//! The filter is one convolution. Its stride is the grid's shape, its window reaches one pixel
//! further on every side, and beyond the image lies black.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i16x32, i32x16};
use fearless_simd_macros::simd;

use super::Encoder;
use super::grid::Grid;
use crate::manifest::{FilterSpec, require};

/// Weights and biases are in units of 1/2^this. Whole numbers give the same pixels on any machine.
const FRACTION_BITS: u32 = 10;

/// With no more than this, no total can overflow.
const MAX_BIAS: u32 = 1 << 28;

/// Pixels computed at once: as many as keep their totals in registers.
const RUN: usize = 32;

#[derive(Debug)]
pub struct Filter {
    grid: Grid,
    /// For each output channel, its taps and its bias.
    channels: Vec<(Vec<Tap>, i32)>,
}

/// Two weights whose pixels are neighbours in a deck, since one instruction does both.
#[derive(Debug)]
struct Tap {
    /// Where the pixels start in the dealt-out member.
    start: usize,
    /// The first weight is in the low half.
    weights: i32,
}

impl Filter {
    pub fn new(grid: Grid, spec: Option<&FilterSpec>) -> Result<Self, String> {
        let FilterSpec { weights, bias } = spec.ok_or("this code needs a `code.filter`")?;
        let Grid { image, rows, columns, .. } = grid;
        let window = image.channels * (rows + 2) * (columns + 2);
        let (biases, expected) = (image.channels, image.channels * window);
        require!(
            weights.len() == expected && bias.len() == biases,
            "`code.filter` must hold {expected} weights and {biases} biases for this input and k"
        );
        require!(
            bias.iter().all(|bias| bias.unsigned_abs() <= MAX_BIAS),
            "a bias in `code.filter` is beyond {MAX_BIAS}"
        );
        let mut filter = Self { grid, channels: Vec::new() };
        let taps = weights.chunks_exact(window).map(|weights| filter.taps(weights));
        filter.channels = taps.zip(bias.iter().copied()).collect();
        Ok(filter)
    }

    /// Pairs each of one output channel's weights with the one a stride further, if there is one.
    fn taps(&self, weights: &[i16]) -> Vec<Tap> {
        let Grid { rows, columns, .. } = self.grid;
        let mut taps = Vec::new();
        for (index, row) in weights.chunks_exact(columns + 2).enumerate() {
            for x in 0..columns {
                let (first, second) = (row[x], row.get(x + columns).copied().unwrap_or(0));
                taps.push(Tap {
                    start: self.position(index / (rows + 2), index % (rows + 2), x),
                    weights: i32::from(second) << 16 | i32::from(first.cast_unsigned()),
                });
            }
        }
        taps
    }

    /// The length of a row in a deck: a tile's, and room for the window's overhang.
    fn pitch(&self) -> usize {
        self.grid.tile_width + 2
    }

    /// A member is dealt out into one deck for each position within a stride. The pixels that a
    /// weight multiplies then lie side by side, ready to be loaded as a vector.
    /// This is where a pixel lands, with `y` and `x` counted from the black border.
    fn position(&self, channel: usize, y: usize, x: usize) -> usize {
        let Grid { rows, columns, tile_height, .. } = self.grid;
        let deck = (channel * rows + y % rows) * columns + x % columns;
        (deck * (tile_height + 3) + y / rows) * self.pitch() + x / columns
    }

    #[simd]
    fn deal<S: Simd>(&self, _: S, member: &[u8], decks: &mut [i16]) {
        let Grid { image, columns, .. } = self.grid;
        for (channel, plane) in member.chunks_exact(image.plane()).enumerate() {
            for first in 0..columns {
                for (y, row) in plane.chunks_exact(image.width).enumerate() {
                    let deck = &mut decks[self.position(channel, y + 1, first + 1)..];
                    // A group has at most 16 members, and so a grid at most 4 columns.
                    match columns {
                        2 => every::<2>(&row[first..], deck),
                        3 => every::<3>(&row[first..], deck),
                        _ => every::<4>(&row[first..], deck),
                    }
                }
            }
        }
    }

    #[simd]
    fn draw<S: Simd>(&self, simd: S, members: &[&[u8]], parity: &mut [u8]) {
        let Grid { image, tile_height, tile_width, .. } = self.grid;
        let mut decks = vec![0; self.position(image.channels, 0, 0) + RUN];
        let mut tile = vec![0; (tile_height * self.pitch()).next_multiple_of(RUN)];
        for (slot, member) in members.iter().enumerate() {
            self.deal(simd, member, &mut decks);
            for (channel, (taps, bias)) in self.channels.iter().enumerate() {
                for (index, run) in tile.as_chunks_mut().0.iter_mut().enumerate() {
                    *run = convolve(simd, &decks[index * RUN..], taps, *bias);
                }
                let rows = parity[self.grid.corner(slot, channel)..].chunks_mut(self.grid.stride());
                for (to, from) in rows.zip(tile.chunks_exact(self.pitch())).take(tile_height) {
                    to[..tile_width].copy_from_slice(&from[..tile_width]);
                }
            }
        }
    }
}

/// One output channel's next pixels, for windows that begin at the start of `decks`.
#[inline(always)]
fn convolve<S: Simd>(simd: S, decks: &[i16], taps: &[Tap], bias: i32) -> [u8; RUN] {
    // Starting from a half rounds half up.
    let mut even = i32x16::splat(simd, bias + (1 << (FRACTION_BITS - 1)));
    let mut odd = even;
    for tap in taps {
        let weights: i16x32<S> = i32x16::splat(simd, tap.weights).bitcast();
        let pixels = &decks[tap.start..tap.start + RUN + 1];
        even += i16x32::from_slice(simd, &pixels[..RUN]).pairwise_dot_product(weights);
        odd += i16x32::from_slice(simd, &pixels[1..]).pairwise_dot_product(weights);
    }
    let [even, odd] = [even >> FRACTION_BITS, odd >> FRACTION_BITS];
    let pixels: i16x32<S> = (even.clamp(0, 255) | odd.clamp(0, 255) << 16).bitcast();
    pixels.to_array().map(|pixel| pixel as u8)
}

/// Copies every Nth pixel. The loop vectorises only when N is a constant.
#[inline(always)]
fn every<const N: usize>(row: &[u8], deck: &mut [i16]) {
    let (strides, rest) = row.as_chunks::<N>();
    deck.iter_mut().zip(strides).for_each(|(to, stride)| *to = stride[0].into());
    if let Some(&last) = rest.first() {
        deck[strides.len()] = last.into();
    }
}

impl Encoder for Filter {
    fn encode(&self, members: &[&[u8]], parity: &mut [u8]) {
        dispatch!(Level::new(), simd => self.draw(simd, members, parity));
    }
}
