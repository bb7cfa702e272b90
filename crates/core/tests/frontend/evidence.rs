//! Answers are rebuilt only while there is evidence that this is right, and only so many.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_core::Role;
use tailcut_core::frontend::{Event, Policy};
use tailcut_core::protocol::{DropReason, Update};

use crate::harness::{Harness, Outcome, RARE, Sent};
use crate::planning::{CPU, Stream, half_busy};

/// A frontend whose model takes 32 ms, and whose test sees every job.
fn timed() -> Harness {
    let mut h = Stream::new(32.0, CPU, half_busy()).settled();
    h.shows_checks = true;
    h
}

/// Sends a query with 28 ms. Its smaller job is off by `error`. Returns the other jobs that are due.
fn hurry(h: &mut Harness, input: i64, most_rebuilt: f32, error: i64) -> Vec<Sent> {
    let start = h.now_ms();
    h.query_with(input, |query| {
        query.deadline = query.deadline - Duration::from_millis(32);
        query.most_rebuilt = most_rebuilt;
    });
    while h.now_ms() < start + 32 {
        h.run_until(h.now_ms() + 1, &[]);
        let now = h.now_ms();
        let is_done = |it: &mut Sent| {
            it.job.role.is_parity() && it.job.sent_at.as_nanos() / 1_000_000 + 11 <= now
        };
        for smaller in Vec::from_iter(h.sent.extract_if(.., is_done)) {
            h.reply(&smaller, smaller.job.bundle, smaller.job.input + error);
        }
    }
    let now = h.now_ms();
    h.sent.extract_if(.., |it| it.job.sent_at.as_nanos() / 1_000_000 + 32 <= now).collect()
}

/// How many of these hurried queries are rebuilt, where `end` ends their other jobs.
fn rebuilt(
    h: &mut Harness,
    inputs: std::ops::Range<i64>,
    (most_rebuilt, error): (f32, i64),
    end: fn(&mut Harness, &Sent),
) -> usize {
    for input in inputs.clone() {
        hurry(h, input, most_rebuilt, error).iter().for_each(|sent| end(h, sent));
    }
    inputs.filter(|&it| matches!(h.outcome(it), Some(Outcome::Rebuilt(_)))).count()
}

#[test]
fn the_floor_is_checked_while_every_answer_is_rebuilt() {
    let h = &mut timed();
    assert!(rebuilt(h, 10_000..10_300, (1.0, 0), Harness::complete) > 290);
    assert!(rebuilt(h, 11_000..11_300, (1.0, 1), Harness::complete) < 100);
    assert!(h.frontend.status().versions[0].withheld);

    rebuilt(h, 12_000..13_000, (1.0, 0), Harness::complete);
    assert!(!h.frontend.status().versions[0].withheld, "it resumes by itself");
}

#[test]
fn a_query_whose_own_job_never_ran_is_run_again_to_check_it() {
    let only_checks_run = |h: &mut Harness, sent: &Sent| {
        if sent.job.extra { h.complete(sent) } else { h.turn_away(sent) }
    };
    assert!(rebuilt(&mut timed(), 10_000..10_800, (1.0, 0), only_checks_run) > 790);
    assert!(rebuilt(&mut timed(), 10_000..10_800, (1.0, 1), only_checks_run) < 600);
}

#[test]
fn good_groups_do_not_hide_that_the_reconstructions_which_are_served_are_wrong() {
    let h = &mut Harness::new(Policy::Coded, 12, 6);
    h.warm_up(32);
    for group in 0..2000 {
        let start = h.now_ms();
        (4 * group..4 * group + 4).for_each(|input| h.query(input));
        h.run_until(start + 32, &[]);
        // In one group of ten a server stalls, and only there is the parity output wrong.
        let lost = (group % 10 == 0).then(|| h.sent.remove(0));
        for sent in std::mem::take(&mut h.sent) {
            let error = i64::from(lost.is_some() && sent.job.role.is_parity());
            h.reply(&sent, sent.job.bundle, sent.job.input + error);
        }
        if let Some(lost) = lost {
            h.run_until(start + 60, &[lost.link]);
            h.complete(&lost);
            std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
        }
    }
    let rebuilt = h.outcomes.values().filter(|it| matches!(it.0, Outcome::Rebuilt(_))).count();
    assert!((1..100).contains(&rebuilt), "{rebuilt} were rebuilt");
}

#[test]
fn wrong_reconstructions_are_withheld_though_the_lost_jobs_never_run() {
    assert_withheld_where_lost_jobs_never_run(false);
}

#[test]
fn wrong_reconstructions_are_withheld_though_their_checks_are_rejected_too() {
    assert_withheld_where_lost_jobs_never_run(true);
}

