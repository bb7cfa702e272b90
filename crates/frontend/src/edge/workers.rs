//! A few threads for work that would hold up other queries if the runtime's thread did it.

use std::io;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use tokio::sync::{Semaphore, oneshot};

use super::error::Error;

/// A little below the runtime's thread, and no lower: a killed process keeps its sockets open until
/// its last thread has had a core to exit on, and on a busy machine an idle one waits seconds.
const NICENESS: i32 = 5;
/// Added to that for work in the background, which then gets an eighth of a contested core.
const BACKGROUND_NICENESS: i32 = 9;

/// From a worker, runs `job` well below the other workers. A thread cannot win its priority back, so
/// this one lives only as long as the job.
pub fn in_background<T: Send>(job: impl FnOnce() -> T + Send) -> T {
    let humbly = || {
        _ = rustix::process::nice(BACKGROUND_NICENESS);
        job()
    };
    thread::scope(|scope| scope.spawn(humbly).join()).unwrap_or_else(|panic| resume_unwind(panic))
}

pub struct Workers {
    pool: rayon::ThreadPool,
    /// Jobs wait here and not in the pool, so that they can give up.
    free: Arc<Semaphore>,
}

impl Workers {
    pub fn start(name: &'static str, threads: usize) -> io::Result<Self> {
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(threads)
            .thread_name(move |index| format!("{name}-{index}"))
            // On Linux this affects the calling thread alone. If it is denied, we are only slower.
            .start_handler(|_| _ = rustix::process::nice(NICENESS))
            // Without a handler, a decoder's panic on one odd input would abort the process.
            .panic_handler(move |_| tracing::error!("a {name} worker panicked"))
            .build()
            .map_err(io::Error::other)?;
        Ok(Self { pool, free: Arc::new(Semaphore::new(threads)) })
    }

    /// Runs `job`, unless no thread is free for it by `start_by`.
    pub async fn run<T: Send + 'static>(
        &self,
        start_by: Instant,
        job: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let waiting = self.free.clone().acquire_owned();
        let Ok(Ok(thread)) = tokio::time::timeout_at(start_by.into(), waiting).await else {
            return Err(Error::overloaded(
                "this frontend is busy decoding other requests; retry later, send small \
                 binary tensors, or raise `--decode-threads`",
            ));
        };
        let (sender, result) = oneshot::channel();
        self.pool.spawn(move || {
            let _ = sender.send(job());
            drop(thread);
        });
        result.await.unwrap_or_else(|_| {
            Err(Error::bad_input("the body could not be decoded; encode it anew and retry"))
        })
    }
}
