//! The memory that connections may hold. It is reserved before anything is promised: with no room,
//! the new connection, request or window is refused, and what was accepted stays.
//!
//! A reservation cannot cover all that a client can make TLS and HTTP/2 keep. So a connection is
//! charged its reservation or what its [account](crate::memory::account) shows, whichever is more.

use std::cell::RefCell;
use std::collections::HashMap;
use std::future::poll_fn;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::task::AtomicWaker;

use crate::error::Error;
use crate::memory::Memory;
use crate::memory::account::{Account, charge};
use crate::{Protocol, shortage};

/// An idle connection holds about this much: by HTTP/1, and by HTTP/2.
const HTTP_BYTES: usize = 4 << 10;
const GRPC_BYTES: usize = 32 << 10;
/// So many connections can each have one request, however much the idle ones hold.
const ALWAYS_SERVED: usize = 64;
/// The levels below are in these parts of the limit.
const PARTS: usize = 32;
/// A token that holds less than this may go up to [`Level::SmallHolder`] for anything, so that no
/// tenant's crowd shuts another out.
const SMALL_HOLDING: usize = 2;
const FEW_CONNECTIONS_BYTES: usize = 1 << 20;
const ANONYMOUS_HOLDING: usize = 16;
/// Beyond this, the oldest strangers give way to new connections.
const MANY_ANONYMOUS: usize = 12;
const WARN_EVERY: Duration = Duration::from_secs(10);

thread_local! {
    static RUNNING: RefCell<Option<Arc<Charge>>> = const { RefCell::new(None) };
}

/// How much all connections may hold for one more of each thing to be granted.
#[derive(Clone, Copy, PartialEq)]
enum Level {
    Window = 24,
    /// What a stream can do without: a second request at once, or a window that is wide already.
    Stream = 28,
    Connection = 32,
    Request = 34,
    /// Beyond its reservation, for a connection that is owed nothing.
    Growth = 37,
    SmallHolder = 39,
    /// It holds little, and may be a health check.
    HttpConnection = 40,
    /// Beyond its reservation, for one that is owed a response. It takes a flood of tiny frames to get here.
    AnyGrowth = 44,
    /// A token, or all strangers, with under [`FEW_CONNECTIONS_BYTES`], or a connection that is owed a response
    /// and holds less than the average. A crowd's larger ones are closed before it grows this far.
    FewConnections = 46,
}

/// A hash of a connection's token, or `None` until it has shown one.
pub(crate) type Owner = Option<u64>;
/// Stands for the hash where no token is needed.
pub(crate) const NO_TOKEN: u64 = 0;

pub(crate) struct Budget {
    part: usize,
    /// Bodies and photos have limits of their own, and one more that they share with connections.
    memory: Arc<Memory>,
    held: AtomicUsize,
    anonymous: Arc<AtomicUsize>,
    tokens: Mutex<HashMap<u64, Arc<AtomicUsize>>>,
    /// Granted to connections that have streams, whether filled or not.
    windows: AtomicUsize,
    /// Connections that have a [`Reservation`].
    serving: AtomicUsize,
    warned_at: Mutex<Option<Instant>>,
}

/// One connection's part of the [`Budget`].
pub(crate) struct Charge {
    budget: Arc<Budget>,
    account: &'static Account,
    state: Mutex<State>,
    /// Its token has no room for another connection.
    is_refused: AtomicBool,
    has_outgrown: AtomicBool,
    /// The connection's.
    pub task: AtomicWaker,
}

#[derive(Default)]
struct State {
    holder: Arc<AtomicUsize>,
    /// What the budget has counted.
    bytes: usize,
    idle_bytes: usize,
    reservations: usize,
    /// For reading requests. Those of one connection share their buffers.
    buffer_bytes: usize,
    window: WindowBytes,
}

/// The two parts of an HTTP/2 connection's window.
#[derive(Clone, Copy, Default)]
pub(crate) struct WindowBytes {
    /// Sent and left unread, so the account shows it.
    pub filled: usize,
    /// The client may still send this.
    pub open: usize,
}

/// Stands for a request or a stream that has been accepted.
pub(crate) struct Reservation(Arc<Charge>);

impl Budget {
    pub fn new(limit: usize, memory: Arc<Memory>) -> Arc<Self> {
        let (held, anonymous, tokens, windows, serving, warned_at) = Default::default();
        let part = limit / PARTS;
        Arc::new(Self { part, memory, held, anonymous, tokens, windows, serving, warned_at })
    }

    /// Reserves what a new connection holds, if there is room.
    pub fn open(self: &Arc<Self>, protocol: Protocol, owner: Owner) -> Option<Arc<Charge>> {
        let holder = self.holder(owner);
        let (idle_bytes, has_room) = match protocol {
            Protocol::Http => (HTTP_BYTES, self.has_room(Level::HttpConnection, &holder)),
            Protocol::Grpc => (GRPC_BYTES, self.has_room(Level::Connection, &holder)),
        };
        if !has_room {
            self.warn();
            return None;
        }
        let state = Mutex::new(State { holder, idle_bytes, ..State::default() });
        let (budget, account) = (self.clone(), Account::open());
        let (is_refused, has_outgrown, task) = Default::default();
        let charge = Charge { budget, account, state, is_refused, has_outgrown, task };
        charge.settle(&mut charge.state.lock().unwrap());
        Some(Arc::new(charge))
    }

