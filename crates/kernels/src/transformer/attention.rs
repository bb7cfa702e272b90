//! Attention, in whole numbers of 16 bits.
//!
//! A word holds two terms of a sum: neighbouring channels of a query or a key, and neighbouring tokens
//! of shares or values. Words are made of two vectors, so the planner puts the even channels of
//! queries and keys in one and the odd ones in the next, and scores have their tokens in that order.

use super::blocks::{PANEL, WIDEST};
use super::float::Float;
use super::product::{Outputs, Product, ROWS, each, larger, pair, reduce, tile};
use super::tables::Tables;
use crate::simd::Vector;

pub const MOST_HALF: f32 = 4095.0;
pub const MOST_SHARE: f32 = 4096.0;
/// A score must fit 32 bits.
pub const LARGEST_HEAD: usize = 128;
// These give the exponential, as `writing.py` explains.
const FLOOR: f32 = -0.348;
const CUBIC: [f32; 3] = [2.251613, 2.77653, 1.681767];

/// A piece has the fewest heads that fill whole panels. Its blocks are those panels of values, of
/// keys and of queries, and then one with a factor for each of its channels and each one's heat.
#[derive(Clone, Copy, Hash)]
pub struct Attention {
    /// Its channels.
    pub head: usize,
    pub most_value: Float,
    /// Whether its tokens may stand for several patches, and so have biases.
    pub is_weighted: bool,
}

impl Attention {
    /// The channels of a piece.
    pub fn span(self) -> usize {
        self.head * (PANEL >> self.head.trailing_zeros()).max(1)
    }

    /// Of the `product`'s tokens, only those that are wanted ask.
    pub unsafe fn attend<V: Vector>(
        self,
        product: Product,
        (first_block, piece): (usize, usize),
        (tables, width): (&Tables, usize),
    ) {
        let (span, tokens, most) = (self.span(), product.tokens, self.most_value.get());
        let (panels, of_all) = (span / PANEL, Product { wanted: tokens, ..product });
        let mut blocks = first_block + piece * (3 * panels + 1)..;
        unsafe {
            for (panel, block) in (0..panels).zip(&mut blocks) {
                let to = tables.values.add(panel * PANEL);
                of_all.by::<V>(
                    block,
                    |_| (),
                    #[inline(always)]
                    move |Outputs { token, column, values: [upper, lower], .. }| {
                        each!(n < 2, {
                            let words = pair(whole(upper[n], most), whole(lower[n], most));
                            words.store(to.add(token / 2 * span + column + n * V::LANES));
                        })
                    },
                );
            }
            for (product, to) in [(of_all, tables.keys), (product, tables.queries)] {
                for (panel, block) in (0..panels).zip(&mut blocks) {
                    let to = to.add(panel * PANEL / 2);
                    product.by::<V>(
                        block,
                        |_| (),
                        #[inline(always)]
                        move |Outputs { token, column, values, .. }| {
                            each!(row < 2, {
                                let [even, odd] = values[row];
                                let words = pair(whole(even, MOST_HALF), whole(odd, MOST_HALF));
                                words.store(to.add(((token + row) * span + column) / 2));
                            })
                        },
                    );
                }
            }
            product.weights.with::<V, _>(
                blocks.start,
                #[inline(always)]
                |factors| {
                    for channel in (0..span).step_by(self.head) {
                        let head = Head {
                            channels: self.head,
                            span,
                            tokens,
                            queries: tables.queries.add(channel / 2),
                            columns: tables.columns,
                            values: tables.values.add(channel),
                            scores: tables.scores,
                            factors: factors.add(channel),
                            biases: self.is_weighted.then_some(tables.biases.cast_const()),
                            heat: *factors.add(span + channel),
                        };
                        head.transpose::<V>(tables.keys.add(channel / 2));
                        for first in (0..product.wanted).step_by(ROWS) {
                            let gains = head.share::<V>(head.score::<V>(first));
                            if first == 0 && self.is_weighted {
                                let number = (piece * span + channel) / self.head;
                                for token in 0..tokens {
                                    let share = f32::from(*tables.scores.cast::<u16>().add(token));
                                    *tables.notice.add(number * tokens + token) = share * gains[0];
                                }
                            }
                            let to = tables.attended.add(first * width + piece * span + channel);
                            head.mix::<V>(gains, (to, width));
                        }
                    }
                },
            );
        }
    }
}

#[inline(always)]
unsafe fn whole<V: Vector>(x: V, most: f32) -> V {
    unsafe { x.max(V::splat(-most)).min(V::splat(most)).to_integers() }
}

#[derive(Clone, Copy)]
struct Head {
    channels: usize,
    span: usize,
    tokens: usize,
    queries: *const f32,
    /// The keys, with a column for each token. They are in strips of two vectors, and each strip
    /// ends with a row for the biases.
    columns: *mut f32,
    values: *const f32,
    /// For one tile of queries.
    scores: *mut f32,
    factors: *const f32,
    /// Scores are multiplied by the heat before these are added, or else after the top one is taken off.
    biases: Option<*const f32>,
    heat: f32,
}

impl Head {
    #[inline(always)]
    fn padded<V: Vector>(self) -> usize {
        self.tokens.next_multiple_of(2 * V::LANES)
    }

