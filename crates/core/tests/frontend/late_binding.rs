//! Jobs that wait at their frontend until a server has a lane for them.

use std::sync::Arc;
use std::time::Duration;

use tailcut_core::frontend::{Event, Policy, Priority, Refusal, Tenant};
use tailcut_core::protocol::{DropReason, Load, Update};
use tailcut_core::{Code, Role};

use crate::cores::on_cores;
use crate::harness::{DEADLINE_MS, Harness, LANES, Multiply, Outcome, Sent};
use crate::planning::{CPU, Stream};

/// A frontend that knows its model to take 32 ms of the 60, and has nothing in flight.
fn idle() -> Harness {
    let mut h = Stream::new(32.0, CPU, Load { takes_reservations: true, ..on_cores() }).settled();
    h.reserved.clear();
    h
}

/// The same, with other frontends' jobs in every lane.
fn full() -> Harness {
    let mut h = idle();
    h.load.others = LANES;
    h.run_until(h.now_ms() + 1, &[]);
    h
}

/// Returns the job that takes the lane, which leaves the server full again.
fn grant(h: &mut Harness, server: usize) -> Option<Sent> {
    h.tell(h.link_to(server), Update::Granted);
    assert!(h.sent.len() <= 1);
    h.sent.pop()
}

fn query(h: &mut Harness, input: i64, more_ms: u64, priority: Priority) {
    h.query_with(input, |query| {
        query.deadline = query.deadline + Duration::from_millis(more_ms);
        query.priority = priority;
    });
}

#[test]
fn a_row_leaves_once_for_the_first_server_that_has_a_lane() {
    let h = &mut full();
    h.query(5);
    assert!(h.sent.is_empty() && h.reserved.len() > 1);
    let [first, second] = [0, 1].map(|at| h.servers[&h.reserved[at].0]);
    let sent = grant(h, second).unwrap();
    assert_eq!((sent.server, sent.job.role), (second, Role::Model));

    assert!(grant(h, first).is_none());
    assert_eq!(h.released, [h.link_to(first)]);
    h.complete(&sent);
    assert_eq!(h.outcome(5), Some(&Outcome::Exact(5)));
}

#[test]
fn a_free_lane_needs_no_reservation() {
    let h = &mut idle();
    h.query(5);
    assert_eq!((h.sent.len(), h.reserved.len()), (1, 0));
}

#[test]
fn a_query_waits_a_little_for_a_lane_before_it_stops_background_work() {
    let h = &mut idle();
    h.load.cores.as_mut().unwrap().would_stop = Some(Duration::from_millis(20));
    h.run_until(h.now_ms() + 1, &[]);
    h.query(5);
    assert!(h.sent.is_empty() && !h.reserved[0].1.may_stop);
    h.run_until(h.now_ms() + 7, &[]);
    assert_eq!(h.sent.len(), 1);
}

#[test]
fn the_most_urgent_goes_first_within_each_priority() {
    let h = &mut full();
    query(h, 1, 100, Priority::BACKGROUND);
    query(h, 2, 100, Priority::of_triton(2));
    query(h, 3, 5000, Priority::LIVE);
    query(h, 4, 0, Priority::LIVE);
    let servers = [0, 1, 2, 3].map(|at| h.servers[&h.reserved[at].0]);
    assert_eq!(servers.map(|server| grant(h, server).unwrap().job.input), [4, 3, 2, 1]);
}

#[test]
fn a_query_that_has_waited_too_long_for_its_own_job_gets_a_smaller_one() {
    let h = &mut full();
    h.query(5);
    h.run_until(h.now_ms() + 30, &[]);
    let sent = grant(h, h.servers[&h.reserved[0].0]).unwrap();
    assert!(sent.job.role.is_parity());
    h.complete(&sent);
    assert_eq!(h.outcome(5), Some(&Outcome::Rebuilt(5)));
    assert_eq!(h.frontend.status().stats.rebuilt_for_room, 1);
}

#[test]
fn a_query_that_is_short_of_time_gets_only_a_smaller_job_and_raises_no_alarm_about_room() {
    let h = &mut idle();
    h.query_with(5, |query| query.deadline = query.deadline - Duration::from_millis(30));
    let [only] = &std::mem::take(&mut h.sent)[..] else { panic!("expected one job") };
    h.complete(only);
    assert_eq!(h.outcome(5), Some(&Outcome::Rebuilt(5)));
    assert_eq!(h.frontend.status().stats.rebuilt_for_room, 0);
}

#[test]
fn a_tenant_cannot_have_the_rebuilds_that_another_has_earned() {
    let h = &mut full();
    let began = h.now_ms();
    h.query_with(5, |query| query.tenant = Tenant(7));
    h.run_until(began + DEADLINE_MS, &[]);
    let (outcome, at) = &h.outcomes[&5];
    assert_eq!(outcome, &Outcome::Refused(Refusal::Overloaded));
    assert!(at - began < 30, "it is refused once its own job would be late");
}

