//! The phases of a run, and the work of each one's pieces.

use super::attention::Attention;
use super::blocks::{PANEL, Reader, WIDEST};
use super::float::Float;
use super::merging::{self, Merge};
use super::product::{Matrix, Outputs, Product, ROWS, each};
use super::tables::{Sizes, Tables};
use super::{stem, tokens};
use crate::simd::{Vector, entered, prefetch};

/// In a piece that works on whole tokens.
const TOKENS: usize = 4 * ROWS;

#[derive(Clone, Copy, Hash)]
pub struct Activation {
    pub reach: Float,
    pub terms: [Float; 5],
}

#[derive(Clone, Copy, Hash)]
pub struct Phase {
    pub kind: Kind,
    /// How many tokens it is given, and how many it gives.
    pub given: usize,
    pub tokens: usize,
    /// Its first one of the weights.
    pub block: usize,
}

#[derive(Clone, Copy, Hash)]
pub enum Kind {
    /// The image into patches of whole numbers.
    Cut { gain: Float },
    /// Patches into the stream. What each token adds is in the blocks from `places` on.
    Embed { places: usize },
    /// The stream through a norm, into narrow bytes for a matrix or else in place.
    Norm { epsilon: Float, matrix: Option<Matrix> },
    /// Narrow bytes into what is attended.
    Attend { matrix: Matrix, attention: Attention },
    /// What was attended, into narrow bytes.
    Round { matrix: Matrix },
    /// Narrow bytes into wide ones. A piece is one of the next matrix's groups.
    Expand { matrix: Matrix, activation: Activation, next: Matrix },
    /// A product of narrow bytes or of wide ones, to the stream.
    Add { matrix: Matrix, is_wide: bool },
    /// Each token's count into its bias, by a table.
    Weigh,
    /// Narrow bytes into likenesses, and those into the token that each will join.
    Choose { matrix: Matrix, merge: Merge, percent: usize },
    /// The stream into fewer tokens.
    Join,
}

impl Phase {
    pub fn pieces(&self, sizes: &Sizes) -> usize {
        match self.kind {
            Kind::Cut { .. } => sizes.image[1] / sizes.side,
            Kind::Norm { .. } | Kind::Round { .. } => self.tokens.div_ceil(TOKENS),
            Kind::Attend { attention, .. } => sizes.width / attention.span(),
            Kind::Expand { next, .. } => next.groups,
            Kind::Embed { .. } | Kind::Add { .. } | Kind::Join => sizes.width / PANEL,
            Kind::Weigh | Kind::Choose { .. } => 1,
        }
    }

