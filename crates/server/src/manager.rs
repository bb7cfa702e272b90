//! Which bundles a server holds: those that the fleet wants, and no others.
//!
//! A frontend that is cut off from the store never hears that a version has been withdrawn. Its
//! servers do, and stop offering that version, so it refuses the queries and a proxy moves on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tailcut_bundle::Bundle;
use tailcut_fleet::{Findings, Host};
use tokio::sync::{Notify, watch};
use tokio::time::timeout_at;

use crate::model::Model;
use crate::{Handle, Priority};

/// Time for the queries that were given a version just before its end to reach their servers. Jobs
/// that are here by then keep their model for as long as they need it.
const GRACE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct ModelManager {
    server: Handle,
    held: Arc<Mutex<Held>>,
    changed: Arc<Notify>,
}

#[derive(Default)]
struct Held {
    models: Vec<Arc<Model>>,
    wanted: BTreeSet<String>,
    /// Placed on other servers, and so never offered here.
    elsewhere: BTreeSet<String>,
    /// When each of those goes that are held and not wanted.
    leaving: BTreeMap<String, Instant>,
}

impl ModelManager {
    pub fn new(server: Handle) -> Self {
        Self { server, held: Arc::default(), changed: Arc::default() }
    }

    /// Runs until it is dropped.
    pub async fn unload_unwanted(&self) {
        loop {
            match self.remove_unwanted(Instant::now()) {
                Some(next) => _ = timeout_at(next.into(), self.changed.notified()).await,
                None => self.changed.notified().await,
            }
        }
    }

    /// Stops serving the bundles whose grace is over, and says when the next one's will be.
    fn remove_unwanted(&self, now: Instant) -> Option<Instant> {
        let Held { models, wanted, leaving, .. } = &mut *self.held.lock().unwrap();
        let (before, count) = (std::mem::take(leaving), models.len());
        models.retain(|model| {
            let digest = model.bundle.digest_hex();
            let goes = before.get(digest).copied().unwrap_or(now + GRACE);
            if !wanted.contains(digest) && now < goes {
                leaving.insert(digest.to_owned(), goes);
            }
            wanted.contains(digest) || now < goes
        });
        if models.len() < count {
            self.server.offer(models.clone());
        }
        leaving.values().min().copied()
    }
}

impl Host for ModelManager {
    fn findings(&self) -> watch::Receiver<Findings> {
        self.server.findings.subscribe()
    }

    fn keep(&self, wanted: BTreeSet<String>, elsewhere: BTreeSet<String>) {
        let held = &mut *self.held.lock().unwrap();
        let has_moved = |model: &mut Arc<Model>| elsewhere.contains(model.bundle.digest_hex());
        if held.models.extract_if(.., has_moved).count() > 0 {
            self.server.offer(held.models.clone());
        }
        (held.wanted, held.elsewhere) = (wanted, elsewhere);
        self.changed.notify_one();
    }

    fn load(&self, bundle: &Arc<Bundle>) -> anyhow::Result<()> {
        let lacks =
            |held: &Held| held.models.iter().all(|model| model.bundle.digest() != bundle.digest());
        if lacks(&self.held.lock().unwrap()) {
            let is_serving = !self.held.lock().unwrap().models.is_empty();
            let priority = if is_serving { Priority::low() } else { Priority::normal() };
            let model = self.server.load(bundle, priority)?;
            let mut held = self.held.lock().unwrap();
            if lacks(&held) && !held.elsewhere.contains(bundle.digest_hex()) {
                held.models.push(model);
                self.server.offer(held.models.clone());
                // It may have been withdrawn while it loaded.
                self.changed.notify_one();
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Open, Settings};

    #[test]
    fn a_version_that_is_no_longer_wanted_goes_after_a_short_grace() {
        let args = <Settings as clap::Args>::augment_args(clap::Command::new("server"));
        let settings = clap::FromArgMatches::from_arg_matches(&args.get_matches_from(["server"]));
        let manager =
            ModelManager::new(crate::start(&settings.unwrap(), Open::new(false)).unwrap().0);
        let demo = |version| format!("{}/../../demo/bundles/{version}", env!("CARGO_MANIFEST_DIR"));
        let [old, new] = [1, 2].map(|version| Arc::new(Bundle::open(demo(version)).unwrap()));
        manager.load(&old).unwrap();
        manager.load(&new).unwrap();
        manager.keep([new.digest().to_string()].into(), [].into());

        let held = || {
            let models = &manager.held.lock().unwrap().models;
            Vec::from_iter(models.iter().map(|model| model.bundle.digest()))
        };
        let now = Instant::now();
        for moment in [now, now + GRACE / 2] {
            assert_eq!(manager.remove_unwanted(moment), Some(now + GRACE));
            assert_eq!(held(), [old.digest(), new.digest()]);
        }
        assert_eq!(manager.remove_unwanted(now + GRACE), None);
        assert_eq!(held(), [new.digest()]);
    }
}
