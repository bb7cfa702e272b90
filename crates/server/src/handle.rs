//! Starting the serving loop, and steering it from other threads.

use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::Context;
use tailcut_bundle::Bundle;
use tailcut_core::protocol::Class;
use tailcut_fleet::{Announcement, Findings, Partners, Pushes, Reproduced};
use tailcut_observe::metrics::ServerSnapshot;
use tailcut_runtime::Provider;
use tailcut_secure::{Acceptor, serve_strangers};
use tailcut_wire::{Links, prepare_socket};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{oneshot, watch};

use crate::arithmetic::{Arithmetic, threads_of};
use crate::backend::Backend;
use crate::driver::Driver;
use crate::embedded::Embedded;
use crate::engine::Engine;
use crate::examiner::Examiner;
use crate::gate::Gate;
use crate::jobs::Jobs;
use crate::known_photos;
use crate::mailbox::{Command, Mailbox};
use crate::model::Model;
use crate::priority::Priority;
use crate::probes::{Probe, was_seen_to_draw};
use crate::reference::Reference;
use crate::settings::Settings;

/// Each that is unfinished can hold 64 kB.
const MOST_HANDSHAKES: usize = 512;

/// Starts a server with no bundles and no connections. The future ends once it has stopped.
pub fn start<G: Gate + 'static>(
    settings: &Settings,
    gate: G,
) -> anyhow::Result<(Handle, impl Future<Output = anyhow::Result<()>> + use<G>)> {
    let links = Links::new()?;
    let (sender, commands) = mpsc::channel();
    let mailbox = Mailbox { commands: sender, waker: links.waker()?.into() };
    let can_stop = settings.is_on_cores() && !settings.batches && gate.allows_stops();
    let jobs = Jobs::new(settings, can_stop, &mailbox)?;
    let class = Class::new(settings.tolerance.is_some(), settings.is_bit_exact());
    // A backend or an accelerator may be far quicker than this machine's cores could decode.
    let takes_files = settings.is_on_cores() && known_photos::decodes_rightly();
    let class = Class { takes_files, ..class };
    let driver = Driver::new(settings, class, links, commands, jobs, Box::new(gate));
    let (findings, pushes) = (driver.findings.clone(), driver.pushes.clone());
    let partners = driver.partners.clone();
    let backend = Backend::new(settings, &findings)?;
    let (stop, stopped) = oneshot::channel();
    thread::Builder::new().name("serving".into()).spawn(move || drop(stop.send(driver.run())))?;

    let settings = Arc::new(settings.clone());
    let arithmetic = Arithmetic::new(settings.clone(), findings.clone())?.into();
    let handle = Handle { mailbox, settings, arithmetic, findings, pushes, partners, backend };
    Ok((handle, async { stopped.await?.context("the serving loop failed") }))
}

#[derive(Clone)]
pub struct Handle {
    mailbox: Mailbox,
    pub(crate) settings: Arc<Settings>,
    pub(crate) arithmetic: Arc<Arithmetic>,
    pub(crate) findings: watch::Sender<Findings>,
    pub(crate) pushes: Pushes,
    pub(crate) partners: Partners,
    pub(crate) backend: Option<Arc<Backend>>,
}

impl Handle {
    /// Loads and warms a bundle. It blocks the caller, but not the server.
    pub fn load(&self, bundle: &Arc<Bundle>, priority: Priority) -> anyhow::Result<Arc<Model>> {
        self.load_while(bundle, priority, &|| true)
    }

    /// It waits for a backend only while the bundle `is_wanted`.
    pub(crate) fn load_while(
        &self,
        bundle: &Arc<Bundle>,
        priority: Priority,
        is_wanted: &dyn Fn() -> bool,
    ) -> anyhow::Result<Arc<Model>> {
        let bundle = &Arc::new(self.arithmetic.choose(bundle.held_open()?, priority, is_wanted)?);
        let settings = &self.settings;
        let (reference, known) = self.reference_for(bundle, priority)?.unzip();
        let (reference, known) = (reference.map(Arc::new), known.unwrap_or_default());
        let (engine, embedded): (Arc<dyn Engine>, _) = match (&self.backend, &reference) {
            (Some(backend), Some(_)) => (Arc::new(backend.load(bundle, known, is_wanted)?), None),
            _ => {
                let settings = match &reference {
                    Some(_) => settings.clone(),
                    None => settings.on_cpu(threads_of(bundle)).into(),
                };
                let mailbox = self.mailbox.clone();
                let wake = Arc::new(move || mailbox.wake());
                let embedded = Arc::new(Embedded::load(bundle, settings, &known, priority, wake)?);
                (embedded.clone(), Some(embedded))
            }
        };
        let mailbox = self.mailbox.clone();
        let tell = move |news| mailbox.post(Command::Examined(news));
        let examiner =
            Examiner::start(bundle, settings.tolerance(), engine.clone(), reference.clone(), tell)?;
        let (bundle, tolerance) = (bundle.clone(), settings.tolerance());
        Ok(Arc::new(Model {
            bundle,
            used: false.into(),
            is_on_trial: false.into(),
            tolerance,
            calls: Arc::default(),
            engine,
            embedded,
            reference,
            examiner: examiner.into(),
        }))
    }

    /// `None` if the model is to run on our own CPU, and so needs none.
    fn reference_for(
        &self,
        bundle: &Arc<Bundle>,
        priority: Priority,
    ) -> anyhow::Result<Option<(Reference, Vec<Probe>)>> {
        let (settings, name) = (&self.settings, &bundle.manifest().model);
        if self.backend.is_none() && settings.device.execution_provider == Provider::Cpu {
            return Ok(None);
        }
        let (reference, known) = Reference::load(bundle, settings, priority)?;
        if was_seen_to_draw(&known) && !settings.trust_draws.contains(name) {
            tracing::warn!(
                "{name} runs on this server's CPU, since it draws random numbers, and its answers \
                 from elsewhere could not be checked; to do without that, pass `--trust-draws {name}`"
            );
            return Ok(None);
        }
        Ok(Some((reference, known)))
    }

    /// Replaces the bundles served. Jobs already held keep their own.
    pub fn offer(&self, models: Vec<Arc<Model>>) {
        self.mailbox.post(Command::Serve(models));
    }

    pub(crate) fn announce(&self, announcement: Announcement) {
        self.mailbox.post(Command::Announce(announcement.into()));
    }

    pub(crate) fn announce_reproduced(&self, reproduced: Reproduced) {
        self.mailbox.post(Command::AnnounceReproduced(reproduced));
    }

    /// Takes frontends' connections until it is dropped.
    pub async fn accept(&self, listener: TcpListener, acceptor: Acceptor) {
        match serve_strangers(listener, MOST_HANDSHAKES, |it| self.admit(it, &acceptor)).await {}
    }

    async fn admit(&self, socket: TcpStream, acceptor: &Acceptor) {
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
