//! What redundancy may cost: lanes that are really idle, whether or not they were labelled spare.

use super::overflow::Overflow;
use super::policy::{Rules, Use};
use super::tuning::*;
use crate::frontend::servers::Usage;

/// A version that has had no query for five seconds leaves none uncovered.
const COVER_LASTS_REVIEWS: usize = 50;

/// Each query earns its share of the idle lanes, and copies and parity spend it. The budget is a
/// share of the servers' lanes, not of our queries, so at night a group of one can afford a copy.
pub struct Budget {
    most_lanes: f32,
    most_on_cores: f32,
    /// What a query costs if it finds no room.
    price_of_a_miss: f32,
    usage: Usage,
    /// How many in a row have found the servers saturated.
    saturated_reviews: u32,
    overflow: Overflow,
    spent: f32,
    allowance: f32,
    saved: f32,
    resends: f32,
    cover: f32,
    reviews_without_query: usize,
}

/// What a plan needs to know of the room that there is.
#[derive(Clone, Copy)]
pub struct Headroom {
    /// The extra inferences that a query may cost, and that it does cost at present.
    pub allowance: f32,
    pub spent: f32,
    /// The share of queries that find no room in time, with that much spent.
    pub overflow: f32,
    /// Multiplies the price of work, which is nearly free on servers that are nearly idle.
    pub price: f32,
    /// Multiplies that of heartbeats, where most alarms are for pauses that end by themselves.
    pub alarms_per_stall: f32,
    /// Multiplies that of work and heartbeats alike, as each costs this frontend CPU that it may lack.
    pub strain: f32,
    /// By what share every job slows for each share of work added.
    pub crowding: f32,
    /// Whether servers compute on their own cores, which heartbeats then take time from.
    pub is_on_cores: bool,
}

impl Budget {
    pub fn new(spare: f64, rules: Rules) -> Self {
        let spare = if rules.is_budgeted() { spare } else { 1.0 };
        Self {
            most_lanes: (spare as f32).max(LEAST_SPARE),
            // Whoever asks for parity on every query has chosen to pay for it.
            most_on_cores: if rules.parity == Use::Always || !rules.is_budgeted() {
                ALLOWANCE.1
            } else {
                ALLOWANCE_ON_CORES
            },
            // Other policies plan less redundancy by themselves.
            price_of_a_miss: if rules.parity == Use::Always && rules.is_budgeted() {
                MOST_SAVED
            } else {
                0.0
            },
            usage: Usage::default(),
            saturated_reviews: 0,
            overflow: Overflow::default(),
            spent: 0.0,
            allowance: LEAST_SPARE,
            saved: MOST_SAVED,
            resends: MOST_RESENDS_SAVED,
            cover: 1.0,
            reviews_without_query: 0,
        }
    }

    /// Follows what the servers report. An idle frontend has `missed` some reviews.
    pub fn review(&mut self, usage: Usage, missed: usize) {
        let reviews = 1.0 + missed as f32;
        let has_doubled = self.usage.busy < usage.busy / 2.0;
        let weight = if has_doubled { 1.0 } else { 1.0 - (1.0 - SMOOTHING).powf(reviews) };
        let blend = |old: f32, new: f32| old + (new - old) * weight;
        self.usage = Usage {
            busy: blend(self.usage.busy, usage.busy),
            extra: blend(self.usage.extra, usage.extra),
            crowding: blend(self.usage.crowding, usage.crowding),
            ..usage
        };
        self.saturated_reviews =
            if usage.busy >= SATURATED { self.saturated_reviews.saturating_add(1) } else { 0 };
        self.overflow.review(missed);
        self.reviews_without_query = self.reviews_without_query.saturating_add(1 + missed);
        if self.reviews_without_query > COVER_LASTS_REVIEWS {
            self.cover = 1.0;
        }
        if usage.busy < FULL {
            self.resends = (self.resends + RESENDS_PER_REVIEW * reviews).min(MOST_RESENDS_SAVED);
        }

        let needed = self.needed();
        let filled = (needed * (1.0 + EXTRA_WHEN_FILLED)).clamp(FILLED, FULL);
        let lanes = self.most_lanes.max(QUIET - needed).min(filled - needed);
        let most = if usage.is_on_cores { self.most_on_cores } else { ALLOWANCE.1 };
        self.allowance = (lanes / needed).clamp(ALLOWANCE.0, most);
        if self.is_saturated() && usage.busy - usage.extra >= FULL {
            (self.allowance, self.saved) = (0.0, self.saved.min(0.0));
        }
    }

