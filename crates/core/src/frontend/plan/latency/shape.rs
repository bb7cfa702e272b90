//! How times are spread around their median, whatever that spread is.

use std::sync::LazyLock;

/// Each bin is about 1% wider than the last.
const BINS_PER_DOUBLING: f32 = 64.0;
/// The bins reach from an eighth of the median to 32 times it.
const DOUBLINGS: (f32, f32) = (3.0, 5.0);
const BINS: usize = ((DOUBLINGS.0 + DOUBLINGS.1) * BINS_PER_DOUBLING) as usize;
/// About how many samples are remembered. One job in a thousand can still be seen.
const MEMORY: f32 = 4096.0;

/// What we expect before we have seen anything. Its tail is long, so that a time that we have never
/// seen is unlikely, and not impossible.
pub static EXPECTED: LazyLock<Shape> = LazyLock::new(|| {
    let beyond = (0..BINS).map(|bin| 1.0 / (1.0 + Shape::ratio_at(bin as f32).powi(10))).collect();
    Shape { beyond, fresh: Vec::new(), samples: 0.0 }
});

/// A histogram of times, as multiples of the median when each was taken. So a model whose speed
/// drifts keeps its shape.
#[derive(Clone, Default)]
pub struct Shape {
    /// For each bin, the share of samples that fell in it or a later one.
    beyond: Vec<f32>,
    samples: f32,
    /// The bins of the samples since the last [`Self::refresh`].
    fresh: Vec<u16>,
}

impl Shape {
    /// Where a multiple of the median falls among the bins.
    pub fn place_of(ratio: f32) -> f32 {
        ((ratio.log2() + DOUBLINGS.0) * BINS_PER_DOUBLING).max(0.0)
    }

    pub fn ratio_at(place: f32) -> f32 {
        (place / BINS_PER_DOUBLING - DOUBLINGS.0).exp2()
    }

    /// The least multiple of the median at which `beyond` has fallen to `share`.
    pub fn ratio_where(share: f32, beyond: impl Fn(f32) -> f32) -> f32 {
        let (mut low, mut high) = (0, BINS);
        while low < high {
            let middle = low.midpoint(high);
            (low, high) =
                if beyond(middle as f32) > share { (middle + 1, high) } else { (low, middle) };
        }
        Self::ratio_at(low as f32)
    }

    pub fn record(&mut self, ratio: f32) {
        self.fresh.push((Self::place_of(ratio) as usize).min(BINS - 1) as u16);
    }

    /// Counts the fresh samples, and forgets as much of the old ones as makes room.
    pub fn refresh(&mut self) {
        let added = self.fresh.len() as f32;
        let kept = self.samples.min(MEMORY - added).max(0.0);
        self.samples = kept + added;
        self.beyond.resize(BINS, 0.0);
        self.fresh.sort_unstable();
        let (kept, each) = (kept / self.samples.max(1.0), 1.0 / self.samples.max(1.0));
        let mut from = 0;
        for (below, end) in
            self.fresh.drain(..).map(|bin| usize::from(bin) + 1).chain([BINS]).enumerate()
        {
            let gained = (added - below as f32) * each;
            // The last term flushes what has faded to nothing, before it is a slow subnormal number.
            self.beyond[from..end].iter_mut().for_each(|it| *it = (*it * kept + gained).max(1e-12));
            from = end;
        }
    }

    /// The share of samples beyond a place.
    pub fn beyond(&self, place: f32) -> f32 {
        let at = |bin| self.beyond.get(bin).copied().unwrap_or(0.0);
        let (bin, part) = (place as usize, place.fract());
        if bin >= BINS { 0.0 } else { at(bin) * (1.0 - part) + at(bin + 1) * part }
    }

    /// The same, with `prior` counting as `weight` more samples.
    pub fn beyond_with(&self, place: f32, prior: f32, weight: f32) -> f32 {
        (self.beyond(place) * self.samples + prior * weight) / (self.samples + weight)
    }
}
