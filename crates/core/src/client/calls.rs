//! The calls that have had no outcome yet, and when each is next looked at.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use smallvec::SmallVec;

use super::{CallId, Payload, Reply};
use crate::protocol::LinkId;
use crate::{Point, Time};

pub struct Call<C: Payload> {
    pub caller: C::Caller,
    pub request: C::Request,
    pub arrived: Time,
    /// The one that it came with, or else the one from a receipt.
    pub timeout: Option<Duration>,
    /// With the server that it names last.
    pub receipt: Option<(C::Receipt, Point)>,
    /// Whether the frontend that we count on has sent one.
    pub acknowledged: bool,
    /// How long the first receipt took. A collector needs as long again, to decode a photo, say.
    pub preparation: Duration,
    /// When it left for the frontend that we count on.
    pub sent_at: Time,
    /// Every connection that it has been sent on.
    pub tried: SmallVec<[LinkId; 2]>,
    /// Those that may yet answer. The last is the one that we count on.
    pub open: SmallVec<[LinkId; 2]>,
    /// The outcome, unless something better comes.
    pub refusal: Option<Reply<C>>,
}

impl<C: Payload> Call<C> {
    pub fn new(
        caller: C::Caller,
        request: C::Request,
        arrived: Time,
        timeout: Option<Duration>,
    ) -> Self {
        Self {
            caller,
            request,
            arrived,
            timeout,
            receipt: None,
            acknowledged: false,
            preparation: Duration::ZERO,
            sent_at: arrived,
            tried: SmallVec::new(),
            open: SmallVec::new(),
            refusal: None,
        }
    }
}

pub struct Calls<C: Payload> {
    /// Boxed, since the tree's nodes are half empty.
    calls: BTreeMap<CallId, (Box<Call<C>>, Time)>,
    checks: BTreeSet<(Time, CallId)>,
}

impl<C: Payload> Calls<C> {
    pub fn new() -> Self {
        Self { calls: BTreeMap::new(), checks: BTreeSet::new() }
    }

    pub fn add(&mut self, id: CallId, call: Call<C>) {
        self.calls.insert(id, (call.into(), Time::ZERO));
    }

    pub fn get_mut(&mut self, id: CallId) -> Option<&mut Call<C>> {
        self.calls.get_mut(&id).map(|(call, _)| &mut **call)
    }

    pub fn remove(&mut self, id: CallId) -> Option<Call<C>> {
        let (call, check_at) = self.calls.remove(&id)?;
        self.checks.remove(&(check_at, id));
        Some(*call)
    }

    pub fn len(&self) -> usize {
        self.calls.len()
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// Those that a connection may yet answer, oldest first.
    pub fn open_on(&self, link: LinkId) -> Vec<CallId> {
        let on_link = self.calls.iter().filter(|(_, (call, _))| call.open.contains(&link));
        on_link.map(|(&id, _)| id).collect()
    }

    /// Replaces the time of the call's next check.
    pub fn check_at(&mut self, id: CallId, at: Time) {
        if let Some((_, check_at)) = self.calls.get_mut(&id) {
            self.checks.remove(&(std::mem::replace(check_at, at), id));
            self.checks.insert((at, id));
        }
    }

    pub fn next_check(&self) -> Option<(Time, CallId)> {
        self.checks.first().copied()
    }
}
