//! Accepts clients' connections, and ends each one without losing a response.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use futures::future::join_all;
use hyper::{HeaderMap, Version};
use tailcut_secure::{EdgeTls, Framing};
use tailcut_wire::vital;
use tokio::io::{AsyncWriteExt, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use crate::anonymous::Anonymous;
use crate::connection::{Connection, Pools};
use crate::error::Error;
use crate::gate::Gate;
use crate::http1::{self, After};
use crate::memory::Memory;
use crate::memory::budget::{Budget, NO_TOKEN};
use crate::runtime::Owned;
use crate::socket::listener::{BACKLOG, Listener};
use crate::socket::{ClientIo, Socket, handshake};
use crate::stream::{BUFFER_BYTES, Stream};
use crate::supervisor::{LINGER, Supervisor, wait_for_requests};
use crate::triage::{self, HASTY, in_turn, pace, wait_turn};
use crate::{Io, Limits, Protocol, Service, http, http2, relay};

/// Nearly all answers are shorter.
const UNSENT_TO_A_PROXY: u32 = 32 << 10;

/// How long open connections still take requests once the listeners have closed.
const LAST_REQUESTS: Duration = Duration::from_millis(100);
/// Between two new connections while the gate is crowded. Health checks must still get in.
const CROWDED_PAUSE: Duration = Duration::from_millis(10);
const TURNED_AWAY_AT_ONCE: usize = 64;
/// For each half of such a client's TLS handshake, since others wait for its place.
const TURNED_AWAY_PATIENCE: Duration = Duration::from_secs(1);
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
    supervisor: Arc<Supervisor>,
    turning_away: Arc<Semaphore>,
    pools: Arc<Pools>,
    budget: Arc<Budget>,
    anonymous: Anonymous,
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
        let supervisor = Supervisor::new(connections, limits.read_timeout());
        let pools = Pools::new(&supervisor.slots);
        let acceptor = Arc::new(Self {
            service,
            gate,
            limits,
            supervisor,
            turning_away: Arc::new(Semaphore::new(TURNED_AWAY_AT_ONCE)),
            pools,
            budget: Budget::new(limits.connection_bytes(), memory),
            anonymous: Anonymous::default(),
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
        acceptor.supervisor.stop.send_replace(true);
        acceptor.supervisor.stop.closed().await;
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
        triage::notice(|| Some(socket.unseen_since()));
        let slots = &self.supervisor.slots;
        self.anonymous
            .make_room(slots.available_permits() == 0 || self.budget.has_many_anonymous());
        let Ok(slot) = slots.clone().try_acquire_owned() else {
            return self.turn_away(socket, port.protocol, port.tls.clone(), "--max-connections");
        };
        let (acceptor, protocol, tls) = (self.clone(), port.protocol, port.tls.clone());
        // Boxed, or each step below would keep room for a copy of its own.
        let (awaited_by_drain, socket) = (self.supervisor.stop.subscribe(), Box::new(socket));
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
        let shown = match (socket.peek(&mut [MaybeUninit::uninit(); BUFFER_BYTES]), protocol) {
            // Nothing would wake it when they come.
            ([], _) => return Duration::ZERO,
            (bytes, Protocol::Http) => http1::peek(&Bytes::copy_from_slice(bytes)),
            (bytes, Protocol::Grpc) => http2::peek::peek(bytes, 0),
        };
        shown.can_wait(self.gate.deadline())
    }

    async fn serve_connection(
        self: &Arc<Self>,
        socket: Box<Socket>,
        protocol: Protocol,
        tls: Option<EdgeTls>,
        slot: OwnedSemaphorePermit,
    ) {
        let is_authorized = self.service.is_authorized(&HeaderMap::new());
        let Some(charge) = self.budget.open(protocol, is_authorized.then_some(NO_TOKEN)) else {
            return self.turn_away(*socket, protocol, tls, "--max-buffered-mb");
        };
        let connection =
            Connection::new(socket.reads.clone(), self.gate.clone(), self.pools.clone(), charge);
        let connection = &Arc::new(connection);
        connection.state().is_authorized = is_authorized;
        let task = async move || {
            let unread = socket.unread();
            let mut serving = pin!(async {
                match tls {
                    None => self.serve_protocol(socket, connection, protocol).await,
                    Some(it) => Box::pin(self.serve_tls(*socket, connection, protocol, it)).await,
                }
            });
            let slot = if connection.is_authorized() {
                Some(slot)
            } else {
                Box::pin(self.anonymous.watch(serving.as_mut(), connection, protocol, slot, unread))
                    .await
            };
            if slot.is_some() {
                serving.await;
            }
        };
        connection.charge.run(task, || connection.state().has_work()).await;
    }

    /// A gRPC client is only hung up on. gRPC reports that as `UNAVAILABLE`.
    fn turn_away(
        self: &Arc<Self>,
        socket: Socket,
        protocol: Protocol,
        tls: Option<EdgeTls>,
        flag: &str,
    ) {
        let error = Error::overloaded(format!(
            "there is no room for another connection; reuse connections, or raise `{flag}`"
        ));
        self.service.turned_away(&error);
        let turn = self.turning_away.clone().try_acquire_owned();
        let (Protocol::Http, Ok(turn)) = (protocol, turn) else { return };
        let acceptor = self.clone();
        tokio::spawn(async move {
            let _turn = turn;
            let Some(tls) = tls else { return refuse(socket, &error).await };
            let peer = socket.reads.peer;
            let start = async move { Some(handshake::begin(&tls, socket).await) };
            if let Some(rest) =
                acceptor.anonymous.handshake(peer, TURNED_AWAY_PATIENCE, start).await
                && let Ok(Ok(socket)) = timeout(TURNED_AWAY_PATIENCE, rest).await
            {
                refuse(socket, &error).await;
            }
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
        let Some(rest) = self.anonymous.handshake(peer, patience, start).await else { return };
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
        let service = self.service.clone();
        let is_authorized = move |headers: &_| service.is_authorized(headers);
        let watch = self.supervisor.clone().watch(connection.clone(), protocol, is_authorized);
        let _watch = Owned(tokio::spawn(watch));
        let stream = &Stream::new(socket, connection.clone());
        {
            let mut requests = pin!(self.serve_requests(stream, connection, protocol));
            poll_fn(|cx| match requests.as_mut().poll(cx) {
                Poll::Pending if connection.state().is_cut_off => Poll::Ready(()),
                served => served,
            })
            .await;
        }
        // Nobody is left to begin another, and lingering would spin while it waited for one.
        connection.reads.end_turns();
        let _ = Box::pin(timeout(self.limits.read_timeout(), linger(stream))).await;
    }

    /// The others are boxed, or every HTTP/1 connection would pay for their far larger state.
    async fn serve_requests(
        &self,
        stream: &Stream<impl ClientIo>,
        connection: &Arc<Connection>,
        protocol: Protocol,
    ) {
        if protocol == Protocol::Grpc {
            let calls = Box::pin(http2::serve(
                &self.service,
                stream,
                connection,
                self.limits.read_timeout(),
            ));
            return in_turn(calls, |cx, at| http2::peek::can_wait(stream, connection, cx, at))
                .await;
        }
        let (service, limits) = (&*self.service, &self.limits);
        let server = http1::Server { service, stream, connection, limits };
        if let After::Upgrade(asked) =
            in_turn(pin!(server.run()), |cx, at| server.can_wait(cx, at)).await
        {
            connection.state().is_upgraded = true;
            let stop = async { _ = connection.closing.wait().await };
            let relaying = Box::pin(self.service.upgraded(stream, &asked, connection, stop));
            let tuning = Box::pin(relay::keep_tuned(stream.fd(), UNSENT_TO_A_PROXY));
            tokio::select! {
                biased;
                never = tuning => match never {},
                () = in_turn(relaying, |_, _| HASTY) => {}
            }
        }
    }
}

async fn refuse(mut socket: impl Io, error: &Error) {
    send_error(&mut socket, error).await;
    let _ = timeout(LINGER, linger(socket)).await;
}

/// Writes an error for a client whose request is not read.
async fn send_error(socket: &mut impl Io, error: &Error) {
    let (head, body) = http::describe(error).header("connection", "close").encode(Version::HTTP_11);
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
