//! Servers that have no room for a query's own job.

use std::time::Duration;

use tailcut_core::frontend::{Cause, Claim, Event, Policy, Query, Refusal};
use tailcut_core::protocol::{DropReason, Load, Tag, Update};
use tailcut_core::{Code, Role};

use crate::harness::{Harness, LANES, Multiply, Outcome, Sent};
use crate::planning::{ACCELERATOR, CPU, Stream, half_busy};

fn full(parity_time: fn(usize) -> f32) -> Harness {
    let mut h = Stream::new(32.0, parity_time, half_busy()).settled();
    h.fill(30);
    h
}

/// Sends a query, and answers whatever job it gets in the usual time.
fn ask(h: &mut Harness, input: i64, adjust: impl FnOnce(&mut Query<Multiply, i64>)) -> Vec<Sent> {
    h.query_with(input, adjust);
    let sent = std::mem::take(&mut h.sent);
    let is_own = sent.iter().any(|sent| sent.job.role == Role::Model);
    h.run_until(h.now_ms() + if is_own { 32 } else { 11 }, &[]);
    sent.iter().for_each(|sent| h.complete(sent));
    while let Some(check) = h.sent.pop() {
        h.turn_away(&check);
    }
    sent
}

#[test]
fn a_smaller_job_runs_in_place_of_one_that_has_no_room_and_answers_at_once() {
    let h = &mut full(CPU);
    let claim = Some(Claim { tag: Tag([1; 16]), servers: Default::default() });
    let [only] = &ask(h, 5, |query| query.claim = claim)[..] else { panic!("expected one job") };
    // Another frontend would take a kept output for an exact one.
    assert!(only.job.role.is_parity() && !only.job.extra && only.job.keep.is_none());
    assert_eq!(h.outcome(5), Some(&Outcome::Rebuilt(5)));
    assert_eq!(h.frontend.status().stats.rebuilt_for_room, 1);
}

#[test]
fn nothing_takes_its_place_where_that_is_no_quicker_or_the_client_has_said_no() {
    let h = &mut full(ACCELERATOR);
    ask(h, 1, |_| {});
    assert_eq!(
        (h.outcome(1), h.causes[&1]),
        (Some(&Outcome::Refused(Refusal::Overloaded)), Cause::NoRoom)
    );

    let h = &mut full(CPU);
    assert!(ask(h, 1, |query| query.exact_only = true).is_empty());
    ask(h, 2, |query| query.min_confidence = 0.95);
    assert!((1..=2).all(|input| matches!(h.outcome(input), Some(Outcome::Refused(_)))));
}

#[test]
fn a_query_that_declines_its_smaller_jobs_answer_is_told_that_there_is_no_room() {
    let h = &mut full(CPU);
    h.query_with(1, |query| query.min_confidence = 0.95);
    let smaller = h.sent.remove(0);
    h.complete(&smaller);
    assert_eq!(h.outcome(1), Some(&Outcome::Refused(Refusal::Overloaded)));
}

#[test]
fn a_smaller_job_that_cannot_answer_does_not_keep_the_query_from_its_own() {
    let h = &mut full(CPU);
    h.query_with(1, |query| query.min_confidence = 0.95);
    let smaller = h.sent.remove(0);
    h.fill(0);
    h.complete(&smaller);
    h.answer(1);
    assert_eq!(h.outcome(1), Some(&Outcome::Exact(1)));

    // Its own job fails while a precaution runs, so that it may not be rebuilt.
    let h = &mut Stream::new(32.0, CPU, half_busy()).settled();
    h.query_with(1, |query| query.deadline = query.deadline - Duration::from_millis(40));
    h.run_until(h.now_ms() + 1, &[]);
    while h.sent.len() < 2 {
        h.run_until(h.now_ms() + 1, &[]);
    }
    let [own, smaller] = &h.jobs(1)[..] else { panic!("expected two jobs") };
    assert!(smaller.job.role.is_parity());
    h.tell(own.link, Update::Dropped { job: own.job.id, why: DropReason::Failed });
    h.complete(smaller);
    assert!(!matches!(h.outcome(1), Some(Outcome::Rebuilt(_))));
}

#[test]
fn only_so_many_answers_are_rebuilt_for_want_of_room() {
    for (most_rebuilt, percent) in [(0.0, 0..=0), (0.05, 3..=4), (1.0, 49..=50)] {
        let h = &mut full(CPU);
        for input in 0..2000 {
            // Every other query finds room.
            h.fill(30 * (input as u64 % 2));
            ask(h, input, |query| query.most_rebuilt = most_rebuilt);
        }
        let rebuilt =
            h.outcomes.range(500..).filter(|(_, it)| matches!(it.0, Outcome::Rebuilt(_))).count();
        let answered =
            h.outcomes.range(500..).filter(|(_, it)| !matches!(it.0, Outcome::Refused(_))).count();
        assert!(percent.contains(&(100 * rebuilt / answered)), "{rebuilt} of {answered}");
    }
}

