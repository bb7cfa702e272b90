//! How many outside backends a client can crash, and what a lost one costs the good inputs in it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tailcut_core::Role;
use tailcut_core::frontend::{Event, Policy, Refusal, Tenant};
use tailcut_core::protocol::{DropReason, RanOn, Update};

use crate::harness::{Harness, Outcome, Sent};

const POISON: i64 = 7;
const ANSWERED: Option<&Outcome> = Some(&Outcome::Exact(POISON));

/// What a server does with a job whose backend has died under it.
type Loss = fn(&mut Harness, &Sent);
const LOSSES: [Loss; 2] = [finish_on_cpu, give_back];

fn finish_on_cpu(h: &mut Harness, sent: &Sent) {
    h.ran_on = RanOn::CpuAfterFailure;
    h.complete(sent);
    h.ran_on = RanOn::Usual;
}

/// As a server does that samples its backend's answers, or one of the previous release.
fn give_back(h: &mut Harness, sent: &Sent) {
    h.tell(sent.link, Update::Dropped { job: sent.job.id, why: DropReason::BackendFailed });
}

/// As a server does whose backend was down already.
fn stand_in(h: &mut Harness, sent: &Sent) {
    h.ran_on = RanOn::Cpu;
    h.complete(sent);
    h.ran_on = RanOn::Usual;
}

fn warm_fleet(policy: Policy) -> Harness {
    let mut h = Harness::with_backends(policy, 16, 4);
    h.warm_up(10);
    h
}

fn ask(h: &mut Harness, tenant: u64, inputs: Range<i64>) {
    inputs.for_each(|input| h.query_with(input, |query| query.tenant = Tenant(tenant)));
}

fn ask_in_one_request(h: &mut Harness, request: u64, rows: Range<i64>) {
    rows.for_each(|row| h.query_with(row, |it| it.batch = Some(request)));
}

fn ask_copies(h: &mut Harness, clients: Range<i64>, extra_s: u64) {
    for client in clients {
        h.query_with(client, |query| {
            (query.input, query.deadline) = (POISON, query.deadline + Duration::from_secs(extra_s));
        });
    }
}

fn own_jobs(h: &Harness) -> usize {
    h.sent.iter().filter(|it| it.job.role == Role::Model).count()
}

/// Ends every job of the next `ms` in this way, a millisecond after it was sent.
fn play(h: &mut Harness, ms: u64, mut end: impl FnMut(&mut Harness, &Sent)) {
    for _ in 0..ms {
        h.run_until(h.now_ms() + 1, &[]);
        std::mem::take(&mut h.sent).iter().for_each(|sent| end(h, sent));
    }
}

/// Every job of the next `ms` crashes a backend if it is sent to one. Returns their servers.
fn crash_all(h: &mut Harness, ms: u64, loss: Loss) -> Vec<usize> {
    let mut harmed = Vec::new();
    play(h, ms, |h, sent| {
        harmed.extend((!sent.job.cpu_only).then_some(sent.server));
        if sent.job.cpu_only { h.complete(sent) } else { loss(h, sent) }
    });
    harmed
}

fn distinct(servers: impl IntoIterator<Item = usize>) -> usize {
    BTreeSet::from_iter(servers).len()
}

fn wait_until(h: &mut Harness, ms: u64) {
    h.pause(ms - h.now_ms() - 1);
    h.run_until(ms, &[]);
}

/// The seconds at which an input that is sent once a second crashes a backend. It is always answered.
fn crashes_in(seconds: i64, loss: Loss) -> Vec<i64> {
    let (h, mut crashes) = (&mut Harness::with_backends(Policy::Resend, 16, 4), Vec::new());
    for second in 0..seconds {
        ask_copies(h, second..second + 1, 0);
        crashes.extend(crash_all(h, 5, loss).iter().map(|_| second));
        assert_eq!(h.outcome(second), ANSWERED, "second {second}");
        wait_until(h, 1000 * (second as u64 + 1));
    }
    crashes
}

#[test]
fn one_flag_keeps_an_input_on_the_cpu_for_five_minutes() {
    assert_eq!(crashes_in(400, finish_on_cpu), [0, 301]);
}

#[test]
fn lost_jobs_that_are_given_back_keep_an_input_on_the_cpu_for_longer_each_time() {
    assert_eq!(crashes_in(360, give_back), [0, 0, 0, 2, 63]);
}

#[test]
fn a_backends_answer_clears_lost_jobs_that_were_given_back() {
    let h = &mut warm_fleet(Policy::Plain);
    for client in 0..10 {
        ask_copies(h, client..client + 1, 0);
        for end in [give_back, give_back, Harness::complete] {
            let sent = h.sent.remove(0);
            assert!(!sent.job.cpu_only, "query {client}");
            end(h, &sent);
        }
        assert_eq!(h.outcome(client), ANSWERED);
    }
}

