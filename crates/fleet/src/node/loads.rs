//! The versions that a node has loaded, or is loading.

use std::collections::BTreeMap;
use std::sync::Arc;

use tailcut_bundle::Bundle;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::loader::{Attempt, Loader};
use crate::records::Version;

/// By digest.
#[derive(Default)]
pub struct Loads(BTreeMap<String, Load>);

struct Load {
    version: Version,
    attempts: watch::Sender<Attempt>,
    _task: JoinSet<()>,
}

impl Load {
    fn start(
        loader: &Arc<Loader>,
        version: &Version,
        urgent: bool,
        attempts: watch::Sender<Attempt>,
    ) -> Self {
        let task =
            JoinSet::from_iter([loader.clone().load(version.clone(), urgent, attempts.clone())]);
        Self { version: version.clone(), attempts, _task: task }
    }
}

impl Loads {
    /// Loads these versions, each with whether it is urgent, and lets go of all others.
    pub fn hold<'a>(
        &mut self,
        loader: &Arc<Loader>,
        versions: impl Iterator<Item = (&'a Version, bool)>,
    ) {
        let mut old = std::mem::take(&mut self.0);
        for (version, urgent) in versions {
            let mut load = old
                .remove(&version.digest)
                .unwrap_or_else(|| Load::start(loader, version, urgent, watch::Sender::default()));
            // A server must reproduce new known answers too. Its last try stands until that is over.
            if load.version.answers != version.answers && loader.is_for_a_server() {
                load = Load::start(loader, version, true, load.attempts.clone());
            }
            self.0.insert(version.digest.clone(), load);
        }
    }

    /// Gives up a load that has failed, or is still trying a place from which the version has moved.
    pub fn drop_if_failed(&mut self, version: &Version) {
        let in_vain = |load: &Load| {
            load.attempts.borrow().as_ref().map_or(load.version != *version, Result::is_err)
        };
        if self.0.get(&version.digest).is_some_and(in_vain) {
            self.0.remove(&version.digest);
        }
    }

    pub fn bundle(&self, version: &Version) -> Option<Arc<Bundle>> {
        self.0.get(&version.digest)?.attempts.borrow().clone()?.ok()
    }

    /// Each digest, and how its latest try ended.
    pub fn attempts(&self) -> impl Iterator<Item = (&String, Attempt)> {
        self.0.iter().map(|(digest, load)| (digest, load.attempts.borrow().clone()))
    }
}
