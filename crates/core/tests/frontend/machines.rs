//! Evidence is about machines, however many servers each runs and wherever it stands.

use std::sync::Arc;

use tailcut_core::frontend::{Event, Fences, Ring, ServerId, ServerInfo, Verdict};

use crate::harness::Harness;
use crate::rechecks::{CPU, ODD, Seen, contradicted, fleet, right_from, serve};

/// Each server's address and its machine, whose first letter is its zone. The frontend is in zone `a`.
fn list(h: &mut Harness, servers: &[(usize, &str)], fences: Fences) {
    let info = |&(address, machine): &(usize, &str)| ServerInfo {
        name: format!("{machine}-{address}").into(),
        address: address.to_string().into(),
        rack: machine.into(),
        zone: machine[..1].into(),
    };
    let machines = servers.iter().map(|it| (ServerId::of(&it.0.to_string()), it.1.into()));
    let ring = Ring::new(servers.iter().map(info).collect(), vec!["f".into()])
        .with_zones([("f".into(), "a".into())].into())
        .with_machines(machines.collect());
    h.handle(Event::Fleet(Arc::new(ring.with_fences(fences))));
}

fn fleet_on(machines: &[&str]) -> Harness {
    let mut h = fleet(0, None);
    h.classes = vec![Some(CPU); machines.len()];
    list(&mut h, &Vec::from_iter(machines.iter().copied().enumerate()), Fences::default());
    h
}

/// The first so many servers are `wrong` alike. They must all be found, and no other accused.
fn assert_found(machines: &[&str], wrong: usize) {
    let (h, is_wrong) = (&mut fleet_on(machines), |server, _| server < wrong);
    serve(h, 10_000, is_wrong);
    let Seen { doubled, refused, .. } = serve(h, 300, is_wrong);
    assert_eq!((doubled, refused), (0, 0), "{machines:?}");
    assert!(h.contradicted.iter().all(|&it| it < wrong), "{machines:?}: {:?}", h.contradicted);
}

#[test]
fn a_wrong_machine_is_found_though_it_is_alone_in_its_zone() {
    assert_found(&["a1", "a1", "b1", "b1", "c1", "c1"], 2);
}

#[test]
fn a_zone_whose_machines_are_all_wrong_alike_is_found() {
    assert_found(&["a1", "a2", "b1", "b2", "c1", "c2"], 2);
}

#[test]
fn a_large_machine_outvotes_no_small_ones() {
    assert_found(&["a1", "a1", "a1", "a1", "a1", "a2", "a3"], 5);
    assert_found(&["a1", "a1", "a1", "a1", "a1", "a2", "b1", "b2", "b3", "c1", "c2", "c3"], 5);
}

#[test]
fn one_wrong_process_is_found_on_one_machine_or_two() {
    assert_found(&["a1", "a1", "a1"], 1);
    assert_found(&["a1", "a1", "a2"], 1);
    assert_found(&["a1", "a1", "a1", "a1", "a1", "a1", "a2", "a2", "a2", "a2", "a2", "a2"], 1);
}

#[test]
fn two_machines_that_differ_tie_whatever_their_sizes_and_though_one_leaves() {
    let h = &mut fleet_on(&["a1", "a1", "a1", "a1", "a1", "a1", "a2"]);
    let is_wrong = |server, input| server < 6 && input % 2 == 1;
    serve(h, 10_000, is_wrong);
    assert_eq!((serve(h, 300, is_wrong).doubled, h.contradicted.len()), (0, 0));

    let disputed = h.accused.len();
    list(h, &Vec::from_iter((0..6).map(|it| (it, "a1"))), Fences::default());
    serve(h, 2000, is_wrong);
    assert_eq!(h.accused.len(), disputed, "the large machine cleared itself");
}

#[test]
fn the_servers_of_a_machine_that_leaves_during_a_vote_are_no_majority() {
    let is_wrong = |server, _| server < 2;
    for answered in 1..16 {
        let h = &mut fleet_on(&["a1", "a1", "a2", "a2"]);
        serve(h, 1000, is_wrong);
        for turn in 0..answered + 8 {
            if turn == answered {
                list(h, &[(2, "a2"), (3, "a2")], Fences::default());
            }
            let give_up_at = h.now_ms() + 6000;
            while h.sent.is_empty() && h.now_ms() < give_up_at {
                h.run_until(h.now_ms() + 10, &[]);
            }
            if let Some(sent) = h.sent.pop() {
                let output = sent.job.input * (1 + i64::from(is_wrong(sent.server, 0)));
                h.reply(&sent, sent.job.bundle, output);
            }
        }
        assert_eq!(h.contradicted, [0; 0], "{answered}");
    }
}

#[test]
fn another_machine_at_its_address_serves_and_does_not_clear_an_outvoted_server() {
    let (h, _) = &mut contradicted(5, Some(CPU), ODD);
    let with = |more: &[(usize, &'static str)]| {
        [&[(0, "a0"), (1, "a1"), (3, "a3"), (4, "a4")], more].concat()
    };
    list(h, &with(&[(ODD, "a-wrong")]), Fences::default());
    h.restart(ODD);
    // The old lease outlasts its server.
    let accused = h.accused.clone();
    let stored = Fences { accused: accused.clone(), ..Fences::default() };
    list(h, &with(&[(ODD, "a-wrong"), (ODD, "a-sound")]), stored);
    serve(h, 500, |_, _| false);
    list(h, &with(&[(ODD, "a-sound")]), Fences::default());
    assert_eq!(serve(h, 500, |_, _| false), right_from(5));
    assert_eq!(h.accused, accused);
}

#[test]
fn lost_connections_fence_nobody() {
    let (h, _) = &mut contradicted(5, Some(CPU), ODD);
    for _ in 0..5 {
        h.end_reloads();
        while h.sent.pop().is_none() {
            h.run_until(h.now_ms() + 100, &[]);
            assert_eq!(h.failed, []);
        }
        h.handle(Event::LinkDown(h.link_to(ODD)));
    }
    serve(h, 6100, |_, _| false);
    assert_eq!(serve(h, 100, |_, _| false), right_from(5));
}

#[test]
fn a_machines_other_servers_do_not_settle_its_tie_while_its_rival_is_away() {
    let (h, is_wrong) = (&mut fleet_on(&["a1", "a2", "a1", "a1", "a1", "a1"]), |it, _| it != 1);
    list(h, &[(0, "a1"), (1, "a2")], Fences::default());
    serve(h, 1000, is_wrong);
    assert!(!h.accused.is_empty());
    list(h, &[0, 2, 3, 4, 5].map(|it| (it, "a1")), Fences::default());
    serve(h, 20_000, is_wrong);
    assert!(h.accused.iter().all(|it| matches!(it.verdict, Verdict::Disputed { .. })));
    assert!(h.accused.iter().any(|it| it.culprit.server == ServerId::of("0")));
}