fn assert_withheld_where_lost_jobs_never_run(are_checks_rejected: bool) {
    let h = &mut Harness::new(Policy::Coded, 12, 6);
    h.warm_up(32);
    h.shows_checks = are_checks_rejected;
    for group in 0..3000 {
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.turn_away(sent));
        let start = h.now_ms();
        (4 * group..4 * group + 4).for_each(|input| h.query(input));
        h.run_until(start + 32, &[]);
        let lost = (group % 4 == 0).then(|| h.sent.remove(0));
        for sent in std::mem::take(&mut h.sent) {
            let error = i64::from(lost.is_some() && sent.job.role.is_parity());
            h.reply(&sent, sent.job.bundle, sent.job.input + error);
        }
        if let Some(lost) = lost {
            h.run_until(start + 60, &[lost.link]);
            std::mem::take(&mut h.sent).iter().chain([&lost]).for_each(|sent| h.turn_away(sent));
        }
        if h.frontend.status().versions[0].withheld {
            return;
        }
    }
    panic!("750 wrong reconstructions were served");
}

/// What becomes of the first member of a group.
#[derive(Clone, Copy, PartialEq)]
enum Loss {
    None,
    /// Its output comes late.
    Stall,
    /// So many servers in turn crash with it, and the next turns it away.
    Crashes(usize),
}

/// Plays these groups, whose parity output is off by `error` after a crash, and returns how many
/// members were rebuilt after one.
fn rebuilt_after_crashes(
    h: &mut Harness,
    groups: std::ops::Range<i64>,
    error: i64,
    loss: impl Fn(i64) -> Loss,
) -> usize {
    let mut rebuilt = 0;
    for group in groups {
        let (start, loss) = (h.now_ms(), loss(group));
        (4 * group..4 * group + 4).for_each(|input| h.query(input));
        // A job is sent again only while there is time for it.
        h.run_until(start + if loss == Loss::Crashes(2) { 1 } else { 32 }, &[]);
        let lost = (loss != Loss::None).then(|| h.sent.remove(0));
        let has_crashed = matches!(loss, Loss::Crashes(_));
        if let (Some(lost), Loss::Crashes(crashes)) = (&lost, loss) {
            h.handle(Event::LinkDown(lost.link));
            for tries in 1.. {
                let is_resent = h.sent.last().is_some_and(|it| h.owner(it) == h.owner(lost));
                let Some(again) = h.sent.pop_if(|_| is_resent) else { break };
                if tries < crashes {
                    h.handle(Event::LinkDown(again.link));
                } else {
                    h.turn_away(&again);
                }
            }
        }
        h.run_until(start + 32, &[]);
        for sent in std::mem::take(&mut h.sent) {
            let error = error * i64::from(has_crashed && sent.job.role.is_parity());
            h.reply(&sent, sent.job.bundle, sent.job.input + error);
        }
        if let Some(lost) = lost {
            h.run_until(start + 60, &[lost.link]);
            h.sent.extend((!has_crashed).then_some(lost));
            std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
            h.run_until(start + 300, &[]);
        }
        let is_rebuilt = matches!(h.outcome(4 * group), Some(Outcome::Rebuilt(_)));
        rebuilt += usize::from(has_crashed && is_rebuilt);
    }
    rebuilt
}

fn warm(policy: Policy) -> Harness {
    let mut h = Harness::new(policy, 12, 6);
    h.warm_up(32);
    h
}

fn one_in_four(crashes: usize) -> impl Fn(i64) -> Loss {
    move |group| if group % 4 == 0 { Loss::Crashes(crashes) } else { Loss::None }
}

#[test]
fn wrong_reconstructions_are_withheld_though_each_lost_job_was_on_a_server_that_crashed() {
    for policy in [Policy::Coded, Policy::Parm] {
        let h = &mut warm(policy);
        let first = rebuilt_after_crashes(h, 0..3000, 1, one_in_four(1));
        assert!(first < 750, "{policy}: they were all served");
        let later = rebuilt_after_crashes(h, 3000..6000, 1, one_in_four(1));
        assert!(later < 200, "{policy}: {later} of 750 were served");
        rebuilt_after_crashes(h, 6000..7000, 0, one_in_four(1));
        assert_eq!(rebuilt_after_crashes(h, 7000..8000, 0, one_in_four(1)), 250, "{policy}");
    }
}

/// Only an exact output can show that a reconstruction was wrong, and its query has none in time.
#[test]
#[should_panic(expected = "were served before the drift showed")]
fn no_reconstruction_is_served_once_the_inputs_have_drifted() {
    let served = rebuilt_after_crashes(&mut warm(Policy::Coded), 0..40, 1, one_in_four(1));
    assert_eq!(served, 0, "{served} were served before the drift showed");
}

