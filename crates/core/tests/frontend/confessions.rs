//! Servers that say they were outvoted, when the frontend that had the input has gone.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_core::Code;
use tailcut_core::frontend::Event;
use tailcut_core::protocol::{LinkId, Update};

use crate::harness::{Harness, LANES};
use crate::verdicts::{accuser, fleet, in_service, list, serve};

fn link_to(h: &Harness, server: usize) -> LinkId {
    *h.servers.iter().rfind(|it| *it.1 == server).unwrap().0
}

/// The server pauses, and says as it comes back that it has been outvoted.
pub fn confess(h: &mut Harness, server: usize) {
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
    confess(h, 4);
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

/// The server does not say which input it was outvoted on, or by whom.
#[test]
#[should_panic(expected = "it answered")]
fn known_issue_an_acquittal_on_one_input_leaves_a_lost_verdict_on_another() {
    let (h, is_rare) = (&mut fleet(5), |server, input| server == 4 && input > 2000);
    confess(h, 4);
    serve(h, 100, |server, _| server == 4);
    serve(h, 300, is_rare);
    if h.acquitted.contains(&4) {
        let bundles = vec![h.versions[0].digest()];
        h.tell(link_to(h, 4), Update::Serving { lanes: LANES, bundles });
    }
    assert_eq!(serve(h, 1000, is_rare).0, 0, "it answered");
}

/// Each was outvoted on a near tie while it was of the rarer kind, by frontends that have gone since.
#[test]
#[should_panic(expected = "they are still out")]
fn known_issue_new_processors_serve_once_they_are_the_majority_though_nobody_can_acquit_them() {
    let h = &mut fleet(9);
    (2..9).for_each(|server| confess(h, server));
    serve(h, 700, |_, _| false);
    assert_eq!(in_service(h, |_, _| false), 9, "they are still out");
}

#[test]
fn half_of_a_fleet_is_no_majority() {
    let h = &mut fleet(8);
    (4..8).for_each(|server| confess(h, server));
    serve(h, 700, |_, _| false);
    assert_eq!(in_service(h, |_, _| false), 4);
}

/// It looks just like one that is still wrong on the input, which nobody has any more.
#[test]
#[should_panic(expected = "it is still out")]
fn known_issue_a_mended_server_serves_again_though_its_accuser_has_gone() {
    let h = &mut fleet(5);
    confess(h, 4);
    serve(h, 6000, |_, _| false);
    assert_eq!(in_service(h, |_, _| false), 5, "it is still out");
}

/// Sound processors of up to three kinds come and go, and so do the frontends that outvote them.
#[test]
#[should_panic(expected = "too few serve")]
fn known_issue_no_mix_of_processors_is_left_with_under_half_of_its_servers_by_frontends_that_have_gone()
 {
    for seed in 0..12 {
        let mut rng = Pcg32::seed_from_u64(seed);
        let (size, kinds) = (rng.random_range(3..9), rng.random_range(2..4));
        let kind_of = Vec::from_iter((0..99).map(|_| rng.random_range(0..kinds)));
        let differs = |server: usize, input| input % kinds == kind_of[server];
        let (mut members, mut outvoted) = (Vec::from_iter(0..size), BTreeSet::new());
        let start = |members: &[usize], outvoted: &BTreeSet<usize>| {
            let mut h = fleet(0);
            list(&mut h, members);
            members.iter().filter(|it| outvoted.contains(it)).for_each(|&it| confess(&mut h, it));
            h
        };
        for _ in 0..12 {
            members[rng.random_range(0..size)] = members.iter().max().unwrap() + 1;
            let h = &mut start(&members, &outvoted);
            for _ in 0..100 {
                serve(h, 20, differs);
                outvoted.extend(h.outvoted.drain(..));
                h.acquitted.drain(..).for_each(|it| _ = outvoted.remove(&it));
            }
        }
        let h = &mut start(&members, &outvoted);
        serve(h, 1000, |_, _| false);
        let used = in_service(h, |_, _| false);
        assert!(2 * used >= size, "too few serve: seed {seed} has {used} of {size}");
    }
}
