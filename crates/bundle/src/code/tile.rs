//! The `tile` encoder: shrunken members side by side, row by row.

use std::ops::Range;

use super::Encoder;
use crate::manifest::require;
use crate::tensor::Size;

#[derive(Debug)]
pub struct Tile {
    size: Size,
    grid_columns: usize,
    /// For each row of a tile, the member's rows that it averages. Likewise for columns.
    rows: Vec<Range<usize>>,
    columns: Vec<Range<usize>>,
}

impl Tile {
    pub fn new(size: Size, k: usize) -> Result<Self, String> {
        // The squarest grid that holds k: 1x2, 2x2, 2x3, 3x3 and so on.
        let grid_columns = (k - 1).isqrt() + 1;
        let grid_rows = k.div_ceil(grid_columns);
        let Size { height, width, .. } = size;
        require!(
            height >= grid_rows && width >= grid_columns,
            "an image of {height}x{width} is too small for {k} tiles"
        );
        Ok(Self {
            size,
            grid_columns,
            rows: windows(height, height / grid_rows),
            columns: windows(width, width / grid_columns),
        })
    }

    /// Shrinks one channel of a member into the tile whose top left pixel starts `corner`.
    fn shrink(&self, plane: &[u8], corner: &mut [u8], column_totals: &mut [u32]) {
        let width = self.size.width;
        if (self.size.height, width) == (2 * self.rows.len(), 2 * self.columns.len()) {
            return halve(plane, corner, width);
        }
        for (rows, tile_row) in self.rows.iter().zip(corner.chunks_mut(width)) {
            column_totals.fill(0);
            for row in plane[rows.start * width..rows.end * width].chunks_exact(width) {
                column_totals.iter_mut().zip(row).for_each(|(sum, &v)| *sum += u32::from(v));
            }
            for (columns, pixel) in self.columns.iter().zip(tile_row) {
                let total: u32 = column_totals[columns.clone()].iter().sum();
                let count = (rows.len() * columns.len()) as u32;
                *pixel = ((total + count / 2) / count) as u8;
            }
        }
    }
}

impl Encoder for Tile {
    fn encode(&self, members: &[&[u8]], parity: &mut [u8]) {
        let plane = self.size.plane();
        let mut column_totals = vec![0; self.size.width];
        for (slot, member) in members.iter().enumerate() {
            let top = slot / self.grid_columns * self.rows.len();
            let left = slot % self.grid_columns * self.columns.len();
            for (from, to) in member.chunks_exact(plane).zip(parity.chunks_exact_mut(plane)) {
                self.shrink(from, &mut to[top * self.size.width + left..], &mut column_totals);
            }
        }
    }
}

/// Shrinks by exactly two each way. That is the usual case, and with fixed windows it vectorises.
fn halve(plane: &[u8], corner: &mut [u8], width: usize) {
    for (two_rows, tile_row) in plane.chunks_exact(2 * width).zip(corner.chunks_mut(width)) {
        let (upper, lower) = two_rows.split_at(width);
        let blocks = upper.as_chunks().0.iter().zip(lower.as_chunks().0);
        for (pixel, (&[a, b], &[c, d])) in tile_row.iter_mut().zip(blocks) {
            *pixel = ((u16::from(a) + u16::from(b) + u16::from(c) + u16::from(d) + 2) / 4) as u8;
        }
    }
}

/// The windows of PyTorch's `adaptive_avg_pool2d`. They overlap unless `to` divides `from`.
fn windows(from: usize, to: usize) -> Vec<Range<usize>> {
    (0..to).map(|i| i * from / to..((i + 1) * from).div_ceil(to)).collect()
}