#[test]
fn good_reconstructions_go_on_however_many_servers_crash() {
    for policy in [Policy::Coded, Policy::Parm] {
        let rebuilt = rebuilt_after_crashes(&mut warm(policy), 0..3000, 0, one_in_four(1));
        assert_eq!(rebuilt, 750, "{policy}");
    }
}

#[test]
fn reconstructions_stop_for_a_while_if_their_inputs_may_reach_no_server_for_a_check() {
    let h = &mut warm(Policy::Coded);
    h.shows_checks = true;
    let rebuilt = rebuilt_after_crashes(h, 0..400, 1, one_in_four(2));
    assert!((64..90).contains(&rebuilt), "{rebuilt} of 100 were served");
    rebuilt_after_crashes(h, 400..1000, 0, |_| Loss::None);
    assert!(!h.frontend.status().versions[0].withheld, "it resumes by itself");
}

#[test]
fn good_reconstructions_after_stalls_do_not_hide_wrong_ones_after_crashes() {
    let h = &mut warm(Policy::Coded);
    let stall_or_crash = |group: i64| match Pcg32::seed_from_u64(group as u64).random_range(0..8) {
        0 => Loss::Stall,
        1 => Loss::Crashes(1),
        _ => Loss::None,
    };
    let is_withheld = (0..16_000).any(|group| {
        rebuilt_after_crashes(h, group..group + 1, 1, stall_or_crash);
        h.frontend.status().versions[0].withheld
    });
    assert!(is_withheld, "half of all that were served were wrong");
}

#[test]
fn reconstructions_stop_when_checks_do() {
    assert!(rebuilt(&mut timed(), 10_000..10_400, (1.0, 0), Harness::turn_away) < 150);
}

#[test]
fn only_so_many_answers_are_rebuilt_for_a_model_that_is_too_slow() {
    assert_eq!(rebuilt(&mut timed(), 10_000..10_100, (0.0, 0), Harness::complete), 0);
    // The stream's 3,000 exact answers allow some at first.
    let h = &mut timed();
    assert!(rebuilt(h, 10_000..10_400, (0.05, 0), Harness::complete) <= 150);
    assert_eq!(rebuilt(h, 11_000..11_100, (0.05, 0), Harness::complete), 0);
}

#[test]
fn a_smaller_job_that_could_not_be_used_takes_no_lane() {
    for (most_rebuilt, smaller_jobs) in [(0.0, 0), (1.0, 1)] {
        let h = &mut timed();
        h.query_with(1, |query| {
            query.deadline = query.deadline - Duration::from_millis(32);
            query.most_rebuilt = most_rebuilt;
        });
        h.run_until(h.now_ms() + 28, &[]);
        assert_eq!(h.sent.iter().filter(|it| it.job.role.is_parity()).count(), smaller_jobs);
    }
}

#[test]
fn no_such_limit_holds_for_a_server_that_has_died_or_frozen() {
    for dies in [true, false] {
        let h = &mut timed();
        let start = h.now_ms();
        h.query_with(1, |query| query.most_rebuilt = 0.0);
        let own = h.jobs(1)[0].link;
        h.run_until(start + 30, &[]);
        if dies {
            h.handle(Event::LinkDown(own));
        }
        h.run_until(start + 55, &[own]);
        h.jobs(1).iter().filter(|it| it.job.role.is_parity()).for_each(|it| h.complete(it));
        h.run_until(start + 60, &[own]);
        assert_eq!(h.outcome(1), Some(&Outcome::Rebuilt(1)));
    }
}

#[test]
fn an_input_that_the_model_has_failed_on_is_not_rebuilt_until_it_has_been_answered() {
    let h = &mut timed();
    let mut is_rebuilt = |end: fn(&mut Harness, &Sent)| {
        let running = hurry(h, 5, 1.0, 0);
        running.iter().for_each(|sent| end(h, sent));
        matches!(h.outcomes.remove(&5), Some((Outcome::Rebuilt(_), _)))
    };
    let fail = |h: &mut Harness, sent: &Sent| {
        h.tell(sent.link, Update::Dropped { job: sent.job.id, why: DropReason::Failed });
    };
    let ends = [fail, fail, Harness::complete, Harness::complete];
    assert_eq!(ends.map(&mut is_rebuilt), [true, false, false, true]);
}