    /// The share of lanes that the queries themselves take.
    fn needed(&self) -> f32 {
        (self.usage.busy - self.usage.extra).max(0.01)
    }

    /// Our own timers have lately been late by this share of a query's slack, and there have been so
    /// many `false_alarms` for each stall.
    pub fn room(&self, lateness: f32, false_alarms: f32) -> Headroom {
        // Slower jobs hold their lanes for longer, which slows them again.
        let crowding = self.usage.crowding.clamp(0.0, 0.8);
        Headroom {
            allowance: self.allowance,
            spent: self.spent,
            alarms_per_stall: 1.0 + false_alarms,
            overflow: self.overflow.share(),
            price: (2.0 * self.needed()).clamp(LEAST_PRICE, 1.0),
            strain: 1.0 + (lateness / LATENESS_BORNE).powi(STRAIN_POWER),
            crowding: crowding / (1.0 - crowding),
            is_on_cores: self.usage.is_on_cores,
        }
    }

    pub fn busy(&self) -> f32 {
        self.usage.busy
    }

    pub fn runs_batches(&self) -> bool {
        self.usage.runs_batches
    }

    pub fn is_on_cores(&self) -> bool {
        self.usage.is_on_cores
    }

    pub fn is_saturated(&self) -> bool {
        self.saturated_reviews > 0
    }

    /// Whether the servers have been saturated for longer than a burst.
    pub fn stays_saturated(&self) -> bool {
        self.saturated_reviews >= LONGEST_BURST
    }

    /// The recent share of queries that there was room to cover.
    pub fn cover(&self) -> f32 {
        self.cover
    }

    /// `cover` is that of the query's plan.
    pub fn admitted(&mut self, cover: f32) {
        self.cover += (cover - self.cover) / 16.0;
        self.reviews_without_query = 0;
        self.overflow.count(false);
        let spent = (self.usage.extra / self.needed()).min(ALLOWANCE.1);
        self.spent += (spent - self.spent) / SPENT_WINDOW;
        self.saved = (self.saved + self.allowance).min(MOST_SAVED);
        self.resends = (self.resends + RESENDS_PER_QUERY).min(MOST_RESENDS_SAVED);
    }

    pub fn crowded_out(&mut self) {
        // In lasting overload there is no redundancy to blame, and it says nothing of ordinary times.
        if self.needed() < FULL {
            self.overflow.count(true);
            self.spend(self.price_of_a_miss);
        }
    }

    /// Whether to begin a copy or a group. What a group costs is known only when it is sealed.
    pub fn can_spend(&self) -> bool {
        self.saved > 0.0
    }

    pub fn spend(&mut self, inferences: f32) {
        self.saved = (self.saved - inferences).max(-MOST_SAVED);
    }

    /// A probe can wait, so it leaves half of the re-sends for the queries that cannot.
    pub fn spend_probe(&mut self) -> bool {
        self.resends > MOST_RESENDS_SAVED / 2.0 && self.spend_resend()
    }

    pub fn spend_resend(&mut self) -> bool {
        let affordable = self.resends >= 1.0;
        self.resends -= f32::from(u8::from(affordable));
        affordable
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frontend::Policy;

    #[test]
    fn a_shortage_of_cover_ends_with_the_queries() {
        let mut budget = Budget::new(0.25, Policy::Auto.rules());
        for _ in 0..2 * COVER_LASTS_REVIEWS {
            budget.admitted(0.2);
            budget.review(Usage::default(), 0);
        }
        assert!(budget.cover() < 0.3);
        budget.review(Usage::default(), COVER_LASTS_REVIEWS);
        assert_eq!(budget.cover(), 1.0);
    }

    #[test]
    fn probes_leave_resends_for_the_queries() {
        let mut budget = Budget::new(0.25, Policy::Auto.rules());
        while budget.spend_probe() {}
        assert!((0..50).all(|_| budget.spend_resend()));
    }
}
