//! Accepts clients' connections, and ends each one without losing a response.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::join_all;
use hyper::body::Incoming;
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper::{Request, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustix::process::{Resource, getrlimit};
use tailcut_secure::EdgeTls;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{sleep, timeout};

use crate::error::{Error, Reason};
use crate::gate::{Gate, Turn};
use crate::hangup::SharedSocket;
use crate::origin::{Activity, Line};
use crate::socket::{BACKLOG, Listener, Socket};
use crate::{Limits, Origin, Protocol, grpc, http, runtime};

/// How long open connections still take requests once the listeners have closed.
const LAST_REQUESTS: Duration = Duration::from_millis(100);
/// Between two new connections while the gate is crowded. Health checks must still get in.
const CROWDED_PAUSE: Duration = Duration::from_millis(10);
const ACCEPTED_AT_ONCE: u64 = 8;
/// Longer than load balancers keep theirs, so that it is the client who closes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a closing connection waits for a silent client.
const LINGER: Duration = Duration::from_millis(250);
/// How long a new connection has for its first request, even in a drain.
const FIRST_CALL: Duration = Duration::from_secs(1);
/// Bounds a request's head, and how much of a body is read in one turn.
const READ_BUFFER_BYTES: usize = 64 << 10;
/// One gRPC connection may carry all of a frontend's traffic.
const STREAMS: u32 = 4096;
/// Descriptors kept for links to servers, files, and telling clients that there is no room.
const SPARE_DESCRIPTORS: usize = 1024;
const TURNED_AWAY_AT_ONCE: usize = 64;
/// The first byte that a TLS client sends.
const TLS_HANDSHAKE: u8 = 22;

/// A connection, with or without TLS.
pub trait Io: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Io for S {}

/// What answers the requests that come in by a [`Door`].
pub trait Service: Send + Sync + 'static {
    /// `gone` ends if the client goes. Poll it only once the body has been read.
    fn http(
        &self,
        request: Request<Incoming>,
        origin: Origin,
        gone: impl Future<Output = ()> + Send,
    ) -> impl Future<Output = http::Response> + Send;

    fn grpc(
        self: Arc<Self>,
        request: Request<Incoming>,
        origin: Origin,
    ) -> impl Future<Output = grpc::Response> + Send;

    /// Takes over a connection whose response switched protocols, until `_stop`.
    fn upgraded(
        self: &Arc<Self>,
        _socket: impl Io,
        _stop: impl Future<Output = ()> + Send,
    ) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// There was no room for a connection, and so for the request that it was opened for.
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
    /// Each connection holds a receiver.
    stop: watch::Sender<bool>,
}

enum Ending {
    Closed,
    StalledHead,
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
        let connections = reserve_descriptors(&ports[0].listener, limits.max_connections as usize);
        let door = Arc::new(Self {
            service,
            gate,
            limits,
            places: Arc::new(Semaphore::new(connections)),
            few_places: connections / 16,
            turning_away: Arc::new(Semaphore::new(TURNED_AWAY_AT_ONCE)),
            stop: watch::Sender::new(false),
        });
        let this = door.clone();
        let rounds = tokio::spawn(async move { this.gate.run(|| this.service.catch_up()).await });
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

    fn admit(self: &Arc<Self>, mut socket: Socket, port: &Port) {
        let Ok(place) = self.places.clone().try_acquire_owned() else {
            return self.turn_away(socket, port);
        };
        let (door, protocol, tls) = (self.clone(), port.protocol, port.tls.clone());
        if protocol == Protocol::Grpc {
            socket.carries_many_requests();
        }
        let line = Arc::new(Line {
            arrival: socket.arrival.clone(),
            activity: Mutex::new((Activity::Idle, Instant::now())),
            gate: self.gate.clone(),
            stopping: self.stop.subscribe(),
        });
        tokio::spawn(async move {
            match tls {
                None => door.converse(socket, &line, protocol).await,
                Some(tls) => Box::pin(door.converse_in_tls(socket, &line, protocol, tls)).await,
            }
            drop(place);
        });
    }

