//! Inputs that crash the model, or that the model fails on. `lab/sim/tests/quarantine.rs` has whole fleets.

use std::time::Duration;

use tailcut_core::frontend::{Cause, Event, Policy, Refusal};
use tailcut_core::protocol::{DropReason, Update};

use crate::harness::{DEADLINE_MS, HASHED, Harness, Outcome, Sent};

const POISON: i64 = 7;
const QUARANTINED: Outcome = Outcome::Refused(Refusal::Quarantined);

fn end(h: &mut Harness, sent: &Sent, why: DropReason) {
    h.tell(sent.link, Update::Dropped { job: sent.job.id, why });
}

fn crash(h: &mut Harness, sent: &Sent) {
    end(h, sent, DropReason::Crashed);
}

/// Sends an input for a new client, and ends each job that follows. Returns how many there were.
fn send(h: &mut Harness, input: i64, mut end: impl FnMut(&mut Harness, &Sent)) -> usize {
    let client = h.outcomes.len() as i64;
    h.query_with(client, |query| query.input = input);
    let mut jobs = 0;
    while let Some(sent) = h.sent.pop() {
        end(h, &sent);
        jobs += 1;
    }
    jobs
}

fn last_outcome(h: &Harness) -> &Outcome {
    &h.outcomes.last_key_value().unwrap().1.0
}

fn wait_until(h: &mut Harness, ms: u64) {
    h.pause(ms - h.now_ms() - 1);
    h.run_until(ms, &[]);
}

/// The seconds at which each input, sent once a second, got through to a server.
fn crashes(inputs: i64, seconds: u64) -> Vec<u64> {
    let h = &mut Harness::new(Policy::Resend, 10, 5);
    let mut crashes = Vec::new();
    for second in 0..seconds {
        let jobs = Vec::from_iter((0..inputs).map(|input| send(h, input, crash)));
        assert!(jobs.iter().all(|&count| count == jobs[0]));
        crashes.extend([second].repeat(jobs[0]));
        assert_eq!(last_outcome(h), &QUARANTINED);
        wait_until(h, 1000 * (second + 1));
    }
    crashes
}

#[test]
fn two_crashes_quarantine_an_input_and_each_later_one_does_again() {
    for inputs in [1, 8] {
        assert_eq!(crashes(inputs, 299), [0, 0, 60, 120, 180, 240]);
    }
}

#[test]
fn any_answer_clears_the_reports() {
    let h = &mut Harness::new(Policy::Resend, 10, 5);
    send(h, POISON, crash);
    assert_eq!((send(h, POISON, crash), h.frontend.status().stats.quarantined), (0, 1));
    assert_eq!(h.causes[&1], Cause::Input);
    wait_until(h, 60_000);
    send(h, POISON, Harness::complete);
    assert_eq!(last_outcome(h), &Outcome::Exact(POISON));
    assert_eq!(send(h, POISON, crash), 2);
}

#[test]
fn a_report_or_an_answer_counts_though_it_comes_after_the_deadline() {
    let h = &mut Harness::new(Policy::Plain, 10, 5);
    (0..3).for_each(|client| h.query_with(client, |query| query.input = POISON));
    h.run_until(1000, &[]);
    let held = std::mem::take(&mut h.sent);
    held[1..].iter().for_each(|sent| crash(h, sent));
    assert_eq!((send(h, POISON, crash), last_outcome(h)), (0, &QUARANTINED));
    h.complete(&held[0]);
    send(h, POISON, Harness::complete);
    assert_eq!(last_outcome(h), &Outcome::Exact(POISON));
}

#[test]
fn a_hang_is_heard_of_however_long_its_server_takes_to_end_it() {
    let h = &mut Harness::new(Policy::Plain, 10, 5);
    (0..2).for_each(|client| h.query_with(client, |query| query.input = POISON));
    h.load.holds_ours = true;
    h.run_until(10_000, &[]);
    std::mem::take(&mut h.sent).iter().for_each(|sent| crash(h, sent));
    assert_eq!((send(h, POISON, crash), last_outcome(h)), (0, &QUARANTINED));
}

