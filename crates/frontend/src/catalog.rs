//! Which bundle answers a request.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use tailcut_bundle::Bundle;
use tailcut_core::Digest;
use tailcut_core::frontend::Refusal;
use tailcut_fleet::{Outcome, Served, Settings};
use tailcut_observe::metrics::RolloutState;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::relay::{Inventory, Versions};
use tokio::sync::watch;

/// A version that takes longer than this to replace a lost one is not waited for.
const LONGEST_RELOAD: Duration = Duration::from_secs(3);
/// A canary's turns shift after so many runs, or a client that repeats its inputs in a cycle could give
/// every bad one to the same version.
const RUNS_IN_PHASE: u64 = 64;

/// The models that a frontend offers. Clones share one list, which is replaced as a whole, so a
/// request never sees half of a change.
#[derive(Clone, Default)]
pub struct Catalog {
    contents: Arc<ArcSwap<Contents>>,
    /// By the same names as the `deadlines`.
    pub reloads: Arc<watch::Sender<BTreeMap<String, Reload>>>,
    /// The default deadlines that have been configured, by model. Proxies must hear of a change.
    pub deadlines: Arc<watch::Sender<BTreeMap<String, Option<Duration>>>>,
    /// The versions that this frontend has of each model. Proxies must hear of a change.
    pub stocks: Arc<watch::Sender<Inventory>>,
}

#[derive(Default)]
struct Contents {
    models: BTreeMap<String, Arc<Model>>,
    /// Deployed, but with no version loaded here.
    missing: Vec<String>,
}

/// A model whose version has just gone, as in a restore, before the next has been loaded.
#[derive(Clone, Copy)]
pub struct Reload {
    pub expected_by: Instant,
    /// The default that it had, if one was configured.
    pub deadline: Option<Duration>,
}

/// The versions of one model.
pub struct Model {
    pub served: Served,
    versions: BTreeMap<String, Arc<Bundle>>,
    /// Counts the requests that named no version while there was a canary.
    turn: AtomicU64,
    /// Says where among each [`RUNS_IN_PHASE`] the canary's turns fall.
    phases: RandomState,
}

#[derive(Debug, thiserror::Error)]
pub enum NotFound {
    #[error("this frontend has no model yet; retry later, or run `tailcut deploy`")]
    Empty,
    #[error("this frontend has not loaded `{model}`; retry later, and `tailcut status` says why")]
    Unloaded { model: String },
    #[error("there are several models; name one: /v2/models/{model}/classify")]
    Several { model: String },
    #[error("there is no model `{model:.64}`; ask for one of: {known}")]
    Model { model: String, known: String },
    #[error(
        "`{model}` has no version `{version:.64}`; leave the version out, or use one of: {known}"
    )]
    Version { model: String, version: String, known: String },
}

impl From<NotFound> for Error {
    fn from(missing: NotFound) -> Self {
        let reason = match missing {
            NotFound::Empty | NotFound::Unloaded { .. } => Reason::Refused(Refusal::Unavailable),
            NotFound::Model { .. } | NotFound::Several { .. } => Reason::UnknownModel,
            NotFound::Version { .. } => Reason::UnknownVersion,
        };
        Self::new(reason, missing.to_string())
    }
}

impl Model {
    fn new(served: &Served) -> Self {
        let versions = (served.other.iter().chain([&served.default]))
            .map(|bundle| (bundle.manifest().version.clone(), bundle.clone()))
            .collect();
        Self { served: served.clone(), versions, turn: 0.into(), phases: RandomState::new() }
    }

    /// The bundle for one request, all of its rows included. If that names no version, it gets the
    /// `preferred` one while there is such.
    pub fn resolve(
        &self,
        version: Option<&str>,
        preferred: Option<Digest>,
    ) -> Result<Arc<Bundle>, NotFound> {
        let Some(version) = version else {
            let find = |digest| self.versions.values().find(|it| it.digest() == digest);
            return Ok(preferred.and_then(find).unwrap_or_else(|| self.choose()).clone());
        };
        self.versions.get(version).cloned().ok_or_else(|| NotFound::Version {
            model: self.served.default.manifest().model.clone(),
            version: version.into(),
            known: names(&self.versions),
        })
    }

    /// The canary gets its share in runs of k requests. One here and one there would each end up
    /// in a group of its own, at twice the work.
    fn choose(&self) -> &Arc<Bundle> {
        let Served { default, other: Some(canary), canary_share, trial, .. } = &self.served else {
            return &self.served.default;
        };
        if trial.as_ref().is_some_and(|it| it.is_paused()) {
            return default;
        }
        let run = self.turn.fetch_add(1, Relaxed) / canary.manifest().code.k as u64;
        let phase = f64::from(self.phases.hash_one(run / RUNS_IN_PHASE) as u16) / 65536.0;
        let owed = |runs: u64| (runs as f64 * canary_share + phase) as u64;
        if owed(run + 1) > owed(run) { canary } else { default }
    }
}

