//! A frontend gets a new address, so the kernel gives up on each of its links in turn.

use std::time::Duration;

use tailcut_core::frontend::{Event, Policy};

use crate::harness::{Harness, Outcome};

#[test]
fn queries_with_time_to_spare_wait_for_the_new_links() {
    for policy in [Policy::Auto, Policy::Coded, Policy::Resend, Policy::Plain] {
        let h = &mut Harness::new(policy, 5, 5);
        let start = h.warm_up(32);
        let dead = Vec::from_iter(h.servers.keys().copied());
        for input in 1..=8 {
            h.query_with(input, |query| query.deadline = query.deadline + Duration::from_secs(10));
        }
        h.run_until(start + 2000, &dead);
        h.sent.clear();
        for &link in &dead {
            h.handle(Event::Unreachable(link));
        }
        for _ in 0..100 {
            h.run_until(h.now_ms() + 10, &dead);
            for sent in std::mem::take(&mut h.sent) {
                if !dead.contains(&sent.link) {
                    h.complete(&sent);
                }
            }
        }
        for input in 1..=8 {
            let outcome = h.outcome(input);
            let is_answered = matches!(outcome, Some(Outcome::Exact(_) | Outcome::Rebuilt(_)));
            assert!(is_answered, "{policy:?}: {outcome:?}");
        }
    }
}
