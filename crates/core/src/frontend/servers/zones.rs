//! Servers in other zones than the frontend's.
//!
//! Bytes that cross zones cost money, so jobs stay at home unless they would be in danger there. A
//! zone that is fuller than the others also sends them a share of its jobs, before queues grow and
//! redundancy is shed. Pings show how full, how far and how well those servers are.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Servers;
use super::link::{Health, Link, State};
use crate::protocol::LinkId;
use crate::{Digest, Time};

/// Jobs spill while our own zone is busier than this, and by this much busier than the others.
const BUSY: f32 = 0.7;
const IMBALANCE: f32 = 0.1;
/// Each upkeep moves the share that spills by this part of the excess.
const GAIN: f32 = 0.25;
/// The share begins this far below zero, since a small zone is often that busy by chance.
const LEEWAY: f32 = 0.1;
/// Often enough for a report to be recent.
const PING_EVERY: Duration = Duration::from_millis(800);
const PING_TIMEOUT: Duration = Duration::from_millis(200);

impl Servers {
    /// The links to other zones that have had nothing to say for a while.
    pub(super) fn due_a_ping(&mut self, now: Time) -> Vec<LinkId> {
        let ping = |link: &mut Link| {
            let (is_idle, quiet_for) = (link.flights().is_empty(), link.quiet_for(now));
            let remote = link.remote.as_mut().filter(|_| link.state == State::Up && is_idle)?;
            match remote.pinged_at {
                Some(at) if now - at > PING_TIMEOUT => link.state = State::Silent,
                None if remote.round_trip.is_zero() || quiet_for > PING_EVERY => {
                    remote.pinged_at = Some(now);
                    return Some(link.id);
                }
                _ => {}
            }
            None
        };
        self.links.iter_mut().filter_map(ping).collect()
    }

    /// The share of a bundle's jobs that go to other zones, if any do.
    pub(super) fn spill(&self, bundle: Digest) -> Option<f32> {
        self.spill.get(&bundle).copied().filter(|&share| share > 0.0)
    }

    /// Follows each bundle's servers, since models may be placed on different ones.
    pub(super) fn review_spill(&mut self, now: Time) {
        if self.links.iter().all(|link| link.remote.is_none()) {
            return self.spill.clear();
        }
        let mut zones = FxHashMap::<_, [(f32, f32); 2]>::default();
        for link in self.links.iter().filter(|link| link.health() == Health::Healthy) {
            let busy = link.recent_load(now).map(|load| f32::from(load.busy_percent) / 100.0);
            let is_unused = link.is_spare || link.remote.is_some();
            let Some(busy) = busy.or((!is_unused).then_some(0.0)) else { continue };
            for &bundle in &link.bundles {
                let side =
                    &mut zones.entry(bundle).or_default()[usize::from(link.remote.is_some())];
                *side = (side.0 + busy, side.1 + 1.0);
            }
        }
        let spill = zones.into_iter().map(|(bundle, sides)| {
            let [home, away] =
                sides.map(|(sum, count)| if count > 0.0 { sum / count } else { 1.0 });
            let excess = home - BUSY.max(away + IMBALANCE);
            let share = self.spill.get(&bundle).unwrap_or(&-LEEWAY) + GAIN * excess;
            (bundle, share.clamp(-LEEWAY, 1.0))
        });
        self.spill = spill.collect();
    }
}
