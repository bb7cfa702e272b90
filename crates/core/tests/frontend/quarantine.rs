//! Inputs that crash, hang or fail the model.

use std::collections::BTreeSet;
use std::time::Duration;

use tailcut_core::frontend::{Event, Policy, Refusal};
use tailcut_core::protocol::{DropReason, Update, Version};

use crate::harness::{DEADLINE_MS, Harness, LANES, Outcome, Sent};

/// A parity query is the sum of its members, so this shows in any that holds it.
const POISON: i64 = 1 << 40;
const SERVICE_MS: u64 = 32;

/// Sends the poison `count` times at once, for `rounds` rounds, among other queries. Returns the
/// servers that it reached, on each of which `harm` has been done.
fn send_poison(h: &mut Harness, rounds: i64, count: i64, harm: fn(&mut Harness, &Sent)) -> usize {
    let mut reached = BTreeSet::new();
    for round in 0..rounds {
        (0..3).for_each(|index| h.query(1 + 3 * round + index));
        (0..count)
            .for_each(|index| h.query_with(-1 - round * count - index, |it| it.input = POISON));
        for _ in 0..70 {
            h.run_until(h.now_ms() + 1, &[]);
            let now = h.now_ms();
            let is_due = |it: &mut Sent| now >= it.job.sent_at.as_nanos() / 1_000_000 + 5;
            while let Some(sent) = h.sent.iter_mut().position(is_due).map(|at| h.sent.remove(at)) {
                if sent.job.input < POISON {
                    h.complete(&sent);
                } else {
                    reached.insert(sent.server);
                    harm(h, &sent);
                }
            }
        }
    }
    reached.len()
}

/// Its backend dies.
fn crash(h: &mut Harness, sent: &Sent) {
    let held: Vec<_> =
        h.sent.extract_if(.., |it| it.link == sent.link && it.job.id != sent.job.id).collect();
    h.tell(sent.link, Update::Serving { version: Version::NEWEST, lanes: LANES, bundles: vec![] });
    for Sent { link, job, .. } in held.iter().chain([sent]) {
        h.tell(*link, Update::Dropped { job: job.id, why: DropReason::Lost });
    }
}

fn crash_and_come_back(h: &mut Harness, sent: &Sent) {
    crash(h, sent);
    come_back(h, sent);
}

/// Its whole process dies, and is soon back.
fn kill(h: &mut Harness, sent: &Sent) {
    h.handle(Event::LinkDown(sent.link));
}

fn fail(h: &mut Harness, sent: &Sent) {
    h.tell(sent.link, Update::Dropped { job: sent.job.id, why: DropReason::Failed });
}

#[test]
fn however_often_an_input_is_sent_it_crashes_two_servers() {
    for (policy, count) in Policy::ALL.into_iter().flat_map(|it| [(it, 1), (it, 8)]) {
        for (harm, reason) in [
            (crash as fn(&mut Harness, &Sent), Refusal::Quarantined),
            (crash_and_come_back, Refusal::Poison),
            (kill, Refusal::Poison),
        ] {
            let h = &mut Harness::new(policy, 10, 5);
            h.warm_up(SERVICE_MS);
            assert_eq!(send_poison(h, 10, count, harm), 2, "{policy}, {count} at once");
            assert_eq!(h.outcome(-10 * count), Some(&Outcome::Refused(reason)), "{policy}");
            assert_eq!(h.outcome(30), Some(&Outcome::Exact(30)), "{policy}");
        }
    }
}

#[test]
fn however_often_an_input_is_sent_it_hangs_two_servers() {
    for policy in [Policy::Auto, Policy::Coded, Policy::Resend, Policy::Hedge, Policy::Replicate] {
        for (rounds, reason) in [(60, Refusal::Quarantined), (200, Refusal::Poison)] {
            let h = &mut Harness::new(policy, 10, 5);
            h.warm_up(SERVICE_MS);
            assert_eq!(send_poison(h, rounds, 1, |_, _| {}), 2, "{policy}");
            assert_eq!(h.outcome(-rounds), Some(&Outcome::Refused(reason)), "{policy}");
        }
    }
}

