//! The memory that all connections may hold together, by their [accounts](crate::account).
//!
//! When it runs out, those that do least with it are closed. If it is mostly held by connections
//! whose requests are being worked on, further requests are refused before it comes to that.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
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
/// While connections hold much, requests have us count this often too.
const RECOUNT: Duration = Duration::from_millis(50);
const PEAK_LASTS: Duration = Duration::from_secs(20);
/// More than an idle HTTP connection holds, even with TLS.
const LIGHT_BYTES: usize = 20 << 10;
const WARN_EVERY: Duration = Duration::from_secs(10);

thread_local! {
    static RUNNING: RefCell<Option<Arc<Guest>>> = const { RefCell::new(None) };
}

pub(crate) struct Room {
    limit: usize,
    /// By bodies, responses and photos, which come out of the same limit.
    bytes_held: Box<dyn Fn() -> usize + Send + Sync>,
    state: Mutex<State>,
    /// How much more the known and the strangers may take before the next count.
    credit: [AtomicIsize; 2],
    /// Held by those that have been told to leave, and have not run since.
    leaving: AtomicUsize,
    is_full: AtomicBool,
}

#[derive(Default)]
struct State {
    /// Oldest first.
    guests: BTreeMap<u64, Arc<Guest>>,
    seen: u64,
    recount_at: Option<Instant>,
    peak: Option<(usize, Instant)>,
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

struct Weighed<'a> {
    guest: &'a Guest,
    owner: u64,
    standing: Standing,
    bytes: usize,
}

/// One connection's time in the room.
pub(crate) struct Stay(Arc<Guest>);

impl Room {
    pub fn new(limit: usize, bytes_held: impl Fn() -> usize + Send + Sync + 'static) -> Arc<Self> {
        let (state, credit, leaving, is_full) = Default::default();
        Arc::new(Self { limit, bytes_held: Box::new(bytes_held), state, credit, leaving, is_full })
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
        if self.state.lock().unwrap().recount_at.is_some_and(|it| it < Instant::now()) {
            self.count();
        }
        let advice = "this process has too many requests under way for its memory; retry later, or \
                      raise `--max-buffered-mb`";
        if self.is_full.load(Relaxed) { Err(Error::overloaded(advice)) } else { Ok(()) }
    }

    fn count(&self) {
        let (state, now) = (&mut *self.state.lock().unwrap(), Instant::now());
        let limit = self.limit.saturating_sub(state.lately_held((self.bytes_held)(), now));
        let mut all = Vec::from_iter(state.guests.values().filter_map(|it| it.weigh(now)));
        let left_to_strangers = evict_strangers(&mut all);
        let had_to_evict = evict_down_to(limit, &mut all);

        // A light connection at rest is as honest as can be, so no request gets its place.
        let sum = |of: fn(&Weighed) -> bool| -> usize {
            all.iter().filter(|it| of(it)).map(|it| it.bytes).sum()
        };
        let (total, working) = (sum(|_| true), sum(|it| it.standing == Standing::Working));
        let kept = sum(|it| it.standing == Standing::Working || it.bytes <= LIGHT_BYTES);
        let most_kept = limit / 8 * 7;
        let is_full = kept > most_kept && working > limit / 8;
        self.is_full.store(is_full, Relaxed);

        // Bodies and photos may take their part at any time, and nothing tells us of that.
        let assured = self.limit / 5;
        let left = assured.saturating_sub(total);
        state.recount_at = (is_full || left == 0).then(|| now + RECOUNT);
        for (credit, left) in self.credit.iter().zip([left, left.min(left_to_strangers)]) {
            credit.store(left.max(STEP_BYTES).cast_signed(), Relaxed);
        }
        if had_to_evict && state.warned_at.is_none_or(|it| now - it > WARN_EVERY) {
            state.warned_at = Some(now);
            tracing::warn!(
                "connections hold over {} MiB, so some are closed; if their clients are honest, \
                 raise `--max-buffered-mb`",
                limit >> 20
            );
        }
    }
}

impl State {
    /// The most that requests have held of late. The allocator still has it, and they will be back.
    fn lately_held(&mut self, held: usize, now: Instant) -> usize {
        self.peak = self.peak.filter(|&(peak, at)| peak > held && now - at < PEAK_LASTS);
        self.peak.get_or_insert((held, now)).0
    }
}

/// Closes the oldest strangers that exceed their share, and returns what is left of it.
fn evict_strangers(all: &mut Vec<Weighed>) -> usize {
    let (usual, shared) = STRANGERS_BYTES;
    let mut excess = 0;
    for it in all.iter().rev().filter(|it| it.bytes > usual && !it.guest.line.is_known()) {
        excess += it.bytes - usual;
        if excess > shared {
            it.guest.evict(it.bytes);
        }
    }
    all.retain(|it| it.guest.owes.load(Relaxed) == 0);
    shared.saturating_sub(excess)
}

/// Returns whether anyone had to leave.
fn evict_down_to(limit: usize, all: &mut Vec<Weighed>) -> bool {
    let mut total: usize = all.iter().map(|it| it.bytes).sum();
    if total <= limit {
        return false;
    }
    let mut by_owner = BTreeMap::<u64, usize>::new();
    all.iter().for_each(|it| *by_owner.entry(it.owner).or_default() += it.bytes);
    let share = limit / by_owner.len();
    // A token within its share is not the one to pay, unless that would break a request.
    let is_spared = |it: &Weighed| match it.standing {
        Standing::Stranger => false,
        Standing::Idle | Standing::New => by_owner[&it.owner] <= share,
        Standing::Working => true,
    };
    // The heaviest go first, and of about equals the oldest, who have had most time to be served.
    all.sort_by_cached_key(|it| {
        (Reverse((is_spared(it), it.standing)), it.bytes / LIGHT_BYTES, Reverse(it.guest.number))
    });
    while total > limit
        && let Some(it) = all.pop()
    {
        it.guest.evict(it.bytes);
        total -= it.bytes;
    }
    true
}

impl Guest {
    fn weigh(&self, now: Instant) -> Option<Weighed<'_>> {
        let (standing, bytes) = (self.line.standing(now), self.account.weight());
        let owner = self.line.owner();
        (self.owes.load(Relaxed) == 0).then_some(Weighed { guest: self, owner, standing, bytes })
    }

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
