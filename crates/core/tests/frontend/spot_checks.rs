//! Servers whose outputs look right and are not.

use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_core::frontend::Policy;
use tailcut_core::protocol::{Cores, Priority};

use crate::harness::{Harness, Multiply};

/// Answers each job with its true output times `factor(server)`. Returns how many jobs there were,
/// but for the further opinions on an input whose first two outputs differed. Two of those settle it
/// among five servers, unless they differ too.
fn serve(h: &mut Harness, queries: i64, mut factor: impl FnMut(usize) -> f64) -> i64 {
    let mut jobs = 0;
    h.shows_checks = true;
    for input in 1000..1000 + queries {
        h.query(input);
        let (disputes, mut outputs) = (h.reloaded.len(), Vec::new());
        while let Some(sent) = h.sent.pop() {
            jobs += i64::from(h.reloaded.len() == disputes);
            let output = (input as f64 * factor(sent.server)) as i64;
            h.reply(&sent, sent.job.bundle, output);
            outputs.push(output);
        }
        let right = outputs.iter().filter(|&&output| output == input).count();
        assert!(right <= 3 && outputs.len() <= 5, "{outputs:?}");
    }
    jobs
}

#[test]
fn spot_checks_find_an_occasional_liar_for_a_fiftieth_more_work() {
    let (h, mut rng) = (&mut Harness::new(Policy::Plain, 5, 5), Pcg32::seed_from_u64(1));
    let jobs =
        serve(h, 200_000, |server| if server == 3 && rng.random_bool(0.1) { 1.1 } else { 1.0 });
    // Each time, it and the one that it was compared with.
    assert!(!h.reloaded.is_empty() && h.reloaded.chunks(2).all(|pair| pair.contains(&3)));
    assert!((203_900..=204_100).contains(&jobs), "{jobs}");
}

#[test]
fn a_server_that_is_steadily_a_little_wrong_is_told_to_reload() {
    let h = &mut Harness::new(Policy::Plain, 5, 5);
    serve(h, 20_000, |server| if server == 3 { 1.03 } else { 1.0 });
    assert!(h.reloaded.contains(&3) && h.frontend.status().stats.checks.differed > 0);
}

#[test]
fn a_third_server_settles_a_dispute_against_the_odd_one_alone() {
    let h = &mut Harness::new(Policy::Plain, 5, 5);
    serve(h, 20_000, |server| if server == 3 { 1.03 } else { 1.0 });
    h.run_until(3000, &[]);
    assert!(!h.contradicted.is_empty() && h.contradicted.iter().all(|&server| server == 3));
}

#[test]
fn nobody_is_contradicted_unless_two_others_agree() {
    for servers in [2, 5] {
        let h = &mut Harness::new(Policy::Plain, servers, servers);
        serve(h, 20_000, |server| 1.0 + server as f64);
        assert!(!h.reloaded.is_empty() && h.contradicted.is_empty());
    }
}

#[test]
fn rounding_and_a_model_that_draws_random_numbers_raise_no_alarm() {
    for (is_random, factor) in [(false, 1.01), (true, 2.0)] {
        let (h, mut rng) = (&mut Harness::new(Policy::Plain, 16, 4), Pcg32::seed_from_u64(1));
        h.versions[0] = Arc::new(Multiply { is_random, ..Multiply::new(1) });
        serve(h, 20_000, |_| if rng.random_bool(0.5) { factor } else { 1.0 });
        assert!(h.reloaded.is_empty());
    }
}

#[test]
fn two_versions_that_take_turns_are_each_checked_on_every_input() {
    let h = &mut Harness::new(Policy::Plain, 5, 5);
    let mut checks = [0; 20];
    h.shows_checks = true;
    for input in 0..20_000 {
        let code = h.versions[input as usize % 2].clone();
        h.query_with(input, |query| query.code = code);
        while let Some(sent) = h.sent.pop() {
            checks[input as usize % 20] += usize::from(sent.job.extra);
            h.complete(&sent);
        }
    }
    assert!(checks.iter().all(|&count| count >= 10), "{checks:?}");
}

/// The input and priority of each check of 5,000 queries of a slow model.
fn checks_of_a_slow_model(has_idle_time: bool) -> Vec<(i64, Priority)> {
    checks_of_a_slow_model_in(&mut Harness::new(Policy::Plain, 5, 5), has_idle_time)
}

fn checks_of_a_slow_model_in(h: &mut Harness, has_idle_time: bool) -> Vec<(i64, Priority)> {
    h.warm_up_with(200, 20);
    let mut tries = Vec::new();
    h.shows_checks = true;
    for input in 0..5000 {
        h.query(input);
        h.pause(20);
        while let Some(sent) = h.sent.pop() {
            tries.extend(sent.job.extra.then_some((sent.job.input, sent.job.priority)));
            let is_dropped = sent.job.priority.yields() && !has_idle_time;
            if is_dropped { h.turn_away(&sent) } else { h.complete(&sent) }
        }
    }
    tries
}

#[test]
fn a_check_yields_to_queries_and_is_repeated_until_it_has_run() {
    let tries = checks_of_a_slow_model(true);
    assert!(tries.iter().filter(|it| it.1.yields()).count() >= 90);
    let tries = checks_of_a_slow_model(false);
    assert!(tries[0].1.yields());
    assert_eq!(tries.iter().find(|it| !it.1.yields()), Some(&(tries[0].0, Priority::LIVE)));
}

#[test]
fn servers_with_no_idle_time_are_checked_as_often() {
    let tries = checks_of_a_slow_model(false);
    let live = tries.iter().filter(|it| it.1 == Priority::LIVE).count();
    assert!((94..=100).contains(&live), "{live}");
}

#[test]
fn servers_that_run_long_background_jobs_are_checked_as_often() {
    let h = &mut Harness::new(Policy::Plain, 5, 5);
    h.load.cores = Some(Cores { reports_changes: false, would_stop: Some(Duration::from_secs(2)) });
    let tries = checks_of_a_slow_model_in(h, false);
    let live = tries.iter().filter(|it| it.1 == Priority::LIVE).count();
    assert!(live >= 4, "{live}");
    assert!(live >= 94, "too few checks ran: {live}");
}
