use super::*;
use crate::protocol::Reservation;

const RIVAL: PeerId = PeerId(1);

fn shared(lanes: u16, is_on_cores: bool) -> Server<u64, ()> {
    let mut server = server(lanes).on_cores(is_on_cores);
    server.handle(Event::Connected(RIVAL), at(0));
    drain(&mut server, 0);
    server
}

fn reserve(peer: PeerId, priority: Priority, slack_ms: u64) -> Event<u64, ()> {
    let (slack, hold) = (Duration::from_millis(slack_ms), Duration::from_millis(3));
    let reservation = Reservation { priority, slack, hold, may_stop: slack_ms < 1000 };
    Event::Message { peer, message: ToServer::Reserve(reservation) }
}

/// A job that expects a lane to be free.
fn send(server: &mut Server<u64, ()>, id: u64, priority: Priority, ms: u64) -> Vec<String> {
    let Event::Message { peer, message: ToServer::Run(job) } = run(id, ms, 1000) else {
        unreachable!()
    };
    let job = Job { priority, patience: Duration::ZERO, ..job };
    server.handle(Event::Message { peer, message: ToServer::Run(job) }, at(ms));
    drain(server, ms).into_iter().filter(|it| it != "heartbeat").collect()
}

fn granted(server: &mut Server<u64, ()>, ms: u64) -> Vec<PeerId> {
    server.handle(Event::Tick, at(ms));
    let to = |action| match action {
        Action::Send { peer, message: ToFrontend { update: Update::Granted, .. } } => Some(peer),
        _ => None,
    };
    std::iter::from_fn(|| server.poll_action(at(ms))).filter_map(to).collect()
}

#[test]
fn a_lane_is_kept_for_the_most_urgent_frontend_and_not_for_long() {
    let server = &mut shared(1, true);
    send(server, 1, Priority::LIVE, 0);
    server.handle(reserve(PEER, Priority::LIVE, 20), at(1));
    server.handle(reserve(RIVAL, Priority::LIVE, 10), at(2));
    assert_eq!(granted(server, 2), []);
    server.handle(finished(), at(20));
    assert_eq!(granted(server, 20), [RIVAL]);
    assert_eq!(send(server, 2, Priority::LIVE, 21), ["Busy 2"]);

    assert_eq!(server.next_tick(), Some(at(23)));
    assert_eq!(granted(server, 23), [PEER]);
    assert_eq!(send(server, 3, Priority::LIVE, 24), ["start 3"]);
}

#[test]
fn a_lane_that_is_released_or_whose_frontend_has_gone_goes_to_the_next() {
    let release = Event::Message { peer: RIVAL, message: ToServer::Release };
    for event in [release, Event::Disconnected(RIVAL)] {
        let server = &mut shared(1, true);
        server.handle(reserve(PEER, Priority::BACKGROUND, 0), at(0));
        server.handle(reserve(RIVAL, Priority::LIVE, 900), at(0));
        assert_eq!(granted(server, 0), [RIVAL]);
        server.handle(event, at(1));
        assert_eq!(granted(server, 1), [PEER]);
    }
}

#[test]
fn a_distant_frontend_is_granted_a_lane_before_it_is_free() {
    let server = &mut shared(1, true);
    for round in 0..50 {
        server.handle(reserve(PEER, Priority::LIVE, 10), at(30 * round));
        assert_eq!(granted(server, 30 * round), [PEER]);
        send(server, round, Priority::LIVE, 30 * round + 2);
        server.handle(finished(), at(30 * round + 22));
    }
    drain(server, 1500);
    send(server, 50, Priority::LIVE, 1500);
    server.handle(reserve(PEER, Priority::LIVE, 10), at(1500));
    assert_eq!([1517, 1519].map(|ms| granted(server, ms).len()), [0, 1]);
}

#[test]
fn a_query_stops_the_background_job_that_has_done_least_and_only_if_it_must() {
    let server = &mut shared(3, true);
    send(server, 1, Priority::BACKGROUND, 0);
    send(server, 2, Priority::BACKGROUND, 5);
    assert_eq!(send(server, 3, Priority::LIVE, 6), ["start 3"]);
    assert_eq!(send(server, 4, Priority::LIVE, 7), ["stop lane 1"]);
    server.handle(
        Event::Finished { lane: 1, result: Err(DropReason::Cancelled), ran_on: Default::default() },
        at(8),
    );
    assert_eq!(drain(server, 8), ["start 4", "Cancelled 2"]);
}

