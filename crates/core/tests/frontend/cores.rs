//! Servers that compute on their machine's own cores.

use tailcut_core::frontend::Policy;
use tailcut_core::protocol::{Cores, Load};

use crate::harness::Harness;
use crate::planning::{ACCELERATOR, Stream, half_busy};

pub fn on_cores() -> Load {
    Load { cores: Some(Cores { reports_changes: true, would_stop: None }), ..half_busy() }
}

#[test]
fn redundancy_takes_under_a_tenth_more_however_idle_they_are() {
    for busy_percent in [3, 50] {
        let mut stream = Stream::new(32.0, ACCELERATOR, Load { busy_percent, ..on_cores() });
        let extra = stream.extra_work();
        assert!((0.03..0.1).contains(&extra), "{extra} at {busy_percent}% busy");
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
