//! Servers that say they were outvoted, when the frontend that had the input has gone.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_core::Code;
use tailcut_core::frontend::{Event, Policy, Ring, ServerInfo};
use tailcut_core::protocol::{LinkId, Update};

use crate::harness::{Harness, LANES};
use crate::verdicts::{accuser, end_jobs, fleet, in_service, list, serve};

pub fn link_to(h: &Harness, server: usize) -> LinkId {
    *h.servers.iter().rfind(|it| *it.1 == server).unwrap().0
}

/// What the server was outvoted on. No client sends it, and each wrong one below is wrong on it.
pub fn evidence(server: usize) -> i64 {
    999_960 + server as i64
}

pub fn confess(h: &mut Harness, server: usize) {
    confess_on(h, server, evidence(server));
}

pub fn confess_on(h: &mut Harness, server: usize, input: i64) {
    h.charges.push((server, input));
    say_outvoted(h, server);
}

/// The server pauses, and says as it comes back that it has been outvoted.
fn say_outvoted(h: &mut Harness, server: usize) {
    let link = link_to(h, server);
    let bundle = h.versions[0].digest();
    h.tell(link, Update::Serving { lanes: LANES, bundles: vec![] });
    h.tell(link, Update::WasOutvoted(bundle));
    h.tell(link, Update::Serving { lanes: LANES, bundles: vec![bundle] });
}

#[test]
fn a_wrong_server_does_not_answer_while_the_others_restart() {
    let (h, is_wrong) = (&mut fleet(3), |server, _| server == 2);
    confess(h, 2);
    h.dead = vec![0, 1];
    let links = h.servers.clone().into_iter().filter(|(_, server)| *server < 2);
    links.for_each(|(link, _)| h.handle(Event::LinkDown(link)));
    assert_eq!(serve(h, 200, is_wrong), (0, 200));
    h.dead.clear();
    h.run_until(h.now_ms() + 5000, &[]);
    assert_eq!(serve(h, 200, is_wrong), (0, 0));
}

#[test]
fn nor_once_they_have_left_the_fleet() {
    let h = &mut fleet(3);
    confess(h, 2);
    list(h, &[2]);
    assert_eq!(serve(h, 200, |_, _| true), (0, 200));
}

#[test]
fn nor_do_two_that_are_all_that_is_left() {
    let (h, is_wrong) = (&mut fleet(5), |server, _| [3, 4].contains(&server));
    (3..5).for_each(|server| confess(h, server));
    list(h, &[3, 4]);
    assert_eq!(serve(h, 200, is_wrong), (0, 200));
    list(h, &[3, 4, 5, 6]);
    assert_eq!(serve(h, 200, is_wrong), (0, 0));
}

/// Each is wrong on its own rare inputs, so it passes its trials. The frontend may be new too.
#[test]
fn nor_two_that_outnumber_the_last_sound_one() {
    for size in [5, 0] {
        let h = &mut fleet(size);
        list(h, &[2, 3, 4]);
        (3..5).for_each(|server| confess(h, server));
        let is_wrong = |server, input| server > 2 && input > 1500 && input % 5 == server as i64;
        assert_eq!(serve(h, 1000, is_wrong), (0, 0));
    }
}

#[test]
fn sound_servers_that_come_and_go_around_half_of_a_fleet_let_none_back() {
    let (h, is_wrong) = (&mut fleet(6), |server, input| server > 2 && input % 400 > 350);
    (3..6).for_each(|server| confess(h, server));
    for round in 0..10 {
        list(h, &Vec::from_iter(round % 2..6));
        assert_eq!(serve(h, 400, is_wrong), (0, 0));
    }
}

#[test]
fn an_acquittal_is_sent_again_until_its_server_has_heard_it() {
    let h = &mut accuser(5, 4);
    say_outvoted(h, 4);
    serve(h, 300, |_, _| false);
    assert_eq!(h.acquitted, [4]);
    h.handle(Event::LinkDown(link_to(h, 4)));
    serve(h, 300, |_, _| false);
    assert_eq!(h.acquitted, [4, 4]);
    // It has come back with no word against itself.
    h.handle(Event::LinkDown(link_to(h, 4)));
    serve(h, 300, |_, _| false);
    assert_eq!(h.acquitted, [4, 4]);
}

