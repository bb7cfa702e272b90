//! Servers that compute on their machine's own cores.

use std::time::Duration;

use tailcut_core::frontend::Policy;
use tailcut_core::protocol::{Cores, Load, Opening, Update};

use crate::harness::{Harness, LANES, Outcome};
use crate::planning::{ACCELERATOR, CPU, Stream, half_busy};

fn on_cores() -> Load {
    Load { cores: Some(Cores { reports_changes: true, passed_percent: 0 }), ..half_busy() }
}

/// Other frontends' jobs fill the server.
fn report(h: &mut Harness, server: usize, wait_ms: u64, passed_percent: u8) {
    let opening = Some(Opening { wait: Duration::from_millis(wait_ms), room: 1, is_batch: false });
    let cores = Some(Cores { reports_changes: true, passed_percent });
    h.load = Load { others: 2 * LANES, opening, cores, ..h.load };
    h.tell(h.link_to(server), Update::Heartbeat);
}

#[test]
fn redundancy_takes_under_a_tenth_more_however_idle_they_are() {
    for busy_percent in [3, 50] {
        let mut stream = Stream::new(32.0, ACCELERATOR, Load { busy_percent, ..on_cores() });
        assert!((0.03..0.1).contains(&stream.extra_work()), "{busy_percent}% busy");
    }
}

#[test]
fn a_policy_that_covers_every_query_is_not_held_to_that() {
    for (policy, jobs) in [(Policy::Coded, 5), (Policy::Replicate, 8)] {
        let h = &mut Harness::new(policy, 16, 8);
        h.load = Load { busy_percent: 10, ..on_cores() };
        for round in 0..1000 {
            (1..=4).for_each(|member| h.query(4 * round + member));
            h.run_until(h.now_ms() + 10, &[]);
            let sent = std::mem::take(&mut h.sent);
            sent.iter().for_each(|it| h.complete(it));
            assert!(round < 990 || sent.len() >= jobs, "{policy}");
        }
    }
}

#[test]
fn a_query_that_is_short_of_time_gets_only_a_smaller_job_and_raises_no_alarm_about_room() {
    let h = &mut Stream::new(32.0, CPU, on_cores()).settled();
    h.query_with(5, |query| query.deadline = query.deadline - Duration::from_millis(30));
    let [only] = &std::mem::take(&mut h.sent)[..] else { panic!("expected one job") };
    h.complete(only);
    assert_eq!(h.outcome(5), Some(&Outcome::Rebuilt(5)));
    assert_eq!(h.frontend.status().stats.rebuilt_for_room, 0);
}

#[test]
fn a_smaller_job_goes_to_the_next_lane_that_it_can_catch_and_not_to_the_shortest_queue() {
    let h = &mut Stream::new(32.0, CPU, on_cores()).settled();
    (0..16).for_each(|server| report(h, server, 30, 0));
    report(h, 3, 50, 100);
    report(h, 7, 50, 90);
    h.query(5);
    let [only] = &h.sent[..] else { panic!("expected one job") };
    assert_eq!((only.job.role.is_parity(), only.server), (true, 7));
}
