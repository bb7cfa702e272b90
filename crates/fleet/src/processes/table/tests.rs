use super::*;
use crate::processes::Quorum;
use crate::store::{Address, Lease};

fn store() -> (Arc<dyn Store>, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Address::Folder(dir.path().into()).open().unwrap(), dir)
}

/// A server's name begins with `s`, and that of a frontend which needs two votes with `q`.
async fn vanish(store: &dyn Store, name: &str, digest: &str) {
    let kind = if name.starts_with('s') { Kind::Server } else { Kind::Frontend };
    let node = Member { kind, process: Some(name.into()), ..Member::frontend(name, name) };
    let bundles = Some(Arc::new([("m".into(), [digest.into()].into())].into()));
    let three = [node.clone(), node.clone(), node.clone()];
    let quorum = name.starts_with('q').then(|| Quorum::default().next(name, &three));
    let record =
        ProcessRecord { bundles, quorum, nonce: rand::random(), ..ProcessRecord::of(node) };
    let json = serde_json::to_string(&record).unwrap();
    store
        .put(Section::Reports, &ProcessRecord::key_of(&record.node), &json, Lease::NONE)
        .await
        .unwrap();
}

async fn pass_rounds(store: &dyn Store, rounds: u64) {
    for _ in 0..rounds {
        Processes::read(store).await.unwrap().end_round(store).await.unwrap();
    }
    Processes::read(store).await.unwrap().sweep(store, "").await.unwrap();
}

async fn recorded(store: &dyn Store) -> Vec<String> {
    Processes::read(store).await.unwrap().absent().map(|it| it.record.node.name.clone()).collect()
}

#[tokio::test]
async fn only_those_that_vanished_together_with_a_bundle_in_common_are_kept() {
    for (rounds, digest, kept) in [(ROUNDS_APART, "a", 2), (ROUNDS_APART + 1, "a", 0), (0, "b", 0)]
    {
        let (store, _dir) = store();
        vanish(&*store, "s", "a").await;
        pass_rounds(&*store, rounds).await;
        vanish(&*store, "f", digest).await;
        pass_rounds(&*store, ROUNDS_APART + 1).await;
        assert_eq!(recorded(&*store).await.len(), kept);
        assert!(Processes::read(&*store).await.unwrap().is_settled());
    }
}

#[tokio::test]
async fn minorities_do_not_pile_up() {
    let (store, _dir) = store();
    for loss in 0..3 {
        vanish(&*store, &format!("s{loss}"), "a").await;
        vanish(&*store, &format!("q{loss}"), "a").await;
        pass_rounds(&*store, ROUNDS_APART + 1).await;
    }
    assert!(recorded(&*store).await.is_empty());
}

#[tokio::test]
async fn voters_count_though_they_vanish_one_by_one_and_lack_the_bundle() {
    let (store, _dir) = store();
    for (name, digest) in [("s1", "b"), ("q", "a"), ("s2", "a")] {
        vanish(&*store, name, digest).await;
        pass_rounds(&*store, ROUNDS_APART).await;
    }
    pass_rounds(&*store, ROUNDS_APART).await;
    assert_eq!(recorded(&*store).await, ["q", "s1", "s2"]);
}

#[tokio::test]
async fn those_that_could_be_serving_are_kept_however_many_are_lost_after_them() {
    let (store, _dir) = store();
    for loss in 0..70 {
        vanish(&*store, &format!("s{loss}"), &loss.to_string()).await;
        vanish(&*store, &format!("f{loss}"), &loss.to_string()).await;
        pass_rounds(&*store, 1).await;
    }
    assert_eq!(recorded(&*store).await.len(), 140);
}

#[tokio::test]
async fn a_process_that_comes_back_during_a_sweep_keeps_its_record_and_no_other() {
    let (store, _dir) = store();
    vanish(&*store, "s-back", "a").await;
    vanish(&*store, "s-dead", "a").await;
    let mut processes = Processes::read(&*store).await.unwrap();
    vanish(&*store, "s-back", "a").await;
    processes.write_off_absent();
    processes.sweep(&*store, "").await.unwrap();
    assert_eq!(recorded(&*store).await, ["s-back"]);
}