#[test]
fn an_input_that_crashes_only_the_parity_model_loses_its_seat() {
    let h = &mut Harness::new(Policy::Parm, 10, 5);
    let mut crashes = 0;
    for round in 0..20 {
        h.query_with(-1 - round, |it| it.input = POISON);
        (1..4).for_each(|index| h.query(3 * round + index));
        let (parity, members): (Vec<_>, _) =
            h.sent.drain(..).partition(|it| it.job.role.is_parity());
        members.iter().for_each(|sent| h.complete(sent));
        for sent in parity {
            crashes += usize::from(sent.job.input >= POISON);
            if sent.job.input >= POISON { crash(h, &sent) } else { h.complete(&sent) }
        }
        h.run_until(h.now_ms() + 200, &[]);
    }
    assert_eq!((crashes, h.outcome(-20)), (2, Some(&Outcome::Exact(POISON))));
}

#[test]
fn another_frontend_is_warned() {
    for (harm, reason) in [
        (crash as fn(&mut Harness, &Sent), Refusal::Quarantined),
        (crash_and_come_back, Refusal::Poison),
    ] {
        let (first, second) =
            (&mut Harness::new(Policy::Auto, 10, 5), &mut Harness::new(Policy::Auto, 10, 5));
        send_poison(first, 4, 1, harm);
        second.handle(Event::Suspects(first.shared.clone()));
        assert_eq!(send_poison(second, 1, 1, crash), 0);
        assert_eq!(second.outcome(-1), Some(&Outcome::Refused(reason)));
        assert_eq!(second.outcome(1), Some(&Outcome::Exact(1)));
    }
}

#[test]
fn the_inputs_that_shared_a_server_with_it_are_not_blamed() {
    let h = &mut Harness::new(Policy::Resend, 8, 1);
    (1..24).for_each(|input| h.query(input));
    h.query(POISON);
    for _ in 0..2 {
        let sent = h.sent.remove(h.sent.iter().position(|it| it.job.input == POISON).unwrap());
        crash(h, &sent);
    }
    h.sent.clone().iter().for_each(|sent| h.complete(sent));
    assert!((1..24).all(|input| h.outcome(input) == Some(&Outcome::Exact(input))));
}

#[test]
fn an_outage_puts_no_input_in_quarantine() {
    let h = &mut Harness::new(Policy::Auto, 10, 5);
    (1..30).for_each(|input| h.query(input));
    let links = BTreeSet::from_iter(h.sent.iter().map(|sent| sent.link));
    while let Some(sent) = h.sent.pop() {
        crash(h, &sent);
    }
    links.into_iter().for_each(|link| h.handle(Event::LinkDown(link)));
    h.run_until(2000, &[]);
    for input in 1..30 {
        h.query_with(-input, |it| it.input = input);
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
        assert_eq!(h.outcome(-input), Some(&Outcome::Exact(input)));
    }
}

#[test]
fn an_input_that_was_on_two_servers_that_were_killed_runs_again_when_one_is_back() {
    let h = &mut Harness::new(Policy::Replicate, 10, 5);
    h.query(1);
    std::mem::take(&mut h.sent).iter().for_each(|sent| kill(h, sent));
    assert_eq!(h.outcome(1), Some(&Outcome::Refused(Refusal::Quarantined)));
    h.run_until(300, &[]);
    h.query_with(2, |it| it.input = 1);
    h.answer(1);
    assert_eq!(h.outcome(2), Some(&Outcome::Exact(1)));
}

#[test]
fn a_frontend_that_is_cut_off_from_its_servers_blames_no_input() {
    let h = &mut Harness::new(Policy::Resend, 10, 5);
    let start = h.warm_up(2);
    h.query_with(POISON, |it| it.deadline = it.deadline + Duration::from_secs(10));
    let links = Vec::from_iter(h.servers.keys().copied());
    // TCP gives up two seconds after each job has left.
    h.run_until(start + 4000, &links);
    assert_eq!(h.jobs(POISON).len(), 2);
    h.jobs(POISON).iter().for_each(|sent| h.handle(Event::LinkDown(sent.link)));
    h.run_until(start + 4010, &[]);
    assert_ne!(h.outcome(POISON), Some(&Outcome::Refused(Refusal::Quarantined)));
    assert!(h.shared.is_empty());
}

#[test]
fn a_burst_of_one_input_keeps_to_two_servers_until_it_is_first_answered() {
    let h = &mut Harness::new(Policy::Plain, 10, 5);
    h.warm_up(10);
    for (burst, servers) in [(0..90, 2), (100..190, 10)] {
        burst.clone().for_each(|client| h.query_with(client, |it| it.input = 7));
        assert_eq!(BTreeSet::from_iter(h.sent.iter().map(|it| it.server)).len(), servers);
        let mut jobs = 0;
        while let Some(sent) = h.sent.pop() {
            jobs += 1;
            h.complete(&sent);
        }
        assert_eq!(jobs, 90);
        assert!(burst.into_iter().all(|client| h.outcome(client) == Some(&Outcome::Exact(7))));
    }
}

