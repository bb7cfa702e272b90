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
use tailcut_transport::relay::ToProxy;
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::UnboundedSender;

use crate::dispatch::Tracking;

/// A row that has been to more servers than this is looked for on the last ones.
const SERVERS_ASKED: usize = 3;
/// Keeps a receipt within a frame's head.
const MOST_JOBS: usize = 8192;

/// What waits to be written to a proxy. A receipt is made only then, so that more jobs can join it.
pub enum Outgoing {
    Frame(ToProxy, Bytes, OwnedSemaphorePermit),
    Receipt(Arc<ProxyCall>),
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    secret: [u8; 32],
    bundle: [u8; 32],
    /// A row and a server, for each job.
    jobs: Vec<(u32, u64)>,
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
        let shown = shown.and_then(|bytes| postcard::from_bytes::<Receipt>(bytes).ok());
        let fresh = || Receipt { secret: rand::random(), bundle: [0; 32], jobs: Vec::new() };
        let receipt = shown.filter(|it| it.jobs.len() <= MOST_JOBS).unwrap_or_else(fresh);
        let state = Mutex::new(State { receipt, timeout: Duration::ZERO, queued: false });
        Self { id, arrived, received: Instant::now(), outbox, state }
    }

    /// The version that the request was given before, if it has been to another frontend.
    pub fn earlier_bundle(&self) -> Option<Digest> {
        let receipt = &self.state.lock().unwrap().receipt;
        (!receipt.jobs.is_empty()).then_some(Digest(receipt.bundle))
    }

    /// The proxy may not know it.
    pub fn set_deadline(&self, deadline: Instant) {
        self.state.lock().unwrap().timeout = deadline - self.arrived;
    }

    /// For one row.
    pub fn track(self: &Arc<Self>, bundle: &Bundle, tenant: Tenant, input: &Input) -> Tracking {
        let (mut state, row) = (self.state.lock().unwrap(), input.row);
        state.receipt.bundle = bundle.digest().0;
        let Receipt { secret, bundle, jobs } = &state.receipt;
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
        if !std::mem::replace(&mut state.queued, true) {
            _ = self.outbox.send(Outgoing::Receipt(self.clone()));
        }
    }

    pub fn frame(&self) -> ToProxy {
        let mut state = self.state.lock().unwrap();
        state.queued = false;
        let receipt = postcard::to_stdvec(&state.receipt).expect("it is plain data");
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
