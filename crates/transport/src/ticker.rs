//! Tells a pause of this thread from a time in which it had nothing to do.

use std::cell::RefCell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use tokio::sync::Notify;

/// Tokio rounds this up, so that ticks are two milliseconds apart.
const TICK: Duration = Duration::from_millis(1);
/// While every request has its own stamp, ticks only show a long pause: while bytes come, and once none
/// have for so many ticks.
const SLOW_TICK: (Duration, Duration) = (Duration::from_millis(40), Duration::from_millis(125));
const IDLE_TICKS: u32 = 16;
/// The last time at which this thread was seen to run. It ticks only while there is a socket.
pub(crate) struct Ticker {
    tick: Mutex<Instant>,
    /// How many hold a [`FastTicks`].
    fast: AtomicUsize,
    has_sped_up: Notify,
    has_read: AtomicBool,
    /// When a slow tick is due.
    sleeps_until: Mutex<Option<Instant>>,
}

/// Keeps the ticker fast.
pub(crate) struct FastTicks(Arc<Ticker>);

thread_local!(static CURRENT: RefCell<Weak<Ticker>> = const { RefCell::new(Weak::new()) });

impl Ticker {
    /// This thread's [`last`](Self::last), if it has a ticker.
    pub fn last_here() -> Option<Instant> {
        CURRENT.with_borrow(|current| Some(current.upgrade()?.last()))
    }

    pub fn shared() -> Arc<Self> {
        CURRENT.with_borrow_mut(|current| {
            current.upgrade().unwrap_or_else(|| {
                let (fast, has_sped_up, has_read, sleeps_until) = Default::default();
                let tick = Mutex::new(Instant::now());
                let ticker = Arc::new(Self { tick, fast, has_sped_up, has_read, sleeps_until });
                *current = Arc::downgrade(&ticker);
                tokio::spawn(tailcut_wire::vital(Self::tick(current.clone())));
                ticker
            })
        })
    }

    async fn tick(ticker: Weak<Self>) {
        let mut idle_ticks = 0;
        while let Some(ticker) = ticker.upgrade() {
            if ticker.fast.load(Relaxed) > 0 {
                *ticker.sleeps_until.lock().unwrap() = None;
                tokio::time::sleep(TICK).await;
            } else {
                idle_ticks = if ticker.has_read.swap(false, Relaxed) { 0 } else { idle_ticks + 1 };
                idle_ticks = idle_ticks.min(IDLE_TICKS);
                let tick = if idle_ticks < IDLE_TICKS { SLOW_TICK.0 } else { SLOW_TICK.1 };
                *ticker.sleeps_until.lock().unwrap() = Some(Instant::now() + tick);
                _ = tokio::time::timeout(tick, ticker.has_sped_up.notified()).await;
            }
            let now = Instant::now();
            // This polls the sockets, and lets the tasks that they wake run first.
            tokio::task::yield_now().await;
            *ticker.tick.lock().unwrap() = now;
        }
    }

    pub fn note_read(&self) {
        self.has_read.store(true, Relaxed);
    }

    /// Up to when a long time since the [`last`](Self::last) tick may be sleep, and no pause.
    pub fn sleeps_until(&self) -> Option<Instant> {
        *self.sleeps_until.lock().unwrap()
    }

    /// Whoever was waiting for bytes that came before this has been to read them.
    pub fn last(&self) -> Instant {
        *self.tick.lock().unwrap()
    }
}

impl FastTicks {
    pub fn new() -> Self {
        let ticker = Ticker::shared();
        if ticker.fast.fetch_add(1, Relaxed) == 0 {
            ticker.has_sped_up.notify_waiters();
        }
        Self(ticker)
    }
}

impl Drop for FastTicks {
    fn drop(&mut self) {
        self.0.fast.fetch_sub(1, Relaxed);
    }
}
