//! Which bundle answers a request.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use tailcut_bundle::Bundle;

/// The models that a frontend offers. Clones share one list, which is replaced as a whole, so a
/// request never sees half of a change.
#[derive(Clone, Default)]
pub struct Catalog {
    models: Arc<ArcSwap<BTreeMap<String, Model>>>,
}

/// The versions of one model.
#[derive(Clone)]
pub struct Model {
    default: Arc<Bundle>,
    versions: BTreeMap<String, Arc<Bundle>>,
}

#[derive(Debug, thiserror::Error)]
pub enum NotFound {
    #[error("this frontend has no model yet; retry later, or publish one")]
    Empty,
    #[error("there is no model `{model:.64}`; ask for one of: {known}")]
    Model { model: String, known: String },
    #[error(
        "`{model}` has no version `{version:.64}`; leave the version out, or use one of: {known}"
    )]
    Version { model: String, version: String, known: String },
}

impl Model {
    /// `default` answers requests that name no version. `others` may include it.
    pub fn new(default: Arc<Bundle>, others: impl IntoIterator<Item = Arc<Bundle>>) -> Self {
        let versions = others
            .into_iter()
            .chain([default.clone()])
            .map(|bundle| (bundle.manifest().version.clone(), bundle))
            .collect();
        Self { default, versions }
    }
}

impl Catalog {
    /// A catalog of one model in one version.
    pub fn single(bundle: Arc<Bundle>) -> Self {
        let catalog = Self::default();
        catalog.replace([Model::new(bundle, [])]);
        catalog
    }

    /// Requests under way keep the bundle that they were given.
    pub fn replace(&self, models: impl IntoIterator<Item = Model>) {
        let named = |model: Model| (model.default.manifest().model.clone(), model);
        self.models.store(Arc::new(models.into_iter().map(named).collect()));
    }

    /// The bundle for one request, all of its rows included.
    pub fn resolve(&self, model: &str, version: Option<&str>) -> Result<Arc<Bundle>, NotFound> {
        let models = self.models.load();
        if models.is_empty() {
            return Err(NotFound::Empty);
        }
        let Some(entry) = models.get(model) else {
            return Err(NotFound::Model { model: model.into(), known: names(&models) });
        };
        let Some(version) = version else { return Ok(entry.default.clone()) };
        entry.versions.get(version).cloned().ok_or_else(|| NotFound::Version {
            model: model.into(),
            version: version.into(),
            known: names(&entry.versions),
        })
    }

    /// The default version of every model.
    pub fn defaults(&self) -> Vec<Arc<Bundle>> {
        self.models.load().values().map(|model| model.default.clone()).collect()
    }

    pub fn versions(&self, model: &str) -> Vec<String> {
        let models = self.models.load();
        models.get(model).map(|model| model.versions.keys().cloned().collect()).unwrap_or_default()
    }
}

fn names<T>(map: &BTreeMap<String, T>) -> String {
    map.keys().map(String::as_str).collect::<Vec<_>>().join(", ")
}
