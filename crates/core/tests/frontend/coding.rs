use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tailcut_core::Code;
use tailcut_core::frontend::{Disconnect, Event, Miss, Policy, Refusal};
use tailcut_core::protocol::{DropReason, Update};

use crate::harness::{DEADLINE_MS, HOSTILE, Harness, LANES, Multiply, Outcome, Sent, sizes};

/// A full group whose members and parity have all been running for 30 ms.
pub fn running_group(policy: Policy) -> Harness {
    let mut h = Harness::new(policy, 12, 6);
    [1, 10, 100, 1000].into_iter().for_each(|input| h.query(input));
    h.run_until(30, &[]);
    h
}

#[test]
fn members_and_parity_leave_at_once_for_different_racks() {
    let h = running_group(Policy::Auto);
    let inputs: Vec<_> = h.sent.iter().map(|sent| sent.job.input).collect();
    assert_eq!(inputs, [1, 10, 100, 1000, 1111]);
    assert!(h.sent.iter().all(|sent| sent.job.sent_at.as_nanos() == 0));
    assert_eq!(h.sent.iter().map(|sent| sent.server % 6).collect::<BTreeSet<_>>().len(), 5);
}

#[test]
fn with_few_servers_groups_shrink_so_that_none_runs_two_parts() {
    let mut h = Harness::new(Policy::Auto, 3, 1);
    h.query(1);
    h.query(10);
    assert!(h.jobs(11)[0].job.role.is_parity());
    assert_eq!(h.sent.iter().map(|sent| sent.server).collect::<BTreeSet<_>>().len(), 3);
}

#[test]
fn a_reconstruction_is_held_until_its_query_is_overdue() {
    let mut h = running_group(Policy::Auto);
    [1, 10, 1000, 1111].into_iter().for_each(|input| h.answer(input));
    h.run_until(40, &[]);
    assert_eq!(h.outcome(100), None);
    h.run_until(DEADLINE_MS, &[]);
    assert_eq!(h.outcome(100), Some(&Outcome::Rebuilt(100)));
    // The harness would catch a second response.
    h.answer(100);
}

#[test]
fn under_parm_the_first_answer_wins() {
    let mut h = running_group(Policy::Parm);
    [1, 10, 1000, 1111].into_iter().for_each(|input| h.answer(input));
    assert_eq!(h.outcomes[&100], (Outcome::Rebuilt(100), 30));
}

#[test]
fn two_losses_are_refused_in_time_and_never_guessed() {
    let mut h = running_group(Policy::Auto);
    [1, 10, 1111].into_iter().for_each(|input| h.answer(input));
    h.run_until(DEADLINE_MS - 1, &[]);
    assert_eq!(h.outcome(100), Some(&Outcome::Refused(Refusal::Deadline)));
    assert_eq!(h.outcome(1000), Some(&Outcome::Refused(Refusal::Deadline)));
}

#[test]
fn one_late_output_of_two_lets_the_other_be_rebuilt() {
    let mut h = running_group(Policy::Auto);
    [1, 10, 1111].into_iter().for_each(|input| h.answer(input));
    h.run_until(55, &[]);
    h.answer(100);
    assert_eq!(h.outcome(100), Some(&Outcome::Exact(100)));
    assert_eq!(h.outcome(1000), Some(&Outcome::Rebuilt(1000)));
}

#[test]
fn a_group_that_does_not_fill_is_sealed_in_time() {
    let mut h = Harness::new(Policy::Auto, 12, 6);
    h.query(1);
    h.query(10);
    h.run_until(25, &[]);
    [1, 11].into_iter().for_each(|input| h.answer(input));
    h.run_until(DEADLINE_MS, &[]);
    assert_eq!(h.outcome(10), Some(&Outcome::Rebuilt(10)));
}

#[test]
fn a_group_of_one_gets_an_exact_copy() {
    let mut h = Harness::new(Policy::Auto, 12, 6);
    h.query(1);
    h.run_until(25, &[]);
    let [first, copy] = &h.jobs(1)[..] else { panic!("expected two jobs") };
    assert_ne!(first.server % 6, copy.server % 6);
    h.complete(copy);
    assert_eq!(h.outcome(1), Some(&Outcome::Exact(1)));
}

