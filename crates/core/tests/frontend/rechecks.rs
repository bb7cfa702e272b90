//! Servers that others contradict, in orders of events that real processes seldom give.
//! `tests/test_fences.py` has the same on real processes, with the store.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_core::Code;
use tailcut_core::frontend::{Claim, Event, FencedServer, Fences, Policy, Refusal, ServerId};
use tailcut_core::protocol::{Class, RecheckId, Tag, Update};

use crate::harness::{Harness, Multiply, Outcome, Sent, ring_of};

pub const CPU: Class = Class::new(false, true);
const GPU: Class = Class::new(false, false);
/// Simulated servers declare none.
const CLASSES: [Option<Class>; 2] = [Some(CPU), None];
pub const ODD: usize = 2;

fn fleet_of(policy: Policy, classes: &[Option<Class>]) -> Harness {
    let mut h = Harness::new(policy, 0, 1);
    (h.shows_checks, h.classes) = (true, classes.to_vec());
    h.list(&Vec::from_iter(0..classes.len()));
    h
}

pub fn fleet(servers: usize, class: Option<Class>) -> Harness {
    fleet_of(Policy::Plain, &vec![class; servers])
}

/// A server `doubles` some inputs. Its own recheck passes, as if the fault lay beyond what it sees.
fn end_jobs(h: &mut Harness, doubles: &mut impl FnMut(usize, i64) -> bool) {
    h.end_reloads();
    while let Some(sent) = h.sent.pop() {
        let factor = if doubles(sent.server, sent.job.input) { 2 } else { 1 };
        h.reply(&sent, sent.job.bundle, factor * sent.job.input);
    }
}

#[derive(Debug, Default, PartialEq)]
pub struct Seen {
    pub doubled: usize,
    pub refused: usize,
    pub servers: usize,
}

pub fn right_from(servers: usize) -> Seen {
    Seen { servers, ..Seen::default() }
}

/// What clients got for so many queries, one each 10 ms.
pub fn serve(h: &mut Harness, queries: usize, mut doubles: impl FnMut(usize, i64) -> bool) -> Seen {
    let (mut seen, mut used) = (Seen::default(), BTreeSet::new());
    for _ in 0..queries {
        let input = 1000 + h.outcomes.len() as i64;
        h.pause(9);
        h.run_until(h.now_ms() + 1, &[]);
        h.query(input);
        used.extend(h.jobs(input).first().map(|sent| sent.server));
        end_jobs(h, &mut doubles);
        seen.doubled += usize::from(h.outcome(input) == Some(&Outcome::Exact(2 * input)));
        seen.refused += usize::from(!matches!(h.outcome(input), Some(Outcome::Exact(_))));
    }
    Seen { servers: used.len(), ..seen }
}

fn is_odd(server: usize, _: i64) -> bool {
    server == ODD
}

/// A frontend that has just contradicted this server, and the input that it did so on.
pub fn contradicted(servers: usize, class: Option<Class>, wrong: usize) -> (Harness, i64) {
    let mut h = fleet(servers, class);
    while h.accused.is_empty() {
        serve(&mut h, 1, |server, _| server == wrong);
        assert!(h.outcomes.len() < 100_000, "it was never found");
    }
    let input = *h.outcomes.last_key_value().unwrap().0;
    // It waits a while for the store, and there is none.
    while h.contradicted.is_empty() {
        h.run_until(h.now_ms() + 1, &[]);
    }
    (h, input)
}

fn list_with(h: &mut Harness, servers: &[usize], fences: Fences) {
    h.handle(Event::Fleet(Arc::new(ring_of(servers).with_fences(fences))));
}

#[test]
fn a_server_that_is_still_wrong_answers_no_client_however_it_comes_back() {
    for class in CLASSES {
        let (h, _) = &mut contradicted(5, class, ODD);
        h.restart(ODD);
        assert_eq!(serve(h, 500, is_odd), right_from(4), "restarted during its recheck");
        assert_eq!(h.failed.len(), 1);
        let witnesses = &h.failed[0].witnesses;
        assert!(witnesses.len() == 3 && !witnesses.contains(&ServerId::of(&ODD.to_string())));
        h.restart(ODD);
        assert_eq!(serve(h, 500, is_odd), right_from(4), "restarted after it");
        h.list(&[ODD]);
        assert_eq!(serve(h, 500, is_odd), Seen { refused: 500, ..Seen::default() }, "the last");
        assert!(h.contradicted.iter().all(|&server| server == ODD));
    }
}

