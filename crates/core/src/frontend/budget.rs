//! What redundancy may cost. It is shed before any query is refused.

use super::Policy;
use super::servers::Usage;

/// Re-sends earned by each query. However much goes wrong, they add no more than this share.
const RESENDS_PER_QUERY: f32 = 0.1;
/// Re-sends that can be saved up: enough for all of a frontend's jobs on a lost rack.
const MOST_SAVED: f32 = 100.0;
/// As servers' lanes fill from the first share to the second, cover goes from every query to none.
const SHEDDING: (f32, f32) = (0.9, 0.97);
/// `hedge` has no budget to hold its copies back, so it must stop sooner or queries would queue.
const HEDGE_SHEDDING: (f32, f32) = (0.8, 0.9);
/// Servers that are busier than this have more queries than they can answer.
const SATURATED: f32 = 0.95;

pub struct Budget {
    /// The share of all lanes that belongs to spare servers.
    spare_lanes: f32,
    shedding: (f32, f32),
    /// The share of queries that get parity or a copy at present.
    cover: f32,
    resends: f32,
    /// The share of our servers' lanes that have been in use lately.
    busy: f32,
}

impl Budget {
    pub fn new(policy: Policy, spare: f64) -> Self {
        let (spare_lanes, shedding) = match policy {
            // The rivals that copy every query are not held to a budget that would defeat them.
            Policy::Hedge => (1.0, HEDGE_SHEDDING),
            Policy::Replicate => (1.0, SHEDDING),
            _ => ((spare / (1.0 + spare)) as f32, SHEDDING),
        };
        let cover = if spare_lanes > 0.0 { 1.0 } else { 0.0 };
        Self { spare_lanes, shedding, cover, resends: MOST_SAVED, busy: 0.0 }
    }

    pub fn cover(&self) -> f32 {
        self.cover
    }

    pub fn is_saturated(&self) -> bool {
        self.busy >= SATURATED
    }

    /// Follows what the servers report. The budget is a share of their lanes, not of our queries,
    /// so when traffic is light a group of one can afford a whole copy.
    pub fn review(&mut self, usage: Option<Usage>) {
        self.busy = usage.map_or(0.0, |usage| usage.busy);
        let Some(Usage { extra, .. }) = usage.filter(|_| self.spare_lanes > 0.0) else { return };
        let (from, to) = self.shedding;
        let room = (to - self.busy) / (to - from);
        let within_budget = self.cover.max(0.05) * self.spare_lanes / extra.max(1e-3);
        // Halfway steps, because the reports lag behind what we do.
        self.cover = self.cover.midpoint(room.min(within_budget).clamp(-0.1, 1.5)).clamp(0.0, 1.0);
    }

    pub fn earn_resend(&mut self) {
        self.resends = (self.resends + RESENDS_PER_QUERY).min(MOST_SAVED);
    }

    pub fn spend_resend(&mut self) -> bool {
        let affordable = self.resends >= 1.0;
        self.resends -= f32::from(u8::from(affordable));
        affordable
    }
}
