//! Owns the core's client: hands it what happened, and does what it asks.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tailcut_core::client::{Action, CallId, Client, Config, Event, FromFrontend, Reply, Status};
use tailcut_core::frontend::{LinkId, Refusal};
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::gate::Gate;
use tailcut_transport::memory::Memory;
use tailcut_transport::relay::{DECODING, RequestHead, ToProxy, Zone};
use tailcut_wire::{Timer, Vital, now, vital};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::AbortHandle;

use crate::deadlines::KnownDeadlines;
use crate::incoming::{Inbox, Incoming};
use crate::link::{self, Dialing, Outgoing, Relayed, Request};
use crate::names::Found;

/// How long to wait for frontends that neither answer nor refuse.
const CONNECT_PATIENCE: Duration = Duration::from_millis(250);

/// Waits while they `owe_word`, and this long at `most`.
async fn wait_for_frontends(most: Duration, owe_word: impl Fn() -> bool) {
    let until = now() + most.min(CONNECT_PATIENCE);
    while owe_word() && now() < until {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

fn is_no_reply(error: &io::Error) -> bool {
    use io::ErrorKind::{HostUnreachable, NetworkUnreachable, TimedOut};
    matches!(error.kind(), HostUnreachable | NetworkUnreachable | TimedOut)
}

/// All of the proxy shares one thread, so nobody ever waits for its lock.
pub struct Driver {
    state: Mutex<State>,
    last_call: AtomicU64,
    /// One for each call that waits.
    inboxes: Mutex<HashMap<CallId, Inbox>>,
    /// The core may want its next tick at another time.
    has_changed: Notify,
    dialing: Arc<Dialing>,
    /// It must be told the usual deadline, which only frontends know.
    gate: Arc<Gate>,
}

struct State {
    core: Client<Relayed>,
    frontends: Found,
    links: HashMap<LinkId, Link>,
    /// Why each frontend that is out of reach is so. Only a change is logged.
    troubles: HashMap<Arc<str>, io::Error>,
    deadlines: KnownDeadlines,
}

struct Link {
    outbox: mpsc::UnboundedSender<Outgoing>,
    task: AbortHandle,
}

/// Cancels a call if it is dropped before its outcome has come.
struct Waiting<'a>(&'a Arc<Driver>, CallId);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.inboxes.lock().unwrap().remove(&self.1);
        self.0.tell(Event::HungUp(self.1));
    }
}

impl Driver {
    /// It has no frontends until [`set_frontends`](Self::set_frontends).
    pub fn start(config: Config, dialing: Arc<Dialing>, gate: Arc<Gate>) -> io::Result<Arc<Self>> {
        let (frontends, links, troubles, deadlines) = Default::default();
        let state = State { core: Client::new(config), frontends, links, troubles, deadlines };
        let (last_call, inboxes, has_changed) = Default::default();
        let driver = Arc::new(Self {
            state: Mutex::new(state),
            last_call,
            inboxes,
            has_changed,
            dialing,
            gate,
        });
        tokio::spawn(vital(driver.clone().keep_time()?));
        Ok(driver)
    }

    /// Tokio's own timers are a millisecond late on average, which is all of a refusal's margin.
    fn keep_time(self: Arc<Self>) -> io::Result<impl Future<Output = ()>> {
        let mut timer = Timer::new()?;
        let alarm = tailcut_transport::runtime::watch(&timer)?;
        Ok(async move {
            loop {
                let next_tick = self.state.lock().unwrap().core.next_tick();
                timer.set(next_tick).expect("any time can be set");
                tokio::select! {
                    biased;
                    Ok(mut ready) = alarm.readable() => {
                        ready.clear_ready();
                        timer.fired();
                        // This polls the sockets, so that whatever is waiting there is heard first.
                        tokio::task::yield_now().await;
                        self.tell(Event::Tick);
                    }
                    () = self.has_changed.notified() => {}
                }
            }
        })
    }

