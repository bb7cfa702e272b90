//! Which thread the dispatch task runs on.
//!
//! On the edge's thread a query changes hands without a wake-up, which is what it mostly costs at
//! ordinary rates. But one thread is one core. So while that thread is busy the task moves to one of
//! its own, and takes over half of the work with it. That costs a third more CPU, and a query then
//! needs both threads to be running, so it is done only while there are cores to spare.

use std::io;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::LazyLock;
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use tailcut_transport::runtime::on_one_thread;
use tailcut_transport::triage::in_turn;
use tokio::runtime::Runtime;

use super::demand::SchedStat;
use super::driver::Driver;

const WINDOW: Duration = Duration::from_millis(200);
/// It leaves a thread that has been this busy. Beyond a half, bursts begin to queue.
const BUSY: f32 = 0.5;
/// It comes back once its own thread has been this quiet.
const QUIET: f32 = 0.15;
/// After a freeze it has milliseconds of news to hear. Requests with less time than this go first.
const CAN_WAIT: Duration = Duration::from_millis(25);

static APART: LazyLock<Runtime> = LazyLock::new(|| on_one_thread("dispatch"));

pub async fn run(mut driver: Driver) -> io::Result<()> {
    // Once it is needed, there is no time to start it, and the machine may have no thread to give.
    LazyLock::force(&APART);
    loop {
        let is_busy = when(|it| it.ran > BUSY && it.has_cores(0.25));
        in_turn(pin!(driver.run_until(is_busy)), |_, _| CAN_WAIT).await?;
        if driver.is_done() {
            return Ok(());
        }
        tracing::debug!("this frontend is busy, and takes a second thread");
        let apart = APART.spawn(async move {
            let is_in_vain = when(|it| it.ran < QUIET || !it.has_cores(0.5));
            driver.run_until(is_in_vain).await.map(|()| driver)
        });
        driver = apart.await.map_err(io::Error::other)??;
    }
}

/// The shares of a window in which a thread ran, and in which it waited for a core.
struct Usage {
    ran: f32,
    waited: f32,
}

impl Usage {
    /// Whether there seems to be a core for each of two threads. Quotas and `taskset` can change.
    fn has_cores(&self, waits_borne: f32) -> bool {
        self.waited < waits_borne * self.ran
            && available_parallelism().map_or(1, NonZeroUsize::get) > 1
    }
}

/// Applies `test` to the calling thread's usage once in each window, and is false in between.
fn when(test: impl Fn(Usage) -> bool) -> impl FnMut() -> bool {
    let stat = SchedStat::of("thread-self");
    let (mut since, mut before) = (Instant::now(), stat.ran_and_waited_s());
    move || {
        let window = since.elapsed();
        if window < WINDOW {
            return false;
        }
        let now = stat.ran_and_waited_s();
        let [ran, waited] = [0, 1].map(|it| ((now[it] - before[it]) / window.as_secs_f64()) as f32);
        (since, before) = (Instant::now(), now);
        test(Usage { ran, waited })
    }
}
