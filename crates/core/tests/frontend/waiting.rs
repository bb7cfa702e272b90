//! No query is held or refused while it has time, and some healthy server could take it.

use std::sync::Arc;
use std::time::Duration;

use tailcut_core::frontend::{
    Cause, Claim, Event, Health, Policy, Priority, Refusal, Ring, ServerInfo,
};
use tailcut_core::protocol::{DropReason, LinkId, Passing, Tag, Update};
use tailcut_core::{Code, Time};

use crate::cores::on_cores;
use crate::harness::{Harness, LANES, Multiply, Outcome, sizes};
use crate::planning::{CPU, Stream};

fn on_cpus(servers: usize) -> Harness {
    let mut h = Harness::new(Policy::Auto, servers, servers);
    h.load = on_cores();
    h.run_until(1, &[]);
    h
}

fn patient(h: &mut Harness, input: i64, priority: Priority) {
    h.query_with(input, |query| {
        query.deadline = query.deadline + Duration::from_secs(60);
        (query.priority, query.exact_only) = (priority, true);
    });
}

fn silent(h: &Harness) -> usize {
    h.frontend.status().servers.iter().filter(|it| it.1 == Health::Silent).count()
}

#[test]
fn a_job_that_was_sent_ahead_to_a_paused_server_is_sent_to_another_in_time() {
    let h = &mut Stream::new(32.0, CPU, on_cores()).settled();
    h.round_trip = Duration::from_millis(3);
    h.warm_up_with(200, 12);
    h.load.others = 1;
    h.run_until(h.now_ms() + 50, &[]);
    h.query(5);
    let paused = [h.sent.pop().expect("it asks nobody first").link];

    while h.sent.is_empty() && h.outcome(5).is_none() {
        h.run_until(h.now_ms() + 1, &paused);
    }
    h.run_until(h.now_ms() + 12, &paused);
    assert_eq!(silent(h), 1);
    h.answer(5);
    assert_eq!(h.outcome(5), Some(&Outcome::Exact(5)));
    h.run_until(h.now_ms() + 1, &[]);
    assert_eq!(silent(h), 0);
}

#[test]
fn background_work_does_not_wait_for_a_paused_server_whose_link_is_opened_afresh() {
    let h = &mut on_cpus(16);
    h.warm_up(10);
    patient(h, 5, Priority::BACKGROUND);
    let paused = [h.sent.pop().unwrap().link];
    h.run_until(h.now_ms() + 200, &paused);
    h.answer(5);
    assert_eq!(h.outcome(5), Some(&Outcome::Exact(5)));
    h.run_until(h.now_ms() + 3000, &paused);
    assert_eq!(h.disconnected.len(), paused.len());
}

#[test]
fn a_batch_for_a_version_that_is_not_yet_timed_stands_in_no_servers_queue() {
    let h = &mut on_cpus(2);
    (100..356).for_each(|input| patient(h, input, Priority::LIVE));
    assert_eq!(h.sent.len(), 2 * usize::from(LANES));

    h.query(5);
    let first = h.sent.remove(0);
    h.complete(&first);
    h.answer(5);
    assert_eq!(h.outcome(5), Some(&Outcome::Exact(5)));
}

/// Has server 0 fail on three background rows.
fn fail_three_rows(h: &mut Harness) {
    h.warm_up(10);
    h.fill(100);
    let jobs = [1, 2, 3].map(|input| {
        patient(h, input, Priority::BACKGROUND);
        h.open_a_lane(0).unwrap()
    });
    for sent in jobs {
        h.tell(sent.link, Update::Dropped { job: sent.job.id, why: DropReason::Failed });
    }
}

#[test]
fn rows_that_need_another_server_hold_up_none_that_can_use_this_one() {
    let h = &mut on_cpus(2);
    fail_three_rows(h);
    patient(h, 5, Priority::BACKGROUND);
    assert_eq!(h.open_a_lane(0).unwrap().job.input, 5);
}

#[test]
fn a_row_that_has_tried_every_server_in_its_zone_leaves_it_at_once() {
    let h = &mut on_cpus(0);
    let server = |(name, zone): (&str, &str)| ServerInfo {
        name: name.into(),
        address: name.into(),
        rack: name.into(),
        zone: zone.into(),
    };
    let ring = Ring::new([("0", "a"), ("1", "b")].map(server).into(), vec!["f".into()]);
    h.handle(Event::Fleet(Arc::new(ring.with_zones([("f".into(), "a".into())].into()))));
    fail_three_rows(h);
    assert_eq!(h.open_a_lane(1).unwrap().server, 1);
}