#[test]
fn servers_that_stall_or_die_get_no_input_blamed_or_even_hashed() {
    for policy in Policy::ALL {
        let h = &mut Harness::new(policy, 10, 5);
        h.warm_up(32);
        for client in 0..20 {
            h.query_with(client, |query| query.input = POISON);
            let links = Vec::from_iter(h.servers.keys().copied());
            h.run_until(h.now_ms() + [1, 500][client as usize % 2], &links);
            links.into_iter().for_each(|link| h.handle(Event::LinkDown(link)));
            h.run_until(h.now_ms() + 3000, &[]);
            assert!(!std::mem::take(&mut h.sent).is_empty() && h.shared.is_empty(), "{policy}");
        }
        send(h, POISON, Harness::complete);
        assert!(matches!(last_outcome(h), Outcome::Exact(_) | Outcome::Rebuilt(_)), "{policy}");
        assert_eq!(HASHED.get(), 0, "{policy}");
    }
}

#[test]
fn frontends_add_up_their_reports() {
    let [first, second] = &mut [(); 2].map(|()| Harness::new(Policy::Plain, 10, 5));
    send(first, POISON, crash);
    first.run_until(100, &[]);
    second.handle(Event::Suspects(first.shared.clone()));
    assert_eq!([(); 2].map(|()| send(second, POISON, crash)), [1, 0]);
    second.run_until(100, &[]);
    first.handle(Event::Suspects(second.shared.clone()));
    assert_eq!(send(first, POISON, crash), 0);
}

#[test]
fn of_more_inputs_than_can_be_shared_those_in_quarantine_are() {
    let [first, second] = &mut [(); 2].map(|()| Harness::new(Policy::Plain, 200, 5));
    (0..2).for_each(|_| _ = send(first, POISON, crash));
    first.run_until(100, &[]);
    (100..200).for_each(|input| _ = send(first, input, crash));
    first.run_until(500, &[]);
    assert_eq!(first.shared.len(), 32);
    second.handle(Event::Suspects(first.shared.clone()));
    assert_eq!(send(second, POISON, crash), 0);
}

#[test]
fn an_answer_at_the_frontend_that_began_a_quarantine_ends_it_at_the_others() {
    let [first, second] = &mut [(); 2].map(|()| Harness::new(Policy::Plain, 10, 5));
    first.query_with(-1, |query| query.input = POISON);
    let slow = first.sent.remove(0);
    (0..2).for_each(|_| _ = send(first, POISON, crash));
    first.run_until(100, &[]);
    second.handle(Event::Suspects(first.shared.clone()));
    assert_eq!(send(second, POISON, Harness::complete), 0);

    first.complete(&slow);
    first.run_until(200, &[]);
    second.handle(Event::Suspects(first.shared.clone()));
    assert_eq!(send(second, POISON, Harness::complete), 1);
}

#[test]
fn an_answer_at_any_frontend_ends_the_quarantine_at_the_others() {
    let [first, second] = &mut [(); 2].map(|()| Harness::new(Policy::Resend, 10, 5));
    second.query_with(-1, |query| query.input = POISON);
    let slow = second.sent.remove(0);
    send(first, POISON, crash);
    first.run_until(100, &[]);
    second.handle(Event::Suspects(first.shared.clone()));
    second.complete(&slow);
    second.run_until(100, &[]);

    first.handle(Event::Suspects(second.shared.clone()));
    assert_eq!(send(first, POISON, Harness::complete), 1, "it is still refused");
    first.run_until(200, &[]);
    second.handle(Event::Suspects(first.shared.clone()));
    second.run_until(200, &[]);
    assert!(first.shared.is_empty() && second.shared.is_empty());
}

#[test]
fn a_good_input_is_free_a_minute_after_its_jobs_hung_though_that_was_reported_later() {
    let [first, second] = &mut [(); 2].map(|()| Harness::new(Policy::Plain, 10, 5));
    send(second, POISON, crash);
    second.run_until(100, &[]);
    first.handle(Event::Suspects(second.shared.clone()));
    (0..2).for_each(|client| first.query_with(client, |query| query.input = POISON));
    first.load.holds_ours = true;
    first.run_until(5000, &[]);
    std::mem::take(&mut first.sent).iter().for_each(|sent| crash(first, sent));
    for (ms, jobs) in [(5100, 0), (59_000, 0), (60_200, 1)] {
        wait_until(first, ms);
        wait_until(second, ms);
        second.handle(Event::Suspects(first.shared.clone()));
        assert_eq!([&mut *first, second].map(|h| send(h, POISON, Harness::complete)), [jobs; 2]);
    }
}