#[test]
fn a_burst_may_take_five_seconds_worth_of_smaller_jobs_and_lasting_overload_may_not() {
    for (busy_percent, allowed) in [(50, 120..=150), (99, 40..=55)] {
        let h = &mut Stream::new(32.0, CPU, Load { busy_percent, ..Load::default() }).settled();
        h.fill(30);
        let mut smaller = 0;
        for input in 0..300 {
            h.query(input);
            smaller += h.sent.pop().inspect(|sent| h.complete(sent)).into_iter().count();
        }
        assert!(allowed.contains(&smaller), "{smaller} at {busy_percent}% busy");
    }
}

#[test]
fn answers_from_before_an_idle_spell_allow_none() {
    for (idle_ms, allowed) in [(1000, 120..=150), (6000, 0..=0)] {
        let h = &mut Stream::new(32.0, CPU, half_busy()).settled();
        h.run_until(h.now_ms() + idle_ms, &[]);
        h.fill(30);
        let mut smaller = 0;
        for input in 0..300 {
            h.query(input);
            smaller += h.sent.pop().inspect(|sent| h.complete(sent)).into_iter().count();
        }
        assert!(allowed.contains(&smaller), "{smaller} after {idle_ms} ms");
    }
}

/// When a query leaves its queue for a smaller job: with all of those left, and with few.
fn own_job_given_up_after(spread: f32) -> [Duration; 2] {
    let h = &mut Stream::uneven((32.0, spread), CPU, half_busy()).settled();
    [0..0, 1..110].map(|inputs| {
        h.fill(30);
        for input in inputs.clone() {
            h.query(input);
            h.sent.pop().inspect(|sent| h.complete(sent));
        }
        h.fill(10);
        h.query(inputs.end);
        let own = h.sent.pop().unwrap();
        own.job.start_by - own.job.sent_at
    })
}

#[test]
fn a_query_keeps_its_own_job_for_longer_when_few_smaller_ones_are_left() {
    let [with_all_left, with_few] = own_job_given_up_after(0.1);
    assert!(
        with_few > with_all_left + Duration::from_micros(100),
        "{with_few:?} {with_all_left:?}"
    );
}

#[test]
fn a_job_whose_time_never_varies_is_kept_for_as_long_as_it_can_be_in_time() {
    // Of 60 ms, the margin takes 2 and the job 32.
    let last = Duration::from_millis(26);
    for after in own_job_given_up_after(0.0) {
        assert!(after.abs_diff(last) < Duration::from_micros(500), "{after:?}");
    }
}

#[test]
fn a_server_gets_no_more_patient_jobs_than_it_would_queue() {
    let mut h = Harness::new(Policy::Plain, 1, 1);
    h.warm_up(1);
    for input in 0..3000 {
        h.query_with(input, |query| query.deadline = query.deadline + Duration::from_secs(60));
    }
    assert_eq!(h.sent.len(), 256 * usize::from(LANES) + 1);
    assert_eq!(h.outcome(2999), Some(&Outcome::Refused(Refusal::Overloaded)));
}

#[test]
fn a_query_leaves_a_queue_while_a_smaller_job_can_still_be_in_time() {
    let h = &mut full(CPU);
    h.fill(10);
    h.query(1);
    let own = h.sent.remove(0);
    assert_eq!(own.job.role, Role::Model);
    let given_up_after = own.job.start_by - own.job.sent_at;
    assert!(given_up_after < Duration::from_millis(26), "{given_up_after:?}");
    h.run_until(h.now_ms() + 25, &[]);
    h.turn_away(&own);
    assert!(h.sent[0].job.role.is_parity());
}

#[test]
fn a_smaller_job_is_sent_from_a_queue_that_is_barely_short_enough_to_one_that_is_far_too_long() {
    let h = &mut full(CPU);
    for (wait_ms, is_smaller) in [(23, false), (27, true), (100, true)] {
        h.fill(wait_ms);
        assert_eq!(
            ask(h, wait_ms as i64, |_| {})[0].job.role.is_parity(),
            is_smaller,
            "{wait_ms} ms"
        );
    }
}

#[test]
fn a_long_queue_is_worth_a_gamble_in_a_burst_and_not_in_lasting_overload() {
    // It is overload once one query in fifty is refused, and a thousand come in a second.
    for (busy_percent, refused, is_sent) in [(50, 200, true), (99, 15, true), (99, 22, false)] {
        let h =
            &mut Stream::new(32.0, ACCELERATOR, Load { busy_percent, ..Load::default() }).settled();
        h.fill(100);
        (2..2 + refused).for_each(|input| h.query_with(input, |query| query.exact_only = true));
        h.fill(18);
        h.query_with(1, |query| query.exact_only = true);
        assert_eq!(h.jobs(1).is_empty(), !is_sent);
    }
}