#[test]
fn a_contradicted_server_serves_again_only_if_it_is_always_right_on_the_disputed_input() {
    for class in CLASSES {
        let (h, input) = &mut contradicted(5, class, ODD);
        let mut runs = 0;
        let seen = serve(h, 500, |server, it| {
            runs += usize::from((server, it) == (ODD, *input));
            server == ODD && runs == 99
        });
        assert_eq!((seen, h.failed.len()), (right_from(4), 1));

        let (h, _) = &mut contradicted(5, class, ODD);
        assert_eq!(serve(h, 500, |_, _| false), right_from(5));
        assert!(h.shared.is_empty() && h.failed.is_empty());
    }
}

#[test]
fn a_mended_server_needs_no_other_to_serve_again_and_lost_links_do_not_keep_it_out() {
    for class in CLASSES {
        let (h, _) = &mut contradicted(3, class, ODD);
        h.list(&[ODD]);
        h.handle(Event::LinkDown(h.link_to(ODD)));
        serve(h, 100, |_, _| false);
        assert_eq!(serve(h, 100, |_, _| false), right_from(1));
    }
}

#[test]
fn a_device_that_is_sometimes_wrong_is_fenced_unless_others_waver_on_that_input_too() {
    for (share, others_waver, in_service) in
        [(0.9, true, 5), (0.9, false, 4), (0.1, false, 4), (1.0, true, 4)]
    {
        let ((h, input), mut rng) = (&mut contradicted(5, Some(GPU), ODD), Pcg32::seed_from_u64(1));
        let seen = serve(h, 500, |server, it| {
            (server == ODD || others_waver) && it == *input && rng.random_bool(share)
        });
        assert_eq!(seen, right_from(in_service));
    }
}

#[test]
fn a_server_that_comes_back_in_another_class_is_not_cleared_by_that() {
    let (h, _) = &mut contradicted(5, Some(CPU), ODD);
    for server in [ODD, 0, 1] {
        h.classes[server] = Some(Class { id: 3, ..CPU });
        h.restart(server);
        assert_eq!(serve(h, 1000, is_odd), right_from(4));
    }
    assert_eq!(h.failed.len(), 1);
}

#[test]
fn servers_that_are_wrong_alike_do_not_confirm_each_other_in_a_tie() {
    let (h, doubles) = (&mut fleet(4, Some(CPU)), |server, input| server < 2 && input % 2 == 1);
    serve(h, 20_000, doubles);
    let seen = serve(h, 1000, doubles);
    assert!(seen.doubled == 0 && seen.refused == 500, "{seen:?}");
}

#[test]
fn a_recheck_goes_on_at_an_idle_frontend_though_its_job_is_turned_away() {
    let (h, _) = &mut contradicted(5, Some(CPU), ODD);
    h.end_reloads();
    h.run_until(h.now_ms() + 300, &[]);
    let sent = h.sent.pop().unwrap();
    h.turn_away(&sent);
    h.run_until(h.now_ms() + 300, &[]);
    end_jobs(h, &mut |_, _| false);
    h.run_until(h.now_ms() + 300, &[]);
    assert!(h.shared.is_empty() && h.frontend.next_tick().is_none());
}

#[test]
fn another_frontend_keeps_it_out_on_the_stores_word_or_on_its_own() {
    let h = &mut fleet(5, None);
    h.handle(Event::Suspects(contradicted(5, None, ODD).0.shared));
    assert_eq!(serve(h, 200, is_odd), right_from(4));

    let h = &mut fleet(5, Some(CPU));
    h.fenced.insert(ODD, RecheckId(7));
    h.offer(h.link_to(ODD));
    h.restart(ODD);
    assert_eq!((serve(h, 200, is_odd), h.failed[0].id), (right_from(4), RecheckId(7)));
}

#[test]
fn a_fence_follows_its_machine_to_a_new_address_and_frees_the_old_one_until_it_is_lifted() {
    let (h, _) = &mut contradicted(6, Some(CPU), ODD);
    serve(h, 10, is_odd);
    let (id, all) = (h.failed[0].id, [0, 1, 2, 3, 4, 5]);
    let servers = vec![FencedServer { id, server: ServerId::of("5"), only: None }];
    list_with(h, &all, Fences { servers, recorded: vec![id], ..Fences::default() });
    h.restart(ODD);
    assert_eq!(serve(h, 300, |server, _| server == 5), right_from(5));
    assert_eq!(h.fenced, [(5, id)].into());

    list_with(h, &all, Fences { lifted: vec![id], ..Fences::default() });
    assert_eq!(serve(h, 300, |_, _| false), right_from(6));
    assert!(h.failed.is_empty() && h.shared.is_empty());
}

