//! The task that owns the core's client: hands it what happened, and does what it asks.

use std::collections::HashMap;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tailcut_core::Time;
use tailcut_core::client::{
    Action, CallId, Client, Config, Event, FromClient, FromFrontend, Status,
};
use tailcut_core::frontend::{LinkId, Refusal};
use tailcut_secure::CallerTls;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::gate::Gate;
use tailcut_wire::{Timer, now};
use tokio::io::unix::AsyncFd;
use tokio::sync::{mpsc, oneshot};
use tokio::task::AbortHandle;

use crate::link;
use crate::names::Found;
use crate::payload::{Outcome, Relayed, Request};

const COMMANDS_PER_TURN: usize = 128;

enum Command {
    Event(Event<Relayed>),
    LinkEnded(LinkId, io::Error),
    Frontends(Found),
    Status(oneshot::Sender<Status>),
}

/// How everyone else reaches the task.
#[derive(Clone)]
pub struct Handle {
    commands: mpsc::UnboundedSender<Command>,
    last_call: Arc<AtomicU64>,
}

impl Handle {
    /// Dropping the future cancels the call.
    pub async fn call(
        &self,
        request: Request,
        arrived: Time,
        timeout: Option<Duration>,
    ) -> Outcome {
        let id = CallId(self.last_call.fetch_add(1, Relaxed));
        let ((caller, outcome), owned) = (oneshot::channel(), Arc::new(request));
        let request = Arc::downgrade(&owned);
        self.send(Command::Event(Event::Call { id, caller, request, arrived, timeout }));
        let mut waiting = Waiting { handle: self, id: Some(id) };
        let outcome = outcome.await.expect("the core ends every call");
        waiting.id = None;
        outcome
    }

    pub fn set_frontends(&self, found: Found) {
        self.send(Command::Frontends(found));
    }

    pub async fn status(&self) -> Status {
        let (reply, status) = oneshot::channel();
        self.send(Command::Status(reply));
        status.await.expect("the task outlives its handles")
    }

    fn send(&self, command: Command) {
        _ = self.commands.send(command);
    }
}

struct Waiting<'a> {
    handle: &'a Handle,
    id: Option<CallId>,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.handle.send(Command::Event(Event::HungUp(id)));
        }
    }
}

struct Link {
    address: Arc<str>,
    outbox: mpsc::UnboundedSender<FromClient<Relayed>>,
    task: AbortHandle,
}

pub struct Driver {
    core: Client<Relayed>,
    handle: Handle,
    tls: Option<CallerTls>,
    /// It must be told the usual deadline, which only frontends know.
    gate: Arc<Gate>,
    frontends: Found,
    links: HashMap<LinkId, Link>,
    /// Why each frontend that is out of reach is so. Only a change is logged.
    troubles: HashMap<Arc<str>, String>,
}

impl Driver {
    /// Spawns the task, with no frontends until [`Handle::set_frontends`].
    pub fn start(config: Config, tls: Option<CallerTls>, gate: Arc<Gate>) -> io::Result<Handle> {
        let timer = Timer::new()?;
        let alarm = tailcut_transport::runtime::watch(&timer)?;
        let (commands, inbox) = mpsc::unbounded_channel();
        let handle = Handle { commands, last_call: Arc::default() };
        let driver = Self {
            core: Client::new(config),
            handle: handle.clone(),
            tls,
            gate,
            frontends: Found::new(),
            links: HashMap::new(),
            troubles: HashMap::new(),
        };
        tokio::spawn(driver.run(inbox, timer, alarm));
        Ok(handle)
    }

    /// Tokio's own timers are a millisecond late on average, which is all of a refusal's margin.
    async fn run(
        mut self,
        mut inbox: mpsc::UnboundedReceiver<Command>,
        mut timer: Timer,
        alarm: AsyncFd<OwnedFd>,
    ) {
        let mut commands = Vec::with_capacity(COMMANDS_PER_TURN);
        loop {
            timer.set(self.core.next_tick()).expect("any time can be set");
            tokio::select! {
                biased;
                Ok(mut ready) = alarm.readable() => {
                    ready.clear_ready();
                    timer.fired();
                    // This polls the sockets, so that whatever is waiting there is heard first.
                    tokio::task::yield_now().await;
                    while let Ok(command) = inbox.try_recv() {
                        self.apply(command);
                    }
                    self.tell(Event::Tick);
                }
                _ = inbox.recv_many(&mut commands, COMMANDS_PER_TURN) => {
                    commands.drain(..).for_each(|command| self.apply(command));
                }
            }
        }
    }

    fn apply(&mut self, command: Command) {
        match command {
            Command::Event(event) => {
                if let Event::Message { link, message } = &event
                    && let FromFrontend::Alive { usual_timeout, .. } = message
                    && let Some(Link { address, .. }) = self.links.get(link)
                {
                    usual_timeout.inspect(|&it| self.gate.set_deadline(it));
                    if self.troubles.remove(address).is_some() {
                        tracing::info!("frontend {address} is in reach");
                    }
                }
                self.tell(event);
            }
            Command::LinkEnded(link, error) => {
                let Some(Link { address, .. }) = self.links.remove(&link) else { return };
                let why = error.to_string();
                if self.troubles.insert(address.clone(), why.clone()).as_ref() != Some(&why) {
                    tracing::warn!("frontend {address} is out of reach: {why}");
                }
                self.tell(Event::LinkDown(link));
            }
            Command::Frontends(found) if found == self.frontends => {}
            Command::Frontends(found) => {
                self.troubles.retain(|address, _| found.contains_key(address));
                self.frontends = found;
                self.tell(Event::Frontends(self.frontends.keys().cloned().collect()));
            }
            Command::Status(reply) => _ = reply.send(self.core.status(now())),
        }
    }

    fn tell(&mut self, event: Event<Relayed>) {
        self.core.handle(event, now());
        while let Some(action) = self.core.poll_action() {
            match action {
                Action::Connect { link, address } => self.connect(link, address),
                Action::Disconnect(link) => _ = self.links.remove(&link).map(|it| it.task.abort()),
                Action::Send { link, message } => {
                    _ = self.links.get(&link).map(|link| link.outbox.send(message));
                }
                Action::Respond { caller, outcome } => {
                    _ = caller.send(outcome.map_err(|refusal| self.explain(refusal)));
                }
            }
        }
    }

    fn connect(&mut self, id: LinkId, address: Arc<str>) {
        let name = self.frontends.get(&address).filter(|name| name.tls);
        let tls = self.tls.clone().zip(name.map(|name| name.host.clone()));
        let ((outbox, outgoing), handle) = (mpsc::unbounded_channel(), self.handle.clone());
        let target = address.clone();
        let task = tokio::spawn(async move {
            let hear = |message| handle.send(Command::Event(Event::Message { link: id, message }));
            if let Err(error) = link::run(target, tls, outgoing, hear).await {
                handle.send(Command::LinkEnded(id, error));
            }
        });
        self.links.insert(id, Link { address, outbox, task: task.abort_handle() });
    }

    fn explain(&self, refusal: Refusal) -> Error {
        let advice = match (refusal, self.troubles.iter().next()) {
            (Refusal::Deadline, _) => {
                "no frontend answered in time; retry, or allow a longer `timeout`".into()
            }
            (_, Some((address, why))) => format!("no frontend is in reach; {address}: {why}"),
            (_, None) => {
                "no frontend is in reach; check that their names have addresses".to_owned()
            }
        };
        Error::new(Reason::Refused(refusal), advice)
    }
}