    /// Dropping the future cancels the call. With no `payer`, only a short response is kept.
    pub async fn call(
        self: &Arc<Self>,
        (head, body): (RequestHead, Bytes),
        arrived: Instant,
        timeout: Option<Duration>,
        payer: Option<Arc<Memory>>,
    ) -> Result<Reply<Relayed>, Error> {
        let id = CallId(self.last_call.fetch_add(1, Relaxed));
        let due = arrived + timeout.unwrap_or_else(|| self.gate.deadline());
        let (request, arrived) = (Arc::new(Request { head, body, due }), now() - arrived.elapsed());
        let (caller, outcome) = oneshot::channel();
        self.inboxes.lock().unwrap().extend(payer.map(|it| (id, Inbox::new(it))));
        self.tell(Event::Call { id, caller, request: Arc::downgrade(&request), arrived, timeout });
        let waiting = Waiting(self, id);
        let outcome = outcome.await.expect("the core ends every call");
        std::mem::forget(waiting);
        self.inboxes.lock().unwrap().remove(&id);
        outcome
    }

    pub fn hears_of_models(&self) -> bool {
        self.state.lock().unwrap().deadlines.is_current()
    }

    /// What a request to this model is allowed if it does not say, as a frontend last told us.
    pub fn deadline_of(&self, model: &str) -> Option<Duration> {
        self.state.lock().unwrap().deadlines.of(model)
    }

    /// For a call that runs no model, such as one for health. The link may be longer than any deadline.
    pub fn time_to_inform(&self) -> Duration {
        self.gate.deadline().max(Duration::from_secs(1))
    }

    /// A frontend that last told us that it has this model, and this `version` unless that is empty.
    pub fn holder_of(&self, model: &str, version: &str) -> Option<Arc<str>> {
        self.state.lock().unwrap().deadlines.holder_of(model, version)
    }

    /// A frontend that may have this model: it has never said which it has, and its machine does not
    /// reply. That may be a hiccup, so this spends a little of the time that is `left` on it.
    pub async fn unheard(&self, model: &str, left: Duration) -> Option<Arc<str>> {
        let find = || {
            let State { core, troubles, deadlines, .. } = &*self.state.lock().unwrap();
            let mut silent =
                core.out_of_reach().filter(|it| troubles.get(*it).is_none_or(is_no_reply));
            silent.find(|it| !deadlines.can_tell(it, model)).cloned()
        };
        wait_for_frontends(left / 8, || find().is_some()).await;
        find()
    }

    /// Whether the frontends ask for tokens.
    pub fn needs_tokens(&self) -> bool {
        self.dialing.needs_tokens || self.dialing.heard_of_tokens.load(Relaxed)
    }

    pub fn set_frontends(self: &Arc<Self>, found: Found) {
        let addresses = found.keys().cloned().collect();
        let mut state = self.state.lock().unwrap();
        state.troubles.retain(|address, _| found.contains_key(address));
        state.deadlines.keep_only(&found);
        state.frontends = found;
        drop(state);
        self.tell(Event::Frontends(addresses));
    }

    /// Ends once every frontend has answered or refused, or has had long enough.
    pub async fn connected(&self) {
        wait_for_frontends(Duration::MAX, || self.status().is_connecting).await;
    }

    pub fn status(&self) -> Status {
        self.state.lock().unwrap().core.status(now())
    }

    fn tell(self: &Arc<Self>, event: Event<Relayed>) {
        let _vital = Vital::default();
        let state = &mut *self.state.lock().unwrap();
        state.core.handle(event, now());
        while let Some(action) = state.core.poll_action() {
            match action {
                Action::Connect { link, address } => {
                    let name = state.frontends.get(&address).filter(|name| name.tls);
                    let host = name.map(|name| name.host.clone());
                    state.links.insert(link, self.clone().connect(link, address, host));
                }
                Action::Disconnect(link) => {
                    state.links.remove(&link).inspect(|it| it.task.abort());
                    state.deadlines.forget(link);
                }
                Action::Send { link, message } => {
                    _ = state.links.get(&link).map(|link| link.outbox.send(Outgoing(message)));
                }
                Action::Respond { caller, outcome } => {
                    _ = caller.send(outcome.map_err(|refusal| state.explain(refusal)));
                }
            }
        }
        self.has_changed.notify_one();
    }

