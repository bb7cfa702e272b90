//! What a connection shares with its requests, and with the acceptor that watches over it.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use hyper::HeaderMap;
use hyper::header::{AUTHORIZATION, HeaderValue};
use hyper::http::request::Parts;
use tailcut_secure::token_in;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce};

use crate::due::WeakDue;
use crate::error::{Error, Reason};
use crate::gate::Gate;
use crate::memory::account::charge;
use crate::memory::budget::{Charge, NO_TOKEN};
use crate::memory::{Lease, Memory};
use crate::shortage;
use crate::socket::reads::ReadState;

/// The calls that a connection may have open before it has shown a token.
pub const ANONYMOUS_CALLS: usize = 32;
/// A call's head is counted if it takes more than this, with so much for each header besides its text.
const USUAL_CALL_HEAD_BYTES: usize = 4 << 10;
const HEADER_BYTES: usize = 100;
/// Open calls on all gRPC connections and relays together, besides the first of each.
const SPARE_CALLS: usize = 8192;
/// So many gRPC connections may have a wide [window](crate::window) before they have needed it.
const WIDE_STARTS: usize = 32;
/// For long heads, and again for crowds of refusals, on all connections together.
const SPARE_BYTES: usize = 32 << 20;
/// A connection counts as having work for this long after it, while its responses are written.
const MOMENT: Duration = Duration::from_secs(1);
/// A connection whose token is revoked has this long to show another, and to hear why it is refused.
const NOTICE: Duration = Duration::from_secs(5);

pub struct Connection {
    pub(crate) reads: Arc<ReadState>,
    pub(crate) gate: Arc<Gate>,
    pub(crate) pools: Arc<Pools>,
    pub(crate) charge: Arc<Charge>,
    /// Since when it has been finishing what it has, in order to close.
    pub(crate) closing: SetOnce<Instant>,
    state: Mutex<State>,
}

#[derive(Default)]
pub(crate) struct State {
    /// It has shown a token, or needs none.
    pub is_authorized: bool,
    /// It has shown one that [may be good](crate::Service::may_be_authorized).
    may_be_authorized: bool,
    /// It has had a stream, or several calls at once.
    pub is_shared: bool,
    pub is_upgraded: bool,
    /// It must close now, whatever it has under way.
    pub is_cut_off: bool,
    /// For HTTP/2: backed-up streams have filled its window, and there is no room for a wider one.
    pub is_window_shut: bool,
    /// For HTTP/2: how many headers its last call had, besides any `grpc-timeout`.
    pub plain_headers: usize,
    /// That of its latest request.
    pub due: WeakDue,
    /// For each [`Activity`], how many are under way, and when one last got further.
    activities: [(usize, Option<Instant>); 5],
    /// The last good token that it showed, and when that was first found to be good no more.
    token: Option<HeaderValue>,
    revoked: Option<Instant>,
    /// Unless it needs no token.
    holder: Option<Arc<Holder>>,
}

/// One for each token. Each of its connections has a clone, and each of its spare calls one of `calls`.
#[derive(Default)]
struct Holder {
    calls: Arc<()>,
}

/// One of the calls that connections may have beyond their first.
pub(crate) struct SpareCall {
    _permit: OwnedSemaphorePermit,
    _of_token: Option<Arc<()>>,
}