#[test]
fn an_input_that_fails_is_tried_twice_at_most_and_never_rebuilt() {
    for policy in Policy::ALL {
        let h = &mut Harness::new(policy, 10, 5);
        let start = h.warm_up(SERVICE_MS);
        [1, 2, 4, POISON].into_iter().for_each(|input| h.query(input));
        h.run_until(start + SERVICE_MS, &[]);
        while let Some(index) =
            h.sent.iter().position(|it| it.job.input == POISON).or(h.sent.len().checked_sub(1))
        {
            let sent = h.sent.remove(index);
            if sent.job.input == POISON { fail(h, &sent) } else { h.complete(&sent) }
        }
        h.run_until(start + 100, &[]);
        assert_eq!(h.outcome(POISON), Some(&Outcome::Refused(Refusal::ModelFailed)), "{policy}");
        assert!([1, 2, 4].iter().all(|&input| h.outcome(input) == Some(&Outcome::Exact(input))));

        let h = &mut Harness::new(policy, 10, 5);
        assert!(send_poison(h, 1, 1, fail) <= 3, "{policy}");
    }
}

#[test]
fn a_sick_server_does_not_get_an_input_blamed() {
    let h = &mut Harness::new(Policy::Auto, 10, 5);
    h.query(1);
    fail(h, &h.jobs(1)[0]);
    h.complete(&h.jobs(1)[1]);
    assert_eq!(h.outcome(1), Some(&Outcome::Exact(1)));

    h.query(2);
    let sick = &h.jobs(2)[0];
    fail(h, sick);
    h.tell(sick.link, Update::Serving { version: Version::NEWEST, lanes: LANES, bundles: vec![] });
    h.run_until(100, &[]);
    assert_eq!(h.outcome(2), Some(&Outcome::Refused(Refusal::Deadline)));
}

#[test]
fn an_input_that_was_refused_does_not_pass_for_answered_when_its_group_fills() {
    let h = &mut Harness::new(Policy::Parm, 10, 5);
    h.query(POISON);
    let sent = h.sent.remove(0);
    crash(h, &sent);
    h.run_until(100, &[]);
    assert_eq!(send_poison(h, 10, 1, crash), 1);
}

#[test]
fn a_slow_answer_clears_its_input_and_costs_other_clients_nothing() {
    let h = &mut Harness::new(Policy::Replicate, 2, 2);
    h.query(1);
    h.run_until(1000, &[]);
    h.query_with(2, |it| it.deadline = it.deadline + Duration::from_secs(20));
    h.run_until(3000, &[]);
    assert_eq!((h.outcome(1), h.outcome(2)), (Some(&Outcome::Refused(Refusal::Deadline)), None));

    std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
    h.query_with(3, |it| it.input = 1);
    h.answer(1);
    assert_eq!((h.outcome(2), h.outcome(3)), (Some(&Outcome::Exact(2)), Some(&Outcome::Exact(1))));
    assert_eq!(h.disconnected, []);
}

#[test]
fn an_input_that_we_stopped_waiting_for_has_one_more_try() {
    for (is_answered, outcome) in
        [(true, Outcome::Exact(1)), (false, Outcome::Refused(Refusal::Poison))]
    {
        let h = &mut Harness::new(Policy::Replicate, 10, 5);
        h.query(1);
        let first: Vec<_> = h.sent.drain(..).map(|sent| sent.server).collect();
        h.run_until(8000, &[]);
        h.query_with(2, |it| it.input = 1);
        let [again] = &std::mem::take(&mut h.sent)[..] else { panic!("it has one job") };
        assert!(first.contains(&again.server));
        if is_answered {
            h.complete(again);
        }
        h.run_until(20_000, &[]);
        h.query_with(3, |it| it.input = 1);
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
        assert_eq!(h.outcome(3), Some(&outcome));
    }
}

