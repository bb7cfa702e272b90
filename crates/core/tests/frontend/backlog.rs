//! Jobs that wait at their frontend until a server's queue is short.

use std::sync::Arc;
use std::time::Duration;

use tailcut_core::Role;
use tailcut_core::frontend::{Event, Policy, Priority, Refusal, Tenant};
use tailcut_core::protocol::{DropReason, Opening, Update};

use crate::cores::on_cores;
use crate::harness::{DEADLINE_MS, Harness, Multiply, Outcome, Sent};
use crate::planning::{CPU, Stream};

/// A frontend that knows its model to take 32 ms of the 60, and has nothing in flight.
fn idle() -> Harness {
    Stream::new(32.0, CPU, on_cores()).settled()
}

/// An [`idle`] frontend, with too long a queue at every server to join.
fn full() -> Harness {
    let mut h = idle();
    h.fill(45);
    h
}

/// Like [`full`], for a model of 10 ms, whose queries can wait even with the usual deadline.
fn full_of_quick_jobs() -> Harness {
    let mut h = Stream::new(10.0, CPU, on_cores()).settled();
    h.fill(41);
    h
}

fn query(h: &mut Harness, input: i64, more_ms: u64, priority: Priority) {
    h.query_with(input, |query| {
        query.deadline = query.deadline + Duration::from_millis(more_ms);
        query.priority = priority;
    });
}

#[test]
fn a_row_leaves_once_for_the_first_server_that_has_a_lane() {
    let h = &mut full_of_quick_jobs();
    h.query(5);
    assert!(h.sent.is_empty());
    let sent = h.open_a_lane(3).unwrap();
    assert_eq!((sent.server, sent.job.role), (3, Role::Model));

    assert!(h.open_a_lane(2).is_none());
    h.complete(&sent);
    assert_eq!(h.outcome(5), Some(&Outcome::Exact(5)));
}

#[test]
fn a_job_is_sent_at_once_to_a_free_lane_or_a_short_queue_however_slow_the_network_is() {
    for (round_trip_ms, wait_ms) in [(0, 0), (0, 5), (3, 0), (3, 5)] {
        let h = &mut idle();
        h.round_trip = Duration::from_millis(round_trip_ms);
        h.warm_up_with(200, 32);
        h.fill(wait_ms);
        h.query(5);
        assert_eq!(h.sent.len(), 1);
    }
}

#[test]
fn a_job_is_not_to_be_handed_back_from_a_queue_that_is_only_as_long_as_the_others() {
    let h = &mut Stream::new(10.0, CPU, on_cores()).settled();
    (0..20).for_each(|_| h.fill(15));
    h.load = on_cores();
    h.tell(h.link_to(3), Update::Heartbeat);
    h.query(5);
    let Sent { server, job, .. } = &h.sent[0];
    assert!(*server == 3 && job.patience > Duration::from_millis(20), "{:?}", job.patience);
}

#[test]
fn a_waiting_job_leaves_as_a_queue_shortens_with_no_word_from_its_server() {
    let h = &mut idle();
    h.fill(100);
    query(h, 5, 1000, Priority::LIVE);
    let (began, all) = (h.now_ms(), Vec::from_iter(h.servers.keys().copied()));
    h.run_until(began + 70, &all);
    assert!(h.sent.is_empty());
    h.run_until(began + 99, &all);
    assert_eq!(h.sent.len(), 1);
}

#[test]
fn a_query_goes_where_a_background_job_is_about_to_end_sooner_than_stop_one() {
    let h = &mut idle();
    for server in 0..h.servers.len() {
        let (age_ms, wait_ms) = if server == 3 { (28, 4) } else { (2, 30) };
        let opening = |ms| Opening { wait: Duration::from_millis(ms), room: 1, is_batch: false };
        h.load.cores.as_mut().unwrap().would_stop = Some(Duration::from_millis(age_ms));
        (h.load.opening, h.load.yielding) =
            (Some(opening(0)), Some([opening(0), opening(wait_ms)]));
        h.tell(h.link_to(server), Update::Heartbeat);
    }
    h.query(5);
    assert_eq!(h.sent[0].server, 3);
}

