//! Stops an inference that hangs, or failing that the whole server.

use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

use tailcut_bundle::Interrupter;

/// Time is counted in the watchdog's own ticks, so that a freeze of the whole process is no hang.
const TICKS_TO_LIMIT: u32 = 4;

/// The watch on one runtime.
pub struct Watch {
    interrupter: Interrupter,
    /// The ticks that the inference under way has seen.
    ticks: Mutex<Option<u32>>,
}

/// The inference was interrupted.
pub struct Hung;

impl Watch {
    /// One for each interrupter. Their thread ends once they are dropped.
    pub fn start(interrupters: Vec<Interrupter>, limit: Duration) -> std::io::Result<Arc<[Self]>> {
        let watch = |interrupter| Self { interrupter, ticks: Mutex::new(None) };
        let watches: Arc<[Self]> = interrupters.into_iter().map(watch).collect();
        let watched = Arc::downgrade(&watches);
        thread::Builder::new().name("watchdog".into()).spawn(move || patrol(&watched, limit))?;
        Ok(watches)
    }

    pub fn over<T>(&self, inference: impl FnOnce() -> T) -> Result<T, Hung> {
        *self.ticks.lock().unwrap() = Some(0);
        let result = inference();
        if self.ticks.lock().unwrap().take() <= Some(TICKS_TO_LIMIT) {
            return Ok(result);
        }
        self.interrupter.reset();
        Err(Hung)
    }
}

fn patrol(watches: &Weak<[Watch]>, limit: Duration) {
    while let Some(watches) = watches.upgrade() {
        for watch in watches.iter() {
            let Some(ticks) = &mut *watch.ticks.lock().unwrap() else { continue };
            *ticks += 1;
            if *ticks > 2 * TICKS_TO_LIMIT {
                give_up("an inference hangs inside one operator, where it cannot be interrupted");
            } else if *ticks > TICKS_TO_LIMIT {
                watch.interrupter.interrupt();
            }
        }
        drop(watches);
        thread::sleep(limit / TICKS_TO_LIMIT);
    }
}

/// Only a fresh process can mend it, and frontends notice a dead server at once.
pub fn give_up(why: &str) -> ! {
    tracing::error!("exiting, to be restarted: {why}");
    tailcut_observe::log::flush();
    std::process::exit(1)
}
