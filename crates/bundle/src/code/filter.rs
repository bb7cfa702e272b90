//! The encoder of `parity` and `slots`: tiles again, each shrunk by a filter that was trained with
//! the parity model and so keeps what that model needs.
//!
//! The filter is one convolution. Its stride is the grid's shape, its window reaches one pixel
//! further on every side, and beyond the image lies black.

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
    spec: FilterSpec,
    /// For each of one output channel's weights, where its pixels start in the dealt-out member.
    starts: Vec<usize>,
}

impl Filter {
    pub fn new(grid: Grid, spec: Option<&FilterSpec>) -> Result<Self, String> {
        let spec = spec.ok_or("this code needs a `code.filter`")?.clone();
        let Grid { image, rows, columns, .. } = grid;
        let mut filter = Self { grid, spec, starts: Vec::new() };
        for channel in 0..image.channels {
            for y in 0..rows + 2 {
                for x in 0..columns + 2 {
                    filter.starts.push(filter.position(channel, y, x));
                }
            }
        }

        let FilterSpec { weights, bias } = &filter.spec;
        let (biases, expected) = (image.channels, image.channels * filter.starts.len());
        require!(
            weights.len() == expected && bias.len() == biases,
            "`code.filter` must hold {expected} weights and {biases} biases for this input and k"
        );
        require!(
            bias.iter().all(|bias| bias.unsigned_abs() <= MAX_BIAS),
            "a bias in `code.filter` is beyond {MAX_BIAS}"
        );
        Ok(filter)
    }

    /// The length of a row in a deck: a tile's, and room for the window's overhang.
    fn pitch(&self) -> usize {
        self.grid.tile_width + 2
    }

    /// A member is dealt out into one deck for each position within a stride. The pixels that a
    /// weight multiplies then lie side by side, and the compiler turns the loop into vector code.
    /// This is where a pixel lands, with `y` and `x` counted from the black border.
    fn position(&self, channel: usize, y: usize, x: usize) -> usize {
        let Grid { rows, columns, tile_height, .. } = self.grid;
        let deck = (channel * rows + y % rows) * columns + x % columns;
        (deck * (tile_height + 3) + y / rows) * self.pitch() + x / columns
    }

    fn deal(&self, member: &[u8], decks: &mut [i16]) {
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

    /// One output channel's next pixels, for windows that begin at the start of `decks`.
    fn convolve(&self, decks: &[i16], weights: &[i16], bias: i32) -> [u8; RUN] {
        // Starting from a half rounds half up.
        let mut totals = [bias + (1 << (FRACTION_BITS - 1)); RUN];
        for (&weight, &start) in weights.iter().zip(&self.starts) {
            for (total, &pixel) in totals.iter_mut().zip(&decks[start..][..RUN]) {
                *total += i32::from(weight) * i32::from(pixel);
            }
        }
        totals.map(|total| (total >> FRACTION_BITS).clamp(0, 255) as u8)
    }
}

/// Copies every Nth pixel. The loop vectorises only when N is a constant.
fn every<const N: usize>(row: &[u8], deck: &mut [i16]) {
    let (strides, rest) = row.as_chunks::<N>();
    deck.iter_mut().zip(strides).for_each(|(to, stride)| *to = stride[0].into());
    if let Some(&last) = rest.first() {
        deck[strides.len()] = last.into();
    }
}

impl Encoder for Filter {
    fn encode(&self, members: &[&[u8]], parity: &mut [u8]) {
        let Grid { image, tile_height, tile_width, .. } = self.grid;
        let mut decks = vec![0; self.position(image.channels, 0, 0) + RUN];
        let mut tile = vec![0; (tile_height * self.pitch()).next_multiple_of(RUN)];
        for (slot, member) in members.iter().enumerate() {
            self.deal(member, &mut decks);
            let filters = self.spec.weights.chunks_exact(self.starts.len()).zip(&self.spec.bias);
            for ((weights, bias), plane) in filters.zip(parity.chunks_exact_mut(image.plane())) {
                for (index, run) in tile.as_chunks_mut().0.iter_mut().enumerate() {
                    *run = self.convolve(&decks[index * RUN..], weights, *bias);
                }
                let rows = plane[self.grid.corner(slot)..].chunks_mut(image.width);
                for (to, from) in rows.zip(tile.chunks_exact(self.pitch())).take(tile_height) {
                    to[..tile_width].copy_from_slice(&from[..tile_width]);
                }
            }
        }
    }
}
