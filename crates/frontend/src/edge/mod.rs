//! Where clients meet the cluster: the Open Inference Protocol over HTTP and gRPC, and photos.
//!
//! A request passes through these modules in order:
//!
//! 1. It comes in by `tailcut_transport`, or by a proxy's [`relay`] with a [`receipt`].
//!    [`access`] holds the keys for TLS, and checks its token.
//! 2. [`body`] reads its bytes, within its tenant's memory.
//! 3. [`http`] or [`grpc`] parses them, or [`photo`] decodes them, on one of the [`workers`] if that
//!    would take long. Small photos are left as [`files`], for a lane to decode.
//! 4. The [`request`], with its [`options`] and [`selection`], is checked against the model. Bad input
//!    gets no further, so it can never spoil the reconstructions of a group.
//! 5. [`infer`] makes each row a query, and gathers the outcomes in a [`reply`] of [`tensors`].
//!    During a rollout, [`trial`] compares the two versions on them, by a [`mirror`] or a canary.
//!
//! When a client goes, its request's future is dropped, which cancels its work wherever it has got
//! to.

mod access;
mod body;
mod files;
mod footprint;
mod grpc;
mod http;
mod infer;
mod metadata;
mod mirror;
mod options;
mod photo;
mod pixels;
mod receipt;
mod relay;
mod reload;
mod reply;
mod request;
mod selection;
mod settings;
mod several;
mod slowness;
mod tensors;
mod trial;
mod turns;
mod unsupported;
mod workers;
mod writing;

use std::collections::HashMap;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

pub use access::{Access, AccessArgs};
use bytes::Bytes;
use hyper::HeaderMap;
use hyper::body::Body;
use hyper::http::request::Parts;
pub use settings::Settings;
use tailcut_core::Digest;
use tailcut_core::frontend::{Cause, Tenant};
use tailcut_observe::trace::Parent;
use tailcut_transport::error::Error;
use tailcut_transport::gate::{Gate, Turn};
use tailcut_transport::memory::{Memory, TenantMemory};
use tailcut_transport::{
    Acceptor, Connection, Due, HiddenTimeouts, Io, Listener, Origin, Port, Protocol, Service,
};
use tokio::sync::{Notify, watch};

use self::receipt::ProxyCall;
use self::request::Target;
use self::workers::Workers;
use crate::catalog::Catalog;
use crate::dispatch::{Delay, Dispatcher, Entry};

/// What every connection shares.
struct Edge {
    catalog: Catalog,
    dispatcher: Dispatcher,
    settings: Settings,
    access: Access,
    gate: Arc<Gate>,
    /// Still answering, but telling everyone to go elsewhere.
    draining: AtomicBool,
    /// For those who watch gRPC's health service.
    readiness: watch::Sender<bool>,
    /// Somebody has begun to. Until then an idle frontend has no reason to wake.
    watched: Notify,
    mirror: Arc<mirror::Mirror>,
    memory: TenantMemory,
    /// What background work has been promised of that.
    background: TenantMemory,
    hidden_timeouts: Mutex<HashMap<Tenant, Arc<HiddenTimeouts>>>,
    pixels: Arc<pixels::Pixels>,
    second_chances: photo::SecondChances,
    workers: Workers,
}

/// Whose request it is, and how it came.
struct Caller {
    tenant: Tenant,
    /// The deadline counts from this.
    arrived: Instant,
    uploaded: Instant,
    read: Instant,
    turn: Turn,
    due: Due,
    entry: Arc<Entry>,
    proxy_call: Option<Arc<ProxyCall>>,
    /// That of a gRPC call or of a request for several models, which holds beside the request's own.
    timeout: Option<Duration>,
    trace_parent: Option<Parent>,
    /// Which of its request's models this is for, plus `MOST_MODELS` for each photo before its own.
    part: usize,
}

impl Caller {
    /// For a request that has just been read.
    fn new(
        tenant: Tenant,
        headers: &HeaderMap,
        origin: &Origin,
        entry: &Arc<Entry>,
        proxy_call: Option<Arc<ProxyCall>>,
    ) -> Self {
        let Origin { arrived, uploaded, turn, .. } = *origin;
        let (read, entry, trace_parent) = (Instant::now(), entry.clone(), Parent::of(headers));
        let (timeout, due) = (None, origin.due.clone());
        Self {
            tenant,
            arrived,
            uploaded,
            read,
            turn,
            due,
            entry,
            proxy_call,
            timeout,
            trace_parent,
            part: 0,
        }
    }

    fn earlier_bundle(&self, part: usize) -> Option<Digest> {
        self.proxy_call.as_ref()?.earlier_bundle(part)
    }

    /// Where its time has gone so far.
    fn delay(&self, deadline: Instant) -> Option<Delay> {
        let parts = [
            (self.uploaded - self.arrived, Cause::Client),
            (self.read - self.uploaded, Cause::Socket),
            (self.read.elapsed(), Cause::Decoding),
        ];
        Delay::of(parts, deadline - self.arrived)
    }

