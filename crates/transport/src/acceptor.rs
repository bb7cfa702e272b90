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
use hyper::HeaderMap;
use tailcut_secure::{EdgeTls, Framing};
use tailcut_wire::vital;
use tokio::io::{AsyncWriteExt, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{sleep, timeout};

use crate::budget::{Budget, NO_TOKEN};
use crate::connection::{Connection, Spare};
use crate::error::Error;
use crate::gate::Gate;
use crate::glance::{GLANCE_BYTES, Glanced, glance};
use crate::http1::{self, After};
use crate::memory::Memory;
use crate::patience::nap;
use crate::socket::{BACKLOG, ClientIo, Listener, Socket};
use crate::strangers::Strangers;
use crate::triage::{HASTY, Triage, in_turn, pace, wait_turn};
use crate::{Io, Limits, MAX_TIMEOUT, Protocol, Service, handshake, http, http2};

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
/// A new connection that is silent for this long needs no fast ticker.
const FIRST_CHECK: Duration = Duration::from_millis(500);
const TURNED_AWAY_AT_ONCE: usize = 64;
/// The first byte that a TLS client sends.
const TLS_HANDSHAKE: u8 = 22;

pub struct Port {
    pub listener: Listener,
    pub protocol: Protocol,
    pub tls: Option<EdgeTls>,
}

pub struct Acceptor<S> {
    service: Arc<S>,
    gate: Arc<Gate>,
    limits: Limits,
    slots: Arc<Semaphore>,
    /// With no more slots than this left, idle connections give theirs up.
    few_slots: usize,
    turning_away: Arc<Semaphore>,
    spare: Arc<Spare>,
    budget: Arc<Budget>,
    strangers: Strangers,
    /// Each connection holds a receiver.
    stop: watch::Sender<bool>,
}

impl<S: Service> Acceptor<S> {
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
        let acceptor = Arc::new(Self {
            service,
            gate,
            limits,
            slots: Arc::new(Semaphore::new(connections)),
            few_slots: connections / 16,
            turning_away: Arc::new(Semaphore::new(TURNED_AWAY_AT_ONCE)),
            spare: Spare::new(),
            budget: Budget::new(limits.connection_bytes(), memory),
            strangers: Strangers::default(),
            stop: watch::Sender::new(false),
        });
        let this = acceptor.clone();
        let rounds =
            tokio::spawn(vital(async move { this.gate.run(|| this.service.catch_up()).await }));
        tokio::select! {
            _ = join_all(ports.iter().map(|port| acceptor.accept(port))) => {}
            () = shutdown => {}
        }
        // Connections that wait in a backlog may hold requests, so they are served.
        for port in ports {
            let waiting = (0..BACKLOG).map_while(|_| port.listener.accept_waiting().ok());
            for (socket, accepted) in waiting.zip(1..) {
                acceptor.admit(socket, &port);
                pace(accepted).await;
            }
        }
        wait_for_requests(Instant::now() + LAST_REQUESTS).await;
        acceptor.stop.send_replace(true);
        acceptor.stop.closed().await;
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
            .make_room(self.slots.available_permits() == 0 || self.budget.has_many_strangers());
        let Ok(slot) = self.slots.clone().try_acquire_owned() else {
            return self.turn_away(socket, port.protocol, port.tls.is_some(), "--max-connections");
        };
        let (acceptor, protocol, tls) = (self.clone(), port.protocol, port.tls.clone());
        // Boxed, or each step below would keep room for a copy of its own.
        let (awaited_by_drain, socket) = (self.stop.subscribe(), Box::new(socket));
        tokio::spawn(async move {
            wait_turn(|| acceptor.can_wait(&socket, protocol, tls.is_some())).await;
            acceptor.serve_connection(socket, protocol, tls, slot).await;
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

    async fn serve_connection(
        &self,
        socket: Box<Socket>,
        protocol: Protocol,
        tls: Option<EdgeTls>,
        slot: OwnedSemaphorePermit,
    ) {
        let is_welcome = self.service.is_welcome(&HeaderMap::new());
        let Some(charge) = self.budget.open(protocol, is_welcome.then_some(NO_TOKEN)) else {
            return self.turn_away(*socket, protocol, tls.is_some(), "--max-buffered-mb");
        };
        let connection =
            Connection::new(socket.reads.clone(), self.gate.clone(), self.spare.clone(), charge);
        let connection = &Arc::new(connection);
        if is_welcome {
            connection.welcome();
        }
        if protocol == Protocol::Grpc {
            connection.reads.note_request(false);
        }
        let task = async move || {
            let mut serving = pin!(async {
                match tls {
                    None => self.serve_protocol(socket, connection, protocol).await,
                    Some(it) => Box::pin(self.serve_tls(*socket, connection, protocol, it)).await,
                }
            });
            let slot = if connection.is_known() {
                Some(slot)
            } else {
                Box::pin(self.strangers.watch(serving.as_mut(), connection, protocol, slot)).await
            };
            if slot.is_some() {
                serving.await;
            }
        };
        connection.charge.run(task, || connection.has_work()).await;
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

    async fn serve_tls(
        &self,
        mut socket: Socket,
        connection: &Arc<Connection>,
        protocol: Protocol,
        tls: EdgeTls,
    ) {
        if protocol == Protocol::Http {
            connection.reads.follow_records();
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
            (Instant::now(), connection.reads.peer, self.limits.read_timeout());
        let Some(rest) = self.strangers.shake_hands(peer, patience, start).await else { return };
        let Ok(ended) = timeout(patience.saturating_sub(began.elapsed()), rest).await else {
            return;
        };
        if let Ok(socket) = ended.inspect_err(|error| tracing::debug!("no TLS: {error}")) {
            connection.reads.with_records(|records| records.begin_data(Framing::of(&socket)));
            self.serve_protocol(socket, connection, protocol).await;
        }
    }

    async fn serve_protocol(
        &self,
        socket: impl ClientIo,
        connection: &Arc<Connection>,
        protocol: Protocol,
    ) {
        let patience = self.limits.read_timeout();
        if protocol == Protocol::Grpc {
            // Boxed, or every HTTP connection would pay for HTTP/2's far larger state.
            return Box::pin(self.serve_grpc(socket, connection)).await;
        }
        let stream = &http1::Stream::new(socket, connection.clone());
        let (service, limits) = (&*self.service, &self.limits);
        let server = http1::Server { service, stream, connection, limits };
        let after = {
            let requests = pin!(server.run());
            let supervised = pin!(self.supervise(requests, connection, patience));
            in_turn(supervised, |cx, paused| server.can_wait(cx, paused)).await
        };
        if after == Some(After::Upgrade) {
            in_turn(Box::pin(self.serve_upgraded(stream, connection)).as_mut(), |_, _| HASTY).await;
        }
        let _ = Box::pin(timeout(patience, linger(stream))).await;
    }

    async fn serve_upgraded(&self, socket: impl Io, connection: &Arc<Connection>) {
        let patience = self.limits.read_timeout();
        let unread = async {
            let mut paused = Duration::ZERO;
            while !is_unread(connection, patience + SHARED_PATIENCE + paused) {
                paused = nap(patience / 4).await;
            }
        };
        let stop = async {
            while timeout(patience / 4, self.stopping()).await.is_err()
                && !self.has_lost_its_token(connection)
            {}
        };
        tokio::select! {
            biased;
            () = self.service.upgraded(socket, connection, stop) => {}
            () = unread => {}
        }
    }

    async fn serve_grpc(&self, socket: impl Io, connection: &Arc<Connection>) {
        let (socket, patience) =
            (&Glanced::new(socket, connection.clone()), self.limits.read_timeout());
        {
            let mut reader = socket;
            let calls = pin!(http2::serve(&self.service, &mut reader, connection));
            let supervised = pin!(self.supervise(calls, connection, patience + SHARED_PATIENCE));
            in_turn(supervised, |cx, paused| socket.can_wait(cx, paused)).await;
        }
        // Nobody is left to begin another, and lingering would spin while it waited for one.
        connection.reads.end_turns();
        let _ = timeout(patience, linger(socket)).await;
    }

    fn has_lost_its_token(&self, connection: &Connection) -> bool {
        connection.has_lost_its_token(|headers| self.service.is_welcome(headers))
    }

    async fn stopping(&self) {
        _ = self.stop.subscribe().wait_for(|&stopping| stopping).await;
    }

    /// Serves `requests` until the connection ends, has stood still for too long, or has had none of what it is
    /// writing taken for `to_read`.
    async fn supervise<T>(
        &self,
        mut requests: impl Future<Output = T> + Unpin,
        connection: &Connection,
        to_read: Duration,
    ) -> Option<T> {
        let patience = self.limits.read_timeout();
        let opened = Instant::now();
        let mut stop = pin!(async {
            self.stopping().await;
            Box::pin(wait_for_requests(opened + FIRST_CALL)).await;
        });
        let mut next_check = FIRST_CHECK.min(patience / 4);
        loop {
            let paused = tokio::select! {
                biased;
                outcome = &mut requests => return Some(outcome),
                () = &mut stop => break,
                paused = nap(next_check) => paused,
            };
            next_check = patience / 4;
            let crowded = self.slots.available_permits() <= self.few_slots;
            let is_in_the_way = crowded || connection.open_calls() > 0;
            connection.reads.note_silence();
            match connection.idle_for() {
                _ if is_unread(connection, to_read + paused) => return None,
                _ if self.has_lost_its_token(connection) && is_in_the_way => break,
                Some(time) if time >= patience && crowded => break,
                // A stream may be silent for as long as nobody needs its slot.
                Some(time) if time >= IDLE_TIMEOUT && connection.open_calls() == 0 => break,
                _ => {}
            }
        }
        connection.wind_down();
        let wound_down = Instant::now();
        loop {
            let paused = tokio::select! {
                biased;
                outcome = &mut requests => return Some(outcome),
                paused = nap(LINGER) => paused,
            };
            let (is_sending, since_sent) = connection.sending();
            let quiet =
                connection.idle_for().unwrap_or_default().min(since_sent).min(wound_down.elapsed());
            let is_done = !is_sending && quiet >= 4 * LINGER;
            // By then any request has been read and has ended, but a slow reader could keep us for ever.
            let is_over = wound_down.elapsed() >= patience + MAX_TIMEOUT;
            if is_done || is_over || is_unread(connection, to_read + paused) {
                return None;
            }
        }
    }
}

fn is_unread(connection: &Connection, patience: Duration) -> bool {
    matches!(connection.sending(), (true, time) if time >= patience)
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