#[test]
fn an_input_that_has_failed_at_another_frontend_is_not_rebuilt_until_it_has_been_answered() {
    let (first, second) = (&mut timed(), &mut timed());
    for Sent { link, job, .. } in hurry(first, 5, 1.0, 0) {
        first.tell(link, Update::Dropped { job: job.id, why: DropReason::Failed });
    }
    first.run_until(first.now_ms() + 200, &[]);
    second.frontend.hear_failures(first.frontend.take_failures());
    let is_rebuilt = [(); 2].map(|()| {
        hurry(second, 5, 1.0, 0).iter().for_each(|sent| second.complete(sent));
        matches!(second.outcomes.remove(&5), Some((Outcome::Rebuilt(_), _)))
    });
    assert_eq!(is_rebuilt, [false, true]);
}

#[test]
fn every_input_of_a_flood_that_fails_is_told_and_none_through_the_store() {
    let (h, mut told) = (&mut Harness::new(Policy::Plain, 4, 4), Vec::new());
    for input in 0..300 {
        h.query(input);
        while let Some(Sent { link, job, .. }) = h.sent.pop() {
            h.tell(link, Update::Dropped { job: job.id, why: DropReason::Failed });
        }
        h.run_until(h.now_ms() + 10, &[]);
        assert_eq!(h.shared, []);
    }
    h.run_until(h.now_ms() + 200, &[]);
    told.extend(h.frontend.take_failures());
    told.dedup();
    assert_eq!(told.len(), 300);
}

#[test]
fn a_rare_class_that_reconstructions_lose_stops_them() {
    for is_lost in [false, true] {
        let h = &mut Harness::new(Policy::Coded, 12, 6);
        for group in 0..1000 {
            // One query in 28 is of the rare class, in any slot.
            let rare = (group % 7 == 0).then_some(4 * group + group % 4);
            for client in 4 * group..4 * group + 4 {
                h.query_with(client, |it| it.input += RARE * i64::from(Some(client) == rare));
            }
            for sent in std::mem::take(&mut h.sent) {
                let loses = is_lost && sent.job.role != Role::Model && sent.job.input >= RARE;
                h.reply(&sent, sent.job.bundle, sent.job.input - RARE * i64::from(loses));
            }
        }
        assert_eq!(h.frontend.status().versions[0].withheld, is_lost);
    }
}

/// Whether a model of 1,000 classes is withheld, where reconstructions keep one of them in so many
/// `fifths` of its groups: for 8,000 groups, and then for as many more.
fn is_withheld_among_many_classes(fifths: [i64; 2]) -> bool {
    const MARK: i64 = 1 << 30;
    let h = &mut Harness::new(Policy::Coded, 12, 6);
    for group in 0..16_000 {
        // The mark shows which parity queries have a member of that class.
        let class = if group % 23 == 22 { MARK } else { RARE * (1 + group % 999) };
        for client in 4 * group..4 * group + 4 {
            h.query_with(client, |it| it.input += class);
        }
        let may_lose = group / 23 % 5 >= fifths[group as usize / 8000];
        for sent in std::mem::take(&mut h.sent) {
            let loses = may_lose && sent.job.role.is_parity() && sent.job.input % RARE >= MARK;
            h.reply(&sent, sent.job.bundle, sent.job.input + RARE * i64::from(loses));
        }
    }
    h.frontend.status().versions[0].withheld
}

#[test]
fn a_class_that_was_always_hard_does_not_stop_the_reconstructions_of_a_thousand() {
    assert!(!is_withheld_among_many_classes([1, 1]));
}

#[test]
fn one_class_in_a_thousand_stops_them_if_it_drifts_or_is_always_lost() {
    assert!(is_withheld_among_many_classes([5, 1]));
    assert!(is_withheld_among_many_classes([0, 0]));
}

#[test]
fn one_busy_input_that_is_always_lost_does_not_stop_them() {
    let h = &mut Harness::new(Policy::Coded, 12, 6);
    for client in 0..4000 {
        h.query_with(client, |it| it.input = if client % 29 == 0 { RARE } else { client });
        for sent in Vec::from_iter(h.sent.extract_if(.., |_| client % 4 == 3)) {
            let loses = sent.job.role.is_parity() && sent.job.input >= RARE;
            h.reply(&sent, sent.job.bundle, sent.job.input - RARE * i64::from(loses));
        }
    }
    assert!(!h.frontend.status().versions[0].withheld);
}

#[test]
#[should_panic(expected = "it was rebuilt")]
fn known_issue_an_input_is_not_rebuilt_before_the_model_has_failed_on_it() {
    let h = &mut timed();
    for Sent { link, job, .. } in hurry(h, 5, 1.0, 0) {
        h.tell(link, Update::Dropped { job: job.id, why: DropReason::Failed });
    }
    assert!(!matches!(h.outcome(5).unwrap(), Outcome::Rebuilt(_)), "it was rebuilt");
}
