//! What a query runs once it has a lane, and when it gets a backup. Times are in seconds.
//!
//! Both are bought only where they lower the chance of a miss by more than their price, and each
//! price rises as its allowance is used up.

use std::time::Duration;

use super::budget::Budget;
use super::tools::{Tool, Tools};
use super::tuning::*;
use crate::{Role, SMALLER};

pub struct LateChoice<'a> {
    pub tools: Tools<'a>,
    pub budget: &'a Budget,
    /// Until the query expires.
    pub left: f32,
}

impl<'a> LateChoice<'a> {
    pub const QUICKEST_MODEL: Duration = QUICKEST_BOUND_LATE;

    /// What a backup takes from the budget, in inferences.
    pub fn charge(cost: f32) -> f32 {
        cost.max(LEAST_BACKUP_COST)
    }

    fn tools(&self, may_shrink: bool) -> impl Iterator<Item = &Tool<'a>> {
        self.tools
            .backups()
            .filter(move |it| it.role == Role::Model || may_shrink && it.cost < SMALLER)
    }

    /// The best job, and whether it is so likely to be late that another should have the lane.
    /// `used` is the share of its allowance that a smaller job would bring us to, if it may be one.
    pub fn job(&self, used: Option<f32>) -> (Role, bool) {
        let price = used.map_or(0.0, |used| PRICE_OF_REBUILDING * used.powf(REBUILDING_POWER));
        // The less of its lane's time it frees, the more such jobs a burst will need.
        let regret = |it: &Tool| {
            it.failure(self.left)
                + if it.role.is_parity() { price * it.cost / (1.0 - it.cost) } else { 0.0 }
        };
        let best = self.tools(used.is_some()).min_by(|a, b| regret(a).total_cmp(&regret(b)));
        let best = best.expect("a query can run its own job");
        let limit = if self.budget.stays_saturated() { HOPELESS.1 } else { HOPELESS.0 };
        (best.role, best.curve.unfinished(self.left) > limit)
    }

    /// The age at which a job that starts now gets a backup, if it is still running.
    pub fn backup_after(&self, may_shrink: bool, margin: f32) -> Option<Duration> {
        let (query, price) = (&self.tools.query, self.budget.price_of_backup());
        let late = query.unfinished(self.left);
        let ratios = LATE_SHARES.map(|share| query.time_leaving(share) / query.median);
        let options = self.tools(may_shrink).flat_map(|tool| {
            let takes = ratios.map(|ratio| ratio * tool.curve.median);
            takes.into_iter().filter(|&takes| takes + margin < self.left).map(move |takes| {
                let age = self.left - margin - takes;
                let cost = query.unfinished(age) * Self::charge(tool.cost);
                (late * (1.0 - tool.failure(takes)) - price * cost, age)
            })
        });
        let (gain, age) = options.max_by(|a, b| a.0.total_cmp(&b.0))?;
        (gain > 0.0).then(|| Duration::from_secs_f32(age))
    }
}
