//! Many queries of one input.

use std::time::Duration;

use tailcut_core::Role;
use tailcut_core::frontend::{Event, Policy, Refusal};
use tailcut_core::protocol::{DropReason, Update};

use crate::harness::{Harness, Multiply, Outcome, Sent};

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

fn own_jobs(h: &Harness) -> usize {
    h.sent.iter().filter(|it| it.job.role == Role::Model).count()
}

fn check_equal_good_rows(
    rows: i64,
    fleet: fn(Policy, usize, usize) -> Harness,
    batch: Option<u64>,
) {
    for policy in Policy::ALL {
        let h = &mut fleet(policy, 16, 4);
        let start = h.warm_up(32);
        (0..rows).for_each(|row| h.query_with(row, |it| (it.input, it.batch) = (INPUT, batch)));
        h.run_until(start + 32, &[]);
        h.sent.clone().iter().filter(|it| it.job.role == Role::Model).for_each(|it| h.complete(it));
        let exact = (0..rows).filter(|&it| h.outcome(it) == Some(&Outcome::Exact(INPUT))).count();
        assert_eq!(exact as i64, rows, "{policy}: some rows had no exact answer");
    }
}

#[test]
fn a_batch_of_equal_good_rows_is_answered_like_any_other() {
    check_equal_good_rows(128, Harness::new, None);
}

/// These servers have 160 lanes.
#[test]
fn more_equal_rows_than_lanes_are_answered_in_the_time_of_one() {
    check_equal_good_rows(256, Harness::new, Some(1));
    check_equal_good_rows(256, Harness::with_backends, None);
}

#[test]
fn each_copy_gets_a_draw_of_its_own_from_a_random_model() {
    let h = &mut Harness::with_backends(Policy::Plain, 16, 4);
    h.versions[0] = Multiply { is_random: true, ..Multiply::new(1) }.into();
    ask(h, 0..20, 0);
    (0..20).for_each(|job| h.complete(&h.sent[job].clone()));
    assert!((0..20).all(|it| h.outcome(it) == Some(&Outcome::Exact(INPUT))));
}

#[test]
fn draws_for_an_input_that_has_just_been_answered_do_not_wait() {
    let h = &mut Harness::with_backends(Policy::Plain, 16, 4);
    h.versions[0] = Multiply { is_random: true, ..Multiply::new(1) }.into();
    for (clients, later_ms, jobs) in [(0..20, 0, 3), (20..40, 4000, 20), (40..60, 11_000, 3)] {
        h.run_until(h.now_ms() + later_ms, &[]);
        ask(h, clients, 0);
        assert_eq!(own_jobs(h), jobs);
        while let Some(sent) = h.sent.pop() {
            h.complete(&sent);
        }
    }
}

#[test]
fn a_copy_takes_the_place_of_a_job_that_has_ended_without_an_output() {
    let h = &mut Harness::with_backends(Policy::Plain, 3, 3);
    ask(h, 0..4, 5);
    h.handle(Event::ClientsGone(Box::new(|&client| client < 3)));
    std::mem::take(&mut h.sent).iter().for_each(|sent| h.turn_away(sent));
    h.answer(INPUT);
    assert_eq!(h.outcome(3), Some(&Outcome::Exact(INPUT)));
}

#[test]
fn copies_do_not_wait_for_jobs_on_frozen_servers() {
    let h = &mut Harness::with_backends(Policy::Resend, 8, 4);
    let start = h.warm_up(10);
    ask(h, 0..16, 0);
    let frozen = Vec::from_iter(h.sent.drain(..).map(|it| it.link));
    h.run_until(start + 30, &frozen);
    h.answer(INPUT);
    assert!((3..16).all(|it| h.outcome(it) == Some(&Outcome::Exact(INPUT))));
}