    pub fn has_many_anonymous(&self) -> bool {
        self.anonymous.load(Relaxed) > MANY_ANONYMOUS * self.part
    }

    fn holder(&self, owner: Owner) -> Arc<AtomicUsize> {
        let Some(token) = owner else { return self.anonymous.clone() };
        charge(None, || self.tokens.lock().unwrap().entry(token).or_default().clone())
    }

    fn has_room(&self, level: Level, holder: &Arc<AtomicUsize>) -> bool {
        let is_below = |level| self.held.load(Relaxed) < level as usize * self.part;
        if !is_below(Level::Window) {
            shortage::note_refusal();
        }
        let holds_less_than = |parts| holder.load(Relaxed) < parts * self.part;
        if holder.load(Relaxed) < FEW_CONNECTIONS_BYTES && is_below(Level::FewConnections) {
            true
        } else if Arc::ptr_eq(holder, &self.anonymous) {
            // Any of them may turn out to be a small holder.
            holds_less_than(ANONYMOUS_HOLDING) && (is_below(level) || is_below(Level::SmallHolder))
        } else if holds_less_than(SMALL_HOLDING) {
            match level {
                Level::AnyGrowth => true,
                Level::Growth => is_below(Level::AnyGrowth),
                _ => is_below(level) || is_below(Level::SmallHolder),
            }
        } else {
            is_below(level) && (level != Level::Connection || !self.memory.is_process_full())
        }
    }

    fn warn(&self) {
        let warned_at = &mut *self.warned_at.lock().unwrap();
        if warned_at.is_none_or(|it| it.elapsed() > WARN_EVERY) {
            *warned_at = Some(Instant::now());
            tracing::warn!(
                "connections hold {} MiB, so new ones or their requests are refused; if their \
                 clients are honest, raise `--max-buffered-mb`",
                self.held.load(Relaxed) >> 20
            );
        }
    }
}

impl Charge {
    /// What it really holds, apart from bodies.
    pub fn allocated(&self) -> usize {
        self.account.weight()
    }

    /// Moves it to the token that it has shown. A new connection is refused if that has no room.
    pub fn assign(&self, token: u64, has_slot: bool) {
        let (Self { budget, .. }, state) = (self, &mut *self.state.lock().unwrap());
        let holder = budget.holder(Some(token));
        let is_new = Arc::ptr_eq(&state.holder, &budget.anonymous) && state.reservations == 0;
        if is_new && !(has_slot && budget.has_room(Level::Connection, &holder)) {
            self.is_refused.store(true, Relaxed);
            self.task.wake();
        }
        holder.fetch_add(state.bytes, Relaxed);
        std::mem::replace(&mut state.holder, holder).fetch_sub(state.bytes, Relaxed);
    }

    /// Accepts a request that may take `buffer_bytes` to read, besides its body.
    pub fn reserve(self: &Arc<Self>, buffer_bytes: usize) -> Result<Reservation, Error> {
        let (budget, state) = (&self.budget, &mut *self.state.lock().unwrap());
        let is_first = state.reservations == 0;
        let has_room = budget.has_room(Level::Request, &state.holder)
            || is_first && budget.serving.load(Relaxed) < ALWAYS_SERVED;
        if !has_room || self.is_refused.load(Relaxed) {
            budget.warn();
            return Err(no_room());
        }
        budget.serving.fetch_add(is_first.into(), Relaxed);
        state.reservations += 1;
        state.buffer_bytes = state.buffer_bytes.max(buffer_bytes);
        self.settle(state);
        Ok(Reservation(self.clone()))
    }

    pub fn has_room_to_spare(&self) -> bool {
        self.budget.has_room(Level::Stream, &self.state.lock().unwrap().holder)
    }

    /// How much more window all streams together may be given. They may have half of the limit.
    pub fn room_for_windows(&self) -> usize {
        let budget = &self.budget;
        let has_room = budget.has_room(Level::Window, &self.state.lock().unwrap().holder);
        let most = if has_room { PARTS / 2 * budget.part } else { 0 };
        let room = most.saturating_sub(budget.windows.load(Relaxed));
        if room == 0 {
            shortage::note_refusal();
        }
        room
    }

    pub fn set_window(&self, window: WindowBytes) {
        let state = &mut *self.state.lock().unwrap();
        let before = std::mem::replace(&mut state.window, window);
        replace_in(&self.budget.windows, before.filled + before.open, window.filled + window.open);
        self.settle(state);
    }

    /// Brings the budget up to date, and returns whether the charge has grown.
    fn settle(&self, state: &mut State) -> bool {
        let bytes = self.allocated().max(state.idle_bytes + state.buffer_bytes);
        self.set_bytes(state, bytes + state.window.open)
    }

