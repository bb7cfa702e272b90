//! Where [probation](crate::probation) meets other faults, and fleets of two kinds of processor.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_core::Code;
use tailcut_core::frontend::{Event, Policy, Ring, ServerInfo};
use tailcut_core::protocol::Update;

use crate::confessions::{confess, confess_on};
use crate::harness::{Harness, LANES, Outcome, Sent};

pub fn fleet(servers: usize) -> Harness {
    let mut h = Harness::new(Policy::Plain, servers, servers);
    h.shows_checks = true;
    h
}

pub fn end_jobs(h: &mut Harness, doubles: impl Fn(usize, i64) -> bool) {
    while let Some(sent) = h.sent.pop() {
        let factor = if doubles(sent.server, sent.job.input) { 2 } else { 1 };
        h.reply(&sent, sent.job.bundle, factor * sent.job.input);
    }
}

/// What clients got for so many queries, one each 10 ms: the answers that were doubled, and the
/// refusals. A server `doubles` some inputs.
pub fn serve(
    h: &mut Harness,
    queries: usize,
    doubles: impl Fn(usize, i64) -> bool,
) -> (usize, usize) {
    let (mut doubled, mut refused) = (0, 0);
    for _ in 0..queries {
        let input = 1000 + h.outcomes.len() as i64;
        h.pause(9);
        h.run_until(h.now_ms() + 1, &[]);
        h.query(input);
        end_jobs(h, &doubles);
        doubled += usize::from(h.outcome(input) == Some(&Outcome::Exact(2 * input)));
        refused += usize::from(!matches!(h.outcome(input), Some(Outcome::Exact(_))));
    }
    (doubled, refused)
}

/// A frontend that has outvoted the one server that is wrong.
pub fn accuser(servers: usize, wrong: usize) -> Harness {
    let mut h = fleet(servers);
    while h.shared.is_empty() {
        serve(&mut h, 1, |server, _| server == wrong);
    }
    h
}

pub fn list(h: &mut Harness, addresses: &[usize]) {
    list_among(h, &["f"], addresses);
}

fn list_among(h: &mut Harness, frontends: &[&str], addresses: &[usize]) {
    let info = |it: &usize| {
        let name: Arc<str> = it.to_string().into();
        ServerInfo { address: name.clone(), rack: name.clone(), name }
    };
    let frontends = frontends.iter().map(|&it| it.into()).collect();
    let ring = Ring::new(addresses.iter().map(info).collect(), frontends);
    h.handle(Event::Fleet(Arc::new(ring)));
}

/// A frontend whose store was down, and that has come to use only the `kind` that it began with.
fn partisan(kind: impl Fn(usize) -> bool) -> Harness {
    let mut h = fleet(4);
    let mut servers = Vec::from_iter((0..4).filter(|&it| kind(it)));
    for (accused, other) in (0..4).filter(|&it| !kind(it)).enumerate() {
        servers.push(other);
        list(&mut h, &servers);
        while h.shared.len() == accused {
            serve(&mut h, 1, |server, _| server >= 2);
        }
    }
    h
}

#[test]
fn frontends_that_have_outvoted_each_others_witnesses_do_not_refuse_for_ever() {
    let (a, b) = (&mut partisan(|server| server < 2), &mut partisan(|server| server >= 2));
    let is_newer = |server, _| server >= 2;
    let mut refused = 0;
    for _ in 0..20 {
        a.handle(Event::Suspects(b.shared.clone()));
        b.handle(Event::Suspects(a.shared.clone()));
        refused = serve(a, 50, is_newer).1 + serve(b, 50, is_newer).1;
    }
    assert_eq!(refused, 0);
}

#[test]
fn new_processors_that_the_old_ones_outvoted_serve_once_those_have_gone() {
    let (h, is_newer) = (&mut fleet(5), |server, _| server >= 5);
    for last in 5..7 {
        list(h, &Vec::from_iter(0..=last));
        while h.shared.len() < last - 4 {
            serve(h, 1, is_newer);
        }
    }
    list(h, &[5, 6]);
    serve(h, 500, is_newer);
    assert_eq!(serve(h, 100, is_newer), (100, 0));
    assert!([5, 6].iter().all(|server| h.acquitted.contains(server)));
}

#[test]
fn a_wrong_server_is_not_let_back_for_being_the_last() {
    let h = &mut accuser(3, 2);
    list(h, &[2]);
    serve(h, 10, |_, _| true);
    assert_eq!(serve(h, 500, |_, _| true), (0, 500));
}

