//! Chooses the server for a job.

use std::time::Duration;

use rand::Rng;

use super::group::Place;
use super::link::Link;
use super::timing::Timing;
use super::{Frontend, LinkId, Policy};
use crate::{Code, Digest, Time};

/// Our own jobs count this much more than a server's report of others'. They are never out of date,
/// and they pile up on a server that has stalled.
const OWN_JOBS_WEIGHT: f32 = 3.0;

/// What a job needs of a server.
pub struct Needs<'a> {
    pub bundle: Digest,
    pub timing: Timing,
    /// Where the rest of its group runs. One fault should not take two of them.
    pub apart_from: &'a [Place],
}

#[derive(Clone, Copy)]
pub struct Route {
    /// The link's index in the subset.
    pub index: usize,
    pub place: Place,
    /// How long the job is expected to queue there.
    pub wait: Duration,
}

/// Lower is better, and each field outranks those below it.
#[derive(PartialEq, PartialOrd)]
struct Cost {
    leaving: bool,
    rack_mates: usize,
    load: f32,
}

impl<C: Code, T> Frontend<C, T> {
    /// The best server that runs no other part of the job's group.
    pub(super) fn route(&mut self, needs: &Needs, now: Time) -> Option<Route> {
        let (links, rng) = (&self.subset.links, &mut self.rng);
        let blind = self.config.policy == Policy::Parm;
        let taken = |id: LinkId| needs.apart_from.iter().any(|place| place.link == id);
        let fullness = |link: &Link| link.fullness(needs.timing.median, now);
        let load = |link: &Link| {
            fullness(link) + OWN_JOBS_WEIGHT * link.flights.len() as f32 / f32::from(link.lanes)
        };
        let mut cost = |link: &Link| Cost {
            leaving: !link.wanted,
            rack_mates: needs.apart_from.iter().filter(|place| place.rack == link.rack).count(),
            // The noise breaks ties, so that frontends do not all favour the same server.
            load: rng.random::<f32>() * 1e-3 + if blind { 0.0 } else { load(link) },
        };
        let (index, _) = (links.iter().enumerate())
            .filter(|(_, link)| link.serves(needs.bundle) && !taken(link.id))
            .map(|(index, link)| (index, cost(link)))
            .reduce(|best, next| if next.1 < best.1 { next } else { best })?;
        let place = Place { link: links[index].id, rack: links[index].rack };
        let queued = if blind { 0.0 } else { (fullness(&links[index]) - 1.0).max(0.0) };
        Some(Route { index, place, wait: needs.timing.median.mul_f32(queued) })
    }
}
