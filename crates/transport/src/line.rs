//! What a connection shares with its requests, and with the door that watches over it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use hyper::http::request::Parts;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use crate::error::{Error, Reason};
use crate::gate::Gate;
use crate::memory::{Lease, Memory};
use crate::socket::Intake;

/// The calls that a connection may have open before it has shown a token.
pub const STRANGERS_CALLS: usize = 32;
/// A call's head is counted if it takes more than this, with so much for each header besides its text.
const USUAL_CALL_HEAD_BYTES: usize = 4 << 10;
const HEADER_BYTES: usize = 100;

pub struct Line {
    pub(crate) intake: Arc<Intake>,
    pub(crate) gate: Arc<Gate>,
    /// For HTTP/1: the current request's body has been read to its end.
    pub(crate) body_was_read: AtomicBool,
    /// It has shown a token, or needs none.
    is_known: AtomicBool,
    /// With the time of its last change.
    activity: Mutex<(Activity, Instant)>,
    /// How many hold an [`Unsent`], and when the client last took any of that.
    unsent: Mutex<(usize, Instant)>,
    open_calls: AtomicUsize,
    /// All connections share these.
    spare_calls: Arc<Semaphore>,
    pub(crate) spare_bytes: SpareBytes,
    /// Since when it has been finishing what it has, in order to close.
    closing: watch::Sender<Option<Instant>>,
}

/// Tells an idle connection from a stalled one. Hyper's own head timeout cannot: it also closes idle
/// keep-alive connections, which breaks any request that a client sends at that moment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Activity {
    Idle,
    /// Bytes have come that belong to no request yet.
    ReadingHead,
    /// This many hold a [`Busy`].
    Busy(usize),
}

/// Keeps its connection from looking idle.
pub(crate) struct Busy(Arc<Line>);

/// Stands for bytes that wait for the client to take them.
pub(crate) struct Unsent(Arc<Line>);

/// Counts one call of a connection that carries many, since each takes memory however small it is.
pub struct OpenCall {
    line: Arc<Line>,
    _spare: Option<OwnedSemaphorePermit>,
    _head: Option<Lease>,
}

#[derive(Clone)]
pub(crate) struct SpareBytes {
    pub known: Arc<Memory>,
    pub strangers: Arc<Memory>,
}

pub(crate) fn no_room_for_head() -> Error {
    Error::overloaded("this process holds too many long headers; retry later, or send shorter ones")
}

impl Line {
    pub(crate) fn new(
        intake: Arc<Intake>,
        gate: Arc<Gate>,
        spare_calls: Arc<Semaphore>,
        spare_bytes: SpareBytes,
    ) -> Self {
        Self {
            intake,
            gate,
            body_was_read: AtomicBool::new(false),
            is_known: AtomicBool::new(false),
            activity: Mutex::new((Activity::Idle, Instant::now())),
            unsent: Mutex::new((0, Instant::now())),
            open_calls: AtomicUsize::new(0),
            spare_calls,
            spare_bytes,
            closing: watch::Sender::new(None),
        }
    }

    pub fn is_known(&self) -> bool {
        self.is_known.load(Relaxed)
    }

    /// One request with a token makes it [a stranger](crate::strangers) no longer.
    pub fn introduce(&self, has_token: impl FnOnce() -> bool) {
        if !self.is_known() {
            self.is_known.store(has_token(), Relaxed);
        }
    }

    /// A connection's first call is always taken, so that probes get through whoever has the rest.
    pub fn open_call(self: &Arc<Self>) -> Result<OpenCall, Error> {
        let spare = match (self.open_calls.load(Relaxed), self.is_known()) {
            (0, _) | (..STRANGERS_CALLS, false) => None,
            (_, false) => {
                let advice = "too many calls are open that have no token; send the header \
                              `authorization: Bearer TOKEN`";
                return Err(Error::new(Reason::Unauthenticated, advice));
            }
            (_, true) => Some(self.spare_call().ok_or_else(|| {
                Error::overloaded("this process has too many calls open; retry later, or run more")
            })?),
        };
        self.open_calls.fetch_add(1, Relaxed);
        Ok(OpenCall { line: self.clone(), _spare: spare, _head: None })
    }

    /// As [`open_call`](Self::open_call), for one that keeps this `head` while it is open.
    pub(crate) fn open_call_with(self: &Arc<Self>, head: &Parts) -> Result<OpenCall, Error> {
        let mut call = self.open_call()?;
        let lines = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
        let target = head.uri.path_and_query().map_or(0, |it| it.as_str().len());
        let bytes = lines.map(|bytes| bytes + HEADER_BYTES).sum::<usize>() + target;
        if bytes > USUAL_CALL_HEAD_BYTES {
            call._head
                .insert(self.lease_for_head())
                .grow_to(bytes)
                .map_err(|_| no_room_for_head())?;
        }
        Ok(call)
    }

    pub(crate) fn lease_for_head(&self) -> Lease {
        let SpareBytes { known, strangers } = &self.spare_bytes;
        if self.is_known() { known.lease() } else { strangers.lease() }
    }

    pub(crate) fn spare_call(&self) -> Option<OwnedSemaphorePermit> {
        self.spare_calls.clone().try_acquire_owned().ok()
    }

    pub(crate) fn open_calls(&self) -> usize {
        self.open_calls.load(Relaxed)
    }

    /// What it is doing, and for how long it has.
    pub(crate) fn activity(&self) -> (Activity, Duration) {
        let (activity, since) = *self.activity.lock().unwrap();
        (activity, since.elapsed())
    }

    pub(crate) fn is_busy(&self) -> bool {
        matches!(self.activity.lock().unwrap().0, Activity::Busy(_))
    }

    /// For HTTP/1, where bytes that come between two requests are the start of the second.
    pub(crate) fn bytes_came(&self) {
        let mut activity = self.activity.lock().unwrap();
        if activity.0 == Activity::Idle {
            *activity = (Activity::ReadingHead, Instant::now());
        }
    }

    pub(crate) fn busy(self: &Arc<Self>) -> Busy {
        let (activity, _) = &mut *self.activity.lock().unwrap();
        *activity =
            Activity::Busy(if let Activity::Busy(count) = *activity { count + 1 } else { 1 });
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
        self.closing.send_replace(Some(Instant::now()));
    }

    pub(crate) fn closing_since(&self) -> Option<Instant> {
        *self.closing.borrow()
    }

    pub(crate) async fn closing(&self) {
        _ = self.closing.subscribe().wait_for(Option::is_some).await;
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        match &mut *self.0.activity.lock().unwrap() {
            (Activity::Busy(count @ 2..), _) => *count -= 1,
            last => *last = (Activity::Idle, Instant::now()),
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
        self.line.open_calls.fetch_sub(1, Relaxed);
    }
}
