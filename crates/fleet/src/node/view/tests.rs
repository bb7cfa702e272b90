use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use serde_json::json;
use tokio::sync::watch;

use super::*;
use crate::node::context::Context;
use crate::node::host::Host;
use crate::node::sync::follow_store;
use crate::records::metadata::Metadata;
use crate::session::Registered;
use crate::store::{Address, Entries, Entry, Lease, Section, Snapshot, Store};

fn model(name: &str) -> Model {
    Model::new(name, "1", Version::default())
}

fn oldest_after(
    view: &mut View,
    key: &StoreKey,
    models: &[(&str, u64)],
    kept: &[(&str, u64)],
) -> String {
    let record = |&(name, rank): &(&str, u64)| {
        (name.into(), json!(Model { rank, ..model(name) }).to_string())
    };
    let kept = BTreeMap::from_iter(kept.iter().map(|(name, rank)| (name, json!({"rank": rank}))));
    let metadata = [(Metadata::KEY, json!(kept)), (StoreKey::KEY, json!(key))];
    let metadata = metadata.map(|(key, json)| (key.into(), json.to_string())).into();
    let models = models.iter().map(record).collect();
    view.adopt(&Contents::of(&Snapshot { models, metadata, ..Snapshot::default() }));
    view.oldest.clone().unwrap()
}

#[test]
fn models_keep_their_order_at_every_write_as_a_lost_store_is_filled_again() {
    let [lost, key] = &[(); 2].map(|()| StoreKey::for_next_order(None, None).unwrap());
    let (a, b, new) = (("a", 0), ("b", 1), ("new", 2));
    let view = &mut View::default();
    assert_eq!(oldest_after(view, lost, &[a, b], &[a, b]), "a");
    assert_eq!(oldest_after(&mut view.clone(), key, &[("b", 0)], &[("b", 0)]), "a");
    assert_eq!(oldest_after(view, key, &[a, b], &[new]), "a");
    assert_eq!(oldest_after(view, key, &[new], &[new]), "a");
    assert_eq!(oldest_after(view, key, &[a, new], &[new]), "a");
    assert_eq!(oldest_after(view, key, &[a, b, new], &[a, b, new]), "a");
    // It was undeployed and deployed again.
    assert_eq!(oldest_after(view, key, &[("a", 3), b, new], &[("a", 3), b, new]), "b");
}

/// Its first watch of the settings hears nothing after its first reading, as if it were still cut off.
struct Lagging {
    store: Arc<dyn Store>,
    stuck: Mutex<Option<watch::Receiver<Entries>>>,
}

#[async_trait]
impl Store for Lagging {
    async fn list_some(&self, section: Section, start: &str, most: usize) -> Result<Entries> {
        self.store.list_some(section, start, most).await
    }

    async fn write_if(&self, _: &[Entry<'_>], _: &[Entry<'_>]) -> Result<bool> {
        unreachable!("records are only read")
    }

    async fn grant(&self, _: Duration) -> Result<Lease> {
        unreachable!("records are only read")
    }

    async fn put(&self, _: Section, _: &str, _: &str, _: Lease) -> Result<()> {
        unreachable!("records are only read")
    }

    async fn renew(&self, _: Lease) -> Result<bool> {
        unreachable!("records are only read")
    }

    fn watch(&self, section: Section, start: &str) -> watch::Receiver<Entries> {
        let stuck = self.stuck.lock().unwrap().take_if(|_| section == Section::Settings);
        stuck.unwrap_or_else(|| self.store.watch(section, start))
    }
}

struct Idle;

impl Host for Idle {}

#[tokio::test]
async fn a_model_comes_with_the_settings_that_were_given_before_it_though_their_watch_lags() {
    let dir = tempfile::tempdir().unwrap();
    let store = Address::Folder(dir.path().into()).open().unwrap();
    let (first_reading, stuck) = watch::channel(Entries::new());
    first_reading.send_replace(Entries::new());
    let lagging = Arc::new(Lagging { store: store.clone(), stuck: Some(stuck).into() });
    let bundles = Some(Arc::new([("a".into(), [String::new()].into())].into()));
    let registered = Registered { bundles, ..Registered::default() };
    let context = Context::of_server(lagging, Idle, registered);
    let mut view = context.view.subscribe();
    tokio::spawn(follow_store(context, Default::default()));
    view.changed().await.unwrap();

    Settings::update(&*store, "a", |it| it.defaults.min_confidence = 0.5).await.unwrap();
    Model::update(&*store, "a", |_| Ok(model("a"))).await.unwrap();
    let view = view.wait_for(|it| !it.models.is_empty()).await.unwrap();
    assert_eq!(view.settings_of(&view.models["a"]).defaults.min_confidence, 0.5);
}
