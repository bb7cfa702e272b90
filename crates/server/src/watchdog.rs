//! Stops an inference that hangs, or failing that the whole server.

use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use tailcut_runtime::{Interrupter, Runtime};
use tailcut_wire::Vital;

/// Time is counted in the watchdog's own ticks, so that a freeze of the whole process is no hang.
const TICKS_TO_LIMIT: u32 = 4;

/// Its thread sleeps while nothing runs, and ends once it is dropped.
pub struct Watchdog {
    watches: Arc<[Watch]>,
    started: SyncSender<()>,
}

/// The inference that a thread has under way, and the ticks that it has seen.
#[derive(Default)]
struct Watch(Mutex<Option<(Interrupter, u32)>>);

/// The inference was interrupted.
pub struct Hung;

impl Watchdog {
    pub fn start(threads: usize, limit: Duration) -> io::Result<Self> {
        let watches: Arc<[Watch]> = (0..threads).map(|_| Watch::default()).collect();
        let ((started, starts), watched) = (mpsc::sync_channel(1), watches.clone());
        thread::Builder::new()
            .name("watchdog".into())
            .spawn(move || enforce(&watched, &starts, limit))?;
        Ok(Self { watches, started })
    }

    pub fn over<T>(
        &self,
        thread: usize,
        runtime: &mut Runtime,
        inference: impl FnOnce(&mut Runtime) -> T,
    ) -> Result<T, Hung> {
        let Watch(watch) = &self.watches[thread];
        *watch.lock().unwrap() = Some((runtime.interrupter(), 0));
        let _ = self.started.try_send(());
        let result = inference(runtime);
        match watch.lock().unwrap().take() {
            Some((interrupter, ticks)) if ticks > TICKS_TO_LIMIT => {
                interrupter.reset();
                Err(Hung)
            }
            _ => Ok(result),
        }
    }
}

fn enforce(watches: &[Watch], starts: &Receiver<()>, limit: Duration) {
    let (_vital, mut is_busy) = (Vital::default(), false);
    while is_busy || starts.recv().is_ok() {
        is_busy = watches.iter().filter(|watch| watch.tick()).count() > 0;
        thread::sleep(limit / TICKS_TO_LIMIT);
    }
}

impl Watch {
    /// Returns whether an inference is under way.
    fn tick(&self) -> bool {
        let Some((interrupter, ticks)) = &mut *self.0.lock().unwrap() else { return false };
        *ticks += 1;
        if *ticks > 2 * TICKS_TO_LIMIT {
            stuck();
        } else if *ticks > TICKS_TO_LIMIT {
            interrupter.interrupt();
        }
        true
    }
}

pub fn stuck() {
    give_up("an inference hangs inside one operator, where it cannot be interrupted");
}

/// Only a fresh process can mend it, and frontends notice a dead server at once.
pub fn give_up(why: &str) -> ! {
    tracing::error!("exiting, to be restarted: {why}");
    tailcut_observe::log::flush();
    exit(1)
}

/// An ordinary exit would take ONNX Runtime apart under the inferences and checks that still run.
pub fn exit(status: i32) -> ! {
    #[expect(
        unsafe_code,
        reason = "the standard library has no exit that skips the C library's hooks"
    )]
    unsafe extern "C" {
        safe fn _exit(status: std::ffi::c_int) -> !;
    }
    _exit(status)
}
