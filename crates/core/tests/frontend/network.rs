//! Servers that are a long way off.

use std::time::Duration;

use tailcut_core::Code;
use tailcut_core::frontend::{LinkId, Policy};
use tailcut_core::protocol::{Load, Opening, Update};

use crate::harness::{Harness, Sent};

const ROUND_TRIP_MS: u64 = 8;

/// Two servers, whose jobs take 20 ms there and back.
fn far_away(policy: Policy) -> (Harness, Vec<LinkId>) {
    let mut h = Harness::new(policy, 2, 2);
    h.round_trip = Duration::from_millis(ROUND_TRIP_MS);
    h.warm_up(20);
    let links = h.servers.keys().copied().collect();
    (h, links)
}

/// The server has one lane, which another frontend's job holds for this long.
fn report(h: &mut Harness, link: LinkId, wait_ms: u64) {
    let opening = Opening { wait: Duration::from_millis(wait_ms), room: 1, is_batch: false };
    h.load = Load { others: 1, opening: Some(opening), ..Load::default() };
    h.tell(link, Update::Serving { lanes: 1, bundles: vec![h.versions[0].digest()] });
}

#[test]
fn a_jobs_first_heartbeat_has_a_round_trip_longer_than_the_others() {
    let silence_borne_ms = |heard_for_ms| {
        let (mut h, _) = far_away(Policy::Resend);
        h.query_with(1, |query| query.deadline = query.deadline + Duration::from_millis(10));
        let first = h.sent[0].link;
        h.run_until(h.now_ms() + heard_for_ms, &[]);
        let last_heard_ms = h.now_ms();
        while h.jobs(1).len() < 2 && h.outcome(1).is_none() {
            h.run_until(h.now_ms() + 1, &[first]);
        }
        assert_eq!((h.jobs(1).len(), h.outcome(1)), (2, None), "it was not sent again in time");
        h.now_ms() - last_heard_ms
    };
    assert_eq!(silence_borne_ms(0), silence_borne_ms(ROUND_TRIP_MS) + ROUND_TRIP_MS);
}

#[test]
fn a_lane_that_opens_while_a_job_is_on_its_way_is_no_wait_and_leaving_it_must_be_worth_a_trip() {
    let patience_with = |wait_ms| {
        let (mut h, links) = far_away(Policy::Plain);
        links.iter().for_each(|&link| report(&mut h, link, wait_ms));
        h.query(1);
        h.sent[0].job.patience.as_millis() as u64
    };
    assert_eq!(patience_with(ROUND_TRIP_MS), patience_with(0));
    assert!(patience_with(0) >= ROUND_TRIP_MS + 5);
}

#[test]
fn a_job_that_crossed_a_report_still_counts() {
    let (mut h, links) = far_away(Policy::Plain);
    report(&mut h, links[0], 0);
    report(&mut h, links[1], ROUND_TRIP_MS + 10);
    h.query(1);
    h.pause(1);
    report(&mut h, links[0], 0);
    h.query(2);
    assert_eq!([h.jobs(1)[0].link, h.jobs(2)[0].link], links[..]);
}

#[test]
fn a_new_frontend_times_its_model_though_the_network_is_slower_than_its_first_guess() {
    let h = &mut Harness::new(Policy::Auto, 4, 4);
    h.round_trip = Duration::from_millis(4);
    for input in 0..40 {
        h.query_with(input, |query| query.exact_only = true);
        let Sent { link, job, .. } = h.sent[0].clone();
        // Its server's first word is a heartbeat, which comes a round trip after it was due.
        let first_word = h.now_ms() + 4 + job.heartbeat.unwrap().as_millis() as u64;
        h.run_until(first_word, &[link]);
        h.run_until(first_word + 5, &[]);
        let sent = std::mem::take(&mut h.sent);
        h.complete(&sent[0]);
        sent[1..].iter().for_each(|sent| h.turn_away(sent));
    }
    assert!(h.frontend.service_time(h.versions[0].digest()).is_some());
}
