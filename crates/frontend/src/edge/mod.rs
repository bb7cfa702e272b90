//! Where clients meet the cluster: the Open Inference Protocol over HTTP and gRPC, and photos.
//!
//! A request passes through these modules in order:
//!
//! 1. [`connection`] accepts its socket, and closes it if the client stalls. Its time counts from its
//!    [`arrival`]. [`access`] holds the keys for TLS, and checks its token. A proxy's connection goes
//!    on to [`relay`].
//! 2. [`body`] reads its bytes, within bounds of size, time and [`memory`].
//! 3. [`http`] or [`grpc`] parses them, or [`photo`] decodes them, on one of the [`workers`] if that
//!    would take long.
//! 4. [`batch`], [`options`] and [`selection`] check the [`request`] against the model. Bad input
//!    gets no further, so it can never spoil the reconstructions of a group.
//! 5. [`infer`] makes each row a query, and gathers the outcomes in a [`reply`] of [`tensors`].
//!    During a rollout, [`trial`] compares the two versions on them.
//!
//! When a client goes, its request's future is dropped, which cancels its work wherever it has got
//! to. Hyper does that for gRPC, and [`hangup`] for HTTP.

mod access;
mod activity;
pub mod arrival;
mod batch;
mod body;
mod connection;
mod error;
mod grpc;
mod hangup;
mod http;
mod infer;
mod memory;
mod metadata;
mod options;
mod photo;
mod protocol;
mod question;
pub mod relay;
mod reply;
mod request;
mod selection;
mod settings;
mod statistics;
mod tensors;
mod trial;
mod unsupported;
mod workers;

use std::collections::HashMap;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

pub use access::{Access, AccessArgs};
pub use connection::listen;
pub use protocol::Protocol;
pub use settings::Settings;
use tailcut_core::Digest;
use tailcut_core::frontend::Tenant;
use tokio::net::TcpListener;
use tokio::sync::watch;

use self::connection::Acceptor;
use self::memory::Memory;
use self::workers::Workers;
use crate::catalog::Catalog;
use crate::dispatch::Dispatcher;

/// How long open connections still take requests once the listeners have closed.
const LAST_REQUESTS: Duration = Duration::from_millis(100);

/// What every connection shares.
struct Edge {
    catalog: Catalog,
    dispatcher: Dispatcher,
    settings: Settings,
    access: Access,
    /// Still answering, but telling everyone to go elsewhere.
    draining: AtomicBool,
    /// For those who watch gRPC's health service.
    readiness: watch::Sender<bool>,
    /// Somebody has begun to.
    watched: tokio::sync::Notify,
    /// When a query of a mirrored model was last refused for want of room.
    overloaded_at: Mutex<Option<Instant>>,
    memory: Arc<Memory>,
    /// Of the tenants that have a share.
    memory_parts: HashMap<Tenant, Arc<Memory>>,
    workers: Workers,
    /// The time that each version's photos must leave for the model.
    model_times: Mutex<HashMap<Digest, Duration>>,
}

/// Whose request it is, and when it came.
#[derive(Clone, Copy)]
struct Caller {
    tenant: Tenant,
    /// The deadline counts from this, which is when the head arrived.
    arrived: Instant,
    /// When the last byte did, or would have if we had kept none of the body waiting.
    uploaded: Instant,
}

impl Caller {
    fn new(tenant: Tenant, arrived: Instant) -> Self {
        Self { tenant, arrived, uploaded: arrived }
    }

    /// A photo may take longer to upload than the whole deadline, so that does not count.
    fn of_photo(self) -> Self {
        Self { arrived: self.uploaded, ..self }
    }
}

impl Edge {
    /// The models as the request in hand should see them: one that has been to another frontend
    /// keeps its version, or its output could not be collected.
    fn catalog(&self) -> Catalog {
        self.catalog.preferring(
            relay::ProxyCall::current().and_then(|proxy_call| proxy_call.earlier_bundle()),
        )
    }
}

/// Serves until `shutdown` and through the drain after it. Then it stops accepting, and returns
/// once all that was accepted has had its response. The dispatcher must keep running until then.
pub async fn serve(
    http: TcpListener,
    grpc: TcpListener,
    catalog: Catalog,
    dispatcher: Dispatcher,
    settings: Settings,
    access: Access,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let connections = connection::reserve_descriptors(&http, settings.max_connections as usize);
    dispatcher.set_shares(&access.shares);
    let memory = Memory::new(settings.max_buffered_bytes());
    let part = |&(tenant, share): &(Tenant, f32)| {
        (tenant, memory.part(settings.buffered_bytes_for(share)))
    };
    let edge = Arc::new(Edge {
        catalog,
        dispatcher,
        draining: AtomicBool::new(false),
        readiness: watch::Sender::new(false),
        watched: Default::default(),
        overloaded_at: Mutex::default(),
        memory_parts: access.shares.iter().map(part).collect(),
        memory,
        workers: Workers::new(settings.decode_threads.into()),
        model_times: Mutex::default(),
        settings,
        access,
    });
    let (stop, stopping) = watch::channel(false);
    let acceptor = Acceptor::new(edge.clone(), connections, stopping);
    // Closing an idle connection at once would break a request that is already on its way.
    let drain = async {
        shutdown.await;
        edge.draining.store(true, Relaxed);
        tokio::time::sleep(Duration::from_millis(edge.settings.drain_ms.into())).await;
    };
    tokio::select! {
        () = acceptor.run(&http, Protocol::Http) => {}
        () = acceptor.run(&grpc, Protocol::Grpc) => {}
        () = edge.tell_watchers() => {}
        () = drain => {}
    }
    acceptor.close(http, Protocol::Http);
    acceptor.close(grpc, Protocol::Grpc);
    drop(acceptor);
    wait_for_requests(Instant::now() + LAST_REQUESTS).await;
    stop.send_replace(true);
    // Each connection holds a receiver.
    stop.closed().await;
    Ok(())
}

/// A connection looks idle until its request has been read. After a pause of ours timers fire
/// before sockets are polled, so this yields as well: that polls them.
async fn wait_for_requests(until: Instant) {
    tokio::time::sleep_until(until.into()).await;
    tokio::task::yield_now().await;
}