#[test]
fn a_query_that_waits_for_a_lane_outlasts_a_long_pause_of_all_its_servers() {
    let h = &mut on_cpus(3);
    h.warm_up(10);
    (21..=50).for_each(|input| h.query(input));
    (1..=20).for_each(|input| patient(h, input, Priority::BACKGROUND));
    let paused = Vec::from_iter(h.servers.keys().copied());
    h.dead = vec![0, 1, 2];
    h.run_until(h.now_ms() + 8000, &paused);
    h.dead.clear();
    h.sent.clear();
    h.run_until(h.now_ms() + 8000, &[]);
    for input in 1..=20 {
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
        assert_eq!(h.outcome(input), Some(&Outcome::Exact(input)));
    }
}

#[test]
fn a_background_job_that_is_always_turned_away_is_sent_ever_more_seldom() {
    let h = &mut on_cpus(1);
    let began = h.warm_up(10);
    patient(h, 5, Priority::BACKGROUND);
    let mut sends = 0;
    for ms in 1..=5000 {
        if let Some(sent) = h.sent.pop() {
            sends += 1;
            h.turn_away(&sent);
        }
        h.run_until(began + ms, &[]);
    }
    assert!(sends < 20, "{sends}");
    h.run_until(began + 10_000, &[]);
    h.answer(5);
    assert_eq!(h.outcome(5), Some(&Outcome::Exact(5)));
}

#[test]
fn rows_that_came_before_their_version_was_timed_may_use_all_of_their_time() {
    let h = &mut on_cpus(1);
    let bundles = vec![h.versions[0].digest()];
    h.tell(h.link_to(0), Update::Serving { lanes: 1, bundles });
    (1..=55).for_each(|input| patient(h, input, Priority::BACKGROUND));
    for input in 1..=55 {
        h.run_until(h.now_ms() + 1000, &[]);
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
        assert_eq!(h.outcome(input), Some(&Outcome::Exact(input)));
    }
}

#[test]
fn a_patient_query_takes_a_place_in_a_queue_however_many_servers_are_full() {
    let h = &mut Harness::new(Policy::Auto, 14, 14);
    h.warm_up(30);
    patient(h, 5, Priority::LIVE);
    while let Some(sent) = h.sent.pop_if(|it| it.job.patience < Duration::from_secs(2)) {
        h.turn_away(&sent);
    }
    std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
    assert_eq!(h.outcome(5), Some(&Outcome::Exact(5)));
}

#[test]
fn a_member_of_a_group_that_has_time_to_run_again_is_not_rebuilt() {
    let h = &mut Harness::new(Policy::Auto, 8, 8);
    h.versions[0] = Arc::new(Multiply { sizes: sizes(|_| 0.3), ..Multiply::new(1) });
    h.warm_up_with(100, 10);
    for input in 1..4000 {
        h.query_with(input, |query| query.deadline = query.deadline + Duration::from_secs(5));
        h.run_until(h.now_ms() + 10, &[]);
        let sent = std::mem::take(&mut h.sent);
        if let [own, parity] = &sent[..] {
            h.complete(parity);
            h.handle(Event::LinkDown(own.link));
            std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
            return assert_eq!(h.outcome(input), Some(&Outcome::Exact(input)));
        }
        h.complete(&sent[0]);
    }
    panic!("no group was tried");
}

#[test]
fn under_coded_a_member_of_a_group_that_has_time_to_run_again_is_not_rebuilt() {
    let h = &mut Harness::new(Policy::Coded, 8, 8);
    h.warm_up_with(100, 10);
    for input in 1..=4 {
        h.query_with(input, |query| query.deadline = query.deadline + Duration::from_secs(5));
    }
    h.run_until(h.now_ms() + 10, &[]);
    let sent = std::mem::take(&mut h.sent);
    sent[1..].iter().for_each(|sent| h.complete(sent));
    h.handle(Event::LinkDown(sent[0].link));
    std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
    assert_eq!(h.outcome(1), Some(&Outcome::Exact(1)));
}

#[test]
fn a_live_query_is_sent_past_a_patient_batch_in_the_queues_of_accelerators() {
    for timed in [0, 100] {
        let h = &mut Harness::new(Policy::Auto, 2, 2);
        h.run_until(1, &[]);
        h.warm_up_with(timed, 20);
        (100..356).for_each(|input| patient(h, input, Priority::LIVE));
        let (below, wait) = (Duration::from_secs(30), Duration::from_millis(2));
        h.load.passing = Some(Passing { below, wait });
        h.run_until(h.now_ms() + 1, &[]);
        h.query(5);
        while let Some(sent) = h.sent.pop() {
            h.complete(&sent);
        }
        assert!((100..356).chain([5]).all(|it| h.outcome(it) == Some(&Outcome::Exact(it))));
    }
}

