//! Servers that are paused, or frozen by the input, while they have a rehearing's job.

use tailcut_core::frontend::Event;

use crate::confessions::evidence;
use crate::harness::{Harness, Outcome, Sent};
use crate::parole::start;
use crate::verdicts::{end_jobs, list, serve};

const CULPRIT: usize = 2;

fn beside_a_parolee(servers: usize) -> Harness {
    let mut h = start(&Vec::from_iter(0..servers), &[(CULPRIT, evidence(0))]);
    h.query(1);
    h
}

/// The job that a juror is sent within so many seconds. Jurors that are `spared` answer theirs.
fn next_job(h: &mut Harness, seconds: u64, spared: &[usize]) -> Option<Sent> {
    for _ in 0..10 * seconds {
        while let Some(sent) = h.sent.pop() {
            let is_spared = sent.server == CULPRIT || spared.contains(&sent.server);
            if sent.job.input == evidence(0) && !is_spared {
                return Some(sent);
            }
            h.complete(&sent);
        }
        h.pause(99);
        h.run_until(h.now_ms() + 1, &[]);
    }
    None
}

/// The server says nothing until its link is cut.
fn fall_silent(h: &mut Harness, sent: &Sent) {
    while h.disconnected.iter().all(|it| it.0 != sent.link) {
        h.run_until(h.now_ms() + 1, &[sent.link]);
    }
    h.run_until(h.now_ms() + 100, &[]);
}

/// A frontend whose first juror, which is none of those `spared`, has fallen silent.
fn after_a_silence(spared: &[usize]) -> Harness {
    let mut h = beside_a_parolee(9);
    let sent = next_job(&mut h, 5, spared).unwrap();
    fall_silent(&mut h, &sent);
    h
}

fn is_served(h: &mut Harness) -> bool {
    h.query(evidence(0));
    end_jobs(h, |_, _| false);
    h.outcome(evidence(0)) == Some(&Outcome::Exact(evidence(0)))
}

/// Whether a wrongly acquitted server is outvoted soon, if this befell the first jurors to be asked.
fn is_outvoted_after(jurors: usize, mishap: impl Fn(&mut Harness, &Sent)) -> bool {
    let h = &mut beside_a_parolee(3);
    for _ in 0..jurors {
        let sent = next_job(h, 10, &[]).unwrap();
        mishap(h, &sent);
    }
    list(h, &Vec::from_iter(2..7));
    serve(h, 200, |server, input| (server, input) == (CULPRIT, evidence(0)));
    h.charges == [(CULPRIT, evidence(0))]
}

#[test]
fn a_paused_juror_or_two_put_off_no_rehearing_for_long() {
    assert!(is_outvoted_after(1, fall_silent) && is_outvoted_after(2, fall_silent));
}

/// That is just what an input that has turned harmful looks like.
#[test]
#[should_panic(expected = "it still answers")]
fn known_issue_nor_does_a_juror_that_is_killed_or_a_third_that_is_paused() {
    let kill = |h: &mut Harness, sent: &Sent| h.handle(Event::LinkDown(sent.link));
    assert!(is_outvoted_after(1, kill) || is_outvoted_after(3, fall_silent), "it still answers");
}

#[test]
fn one_paused_juror_is_one_strike_however_many_frontends_asked_it() {
    let suspects = Vec::from_iter((0..8).flat_map(|_| after_a_silence(&[]).shared));
    assert_eq!(suspects.len(), 8);
    let h = &mut after_a_silence(&[]);
    h.handle(Event::Suspects(suspects));
    assert!(is_served(h));
}

/// They cannot tell that from one that was restarted, and ended again by each of them.
#[test]
#[should_panic(expected = "it is in quarantine")]
fn known_issue_so_is_one_that_is_killed_while_it_has_all_their_jobs() {
    let suspects = (0..3).flat_map(|_| {
        let mut h = beside_a_parolee(9);
        let sent = next_job(&mut h, 5, &[]).unwrap();
        h.handle(Event::LinkDown(sent.link));
        h.run_until(h.now_ms() + 100, &[]);
        h.shared
    });
    let h = &mut beside_a_parolee(9);
    h.handle(Event::Suspects(suspects.collect()));
    assert!(is_served(h), "it is in quarantine");
}

#[test]
fn it_takes_three_silent_jurors_to_put_an_input_in_quarantine() {
    let spared: [&[usize]; 3] = [&[], &[0], &[0, 1]];
    for jurors in [2, 3] {
        let others = spared[..jurors].iter().flat_map(|it| after_a_silence(it).shared);
        let h = &mut after_a_silence(&[]);
        h.handle(Event::Suspects(others.collect()));
        assert_eq!(is_served(h), jurors < 3);
    }
}

#[test]
fn an_input_that_freezes_servers_has_three_in_five_minutes_though_others_answer_it() {
    for spared in [&[][..], &[0]] {
        let (h, mut frozen) = (&mut beside_a_parolee(5), 0);
        while let Some(sent) = next_job(h, 290, spared) {
            fall_silent(h, &sent);
            frozen += 1;
            assert!(frozen <= 3);
        }
        assert_eq!(frozen, 3);
    }
}
