//! Nodes following deployments, rollouts and each other.

use std::fs;
use std::time::Duration;

use tailcut_fleet::rollout::{Driver, Plan};
use tailcut_fleet::{Member, Outcome, Status};

use crate::harness::{Harness, SLOW_LOADS, demo, until};

on_both_stores!(
    frontends_see_servers_join_and_leave,
    a_late_goodbye_does_not_remove_the_successor,
    a_node_outlasts_a_namesake_that_stops_much_later,
    a_version_name_is_never_reused,
    a_rollout_moves_every_node_and_can_be_undone,
    a_rollout_survives_its_drivers,
    a_version_that_fails_to_load_stops_its_rollout,
    a_damaged_copy_in_the_bundle_store_is_refused_and_can_be_mended,
    a_server_catches_up_whatever_is_on_its_disk,
    models_roll_out_independently,
);

async fn frontends_see_servers_join_and_leave(fleet: &Harness) {
    let early = fleet.server("early").await;
    let frontend = fleet.frontend("f").await;
    assert!(frontend.routes_to("early"));
    let _late = fleet.server("late").await;
    until("the new server is routed to", async || frontend.routes_to("late")).await;
    early.node.leave().await;
    until("the old one is not", async || !frontend.routes_to("early")).await;
    assert_eq!(Status::read(&*fleet.store).await.unwrap().servers, 1);
}

async fn a_late_goodbye_does_not_remove_the_successor(fleet: &Harness) {
    let (old, _new) = (fleet.server("s").await, fleet.server("s").await);
    old.node.leave().await;
    let frontend = fleet.frontend("f").await;
    until("the successor is routed to", async || frontend.routes_to("s")).await;
}

async fn a_node_outlasts_a_namesake_that_stops_much_later(fleet: &Harness) {
    let (old, _new) = (fleet.server("s").await, fleet.server("s").await);
    // Until the new one has renewed its lease.
    tokio::time::sleep(Duration::from_secs(7)).await;
    old.node.leave().await;
    let frontend = fleet.frontend("f").await;
    until("the successor is routed to", async || frontend.routes_to("s")).await;
    until("it is listed", async || Status::read(&*fleet.store).await.unwrap().servers == 1).await;
}

#[tokio::test]
async fn a_goodbye_leaves_a_successor_at_another_address_alone() {
    let fleet = Harness::folder();
    let old = fleet.server("s").await;
    let _new = fleet.launch(Member::server("s", "elsewhere:1", "s")).joined().await;
    old.node.leave().await;
    assert_eq!(Status::read(&*fleet.store).await.unwrap().servers, 1);
}

async fn a_version_name_is_never_reused(fleet: &Harness) {
    let first = fleet.deploy(&demo("1")).await.unwrap();
    assert_eq!(fleet.deploy(&demo("1")).await.unwrap(), first);
    let error = fleet.deploy(&fleet.renamed("2", "fashion", "1")).await.unwrap_err();
    assert!(error.to_string().contains("never reused"), "{error}");

    let rivals = ["1", "2"].map(|source| fleet.renamed(source, "fashion", "3"));
    let (a, b) = tokio::join!(fleet.deploy(&rivals[0]), fleet.deploy(&rivals[1]));
    assert_ne!(a.is_ok(), b.is_ok());
    let winner = &rivals[usize::from(b.is_ok())];
    assert_eq!(fleet.model().await.versions["3"].digest, winner.digest().to_string());
}

async fn a_rollout_moves_every_node_and_can_be_undone(fleet: &Harness) {
    fleet.deploy(&demo("1")).await.unwrap();
    let (server, frontend) = (fleet.server("s").await, fleet.frontend("f").await);
    fleet.deploy(&demo("2")).await.unwrap();
    fleet.start("2").await;
    frontend.serves("fashion:1+2@0.1").await;
    assert!(server.serving().starts_with("fashion:1+2"), "traffic moved before the server loaded");
    fleet.order(|model| model.canary(0.5)).await;
    frontend.serves("fashion:1+2@0.5").await;

    fleet.order(|model| model.promote()).await;
    assert_eq!(fleet.rollout_ends().await.current, "2");
    server.serves("fashion:2").await;
    fleet.order(|model| model.roll_back(1)).await;
    assert_eq!(fleet.rollout_ends().await.current, "1");
    frontend.serves("fashion:1").await;
}

/// Each step is taken by two new drivers at once, which are then thrown away.
async fn a_rollout_survives_its_drivers(fleet: &Harness) {
    fleet.deploy(&demo("1")).await.unwrap();
    let before = fleet.deploy(&demo("2")).await.unwrap();
    let server = fleet.server("s").await;
    fleet.order(|model| model.start("2", Plan { hold_s: Some(0), ..Plan::DEFAULT }, 1)).await;
    until("the rollout ends", async || {
        let [mut one, mut other] =
            [(); 2].map(|()| Driver::new(tailcut_secure::Dialer::new(None).unwrap()));
        let _ = tokio::join!(one.step(&*fleet.store), other.step(&*fleet.store));
        fleet.model().await.rollout.is_none()
    })
    .await;
    assert_eq!(fleet.model().await.epoch, before.epoch + 3, "a step was taken twice");
    server.serves("fashion:2").await;
}

