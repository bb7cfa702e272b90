//! What a query runs, once it is known when that can start. Times are in seconds.
//!
//! A smaller job is bought only where it lowers the chance of a miss by more than its price, which
//! rises as its allowance is used up.

use std::time::Duration;

use super::tools::{Tool, Tools};
use super::tuning::*;
use crate::{Role, SMALLER};

pub struct LateChoice<'a> {
    pub tools: Tools<'a>,
    /// Until the query expires.
    pub left: f32,
}

impl<'a> LateChoice<'a> {
    /// What a backup takes from the budget, in inferences.
    pub fn charge(cost: f32) -> f32 {
        cost.max(LEAST_BACKUP_COST)
    }

    /// The chance of a miss at which a query gives up its own job, with so much of the allowance `used`.
    pub fn price(used: f32) -> f32 {
        let (least, most) = PRICE_OF_REBUILDING;
        least + (most - least) * used.min(1.0).powf(REBUILDING_POWER)
    }

    fn tools(&self, may_shrink: bool) -> impl Iterator<Item = &Tool<'a>> {
        self.tools
            .backups()
            .filter(move |it| it.role == Role::Model || may_shrink && it.cost < SMALLER)
    }

    /// The best job, and whether it is so likely to be late that another should have the lane. If it
    /// may be a `smaller` one, that has the share of its allowance that one would bring us to, and the
    /// time that it would have. In lasting overload it `is_picky`.
    pub fn job(&self, smaller: Option<(f32, Duration)>, is_picky: bool) -> (Role, bool) {
        let (used, left_if_smaller) = smaller.unwrap_or_default();
        let price = Self::price(used);
        let left =
            |it: &Tool| if it.role.is_parity() { left_if_smaller.as_secs_f32() } else { self.left };
        // The less of its lane's time it frees, the more such jobs a burst will need.
        let regret = |it: &Tool| {
            it.failure(left(it))
                + if it.role.is_parity() { price * it.cost / (1.0 - it.cost) } else { 0.0 }
        };
        let best = self.tools(smaller.is_some()).min_by(|a, b| regret(a).total_cmp(&regret(b)));
        let best = best.expect("a query can run its own job");
        let limit = if is_picky { HOPELESS.1 } else { HOPELESS.0 };
        (best.role, best.curve.unfinished(left(best)) > limit)
    }
}