    /// A column with no token repeats the first one's key, which leaves the top score as it is.
    #[inline(always)]
    unsafe fn transpose<V: Vector>(self, keys: *const f32) {
        let (words, strip) = (self.channels / 2, 2 * V::LANES);
        for token in 0..self.padded::<V>() {
            let column = token % 2 * V::LANES + token % strip / 2;
            unsafe {
                let source = if token < self.tokens { token } else { 0 };
                let from = keys.add(source * self.span / 2);
                let to = self.columns.add(token / strip * strip * (words + 1) + column);
                if let Some(biases) = self.biases {
                    *to.add(words * strip) = *biases.add(source);
                }
                for word in (0..words).step_by(4) {
                    each!(n < 4, to.add((word + n) * strip).write_volatile(*from.add(word + n)));
                }
            }
        }
    }

    /// Returns each row's top score.
    #[inline(always)]
    unsafe fn score<V: Vector>(self, first: usize) -> [f32; ROWS] {
        let (words, strip, padded) = (self.channels / 2, 2 * V::LANES, self.padded::<V>());
        unsafe {
            let queries = (self.queries.add(first * self.span / 2), self.span / 2);
            let mut tops = [V::splat(f32::MIN); ROWS];
            for column in (0..padded).step_by(strip) {
                let keys = self.columns.add(column * (words + 1));
                let mut scores = tile::<V, 2, false>(queries, (keys, strip), words, || ());
                each!(row < ROWS, n < 2, scores[row][n] = scores[row][n].to_floats());
                if self.biases.is_some() {
                    each!(row < ROWS, n < 2, {
                        let bias = V::load(keys.add(words * strip + n * V::LANES));
                        scores[row][n] = scores[row][n].mul(V::splat(self.heat)).add(bias);
                    });
                }
                each!(row < ROWS, n < 2, {
                    let x = scores[row][n];
                    x.store(self.scores.add(row * padded + column + n * V::LANES));
                    tops[row] = tops[row].max(x);
                });
            }
            let mut found = [0.0; ROWS];
            each!(row < ROWS, found[row] = reduce(tops[row], larger));
            found
        }
    }

    /// Puts each row's shares in place of its first scores, and returns what brings their sum to
    /// [`MOST_SHARE`].
    #[inline(always)]
    unsafe fn share<V: Vector>(self, tops: [f32; ROWS]) -> [f32; ROWS] {
        const THERE: [[u16; 2 * WIDEST]; 2] = [[u16::MAX; 2 * WIDEST], [0; 2 * WIDEST]];
        let (strip, padded) = (2 * V::LANES, self.padded::<V>());
        let heat = if self.biases.is_some() { 1.0 } else { self.heat };
        unsafe {
            let mut totals = [V::splat(0.0); ROWS];
            for column in (0..padded).step_by(strip) {
                let there =
                    &THERE.as_flattened()[(2 * WIDEST).saturating_sub(self.tokens - column)..];
                let mask = V::load(there.as_ptr().cast());
                each!(row < ROWS, {
                    let (scores, mut two) = (self.scores.add(row * padded), [mask; 2]);
                    each!(n < 2, {
                        let below =
                            V::load(scores.add(column + n * V::LANES)).sub(V::splat(tops[row]));
                        two[n] = exponential(below.mul(V::splat(heat)));
                    });
                    // No share is negative.
                    let shares = two[0].or(two[1].shift_left(V::splat_bits(16))).and(mask);
                    shares.store(scores.add(column / 2));
                    totals[row] = totals[row].add_half_products(shares, V::splat_bits(0x0001_0001));
                });
            }
            let add = |a: f32, b: f32| f32::from_bits(a.to_bits().wrapping_add(b.to_bits()));
            let mut gains = [0.0; ROWS];
            each!(row < ROWS, gains[row] = MOST_SHARE / reduce(totals[row], add).to_bits() as f32);
            gains
        }
    }

    #[inline(always)]
    unsafe fn mix<V: Vector>(self, gains: [f32; ROWS], to: (*mut f32, usize)) {
        let mut column = 0;
        while column < self.channels {
            column = unsafe {
                match (self.channels - column) / V::LANES {
                    4.. if V::LANES == WIDEST => self.mix_from::<V, 4>(column, gains, to),
                    2.. => self.mix_from::<V, 2>(column, gains, to),
                    // The last vector may do some channels again.
                    _ => self.mix_from::<V, 1>(column.min(self.channels - V::LANES), gains, to),
                }
            };
        }
    }

    /// Returns the channel after its last.
    #[inline(always)]
    unsafe fn mix_from<V: Vector, const N: usize>(
        self,
        column: usize,
        gains: [f32; ROWS],
        (to, width): (*mut f32, usize),
    ) -> usize {
        unsafe {
            let shares = (self.scores.cast_const(), self.padded::<V>());
            let values = (self.values.add(column), self.span);
            let sums = tile::<V, N, false>(shares, values, self.tokens.div_ceil(2), || ());
            each!(row < ROWS, n < N, {
                let at = column + n * V::LANES;
                let x = sums[row][n].to_floats().mul(V::splat(gains[row]));
                x.mul(V::load(self.factors.add(at))).store(to.add(row * width + at));
            });
        }
        column + N * V::LANES
    }
}

#[inline(always)]
unsafe fn exponential<V: Vector>(x: V) -> V {
    unsafe {
        let u = x.max(V::splat(FLOOR));
        let mut x = u.add(V::splat(CUBIC[0])).mul(u).add(V::splat(CUBIC[1]));
        x = x.mul(u).add(V::splat(CUBIC[2]));
        for _ in 0..4 {
            x = x.mul(x);
        }
        x.to_integers()
    }
}
