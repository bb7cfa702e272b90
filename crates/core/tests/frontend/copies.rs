//! Many queries of one input that has had no answer, and so may be harmful.

use std::time::Duration;

use tailcut_core::Role;
use tailcut_core::frontend::{Event, Policy, Refusal};

use crate::harness::{Harness, Outcome, Sent};

const INPUT: i64 = 7;

fn ask(h: &mut Harness, clients: std::ops::Range<i64>, extra_s: u64) {
    for client in clients {
        h.query_with(client, |query| {
            (query.input, query.deadline) = (INPUT, query.deadline + Duration::from_secs(extra_s));
        });
    }
}

fn own_jobs(h: &Harness) -> usize {
    h.sent.iter().filter(|it| it.job.role == Role::Model).count()
}

#[test]
fn copies_in_one_request_harm_three_servers_between_them() {
    for policy in Policy::ALL {
        let h = &mut Harness::new(policy, 16, 4);
        h.warm_up(32);
        ask(h, 0..32, 5);
        let mut harmed = 0;
        while let Some(sent) = h.sent.get(harmed).cloned() {
            h.handle(Event::LinkDown(sent.link));
            harmed += 1;
        }
        assert!(own_jobs(h) <= 3 && harmed <= 4, "{policy}: {harmed}");
        h.run_until(h.now_ms() + 100, &[]);
        assert_eq!(h.outcome(31), Some(&Outcome::Refused(Refusal::Quarantined)), "{policy}");
    }
}

#[test]
fn a_batch_of_equal_good_rows_is_answered_by_its_first_output() {
    for policy in Policy::ALL {
        let h = &mut Harness::new(policy, 16, 4);
        let start = h.warm_up(32);
        ask(h, 0..256, 0);
        h.run_until(start + 32, &[]);
        h.sent.clone().iter().filter(|it| it.job.role == Role::Model).for_each(|it| h.complete(it));
        assert!((0..256).all(|it| h.outcome(it) == Some(&Outcome::Exact(INPUT))), "{policy}");
    }
}

#[test]
fn a_patient_batch_of_equal_rows_outlasts_a_pause_of_every_server() {
    let h = &mut Harness::new(Policy::Auto, 8, 4);
    let start = h.warm_up(32);
    ask(h, 0..16, 60);
    h.run_until(start + 1000, &Vec::from_iter(h.servers.keys().copied()));
    h.answer(INPUT);
    assert!((0..16).all(|it| h.outcome(it) == Some(&Outcome::Exact(INPUT))));
}

#[test]
fn a_copy_takes_the_place_of_a_job_that_has_ended_without_an_output() {
    let h = &mut Harness::new(Policy::Plain, 3, 3);
    ask(h, 0..4, 5);
    h.handle(Event::ClientsGone(Box::new(|&client| client < 3)));
    std::mem::take(&mut h.sent).iter().for_each(|sent| h.turn_away(sent));
    h.answer(INPUT);
    assert_eq!(h.outcome(3), Some(&Outcome::Exact(INPUT)));
}

#[test]
fn a_slow_models_servers_are_counted_when_they_take_an_input_at_any_frontend() {
    let frontends = &mut [(); 3].map(|()| Harness::new(Policy::Auto, 12, 6));
    let start = frontends.each_mut().map(|h| h.warm_up(500))[0];
    for half_second in 0..18 {
        let lists = frontends.each_ref().map(|h| h.shared.clone());
        for (index, h) in frontends.iter_mut().enumerate() {
            h.handle(Event::Suspects([1, 2].map(|it| lists[(index + it) % 3].clone()).concat()));
            if half_second % 6 == 2 * index as i64 {
                ask(h, half_second..half_second + 1, 15);
            }
            h.run_until(start + 500 * (half_second as u64 + 1), &[]);
        }
    }
    let jobs: usize = frontends.iter().map(own_jobs).sum();
    assert!(jobs <= 4, "{jobs} servers took it");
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

/// Frontends hear of each other's jobs only through the store, which is on no query's path.
#[test]
#[should_panic(expected = "each frontend counted for itself")]
fn known_issue_copies_that_reach_several_frontends_at_once_share_their_servers() {
    let frontends = &mut [(); 5].map(|()| Harness::new(Policy::Auto, 16, 4));
    frontends.iter_mut().for_each(|h| ask(h, 0..8, 5));
    let jobs: usize = frontends.iter().map(own_jobs).sum();
    assert!(jobs <= 4, "each frontend counted for itself");
}

#[test]
fn an_input_that_turns_harmful_just_after_an_answer_harms_four_servers_at_most() {
    let h = &mut Harness::new(Policy::Resend, 16, 4);
    h.query(INPUT);
    h.answer(INPUT);
    h.sent.clear();
    for second in 0..9 {
        ask(h, 100 + second..101 + second, 0);
        while let Some(sent) = h.sent.pop() {
            h.dead.push(sent.server);
            h.handle(Event::LinkDown(sent.link));
        }
        h.run_until(h.now_ms() + 1000, &[]);
    }
    assert!(h.dead.len() <= 4, "its answer was trusted, and it harmed {}", h.dead.len());
}

/// Only its answer tells a popular input from a harmful one, and its copies must not wait for each other.
#[test]
#[should_panic(expected = "its copies left together")]
fn known_issue_a_burst_of_an_input_that_has_just_turned_harmful_reaches_four_servers_at_most() {
    let h = &mut Harness::new(Policy::Resend, 16, 4);
    h.query(INPUT);
    h.answer(INPUT);
    h.sent.clear();
    ask(h, 100..116, 0);
    assert!(own_jobs(h) <= 4, "its copies left together");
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

#[test]
fn a_popular_input_is_answered_in_time_though_other_traffic_makes_it_forgotten() {
    let h = &mut Harness::new(Policy::Auto, 16, 4);
    let start = h.warm_up(32);
    for ms in 0..3000 {
        ask(h, 2 * ms..2 * ms + 1, 0);
        // The table of answers has 4,093 places, so each of these takes the popular input's.
        h.query_with(2 * ms + 1, |query| query.input = INPUT + 4093 * (ms + 1));
        h.run_until(start + ms as u64 + 1, &[]);
        let now = h.now_ms();
        let is_done = |it: &mut Sent| it.job.sent_at.as_nanos() / 1_000_000 + 32 <= now;
        Vec::from_iter(h.sent.extract_if(.., is_done)).iter().for_each(|sent| h.complete(sent));
    }
    assert!((0..2900).all(|it| h.outcome(2 * it) == Some(&Outcome::Exact(INPUT))));
}
