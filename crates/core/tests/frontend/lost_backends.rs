//! How many outside backends a client can crash. No worker contains a crash there.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tailcut_core::frontend::{Event, Policy, Refusal, Tenant};
use tailcut_core::protocol::{DropReason, Update};
use tailcut_core::{Code, Role};

use crate::harness::{Harness, LANES, Outcome, Sent};

const POISON: i64 = 7;

fn warm_fleet() -> Harness {
    let mut h = Harness::with_backends(Policy::Auto, 16, 4);
    h.warm_up(10);
    h
}

fn ask(h: &mut Harness, tenant: u64, inputs: Range<i64>) {
    inputs.for_each(|input| h.query_with(input, |query| query.tenant = Tenant(tenant)));
}

fn ask_in_one_request(h: &mut Harness, tenant: u64, rows: Range<i64>) {
    rows.for_each(|row| h.query_with(row, |it| (it.batch, it.tenant) = (Some(7), Tenant(tenant))));
}

fn ask_copies(h: &mut Harness, clients: Range<i64>, extra_s: u64) {
    for client in clients {
        h.query_with(client, |query| {
            (query.input, query.deadline) = (POISON, query.deadline + Duration::from_secs(extra_s));
        });
    }
}

fn answer_one_of(h: &mut Harness, tenant: u64) {
    ask(h, tenant, 0..1);
    h.answer(0);
    h.sent.clear();
}

fn own_jobs(h: &Harness) -> usize {
    h.sent.iter().filter(|it| it.job.role == Role::Model).count()
}

fn reached(h: &Harness) -> usize {
    BTreeSet::from_iter(h.sent.iter().map(|sent| sent.server)).len()
}

/// The server reports the loss of its backend, and then serves no more.
fn crash(h: &mut Harness, sent: &Sent) {
    if !h.dead.contains(&sent.server) {
        h.dead.push(sent.server);
        h.tell(sent.link, Update::Dropped { job: sent.job.id, why: DropReason::Lost });
        h.handle(Event::LinkDown(sent.link));
    }
}

/// Every job crashes its backend, re-sends included. Returns how many are now down.
fn crash_all_reached(h: &mut Harness) -> usize {
    while let Some(sent) = h.sent.pop() {
        if !h.dead.contains(&sent.server) {
            crash(h, &sent);
            h.run_until(h.now_ms() + 1, &[]);
        }
    }
    h.dead.len()
}

fn send_one_a_second(h: &mut Harness, tenant: u64, inputs: Range<i64>) {
    for input in inputs {
        ask(h, tenant, input..input + 1);
        crash_all_reached(h);
        h.run_until(h.now_ms() + 1000, &[]);
    }
}

/// All 16 servers went down under the jobs of tenant 1.
fn after_an_outage() -> Harness {
    let mut h = Harness::with_backends(Policy::Resend, 16, 4);
    h.warm_up_with(100, 10);
    ask(&mut h, 1, 100..132);
    h.sent.clone().iter().for_each(|sent| crash(&mut h, sent));
    h.dead = Vec::from_iter(0..16);
    h.servers.clone().into_keys().for_each(|link| h.handle(Event::LinkDown(link)));
    h.run_until(h.now_ms() + 51_000, &[]);
    h.sent.clear();
    h
}

#[test]
fn copies_in_one_request_harm_three_servers_between_them() {
    for policy in Policy::ALL {
        let h = &mut Harness::with_backends(policy, 16, 4);
        h.warm_up(32);
        ask_copies(h, 0..32, 5);
        let mut harmed = 0;
        while let Some(sent) = h.sent.get(harmed).cloned() {
            crash(h, &sent);
            harmed += 1;
        }
        assert!(own_jobs(h) <= 3 && harmed <= 4, "its copies left together: {policy}, {harmed}");
        h.run_until(h.now_ms() + 100, &[]);
        assert_eq!(h.outcome(31), Some(&Outcome::Refused(Refusal::Quarantined)), "{policy}");
    }
}

