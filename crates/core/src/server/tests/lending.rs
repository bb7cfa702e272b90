use super::*;
use crate::protocol::Sharing;

fn sharing(lanes: u16) -> Server<u64, ()> {
    server(lanes).on_cores(true).sharing(|_, _| true)
}

fn acts(server: &mut Server<u64, ()>, ms: u64) -> Vec<String> {
    server.handle(Event::Tick, at(ms));
    drain(server, ms).into_iter().filter(|it| it != "heartbeat").collect()
}

fn send(server: &mut Server<u64, ()>, ms: u64, change: impl Fn(&mut Job<u64>)) -> Vec<String> {
    let Event::Message { peer, message: ToServer::Run(mut job) } = run(ms, ms, ms + 1000) else {
        unreachable!()
    };
    change(&mut job);
    server.handle(Event::Message { peer, message: ToServer::Run(job) }, at(ms));
    acts(server, ms)
}

fn borrowing_from(ms: u64) -> impl Fn(&mut Job<u64>) {
    move |job| job.borrows_at = Some(at(SKEW_MS + ms))
}

#[test]
fn a_running_job_borrows_idle_lanes_once_it_is_short_of_time_and_gives_them_back_for_others() {
    let server = &mut sharing(4);
    assert_eq!(send(server, 0, borrowing_from(10)), ["start 0"]);
    assert_eq!(server.next_tick(), Some(at(10)));
    assert_eq!(acts(server, 10), ["lane 0 has 4"]);
    assert_eq!(send(server, 11, |_| {}), ["start 11", "lane 0 has 3"]);
    assert_eq!(send(server, 12, |it| it.width = 2), ["start 12", "lane 0 has 1", "lane 2 has 2"]);
}

#[test]
fn no_job_starts_until_those_that_run_have_the_lanes_that_they_hold() {
    let server = &mut sharing(4);
    assert_eq!(send(server, 0, |it| it.width = 3), ["start 0", "lane 0 has 3"]);
    assert_eq!(send(server, 1, |it| it.width = 4), ["start 1"]);
    assert_eq!(send(server, 2, |_| {}), [""; 0]);
    server.handle(finished(), at(20));
    assert_eq!(acts(server, 20), ["done 0", "lane 1 has 4"]);
}

#[test]
fn a_job_that_cannot_be_shared_holds_one_lane() {
    let server = &mut server(2).on_cores(true);
    let greedy = |job: &mut Job<u64>| (job.width, job.borrows_at) = (2, Some(at(0)));
    assert_eq!([0, 1].map(|ms| send(server, ms, greedy)), [["start 0"], ["start 1"]]);
}

#[test]
fn a_wide_query_stops_as_many_background_jobs_as_it_needs_lanes() {
    let server = &mut sharing(4);
    for ms in 0..3 {
        send(server, ms, |it| (it.priority, it.width) = (Priority::BACKGROUND, 4));
    }
    let acts = send(server, 3, |it| it.width = 3);
    assert_eq!(acts, ["start 3", "stop lane 2", "stop lane 1"]);
}

#[test]
fn a_job_leaves_a_core_to_a_check_for_as_long_as_that_runs() {
    let server = &mut sharing(4);
    send(server, 0, |it| it.width = 4);
    let acts = [1, 0].map(|cores| {
        server.handle(Event::Checking(cores), at(5));
        acts(server, 5)
    });
    assert_eq!(acts, [["lane 0 has 3"], ["lane 0 has 4"]]);
}

#[test]
fn a_job_that_may_hang_loses_the_lanes_that_it_has_borrowed() {
    let server = &mut sharing(4);
    assert_eq!(send(server, 0, borrowing_from(0)), ["start 0", "lane 0 has 4"]);
    server.handle(Event::Overran { lane: 0 }, at(30));
    assert_eq!(acts(server, 30), ["lane 0 has 1"]);
}

#[test]
fn an_output_says_how_it_was_shared_and_borrowed_lanes_are_no_demand() {
    let server = &mut sharing(4);
    for start in (0..200).map(|it| it * 100) {
        send(server, start, borrowing_from(start + 10));
        acts(server, start + 10);
        server.handle(Event::Helped { lane: 0, saved: Duration::from_millis(20) }, at(start + 20));
        server.handle(finished(), at(start + 20));
        let Some(Action::Send { message, .. }) = server.poll_action(at(start + 20)) else {
            panic!()
        };
        let expected = Sharing::new(4, 2.5, 2.0);
        assert!(matches!(message.update, Update::Done { sharing, .. } if sharing == expected));
    }
    assert_eq!((4.0 * server.demand().as_secs_f32() / 200.0 * 1e3).round(), 40.0);
}

/// Runs one job on lane 0, from `ms` until `end_ms`.
fn time(server: &mut Server<u64, ()>, (ms, end_ms): (u64, u64), change: impl Fn(&mut Job<u64>)) {
    send(server, ms, change);
    server.handle(finished(), at(end_ms));
    acts(server, end_ms);
}

#[test]
fn a_wide_job_that_is_stuck_holds_one_lane() {
    let server = &mut sharing(4);
    time(server, (0, 20), |_| {});
    assert_eq!(send(server, 100, |it| it.width = 4), ["start 100", "lane 0 has 4"]);
    assert_eq!(send(server, 101, |_| {}), [""; 0]);
    assert!(server.next_tick().is_some_and(|tick| tick <= at(100 + 4 * 20)));
    assert_eq!(acts(server, 100 + 4 * 20), ["start 101", "lane 0 has 1"]);
}

#[test]
fn a_wide_job_only_borrows_the_last_lane_while_a_much_quicker_model_has_queries() {
    let (server, slow) = (&mut sharing(4), Digest([9; 32]));
    server.handle(Event::Serving([server.bundles[0], slow].into()), at(0));
    time(server, (0, 400), |it| it.bundle = slow);
    time(server, (400, 401), |_| {});
    let wide = |job: &mut Job<u64>| (job.bundle, job.width) = (slow, 4);
    assert_eq!(send(server, 500, wide), ["start 500", "lane 0 has 4"]);
    assert_eq!(send(server, 501, |_| {}), ["start 501", "lane 0 has 3"]);
}
