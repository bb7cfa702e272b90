//! Multiplying tokens in bytes by weights. All places count 32-bit words.

use super::blocks::{PANEL, Reader, WIDEST};
use crate::amx::{SIDE, Strip, Sums, Tiles};
use crate::saturating::{self, Counts};
use crate::simd::{InstructionSet, Vector, prefetch};

/// Tokens that are multiplied together.
pub const ROWS: usize = 6;
pub const LARGEST_GROUP: usize = 1024;
/// The tokens whose sums AMX keeps: those that it multiplies together, and the ones before them.
const RING: usize = 4 * SIDE;
/// How far the weights are fetched ahead of their use. A piece that runs for several images has
/// fetched all of the next one's by its end.
const AHEAD: [usize; 2] = [16 << 10, 80 << 10];

/// A panel has, for each group of inputs, its weights with four inputs to a word, and their sums. Then
/// come its scales, its biases, and perhaps one row that is for whoever takes the outputs.
///
/// Where products saturate, a group's weights are in [sorted strips](sort_strips), whose orders follow its sums.
///
/// The input has a table for each group, whose rows are a token's bytes, their offset and their step.
#[derive(Clone, Copy, Hash, PartialEq)]
pub struct Matrix {
    pub group: usize,
    pub groups: usize,
    pub set: InstructionSet,
}

impl Matrix {
    pub fn row_words(self) -> usize {
        // AMX reads whole lines of the cache sooner.
        self.group / 4 + if self.set == InstructionSet::Amx { SIDE } else { 2 }
    }

    fn group_words(self) -> usize {
        (self.group / 4 + 1) * PANEL + if self.set.saturates() { PANEL / STRIP * ORDER } else { 0 }
    }

    /// Within an input of so many `tokens`.
    pub fn place(self, tokens: usize, group: usize, token: usize) -> usize {
        (group * tokens.next_multiple_of(ROWS) + token) * self.row_words()
    }
}

/// The columns of two vectors of AVX2.
const STRIP: usize = 16;
/// The words of a strip's order: its [`Counts`], and a byte with each row's number.
const ORDER: usize = STRIP + LARGEST_GROUP / 16;

/// Puts one strip of a group's `rows` after another, each sorted by itself. Returns their orders.
pub fn sort_strips(rows: &mut [f32]) -> Vec<f32> {
    let (whole, mut orders) = (rows.to_vec(), vec![0.0; PANEL / STRIP * ORDER]);
    let strips = rows.chunks_mut(whole.len() / (PANEL / STRIP)).zip(orders.chunks_mut(ORDER));
    for (number, (sorted, stored)) in strips.enumerate() {
        let strip = Vec::from_iter(
            whole.chunks(PANEL).flat_map(|it| &it[number * STRIP..][..STRIP]).copied(),
        );
        let (order, counts) = saturating::sort(&strip, STRIP, saturating::largest_group(ROWS / 2));
        stored[..counts.len()].copy_from_slice(bytemuck::cast_slice(&counts));
        let numbers = bytemuck::cast_slice_mut::<_, u8>(&mut stored[STRIP..]);
        for ((row, to), number) in order.into_iter().zip(sorted.chunks_mut(STRIP)).zip(numbers) {
            to.copy_from_slice(&strip[row * STRIP..][..STRIP]);
            *number = row as u8;
        }
    }
    orders
}

/// Like a [`tile`] of bytes, for the sorted strip with that `number` in a `group`.
#[inline(always)]
unsafe fn sorted_tile<V: Vector, const N: usize>(
    (rows, step): Rows,
    (group, number): (*const f32, usize),
    words: usize,
    mut each_turn: impl FnMut(),
) -> [[V; N]; ROWS] {
    unsafe {
        let order = group.add((words + 1) * PANEL + number * ORDER);
        let offsets = std::slice::from_raw_parts(order.add(STRIP).cast::<u8>(), words);
        let strip = (group.add(number * words * STRIP), offsets, *order.cast::<Counts>());
        let mut sums = [[V::splat(0.0); N]; ROWS];
        for (half, sums) in sums.as_chunks_mut::<{ ROWS / 2 }>().0.iter_mut().enumerate() {
            let tokens = std::array::from_fn(|it| rows.add((half * ROWS / 2 + it) * step));
            *sums = saturating::multiply([[V::splat(0.0); N]; ROWS / 2], tokens, strip, |rows| {
                (0..rows.div_ceil(2)).for_each(|_| each_turn())
            });
        }
        sums
    }
}

/// A table's first word, and the distance between its rows.
pub type Rows = (*const f32, usize);