#[test]
fn versions_never_share_a_group() {
    let mut h = Harness::new(Policy::Auto, 12, 6);
    let second = h.versions[1].clone();
    h.query(1);
    h.query_with(10, |query| query.code = second.clone());
    h.query(100);
    h.query_with(1000, |query| query.code = second.clone());
    h.run_until(25, &[]);
    assert_eq!(h.jobs(101)[0].job.bundle, h.versions[0].digest());
    assert_eq!(h.jobs(1010)[0].job.bundle, second.digest());
}

#[test]
fn an_output_from_another_version_or_of_garbage_is_treated_as_lost() {
    for (version, output, why) in [(1, 200, Disconnect::WrongBundle), (0, -1, Disconnect::Garbage)]
    {
        let mut h = running_group(Policy::Auto);
        let bad = h.jobs(100).remove(0);
        h.reply(&bad, h.versions[version].digest(), output);
        assert_eq!(h.disconnected, [(bad.link, why)]);
        [1, 10, 1000, 1111].into_iter().for_each(|input| h.answer(input));
        h.run_until(DEADLINE_MS, &[]);
        assert_eq!(h.outcome(100), Some(&Outcome::Rebuilt(100)));
    }
}

#[test]
fn a_reconstruction_below_min_confidence_is_not_served() {
    let mut h = Harness::new(Policy::Auto, 12, 6);
    h.query_with(1, |query| query.min_confidence = 0.95);
    h.query(10);
    h.run_until(25, &[]);
    [10, 11].into_iter().for_each(|input| h.answer(input));
    h.run_until(DEADLINE_MS, &[]);
    assert_eq!(h.outcome(1), Some(&Outcome::Refused(Refusal::Deadline)));
}

#[test]
fn a_reconstruction_below_min_confidence_does_not_stop_a_lost_job_being_sent_again() {
    for is_killed in [false, true] {
        let mut h = Harness::new(Policy::Coded, 12, 6);
        for input in [1, 10, 100, 1000] {
            h.query_with(input, |query| {
                query.min_confidence = 0.95;
                query.deadline = query.deadline + Duration::from_secs(2);
            });
        }
        h.run_until(25, &[]);
        [10, 100, 1000, 1111].into_iter().for_each(|input| h.answer(input));
        let lost = h.jobs(1).remove(0).link;
        if is_killed {
            h.handle(Event::LinkDown(lost));
        }
        h.run_until(1900, &[lost]);
        h.jobs(1).iter().skip(1).take(1).for_each(|sent| h.complete(sent));
        assert_eq!(h.outcome(1), Some(&Outcome::Exact(1)));
    }
}

#[test]
fn a_frontend_that_was_paused_refuses_instead_of_answering_late() {
    let mut h = running_group(Policy::Auto);
    h.pause(100);
    h.answer(1);
    assert_eq!(h.outcome(1), Some(&Outcome::Refused(Refusal::Deadline)));
}

#[test]
fn overload_and_an_empty_fleet_are_refused_at_admission() {
    let mut h = Harness::new(Policy::Auto, 2, 2);
    let start = h.warm_up(32);
    (0..100).for_each(|input| h.query(input));
    assert_eq!(h.outcomes[&99], (Outcome::Refused(Refusal::Overloaded), start));
    assert!(h.sent.len() < 4 * usize::from(LANES));

    let mut h = Harness::new(Policy::Auto, 0, 1);
    h.query(1);
    assert_eq!(h.outcomes[&1], (Outcome::Refused(Refusal::Unavailable), 0));
}

#[test]
fn a_query_that_nothing_can_answer_any_more_is_refused_without_waiting() {
    let mut h = Harness::new(Policy::Plain, 1, 1);
    h.query(1);
    h.turn_away(&h.jobs(1)[0]);
    assert_eq!(h.outcomes[&1], (Outcome::Refused(Refusal::Overloaded), 0));
}

#[test]
fn the_jobs_of_clients_that_have_gone_are_cancelled() {
    let mut h = running_group(Policy::Coded);
    h.handle(Event::ClientsGone(Box::new(|_| true)));
    assert_eq!(h.cancelled.len(), 5);
    assert!(h.frontend.is_idle() && h.outcomes.is_empty());
}

