//! An allocator that never holds up the thread that serves queries.
//!
//! glibc's has locks, and a worker that loses its core while it holds one stops that thread for as
//! long. This one has none. But it would give freed pages back on whichever thread allocates next,
//! which takes milliseconds, so that has a thread of its own.

use std::alloc::{GlobalAlloc, Layout};
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use mimalloc::MiMalloc;
use procfs_core::FromRead;
use procfs_core::process::StatM;
use tailcut_photo::Metered;
use tailcut_transport::Charging;

/// Its counts are what hold a photo's decoder, and connections, to the memory that they were given.
#[global_allocator]
static ALLOCATOR: Metered<Charging<Watched>> = Metered(Charging(Watched));
static GIVER: OnceLock<Thread> = OnceLock::new();
/// In bytes, since the last look.
static LARGEST_FREED: AtomicUsize = AtomicUsize::new(0);

const GIVE_BACK_EVERY: Duration = Duration::from_secs(4);
/// A flood of large photos frees hundreds of megabytes within that time, in pieces that do not fit
/// the next. So a process that is this large gives back whenever it has grown by this much.
const LARGE_KIB: usize = 256 << 10;
const GROWTH_KIB: usize = 8 << 10;
/// It looks when a block of this size is freed, so an idle process need not keep waking.
const LARGE_BLOCK: usize = 1 << 20;
/// Such a block goes back at once. It may be a model's file, whose load goes on with another allocator.
const HUGE_BLOCK: usize = 64 << 20;
/// mimalloc gives back a block of this size as soon as it is freed.
const USUAL_BLOCK: usize = 32 << 20;
const BETWEEN_LOOKS: Duration = Duration::from_millis(25);
/// Other threads give back only what has been free for this long.
const AN_HOUR_MS: std::ffi::c_long = 3_600_000;

/// From now on, freed blocks stay with the process if they are smaller than this, and than is usual.
pub fn keep_freed_memory(below: usize) {
    mimalloc::collect(true);
    let delay = if below > 0 { AN_HOUR_MS } else { 0 };
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, delay);
    give_back_from(below.min(USUAL_BLOCK));
}

/// A phone's photo takes a little more than is usually kept, and faulting those pages in again takes
/// over half as long as decoding it.
pub fn keep_room_for_photos() {
    give_back_from(HUGE_BLOCK);
}

fn give_back_from(bytes: usize) {
    let kib = (bytes >> 10) as std::ffi::c_long;
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_immediate_size, kib);
}

pub fn start() -> io::Result<()> {
    keep_freed_memory(usize::MAX);
    let giver = thread::Builder::new().name("allocator".into()).spawn(|| {
        let (mut given_at, mut kept) = (Instant::now(), 0);
        loop {
            let size = resident_kib().unwrap_or_default();
            if LARGEST_FREED.swap(0, Relaxed) >= HUGE_BLOCK
                || given_at.elapsed() >= GIVE_BACK_EVERY
                || size > LARGE_KIB.max(kept + GROWTH_KIB)
            {
                mimalloc::collect(true);
                (given_at, kept) = (Instant::now(), resident_kib().unwrap_or_default());
            }
            thread::sleep(BETWEEN_LOOKS);
            thread::park_timeout(GIVE_BACK_EVERY.saturating_sub(given_at.elapsed()));
        }
    })?;
    GIVER.get_or_init(|| giver.thread().clone());
    Ok(())
}

/// Without the pages of files.
fn resident_kib() -> Option<usize> {
    let StatM { resident, shared, .. } = StatM::from_file("/proc/self/statm").ok()?;
    Some(resident.saturating_sub(shared) as usize * (rustix::param::page_size() >> 10))
}

/// Wakes the thread that gives memory back.
struct Watched;

// SAFETY: every call goes to mimalloc unchanged, and waking a thread cannot allocate or panic.
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl GlobalAlloc for Watched {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe { MiMalloc.realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(block, layout) };
        if layout.size() >= LARGE_BLOCK {
            LARGEST_FREED.fetch_max(layout.size(), Relaxed);
            GIVER.get().inspect(|giver| giver.unpark());
        }
    }
}
