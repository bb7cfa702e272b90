//! Accepts clients' connections, and ends each one without losing a response.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Context;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use futures::future::join_all;
use hyper::body::Body;
use hyper::{HeaderMap, Request};
use tailcut_secure::{EdgeTls, Framing};
use tailcut_wire::vital;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{sleep, timeout};

use crate::budget::{Budget, NO_TOKEN};
use crate::error::Error;
use crate::gate::Gate;
use crate::glance::{GLANCE_BYTES, Glanced, glance};
use crate::http1::{self, After};
use crate::line::{Line, Spare};
use crate::memory::Memory;
use crate::patience::nap;
use crate::socket::{BACKLOG, ClientIo, Listener, Socket};
use crate::strangers::Strangers;
use crate::triage::{HASTY, Triage, in_turn, pace, wait_turn};
use crate::{Limits, MAX_TIMEOUT, Origin, Protocol, grpc, handshake, http, http2};

/// How long open connections still take requests once the listeners have closed.
const LAST_REQUESTS: Duration = Duration::from_millis(100);
/// Between two new connections while the gate is crowded. Health checks must still get in.
const CROWDED_PAUSE: Duration = Duration::from_millis(10);
/// Longer than load balancers keep theirs, so that it is the client who closes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a closing connection waits for a silent client.
const LINGER: Duration = Duration::from_millis(250);
/// How long a new connection has for its first request, even in a drain.
const FIRST_CALL: Duration = Duration::from_secs(1);
/// A connection that carries many requests may leave responses unread for this much longer than
/// others. So one stream that is not read is ended, and told why, before all of them are.
const SHARED_PATIENCE: Duration = Duration::from_secs(10);
/// A new connection that is silent for this long needs no quick pulse.
const FIRST_LOOK: Duration = Duration::from_millis(500);
const TURNED_AWAY_AT_ONCE: usize = 64;
/// The first byte that a TLS client sends.
const TLS_HANDSHAKE: u8 = 22;

/// A connection, with or without TLS.
pub trait Io: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Io for S {}

/// What answers the requests that come in by a [`Door`].
pub trait Service: Send + Sync + 'static {
    /// What refusals call this process.
    const NAME: &str;

    /// `gone` ends if the client goes. Poll it only once the body has been read.
    fn http(
        &self,
        request: Request<impl Body<Data = Bytes, Error = io::Error> + Send>,
        origin: Origin,
        gone: impl Future<Output = ()> + Send,
    ) -> impl Future<Output = http::Response> + Send;

    fn grpc(
        self: Arc<Self>,
        request: grpc::Request,
        origin: Origin,
    ) -> impl Future<Output = grpc::Response> + Send;

    /// Takes over a connection whose response switched protocols, until `_stop`.
    fn upgraded(
        self: &Arc<Self>,
        _socket: impl Io,
        _line: &Arc<Line>,
        _stop: impl Future<Output = ()> + Send,
    ) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// Whether a request with these headers has a token, or needs none.
    fn is_welcome(&self, _headers: &HeaderMap) -> bool {
        true
    }

    /// Whether it has a token on which another process has yet to give its verdict.
    fn may_be_welcome(&self, _headers: &HeaderMap) -> bool {
        false
    }

    /// Where it keeps bodies, if it does. They and the connections have a limit in common.
    fn memory(&self) -> Option<Arc<Memory>> {
        None
    }

    /// Whether clients should move elsewhere, though they are still served.
    fn is_draining(&self) -> bool {
        false
    }

    /// For a request that names none, if that is known. The model at `/classify` has an empty name.
    fn usual_timeout(&self, model: &str) -> Option<Duration>;

    /// The door has refused a request by itself, or a connection and so the request that it was opened for.
    fn turned_away(&self, _error: &Error) {}

    /// Ends once all requests so far have been sent on their way, if another task does that.
    fn catch_up(&self) -> impl Future<Output = ()> + Send {
        async {}
    }
}

pub struct Port {
    pub listener: Listener,
    pub protocol: Protocol,
    pub tls: Option<EdgeTls>,
}

pub struct Door<S> {
    service: Arc<S>,
    gate: Arc<Gate>,
    limits: Limits,
    places: Arc<Semaphore>,
    /// With no more places than this left, idle connections give theirs up.
    few_places: usize,
    turning_away: Arc<Semaphore>,
    spare: Arc<Spare>,
    budget: Arc<Budget>,
    strangers: Strangers,
    /// Each connection holds a receiver.
    stop: watch::Sender<bool>,
}

