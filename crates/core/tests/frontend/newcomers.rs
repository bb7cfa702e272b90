//! What a frontend does with servers that only another frontend can try on a verdict's input.

use tailcut_core::frontend::Event;

use crate::harness::Harness;
use crate::verdicts::{accuser, fleet, list, serve};

/// Another frontend has outvoted the last of its servers.
fn bystander(servers: usize) -> Harness {
    let mut h = fleet(servers);
    h.handle(Event::Suspects(accuser(servers, servers - 1).shared));
    h
}

/// How many of the next queries, one each 10 ms, these servers answer.
fn answered_by(h: &mut Harness, servers: std::ops::Range<usize>, queries: usize) -> usize {
    serve(h, queries, |server, _| servers.contains(&server)).0
}

#[test]
fn a_newcomer_waits_for_a_second_while_an_accused_server_is_missing() {
    let h = &mut bystander(5);
    list(h, &[0, 1, 2, 3, 5]);
    assert_eq!(answered_by(h, 5..6, 95), 0, "it answered");
    assert!(answered_by(h, 5..6, 50) > 0, "it still waits");
}

#[test]
fn that_second_begins_once_it_can_be_tried() {
    let h = &mut bystander(5);
    h.dead = vec![5];
    list(h, &[0, 1, 2, 3, 5]);
    serve(h, 300, |_, _| false);
    h.dead.clear();
    while !h.servers.values().any(|&it| it == 5) {
        h.run_until(h.now_ms() + 1, &[]);
    }
    assert_eq!(answered_by(h, 5..6, 90), 0, "it answered");
}

#[test]
fn and_it_passes_at_an_idle_frontend_too() {
    let h = &mut bystander(5);
    list(h, &[0, 1, 2, 3, 5]);
    h.run_until(h.now_ms() + 1200, &[]);
    assert!(h.frontend.next_tick().is_none());
    assert!(answered_by(h, 5..6, 30) > 0, "it still waits");
}

#[test]
fn none_waits_while_the_accused_is_there_or_if_it_is_needed() {
    for members in [&[0, 1, 2, 3, 4, 5][..], &[0, 5], &[5]] {
        let h = &mut bystander(5);
        list(h, members);
        assert!(answered_by(h, 5..6, 50) > 0, "it waits among {members:?}");
    }
}

#[test]
fn nor_if_the_others_are_lost_meanwhile() {
    let h = &mut bystander(5);
    list(h, &[0, 1, 2, 3, 5]);
    h.dead = Vec::from_iter(0..4);
    let links = h.servers.clone().into_iter().filter(|(_, server)| *server < 4);
    links.for_each(|(link, _)| h.handle(Event::LinkDown(link)));
    assert_eq!(serve(h, 50, |_, _| false), (0, 0));
}

/// To hold them all back could leave too few for the load.
#[test]
#[should_panic(expected = "they answered")]
fn known_issue_each_of_many_newcomers_waits() {
    let h = &mut bystander(5);
    list(h, &[0, 1, 2, 3, 5, 6, 7]);
    assert_eq!(answered_by(h, 5..8, 50), 0, "they answered");
}

/// Such a server does not say that it was outvoted, and the store takes half a second.
#[test]
#[should_panic(expected = "it answered")]
fn known_issue_a_verdict_on_a_server_of_an_older_release_holds_at_once_at_the_other_frontends() {
    let (first, h) = (accuser(5, 4), &mut fleet(5));
    let before_the_store = answered_by(h, 4..5, 50);
    h.handle(Event::Suspects(first.shared));
    assert_eq!(answered_by(h, 4..5, 50), 0, "the store's word does not hold");
    assert_eq!(before_the_store, 0, "it answered");
}
