use std::sync::Arc;
use std::time::Duration;

use tailcut_core::frontend::{Event, Health, LinkId, Policy, Refusal};
use tailcut_core::protocol::{DropReason, Update};

use crate::harness::{DEADLINE_MS, Harness, LANES, Multiply, Outcome, Sent};

fn count(h: &Harness, health: Health) -> usize {
    h.frontend.status().servers.iter().filter(|(_, seen)| *seen == health).count()
}

#[test]
fn a_silent_server_has_its_job_sent_again_and_is_avoided_until_it_speaks() {
    let mut h = Harness::new(Policy::Resend, 3, 3);
    h.query(1);
    let frozen = h.jobs(1)[0].link;
    h.run_until(15, &[frozen]);
    h.complete(&h.jobs(1)[1]);
    assert_eq!(h.outcome(1), Some(&Outcome::Exact(1)));

    (2..10).for_each(|input| h.query(input));
    assert_eq!(h.sent.iter().filter(|sent| sent.link == frozen).count(), 1);
    h.tell(frozen, Update::Heartbeat);
    assert_eq!(count(&h, Health::Silent), 0);
}

#[test]
fn a_dead_server_has_its_job_sent_again_at_once_unless_the_policy_is_plain() {
    for (policy, outcome) in [(Policy::Auto, None), (Policy::Plain, Some(Refusal::Unavailable))] {
        let mut h = Harness::new(policy, 3, 3);
        h.query(1);
        h.handle(Event::LinkDown(h.jobs(1)[0].link));
        assert_eq!(h.outcome(1), outcome.map(Outcome::Refused).as_ref());
        assert_eq!(h.jobs(1).len(), if outcome.is_none() { 2 } else { 1 });
    }
}

#[test]
fn a_stall_too_late_to_resend_is_rebuilt_well_before_the_deadline() {
    let mut h = Harness::new(Policy::Auto, 12, 6);
    let start = h.warm_up(32);
    [1, 10, 100, 1000].into_iter().for_each(|input| h.query(input));
    h.run_until(start + 31, &[]);
    [1, 10, 1000, 1111].into_iter().for_each(|input| h.answer(input));
    h.run_until(start + DEADLINE_MS, &[h.jobs(100)[0].link]);
    assert_eq!(h.outcomes[&100], (Outcome::Rebuilt(100), start + 47));
}

#[test]
fn a_long_timeout_does_not_mean_a_long_wait_for_a_frozen_server() {
    let mut h = Harness::new(Policy::Auto, 3, 3);
    let start = h.warm_up(32);
    h.query_with(1, |query| query.deadline = query.deadline + Duration::from_secs(60));
    h.run_until(start + 200, &[h.jobs(1)[0].link]);
    assert_eq!(h.jobs(1).len(), 2);
}

#[test]
fn a_slow_server_gets_only_probes_until_one_is_prompt() {
    let mut h = Harness::new(Policy::Resend, 4, 4);
    let mut start = h.warm_up(32);
    let slow = LinkId(1);
    for (first, suspects) in [(100, 0), (200, 1)] {
        // One for each server, and all but one of them on time. A single slow job is only bad luck.
        (first..first + 4).for_each(|input| h.query(input));
        let (late, prompt): (Vec<_>, Vec<_>) = h.sent.drain(..).partition(|sent| sent.link == slow);
        h.run_until(start + 32, &[]);
        prompt.iter().for_each(|sent| h.complete(sent));
        h.run_until(start + 96, &[]);
        late.iter().chain(&std::mem::take(&mut h.sent)).for_each(|sent| h.complete(sent));
        assert_eq!((late.len(), count(&h, Health::Slow)), (1, suspects));
        start += 96;
    }

    h.shows_checks = true;
    (2..10).for_each(|input| h.query(input));
    (2..10).for_each(|input| h.answer(input));
    let probes: Vec<_> = h.sent.iter().filter(|sent| sent.link == slow).cloned().collect();
    let [probe] = &probes[..] else { panic!("expected one probe") };
    assert!(probe.job.extra);
    h.run_until(start + 32, &[]);
    h.complete(probe);
    assert_eq!(count(&h, Health::Slow), 0);
}

