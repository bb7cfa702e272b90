//! No output leaves until ONNX Runtime's code has been read since its inference ended.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use tailcut_bundle::Bundle;
use tailcut_core::Role;
use tailcut_runtime::{CodeSeal, Runtime};

use crate::priority::Priority;
use crate::watchdog;

const IDLE_PERIOD: Duration = Duration::from_secs(3);

/// Exits if the code has changed, since no reload could mend it.
pub fn verify() {
    if !CodeSeal::get().is_whole() {
        watchdog::give_up("ONNX Runtime's code has changed in memory");
    }
}

/// So that an idle server is restarted before a query needs it. One examiner does this for all.
pub fn verify_if_due() {
    static LAST: Mutex<Option<Instant>> = Mutex::new(None);
    let mut last = LAST.lock().unwrap();
    if last.is_none_or(|at| at.elapsed() >= IDLE_PERIOD) {
        *last = Some(Instant::now());
        verify();
    }
}

/// Call it after the first runs, so that their pages are mapped in. It runs each role once more.
pub fn learn_used_pages(
    bundle: &Bundle,
    roles: &[Role],
    runtime: &mut Runtime,
    limit: Duration,
    priority: Priority,
) {
    // Another model may be using a page that is about to be unmapped.
    verify();
    CodeSeal::get().learn_used_pages(|| {
        for &role in roles {
            let input = vec![1; bundle.input_bytes(role)];
            _ = priority.run_or_hurry(|| runtime.run_verified(limit, role, &input));
        }
    });
}

/// For the end of a load, which maps in far more of the code than inferences use.
pub fn shorten_readings() {
    verify();
    CodeSeal::get().unmap_unused_pages();
}

/// The lanes whose inferences the serving loop has run since it last read the code.
#[derive(Default)]
pub struct Unverified(Vec<usize>);

impl Unverified {
    pub fn add(&mut self, lane: usize) {
        self.0.push(lane);
    }

    /// Call it before the lane's output leaves.
    pub fn verify(&mut self, lane: usize) {
        if self.0.contains(&lane) {
            verify();
            self.0.clear();
        }
    }
}