impl Catalog {
    /// Requests under way keep the bundle that they were given.
    pub fn replace(&self, models: &[Served], missing: &[String]) {
        let name = |served: &Served| served.default.manifest().model.clone();
        let oldest = models.iter().filter(|it| it.is_oldest).map(|it| (String::new(), it));
        let all = models.iter().map(|it| (name(it), it)).chain(oldest);
        let new = BTreeMap::from_iter(all.map(|(name, it)| (name, it.defaults.deadline())));
        let before = self.deadlines.borrow().clone();
        self.deadlines.send_if_modified(|old| std::mem::replace(old, new) != *old);
        let expected_by = Instant::now() + LONGEST_RELOAD;
        let mut reloads = self.reloads.borrow().clone();
        reloads.extend(
            before.into_iter().map(|(it, deadline)| (it, Reload { expected_by, deadline })),
        );
        let lacks_oldest = !missing.is_empty() && !models.iter().any(|it| it.is_oldest);
        reloads.retain(|name, _| missing.contains(name) || name.is_empty() && lacks_oldest);
        // A reload begins before its model goes, and ends after that is back.
        self.reloads.send_modify(|it| it.extend(reloads.clone()));
        let named = |served: &Served| (name(served), Arc::new(Model::new(served)));
        let (models, missing) = (models.iter().map(named).collect(), missing.to_vec());
        self.contents.store(Arc::new(Contents { models, missing }));
        self.reloads.send_replace(reloads);
    }

    /// Follows [`replace`](Self::replace), with the settings of the models that there are or were.
    pub fn take_stock(&self, settings: &BTreeMap<String, Settings>) {
        let Contents { models, missing } = &**self.contents.load();
        let gone = settings.iter().filter(|(name, it)| it.undeployed && !missing.contains(name));
        let stock = |name: &String| {
            let epoch = settings.get(name).map_or(0, |it| it.epoch);
            (name.clone(), Versions { epoch, versions: self.versions(name) })
        };
        let new = Inventory::from_iter(models.keys().chain(gone.map(|(name, _)| name)).map(stock));
        self.stocks.send_if_modified(|old| std::mem::replace(old, new) != *old);
    }

    pub fn model(&self, name: &str) -> Result<Arc<Model>, NotFound> {
        let Contents { models, missing } = &**self.contents.load();
        models.get(name).cloned().ok_or_else(|| match name.to_owned() {
            model if missing.contains(&model) => NotFound::Unloaded { model },
            _ if models.is_empty() => NotFound::Empty,
            model => NotFound::Model { model, known: names(models) },
        })
    }

    pub fn resolve(&self, model: &str, version: Option<&str>) -> Result<Arc<Bundle>, NotFound> {
        self.model(model)?.resolve(version, None)
    }

    /// The model for a request that names none. Deploying another does not change it.
    pub fn oldest(&self) -> Result<String, NotFound> {
        let Contents { models, missing } = &**self.contents.load();
        let oldest = models.iter().find(|(_, it)| it.served.is_oldest);
        match (oldest, missing.first(), models.keys().next()) {
            (Some((model, _)), ..) => Ok(model.clone()),
            (_, Some(model), _) => Err(NotFound::Unloaded { model: model.clone() }),
            (_, _, Some(model)) => Err(NotFound::Several { model: model.clone() }),
            _ => Err(NotFound::Empty),
        }
    }

    /// The default version of every model.
    pub fn defaults(&self) -> Vec<Arc<Bundle>> {
        self.contents.load().models.values().map(|model| model.served.default.clone()).collect()
    }

    /// Every version that a request may name.
    pub fn all(&self) -> Vec<Arc<Bundle>> {
        self.contents.load().models.values().flat_map(|it| it.versions.values().cloned()).collect()
    }

    pub fn rollouts(&self) -> Vec<RolloutState> {
        let state = |(name, model): (&String, &Arc<Model>)| {
            let Served { other, trial, outcome, .. } = &model.served;
            let canary = other.as_ref().zip(trial.as_ref());
            let canary = canary.map(|(new, it)| (new.manifest().version.clone(), it.is_paused()));
            let rolled_back = match outcome.clone() {
                Some(Outcome::RolledBack { version, reason }) => Some((version, reason)),
                _ => None,
            };
            RolloutState { model: name.clone(), canary, rolled_back }
        };
        self.contents.load().models.iter().map(state).collect()
    }

    pub fn missing(&self) -> Vec<String> {
        self.contents.load().missing.clone()
    }

    pub fn versions(&self, model: &str) -> Vec<String> {
        self.model(model).map(|model| model.versions.keys().cloned().collect()).unwrap_or_default()
    }
}

fn names<T>(map: &BTreeMap<String, T>) -> String {
    map.keys().map(String::as_str).collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_canary_gets_its_share_in_whole_groups_and_a_pin_overrides_it() {
        let demo = |version| format!("{}/../../demo/bundles/{version}", env!("CARGO_MANIFEST_DIR"));
        let [default, canary] =
            [1, 2].map(|version| Arc::new(Bundle::open(demo(version)).unwrap()));
        let (k, catalog) = (canary.manifest().code.k, Catalog::default());
        let version = |pin| catalog.resolve("fashion", pin).unwrap().manifest().version.clone();
        for (canary_share, expected) in [(0.0, 0), (0.25, 256 * k), (1.0, 1024 * k)] {
            let other = Some(canary.clone());
            catalog
                .replace(&[Served { other, canary_share, ..Served::only(default.clone()) }], &[]);
            let drawn: String = (0..1024 * k).map(|_| version(None)).collect();
            assert_eq!(drawn.matches('2').count(), expected);
            assert!(drawn.trim_matches('2').split('1').all(|run| run.len() % k == 0));
            assert_eq!([version(Some("1")), version(Some("2"))], ["1", "2"]);
        }
    }
}
