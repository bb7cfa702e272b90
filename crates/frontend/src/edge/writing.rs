//! Where and when a response is written, be it a batch's or an album's.

use std::iter::Sum;
use std::time::{Duration, Instant};

use tailcut_core::frontend::{Cause, Tenant};
use tailcut_transport::TIMER_SLACK;
use tailcut_transport::error::Error;

use super::Edge;
use super::workers::Work;

/// Up to this long, a response is written on the runtime's thread.
const LIGHT: Duration = Duration::from_micros(400);
/// A response that takes longer than this to write is large work.
const SMALL: Duration = Duration::from_millis(5);
/// The core gives up on a query this long before its deadline at most, and no margin here adds to that.
const LONGEST_MARGIN: Duration = Duration::from_millis(100);

/// How long a response should take to write.
#[derive(Clone, Copy)]
pub struct Writing(pub Duration);

impl Writing {
    pub fn needs_worker(self) -> bool {
        self.0 > LIGHT
    }

    /// How long before their request's deadline its queries are due, if it was `allowed` so long.
    ///
    /// A partial answer leaves only when its last row is given up on, and is lost if we are slow just
    /// then. So it has twice the core's margin, which is a 32nd of its time.
    pub fn margin(self, allowed: Duration, may_be_partial: bool) -> Duration {
        let writing = if self.needs_worker() { self.0 + TIMER_SLACK } else { Duration::ZERO };
        let partial = (allowed / 32).min(LONGEST_MARGIN.saturating_sub(allowed / 32));
        writing + partial * may_be_partial.into()
    }
}

impl Sum for Writing {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        Self(all.map(|it| it.0).sum())
    }
}

impl Edge {
    /// For a response that [needs a worker](Writing::needs_worker).
    pub(super) async fn write_apart<T: Send + 'static>(
        &self,
        writing: Writing,
        tenant: Tenant,
        deadline: Instant,
        write: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        let work = if writing.0 <= SMALL { Work::Tensor } else { Work::LargeTensor };
        let response = Box::pin(self.workers.run(work, tenant, deadline, || Ok(write()))).await;
        // We may have been paused since the worker finished.
        response.ok().filter(|_| Instant::now() < deadline).ok_or_else(|| {
            Error::too_late("answered in JSON, which is slower than binary")
                .because(Cause::Decoding)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partial_answers_margin_and_the_cores_never_come_to_more_than_the_longest() {
        let ms = Duration::from_millis;
        let margin = |allowed| Writing(Duration::ZERO).margin(ms(allowed), true);
        assert_eq!([64, 1600, 2560, 60_000].map(margin), [2, 50, 20, 0].map(ms));
    }
}