#[test]
fn the_most_urgent_goes_first_within_each_priority() {
    let h = &mut full_of_quick_jobs();
    query(h, 1, 100, Priority::BACKGROUND);
    query(h, 2, 100, Priority::of_triton(2));
    query(h, 3, 5000, Priority::LIVE);
    query(h, 4, 0, Priority::LIVE);
    assert!(h.sent.is_empty());
    h.load = on_cores();
    h.tell(h.link_to(0), Update::Heartbeat);
    assert_eq!(Vec::from_iter(h.sent.iter().map(|it| it.job.input)), [4, 3, 2, 1]);
}

#[test]
fn a_query_that_has_waited_too_long_for_its_own_job_gets_a_smaller_one() {
    let h = &mut full_of_quick_jobs();
    h.query(5);
    h.run_until(h.now_ms() + 5, &[]);
    assert!(h.sent.is_empty());
    h.run_until(h.now_ms() + 3, &[]);
    let sent = h.sent.pop().unwrap();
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
    let h = &mut full_of_quick_jobs();
    h.query(5);
    let sent = h.open_a_lane(0).unwrap();
    h.turn_away(&sent);
    assert!(h.sent.is_empty());
    assert_eq!(h.open_a_lane(sent.server).unwrap().job.input, 5);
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
fn background_work_waits_for_an_idle_lane_and_runs_again_however_often_it_is_stopped() {
    let h = &mut Harness::new(Policy::Auto, 1, 1);
    h.warm_up(10);
    h.fill(5);
    query(h, 5, 60_000, Priority::BACKGROUND);
    assert!(h.sent.is_empty());
    for _ in 0..30 {
        let Sent { link, job, .. } = h.open_a_lane(0).unwrap();
        h.tell(link, Update::Dropped { job: job.id, why: DropReason::Cancelled });
    }
    let sent = h.open_a_lane(0).unwrap();
    h.complete(&sent);
    assert_eq!(h.outcome(5), Some(&Outcome::Exact(5)));
}

#[test]
fn a_server_of_the_previous_release_gets_background_work_only_for_an_idle_lane() {
    for (would_stop, jobs) in [(None, 1), (Some(Duration::ZERO), 0)] {
        let h = &mut idle();
        h.load.cores.as_mut().unwrap().would_stop = would_stop;
        h.load.opening = Some(Opening { wait: Duration::ZERO, room: 10, is_batch: false });
        h.run_until(h.now_ms() + 1, &[]);
        query(h, 5, 60_000, Priority::BACKGROUND);
        assert_eq!(h.sent.len(), jobs);
    }
}

#[test]
fn a_slow_models_query_yields_to_a_hasty_model_for_as_long_as_it_has_time() {
    let h = &mut idle();
    query(h, 4, 1000, Priority::LIVE);
    assert_eq!(h.sent.pop().unwrap().job.priority, Priority::LIVE, "no other model is in use");
    h.versions.swap(0, 1);
    h.warm_up_with(100, 40);
    h.versions.swap(0, 1);

    let began = h.now_ms();
    query(h, 5, 1000, Priority::LIVE);
    let Sent { link, job, .. } = h.sent.pop().unwrap();
    assert!(job.priority.yields());
    h.fill(30);
    h.tell(link, Update::Dropped { job: job.id, why: DropReason::Cancelled });
    h.run_until(began + 940, &[]);
    h.load = on_cores();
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
fn a_query_that_outlasts_a_reload_of_its_version_strands_no_newer_one() {
    let h = &mut full();
    query(h, 1, 5000, Priority::LIVE);
    let old = h.open_a_lane(0).unwrap();
    h.versions[0] = Arc::new(Multiply::new(1));
    query(h, 2, 300, Priority::BACKGROUND);
    h.complete(&old);
    for _ in 0..400 {
        h.run_until(h.now_ms() + 1, &[]);
        assert!(h.frontend.service_time(old.job.bundle).is_some());
    }
    assert!(matches!(h.outcome(2), Some(Outcome::Refused(_))));
}
