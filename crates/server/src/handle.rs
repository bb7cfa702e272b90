//! Starting the serving loop, and steering it from other threads.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use tailcut_bundle::Bundle;
use tailcut_fleet::Findings;
use tailcut_observe::metrics::ServerSnapshot;
use tailcut_secure::Acceptor;
use tailcut_wire::{Links, prepare_socket};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{oneshot, watch};

use crate::backend::Backend;
use crate::driver::Driver;
use crate::embedded::{Embedded, Options};
use crate::gate::Gate;
use crate::mailbox::{Command, Mailbox};
use crate::model::{Engine, Model};
use crate::priority::Priority;
use crate::settings::Settings;
use crate::workers::Workers;

/// Starts a server with no bundles and no connections. The future ends once it has stopped.
pub fn start<G: Gate + 'static>(
    settings: &Settings,
    gate: G,
) -> anyhow::Result<(Handle, impl Future<Output = anyhow::Result<()>> + use<G>)> {
    let lanes = settings.lanes();
    let backend = Backend::new(settings)?;
    // A thread that waits for a backend needs no core.
    let threads = if backend.is_some() { lanes.into() } else { settings.cores().min(lanes.into()) };

    let links = Links::new()?;
    let (sender, commands) = mpsc::channel();
    let mailbox = Mailbox::new(sender, links.waker()?);
    let workers = Workers::new(threads, mailbox.clone());
    let driver = Driver::new(lanes, settings, links, commands, workers, Box::new(gate));
    let greeted = Arc::clone(&driver.greeted);
    let findings = driver.findings.subscribe();
    let (stop, stopped) = oneshot::channel();
    thread::Builder::new().name("serving".into()).spawn(move || drop(stop.send(driver.run())))?;

    let options = Options {
        device: settings.device,
        tolerance: settings.tolerance,
        workers: threads,
        inline_below: Duration::from_micros(settings.inline_below_us),
        timeout: settings.timeout(),
    };
    let handle = Handle { mailbox, options, findings, backend, greeted };
    Ok((handle, async { stopped.await?.context("the serving loop failed") }))
}

#[derive(Clone)]
pub struct Handle {
    mailbox: Mailbox,
    options: Options,
    findings: watch::Receiver<Findings>,
    backend: Option<Arc<Backend>>,
    greeted: Arc<AtomicBool>,
}

impl Handle {
    /// Loads and warms a bundle. It blocks the caller, but not the server.
    pub fn load(&self, bundle: &Arc<Bundle>, priority: Priority) -> anyhow::Result<Arc<Model>> {
        let engine: Arc<dyn Engine> = match &self.backend {
            Some(backend) => Arc::new(backend.load(bundle, priority)?),
            None => Arc::new(Embedded::load(bundle, self.options, priority)?),
        };
        Ok(Arc::new(Model::new(bundle, engine, self.mailbox.clone())?))
    }

    /// What the server's checks of itself have found.
    pub fn findings(&self) -> watch::Receiver<Findings> {
        self.findings.clone()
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

    /// Has the loop take a turn, and so ask its gate again.
    pub fn wake(&self) {
        self.mailbox.wake();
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
