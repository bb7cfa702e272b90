//! Which models and which tenants the traffic and the servers' time went to.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::metrics::{FrontendSnapshot, Minute, Minutes, Usage};

/// Counts are for each second.
#[derive(Default, Serialize)]
pub struct Share {
    pub name: String,
    pub queries: f64,
    pub missed: f64,
    /// How many lanes its answers keep busy.
    pub lanes: f64,
    /// Its share of the lanes that all keep busy.
    pub of_server_time: f64,
}

/// For each name that `name_of` gives and that had traffic, with the costliest first.
pub fn shares(frontends: &Minutes<FrontendSnapshot>, name_of: fn(&Usage) -> &String) -> Vec<Share> {
    let (mut shares, nothing) = (BTreeMap::<_, Share>::new(), Usage::default());
    for Minute { now, before } in frontends.values() {
        let seconds = now.uptime_s - before.uptime_s;
        let before = BTreeMap::from_iter(before.usage.iter().map(|it| (it.labels(), it)));
        for new in now.usage.iter().filter(|it| !name_of(it).is_empty()) {
            let old = before.get(&new.labels()).copied().unwrap_or(&nothing);
            let missed = new.missed.saturating_sub(old.missed) as f64 / seconds;
            let share = shares.entry(name_of(new)).or_default();
            share.queries += missed + new.answered.saturating_sub(old.answered) as f64 / seconds;
            share.missed += missed;
            share.lanes += (new.server_s - old.server_s).max(0.0) / seconds;
        }
    }
    let all: f64 = shares.values().map(|it| it.lanes).sum();
    let named = shares.into_iter().filter(|(_, it)| it.queries > 0.0).map(|(name, it)| Share {
        name: name.clone(),
        of_server_time: it.lanes / all.max(f64::MIN_POSITIVE),
        ..it
    });
    let mut named = Vec::from_iter(named);
    named.sort_by(|a, b| b.lanes.total_cmp(&a.lanes));
    named
}