#[test]
fn after_a_wait_repeats_are_let_through_one_at_a_time() {
    let h = &mut Harness::new(Policy::Resend, 10, 5);
    send(h, POISON, crash);
    wait_until(h, 60_000);
    (1..20).for_each(|client| h.query_with(client, |query| query.input = POISON));
    assert_eq!(h.sent.len(), 1);
    h.answer(POISON);
    assert!((1..20).all(|client| h.outcome(client) == Some(&Outcome::Exact(POISON))));
}

#[test]
fn jobs_that_hang_at_a_frontend_that_is_heard_no_more_hold_up_no_input_for_long() {
    let [first, second] = &mut [(); 2].map(|()| Harness::new(Policy::Plain, 10, 5));
    (0..3).for_each(|client| first.query_with(client, |query| query.input = POISON));
    first.load.holds_ours = true;
    first.run_until(500, &[]);
    second.handle(Event::Suspects(first.shared.clone()));
    second.query_with(POISON, |query| query.deadline = query.deadline + Duration::from_secs(20));
    assert!(second.sent.is_empty());
    second.run_until(10_200, &[]);
    second.answer(POISON);
    assert_eq!(last_outcome(second), &Outcome::Exact(POISON));
}

#[test]
fn the_only_server_is_asked_again_before_an_input_is_blamed() {
    let (h, mut failures) = (&mut Harness::new(Policy::Plain, 1, 1), 0..1);
    send(h, 1, |h, sent| {
        if failures.next().is_some() { end(h, sent, DropReason::Failed) } else { h.complete(sent) }
    });
    assert_eq!(last_outcome(h), &Outcome::Exact(1));
}

#[test]
fn servers_that_a_frontend_cannot_reach_cost_a_query_none_of_its_tries() {
    for policy in [Policy::Auto, Policy::Coded, Policy::Resend] {
        let h = &mut Harness::new(policy, 5, 5);
        let start = h.warm_up(32);
        let links = Vec::from_iter(h.servers.keys().copied());
        for input in [1, 10] {
            h.query_with(input, |query| query.deadline = query.deadline + Duration::from_secs(10));
        }
        h.run_until(start + 2000, &links);
        h.sent.clear();
        for link in links {
            h.handle(Event::Unreachable(link));
            h.run_until(h.now_ms() + 1, &Vec::from_iter(h.servers.keys().copied()));
        }
        // Each is answered on a new link.
        for _ in 0..20 {
            for sent in std::mem::take(&mut h.sent) {
                h.complete(&sent);
            }
            h.run_until(h.now_ms() + 10, &[]);
        }
        let is_served = |it| matches!(h.outcome(it), Some(Outcome::Exact(_) | Outcome::Rebuilt(_)));
        assert!(is_served(1) && is_served(10), "{policy}: {:?}", h.outcomes);
        h.run_until(start + 2500, &[]);
        h.sent.clear();
        h.query_with(2, |query| query.input = 1);
        h.answer(1);
        assert_eq!(h.outcome(2), Some(&Outcome::Exact(1)), "{policy}");
    }
}

#[test]
fn an_input_that_crashes_only_the_parity_model_loses_its_seat() {
    let h = &mut Harness::new(Policy::Coded, 12, 6);
    let mut crashes = 0;
    for round in 0..10 {
        for (seat, input) in (0..).zip([POISON, 100 + round, 200 + round, 300 + round]) {
            h.query_with(4 * round + seat, |query| query.input = input);
        }
        while let Some(sent) = h.sent.pop() {
            let has_poison =
                sent.job.role.is_parity() && sent.job.input == POISON + 600 + 3 * round;
            crashes += usize::from(has_poison);
            if has_poison { crash(h, &sent) } else { h.complete(&sent) }
        }
        h.run_until(h.now_ms() + DEADLINE_MS, &[]);
        assert_eq!(h.outcome(4 * round), Some(&Outcome::Exact(POISON)));
    }
    assert!((1..=4).contains(&crashes), "{crashes}");
}

#[test]
fn an_input_that_fails_is_never_rebuilt_and_nothing_is_held_against_it() {
    // Under `parm` the first answer wins, and that may be a reconstruction.
    for policy in Policy::ALL.into_iter().filter(|&it| it != Policy::Parm) {
        let h = &mut Harness::new(policy, 12, 6);
        let mut failures = 0;
        [1, 10, 100, 1000].into_iter().for_each(|input| h.query(input));
        while let Some(sent) = h.sent.pop() {
            failures += usize::from(sent.job.input == 100);
            if sent.job.input == 100 {
                end(h, &sent, DropReason::Failed)
            } else {
                h.complete(&sent)
            }
        }
        h.run_until(DEADLINE_MS, &[]);
        assert_eq!(h.outcome(100), Some(&Outcome::Refused(Refusal::ModelFailed)));
        assert!((2..=3).contains(&failures), "{policy}: {failures}");

        h.outcomes.clear();
        send(h, 100, Harness::complete);
        assert_eq!(last_outcome(h), &Outcome::Exact(100));
    }
}

