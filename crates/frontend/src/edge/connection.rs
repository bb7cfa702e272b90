//! Accepts clients' connections, and ends each one without losing a response.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustix::process::{Resource, getrlimit};
use tailcut_secure::EdgeTls;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use super::activity::{Activity, Observer, State, Watched};
use super::arrival::{Arrival, Stamped, stamp_packets};
use super::error::{Error, Reason};
use super::hangup::SharedSocket;
use super::protocol::Protocol;
use super::{Edge, grpc, http, relay};
use crate::runtime;

/// A dropped handshake costs its client a second. Linux trims this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;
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

/// A client's connection, with or without TLS.
trait Socket: AsyncRead + AsyncWrite + Unpin {}
impl<S: AsyncRead + AsyncWrite + Unpin> Socket for S {}

/// Binds a listener that can take a burst of new connections.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    stamp_packets(&socket);
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Makes room for `wanted` connections, and returns how many the system allows.
pub fn reserve_descriptors(any: &TcpListener, wanted: usize) -> usize {
    tailcut_wire::raise_open_file_limit();
    let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    let total = limit.min(wanted + SPARE_DESCRIPTORS);
    // Linux pauses a threaded process for milliseconds whenever its descriptor table doubles.
    // Opening the highest descriptor once grows it now, and not in the middle of a burst.
    let _ = rustix::io::fcntl_dupfd_cloexec(any, i32::try_from(total - 1).unwrap_or(0));
    wanted.min(total.saturating_sub(SPARE_DESCRIPTORS).max(total / 2))
}

#[derive(Clone)]
pub struct Acceptor {
    edge: Arc<Edge>,
    places: Arc<Semaphore>,
    /// With no more places than this left, idle connections give theirs up.
    few_places: usize,
    turning_away: Arc<Semaphore>,
    stopping: watch::Receiver<bool>,
}

enum Ending {
    Closed,
    StalledHead,
}

impl Acceptor {
    pub fn new(edge: Arc<Edge>, connections: usize, stopping: watch::Receiver<bool>) -> Self {
        Self {
            edge,
            places: Arc::new(Semaphore::new(connections)),
            few_places: connections / 16,
            turning_away: Arc::new(Semaphore::new(TURNED_AWAY_AT_ONCE)),
            stopping,
        }
    }