    /// With the name that its certificate must have, it speaks TLS.
    fn connect(self: Arc<Self>, link: LinkId, address: Arc<str>, host: Option<String>) -> Link {
        let (outbox, outgoing) = mpsc::unbounded_channel();
        let task = tokio::spawn(vital(async move {
            let hear = |head, body| self.hear(link, &address, head, body);
            let receiving =
                |id, left| self.tell(Event::Receiving { link, id, ends_at: now() + left });
            let answer =
                |id, length| Incoming::answer(length, self.inboxes.lock().unwrap().get_mut(&id));
            let ended = link::run(
                &self.dialing,
                &address,
                host.as_deref(),
                outgoing,
                hear,
                receiving,
                answer,
            )
            .await;
            let Err(error) = ended else { return };
            let mut state = self.state.lock().unwrap();
            state.links.remove(&link);
            state.deadlines.forget(link);
            let why = error.to_string();
            if state.troubles.insert(address.clone(), error).is_none_or(|it| it.to_string() != why)
            {
                tracing::warn!("frontend {address} is out of reach: {why}");
            }
            drop(state);
            self.tell(Event::LinkDown(link));
        }));
        Link { outbox, task: task.abort_handle() }
    }

    fn hear(
        self: &Arc<Self>,
        link: LinkId,
        address: &str,
        head: ToProxy,
        body: Result<Bytes, Error>,
    ) -> io::Result<()> {
        let mut is_remote = false;
        if let (&ToProxy::Alive { ready, usual_timeout, .. }, Ok(body)) = (&head, &body) {
            self.gate.set_deadline(usual_timeout);
            let mut state = self.state.lock().unwrap();
            if let Ok((models, rest)) = postcard::take_from_bytes(body) {
                let theirs: Zone = postcard::from_bytes(rest).unwrap_or_default();
                let ours = self.dialing.zone.as_ref().filter(|zone| !zone.is_empty());
                is_remote = !theirs.is_empty() && ours.is_some_and(|ours| *ours != theirs);
                // One that is not ready may have yet to hear of any model, and a stranger is told of none.
                if ready && models != Default::default() {
                    state.deadlines.hear(link, address, models);
                }
            }
            if state.troubles.remove(address).is_some() {
                tracing::info!("frontend {address} is in reach");
            }
        }
        let mut message = link::decode(head, body, is_remote)?;
        if let FromFrontend::Response { response, .. } = &mut message
            && let Some(waiting) = response.headers.remove(DECODING)
            && let Some(waiting) = waiting.to_str().ok().and_then(|it| it.parse().ok())
        {
            self.tell(Event::Message { link, message: FromFrontend::Decoding { waiting } });
        }
        self.tell(Event::Message { link, message });
        Ok(())
    }
}

impl State {
    fn explain(&self, refusal: Refusal) -> Error {
        let advice = match (refusal, self.troubles.iter().next()) {
            (Refusal::Deadline, _) => {
                "no frontend answered in time; retry, or allow a longer `timeout`".into()
            }
            (Refusal::Overloaded, _) => {
                "more is sent to the frontends than reaches them in time; retry later, or send less"
                    .into()
            }
            (_, Some((address, why))) => format!("no frontend is in reach; {address}: {why}"),
            (_, None) => {
                "no frontend is in reach; check that their names have addresses".to_owned()
            }
        };
        Error::new(Reason::Refused(refusal), advice)
    }
}
