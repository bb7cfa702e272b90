//! Waiting for a client. While this process is paused, the client can neither send nor receive, so
//! that time is not held against it.

use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::FutureExt;
use tokio::time::{sleep_until, timeout};

/// A timer may fire this late: tokio rounds it up to a millisecond, and then its sleep as well.
pub const TIMER_SLACK: Duration = Duration::from_millis(2);
const STEPS: u32 = 8;

/// A timeout that is taken in steps, so that a pause of any length uses up only one of them.
pub async fn within<F: Future>(patience: Duration, future: F) -> Option<F::Output> {
    let mut future = pin!(future);
    if let Poll::Ready(output) = futures::poll!(&mut future) {
        return Some(output);
    }
    for _ in 0..STEPS {
        if let Ok(output) = Box::pin(timeout(patience / STEPS, &mut future)).await {
            return Some(output);
        }
    }
    None
}

/// Sleeps, and returns by how much it overslept. A client is allowed that much more at the look
/// that follows, and so has until the next to go on.
pub(crate) fn oversleep(time: Duration) -> impl Future<Output = Duration> {
    let until = Instant::now() + time;
    sleep_until(until.into()).map(move |()| until.elapsed())
}