/// The model takes 1,600 ms of 2,400, so a job that is sent after the freeze is too late.
#[test]
fn one_frozen_server_costs_no_equal_row_its_answer() {
    let mut missed = Vec::new();
    for seed in 0..240 {
        let h = &mut Harness::seeded(seed, &["f"], Policy::Auto, 5, 5);
        for input in 100..100 + [0, 4, 40][seed as usize % 3] {
            h.query_with(input, |it| it.deadline = it.deadline + Duration::from_secs(20));
        }
        let start = 1600;
        h.run_until(start, &[]);
        std::mem::take(&mut h.sent).iter().for_each(|it| h.complete(it));
        h.load.holds_ours = seed % 2 == 0;
        for row in 0..4 {
            h.query_with(row, |it| {
                (it.input, it.batch) = (INPUT, Some(1));
                it.deadline = it.deadline + Duration::from_millis(2340);
            });
        }
        h.run_until(start + 700 + 3 * seed, &[]);
        let frozen = h.link_to(seed as usize % 5);
        for ms in start + 1600..start + 2400 {
            h.run_until(ms, &[frozen]);
            let is_due = |it: &mut Sent| {
                it.link != frozen && it.job.sent_at.as_nanos() / 1_000_000 + 1600 <= ms
            };
            Vec::from_iter(h.sent.extract_if(.., is_due)).iter().for_each(|it| h.complete(it));
        }
        if (0..4).any(|it| h.outcome(it) != Some(&Outcome::Exact(INPUT))) {
            missed.push(seed);
        }
    }
    assert!(missed.is_empty(), "{} seeds: {missed:?}", missed.len());
}

#[test]
fn equal_rows_that_have_waited_are_not_stranded_when_another_request_has_their_input_answered() {
    let h = &mut Harness::new(Policy::Resend, 8, 4);
    let start = h.warm_up(40);
    let request = |h: &mut Harness, rows: std::ops::Range<i64>| {
        let batch = Some(rows.start as u64);
        rows.for_each(|row| h.query_with(row, |it| (it.input, it.batch) = (INPUT, batch)));
        std::mem::take(&mut h.sent)
    };
    let first = request(h, 0..8);
    h.run_until(start + 5, &[]);
    let second = request(h, 8..16);
    h.run_until(start + 40, &[]);
    h.complete(&first[0]);
    h.turn_away(&second[0]);
    h.run_until(start + 45, &[]);
    h.complete(&second[1]);
    assert!((0..16).all(|it| h.outcome(it) == Some(&Outcome::Exact(INPUT))), "{:?}", h.outcomes);
}

#[test]
fn a_slow_models_servers_are_counted_when_they_take_an_input_at_any_frontend() {
    let frontends = &mut [(); 3].map(|()| Harness::new(Policy::Auto, 12, 6));
    let start = frontends.each_mut().map(|h| h.warm_up(500))[0];
    for half_second in 0..18 {
        let lists = frontends.each_ref().map(|h| h.shared.clone());
        for (index, h) in frontends.iter_mut().enumerate() {
            h.load.holds_ours = true;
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

#[test]
fn equal_rows_that_the_model_fails_on_all_hear_so_at_once() {
    for policy in Policy::ALL {
        let h = &mut Harness::new(policy, 16, 4);
        let start = h.warm_up(10);
        for row in 0..200 {
            h.query_with(row, |it| {
                (it.input, it.batch, it.exact_only) = (INPUT, Some(1), true);
                it.deadline = it.deadline + Duration::from_millis(500);
            });
        }
        for turn in 1..=60 {
            h.run_until(start + 10 * turn, &[]);
            for Sent { link, job, .. } in std::mem::take(&mut h.sent) {
                h.tell(link, Update::Dropped { job: job.id, why: DropReason::Failed });
            }
        }
        let failed = Outcome::Refused(Refusal::ModelFailed);
        assert_eq!((0..200).filter(|&it| h.outcome(it) == Some(&failed)).count(), 200, "{policy}");
    }
}
