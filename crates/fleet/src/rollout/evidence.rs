//! What a canary must show before it is promoted with no operator's word.
//!
//! That nothing has condemned it is not enough: it may have had few requests, or the fleet's own trouble
//! may hide its harm. Journal 7200 has the rates of wrong promotions.

use std::time::Duration;

use crate::records::{Counts, Pauses, Tally};

/// How long past its hold a canary may run in order to show it.
const EXTRA_TIME: Duration = Duration::from_secs(60);
/// After a pause, harm to both versions needs this long to come back.
const SHORTEST_ROUND: Duration = Duration::from_secs(5);
/// One that fails on a tenth of its inputs answers so many in a row less than once in fifty tries.
const ENOUGH_REQUESTS: u64 = 40;
/// The share that both versions together may miss while the canary runs.
const FLEET_MAY_MISS: f64 = 0.1;
/// The share that the canary may miss beyond the old version's.
const CANARY_MAY_MISS: f64 = 0.05;
/// How far within those it must be, in standard deviations, while more requests can still come.
const DEVIATIONS: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Evidence {
    Enough,
    NotYet,
    /// No more is to be had, so an operator must decide.
    Lacking,
}

impl Evidence {
    /// Of a canary that has run for `overtime` since its hold ended, and has `waited` since the last step.
    pub fn of(counts: &Counts, pauses: Pauses, overtime: Duration, waited: Duration) -> Self {
        let can_learn_more = counts.has_traffic && overtime < EXTRA_TIME;
        let (canary, old) = counts.of_this_round();
        let has_enough = canary.all >= ENOUGH_REQUESTS;
        let is_round_young = pauses.round > 0 && !pauses.is_closing && waited < SHORTEST_ROUND;
        if counts.has_traffic && is_round_young || can_learn_more && !has_enough {
            return Self::NotYet;
        }
        let (canary, old) = if has_enough { (canary, old) } else { (counts.new, counts.old) };
        let deviations = if can_learn_more { DEVIATIONS } else { 0.0 };
        let has_lost_backends = counts.running.lost_backends > 0;
        if canary.all == 0 || !has_lost_backends && is_harmless(canary, old, deviations) {
            Self::Enough
        } else if can_learn_more {
            Self::NotYet
        } else {
            Self::Lacking
        }
    }
}

fn is_harmless(canary: Tally, old: Tally, deviations: f64) -> bool {
    let misses_at_most = |share: f64, Tally { all, missed, .. }: Tally| {
        missed as f64 + deviations * (Counts::BUNCH * missed as f64).sqrt() <= share * all as f64
    };
    let old_share = old.missed as f64 / old.all.max(1) as f64;
    misses_at_most(FLEET_MAY_MISS, canary.plus(old))
        && misses_at_most(old_share + CANARY_MAY_MISS, canary)
}
