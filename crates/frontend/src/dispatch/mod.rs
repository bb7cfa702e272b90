//! From a validated query to its answer: the driver around the core's `Frontend`.
//!
//! One task owns the core, the links to the servers and the way to the audit log. Everyone else reaches it
//! through a [`Dispatcher`].

mod audit;
mod audit_backup;
mod audit_file;
mod delay;
mod demand;
mod driver;
mod meter;
mod offers;
mod pacer;
mod placement;
mod prediction;
mod preparing;
mod report;
mod scores;
mod shift;
mod tracer;

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tailcut_bundle::{Bundle, Input};
use tailcut_core::frontend::{
    Cause, Claim, Config, FailedRecheck, LeastTimes, Priority, Query, Ring, ServerId, Shares,
    Suspect, Tenant,
};
pub use tailcut_core::frontend::{Miss, Refusal};
use tailcut_core::{Digest, Point};
use tailcut_fleet::{Announcement, FailedInputs, Partners};
use tailcut_observe::metrics::FrontendSnapshot;
use tailcut_observe::trace::{Exporter, Parent};
use tailcut_secure::Dialer;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::timeout_at;

use self::audit::Audit;
pub use self::audit::AuditPaths;
pub use self::delay::Delay;
use self::driver::{Client, Command, Driver, Response};
pub use self::meter::{Entry, Meter, RowCounts};
pub use self::prediction::{Prediction, Reconstructed};
use self::tracer::{Ticket, Tracer};

pub struct Request {
    /// The version that must answer.
    pub bundle: Arc<Bundle>,
    pub input: Input,
    /// For a request's first row, how many it has.
    pub opens_batch: Option<usize>,
    /// When its request arrived, if that names several models.
    pub part_of: Option<Instant>,
    pub tenant: Tenant,
    /// When the client needs the response in hand.
    pub deadline: Instant,
    pub delay: Option<Delay>,
    pub priority: Priority,
    pub exact_only: bool,
    pub min_confidence: f32,
    pub most_rebuilt: f32,
    pub trace_parent: Option<Parent>,
    /// For a client that takes receipts.
    pub tracking: Option<Tracking>,
    pub harmless: Option<Harmless>,
}

/// False from when a query is submitted until the model gives its output, however late. Meanwhile its
/// input may be what holds its servers up. Each of its jobs keeps a clone until it ends.
pub type Harmless = watch::Sender<bool>;

pub struct Tracking {
    pub claim: Claim,
    /// Called for each job, once it has been written to its server.
    pub on_sent: Box<dyn Fn(ServerId) + Send>,
}

#[derive(Clone)]
pub struct Dispatcher {
    // Unbounded, because the task never waits for anything: it admits or refuses each query in turn.
    commands: mpsc::UnboundedSender<Command>,
    pub meter: Arc<Meter>,
    /// The inputs that other frontends should beware of.
    pub suspects: watch::Receiver<Vec<Suspect>>,
    pub failed_inputs: watch::Receiver<FailedInputs>,
    pub failed_rechecks: watch::Receiver<Vec<FailedRecheck>>,
    pub point: Point,
    /// The bundles whose servers all decode files. `None` if every query joins a group, since the
    /// lanes would then decode each photo twice.
    with_files: Option<watch::Receiver<HashSet<Digest>>>,
}

impl Dispatcher {
    /// Spawns the task, with no servers until [`set_fleet`](Self::set_fleet). It ends once every
    /// `Dispatcher` is dropped and every query has its response.
    pub fn start(
        config: Config,
        dialer: Dialer,
        audit_log: Option<AuditPaths>,
    ) -> anyhow::Result<(Self, JoinHandle<io::Result<()>>)> {
        let audit = Audit::open(&config.name, audit_log)?;
        let point = Point::of_frontend(&config.name);
        let always_codes = config.policy.always_codes();
        let (commands, inbox) = mpsc::unbounded_channel();
        let driver = Driver::new(config, dialer, audit, inbox, commands.downgrade())?;
        let suspects = driver.suspects.subscribe();
        let failed_inputs = driver.failed_inputs.subscribe();
        let failed_rechecks = driver.failed_rechecks.subscribe();
        let with_files = (!always_codes).then(|| driver.offers.with_files.subscribe());
        let task = tokio::spawn(placement::run(driver));
        Ok((
            Self {
                commands,
                suspects,
                failed_inputs,
                failed_rechecks,
                point,
                with_files,
                meter: Arc::default(),
            },
            task,
        ))
    }

