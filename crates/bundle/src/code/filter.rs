//! The encoder for a parity model that was trained from scratch: tiles again, each shrunk by a
//! filter that was trained with that model and so keeps what it needs.
//!
//! The filter is one convolution. Its stride is the grid's shape, its window reaches one pixel
//! further on every side, and beyond the image lies black.

use fearless_simd::{Level, dispatch};

use super::grid::Grid;
use crate::manifest::{FilterSpec, require};

/// Weights and biases are in units of 1/2^this. Whole numbers give the same pixels on any machine.
const FRACTION_BITS: u32 = 10;

/// With no more than this, no total can overflow.
const MAX_BIAS: u32 = 1 << 28;

#[derive(Debug)]
pub struct Filter {
    grid: Grid,
    spec: FilterSpec,
}

impl Filter {
    pub fn new(grid: Grid, spec: Option<&FilterSpec>) -> Result<Self, String> {
        let spec @ FilterSpec { weights, bias } = spec.ok_or("this code needs a `code.filter`")?;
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
        Ok(Self { grid, spec: spec.clone() })
    }

    pub fn draw(&self, member: &[u8], slot: usize, parity: &mut [u8]) {
        let Grid { image, rows, columns, .. } = self.grid;
        let (height, width) = (image.height + 2, image.width + 2);
        let mut bordered = vec![0; image.channels * height * width];
        for (row, pixels) in member.chunks_exact(image.width).enumerate() {
            let (channel, y) = (row / image.height, row % image.height);
            bordered[(channel * height + y + 1) * width + 1..][..image.width]
                .copy_from_slice(pixels);
        }

        // A total for the window at every pixel. Most are skipped, but long loops are the quicker.
        let mut totals = vec![0; (image.height - rows) * width + image.width - columns + 1];
        let mut weights = self.spec.weights.chunks_exact(columns + 2);
        for (channel, bias) in self.spec.bias.iter().enumerate() {
            // Starting from a half rounds half up.
            totals.fill(bias + (1 << (FRACTION_BITS - 1)));
            for (row, weights) in weights.by_ref().take(image.channels * (rows + 2)).enumerate() {
                let start = (row / (rows + 2) * height + row % (rows + 2)) * width;
                for (x, &weight) in weights.iter().enumerate() {
                    dispatch!(Level::new(), _ => {
                        for (total, &pixel) in totals.iter_mut().zip(&bordered[start + x..]) {
                            *total += i32::from(weight) * i32::from(pixel);
                        }
                    });
                }
            }
            for (y, row) in self.grid.tile_rows(parity, slot, channel).enumerate() {
                for (x, pixel) in row.iter_mut().enumerate() {
                    let total = totals[y * rows * width + x * columns];
                    *pixel = (total >> FRACTION_BITS).clamp(0, 255) as u8;
                }
            }
        }
    }
}
