mod lending;
mod tenants;
mod yielding;

use super::*;
use crate::Role;
use crate::protocol::{QUEUED_PER_LANE, RecheckId, ToFrontend};

const BUNDLE: Digest = Digest([1; 32]);
const OTHER: Digest = Digest([2; 32]);
const PEER: PeerId = PeerId(0);
/// The frontend's clock is an hour ahead of the server's.
const SKEW_MS: u64 = 3_600_000;

fn at(ms: u64) -> Time {
    Time::ZERO + Duration::from_millis(ms)
}

fn server(lanes: u16) -> Server<u64, ()> {
    connected(Server::new(lanes))
}

fn connected(mut server: Server<u64, ()>) -> Server<u64, ()> {
    server.handle(Event::Serving(vec![BUNDLE, OTHER]), at(0));
    server.handle(Event::Connected(PEER), at(0));
    assert_eq!(drain(&mut server, 0), ["serving"]);
    server
}

fn run(id: u64, sent_ms: u64, start_by_ms: u64) -> Event<u64, ()> {
    let job = Job {
        id: JobId(id),
        bundle: BUNDLE,
        role: Role::Model,
        input: id,
        sent_at: at(SKEW_MS + sent_ms),
        start_by: at(SKEW_MS + start_by_ms),
        patience: Duration::MAX,
        width: 1,
        borrows_at: None,
        tenant_millilanes: 0,
        displaces: false,
        extra: false,
        priority: Priority::LIVE,
        heartbeat: Some(Duration::from_millis(50)),
        quiet: Duration::ZERO,
        cpu_only: false,
        tenant: 0,
        keep: None,
    };
    Event::Message { peer: PEER, message: ToServer::Run(job) }
}

fn finished() -> Event<u64, ()> {
    Event::Finished { lane: 0, result: Ok((BUNDLE, ())), ran_on: Default::default() }
}

fn drain(server: &mut Server<u64, ()>, ms: u64) -> Vec<String> {
    let describe = |action| match action {
        Action::Start { input, .. } => format!("start {input}"),
        Action::Resize { lane, lanes } => format!("lane {lane} has {lanes}"),
        Action::Stop { lane } => format!("stop lane {lane}"),
        Action::Send { message, .. } => match message.update {
            Update::Serving { .. } => "serving".into(),
            Update::Done { job, .. } => format!("done {}", job.0),
            Update::Dropped { job, why } => format!("{why:?} {}", job.0),
            Update::Collected { found: Some(_), .. } => "collected".into(),
            Update::Collected { found: None, .. } => "not found".into(),
            Update::Heartbeat => "heartbeat".into(),
            Update::Class(class) => format!("class {}", class.id),
            Update::Rechecking(_) => "rechecking".into(),
            Update::FailedRecheck(_, id) => format!("failed {}", id.0),
            Update::Tolerates(distance) => format!("tolerates {distance}"),
            other => format!("{other:?}"),
        },
    };
    std::iter::from_fn(|| server.poll_action(at(ms))).map(describe).collect()
}

#[test]
fn every_frontend_hears_of_its_class_and_its_rechecks_before_its_bundles() {
    let mut server = server(1).of_class(Class { id: 5, ..Class::new(false, true) });
    let rechecks = Rechecks { running: vec![BUNDLE], failed: vec![(OTHER, RecheckId(7))] };
    server.handle(Event::Rechecks(rechecks), at(0));
    server.handle(Event::Serving(vec![]), at(0));
    assert_eq!(drain(&mut server, 0), ["rechecking", "failed 7", "serving"]);
    server.handle(Event::Connected(PeerId(1)), at(0));
    assert_eq!(drain(&mut server, 0), ["class 5", "rechecking", "failed 7", "serving"]);
}

