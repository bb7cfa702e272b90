use super::*;

const RIVAL: PeerId = PeerId(1);

fn shared(lanes: u16, is_on_cores: bool) -> Server<u64, ()> {
    let mut server = server(lanes).on_cores(is_on_cores);
    server.handle(Event::Connected(RIVAL), at(0));
    drain(&mut server, 0);
    server
}

/// A job that expects a lane to be free.
fn send(server: &mut Server<u64, ()>, id: u64, priority: Priority, ms: u64) -> Vec<String> {
    let Event::Message { peer, message: ToServer::Run(job) } = run(id, ms, ms + 1000) else {
        unreachable!()
    };
    let job = Job { priority, patience: Duration::ZERO, ..job };
    server.handle(Event::Message { peer, message: ToServer::Run(job) }, at(ms));
    drain(server, ms).into_iter().filter(|it| it != "heartbeat").collect()
}

/// How long the server says that a background job would wait.
fn background_wait_ms(server: &mut Server<u64, ()>, ms: u64) -> u128 {
    server.handle(Event::Message { peer: PEER, message: ToServer::Ping }, at(ms));
    let Some(Action::Send { message: ToFrontend { load, .. }, .. }) = server.poll_action(at(ms))
    else {
        panic!("a ping is answered")
    };
    load.yielding.map_or(load.opening.unwrap(), |[_, background]| background).wait.as_millis()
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
fn a_query_waits_a_little_for_a_background_job_to_end_before_it_stops_it() {
    for (comes_ms, ends_in_time) in [(35, true), (55, true), (55, false)] {
        let server = &mut shared(1, true);
        send(server, 1, Priority::LIVE, 0);
        server.handle(finished(), at(30));
        drain(server, 30);
        send(server, 2, Priority::BACKGROUND, 30);
        let said = send(server, 3, Priority::LIVE, comes_ms);
        if comes_ms == 35 {
            assert_eq!(said, ["stop lane 0"]);
        } else if ends_in_time {
            server.handle(finished(), at(60));
            assert!(said.is_empty() && drain(server, 60) == ["start 3", "done 2"]);
        } else {
            assert_eq!((said.len(), server.next_tick()), (0, Some(at(65))));
            server.handle(Event::Tick, at(65));
            assert_eq!(drain(server, 65)[0], "stop lane 0");
        }
    }
}

#[test]
fn a_query_passes_a_background_job_that_was_sent_ahead() {
    let server = &mut shared(1, true);
    send(server, 1, Priority::LIVE, 0);
    send(server, 2, Priority::BACKGROUND, 0);
    send(server, 3, Priority::LIVE, 0);
    server.handle(finished(), at(0));
    assert_eq!(drain(server, 0), ["start 3", "done 1"]);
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
    for (all, is_on_cores, lanes) in [(8, true, 8), (8, false, 6), (3, false, 2)] {
        let server = &mut shared(all, is_on_cores);
        let runs = (0..9)
            .filter(|&id| send(server, id, Priority::BACKGROUND, 0) == [format!("start {id}")]);
        assert_eq!(runs.count(), lanes);
    }
}

#[test]
fn background_work_that_can_leave_no_lane_waits_for_a_lull() {
    for mut server in [Server::new(1), Server::with_batches(8)].map(connected) {
        let server = &mut server;
        send(server, 1, Priority::LIVE, 0);
        server.handle(finished(), at(20));
        drain(server, 20);
        assert_eq!(send(server, 2, Priority::BACKGROUND, 100), ["Busy 2"]);
        assert_eq!(background_wait_ms(server, 100), 1900);
        server.handle(Event::Tick, at(1999));
        assert!(send(server, 3, Priority::BACKGROUND, 1999).is_empty());
        assert_eq!(server.next_tick(), Some(at(2000)));
        assert_eq!(drain(server, 2000), ["start 3"]);
    }
}

#[test]
fn a_lane_is_kept_from_a_stopped_job_only_if_that_can_wait() {
    for (slack_ms, starts) in [(500, true), (5000, false)] {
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
        drain(server, 951);
        let Event::Message { peer, message: ToServer::Run(job) } = run(5, 951, 951 + slack_ms)
        else {
            unreachable!()
        };
        let message = ToServer::Run(Job { priority: Priority::BACKGROUND, ..job });
        server.handle(Event::Message { peer, message }, at(951));
        assert_eq!(drain(server, 951).contains(&"start 5".into()), starts);
    }
}
