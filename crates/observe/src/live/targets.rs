//! The nodes that Prometheus should scrape.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tailcut_fleet::{Kind, Member};

/// How long a node that has gone with no goodbye stays a target. No alert can name one that is not.
const KEEP_LOST: Duration = Duration::from_secs(3600);

/// By whether it is a server and by name, each with when the store last had it.
#[derive(Default)]
pub struct Targets(BTreeMap<(bool, String), (Member, Instant)>);

impl Targets {
    pub fn update(&mut self, present: &[Member], left: &[Member], now: Instant) {
        let key = |it: &Member| (it.kind == Kind::Server, it.name.clone());
        for node in left {
            self.0.remove(&key(node));
        }
        // Or whoever has taken a lost node's address would be counted twice.
        let taken = BTreeSet::from_iter(present.iter().map(|it| &it.metrics));
        self.0.retain(|_, (node, _)| !taken.contains(&node.metrics));
        self.0.extend(present.iter().map(|it| (key(it), (it.clone(), now))));
        self.0.retain(|_, (_, seen)| now - *seen < KEEP_LOST);
    }

    /// In the form of Prometheus's HTTP service discovery.
    pub fn list(&self) -> Vec<Value> {
        let target = |(Member { kind, name, metrics, .. }, _): &(Member, Instant)| {
            Some(
                json!({ "targets": [metrics.as_ref()?], "labels": { "instance": name, "node": kind } }),
            )
        };
        self.0.values().filter_map(target).collect()
    }
}
