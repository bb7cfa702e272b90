//! From a validated query to its answer: the driver around the core's `Frontend`.
//!
//! One task owns the core, the links to the servers and the way to the audit log. Everyone else reaches it
//! through a [`Dispatcher`].

mod audit;
mod delay;
mod demand;
mod driver;
mod encoder;
mod meter;
mod placement;
mod report;
mod tracer;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use tailcut_bundle::{Bundle, Input};
use tailcut_core::Point;
use tailcut_core::frontend::{
    Cause, Claim, Config, LeastTimes, Query, Ring, ServerId, Shares, Suspect, Tenant,
};
pub use tailcut_core::frontend::{Miss, Refusal};
use tailcut_core::{Digest, Output};
use tailcut_observe::metrics::FrontendSnapshot;
use tailcut_observe::trace::{Exporter, Parent};
use tailcut_secure::Dialer;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::timeout_at;

use self::audit::Audit;
pub use self::delay::Delay;
use self::driver::{Client, Command, Driver, Response};
pub use self::meter::{Entry, Meter, Requests, Usage};
use self::tracer::Ticket;

pub struct Request {
    /// The version that must answer.
    pub bundle: Arc<Bundle>,
    pub input: Input,
    /// For a request's first row, how many it has.
    pub opens_batch: Option<usize>,
    pub tenant: Tenant,
    /// When the client needs the response in hand.
    pub deadline: Instant,
    pub delay: Option<Delay>,
    pub exact_only: bool,
    pub min_confidence: f32,
    pub most_rebuilt: f32,
    pub trace_parent: Option<Parent>,
    /// For a client that takes receipts.
    pub tracking: Option<Tracking>,
}

pub struct Tracking {
    pub claim: Claim,
    /// Called for each job, once it has been written to its server.
    pub on_sent: Box<dyn Fn(ServerId) + Send>,
}

#[derive(Clone, Debug)]
pub struct Prediction {
    pub scores: Output,
    /// `None` for an exact answer.
    pub reconstructed: Option<Reconstructed>,
}

#[derive(Clone, Debug)]
pub struct Reconstructed {
    /// Names its line in the audit log.
    pub group: String,
    pub confidence: f32,
}

#[derive(Clone)]
pub struct Dispatcher {
    // Unbounded, because the task never waits for anything: it admits or refuses each query in turn.
    commands: mpsc::UnboundedSender<Command>,
    pub meter: Arc<Meter>,
    /// The inputs that other frontends should beware of.
    pub suspects: watch::Receiver<Vec<Suspect>>,
    pub point: Point,
}

impl Dispatcher {
    /// Spawns the task, with no servers until [`set_fleet`](Self::set_fleet). It ends once every
    /// `Dispatcher` is dropped and every query has its response.
    pub fn start(
        config: Config,
        dialer: Dialer,
        audit_log: Option<&Path>,
    ) -> anyhow::Result<(Self, JoinHandle<io::Result<()>>)> {
        let audit = Audit::open(&config.name, audit_log)?;
        let point = Point::of_frontend(&config.name);
        let (commands, inbox) = mpsc::unbounded_channel();
        let driver = Driver::new(config, dialer, audit, inbox)?;
        let suspects = driver.suspects.subscribe();
        let task = tokio::spawn(placement::run(driver));
        Ok((Self { commands, suspects, point, meter: Arc::default() }, task))
    }

    /// Queues the query at once, not at the first poll, so that a batch's rows go out together.
    /// Dropping the future cancels it.
    pub fn submit(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<Prediction, Miss>> + Send + use<> {
        let Request {
            bundle,
            input,
            opens_batch,
            tenant,
            deadline,
            delay,
            exact_only,
            min_confidence,
            most_rebuilt,
            trace_parent,
            tracking,
        } = request;
        let (claim, on_sent) = tracking.map(|it| (it.claim, it.on_sent)).unzip();
        let (reply, response) = oneshot::channel();
        let query = Query {
            client: Client {
                reply,
                bundle: Arc::clone(&bundle),
                ticket: Ticket::new(trace_parent),
                on_sent,
                delay,
                counted: None,
            },
            code: bundle,
            input,
            tenant,
            deadline: tailcut_wire::time_of(deadline),
            exact_only,
            min_confidence,
            most_rebuilt,
            claim,
        };
        self.send(Command::Query(query, opens_batch, tailcut_wire::now()));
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

    /// Ends once the task has seen all that was submitted before.
    pub async fn catch_up(&self) {
        let (reply, response) = oneshot::channel();
        self.send(Command::Echo(reply));
        _ = response.await;
    }

    /// Whether a server that holds this bundle is reachable.
    pub async fn can_serve(&self, bundle: Digest) -> bool {
        let (reply, response) = oneshot::channel();
        self.send(Command::CanServe(bundle, reply));
        response.await.unwrap_or(false)
    }

    /// `None` until this bundle's queries have been timed.
    pub async fn least_times(&self, bundle: Digest) -> Option<LeastTimes> {
        let (reply, response) = oneshot::channel();
        self.send(Command::LeastTimes(bundle, reply));
        response.await.ok()?
    }

    /// All that has been counted so far, unless the task has failed.
    pub async fn snapshot(&self) -> Option<FrontendSnapshot> {
        let (reply, response) = oneshot::channel();
        self.send(Command::Snapshot(reply));
        let rest = response.await.ok()?;
        Some(FrontendSnapshot {
            outcomes: self.meter.outcomes(),
            errors: self.meter.errors(),
            demand_s: self.meter.demand.lock().unwrap().seconds(),
            ..rest
        })
    }

    /// Turns traces on. Call it before the first query.
    pub fn trace_to(&self, exporter: Exporter) {
        self.send(Command::Trace(exporter));
    }

    /// Replaces what the other frontends suspect.
    pub fn set_suspects(&self, suspects: Vec<Suspect>) {
        self.send(Command::Suspects(suspects));
    }

    /// Holds these tenants to their shares of the servers. Call it before the first query.
    pub fn set_shares(&self, shares: &[(Tenant, f32)]) {
        self.send(Command::Shares(Shares::new(shares)));
    }

    /// Replaces the fleet's membership.
    pub fn set_fleet(&self, ring: Arc<Ring>) {
        self.send(Command::Fleet(ring));
    }

    fn send(&self, command: Command) {
        // If the task has failed, this drops the command's reply, which its caller sees.
        let _ = self.commands.send(command);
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
            _ = self.commands.send(Command::ClientGone);
        }
    }
}
