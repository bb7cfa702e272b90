//! More spot checks, for as long as servers have nothing else to do.
//!
//! Each takes a server that is wholly idle, and that would stop it for any query. The server which has
//! just answered has a lane for the next one.

use std::time::Duration;

use rand::SeedableRng;
use rand_pcg::Pcg32;

use super::case::Case;
use crate::frontend::context::Context;
use crate::point::ServerId;
use crate::protocol::LinkId;
use crate::{Code, Digest, Role, Time};

/// There are none while jobs hold more than this share of the lanes.
const MOST_IN_USE: f32 = 0.25;
/// Servers with a slower model get none. Its background jobs would wait behind them, and were stopped
/// more often beside them (journal 5320).
const LONGEST: Duration = Duration::from_millis(250);
/// They take no more than this share of the lanes' time.
const MOST_LANE_TIME: f32 = 0.05;
/// These bound what they cost the frontend and the network.
const SHORTEST_GAP: Duration = Duration::from_millis(40);
const MOST_BYTES_PER_SECOND: f32 = 2e6;
/// Time that they leave unused is saved up to this much, since queries do not come evenly.
const MOST_SAVED: Duration = Duration::from_millis(120);

pub struct IdleChecks {
    next_at: Time,
    rng: Pcg32,
}

impl IdleChecks {
    pub fn new(seed: u64) -> Self {
        Self { next_at: Time::ZERO, rng: Pcg32::seed_from_u64(seed) }
    }

    /// Where to run again what `first` has just answered, if that can be afforded.
    pub fn offer<C: Code, T>(
        &mut self,
        cx: &Context<C, T>,
        (bundle, first): (Digest, ServerId),
        case: impl FnOnce() -> Case<C>,
        now: Time,
    ) -> Option<(Case<C>, LinkId)> {
        if now < self.next_at {
            return None;
        }
        // A search that finds nothing counts too, so a busy frontend seldom makes one.
        let since = self.next_at.max(now - MOST_SAVED);
        self.next_at = since + SHORTEST_GAP;
        let time_of = |it| Some(cx.versions.get(it)?.latency.measured(Role::Model)?.turn);
        let takes = time_of(bundle)?;
        if cx.servers.neighbours(bundle).filter_map(time_of).chain([takes]).any(|it| it > LONGEST) {
            return None;
        }
        let room = cx.servers.room(bundle, now).filter(|it| it.in_use <= MOST_IN_USE)?;
        // That leaves out background jobs, which a query would stop if a check had the last idle lane.
        if cx.servers.usage(bundle, now).busy > MOST_IN_USE {
            return None;
        }
        let link = cx.servers.idle_peer(bundle, first, &mut self.rng)?;
        let case = case();
        if case.role.is_parity()
            || case.code.is_random(case.role)
            || !cx.congestion.queue(now).is_zero()
        {
            return None;
        }
        let sending = case.code.bytes(case.role, &case.input) as f32 / MOST_BYTES_PER_SECOND;
        let running = takes.as_secs_f32() / (MOST_LANE_TIME * room.lanes);
        self.next_at =
            since + SHORTEST_GAP.max(Duration::try_from_secs_f32(sending.max(running)).ok()?);
        Some((case, link))
    }
}
