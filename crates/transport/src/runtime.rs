//! The thread that serves requests, and those that take work off it.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::Pin;
use std::sync::{LazyLock, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use procfs_core::FromRead;
use procfs_core::process::{MMapPath, MemoryMaps};
use rustix::time::{ClockId, clock_gettime};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::{JoinError, JoinHandle};

/// For blocking work, such as encoding a parity query.
const MOST_SPARE_THREADS: usize = 8;

/// A task that another thread wakes has a queue of its own, where its timer cannot reach it. While this
/// thread is busy, tokio would by default take only one task in 31 from there.
pub fn build() -> io::Result<Runtime> {
    load_code();
    lock_code();
    handshakes();
    let runtime = with_few_threads(Builder::new_current_thread().global_queue_interval(2))?;
    start_spare_thread(&runtime);
    // The handler stays, so a log that reaches `ulimit -f` fails its write and ends nothing.
    _ = runtime.block_on(async { signal(SignalKind::from_raw(libc::SIGXFSZ)) })?;
    Ok(runtime)
}

fn with_few_threads(builder: &mut Builder) -> io::Result<Runtime> {
    builder.max_blocking_threads(MOST_SPARE_THREADS).thread_keep_alive(Duration::MAX);
    builder.enable_all().build()
}

/// At a limit on processes, tokio lets blocking work wait if it has a thread for that, and else it panics.
/// So one is started now, and none ever ends.
fn start_spare_thread(runtime: &Runtime) {
    runtime.spawn_blocking(|| ());
}

/// Reads the executable into the page cache. Or a request that takes a new path waits for the disk,
/// and holds up all the others.
fn load_code() {
    _ = File::open("/proc/self/exe").and_then(|mut it| io::copy(&mut it, &mut io::sink()));
}

/// Keeps the executable and its libraries in memory, where a kernel that reclaims cold pages would drop
/// them again within seconds. It takes `CAP_IPC_LOCK`, or a `ulimit -l` of their size.
#[expect(unsafe_code, reason = "there is no safe way to lock memory")]
fn lock_code() {
    let maps = MemoryMaps::from_file("/proc/self/maps").into_iter().flatten();
    for map in maps.filter(|it| matches!(it.pathname, MMapPath::Path(_))) {
        let (start, end) = map.address;
        // SAFETY: locking neither reads nor changes the memory, and fails where nothing is mapped.
        unsafe { libc::mlock(start as *const libc::c_void, (end - start) as usize) };
    }
}

/// Where connections are opened. A TLS handshake costs as much as ten queries, and they come in
/// hundreds just when a frontend is behind: its clients open more connections, and it more links.
pub fn handshakes() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| on_one_thread("handshakes"));
    RUNTIME.handle()
}

pub fn on_one_thread(name: &str) -> Runtime {
    let own_name = Mutex::new(Some(name.to_owned()));
    let next_name = move || own_name.lock().unwrap().take().unwrap_or_else(|| "spare".into());
    let runtime =
        with_few_threads(Builder::new_multi_thread().worker_threads(1).thread_name_fn(next_name))
            .expect("a thread can be started");
    // The worker goes to whichever thread is first free, and that must be the one with its name.
    let (has_begun, begun) = std::sync::mpsc::channel();
    runtime.spawn(async move { has_begun.send(()) });
    _ = begun.recv();
    start_spare_thread(&runtime);
    runtime
}

/// How much CPU this thread has used.
pub fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// A task that ends when this is dropped.
pub struct Owned<T>(pub JoinHandle<T>);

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

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use futures::future::join_all;
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn work_that_another_thread_has_finished_does_not_starve_while_this_one_is_busy() {
        build().unwrap().block_on(async {
            let (jobs, results): (Vec<_>, Vec<_>) = (0..100).map(|_| oneshot::channel()).unzip();
            let waiting = join_all(results.into_iter().map(tokio::spawn));
            tokio::task::yield_now().await;
            let polls = Arc::new(AtomicUsize::new(0));
            let counter = polls.clone();
            tokio::spawn(std::future::poll_fn(move |cx| {
                counter.fetch_add(1, Relaxed);
                cx.waker().wake_by_ref();
                Poll::<()>::Pending
            }));
            let finish = || jobs.into_iter().for_each(|job| job.send(()).unwrap());
            tokio::task::yield_now().await;
            std::thread::spawn(finish).join().unwrap();
            let before = polls.load(Relaxed);
            waiting.await;
            assert!(polls.load(Relaxed) - before < 500);
        });
    }
}
