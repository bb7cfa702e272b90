//! The dispatch task: hands the core what happened, and does what it asks.

use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tailcut_bundle::{Bundle, Input};
use tailcut_core::frontend::{
    Action, Admitted, Answer, Cause, Config, Event, FailedRecheck, Frontend, LinkId, LoopLag, Miss,
    Query, Refusal, Ring, ServerId, Shares, Suspect, Tenant,
};
use tailcut_core::protocol::{Job, JobId, Rumour, ToFrontend, ToServer, Update, Version};
use tailcut_core::rumours::Rumours;
use tailcut_core::{Role, Time};
use tailcut_fleet::{Announcement, FailedInputs, Notice};
use tailcut_observe::metrics::FrontendSnapshot;
use tailcut_secure::{Dialer, Stream};
use tailcut_transport::runtime;
use tailcut_wire::{Heard, Link, LinkError, Vital, now, prepare_socket};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::AbortHandle;

use super::audit::{Audit, Written};
use super::delay::NEGLIGIBLE;
use super::offers::Offers;
use super::pacer::{Links, Pacer};
use super::preparing::{Preparing, input_of, prepare};
use super::report::Reporter;
use super::shift::Shift;
use super::tracer::{Ticket, Tracer};
use super::{Delay, Harmless, Prediction, Reconstructed};

/// Enough to share writes in a burst, and few enough that its first query leaves promptly.
const COMMANDS_PER_TURN: usize = 128;
/// For a lease or a vote that has lapsed while we were paused.
const TIME_TO_RENEW: Duration = Duration::from_secs(2);
/// Reading a backlog takes time of its own, so under a flood we would never be quite up to date.
const CATCH_UP_ROUNDS: usize = 3;
/// How often rows that wait for their tenant's share look for room in it.
const SHARE_POLL: Duration = Duration::from_millis(1);
const OVER_SHARE: Miss = Miss { refusal: Refusal::Overloaded, cause: Cause::Client };

#[expect(clippy::large_enum_variant, reason = "nearly every command is a query")]
pub enum Command {
    /// For a request's first row, how many it has, and when it was submitted.
    Query(Query<Bundle, Client>, Option<usize>, Time),
    /// Anything else, in its turn.
    Run(Box<dyn FnOnce(&mut Driver) + Send>),
}

/// A query's outcome, and the line of the audit log that it must wait for.
pub type Response = (Result<Prediction, Miss>, Option<Written>);

/// The right to answer one query.
pub struct Client {
    pub reply: oneshot::Sender<Response>,
    pub bundle: Arc<Bundle>,
    pub ticket: Ticket,
    pub delay: Option<Delay>,
    /// Its true deadline, if our own queue made us give the core a much earlier one.
    pub cut_short_of: Option<Time>,
    pub counted: Option<Admitted>,
    pub on_sent: Option<Box<dyn Fn(ServerId) + Send>>,
    pub harmless: Option<Harmless>,
}

impl Client {
    fn refuse(self, miss: Miss) {
        _ = self.reply.send((Err(miss), None));
    }
}

impl AsRef<Ticket> for Client {
    fn as_ref(&self) -> &Ticket {
        &self.ticket
    }
}

/// A row of a request that is larger than its tenant's share.
struct WaitingRow {
    query: Query<Bundle, Client>,
    until: Time,
}

/// A link that the core has asked for, connected or not.
struct Peer {
    address: Arc<str>,
    dialling: AbortHandle,
}

