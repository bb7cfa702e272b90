//! What one tenant cannot do to another.

use std::ops::Range;

use tailcut_core::frontend::{Policy, Refusal, Tenant};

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
