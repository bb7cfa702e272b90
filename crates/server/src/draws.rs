//! What to expect of a model that draws random numbers, whose outputs no two runs share.
//!
//! Whatever the distribution, about one right draw in four has a given value below the middle half
//! of our own draws, and one in four above. Other weights put it on the same side every time.
//!
//! That needs draws which are independent. ONNX Runtime seeds each run of a dropout with the next
//! number, so a few units keep their lot for thousands of runs. There, most values must be to one side.

use anyhow::Result;
use tailcut_bundle::{Bundle, Difference};
use tailcut_core::{Output, Role};

const OUR_DRAWS: usize = 32;
/// Even if our draws were so unlucky that 70% lie on one side, so many in a row do once in 10^10.
const THEIR_DRAWS: usize = 64;
/// A value that is off by no more than this share of itself may only have been rounded.
const ROUNDING: f64 = 1e-3;

/// For each value of an output, the lowest and the highest of the middle half of our draws.
#[derive(Clone)]
pub struct Middle(Vec<(f64, f64)>);

impl Middle {
    pub fn of(bundle: &Bundle, mut draw: impl FnMut() -> Option<Output>) -> Option<Self> {
        let draws = (0..OUR_DRAWS).map(|_| Some(bundle.numbers(&draw()?)));
        let draws = draws.collect::<Option<Vec<_>>>()?;
        let middle = |place: usize| {
            let mut values = Vec::from_iter(draws.iter().map(|draw| draw[place]));
            values.sort_by(f64::total_cmp);
            (values[OUR_DRAWS / 4], values[OUR_DRAWS - 1 - OUR_DRAWS / 4])
        };
        Some(Self((0..draws.iter().map(Vec::len).min()?).map(middle).collect()))
    }

    /// How far a value stays to one side, if any does. A right model takes only a few draws.
    pub fn bias(
        &self,
        bundle: &Bundle,
        role: Role,
        is_allowed: impl Fn(Difference) -> bool,
        mut draw: impl FnMut() -> Result<Output>,
    ) -> Result<Option<Difference>> {
        let largest = self.0.iter().map(|(low, high)| high.max(-low)).fold(0.0, f64::max);
        // For each value, the least that any draw was below the middle, and above it.
        let mut gaps = vec![(f64::INFINITY, f64::INFINITY); self.0.len()];
        let mut bias = None;
        for _ in 0..THEIR_DRAWS {
            let values = bundle.numbers(&draw()?);
            gaps.truncate(values.len());
            for (((below, above), (low, high)), value) in gaps.iter_mut().zip(&self.0).zip(values) {
                (*below, *above) = (below.min(low - value), above.min(value - high));
            }
            let widths = || gaps.iter().map(|(below, above)| below.max(*above));
            if bundle.graph(role).drops_out && !self.are_most_off(widths()) {
                return Ok(None);
            }
            let widest = widths().fold(0.0, f64::max);
            bias = Some(Difference::of(widest, largest)).filter(|&it| !is_allowed(it));
            if bias.is_none() {
                break;
            }
        }
        Ok(bias)
    }

    /// Each by its own size, since most of a softmax is tiny.
    fn are_most_off(&self, gaps: impl Iterator<Item = f64>) -> bool {
        let is_off = |(gap, (low, high)): &(f64, &(f64, f64))| *gap > ROUNDING * high.max(-low);
        2 * gaps.zip(&self.0).filter(is_off).count() > self.0.len()
    }
}