#[test]
#[should_panic(expected = "each frontend counted for itself")]
fn known_issue_copies_that_reach_several_frontends_at_once_share_their_servers() {
    let frontends = &mut [(); 5].map(|()| Harness::with_backends(Policy::Auto, 16, 4));
    frontends.iter_mut().for_each(|h| ask_copies(h, 0..8, 5));
    let jobs: usize = frontends.iter().map(own_jobs).sum();
    assert!(jobs <= 4, "each frontend counted for itself");
}

#[test]
fn a_burst_of_an_input_that_has_just_turned_harmful_reaches_four_servers_at_most() {
    let h = &mut Harness::with_backends(Policy::Resend, 16, 4);
    h.query(POISON);
    h.answer(POISON);
    h.sent.clear();
    ask_copies(h, 100..116, 0);
    assert!(own_jobs(h) <= 4, "its copies left together");
    h.answer(POISON);
    assert!((100..116).all(|it| h.outcome(it) == Some(&Outcome::Exact(POISON))));
}

#[test]
fn the_rows_of_one_request_never_reach_every_server() {
    let h = &mut warm_fleet();
    ask_in_one_request(h, 0, 0..128);
    let lost = crash_all_reached(h);
    assert!(lost <= 14, "{lost} backends were lost");
}

#[test]
fn nor_do_they_in_a_small_fleet() {
    for servers in 5..8 {
        let h = &mut Harness::with_backends(Policy::Resend, servers, servers);
        ask_in_one_request(h, 0, 0..128);
        assert_eq!(crash_all_reached(h), servers - 1);
    }
}

#[test]
fn nor_do_their_resends() {
    for tenant in 0..8 {
        let h = &mut warm_fleet();
        answer_one_of(h, 100);
        ask_in_one_request(h, tenant, 1..129);
        let first = reached(h);
        assert!(first < 16 && crash_all_reached(h) == first, "none is left for the others");
    }
}

#[test]
fn nor_do_its_later_rows_after_anothers_request() {
    for tenant in 0..8 {
        let h = &mut warm_fleet();
        for (input, rows) in [(1000, 1..65), (1001, 65..129)] {
            h.query_with(input, |it| (it.batch, it.tenant) = (Some(input as u64), Tenant(100)));
            std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
            ask_in_one_request(h, tenant, rows);
            assert!(crash_all_reached(h) < 16, "none is left for the others");
        }
    }
}

#[test]
fn nor_do_they_after_the_servers_have_been_replaced() {
    for servers in [5, 16] {
        let h = &mut warm_fleet();
        answer_one_of(h, 1);
        h.list(&Vec::from_iter(16..16 + servers));
        h.run_until(h.now_ms() + 5000, &[]);
        ask_in_one_request(h, 1, 1..129);
        assert!(crash_all_reached(h) < servers, "none is left for the others");
    }
}

#[test]
fn nor_do_its_jobs_for_two_models() {
    let h = &mut Harness::with_backends(Policy::Resend, 5, 5);
    for (input, code) in (0..).zip(h.versions.clone()) {
        h.query_with(input, |it| (it.batch, it.code) = (Some(7), code));
        assert!(crash_all_reached(h) < 5, "none is left for the others");
    }
}

fn reached_by_a_batch_of(tenant: u64) -> usize {
    let h = &mut warm_fleet();
    answer_one_of(h, 1);
    ask(h, tenant, 100..164);
    reached(h)
}

#[test]
fn one_batch_of_a_small_tenant_cannot_reach_every_server() {
    assert!(reached_by_a_batch_of(1) <= 14, "too few are left for the others");
}

#[test]
fn one_batch_of_the_largest_tenant_cannot_reach_every_server() {
    assert!(reached_by_a_batch_of(0) < 16, "none is left for the others");
}

fn reached_by_the_largest_tenant(busy_percent: u8) -> usize {
    let h = &mut Harness::with_backends(Policy::Auto, 16, 4);
    h.load.busy_percent = busy_percent;
    answer_one_of(h, 1);
    h.warm_up_with(100, 10);
    ask(h, 0, 100..164);
    reached(h)
}

#[test]
fn no_server_is_kept_from_the_largest_tenant_while_they_are_busy() {
    assert_eq!([20, 80].map(reached_by_the_largest_tenant), [15, 16]);
}

