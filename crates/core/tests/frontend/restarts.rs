//! Rollouts and restarts in a fleet whose servers are nearly full.

use std::sync::Arc;

use tailcut_core::frontend::{Event, Policy};
use tailcut_core::protocol::Update;

use crate::harness::{Harness, LANES, Multiply, Outcome, sizes};
use crate::planning::{CPU, Stream, half_busy};

#[test]
fn a_version_that_has_had_two_answers_gets_a_smaller_job_where_there_is_no_room() {
    let h = &mut Harness::new(Policy::Auto, 6, 6);
    h.versions[0] = Arc::new(Multiply { sizes: sizes(CPU), ..Multiply::new(1) });
    h.load.busy_percent = 90;
    h.warm_up_with(2, 32);
    h.fill(40);
    h.query_with(1, |query| query.most_rebuilt = 1.0);
    let smaller = h.sent.remove(0);
    assert!(smaller.job.role.is_parity());
    h.complete(&smaller);
    assert_eq!(h.outcome(1), Some(&Outcome::Rebuilt(1)));
}

/// The smaller jobs that a burst gets on sixteen servers, after that `event` and a hundred answers.
fn smaller_jobs_after(event: impl FnOnce(&mut Harness)) -> usize {
    let h = &mut Stream::new(32.0, CPU, half_busy()).settled();
    h.run_until(h.now_ms() + 6000, &[]);
    event(h);
    h.warm_up_with(100, 32);
    h.fill(30);
    let has_smaller = |&input: &i64| {
        h.query(input);
        h.sent.pop().inspect(|sent| h.complete(sent)).is_some()
    };
    (0..300).filter(has_smaller).count()
}

fn drain_two(h: &mut Harness) {
    for server in [0, 1] {
        h.tell(h.link_to(server), Update::Serving { lanes: LANES, bundles: Vec::new() });
    }
}

#[test]
fn smaller_jobs_make_up_for_servers_that_have_just_drained_or_died() {
    let drained = smaller_jobs_after(|h| {
        drain_two(h);
        h.list(&Vec::from_iter(2..16));
    });
    let died = smaller_jobs_after(|h| {
        h.dead = vec![0, 1];
        [0, 1].into_iter().for_each(|server| h.handle(Event::LinkDown(h.link_to(server))));
    });
    assert_eq!(smaller_jobs_after(|_| {}), 4);
    assert!([drained, died].iter().all(|it| (30..=50).contains(it)), "{drained} and {died}");
}

#[test]
fn no_smaller_jobs_make_up_for_servers_that_are_back_or_have_long_been_gone() {
    let back = smaller_jobs_after(|h| {
        drain_two(h);
        [0, 1].into_iter().for_each(|server| h.offer(h.link_to(server)));
    });
    let long_gone = smaller_jobs_after(|h| {
        drain_two(h);
        h.run_until(h.now_ms() + 10_000, &[]);
    });
    assert_eq!([back, long_gone], [4, 4]);
}
