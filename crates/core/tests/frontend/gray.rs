//! Servers that answer in time, but later than the others.

use std::time::Duration;

use tailcut_core::frontend::Policy;
use tailcut_core::protocol::{Load, Update};

use crate::harness::Harness;

/// One query each 5 ms for a second. Jobs take 20 ms, and `slow_ms` on `slow` servers. Returns how many
/// queries went to each server.
fn serve(h: &mut Harness, slow: &[usize], slow_ms: u64) -> [usize; 6] {
    let mut queries = [0; 6];
    for _ in 0..200 {
        let input = h.now_ms() as i64;
        h.query(input);
        queries[h.jobs(input)[0].server] += 1;
        for _ in 0..5 {
            h.run_until(h.now_ms() + 1, &[]);
            let now_ms = h.now_ms();
            let done = h.sent.extract_if(.., |it| {
                let takes_ms = if slow.contains(&it.server) { slow_ms } else { 20 };
                it.job.sent_at.as_nanos() / 1_000_000 + takes_ms <= now_ms
            });
            Vec::from_iter(done).iter().for_each(|sent| h.complete(sent));
        }
    }
    queries
}

#[test]
fn a_rack_that_lags_is_left_and_taken_back_once_it_is_well() {
    let h = &mut Harness::new(Policy::Plain, 6, 3);
    h.warm_up(20);
    let mut serve_for = |seconds, slow| (0..seconds).map(|_| serve(h, slow, 30)).last().unwrap();
    let queries = serve_for(4, &[0, 3]);
    assert!(queries[0] + queries[3] < 5, "{queries:?}");
    let queries = serve_for(8, &[]);
    assert!(queries[0] + queries[3] > 40, "{queries:?}");
}

#[test]
fn servers_that_lag_alike_share_the_queries_if_they_are_the_most() {
    let h = &mut Harness::new(Policy::Plain, 6, 6);
    h.warm_up(20);
    let queries = (0..4).map(|_| serve(h, &[0, 1, 2, 3, 4], 30)).last().unwrap();
    assert!(queries[5] < 80, "{queries:?}");
}

#[test]
fn a_server_that_lagged_a_little_gets_jobs_again_from_a_frontend_that_is_nearly_idle() {
    let h = &mut Harness::new(Policy::Plain, 2, 2);
    h.warm_up(20);
    (0..2).for_each(|_| _ = serve(h, &[0], 23));
    std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
    let servers = [(); 10].map(|()| {
        h.pause(60_000);
        h.query(h.now_ms() as i64);
        h.run_until(h.now_ms() + 20, &[]);
        let sent = h.sent.pop().unwrap();
        h.complete(&sent);
        sent.server
    });
    assert!(servers.contains(&0));
}

#[test]
fn a_slower_server_that_was_in_trouble_gets_the_jobs_that_would_wait_longer_elsewhere() {
    for slow_ms in [40, 75] {
        let h = &mut Harness::new(Policy::Resend, 6, 6);
        h.warm_up(20);
        h.shows_checks = true;
        serve(h, &[0], 160);
        (0..10).for_each(|_| _ = serve(h, &[0], slow_ms));
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
        h.fill(500);
        h.load = Load::default();
        h.tell(h.link_to(0), Update::Heartbeat);
        h.query_with(0, |query| query.deadline = query.deadline + Duration::from_millis(140));
        assert_eq!(Vec::from_iter(h.jobs(0).iter().map(|it| it.server)), [0], "{slow_ms} ms");
    }
}