    /// Queues the query at once, not at the first poll, so that a batch's rows go out together.
    /// Dropping the future cancels it.
    pub fn submit(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<Prediction, Miss>> + Send + use<> {
        let Request { bundle, deadline, tracking, .. } = request;
        let (claim, on_sent) = tracking.map(|it| (it.claim, it.on_sent)).unzip();
        request.harmless.iter().for_each(|it| _ = it.send_replace(false));
        let (reply, response) = oneshot::channel();
        // Rows of one request have one deadline, to the nanosecond, until it is put on another clock.
        let has_siblings = request.input.row > 0 || request.opens_batch > Some(1);
        let batch = (request.part_of.or(has_siblings.then_some(deadline)))
            .map(|it| BuildHasherDefault::<DefaultHasher>::new().hash_one(it));
        let query = Query {
            client: Client {
                reply,
                bundle: Arc::clone(&bundle),
                ticket: Ticket::new(request.trace_parent),
                on_sent,
                harmless: request.harmless,
                delay: request.delay,
                cut_short_of: None,
                counted: None,
            },
            code: bundle,
            input: request.input,
            tenant: request.tenant,
            batch,
            deadline: tailcut_wire::time_of(deadline),
            priority: request.priority,
            exact_only: request.exact_only,
            min_confidence: request.min_confidence,
            most_rebuilt: request.most_rebuilt,
            claim,
        };
        _ = self.commands.send(Command::Query(query, request.opens_batch, tailcut_wire::now()));
        let mut awaited = Awaited { response, commands: self.commands.clone() };
        async move {
            let (outcome, written) = awaited.response().await?;
            let (prediction, too_late) = (outcome?, Refusal::Deadline.because(Cause::OwnPause));
            // Whoever asks for an audit log relies on every reconstruction being in it.
            if let Some(written) = written
                && !matches!(Box::pin(timeout_at(deadline.into(), written)).await, Ok(Ok(())))
            {
                tracing::warn!(
                    "withheld a reconstruction: the audit log did not take its line in time"
                );
                return Err(too_late);
            }
            // The core released it in time, but we may have been paused since.
            if Instant::now() < deadline { Ok(prediction) } else { Err(too_late) }
        }
    }

    /// Queues rows that no client waits for. They join no group, where they could spoil a reconstruction.
    pub fn submit_exact(
        &self,
        bundle: &Arc<Bundle>,
        inputs: Vec<Input>,
        tenant: Tenant,
        priority: Priority,
        allowed: Duration,
    ) -> Vec<impl Future<Output = Result<Prediction, Miss>> + use<>> {
        let (deadline, mut rows) = (Instant::now() + allowed, Some(inputs.len()));
        let request = |input| Request {
            bundle: bundle.clone(),
            input,
            opens_batch: rows.take(),
            part_of: None,
            tenant,
            deadline,
            delay: None,
            priority,
            exact_only: true,
            min_confidence: 0.0,
            most_rebuilt: 0.0,
            trace_parent: None,
            tracking: None,
            harmless: None,
        };
        inputs.into_iter().map(request).map(|it| self.submit(it)).collect()
    }

    /// Ends once the task has seen all that was submitted before.
    pub async fn catch_up(&self) {
        self.ask(|_| ()).await;
    }

    /// Whether this bundle's photos had better travel as files. One that does is answered whichever
    /// servers come later.
    pub fn sends_files(&self, bundle: Digest) -> bool {
        self.with_files.as_ref().is_some_and(|it| it.borrow().contains(&bundle))
    }

    /// Whether a server that holds this bundle is reachable.
    pub async fn can_serve(&self, bundle: Digest) -> bool {
        self.ask(move |it| it.core.can_serve(bundle)).await.unwrap_or(false)
    }

    /// `None` until this bundle's queries have been timed.
    pub async fn least_times(&self, bundle: Digest, allowed: Duration) -> Option<LeastTimes> {
        self.ask(move |it| it.core.least_times(bundle, allowed)).await?
    }

    /// All that has been counted so far, unless the task has failed.
    pub async fn snapshot(&self) -> Option<FrontendSnapshot> {
        let mut snapshot = self.ask(|it| it.snapshot()).await?;
        self.meter.add_to(&mut snapshot);
        Some(snapshot)
    }

    /// Ends once the core has handled another event. Only one may wait for this at a time.
    pub fn next_event(&self) -> impl Future<Output = ()> + use<> {
        let (waiter, event) = oneshot::channel();
        self.tell(|it| it.on_event = Some(waiter));
        async { _ = event.await }
    }

    /// Call it once, before there are any servers.
    pub fn track_partners(&self) -> Partners {
        let partners = Partners::default();
        let shared = partners.clone();
        self.tell(|it| it.offers.partners = shared);
        partners
    }

    pub(crate) async fn can_serve_any(
        &self,
        bundles: impl IntoIterator<Item = Arc<Bundle>>,
    ) -> bool {
        for bundle in bundles {
            if self.can_serve(bundle.digest()).await {
                return true;
            }
        }
        false
    }

    pub fn announce(&self, ours: Announcement) {
        self.tell(|it| it.announce(ours));
    }

    /// Turns traces on. Call it before the first query.
    pub fn trace_to(&self, exporter: Exporter) {
        self.tell(|it| it.tracer = Some(Tracer::new(exporter)));
    }

    /// Replaces what the other frontends suspect.
    pub fn set_suspects(&self, suspects: Vec<Suspect>) {
        self.tell(|it| it.set_suspects(suspects));
    }

    /// Holds these tenants to their shares of the servers. Call it before the first query.
    pub fn set_shares(&self, shares: &[(Tenant, f32)]) {
        let shares = Shares::new(shares);
        self.tell(|it| it.shares = shares);
    }

    /// Replaces the fleet's membership.
    pub fn set_fleet(&self, ring: Arc<Ring>) {
        self.tell(|it| it.set_fleet(ring));
    }

    fn tell(&self, work: impl FnOnce(&mut Driver) + Send + 'static) {
        _ = self.commands.send(Command::Run(Box::new(work)));
    }

    /// Gives `None` if the task has failed.
    async fn ask<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, response) = oneshot::channel();
        self.tell(|it| _ = reply.send(look(it)));
        response.await.ok()
    }
}

/// Tells the task if it is dropped before its response has come.
struct Awaited {
    response: oneshot::Receiver<Response>,
    commands: mpsc::UnboundedSender<Command>,
}

impl Awaited {
    async fn response(&mut self) -> Result<Response, Miss> {
        (&mut self.response).await.map_err(|_| Refusal::Unavailable.because(Cause::OwnPause))
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        if !self.response.is_terminated() {
            self.response.close();
            _ = self.commands.send(Command::Run(Box::new(|it| it.clients_have_gone = true)));
        }
    }
}
