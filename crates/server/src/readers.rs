//! Threads that help a lane to read a seal, on cores that have nothing else to do.
//!
//! One core fetches only so much from memory, so this frees the lane and its output sooner. A lane
//! never waits for them (journal 1460).

use std::sync::{Arc, LazyLock, Mutex};
use std::thread::{self, Thread};

use tailcut_runtime::Reading;

use crate::idle_time::enter_idle_class;

const MOST_READERS: usize = 3;
/// Less than this is read in about the time that a thread takes to wake.
const BYTES_PER_READER: usize = 4 << 20;

struct Reader {
    thread: Thread,
    next: Arc<Mutex<Option<Arc<Reading>>>>,
}

static READERS: LazyLock<Vec<Reader>> = LazyLock::new(|| {
    let other_cores = thread::available_parallelism().map_or(0, |it| it.get() - 1);
    (0..other_cores.min(MOST_READERS)).filter_map(|_| Reader::start()).collect()
});

impl Reader {
    fn start() -> Option<Self> {
        let next = Arc::new(Mutex::new(None::<Arc<Reading>>));
        let ours = next.clone();
        let thread = thread::Builder::new().name("seal-reader".into()).spawn(move || {
            if !enter_idle_class() {
                return;
            }
            loop {
                thread::park();
                let reading = ours.lock().unwrap().take();
                reading.inspect(|it| it.help());
            }
        });
        Some(Self { thread: thread.ok()?.thread().clone(), next })
    }
}

/// So that no query has to start them.
pub fn start() {
    LazyLock::force(&READERS);
}

pub fn ask_for_help(reading: &Arc<Reading>) {
    for reader in READERS.iter().take(reading.bytes() / BYTES_PER_READER) {
        if reader.next.try_lock().map(|mut it| it.replace(reading.clone())).is_ok() {
            reader.thread.unpark();
        }
    }
}
