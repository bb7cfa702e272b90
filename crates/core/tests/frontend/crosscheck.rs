//! Servers whose outputs look right and are not.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_core::frontend::Policy;

use crate::harness::{Harness, Multiply};

/// Answers each job with its true output times `factor(server)`. Returns how many jobs there were.
fn serve(h: &mut Harness, queries: i64, mut factor: impl FnMut(usize) -> f64) -> i64 {
    let mut jobs = 0;
    h.shows_checks = true;
    for input in 1000..1000 + queries {
        h.query(input);
        while let Some(sent) = h.sent.pop() {
            jobs += 1;
            h.reply(&sent, sent.job.bundle, (input as f64 * factor(sent.server)) as i64);
        }
    }
    jobs
}

#[test]
fn spot_checks_find_an_occasional_liar_for_a_thousandth_more_work() {
    let (h, mut rng) = (&mut Harness::new(Policy::Plain, 5, 5), Pcg32::seed_from_u64(1));
    let jobs =
        serve(h, 200_000, |server| if server == 3 && rng.random_bool(0.1) { 1.1 } else { 1.0 });
    assert_eq!(h.ejected, [3]);
    assert!((200_190..=200_200).contains(&jobs), "{jobs}");
}

#[test]
fn a_copy_that_ends_after_the_answer_is_compared_too() {
    let h = &mut Harness::new(Policy::Replicate, 5, 5);
    serve(h, 50, |server| if server == 3 { 7.0 } else { 1.0 });
    assert_eq!(h.ejected, [3]);
}

#[test]
fn another_processor_is_no_lie() {
    let h = &mut Harness::new(Policy::Replicate, 5, 5);
    serve(h, 20_000, |server| if server == 3 { 1.2 } else { 1.0 });
    assert!(h.ejected.is_empty() && h.frontend.status().stats.checks.differed > 0);
}

#[test]
fn a_model_that_is_unsteady_everywhere_costs_few_servers_or_none() {
    for (is_random, most) in [(true, 0), (false, 2)] {
        let (h, mut rng) = (&mut Harness::new(Policy::Replicate, 16, 4), Pcg32::seed_from_u64(1));
        h.versions[0] = Arc::new(Multiply { is_random, ..Multiply::new(1) });
        serve(h, 20_000, |_| if rng.random_bool(0.1) { 2.0 } else { 1.0 });
        assert_eq!(h.ejected.len(), most);
    }
}
