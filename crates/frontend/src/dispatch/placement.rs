//! Which thread the dispatch task runs on.
//!
//! On the edge's thread a query changes hands without a wake-up, which is what it mostly costs at
//! ordinary rates. But one thread is one core. So while that thread is busy the task moves to one of
//! its own, and takes over half of the work with it.

use std::io;
use std::num::NonZeroUsize;
use std::sync::LazyLock;
use std::thread::available_parallelism;
use std::time::Duration;

use rustix::thread::sched_getaffinity;
use rustix::time::{ClockId, clock_gettime};
use tailcut_core::Time;
use tailcut_transport::runtime::on_one_thread;
use tailcut_wire::now;
use tokio::runtime::Runtime;

use super::driver::Driver;

/// It leaves a thread that has been this busy for this long. Beyond a half, bursts begin to queue.
const LEAVE: (f32, Duration) = (0.5, Duration::from_millis(100));
/// It comes back once its own thread has been this quiet for this long.
const RETURN: (f32, Duration) = (0.15, Duration::from_secs(1));

static APART: LazyLock<Runtime> = LazyLock::new(|| on_one_thread("dispatch"));

pub async fn run(mut driver: Driver) -> io::Result<()> {
    // The first knows of quotas but reads files, and the second follows `taskset`.
    let may_use_two = available_parallelism().map_or(1, NonZeroUsize::get) > 1;
    let has_two = move || may_use_two && sched_getaffinity(None).is_ok_and(|it| it.count() > 1);
    while !driver.is_done() {
        let mut busy = Busy::over(LEAVE.1);
        driver.run_until(|| busy.share().is_some_and(|it| it > LEAVE.0 && has_two())).await?;
        if driver.is_done() {
            break;
        }
        tracing::debug!("this frontend is busy, and takes a second thread");
        let apart = APART.spawn(async move {
            let mut busy = Busy::over(RETURN.1);
            driver.run_until(|| busy.share().is_some_and(|it| it < RETURN.0)).await.map(|()| driver)
        });
        driver = apart.await.map_err(io::Error::other)??;
    }
    Ok(())
}

/// Measures how much of a core the calling thread uses.
struct Busy {
    window: Duration,
    since: Time,
    used_before: Duration,
}

impl Busy {
    fn over(window: Duration) -> Self {
        let used_before = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        Self { window, since: now(), used_before }
    }

    /// `None` until a window has passed. Then the next begins.
    fn share(&mut self) -> Option<f32> {
        if now() < self.since + self.window {
            return None;
        }
        let last = std::mem::replace(self, Self::over(self.window));
        let used = self.used_before.saturating_sub(last.used_before);
        Some(used.div_duration_f32(self.since - last.since))
    }
}
