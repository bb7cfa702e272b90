//! Which job an output is of, and so whether it is exact, rebuilt or neither.

use std::collections::BTreeSet;
use std::time::Duration;

use tailcut_core::Role;
use tailcut_core::frontend::{Policy, Priority};

use crate::harness::{Harness, Outcome};

#[test]
fn no_two_jobs_have_one_id_and_a_task_keeps_sight_of_a_job_on_the_server_that_turned_it_away() {
    let mut h = Harness::new(Policy::Auto, 1, 1);
    let start = h.warm_up(20);
    h.query_with(1, |query| query.priority = Priority::BACKGROUND);
    h.turn_away(&h.jobs(1)[0]);
    h.run_until(start + 100, &[]);
    let [first, second] = &h.jobs(1)[..] else { panic!("one server has one job at a time") };
    assert_eq!(BTreeSet::from([first.job.id, second.job.id]).len(), 2);
    assert_eq!(h.cancelled.last(), Some(&second.job.id));
}

#[test]
fn a_patient_row_that_waits_for_its_copies_is_not_rebuilt() {
    let mut h = Harness::new(Policy::Coded, 8, 8);
    let start = h.warm_up(20);
    for (client, input) in [(1, 1), (2, 1), (3, 1), (10, 10), (100, 100), (1000, 1000)] {
        h.query_with(input, |query| {
            (query.client, query.batch) = (client, Some(1));
            query.deadline = query.deadline + Duration::from_secs(15);
        });
        if client == 3 {
            h.turn_away(&h.jobs(1)[0]);
        }
    }
    h.run_until(start + 20, &[]);
    let (own, others): (Vec<_>, Vec<_>) =
        h.sent.iter().skip(1).cloned().partition(|it| it.job.input == 1);
    assert!(others.iter().any(|it| it.job.role != Role::Model), "they have a group");
    others.iter().for_each(|it| h.complete(it));
    assert_eq!([1, 2, 3].map(|client| h.outcome(client)), [None; 3]);
    h.complete(&own[0]);
    assert_eq!([1, 2, 3].map(|client| h.outcome(client)), [Some(&Outcome::Exact(1)); 3]);
}
