//! Whatever clients and servers have done, the frontend ends up holding nothing, and serves again.

use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_core::frontend::{Event, Health, Policy, Tenant};
use tailcut_core::protocol::{DropReason, Update};

use crate::harness::{Harness, LANES, Outcome, Sent};

const STEPS: i64 = 600;
const SERVICE_MS: u64 = 20;

/// Returns the output that the query's own version gives.
fn odd_query(h: &mut Harness, input: i64, rng: &mut Pcg32) -> i64 {
    let code = h.versions[rng.random_range(0..2)].clone();
    let output = input * i64::from(code.version);
    h.query_with(input, |query| {
        let sooner = Duration::from_micros([0, 0, 30_000, 59_999, 60_000][rng.random_range(0..5)]);
        let later = Duration::from_millis([0, 0, 0, 900][rng.random_range(0..4)]);
        (query.code, query.deadline) = (code, query.deadline - sooner + later);
        (query.tenant, query.exact_only) = (Tenant(rng.random_range(0..2)), rng.random_bool(0.1));
    });
    output
}

fn odd_ending(h: &mut Harness, sent: &Sent, rng: &mut Pcg32) {
    let drop = |why| Update::Dropped { job: sent.job.id, why };
    match rng.random_range(0..16) {
        0 => h.tell(sent.link, drop(DropReason::Busy)),
        1 => h.tell(sent.link, drop(DropReason::NotServing)),
        2 | 3 => h.tell(sent.link, drop(DropReason::Failed)),
        4 => h.handle(Event::LinkDown(sent.link)),
        5 => h.reply(sent, sent.job.bundle, -1),
        6 => {
            h.tell(sent.link, Update::Serving { lanes: LANES, bundles: Vec::new() });
            h.handle(Event::LinkDown(sent.link));
        }
        7 => {}
        _ => h.complete(sent),
    }
}

fn play(policy: Policy, seed: u64) {
    let mut rng = Pcg32::seed_from_u64(seed);
    let mut h = Harness::new(policy, rng.random_range(1..24), rng.random_range(1..6));
    let mut expected = Vec::new();
    for input in 0..STEPS {
        expected.push(odd_query(&mut h, input, &mut rng));
        while h.sent.len() > rng.random_range(0..20) {
            let sent = h.sent.swap_remove(rng.random_range(0..h.sent.len()));
            odd_ending(&mut h, &sent, &mut rng);
        }
        h.pause(if rng.random_bool(0.01) { 300 } else { 0 });
        h.run_until(h.now_ms() + rng.random_range(0..4), &[]);
    }

    h.run_until(h.now_ms() + 5000, &[]);
    assert_eq!(h.outcomes.len() as i64, STEPS);
    for (&input, (outcome, _)) in &h.outcomes {
        if let Outcome::Exact(output) | Outcome::Rebuilt(output) = *outcome {
            assert_eq!(output, expected[input as usize], "{input} got {outcome:?}");
        }
    }
    assert!(h.frontend.is_idle() && h.frontend.next_tick().is_none());
    // Each task and group holds its code. ParM keeps a group open for ever, by design.
    let holders = h.versions.each_ref().map(Arc::strong_count);
    assert!(policy == Policy::Parm || holders.iter().all(|&count| count <= 2), "{holders:?}");

    h.sent.clear();
    for input in STEPS..2 * STEPS {
        h.query(input);
        h.run_until(h.now_ms() + SERVICE_MS, &[]);
        while !h.sent.is_empty() {
            std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
        }
    }
    assert_eq!(h.outcome(2 * STEPS - 1), Some(&Outcome::Exact(2 * STEPS - 1)));
    let servers = h.frontend.status().servers;
    assert!(servers.iter().all(|(_, health)| *health == Health::Healthy), "{servers:?}");
}

#[test]
fn after_any_mischief_nothing_is_left_behind_and_every_server_is_trusted_again() {
    for policy in Policy::ALL {
        for seed in 0..10 {
            println!("{policy}, seed {seed}");
            play(policy, seed);
        }
    }
}

/// A hasty query's job has each link closed as stuck, and the patient one's jobs go with them.
#[test]
fn a_patient_query_outlasts_a_pause_of_all_its_servers_beside_hasty_ones() {
    let mut h = Harness::new(Policy::Resend, 3, 3);
    let began = h.warm_up(SERVICE_MS);
    h.query_with(0, |query| query.deadline = query.deadline + Duration::from_secs(30));
    (1..10).for_each(|input| h.query(input));
    h.run_until(began + 3000, &Vec::from_iter(h.servers.keys().copied()));
    h.jobs(0).iter().for_each(|sent| h.complete(sent));
    assert_eq!(h.outcome(0), Some(&Outcome::Exact(0)), "it was refused");
}

#[test]
fn a_pause_of_its_own_that_is_shorter_than_the_deadline_does_not_pass_for_a_slow_model() {
    let mut h = Harness::new(Policy::Auto, 12, 6);
    h.warm_up(10);
    for input in 1..=64 {
        h.query_with(input, |query| query.deadline = query.deadline + Duration::from_secs(1));
    }
    h.pause(200);
    std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
    assert_eq!(h.frontend.status().versions[0].service_time, Some(Duration::from_millis(10)));
}

/// No alarm watches a job that went to a suspect, since it was never counted on.
#[test]
fn a_query_whose_last_resort_was_a_frozen_server_asks_the_others_again() {
    let mut h = Harness::new(Policy::Resend, 3, 3);
    let began = h.warm_up(SERVICE_MS);
    h.query(1);
    let frozen = h.sent.remove(0).link;
    h.run_until(began + 30, &[frozen]);
    h.answer(1);
    h.sent.clear();

    h.query_with(2, |query| query.deadline = query.deadline + Duration::from_secs(20));
    while let Some(sent) = h.sent.pop().filter(|it| it.link != frozen) {
        h.turn_away(&sent);
    }
    h.run_until(began + 500, &[frozen]);
    std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
    assert_eq!(h.outcome(2), Some(&Outcome::Exact(2)));
}
