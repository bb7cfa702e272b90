//! What a client gets so that another frontend can finish its request.
//!
//! A receipt is a random secret, and hints of where the jobs went. Nothing in it is trusted. An
//! output is kept under a hash of the secret with the tenant, the bundle and the input, and whoever
//! collects works that out from the request in front of it. So a receipt that is forged, stolen or
//! shown with another request finds nothing, and its request is simply run.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailcut_bundle::{Bundle, Input};
use tailcut_core::Digest;
use tailcut_core::frontend::{Claim, ServerId, Tenant};
use tailcut_core::protocol::Tag;
use tailcut_transport::models::MOST_MODELS;
use tailcut_transport::relay::{Message, ToProxy};
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::UnboundedSender;

use crate::dispatch::Tracking;

/// A row that has been to more servers than this is looked for on the last ones.
const SERVERS_ASKED: usize = 3;
/// Keeps a receipt within a frame's head.
const MOST_JOBS: usize = 8192;

/// A response that is no longer than this may be a refusal, which a proxy needs even when it is late.
const REFUSAL_BYTES: usize = 1 << 10;

/// What waits to be written to a proxy. A receipt is made only then, so that more jobs can join it.
pub enum Outgoing {
    /// A query's response has its deadline.
    Frame(
        ToProxy,
        Bytes,
        Option<Instant>,
        #[expect(dead_code, reason = "it is only held")] OwnedSemaphorePermit,
    ),
    Receipt(Arc<ProxyCall>),
}

impl Message for Outgoing {
    type Head = ToProxy;

    fn due(&self) -> Option<(Instant, usize)> {
        let Self::Frame(ToProxy::Response { .. }, body, deadline, _) = self else { return None };
        Some((deadline.unwrap_or_else(Instant::now), body.len()))
    }

    /// By its deadline the proxy has refused it, and its bytes would only hold up the others.
    fn is_wanted(&self) -> bool {
        !matches!(self, Self::Frame(_, body, Some(deadline), _)
            if body.len() > REFUSAL_BYTES && *deadline < Instant::now())
    }

    fn frame(&self) -> Option<(ToProxy, Bytes)> {
        self.is_wanted().then(|| match self {
            Self::Frame(head, body, ..) => (head.clone(), body.clone()),
            Self::Receipt(proxy_call) => (proxy_call.frame(), Bytes::new()),
        })
    }
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    secret: [u8; 32],
    bundle: [u8; 32],
    /// A row and a server, for each job. A request for several models or photos has a row for each.
    jobs: Vec<(u32, u64)>,
    /// The bundles of its other models, which follow all else.
    #[serde(skip)]
    more_bundles: Vec<[u8; 32]>,
}

impl Receipt {
    fn read(bytes: &[u8]) -> Option<Self> {
        let (receipt, rest) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        Some(Self { more_bundles: rest.as_chunks().0.into(), ..receipt })
    }

    fn bundle_of(&mut self, part: usize) -> &mut [u8; 32] {
        let part = part % MOST_MODELS;
        self.more_bundles.resize(self.more_bundles.len().max(part), [0; 32]);
        if part == 0 { &mut self.bundle } else { &mut self.more_bundles[part - 1] }
    }
}

/// Goes with one request from a proxy, and keeps its receipt up to date.
pub struct ProxyCall {
    id: u64,
    /// At the proxy, and here.
    arrived: Instant,
    received: Instant,
    outbox: UnboundedSender<Outgoing>,
    state: Mutex<State>,
}

struct State {
    receipt: Receipt,
    timeout: Duration,
    /// It is in the outbox.
    queued: bool,
}

impl ProxyCall {
    pub fn new(
        id: u64,
        arrived: Instant,
        shown: Option<&[u8]>,
        outbox: UnboundedSender<Outgoing>,
    ) -> Self {
        let shown = shown.and_then(Receipt::read);
        let fresh = || Receipt {
            secret: rand::random(),
            bundle: [0; 32],
            jobs: Vec::new(),
            more_bundles: Vec::new(),
        };
        let receipt = shown.filter(|it| it.jobs.len() <= MOST_JOBS).unwrap_or_else(fresh);
        let state = Mutex::new(State { receipt, timeout: Duration::ZERO, queued: false });
        Self { id, arrived, received: Instant::now(), outbox, state }
    }

    /// The version that the request was given before, if it has been to another frontend.
    pub fn earlier_bundle(&self, part: usize) -> Option<Digest> {
        let bundle = *self.state.lock().unwrap().receipt.bundle_of(part);
        (bundle != [0; 32]).then_some(Digest(bundle))
    }