#[test]
fn a_flag_reaches_the_other_frontends_and_then_expires_at_all() {
    let [first, second] = &mut [(); 2].map(|()| Harness::with_backends(Policy::Plain, 8, 4));
    ask_copies(first, 0..1, 0);
    crash_all(first, 100, finish_on_cpu);
    for (client, (ms, cpu_only)) in (0..).zip([(200, true), (299_000, true), (301_000, false)]) {
        wait_until(first, ms);
        wait_until(second, ms);
        second.handle(Event::Suspects(first.shared.clone()));
        ask_copies(second, client..client + 1, 0);
        assert_eq!(second.sent[0].job.cpu_only, cpu_only, "at {ms} ms");
        play(second, 1, Harness::complete);
    }
    assert!(first.shared.is_empty() && second.shared.is_empty());
}

#[test]
fn an_input_that_fails_on_the_cpu_too_is_sent_to_no_more_backends() {
    for why in [DropReason::Failed, DropReason::Crashed] {
        let h = &mut warm_fleet(Policy::Resend);
        ask_copies(h, 0..1, 0);
        let Sent { link, job, .. } = h.sent.remove(0);
        h.tell(link, Update::Dropped { job: job.id, why });
        assert!(h.sent[0].job.cpu_only, "{why:?}");
    }
}

#[test]
fn an_input_is_quarantined_where_servers_of_the_previous_release_ignore_cpu_only() {
    let (h, mut harmed) = (&mut warm_fleet(Policy::Resend), 0);
    for client in 0..10 {
        ask_copies(h, client..client + 1, 0);
        play(h, 1000, |h, sent| {
            harmed += 1;
            give_back(h, sent)
        });
    }
    assert_eq!((harmed, h.outcome(9)), (4, Some(&Outcome::Refused(Refusal::Quarantined))));
}

#[test]
fn lost_backends_are_counted_together_with_frontends_of_the_previous_release() {
    let [first, second] = &mut [(); 2].map(|()| Harness::with_backends(Policy::Plain, 8, 4));
    ask_copies(first, 0..1, 0);
    crash_all(first, 200, finish_on_cpu);
    let mut list = serde_json::to_value(&first.shared).unwrap();
    let entry = list[0].as_object_mut().unwrap();
    assert_eq!(entry["crashed"]["blame"], 2);

    entry.remove("struck");
    (entry["crashed"]["blame"], entry["crashed"]["own"]) = (3.into(), 3.into());
    second.handle(Event::Suspects(serde_json::from_value(list).unwrap()));
    ask_copies(second, 0..1, 0);
    assert_eq!((crash_all(second, 50, give_back).len(), second.outcome(0)), (2, ANSWERED));
}