#[test]
fn inputs_that_fail_leave_the_resends_for_the_others() {
    let h = &mut Harness::new(Policy::Resend, 10, 5);
    for input in 0..200 {
        send(h, input, |h, sent| end(h, sent, DropReason::Failed));
        assert_eq!(last_outcome(h), &Outcome::Refused(Refusal::ModelFailed));
    }
    h.query(1000);
    h.run_until(15, &[h.jobs(1000)[0].link]);
    assert_eq!(h.jobs(1000).len(), 2);
}

#[test]
fn one_servers_failure_is_not_taken_for_the_inputs() {
    let h = &mut Harness::new(Policy::Plain, 3, 3);
    h.query(1);
    h.run_until(50, &[]);
    end(h, &h.jobs(1)[0], DropReason::Failed);
    assert_eq!(h.outcome(1), Some(&Outcome::Refused(Refusal::Deadline)));
}

/// `parm` goes on sending to a frozen server, so that may get a batch's parity time after time.
#[test]
fn one_frozen_server_does_not_cost_an_input_that_is_repeated_its_seat() {
    for wait_ms in [1, 300] {
        let h = &mut Harness::new(Policy::Parm, 5, 5);
        h.warm_up(32);
        let (frozen, mut most_tries) = (*h.servers.keys().next().unwrap(), 0);
        for rows in (0..1000).map(|batch| 4 * batch..4 * batch + 4) {
            for tries in 1.. {
                h.outcomes.clear();
                rows.clone().for_each(|input| h.query(input));
                h.run_until(h.now_ms() + 32, &[frozen]);
                let running = Vec::from_iter(h.sent.extract_if(.., |it| it.link != frozen));
                running.iter().for_each(|sent| h.complete(sent));
                assert_eq!(h.outcomes.len(), 4, "a row had no cover on try {tries}");
                most_tries = most_tries.max(tries);
                if h.outcomes.values().any(|it| matches!(it.0, Outcome::Rebuilt(_))) {
                    break;
                }
                h.run_until(h.now_ms() + wait_ms, &[frozen]);
            }
            std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
        }
        assert!(most_tries > 3);
    }
}

#[test]
fn under_parm_an_input_whose_server_is_frozen_leaves_later_batches_their_cover() {
    let h = &mut Harness::new(Policy::Parm, 5, 5);
    h.warm_up(32);
    let frozen = *h.servers.keys().next().unwrap();
    let is_covered = |h: &mut Harness, rows: [i64; 4]| {
        h.outcomes.clear();
        rows.into_iter().for_each(|input| h.query(input));
        h.run_until(h.now_ms() + 32, &[frozen]);
        let running = Vec::from_iter(h.sent.extract_if(.., |it| it.link != frozen));
        running.iter().for_each(|sent| h.complete(sent));
        h.run_until(h.now_ms() + 40, &[frozen]);
        h.outcomes.values().all(|it| !matches!(it.0, Outcome::Refused(_)))
    };
    let mut batches = (1..).map(|batch| [0, 1, 2, 3].map(|row| 4 * batch + row));
    assert!(batches.by_ref().take(5).all(|rows| is_covered(h, rows)));
    let held = h.sent.iter().find(|it| !it.job.role.is_parity()).unwrap().job.input;
    is_covered(h, [held, 1, 2, 3]);
    assert!(batches.take(15).all(|rows| is_covered(h, rows)), "a row had no cover");
}

#[test]
fn a_query_whose_own_job_has_crashed_is_not_rebuilt() {
    let h = &mut Harness::new(Policy::Parm, 12, 6);
    [POISON, 10, 100, 1000].into_iter().for_each(|input| h.query(input));
    let jobs = std::mem::take(&mut h.sent);
    crash(h, &jobs[0]);
    jobs[1..].iter().for_each(|sent| h.complete(sent));
    h.run_until(DEADLINE_MS, &[]);
    assert!(matches!(h.outcome(POISON), Some(Outcome::Refused(_))), "{:?}", h.outcomes);
}