#[test]
fn the_outputs_that_it_still_owes_are_not_used() {
    let h = &mut fleet(5, None);
    let mut owed = None;
    while owed.is_none() {
        let input = -1 - h.outcomes.len() as i64;
        h.query_with(input, |query| {
            (query.input, query.deadline) = (7, query.deadline + Duration::from_secs(60));
        });
        owed = h.sent.pop_if(|sent| sent.server == ODD).map(|sent| (input, sent));
        end_jobs(h, &mut |_, _| false);
    }
    h.handle(Event::Suspects(contradicted(5, None, ODD).0.shared));
    let (client, sent) = owed.unwrap();
    h.reply(&sent, sent.job.bundle, 14);
    end_jobs(h, &mut is_odd);
    assert_eq!(h.outcome(client), Some(&Outcome::Exact(7)));
}

#[test]
fn no_answer_is_rebuilt_from_an_output_that_came_before_it_was_contradicted() {
    for says_so_itself in [false, true] {
        let h = &mut Harness::new(Policy::Coded, 5, 5);
        for input in [1, 10, 100, 1000] {
            h.query_with(input, |query| query.deadline = query.deadline + Duration::from_secs(2));
        }
        let (wrong, lost) = (h.jobs(1).remove(0), h.jobs(1000).remove(0));
        h.reply(&wrong, wrong.job.bundle, 2);
        [10, 100, 1111].into_iter().for_each(|input| h.answer(input));
        if says_so_itself {
            h.reloading.insert(wrong.server);
            h.classes = vec![Some(CPU); 5];
            h.offer(wrong.link);
        } else {
            h.handle(Event::Suspects(contradicted(5, None, wrong.server).0.shared));
        }
        h.handle(Event::LinkDown(lost.link));
        h.jobs(1000).iter().skip(1).for_each(|sent| h.complete(sent));
        h.run_until(2100, &[]);
        assert!(!matches!(h.outcome(1000), Some(Outcome::Rebuilt(_))), "{:?}", h.outcome(1000));
    }
}

#[test]
fn a_server_that_tolerates_the_difference_stays() {
    let h = &mut fleet(5, None);
    h.tell(h.link_to(ODD), Update::Tolerates(0.6));
    serve(h, 20_000, is_odd);
    assert!(h.frontend.status().stats.checks.agreed > 300 && h.shared.is_empty());
    assert_eq!(serve(h, 100, is_odd).servers, 5);
}

/// Collects a wrong output from the odd server, and returns whether the client got it.
fn collect_wrong(h: &mut Harness, is_wrong: bool) -> bool {
    let (input, tag) = (1000 + h.outcomes.len() as i64, Tag([7; 16]));
    let servers = [ServerId::of(&ODD.to_string())].into_iter().collect();
    h.query_with(input, |query| query.claim = Some(Claim { tag, servers }));
    let (link, found) =
        (h.asked_to_collect.pop().unwrap(), Some((h.versions[0].digest(), 2 * input)));
    h.tell(link, Update::Collected { tag, found });
    end_jobs(h, &mut |server, _| is_wrong && server == ODD);
    h.outcome(input) != Some(&Outcome::Exact(input))
}

#[test]
fn a_server_whose_collected_outputs_are_wrong_is_found() {
    let h = &mut fleet(5, Some(CPU));
    assert!((0..2000).filter(|_| collect_wrong(h, true)).count() <= 70);
    assert_eq!((serve(h, 300, is_odd), &h.contradicted[..]), (right_from(4), &[ODD][..]));
}

#[test]
fn a_receipt_that_finds_another_inputs_output_makes_no_server_withdraw() {
    let h = &mut fleet(5, Some(CPU));
    (0..1000).for_each(|_| _ = collect_wrong(h, false));
    assert_eq!((serve(h, 500, |_, _| false), h.contradicted.len()), (right_from(5), 0));
}

#[test]
fn a_minority_that_is_wrong_alike_costs_no_sound_server() {
    for servers in 3..10 {
        let (h, wrong) = (&mut fleet(servers, Some(CPU)), (servers - 1) / 2);
        serve(h, 40_000, |server, _| server < wrong);
        assert_eq!(serve(h, 300, |server, _| server < wrong), right_from(servers - wrong));
        assert!(h.contradicted.iter().all(|&server| server < wrong));
    }
}

