//! An allocator that never holds up the thread that serves queries.
//!
//! glibc's has locks, and a worker that loses its core while it holds one stops that thread for as
//! long. This one has none. But it would give freed pages back on whichever thread allocates next,
//! which takes milliseconds, so that has a thread of its own.

use std::time::Duration;
use std::{io, thread};

use tailcut_bundle::Metered;
use tailcut_transport::Charging;

/// Its counts are what hold a photo's decoder, and connections, to the memory that they were given.
#[global_allocator]
static ALLOCATOR: Metered<Charging<mimalloc::MiMalloc>> = Metered(Charging(mimalloc::MiMalloc));

const GIVE_BACK_EVERY: Duration = Duration::from_secs(4);
/// Other threads give back only what has been free for this long.
const AN_HOUR_MS: std::ffi::c_long = 3_600_000;

pub fn start() -> io::Result<()> {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, AN_HOUR_MS);
    thread::Builder::new().name("allocator".into()).spawn(|| {
        loop {
            thread::sleep(GIVE_BACK_EVERY);
            mimalloc::collect(true);
        }
    })?;
    Ok(())
}
