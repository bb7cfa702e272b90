//! Which of the [ring](super::ring)'s servers a frontend wants links to.
//!
//! It takes the first that it is dealt. Only a server can say what it holds, so if too few of those have
//! some bundle, the frontend asks the rest in turn, and keeps those that have it.

use std::time::Duration;

use super::link::Link;
use super::{ServerInfo, Servers};
use crate::{Digest, Time};

/// Enough for a group to find different racks, and a free lane on each.
const SMALLEST: usize = 16;
/// The rest of those are spares, unless the load needs them.
const FEWEST_IN_USE: usize = 12;
/// A frontend's own jobs should fill no more than this share of its servers' lanes.
const OWN_SHARE: f32 = 0.4;
/// What is left of a past peak in load after each round of upkeep.
const PEAK_DECAY: f32 = 0.995;
/// With more of its servers out than this, the trouble is more likely at the frontend's end.
const MOST_STAND_INS: usize = 64;
/// In case it is not, the rest of the pool is tried in turn, this many at a time. So it is when queries find no server.
const QUICK_SEARCH: usize = 128;
/// For a bundle that only has too few. Every frontend searches while a new version loads, so this is small.
const SLOW_SEARCH: usize = 16;
/// How long each lot has to connect and say what it holds.
const SEARCH_TURN: Duration = Duration::from_secs(2);
/// A search is quick for this long after a query has found no server.
const MISSED_FOR: Duration = Duration::from_secs(10);

impl Servers {
    fn size_needed(&mut self) -> usize {
        self.peak_flights = (self.peak_flights * PEAK_DECAY).max(self.lanes_in_use() as f32);
        let lanes = self.links.iter().map(|link| link.lanes).max().unwrap_or(1);
        (self.peak_flights / OWN_SHARE / f32::from(lanes)) as usize
    }

    /// The lanes that our jobs hold or wait for.
    fn lanes_in_use(&self) -> usize {
        self.links.iter().flat_map(Link::flights).map(|it| usize::from(it.width)).sum()
    }

    /// Call it for each query. If no server in reach has its bundle, the search for one is hurried.
    pub fn note_demand(&mut self, bundle: Digest, now: Time) {
        if !self.links.iter().any(|link| link.serves(bundle)) {
            self.missed.insert(bundle, now + MISSED_FOR);
        }
    }

    /// Marks the first servers that it is dealt as wanted, with one more for each that is out or gray.
    /// It wants as many for each bundle.
    pub(super) fn choose_servers(&mut self, now: Time) {
        let (frontend, size) = (self.frontend.clone(), self.size_needed());
        let mut subsets = self.subsets.take().unwrap_or_else(|| self.ring.subsets_for(&frontend));
        self.links.iter_mut().for_each(|link| link.wanted = false);
        self.is_searching = false;
        self.missed.retain(|&bundle, until| {
            now < *until && !self.links.iter().any(|link| link.serves(bundle))
        });
        for subset in &mut subsets {
            let in_use = size.max(subset.covering).max(FEWEST_IN_USE);
            let enough = in_use.max(SMALLEST);
            let (mut needed, mut taken) = (enough, 0);
            let mut lacking = Vec::from_iter(subset.bundles.iter().map(|&it| (it, enough)));
            for server in subset.deal(&frontend, enough + MOST_STAND_INS) {
                let link = self.link_to(server, now);
                (link.wanted, link.is_spare) = (true, needed <= enough - in_use);
                needed -= usize::from(!link.is_out() && !link.lag.is_gray());
                for (bundle, lacks) in &mut lacking {
                    *lacks =
                        lacks.saturating_sub((link.serves(*bundle) || link.is_opening()).into());
                }
                taken += 1;
                if needed == 0 {
                    break;
                }
            }
            lacking.retain(|it| it.1 > 0);
            if taken == subset.size() || needed == 0 && lacking.is_empty() {
                continue;
            }
            let further = &subset.deal(&frontend, usize::MAX)[taken..];
            let mut at_a_time = 0;
            if !self.keep_found(further, needed, |it| it.is_up() && !it.is_out()) {
                at_a_time = QUICK_SEARCH;
            }
            for (bundle, lacks) in lacking {
                if !self.keep_found(further, lacks, |it| it.serves(bundle)) {
                    let is_missed = self.missed.contains_key(&bundle);
                    at_a_time = at_a_time.max(if is_missed { QUICK_SEARCH } else { SLOW_SEARCH });
                }
            }
            if at_a_time > 0 {
                self.try_next(further, at_a_time, now);
            }
        }
        self.subsets = Some(subsets);
        self.keep_sought(now);
    }

    /// Keeps as many as are `needed` of the `further` servers that have proved to be of use. Returns
    /// whether there are so many.
    fn keep_found(
        &mut self,
        further: &[ServerInfo],
        mut needed: usize,
        is_of_use: impl Fn(&Link) -> bool,
    ) -> bool {
        let is_found = |it: &&mut Link| is_of_use(it) && further.contains(&it.server);
        for link in self.links.iter_mut().filter(is_found).take(needed) {
            link.wanted = true;
            needed -= 1;
        }
        needed == 0
    }

    fn try_next(&mut self, further: &[ServerInfo], at_a_time: usize, now: Time) {
        self.is_searching = true;
        let turn = (now - Time::ZERO).div_duration_f64(SEARCH_TURN) as usize;
        let lot = further.chunks(at_a_time).nth(turn % further.len().div_ceil(at_a_time));
        for server in lot.unwrap_or_default() {
            self.link_to(server, now).wanted = true;
        }
    }
}
