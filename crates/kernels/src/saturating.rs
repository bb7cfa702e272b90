//! Exact products of bytes on plain AVX2, which adds them in 16 bits (journals 3864 and 4152).
//!
//! Widening those to 32 bits takes two instructions. The weights show which rows can be added up first
//! for any input, so the rows are sorted into such groups.

use crate::simd::{PAIR, Vector, load, unrolled};

/// A row looks for a partner among so many.
const CANDIDATES: usize = 24;

/// How many rows are in groups of eight, of four and of two, and how many are alone. Any after those
/// would saturate by themselves.
pub type Counts = [u32; 4];

/// The order for `rows` of `width` words, of which a group may have `most`.
pub fn sort(rows: &[f32], width: usize, most: usize) -> (Vec<usize>, Counts) {
    let reach = |pair: &[i8; 2]| {
        let [a, b] = pair.map(i16::from);
        [a.max(0) + b.max(0), -a.min(0) - b.min(0)]
    };
    let reaches = Vec::from_iter(bytemuck::cast_slice(rows).iter().map(reach));
    let (mut reaches, each) = (reaches.into_flattened(), 4 * width);
    let fits = |&row: &usize| {
        reaches[row * each..][..each].iter().fold(true, |all, &it| all & (it <= PAIR))
    };
    let (mut grouped, wide): (Vec<_>, Vec<_>) = (0..rows.len() / width).partition(fits);
    let mut kinds = [const { Vec::new() }; 4];
    // A group's reach is kept in the place of its first row's.
    for (size, unmatched) in [1, 2, 4, 8].into_iter().zip(kinds.iter_mut().rev()) {
        let (mut larger, mut waiting) = (Vec::new(), Vec::<&[usize]>::new());
        for group in grouped.chunks(size) {
            let fit = |other: &&[usize]| {
                let [a, b] = [group, other].map(|it| &reaches[it[0] * each..][..each]);
                a.iter().zip(b).fold(true, |all, (a, b)| all & (a + b <= PAIR))
            };
            let candidates = if size < most { CANDIDATES } else { 0 };
            let Some(back) = waiting.iter().rev().take(candidates).position(fit) else {
                waiting.push(group);
                continue;
            };
            let partner = waiting.remove(waiting.len() - 1 - back);
            let [sum, own] = [partner, group].map(|it| it[0] * each..(it[0] + 1) * each);
            let [sum, own] = reaches.get_disjoint_mut([sum, own]).expect("they are different rows");
            sum.iter_mut().zip(own).for_each(|(sum, own)| *sum += *own);
            larger.extend(partner.iter().chain(group));
        }
        *unmatched = waiting.concat();
        grouped = larger;
    }
    (
        kinds.iter().flatten().chain(&wide).copied().collect(),
        kinds.each_ref().map(|it| it.len() as u32),
    )
}

/// With more than pairs, a tile's sums need two registers each.
pub const fn largest_group(pixels: usize) -> usize {
    if pixels <= 3 { 8 } else { 2 }
}

/// Adds the products of `M` pixels and sorted rows of `N` vectors. Each of `offsets` is where a pixel has
/// the word for one row. `each_turn` hears how many rows are about to be used.
#[inline(always)]
pub unsafe fn multiply<V: Vector, const M: usize, const N: usize>(
    mut sums: [[V; N]; M],
    pixels: [*const f32; M],
    (mut row, mut offsets, counts): (*const f32, &[impl Copy + Into<u32>], Counts),
    mut each_turn: impl FnMut(usize),
) -> [[V; N]; M] {
    unsafe {
        let ones = V::splat_bits(0x0001_0001);
        macro_rules! groups {
            ($size:literal, $count:expr, |$offsets:ident| $body:expr) => {
                // Damaged counts must not lead outside the rows.
                let (own, rest) = offsets.split_at(offsets.len().min($count as usize));
                for $offsets in own.as_chunks::<$size>().0 {
                    each_turn($size);
                    $body;
                    row = row.add($size * N * V::LANES);
                }
                offsets = rest;
            };
        }
        macro_rules! word {
            ($pixel:expr, $offset:expr) => {
                V::splat(*pixels[$pixel].add(Into::<u32>::into($offset) as usize))
            };
        }
        macro_rules! row_by_row {
            ($size:literal, $count:expr) => {
                groups!($size, $count, |offsets| {
                    let mut halves = sums;
                    unrolled!(for at in $size, {
                        let weights = load::<V, N>(row.add(at * N * V::LANES));
                        for m in 0..M {
                            let bytes = word!(m, offsets[at % $size]);
                            for n in 0..N {
                                let own = bytes.byte_products(weights[n]);
                                halves[m][n] = if at == 0 { own } else { halves[m][n].add_halves(own) }.settled();
                            }
                        }
                    });
                    for (sum, halves) in sums.as_flattened_mut().iter_mut().zip(halves.as_flattened()) {
                        *sum = sum.add_half_products(*halves, ones).settled();
                    }
                })
            };
        }
        if largest_group(M) > 2 {
            row_by_row!(8, counts[0]);
            row_by_row!(4, counts[1]);
        }
        groups!(2, counts[2], |offsets| {
            let mut weights = [load::<V, N>(row), load::<V, N>(row.add(N * V::LANES))];
            for m in 0..M {
                // There is no register for it, and the compiler would spill a sum instead.
                if M * N + 2 * N > 11 {
                    weights[1][N - 1] = row.add((2 * N - 1) * V::LANES).cast::<V>().read_volatile();
                }
                let (first, second) = (word!(m, offsets[0]), word!(m, offsets[1]));
                for n in 0..N {
                    let both = first
                        .byte_products(weights[0][n])
                        .add_halves(second.byte_products(weights[1][n]));
                    sums[m][n] = sums[m][n].add_half_products(both, ones);
                }
            }
        });
        macro_rules! alone {
            ($count:expr, $add:ident) => {
                groups!(1, $count, |offsets| {
                    let weights = load::<V, N>(row);
                    for m in 0..M {
                        let bytes = word!(m, offsets[0]);
                        for n in 0..N {
                            sums[m][n] = sums[m][n].$add(bytes, weights[n]);
                        }
                    }
                })
            };
        }
        alone!(counts[3], add_byte_products);
        alone!(u32::MAX, add_any_byte_products);
        debug_assert!(offsets.is_empty());
        sums
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn no_input_can_saturate_a_group() {
        let (mut random, width) = (rand_pcg::Pcg64::seed_from_u64(0), 16);
        let limits = [8, 24, 40, 64, 127].into_iter();
        let bytes = limits.flat_map(|most| std::iter::repeat_n(most, 40 * 4 * width));
        let bytes = Vec::from_iter(bytes.map(|most: i8| random.random_range(-most..=most)));
        let (order, counts) = sort(&bytemuck::pod_collect_to_vec(&bytes), width, 8);
        assert!(counts.iter().all(|&it| it > 0) && (0..200).all(|it| order.contains(&it)));
        let mut rest = &order[..];
        for (size, count) in [8, 4, 2, 1].into_iter().zip(counts) {
            for group in rest.split_off(..count as usize).unwrap().chunks(size) {
                for half in 0..2 * width {
                    let weights =
                        group.iter().flat_map(|row| &bytes[4 * width * row + 2 * half..][..2]);
                    let products = weights.map(|&it| 255 * i32::from(it));
                    let [up, down] = [0, -1]
                        .map(|sign| products.clone().filter(|it| it >> 31 == sign).sum::<i32>());
                    assert!(i16::try_from(up).is_ok() && i16::try_from(down).is_ok());
                }
            }
        }
        assert_eq!(rest.len(), 40);
    }
}