#[test]
fn waiting_queries_are_not_sent_to_paused_servers_nor_refused_when_their_links_time_out() {
    let h = &mut on_cpus(3);
    h.warm_up(30);
    (1..=100).for_each(|input| patient(h, input, Priority::LIVE));
    let paused = Vec::from_iter(h.servers.keys().copied());
    h.dead = vec![0, 1, 2];
    h.run_until(h.now_ms() + 2500, &paused);
    assert_eq!(std::mem::take(&mut h.sent).len(), 3 * usize::from(LANES));
    paused.iter().for_each(|&link| h.handle(Event::LinkDown(link)));
    h.run_until(h.now_ms() + 1500, &paused);
    h.dead.clear();
    h.run_until(h.now_ms() + 1000, &[]);
    while let Some(sent) = h.sent.pop() {
        h.complete(&sent);
    }
    assert!((1..=100).all(|it| h.outcome(it) == Some(&Outcome::Exact(it))));
}

#[test]
fn an_input_that_overruns_and_is_stopped_has_three_jobs_and_the_last_does_not_yield() {
    let h = &mut on_cpus(3);
    let began = h.warm_up(10);
    patient(h, 5, Priority::BACKGROUND);
    let mut priorities = Vec::new();
    for turn in 1..=100 {
        while let Some(sent) = h.sent.pop() {
            priorities.push(sent.job.priority);
            h.tell(sent.link, Update::Dropped { job: sent.job.id, why: DropReason::Overran });
        }
        h.run_until(began + 10 * turn, &[]);
    }
    assert_eq!(priorities, [Priority::BACKGROUND, Priority::BACKGROUND, Priority::LIVE]);
    assert!(matches!(h.outcome(5), Some(Outcome::Refused(_))));
}

#[test]
fn rows_that_frozen_servers_miss_are_not_put_down_to_a_quick_model() {
    for (policy, is_frozen) in
        [Policy::Auto, Policy::Plain].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let h = &mut Harness::new(policy, 3, 3);
        h.warm_up_with(200, 1);
        let frozen = Vec::from_iter(h.servers.keys().copied().filter(|_| is_frozen));
        for batch in 0..10 {
            (0..16)
                .for_each(|row| h.query_with(16 * batch + row, |it| it.batch = Some(batch as u64)));
            h.run_until(h.now_ms() + 70, &frozen);
        }
        let stalled = h.causes.values().filter(|it| **it == Cause::StalledServer).count();
        assert_eq!(stalled, if is_frozen { 160 } else { 0 }, "{policy} {:?}", h.causes);
    }
}

#[test]
fn only_a_query_with_time_to_spare_waits_for_a_renewal_and_only_until_that_is_due() {
    for (policy, is_renewed) in [(Policy::Auto, true), (Policy::Plain, true), (Policy::Auto, false)]
    {
        let h = &mut Harness::new(policy, 1, 1);
        h.handle(Event::AwaitingRenewal(Time::ZERO + Duration::from_secs(2)));
        h.tell(h.link_to(0), Update::Serving { lanes: LANES, bundles: Vec::new() });
        h.query(4);
        patient(h, 5, Priority::LIVE);
        let refused = Outcome::Refused(Refusal::Unavailable);
        assert_eq!((h.outcome(4), h.outcome(5)), (Some(&refused), None));
        h.run_until(1000, &[]);
        if is_renewed {
            h.offer(h.link_to(0));
        }
        h.run_until(2200, &[]);
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
        assert_eq!(h.outcome(5), Some(if is_renewed { &Outcome::Exact(5) } else { &refused }));
    }
}

#[test]
fn a_query_that_awaits_a_renewal_is_not_sent_after_an_order() {
    let h = &mut Harness::new(Policy::Auto, 1, 1);
    h.handle(Event::AwaitingRenewal(Time::ZERO + Duration::from_secs(2)));
    h.tell(h.link_to(0), Update::Serving { lanes: LANES, bundles: Vec::new() });
    patient(h, 5, Priority::LIVE);
    h.handle(Event::Withdrawn(Box::new(|_| true)));
    h.offer(h.link_to(0));
    h.run_until(500, &[]);
    assert!(h.sent.is_empty());
    assert_eq!(h.outcome(5), Some(&Outcome::Refused(Refusal::Unavailable)));
}

/// Every server has been paused for 4 s, and its link closed.
fn late_in_a_pause() -> (Harness, Vec<LinkId>) {
    let mut h = on_cpus(3);
    h.warm_up(30);
    (1..=30).for_each(|input| h.query(input));
    let paused = Vec::from_iter(h.servers.keys().copied());
    h.asleep = vec![0, 1, 2];
    h.run_until(h.now_ms() + 4000, &paused);
    (h, paused)
}

/// The servers wake after so long, and do all that they are asked.
fn wake_after(h: &mut Harness, ms: u64, paused: &[LinkId]) {
    h.run_until(h.now_ms() + ms, paused);
    h.sent.clear();
    h.wake();
    h.run_until(h.now_ms() + 200, paused);
    std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
}

