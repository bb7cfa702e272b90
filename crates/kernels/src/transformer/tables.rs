//! The memory that a run works in. All places count 32-bit words.

use super::blocks::{PANEL, WIDEST};
use super::product::{LARGEST_GROUP, ROWS};

#[derive(Clone, Copy, Default, Hash)]
pub struct Sizes {
    /// In one run, each with tables of its own.
    pub images: usize,
    pub image: [usize; 3],
    /// Of a patch.
    pub side: usize,
    pub width: usize,
    // Each is the most of any layer.
    pub tokens: usize,
    pub hidden: usize,
    /// The channels of the fewest heads that fill whole panels.
    pub span: usize,
}

/// One thread's view of a run's tables. Those of tokens have a row for each, in whole tiles.
pub struct Tables {
    pub image: *const f32,
    pub number: usize,

    // The pieces of a phase write to different parts of these.
    pub stream: *mut f32,
    pub attended: *mut f32,
    /// The stream or what was attended, in bytes.
    pub narrow: *mut f32,
    /// The hidden channels in bytes, or the patches.
    pub wide: *mut f32,
    /// Where tokens merge: how many patches each stands for, and what that adds to its scores.
    pub counts: *mut f32,
    pub biases: *mut f32,
    /// For each head, the share of the first token's attention that each token got.
    pub notice: *mut f32,
    /// The token that each joins, and its count before that.
    pub targets: *mut f32,
    pub weights: *mut f32,

    // These are the thread's own, and last for one piece.
    pub totals: *mut f32,
    pub floats: *mut f32,
    pub queries: *mut f32,
    pub keys: *mut f32,
    pub values: *mut f32,
    pub columns: *mut f32,
    pub scores: *mut f32,
}

impl Sizes {
    pub fn rows(&self) -> usize {
        self.tokens.next_multiple_of(ROWS)
    }

    /// Of a row of patches' pixels, which has two to a word.
    pub fn patch_words(&self) -> usize {
        (self.image[0] * self.side * self.side).div_ceil(2)
    }

    /// The lengths of the shared tables and of each thread's, in the order of [`Tables`].
    fn lengths(&self) -> ([usize; 9], [usize; 7]) {
        let Self { width, hidden, span, image: [.., breadth], .. } = *self;
        let (rows, columns) = (self.rows(), self.tokens.next_multiple_of(2 * WIDEST));
        let as_bytes = |channels: usize| channels / 4 + WIDEST * channels / PANEL;
        let wide = as_bytes(hidden).max(self.patch_words());
        let shared = [width, width, as_bytes(width), wide, 1, 1, width / WIDEST, 1, 1];
        let floats = (rows * hidden.clamp(2 * PANEL, LARGEST_GROUP)).max(ROWS * width).max(breadth);
        let halves = rows * span / 2;
        let own = [
            rows * PANEL,
            floats,
            halves,
            halves,
            halves,
            columns * (span / 2 + 1),
            columns * ROWS,
        ];
        let whole = |words: usize| words.next_multiple_of(WIDEST);
        (shared.map(|it| whole(rows * it)), own.map(whole))
    }

    /// For so many threads.
    pub fn words(&self, threads: usize) -> usize {
        let (shared, own) = self.lengths();
        let read_by_amx = WIDEST * (LARGEST_GROUP / 4 + WIDEST);
        self.images * shared.iter().sum::<usize>()
            + threads * own.iter().sum::<usize>()
            + read_by_amx
    }

    /// For the image with that `number`.
    pub fn tables(
        &self,
        (images, number): (&[f32], usize),
        mut next: *mut f32,
        slot: usize,
    ) -> Tables {
        let ((shared, own), values) = (self.lengths(), self.image.iter().product::<usize>());
        let image = images[number * values..][..values].as_ptr();
        let mut take = |words: usize| {
            let start = next;
            next = next.wrapping_add(words);
            start
        };
        take(number * shared.iter().sum::<usize>());
        let [stream, attended, narrow, wide, counts, biases, notice, targets, weights] =
            shared.map(&mut take);
        take(
            (self.images - 1 - number) * shared.iter().sum::<usize>()
                + slot * own.iter().sum::<usize>(),
        );
        let [totals, floats, queries, keys, values, columns, scores] = own.map(take);
        Tables {
            image,
            number,
            stream,
            attended,
            narrow,
            wide,
            counts,
            biases,
            notice,
            targets,
            weights,
            totals,
            floats,
            queries,
            keys,
            values,
            columns,
            scores,
        }
    }
}