#[test]
#[should_panic(expected = "none is left for the others")]
fn known_issue_many_requests_of_the_largest_tenant_cannot_reach_every_busy_server() {
    assert!(reached_by_the_largest_tenant(80) < 16, "none is left for the others");
}

#[test]
fn a_tenant_that_keeps_finding_harmful_inputs_leaves_the_others_served() {
    let h = &mut warm_fleet();
    send_one_a_second(h, 1, 1..21);
    assert!(h.dead.len() <= 6, "{} backends were lost", h.dead.len());
    h.query(100);
    h.answer(100);
    assert_eq!(h.outcome(100), Some(&Outcome::Exact(100)));

    // It may have been innocent, so it is not left without servers.
    h.run_until(60_000, &[]);
    ask(h, 1, 200..201);
    assert!(!h.jobs(200).is_empty());
}

#[test]
fn that_holds_though_the_others_have_lost_backends_too() {
    let h = &mut Harness::with_backends(Policy::Auto, 19, 4);
    h.warm_up(10);
    send_one_a_second(h, 0, 1..2);
    send_one_a_second(h, 1, 2..21);
    h.query(100);
    assert!(!h.jobs(100).is_empty(), "none is left for the others");
}

#[test]
fn a_tenant_cannot_end_each_server_as_it_comes_back_alone() {
    let h = &mut after_an_outage();
    for server in 0..16 {
        h.dead.retain(|&it| it != server);
        h.run_until(h.now_ms() + 3000, &[]);
        ask(h, 1, 200 + server as i64..201 + server as i64);
        crash_all_reached(h);
    }
    assert!(h.dead.len() <= 12, "{} backends were lost", h.dead.len());
}

#[test]
#[should_panic(expected = "it ended every one")]
fn known_issue_nor_where_each_is_the_only_one_that_is_listed() {
    let h = &mut after_an_outage();
    for server in 16..32 {
        h.list(&[server]);
        h.run_until(h.now_ms() + 3000, &[]);
        ask(h, 1, 200 + server as i64..201 + server as i64);
        let Some(sent) = h.sent.pop() else { return };
        crash(h, &sent);
    }
    panic!("it ended every one");
}

#[test]
fn an_input_that_turns_harmful_just_after_an_answer_harms_four_servers_at_most() {
    let h = &mut Harness::with_backends(Policy::Resend, 16, 4);
    h.query(POISON);
    h.answer(POISON);
    h.sent.clear();
    for second in 0..9 {
        ask_copies(h, 100 + second..101 + second, 0);
        crash_all_reached(h);
        h.run_until(h.now_ms() + 1000, &[]);
    }
    assert!(h.dead.len() <= 4, "its answer was trusted, and it harmed {}", h.dead.len());
}

#[test]
fn the_only_tenant_is_kept_from_no_server() {
    let h = &mut warm_fleet();
    send_one_a_second(h, 0, 1..3);
    ask(h, 0, 100..200);
    assert_eq!(h.dead.len() + reached(h), 16);
}

#[test]
fn a_tenant_that_is_blamed_for_an_outage_has_the_servers_as_they_come_back() {
    for first_back in 0..8 {
        let h = &mut Harness::with_backends(Policy::Resend, 16, 4);
        answer_one_of(h, 1);
        h.warm_up_with(100, 10);
        ask(h, 0, 100..132);
        h.sent.clone().iter().for_each(|sent| crash(h, sent));
        h.dead = Vec::from_iter(0..16);
        h.servers.clone().into_keys().for_each(|link| h.handle(Event::LinkDown(link)));
        h.run_until(h.now_ms() + 51_000, &[]);
        h.dead.retain(|server| server / 2 != first_back);
        h.run_until(h.now_ms() + 3000, &[]);
        ask(h, 0, 200..201);
        h.answer(200);
        h.dead.clear();
        h.run_until(h.now_ms() + 3000, &[]);
        h.sent.clear();
        ask(h, 0, 300..400);
        assert!(reached(h) >= 14, "it does nearly all of the work, and has {}", reached(h));
    }
}