#[test]
fn a_job_whose_lane_was_just_taken_waits_for_the_next_even_there() {
    let h = &mut full();
    h.query(5);
    let sent = grant(h, h.servers[&h.reserved[0].0]).unwrap();
    h.turn_away(&sent);
    assert!(h.sent.is_empty());
    assert_eq!(grant(h, sent.server).unwrap().job.input, 5);
}

#[test]
fn a_patient_query_does_not_wait_on_once_every_server_is_lost() {
    let h = &mut full();
    query(h, 5, 60_000, Priority::LIVE);
    h.dead = (0..16).collect();
    for link in std::mem::take(&mut h.servers).into_keys() {
        h.handle(Event::LinkDown(link));
    }
    h.run_until(h.now_ms() + 200, &[]);
    assert_eq!(h.outcome(5), Some(&Outcome::Refused(Refusal::Unavailable)));
}

#[test]
fn background_work_always_asks_first_and_runs_again_however_often_it_is_stopped() {
    let h = &mut Harness::new(Policy::Auto, 1, 1);
    h.load = Load { takes_reservations: true, ..Load::default() };
    h.warm_up(10);
    query(h, 5, 60_000, Priority::BACKGROUND);
    assert!(h.sent.is_empty());
    for _ in 0..30 {
        let Sent { link, job, .. } = grant(h, 0).unwrap();
        h.tell(link, Update::Dropped { job: job.id, why: DropReason::Cancelled });
    }
    let sent = grant(h, 0).unwrap();
    h.complete(&sent);
    assert_eq!(h.outcome(5), Some(&Outcome::Exact(5)));
}

#[test]
fn servers_of_the_previous_release_get_their_jobs_at_once() {
    let h = &mut Stream::new(32.0, CPU, Load::default()).settled();
    query(h, 5, 60_000, Priority::BACKGROUND);
    assert_eq!((h.sent.len(), h.reserved.len()), (1, 0));
}

#[test]
fn a_slow_models_query_yields_to_a_hasty_model_for_as_long_as_it_has_time() {
    let h = &mut idle();
    query(h, 4, 1000, Priority::LIVE);
    assert_eq!(h.sent.pop().unwrap().job.priority, Priority::LIVE, "no other model is in use");
    h.versions.swap(0, 1);
    h.warm_up_with(100, 40);
    h.versions.swap(0, 1);

    h.reserved.clear();
    let began = h.now_ms();
    query(h, 5, 1000, Priority::LIVE);
    let Sent { link, job, .. } = grant(h, h.servers[&h.reserved[0].0]).unwrap();
    assert!(job.priority.yields());
    h.tell(link, Update::Dropped { job: job.id, why: DropReason::Cancelled });
    h.run_until(began + 1000, &[]);
    assert_eq!(h.jobs(5)[0].job.priority, Priority::LIVE);
}

#[test]
fn a_patient_query_that_is_turned_away_again_and_again_ends_up_in_a_queue() {
    let h = &mut idle();
    h.list(&[0]);
    h.run_until(h.now_ms() + 200, &[]);
    query(h, 5, 20_000, Priority::LIVE);
    let mut sent = h.sent.pop().unwrap();
    while sent.job.patience < Duration::from_secs(1) {
        h.turn_away(&sent);
        sent = h.sent.pop().expect("it has time left");
    }
    h.complete(&sent);
    assert_eq!(h.outcome(5), Some(&Outcome::Exact(5)));
}

#[test]
fn a_free_lane_is_reserved_first_where_others_share_it_and_the_network_is_slow() {
    for (others, is_reserved) in [(0, false), (1, true)] {
        let h = &mut idle();
        // With more lanes to a server, a job would be sent ahead.
        for server in 0..h.servers.len() {
            let bundles = h.versions.iter().map(|it| it.digest()).collect();
            h.tell(h.link_to(server), Update::Serving { lanes: 2, bundles });
        }
        (h.round_trip, h.load.others) = (Duration::from_millis(3), 0);
        h.warm_up_with(200, 32);
        h.load.others = others;
        h.run_until(h.now_ms() + 50, &[]);
        query(h, 5, 40, Priority::LIVE);
        assert_eq!((h.sent.is_empty(), !h.reserved.is_empty()), (is_reserved, is_reserved));
    }
}

#[test]
fn a_query_that_outlasts_a_reload_of_its_version_strands_no_newer_one() {
    let h = &mut full();
    query(h, 1, 5000, Priority::LIVE);
    let old = grant(h, h.servers[&h.reserved[0].0]).unwrap();
    h.versions[0] = Arc::new(Multiply::new(1));
    query(h, 2, 300, Priority::BACKGROUND);
    h.complete(&old);
    for _ in 0..400 {
        h.run_until(h.now_ms() + 1, &[]);
        assert!(h.frontend.service_time(old.job.bundle).is_some());
    }
    assert!(matches!(h.outcome(2), Some(Outcome::Refused(_))));
}