/// The sums of products of [`ROWS`] rows of `words` words, by `N` vectors of columns.
#[inline(always)]
pub unsafe fn tile<V: Vector, const N: usize, const OF_BYTES: bool>(
    (rows, row_step): Rows,
    (columns, column_step): Rows,
    words: usize,
    mut each_turn: impl FnMut(),
) -> [[V; N]; ROWS] {
    unsafe {
        std::hint::assert_unchecked(words > 0);
        let mut sums = [[V::splat(0.0); N]; ROWS];
        for word in 0..words {
            each_turn();
            let mut weights = [V::splat(0.0); N];
            for (n, weight) in weights.iter_mut().enumerate() {
                *weight = V::load(columns.add(word * column_step + n * V::LANES));
            }
            for (row, sums) in sums.iter_mut().enumerate() {
                let x = V::splat(*rows.add(row * row_step + word));
                for (sum, &weight) in sums.iter_mut().zip(&weights) {
                    *sum = match OF_BYTES {
                        true => sum.add_byte_products(x, weight),
                        false => sum.add_half_products(x, weight),
                    };
                }
            }
        }
        sums
    }
}

/// The low 16 bits of two integers, in one word.
#[inline(always)]
pub unsafe fn pair<V: Vector>(low: V, high: V) -> V {
    unsafe { low.and(V::splat_bits(0xffff)).or(high.shift_left(V::splat_bits(16))) }
}

/// For a `pick` whose order does not matter.
#[inline(always)]
pub unsafe fn reduce<V: Vector>(vector: V, pick: impl Fn(f32, f32) -> f32) -> f32 {
    let mut lanes = [0.0; WIDEST];
    unsafe { vector.store(lanes.as_mut_ptr()) };
    for half in [8, 4, 2, 1] {
        if half < V::LANES {
            for lane in 0..half {
                lanes[lane] = pick(lanes[lane], lanes[lane + half]);
            }
        }
    }
    lanes[0]
}

#[inline(always)]
pub fn larger(a: f32, b: f32) -> f32 {
    if a > b { a } else { b }
}

/// Two neighbouring vectors of the outputs of two neighbouring tokens.
pub struct Outputs<V> {
    pub token: usize,
    /// Within the panel.
    pub column: usize,
    pub values: [[V; 2]; 2],
    /// The panel's last row, from `column` on.
    pub extra: *const f32,
}

#[derive(Clone, Copy)]
pub struct Product<'a> {
    pub matrix: Matrix,
    pub input: *const f32,
    /// The input's, and how many of those to multiply. The rest of a tile gives outputs of no use.
    pub tokens: usize,
    pub wanted: usize,
    /// Room for [`PANEL`] words of each token.
    pub totals: *mut f32,
    pub weights: &'a Reader<'a>,
    /// The number of its image, and how many use these weights in turn.
    pub turn: (usize, usize),
}

