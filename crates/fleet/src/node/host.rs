//! What a node asks of its server or frontend.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use tailcut_bundle::Bundle;
use tailcut_bundle::answers::Summary;
use tailcut_core::frontend::{FailedRecheck, Ring, Suspect};
use tokio::sync::watch;

use super::FailedInputs;
use super::in_flight::RequestGuard;
use super::pushes::Pushes;
use crate::records::{Announcement, Defaults, Findings, Outcome, Settings};
use crate::rollout::Trial;
use crate::session::Partners;

/// The server or frontend that a [`Node`](crate::Node) keeps up to date. A server needs the methods up to
/// `announce`, and a frontend those from `findings` on.
pub trait Host: Send + Sync + 'static {
    /// The digests of the bundles that are `wanted` here. None is loaded before it is listed here.
    /// Those that are wanted `elsewhere` may stay, for frontends that have not heard of their move.
    fn keep(&self, _wanted: BTreeSet<String>, _elsewhere: BTreeSet<String>) {}

    fn pushes(&self) -> Pushes {
        Pushes::default()
    }

    /// The digests that a rollback would want again. It comes before each [`keep`](Self::keep).
    fn expect_rollbacks(&self, _to: BTreeSet<String>) {}

    /// The digests that rollouts have yet to approve. It comes before each [`keep`](Self::keep).
    fn expect_trials(&self, _of: BTreeSet<String>) {}

    /// The digests that are wanted here, the first deployed first. It comes before each [`keep`](Self::keep).
    fn expect_loads(&self, _digests: Vec<String>) {}

    /// A try to fetch or load this bundle, for the known answers with this SHA-256, has failed. Another
    /// follows.
    fn load_failed(&self, _digest: &str, _answers: Option<&str>) {}

    /// Whether a fetch and a load that begin now must give way to queries. It may block.
    fn gives_way(&self, is_urgent: bool) -> bool {
        !is_urgent
    }

    /// Makes a verified bundle ready for queries. It may block. An error stops the rollout.
    fn load(&self, _bundle: &Arc<Bundle>, _gives_way: bool) -> Result<()> {
        Ok(())
    }

    /// A bundle with no known answers is offered only while its outputs are those confirmed here. The
    /// error says why none are.
    fn confirm(&self, _digest: &str, _outputs: Result<Summary, String>) {}

    fn findings(&self) -> watch::Receiver<Findings> {
        watch::Sender::default().subscribe()
    }

    fn partners(&self) -> Partners {
        Partners::default()
    }

    /// A server sends this on its links, and a frontend compares it with what they send.
    fn announce(&self, _ours: Announcement) {}

    /// Whether it uses a server only while one of the two has its lease.
    fn needs_store(&self) -> bool {
        false
    }

    /// What to serve from now on: one entry for each model that has a loaded version. `missing`
    /// names the others.
    fn serve(&self, _models: &[Served], _missing: &[String]) {}

    /// Follows each [`serve`](Self::serve), with the settings of the models that there are or were.
    fn take_stock(&self, _settings: &BTreeMap<String, Settings>) {}

    /// The fleet's members, whenever they change.
    fn route(&self, _ring: Ring) {}

    /// The inputs that the other frontends should beware of.
    fn suspects(&self) -> watch::Receiver<Vec<Suspect>> {
        watch::Sender::default().subscribe()
    }

    /// Frontends of release 0.6 hear of these only through the store.
    fn failed_inputs(&self) -> watch::Receiver<FailedInputs> {
        watch::Sender::default().subscribe()
    }

    /// The inputs that the other frontends have named, whenever that changes.
    fn set_suspects(&self, _suspects: Vec<Suspect>) {}

    /// The servers that should be fenced.
    fn failed_rechecks(&self) -> watch::Receiver<Vec<FailedRecheck>> {
        watch::Sender::default().subscribe()
    }
}

/// One model's loaded versions.
#[derive(Clone, Debug)]
pub struct Served {
    /// Answers the queries that name no version, but for the canary's share.
    pub default: Arc<Bundle>,
    /// The other end of a rollout. Clients may pin it.
    pub other: Option<Arc<Bundle>>,
    /// The share of the queries naming no version that goes to `other`.
    pub canary_share: f64,
    /// The share of them that `default` answers and `other` is asked as well.
    pub mirror_share: f64,
    /// Where to count how they fare, while either share is above 0. Neither holds while it is paused.
    pub trial: Option<Arc<Trial>>,
    /// How the latest rollout ended.
    pub outcome: Option<Outcome>,
    pub defaults: Defaults,
    /// Of the fleet's models, loaded or not. It answers the requests that name none.
    pub is_oldest: bool,
    /// A request holds this until it ends, and a rollout waits for that.
    pub intake: RequestGuard,
}

impl Served {
    /// One version, with all the traffic.
    pub fn only(default: Arc<Bundle>) -> Self {
        let (other, canary_share, mirror_share, trial, defaults, intake) = Default::default();
        let (is_oldest, outcome) = (true, None);
        Self {
            default,
            other,
            canary_share,
            mirror_share,
            trial,
            outcome,
            defaults,
            is_oldest,
            intake,
        }
    }
}