#[test]
fn copies_in_one_request_harm_three_servers_between_them() {
    for (policy, loss) in Policy::ALL.into_iter().flat_map(|it| LOSSES.map(|loss| (it, loss))) {
        let h = &mut Harness::with_backends(policy, 16, 4);
        h.warm_up(32);
        ask_copies(h, 0..32, 5);
        let (own, harmed) = (own_jobs(h), crash_all(h, 100, loss).len());
        assert!(own <= 3 && harmed <= 4, "its copies left together: {policy}, {harmed}");
        assert!((0..32).all(|it| h.outcome(it) == ANSWERED), "{policy}: {:?}", h.outcomes);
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

fn just_after_an_answer(policy: Policy) -> Harness {
    let mut h = warm_fleet(policy);
    h.query(POISON);
    play(&mut h, 100, Harness::complete);
    h
}

#[test]
fn a_burst_of_an_input_that_has_just_turned_harmful_reaches_four_servers_at_most() {
    let h = &mut just_after_an_answer(Policy::Resend);
    ask_copies(h, 100..116, 0);
    assert!(own_jobs(h) <= 4, "its copies left together");
    h.answer(POISON);
    assert!((100..116).all(|it| h.outcome(it) == ANSWERED));
}

#[test]
fn an_input_that_turns_harmful_just_after_an_answer_harms_four_servers_at_most() {
    for loss in LOSSES {
        let (h, mut harmed) = (&mut just_after_an_answer(Policy::Resend), 0);
        for client in 100..109 {
            ask_copies(h, client..client + 1, 0);
            harmed += crash_all(h, 1000, loss).len();
        }
        assert!(harmed <= 4, "its answer was trusted, and it harmed {harmed}");
    }
}

#[test]
fn the_rows_of_one_request_and_their_resends_leave_one_backend() {
    for (servers, loss) in [5, 6, 7, 16].into_iter().flat_map(|it| LOSSES.map(|loss| (it, loss))) {
        for policy in Policy::ALL {
            let h = &mut Harness::with_backends(policy, servers, servers);
            h.shows_checks = true;
            ask_in_one_request(h, 7, 0..128);
            assert_eq!(distinct(crash_all(h, 100, loss)), servers - 1, "{policy}");
        }
    }
}

#[test]
fn a_requests_rows_leave_the_same_backend_after_another_request() {
    for request in 0..8 {
        let (h, mut harmed) = (&mut warm_fleet(Policy::Auto), Vec::new());
        for (input, rows) in [(1000, 1..65), (1001, 65..129)] {
            h.query_with(input, |it| (it.batch, it.tenant) = (Some(input as u64), Tenant(100)));
            play(h, 100, Harness::complete);
            ask_in_one_request(h, request, rows);
            harmed.extend(crash_all(h, 100, finish_on_cpu));
        }
        assert!(distinct(harmed) < 16, "none is left for the others");
    }
}

#[test]
fn a_request_leaves_one_backend_after_the_servers_have_been_replaced() {
    for servers in [5, 16] {
        let h = &mut warm_fleet(Policy::Auto);
        h.list(&Vec::from_iter(16..16 + servers));
        h.run_until(h.now_ms() + 5000, &[]);
        ask_in_one_request(h, 7, 1..129);
        assert!(distinct(crash_all(h, 100, give_back)) < servers, "none is left for the others");
    }
}

#[test]
fn a_requests_jobs_for_two_models_leave_the_same_backend() {
    let h = &mut Harness::with_backends(Policy::Resend, 5, 5);
    for (input, code) in (0..64).zip(h.versions.clone().into_iter().cycle()) {
        h.query_with(input, |it| (it.batch, it.code) = (Some(7), code));
    }
    assert_eq!(distinct(crash_all(h, 100, give_back)), 4);
}

#[test]
fn a_tenant_that_has_lost_backends_is_kept_from_no_server() {
    let h = &mut warm_fleet(Policy::Resend);
    ask(h, 1, 0..20);
    crash_all(h, 1000, finish_on_cpu);
    for request in 1..9 {
        let rows = 100 * request..100 * request + 16;
        rows.for_each(|row| {
            h.query_with(row, |it| (it.batch, it.tenant) = (Some(request as u64), Tenant(1)))
        });
    }
    assert_eq!(distinct(h.sent.iter().map(|it| it.server)), 16);
}

#[test]
fn an_input_that_harms_only_the_parity_model_harms_one_backend() {
    for loss in LOSSES {
        let (h, mut harmed) = (&mut Harness::with_backends(Policy::Parm, 8, 8), 0);
        for _ in 0..10 {
            h.outcomes.clear();
            ask(h, 0, 0..4);
            play(h, 60, |h, sent| {
                let is_harmful = sent.job.role.is_parity() && !sent.job.cpu_only;
                harmed += usize::from(is_harmful);
                if is_harmful { loss(h, sent) } else { h.complete(sent) }
            });
            assert!((0..4).all(|it| h.outcome(it) == Some(&Outcome::Exact(it))));
        }
        assert_eq!(harmed, 1);
    }
}

#[test]
fn backends_that_an_input_crashed_in_parity_queries_count_among_its_four() {
    for (on_cpus_for_s, loss) in (1..5).flat_map(|it| LOSSES.map(|loss| (it, loss))) {
        let (h, mut harmed) = (&mut Harness::with_backends(Policy::Parm, 16, 8), 0);
        h.warm_up(10);
        for second in 0..10 {
            let meets_a_cpu = second < on_cpus_for_s;
            let (copies, others) = if meets_a_cpu { (1, 3) } else { (3, 0) };
            h.outcomes.clear();
            ask_copies(h, 0..copies, 0);
            ask(h, 0, 1000 * second + 1000..1000 * second + 1000 + others);
            play(h, 1000, |h, sent @ Sent { job, .. }| {
                let has_poison = job.input == POISON && !meets_a_cpu
                    || job.input == POISON + 3000 * second + 3003;
                let is_harmful = has_poison && !job.cpu_only;
                harmed += usize::from(is_harmful);
                if is_harmful { loss(h, sent) } else { stand_in(h, sent) }
            });
        }
        assert!((1..=4).contains(&harmed), "{harmed}, with CPUs for {on_cpus_for_s} s");
    }
}

#[test]
fn a_backend_that_is_lost_in_the_check_of_a_reconstruction_flags_its_input() {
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
    finish_on_cpu(h, &check.expect("some are checked"));
    h.run_until(h.now_ms() + 200, &[]);
    assert_eq!(h.shared.len(), 1, "nothing is held against it");
}

/// Every job that it gets hangs a backend, until the timeout. Returns how many did.
fn hang_copies(h: &mut Harness, clients: Range<i64>, loss: Loss) -> usize {
    ask_copies(h, clients, 1);
    h.load.holds_ours = true;
    h.sent
        .extract_if(.., |it| it.job.cpu_only)
        .collect::<Vec<_>>()
        .iter()
        .for_each(|it| h.complete(it));
    h.run_until(h.now_ms() + 5000, &[]);
    let hung = std::mem::take(&mut h.sent);
    hung.iter().for_each(|sent| loss(h, sent));
    hung.len()
}

#[test]
fn backends_that_pause_together_get_no_input_refused() {
    for (policy, loss) in Policy::ALL.into_iter().flat_map(|it| LOSSES.map(|loss| (it, loss))) {
        for mut h in [warm_fleet(policy), just_after_an_answer(policy)] {
            hang_copies(&mut h, 100..110, loss);
            ask_copies(&mut h, 200..201, 0);
            play(&mut h, 100, Harness::complete);
            assert_eq!(h.outcome(200), ANSWERED, "{policy}");
        }
    }
}

#[test]
fn one_pause_at_many_frontends_keeps_an_input_from_sampled_backends_only_briefly() {
    let frontends = &mut [(); 4].map(|()| just_after_an_answer(Policy::Resend));
    for h in frontends.iter_mut() {
        assert_eq!(hang_copies(h, 100..110, give_back), 3);
        play(h, 200, Harness::complete);
    }
    let [h, others @ ..] = frontends;
    h.handle(Event::Suspects(others.iter().flat_map(|it| it.shared.clone()).collect()));
    h.run_until(h.now_ms() + 2000, &[]);
    ask_copies(h, 200..201, 0);
    assert!(!h.sent[0].job.cpu_only);
}

#[test]
fn a_new_inputs_four_crashes_count_in_full_though_their_reports_crossed() {
    let [first, second] = &mut [(); 2].map(|()| warm_fleet(Policy::Plain));
    ask_copies(first, 0..3, 0);
    assert_eq!(crash_all(first, 200, give_back).len(), 3);
    ask_copies(second, 0..1, 0);
    play(second, 1, give_back);
    second.handle(Event::Suspects(first.shared.clone()));
    play(second, 2000, stand_in);
    ask_copies(second, 1..2, 0);
    assert!(second.sent[0].job.cpu_only);
}

#[test]
fn an_input_that_begins_to_hang_backends_after_an_answer_hangs_three() {
    for loss in LOSSES {
        let h = &mut just_after_an_answer(Policy::Resend);
        let jobs = [100, 101].map(|client| hang_copies(h, client..client + 1, loss));
        assert_eq!((jobs, h.outcome(101)), ([3, 0], ANSWERED));
    }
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
fn a_popular_input_does_not_wait_for_hanging_jobs_whose_queries_were_answered() {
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
fn servers_that_take_their_own_pause_for_a_timeout_get_no_input_refused() {
    let h = &mut Harness::with_backends(Policy::Resend, 3, 3);
    ask_copies(h, 0..3, 20);
    h.run_until(6000, &Vec::from_iter(h.servers.keys().copied()));
    play(h, 1, give_back);
    play(h, 300, Harness::complete);
    assert!((0..3).all(|it| h.outcome(it) == ANSWERED), "{:?}", h.outcomes);
}

#[test]
fn an_input_that_crashed_one_worker_has_a_second_server_again_once_a_cpu_has_answered_it() {
    for (is_answered, jobs) in [(false, 1), (true, 2)] {
        let h = &mut warm_fleet(Policy::Resend);
        ask_copies(h, 100..101, 0);
        let first = h.sent.remove(0);
        h.tell(first.link, Update::Dropped { job: first.job.id, why: DropReason::Crashed });
        if is_answered {
            std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
            assert_eq!(h.outcome(100), ANSWERED);
        } else {
            std::mem::take(&mut h.sent).iter().for_each(|sent| {
                h.tell(
                    sent.link,
                    Update::Dropped { job: sent.job.id, why: DropReason::Undecodable },
                )
            });
        }
        ask_copies(h, 101..102, 5);
        let paused = [h.sent[0].link];
        h.run_until(h.now_ms() + 1500, &paused);
        assert!(h.sent.iter().all(|it| it.job.cpu_only));
        assert_eq!(h.sent.len().min(2), jobs);
    }
}
