//! What one event costs a frontend does not grow with the priorities, models or tenants that wait.

use std::sync::Arc;
use std::time::Duration;

use tailcut_core::Code;
use tailcut_core::frontend::{Policy, Priority, Tenant};
use tailcut_core::protocol::{Load, Update};

use crate::harness::{DIGESTS, Harness, LANES, Multiply};

const WAITING: i64 = 750;

/// Two full servers hold all of the models, and patient queries wait for each of them.
fn backlog(priorities: u64, models: u8) -> (Harness, Vec<Arc<Multiply>>) {
    let mut h = Harness::new(Policy::Resend, 2, 2);
    let codes = Vec::from_iter((1..=models).map(|version| Arc::new(Multiply::new(version))));
    for server in 0..2 {
        let bundles = codes.iter().map(|it| it.digest()).collect();
        h.tell(h.link_to(server), Update::Serving { lanes: LANES, bundles });
    }
    h.fill(1000);
    for input in 0..WAITING {
        h.query_with(input, |query| {
            query.code = codes[input as usize % codes.len()].clone();
            query.priority = Priority::of_triton(2 + input as u64 % priorities);
            query.deadline = query.deadline + Duration::from_secs(20);
        });
    }
    assert!(h.sent.is_empty() && h.outcomes.is_empty());
    (h, codes)
}

fn cost_of_a_heartbeat(priorities: u64, models: u8) -> usize {
    let (mut h, _codes) = backlog(priorities, models);
    DIGESTS.set(0);
    h.tell(h.link_to(0), Update::Heartbeat);
    DIGESTS.get()
}

#[test]
fn many_priorities_cost_no_more_than_one() {
    assert_eq!(cost_of_a_heartbeat(250, 1), cost_of_a_heartbeat(1, 1));
}

#[test]
fn a_hundred_models_cost_no_more_than_five_can() {
    assert!(cost_of_a_heartbeat(1, 100) <= 5 * cost_of_a_heartbeat(1, 1));
}

#[test]
fn many_tenants_cost_no_more_than_seven_can() {
    let mut h = Harness::new(Policy::Resend, 2, 2);
    h.fill(1000);
    for input in 0..WAITING {
        h.query_with(input, |query| {
            query.tenant = Tenant(input as u64 % 250);
            query.deadline = query.deadline + Duration::from_secs(20);
        });
    }
    DIGESTS.set(0);
    h.tell(h.link_to(0), Update::Heartbeat);
    let cost = DIGESTS.get();
    assert!(h.sent.is_empty() && cost <= 7 * cost_of_a_heartbeat(1, 1));
}

#[test]
fn the_least_urgent_of_many_models_gets_the_lanes_that_no_other_can_use() {
    let (mut h, codes) = backlog(1, 30);
    let (link, last) = (h.link_to(0), codes[29].digest());
    h.load = Load::default();
    h.tell(link, Update::Serving { lanes: LANES, bundles: vec![last] });
    let links = [link, h.link_to(1)];
    h.run_until(h.now_ms() + 31, &links);
    assert_eq!(Vec::from_iter(h.sent.iter().map(|it| it.job.bundle)), [last; LANES as usize]);
}