#[test]
fn a_model_that_has_slowed_is_relearned_even_if_most_servers_are_out() {
    let mut h = Harness::new(Policy::Resend, 5, 5);
    let mut now = h.warm_up(10);
    for link in (1..=3).map(LinkId) {
        h.tell(link, Update::Serving { lanes: LANES, bundles: Vec::new() });
    }
    for input in 1..100 {
        h.query(input);
        now += 40;
        h.run_until(now, &[]);
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
    }
    assert_eq!(h.frontend.status().versions[0].service_time, Some(Duration::from_millis(40)));
    assert_eq!(count(&h, Health::Slow), 0);
}

#[test]
fn a_server_that_fails_every_job_at_once_does_not_draw_all_the_traffic() {
    let mut h = Harness::new(Policy::Resend, 4, 4);
    let mut now = h.warm_up(10);
    h.shows_checks = true;
    for burst in 0..100 {
        for input in 10 * burst..10 * (burst + 1) {
            h.query(input);
            for Sent { link, job, .. } in h.jobs(input).iter().filter(|sent| sent.server == 0) {
                h.tell(*link, Update::Dropped { job: job.id, why: DropReason::Failed });
            }
        }
        now += 10;
        h.run_until(now, &[]);
        let sent = std::mem::take(&mut h.sent);
        sent.iter().filter(|sent| sent.server != 0).for_each(|sent| h.complete(sent));
        for check in std::mem::take(&mut h.sent) {
            let failed = Update::Dropped { job: check.job.id, why: DropReason::Failed };
            if check.server == 0 { h.tell(check.link, failed) } else { h.complete(&check) }
        }
    }
    let exact = (0..1000).filter(|&input| h.outcome(input) == Some(&Outcome::Exact(input)));
    assert_eq!(exact.count(), 1000);

    h.run_until(now + 200, &[]);
    h.query(1000);
    while let Some(sent) = h.sent.pop() {
        h.complete(&sent);
    }
    assert_eq!(count(&h, Health::Healthy), 4);
}

#[test]
fn a_query_that_fails_everywhere_puts_no_server_under_suspicion() {
    let mut h = Harness::new(Policy::Resend, 3, 3);
    (1..10).for_each(|input| h.query(input));
    while let Some(Sent { link, job, .. }) = h.sent.pop() {
        h.tell(link, Update::Dropped { job: job.id, why: DropReason::Failed });
    }
    assert!((1..10).all(|it| h.outcome(it) == Some(&Outcome::Refused(Refusal::ModelFailed))));
    assert_eq!(count(&h, Health::Healthy), 3);
}

#[test]
fn a_job_that_is_turned_away_moves_on_as_ordinary_work() {
    let mut h = Harness::new(Policy::Plain, 3, 3);
    h.query(1);
    h.turn_away(&h.jobs(1)[0]);
    let [first, second] = &h.jobs(1)[..] else { panic!("expected two jobs") };
    assert!(first.link != second.link && !second.job.extra);
}

#[test]
fn a_version_that_is_loaded_again_is_not_forgotten_under_its_queries() {
    let mut h = Harness::new(Policy::Auto, 3, 3);
    h.warm_up(10);
    h.versions[0] = Arc::new(Multiply::new(1));
    h.query_with(1, |query| query.deadline = query.deadline + Duration::from_secs(9));
    h.run_until(h.now_ms() + 300, &[]);
    h.handle(Event::LinkDown(h.jobs(1)[0].link));
    assert!(h.frontend.status().versions[0].service_time.is_some());
}

#[test]
fn resends_cannot_feed_a_storm() {
    let mut h = Harness::new(Policy::Resend, 200, 10);
    let queries = 1500;
    (0..queries).for_each(|input| h.query(input));
    let frozen: Vec<_> = h.sent.iter().map(|sent| sent.link).collect();
    h.run_until(DEADLINE_MS, &frozen);
    assert!(h.sent.len() as i64 <= queries + queries / 10);
    assert_eq!(h.outcomes.len() as i64, queries);
}

#[test]
fn a_pause_of_our_own_is_not_taken_for_a_slower_model() {
    let mut h = Harness::new(Policy::Auto, 16, 4);
    h.warm_up(32);
    (0..100).for_each(|input| h.query(input));
    h.pause(400);
    std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
    assert_eq!(h.frontend.status().versions[0].service_time, Some(Duration::from_millis(32)));
}

