//! What a connection shares with its requests, and with the acceptor that watches over it.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use hyper::HeaderMap;
use hyper::header::{AUTHORIZATION, HeaderValue};
use hyper::http::request::Parts;
use tailcut_secure::token_in;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce};

use crate::budget::{Charge, NO_TOKEN};
use crate::due::{Deadline, Due};
use crate::error::{Error, Reason};
use crate::gate::Gate;
use crate::memory::{Lease, Memory};
use crate::socket::ReadState;

/// The calls that a connection may have open before it has shown a token.
pub const STRANGERS_CALLS: usize = 32;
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
    pub(crate) charge: Arc<Charge>,
    /// For HTTP/2: backed-up streams have filled its window, and there is no room for a wider one.
    pub(crate) is_window_shut: AtomicBool,
    /// For HTTP/2: how many headers its last call had, besides any `grpc-timeout`.
    pub(crate) plain_headers: AtomicUsize,
    /// It has shown a token, or needs none.
    is_known: AtomicBool,
    /// It has shown one that [may be good](crate::Service::may_be_welcome).
    may_be_known: AtomicBool,
    pass: Mutex<Pass>,
    /// How many hold a [`Busy`], and when the last of them ended.
    busy: Mutex<(usize, Instant)>,
    /// How many hold an [`Unsent`], and when the client last took any of that.
    unsent: Mutex<(usize, Instant)>,
    open_calls: AtomicUsize,
    /// How many hold a [`Work`], and when the last of them ended.
    work: Mutex<(usize, Option<Instant>)>,
    pub(crate) spare: Arc<Spare>,
    /// That of its latest request.
    deadline: Mutex<Deadline>,
    /// It has had a stream, or several calls at once.
    is_shared: AtomicBool,
    /// Since when it has been finishing what it has, in order to close.
    closing: SetOnce<Instant>,
}

/// The last good token that a connection showed, and when that was first found to be good no more.
#[derive(Default)]
struct Pass {
    token: Option<HeaderValue>,
    revoked: Option<Instant>,
}

/// Keeps its connection from looking idle.
pub(crate) struct Busy(Arc<Connection>);

/// Stands for bytes that wait for the client to take them.
pub(crate) struct Unsent(Arc<Connection>);

/// Counts one call of a connection that carries many, since each takes memory however small it is.
pub struct OpenCall {
    connection: Arc<Connection>,
    _spare: Option<OwnedSemaphorePermit>,
    _head: Option<Lease>,
}

/// Stands for a request that is owed a response.
pub struct Work {
    connection: Arc<Connection>,
    /// It was seen to be whole.
    is_proven: bool,
}

/// What all connections share.
pub(crate) struct Spare {
    calls: Arc<Semaphore>,
    heads: Arc<Memory>,
    /// Apart from the heads' memory, since a connection keeps its part of this for life.
    pub refusals: Arc<Memory>,
    pub wide_starts: Arc<Semaphore>,
}

impl Spare {
    pub fn new() -> Arc<Self> {
        let [heads, refusals] = [SPARE_BYTES; 2].map(Memory::new);
        let [calls, wide_starts] = [SPARE_CALLS, WIDE_STARTS].map(Semaphore::new).map(Arc::new);
        Arc::new(Self { calls, heads, refusals, wide_starts })
    }
}

fn no_room_for_head() -> Error {
    Error::overloaded("this process holds too many long headers; retry later, or send shorter ones")
}

impl Connection {
    pub(crate) fn new(
        reads: Arc<ReadState>,
        gate: Arc<Gate>,
        spare: Arc<Spare>,
        charge: Arc<Charge>,
    ) -> Self {
        Self {
            reads,
            gate,
            charge,
            is_window_shut: AtomicBool::new(false),
            plain_headers: AtomicUsize::new(0),
            is_known: AtomicBool::new(false),
            may_be_known: AtomicBool::new(false),
            pass: Mutex::default(),
            busy: Mutex::new((0, Instant::now())),
            unsent: Mutex::new((0, Instant::now())),
            open_calls: AtomicUsize::new(0),
            work: Mutex::default(),
            spare,
            deadline: Mutex::default(),
            is_shared: AtomicBool::new(false),
            closing: SetOnce::new(),
        }
    }