#[test]
fn a_query_with_a_few_seconds_waits_for_servers_whose_links_are_closed() {
    for ms in (100..=2700).step_by(200) {
        let (ref mut h, paused) = late_in_a_pause();
        h.query_with(50, |it| it.deadline = it.deadline + Duration::from_secs(3));
        wake_after(h, ms, &paused);
        assert_eq!(h.outcome(50), Some(&Outcome::Exact(50)), "{ms}");
    }
}

#[test]
fn a_patient_query_that_comes_late_in_a_pause_of_every_server_waits_for_them() {
    let (ref mut h, paused) = late_in_a_pause();
    h.query(50);
    patient(h, 51, Priority::BACKGROUND);
    assert_eq!(h.outcome(50), Some(&Outcome::Refused(Refusal::Unavailable)));
    wake_after(h, 20_000, &paused);
    assert_eq!(h.outcome(51), Some(&Outcome::Exact(51)));
}

#[test]
fn a_patient_query_waits_for_absent_servers_only_until_they_refuse_connections_or_leave() {
    for have_left in [false, true] {
        let h = &mut Harness::new(Policy::Resend, 2, 2);
        let links = Vec::from_iter(h.servers.keys().copied());
        h.asleep = vec![0, 1];
        links.iter().for_each(|&link| h.handle(Event::Unreachable(link)));
        patient(h, 51, Priority::BACKGROUND);
        h.run_until(9000, &links);
        assert_eq!(h.outcome(51), None);
        if have_left {
            h.list(&[]);
        } else {
            h.dead = vec![0, 1];
        }
        h.run_until(10_300, &links);
        assert_eq!(h.outcome(51), Some(&Outcome::Refused(Refusal::Unavailable)));
    }
}

#[test]
fn a_query_goes_on_waiting_for_paused_servers_after_an_order_about_another_model() {
    let (ref mut h, paused) = late_in_a_pause();
    patient(h, 51, Priority::BACKGROUND);
    let other = h.versions[1].digest();
    h.handle(Event::Withdrawn(Box::new(move |it| it == other)));
    wake_after(h, 500, &paused);
    assert_eq!(h.outcome(51), Some(&Outcome::Exact(51)));
}

#[test]
fn a_query_does_not_wait_for_paused_servers_that_lacked_its_version() {
    let h = &mut Harness::new(Policy::Resend, 1, 1);
    h.without_second.insert(0);
    h.offer(h.link_to(0));
    h.asleep = vec![0];
    h.handle(Event::Unreachable(h.link_to(0)));
    h.versions.swap(0, 1);
    patient(h, 51, Priority::LIVE);
    assert_eq!(h.outcome(51), Some(&Outcome::Refused(Refusal::Unavailable)));
}

/// When a proxy's query with so many seconds is refused, and why, by a frontend that is cut off.
fn refusal_when_cut_off(seconds: u64) -> (Outcome, u64) {
    let h = &mut Harness::among(&["f", "g"], Policy::Resend, 3, 3);
    let claim = Some(Claim { tag: Tag([7; 16]), servers: Default::default() });
    let deadline = Time::ZERO + Duration::from_secs(seconds);
    h.query_with(1, |it| (it.claim, it.deadline) = (claim, deadline));
    let links = Vec::from_iter(h.servers.keys().copied());
    h.asleep = vec![0, 1, 2];
    links.iter().for_each(|&link| h.handle(Event::Unreachable(link)));
    h.run_until(1000 * seconds, &links);
    h.outcomes.remove(&1).unwrap()
}

#[test]
fn a_frontend_that_is_cut_off_gives_a_query_back_to_its_proxy_while_most_of_its_time_is_left() {
    for (seconds, at_ms) in [(60, 8000), (20, 6700), (10, 3300), (3, 1000)] {
        assert_eq!(refusal_when_cut_off(seconds), (Outcome::Refused(Refusal::Overloaded), at_ms));
    }
}

#[test]
fn a_pause_is_not_blamed_where_the_model_is_always_too_slow() {
    let h = &mut Harness::new(Policy::Plain, 3, 3);
    for input in 0..5 {
        h.query(input);
        h.pause(if input == 4 { 100 } else { 0 });
        h.run_until(h.now_ms() + 70, &[]);
        assert_eq!(h.causes[&input], Cause::SlowModel, "{input}");
    }
}

#[test]
fn a_frontend_that_wakes_before_its_servers_keeps_its_links() {
    let h = &mut Harness::new(Policy::Plain, 1, 1);
    h.query(1);
    h.pause(2500);
    h.run_until(3000, &[h.link_to(0)]);
    assert!(h.disconnected.is_empty());
    h.run_until(4000, &[h.link_to(0)]);
    assert_eq!(h.disconnected.len(), 1);
}