#[test]
fn an_acquittal_on_one_input_leaves_a_lost_verdict_on_another() {
    let (h, is_rare) = (&mut fleet(5), |server, input| server == 4 && input > 2000);
    h.keeps_evidence = true;
    confess(h, 4);
    serve(h, 100, |server, _| server == 4);
    serve(h, 300, is_rare);
    assert_eq!((&h.acquitted[..], &h.charges[..]), (&[4][..], &[(4, evidence(4))][..]));
    assert_eq!(serve(h, 1000, is_rare).0, 0, "it answered");
}

#[test]
fn a_mended_server_serves_again_though_its_accuser_has_gone() {
    let h = &mut fleet(5);
    confess(h, 4);
    serve(h, 6000, |_, _| false);
    assert_eq!(in_service(h, |_, _| false), 5, "it is still out");
}

#[test]
fn but_not_until_it_is_right_on_every_input_that_it_was_outvoted_on() {
    let h = &mut fleet(5);
    (0..3).for_each(|index| confess_on(h, 4, evidence(index)));
    let is_wrong = |server, input| (server, input) == (4, evidence(1));
    serve(h, 1000, is_wrong);
    assert_eq!((in_service(h, is_wrong), &h.charges[..]), (4, &[(4, evidence(1))][..]));
    assert_eq!(in_service(h, |_, _| false), 5);
}

/// Two others are wrong alike, and have not been found out.
#[test]
fn servers_that_are_out_of_reach_count_against_an_appeal() {
    let (h, is_wrong) = (&mut fleet(8), |server, input| server >= 5 && input == evidence(7));
    confess(h, 7);
    serve(h, 1000, is_wrong);
    h.dead = Vec::from_iter(0..5);
    (0..5).for_each(|server| h.handle(Event::LinkDown(link_to(h, server))));
    serve(h, 1000, is_wrong);
    assert!(h.acquitted.is_empty());
}

/// Server 7 appeals while the five sound ones are `away`, beside two that are wrong alike and have not
/// been found out. Those two then leave, and the sound ones are back.
fn stays_out_while_sound_ones_are(away: impl Fn(&mut Harness)) {
    let (h, is_wrong) = (&mut fleet(8), |server, input| server >= 5 && input == evidence(7));
    confess(h, 7);
    serve(h, 300, is_wrong);
    away(h);
    serve(h, 1000, is_wrong);
    list(h, &[0, 1, 2, 3, 4, 7]);
    serve(h, 100, is_wrong);
    (0..5).for_each(|server| h.offer(link_to(h, server)));
    assert_eq!(in_service(h, is_wrong), 5, "it is back");
}

#[test]
fn so_do_servers_that_drain_or_pause_or_have_yet_to_load() {
    let nothing = || Update::Serving { lanes: LANES, bundles: vec![] };
    stays_out_while_sound_ones_are(|h| (0..5).for_each(|it| h.tell(link_to(h, it), nothing())));
}

#[test]
fn but_not_servers_that_the_version_is_not_placed_on() {
    let h = &mut fleet(8);
    let [placed, other] = h.versions.each_ref().map(|it| it.digest());
    let names = Vec::<Arc<str>>::from_iter((0..8).map(|it| it.to_string().into()));
    let info =
        |it: &Arc<str>| ServerInfo { name: it.clone(), address: it.clone(), rack: it.clone() };
    let ring = Ring::new(names.iter().map(info).collect(), vec!["f".into()]);
    let homes = vec![(placed, names[5..].iter().cloned().collect())];
    h.handle(Event::Fleet(Arc::new(ring.with_homes(homes))));
    for server in 0..5 {
        h.tell(link_to(h, server), Update::Serving { lanes: LANES, bundles: vec![other] });
    }
    confess(h, 7);
    serve(h, 300, |_, _| false);
    assert_eq!(h.acquitted, [7]);
}

#[test]
fn an_acquittal_by_servers_that_are_wrong_alike_ends_with_their_majority() {
    stays_out_while_sound_ones_are(|h| list(h, &[5, 6, 7]));
}

#[test]
fn outvoted_servers_do_not_bear_each_other_out_whichever_sound_ones_leave() {
    let (h, is_wrong) = (&mut fleet(14), |server, input| server >= 8 && input == evidence(0));
    (8..14).for_each(|server| confess_on(h, server, evidence(0)));
    for first in 0..=8 {
        list(h, &Vec::from_iter(first..14));
        serve(h, 700, is_wrong);
        assert!(h.acquitted.is_empty(), "with {} sound ones", 8 - first);
    }
}

