//! What one tenant cannot do to another.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tailcut_core::Code;
use tailcut_core::frontend::{Event, Policy, Refusal, Tenant};
use tailcut_core::protocol::Update;

use crate::harness::{DEADLINE_MS, Harness, LANES, Outcome};

fn ask(h: &mut Harness, tenant: u64, inputs: Range<i64>) {
    inputs.for_each(|input| h.query_with(input, |query| query.tenant = Tenant(tenant)));
}

#[test]
fn interleaved_tenants_fill_groups_of_their_own() {
    let mut h = Harness::new(Policy::Coded, 12, 6);
    for turn in 0..4 {
        ask(&mut h, 1, 1 + turn..2 + turn);
        ask(&mut h, 2, 100 + turn..101 + turn);
    }
    let parities = h.sent.iter().filter(|sent| sent.job.role.is_parity());
    assert_eq!(parities.map(|sent| sent.job.input).collect::<Vec<_>>(), [10, 406]);
}

#[test]
fn a_tenant_that_ruins_its_agreement_loses_only_its_own_reconstructions() {
    let (refused, rebuilt) = (Outcome::Refused(Refusal::Deadline), Outcome::Rebuilt(100_000));
    for (tenant, expected) in [(1, refused), (2, rebuilt)] {
        let mut h = Harness::new(Policy::Coded, 12, 6);
        for group in 0..800 {
            ask(&mut h, 1, 4 * group..4 * group + 4);
            for sent in std::mem::take(&mut h.sent) {
                let error = i64::from(sent.job.role.is_parity());
                h.reply(&sent, sent.job.bundle, sent.job.input + error);
            }
        }
        ask(&mut h, tenant, 100_000..100_004);
        std::mem::take(&mut h.sent)[1..].iter().for_each(|sent| h.complete(sent));
        h.run_until(h.now_ms() + DEADLINE_MS, &[]);
        assert_eq!(h.outcome(100_000), Some(&expected));
    }
}

/// Sends a new input that kills each server that it reaches, for good.
fn harm(h: &mut Harness, tenant: u64, input: i64) {
    ask(h, tenant, input..input + 1);
    while let Some(sent) = h.sent.pop() {
        h.dead.push(sent.server);
        h.handle(Event::LinkDown(sent.link));
    }
    h.run_until(h.now_ms() + 1000, &[]);
}

#[test]
fn a_tenant_that_keeps_finding_harmful_inputs_leaves_the_others_served() {
    let h = &mut Harness::new(Policy::Auto, 16, 4);
    h.warm_up(10);
    (1..=20).for_each(|input| harm(h, 1, input));
    assert!(h.dead.len() <= 6, "{} servers were lost", h.dead.len());
    h.query(100);
    h.answer(100);
    assert_eq!(h.outcome(100), Some(&Outcome::Exact(100)));

    // It may have been innocent, so it is not left without servers.
    h.run_until(60_000, &[]);
    ask(h, 1, 200..201);
    assert!(!h.jobs(200).is_empty());
}

#[test]
fn that_holds_though_the_others_have_been_blamed_for_losses_too() {
    let h = &mut Harness::new(Policy::Auto, 19, 4);
    h.warm_up(10);
    harm(h, 0, 1);
    (2..=20).for_each(|input| harm(h, 1, input));
    h.query(100);
    assert!(!h.jobs(100).is_empty());
}

#[test]
fn the_only_tenant_is_kept_from_no_server() {
    let h = &mut Harness::new(Policy::Resend, 16, 4);
    h.warm_up(10);
    (1..=2).for_each(|input| harm(h, 0, input));
    ask(h, 0, 100..200);
    assert!((0..16).all(|it| h.dead.contains(&it) || h.sent.iter().any(|sent| sent.server == it)));
}

/// How many of 16 servers one batch reaches, after the default tenant has had 20 answers and another one.
fn reached_by_a_batch_of(tenant: u64) -> usize {
    let h = &mut Harness::new(Policy::Auto, 16, 4);
    h.warm_up(10);
    ask(h, 1, 0..1);
    h.answer(0);
    h.sent.clear();
    ask(h, tenant, 100..164);
    BTreeSet::from_iter(h.sent.iter().map(|sent| sent.server)).len()
}

#[test]
fn one_batch_of_a_small_tenant_cannot_reach_every_server() {
    assert_eq!(reached_by_a_batch_of(1), 14);
}

#[test]
fn one_batch_of_the_largest_tenant_cannot_reach_every_server() {
    assert!(reached_by_a_batch_of(0) < 16, "none is left for the others");
}

/// How many of 16 servers the only tenant's rows reach, if so many come in each request.
fn reached_by_requests_of(rows: u64) -> usize {
    let h = &mut Harness::new(Policy::Auto, 16, 4);
    h.warm_up(10);
    for row in 0..128 {
        h.query_with(row as i64, |query| query.batch = Some(row / rows));
    }
    killed_by_what_was_sent(h)
}