#[test]
fn a_member_whose_client_has_gone_still_helps_to_rebuild_another() {
    let mut h = running_group(Policy::Coded);
    h.handle(Event::ClientsGone(Box::new(|&client| client == 1)));
    [1, 10, 1000, 1111].into_iter().for_each(|input| h.answer(input));
    h.run_until(DEADLINE_MS, &[]);
    assert_eq!((h.outcome(1), h.outcome(100)), (None, Some(&Outcome::Rebuilt(100))));
}

#[test]
fn under_parm_only_full_groups_leave_though_members_share_a_server() {
    for servers in [3, 10] {
        let h = &mut Harness::new(Policy::Parm, servers, 5);
        // A repeat goes to the server that already runs its input.
        (0..4).for_each(|client| {
            h.query_with(client, |it| it.input = [1, 1, 10, 100][client as usize])
        });
        let parity = h.sent.iter().filter(|it| it.job.role.is_parity());
        assert_eq!(Vec::from_iter(parity.map(|it| it.job.input)), [112], "{servers} servers");
    }
}

#[test]
fn under_parm_a_group_that_never_fills_lets_go_of_its_inputs() {
    let mut h = Harness::new(Policy::Parm, 10, 5);
    h.query(1);
    h.answer(1);
    h.run_until(3000, &[]);
    // A group holds its code for as long as its inputs. The others are the harness and the version.
    assert_eq!(Arc::strong_count(&h.versions[0]), 2);
}

#[test]
fn under_parm_a_group_lets_go_of_its_inputs_however_its_members_ended() {
    let mut h = Harness::new(Policy::Parm, 10, 5);
    h.query_with(1, |query| query.deadline = query.deadline + Duration::from_secs(5));
    h.query(10);
    h.query(100);
    h.turn_away(&h.jobs(10)[0]);
    h.handle(Event::ClientsGone(Box::new(|&client| client == 100)));
    h.run_until(3000, &[]);
    h.answer(1);
    h.run_until(8000, &[]);
    assert_eq!(Arc::strong_count(&h.versions[0]), 2);
}

#[test]
fn a_group_that_lost_a_member_and_its_parity_is_not_replaced() {
    let mut h = Harness::new(Policy::Auto, 12, 6);
    let sizes = sizes(|members| if members == 1 { 0.3 } else { 1.0 });
    h.versions[0] = Arc::new(Multiply { sizes, ..Multiply::new(1) });
    let start = h.warm_up(32);
    [1, 10, 100, 1000].into_iter().for_each(|input| h.query(input));
    h.run_until(start + 32, &[]);
    [1, 10, 1000].into_iter().for_each(|input| h.answer(input));
    h.handle(Event::LinkDown(h.jobs(1111)[0].link));
    h.handle(Event::LinkDown(h.jobs(100)[0].link));
    h.run_until(start + 42, &[]);
    h.jobs(100).iter().filter(|it| it.job.role.is_parity()).for_each(|it| h.complete(it));
    h.run_until(start + DEADLINE_MS, &[]);
    assert!(matches!(h.outcome(100), Some(Outcome::Refused(_))));
}

#[test]
fn a_batch_that_fits_an_idle_fleet_has_a_lane_for_every_row() {
    let rows_with_a_lane = |policy| {
        let h = &mut Harness::new(policy, 7, 7);
        h.warm_up(32);
        let rows = 0..7 * i64::from(LANES);
        rows.for_each(|row| h.query_with(row, |query| query.batch = Some(1)));
        let started =
            |server| h.sent.iter().filter(move |it| it.server == server).take(LANES.into());
        (0..7).flat_map(started).filter(|sent| !sent.job.role.is_parity()).count()
    };
    assert_eq!(rows_with_a_lane(Policy::Resend), 70);
    assert_eq!(rows_with_a_lane(Policy::Auto), 70, "its own parity took the lanes");
}