    pub fn is_known(&self) -> bool {
        self.is_known.load(Relaxed)
    }

    /// Whether a whole request of its is under way with a token that may be good.
    pub(crate) fn awaits_verdict(&self) -> bool {
        self.may_be_known.load(Relaxed) && self.work.lock().unwrap().0 > 0
    }

    /// Takes note of a request's token.
    pub(crate) fn show(
        &self,
        headers: &HeaderMap,
        may_be_welcome: bool,
        is_welcome: impl Fn(&HeaderMap) -> bool,
    ) {
        let (shown, pass) = (headers.get(AUTHORIZATION), &mut *self.pass.lock().unwrap());
        self.may_be_known.fetch_or(may_be_welcome, Relaxed);
        let is_news = shown.is_some() && shown != pass.token.as_ref();
        if (is_news || !self.is_known()) && is_welcome(headers) {
            self.is_known.store(true, Relaxed);
            // A copy, since the original keeps all of the buffer that it was read into.
            let token = shown.and_then(|it| HeaderValue::from_bytes(it.as_bytes()).ok());
            let needed = shown.filter(|_| !is_welcome(&HeaderMap::new()));
            let bare = needed.and_then(|it| token_in(it.as_bytes()));
            let hasher = BuildHasherDefault::<DefaultHasher>::new();
            self.charge.assign(bare.map_or(NO_TOKEN, |it| hasher.hash_one(it)));
            *pass = Pass { token, revoked: None };
        }
    }

    /// For a connection that needs no token.
    pub(crate) fn welcome(&self) {
        self.is_known.store(true, Relaxed);
    }

    /// Whether the last good token that it showed is revoked, and it has had time to show another.
    /// It would otherwise keep its place and its open calls for ever.
    pub(crate) fn has_lost_its_token(&self, is_welcome: impl Fn(&HeaderMap) -> bool) -> bool {
        let Pass { token: Some(token), revoked, .. } = &mut *self.pass.lock().unwrap() else {
            return false;
        };
        let is_good = is_welcome(&HeaderMap::from_iter([(AUTHORIZATION, token.clone())]));
        *revoked = (!is_good).then(|| revoked.unwrap_or_else(Instant::now));
        revoked.is_some_and(|since| since.elapsed() >= NOTICE)
    }