impl<S: Service> Door<S> {
    /// Serves until `shutdown`. Then it stops accepting, and returns once all that was accepted has
    /// had its response.
    pub async fn serve(
        ports: Vec<Port>,
        service: Arc<S>,
        gate: Arc<Gate>,
        limits: Limits,
        shutdown: impl Future<Output = ()>,
    ) {
        let connections = limits.reserve_descriptors();
        let memory = service.memory().unwrap_or_else(|| Memory::of_process(&limits));
        let door = Arc::new(Self {
            service,
            gate,
            limits,
            places: Arc::new(Semaphore::new(connections)),
            few_places: connections / 16,
            turning_away: Arc::new(Semaphore::new(TURNED_AWAY_AT_ONCE)),
            spare: Spare::new(),
            budget: Budget::new(limits.connection_bytes(), memory),
            strangers: Strangers::default(),
            stop: watch::Sender::new(false),
        });
        let this = door.clone();
        let rounds =
            tokio::spawn(vital(async move { this.gate.run(|| this.service.catch_up()).await }));
        tokio::select! {
            _ = join_all(ports.iter().map(|port| door.accept(port))) => {}
            () = shutdown => {}
        }
        // Connections that wait in a backlog may hold requests, so they are served.
        for port in ports {
            let waiting = (0..BACKLOG).map_while(|_| port.listener.accept_waiting().ok());
            for (socket, accepted) in waiting.zip(1..) {
                door.admit(socket, &port);
                pace(accepted).await;
            }
        }
        wait_for_requests(Instant::now() + LAST_REQUESTS).await;
        door.stop.send_replace(true);
        door.stop.closed().await;
        rounds.abort();
    }