    pub unsafe fn run<V: Vector>(
        &self,
        piece: usize,
        sizes: &Sizes,
        tables: &Tables,
        weights: &Reader,
    ) {
        let (Self { kind, given, tokens, block }, width) = (*self, sizes.width);
        let product = |matrix, input: *mut f32| Product {
            matrix,
            input,
            tokens,
            wanted: tokens,
            totals: tables.totals,
            weights,
            turn: (tables.number, sizes.images),
        };
        let tiles = (piece * TOKENS..tokens.min((piece + 1) * TOKENS)).step_by(ROWS);
        unsafe {
            match kind {
                Kind::Cut { gain } => V::enter(
                    #[inline(always)]
                    || stem::cut(sizes, tables, piece, gain.get()),
                ),
                Kind::Embed { places } => {
                    weights.with::<V, _>(
                        block + piece,
                        #[inline(always)]
                        |it| match V::LANES {
                            WIDEST => stem::embed::<V, 4>(sizes, tables, (piece, it)),
                            _ => stem::embed::<V, 2>(sizes, tables, (piece, it)),
                        },
                    );
                    weights.with::<V, _>(
                        places + piece,
                        #[inline(always)]
                        |it| stem::place::<V>(sizes, tables, (piece, it)),
                    );
                }
                Kind::Norm { epsilon, matrix } => weights.with::<V, _>(
                    block,
                    #[inline(always)]
                    |factors| {
                        for first in tiles {
                            let from = tables.stream.add(first * width);
                            let to = if matrix.is_some() { tables.floats } else { from };
                            tokens::norm::<V>((from, width), (epsilon.get(), factors), to);
                            if let Some(matrix) = matrix {
                                narrow::<V>(matrix, (to, width), (first, tokens), tables);
                            }
                        }
                    },
                ),
                Kind::Attend { matrix, attention } => {
                    let product = Product { tokens: given, ..product(matrix, tables.narrow) };
                    attention.attend::<V>(product, (block, piece), (tables, width));
                }
                Kind::Round { matrix } => V::enter(
                    #[inline(always)]
                    || {
                        for first in tiles {
                            let from = tables.attended.add(first * width);
                            narrow::<V>(matrix, (from, width), (first, tokens), tables);
                        }
                    },
                ),
                Kind::Expand { matrix, activation, next } => {
                    let panels = next.group / PANEL;
                    for panel in 0..panels {
                        let to = tables.floats.add(panel * PANEL);
                        product(matrix, tables.narrow).by::<V>(
                            block + piece * panels + panel,
                            |_| (),
                            #[inline(always)]
                            move |Outputs { token, column, values, extra }| {
                                each!(row < 2, n < 2, {
                                    let x = activation
                                        .of(values[row][n])
                                        .mul(V::load(extra.add(n * V::LANES)));
                                    x.store(
                                        to.add((token + row) * next.group + column + n * V::LANES),
                                    );
                                })
                            },
                        );
                    }
                    V::enter(
                        #[inline(always)]
                        || {
                            for first in (0..tokens).step_by(ROWS) {
                                let from = (
                                    tables.floats.add(first * next.group).cast_const(),
                                    next.group,
                                );
                                tokens::round::<V>(
                                    next,
                                    from,
                                    tables.wide.add(next.place(tokens, piece, first)),
                                );
                            }
                        },
                    );
                }
                Kind::Weigh => weights.with::<V, _>(block, |table| {
                    for token in 0..tokens {
                        *tables.biases.add(token) =
                            *table.add((*tables.counts.add(token) as usize).min(sizes.tokens));
                    }
                }),
                Kind::Choose { matrix, merge, percent } => {
                    let to = tables.floats;
                    product(matrix, tables.narrow).by::<V>(
                        block,
                        |_| (),
                        #[inline(always)]
                        move |Outputs { token, column, values, .. }| {
                            each!(
                                row < 2,
                                n < 2,
                                values[row][n]
                                    .store(to.add((token + row) * PANEL + column + n * V::LANES))
                            )
                        },
                    );
                    entered!(V, merge.choose((tokens, merging::kept(tokens, percent)), tables));
                }
                Kind::Join => entered!(V, merging::join((given, tokens), tables, (piece, width))),
                Kind::Add { matrix, is_wide } => {
                    let stream = tables.stream.add(piece * PANEL);
                    product(matrix, if is_wide { tables.wide } else { tables.narrow }).by::<V>(
                        block + piece,
                        #[inline(always)]
                        move |first| {
                            each!(
                                row < ROWS,
                                line < PANEL / WIDEST,
                                prefetch(stream.add((first + row) * width + line * WIDEST))
                            )
                        },
                        #[inline(always)]
                        move |Outputs { token, column, values, .. }| {
                            each!(row < 2, n < 2, {
                                let at = stream.add((token + row) * width + column + n * V::LANES);
                                V::load(at).add(values[row][n]).store(at);
                            })
                        },
                    );
                }
            }
        }
    }
}

/// A tile of floats, into narrow bytes from the `first` of so many `tokens`.
#[inline(always)]
unsafe fn narrow<V: Vector>(
    matrix: Matrix,
    (from, width): (*const f32, usize),
    (first, tokens): (usize, usize),
    tables: &Tables,
) {
    for group in 0..matrix.groups {
        unsafe {
            let to = tables.narrow.add(matrix.place(tokens, group, first));
            tokens::round::<V>(matrix, (from.add(group * matrix.group), width), to);
        }
    }
}

impl Activation {
    #[inline(always)]
    unsafe fn of<V: Vector>(self, x: V) -> V {
        unsafe {
            let size = x.and(V::splat_bits(0x7fff_ffff)).min(V::splat(self.reach.get()));
            let mut root = V::splat(self.terms[0].get());
            for term in &self.terms[1..] {
                root = root.mul(size).add(V::splat(term.get()));
            }
            let square = root.mul(root);
            x.max(V::splat(0.0)).sub(square.mul(square).mul(size))
        }
    }
}