#[test]
fn a_job_that_cannot_wait_passes_those_with_far_more_time_though_they_fill_the_queue() {
    for mut server in [server(1), connected(Server::with_batches(1))] {
        server.handle(run(0, 0, 100), at(0));
        drain(&mut server, 0);
        server.handle(finished(), at(20));
        for id in 100..400 {
            server.handle(run(id, 20, 60_000), at(20));
            drain(&mut server, 20);
        }
        assert_eq!(server.passing(at(20)).unwrap().wait, Duration::from_millis(20));
        for (id, start_by_ms) in [(1, 60), (2, 2000), (3, 60), (4, 60), (5, 50_000)] {
            server.handle(run(id, 20, start_by_ms), at(20));
        }
        assert_eq!(drain(&mut server, 20), ["Busy 4", "Busy 5"]);
        let order = [40, 60, 80, 100].map(|ms| {
            server.handle(finished(), at(ms));
            drain(&mut server, ms).remove(0)
        });
        assert_eq!(order, ["start 1", "start 3", "start 2", "start 101"]);
    }
}

#[test]
fn an_urgent_job_passes_patient_ones_though_a_check_behind_them_is_about_to_expire() {
    let mut server = server(1);
    server.handle(run(0, 0, 100), at(0));
    drain(&mut server, 0);
    server.handle(finished(), at(20));
    drain(&mut server, 20);
    (100..120).for_each(|id| server.handle(run(id, 20, 60_000), at(20)));
    let Event::Message { peer, message: ToServer::Run(job) } = run(1, 20, 1020) else {
        unreachable!()
    };
    let message = ToServer::Run(Job { extra: true, ..job });
    server.handle(Event::Message { peer, message }, at(20));
    server.handle(run(2, 1000, 1040), at(1000));
    assert_eq!(drain(&mut server, 1000), ["start 2"]);
}

#[test]
fn work_that_expired_or_was_cancelled_during_a_freeze_never_starts() {
    let mut server = server(4);
    server.handle(run(1, 0, 20), at(0));
    assert_eq!(drain(&mut server, 0), ["start 1"]);

    server.handle(run(2, 10, 30), at(500));
    server.handle(run(3, 490, 510), at(500));
    server.handle(run(4, 495, 515), at(500));
    server.handle(Event::Message { peer: PEER, message: ToServer::Cancel(JobId(3)) }, at(500));
    assert_eq!(drain(&mut server, 500), ["start 4", "Busy 2", "Cancelled 3"]);
}

#[test]
fn only_a_redundant_job_that_is_far_from_its_end_is_stopped() {
    for (extra, ms, is_stopped) in [(true, 25, true), (true, 38, false), (false, 25, false)] {
        let mut server = server(1).on_cores(true);
        server.handle(run(1, 0, 100), at(0));
        drain(&mut server, 0);
        server.handle(finished(), at(20));
        let Event::Message { peer, message: ToServer::Run(job) } = run(2, 20, 100) else {
            unreachable!()
        };
        server
            .handle(Event::Message { peer, message: ToServer::Run(Job { extra, ..job }) }, at(20));
        server.handle(run(3, 20, 100), at(20));
        drain(&mut server, 20);
        let cancel = || Event::Message { peer, message: ToServer::Cancel(JobId(2)) };
        server.handle(cancel(), at(ms));
        assert_eq!(drain(&mut server, ms) == ["stop lane 0"], is_stopped);

        // The lane's next job is not stopped in its place.
        server.handle(cancel(), at(ms));
        server.handle(finished(), at(ms));
        assert_eq!(drain(&mut server, ms), ["start 3", "done 2"]);
    }
}

#[test]
fn a_frontend_hears_of_the_others_jobs_unless_they_are_too_quick_to_be_worth_it() {
    for (ms, reports) in [(20, 1), (1, 0)] {
        let mut server = server(1).on_cores(true);
        server.handle(run(1, 0, 100), at(0));
        drain(&mut server, 0);
        let peer = PeerId(1);
        server.handle(Event::Connected(peer), at(0));
        let run = |id, ms| match run(id, ms, 1000) {
            Event::Message { message, .. } => Event::Message { peer, message },
            other => other,
        };
        server.handle(run(2, 0), at(0));
        for end in [ms, 2 * ms] {
            server.handle(finished(), at(end));
            drain(&mut server, end);
        }
        for (event, ms) in [(run(3, 50), 50), (finished(), 50 + ms)] {
            server.handle(event, at(ms));
            let said = drain(&mut server, ms);
            assert_eq!(said.iter().filter(|it| *it == "heartbeat").count(), reports);
        }
    }
}