/// The last sixteenth of a pool is kept from a token that has over a quarter of it.
fn is_kept_for_others(pool: &Semaphore, size: usize, held: usize) -> bool {
    pool.available_permits() < size / 16 && held > size / 4
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Activity {
    /// A request, from its first byte to its response.
    Request,
    /// One that we leave unread for now. It may yet stall.
    Unread,
    /// One that was seen to be whole, and so is owed a response.
    Owed,
    /// One call of a connection that carries many.
    Call,
    /// Bytes that wait for the client to take them.
    Unsent,
}

/// Stands for one [`Activity`] of a connection.
pub struct Guard(Arc<Connection>, Activity);

/// Each call takes memory, however small it is.
pub struct OpenCall {
    _guard: Guard,
    _spare: Option<SpareCall>,
    _head: Option<Lease>,
}

/// What all connections share.
pub(crate) struct Pools {
    /// One for each connection, and their number.
    slots: (Arc<Semaphore>, usize),
    holders: Mutex<HashMap<u64, Arc<Holder>>>,
    calls: Arc<Semaphore>,
    /// For connections whose token has yet to be taken, since anyone can make one up.
    unproven_calls: Arc<Semaphore>,
    heads: Arc<Memory>,
    /// Apart from the heads' memory, since a connection keeps its part of this for life.
    pub refusals: Arc<Memory>,
    pub wide_starts: Arc<Semaphore>,
}

impl Pools {
    pub fn new(slots: &Arc<Semaphore>) -> Arc<Self> {
        let (slots, holders) = ((slots.clone(), slots.available_permits()), Mutex::default());
        let [heads, refusals] = [SPARE_BYTES; 2].map(Memory::new);
        let [calls, unproven_calls, wide_starts] =
            [SPARE_CALLS, SPARE_CALLS / 2, WIDE_STARTS].map(Semaphore::new).map(Arc::new);
        Arc::new(Self { slots, holders, calls, unproven_calls, heads, refusals, wide_starts })
    }

    fn spare_call(&self, state: &State) -> Option<SpareCall> {
        let pool = if state.is_authorized { &self.calls } else { &self.unproven_calls };
        let _of_token = state.holder.as_ref().map(|it| it.calls.clone());
        let held = _of_token.as_ref().map_or(0, Arc::strong_count);
        shortage::note(SPARE_CALLS - self.calls.available_permits(), SPARE_CALLS);
        let has_room = !is_kept_for_others(pool, SPARE_CALLS, held);
        let _permit = has_room.then(|| pool.clone().try_acquire_owned().ok())??;
        Some(SpareCall { _permit, _of_token })
    }
}

impl State {
    pub fn count(&self, activity: Activity) -> usize {
        self.activities[activity as usize].0
    }

    /// Since any of these last got further.
    pub fn time_since(&self, activity: Activity) -> Option<Duration> {
        self.activities[activity as usize].1.map(|it| it.elapsed())
    }

    fn is_working(&self) -> bool {
        self.count(Activity::Owed) + self.count(Activity::Unread) > 0
    }

    /// Whether a whole request of its is under way with a token that may be good.
    pub fn awaits_verdict(&self) -> bool {
        self.may_be_authorized && self.is_working()
    }

    pub fn has_work(&self) -> bool {
        self.is_working() || self.time_since(Activity::Owed).is_some_and(|it| it < MOMENT)
    }

    pub fn is_busy(&self) -> bool {
        self.count(Activity::Request) > 0
    }
}

impl Connection {
    pub(crate) fn new(
        reads: Arc<ReadState>,
        gate: Arc<Gate>,
        pools: Arc<Pools>,
        charge: Arc<Charge>,
    ) -> Self {
        Self { reads, gate, pools, charge, closing: SetOnce::new(), state: Mutex::default() }
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub fn is_authorized(&self) -> bool {
        self.state().is_authorized
    }

    pub(crate) fn note_token(
        &self,
        headers: &HeaderMap,
        may_be_authorized: bool,
        is_authorized: impl Fn(&HeaderMap) -> bool,
    ) {
        let (shown, state) = (headers.get(AUTHORIZATION), &mut *self.state());
        state.may_be_authorized |= may_be_authorized;
        let is_news = shown.is_some() && shown != state.token.as_ref();
        if (is_news || !state.is_authorized) && is_authorized(headers) {
            let needed = shown.filter(|_| !is_authorized(&HeaderMap::new()));
            let bare = needed.and_then(|it| token_in(it.as_bytes()));
            let hasher = BuildHasherDefault::<DefaultHasher>::new();
            let (token, Pools { slots, holders, .. }) =
                (bare.map(|it| hasher.hash_one(it)), &*self.pools);
            state.holder = token
                .map(|it| charge(None, || holders.lock().unwrap().entry(it).or_default().clone()));
            let held = state.holder.as_ref().map_or(0, Arc::strong_count);
            self.charge
                .assign(token.unwrap_or(NO_TOKEN), !is_kept_for_others(&slots.0, slots.1, held));
            // A copy, since the original keeps all of the buffer that it was read into.
            state.token = shown.and_then(|it| HeaderValue::from_bytes(it.as_bytes()).ok());
            (state.is_authorized, state.revoked) = (true, None);
        }
    }

    /// Whether the last good token that it showed is revoked, and it has had time to show another.
    /// It would otherwise keep its place and its open calls for ever.
    pub(crate) fn has_lost_its_token(&self, is_authorized: impl Fn(&HeaderMap) -> bool) -> bool {
        let State { token: Some(token), revoked, .. } = &mut *self.state() else { return false };
        let is_good = is_authorized(&HeaderMap::from_iter([(AUTHORIZATION, token.clone())]));
        *revoked = (!is_good).then(|| revoked.unwrap_or_else(Instant::now));
        revoked.is_some_and(|since| since.elapsed() >= NOTICE)
    }

    /// A connection's first call is always taken, so that probes get through whoever has the rest.
    pub fn open_call(self: &Arc<Self>) -> Result<OpenCall, Error> {
        let State { is_authorized, may_be_authorized, activities, .. } = *self.state();
        let _spare = match (activities[Activity::Call as usize].0, is_authorized) {
            (0, _) | (..ANONYMOUS_CALLS, false) => None,
            (_, false) if !may_be_authorized => {
                let advice = "too many calls are open that have no token; send the header \
                              `authorization: Bearer TOKEN`";
                return Err(Error::new(Reason::Unauthenticated, advice));
            }
            _ => Some(self.spare_call().ok_or_else(|| {
                Error::overloaded("this process has too many calls open; retry later, or run more")
            })?),
        };
        Ok(OpenCall { _guard: self.begin(Activity::Call), _spare, _head: None })
    }

    /// As [`open_call`](Self::open_call), for one that keeps this `head` while it is open.
    pub(crate) fn open_call_with(self: &Arc<Self>, head: &Parts) -> Result<OpenCall, Error> {
        let mut call = self.open_call()?;
        let lines = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
        let target = head.uri.path_and_query().map_or(0, |it| it.as_str().len());
        let bytes = lines.map(|bytes| bytes + HEADER_BYTES).sum::<usize>() + target;
        if bytes > USUAL_CALL_HEAD_BYTES {
            self.count_head(&mut call._head, bytes)?;
        }
        Ok(call)
    }

    /// A head that may yet show its connection's first token is never refused. Older
    /// [anonymous](crate::anonymous) connections give way instead.
    pub(crate) fn count_head(&self, lease: &mut Option<Lease>, bytes: usize) -> Result<(), Error> {
        if !self.is_authorized() {
            return Ok(());
        }
        let advice = "this process holds too many long headers; retry later, or send shorter ones";
        let lease = lease.get_or_insert_with(|| self.pools.heads.second_lease());
        lease.grow_to(bytes).map_err(|_| Error::overloaded(advice))
    }

    pub(crate) fn spare_call(&self) -> Option<SpareCall> {
        self.pools.spare_call(&self.state())
    }

    /// For a request that has come whole.
    pub fn owe_response(self: &Arc<Self>) -> Guard {
        self.begin(Activity::Owed)
    }

    pub(crate) fn begin(self: &Arc<Self>, activity: Activity) -> Guard {
        let (count, since) = &mut self.state().activities[activity as usize];
        if activity == Activity::Unsent && *count == 0 {
            *since = Some(Instant::now());
        }
        *count += 1;
        Guard(self.clone(), activity)
    }

    /// How long its requests could wait at `then`, if it has any under way.
    pub(crate) fn time_left_at(&self, then: Instant) -> Option<Duration> {
        let due = {
            let state = self.state();
            state.is_busy().then(|| if state.is_shared { None } else { state.due.upgrade() })?
        };
        Some(due.and_then(|due| due.left_at(then)).unwrap_or(crate::triage::HASTY))
    }
}

impl Guard {
    pub(crate) fn note_progress(&self) {
        self.0.state().activities[self.1 as usize].1 = Some(Instant::now());
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        let (count, since) = &mut self.0.state().activities[self.1 as usize];
        *count -= 1;
        // Bytes are dropped too when their call is reset, which does not show that the client reads.
        if self.1 != Activity::Unsent {
            *since = Some(Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tenant() -> State {
        State { is_authorized: true, holder: Some(Arc::default()), ..State::default() }
    }

    /// How many calls a tenant can open once `first` has opened all that it can.
    fn calls_left_by(first: State) -> usize {
        let pools = Pools::new(&Arc::new(Semaphore::new(1)));
        let all = |state| Vec::from_iter(std::iter::from_fn(|| pools.spare_call(&state)));
        [first, tenant()].map(all)[1].len()
    }

    #[test]
    fn one_token_leaves_calls_for_another() {
        assert!(calls_left_by(tenant()) > 500);
    }

    #[test]
    fn made_up_tokens_take_no_call_from_a_tenant() {
        assert!(calls_left_by(State::default()) >= SPARE_CALLS - SPARE_CALLS / 16);
    }
}
