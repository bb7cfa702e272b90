//! A fleet with time to spare checks more of its answers.

use tailcut_core::frontend::Policy;
use tailcut_core::protocol::{Cores, Priority};

use crate::harness::{Harness, LANES, Outcome, Sent};

/// Five servers that can stop a job, whose model takes 20 ms.
fn fleet(seed: u64) -> Harness {
    let mut h = Harness::seeded(seed, &["f"], Policy::Plain, 5, 5);
    h.load.cores = Some(Cores::default());
    h.warm_up_with(200, 20);
    h.shows_checks = true;
    h
}

/// Sends a query every 50 ms, and returns the priorities of the checks. `end` ends each job.
fn checks(h: &mut Harness, queries: i64, end: fn(&mut Harness, &Sent)) -> Vec<Priority> {
    let mut checks = Vec::new();
    for input in 1..=queries {
        h.run_until(h.now_ms() + 30, &[]);
        h.query(input);
        h.pause(20);
        while let Some(sent) = h.sent.pop() {
            checks.extend(sent.job.extra.then_some(sent.job.priority));
            end(h, &sent);
        }
    }
    checks
}

fn in_background(checks: &[Priority]) -> usize {
    checks.iter().filter(|&&it| it == Priority::BACKGROUND).count()
}

#[test]
fn an_idle_fleet_checks_every_answer_in_the_background() {
    let checks = checks(&mut fleet(1), 1000, Harness::complete);
    assert_eq!(checks.len(), 1000);
    assert!(in_background(&checks) > 960);
}

#[test]
fn servers_that_have_other_work_or_cannot_stop_a_job_get_no_more_checks() {
    let (busy, devices) = (&mut fleet(1), &mut fleet(1));
    (busy.load.others, devices.load.cores) = (LANES / 2, None);
    for h in [busy, devices] {
        let checks = checks(h, 1000, Harness::complete);
        assert!(in_background(&checks) == 0 && checks.len() < 34, "{checks:?}");
    }
}

#[test]
fn one_that_is_stopped_is_not_repeated_at_a_querys_cost() {
    let checks = checks(&mut fleet(1), 1000, |h, sent| match sent.job.priority {
        Priority::BACKGROUND => h.turn_away(sent),
        _ => h.complete(sent),
    });
    assert!(checks.len() - in_background(&checks) < 34);
}

#[test]
fn a_server_that_is_wrong_on_rare_inputs_gives_an_idle_fleet_one_wrong_answer_at_most() {
    for seed in 0..10 {
        let h = &mut fleet(seed);
        checks(h, 2000, |h, sent| {
            let is_wrong = sent.server == 2 && sent.job.input % 20 == 0;
            h.reply(sent, sent.job.bundle, sent.job.input * (1 + i64::from(is_wrong)))
        });
        let wrong = h.outcomes.iter().filter(|it| it.1.0 == Outcome::Exact(2 * it.0)).count();
        assert!(wrong <= 1 && h.contradicted == [2], "seed {seed}: {wrong}, {:?}", h.contradicted);
    }
}
