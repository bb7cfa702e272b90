//! In a large fleet, a frontend finds a version's servers though none that it was dealt has it.

use std::collections::BTreeSet;
use std::sync::Arc;

use tailcut_core::Code;
use tailcut_core::frontend::{Event, LinkId, Policy};

use crate::harness::{Harness, ring_among};

const SERVERS: usize = 600;

/// Only the `holders` have the second version.
fn fleet(holders: impl Fn(&usize) -> bool) -> Harness {
    let mut h = Harness::new(Policy::Auto, 0, 1);
    h.without_second.extend((0..SERVERS).filter(|it| !holders(it)));
    let others = Vec::from_iter((1..200).map(|it| format!("f{it}")));
    let frontends = Vec::from_iter(others.iter().map(String::as_str).chain(["f"]));
    let ring = ring_among(&frontends, &Vec::from_iter(0..SERVERS));
    h.handle(Event::Fleet(Arc::new(
        ring.with_bundles(h.versions.iter().map(|it| it.digest()).collect()),
    )));
    h
}

/// No server speaks unasked, so the frontend has only its own timers.
fn wait(h: &mut Harness, ms: u64) {
    for _ in 0..ms / 10 {
        h.pause(10);
        if h.frontend.next_tick().is_some_and(|at| at.as_nanos() / 1_000_000 < h.now_ms()) {
            h.handle(Event::Tick);
        }
    }
}

fn open_links(h: &Harness) -> Vec<(LinkId, usize)> {
    let closed = BTreeSet::from_iter(h.disconnected.iter().map(|it| it.0));
    h.servers.iter().filter(|it| !closed.contains(it.0)).map(|(&link, &at)| (link, at)).collect()
}

fn holders_in_reach(h: &Harness) -> usize {
    open_links(h).iter().filter(|it| !h.without_second.contains(&it.1)).count()
}

#[test]
fn it_finds_enough_before_any_query_comes_and_then_rests() {
    let dealt = BTreeSet::from_iter(fleet(|_| true).servers.into_values());
    let h = &mut fleet(|it| it % 2 == 0 && !dealt.contains(it));
    wait(h, 10_000);
    assert_eq!((holders_in_reach(h), open_links(h).len()), (16, 32));
    assert_eq!(h.frontend.next_tick(), None);
}

#[test]
fn an_idle_frontend_replaces_servers_that_suspend_a_version_and_goes_back_when_they_resume() {
    let h = &mut fleet(|_| true);
    wait(h, 1000);
    let dealt = open_links(h);
    h.without_second.extend(dealt.iter().map(|it| it.1));
    dealt.iter().for_each(|it| h.offer(it.0));
    wait(h, 200);
    assert_eq!(holders_in_reach(h), 16);
    h.without_second.clear();
    dealt.iter().for_each(|it| h.offer(it.0));
    wait(h, 200);
    h.query(1);
    assert_eq!(open_links(h), dealt);
}

#[test]
fn queries_for_a_canary_that_one_server_has_find_it_within_ten_seconds() {
    for holder in (0..SERVERS).step_by(53) {
        let h = &mut fleet(|&it| it == holder);
        let canary = h.versions[1].clone();
        for input in 0..=10 {
            h.sent.clear();
            h.query_with(input, |query| query.code = canary.clone());
            h.sent.clone().iter().for_each(|it| h.complete(it));
            wait(h, 1000);
        }
        assert_eq!(h.jobs(10)[0].server, holder);
    }
}

#[test]
fn a_version_that_no_server_has_loaded_yet_costs_few_connections() {
    let h = &mut fleet(|_| false);
    wait(h, 9000);
    assert!(h.servers.len() <= 16 + 5 * 16 && open_links(h).len() <= 32, "{}", h.servers.len());
}