#[test]
fn a_job_that_cannot_start_in_time_is_turned_away_at_once() {
    let mut server = server(1);
    server.handle(run(1, 0, 5), at(0));
    drain(&mut server, 0);
    server.handle(finished(), at(30));
    server.handle(run(2, 30, 35), at(30));
    assert_eq!(drain(&mut server, 30), ["start 2", "done 1"]);

    server.handle(run(3, 40, 45), at(40));
    server.handle(run(4, 40, 65), at(40));
    assert_eq!(drain(&mut server, 40), ["Busy 3"]);
    server.handle(finished(), at(60));
    assert_eq!(drain(&mut server, 60), ["start 4", "done 2"]);
}

#[test]
fn a_queued_job_outwaits_an_inference_that_runs_a_little_long_but_not_one_that_stalls() {
    for (ends_ms, expected) in [(70, ["start 3", "done 2"]), (90, ["Busy 3", "done 2"])] {
        let mut server = server(1);
        server.handle(run(1, 0, 5), at(0));
        drain(&mut server, 0);
        server.handle(finished(), at(30));
        server.handle(run(2, 30, 35), at(30));
        drain(&mut server, 30);

        let mut event = run(3, 55, 200);
        if let Event::Message { message: ToServer::Run(job), .. } = &mut event {
            job.patience = Duration::from_millis(8);
        }
        server.handle(event, at(55));
        server.handle(Event::Tick, at(ends_ms));
        server.handle(finished(), at(ends_ms));
        assert_eq!(drain(&mut server, ends_ms), expected);
    }
}

#[test]
fn a_smaller_job_goes_first_and_counts_as_the_query_that_it_stands_in_for() {
    let smaller = |id, ms| {
        let mut event = run(id, ms, 500);
        if let Event::Message { message: ToServer::Run(job), .. } = &mut event {
            job.role = Role::Parity(crate::SizeId(0));
        }
        event
    };
    let mut server = server(1);
    for (event, from_ms, to_ms) in [(run(1, 0, 500), 0, 30), (smaller(2, 30), 30, 40)] {
        server.handle(event, at(from_ms));
        drain(&mut server, from_ms);
        server.handle(finished(), at(to_ms));
    }
    assert_eq!(server.demand(), Duration::from_millis(60));

    server.handle(run(3, 40, 500), at(40));
    drain(&mut server, 40);
    server.handle(run(4, 41, 500), at(41));
    server.handle(smaller(5, 42), at(42));
    server.handle(finished(), at(70));
    assert_eq!(drain(&mut server, 70), ["start 5", "done 3"]);
}

#[test]
fn a_new_versions_first_smaller_job_goes_before_the_old_versions_queries() {
    let mut server = server(1);
    server.handle(run(1, 0, 500), at(0));
    drain(&mut server, 0);
    server.handle(finished(), at(30));
    server.handle(run(2, 30, 500), at(30));
    drain(&mut server, 30);

    server.handle(run(3, 31, 500), at(31));
    let mut smaller = run(4, 32, 500);
    if let Event::Message { message: ToServer::Run(job), .. } = &mut smaller {
        (job.bundle, job.role) = (OTHER, Role::Parity(crate::SizeId(0)));
    }
    server.handle(smaller, at(32));
    server.handle(finished(), at(60));
    assert_eq!(drain(&mut server, 60), ["start 4", "done 2"]);
}

#[test]
fn a_batch_is_of_one_model_and_nothing_starts_until_it_has_ended() {
    let mut server = connected(Server::with_batches(2));
    server.handle(run(1, 0, 100), at(0));
    assert_eq!(drain(&mut server, 0), ["start 1"]);
    for id in 2..=5 {
        let mut event = run(id, 1, 100);
        if let (3, Event::Message { message: ToServer::Run(job), .. }) = (id, &mut event) {
            job.bundle = OTHER;
        }
        server.handle(event, at(1));
    }
    assert_eq!(drain(&mut server, 1), [""; 0]);

    server.handle(finished(), at(20));
    assert_eq!(drain(&mut server, 20), ["start 2", "start 4", "done 1"]);
    server.handle(finished(), at(40));
    assert_eq!(drain(&mut server, 40), ["done 2"]);
    server.handle(
        Event::Finished { lane: 1, result: Ok((BUNDLE, ())), ran_on: Default::default() },
        at(40),
    );
    assert_eq!(drain(&mut server, 40), ["start 3", "done 4"]);

    // A lane is free, but not the device.
    server.handle(run(6, 41, 50), at(41));
    assert_eq!(drain(&mut server, 41), ["Busy 6"]);
}

