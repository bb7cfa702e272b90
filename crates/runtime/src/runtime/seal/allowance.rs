//! Under a memory limit, an inference asks for room before it takes far more than its model usually does.
//! One operator can fill hundreds of megabytes before its server next looks.

use std::ops::Range;
use std::sync::Mutex;

use tailcut_bundle::memory::{self, NoMemory};

/// It asks once it holds this much more than is usual, and then at each step.
const LEEWAY_BYTES: usize = 8 << 20;
const STEP_BYTES: usize = 4 << 20;

static USAGE: Mutex<Usage> =
    Mutex::new(Usage { held: 0, usual: 0, is_warm: false, unasked: 0, refusal: None });

/// Of this process's tensors, in bytes.
struct Usage {
    held: usize,
    /// The most that it held until it was warm.
    usual: usize,
    is_warm: bool,
    unasked: usize,
    refusal: Option<Refusal>,
}

#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub struct Refusal {
    pub full: NoMemory,
    /// Beyond what is usual.
    pub wanted_bytes: u64,
}

/// What a load has held for a moment is not usual.
pub(super) fn end_load() {
    let usage = &mut *USAGE.lock().unwrap();
    usage.usual = usage.held;
}

/// From now on, what its runs have held so far is what is usual.
pub fn limit_memory() {
    USAGE.lock().unwrap().is_warm = memory::is_limited();
}

/// Why the last inference failed, if it was for want of room.
pub fn take_refusal() -> Option<Refusal> {
    USAGE.lock().unwrap().refusal.take()
}

/// Whether a new tensor may be used. `touch` brings its pages in, so that the next to ask sees them.
pub(super) fn allows(bytes: usize, touch: impl FnMut(Range<usize>)) -> bool {
    let usage = &mut *USAGE.lock().unwrap();
    let held = usage.held + bytes;
    if !usage.is_warm {
        usage.usual = usage.usual.max(held);
    } else if held > usage.usual + LEEWAY_BYTES {
        usage.unasked += bytes;
    }
    if usage.unasked >= STEP_BYTES {
        usage.unasked = 0;
        if let Err(full) = memory::take_for_job(bytes, touch) {
            usage.refusal = Some(Refusal { full, wanted_bytes: (held - usage.usual) as u64 });
            return false;
        }
    }
    usage.held = held;
    true
}

pub(super) fn give_back(bytes: usize) {
    USAGE.lock().unwrap().held -= bytes;
}
