//! The memory that all connections may hold together, by their [accounts](crate::account).
//!
//! When it runs out, those that do least with it are closed. If it is mostly held by connections
//! whose requests are being worked on, further requests are refused before it comes to that.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::task::AtomicWaker;

use crate::account::{Account, charge};
use crate::arrival::Absence;
use crate::error::Error;
use crate::line::{Line, Standing};

/// What a stranger's connection needs to show a token, and what all of them share beyond that.
const STRANGERS_BYTES: (usize, usize) = (48 << 10, 16 << 20);
/// Connections grow by at least this much between two counts, since a count visits them all.
const STEP_BYTES: usize = 4 << 20;
/// While requests are refused nothing grows, so then we count this often.
const RECOUNT: Duration = Duration::from_millis(20);
const WARN_EVERY: Duration = Duration::from_secs(10);

thread_local! {
    static RUNNING: RefCell<Option<Arc<Guest>>> = const { RefCell::new(None) };
}

pub(crate) struct Room {
    limit: usize,
    state: Mutex<State>,
    /// How much more the known and the strangers may take before the next count.
    credit: [AtomicIsize; 2],
    /// Held by those that have been told to leave, and have not run since.
    leaving: AtomicUsize,
    is_full: AtomicBool,
}

#[derive(Default)]
struct State {
    guests: HashMap<u64, Arc<Guest>>,
    seen: u64,
    counted_at: Option<Instant>,
    warned_at: Option<Instant>,
}

struct Guest {
    room: Arc<Room>,
    line: Arc<Line>,
    number: u64,
    account: &'static Account,
    /// What it held when it was told to leave, or zero.
    owes: AtomicUsize,
    task: AtomicWaker,
}

/// One connection's time in the room.
pub(crate) struct Stay(Arc<Guest>);

impl Room {
    pub fn new(limit: usize) -> Arc<Self> {
        let (state, credit, leaving, is_full) = Default::default();
        Arc::new(Self { limit, state, credit, leaving, is_full })
    }

    pub fn enter(self: &Arc<Self>, line: Arc<Line>) -> Stay {
        let state = &mut *self.state.lock().unwrap();
        state.seen += 1;
        let (number, account, (owes, task)) = (state.seen, Account::open(), Default::default());
        let guest = Arc::new(Guest { room: self.clone(), line, number, account, owes, task });
        state.guests.insert(number, guest.clone());
        Stay(guest)
    }

    /// Fails if a request would take memory that can be had only by breaking others.
    pub fn admit(&self) -> Result<(), Error> {
        let is_old =
            || self.state.lock().unwrap().counted_at.is_none_or(|it| it.elapsed() > RECOUNT);
        if self.is_full.load(Relaxed) && is_old() {
            self.count();
        }
        let advice = "this process has too many requests under way for its memory; retry later, or \
                      raise `--max-buffered-mb`";
        if self.is_full.load(Relaxed) { Err(Error::overloaded(advice)) } else { Ok(()) }
    }

    fn count(&self) {
        let (state, now) = (&mut *self.state.lock().unwrap(), Instant::now());
        let staying = state.guests.values().filter(|it| it.owes.load(Relaxed) == 0);
        let mut all =
            Vec::from_iter(staying.map(|it| (it, it.line.standing(now), it.account.weight())));

        let (usual, shared) = STRANGERS_BYTES;
        let is_large_stranger = |it: &&(&Arc<Guest>, _, _)| it.2 > usual && !it.0.line.is_known();
        let mut strangers = Vec::from_iter(all.iter().filter(is_large_stranger));
        strangers.sort_unstable_by_key(|it| Reverse(it.0.number));
        let mut excess = 0;
        for &(guest, _, weight) in strangers {
            excess += weight - usual;
            if excess > shared {
                guest.evict(weight);
            }
        }
        all.retain(|it| it.0.owes.load(Relaxed) == 0);

        let mut total: usize = all.iter().map(|it| it.2).sum();
        let working: usize = all.iter().filter(|it| it.1 == Standing::Working).map(|it| it.2).sum();
        let most_working = self.limit / 8 * 7;
        if total > self.limit {
            if state.warned_at.is_none_or(|it| now - it > WARN_EVERY) {
                state.warned_at = Some(now);
                tracing::warn!(
                    "connections hold over {} MiB, so some are closed; if their clients are \
                     honest, raise `--max-buffered-mb`",
                    self.limit >> 20
                );
            }
            all.sort_unstable_by_key(|&(_, standing, weight)| (Reverse(standing), weight));
            while let (true, Some((guest, _, weight))) = (total > self.limit, all.pop()) {
                guest.evict(weight);
                total -= weight;
            }
        }
        state.counted_at = Some(now);
        self.is_full.store(working > most_working, Relaxed);
        let left = most_working.saturating_sub(total) / 2;
        for (credit, left) in
            self.credit.iter().zip([left, left.min(shared.saturating_sub(excess))])
        {
            credit.store(left.max(STEP_BYTES).cast_signed(), Relaxed);
        }
    }
}

impl Guest {
    fn evict(&self, weight: usize) {
        self.owes.store(weight.max(1), Relaxed);
        self.room.leaving.fetch_add(weight.max(1), Relaxed);
        self.task.wake();
    }

    fn pay_for<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> T {
        let (before, outer) = (self.account.weight(), RUNNING.replace(Some(self.clone())));
        let outcome = charge(Some(self.account), work);
        RUNNING.set(outer);
        let grown = self.account.weight().saturating_sub(before).cast_signed();
        let credit = &self.room.credit[usize::from(!self.line.is_known())];
        if grown > 0 && credit.fetch_sub(grown, Relaxed) < grown {
            self.room.count();
        }
        outcome
    }
}

impl Stay {
    /// Runs a connection until it ends or must leave.
    pub async fn run<F: Future<Output = ()>>(self, connection: impl FnOnce() -> F) {
        let guest = &self.0;
        let mut connection = guest.pay_for(|| Box::pin(connection()));
        let mut absence = Absence::default();
        poll_fn(|cx| {
            guest.task.register(cx.waker());
            if guest.owes.load(Relaxed) > 0 {
                return Poll::Ready(());
            } else if guest.room.leaving.load(Relaxed) > 2 * STEP_BYTES {
                // Thousands may be ready to read, and those that must leave are queued behind them.
                absence.begin();
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            absence.end(|| guest.pay_for(|| connection.as_mut().poll(cx)))
        })
        .await;
    }
}

impl Drop for Stay {
    fn drop(&mut self) {
        let Guest { room, number, owes, .. } = &*self.0;
        room.state.lock().unwrap().guests.remove(number);
        room.leaving.fetch_sub(owes.load(Relaxed), Relaxed);
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.account.close();
    }
}

/// For a task that a connection starts: that connection pays for it too.
pub fn charged<F: Future>(task: F) -> impl Future<Output = F::Output> {
    let (guest, mut task) = (RUNNING.with_borrow(Clone::clone), Box::pin(task));
    poll_fn(move |cx| match &guest {
        Some(guest) => guest.pay_for(|| Pin::new(&mut task).poll(cx)),
        None => Pin::new(&mut task).poll(cx),
    })
}