#[test]
fn two_that_are_wrong_alike_do_not_bear_each_other_out_while_the_rest_restart() {
    let (h, is_wrong) = (&mut accuser(5, 4), |server, _| server >= 3);
    while h.shared.len() < 2 {
        serve(h, 1, |server, input| server == 4 || server == 3 && input > 2000);
    }
    h.dead = vec![0, 1, 2];
    let links = h.servers.clone().into_iter().filter(|(_, server)| *server < 3);
    links.for_each(|(link, _)| h.handle(Event::LinkDown(link)));
    assert_eq!(serve(h, 1000, is_wrong), (0, 1000));
}

#[test]
fn a_wrong_server_is_found_while_a_mended_one_is_on_trial() {
    for servers in [3, 5] {
        let (h, is_wrong) = (&mut accuser(servers, 2), |server, _| server == 0);
        serve(h, 20_000, is_wrong);
        assert_eq!(serve(h, 100, is_wrong), (0, 0));
        assert!(serve(h, 100, |server, _| server == 2).0 > 0, "the mended one is still out");
    }
}

#[test]
fn no_answer_is_rebuilt_from_an_output_that_came_before_the_verdict() {
    let h = &mut Harness::new(Policy::Coded, 5, 5);
    let inputs = [1, 10, 100, 1000];
    for input in inputs {
        h.query_with(input, |query| query.deadline = query.deadline + Duration::from_secs(2));
    }
    let (wrong, lost) = (h.jobs(1).remove(0), h.jobs(1000).remove(0));
    h.reply(&wrong, wrong.job.bundle, 2);
    [10, 100, 1111].into_iter().for_each(|input| h.answer(input));
    h.handle(Event::Suspects(accuser(5, wrong.server).shared));
    h.handle(Event::LinkDown(lost.link));
    h.jobs(1000).iter().skip(1).for_each(|sent| h.complete(sent));
    h.run_until(2100, &[]);
    assert!(!matches!(h.outcome(1000), Some(Outcome::Rebuilt(_))), "{:?}", h.outcome(1000));
}

/// Server 0 is always wrong. Jobs take their time, and any server may be lost.
#[test]
fn whatever_else_fails_only_the_wrong_server_is_outvoted_and_then_no_answer_is_wrong() {
    for seed in 0..24 {
        let (mut rng, servers) = (Pcg32::seed_from_u64(seed), 3 + seed as usize % 4);
        let policy = [Policy::Resend, Policy::Coded, Policy::Auto][seed as usize % 3];
        let h = &mut Harness::new(policy, servers, servers);
        h.shows_checks = true;
        let (mut input, mut verdict_at) = (0, None);
        while verdict_at.is_none_or(|it| h.now_ms() < it + 4000) {
            input += 1;
            h.run_until(h.now_ms() + 1, &[]);
            h.query(input);
            for Sent { server, link, job } in std::mem::take(&mut h.sent) {
                let output = job.input * if server == 0 { 2 } else { 1 };
                match rng.random_range(0..3000) {
                    0 => h.handle(Event::LinkDown(link)),
                    1..600 => h.reply(&Sent { server, link, job }, h.versions[0].digest(), output),
                    _ => h.sent.push(Sent { server, link, job }),
                }
            }
            verdict_at = verdict_at.or((!h.outvoted.is_empty()).then(|| h.now_ms()));
            assert!(input < 200_000, "seed {seed} has no verdict");
        }
        assert!(h.outvoted.iter().all(|&server| server == 0), "seed {seed}");
        for (input, (outcome, _)) in h.outcomes.iter().filter(|it| Some(it.1.1) > verdict_at) {
            if let Outcome::Exact(output) | Outcome::Rebuilt(output) = outcome {
                assert_eq!(output, input, "seed {seed}");
            }
        }
    }
}

/// While they are alone they look just like the new processors above.
#[test]
fn two_that_are_wrong_alike_are_out_again_once_the_rest_have_been_replaced() {
    assert_out_again(true);
}

#[test]
#[should_panic(expected = "they answered")]
fn known_issue_they_are_out_as_soon_as_the_rest_are_listed() {
    assert_out_again(false);
}

fn assert_out_again(waits_for_their_trial: bool) {
    let (h, is_wrong) = (&mut fleet(5), |server, _| server >= 5);
    for last in 5..7 {
        list(h, &Vec::from_iter(0..=last));
        while h.shared.len() < last - 4 {
            serve(h, 1, is_wrong);
        }
    }
    list(h, &[5, 6]);
    serve(h, 500, is_wrong);
    list(h, &[5, 6, 1, 2, 3]);
    if waits_for_their_trial {
        end_jobs(h, is_wrong);
    }
    assert_eq!(serve(h, 200, is_wrong).0, 0, "they answered");
}