    /// The proxy may not know it. Of several models the longest counts.
    pub fn set_deadline(&self, deadline: Instant) {
        let timeout = &mut self.state.lock().unwrap().timeout;
        *timeout = (deadline - self.arrived).max(*timeout);
    }

    /// `None` if it has asked no model.
    pub fn deadline(&self) -> Option<Instant> {
        let timeout = self.state.lock().unwrap().timeout;
        (!timeout.is_zero()).then(|| self.arrived + timeout)
    }

    /// For one row.
    pub fn track(
        self: &Arc<Self>,
        bundle: &Bundle,
        tenant: Tenant,
        input: &Input,
        part: usize,
    ) -> Tracking {
        let (mut state, row) = (self.state.lock().unwrap(), input.row + part as u32);
        let bundle = &bundle.digest().0;
        *state.receipt.bundle_of(part) = *bundle;
        let Receipt { secret, jobs, .. } = &state.receipt;
        let mut hash = blake3::Hasher::new_keyed(secret);
        hash.update(&tenant.0.to_le_bytes()).update(bundle).update(&row.to_le_bytes());
        let hash = hash.update(input.as_ref()).finalize();
        let tag = Tag(*hash.as_bytes().first_chunk().expect("a hash is longer"));

        let earlier = jobs.iter().rev().filter(|(of, _)| *of == row).take(SERVERS_ASKED);
        let claim = Claim { tag, servers: earlier.map(|&(_, server)| ServerId(server)).collect() };
        let proxy_call = self.clone();
        Tracking { claim, on_sent: Box::new(move |server| proxy_call.note(row, server)) }
    }

    fn note(self: &Arc<Self>, row: u32, server: ServerId) {
        let mut state = self.state.lock().unwrap();
        if state.receipt.jobs.len() < MOST_JOBS {
            state.receipt.jobs.push((row, server.0));
        }
        let was_queued = std::mem::replace(&mut state.queued, true);
        // The thread that this wakes may take our core, and would then wait for the lock.
        drop(state);
        if !was_queued {
            _ = self.outbox.send(Outgoing::Receipt(self.clone()));
        }
    }

    fn frame(&self) -> ToProxy {
        let mut state = self.state.lock().unwrap();
        state.queued = false;
        let mut receipt = postcard::to_stdvec(&state.receipt).expect("it is plain data");
        receipt.extend(state.receipt.more_bundles.as_flattened());
        let &(_, server) = state.receipt.jobs.last().expect("a job has left");
        ToProxy::Receipt {
            id: self.id,
            receipt: Bytes::from(receipt),
            timeout: state.timeout,
            held: self.received.elapsed(),
            server: ServerId(server).point().0,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::OnceLock;
    use std::task::{Context, Wake, Waker};

    use super::*;

    #[test]
    fn a_long_response_is_not_sent_after_its_deadline() {
        let places = Arc::new(tokio::sync::Semaphore::new(1));
        let is_sent = |bytes, deadline| {
            let response =
                (&tailcut_transport::http::Response::new(hyper::StatusCode::OK, "")).into();
            let (head, place) =
                (ToProxy::Response { id: 1, response }, places.clone().try_acquire_owned());
            let frame = Outgoing::Frame(head, vec![0; bytes].into(), deadline, place.unwrap());
            assert_eq!(frame.is_wanted(), frame.frame().is_some());
            frame.is_wanted()
        };
        let (now, hour) = (Instant::now(), Duration::from_hours(1));
        let past = Some(now - Duration::from_millis(1));
        assert!(!is_sent(400_000, past));
        assert!(is_sent(200, past) && is_sent(400_000, Some(now + hour)) && is_sent(400_000, None));
    }

    #[test]
    fn a_receipt_is_unlocked_before_its_writer_is_woken() {
        struct Writer(Arc<ProxyCall>, OnceLock<bool>);

        impl Wake for Writer {
            fn wake(self: Arc<Self>) {
                self.1.get_or_init(|| self.0.state.try_lock().is_ok());
            }
        }

        let (outbox, mut outgoing) = tokio::sync::mpsc::unbounded_channel();
        let call = Arc::new(ProxyCall::new(1, Instant::now(), None, outbox));
        let writer = Arc::new(Writer(call.clone(), OnceLock::new()));
        let waker = Waker::from(writer.clone());
        assert!(outgoing.poll_recv(&mut Context::from_waker(&waker)).is_pending());
        call.note(0, ServerId(1));
        assert_eq!(writer.1.get(), Some(&true));
    }
}
