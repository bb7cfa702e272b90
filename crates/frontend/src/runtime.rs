//! The thread that serves queries and how eagerly it wakes, and the two that take work off it.

use std::cell::Cell;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};

thread_local! {
    static WOKE: Cell<Instant> = Cell::new(Instant::now());
}

/// A runtime that looks at its sockets no more than once in each `gather`, unless it has work in
/// hand. What comes meanwhile shares one wake-up, and one write to each server.
pub fn build(gather: Duration) -> io::Result<Runtime> {
    keep_freed_buffers();
    let mut builder = Builder::new_current_thread();
    if !gather.is_zero() {
        builder.on_thread_unpark(|| WOKE.set(Instant::now()));
        builder.on_thread_park(move || {
            std::thread::sleep(gather.saturating_sub(WOKE.get().elapsed()));
        });
    }
    builder.enable_all().build()
}

/// Where connections are opened. A TLS handshake costs as much as ten queries, and they come in
/// hundreds just when a frontend is behind: its clients open more connections, and it more links.
pub(crate) fn handshakes() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| on_one_thread("handshakes"));
    RUNTIME.handle()
}

/// Where the dispatch task runs while the frontend is busy.
pub(crate) fn dispatch() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| on_one_thread("dispatch"));
    RUNTIME.handle()
}

fn on_one_thread(name: &str) -> Runtime {
    let runtime =
        Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build();
    runtime.expect("a frontend can start a thread")
}

/// Lets a task wait until `source` is readable.
#[expect(unsafe_code, reason = "tokio has no safe way to watch a descriptor")]
pub fn watch(source: &impl AsFd) -> io::Result<AsyncFd<OwnedFd>> {
    let fd = source.as_fd().try_clone_to_owned()?;
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as the `AsyncFd` owns it.
    Ok(unsafe { AsyncFd::register_with_interest(fd, Interest::READABLE) }?)
}

/// Ends at SIGTERM or SIGINT.
pub fn shutdown_signal() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// glibc gives freed memory back so eagerly that each photo's buffers are faulted in anew. Once it
/// has seen a large block freed it keeps up to twice that much: see `M_MMAP_THRESHOLD` in mallopt(3).
fn keep_freed_buffers() {
    drop(std::hint::black_box(Vec::<u8>::with_capacity(4 << 20)));
}
