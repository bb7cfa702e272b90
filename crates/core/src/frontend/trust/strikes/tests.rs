//! How much work a review takes. What it decides is tested through the whole frontend.

use std::cell::Cell;

use super::*;
use crate::protocol::JobId;

thread_local!(pub(super) static RANKED: Cell<usize> = const { Cell::new(0) });

#[test]
fn a_review_does_not_look_into_records_for_each_comparison() {
    let (mut strikes, sent_at, inputs) = (Strikes::new(1), Time::ZERO, 2 * MOST_REMEMBERED);
    for number in 0..inputs as u64 {
        let (input, job) = (Fingerprint::new(number), JobId(number));
        let held = Held { input, tenant: Tenant(0), link: LinkId(0), job, sent_at };
        strikes.strike(held, true, sent_at);
    }
    strikes.review(sent_at + SHARE_AFTER);
    assert_eq!((strikes.to_share().len(), strikes.records.len()), (MOST_SHARED, MOST_REMEMBERED));
    assert!(RANKED.get() <= 2 * inputs, "{} looks into {inputs} records", RANKED.get());
}