#[test]
fn a_late_heartbeat_from_a_server_that_hangs_does_not_let_the_input_spread() {
    let h = &mut Harness::new(Policy::Resend, 10, 5);
    let start = h.warm_up(2);
    h.query_with(POISON, |it| it.deadline = it.deadline + Duration::from_secs(1));
    h.run_until(start + 600, &[]);
    let links: Vec<_> = h.jobs(POISON).iter().map(|sent| sent.link).collect();
    assert_eq!(links.len(), 2);
    // Only another job's alarm can mark them as silent now.
    (1..40).for_each(|input| h.query(input));
    h.run_until(start + 650, &links);
    h.query_with(-1, |it| it.input = POISON);
    assert!(h.jobs(POISON).iter().all(|sent| links.contains(&sent.link)));

    links.iter().for_each(|&link| h.handle(Event::LinkDown(link)));
    assert!(h.jobs(POISON).iter().all(|sent| links.contains(&sent.link)));
}

#[test]
fn a_server_that_is_silent_for_a_while_is_still_one_of_the_two() {
    for (policy, count) in Policy::ALL.into_iter().flat_map(|it| [(it, 1), (it, 5)]) {
        let h = &mut Harness::new(policy, 10, 5);
        let start = h.warm_up(10);
        (0..count).for_each(|client| h.query_with(client, |it| it.input = POISON));
        for ms in 1..50 {
            let silent: Vec<_> = h.sent.iter().map(|sent| sent.link).collect();
            h.run_until(start + ms, &silent);
        }
        let reached = BTreeSet::from_iter(h.sent.iter().map(|sent| sent.server));
        assert!(reached.len() <= 2, "{policy}, {count} at once: {reached:?}");
    }
}

#[test]
fn a_process_that_falls_silent_before_it_dies_is_one_of_the_two() {
    let h = &mut Harness::new(Policy::Resend, 10, 5);
    h.warm_up(SERVICE_MS);
    let mut reached = BTreeSet::new();
    for client in 0..10 {
        h.query_with(client, |it| it.input = POISON);
        while let Some(sent) = h.sent.pop() {
            reached.insert(sent.server);
            h.run_until(h.now_ms() + 20, &[sent.link]);
            kill(h, &sent);
        }
        h.run_until(h.now_ms() + 1000, &[]);
    }
    assert_eq!((reached.len(), h.outcome(9)), (2, Some(&Outcome::Refused(Refusal::Poison))));
}

#[test]
fn every_repeat_of_a_new_input_is_covered_though_it_keeps_to_two_servers() {
    let h = &mut Harness::new(Policy::Coded, 10, 5);
    let start = h.warm_up(SERVICE_MS);
    (0..4).for_each(|client| h.query_with(client, |it| it.input = 7));
    let first = h.sent[0].link;
    h.run_until(start + 28, &[]);
    assert_eq!(BTreeSet::from_iter(h.sent.iter().map(|it| it.server)).len(), 2);
    h.run_until(start + 55, &[first]);
    while let Some(sent) = h.sent.pop() {
        if sent.link != first {
            h.complete(&sent);
        }
    }
    h.run_until(start + 60, &[first]);
    let is_answered = |it| matches!(h.outcome(it), Some(Outcome::Exact(7) | Outcome::Rebuilt(7)));
    assert!((0..4).all(is_answered), "{:?}", h.outcomes);
}

/// Asks for `input` as `client`, and answers every job that this sends.
fn retry(h: &mut Harness, client: i64, input: i64) -> &Outcome {
    h.sent.clear();
    h.query_with(client, |it| it.input = input);
    std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
    h.outcome(client).expect("nothing is left to wait for")
}

#[test]
fn a_long_pause_of_the_frontend_blames_no_input() {
    let h = &mut Harness::new(Policy::Replicate, 10, 5);
    h.query(1);
    h.pause(3000);
    // It has read each socket's first message, and not yet the outputs behind them.
    h.run_until(3001, &[]);
    h.run_until(3500, &[]);
    assert_eq!((h.shared.len(), retry(h, 2, 1)), (0, &Outcome::Exact(1)));
}

#[test]
fn single_losses_at_three_frontends_do_not_ban_an_input() {
    let mut fleet = [(); 3].map(|()| Harness::new(Policy::Plain, 10, 5));
    let mut victims = Vec::new();
    for h in &mut fleet {
        h.query(1);
        victims.push(h.sent.remove(0));
        crash(h, victims.last().unwrap());
        h.run_until(500, &[]);
    }
    let [h, second, third] = &mut fleet;
    h.handle(Event::Suspects([second.shared.clone(), third.shared.clone()].concat()));
    assert_ne!(retry(h, 2, 1), &Outcome::Refused(Refusal::Poison));
    come_back(h, &victims[0]);
    h.run_until(3000, &[]);
    assert_eq!(retry(h, 3, 1), &Outcome::Exact(1));
}