    pub async fn run(&self, listener: &TcpListener, protocol: Protocol) {
        loop {
            match listener.accept().await {
                Ok((socket, _)) => self.admit(socket, protocol),
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(Duration::from_millis(50)).await;
                }
            }
        }
    }

    /// Stops listening. Connections that wait in the backlog may hold requests, so they are served.
    pub fn close(&self, listener: TcpListener, protocol: Protocol) {
        // Ask the kernel: tokio may not have heard of them yet.
        let Ok(listener) = listener.into_std() else { return };
        for socket in listener.incoming().take(BACKLOG as usize).map_while(Result::ok) {
            match socket.set_nonblocking(true).and_then(|()| TcpStream::from_std(socket)) {
                Ok(socket) => self.admit(socket, protocol),
                Err(error) => tracing::warn!("cannot accept a connection: {error}"),
            }
        }
    }

    fn admit(&self, socket: TcpStream, protocol: Protocol) {
        // Nagle's algorithm and a delayed acknowledgement would hold a response for 40 ms.
        let _ = socket.set_nodelay(true);
        let Ok(place) = self.places.clone().try_acquire_owned() else {
            return self.turn_away(socket, protocol);
        };
        let this = self.clone();
        tokio::spawn(async move {
            let (socket, arrival) = Stamped::new(socket);
            match this.edge.access.tls(protocol).cloned() {
                None => this.serve(socket, &arrival, protocol).await,
                Some(tls) => Box::pin(this.serve_tls(socket, &arrival, protocol, tls)).await,
            }
            drop(place);
        });
    }

    async fn serve_tls(
        &self,
        mut socket: Stamped,
        arrival: &Arrival,
        protocol: Protocol,
        tls: EdgeTls,
    ) {
        let handshake = async move {
            let mut first = [0];
            socket.peek(&mut first).await.ok()?;
            if first != [TLS_HANDSHAKE] && matches!(protocol, Protocol::Http) {
                let error = Error::bad_input("this port speaks TLS; use https://");
                send_error(&mut socket, &error).await;
                linger(socket).await;
                return None;
            }
            tls.accept(socket).await.inspect_err(|error| tracing::debug!("no TLS: {error}")).ok()
        };
        // A drain waits for this too: the client has a request ready, and cannot send it sooner.
        let handshake = timeout(self.edge.settings.read_timeout(), handshake);
        if let Ok(Ok(Some(socket))) = runtime::handshakes().spawn(handshake).await {
            self.serve(socket, arrival, protocol).await;
        }
    }

    async fn serve(&self, mut socket: impl Socket, arrival: &Arrival, protocol: Protocol) {
        match protocol {
            Protocol::Http => self.serve_http(&mut socket, arrival).await,
            // Boxed, or every HTTP connection would pay for HTTP/2's far larger state.
            Protocol::Grpc => Box::pin(self.serve_grpc(&mut socket, arrival)).await,
        }
        let _ = timeout(self.edge.settings.read_timeout(), linger(socket)).await;
    }

    /// A gRPC or TLS client is only hung up on. gRPC reports that as `UNAVAILABLE`.
    fn turn_away(&self, mut socket: TcpStream, protocol: Protocol) {
        let turn = self.turning_away.clone().try_acquire_owned();
        let (Protocol::Http, None, Ok(turn)) = (protocol, self.edge.access.tls(protocol), turn)
        else {
            return;
        };
        let error = Error::overloaded(
            "this frontend has no room for another connection; reuse connections, \
             or raise `--max-connections`",
        );
        tokio::spawn(async move {
            send_error(&mut socket, &error).await;
            let _ = timeout(LINGER, linger(socket)).await;
            drop(turn);
        });
    }

    async fn serve_http(&self, socket: &mut impl Socket, arrival: &Arrival) {
        let activity = Arc::new(Activity::default());
        let shared = &SharedSocket::new(socket);
        let mut socket = shared;
        let is_proxy = &AtomicBool::new(false);
        let service = service_fn(|request| {
            let (arrived, busy) = (arrival.get(), activity.start_request());
            async move {
                let _busy = busy;
                if let Some(response) = relay::upgrade(&request) {
                    is_proxy.store(true, Relaxed);
                    return Ok(response);
                }
                let mut response =
                    http::handle(&self.edge, request, arrived, arrival, shared.gone()).await;
                // A pipelined request has been waiting for this one, and not for us.
                arrival.advance_to(Instant::now());
                if self.edge.draining.load(Relaxed) {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                Ok::<_, Infallible>(response)
            }
        });
        let connection = http1::Builder::new()
            .half_close(true)
            .auto_date_header(false)
            .max_buf_size(READ_BUFFER_BYTES)
            .serve_connection(
                TokioIo::new(Watched { socket: &mut socket, activity: &activity }),
                service,
            );
        let ending = self.supervise(connection, |c| c.graceful_shutdown(), &activity).await;
        if is_proxy.load(Relaxed) {
            let mut stopping = self.stopping.clone();
            let stop = async move { _ = stopping.wait_for(|&stopping| stopping).await };
            Box::pin(relay::serve(&self.edge, socket, stop)).await;
        } else if let Ending::StalledHead = ending {
            let advice = format!(
                "the request's head was not complete after {} ms; send it at once, and end it \
                 with an empty line",
                self.edge.settings.read_timeout_ms
            );
            send_error(&mut socket, &Error::new(Reason::Stalled, advice)).await;
        }
    }

    async fn serve_grpc(&self, socket: &mut impl Socket, arrival: &Arrival) {
        let activity = Arc::new(Activity::default());
        let service = service_fn(|mut request| {
            let (arrived, busy) = (arrival.get(), activity.start_request());
            if grpc::is_stream(&request) {
                let (_busy, stopping) = (activity.start_request().into(), self.stopping.clone());
                request.extensions_mut().insert(grpc::StreamContext { _busy, stopping });
            }
            let (edge, arrival) = (self.edge.clone(), arrival.clone());
            async move {
                let _busy = busy;
                Ok::<_, Infallible>(grpc::handle(&edge, request, arrived, &arrival).await)
            }
        });
        let connection = http2::Builder::new(TokioExecutor::new())
            .auto_date_header(false)
            .max_concurrent_streams(STREAMS)
            // After a pause of ours, many calls may have been cancelled before we saw them. By
            // default twenty would close the connection, and take its live calls along.
            .max_pending_accept_reset_streams(STREAMS as usize)
            .serve_connection(TokioIo::new(socket), service);
        self.supervise(connection, |c| c.graceful_shutdown(), &activity).await;
    }

    /// Runs `connection` until it ends or has stood still for too long. `wind_down` asks it to
    /// finish what it has accepted and take no more.
    async fn supervise<C: Future>(
        &self,
        connection: C,
        wind_down: impl Fn(Pin<&mut C>),
        activity: &Activity,
    ) -> Ending {
        let patience = self.edge.settings.read_timeout();
        let mut connection = pin!(connection);
        let mut observer = Observer::new();
        let (mut stopping, opened) = (self.stopping.clone(), Instant::now());
        let mut stop = pin!(async {
            _ = stopping.wait_for(|&stopping| stopping).await;
            super::wait_for_requests(opened + FIRST_CALL).await;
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
            match observer.look(activity) {
                (State::ReadingHead, time) if time >= patience => return Ending::StalledHead,
                (State::Idle, time) if time >= idle_timeout => break,
                _ => {}
            }
        }
        wind_down(connection.as_mut());
        // Requests end by their deadlines, but a client that does not read could keep us forever.
        let mut observer = Observer::new();
        while timeout(LINGER, &mut connection).await.is_err() {
            let (state, time) = observer.look(activity);
            if state != State::Busy && time >= 4 * LINGER {
                break;
            }
        }
        Ending::Closed
    }
}

/// Writes an error for a client whose request hyper never got to see.
async fn send_error(socket: &mut impl Socket, error: &Error) {
    let (status, _) = error.reason.statuses();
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
async fn linger(mut socket: impl Socket) {
    let _ = socket.shutdown().await;
    let mut discarded = vec![0; 16 << 10];
    while let Ok(Ok(1..)) = timeout(LINGER, socket.read(&mut discarded)).await {
        tokio::task::yield_now().await;
    }
}