pub struct Driver {
    inbox: mpsc::UnboundedReceiver<Command>,
    /// The way back to the inbox, for work that is given to other threads.
    commands: mpsc::WeakUnboundedSender<Command>,
    is_open: bool,
    pub core: Frontend<Bundle, Client>,
    links: Links,
    pacer: Pacer,
    pub offers: Offers,
    peers: HashMap<LinkId, Peer>,
    rumours: Rumours,
    dialer: Dialer,
    /// Jobs of this turn whose clients want to hear that they have left.
    tracked: Vec<(LinkId, JobId)>,
    /// The jobs whose clients want to hear of an output, even after their response.
    watched: HashMap<(LinkId, JobId), Harmless>,
    lag: LoopLag,
    shift: Shift,
    pub shares: Shares,
    /// The most pressing first.
    over_share: HashMap<(Tenant, bool), VecDeque<WaitingRow>>,
    preparing: Preparing,
    audit: Audit,
    reporter: Reporter,
    pub tracer: Option<Tracer>,
    pub suspects: watch::Sender<Vec<Suspect>>,
    pub failed_inputs: watch::Sender<FailedInputs>,
    pub failed_rechecks: watch::Sender<Vec<FailedRecheck>>,
    /// Told once, when the core next handles an event.
    pub on_event: Option<oneshot::Sender<()>>,
    /// Some have closed their [`Client::reply`]. The core looks through all of its queries for them,
    /// so once a turn is enough.
    pub clients_have_gone: bool,
}

impl Driver {
    pub fn new(
        config: Config,
        dialer: Dialer,
        audit: Audit,
        inbox: mpsc::UnboundedReceiver<Command>,
        commands: mpsc::WeakUnboundedSender<Command>,
    ) -> io::Result<Self> {
        let (core, links) = (Frontend::new(config), Links::new()?);
        Ok(Self {
            inbox,
            commands,
            is_open: true,
            core,
            links,
            pacer: Pacer::default(),
            offers: Offers::default(),
            peers: HashMap::new(),
            rumours: Rumours::of_frontend(),
            dialer,
            tracked: Vec::new(),
            watched: HashMap::new(),
            lag: LoopLag::default(),
            shift: Shift::new(),
            shares: Shares::default(),
            over_share: HashMap::new(),
            preparing: Preparing::default(),
            audit,
            reporter: Reporter::new(),
            tracer: None,
            suspects: watch::Sender::default(),
            failed_inputs: watch::Sender::default(),
            failed_rechecks: watch::Sender::default(),
            on_event: None,
            clients_have_gone: false,
        })
    }

    /// Whether no command can come, and every query has had its response.
    pub fn is_done(&self) -> bool {
        !self.is_open && self.core.is_idle() && self.over_share.is_empty()
    }

    /// Runs until it is done, or `stop` says so between two turns. It can go on in any runtime.
    pub async fn run_until(&mut self, mut stop: impl FnMut() -> bool) -> io::Result<()> {
        let readiness = runtime::watch(&self.links)?;
        let mut commands = Vec::with_capacity(COMMANDS_PER_TURN);
        while !self.is_done() && !stop() {
            let woken = poll_fn(|cx| {
                let has_news =
                    readiness.poll_read_ready(cx)?.map(|mut it| it.clear_ready()).is_ready();
                let was_open = self.is_open;
                self.is_open = was_open
                    && self.inbox.poll_recv_many(cx, &mut commands, COMMANDS_PER_TURN)
                        != Poll::Ready(0);
                let has_work = has_news || !commands.is_empty() || self.is_open != was_open;
                if has_work { Poll::Ready(io::Result::Ok(has_news)) } else { Poll::Pending }
            });
            let has_news = woken.await?;
            self.shift.resume();
            if has_news {
                self.shift.break_if_over().await;
                self.links.check()?;
                self.hear().await;
            }
            if let Some(ours) = self.offers.corrected() {
                self.handle(Event::AwaitingRenewal(now() + TIME_TO_RENEW), now());
                self.announce(ours);
            }
            let ends_round = (1..COMMANDS_PER_TURN).contains(&commands.len());
            for command in commands.drain(..) {
                self.execute(command).await?;
            }
            if ends_round {
                self.lag.end_round();
            }
            self.end_turn().await?;
            self.shift.pause();
        }
        Ok(())
    }