#[test]
fn a_wrong_minority_costs_no_sound_server_while_the_sound_ones_give_no_output() {
    let h = &mut fleet(5, Some(CPU));
    for input in 1000..21_000 {
        h.query(input);
        while let Some(sent) = h.sent.pop() {
            match sent.server {
                0 | 1 => h.reply(&sent, sent.job.bundle, 2 * input),
                3 | 4 if sent.job.extra => h.turn_away(&sent),
                _ => h.complete(&sent),
            }
        }
    }
    assert!(h.contradicted.is_empty() && h.frontend.status().stats.checks.unsettled > 0);
}

#[test]
fn a_second_wrong_server_is_found_while_the_first_is_out() {
    let (h, _) = &mut contradicted(4, Some(CPU), ODD);
    serve(h, 20_000, |server, _| [0, ODD].contains(&server));
    assert_eq!(serve(h, 100, |server, _| [0, ODD].contains(&server)), right_from(2));
}

#[test]
fn every_server_that_is_proved_wrong_is_kept_out_however_many_there_are() {
    let (h, is_wrong) = (&mut fleet(7, Some(CPU)), |it, input| it < 5 && input as usize % 7 == it);
    serve(h, 150_000, is_wrong);
    assert_eq!(serve(h, 500, is_wrong), right_from(2));
}

#[test]
fn devices_that_each_differ_in_turn_all_leave_but_two_which_must_agree() {
    for servers in [3, 7, 9, 13] {
        let (h, differs) =
            (&mut fleet(servers, Some(GPU)), |it, input| input as usize % servers == it);
        serve(h, 150_000, differs);
        assert_eq!(serve(h, 100 * servers, differs), Seen { refused: 200, ..right_from(2) });
    }
}

#[test]
fn a_majority_with_a_tolerance_does_not_outvote_a_server_that_is_closer() {
    let h = &mut fleet(5, Some(CPU));
    (0..3).for_each(|server| h.tell(h.link_to(server), Update::Tolerates(0.6)));
    for input in 1000..5000 {
        h.run_until(h.now_ms() + 1, &[]);
        h.query(input);
        h.end_reloads();
        while let Some(sent) = h.sent.pop() {
            h.reply(&sent, sent.job.bundle, [2, 2, 2, 1, 99][sent.server] * sent.job.input);
        }
    }
    assert_eq!((Vec::from_iter(h.fenced.keys()), &h.contradicted[..]), (vec![&4], &[4][..]));
}

#[test]
fn an_input_that_turns_harmful_ends_two_other_servers_or_the_contradicted_one_thrice() {
    let crashes = |h: &mut Harness| {
        let mut count = 0;
        for _ in 0..100 {
            h.end_reloads();
            while let Some(sent) = h.sent.pop() {
                count += 1;
                h.restart(sent.server);
            }
            h.run_until(h.now_ms() + 200, &[]);
        }
        count
    };
    let h = &mut fleet(9, Some(CPU));
    while h.sent.is_empty() {
        h.query(1000 + h.outcomes.len() as i64);
        let own = h.sent.pop().unwrap();
        h.complete(&own);
    }
    let check = h.sent.pop().unwrap();
    h.reply(&check, check.job.bundle, 2 * check.job.input);
    assert_eq!((crashes(h), serve(h, 300, |_, _| false)), (2, right_from(7)));
    serve(h, 6000, |_, _| false);
    assert_eq!(serve(h, 1000, |_, _| false), right_from(9));

    let (h, input) = &mut contradicted(5, Some(CPU), ODD);
    assert_eq!((crashes(h), h.failed.len()), (3, 0));
    assert_eq!(serve(h, 300, is_odd), right_from(4));
    h.query_with(7, |query| query.input = *input);
    end_jobs(h, &mut is_odd);
    assert_eq!(h.outcome(7), Some(&Outcome::Exact(*input)), "the input is in quarantine");
}

/// Server 0 is always wrong. Jobs take their time, and any server may be lost.
#[test]
fn whatever_else_fails_only_the_wrong_server_is_contradicted_and_then_no_answer_is_wrong() {
    assert_found_amid(Harness::restart);
    assert_found_amid(|h, server| h.handle(Event::LinkDown(h.link_to(server))));
}

