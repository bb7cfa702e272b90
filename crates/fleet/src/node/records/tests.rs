use std::sync::Mutex;

use async_trait::async_trait;
use serde_json::json;

use super::*;
use crate::store::{Address, Entry, Lease};

fn model(name: &str) -> Model {
    let version = json!({"digest": "", "group_size": 1, "tensors": ""});
    Model::new(name, "1", serde_json::from_value(version).unwrap())
}

fn oldest_after(records: &mut Records, models: &[(&str, u64)], kept: &[(&str, u64)]) -> String {
    let record = |&(name, rank): &(&str, u64)| {
        (name.into(), json!(Model { rank, ..model(name) }).to_string())
    };
    let kept = kept.iter().map(|(name, rank)| (name, json!({"rank": rank})));
    let lasting = [(Lasting::KEY.into(), json!(BTreeMap::from_iter(kept)).to_string())];
    records.adopt(&models.iter().map(record).collect(), &Entries::new(), &lasting.into());
    Model::oldest(records.models.values()).unwrap().name.clone()
}

#[test]
fn models_keep_their_order_whichever_watch_lags_as_a_lost_store_is_filled_again() {
    let (a, b, new) = (("a", 0), ("b", 1), ("new", 2));
    let records = &mut Records::default();
    assert_eq!(oldest_after(records, &[a, b], &[a, b]), "a");
    assert_eq!(oldest_after(records, &[a, b], &[new]), "a");
    assert_eq!(oldest_after(records, &[new], &[new]), "a");
    assert_eq!(oldest_after(records, &[a, new], &[new]), "a");
    // It was undeployed and deployed again.
    assert_eq!(oldest_after(records, &[("a", 3), b, new], &[("a", 3), b, new]), "b");
}

/// Its first watch of the settings hears nothing after its first reading, as if it were still cut off.
struct Lagging {
    store: Arc<dyn Store>,
    stuck: Mutex<Option<watch::Receiver<View>>>,
}

#[async_trait]
impl Store for Lagging {
    async fn list_some(&self, _: Section, _: &str, _: usize) -> Result<Entries> {
        unreachable!("records are only watched")
    }

    async fn write_if(&self, _: &[Entry<'_>], _: &[Entry<'_>]) -> Result<bool> {
        unreachable!("records are only watched")
    }

    async fn grant(&self, _: Duration) -> Result<Lease> {
        unreachable!("records are only watched")
    }

    async fn put(&self, _: Section, _: &str, _: &str, _: Lease) -> Result<()> {
        unreachable!("records are only watched")
    }

    async fn renew(&self, _: Lease) -> Result<bool> {
        unreachable!("records are only watched")
    }

    fn watch(&self, section: Section) -> watch::Receiver<View> {
        let stuck = self.stuck.lock().unwrap().take_if(|_| section == Section::Settings);
        stuck.unwrap_or_else(|| self.store.watch(section))
    }
}

#[tokio::test]
async fn a_model_comes_with_the_settings_that_were_given_before_it_though_their_watch_lags() {
    let dir = tempfile::tempdir().unwrap();
    let store = Address::Folder(dir.path().into()).open().unwrap();
    let (first_reading, stuck) = watch::channel(View::default());
    first_reading.send_replace(View::default());
    let lagging = Arc::new(Lagging { store: store.clone(), stuck: Some(stuck).into() });
    let (sender, mut records) = watch::channel(Records::default());
    tokio::spawn(follow(lagging, Recalled::default(), sender));
    records.changed().await.unwrap();

    Settings::update(&*store, "a", |it| it.defaults.min_confidence = 0.5).await.unwrap();
    Model::update(&*store, "a", |_| Ok(model("a"))).await.unwrap();
    let records = records.wait_for(|it| !it.models.is_empty()).await.unwrap();
    assert_eq!(records.settings_of(&records.models["a"]).defaults.min_confidence, 0.5);
}