/// Its backend has been restarted.
fn come_back(h: &mut Harness, sent: &Sent) {
    let bundles = vec![sent.job.bundle];
    h.tell(sent.link, Update::Serving { version: Version::NEWEST, lanes: LANES, bundles });
}

/// A poison and a bystander are both lost on both servers. Returns their jobs.
fn crash_two_under_both(h: &mut Harness, bystander: i64) -> Vec<Sent> {
    [POISON, bystander].into_iter().for_each(|input| h.query(input));
    let victims = h.jobs(POISON);
    for sent in &victims {
        h.sent.retain(|it| (it.link, it.job.id) != (sent.link, sent.job.id));
        crash(h, sent);
    }
    victims
}

#[test]
fn a_trial_tells_a_poison_from_the_input_that_shared_both_of_its_servers() {
    let h = &mut Harness::new(Policy::Replicate, 2, 2);
    let bystander = 200;
    let victims = crash_two_under_both(h, bystander);
    for input in [POISON, bystander] {
        assert_eq!(h.outcome(input), Some(&Outcome::Refused(Refusal::Quarantined)));
    }
    h.run_until(500, &[]);
    victims.iter().for_each(|sent| come_back(h, sent));
    assert_eq!(send_poison(h, 3, 1, crash), 1);
    assert_eq!(h.outcome(-3), Some(&Outcome::Refused(Refusal::Poison)));
    h.query_with(-10, |it| it.input = bystander);
    let [trial] = &h.jobs(bystander)[..] else { panic!("it has one job") };
    assert!(trial.job.alone);
    h.complete(trial);
    assert_eq!(h.outcome(-10), Some(&Outcome::Exact(bystander)));
    h.run_until(h.now_ms() + 100, &[]);
    assert_eq!(h.shared.len(), 1);
}

#[test]
fn an_input_that_was_on_two_backends_that_failed_together_is_not_poison() {
    let h = &mut Harness::new(Policy::Replicate, 10, 5);
    h.query(1);
    for Sent { link, job, .. } in std::mem::take(&mut h.sent) {
        h.tell(link, Update::Dropped { job: job.id, why: DropReason::Lost });
    }
    assert_eq!(h.outcome(1), Some(&Outcome::Refused(Refusal::Quarantined)));
    h.run_until(3000, &[]);
    assert_eq!(retry(h, 2, 1), &Outcome::Exact(1));
}

#[test]
fn after_a_minute_another_frontend_holds_the_trial_on_one_server() {
    let first = &mut Harness::new(Policy::Replicate, 2, 2);
    crash_two_under_both(first, 100);
    first.run_until(500, &[]);
    let h = &mut Harness::new(Policy::Replicate, 10, 5);
    h.handle(Event::Suspects(first.shared.clone()));
    assert_eq!(retry(h, -20, 100), &Outcome::Refused(Refusal::Quarantined));
    h.pause(30_000);
    h.handle(Event::Suspects(first.shared.clone()));
    h.pause(30_000);
    assert_eq!(retry(h, -21, 100), &Outcome::Exact(100));
    h.query_with(-22, |it| it.input = 100);
    assert_eq!(std::mem::take(&mut h.sent).iter().map(|sent| h.complete(sent)).count(), 2);
    assert_eq!(send_poison(h, 10, 1, crash), 1);
    assert_eq!(h.outcome(-10), Some(&Outcome::Refused(Refusal::Poison)));
}

#[test]
fn servers_that_are_only_slow_make_no_input_poison() {
    let h = &mut Harness::new(Policy::Replicate, 10, 5);
    h.load.holds_yours = true;
    for client in 0..8 {
        h.query_with(client, |it| it.input = 1);
        h.run_until(h.now_ms() + 4000, &[]);
        assert_eq!(h.outcome(client), Some(&Outcome::Refused(Refusal::Deadline)));
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
    }
    assert_eq!(retry(h, 8, 1), &Outcome::Exact(1));
}

#[test]
fn other_frontends_are_warned_before_the_client_can_retry_at_one() {
    let h = &mut Harness::among(&["f", "g"], Policy::Resend, 10, 5);
    h.query(POISON);
    while let Some(sent) = h.sent.pop() {
        crash(h, &sent);
    }
    assert_eq!((h.shared.len(), h.outcome(POISON)), (1, None));
    h.run_until(DEADLINE_MS, &[]);
    assert_eq!(h.outcomes[&POISON], (Outcome::Refused(Refusal::Quarantined), DEADLINE_MS - 2));
}