fn assert_found_amid(loss: impl Fn(&mut Harness, usize)) {
    for (seed, class) in (0..24).flat_map(|seed| CLASSES.map(|class| (seed, class))) {
        let (mut rng, servers) = (Pcg32::seed_from_u64(seed), 3 + seed as usize % 4);
        let policy = [Policy::Resend, Policy::Coded, Policy::Auto][seed as usize % 3];
        let h = &mut fleet_of(policy, &vec![class; servers]);
        let (mut input, mut found_at) = (0, None);
        while found_at.is_none_or(|it| h.now_ms() < it + 4000) {
            input += 1;
            h.run_until(h.now_ms() + 1, &[]);
            h.end_reloads();
            h.query(input);
            for Sent { server, link, job } in std::mem::take(&mut h.sent) {
                let output = job.input * if server == 0 { 2 } else { 1 };
                match rng.random_range(0..3000) {
                    0 => loss(h, server),
                    1..600 => h.reply(&Sent { server, link, job }, h.versions[0].digest(), output),
                    _ => h.sent.push(Sent { server, link, job }),
                }
            }
            found_at = found_at.or((!h.contradicted.is_empty()).then(|| h.now_ms()));
            assert!(input < 200_000, "seed {seed} finds nothing");
        }
        assert!(h.contradicted.iter().all(|&server| server == 0), "seed {seed}");
        for (input, (outcome, _)) in h.outcomes.iter().filter(|it| Some(it.1.1) > found_at) {
            if let Outcome::Exact(output) | Outcome::Rebuilt(output) = outcome {
                assert_eq!(output, input, "seed {seed}");
            }
        }
    }
}

#[test]
fn a_server_of_another_class_answers_where_two_differ() {
    let h = &mut fleet_of(Policy::Plain, &[Some(CPU), Some(GPU), Some(CPU)]);
    serve(h, 20_000, is_odd);
    (0..97).for_each(|row| h.query_with(row, |query| query.batch = Some(7)));
    Vec::from_iter(h.sent.extract_if(.., |it| it.server == 1))
        .iter()
        .for_each(|it| h.turn_away(it));
    while !h.sent.is_empty() {
        let sent = h.sent.remove(0);
        h.reply(&sent, sent.job.bundle, sent.job.input * if sent.server == ODD { 2 } else { 1 });
    }
    (0..97).for_each(|row| assert_eq!(h.outcome(row), Some(&Outcome::Exact(row))));
}

#[test]
#[should_panic(expected = "the sound one was contradicted")]
fn known_issue_a_majority_that_is_wrong_alike_costs_no_sound_server() {
    let h = &mut fleet(3, Some(CPU));
    serve(h, 1000, |server, _| server != ODD);
    assert!(!h.contradicted.contains(&ODD), "the sound one was contradicted");
}

/// The odd server is alone in its class. The others are in one, or each in its own.
fn fleets_with_a_lone_server() -> [Harness; 2] {
    let fleet = |ids: [u64; 4]| fleet_of(Policy::Plain, &ids.map(|id| Some(Class { id, ..CPU })));
    [[1, 1, 2, 1], [0, 1, 2, 3]].map(fleet)
}

#[test]
fn a_wrong_server_that_is_alone_in_its_class_is_found() {
    for h in &mut fleets_with_a_lone_server() {
        serve(h, 2000, is_odd);
        assert_eq!((serve(h, 100, is_odd), h.failed.len()), (right_from(3), 1));
        assert_eq!(h.contradicted, [ODD]);
    }
}

#[test]
fn a_wrong_server_alone_in_its_class_serves_again_if_a_fresh_load_mends_it() {
    for h in &mut fleets_with_a_lone_server() {
        while h.accused.is_empty() {
            serve(h, 1, is_odd);
            assert!(h.outcomes.len() < 2000, "it was never found");
        }
        serve(h, 500, |_, _| false);
        assert_eq!(serve(h, 100, |_, _| false), right_from(4));
        assert!(h.accused.is_empty() && h.remembered.is_empty());
    }
}

/// A frontend that takes over from one which stopped during a tie. Only `keeper` still has the input.
fn successor_in_a_tie(keeper: usize) -> Harness {
    let mut first = fleet(4, Some(CPU));
    serve(&mut first, 2000, |server, _| server < 2);
    assert_eq!(first.accused.len(), 4);
    let mut h = fleet(5, Some(CPU));
    h.remembered = first.remembered.into_iter().filter(|it| it.0 == keeper).collect();
    list_with(&mut h, &[0, 1, 2, 3, 4], Fences { accused: first.accused, ..Fences::default() });
    h
}