#[test]
fn a_blamed_tenant_gets_other_servers_for_those_that_stop_or_stall() {
    for stalls in [false, true] {
        let h = &mut warm_fleet();
        send_one_a_second(h, 1, 1..2);
        ask(h, 1, 100..132);
        let theirs = std::mem::take(&mut h.sent);
        let links = Vec::from_iter(theirs.iter().map(|it| it.link));
        if !stalls {
            h.dead.extend(theirs.iter().map(|it| it.server));
            links.iter().for_each(|&link| h.handle(Event::LinkDown(link)));
        }
        h.run_until(h.now_ms() + 100, &links);
        ask(h, 1, 200..201);
        assert!(h.jobs(200).first().is_some_and(|it| !links.contains(&it.link)));
    }
}

#[test]
fn so_it_does_if_they_had_been_lost_under_its_jobs_and_come_back() {
    let h = &mut warm_fleet();
    send_one_a_second(h, 1, 1..8);
    let theirs = h.dead.split_off(3);
    h.run_until(h.now_ms() + 3000, &[]);
    answer_one_of(h, 1);
    h.dead.extend(&theirs);
    theirs.iter().for_each(|&server| h.handle(Event::LinkDown(h.link_to(server))));
    ask(h, 1, 200..201);
    assert!(!h.jobs(200).is_empty());
}

/// How many servers are left to tenant 1, which has 40 answers to the other's 100, once three have
/// died under its jobs. It has a model of its own, which takes `service_ms` on so many `servers`.
fn left_after_three_deaths(service_ms: u64, servers: usize) -> usize {
    let h = &mut Harness::with_backends(Policy::Resend, 32, 4);
    for (link, _) in h.servers.clone().into_iter().filter(|it| it.1 >= servers) {
        h.tell(link, Update::Serving { lanes: LANES, bundles: vec![h.versions[0].digest()] });
    }
    let ask = |h: &mut Harness, input| {
        let code = h.versions[1].clone();
        h.query_with(input, |query| (query.tenant, query.code) = (Tenant(1), code));
    };
    for input in 0..40 {
        ask(h, input);
        h.run_until(h.now_ms() + service_ms, &[]);
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
    }
    h.warm_up_with(100, 2);
    ask(h, 100);
    assert_eq!(crash_all_reached(h), 3);
    (200..400).for_each(|input| ask(h, input));
    reached(h)
}

#[test]
fn a_tenant_that_is_blamed_for_a_fault_keeps_the_servers_that_its_heavy_model_needs() {
    let left = left_after_three_deaths(40, 32);
    assert!((26..29).contains(&left), "it does most of the work, and has {left} of 29 servers");
}

#[test]
fn a_tenant_that_is_blamed_for_a_fault_keeps_them_where_its_model_is_on_a_few_servers() {
    let left = left_after_three_deaths(2, 11);
    assert!(left >= 7, "it does over a quarter of the work, and has {left} of 8 servers");
}

#[test]
fn backends_that_restart_in_turn_get_no_tenant_confined() {
    for policy in [Policy::Resend, Policy::Auto] {
        let h = &mut Harness::with_backends(policy, 16, 4);
        h.warm_up_with(100, 10);
        for input in 0..8 {
            ask(h, 1, input..input + 1);
            let lost = h.sent.remove(0);
            crash(h, &lost);
            std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
            h.dead.clear();
            h.run_until(h.now_ms() + 3000, &[]);
        }
        ask(h, 1, 100..164);
        assert_eq!(reached(h), 14, "{policy}");
    }
}

#[test]
fn nor_do_they_if_its_queries_have_no_time_for_a_second_job() {
    for policy in [Policy::Plain, Policy::Resend, Policy::Auto] {
        let h = &mut Harness::with_backends(policy, 16, 4);
        h.warm_up_with(100, 50);
        for input in 0..8 {
            h.query_with(input, |it| (it.tenant, it.exact_only) = (Tenant(1), true));
            let lost = h.sent.remove(0);
            h.run_until(h.now_ms() + 45, &[]);
            while let Some(spare) = h.sent.pop() {
                h.turn_away(&spare);
            }
            crash(h, &lost);
            h.run_until(h.now_ms() + 20, &[]);
            assert!(matches!(h.outcome(input), Some(Outcome::Refused(_))));
            std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
            h.dead.clear();
            h.run_until(h.now_ms() + 3000, &[]);
        }
        ask(h, 1, 100..164);
        assert_eq!(reached(h), 14, "{policy}");
    }
}

