//! Queries that come with another frontend's receipt.

use std::sync::Arc;
use std::time::Duration;

use tailcut_core::frontend::{Claim, Event, Policy, Refusal, Ring, ServerId, ServerInfo, Tenant};
use tailcut_core::protocol::{Tag, Update};
use tailcut_core::{Digest, Point, Time};

use crate::harness::{Harness, Outcome};

const TAG: Tag = Tag([7; 16]);
const VERSION: Digest = Digest([1; 32]);

fn moved(servers: &[&str]) -> Harness {
    let mut harness = Harness::new(Policy::Plain, 100, 10);
    let servers = servers.iter().map(|address| ServerId::of(address)).collect();
    harness.query_with(10, |query| query.claim = Some(Claim { tag: TAG, servers }));
    harness
}

fn answer(harness: &mut Harness, asked: usize, found: Option<(Digest, i64)>) {
    harness.tell(harness.asked_to_collect[asked], Update::Collected { tag: TAG, found });
}

#[test]
fn the_output_comes_from_whichever_server_has_it_and_nothing_runs() {
    let mut harness = moved(&["50", "51"]);
    answer(&mut harness, 0, None);
    answer(&mut harness, 1, Some((VERSION, 10)));
    assert_eq!((harness.outcome(10), harness.sent.len()), (Some(&Outcome::Exact(10)), 0));
}

#[test]
fn collected_outputs_are_spot_checked() {
    let mut harness = Harness::new(Policy::Plain, 5, 5);
    for input in 1..=2000 {
        let claim = Claim { tag: TAG, servers: [ServerId::of("3")].into_iter().collect() };
        harness.query_with(input, |query| query.claim = Some(claim));
        answer(&mut harness, input as usize - 1, Some((VERSION, input)));
    }
    let stats = harness.frontend.status().stats;
    assert_eq!(stats.collected, 2000);
    assert!(stats.checks.agreed > 0, "none was compared");
}

#[test]
fn a_missing_or_unsound_output_is_computed_anew_and_kept_in_turn() {
    for found in [None, Some((Digest([2; 32]), 20)), Some((VERSION, -1))] {
        let mut harness = moved(&["50"]);
        answer(&mut harness, 0, found);
        assert_eq!(harness.outcome(10), None);
        assert_eq!(harness.jobs(10)[0].job.keep.map(|keep| keep.tag), Some(TAG));
    }
}

#[test]
fn a_query_takes_as_much_room_with_a_receipt_as_without() {
    let in_use = |harness: Harness| {
        let now = Time::ZERO + Duration::from_millis(harness.now_ms());
        harness.frontend.room(VERSION, now).unwrap().in_use
    };
    assert_eq!(in_use(moved(&["50"])), in_use(moved(&[])));
}

#[test]
fn a_receipt_cannot_make_us_dial_outside_the_fleet() {
    let harness = moved(&["evil.example:22"]);
    assert_eq!((harness.asked_to_collect.len(), harness.sent.len()), (0, 1));
}

#[test]
fn a_server_that_is_frozen_or_dead_is_not_waited_for() {
    let mut harness = moved(&["50"]);
    let link = harness.asked_to_collect[0];
    harness.run_until(31, &[link]);
    assert_eq!(harness.jobs(10).len(), 1);

    let mut harness = moved(&["50"]);
    harness.handle(Event::LinkDown(harness.asked_to_collect[0]));
    assert_eq!(harness.jobs(10).len(), 1);
}

#[test]
fn a_job_that_still_runs_is_waited_for_until_the_deadline() {
    let mut harness = moved(&["50"]);
    harness.run_until(59, &[]);
    let refused = Outcome::Refused(Refusal::Deadline);
    assert_eq!((harness.outcome(10), harness.sent.len()), (Some(&refused), 0));
    assert!(harness.frontend.is_idle());
}

#[test]
fn a_server_is_told_whose_output_it_keeps() {
    let mut harness = Harness::new(Policy::Plain, 5, 5);
    let claim = Some(Claim { tag: TAG, servers: [].into_iter().collect() });
    harness.query_with(10, |query| (query.claim, query.tenant) = (claim, Tenant(9)));
    assert_eq!(harness.sent[0].job.keep.map(|keep| keep.owner), Some(9));
}

#[test]
fn nothing_is_kept_for_a_stock_client() {
    let mut harness = Harness::new(Policy::Coded, 16, 8);
    [1, 10, 100, 1000].into_iter().for_each(|input| harness.query(input));
    assert!(harness.sent.iter().all(|sent| sent.job.keep.is_none()));
}

#[test]
fn a_frontend_that_proxies_use_links_to_the_servers_nearest_to_it_beforehand() {
    let mut harness = Harness::new(Policy::Plain, 100, 10);
    let mut nearest = Vec::from_iter(0..100_usize);
    let point = Point::of_frontend("f");
    nearest.sort_by_key(|it| point.distance(ServerId::of(&it.to_string()).point()));
    let server = |index: &usize| {
        let name = Arc::<str>::from(index.to_string());
        ServerInfo { address: name.clone(), rack: name.clone(), name, zone: Default::default() }
    };
    let frontends = (0..51).map(|index| format!("f{index}").into()).collect();
    harness
        .handle(Event::Fleet(Arc::new(Ring::new(nearest.iter().map(server).collect(), frontends))));
    let before = harness.servers.len();
    for input in 0..20 {
        let claim = Claim { tag: Tag([input; 16]), servers: [].into_iter().collect() };
        harness.query_with(input.into(), |query| query.claim = Some(claim));
        harness.run_until(20 * (u64::from(input) + 1), &[]);
    }
    let mut linked = Vec::from_iter(harness.servers.values().skip(before).copied());
    linked.sort_unstable();
    nearest[..10].sort_unstable();
    assert_eq!(linked, nearest[..10]);
}
