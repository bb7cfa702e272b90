//! An allocator that never holds up the thread that serves queries.
//!
//! glibc's has locks, and a worker that loses its core while it holds one stops that thread for as
//! long. This one has none. But it would give freed pages back on whichever thread allocates next,
//! which takes milliseconds, so that has a thread of its own.

use std::time::{Duration, Instant};
use std::{fs, io, thread};

use tailcut_bundle::Metered;
use tailcut_transport::Charging;

/// Its counts are what hold a photo's decoder, and connections, to the memory that they were given.
#[global_allocator]
static ALLOCATOR: Metered<Charging<mimalloc::MiMalloc>> = Metered(Charging(mimalloc::MiMalloc));

const GIVE_BACK_EVERY: Duration = Duration::from_secs(4);
/// A flood of large photos frees hundreds of megabytes within that time, in pieces that do not fit
/// the next. So a process that is this large gives back whenever it has grown by this much.
const LARGE_KIB: usize = 256 << 10;
const GROWTH_KIB: usize = 8 << 10;
/// While it is small, and while it is large.
const LOOK_EVERY: (Duration, Duration) = (Duration::from_millis(250), Duration::from_millis(25));
/// Other threads give back only what has been free for this long.
const AN_HOUR_MS: std::ffi::c_long = 3_600_000;

pub fn start() -> io::Result<()> {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, AN_HOUR_MS);
    thread::Builder::new().name("allocator".into()).spawn(|| {
        let (mut given_at, mut kept) = (Instant::now(), 0);
        loop {
            let size = resident_kib().unwrap_or_default();
            if given_at.elapsed() >= GIVE_BACK_EVERY || size > LARGE_KIB.max(kept + GROWTH_KIB) {
                mimalloc::collect(true);
                (given_at, kept) = (Instant::now(), resident_kib().unwrap_or_default());
            }
            thread::sleep(if size > LARGE_KIB { LOOK_EVERY.1 } else { LOOK_EVERY.0 });
        }
    })?;
    Ok(())
}

fn resident_kib() -> Option<usize> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    status.split_once("RssAnon:")?.1.split_whitespace().next()?.parse().ok()
}
