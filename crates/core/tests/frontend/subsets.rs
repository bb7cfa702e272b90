//! What a frontend's share of Kestrel's ring is for: a server or a rack can go, and cost no query.

use std::sync::Arc;
use std::time::Duration;

use tailcut_core::frontend::{Event, Policy, Ring, ServerInfo};

use crate::harness::{DEADLINE_MS, Harness, Outcome};

const RACKS: usize = 30;
const QUERIES: i64 = 32;

/// Each `fleet` has other frontends beside ours, and so deals it other servers.
fn join(h: &mut Harness, fleet: usize, without: Option<usize>) {
    let server = |index: usize| ServerInfo {
        name: index.to_string().into(),
        address: index.to_string().into(),
        rack: (index % RACKS).to_string().into(),
        zone: Default::default(),
    };
    let servers = (0..750).filter(|&index| Some(index) != without).map(server).collect();
    let others = (1..200).map(|index| format!("{index}-{fleet}").into());
    h.handle(Event::Fleet(Arc::new(Ring::new(servers, others.chain(["f".into()]).collect()))));
}

/// Returns when its queries were sent.
fn busy_frontend(fleet: usize, extra_time: Duration) -> (Harness, u64) {
    let mut h = Harness::new(Policy::Coded, 0, RACKS);
    join(&mut h, fleet, None);
    let start = h.warm_up(32);
    for input in 1..=QUERIES {
        h.query_with(input, |query| query.deadline = query.deadline + extra_time);
    }
    (h, start)
}

#[test]
fn a_server_leaving_costs_no_query_however_many_links_change() {
    for fleet in 0..200 {
        let (mut h, start) = busy_frontend(fleet, Duration::from_secs(1));
        let is_idle = |server: &usize| h.sent.iter().all(|sent| sent.server != *server);
        let leaver = (fleet..750).find(is_idle);
        join(&mut h, fleet, leaver);
        let sent = h.sent.clone();
        // Long enough for the new links to open, and for idle old ones to close.
        h.run_until(start + 250, &[]);
        for sent in sent {
            assert!(h.disconnected.iter().all(|(link, _)| *link != sent.link));
            h.complete(&sent);
        }
        assert!((1..=QUERIES).all(|input| h.outcome(input) == Some(&Outcome::Exact(input))));
    }
}

#[test]
fn any_one_rack_can_freeze_and_cost_no_query() {
    for (fleet, rack) in (0..50).flat_map(|fleet| (0..RACKS).map(move |rack| (fleet, rack))) {
        let (mut h, start) = busy_frontend(fleet, Duration::ZERO);
        let (lost, rest): (Vec<_>, Vec<_>) =
            h.sent.iter().cloned().partition(|sent| sent.server % RACKS == rack);
        let frozen = Vec::from_iter(lost.iter().map(|sent| sent.link));
        h.run_until(start + 32, &frozen);
        rest.iter().for_each(|sent| h.complete(sent));
        h.run_until(start + DEADLINE_MS, &frozen);
        for input in 1..=QUERIES {
            let (Outcome::Exact(output) | Outcome::Rebuilt(output)) = h.outcomes[&input].0 else {
                panic!("fleet {fleet} refused query {input} when rack {rack} froze");
            };
            assert_eq!(output, input);
        }
    }
}

#[test]
fn a_frontend_finds_the_last_server_of_a_large_fleet() {
    for survivor in [0, 250, 500] {
        let mut h = Harness::new(Policy::Auto, 0, RACKS);
        h.dead.extend((0..750).filter(|&server| server != survivor));
        join(&mut h, 0, None);
        h.run_until(15_000, &[]);
        h.query(1);
        assert_eq!(Vec::from_iter(h.sent.iter().map(|it| it.server)), [survivor]);
    }
}

#[test]
fn it_finds_the_last_server_whichever_that_is_and_the_next_when_that_dies() {
    let mut h = Harness::new(Policy::Auto, 0, RACKS);
    h.dead.extend(0..750);
    join(&mut h, 0, None);
    for (query, survivor) in (0..).zip((0..750).step_by(107)) {
        h.dead = Vec::from_iter((0..750).filter(|&server| server != survivor));
        std::mem::take(&mut h.servers).into_keys().for_each(|it| h.handle(Event::LinkDown(it)));
        h.run_until(h.now_ms() + 15_000, &[]);
        h.query(query);
        h.answer(query);
        assert_eq!(h.jobs(query)[0].server, survivor);
    }
}
