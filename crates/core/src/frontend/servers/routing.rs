//! Chooses the server for a job.

use std::time::Duration;

use rand::Rng;

use super::link::{Link, Place};
use crate::frontend::LinkId;
use crate::{Digest, Time};

/// Our own jobs count this much more than a server's report of others'. They are never out of date,
/// and they pile up on a server that has stalled.
const OWN_JOBS_WEIGHT: f32 = 3.0;

/// What a job needs of a server.
#[derive(Clone, Copy)]
pub struct Needs<'a> {
    pub bundle: Digest,
    /// What one lane's worth of jobs ahead in a queue is taken to cost.
    pub turn: Duration,
    /// The longest queue that costs the job nothing.
    pub safe_wait: Duration,
    /// Where its copies and the rest of its group run. One fault should not take two of them.
    pub apart_from: &'a [Place],
    /// Servers that have had this job already.
    pub tried: &'a [LinkId],
    /// Whether to ignore the servers' load.
    pub blind: bool,
}

#[derive(Clone, Copy)]
pub struct Route {
    pub place: Place,
    /// How long the job is expected to queue there.
    pub wait: Duration,
}

/// Lower is better, and each field outranks those below it.
#[derive(PartialEq, PartialOrd)]
struct Cost {
    suspect: bool,
    leaving: bool,
    too_full: bool,
    rack_mates: usize,
    /// The expected wait, in inferences.
    queued: f32,
    load: f32,
}

/// The best server that runs no other part of the job's group.
pub fn route(links: &[Link], needs: &Needs, rng: &mut impl Rng, now: Time) -> Option<Route> {
    let Needs { turn, blind, .. } = *needs;
    let longest_queue = needs.safe_wait.div_duration_f32(turn);
    let mut cost = |link: &Link| {
        let fullness = if blind { 0.0 } else { link.fullness(turn, now) };
        let own = if blind { 0.0 } else { link.flights.len() as f32 / f32::from(link.lanes) };
        // As it stands, without this job: otherwise an idle fleet would never use a smaller server.
        let in_use = if blind { 0.0 } else { fullness - 1.0 / f32::from(link.lanes) };
        let queued = (fullness - 1.0).max(0.0);
        Cost {
            suspect: link.condition.is_suspect(),
            leaving: !link.wanted,
            too_full: queued > longest_queue,
            rack_mates: needs.apart_from.iter().filter(|place| place.rack == link.rack).count(),
            queued,
            // The noise breaks ties, so that frontends do not all favour the same server.
            load: in_use + OWN_JOBS_WEIGHT * own + rng.random::<f32>() * 1e-3,
        }
    };
    let taken =
        |id| needs.tried.contains(&id) || needs.apart_from.iter().any(|place| place.link == id);
    let (link, cost) = (links.iter())
        .filter(|link| link.serves(needs.bundle) && !taken(link.id))
        .map(|link| (link, cost(link)))
        .reduce(|best, next| if next.1 < best.1 { next } else { best })?;
    Some(Route { place: link.place(), wait: turn.mul_f32(cost.queued) })
}