async fn a_version_that_fails_to_load_stops_its_rollout(fleet: &Harness) {
    fleet.deploy(&demo("1")).await.unwrap();
    let (server, frontend) = (fleet.server("s").await, fleet.frontend("f").await);
    fleet.deploy(&fleet.renamed("2", "fashion", "broken")).await.unwrap();
    fleet.start("broken").await;
    let Some(Outcome::RolledBack { reason, .. }) = fleet.rollout_ends().await.outcome else {
        panic!("it did not roll back");
    };
    assert!(reason.contains("unknown operator"), "{reason}");
    assert_eq!([server.serving(), frontend.serving()], ["fashion:1"; 2]);
}

async fn a_damaged_copy_in_the_bundle_store_is_refused_and_can_be_mended(fleet: &Harness) {
    fleet.deploy(&demo("1")).await.unwrap();
    let (_server, frontend) = (fleet.server("s").await, fleet.frontend("f").await);
    fleet.deploy(&demo("2")).await.unwrap();
    let stored = fleet.bundle_store().join(demo("2").digest().to_string());
    fs::copy(demo("1").dir().join("parity.onnx"), stored.join("parity.onnx")).unwrap();
    fleet.start("2").await;
    let ended = fleet.rollout_ends().await;
    assert!(format!("{:?}", ended.outcome).contains("parity.onnx"), "{ended:?}");

    fleet.deploy(&demo("2")).await.unwrap();
    fleet.start("2").await;
    frontend.serves("fashion:1+2@0.1").await;
}

async fn a_server_catches_up_whatever_is_on_its_disk(fleet: &Harness) {
    fleet.deploy(&demo("1")).await.unwrap();
    fleet.server("old").await.node.leave().await;
    let (_server, _frontend) = (fleet.server("s").await, fleet.frontend("f").await);
    fleet.deploy(&demo("2")).await.unwrap();
    fleet.start("2").await;
    fleet.order(|model| model.promote()).await;
    fleet.rollout_ends().await;

    // One disk has a damaged file. Another has a sound bundle, but not the one that it claims.
    let digest = demo("2").digest().to_string();
    for (name, source) in [("damaged", "2"), ("swapped", "1")] {
        let dir = fleet.cache(name).join(&digest);
        fs::create_dir_all(&dir).unwrap();
        for file in ["manifest.json", "model.onnx", "parity.onnx"] {
            fs::copy(demo(source).dir().join(file), dir.join(file)).unwrap();
        }
    }
    fs::write(fleet.cache("damaged").join(&digest).join("model.onnx"), "rot").unwrap();
    for name in ["empty", "old", "damaged", "swapped"] {
        assert_eq!(fleet.server(name).await.serving(), "fashion:2", "{name}");
    }
}

async fn models_roll_out_independently(fleet: &Harness) {
    fleet.deploy(&demo("1")).await.unwrap();
    fleet.deploy(&fleet.renamed("1", "bad", "broken")).await.unwrap();
    let (_server, frontend) = (fleet.server("s").await, fleet.frontend("f").await);
    fleet.deploy(&fleet.renamed("2", "shoes", "1")).await.unwrap();
    fleet.deploy(&demo("2")).await.unwrap();
    fleet.start("2").await;
    frontend.serves("fashion:1+2@0.1 shoes:1").await;
}

#[tokio::test]
async fn a_server_that_cannot_fetch_does_not_join_and_status_says_why() {
    let fleet = Harness::folder();
    fleet.deploy(&demo("1")).await.unwrap();
    let frontend = fleet.frontend("f").await;
    let away = fleet.dir.path().join("unmounted");
    fs::rename(fleet.bundle_store(), &away).unwrap();
    let server = fleet.launch(Member::server("s", "s:1", "rack"));
    let status = async || Status::read(&*fleet.store).await.unwrap().to_string();
    until("a warning", async || status().await.contains("does not load on 1 of")).await;
    assert!(!frontend.routes_to("s"));

    fs::rename(away, fleet.bundle_store()).unwrap();
    assert_eq!(server.joined().await.serving(), "fashion:1");
}

#[tokio::test]
async fn a_server_serves_its_quick_model_but_is_not_ready_until_its_slow_one_has_loaded() {
    let (fleet, held_up) = (Harness::folder(), SLOW_LOADS.lock().await);
    fleet.deploy(&demo("1")).await.unwrap();
    fleet.deploy(&fleet.renamed("1", "shoes", "slow")).await.unwrap();
    let server = fleet.server("s").await;
    server.serves("fashion:1").await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(!server.node.is_ready());

    drop(held_up);
    server.serves("fashion:1 shoes:slow").await;
    until("it is ready", async || server.node.is_ready()).await;
}

#[tokio::test]
async fn a_servers_counts_for_a_new_epoch_have_the_backend_that_it_has_just_lost() {
    let fleet = Harness::folder();
    fleet.deploy(&demo("1")).await.unwrap();
    fleet.deploy(&demo("2")).await.unwrap();
    let (server, _frontend) = (fleet.server("s").await, fleet.frontend("f").await);
    fleet.start("2").await;
    server.serves("fashion:1+2@0.1").await;

    server.lose_backend_quietly();
    let plan = Plan { hold_s: None, load_timeout_s: 1000, ..Plan::DEFAULT };
    fleet.order(|model| model.start("2", plan, 1)).await;
    let model = async || Status::read(&*fleet.store).await.unwrap().models.remove(0);
    until("its counts", async || model().await.trial.running.lost_backends == 1).await;
}