    async fn accept(self: &Arc<Self>, port: &Port) {
        for accepted in 1.. {
            match port.listener.accept().await {
                Ok(socket) => self.admit(socket, port),
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(Duration::from_millis(50)).await;
                }
            }
            if self.gate.is_crowded() {
                sleep(CROWDED_PAUSE).await;
            }
            pace(accepted).await;
        }
    }

    fn admit(self: &Arc<Self>, socket: Socket, port: &Port) {
        Triage::shared().notice(socket.unseen_since());
        self.strangers
            .make_room(self.places.available_permits() == 0 || self.budget.has_many_strangers());
        let Ok(place) = self.places.clone().try_acquire_owned() else {
            return self.turn_away(socket, port.protocol, port.tls.is_some(), "--max-connections");
        };
        let (door, protocol, tls) = (self.clone(), port.protocol, port.tls.clone());
        // Boxed, or each step below would keep room for a copy of its own.
        let (awaited_by_drain, socket) = (self.stop.subscribe(), Box::new(socket));
        tokio::spawn(async move {
            wait_turn(|| door.can_wait(&socket, protocol, tls.is_some())).await;
            door.host(socket, protocol, tls, place).await;
            drop(awaited_by_drain);
        });
    }

    /// How long a connection that has just been accepted can wait. Setting it up would cost more than this look.
    fn can_wait(&self, socket: &Socket, protocol: Protocol, has_tls: bool) -> Duration {
        if has_tls {
            // No request comes before the handshake.
            return 2 * HASTY;
        }
        let shown = match (socket.peek(&mut [MaybeUninit::uninit(); GLANCE_BYTES]), protocol) {
            // Nothing would wake it when they come.
            ([], _) => return Duration::ZERO,
            (bytes, Protocol::Http) => http1::glance(&Bytes::copy_from_slice(bytes)),
            (bytes, Protocol::Grpc) => glance(bytes, 0),
        };
        shown.can_wait(self.gate.deadline())
    }

    async fn host(
        &self,
        socket: Box<Socket>,
        protocol: Protocol,
        tls: Option<EdgeTls>,
        place: OwnedSemaphorePermit,
    ) {
        let is_welcome = self.service.is_welcome(&HeaderMap::new());
        let Some(charge) = self.budget.open(protocol, is_welcome.then_some(NO_TOKEN)) else {
            return self.turn_away(*socket, protocol, tls.is_some(), "--max-buffered-mb");
        };
        let line = Line::new(socket.intake.clone(), self.gate.clone(), self.spare.clone(), charge);
        let line = &Arc::new(line);
        if is_welcome {
            line.welcome();
        }
        if protocol == Protocol::Grpc {
            line.intake.note_request(false);
        }
        let connection = async move || {
            let mut conversation = pin!(async {
                match tls {
                    None => self.converse(socket, line, protocol).await,
                    Some(it) => Box::pin(self.converse_in_tls(*socket, line, protocol, it)).await,
                }
            });
            let place = if line.is_known() {
                Some(place)
            } else {
                Box::pin(self.strangers.watch(conversation.as_mut(), line, protocol, place)).await
            };
            if place.is_some() {
                conversation.await;
            }
        };
        line.charge.run(connection, || line.has_work()).await;
    }

    /// A gRPC or TLS client is only hung up on. gRPC reports that as `UNAVAILABLE`.
    fn turn_away(&self, mut socket: Socket, protocol: Protocol, has_tls: bool, flag: &str) {
        let error = Error::overloaded(format!(
            "there is no room for another connection; reuse connections, or raise `{flag}`"
        ));
        self.service.turned_away(&error);
        let turn = self.turning_away.clone().try_acquire_owned();
        let (Protocol::Http, false, Ok(turn)) = (protocol, has_tls, turn) else { return };
        tokio::spawn(async move {
            send_error(&mut socket, &error).await;
            let _ = timeout(LINGER, linger(socket)).await;
            drop(turn);
        });
    }

    async fn converse_in_tls(
        &self,
        mut socket: Socket,
        line: &Arc<Line>,
        protocol: Protocol,
        tls: EdgeTls,
    ) {
        if protocol == Protocol::Http {
            line.intake.follow_records();
        }
        let start = async move {
            if socket.first_byte().await.ok()? != TLS_HANDSHAKE && protocol == Protocol::Http {
                let error = Error::bad_input("this port speaks TLS; use https://");
                send_error(&mut socket, &error).await;
                linger(socket).await;
                return None;
            }
            Some(handshake::begin(&tls, socket).await)
        };
        // A drain waits for this too: the client has a request ready, and cannot send it sooner.
        let (began, peer, patience) =
            (Instant::now(), line.intake.peer, self.limits.read_timeout());
        let Some(rest) = self.strangers.shake_hands(peer, patience, start).await else { return };
        let Ok(ended) = timeout(patience.saturating_sub(began.elapsed()), rest).await else {
            return;
        };
        if let Ok(socket) = ended.inspect_err(|error| tracing::debug!("no TLS: {error}")) {
            line.intake.with_records(|records| records.begin_data(Framing::of(&socket)));
            self.converse(socket, line, protocol).await;
        }
    }

    async fn converse(&self, socket: impl ClientIo, line: &Arc<Line>, protocol: Protocol) {
        let patience = self.limits.read_timeout();
        if protocol == Protocol::Grpc {
            // Boxed, or every HTTP connection would pay for HTTP/2's far larger state.
            return Box::pin(self.converse_in_grpc(socket, line)).await;
        }
        let stream = &http1::Stream::new(socket, line.clone());
        let (service, limits) = (&*self.service, &self.limits);
        let connection = http1::Connection { service, stream, line, limits };
        let after = {
            let requests = pin!(connection.run());
            let supervised = pin!(self.supervise(requests, line, patience));
            in_turn(supervised, |cx, paused| connection.can_wait(cx, paused)).await
        };
        if after == Some(After::Upgrade) {
            in_turn(Box::pin(self.converse_upgraded(stream, line)).as_mut(), |_, _| HASTY).await;
        }
        let _ = Box::pin(timeout(patience, linger(stream))).await;
    }

    async fn converse_upgraded(&self, socket: impl Io, line: &Arc<Line>) {
        let patience = self.limits.read_timeout();
        let unread = async {
            let mut paused = Duration::ZERO;
            while !is_unread(line, patience + SHARED_PATIENCE + paused) {
                paused = nap(patience / 4).await;
            }
        };
        let stop = async {
            while timeout(patience / 4, self.stopping()).await.is_err()
                && !line.has_lost_its_token(&*self.service)
            {}
        };
        tokio::select! {
            biased;
            () = self.service.upgraded(socket, line, stop) => {}
            () = unread => {}
        }
    }

    async fn converse_in_grpc(&self, socket: impl Io, line: &Arc<Line>) {
        let (socket, patience) = (&Glanced::new(socket, line.clone()), self.limits.read_timeout());
        {
            let mut reader = socket;
            let calls = pin!(http2::converse(&self.service, &mut reader, line));
            let supervised = pin!(self.supervise(calls, line, patience + SHARED_PATIENCE));
            in_turn(supervised, |cx, paused| socket.can_wait(cx, paused)).await;
        }
        // Nobody is left to begin another, and lingering would spin while it waited for one.
        line.intake.end_turns();
        let _ = timeout(patience, linger(socket)).await;
    }

    async fn stopping(&self) {
        _ = self.stop.subscribe().wait_for(|&stopping| stopping).await;
    }

    /// Runs `connection` until it ends, has stood still for too long, or has had none of what it is
    /// writing taken for `to_read`.
    async fn supervise<T>(
        &self,
        mut connection: impl Future<Output = T> + Unpin,
        line: &Line,
        to_read: Duration,
    ) -> Option<T> {
        let patience = self.limits.read_timeout();
        let opened = Instant::now();
        let mut stop = pin!(async {
            self.stopping().await;
            Box::pin(wait_for_requests(opened + FIRST_CALL)).await;
        });
        let mut next_look = FIRST_LOOK.min(patience / 4);
        loop {
            let paused = tokio::select! {
                biased;
                outcome = &mut connection => return Some(outcome),
                () = &mut stop => break,
                paused = nap(next_look) => paused,
            };
            next_look = patience / 4;
            let crowded = self.places.available_permits() <= self.few_places;
            let is_in_the_way = crowded || line.open_calls() > 0;
            line.intake.note_silence();
            match line.idle_for() {
                _ if is_unread(line, to_read + paused) => return None,
                _ if line.has_lost_its_token(&*self.service) && is_in_the_way => break,
                Some(time) if time >= patience && crowded => break,
                // A stream may be silent for as long as nobody needs its place.
                Some(time) if time >= IDLE_TIMEOUT && line.open_calls() == 0 => break,
                _ => {}
            }
        }
        line.wind_down();
        let wound_down = Instant::now();
        loop {
            let paused = tokio::select! {
                biased;
                outcome = &mut connection => return Some(outcome),
                paused = nap(LINGER) => paused,
            };
            let (is_sending, since_sent) = line.sending();
            let quiet =
                line.idle_for().unwrap_or_default().min(since_sent).min(wound_down.elapsed());
            let is_done = !is_sending && quiet >= 4 * LINGER;
            // By then any request has been read and has ended, but a slow reader could keep us for ever.
            let is_over = wound_down.elapsed() >= patience + MAX_TIMEOUT;
            if is_done || is_over || is_unread(line, to_read + paused) {
                return None;
            }
        }
    }
}