#[test]
fn a_backends_errors_quarantine_an_input_only_once_a_control_backs_one_up() {
    let h = &mut warm_fleet();
    for client in 0..10 {
        ask_copies(h, client..client + 1, 1);
        assert_eq!(h.sent[0].job.is_suspect, client > 0);
        let why = if client < 9 { DropReason::Faulty } else { DropReason::Crashed };
        while let Some(Sent { link, job, .. }) = h.sent.pop() {
            h.tell(link, Update::Dropped { job: job.id, why });
        }
    }
    ask_copies(h, 10..11, 1);
    assert_eq!(h.outcome(10), Some(&Outcome::Refused(Refusal::Quarantined)));
}

/// The server stays in service, as one does whose CPU stands in.
fn lose(h: &mut Harness, sent: &Sent) {
    h.tell(sent.link, Update::Dropped { job: sent.job.id, why: DropReason::Lost });
}

fn stand_in(h: &mut Harness, sent: &Sent) {
    h.load.stood_in = true;
    h.complete(sent);
    h.load.stood_in = false;
}

/// Ends every job of the next `ms` in this way, a millisecond after it was sent.
fn play(h: &mut Harness, ms: u64, mut end: impl FnMut(&mut Harness, &Sent)) {
    for _ in 0..ms {
        h.run_until(h.now_ms() + 1, &[]);
        std::mem::take(&mut h.sent).iter().for_each(|sent| end(h, sent));
    }
}

#[test]
fn backends_that_an_input_crashed_in_parity_queries_count_among_its_four() {
    for on_cpus_for_s in 1..5 {
        let (h, mut harmed) = (&mut Harness::with_backends(Policy::Parm, 16, 8), 0);
        h.warm_up(10);
        for second in 0..10 {
            let meets_a_cpu = second < on_cpus_for_s;
            let (copies, others) = if meets_a_cpu { (1, 3) } else { (3, 0) };
            h.outcomes.clear();
            ask_copies(h, 0..copies, 0);
            ask(h, 0, 1000 * second + 1000..1000 * second + 1000 + others);
            play(h, 1000, |h, sent| {
                let input = sent.job.input;
                if input == POISON && !meets_a_cpu || input == POISON + 3000 * second + 3003 {
                    harmed += 1;
                    lose(h, sent);
                } else {
                    stand_in(h, sent);
                }
            });
        }
        assert_eq!(harmed, 4, "its own jobs met CPUs for {on_cpus_for_s} s");
    }
}

#[test]
fn so_does_one_that_it_crashed_in_the_check_of_a_reconstruction() {
    let h = &mut Harness::with_backends(Policy::Parm, 16, 8);
    h.warm_up(10);
    h.shows_checks = true;
    let check = (1..1000).find_map(|round| {
        ask(h, 0, 10 * round..10 * round + 4);
        let jobs = std::mem::take(&mut h.sent);
        jobs[1..].iter().for_each(|sent| stand_in(h, sent));
        h.turn_away(&jobs[0]);
        h.sent.pop()
    });
    lose(h, &check.expect("some are checked"));
    h.run_until(h.now_ms() + 200, &[]);
    assert_eq!(h.shared.len(), 1, "nothing is held against it");
}

/// It was on two lost backends, and its query has ended.
fn after_two_losses() -> Harness {
    let mut h = Harness::with_backends(Policy::Plain, 8, 4);
    h.warm_up(10);
    for client in 0..2 {
        ask_copies(&mut h, client..client + 1, 0);
        play(&mut h, 100, lose);
    }
    h
}

#[test]
fn an_input_that_was_on_two_lost_backends_is_judged_by_a_third_and_not_by_a_cpu() {
    let h = &mut after_two_losses();
    ask_copies(h, 2..3, 0);
    let first = h.sent.remove(0);
    stand_in(h, &first);
    assert_eq!(h.outcome(2), None);
    h.answer(POISON);
    assert_eq!(h.outcome(2), Some(&Outcome::Exact(POISON)));
}

