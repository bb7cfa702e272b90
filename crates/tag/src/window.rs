//! How many bytes may be under way. On a slow link, uploads that share it would all run out of time.

use std::cell::Cell;
use std::time::Duration;

use tokio::sync::{Mutex, Notify};
use tokio::time::Instant;

const FIRST_BYTES: usize = 4 << 20;
const BOUNDS: (usize, usize) = (256 << 10, 1 << 30);
/// A quarter of the time that background work has.
const SLOW: Duration = Duration::from_secs(15);

pub struct Window {
    bytes: Cell<usize>,
    under_way: Cell<usize>,
    /// Keeps those who wait in order.
    turn: Mutex<()>,
    has_room: Notify,
}

struct Upload<'a>(&'a Window, usize);

impl Window {
    pub fn new() -> Self {
        let (under_way, turn, has_room) = Default::default();
        Self { bytes: FIRST_BYTES.into(), under_way, turn, has_room }
    }

    /// Runs a `request` of so many `bytes` once it fits, or is alone.
    pub async fn run<T>(&self, bytes: usize, request: impl Future<Output = T>) -> T {
        let turn = self.turn.lock().await;
        while self.under_way.get() > self.bytes.get().saturating_sub(bytes) {
            self.has_room.notified().await;
        }
        drop(turn);
        self.under_way.update(|it| it + bytes);
        let (_upload, shared, began) = (Upload(self, bytes), self.under_way.get(), Instant::now());
        let outcome = request.await;
        self.bytes.update(|it| {
            let fitting = if began.elapsed() < SLOW { it + bytes } else { it.min(shared / 2) };
            fitting.clamp(BOUNDS.0, BOUNDS.1)
        });
        outcome
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        self.0.under_way.update(|it| it - self.1);
        self.0.has_room.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const PHOTO_BYTES: usize = 3 << 20;

    /// The longest of 40 uploads on a link that takes this long for `each`, and the most at once.
    async fn upload(each: Duration) -> (Duration, usize) {
        let (window, link, most) = (Window::new(), Mutex::new(()), Cell::new(0));
        let request = async || {
            most.update(|it| it.max(window.under_way.get() / PHOTO_BYTES));
            let (began, _link) = (Instant::now(), link.lock().await);
            tokio::time::sleep(each).await;
            began.elapsed()
        };
        let times = join_all((0..40).map(|_| window.run(PHOTO_BYTES, request()))).await;
        (times.into_iter().max().unwrap(), most.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_link_makes_no_upload_late_and_a_quick_one_is_filled() {
        assert!(upload(Duration::from_secs(12)).await.0 < 3 * SLOW);
        assert!(upload(Duration::from_millis(20)).await.1 >= 20);
    }
}