#[test]
fn a_batchs_parity_follows_its_last_row_and_keeps_apart_from_its_members() {
    let h = &mut Harness::new(Policy::Coded, 7, 7);
    let start = h.warm_up(32);
    let rows = [1, 10, 100, 1000];
    rows.into_iter().for_each(|row| h.query_with(row, |query| query.batch = Some(1)));
    h.run_until(start + 1, &[]);
    let servers = rows.into_iter().chain([1111]).map(|input| h.jobs(input)[0].server);
    assert_eq!(BTreeSet::from_iter(servers).len(), 5);
}

/// Its rows come at any pace, among others' queries, and more of them than there are lanes.
#[test]
fn every_row_of_any_batch_has_one_response_and_a_frozen_server_costs_none_that_parity_covers() {
    for (rows, gap_every) in [(3, 1), (8, 3), (8, 99), (24, 5), (400, 50)] {
        let h = &mut Harness::new(Policy::Coded, 12, 12);
        let start = h.warm_up(20);
        let frozen = *h.servers.keys().next().unwrap();
        for row in 1..=rows {
            h.query_with(row, |query| query.batch = (row % 7 != 0).then_some(1 + row as u64 / 20));
            h.run_until(h.now_ms() + u64::from(row % gap_every == 0), &[frozen]);
        }
        for ms in start..start + 100 {
            h.run_until(ms, &[frozen]);
            let is_done = |it: &mut Sent| {
                it.link != frozen && it.job.sent_at.as_nanos() / 1_000_000 + 20 <= ms
            };
            let done = Vec::from_iter(h.sent.extract_if(.., is_done));
            done.iter().for_each(|sent| h.complete(sent));
        }
        for row in 1..=rows {
            match h.outcome(row).expect("a response") {
                Outcome::Exact(output) | Outcome::Rebuilt(output) => assert_eq!(*output, row),
                refusal => assert!(rows == 400, "row {row} of {rows}: {refusal:?}"),
            }
        }
    }
}

#[test]
fn no_min_confidence_is_met_by_a_code_that_a_neighbour_can_steer() {
    for (can_be_steered, least, is_rebuilt) in
        [(false, 0.5, true), (true, 0.0, true), (true, 0.5, false)]
    {
        let h = &mut Harness::new(Policy::Coded, 5, 5);
        h.versions[0] = Multiply { can_be_steered, ..Multiply::new(1) }.into();
        h.query_with(1, |query| query.min_confidence = least);
        [10, 100, 1000].into_iter().for_each(|input| h.query(input));
        h.sent.clone().iter().filter(|it| it.job.input != 1).for_each(|it| h.complete(it));
        h.run_until(100, &[]);
        assert_eq!(h.outcome(1) == Some(&Outcome::Rebuilt(1)), is_rebuilt);
    }
}

#[test]
fn a_reconstruction_that_a_neighbour_has_steered_gives_way_to_another_job() {
    let h = &mut Harness::new(Policy::Coded, 12, 6);
    for input in [1, 10, 100, HOSTILE] {
        h.query_with(input, |query| query.deadline = query.deadline + Duration::from_secs(2));
    }
    h.sent.clone().iter().filter(|it| it.job.input != 1).for_each(|it| h.complete(it));
    h.handle(Event::LinkDown(h.jobs(1)[0].link));
    h.jobs(1).iter().skip(1).for_each(|sent| h.complete(sent));
    assert_eq!(h.outcome(1), Some(&Outcome::Exact(1)));
}

fn undecodable(h: &mut Harness, input: i64) {
    let sent = h.jobs(input).remove(0);
    h.tell(sent.link, Update::Dropped { job: sent.job.id, why: DropReason::Undecodable });
}

#[test]
fn a_damaged_file_is_handed_back_and_the_rest_of_its_group_get_other_covers() {
    let mut h = Harness::new(Policy::Auto, 12, 6);
    [1, 10, 100, 1000].into_iter().for_each(|input| h.query(input));
    [100, 1111].into_iter().for_each(|input| undecodable(&mut h, input));
    assert_eq!(h.outcome(100), Some(&Outcome::Refused(Miss::UNDECODED.refusal)));
    assert_eq!(h.causes[&100], Miss::UNDECODED.cause);
    assert_eq!([1, 10, 100, 1000].map(|input| h.jobs(input).len()), [2, 2, 1, 2]);
    assert!(h.shared.is_empty() && h.disconnected.is_empty());
}