#[test]
fn poisons_that_are_sent_together_do_not_excuse_each_other() {
    let h = &mut Harness::new(Policy::Resend, 10, 5);
    let mut crashes = 0;
    for round in 0..12 {
        (0..3).for_each(|index| h.query_with(3 * round + index, |it| it.input = POISON + index));
        let mut victims = Vec::new();
        while let Some(sent) = h.sent.pop() {
            crash(h, &sent);
            victims.push(sent);
        }
        h.run_until(h.now_ms() + 3000, &[]);
        victims.iter().for_each(|sent| come_back(h, sent));
        crashes += victims.len();
    }
    assert!(crashes <= 3 * 3, "{crashes}");
    assert!((33..36).all(|it| h.outcome(it) == Some(&Outcome::Refused(Refusal::Poison))));
}

#[test]
fn a_trial_is_held_elsewhere_if_its_servers_never_come_back() {
    let h = &mut Harness::new(Policy::Replicate, 10, 5);
    h.query(1);
    for Sent { link, job, .. } in std::mem::take(&mut h.sent) {
        h.tell(link, Update::Serving { version: Version::NEWEST, lanes: LANES, bundles: vec![] });
        h.tell(link, Update::Dropped { job: job.id, why: DropReason::Lost });
    }
    h.pause(599_000);
    assert_eq!(retry(h, 2, 1), &Outcome::Refused(Refusal::Quarantined));
    h.pause(1000);
    assert_eq!(retry(h, 3, 1), &Outcome::Exact(1));
}

#[test]
fn an_input_that_fails_reaches_two_servers_however_often_it_is_sent() {
    for policy in Policy::ALL {
        let h = &mut Harness::new(policy, 10, 5);
        let mut reached = BTreeSet::new();
        for client in 0..10 {
            h.query_with(client, |it| (it.input, it.exact_only) = (POISON, true));
            while let Some(sent) = h.sent.pop() {
                reached.insert(sent.server);
                fail(h, &sent);
            }
            h.run_until(h.now_ms() + 500, &[]);
            assert_eq!(h.outcome(client), Some(&Outcome::Refused(Refusal::ModelFailed)));
        }
        assert!(reached.len() <= 2, "{policy}: {reached:?}");
    }
}

#[test]
fn one_backend_that_is_not_sure_gets_no_input_blamed() {
    let h = &mut Harness::new(Policy::Plain, 10, 5);
    let start = h.warm_up(SERVICE_MS);
    h.query(1);
    h.run_until(start + 45, &[]);
    let Sent { link, job, .. } = h.sent.remove(0);
    h.tell(link, Update::Dropped { job: job.id, why: DropReason::FailedOnce });
    assert_eq!(h.outcome(1), Some(&Outcome::Refused(Refusal::Quarantined)));
    assert_eq!(retry(h, 2, 1), &Outcome::Exact(1));
}

#[test]
fn after_an_outage_a_trial_does_not_wait_for_the_dead() {
    let h = &mut Harness::new(Policy::Replicate, 10, 5);
    [1, 2].into_iter().for_each(|input| h.query(input));
    let doomed: Vec<_> = h.sent.drain(..).collect();
    doomed.iter().for_each(|sent| kill(h, sent));
    assert_eq!(h.outcome(1), Some(&Outcome::Refused(Refusal::Quarantined)));
    assert_eq!(retry(h, 3, 1), &Outcome::Refused(Refusal::Quarantined), "more may be dying");
    // It has not dialled them again, so none of them is back.
    h.pause(1000);
    assert_eq!(retry(h, 4, 1), &Outcome::Exact(1));
}

#[test]
fn one_server_that_is_killed_during_a_trial_convicts_no_input() {
    let h = &mut Harness::new(Policy::Replicate, 10, 5);
    for client in [1, 2] {
        h.query_with(client, |it| it.input = 1);
        std::mem::take(&mut h.sent).iter().for_each(|sent| kill(h, sent));
        h.run_until(h.now_ms() + 3000, &[]);
        assert_eq!(h.outcome(client), Some(&Outcome::Refused(Refusal::Quarantined)));
    }
    assert_eq!(retry(h, 3, 1), &Outcome::Exact(1));
}
