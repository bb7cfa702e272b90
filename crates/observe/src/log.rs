//! Writing to stderr and stdout from threads that must never wait, whoever reads them.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{LazyLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

/// Lines are dropped while this much is waiting for a reader that has stopped.
const MOST_UNWRITTEN_BYTES: usize = 1 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static UNWRITTEN_BYTES: AtomicUsize = AtomicUsize::new(0);
static DROPPED_LINES: AtomicU64 = AtomicU64::new(0);
static LINES: LazyLock<mpsc::Sender<Vec<u8>>> = LazyLock::new(|| {
    let (sender, lines) = mpsc::channel();
    // With no thread the channel closes, and every line counts as dropped.
    _ = thread::Builder::new().name("log".into()).spawn(|| lines.into_iter().for_each(write_line));
    sender
});

/// Stderr, by way of a thread. Each write must be a whole line. Call [`flush`] before exiting.
pub struct BackgroundStderr;

impl Write for BackgroundStderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let has_room = UNWRITTEN_BYTES.fetch_add(line.len(), SeqCst) < MOST_UNWRITTEN_BYTES;
        if !has_room || LINES.send(line.to_vec()).is_err() {
            UNWRITTEN_BYTES.fetch_sub(line.len(), SeqCst);
            DROPPED_LINES.fetch_add(1, SeqCst);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_line(line: Vec<u8>) {
    _ = io::stderr().write_all(&line);
    let has_caught_up = UNWRITTEN_BYTES.fetch_sub(line.len(), SeqCst) == line.len();
    if has_caught_up && let lines @ 1.. = DROPPED_LINES.swap(0, SeqCst) {
        tracing::warn!(lines, "dropped part of this log, because nothing was reading it");
    }
}

/// Waits until the log has been written, unless its reader has stopped.
pub fn flush() {
    let give_up = Instant::now() + FLUSH_TIMEOUT;
    while UNWRITTEN_BYTES.load(SeqCst) > 0 && Instant::now() < give_up {
        thread::sleep(Duration::from_millis(1));
    }
}

/// Prints a node's ready line. Stdout may be the same full pipe as the log.
pub fn announce(line: impl Display) {
    let line = line.to_string();
    let print = move || _ = writeln!(io::stdout(), "{line}");
    if thread::Builder::new().spawn(print.clone()).is_err() {
        print();
    }
}
