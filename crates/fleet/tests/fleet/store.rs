//! What both stores must do.

use std::time::Duration;

use futures::future::join_all;
use tailcut_fleet::store::Entries;
use tailcut_fleet::store::Section::{Members, Metadata, Models};
use tokio::sync::watch::Receiver;

use crate::harness::{Harness, PATIENCE, until};

on_both_stores!(
    racing_swaps_lose_no_write,
    a_write_holds_only_if_every_key_that_it_read_is_unchanged,
    a_key_lasts_as_long_as_its_lease,
    a_key_belongs_to_the_lease_that_wrote_it_last,
);

/// A watch, and the section as it has told it so far.
pub struct Mirror(pub Receiver<Entries>, pub Entries);

impl Mirror {
    pub async fn shows(&mut self, key: &str, value: Option<&str>) {
        let follow = async {
            while self.1.get(key).map(String::as_str) != value {
                self.0.changed().await.unwrap();
                self.1 = self.0.borrow_and_update().clone();
            }
        };
        let shown = tokio::time::timeout(PATIENCE, follow).await;
        assert!(shown.is_ok(), "the watch never showed {key} = {value:?}");
    }
}

async fn racing_swaps_lose_no_write(fleet: &Harness) {
    let mut mirror = Mirror(fleet.store.watch(Models, ""), Entries::new());
    let writer = |name: char| {
        let store = fleet.address.open().unwrap();
        let append = async move {
            loop {
                let old = store.list(Models).await.unwrap().remove("log");
                let log = old.clone().unwrap_or_default();
                if log.matches(name).count() == 5 {
                    return;
                }
                store.swap(Models, "log", old.as_deref(), &format!("{log}{name}")).await.unwrap();
            }
        };
        let runtime = tokio::runtime::Handle::current();
        tokio::task::spawn_blocking(move || runtime.block_on(append))
    };
    join_all(('a'..='f').map(writer)).await.into_iter().for_each(Result::unwrap);

    let log = fleet.store.list(Models).await.unwrap().remove("log").unwrap();
    assert_eq!(log.len(), 30);
    assert!(!fleet.store.swap(Models, "log", None, "anew").await.unwrap());
    assert!(!fleet.store.swap(Models, "absent", Some(""), "anew").await.unwrap());
    mirror.shows("log", Some(&log)).await;
}

async fn a_write_holds_only_if_every_key_that_it_read_is_unchanged(fleet: &Harness) {
    let store = &fleet.store;
    assert!(store.swap(Models, "m", None, "1").await.unwrap());
    let writes = [(Metadata, "l", Some("2")), (Models, "m", None)];
    let stale = [(Metadata, "l", None), (Models, "m", None)];
    assert!(!store.write_if(&stale, &writes).await.unwrap());
    assert!(store.list(Metadata).await.unwrap().is_empty());

    let read = [(Metadata, "l", None), (Models, "m", Some("1"))];
    assert!(store.write_if(&read, &writes).await.unwrap());
    assert_eq!(store.list(Metadata).await.unwrap()["l"], "2");
    assert!(store.list(Models).await.unwrap().is_empty());
}

async fn a_key_lasts_as_long_as_its_lease(fleet: &Harness) {
    let store = &fleet.store;
    let mut mirror = Mirror(store.watch(Members, ""), Entries::new());
    let kept = store.grant(Duration::from_secs(5)).await.unwrap();
    store.put(Members, "kept", "1", kept).await.unwrap();
    let left = store.grant(Duration::from_secs(6)).await.unwrap();
    store.put(Members, "left", "2", left).await.unwrap();
    mirror.shows("left", Some("2")).await;

    until("the lease that is not renewed ends", async || {
        assert!(store.renew(kept).await.unwrap());
        !store.list(Members).await.unwrap().contains_key("left")
    })
    .await;
    mirror.shows("left", None).await;
    assert!(mirror.1.contains_key("kept"));
    assert!(!store.renew(left).await.unwrap());
}

/// A restarted node must not vanish when the lease of its former self ends.
async fn a_key_belongs_to_the_lease_that_wrote_it_last(fleet: &Harness) {
    let store = &fleet.store;
    let old = store.grant(Duration::from_secs(4)).await.unwrap();
    let new = store.grant(PATIENCE).await.unwrap();
    store.put(Members, "node", "old", old).await.unwrap();
    store.put(Members, "witness", "old", old).await.unwrap();
    store.put(Members, "node", "new", new).await.unwrap();
    until("the old lease ends", async || store.list(Members).await.unwrap().len() < 2).await;
    assert_eq!(store.list(Members).await.unwrap()["node"], "new");
}
