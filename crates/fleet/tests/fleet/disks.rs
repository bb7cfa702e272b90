//! What stores and caches may remove from a disk, and what they must survive finding there.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, SystemTime};

use tailcut_fleet::rollout::Plan;
use tailcut_fleet::store::Section::{Members, Models, Reports};

use crate::harness::{Harness, demo, until};

const HOUR: Duration = Duration::from_secs(3600);

fn write_at(path: &Path, text: &str, time: SystemTime) {
    fs::write(path, text).unwrap();
    File::open(path).unwrap().set_modified(time).unwrap();
}

#[tokio::test]
async fn only_a_dead_nodes_keys_are_swept_and_not_by_reading() {
    let fleet = Harness::folder();
    let [dead, vectors, counts] = ["members/server-dead", "models/words.vec", "reports/counts.txt"]
        .map(|name| fleet.dir.path().join("store").join(name));
    for (path, text) in [(&dead, "7 12000\n{}"), (&vectors, "1 1\ncat 0.1"), (&counts, "9 5\n3 9")]
    {
        write_at(path, text, SystemTime::now() - HOUR);
    }
    for section in [Members, Models, Reports] {
        fleet.store.list(section).await.unwrap();
    }
    assert_eq!([&dead, &vectors, &counts].map(|path| path.exists()), [true; 3]);
    fleet.server("s").await;
    assert_eq!([&dead, &vectors, &counts].map(|path| path.exists()), [false, true, true]);
}

#[tokio::test]
async fn the_dead_are_not_kept_by_a_clock_that_is_set_back() {
    let fleet = Harness::folder();
    let _living = fleet.server("living").await;
    let members = fleet.dir.path().join("store/members");
    write_at(&members.join("server-dead"), "7 12000\n{}", SystemTime::now() + HOUR);
    let living = File::open(members.join("server-living")).unwrap();
    living.set_modified(SystemTime::now() + HOUR).unwrap();
    let listed = async || Vec::from_iter(fleet.store.list(Members).await.unwrap().into_keys());
    assert!(!listed().await.contains(&"server-dead".to_owned()));
    until("the living one is back", async || listed().await == ["server-living"]).await;
}

/// Rolls out so many versions that the cache has no room for the first, and waits for its sweep.
async fn outgrow_the_cache(fleet: &Harness, cache: &Path) {
    let _frontend = fleet.frontend("f").await;
    let later = ["2", "3", "4", "5", "6"].map(|version| fleet.renamed("2", "fashion", version));
    for bundle in &later {
        let elsewhere = fleet.dir.path().join("elsewhere");
        tailcut_fleet::deploy(&fleet.address, bundle, elsewhere.to_str()).await.unwrap();
        let plan = Plan { hold_s: Some(0), ..Plan::DEFAULT };
        fleet.order(|model| model.start(&bundle.manifest().version, plan, 1)).await;
        fleet.rollout_ends().await;
    }
    until("a sweep", async || !cache.join(later[0].digest_hex()).exists()).await;
}

#[tokio::test]
async fn a_cache_that_becomes_the_bundle_store_keeps_what_is_stored() {
    let fleet = Harness::folder();
    fleet.deploy(&demo("1")).await.unwrap();
    let (_server, cache) = (fleet.server("s").await, fleet.cache("s"));
    tailcut_fleet::deploy(&fleet.address, &demo("1"), cache.to_str()).await.unwrap();
    outgrow_the_cache(&fleet, &cache).await;
    assert!(cache.join(demo("1").digest_hex()).join("model.onnx").exists());
}

#[tokio::test]
async fn a_stored_bundle_that_an_older_cache_has_marked_is_kept() {
    let fleet = Harness::folder();
    let cache = fleet.cache("s");
    tailcut_fleet::deploy(&fleet.address, &demo("1"), cache.to_str()).await.unwrap();
    let stored = cache.join(demo("1").digest_hex());
    write_at(&stored.join(".in-use"), "", SystemTime::now() - HOUR);
    let _server = fleet.server("s").await;
    outgrow_the_cache(&fleet, &cache).await;
    assert!(stored.join("model.onnx").exists());
}

#[tokio::test]
async fn a_folder_that_changes_under_a_second_deploy_does_not_spoil_the_stored_copy() {
    let fleet = Harness::folder();
    let bundle = fleet.renamed("1", "fashion", "1");
    fleet.deploy(&bundle).await.unwrap();
    for file in ["model.onnx", "parity.onnx", "manifest.json"] {
        let (path, next_build) = (bundle.dir().join(file), demo("2").dir().join(file));
        let sound = fs::read(&path).unwrap();
        fs::copy(next_build, &path).unwrap();
        let error = fleet.deploy(&bundle).await.unwrap_err().to_string();
        let stored = fleet.bundle_store().join(bundle.digest_hex()).join(file);
        assert!(fs::read(stored).unwrap() == sound, "`{file}` was overwritten");
        assert!(error.contains("has changed since"), "{error}");
        fs::write(path, sound).unwrap();
    }
}