/// It is the very run in which the new processors above must serve.
#[test]
#[should_panic(expected = "they answered")]
fn known_issue_two_that_are_wrong_alike_stay_out_while_they_are_all_that_is_left() {
    let (h, is_wrong) = (&mut fleet(5), |server, _| server >= 5);
    for last in 5..7 {
        list(h, &Vec::from_iter(0..=last));
        while h.shared.len() < last - 4 {
            serve(h, 1, is_wrong);
        }
    }
    list(h, &[5, 6]);
    assert_eq!(serve(h, 500, is_wrong).0, 0, "they answered");
}

#[test]
fn one_more_server_that_is_wrong_on_the_same_input_overturns_no_verdict() {
    let h = &mut accuser(7, 4);
    let evidence = *h.outcomes.last_key_value().unwrap().0;
    serve(h, 6000, |server, input| [3, 4].contains(&server) && input == evidence);
    assert!(!h.shared.is_empty(), "it was let back");
}

#[test]
fn a_verdict_follows_a_server_to_another_address() {
    let h = &mut accuser(5, 4);
    list(h, &[0, 1, 2, 3, 5]);
    assert_eq!(serve(h, 200, |server, _| server == 5).0, 0, "it answered");
}

/// A frontend that starts afresh after all have stopped has heard just as little.
#[test]
fn a_verdict_reaches_a_frontend_that_the_store_tells_nothing() {
    let (first, h) = (accuser(5, 4), &mut fleet(5));
    assert_eq!(first.outvoted, [4]);
    confess(h, 4);
    assert_eq!(serve(h, 200, |server, _| server == 4), (0, 0), "it answered");
    assert!(!h.shared.is_empty(), "it has no verdict of its own");
}

#[test]
fn a_server_stops_saying_so_once_its_accuser_has_seen_it_mended() {
    let (first, h) = (&mut accuser(5, 4), &mut fleet(5));
    confess(h, 4);
    serve(first, 300, |server, _| server == 4);
    assert!(first.acquitted.is_empty());
    serve(first, 300, |_, _| false);
    assert_eq!(first.acquitted, [4]);

    let link = *h.servers.iter().rfind(|(_, server)| **server == 4).unwrap().0;
    h.tell(link, Update::Serving { lanes: LANES, bundles: vec![h.versions[0].digest()] });
    serve(h, 120, |_, _| false);
    assert!(serve(h, 50, |server, _| server == 4).0 > 0, "it is still out");
}

#[test]
fn a_verdict_on_a_rare_input_outlives_its_frontend() {
    let (first, h) = (accuser(5, 4), &mut fleet(5));
    let evidence = *first.outcomes.last_key_value().unwrap().0;
    confess_on(h, 4, evidence);
    let (doubled, _) = serve(h, 200, |server, input| server == 4 && input == evidence);
    for client in 0..20 {
        h.query_with(client, |query| query.input = evidence);
        end_jobs(h, |server, input| server == 4 && input == evidence);
        assert_eq!(
            (doubled, h.outcome(client)),
            (0, Some(&Outcome::Exact(evidence))),
            "it answered"
        );
    }
}

/// Nobody is left who knew of the verdict, if the server has been restarted too.
#[test]
#[should_panic(expected = "it answered")]
fn known_issue_a_verdict_outlives_both_its_frontend_and_its_server() {
    let (first, h) = (accuser(5, 4), &mut fleet(5));
    assert_eq!(first.outvoted, [4]);
    assert_eq!(serve(h, 200, |server, _| server == 4).0, 0, "it answered");
}

/// Only the frontend that has the input can try a newcomer on it.
#[test]
fn a_verdict_follows_a_server_at_once_at_the_other_frontends_too() {
    let h = &mut fleet(5);
    h.handle(Event::Suspects(accuser(5, 4).shared));
    list(h, &[0, 1, 2, 3, 5]);
    assert_eq!(serve(h, 20, |server, _| server == 5).0, 0, "it answered");
}

#[test]
#[should_panic(expected = "it answered")]
fn known_issue_a_server_that_was_wrong_from_the_start_answers_nothing() {
    assert_eq!(serve(&mut fleet(5), 200, |server, _| server == 4).0, 0, "it answered");
}

#[test]
#[should_panic(expected = "it answered")]
fn known_issue_the_wrong_one_of_two_servers_is_found() {
    let (h, is_wrong) = (&mut fleet(2), |server, _| server == 1);
    serve(h, 10_000, is_wrong);
    assert_eq!(serve(h, 200, is_wrong).0, 0, "it answered");
}