    async fn execute(&mut self, command: Command) -> io::Result<()> {
        self.shift.break_if_over().await;
        match command {
            Command::Query(query, ..) if query.client.reply.is_closed() => {}
            Command::Query(query, opens_batch, submitted) => {
                let now = self.catch_up().await?;
                self.lag.record(now - submitted);
                self.admit(query, opens_batch, now);
            }
            Command::Run(work) => work(self),
        }
        Ok(())
    }

    pub fn snapshot(&self) -> FrontendSnapshot {
        let (bytes_sent, bytes_received) = self.links.bytes();
        FrontendSnapshot {
            bytes_sent,
            bytes_received,
            ..self.reporter.snapshot(self.core.status())
        }
    }

    pub fn set_suspects(&mut self, suspects: Vec<Suspect>) {
        let failed = suspects.iter().filter_map(|it| it.failed).map(Rumour::of);
        self.core.hear_failures(self.rumours.hear(failed));
        self.handle(Event::Suspects(suspects), now());
    }

    pub fn announce(&mut self, ours: Announcement) {
        for link in self.offers.links_to_tell(&ours) {
            self.links.send(link.0, &Notice::Lease(ours.lease()).message());
        }
        if self.offers.is_new_order(&ours) {
            let next = ours.clone();
            self.handle(Event::Withdrawn(Box::new(move |it| !next.has_traffic_for(it))), now());
        }
        self.offers.announce(ours);
        self.review_offers();
    }

    pub fn set_fleet(&mut self, ring: Arc<Ring>) {
        self.handle(Event::Fleet(ring.clone()), now());
        self.offers.follow(ring);
        self.review_offers();
    }

    fn review_offers(&mut self) {
        for (link, message) in self.offers.take_changed() {
            self.handle(Event::Message { link, message }, now());
        }
    }

    fn admit(&mut self, mut query: Query<Bundle, Client>, opens_batch: Option<usize>, now: Time) {
        query.exact_only |= self.audit.is_stuck();
        let left = query.deadline - now;
        if self.lag.sheds(left, || self.service_time(&query, now)) {
            query.client.refuse(Refusal::Overloaded.because(Cause::Socket));
        } else if self.fits_share(&mut query, opens_batch, now) {
            self.begin(query, now);
        } else if self.shares.may_wait((query.tenant, query.priority)) {
            let until = query.deadline - (2 * self.service_time(&query, now)).max(left / 8);
            let rows = self.over_share.entry((query.tenant, query.priority.yields())).or_default();
            rows.insert(rows.partition_point(|it| it.until <= until), WaitingRow { query, until });
        } else {
            query.client.refuse(OVER_SHARE);
        }
    }

    fn admit_waiting_rows(&mut self) {
        for (key, mut rows) in std::mem::take(&mut self.over_share) {
            let now = now();
            while let Some(mut row) = rows.pop_front() {
                if now >= row.until || row.query.client.reply.is_closed() {
                    row.query.client.refuse(OVER_SHARE);
                } else if self.fits_share(&mut row.query, None, now) {
                    self.begin(row.query, now);
                } else {
                    rows.push_front(row);
                    self.over_share.insert(key, rows);
                    break;
                }
            }
        }
    }

    /// Counts the query against its tenant's share, if there is room in that.
    fn fits_share(
        &mut self,
        query: &mut Query<Bundle, Client>,
        rows: Option<usize>,
        now: Time,
    ) -> bool {
        let bundle = query.code.digest();
        let done_at = || {
            now + self.core.service_time_within(bundle, query.deadline - now).unwrap_or_default()
        };
        let outlook = || (self.core.room(bundle, now), done_at());
        let opens = rows.map(|rows| (rows, query.batch));
        let admitted = self.shares.admit((query.tenant, query.priority), opens, outlook, now);
        admitted.map(|counted| query.client.counted = counted).is_ok()
    }

    fn service_time(&self, query: &Query<Bundle, Client>, now: Time) -> Duration {
        self.core.service_time_within(query.code.digest(), query.deadline - now).unwrap_or_default()
    }

