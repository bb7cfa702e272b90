//! Jobs that hold several lanes.

use std::time::Duration;

use tailcut_core::Code;
use tailcut_core::frontend::{Event, Health, Policy};
use tailcut_core::protocol::{Sharing, Update};

use crate::harness::{Harness, Sent};

const SERVERS: usize = 5;

fn fleet_of_four_lanes() -> Harness {
    let mut h = Harness::new(Policy::Resend, SERVERS, SERVERS);
    for server in 0..SERVERS {
        let bundles = vec![h.versions[0].digest()];
        h.tell(h.link_to(server), Update::Serving { lanes: 4, bundles });
    }
    h
}

/// One query at a time, for a model that takes 40 ms over the lanes that `lanes_of` gives its job.
/// The `narrow` server cannot share a job. Returns the jobs.
fn serve(h: &mut Harness, narrow: Option<usize>, lanes_of: impl Fn(&Sent) -> u8) -> Vec<Sent> {
    let one = |_| {
        let input = h.now_ms() as i64;
        h.query(input);
        let sent = h.sent.pop().unwrap();
        let widest = if narrow == Some(sent.server) { 1 } else { 4 };
        let lanes = lanes_of(&sent).min(widest);
        let ran = Duration::from_millis(40) / lanes.into();
        h.run_until(h.now_ms() + ran.as_millis() as u64, &[]);
        let (job, bundle, (queued, ran_on)) = (sent.job.id, sent.job.bundle, Default::default());
        let sharing = Sharing::new(widest, lanes.into(), lanes.into());
        h.tell(
            sent.link,
            Update::Done { job, bundle, output: input, queued, ran, ran_on, sharing },
        );
        std::mem::take(&mut h.sent).iter().for_each(|copy| h.turn_away(copy));
        sent
    };
    (0..200).map(one).collect()
}

#[test]
fn a_job_holds_the_lanes_that_its_deadline_calls_for_and_more_when_it_is_sent_again() {
    let h = &mut fleet_of_four_lanes();
    assert_eq!(serve(h, None, |it| it.job.width).last().unwrap().job.width, 2);
    h.query_with(1, |query| query.deadline = query.deadline + Duration::from_millis(100));
    assert_eq!(h.jobs(1)[0].job.width, 1);
    h.query(2);
    h.run_until(h.now_ms() + 39, &[]);
    h.jobs(2).iter().for_each(|it| h.handle(Event::LinkDown(it.link)));
    assert_eq!(h.jobs(2).last().unwrap().job.width, 4);
}

#[test]
fn a_patient_query_does_not_make_the_model_seem_slower_to_hasty_ones() {
    let h = &mut fleet_of_four_lanes();
    serve(h, None, |it| it.job.width);
    h.query_with(1, |query| query.deadline = query.deadline + Duration::from_secs(10));
    let (bundle, [hasty, patient]) =
        (h.versions[0].digest(), [60, 10_000].map(Duration::from_millis));
    let least = |allowed| h.frontend.least_times(bundle, allowed).unwrap().exact.as_millis();
    let usual = |allowed| h.frontend.service_time_within(bundle, allowed).unwrap().as_millis();
    assert!(least(hasty) <= 22 && usual(hasty) <= 22);
    assert!(least(patient) >= 36 && usual(patient) >= 36);
}

#[test]
fn lanes_that_some_servers_lend_make_no_other_look_slow_and_no_model_look_quick() {
    let h = &mut fleet_of_four_lanes();
    let jobs = serve(h, None, |it| if it.server > 0 { 4 } else { it.job.width });
    assert_eq!(jobs.last().unwrap().job.width, 2);
    assert!(h.frontend.status().servers.iter().all(|it| it.1 == Health::Healthy));
}

#[test]
fn a_server_that_cannot_share_gets_no_wide_job_while_others_are_idle_and_is_not_blamed() {
    let h = &mut fleet_of_four_lanes();
    let jobs = serve(h, Some(0), |it| it.job.width);
    assert!(jobs[100..].iter().all(|it| it.server > 0 && it.job.width == 2));
    assert!(h.frontend.status().servers.iter().all(|it| it.1 == Health::Healthy));
}