fn is_unread(line: &Line, patience: Duration) -> bool {
    matches!(line.sending(), (true, time) if time >= patience)
}

/// A connection looks idle until its request has been read. After a pause of ours timers fire
/// before sockets are polled, so this yields as well: that polls them.
async fn wait_for_requests(until: Instant) {
    tokio::time::sleep_until(until.into()).await;
    tokio::task::yield_now().await;
}

/// Writes an error for a client whose request is not read.
async fn send_error(socket: &mut impl Io, error: &Error) {
    let (head, body) = http::encode(http::closing(http::describe(error)));
    let _ = timeout(LINGER, socket.write_all_buf(&mut Buf::chain(&head[..], body))).await;
}

/// Discards what the client is still sending. Closing on unread bytes would reset the connection,
/// and the client would never learn that, say, its body was too large.
async fn linger(mut socket: impl Io) {
    let _ = socket.shutdown().await;
    let mut discard = |cx: &mut Context| {
        let mut bytes = [MaybeUninit::uninit(); 16 << 10];
        let mut buffer = ReadBuf::uninit(&mut bytes);
        Pin::new(&mut socket).poll_read(cx, &mut buffer).map_ok(|()| buffer.filled().len())
    };
    while let Ok(Ok(1..)) = timeout(LINGER, poll_fn(&mut discard)).await {
        tokio::task::yield_now().await;
    }
}
