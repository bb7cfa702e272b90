//! Many queries of one input.

use std::time::Duration;

use tailcut_core::Role;
use tailcut_core::frontend::{Event, Policy};

use crate::harness::{Harness, Outcome};

const INPUT: i64 = 7;

fn ask(h: &mut Harness, clients: std::ops::Range<i64>, extra_s: u64) {
    for client in clients {
        h.query_with(client, |query| {
            (query.input, query.deadline) = (INPUT, query.deadline + Duration::from_secs(extra_s));
        });
    }
}

#[test]
fn one_query_reaches_three_servers_and_a_fourth_in_parity() {
    for policy in Policy::ALL {
        let h = &mut Harness::new(policy, 16, 4);
        h.warm_up(32);
        ask(h, 0..1, 5);
        let mut reached = 0;
        while h.outcome(0).is_none() {
            while let Some(sent) = h.sent.get(reached).cloned() {
                h.handle(Event::LinkDown(sent.link));
                reached += 1;
            }
            h.run_until(h.now_ms() + 1, &[]);
        }
        let own = h.sent.iter().filter(|it| it.job.role == Role::Model).count();
        assert!(own <= 3 && reached <= 4, "{policy}: {reached}");
    }
}

fn check_a_batch_of_equal_good_rows(rows: i64) {
    for policy in Policy::ALL {
        let h = &mut Harness::new(policy, 16, 4);
        let start = h.warm_up(32);
        ask(h, 0..rows, 0);
        h.run_until(start + 32, &[]);
        h.sent.clone().iter().filter(|it| it.job.role == Role::Model).for_each(|it| h.complete(it));
        let exact = (0..rows).filter(|&it| h.outcome(it) == Some(&Outcome::Exact(INPUT))).count();
        assert_eq!(exact as i64, rows, "{policy}: some rows had no exact answer");
    }
}

#[test]
fn a_batch_of_equal_good_rows_is_answered_like_any_other() {
    check_a_batch_of_equal_good_rows(128);
}

/// Each row takes a lane of its own, and these servers have 160.
#[test]
#[should_panic(expected = "some rows had no exact answer")]
fn known_issue_more_equal_rows_than_lanes_are_answered_in_the_time_of_one() {
    check_a_batch_of_equal_good_rows(256);
}

#[test]
fn a_patient_batch_of_equal_rows_outlasts_a_pause_of_every_server() {
    let h = &mut Harness::new(Policy::Auto, 8, 4);
    let start = h.warm_up(32);
    ask(h, 0..16, 60);
    h.run_until(start + 1000, &Vec::from_iter(h.servers.keys().copied()));
    h.sent.clone().iter().for_each(|sent| h.complete(sent));
    assert!((0..16).all(|it| h.outcome(it) == Some(&Outcome::Exact(INPUT))));
}

#[test]
fn a_model_that_is_slow_and_not_yet_timed_puts_no_input_in_quarantine() {
    let h = &mut Harness::new(Policy::Auto, 5, 5);
    for client in 0..16 {
        ask(h, client..client + 1, 10);
        h.run_until(h.now_ms() + 50, &[]);
    }
    h.sent.clone().iter().for_each(|sent| h.complete(sent));
    assert!((0..16).all(|it| h.outcome(it) == Some(&Outcome::Exact(INPUT))));
}

#[test]
fn a_popular_input_is_answered_at_once_after_servers_have_died_under_it() {
    for (killed, in_turn) in [(6, false), (8, false), (8, true)] {
        let h = &mut Harness::new(Policy::Resend, 8, 4);
        h.query(INPUT);
        h.answer(INPUT);
        h.sent.clear();
        ask(h, 100..100 + if in_turn { 1 } else { 16 }, 0);
        h.run_until(1, &[]);
        for (client, (link, server)) in (200..).zip(h.servers.clone()).take(killed) {
            // In turn, each is lost with the only job that there is.
            let (link, server) =
                h.sent.pop().filter(|_| in_turn).map_or((link, server), |it| (it.link, it.server));
            h.dead.push(server);
            h.handle(Event::LinkDown(link));
            if h.sent.is_empty() {
                ask(h, client..client + 1, 0);
            }
        }
        if killed == 8 {
            h.dead = Vec::from_iter(0..8);
            h.servers.clone().into_keys().for_each(|link| h.handle(Event::LinkDown(link)));
        }
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
        h.dead.clear();
        h.run_until(2000, &[]);
        ask(h, 300..304, 0);
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
        assert!(
            (300..304).all(|it| h.outcome(it) == Some(&Outcome::Exact(INPUT))),
            "{killed}, {in_turn}"
        );
    }
}

#[test]
fn copies_of_one_version_are_not_answered_by_anothers_output() {
    let h = &mut Harness::new(Policy::Resend, 16, 4);
    for client in 0..16 {
        let code = h.versions[client as usize % 2].clone();
        h.query_with(client, |query| (query.input, query.code) = (INPUT, code));
    }
    h.sent.clone().iter().for_each(|sent| h.complete(sent));
    assert!((0..16).all(|it| h.outcome(it) == Some(&Outcome::Exact(INPUT * (1 + it % 2)))));
}