/// It does not keep the output that outvoted it.
#[test]
#[should_panic(expected = "it is still out")]
fn known_issue_a_mended_server_serves_again_beside_only_one_other() {
    let h = &mut fleet(2);
    confess(h, 1);
    serve(h, 1000, |_, _| false);
    assert_eq!(in_service(h, |_, _| false), 2, "it is still out");
}

#[test]
fn one_server_is_too_few_to_bear_another_out() {
    let (h, is_wrong) = (&mut fleet(5), |server, input| server >= 3 && input == evidence(4));
    confess(h, 4);
    list(h, &[3, 4]);
    serve(h, 1000, is_wrong);
    assert!(h.acquitted.is_empty());
}

#[test]
fn a_server_that_turns_an_appeal_away_does_not_hold_it_up() {
    for busy in 0..4 {
        let h = &mut fleet(5);
        h.query(1);
        end_jobs(h, |_, _| false);
        confess(h, 4);
        while let Some(sent) = h.sent.pop() {
            if sent.server == busy { h.turn_away(&sent) } else { h.complete(&sent) }
        }
        assert_eq!(h.acquitted, [4]);
    }
}

#[test]
fn evidence_that_turns_harmful_ends_one_server_in_five_minutes() {
    let (h, mut ended) = (&mut fleet(5), 0);
    confess(h, 4);
    for input in 0..290 {
        h.pause(1000);
        h.query(input);
        while let Some(sent) = h.sent.pop() {
            if sent.server != 4 && sent.job.input == evidence(4) {
                ended += 1;
                h.handle(Event::LinkDown(sent.link));
            } else {
                h.complete(&sent);
            }
        }
    }
    assert_eq!(ended, 1);
}

/// It harms all but the culprit. An accuser would stop at three too.
#[test]
fn evidence_that_turns_harmful_ends_few_servers_however_many_frontends_try_it() {
    let (mut ended, mut suspects) = (0, Vec::new());
    for _ in 0..8 {
        let h = &mut fleet(5);
        h.handle(Event::Suspects(suspects.clone()));
        h.query(1);
        end_jobs(h, |_, _| false);
        confess(h, 4);
        while let Some(sent) = h.sent.pop() {
            if sent.server == 4 {
                h.complete(&sent);
            } else {
                ended += 1;
                h.handle(Event::LinkDown(sent.link));
            }
        }
        h.run_until(h.now_ms() + 100, &[]);
        suspects.append(&mut h.shared);
    }
    assert!(ended <= 3, "it ended {ended}");
}

/// They all begin at once, and the store takes half a second. So each loses one before it has heard.
#[test]
fn nor_does_each_frontend_go_on_ending_one_every_five_minutes() {
    let mut frontends =
        Vec::from_iter((0..20).map(|seed| Harness::seeded(seed, &["f"], Policy::Plain, 5, 5)));
    for h in &mut frontends {
        h.shows_checks = true;
        confess(h, 4);
    }
    let mut ended = 0;
    for input in 0..3600 {
        let shared = Vec::from_iter(frontends.iter().map(|h| h.shared.clone()));
        for (index, h) in frontends.iter_mut().enumerate() {
            let others = shared.iter().enumerate().filter(|it| it.0 != index);
            h.handle(Event::Suspects(others.flat_map(|it| it.1.clone()).collect()));
            h.pause(500);
            h.query(input);
            while let Some(sent) = h.sent.pop() {
                if sent.server != 4 && sent.job.input == evidence(4) {
                    ended += usize::from(input > 10);
                    h.handle(Event::LinkDown(sent.link));
                } else {
                    h.complete(&sent);
                }
            }
        }
    }
    assert!(ended <= 10, "it ended {ended} more in half an hour");
}

#[test]
fn evidence_that_was_in_quarantine_is_heard_later_and_its_strikes_are_cleared() {
    let mut suspects = Vec::new();
    for _ in 0..3 {
        let h = &mut fleet(5);
        serve(h, 1, |_, _| false);
        confess(h, 4);
        while let Some(sent) = h.sent.pop() {
            if sent.server == 4 { h.complete(&sent) } else { h.handle(Event::LinkDown(sent.link)) }
        }
        h.run_until(h.now_ms() + 100, &[]);
        suspects.append(&mut h.shared);
    }
    let h = &mut fleet(5);
    h.handle(Event::Suspects(suspects));
    confess(h, 4);
    serve(h, 900, |_, _| false);
    assert!(h.acquitted.is_empty() && h.shared.is_empty());
    serve(h, 6500, |_, _| false);
    assert_eq!(h.acquitted, [4]);
    assert_eq!(h.shared.len(), 1, "the others are not told that it has been answered");
}

