//! Servers that have joined while one that another frontend accuses is missing.
//!
//! Each could be that server at a new address, and only its accuser has the input to try it on. So they
//! get no queries until it has had time to. Few wait at once, or the rest could not carry the load.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::spot_checks::Witness;
use crate::frontend::servers::Servers;
use crate::point::ServerId;
use crate::protocol::LinkId;
use crate::{Digest, Time};

/// Time for the accuser to link to it, run one job there, and tell it.
const WAIT: Duration = Duration::from_secs(1);
/// None waits unless so many others are in service.
const FEWEST_OTHERS: usize = 2;
/// Beyond the first, it takes so many others for each one that waits.
const OTHERS_FOR_EACH: usize = 8;

/// When each one's wait ends, if it has offered such a version yet.
#[derive(Default)]
pub struct Newcomers(FxHashMap<ServerId, Option<Time>>);

impl Newcomers {
    /// The fleet has these `new` members.
    pub fn follow(&mut self, new: &[ServerId], servers: &Servers) {
        self.0.retain(|&it, _| servers.is_listed(it));
        self.0.extend(new.iter().map(|&it| (it, None)));
    }

    pub fn are_waiting(&self) -> bool {
        self.0.values().any(Option::is_some)
    }

    /// The links that get no queries yet, of the bundles whose culprits are `missing`.
    pub fn held(
        &mut self,
        missing: &[Digest],
        servers: &Servers,
        now: Time,
    ) -> Vec<(LinkId, Digest)> {
        self.0.retain(|_, until| !missing.is_empty() && until.is_none_or(|it| now < it));
        let mut held = Vec::new();
        for (index, &bundle) in missing.iter().enumerate() {
            if self.0.is_empty() || missing[..index].contains(&bundle) {
                continue;
            }
            let (new, others): (Vec<Witness>, Vec<_>) = (servers.offering(bundle))
                .filter(|it| !servers.is_shunned(it.link, bundle))
                .partition(|it| self.0.contains_key(&it.server));
            for it in &new {
                self.0.entry(it.server).and_modify(|until| *until = until.or(Some(now + WAIT)));
            }
            let others = others.iter().filter(|it| !servers.is_silent(it.link)).count();
            let most = if others < FEWEST_OTHERS { 0 } else { (others / OTHERS_FOR_EACH).max(1) };
            held.extend(new.iter().rev().take(most).map(|it| (it.link, bundle)));
        }
        held
    }
}
