//! Acquittals that a server may not have heard, because its link was lost.

use tailcut_core::frontend::Event;

use crate::confessions::{confess, confess_on, evidence, link_to};
use crate::harness::Harness;
use crate::verdicts::{fleet, in_service, serve};

/// It has outvoted server 4 on so many inputs, and acquitted it on them. A lost verdict keeps the
/// server out, so nothing shows that it has heard.
fn has_acquitted(inputs: usize) -> (Harness, Vec<i64>) {
    let mut h = fleet(5);
    h.keeps_evidence = true;
    confess(&mut h, 4);
    for _ in 0..inputs {
        serve(&mut h, 10, |server, _| server == 4);
        serve(&mut h, 110, is_rare);
    }
    assert_eq!((std::mem::take(&mut h.acquitted).len(), h.charges.len()), (inputs, 1));
    let inputs = h.past_charges.iter().map(|it| it.1).collect();
    (h, inputs)
}

fn is_rare(server: usize, input: i64) -> bool {
    (server, input) == (4, evidence(4))
}

#[test]
fn each_of_several_is_sent_again() {
    let (h, _) = &mut has_acquitted(2);
    h.handle(Event::LinkDown(link_to(h, 4)));
    serve(h, 300, is_rare);
    assert_eq!(h.acquitted, [4, 4]);
}

#[test]
fn one_that_is_sent_again_ends_no_later_charge() {
    let (h, inputs) = &mut has_acquitted(1);
    // Another frontend outvotes it on that input again, and stops.
    h.past_charges.clear();
    confess_on(h, 4, inputs[0]);
    h.handle(Event::LinkDown(link_to(h, 4)));
    let is_wrong = |server, input| (server, input) == (4, inputs[0]);
    for _ in 0..1000 {
        serve(h, 1, is_wrong);
        assert!(h.charges.contains(&(4, inputs[0])), "it was let back");
    }

    assert_eq!(in_service(h, is_wrong), 4);
}
