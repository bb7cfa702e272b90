use super::*;

const GOOD: u64 = 1;
const BAD: u64 = 2;

fn send(server: &mut Server<u64, ()>, tenant: u64, id: u64, ms: u64) -> Vec<String> {
    let Event::Message { peer, message: ToServer::Run(job) } = run(id, ms, ms + 5000) else {
        unreachable!()
    };
    server.handle(Event::Message { peer, message: ToServer::Run(Job { tenant, ..job }) }, at(ms));
    drain(server, ms)
}

fn tell(server: &mut Server<u64, ()>, event: Event<u64, ()>, ms: u64) -> Vec<String> {
    server.handle(event, at(ms));
    drain(server, ms).into_iter().filter(|it| it != "heartbeat").collect()
}

fn dropped(why: DropReason) -> Event<u64, ()> {
    Event::Finished { lane: 0, result: Err(why), ran_on: Default::default() }
}

/// It has served that tenant, and is running job 1 for the bad one.
fn after(tenant: u64) -> Server<u64, ()> {
    let mut server = connected(Server::new(1).on_cores(true));
    send(&mut server, tenant, 0, 0);
    tell(&mut server, finished(), 10);
    assert_eq!(send(&mut server, BAD, 1, 10), ["start 1"]);
    server
}

#[test]
fn a_job_that_overruns_is_stopped_for_another_tenant_and_not_for_its_own() {
    let server = &mut after(GOOD);
    assert!(send(server, BAD, 2, 20).is_empty());
    assert!(tell(server, Event::Overran { lane: 0 }, 60).is_empty());
    assert_eq!(send(server, GOOD, 3, 70), ["stop lane 0"]);
    assert_eq!(tell(server, dropped(DropReason::Cancelled), 70), ["start 3", "Overran 1"]);
}

#[test]
fn a_query_that_was_already_waiting_takes_the_lane_of_a_job_that_overruns() {
    let server = &mut after(GOOD);
    assert!(send(server, GOOD, 2, 20).is_empty());
    assert_eq!(tell(server, Event::Overran { lane: 0 }, 60), ["stop lane 0"]);
}

#[test]
fn the_first_query_of_a_second_tenant_takes_the_lane_of_a_job_that_overruns() {
    let server = &mut after(BAD);
    assert!(tell(server, Event::Overran { lane: 0 }, 60).is_empty());
    assert_eq!(send(server, GOOD, 2, 70)[..1], ["stop lane 0"]);
}

#[test]
fn after_a_crash_the_jobs_that_its_tenant_has_queued_yield() {
    let server = &mut after(GOOD);
    assert!(send(server, BAD, 2, 11).is_empty() && send(server, GOOD, 3, 12).is_empty());
    assert_eq!(tell(server, dropped(DropReason::Crashed), 13), ["start 3", "Crashed 1"]);
    assert!(!server.yields(0));
    assert_eq!(tell(server, finished(), 23)[0], "start 2");
    assert!(server.yields(0));
}

#[test]
fn a_tenant_past_its_share_is_turned_away_then_yields_and_is_then_forgiven() {
    for (ms, reply, is_stopped) in
        [(3_000, "Busy 2", false), (13_000, "start 2, heartbeat", true), (33_000, "start 2", false)]
    {
        let server = &mut after(GOOD);
        tell(server, dropped(DropReason::Crashed), 2_000);
        assert_eq!(send(server, BAD, 2, ms).join(", "), reply);
        assert_eq!(send(server, GOOD, 3, ms) == ["stop lane 0"], is_stopped);
    }
}

#[test]
fn a_lone_tenant_is_never_held_back() {
    let server = &mut after(BAD);
    assert!(send(server, BAD, 2, 20).is_empty());
    assert!(tell(server, Event::Overran { lane: 0 }, 60).is_empty());
    assert_eq!(tell(server, dropped(DropReason::Crashed), 2_000), ["start 2", "Crashed 1"]);
    tell(server, finished(), 2_010);
    assert_eq!(send(server, BAD, 3, 2_010), ["start 3"]);
}

#[test]
fn a_tenant_is_forgiven_within_a_minute_however_long_its_jobs_have_hung() {
    let server = &mut after(BAD);
    for second in 1..60 {
        tell(server, dropped(DropReason::Crashed), second * 1000);
        send(server, BAD, 1 + second, second * 1000);
    }
    tell(server, finished(), 59_010);
    send(server, GOOD, 100, 60_000);
    tell(server, finished(), 60_010);
    assert_eq!(send(server, BAD, 101, 119_000), ["start 101"]);
}

#[test]
fn after_a_hang_even_a_lone_tenants_overruns_yield_for_a_while() {
    for (ms, is_stopped) in [(1_100, true), (12_000, false)] {
        let server = &mut after(BAD);
        tell(server, Event::Overran { lane: 0 }, 60);
        tell(server, dropped(DropReason::Crashed), 1_010);
        assert_eq!(send(server, BAD, 2, ms), ["start 2"]);
        assert!(send(server, BAD, 3, ms + 10).is_empty());
        assert_eq!(
            tell(server, Event::Overran { lane: 0 }, ms + 50) == ["stop lane 0"],
            is_stopped
        );
    }
}

#[test]
fn a_server_that_has_gone_idle_says_so() {
    let server = &mut after(GOOD);
    tell(server, finished(), 1_000);
    let Event::Message { peer, .. } = run(0, 0, 0) else { unreachable!() };
    server.handle(Event::Message { peer, message: ToServer::Ping }, at(2_000));
    let Some(Action::Send { message, .. }) = server.poll_action(at(2_000)) else { panic!() };
    assert_eq!(message.load.busy_percent, 0);
}

#[test]
fn a_slow_job_that_gives_an_output_leaves_its_tenant_ahead_of_one_whose_jobs_hang() {
    let server = &mut after(GOOD);
    tell(server, finished(), 20);
    send(server, GOOD, 2, 20);
    tell(server, Event::Overran { lane: 0 }, 70);
    tell(server, finished(), 80);

    assert_eq!(send(server, BAD, 3, 100), ["start 3"]);
    tell(server, Event::Overran { lane: 0 }, 150);
    assert_eq!(send(server, GOOD, 4, 160), ["stop lane 0"]);
}
