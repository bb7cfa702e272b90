//! Which bundles a server holds: those that the fleet wants, and any that still get jobs.
//!
//! A frontend that is cut off from the store never hears that a rollout has ended. Keeping its
//! version for as long as it asks for it turns that from an outage into a late switch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tailcut_bundle::Bundle;
use tailcut_fleet::{Findings, Host};
use tokio::sync::watch;

use crate::model::Model;
use crate::{Handle, Priority};

const ROUND: Duration = Duration::from_secs(5);
/// An unwanted bundle goes once it has had no job for this many rounds.
const LINGER: u32 = 9;
/// Frontends that hear from the store stop asking for it in far fewer rounds than this.
const STRAY_AFTER: u32 = 2;

#[derive(Clone)]
pub struct ModelManager {
    server: Handle,
    held: Arc<Mutex<Held>>,
}

#[derive(Default)]
struct Held {
    models: Vec<Arc<Model>>,
    wanted: BTreeSet<String>,
    /// Placed on other servers, and so never offered here.
    elsewhere: BTreeSet<String>,
    /// Those that are held and not wanted.
    lingering: BTreeMap<String, Lingering>,
}

/// In rounds: since the bundle was last wanted, and since its last job.
#[derive(Default)]
struct Lingering {
    rounds: u32,
    idle: u32,
}

impl ModelManager {
    pub fn new(server: Handle) -> Self {
        Self { server, held: Arc::default() }
    }

    /// Runs until it is dropped.
    pub async fn unload_unused(&self) {
        loop {
            tokio::time::sleep(ROUND).await;
            self.remove_unused();
        }
    }

    /// Ends a round, and stops serving the unwanted bundles that have been idle for long enough.
    fn remove_unused(&self) -> Vec<Arc<Model>> {
        let Held { models, wanted, lingering, .. } = &mut *self.held.lock().unwrap();
        let mut before = std::mem::take(lingering);
        let unused = |model: &mut Arc<Model>| {
            let (digest, used) =
                (model.bundle.digest().to_string(), model.used.swap(false, Relaxed));
            let Lingering { rounds, idle } = before.remove(&digest).unwrap_or_default();
            let idle = if used { 0 } else { idle + 1 };
            if !wanted.contains(&digest) && idle < LINGER {
                lingering.insert(digest.clone(), Lingering { rounds: rounds + 1, idle });
            }
            !wanted.contains(&digest) && idle >= LINGER
        };
        let removed = Vec::from_iter(models.extract_if(.., unused));
        if !removed.is_empty() {
            self.server.offer(models.clone());
        }
        let is_stray = |it: &Lingering| it.rounds - it.idle > STRAY_AFTER && it.idle < STRAY_AFTER;
        let strays = lingering.iter().filter(|(_, it)| is_stray(it)).map(|(it, _)| it.clone());
        self.server.findings.send_modify(|findings| findings.strays = strays.collect());
        removed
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
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tailcut_core::Role;

    use super::*;
    use crate::model::Inference;
    use crate::{Open, Settings};

    #[test]
    fn an_old_version_stays_for_as_long_as_it_gets_jobs() {
        let args = <Settings as clap::Args>::augment_args(clap::Command::new("server"));
        let settings = clap::FromArgMatches::from_arg_matches(&args.get_matches_from(["server"]));
        let manager =
            ModelManager::new(crate::start(&settings.unwrap(), Open::new(false)).unwrap().0);
        let demo = |version| format!("{}/../../demo/bundles/{version}", env!("CARGO_MANIFEST_DIR"));
        let [old, new] = [1, 2].map(|version| Arc::new(Bundle::open(demo(version)).unwrap()));
        manager.load(&old).unwrap();
        manager.load(&new).unwrap();
        manager.keep([new.digest().to_string()].into(), [].into());

        let model = manager.held.lock().unwrap().models[0].clone();
        for round in 1..2 * LINGER {
            let (model, input) = (model.clone(), vec![0; old.input_bytes(Role::Model)].into());
            Inference { lane: 0, model, role: Role::Model, input }.run(0);
            assert!(manager.remove_unused().is_empty());
            assert_eq!(
                manager.findings().borrow().strays.contains(old.digest_hex()),
                round > STRAY_AFTER
            );
        }
        assert!(
            (1..LINGER).all(|_| manager.remove_unused().is_empty())
                && manager.findings().borrow().strays.is_empty()
        );
        let removed = manager.remove_unused();
        assert_eq!(
            Vec::from_iter(removed.iter().map(|model| model.bundle.digest())),
            [old.digest()]
        );
        assert!(manager.remove_unused().is_empty());
    }
}