/// Re-sends count too.
fn killed_by_what_was_sent(h: &mut Harness) -> usize {
    while let Some(sent) = h.sent.pop() {
        if !h.dead.contains(&sent.server) {
            h.dead.push(sent.server);
            h.handle(Event::LinkDown(sent.link));
            h.run_until(h.now_ms() + 1, &[]);
        }
    }
    h.dead.len()
}

#[test]
fn one_request_cannot_reach_every_server_though_its_tenant_is_the_only_one() {
    assert_eq!([128, 8].map(reached_by_requests_of), [14, 16]);
}

#[test]
fn nor_can_it_once_its_tenant_has_been_penned_for_it() {
    for tenant in 0..8 {
        let h = &mut Harness::new(Policy::Auto, 16, 4);
        h.warm_up(10);
        ask(h, 100, 0..1);
        h.answer(0);
        h.sent.clear();
        for row in 1..=128 {
            h.query_with(row, |query| (query.batch, query.tenant) = (Some(7), Tenant(tenant)));
        }
        let first = BTreeSet::from_iter(h.sent.iter().map(|sent| sent.server)).len();
        assert!(first < 16);
        assert_eq!(killed_by_what_was_sent(h), first, "tenant {tenant}");
    }
}

/// They may have waited for their tenant's share.
#[test]
fn nor_can_its_later_rows_after_anothers_request() {
    for tenant in 0..8 {
        let h = &mut Harness::new(Policy::Auto, 16, 4);
        h.warm_up(10);
        for (half, rows) in [1..65, 65..129].into_iter().enumerate() {
            let input = 1000 + half as i64;
            h.query_with(input, |it| (it.batch, it.tenant) = (Some(input as u64), Tenant(100)));
            std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
            for row in rows {
                h.query_with(row, |query| (query.batch, query.tenant) = (Some(7), Tenant(tenant)));
            }
            assert!(killed_by_what_was_sent(h) < 16, "tenant {tenant}");
        }
    }
}

/// How many servers the larger of two tenants reaches, on servers that have been this busy.
fn reached_by_the_largest_tenant(busy_percent: u8) -> usize {
    let h = &mut Harness::new(Policy::Auto, 16, 4);
    h.load.busy_percent = busy_percent;
    ask(h, 1, 0..1);
    h.answer(0);
    h.warm_up_with(100, 10);
    ask(h, 0, 100..164);
    BTreeSet::from_iter(h.sent.iter().map(|sent| sent.server)).len()
}

#[test]
fn no_server_is_kept_from_the_largest_tenant_while_they_are_busy() {
    assert_eq!([20, 80].map(reached_by_the_largest_tenant), [15, 16]);
}

/// A server that was kept from it would be missed by its ordinary traffic.
#[test]
#[should_panic(expected = "none is left for the others")]
fn known_issue_many_requests_of_the_largest_tenant_cannot_reach_every_busy_server() {
    assert!(reached_by_the_largest_tenant(80) < 16, "none is left for the others");
}

#[test]
fn copies_of_an_input_do_not_show_whether_another_tenant_has_sent_it() {
    for policy in Policy::ALL {
        let jobs_after = |others_input: i64| {
            let h = &mut Harness::new(policy, 16, 4);
            h.warm_up(10);
            h.query_with(others_input, |query| query.exact_only = true);
            h.sent.clone().iter().for_each(|sent| h.complete(sent));
            h.sent.clear();
            for client in 100..164 {
                h.query_with(client, |query| (query.input, query.tenant) = (7, Tenant(1)));
            }
            h.sent.len()
        };
        assert_eq!(jobs_after(7), jobs_after(8), "{policy}");
    }
}

/// How many servers are left to tenant 1, which has 40 answers to the other's 100, once three have
/// died under its jobs. It has a model of its own, which takes `service_ms` on so many `servers`.
fn left_after_three_deaths(service_ms: u64, servers: usize) -> usize {
    let h = &mut Harness::new(Policy::Resend, 32, 4);
    for (link, _) in h.servers.clone().into_iter().filter(|it| it.1 >= servers) {
        let bundles = [h.versions[0].digest()].into_iter().collect();
        h.tell(link, Update::Serving { lanes: LANES, bundles });
    }
    let ask = |h: &mut Harness, input| {
        let code = h.versions[1].clone();
        h.query_with(input, |query| (query.tenant, query.code) = (Tenant(1), code));
    };
    for input in 0..40 {
        ask(h, input);
        h.run_until(h.now_ms() + service_ms, &[]);
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
    }
    h.warm_up_with(100, 2);
    for input in 100..103 {
        ask(h, input);
        let lost = h.sent.remove(0);
        h.dead.push(lost.server);
        h.handle(Event::LinkDown(lost.link));
        std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
    }
    (200..400).for_each(|input| ask(h, input));
    BTreeSet::from_iter(h.sent.iter().map(|sent| sent.server)).len()
}

#[test]
fn a_tenant_that_is_blamed_for_a_fault_keeps_the_servers_that_its_heavy_model_needs() {
    let left = left_after_three_deaths(40, 32);
    assert!(left >= 26, "it does most of the work, and has {left} of 29 servers");
}

