//! Tells a pause of this thread from a time in which it had nothing to do.

use std::cell::RefCell;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

/// Tokio rounds this up, so that ticks are two milliseconds apart.
const TICK: Duration = Duration::from_millis(1);

/// The last time at which this thread was seen to run. It ticks only while there is a socket.
pub(crate) struct Ticker(Mutex<Instant>);

thread_local!(static CURRENT: RefCell<Weak<Ticker>> = const { RefCell::new(Weak::new()) });

impl Ticker {
    /// This thread's [`last`](Self::last), if it has a ticker.
    pub fn last_here() -> Option<Instant> {
        CURRENT.with_borrow(|current| Some(current.upgrade()?.last()))
    }

    pub fn shared() -> Arc<Self> {
        CURRENT.with_borrow_mut(|current| {
            current.upgrade().unwrap_or_else(|| {
                let ticker = Arc::new(Self(Mutex::new(Instant::now())));
                *current = Arc::downgrade(&ticker);
                tokio::spawn(tailcut_wire::vital(Self::tick(current.clone())));
                ticker
            })
        })
    }

    async fn tick(ticker: Weak<Self>) {
        while let Some(ticker) = ticker.upgrade() {
            tokio::time::sleep(TICK).await;
            let now = Instant::now();
            // This polls the sockets, and lets the tasks that they wake run first.
            tokio::task::yield_now().await;
            *ticker.0.lock().unwrap() = now;
        }
    }

    /// Whoever was waiting for bytes that came before this has been to read them.
    pub fn last(&self) -> Instant {
        *self.0.lock().unwrap()
    }
}
