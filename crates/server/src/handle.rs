//! Starting the serving loop, and steering it from other threads.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use tailcut_bundle::{Bundle, Device};
use tailcut_fleet::Withdrawn;
use tailcut_observe::metrics::ServerSnapshot;
use tailcut_secure::Acceptor;
use tailcut_wire::{Links, prepare_socket};
use tailcut_workload::WorkLog;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{oneshot, watch};

use crate::backend::{Backend, BackendArgs};
use crate::delay::{Delay, DelayArgs, DelayFault};
use crate::driver::{Command, Driver, Mailbox};
use crate::embedded::{Embedded, Options};
use crate::model::{Engine, Model};
use crate::workers::Workers;

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Settings {
    /// How many queries to work on at once; the rest queue. The default is one for each core, or for each
    /// `--inference-threads` of them.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub lanes: Option<u16>,
    /// A model that runs faster than this stays on the network thread, which saves two thread
    /// wake-ups a query but uses one core at most. 0 sends every model to worker threads.
    /// Such a model runs the queries in its lanes as one batch, if that takes no longer than this.
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 500)]
    pub inline_below_us: u64,
    /// An inference that takes longer than this is stopped, and if it cannot be the server exits.
    /// A slow model gets 20 times its usual time. A backend has `--backend-timeout-ms` instead.
    #[arg(long, value_name = "MS", default_value = "1000")]
    pub inference_timeout_ms: NonZeroU64,
    /// Jobs are turned away while the inputs that wait for a lane take up this much memory. As
    /// much again may be large outputs that wait for their link.
    #[arg(long, value_name = "MB", default_value = "256")]
    pub max_queued_mb: NonZeroUsize,
    /// For a device that runs one batch at a time: start up to `--lanes` waiting jobs of one model
    /// together, and nothing else until all have ended. No job waits for a batch to fill.
    #[arg(long)]
    pub batches: bool,
    /// For benchmarks: keep the number and the time of all inferences in this file, where they
    /// survive SIGKILL. Each server needs its own.
    #[arg(long, value_name = "FILE")]
    pub work_log: Option<PathBuf>,
    #[command(flatten)]
    pub device: Device,
    /// How far an execution provider's scores may be from the CPU's, as a share of the largest score.
    #[arg(long, value_name = "SHARE", default_value_t = 0.001)]
    pub provider_tolerance: f32,
    #[command(flatten)]
    pub backend: BackendArgs,
    #[command(flatten)]
    pub delay: DelayArgs,
}

/// Starts a server with no bundles and no connections. The future ends once it has stopped.
pub fn start(
    settings: &Settings,
) -> anyhow::Result<(Handle, impl Future<Output = anyhow::Result<()>> + use<>)> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let cores = (cores / settings.device.inference_threads).max(1);
    let lanes = settings.lanes.unwrap_or(u16::try_from(cores).unwrap_or(u16::MAX));
    let backend = Backend::new(&settings.backend, lanes)?;
    // A thread that waits for a backend needs no core.
    let threads = if backend.is_some() { lanes.into() } else { cores.min(lanes.into()) };
    let delay = Delay::new(&settings.delay, lanes, settings.batches)?;
    let work_log = settings.work_log.as_ref().map(|path| {
        WorkLog::open(path).with_context(|| {
            format!("cannot open `{}`; pass a writable file to `--work-log`", path.display())
        })
    });

    let links = Links::new()?;
    let (sender, commands) = mpsc::channel();
    let mailbox = Mailbox::new(sender, links.waker()?);
    let workers = Workers::new(threads, mailbox.clone());
    let driver =
        Driver::new(lanes, settings, links, commands, workers, delay, work_log.transpose()?);
    let greeted = Arc::clone(&driver.greeted);
    let withdrawn = driver.withdrawn.subscribe();
    let (stop, stopped) = oneshot::channel();
    thread::Builder::new().name("serving".into()).spawn(move || drop(stop.send(driver.run())))?;

    let inline_below = Duration::from_micros(settings.inline_below_us);
    let timeout = Duration::from_millis(settings.inference_timeout_ms.get());
    let options = Options {
        device: settings.device,
        tolerance: settings.provider_tolerance,
        workers: threads,
        inline_below,
        timeout,
    };
    let handle = Handle { mailbox, options, withdrawn, backend, greeted };
    Ok((handle, async { stopped.await?.context("the serving loop failed") }))
}

#[derive(Clone)]
pub struct Handle {
    mailbox: Mailbox,
    options: Options,
    withdrawn: watch::Receiver<Withdrawn>,
    backend: Option<Arc<Backend>>,
    greeted: Arc<AtomicBool>,
}

impl Handle {
    /// Loads and warms a bundle. It blocks the caller, but not the server.
    pub fn load(&self, bundle: &Arc<Bundle>) -> anyhow::Result<Arc<Model>> {
        let mailbox = self.mailbox.clone();
        let changed = move || mailbox.post(Command::AvailabilityChanged);
        let engine = match &self.backend {
            Some(backend) => Engine::Remote(backend.load(bundle, changed)?),
            None => Engine::Embedded(Embedded::load(bundle, self.options)?),
        };
        Ok(Arc::new(Model::new(bundle, engine)))
    }

    /// The bundles that are loaded, and out of service.
    pub fn withdrawn(&self) -> watch::Receiver<Withdrawn> {
        self.withdrawn.clone()
    }

    /// Replaces the bundles served. Jobs already held keep their own.
    pub fn offer(&self, models: Vec<Arc<Model>>) {
        self.mailbox.post(Command::Serve(models));
    }

    /// Whether any frontend has yet got through.
    pub fn is_greeted(&self) -> bool {
        self.greeted.load(Ordering::Relaxed)
    }

    /// Takes frontends' connections until it is dropped.
    pub async fn accept(&self, listener: TcpListener, acceptor: Acceptor) {
        loop {
            match listener.accept().await {
                // A task each, so that a stranger who stays silent holds up nobody.
                Ok((socket, _)) => drop(tokio::spawn(self.clone().admit(socket, acceptor.clone()))),
                Err(error) => {
                    // Most likely we are out of descriptors, and retrying at once would only spin.
                    tracing::warn!("cannot accept a connection: {error}");
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            }
        }
    }

    async fn admit(self, socket: TcpStream, acceptor: Acceptor) {
        let admitted = acceptor.accept(socket).await;
        match admitted.and_then(|stream| prepare_socket(stream.socket()).map(|()| stream)) {
            Ok(stream) => self.mailbox.post(Command::Connected(stream)),
            // Not a warning, or any stranger could fill the log. A frontend warns at its own end.
            Err(error) => tracing::debug!("turned a connection away: {error}"),
        }
    }

    /// All that has been counted so far, unless the server has stopped.
    pub async fn snapshot(&self) -> Option<ServerSnapshot> {
        let (reply, response) = oneshot::channel();
        self.mailbox.post(Command::Snapshot(reply));
        response.await.ok()
    }

    pub fn inject(&self, fault: DelayFault) {
        self.mailbox.post(Command::Inject(fault));
    }

    /// Tells the frontends to send no more. Jobs that are already on their way still run.
    pub fn drain(&self) {
        self.mailbox.post(Command::Drain);
    }

    /// Finishes the jobs held, takes no more, and stops.
    pub fn stop(&self) {
        self.mailbox.post(Command::Stop);
    }
}
