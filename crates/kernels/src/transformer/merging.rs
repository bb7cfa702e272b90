//! Merging a parity model's tokens, as `python/tailcut/train/derived/transformer/merging.py` explains.

use std::slice::{from_raw_parts, from_raw_parts_mut};

use super::blocks::PANEL;
use super::product::{ROWS, larger};
use super::tables::Tables;

/// The length of a token's likeness, in whole numbers.
const UNIT: f32 = 1024.0;
const OPPOSITE: f32 = -UNIT * UNIT;

#[derive(Clone, Copy, Hash)]
pub struct Merge {
    /// Tokens that have no patch. They stay as they are.
    pub leading: usize,
    pub heads: usize,
}

/// About that `percent` of the `tokens`, in whole tiles.
pub fn kept(tokens: usize, percent: usize) -> usize {
    tokens.min((tokens * percent / 100 / ROWS + 1) * ROWS)
}

impl Merge {
    /// Chooses so many `kept` of the `tokens`, whose likenesses are the thread's floats, and the one of
    /// those that each joins.
    #[inline(always)]
    pub unsafe fn choose(self, (tokens, kept): (usize, usize), tables: &Tables) {
        let (likenesses, notice) = unsafe {
            let likenesses = from_raw_parts(tables.floats.cast::<[f32; PANEL]>(), tokens);
            (likenesses, from_raw_parts(tables.notice, self.heads * tokens))
        };
        let mut units = vec![[0_i16; PANEL]; tokens];
        for (unit, x) in units.iter_mut().zip(likenesses) {
            let gain = UNIT / larger(x.iter().map(|it| it * it).sum(), 1e-12).sqrt();
            unit.iter_mut().zip(x).for_each(|(to, it)| *to = (it * gain).round_ties_even() as i16);
        }
        let mut similarities = vec![0; tokens * tokens];
        for (one, other) in (0..tokens).flat_map(|one| (0..one).map(move |it| (one, it))) {
            let mut sum = 0_i32;
            for (&a, &b) in units[one].iter().zip(&units[other]) {
                sum = sum.wrapping_add(i32::from(a) * i32::from(b));
            }
            similarities[one * tokens + other] = sum;
            similarities[other * tokens + one] = sum;
        }
        let noticed =
            Vec::from_iter((0..tokens).map(|it| notice[it..].iter().step_by(tokens).sum::<f32>()));
        let mut worth = vec![f32::MAX; tokens];
        for token in self.leading..tokens {
            let (row, mut nearest) = (&similarities[token * tokens..][..tokens], OPPOSITE as i32);
            for other in self.leading..tokens {
                let is_rival = other != token && noticed[other] >= noticed[token];
                nearest = nearest.max(if is_rival { row[other] } else { i32::MIN });
            }
            // Adding zero leaves no negative one, which would sort apart.
            worth[token] = (-OPPOSITE - nearest as f32) * noticed[token] + 0.0;
        }
        let mut chosen = Vec::from_iter(0..tokens);
        chosen.sort_by(|&a, &b| worth[b].total_cmp(&worth[a]));
        chosen.truncate(kept);
        chosen.sort();

        let (targets, weights, counts) = unsafe {
            let targets = from_raw_parts_mut(tables.targets.cast::<u32>(), tokens);
            (
                targets,
                from_raw_parts_mut(tables.weights, tokens),
                from_raw_parts_mut(tables.counts, tokens),
            )
        };
        weights.copy_from_slice(counts);
        counts.fill(0.0);
        for (token, row) in similarities.chunks(tokens).enumerate() {
            let nearer = |best: usize, it: usize| {
                if row[chosen[it]] > row[chosen[best]] { it } else { best }
            };
            let nearest = || (self.leading..kept).reduce(nearer).unwrap_or(0);
            let target = chosen.binary_search(&token).unwrap_or_else(|_| nearest());
            targets[token] = target as u32;
            counts[target] += weights[token];
        }
    }
}

/// In one panel of the stream, each kept token becomes the mean of all the patches that it stands for.
#[inline(always)]
pub unsafe fn join(
    (tokens, kept): (usize, usize),
    tables: &Tables,
    (panel, width): (usize, usize),
) {
    unsafe {
        let row =
            |token: usize| tables.stream.add(token * width + panel * PANEL).cast::<[f32; PANEL]>();
        let sums = from_raw_parts_mut(tables.floats.cast::<[f64; PANEL]>(), kept);
        sums.fill([0.0; PANEL]);
        for token in 0..tokens {
            let (to, weight) =
                (*tables.targets.cast::<u32>().add(token), *tables.weights.add(token));
            for (sum, &x) in sums[to as usize].iter_mut().zip(&*row(token)) {
                *sum += f64::from(x) * f64::from(weight);
            }
        }
        for (token, sums) in sums.iter().enumerate() {
            let count = *tables.counts.add(token);
            (*row(token)).iter_mut().zip(sums).for_each(|(to, &sum)| *to = sum as f32 / count);
        }
    }
}