#[test]
fn a_tenant_that_is_blamed_for_a_fault_keeps_them_where_its_model_is_on_a_few_servers() {
    let left = left_after_three_deaths(2, 11);
    assert!(left >= 7, "it does over a quarter of the work, and has {left} of 8 servers");
}

#[test]
fn a_tenant_that_is_blamed_for_an_outage_has_the_servers_as_they_come_back() {
    for first_back in 0..8 {
        let h = &mut Harness::new(Policy::Resend, 16, 4);
        ask(h, 1, 0..1);
        h.answer(0);
        h.warm_up_with(100, 10);
        ask(h, 0, 100..132);
        h.dead = Vec::from_iter(0..16);
        h.servers.clone().into_keys().for_each(|link| h.handle(Event::LinkDown(link)));
        h.run_until(h.now_ms() + 51_000, &[]);
        h.dead.retain(|server| server / 2 != first_back);
        h.run_until(h.now_ms() + 3000, &[]);
        ask(h, 0, 200..201);
        h.answer(200);
        h.dead.clear();
        h.run_until(h.now_ms() + 3000, &[]);
        h.sent.clear();
        ask(h, 0, 300..400);
        let left = BTreeSet::from_iter(h.sent.iter().map(|sent| sent.server)).len();
        assert!(left >= 14, "it does nearly all of the work, and has {left} of 16 servers");
    }
}

/// Anyone can take a fingerprint, and so find an input of their own that is alike in a few bits.
#[test]
fn an_answer_that_is_pushed_out_of_memory_does_not_show_what_another_tenant_has_sent() {
    let place = |input: i64, tenant: i64| (((input << 8 | 1) ^ tenant) << 1) % 4093;
    let bait = (100..).find(|&it| place(it, 1) == place(7, 0)).unwrap();
    let jobs_after = |others_input: i64| {
        let h = &mut Harness::new(Policy::Plain, 16, 4);
        for (input, tenant) in [(bait, Tenant(1)), (others_input, Tenant(0))] {
            h.query_with(input, |query| query.tenant = tenant);
            h.answer(input);
        }
        h.sent.clear();
        for client in -64..0 {
            h.query_with(client, |query| (query.input, query.tenant) = (bait, Tenant(1)));
        }
        h.sent.len()
    };
    assert_eq!(jobs_after(7), jobs_after(8));
}

#[test]
fn a_penned_tenant_cannot_end_each_server_as_it_comes_back_alone() {
    let h = &mut Harness::new(Policy::Resend, 16, 4);
    h.warm_up_with(100, 10);
    ask(h, 1, 100..132);
    h.dead = Vec::from_iter(0..16);
    h.servers.clone().into_keys().for_each(|link| h.handle(Event::LinkDown(link)));
    h.run_until(h.now_ms() + 51_000, &[]);
    h.sent.clear();
    for server in 0..16 {
        h.dead.retain(|&it| it != server);
        h.run_until(h.now_ms() + 3000, &[]);
        ask(h, 1, 200 + server as i64..201 + server as i64);
        while let Some(sent) = h.sent.pop() {
            h.dead.push(sent.server);
            h.handle(Event::LinkDown(sent.link));
        }
    }
    assert!(h.dead.len() <= 12, "it ended {} of 16", h.dead.len());
}

/// It looks just like a fleet of one server, which that tenant must be able to use.
#[test]
#[should_panic(expected = "it ended every one")]
fn known_issue_nor_where_each_is_the_only_one_that_is_listed() {
    let h = &mut Harness::new(Policy::Resend, 16, 4);
    h.warm_up_with(100, 10);
    ask(h, 1, 100..132);
    h.dead = Vec::from_iter(0..16);
    h.servers.clone().into_keys().for_each(|link| h.handle(Event::LinkDown(link)));
    h.run_until(h.now_ms() + 51_000, &[]);
    h.sent.clear();
    for server in 16..32 {
        h.list(&[server]);
        h.run_until(h.now_ms() + 3000, &[]);
        ask(h, 1, 200 + server as i64..201 + server as i64);
        let Some(sent) = h.sent.pop() else { return };
        h.dead.push(sent.server);
        h.handle(Event::LinkDown(sent.link));
    }
    panic!("it ended every one");
}

#[test]
fn a_batch_is_not_kept_from_a_rack_that_its_group_needs() {
    let h = &mut Harness::new(Policy::Coded, 8, 5);
    h.warm_up(32);
    for batch in 0..200 {
        (0..4).for_each(|row| h.query_with(4 * batch + row, |it| it.batch = Some(batch as u64)));
        h.run_until(h.now_ms() + 32, &[]);
        let jobs = std::mem::take(&mut h.sent);
        assert_eq!(BTreeSet::from_iter(jobs.iter().map(|it| it.server % 5)).len(), 5);
        jobs.iter().for_each(|sent| h.complete(sent));
    }
}

#[test]
fn little_of_a_long_timeout_is_kept_back() {
    let h = &mut Harness::new(Policy::Plain, 5, 5);
    h.query_with(1, |query| query.deadline = query.deadline + Duration::from_secs(20));
    h.run_until(DEADLINE_MS + 19_850, &[]);
    assert_eq!(h.outcome(1), None);
}