    fn set_bytes(&self, state: &mut State, bytes: usize) -> bool {
        let before = std::mem::replace(&mut state.bytes, bytes);
        if bytes != before {
            for sum in [&self.budget.held, &state.holder, &self.budget.memory.others] {
                replace_in(sum, before, bytes);
            }
        }
        bytes > before
    }

    fn pay_for<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> T {
        let outer = RUNNING.replace(Some(self.clone()));
        let outcome = charge(Some(self.account), work);
        RUNNING.set(outer);
        let state = &mut *self.state.lock().unwrap();
        if self.settle(state) && !self.budget.has_room(Level::Growth, &state.holder) {
            self.has_outgrown.store(true, Relaxed);
            self.task.wake();
        }
        outcome
    }

    /// Runs a connection until it ends, is refused, or takes memory for which there is no room.
    /// `has_work` tells of requests that are owed a response and have no [`Reservation`].
    pub async fn run<F: Future<Output = ()>>(
        self: &Arc<Self>,
        connection: impl FnOnce() -> F,
        has_work: impl Fn() -> bool,
    ) {
        let mut connection = self.pay_for(|| Box::pin(connection()));
        poll_fn(|cx| {
            self.task.register(cx.waker());
            let mut has_ended = || self.pay_for(|| connection.as_mut().poll(cx)).is_ready();
            // The second poll writes the refusals that the first has made.
            if has_ended()
                || self.must_close(&has_work) && (has_ended() || self.must_close(&has_work))
            {
                return Poll::Ready(());
            }
            self.has_outgrown.store(false, Relaxed);
            Poll::Pending
        })
        .await;
    }

    fn must_close(&self, has_work: impl Fn() -> bool) -> bool {
        let is_too_large = || {
            let (has_work, state) = (has_work(), self.state.lock().unwrap());
            let is_owed = has_work || state.reservations > 0;
            let Self { budget, .. } = self;
            // Each connection has a clone of the budget.
            let is_small = state.bytes < budget.held.load(Relaxed) / Arc::strong_count(budget);
            match is_owed {
                true if is_small && budget.has_room(Level::FewConnections, &state.holder) => false,
                true => !budget.has_room(Level::AnyGrowth, &state.holder),
                false => !budget.has_room(Level::Growth, &state.holder),
            }
        };
        self.is_refused.load(Relaxed) || self.has_outgrown.load(Relaxed) && is_too_large()
    }
}

pub(crate) fn no_room() -> Error {
    Error::overloaded(
        "this process has too many connections and requests for its memory; retry later, or raise \
         `--max-buffered-mb` and `--max-connections`",
    )
}

fn replace_in(sum: &AtomicUsize, old: usize, new: usize) {
    sum.fetch_add(new.wrapping_sub(old), Relaxed);
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let state = &mut *self.0.state.lock().unwrap();
        state.reservations -= 1;
        if state.reservations == 0 {
            self.0.budget.serving.fetch_sub(1, Relaxed);
            state.buffer_bytes = 0;
            self.0.settle(state);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set_window(WindowBytes::default());
        self.set_bytes(&mut self.state.lock().unwrap(), 0);
        self.account.close();
    }
}

/// For a task that a connection starts: that connection pays for it too.
pub fn charged<F: Future>(task: F) -> impl Future<Output = F::Output> {
    let (payer, mut task) = (RUNNING.with_borrow(Clone::clone), Box::pin(task));
    poll_fn(move |cx| match &payer {
        Some(payer) => payer.pay_for(|| task.as_mut().poll(cx)),
        None => task.as_mut().poll(cx),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_closes_its_own_connections_before_a_smaller_one_that_is_owed_a_response() {
        let budget = Budget::new(256 << 20, Memory::new(80 << 20));
        let open = |_| budget.open(Protocol::Grpc, Some(NO_TOKEN)).unwrap();
        let (honest, flood) = (open(0), Vec::from_iter((0..100).map(open)));
        let grow = |it: &Charge, open| {
            it.set_window(WindowBytes { filled: 0, open });
            it.has_outgrown.store(true, Relaxed);
        };
        flood.iter().for_each(|it| grow(it, Level::AnyGrowth as usize * budget.part / 100));
        grow(&honest, 64 << 10);
        assert!(flood[0].must_close(|| true) && !honest.must_close(|| true));

        flood.iter().for_each(|it| grow(it, Level::FewConnections as usize * budget.part / 100));
        assert!(honest.must_close(|| true));
    }

    #[test]
    fn a_newcomer_gets_in_beside_a_crowd_that_has_grown_as_far_as_it_can() {
        let budget = Budget::new(256 << 20, Memory::new(80 << 20));
        let crowd = budget.open(Protocol::Grpc, Some(1)).unwrap();
        crowd.set_window(WindowBytes { filled: 0, open: Level::AnyGrowth as usize * budget.part });
        assert!(budget.open(Protocol::Grpc, Some(1)).is_none());

        let newcomer = budget.open(Protocol::Grpc, None).expect("it was shut out");
        newcomer.assign(2, true);
        assert!(newcomer.reserve(0).is_ok());
    }
}