#[test]
fn another_frontend_settles_a_tie_if_any_server_still_has_its_input() {
    for keeper in 0..4 {
        let (h, is_wrong) = (&mut successor_in_a_tie(keeper), |server, _| server < 2);
        assert_eq!(serve(h, 1000, is_wrong).doubled, 0);
        assert_eq!((serve(h, 100, is_wrong), h.failed.len()), (right_from(3), 2));
    }
}

#[test]
fn a_tie_is_settled_though_its_version_was_unloaded_meanwhile() {
    let h = &mut fleet(3, Some(CPU));
    h.list(&[0, ODD]);
    serve(h, 500, is_odd);
    let accused = h.accused.clone();
    h.versions[0] = Arc::new(Multiply::new(1));
    list_with(h, &[0, 1, ODD], Fences { accused, ..Fences::default() });
    serve(h, 1000, is_odd);
    assert!(h.accused.is_empty() && h.failed.len() == 1);
    h.dead.push(1);
    h.restart(1);
    assert_eq!(serve(h, 100, is_odd), right_from(1));
}

#[test]
#[should_panic(expected = "it needs an operator")]
fn known_issue_a_tie_ends_though_its_input_was_lost_with_its_frontend() {
    let h = &mut successor_in_a_tie(usize::MAX);
    serve(h, 5000, |_, _| false);
    h.dead = vec![0, 1, 3, 4];
    h.dead.clone().into_iter().for_each(|server| h.restart(server));
    assert_eq!(serve(h, 100, |_, _| false), right_from(1), "it needs an operator");
}

#[test]
fn a_query_whose_last_server_is_contradicted_goes_back_to_one_that_had_no_room() {
    let h = &mut fleet(2, None);
    h.query(7);
    let full = h.sent.pop().unwrap();
    h.turn_away(&full);
    let wrong = h.sent[0].server;
    h.handle(Event::Suspects(contradicted(5, None, wrong).0.shared));
    end_jobs(h, &mut |server, _| server == wrong);
    assert_eq!(h.outcome(7), Some(&Outcome::Exact(7)));
}

/// Two servers differ, and a third has joined. Each ends its jobs in order, at a pace of its own, and
/// turns away some of those that will not wait for long.
#[test]
fn no_query_is_refused_while_a_third_server_settles_a_tie() {
    for (policy, seed) in [Policy::Plain, Policy::Auto]
        .into_iter()
        .flat_map(|it| (0..300).map(move |seed| (it, seed)))
    {
        let (h, rng) = (&mut fleet_of(policy, &[Some(CPU); 3]), &mut Pcg32::seed_from_u64(seed));
        h.list(&[0, ODD]);
        serve(h, 300, is_odd);
        h.list(&[0, 1, ODD]);
        h.run_until(h.now_ms() + 100, &[]);
        for (batch, rows) in (0..3).map(|it| (it, 97 * it as i64..97 * (it as i64 + 1))) {
            for row in rows.clone() {
                h.query_with(row, |query| {
                    (query.batch, query.exact_only) = (Some(batch), true);
                    query.deadline = query.deadline + Duration::from_secs(20);
                });
            }
            while rows.clone().any(|row| h.outcome(row).is_none()) {
                h.run_until(h.now_ms() + u64::from(rng.random_ratio(1, 10)), &[]);
                let server = rng.random_range(0..3);
                let Some(first) = h.sent.iter().position(|it| it.server == server) else {
                    continue;
                };
                let sent = h.sent.remove(first);
                if sent.job.patience < Duration::from_secs(1) && rng.random_ratio(1, 4) {
                    h.turn_away(&sent);
                } else {
                    let factor = if server == ODD { 2 } else { 1 };
                    h.reply(&sent, sent.job.bundle, factor * sent.job.input);
                }
            }
            for row in rows {
                assert_eq!(h.outcome(row), Some(&Outcome::Exact(row)), "{policy}, seed {seed}");
            }
        }
    }
}

#[test]
fn a_query_goes_back_to_a_server_that_had_no_room_if_the_others_have_gone_meanwhile() {
    let h = &mut fleet(2, None);
    h.warm_up(1);
    h.query(7);
    let full = h.sent.pop().unwrap();
    h.dead.push(1 - full.server);
    h.restart(1 - full.server);
    h.turn_away(&full);
    let again = h.sent.pop().expect("it was refused");
    assert!(again.job.patience > full.job.patience);
    h.turn_away(&again);
    assert_eq!(h.outcome(7), Some(&Outcome::Refused(Refusal::Overloaded)));
}