#[test]
fn a_second_of_saturation_is_only_a_burst() {
    let h = &mut Stream::new(32.0, ACCELERATOR, half_busy()).settled();
    h.load.busy_percent = 99;
    (1..30).for_each(|input| _ = ask(h, input, |query| query.exact_only = true));
    h.fill(18);
    h.query_with(0, |query| query.exact_only = true);
    assert_eq!(h.jobs(0).len(), 1);
}

#[test]
fn a_job_that_is_turned_away_grows_patient_and_its_last_tries_are_smaller() {
    let h = &mut Stream::new(32.0, CPU, half_busy()).settled();
    h.query(1);
    let mut jobs = Vec::new();
    while let Some(sent) = h.sent.pop() {
        h.turn_away(&sent);
        jobs.push(sent.job);
    }
    assert!(jobs[2].patience > jobs[0].patience * 3 / 2);
    let smaller = Vec::from_iter(jobs.iter().map(|job| job.role.is_parity()));
    assert_eq!(smaller, [[false; 8].as_slice(), &[true; 2]].concat());
}

#[test]
fn a_saturated_model_takes_no_parity_from_one_on_other_servers() {
    let h = &mut Harness::new(Policy::Auto, 12, 6);
    let links = Vec::from_iter(h.servers.keys().copied());
    for round in 0..20 {
        for (index, &link) in links.iter().enumerate() {
            let bundles = vec![h.versions[index % 2].digest()];
            h.load = Load { busy_percent: [99, 10][index % 2], ..Load::default() };
            h.tell(link, Update::Serving { lanes: LANES, bundles });
        }
        for (index, code) in h.versions.clone().into_iter().enumerate() {
            h.query_with(100 + 2 * round + index as i64, |query| query.code = code);
        }
        h.pause(100);
        h.handle(tailcut_core::frontend::Event::Tick);
    }
    h.sent.clear();
    for (index, code) in h.versions.clone().into_iter().enumerate() {
        (0..4).for_each(|seat| {
            h.query_with(4 * index as i64 + seat, |query| query.code = code.clone())
        });
    }
    let parity =
        Vec::from_iter(h.sent.iter().filter(|it| it.job.role.is_parity()).map(|it| it.job.bundle));
    assert_eq!(parity, [h.versions[1].digest()]);
}

#[test]
fn only_a_long_pause_of_our_own_takes_the_blame_for_a_miss() {
    let is_blamed = |pause_ms| {
        let mut h = Harness::new(Policy::Plain, 4, 4);
        let start = h.warm_up(32);
        h.query_with(1, |query| query.deadline = query.deadline + Duration::from_secs(1));
        h.run_until(start + 1025, &[]);
        h.pause(pause_ms);
        h.run_until(start + 2000, &[]);
        h.causes[&1] == Cause::OwnPause
    };
    assert_eq!([15, 500].map(is_blamed), [false, true]);
}

#[test]
fn a_miss_on_a_server_that_was_silent_already_is_no_fault_of_the_models() {
    let mut h = Harness::new(Policy::Auto, 4, 4);
    let start = h.warm_up(32);
    let all = Vec::from_iter(h.servers.keys().copied());
    for input in 1..=20 {
        h.query(input);
        h.run_until(start + 20 * input as u64, &all);
    }
    assert_eq!(h.causes[&15], Cause::StalledServer);
}

#[test]
fn a_query_with_too_little_time_for_the_model_has_a_smaller_job_whether_or_not_there_is_room() {
    for (wait_ms, for_want_of_room) in [(0, 0), (3, 1)] {
        let h = &mut full(CPU);
        h.fill(wait_ms);
        h.query_with(1, |query| query.deadline = query.deadline - Duration::from_millis(35));
        h.run_until(h.now_ms() + 18, &[]);
        let smaller = h.sent.iter().find(|sent| sent.job.role.is_parity()).cloned().unwrap();
        h.complete(&smaller);
        h.run_until(h.now_ms() + 7, &[]);
        assert_eq!(h.outcome(1), Some(&Outcome::Rebuilt(1)));
        assert_eq!(h.frontend.status().stats.rebuilt_for_room, for_want_of_room);
    }
}

#[test]
fn a_server_that_turned_a_query_away_is_asked_again_when_the_only_other_dies() {
    let h = &mut Harness::new(Policy::Resend, 2, 2);
    h.warm_up(10);
    h.query(1);
    let first = h.sent.pop().expect("it has a job");
    h.turn_away(&first);
    let second = h.sent.pop().expect("the other server is asked");
    h.handle(Event::LinkDown(second.link));
    assert_eq!(h.sent.pop().map(|it| it.link), Some(first.link));
}
