//! What each tenant has asked of one version, and the servers' time that its answers took.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::ArcSwap;
use tailcut_core::frontend::Tenant;
use tailcut_observe::metrics::{ServiceTime, Usage};

#[derive(Default)]
pub struct Tenants(ArcSwap<HashMap<Tenant, Arc<Tally>>>);

#[derive(Default)]
pub struct Tally {
    name: String,
    answered: AtomicU64,
    missed: AtomicU64,
    /// The answers that `server_ns` has been charged for.
    charged: AtomicU64,
    server_ns: AtomicU64,
}

impl Tally {
    pub fn add(&self, answered: usize, missed: usize) {
        self.answered.fetch_add(answered as u64, Relaxed);
        if missed > 0 {
            self.missed.fetch_add(missed as u64, Relaxed);
        }
    }
}

impl Tenants {
    /// Only a tenant's first query allocates.
    pub fn tally(&self, tenant: Tenant, name: impl FnOnce() -> String) -> Arc<Tally> {
        if let Some(known) = self.0.load().get(&tenant) {
            return known.clone();
        }
        let new = Arc::new(Tally { name: name(), ..Tally::default() });
        self.0.rcu(|known| {
            HashMap::from_iter([(tenant, new.clone())].into_iter().chain((**known).clone()))
        });
        self.0.load()[&tenant].clone()
    }

    /// Charges the answers since the last call at the version's median time, once that is known. Servers
    /// do not know whose a job is, and a parity job serves several queries.
    pub fn usage(&self, model: &str, version: &str, times: &[ServiceTime]) -> Vec<Usage> {
        let time = times.iter().find(|it| it.model == model && it.version == version);
        let usage = |tally: &Arc<Tally>| {
            let answered = tally.answered.load(Relaxed);
            if let Some(time) = time {
                let new = answered.saturating_sub(tally.charged.fetch_max(answered, Relaxed));
                tally.server_ns.fetch_add((new as f64 * time.median_ms * 1e6) as u64, Relaxed);
            }
            Usage {
                model: model.into(),
                version: version.into(),
                tenant: tally.name.clone(),
                answered,
                missed: tally.missed.load(Relaxed),
                server_s: tally.server_ns.load(Relaxed) as f64 / 1e9,
            }
        };
        self.0.load().values().map(usage).collect()
    }
}
