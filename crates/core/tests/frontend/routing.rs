//! Which server a job goes to, when several have room.

use std::collections::BTreeSet;
use std::time::Duration;

use tailcut_core::Code;
use tailcut_core::frontend::{LinkId, Policy};
use tailcut_core::protocol::{Load, Opening, Update};

use crate::harness::{Harness, LANES};

/// A frontend that has timed its model, and its links.
fn warm(servers: usize) -> (Harness, Vec<LinkId>) {
    let mut h = Harness::new(Policy::Plain, servers, servers);
    (0..servers as i64).for_each(|input| h.query(100 + input));
    let sent = std::mem::take(&mut h.sent);
    sent.iter().for_each(|sent| h.complete(sent));
    h.warm_up(20);
    let links = BTreeSet::from_iter(sent.iter().map(|sent| sent.link));
    (h, links.into_iter().collect())
}

#[test]
fn of_two_idle_servers_the_one_that_was_just_heard_from_is_chosen() {
    let (mut h, links) = warm(8);
    for (input, &link) in (1..).zip(&links) {
        h.pause(100);
        h.tell(link, Update::Heartbeat);
        h.query(input);
        assert_eq!(h.jobs(input)[0].link, link);
        h.answer(input);
    }
}

#[test]
fn an_album_shares_one_batch_only_where_a_larger_batch_is_no_slower() {
    for (crowding_percent, servers) in [(0, 1), (80, 4)] {
        let (mut h, links) = warm(4);
        for (wait_ms, &link) in (1..).zip(&links) {
            let wait = Duration::from_millis(wait_ms);
            let opening = Some(Opening { wait, room: LANES, is_batch: true });
            h.load = Load { crowding_percent, opening, busy_percent: 20, ..Load::default() };
            h.tell(link, Update::Heartbeat);
        }
        (1..=4).for_each(|input| h.query(input));
        assert_eq!(BTreeSet::from_iter(h.sent.iter().map(|sent| sent.link)).len(), servers);
    }
}

#[test]
fn a_server_that_is_not_heard_from_may_have_come_free_or_been_taken() {
    // The first of two servers of one lane is not heard from for a turn. The second is free so soon.
    for (wait_ms, chosen) in [(15, 0), (3, 1)] {
        let (mut h, links) = warm(2);
        let bundles = vec![h.versions[0].digest()];
        for (link, wait_ms) in [(links[0], 0), (links[1], wait_ms)] {
            let opening =
                Opening { wait: Duration::from_millis(wait_ms), room: 1, is_batch: false };
            h.load = Load { others: 1, opening: Some(opening), ..Load::default() };
            h.pause(20);
            h.tell(link, Update::Serving { lanes: 1, bundles: bundles.clone() });
            (0..50).for_each(|_| h.tell(link, Update::Heartbeat));
        }
        h.query(1);
        assert_eq!(h.jobs(1)[0].link, links[chosen]);
    }
}