/// How many servers answer clients, once any trials are over.
pub fn in_service(h: &mut Harness, doubles: impl Fn(usize, i64) -> bool) -> usize {
    serve(h, 300, &doubles);
    let mut used = BTreeSet::new();
    for _ in 0..300 {
        let input = 1000 + h.outcomes.len() as i64;
        h.query(input);
        used.extend(h.jobs(input).first().map(|sent| sent.server));
        end_jobs(h, &doubles);
    }
    used.len()
}

#[test]
fn one_input_keeps_one_server_out_while_a_fleet_moves_to_other_processors() {
    let h = &mut accuser(9, 8);
    let near_tie = *h.outcomes.last_key_value().unwrap().0;
    for first in 1..20 {
        list(h, &Vec::from_iter(first..first + 9));
        let used = in_service(h, |server, input| server >= 8 && input == near_tie);
        assert!(used >= 8 && h.shared.len() <= 1, "{used} servers from {first} on");
    }
    assert!(h.shared.is_empty());
}

#[test]
fn a_verdict_passes_to_a_newcomer_that_is_none_of_its_frontends_servers() {
    let frontends = ["f", "g", "h", "i", "j", "k", "l", "m", "n", "o", "p", "q"];
    let h = &mut Harness::among(&frontends, Policy::Plain, 90, 90);
    h.shows_checks = true;
    let wrong = *h.servers.values().next().unwrap();
    while h.shared.is_empty() {
        serve(h, 1, |server, _| server == wrong);
    }
    let mut last = wrong;
    for address in 100..110 {
        let others = (0..90).filter(|&it| it != wrong);
        list_among(h, &frontends, &Vec::from_iter(others.chain([address])));
        assert_eq!(serve(h, 30, |server, _| [last, address].contains(&server)), (0, 0));
        assert!(h.outvoted.contains(&address), "it was not told");
        last = address;
    }
}

#[test]
fn a_verdicts_input_that_turns_harmful_ends_few_newcomers_and_holds_up_none() {
    let h = &mut accuser(5, 4);
    let evidence = *h.outcomes.last_key_value().unwrap().0;
    serve(h, 20, |server, _| server == 4);
    list(h, &[0, 1, 2, 3]);
    serve(h, 1100, |_, _| false);
    list(h, &Vec::from_iter((0..12).filter(|&it| it != 4)));
    let mut ended = 0;
    for _ in 0..50 {
        while let Some(sent) = h.sent.pop_if(|sent| sent.job.input == evidence) {
            ended += 1;
            h.handle(Event::LinkDown(sent.link));
        }
        h.run_until(h.now_ms() + 200, &[]);
    }
    assert_eq!((ended, in_service(h, |_, _| false)), (3, 11));
}

/// It looks just like one that is wrong on those inputs, which may come again.
#[test]
#[should_panic(expected = "it is still out")]
fn known_issue_a_sound_server_that_differs_on_a_few_inputs_serves_again_once_those_stop() {
    let h = &mut accuser(5, 4);
    let last_near_tie = *h.outcomes.last_key_value().unwrap().0;
    serve(h, 60_000, |server, input| server == 4 && input <= last_near_tie);
    assert!(h.shared.is_empty(), "it is still out");
}

/// Sound processors of up to three kinds, each of which differs on its own inputs. They come and go,
/// and the store is down at times.
#[test]
fn no_mix_of_processors_leaves_several_frontends_without_a_server() {
    let mut verdicts = 0;
    for seed in 0..12 {
        let mut rng = Pcg32::seed_from_u64(seed);
        let (size, kinds) = (rng.random_range(3..9), rng.random_range(2..4));
        let kind_of = Vec::from_iter((0..99).map(|_| rng.random_range(0..kinds)));
        let differs = |server: usize, input| input % kinds == kind_of[server];
        let mut frontends = [(); 3].map(|()| fleet(size));
        let (mut members, mut refused) = (Vec::from_iter(0..size), 0);
        for round in 0..150 {
            if round < 100 && rng.random_bool(0.1) {
                members[rng.random_range(0..size)] = members.iter().max().unwrap() + 1;
            }
            let shared = frontends.each_ref().map(|h| h.shared.clone());
            for (index, h) in frontends.iter_mut().enumerate() {
                if round >= 100 || round % 50 > 40 || seed % 2 == 0 {
                    let others = shared.iter().enumerate().filter(|it| it.0 != index);
                    h.handle(Event::Suspects(others.flat_map(|it| it.1.clone()).collect()));
                }
                list(h, &members);
                let missed = serve(h, 50, differs).1;
                refused += if round >= 140 { missed } else { 0 };
            }
        }
        assert_eq!(refused, 0, "seed {seed}");
        verdicts += frontends.iter().map(|h| h.outvoted.len()).sum::<usize>();
    }
    assert!(verdicts > 0);
}
