//! Links and the timer on real sockets.

use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use bytes::Bytes;
use tailcut_core::protocol::{Job, JobId, ToServer};
use tailcut_core::{Digest, Role, Time};
use tailcut_wire::{Heard, Link, LinkError, Links, MAX_BACKLOG_BYTES, now, prepare_socket};

type Request = ToServer<Bytes>;

/// Two nodes, each of which knows the other as link 0.
fn pair() -> [Links<Request>; 2] {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    [near, listener.accept().unwrap().0].map(|socket| {
        prepare_socket(&socket).unwrap();
        let mut links = Links::new().unwrap();
        links.insert(0, Link::new(socket));
        links
    })
}

fn megabyte(id: u64) -> Request {
    ToServer::Run(Job {
        id: JobId(id),
        bundle: Digest([0; 32]),
        role: Role::Model,
        input: vec![id as u8; 1 << 20].into(),
        sent_at: Time::ZERO,
        start_by: Time::ZERO,
        extra: false,
        patience: Duration::from_secs(3600),
        heartbeat: None,
        quiet: Duration::ZERO,
        cpu_only: false,
        width: 1,
        borrows_at: None,
        tenant_millilanes: 0,
        displaces: false,
        tenant: 0,
        priority: Default::default(),
        keep: None,
    })
}

#[test]
fn a_link_takes_bbr_in_place_of_reno_where_it_may() {
    use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let expected = if set_tcp_congestion(&socket, "bbr").is_ok() { "bbr" } else { "reno" };
    set_tcp_congestion(&socket, "reno").unwrap();
    for _ in 0..2 {
        prepare_socket(&socket).unwrap();
        assert_eq!(tcp_congestion(&socket).unwrap(), expected);
    }
}

#[test]
fn a_peer_that_wakes_in_time_gets_everything_in_order() {
    let [mut sender, mut receiver] = pair();
    let sent: Vec<_> = (0..20).map(megabyte).collect();
    for message in &sent {
        sender.send(0, message);
        sender.end_turn(None).unwrap();
    }
    let mut received = Vec::new();
    while received.len() < sent.len() {
        sender.check().unwrap();
        sender.end_turn(None).unwrap();
        receiver.check().unwrap();
        match receiver.next_heard() {
            Some(Heard::Message(_, message)) => received.push(message),
            Some(Heard::Closed(_, why)) => panic!("{why}"),
            Some(Heard::Greeted(_)) | None => {}
        }
    }
    assert!(received == sent);
}

#[test]
fn a_frozen_peer_costs_its_link_and_never_blocks() {
    let [mut sender, _frozen] = pair();
    for _ in 0..2 * (MAX_BACKLOG_BYTES >> 20) {
        sender.send(0, &megabyte(0));
        sender.end_turn(None).unwrap();
    }
    assert!(matches!(sender.next_heard(), Some(Heard::Closed(0, LinkError::Backlog(_)))));
    assert!(!sender.has_events());
}

#[test]
fn last_words_come_before_the_close() {
    let [mut sender, mut receiver] = pair();
    sender.send(0, &Request::Cancel(JobId(7)));
    sender.end_turn(None).unwrap();
    drop(sender);
    let mut next = || loop {
        match receiver.next_heard() {
            Some(heard) => return heard,
            None => receiver.wait().unwrap(),
        }
    };
    assert!(matches!(next(), Heard::Message(0, ToServer::Cancel(JobId(7)))));
    assert!(matches!(next(), Heard::Closed(0, LinkError::Closed)));
}

#[test]
fn the_timer_fires_however_its_time_moves() {
    let mut links = Links::<Request>::new().unwrap();
    let after = |ms| now() + Duration::from_millis(ms);
    for (first_ms, second_ms) in [(3_600_000, 2), (1, 5), (0, 0)] {
        links.end_turn(Some(after(first_ms))).unwrap();
        let due = after(second_ms);
        loop {
            links.end_turn(Some(due)).unwrap();
            links.wait().unwrap();
            if now() >= due {
                break;
            }
        }
    }
}