#[test]
fn it_goes_straight_to_the_last_backend_and_a_cpu_answers_if_none_is_left() {
    for left in [0..1, 5..6, 0..0] {
        let h = &mut after_two_losses();
        let end = |h: &mut Harness, sent: &Sent| match left.contains(&sent.server) {
            true => h.complete(sent),
            false => stand_in(h, sent),
        };
        h.shows_checks = true;
        ask(h, 0, 100..164);
        play(h, 10, end);
        ask_copies(h, 2..3, 0);
        let only = h.sent.remove(0);
        end(h, &only);
        assert!(left.is_empty() || left.contains(&only.server));
        assert_eq!(h.outcome(2), Some(&Outcome::Exact(POISON)));
    }
}

/// Every job that it gets hangs, until its backend's timeout.
fn hang_copies(h: &mut Harness, clients: Range<i64>) -> usize {
    ask_copies(h, clients, 1);
    h.load.holds_ours = true;
    h.run_until(h.now_ms() + 5000, &[]);
    let hung = std::mem::take(&mut h.sent);
    hung.iter().for_each(|sent| lose(h, sent));
    hung.len()
}

#[test]
fn backends_that_pause_together_quarantine_no_input_that_they_have_just_answered() {
    for policy in Policy::ALL {
        let h = &mut Harness::with_backends(policy, 6, 6);
        h.warm_up(10);
        h.query(POISON);
        play(h, 100, Harness::complete);
        hang_copies(h, 100..110);
        ask_copies(h, 200..201, 0);
        play(h, 100, Harness::complete);
        assert_eq!(h.outcome(200), Some(&Outcome::Exact(POISON)), "{policy}");
    }
}

#[test]
fn one_that_goes_on_hanging_them_is_quarantined_all_the_same() {
    let h = &mut Harness::with_backends(Policy::Resend, 16, 4);
    h.warm_up(10);
    h.query(POISON);
    play(h, 100, Harness::complete);
    let jobs = [100, 101, 102, 103].map(|client| hang_copies(h, client..client + 1));
    assert_eq!(
        (jobs, h.outcome(103)),
        ([3, 1, 1, 0], Some(&Outcome::Refused(Refusal::Quarantined)))
    );
}

#[test]
fn a_popular_input_does_not_wait_for_its_copies_in_a_patient_batch() {
    let h = &mut Harness::with_backends(Policy::Resend, 16, 4);
    h.query(POISON);
    play(h, 10, Harness::complete);
    ask_copies(h, 100..103, 30);
    h.sent.clear();
    ask_copies(h, 200..216, 0);
    assert_eq!(own_jobs(h), 3);
}

#[test]
fn nor_for_jobs_that_hang_though_their_queries_were_answered_elsewhere() {
    let h = &mut Harness::with_backends(Policy::Resend, 6, 6);
    h.warm_up(10);
    h.load.holds_ours = true;
    for round in 10..20 {
        ask_copies(h, 3 * round..3 * round + 3, 0);
        assert_eq!(own_jobs(h), 3, "round {round}");
        h.answer(POISON);
        h.sent.clear();
    }
}

#[test]
fn servers_that_take_their_own_pause_for_a_timeout_get_no_input_blamed() {
    let h = &mut Harness::with_backends(Policy::Resend, 3, 3);
    ask_copies(h, 0..3, 20);
    h.run_until(6000, &Vec::from_iter(h.servers.keys().copied()));
    play(h, 1, lose);
    play(h, 300, Harness::complete);
    assert!((0..3).all(|it| h.outcome(it) == Some(&Outcome::Exact(POISON))), "{:?}", h.outcomes);
}

#[test]
fn a_cpu_answers_in_the_end_though_many_backends_are_not_yet_known_to_be_down() {
    let h = &mut after_two_losses();
    h.list(&Vec::from_iter(0..24));
    h.run_until(h.now_ms() + 1000, &[]);
    ask_copies(h, 2..3, 0);
    play(h, 20, stand_in);
    assert_eq!(h.outcome(2), Some(&Outcome::Exact(POISON)));
}
