//! The `tile` encoder: shrunken members side by side, row by row.

use std::ops::Range;

use super::Encoder;
use super::grid::Grid;

#[derive(Debug)]
pub struct Tile {
    grid: Grid,
    /// For each row of a tile, the member's rows that it averages. Likewise for columns.
    rows: Vec<Range<usize>>,
    columns: Vec<Range<usize>>,
}

impl Tile {
    pub fn new(grid: Grid) -> Self {
        Self {
            grid,
            rows: windows(grid.image.height, grid.tile_height),
            columns: windows(grid.image.width, grid.tile_width),
        }
    }

    /// Shrinks one channel of a member into the tile whose top left pixel starts `corner`.
    fn shrink(&self, plane: &[u8], corner: &mut [u8], column_totals: &mut [u32]) {
        let width = self.grid.image.width;
        if (self.grid.image.height, width) == (2 * self.rows.len(), 2 * self.columns.len()) {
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
        let plane = self.grid.image.plane();
        let mut column_totals = vec![0; self.grid.image.width];
        for (slot, member) in members.iter().enumerate() {
            for (channel, from) in member.chunks_exact(plane).enumerate() {
                let corner = &mut parity[self.grid.corner(slot, channel)..];
                self.shrink(from, corner, &mut column_totals);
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
