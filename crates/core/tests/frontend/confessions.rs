//! Servers that say they were outvoted, when the frontend that had the input has gone.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_core::Code;
use tailcut_core::frontend::Event;
use tailcut_core::protocol::Update;

use crate::harness::{Harness, LANES};
use crate::verdicts::{fleet, in_service, list, serve};

/// The server pauses, and says as it comes back that it has been outvoted.
pub fn confess(h: &mut Harness, server: usize) {
    let link = *h.servers.iter().rfind(|it| *it.1 == server).unwrap().0;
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
fn two_that_nobody_can_acquit_serve_while_they_are_all_that_is_left_and_no_longer() {
    let h = &mut fleet(5);
    (3..5).for_each(|server| confess(h, server));
    list(h, &[3, 4]);
    serve(h, 30, |_, _| false);
    h.dead = vec![5, 6];
    list(h, &[3, 4, 5, 6]);
    assert_eq!(serve(h, 50, |_, _| false), (0, 0), "they made way for servers that are not there");
    h.dead.clear();
    h.run_until(h.now_ms() + 5000, &[]);
    assert_eq!(serve(h, 200, |server, _| server < 5), (0, 0));
}

/// Each was outvoted on a near tie while it was of the rarer kind, by frontends that have gone since.
#[test]
fn new_processors_serve_once_they_are_the_majority_though_nobody_can_acquit_them() {
    let h = &mut fleet(9);
    (2..9).for_each(|server| confess(h, server));
    serve(h, 700, |_, _| false);
    assert_eq!(in_service(h, |_, _| false), 9);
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
fn no_mix_of_processors_is_left_with_under_half_of_its_servers_by_frontends_that_have_gone() {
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
        assert!(2 * used >= size, "seed {seed} has {used} of {size}");
    }
}
