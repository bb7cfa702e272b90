//! Servers that have been acquitted, and are tried again on the inputs that they keep.

use tailcut_core::frontend::Event;

use crate::confessions::{confess, evidence, link_to};
use crate::harness::Harness;
use crate::verdicts::{end_jobs, fleet, in_service, list, serve};

/// A frontend that starts beside these servers, which were acquitted on these inputs.
pub fn start(members: &[usize], past_charges: &[(usize, i64)]) -> Harness {
    let mut h = fleet(0);
    (h.past_charges, h.keeps_evidence) = (past_charges.to_vec(), true);
    list(&mut h, members);
    h
}

#[test]
fn a_later_majority_ends_an_acquittal_though_the_frontend_that_gave_it_has_gone() {
    let (first, is_wrong) = (&mut fleet(3), |server, input| server < 3 && input == evidence(2));
    confess(first, 2);
    serve(first, 300, is_wrong);
    assert_eq!(first.acquitted, [2]);

    let h = &mut start(&[2, 3, 4], &first.past_charges);
    serve(h, 20, is_wrong);
    assert_eq!(h.charges, [(2, evidence(2))]);
    assert_eq!(in_service(h, is_wrong), 2);
}

#[test]
fn it_ends_soon_after_the_fleet_has_changed_however_long_it_has_lasted() {
    let h = &mut start(&[0, 1, 2], &[(2, evidence(2))]);
    let is_wrong = |server, input| server < 3 && input == evidence(2);
    serve(h, 14_000, is_wrong);
    assert!(h.outvoted.is_empty());
    list(h, &Vec::from_iter(0..7));
    serve(h, 20, is_wrong);
    assert_eq!(h.charges, [(2, evidence(2))]);
}

#[test]
fn so_it_does_at_a_frontend_that_has_no_queries_just_then() {
    let h = &mut start(&[0, 1, 2], &[(2, evidence(2))]);
    let is_wrong = |server, input| server < 3 && input == evidence(2);
    serve(h, 20, is_wrong);
    list(h, &Vec::from_iter(0..7));
    for _ in 0..15 {
        h.pause(100);
        assert!(h.frontend.next_tick().is_some(), "it has gone to sleep");
        h.run_until(h.now_ms() + 1, &[]);
        end_jobs(h, is_wrong);
    }
    assert_eq!(h.charges, [(2, evidence(2))]);
}

#[test]
fn each_input_that_it_keeps_has_its_turn() {
    let h = &mut start(&[0, 1, 2], &[0, 1, 2].map(|it| (2, evidence(it))));
    serve(h, 400, |server, input| (server, input) == (2, evidence(2)));
    assert_eq!(h.charges, [(2, evidence(2))]);
}

#[test]
fn no_minority_ends_it_and_nor_do_half_of_the_servers() {
    for others in 0..=4 {
        let h = &mut start(&Vec::from_iter(0..8), &[(6, evidence(6))]);
        serve(h, 1000, |server, input| server < others && input == evidence(6));
        assert!(h.outvoted.is_empty(), "with {others} against it");
    }
}

#[test]
fn nor_do_two_that_are_left_while_the_rest_are_out_of_reach() {
    let h = &mut start(&Vec::from_iter(0..7), &[(6, evidence(6))]);
    h.dead = Vec::from_iter(2..6);
    (2..6).for_each(|server| h.handle(Event::LinkDown(link_to(h, server))));
    serve(h, 1000, |server, input| server < 2 && input == evidence(6));
    assert!(h.outvoted.is_empty());
}

/// Those that are out have a vote on a verdict, and would overturn it. Each round would cost a pause.
#[test]
fn a_rehearing_and_a_verdicts_own_vote_do_not_undo_each_other_for_ever() {
    let h = &mut start(&[], &[(4, evidence(4))]);
    h.charges = vec![(2, evidence(4)), (3, evidence(4))];
    list(h, &Vec::from_iter(0..5));
    serve(h, 15_000, |server, input| server >= 2 && input == evidence(4));
    assert!(h.outvoted.is_empty());
}

#[test]
fn a_server_that_is_lost_in_a_rehearing_puts_off_no_appeal() {
    let h = &mut start(&[0, 1, 2, 3, 4], &[(4, evidence(4))]);
    let mut lost = 0;
    for input in 0..100 {
        h.pause(1000);
        h.query(input);
        while let Some(sent) = h.sent.pop() {
            if sent.server != 4 && sent.job.input == evidence(4) {
                lost += 1;
                h.handle(Event::LinkDown(sent.link));
            } else {
                h.complete(&sent);
            }
        }
    }
    confess(h, 3);
    serve(h, 200, |_, _| false);
    assert_eq!((lost, &h.acquitted[..]), (1, &[3][..]));
}

/// A frontend has to hear of the input and try it, which takes up to a second for each that is kept.
#[test]
#[should_panic(expected = "it answered")]
fn known_issue_a_server_that_was_wrongly_acquitted_answers_nothing_once_the_majority_is_sound() {
    let h = &mut start(&[2, 3, 4], &[(2, evidence(2))]);
    assert_eq!(serve(h, 20, |server, _| server == 2).0, 0, "it answered");
}

#[test]
fn a_mended_server_costs_few_jobs_while_the_fleet_stays_the_same() {
    let (h, runs) = (&mut start(&[0, 1, 2, 3, 4], &[(4, evidence(4))]), std::cell::Cell::new(0));
    serve(h, 20_000, |_, input| {
        runs.set(runs.get() + usize::from(input == evidence(4)));
        false
    });
    assert!((1..=30).contains(&runs.get()), "{runs:?} in 200 s");
    assert_eq!(in_service(h, |_, _| false), 5);
}