#[test]
fn the_queue_is_bounded_however_patient_its_jobs_are() {
    let mut server = server(1);
    for id in 0..=QUEUED_PER_LANE as u64 {
        server.handle(run(id, 0, 1_000_000), at(0));
    }
    assert_eq!(drain(&mut server, 0), ["start 0".to_owned(), format!("Busy {QUEUED_PER_LANE}")]);
}

#[test]
fn a_server_sends_heartbeats_only_while_it_holds_a_job() {
    let mut server = server(1);
    assert_eq!(server.next_tick(), None);
    server.handle(run(1, 0, 5), at(0));
    drain(&mut server, 0);
    assert_eq!(server.next_tick(), Some(at(50)));
    server.handle(Event::Tick, at(50));
    server.handle(finished(), at(70));
    assert_eq!(drain(&mut server, 70), ["heartbeat", "done 1"]);
    assert_eq!(server.next_tick(), None);
}

#[test]
fn a_quiet_job_gets_one_heartbeat_and_no_more_until_it_is_overdue() {
    let mut server = server(1);
    let Event::Message { peer, message: ToServer::Run(job) } = run(1, 0, 5) else { panic!() };
    let message = ToServer::Run(Job { quiet: Duration::from_millis(300), ..job });
    server.handle(Event::Message { peer, message }, at(0));
    drain(&mut server, 0);
    for due_ms in [50, 300, 350] {
        assert_eq!(server.next_tick(), Some(at(due_ms)));
        server.handle(Event::Tick, at(due_ms));
        assert_eq!(drain(&mut server, due_ms), ["heartbeat"]);
    }
}

#[test]
fn a_heartbeat_that_is_nearly_due_leaves_with_other_work() {
    let mut server = server(4);
    server.handle(run(1, 0, 5), at(0));
    drain(&mut server, 0);
    server.handle(run(2, 30, 35), at(30));
    server.handle(Event::Tick, at(30));
    assert_eq!(drain(&mut server, 30), ["start 2"]);
    server.handle(run(3, 45, 50), at(45));
    server.handle(Event::Tick, at(45));
    assert_eq!(drain(&mut server, 45), ["start 3", "heartbeat"]);
    assert_eq!(server.next_tick(), Some(at(95)));
}

#[test]
fn a_frontend_whose_clock_stood_still_is_soon_served_again() {
    let mut server = server(4);
    server.handle(run(1, 0, 20), at(0));
    drain(&mut server, 0);

    // Its machine was suspended for a second, which its monotonic clock did not count.
    for (id, sent, expected) in [(2, 10, "Busy 2"), (3, 310, "start 3"), (4, 320, "start 4")] {
        server.handle(run(id, sent, sent + 20), at(1000 + sent));
        assert_eq!(drain(&mut server, 1000 + sent), [expected]);
    }
}

#[test]
fn one_freeze_after_another_does_not_pass_for_a_clock_that_stood_still() {
    let mut server = server(4);
    server.handle(run(1, 0, 20), at(0));
    drain(&mut server, 0);
    for (id, sent, woke) in [(2, 10, 1000), (3, 1010, 1500), (4, 1510, 4000)] {
        server.handle(run(id, sent, sent + 20), at(woke));
        assert_eq!(drain(&mut server, woke), [format!("Busy {id}")]);
    }
}

/// A job whose output is to be kept until `until_ms`.
fn run_kept(id: u64, sent_ms: u64, until_ms: u64) -> Event<u64, ()> {
    let Event::Message { peer, message: ToServer::Run(job) } = run(id, sent_ms, until_ms) else {
        unreachable!()
    };
    let keep = Some(Keep { tag: tag(id), until: at(SKEW_MS + until_ms), owner: 0 });
    Event::Message { peer, message: ToServer::Run(Job { keep, heartbeat: None, ..job }) }
}

fn tag(id: u64) -> Tag {
    Tag(u128::from(id).to_le_bytes())
}

fn collect(server: &mut Server<u64, ()>, peer: u64, id: u64, ms: u64) -> Vec<String> {
    let message = ToServer::Collect(tag(id));
    server.handle(Event::Message { peer: PeerId(peer), message }, at(ms));
    drain(server, ms)
}

