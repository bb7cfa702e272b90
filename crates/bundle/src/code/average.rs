//! ParM's two encoders, which are kept for comparison. Both round a mean half up.

use super::grid::Grid;

/// `sum` lays all members over one another. It takes their mean rather than the sum itself, so that
/// a parity query is still one byte a value.
pub fn overlay(members: &[&[u8]], parity: &mut [u8]) {
    for (at, pixel) in parity.iter_mut().enumerate() {
        *pixel = mean(members.iter().map(|member| &member[at]), members.len());
    }
}

/// `tile` shrinks each member into its place in a mosaic.
pub fn shrink(grid: &Grid, member: &[u8], slot: usize, parity: &mut [u8]) {
    let Grid { image, tile_height, tile_width, .. } = *grid;
    // The windows of PyTorch's `adaptive_avg_pool2d`. They overlap unless `to` divides `from`.
    let window = |at: usize, from: usize, to| at * from / to..((at + 1) * from).div_ceil(to);
    for (channel, plane) in member.chunks_exact(image.plane()).enumerate() {
        for (y, row) in grid.tile_rows(parity, slot, channel).enumerate() {
            let rows = window(y, image.height, tile_height);
            for (x, pixel) in row.iter_mut().enumerate() {
                let columns = window(x, image.width, tile_width);
                let block = rows.clone().flat_map(|y| &plane[y * image.width..][columns.clone()]);
                *pixel = mean(block, rows.len() * columns.len());
            }
        }
    }
}

fn mean<'a>(pixels: impl Iterator<Item = &'a u8>, count: usize) -> u8 {
    ((pixels.map(|&pixel| usize::from(pixel)).sum::<usize>() + count / 2) / count) as u8
}
