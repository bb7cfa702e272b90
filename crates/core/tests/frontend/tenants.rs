//! What one tenant cannot do to another.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tailcut_core::frontend::{Event, Policy, Refusal, Tenant};

use crate::harness::{DEADLINE_MS, Harness, Outcome};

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

#[test]
fn no_tenant_is_kept_from_a_server_though_others_died_under_its_jobs() {
    for tenant in 0..2 {
        let h = &mut Harness::new(Policy::Resend, 16, 4);
        h.warm_up(10);
        ask(h, tenant, 1..3);
        while let Some(sent) = h.sent.pop() {
            h.dead.push(sent.server);
            h.handle(Event::LinkDown(sent.link));
        }
        ask(h, tenant, 100..200);
        let is_used = |server| h.sent.iter().any(|sent| sent.server == server);
        assert!((0..16).all(|it| h.dead.contains(&it) || is_used(it)));
    }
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