    fn begin(&mut self, mut query: Query<Bundle, Client>, now: Time) {
        if let Some(tracer) = &mut self.tracer {
            tracer.admitted(&mut query.client.ticket, now);
        }
        let way_back = self.lag.way_back();
        // Any less is like the margin that the core keeps from every query.
        let is_much = way_back > NEGLIGIBLE.max((query.deadline - now) / 32);
        query.client.cut_short_of = is_much.then_some(query.deadline);
        query.deadline = query.deadline - way_back;
        self.handle(Event::Query(query), now);
    }

    async fn end_turn(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.clients_have_gone) {
            let has_gone = |client: &Client| client.reply.is_closed();
            self.handle(Event::ClientsGone(Box::new(has_gone)), now());
        }
        // The core leaves long work for further ticks, which are due at the time of the last.
        let mut until = now();
        while self.core.next_tick().is_some_and(|tick| tick <= until) {
            self.shift.break_if_over().await;
            until = self.catch_up().await?;
            self.handle(Event::Tick, until);
        }
        if !self.over_share.is_empty() {
            self.admit_waiting_rows();
        }
        self.pacer.release(&mut self.links);
        for (link, rumours) in self.rumours.tell(|link| self.links.backlog(link), now()) {
            self.links.send(link, &ToServer::<Input>::Failures(rumours));
        }
        loop {
            let poll_at = (!self.over_share.is_empty()).then(|| now() + SHARE_POLL);
            let wake_at = [self.core.next_tick(), self.rumours.next_tick(), poll_at];
            self.links.end_turn(wake_at.into_iter().flatten().min())?;
            if !self.links.has_events() {
                // The rest waits for the next turn, so that other queries get in between.
                if self.pacer.can_release(&self.links) {
                    self.links.end_turn(Some(now()))?;
                }
                self.tell_of_tracked_jobs();
                return Ok(());
            }
            // A write failed, and that link's jobs must go elsewhere.
            self.hear().await;
        }
    }

    fn tell_of_tracked_jobs(&mut self) {
        for (link, job) in self.tracked.drain(..) {
            if let Some(status) = self.core.job_status(link, job)
                && let Some(Client { on_sent: Some(on_sent), .. }) = status.client
            {
                on_sent(ServerId::of(&status.server.address));
            }
        }
    }

    /// The present, with the core told all that the servers have said so far. Without this, a pause
    /// of our own would look like their silence, and we would refuse queries whose answers are here.
    async fn catch_up(&mut self) -> io::Result<Time> {
        for _ in 0..CATCH_UP_ROUNDS {
            let now = now();
            if !self.links.is_stale(now) {
                return Ok(now);
            }
            self.links.check()?;
            self.hear().await;
        }
        Ok(now())
    }

    async fn hear(&mut self) {
        while let Some(heard) = self.links.next_heard() {
            self.shift.break_if_over().await;
            match heard {
                // The core learns the version with the server's first message.
                Heard::Greeted(link) if self.links.version(link) < Some(Version::V8) => {}
                Heard::Greeted(link) => {
                    self.rumours.add_peer(link);
                    self.links.send(link, &ToServer::<Input>::Failures(Arc::default()));
                }
                Heard::Message(_, ToFrontend { update: Update::Failures(rumours), .. }) => {
                    self.core.hear_failures(self.rumours.hear(rumours.iter().copied()));
                }
                Heard::Message(link, mut message) => {
                    self.preparing.correct(LinkId(link), &mut message.update);
                    if let Update::Done { job, .. } | Update::Dropped { job, .. } = message.update
                        && let Some(harmless) = self.watched.remove(&(LinkId(link), job))
                        && matches!(message.update, Update::Done { .. })
                    {
                        harmless.send_replace(true);
                    }
                    if let Some(message) = self.offers.filter(LinkId(link), message) {
                        self.handle(Event::Message { link: LinkId(link), message }, now());
                    }
                    self.review_offers();
                }
                Heard::Closed(link, why) => self.lost(LinkId(link), &why),
            }
        }
    }

    fn connected(&mut self, link: LinkId, socket: io::Result<Stream>) {
        match socket {
            Ok(socket) if self.peers.contains_key(&link) => {
                self.links.insert(link.0, Link::dialled(socket))
            }
            Ok(_no_longer_wanted) => {}
            Err(error) => self.lost(link, &error.into()),
        }
    }

    fn forget(&mut self, link: LinkId) {
        self.offers.forget(link);
        self.preparing.forget(link);
        self.rumours.remove_peer(link.0);
        self.watched.retain(|job, _| job.0 != link);
    }

    fn lost(&mut self, link: LinkId, why: &LinkError) {
        self.forget(link);
        let Some(Peer { address, .. }) = self.peers.remove(&link) else { return };
        match why {
            LinkError::Io(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!("no TLS with server {address}: {why}; check both `--cluster-tls`");
            }
            // Servers come and go all day, and one that is down is tried many times a second.
            LinkError::Closed | LinkError::Io(_) => tracing::debug!("lost server {address}: {why}"),
            _ => self.reporter.unreadable(&address, why),
        }
        // If it had no route meanwhile, the kernel names that in place of the timeout.
        use io::ErrorKind::{HostUnreachable, NetworkUnreachable, TimedOut};
        let timed_out = matches!(why, LinkError::Io(it)
            if matches!(it.kind(), TimedOut | HostUnreachable | NetworkUnreachable));
        self.handle(
            if timed_out { Event::Unreachable(link) } else { Event::LinkDown(link) },
            now(),
        );
    }

    pub fn handle(&mut self, event: Event<Bundle, Client>, now: Time) {
        if let (Some(tracer), Event::Message { link, message }) = (&mut self.tracer, &event) {
            tracer.heard(*link, &message.update, now);
        }
        self.core.handle(event, now);
        let failed = self.rumours.hear(self.core.take_failures().into_iter().map(Rumour::of));
        if !failed.is_empty() {
            self.failed_inputs.send_modify(|it| it.add(&failed));
        }
        self.on_event.take().map(|waiter| waiter.send(()));
        while let Some(action) = self.core.poll_action() {
            match action {
                Action::Connect { link, address } => {
                    let socket = dial(self.dialer.clone(), Arc::clone(&address));
                    let commands = self.commands.clone();
                    let dialled = async move {
                        let socket = socket.await;
                        report_back(&commands, move |it| it.connected(link, socket));
                    };
                    let dialling = runtime::handshakes().spawn(dialled).abort_handle();
                    self.peers.insert(link, Peer { address, dialling });
                }
                Action::Disconnect(link, why) => {
                    self.links.remove(link.0);
                    self.forget(link);
                    if let Some(peer) = self.peers.remove(&link) {
                        peer.dialling.abort();
                        self.reporter.disconnected(&peer.address, why);
                    }
                }
                Action::Share(suspects) => _ = self.suspects.send_replace(suspects),
                Action::Fence(failed) => _ = self.failed_rechecks.send_replace(failed),
                Action::Found { finding, servers, code } => {
                    self.reporter.found(finding, &servers, &code)
                }
                Action::CrossedFloor(version) => self.reporter.crossed_floor(&version),
                Action::Send { link, message } => {
                    if let (Some(tracer), ToServer::Run(job)) = (&mut self.tracer, &message)
                        && let Some(status) = self.core.job_status(link, job.id)
                    {
                        tracer.sent(link, (job.id, job.role), status, now);
                    }
                    if let ToServer::Run(Job { id, role: Role::Model, .. }) = message
                        && let Some(client) =
                            self.core.job_status(link, id).and_then(|it| it.client)
                    {
                        self.watched.extend(client.harmless.clone().map(|it| ((link, id), it)));
                    }
                    if let ToServer::Run(Job { id, keep: Some(_), .. }) = message {
                        self.tracked.push((link, id));
                    }
                    self.send(link, message);
                }
                Action::Respond { client, mut outcome } => {
                    if outcome.is_ok() && self.offers.lacks_lease(client.bundle.digest()) {
                        outcome = Err(Refusal::Unavailable.because(Cause::StalledServer));
                    }
                    let made = outcome.as_ref().ok().and_then(|it| it.reconstruction.as_ref());
                    let written = made.and_then(|made| self.audit.record(&client.bundle, made));
                    let response = outcome
                        .map(|it| self.prediction(it))
                        .map_err(|miss| self.explain(miss, &client));
                    if let Some(tracer) = &mut self.tracer {
                        tracer.answered(client.ticket, &client.bundle, &response, &self.audit, now);
                    }
                    // The client may have hung up.
                    let _ = client.reply.send((response, written));
                }
            }
        }
    }

    fn send(&mut self, link: LinkId, message: ToServer<Input>) {
        match message {
            ToServer::Run(ref job) if !job.input.is_encoded() => self.prepare(link, message, None),
            ToServer::Cancel(id) if self.preparing.under_way.contains_key(&(link, id)) => {
                self.preparing.under_way.insert((link, id), true);
            }
            message => match self.decoder_for(link, &message) {
                // Only the file has the fingerprint that the dispute goes by.
                Some(_) if matches!(message, ToServer::Remember(..)) => {}
                Some(bundle) => self.prepare(link, message, Some(bundle)),
                None => self.pacer.send(&mut self.links, link, message),
            },
        }
    }

    /// The message's bundle, if it has files and the server takes none.
    fn decoder_for(&self, link: LinkId, message: &ToServer<Input>) -> Option<Arc<Bundle>> {
        let (bundle, role, input) = input_of(message).filter(|_| !self.offers.takes_files(link))?;
        self.core.code(bundle).filter(|it| it.undecoded(role, input).is_some()).cloned()
    }

    fn prepare(&mut self, link: LinkId, mut message: ToServer<Input>, bundle: Option<Arc<Bundle>>) {
        let job = if let ToServer::Run(job) = &message { Some((link, job.id)) } else { None };
        self.preparing.under_way.extend(job.map(|job| (job, false)));
        let commands = self.commands.clone();
        tokio::task::spawn_blocking(move || {
            let _vital = Vital::default();
            let is_sound = prepare(&mut message, bundle.as_deref(), now());
            report_back(&commands, move |it| {
                it.pacer.send(&mut it.links, link, message);
                it.preparing
                    .undecodable
                    .extend(job.filter(|_| !is_sound && it.peers.contains_key(&link)));
                if let Some(job) = job
                    && it.preparing.under_way.remove(&job) == Some(true)
                {
                    it.send(link, ToServer::Cancel(job.1));
                }
            });
        });
    }

    fn explain(&self, miss: Miss, client: &Client) -> Miss {
        if miss.refusal == Refusal::Deadline && client.cut_short_of.is_some_and(|it| now() < it) {
            // Other causes stand: a stalled server may mean that the input is harmful.
            let cause = if miss.cause == Cause::SlowModel { Cause::Socket } else { miss.cause };
            return Refusal::Overloaded.because(cause);
        }
        let model = || self.core.service_time(client.bundle.digest()).unwrap_or_default();
        client.delay.map_or(miss, |delay| delay.explain(miss, model()))
    }

    fn prediction(&self, answer: Answer<Bundle>) -> Prediction {
        let reconstructed = answer.reconstruction.map(|made| Reconstructed {
            group: self.audit.group_name(made.group),
            confidence: made.confidence,
        });
        Prediction { scores: answer.output, reconstructed }
    }
}

fn report_back(
    commands: &mpsc::WeakUnboundedSender<Command>,
    work: impl FnOnce(&mut Driver) + Send + 'static,
) {
    commands.upgrade().map(|it| it.send(Command::Run(Box::new(work))).is_ok());
}

async fn dial(dialer: Dialer, address: Arc<str>) -> io::Result<Stream> {
    let stream = dialer.dial(&address).await?;
    prepare_socket(stream.socket())?;
    Ok(stream)
}