#[test]
fn a_query_that_can_wait_gets_a_background_jobs_lane_when_that_ends() {
    let server = &mut shared(1, true);
    send(server, 1, Priority::BACKGROUND, 0);
    server.handle(reserve(PEER, Priority::BACKGROUND, 0), at(1));
    server.handle(reserve(RIVAL, Priority::LIVE, 1000), at(2));
    assert_eq!(granted(server, 2), []);
    server.handle(finished(), at(5));
    assert_eq!(granted(server, 5), [RIVAL]);
}

#[test]
fn a_frontend_hears_that_a_query_would_stop_its_own_background_job() {
    let server = &mut shared(1, true);
    send(server, 1, Priority::LIVE, 0);
    server.handle(finished(), at(20));
    drain(server, 20);
    let Event::Message { peer, message: ToServer::Run(job) } = run(2, 21, 1000) else {
        unreachable!()
    };
    let job = Job { priority: Priority::BACKGROUND, ..job };
    server.handle(Event::Message { peer, message: ToServer::Run(job) }, at(21));
    assert!(std::iter::from_fn(|| server.poll_action(at(21))).any(|action| {
        matches!(action, Action::Send { peer: PEER, message }
            if message.load.cores.unwrap().would_stop.is_some())
    }));
}

#[test]
fn background_work_leaves_a_quarter_of_the_lanes_where_it_cannot_be_stopped() {
    for (is_on_cores, lanes) in [(true, 8), (false, 6)] {
        let server = &mut shared(8, is_on_cores);
        let runs = (0..9).take_while(|&id| {
            server.handle(reserve(PEER, Priority::BACKGROUND, 0), at(0));
            granted(server, 0) == [PEER] && send(server, id, Priority::BACKGROUND, 0).len() == 1
        });
        assert_eq!(runs.count(), lanes);
    }
}

#[test]
fn it_leaves_one_of_three_too() {
    let server = &mut shared(3, false);
    let runs = (0..4).take_while(|&id| {
        server.handle(reserve(PEER, Priority::BACKGROUND, 0), at(0));
        granted(server, 0) == [PEER] && send(server, id, Priority::BACKGROUND, 0).len() == 1
    });
    assert_eq!(runs.count(), 2);
}

#[test]
fn where_it_can_leave_none_it_waits_for_a_lull() {
    for mut server in [Server::new(1), Server::with_batches(8)].map(connected) {
        let server = &mut server;
        send(server, 1, Priority::LIVE, 0);
        server.handle(finished(), at(20));
        server.handle(reserve(PEER, Priority::BACKGROUND, 0), at(20));
        assert_eq!(granted(server, 100), []);
        assert_eq!(server.next_tick(), Some(at(2000)));
        assert_eq!(granted(server, 2000), [PEER]);
    }
}

#[test]
fn a_lane_is_kept_from_a_stopped_job_only_if_that_can_wait() {
    for (slack_ms, is_granted) in [(500, true), (5000, false)] {
        let server = &mut shared(1, true);
        let send_quick = |server: &mut Server<_, _>, id, ms| {
            let Event::Message { peer, message: ToServer::Run(job) } = run(id, ms, 9000) else {
                unreachable!()
            };
            let message = ToServer::Run(Job { bundle: OTHER, ..job });
            server.handle(Event::Message { peer, message }, at(ms));
            drain(server, ms)
        };
        send(server, 1, Priority::BACKGROUND, 0);
        server.handle(finished(), at(900));
        send_quick(server, 2, 900);
        server.handle(finished(), at(901));
        send(server, 3, Priority::BACKGROUND, 901);
        assert!(send_quick(server, 4, 950).contains(&"stop lane 0".into()));
        server.handle(
            Event::Finished {
                lane: 0,
                result: Err(DropReason::Cancelled),
                ran_on: Default::default(),
            },
            at(950),
        );
        drain(server, 950);
        server.handle(finished(), at(951));
        server.handle(reserve(PEER, Priority::BACKGROUND, slack_ms), at(951));
        assert_eq!(granted(server, 951) == [PEER], is_granted);
    }
}