#[test]
fn a_kept_output_is_handed_out_once_to_its_own_tag_and_not_after_its_deadline() {
    let mut server = server(1);
    for id in [1, 2] {
        server.handle(run_kept(id, 0, 60), at(0));
        drain(&mut server, 0);
        server.handle(finished(), at(0));
        drain(&mut server, 0);
    }
    assert_eq!(collect(&mut server, 0, 3, 50), ["not found"]);
    assert_eq!(collect(&mut server, 0, 1, 50), ["collected"]);
    assert_eq!(collect(&mut server, 0, 1, 50), ["not found"]);
    assert_eq!(collect(&mut server, 0, 2, 61), ["not found"]);
}

#[test]
fn a_version_that_leaves_service_takes_its_kept_outputs_with_it() {
    let mut server = server(1);
    server.handle(run_kept(1, 0, 60), at(0));
    drain(&mut server, 0);
    server.handle(finished(), at(0));
    server.handle(Event::Serving(vec![OTHER]), at(0));
    drain(&mut server, 0);
    assert_eq!(collect(&mut server, 0, 1, 50), ["not found"]);
}

#[test]
fn a_dead_frontends_jobs_run_on_for_the_first_that_comes_for_them() {
    let mut server = server(1);
    [1, 2].into_iter().for_each(|peer| server.handle(Event::Connected(PeerId(peer)), at(0)));
    [1, 2].into_iter().for_each(|id| server.handle(run_kept(id, 0, 60), at(0)));
    drain(&mut server, 0);
    server.handle(Event::Disconnected(PEER), at(1));
    assert_eq!(collect(&mut server, 1, 1, 2), ["heartbeat"]);
    assert_eq!(collect(&mut server, 2, 1, 2), ["not found"]);
    server.handle(finished(), at(20));
    assert_eq!(drain(&mut server, 20), ["start 2", "collected"]);
    assert_eq!(server.retained_bytes(), 0);
}

#[test]
fn what_is_kept_is_bounded_in_bytes_and_freed_after_the_deadline() {
    let mut server = server(1).measuring_outputs(|()| 1 << 20);
    for id in 0..100 {
        server.handle(run_kept(id, 0, 60), at(0));
        drain(&mut server, 0);
        server.handle(finished(), at(0));
        drain(&mut server, 0);
        assert!(server.retained_bytes() <= retained::MOST_BYTES);
    }
    assert_eq!(collect(&mut server, 0, 0, 1), ["not found"]);
    assert_eq!(collect(&mut server, 0, 99, 1), ["collected"]);
    while let Some(tick) = server.next_tick() {
        assert!(tick <= at(200));
        server.handle(Event::Tick, tick);
    }
    assert_eq!(server.retained_bytes(), 0);
}

#[test]
fn the_wait_behind_a_slow_model_is_known_beside_a_quick_one() {
    let other = |id, sent_ms| {
        let mut event = run(id, sent_ms, sent_ms + 100);
        if let Event::Message { message: ToServer::Run(job), .. } = &mut event {
            job.bundle = OTHER;
        }
        event
    };
    let mut server = server(1);
    server.handle(other(0, 0), at(0));
    drain(&mut server, 0);
    server.handle(finished(), at(32));
    for id in 1..=50 {
        let start = 29 + 3 * id;
        server.handle(run(id, start, start + 5), at(start));
        drain(&mut server, start);
        server.handle(finished(), at(start + 3));
    }
    server.handle(other(100, 200), at(200));
    drain(&mut server, 200);

    server.handle(run(101, 201, 225), at(201));
    server.handle(run(102, 201, 233), at(201));
    server.handle(run(103, 201, 236), at(201));
    server.handle(run(104, 201, 236), at(201));
    assert_eq!(drain(&mut server, 201), ["Busy 101", "Busy 104"]);
}

#[test]
fn each_frontend_is_told_of_a_tolerance_after_the_greeting() {
    let mut server = Server::new(1).tolerating(Some(0.5));
    server.handle(Event::Connected(PeerId(1)), at(0));
    assert_eq!(drain(&mut server, 0)[1..], ["tolerates 0.5"]);
}