#[test]
fn every_row_of_a_patient_batch_is_sent_again_when_its_server_dies_or_freezes() {
    for dies in [true, false] {
        let mut h = Harness::new(Policy::Auto, 2, 2);
        h.warm_up(32);
        for input in 0..256 {
            h.query_with(input, |query| query.deadline = query.deadline + Duration::from_secs(60));
        }
        let Sent { link: lost, server, .. } = h.sent[0];
        if dies {
            h.dead.push(server);
            h.handle(Event::LinkDown(lost));
        }
        for _ in 0..200 {
            h.run_until(h.now_ms() + 32, &[lost]);
            let sent = std::mem::take(&mut h.sent);
            sent.iter().filter(|it| it.link != lost).for_each(|it| h.complete(it));
        }
        assert!((0..256).all(|it| h.outcome(it) == Some(&Outcome::Exact(it))), "dies: {dies}");
    }
}

#[test]
fn a_patient_query_on_a_frozen_server_moves_once_another_is_back() {
    let h = &mut Harness::new(Policy::Resend, 2, 2);
    let start = h.warm_up(10);
    h.query_with(1, |query| query.deadline = query.deadline + Duration::from_secs(10));
    let frozen = h.sent.remove(0);
    let (&link, &other) = h.servers.iter().find(|it| *it.0 != frozen.link).unwrap();
    h.dead.push(other);
    h.handle(Event::LinkDown(link));
    h.run_until(start + 3000, &[frozen.link]);
    h.dead.clear();
    h.run_until(start + 6000, &[frozen.link]);
    assert_eq!(h.jobs(1).len(), 1, "it still waits for the frozen one");
    h.answer(1);
    assert_eq!(h.outcome(1), Some(&Outcome::Exact(1)));
}

#[test]
fn so_does_one_that_the_other_has_turned_away_for_a_while() {
    let h = &mut Harness::new(Policy::Resend, 2, 2);
    let start = h.warm_up(10);
    h.query_with(1, |query| query.deadline = query.deadline + Duration::from_secs(10));
    let frozen = h.sent.remove(0);
    for ms in (100..=3000).step_by(100) {
        h.run_until(start + ms, &[frozen.link]);
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.turn_away(sent));
    }
    h.run_until(start + 3200, &[frozen.link]);
    assert_eq!(h.jobs(1).len(), 1, "it still waits for the frozen one");
    h.answer(1);
    assert_eq!(h.outcome(1), Some(&Outcome::Exact(1)));
}

#[test]
fn no_policy_drops_a_patient_query_with_a_link_that_the_frontend_itself_has_closed() {
    for policy in [Policy::Plain, Policy::Parm] {
        let mut h = Harness::new(policy, 2, 2);
        h.query(1);
        let frozen = h.jobs(1)[0].link;
        for input in 2..10 {
            h.query_with(input, |query| {
                (query.deadline, query.exact_only) =
                    (query.deadline + Duration::from_secs(10), true)
            });
        }
        let behind_it = (2..10).find(|&input| h.jobs(input)[0].link == frozen).unwrap();
        h.run_until(3000, &[frozen]);
        assert_eq!(h.outcome(behind_it), None);
        assert_ne!(h.jobs(behind_it).last().unwrap().link, frozen);
    }
}

#[test]
fn nor_copies_of_it_though_a_second_server_be_frozen() {
    for policy in Policy::ALL {
        let h = &mut Harness::new(policy, 3, 3);
        (1..7).for_each(|input| h.query_with(input, |query| query.exact_only = true));
        let frozen = Vec::from_iter(h.servers.keys().copied().take(2));
        for client in 10..40 {
            h.query_with(client, |query| {
                (query.input, query.exact_only) = (10 + client % 5, true);
                query.deadline = query.deadline + Duration::from_secs(10);
            });
        }
        for ms in (10..5000).step_by(10) {
            let live =
                std::mem::take(&mut h.sent).into_iter().filter(|it| !frozen.contains(&it.link));
            live.for_each(|sent| h.complete(&sent));
            h.run_until(ms, &frozen);
        }
        let is_answered = |client| h.outcome(client) == Some(&Outcome::Exact(10 + client % 5));
        assert!((10..40).all(is_answered), "{policy}: {:?}", h.outcomes);
    }
}
