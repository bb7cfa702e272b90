//! The thread that serves requests, and those that take work off it.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::Pin;
use std::sync::LazyLock;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::{JoinError, JoinHandle};

pub fn build() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

/// Where connections are opened. A TLS handshake costs as much as ten queries, and they come in
/// hundreds just when a frontend is behind: its clients open more connections, and it more links.
pub fn handshakes() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| on_one_thread("handshakes"));
    RUNTIME.handle()
}

pub fn on_one_thread(name: &str) -> Runtime {
    let runtime =
        Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build();
    runtime.expect("a thread can be started")
}

/// How much CPU this thread has used.
pub(crate) fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// A task that ends when this is dropped.
pub(crate) struct Owned<T>(pub JoinHandle<T>);

impl<T> Future for Owned<T> {
    type Output = Result<T, JoinError>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(cx)
    }
}

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Lets a task wait until `source` is readable.
pub fn watch(source: &impl AsFd) -> io::Result<AsyncFd<OwnedFd>> {
    register(source.as_fd().try_clone_to_owned()?, Interest::READABLE)
}

#[expect(unsafe_code, reason = "tokio has no safe way to watch a descriptor")]
pub(crate) fn register(fd: OwnedFd, interest: Interest) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as the `AsyncFd` owns it.
    Ok(unsafe { AsyncFd::register_with_interest(fd, interest) }?)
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