/// A frontend that starts beside these servers, which keep the inputs that they were outvoted on.
fn start(members: &[usize], charges: &[(usize, i64)]) -> Harness {
    let mut h = fleet(0);
    (h.charges, h.keeps_evidence) = (charges.to_vec(), true);
    list(&mut h, members);
    h
}

#[test]
fn a_fleet_is_whole_after_a_move_to_new_processors_though_no_frontend_lasted() {
    let (is_newer, mut charges) = (|server, input| server >= 9 && input % 3 != 0, Vec::new());
    let mut most_out = 0;
    for first in 1..9 {
        let h = &mut start(&Vec::from_iter(first..first + 9), &charges);
        while h.charges.iter().all(|it| it.0 != first + 8) && h.outcomes.len() < 20_000 {
            serve(h, 1, is_newer);
        }
        charges = h.charges.clone();
        most_out = most_out.max((9..18).filter(|&it| charges.iter().any(|c| c.0 == it)).count());
    }
    assert!(most_out > 4, "only {most_out} were outvoted");
    let h = &mut start(&Vec::from_iter(9..18), &charges);
    serve(h, 3000, is_newer);
    assert_eq!(in_service(h, is_newer), 9, "they are still out");
}

/// They look just like wrong ones whose betters have been lost, until two others bear them out.
#[test]
fn two_new_servers_bring_back_a_fleet_that_had_none_left() {
    let h = &mut fleet(5);
    (0..5).for_each(|server| confess(h, server));
    assert_eq!(serve(h, 200, |_, _| false), (0, 200));
    list(h, &Vec::from_iter(0..7));
    serve(h, 1000, |_, _| false);
    assert_eq!(in_service(h, |_, _| false), 7);
}

#[test]
fn half_of_a_fleet_is_no_majority() {
    let (h, differs) = (&mut fleet(8), |server, input| server >= 4 && input >= evidence(0));
    (4..8).for_each(|server| confess(h, server));
    serve(h, 700, differs);
    assert_eq!(in_service(h, differs), 4);
}

#[test]
fn most_of_a_fleet_serves_again_once_the_rest_agree_with_it() {
    let h = &mut fleet(9);
    (2..9).for_each(|server| confess(h, server));
    serve(h, 700, |_, _| false);
    assert_eq!(in_service(h, |_, _| false), 9, "they are still out");
}

/// Each was outvoted on a near tie while it was of the rarer kind, by frontends that have gone since.
/// It is the very run in which seven that are wrong alike have replaced sound ones.
#[test]
#[should_panic(expected = "they are still out")]
fn known_issue_new_processors_serve_once_they_are_the_majority_though_two_old_ones_differ() {
    let (h, differs) = (&mut fleet(9), |server, input| server >= 2 && input >= evidence(0));
    (2..9).for_each(|server| confess(h, server));
    serve(h, 700, differs);
    assert_eq!(in_service(h, differs), 9, "they are still out");
}

/// Sound processors of up to three kinds come and go, and so do the frontends that outvote them.
/// In the end they differ only on the inputs that some server has kept.
#[test]
#[should_panic(expected = "too few serve")]
fn known_issue_no_mix_of_processors_is_left_with_under_half_of_its_servers_by_frontends_that_have_gone()
 {
    for seed in 0..12 {
        let mut rng = Pcg32::seed_from_u64(seed);
        let (size, kinds) = (rng.random_range(3..9), rng.random_range(2..4));
        let kind_of = Vec::from_iter((0..99).map(|_| rng.random_range(0..kinds)));
        let differs = |server: usize, input| input % kinds == kind_of[server];
        let (mut members, mut charges) = (Vec::from_iter(0..size), Vec::new());
        for _ in 0..12 {
            members[rng.random_range(0..size)] = members.iter().max().unwrap() + 1;
            let h = &mut start(&members, &charges);
            serve(h, 2000, differs);
            charges = h.charges.clone();
        }
        let h = &mut start(&members, &charges);
        let still_differs =
            |server, input| differs(server, input) && charges.iter().any(|it| it.1 == input);
        serve(h, 1000, still_differs);
        let used = in_service(h, still_differs);
        assert!(2 * used >= size, "too few serve: seed {seed} has {used} of {size}");
    }
}