impl Product<'_> {
    /// By the panel that is that block of the weights. `prepare` hears of a tile's first token a
    /// little before `finish` gets its outputs.
    #[inline(always)]
    pub unsafe fn by<V: Vector>(
        self,
        block: usize,
        prepare: impl Fn(usize),
        finish: impl Fn(Outputs<V>),
    ) {
        unsafe {
            self.weights.with::<V, _>(
                block,
                #[inline(always)]
                move |panel| match V::LANES {
                    WIDEST if self.matrix.set == InstructionSet::Amx => {
                        self.in_tiles::<V, 4, true>(panel, prepare, finish)
                    }
                    WIDEST => self.in_tiles::<V, 4, false>(panel, prepare, finish),
                    _ => self.in_tiles::<V, 2, false>(panel, prepare, finish),
                },
            );
        }
    }

    #[inline(always)]
    unsafe fn in_tiles<V: Vector, const N: usize, const IS_ON_AMX: bool>(
        self,
        panel: *const f32,
        prepare: impl Fn(usize),
        finish: impl Fn(Outputs<V>),
    ) {
        let Self { matrix, input, tokens, wanted, totals, turn: (image, images), .. } = self;
        let (words, step) = (matrix.group / 4, matrix.row_words());
        // Each turn of the inner loop fetches a little, since a burst would stall it.
        let part = (matrix.group_words() + 3 * PANEL) / images;
        let turns = wanted.div_ceil(ROWS) * PANEL / (N * V::LANES) * words;
        let bytes = (4 * part).div_ceil(turns).min(4 * WIDEST);
        let lines = (part / WIDEST).div_ceil(wanted.div_ceil(2 * SIDE) * 2 * words / SIDE);
        unsafe {
            let (tiles, mut ring) = (IS_ON_AMX.then(|| Tiles::take()), Sums::<RING>::new());
            let scales = panel.add(matrix.groups * matrix.group_words());
            for group in 0..matrix.groups {
                let weights = panel.add(group * matrix.group_words());
                let (mut ahead, is_last) = (
                    weights.wrapping_add(AHEAD[usize::from(images > 1)] + image * part),
                    group + 1 == matrix.groups,
                );
                let mut summed = 0;
                for first in (0..wanted).step_by(ROWS) {
                    if let Some(tiles) =
                        tiles.as_ref().filter(|_| summed < wanted.min(first + ROWS))
                    {
                        let upper = input.add(matrix.place(tokens, group, summed));
                        let lower = (summed + SIDE < wanted).then(|| upper.add(SIDE * step));
                        let strip =
                            Strip { inputs: (upper, lower), step, weights: (weights, PANEL) };
                        let sums = ring.start().add(summed % RING * PANEL);
                        tiles.multiply(strip, (0..words).step_by(SIDE), sums, || {
                            for _ in 0..lines {
                                prefetch(ahead);
                                ahead = ahead.wrapping_add(WIDEST);
                            }
                        });
                        summed += 2 * SIDE;
                    }
                    if is_last {
                        prepare(first);
                    }
                    let rows = input.add(matrix.place(tokens, group, first));
                    for column in (0..PANEL).step_by(N * V::LANES) {
                        let (weights, totals) =
                            (weights.add(column), totals.add(first * PANEL + column));
                        let mut x = [[V::splat(0.0); N]; ROWS];
                        if IS_ON_AMX {
                            // A row beyond those that are wanted may have no sums.
                            each!(row < ROWS, n < N, {
                                let row_of_sums = (first + row).min(wanted - 1) % RING;
                                x[row][n] =
                                    V::load(ring.start().add(row_of_sums * PANEL + n * V::LANES));
                            });
                        } else {
                            let fetch = || {
                                prefetch(ahead);
                                ahead = ahead.wrapping_byte_add(bytes);
                            };
                            x = match V::SATURATES {
                                true => sorted_tile(
                                    (rows, step),
                                    (weights.sub(column), column / STRIP),
                                    words,
                                    fetch,
                                ),
                                false => {
                                    tile::<V, N, true>((rows, step), (weights, PANEL), words, fetch)
                                }
                            };
                        }
                        each!(row < ROWS, n < N, {
                            let [offset, size] = *rows.add(row * step + words).cast::<[f32; 2]>();
                            let sums = V::load(weights.add(words * PANEL + n * V::LANES));
                            let sum = x[row][n].to_floats().add(V::splat(offset).mul(sums));
                            x[row][n] = sum.mul(V::splat(size));
                        });
                        if group > 0 {
                            each!(row < ROWS, n < N, {
                                x[row][n] =
                                    V::load(totals.add(row * PANEL + n * V::LANES)).add(x[row][n]);
                            });
                        }
                        if !is_last {
                            each!(
                                row < ROWS,
                                n < N,
                                x[row][n].store(totals.add(row * PANEL + n * V::LANES))
                            );
                            continue;
                        }
                        each!(row < ROWS, n < N, {
                            let scale = scales.add(column + n * V::LANES);
                            x[row][n] =
                                x[row][n].mul(V::load(scale)).add(V::load(scale.add(PANEL)));
                        });
                        each!(down < ROWS / 2, across < N / 2, {
                            let (row, n) = (2 * down, 2 * across);
                            let column = column + n * V::LANES;
                            finish(Outputs {
                                token: first + row,
                                column,
                                values: [
                                    [x[row][n], x[row][n + 1]],
                                    [x[row + 1][n], x[row + 1][n + 1]],
                                ],
                                extra: scales.add(2 * PANEL + column),
                            });
                        });
                    }
                }
            }
        }
    }
}

/// Two loops of at most six turns, written out. A tile stays in registers only if all of its
/// indices are constants, and the compiler does not unroll a long body.
macro_rules! each {
    ($outer:ident < $outers:expr, $inner:ident < $inners:expr, $body:expr) => {
        each!($outer < $outers, each!($inner < $inners, $body))
    };
    ($index:ident < $count:expr, $body:expr) => {
        each!(@ $index, $count, $body, 0 1 2 3 4 5)
    };
    (@ $index:ident, $count:expr, $body:expr, $($turn:literal)*) => {{
        const { assert!($count <= 6) };
        $(let $index = std::convert::identity::<usize>($turn);
        if const { $turn < $count } {
            $body;
        })*
    }};
}
pub(super) use each;
