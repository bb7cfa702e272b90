use std::sync::Arc;
use std::time::Duration;

use tailcut_core::Code;
use tailcut_core::frontend::{Policy, Refusal};
use tailcut_core::protocol::{Load, Update};

use crate::harness::{DEADLINE_MS, Harness, Multiply, Outcome, Sent};

fn parity_jobs(h: &Harness) -> usize {
    h.sent.iter().filter(|sent| sent.job.role.is_parity()).count()
}

#[test]
fn auto_sends_parity_only_when_there_is_no_time_to_ask_twice() {
    let cases = [
        (Policy::Auto, 3, 0),
        (Policy::Auto, 32, 1),
        (Policy::Coded, 3, 1),
        (Policy::Resend, 32, 0),
    ];
    for (policy, service_ms, expected) in cases {
        let mut h = Harness::new(policy, 12, 6);
        h.warm_up(service_ms);
        (1..=4).for_each(|input| h.query(input));
        assert_eq!(parity_jobs(&h), expected, "{policy} with a {service_ms} ms model");
    }
}

#[test]
fn a_long_timeout_needs_no_parity_and_a_short_one_is_kept() {
    let mut h = Harness::new(Policy::Auto, 12, 6);
    let start = h.warm_up(32);
    for input in 1..=4 {
        h.query_with(input, |query| query.deadline = query.deadline + Duration::from_secs(1));
    }
    h.query_with(5, |query| query.deadline = query.deadline - Duration::from_millis(50));
    h.run_until(start + 20, &[]);
    assert_eq!(parity_jobs(&h), 0);
    assert_eq!(h.outcomes[&5], (Outcome::Refused(Refusal::Deadline), start + 8));
}

#[test]
fn a_new_frontend_queues_a_patient_batch_on_one_server() {
    let mut h = Harness::new(Policy::Auto, 1, 1);
    for input in 0..100 {
        h.query_with(input, |query| query.deadline = query.deadline + Duration::from_secs(20));
    }
    assert!(h.outcomes.is_empty());
    while let Some(sent) = h.sent.pop() {
        h.complete(&sent);
    }
    assert!((0..100).all(|it| h.outcome(it) == Some(&Outcome::Exact(it))));
}

#[test]
fn a_new_frontend_refuses_nothing_on_a_guess_at_the_models_speed() {
    let mut h = Harness::new(Policy::Auto, 2, 2);
    (0..64).for_each(|input| h.query(input));
    assert!(h.outcomes.is_empty());
    // The servers have 20 ms of work queued. Redundancy may decline to wait for that, but no query.
    let is_patient = |sent: &Sent| sent.job.patience > Duration::from_millis(20);
    assert_eq!(h.sent.iter().filter(|sent| !sent.job.extra && is_patient(sent)).count(), 64);
    let mut next = 0;
    while let Some(sent) = h.sent.get(next).cloned() {
        if !is_patient(&sent) {
            assert!(sent.job.extra);
            h.turn_away(&sent);
        }
        next += 1;
    }
    h.run_until(25, &[]);
    h.sent.clone().iter().filter(|sent| !sent.job.extra).for_each(|sent| h.complete(sent));
    assert!((0..64).all(|input| h.outcome(input) == Some(&Outcome::Exact(input))));
}

#[test]
fn a_version_that_was_below_the_floor_in_training_gets_no_parity() {
    for policy in Policy::ALL {
        let mut h = Harness::new(policy, 12, 6);
        h.versions[0] = Arc::new(Multiply { agreement: 0.59, ..Multiply::new(1) });
        (1..=8).for_each(|input| h.query(input));
        h.run_until(DEADLINE_MS, &[]);
        assert_eq!(parity_jobs(&h), 0, "{policy}");
        assert!(h.frontend.status().versions[0].withheld);
    }
}

#[test]
fn an_idle_fleet_uses_a_server_with_fewer_lanes_too() {
    let mut h = Harness::new(Policy::Plain, 3, 3);
    h.query(0);
    let small = h.jobs(0)[0].link;
    h.answer(0);
    h.tell(small, Update::Serving { lanes: 2, bundles: vec![h.versions[0].digest()] });
    for input in 1..50 {
        h.query(input);
        h.answer(input);
    }
    assert!(h.sent[1..].iter().any(|sent| sent.link == small));
}

#[test]
fn an_exact_only_query_joins_no_group_and_gets_a_copy() {
    let mut h = Harness::new(Policy::Auto, 12, 6);
    (1..=4).for_each(|input| h.query_with(input, |query| query.exact_only = true));
    h.run_until(25, &[]);
    assert_eq!((parity_jobs(&h), h.jobs(1).len()), (0, 2));
}

#[test]
fn parity_is_shed_before_queries_when_servers_are_busy() {
    let mut h = Harness::new(Policy::Auto, 12, 6);
    h.load = Load { busy_percent: 99, ..Load::default() };
    h.warm_up_with(200, 32);
    (1..=8).for_each(|input| h.query(input));
    assert_eq!((h.sent.len(), h.outcomes.len()), (8, 0));
    assert!(h.frontend.status().cover < 0.1);

    h.sent.clone().iter().for_each(|sent| h.complete(sent));
    h.sent.clear();
    h.load = Load::default();
    h.warm_up_with(200, 32);
    assert!(h.frontend.status().cover > 0.99);
}

#[test]
fn reconstructions_stop_while_live_agreement_is_low() {
    let mut h = Harness::new(Policy::Coded, 12, 6);
    let mut next = 0;
    let mut play_groups = |h: &mut Harness, parity_error: i64| {
        let mut parities = 0;
        for _ in 0..800 {
            (next..next + 4).for_each(|input| h.query(input));
            parities += parity_jobs(h);
            next += 4;
            for sent in std::mem::take(&mut h.sent) {
                let error = if sent.job.role.is_parity() { parity_error } else { 0 };
                h.reply(&sent, sent.job.bundle, sent.job.input + error);
            }
        }
        parities
    };
    let lose_one = |h: &mut Harness, first: i64| {
        (first..first + 4).for_each(|input| h.query(input));
        std::mem::take(&mut h.sent)[1..].iter().for_each(|sent| h.complete(sent));
        h.run_until(h.now_ms() + DEADLINE_MS, &[]);
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
    };

    play_groups(&mut h, 1);
    assert!(h.frontend.status().versions[0].withheld);
    assert_eq!(play_groups(&mut h, 1), 0);
    lose_one(&mut h, 100_000);
    assert_eq!(h.outcome(100_000), Some(&Outcome::Refused(Refusal::Deadline)));

    h.pause(5000);
    assert_eq!(play_groups(&mut h, 1), 128);
    assert!(h.frontend.status().versions[0].withheld);

    h.pause(10_000);
    play_groups(&mut h, 0);
    lose_one(&mut h, 200_000);
    assert_eq!(h.outcome(200_000), Some(&Outcome::Rebuilt(200_000)));
}

#[test]
fn a_job_on_the_only_server_does_not_ask_to_be_turned_away() {
    let mut h = Harness::new(Policy::Plain, 1, 1);
    h.warm_up(1);
    h.query_with(1, |query| query.deadline = query.deadline + Duration::from_secs(20));
    assert!(h.sent[0].job.patience > Duration::from_secs(10));
}
