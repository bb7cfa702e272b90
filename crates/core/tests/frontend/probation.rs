//! What becomes of a server that has been outvoted. Here it heeds no dispute, like an older release.

use tailcut_core::Code;
use tailcut_core::frontend::{Claim, Event, LinkId, Policy, ServerId};
use tailcut_core::protocol::{Tag, Update};

use crate::harness::{Harness, LANES, Outcome};

const ODD: usize = 3;

fn fleet() -> Harness {
    let mut h = Harness::new(Policy::Plain, 5, 5);
    h.shows_checks = true;
    h
}

fn link_of_odd(h: &Harness) -> LinkId {
    *h.servers.iter().rfind(|(_, server)| **server == ODD).unwrap().0
}

/// Ends every job. The odd server doubles the inputs that it is wrong on.
fn end_jobs(h: &mut Harness, is_wrong: impl Fn(i64) -> bool) {
    while let Some(sent) = h.sent.pop() {
        let factor = if sent.server == ODD && is_wrong(sent.job.input) { 2 } else { 1 };
        h.reply(&sent, sent.job.bundle, factor * sent.job.input);
    }
}

/// What clients got for so many queries, one each 10 ms: the wrong answers, and the odd server's.
fn serve(h: &mut Harness, queries: usize, is_wrong: impl Fn(i64) -> bool) -> (usize, usize) {
    let (mut wrong, mut of_odd) = (0, 0);
    for _ in 0..queries {
        let input = 1000 + h.outcomes.len() as i64;
        h.query(input);
        of_odd += h.jobs(input).iter().filter(|it| it.server == ODD).count();
        end_jobs(h, &is_wrong);
        assert!(matches!(h.outcome(input), Some(Outcome::Exact(_))));
        wrong += usize::from(h.outcome(input) != Some(&Outcome::Exact(input)));
        h.pause(9);
        h.run_until(h.now_ms() + 1, &[]);
        end_jobs(h, &is_wrong);
    }
    (wrong, of_odd)
}

/// Returns the input that it was outvoted on.
fn outvote(h: &mut Harness) -> i64 {
    while h.outvoted.is_empty() {
        serve(h, 1, |_| true);
    }
    *h.outcomes.last_key_value().unwrap().0
}

#[test]
fn an_outvoted_server_that_is_still_wrong_answers_no_client_however_it_comes_back() {
    let h = &mut fleet();
    outvote(h);
    assert_eq!(serve(h, 500, |_| true), (0, 0), "it stayed in service");
    for bundles in [vec![], vec![h.versions[0].digest()]] {
        h.tell(link_of_odd(h), Update::Serving { lanes: LANES, bundles });
    }
    h.outvoted.clear();
    assert_eq!(serve(h, 500, |_| true), (0, 0), "it paused");
    assert!(!h.outvoted.is_empty() && h.outvoted.iter().all(|&server| server == ODD));
    h.handle(Event::LinkDown(link_of_odd(h)));
    assert_eq!(serve(h, 500, |_| true), (0, 0), "it was restarted");
}

#[test]
fn it_serves_again_once_it_is_right_on_the_very_input_and_on_others() {
    let h = &mut fleet();
    let evidence = outvote(h);
    assert_eq!(serve(h, 1000, |input| input == evidence), (0, 0));
    assert_eq!(serve(h, 1000, |input| input != evidence && input % 50 == 0), (0, 0));
    let (wrong, of_odd) = serve(h, 1000, |_| false);
    assert!(wrong == 0 && of_odd > 0 && h.shared.is_empty());
}

#[test]
fn the_outputs_that_it_still_owes_are_not_used() {
    let h = &mut fleet();
    let mut owed = None;
    while owed.is_none() {
        let input = -1 - h.outcomes.len() as i64;
        h.query_with(input, |query| {
            (query.input, query.deadline) =
                (7, query.deadline + std::time::Duration::from_secs(60));
        });
        owed = h.sent.pop_if(|sent| sent.server == ODD).map(|sent| (input, sent));
        end_jobs(h, |_| false);
    }
    let accuser = &mut fleet();
    outvote(accuser);
    h.handle(Event::Suspects(accuser.shared.clone()));
    let (client, sent) = owed.unwrap();
    h.reply(&sent, sent.job.bundle, 14);
    end_jobs(h, |_| true);
    assert_eq!(h.outcome(client), Some(&Outcome::Exact(7)));
}

#[test]
fn other_frontends_shun_it_too_though_its_accuser_should_die() {
    let (accuser, h) = (&mut fleet(), &mut fleet());
    let evidence = outvote(accuser);
    h.handle(Event::Suspects(accuser.shared.clone()));
    assert_eq!(serve(h, 500, |input| input == evidence).1, 0);

    let h = &mut fleet();
    h.handle(Event::Suspects(accuser.shared.clone()));
    h.handle(Event::Suspects(Vec::new()));
    assert_eq!(serve(h, 500, |_| true), (0, 0));
    assert!(serve(h, 500, |_| false).1 > 0);
}

#[test]
fn a_server_that_tolerates_the_difference_is_not_shunned() {
    let h = &mut fleet();
    h.tell(link_of_odd(h), Update::Tolerates(0.6));
    serve(h, 20_000, |_| true);
    assert!(h.frontend.status().stats.checks.differed > 0 && h.shared.is_empty());
    assert!(serve(h, 100, |_| true).1 > 0);
}

#[test]
fn a_server_that_two_wrong_ones_have_outvoted_is_let_back() {
    let h = &mut fleet();
    while h.outvoted.is_empty() {
        let input = 1000 + h.outcomes.len() as i64;
        h.query(input);
        while let Some(sent) = h.sent.pop() {
            h.reply(&sent, sent.job.bundle, if sent.server == ODD { input } else { 2 * input });
        }
    }
    assert!(serve(h, 500, |_| false).1 > 0);
}

/// Collects a wrong output from the odd server, and returns whether the client got it.
fn collect_wrong(h: &mut Harness, is_wrong: bool) -> bool {
    let (input, tag) = (1000 + h.outcomes.len() as i64, Tag([7; 16]));
    let servers = [ServerId::of(&ODD.to_string())].into_iter().collect();
    h.query_with(input, |query| query.claim = Some(Claim { tag, servers }));
    let (link, found) =
        (h.asked_to_collect.pop().unwrap(), Some((h.versions[0].digest(), 2 * input)));
    h.tell(link, Update::Collected { tag, found });
    end_jobs(h, |_| is_wrong);
    h.outcome(input) != Some(&Outcome::Exact(input))
}

#[test]
fn a_server_whose_collected_outputs_are_wrong_is_found_and_shunned() {
    let h = &mut fleet();
    assert_eq!((0..2000).filter(|_| collect_wrong(h, true)).count(), 1000);
    assert_eq!(serve(h, 200, |_| true), (0, 0));
    assert!(h.outvoted.contains(&ODD));
}

#[test]
fn a_receipt_that_finds_another_inputs_output_makes_no_server_pause() {
    let h = &mut fleet();
    (0..1000).for_each(|_| _ = collect_wrong(h, false));
    assert!(serve(h, 500, |_| false).1 > 0 && h.outvoted.is_empty());
}