    /// A gRPC or TLS client is only hung up on. gRPC reports that as `UNAVAILABLE`.
    fn turn_away(&self, mut socket: Socket, port: &Port) {
        let error = Error::overloaded(
            "there is no room for another connection; reuse connections, or raise \
             `--max-connections`",
        );
        self.service.turned_away(&error);
        let turn = self.turning_away.clone().try_acquire_owned();
        let (Protocol::Http, None, Ok(turn)) = (port.protocol, &port.tls, turn) else { return };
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
        let handshake = async move {
            if socket.first_byte().await.ok()? != TLS_HANDSHAKE && protocol == Protocol::Http {
                let error = Error::bad_input("this port speaks TLS; use https://");
                send_error(&mut socket, &error).await;
                linger(socket).await;
                return None;
            }
            tls.accept(socket).await.inspect_err(|error| tracing::debug!("no TLS: {error}")).ok()
        };
        // A drain waits for this too: the client has a request ready, and cannot send it sooner.
        let handshake = timeout(self.limits.read_timeout(), handshake);
        if let Ok(Ok(Some(socket))) = runtime::handshakes().spawn(handshake).await {
            self.converse(socket, line, protocol).await;
        }
    }

    async fn converse(&self, mut socket: impl Io, line: &Arc<Line>, protocol: Protocol) {
        match protocol {
            Protocol::Http => self.converse_in_http(&mut socket, line).await,
            // Boxed, or every HTTP connection would pay for HTTP/2's far larger state.
            Protocol::Grpc => Box::pin(self.converse_in_grpc(&mut socket, line)).await,
        }
        let _ = timeout(self.limits.read_timeout(), linger(socket)).await;
    }

    async fn converse_in_http(&self, socket: &mut impl Io, line: &Arc<Line>) {
        let mut socket = &SharedSocket::new(socket, line.clone());
        let (wind_down, is_upgraded) = (Notify::new(), AtomicBool::new(false));
        let connection = async {
            loop {
                let start = tokio::select! {
                    biased;
                    start = socket.peek() => start,
                    () = wind_down.notified() => return,
                };
                let mut origin = Origin::on(line);
                match start.first() {
                    None => return,
                    // Health checks never wait.
                    Some(b'G') => {}
                    Some(_) => origin.take_turn().await,
                }
                let turn = origin.turn;
                drop((start, origin));
                if !Box::pin(self.exchange(socket, line, turn, &is_upgraded)).await {
                    return;
                }
            }
        };
        let ending = self.supervise(connection, |_| wind_down.notify_one(), line).await;
        if is_upgraded.load(Relaxed) {
            Box::pin(self.service.upgraded(socket, self.stopping())).await;
        } else if let Ending::StalledHead = ending {
            let advice = format!(
                "the request's head was not complete after {} ms; send it at once, and end it \
                 with an empty line",
                self.limits.read_timeout_ms
            );
            send_error(&mut socket, &Error::new(Reason::Stalled, advice)).await;
        }
    }

    /// Serves the requests that have come, and returns whether the connection is open for more.
    /// Hyper is given it only for that long, since its buffers are most of what a connection costs.
    async fn exchange(
        &self,
        socket: &SharedSocket<impl Io>,
        line: &Arc<Line>,
        turn: Turn,
        is_upgraded: &AtomicBool,
    ) -> bool {
        let first_turn = Mutex::new(Some(turn));
        let service = service_fn(|request| {
            let (mut origin, busy) = (Origin::on(line), line.busy());
            let first_turn = first_turn.lock().unwrap().take();
            async move {
                let _busy = busy;
                match first_turn {
                    Some(turn) => origin.turn = turn,
                    None => origin.take_turn().await,
                }
                let response = self.service.http(request, origin, socket.gone()).await;
                is_upgraded.store(response.status() == StatusCode::SWITCHING_PROTOCOLS, Relaxed);
                // A pipelined request has been waiting for this one, and not for us.
                line.arrival.advance_to(Instant::now());
                let is_last = *line.stopping.borrow() && !is_upgraded.load(Relaxed);
                Ok::<_, Infallible>(if is_last { http::closing(response) } else { response })
            }
            .boxed()
        });
        let mut connection = http1::Builder::new()
            .half_close(true)
            .auto_date_header(false)
            .max_buf_size(READ_BUFFER_BYTES)
            .serve_connection(TokioIo::new(socket), service);
        let is_idle = || line.activity().0 == Activity::Idle && !socket.is_backed_up();
        let is_open = poll_fn(|cx| {
            // Only in a second poll does hyper close a connection whose body was left unread.
            for _ in 0..2 {
                if connection.poll_unpin(cx).is_ready() {
                    return Poll::Ready(false);
                } else if !is_idle() {
                    return Poll::Pending;
                }
            }
            Poll::Ready(true)
        });
        let is_open = is_open.await;
        if is_open {
            socket.unread(&connection.into_parts().read_buf);
        }
        is_open
    }

