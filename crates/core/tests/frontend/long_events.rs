//! The thread that drives the core also serves clients, so no event may take long.

use std::time::Duration;

use tailcut_core::Time;
use tailcut_core::frontend::{Event, Policy, Refusal};

use crate::harness::{DEADLINE_MS, Harness, Multiply, Outcome};

const QUERIES: i64 = 400;
/// Each of the core's three loops takes up to 16 steps in one event.
const MOST_AT_ONCE: usize = 48;

/// Applies `event` and then every tick that is due, with no time passing. Gives how much `count`
/// grew in each.
fn growth(
    h: &mut Harness,
    event: Event<Multiply, i64>,
    count: impl Fn(&Harness) -> usize,
) -> Vec<usize> {
    let (mut next, mut steps) = (Some(event), Vec::new());
    while let Some(event) = next {
        let before = count(h);
        h.handle(event);
        steps.push(count(h) - before);
        let now = Time::ZERO + Duration::from_millis(h.now_ms());
        next = h.frontend.next_tick().filter(|&at| at <= now).map(|_| Event::Tick);
    }
    steps
}

#[test]
fn the_jobs_of_a_lost_server_move_a_few_in_each_event_and_none_later() {
    let mut h = Harness::new(Policy::Resend, 2, 2);
    (0..QUERIES).for_each(|input| h.query(input));
    let lost = h.sent[0].link;
    let held = h.sent.iter().filter(|it| it.link == lost).count();
    assert!(held > MOST_AT_ONCE, "{held}");

    h.dead.push(h.sent[0].server);
    let moved = growth(&mut h, Event::LinkDown(lost), |h| h.sent.len());
    assert_eq!(moved.iter().sum::<usize>(), held);
    assert!(moved.iter().all(|&it| it <= MOST_AT_ONCE), "{moved:?}");
}

#[test]
fn queries_that_expire_together_are_refused_a_few_in_each_tick() {
    let mut h = Harness::new(Policy::Plain, 8, 8);
    (0..QUERIES).for_each(|input| h.query(input));
    h.pause(DEADLINE_MS);
    let refused = growth(&mut h, Event::Tick, |h| h.outcomes.len());
    assert!(refused.iter().all(|&it| it <= MOST_AT_ONCE), "{refused:?}");
    assert!((0..QUERIES).all(|it| h.outcome(it) == Some(&Outcome::Refused(Refusal::Deadline))));
}