    /// A connection's first call is always taken, so that probes get through whoever has the rest.
    pub fn open_call(self: &Arc<Self>) -> Result<OpenCall, Error> {
        let spare = match (self.open_calls.load(Relaxed), self.is_known()) {
            (0, _) | (..STRANGERS_CALLS, false) => None,
            (_, false) if !self.may_be_known.load(Relaxed) => {
                let advice = "too many calls are open that have no token; send the header \
                              `authorization: Bearer TOKEN`";
                return Err(Error::new(Reason::Unauthenticated, advice));
            }
            _ => Some(self.spare_call().ok_or_else(|| {
                Error::overloaded("this process has too many calls open; retry later, or run more")
            })?),
        };
        self.open_calls.fetch_add(1, Relaxed);
        Ok(OpenCall { connection: self.clone(), _spare: spare, _head: None })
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

    /// A stranger's head is never refused, as it may yet show a token. Older
    /// [strangers](crate::strangers) give way instead.
    pub(crate) fn count_head(&self, lease: &mut Option<Lease>, bytes: usize) -> Result<(), Error> {
        if !self.is_known() {
            return Ok(());
        }
        let lease = lease.get_or_insert_with(|| self.spare.heads.second_lease());
        lease.grow_to(bytes).map_err(|_| no_room_for_head())
    }

    pub fn work(self: &Arc<Self>) -> Work {
        let mut work = self.wait();
        work.is_proven = true;
        work
    }

    /// For a request that we leave unread for now. It may yet stall.
    pub(crate) fn wait(self: &Arc<Self>) -> Work {
        self.work.lock().unwrap().0 += 1;
        Work { connection: self.clone(), is_proven: false }
    }

    pub(crate) fn has_work(&self) -> bool {
        let (count, ended) = *self.work.lock().unwrap();
        count > 0 || ended.is_some_and(|it| it.elapsed() < MOMENT)
    }

    /// Anyone can make up a token, so half are kept for those whose token has been taken.
    pub(crate) fn spare_call(&self) -> Option<OwnedSemaphorePermit> {
        let has_room = self.is_known() || self.spare.calls.available_permits() > SPARE_CALLS / 2;
        has_room.then(|| self.spare.calls.clone().try_acquire_owned().ok())?
    }

    /// For one more request of a stream, which can wait for an earlier one to end if there is no room.
    pub(crate) fn spare_call_for_stream(&self) -> Option<OwnedSemaphorePermit> {
        self.charge.has_room_to_spare().then(|| self.spare_call())?
    }

    pub(crate) fn open_calls(&self) -> usize {
        self.open_calls.load(Relaxed)
    }

    /// `None` while it is busy.
    pub(crate) fn idle_for(&self) -> Option<Duration> {
        let (count, since) = *self.busy.lock().unwrap();
        (count == 0).then(|| since.elapsed())
    }

    /// Takes note of a new request.
    pub(crate) fn follow(&self, due: &Due) {
        if self.open_calls() > 1 {
            self.share();
        }
        *self.deadline.lock().unwrap() = due.deadline.clone();
    }

    pub(crate) fn share(&self) {
        self.is_shared.store(true, Relaxed);
    }

    pub(crate) fn is_shared(&self) -> bool {
        self.is_shared.load(Relaxed)
    }

    /// The time that its only request had left at `then`, if that is known.
    pub(crate) fn time_left_at(&self, then: Instant) -> Option<Duration> {
        let deadline = *self.deadline.lock().unwrap().lock().unwrap();
        deadline.filter(|_| !self.is_shared()).map(|deadline| deadline - then)
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.busy.lock().unwrap().0 > 0
    }

    pub(crate) fn busy(self: &Arc<Self>) -> Busy {
        self.busy.lock().unwrap().0 += 1;
        Busy(self.clone())
    }

    pub(crate) fn unsent(self: &Arc<Self>) -> Unsent {
        match &mut *self.unsent.lock().unwrap() {
            first @ (0, _) => *first = (1, Instant::now()),
            (count, _) => *count += 1,
        }
        Unsent(self.clone())
    }

    /// Whether anything waits for the client, and for how long it has taken nothing.
    pub(crate) fn sending(&self) -> (bool, Duration) {
        let (count, since) = *self.unsent.lock().unwrap();
        (count > 0, since.elapsed())
    }

    pub(crate) fn wind_down(&self) {
        _ = self.closing.set(Instant::now());
    }

    pub(crate) fn closing_since(&self) -> Option<Instant> {
        self.closing.get().copied()
    }

    /// For other tasks. The connection's own is the one that winds it down, and so needs no waking.
    pub(crate) async fn closing(&self) {
        self.closing.wait().await;
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        let (count, since) = &mut *self.0.busy.lock().unwrap();
        (*count, *since) = (*count - 1, Instant::now());
    }
}

impl Drop for Work {
    fn drop(&mut self) {
        let (count, ended) = &mut *self.connection.work.lock().unwrap();
        *count -= 1;
        if self.is_proven {
            *ended = Some(Instant::now());
        }
    }
}

impl Unsent {
    pub fn some_were_taken(&self) {
        self.0.unsent.lock().unwrap().1 = Instant::now();
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.0.unsent.lock().unwrap().0 -= 1;
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.connection.open_calls.fetch_sub(1, Relaxed);
    }
}