    /// For a request whose time ran out before it could be `done`.
    fn too_late(&self, done: &str, deadline: Instant) -> Error {
        // If nothing has held it up, its deadline is too short for any model.
        Error::too_late(done).because(self.delay(deadline).map_or(Cause::SlowModel, |it| it.cause))
    }

    /// Refuses a request that was passed over for too long while this frontend was short of CPU.
    fn shed(&self, deadline: Instant) -> Result<(), Error> {
        let is_shed = self.turn.is_shed(deadline - self.arrived);
        if is_shed { Err(Error::shed(Edge::NAME)) } else { Ok(()) }
    }
}

impl Edge {
    fn entry(&self, origin: &Origin, is_inference: bool) -> Arc<Entry> {
        Entry::new(&self.dispatcher.meter, origin.arrived, is_inference)
    }

    fn target(
        &self,
        model: &str,
        version: Option<&str>,
        earlier: Option<Digest>,
    ) -> Result<Target, Error> {
        Target::new(&*self.catalog.model(model)?, version, earlier)
    }
}

impl Service for Edge {
    const NAME: &str = "frontend";

    fn http(
        &self,
        head: &mut Parts,
        body: impl Body<Data = Bytes, Error = io::Error> + Send,
        origin: &mut Origin,
        gone: impl Future<Output = ()> + Send,
    ) -> impl Future<Output = tailcut_transport::http::Response> {
        http::handle(self, head, body, origin, None, gone)
    }

    async fn grpc(
        self: Arc<Self>,
        request: tailcut_transport::grpc::Request,
        origin: Origin,
    ) -> tailcut_transport::grpc::Response {
        grpc::handle(&self, request, origin, None).await
    }

    async fn upgraded(
        self: &Arc<Self>,
        socket: impl Io,
        asked: &HeaderMap,
        connection: &Arc<Connection>,
        stop: impl Future<Output = ()> + Send,
    ) {
        relay::serve(self, socket, asked, connection, stop).await;
    }

    fn is_authorized(&self, headers: &HeaderMap) -> bool {
        self.access.tenant(headers).is_ok()
    }

    fn memory(&self) -> Option<Arc<Memory>> {
        Some(self.memory.whole.clone())
    }

    fn is_draining(&self) -> bool {
        self.draining.load(Relaxed)
    }

    fn usual_timeout(&self, model: &str) -> Option<Duration> {
        let named = *self.catalog.deadlines.borrow().get(model)?;
        Some(named.unwrap_or_else(|| self.settings.deadline()))
    }

    fn turned_away(&self, error: &Error) {
        Entry::new(&self.dispatcher.meter, Instant::now(), true).fail(error);
    }

    async fn catch_up(&self) {
        self.dispatcher.catch_up().await;
    }
}

/// Serves until `shutdown` and through the drain after it. Then it stops accepting, and returns
/// once all that was accepted has had its response. The dispatcher must keep running until then.
pub async fn serve(
    http: Listener,
    grpc: Listener,
    catalog: Catalog,
    dispatcher: Dispatcher,
    settings: Settings,
    access: Access,
    shutdown: impl Future<Output = ()>,
) {
    let ports = [(http, Protocol::Http), (grpc, Protocol::Grpc)].map(|(listener, protocol)| Port {
        listener,
        protocol,
        tls: access.tls(protocol),
    });
    dispatcher.set_shares(&access.shares);
    dispatcher.meter.set_decode_threads(settings.threads_for_photos());
    let memory = Memory::of_process(&settings.limits);
    let share = |&(tenant, share): &(Tenant, f32)| (tenant.0, settings.buffered_bytes_for(share));
    let shares = Vec::from_iter(access.shares.iter().map(share));
    let halves = shares.iter().map(|&(tenant, bytes)| (tenant, bytes / 2));
    let pixels = Arc::new(pixels::Pixels::new(&settings, memory.clone()));
    let edge = Arc::new(Edge {
        catalog,
        mirror: mirror::Mirror::new(
            dispatcher.clone(),
            settings.clone(),
            memory.clone(),
            pixels.clone(),
        ),
        dispatcher,
        gate: Arc::new(Gate::new(settings.deadline())),
        draining: AtomicBool::new(false),
        readiness: watch::Sender::new(false),
        watched: Notify::new(),
        background: TenantMemory::new(Memory::new(memory.limit() / 2), halves),
        pixels,
        memory: TenantMemory::new(memory, shares),
        hidden_timeouts: Mutex::default(),
        second_chances: Default::default(),
        workers: Workers::new(settings.decode_threads()).with_photos(settings.threads_for_photos()),
        settings,
        access,
    });
    // Closing an idle connection at once would break a request that is already on its way.
    let drain = async {
        shutdown.await;
        edge.draining.store(true, Relaxed);
        tokio::time::sleep(Duration::from_millis(edge.settings.drain_ms.into())).await;
    };
    tokio::select! {
        () = Acceptor::serve(ports.into(), edge.clone(), edge.gate.clone(), edge.settings.limits, drain) => {}
        () = edge.tell_watchers() => {}
    }
}