    async fn converse_in_grpc(&self, socket: &mut impl Io, line: &Arc<Line>) {
        let service = service_fn(|request| {
            let busy = line.busy();
            self.service.clone().grpc(request, Origin::on(line)).map(move |response| {
                drop(busy);
                Ok::<_, Infallible>(response)
            })
        });
        let connection = http2::Builder::new(TokioExecutor::new())
            .auto_date_header(false)
            .max_concurrent_streams(STREAMS)
            // After a pause of ours, many calls may have been cancelled before we saw them. By
            // default twenty would close the connection, and take its live calls along.
            .max_pending_accept_reset_streams(STREAMS as usize)
            .serve_connection(TokioIo::new(socket), service);
        self.supervise(connection, |c| c.graceful_shutdown(), line).await;
    }

    async fn stopping(&self) {
        _ = self.stop.subscribe().wait_for(|&stopping| stopping).await;
    }

    /// Runs `connection` until it ends or has stood still for too long. `wind_down` asks it to
    /// finish what it has accepted and take no more.
    async fn supervise<C: Future>(
        &self,
        connection: C,
        wind_down: impl Fn(Pin<&mut C>),
        line: &Line,
    ) -> Ending {
        let patience = self.limits.read_timeout();
        let mut connection = pin!(connection);
        let opened = Instant::now();
        let mut stop = pin!(async {
            self.stopping().await;
            wait_for_requests(opened + FIRST_CALL).await;
        });
        loop {
            tokio::select! {
                biased;
                _ = &mut connection => return Ending::Closed,
                () = &mut stop => break,
                () = sleep(patience / 4) => {}
            }
            let crowded = self.places.available_permits() <= self.few_places;
            let idle_timeout = if crowded { patience } else { IDLE_TIMEOUT };
            match line.activity() {
                (Activity::ReadingHead, time) if time >= patience => return Ending::StalledHead,
                (Activity::Idle, time) if time >= idle_timeout => break,
                _ => {}
            }
        }
        wind_down(connection.as_mut());
        // Requests end by their deadlines, but a client that does not read could keep us forever.
        let wound_down = Instant::now();
        while timeout(LINGER, &mut connection).await.is_err() {
            let (activity, time) = line.activity();
            if !matches!(activity, Activity::Busy(_))
                && time.min(wound_down.elapsed()) >= 4 * LINGER
            {
                break;
            }
        }
        Ending::Closed
    }
}

/// Many new connections at once would hold up the requests that are under way, and would all be
/// served as late as the last of them.
async fn pace(accepted: u64) {
    if accepted.is_multiple_of(ACCEPTED_AT_ONCE) {
        tokio::task::yield_now().await;
    }
}

/// Makes room for `wanted` connections, and returns how many the system allows.
fn reserve_descriptors(any: &Listener, wanted: usize) -> usize {
    let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    let total = limit.min(wanted + SPARE_DESCRIPTORS);
    // Linux pauses a threaded process for milliseconds whenever its descriptor table doubles.
    // Opening the highest descriptor once grows it now, and not in the middle of a burst.
    let _ = rustix::io::fcntl_dupfd_cloexec(any, i32::try_from(total - 1).unwrap_or(0));
    wanted.min(total.saturating_sub(SPARE_DESCRIPTORS).max(total / 2))
}

/// A connection looks idle until its request has been read. After a pause of ours timers fire
/// before sockets are polled, so this yields as well: that polls them.
async fn wait_for_requests(until: Instant) {
    tokio::time::sleep_until(until.into()).await;
    tokio::task::yield_now().await;
}

/// Writes an error for a client whose request hyper never got to see.
async fn send_error(socket: &mut impl Io, error: &Error) {
    let (_, status, _) = error.reason.codes();
    let body = error.to_json();
    let response = format!(
        "HTTP/1.1 {status}\r\ncontent-type: application/json\r\ncontent-length: {}\r\n\
         connection: close\r\n\r\n{body}",
        body.len()
    );
    let _ = timeout(LINGER, socket.write_all(response.as_bytes())).await;
}

/// Discards what the client is still sending. Closing on unread bytes would reset the connection,
/// and the client would never learn that, say, its body was too large.
async fn linger(mut socket: impl Io) {
    let _ = socket.shutdown().await;
    let mut discarded = vec![0; 16 << 10];
    while let Ok(Ok(1..)) = timeout(LINGER, socket.read(&mut discarded)).await {
        tokio::task::yield_now().await;
    }
}
