//! Listening sockets, which know how long a connection has waited to be accepted.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::{self, UnixListener, UnixStream};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustix::net::sockopt::socket_peercred;
use rustix::net::{SocketFlags, acceptfrom_with};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::TcpSocket;

use super::arrival::ArrivalLog;
use super::reads::{Peer, ReadState};
use super::sys::{age_of_new, turn_on};
use super::{Socket, Writing};
use crate::runtime::register;
use crate::ticker::Ticker;

/// A dropped handshake costs its client a second. Linux trims this to `net.core.somaxconn`.
pub const BACKLOG: u32 = 65_535;
/// The kernel holds no more than this that it has yet to send. With megabytes there, a client that
/// reads slowly would look like one that does not read.
const UNSENT_BYTES: u32 = 256 << 10;
/// After this long a silence, the kernel asks whether a client's machine is still there.
const KEEPALIVE: Duration = Duration::from_secs(60);

pub struct Listener {
    fd: AsyncFd<OwnedFd>,
    /// Whether it serves only this user.
    is_private: bool,
    /// A Unix socket does not say how long a connection has waited, so we must know how long we were away.
    ticker: Option<Arc<Ticker>>,
    /// Since when connections may have been waiting. `None` while a task waits for one.
    unseen_since: Mutex<Option<Instant>>,
}

/// A port that is ours, but takes no connections yet.
pub struct Reserved(TcpSocket);

impl Reserved {
    /// Returns the address too, which differs if its port was 0.
    pub fn tcp(address: SocketAddr) -> io::Result<(Self, SocketAddr)> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        // Connections inherit all of these. Nagle's algorithm and a delayed acknowledgement would
        // hold a response for 40 ms. Without stamps, bytes count as having come when they are read.
        socket.set_nodelay(true)?;
        turn_on(socket.as_fd(), libc::SOL_SOCKET, libc::SO_TIMESTAMPNS);
        turn_on(socket.as_fd(), libc::SOL_TCP, libc::TCP_INQ);
        SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
        _ = SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES);
        socket.bind(address)?;
        let address = socket.local_addr()?;
        Ok((Self(socket), address))
    }

    /// Call it only when about to serve, since a request's time runs while it waits to be accepted.
    pub fn listen(self) -> io::Result<Listener> {
        let fd = register(self.0.listen(BACKLOG)?.into_std()?.into(), Interest::READABLE)?;
        Ok(Listener { fd, is_private: false, ticker: None, unseen_since: Mutex::default() })
    }
}

impl Listener {
    pub fn tcp(address: SocketAddr) -> io::Result<(Self, SocketAddr)> {
        let (reserved, address) = Reserved::tcp(address)?;
        Ok((reserved.listen()?, address))
    }

    /// `@NAME` is an abstract socket. It has no file, whose permissions would keep other users out,
    /// so we do.
    pub fn unix(path: &str) -> io::Result<Self> {
        let listener = if let Some(name) = path.strip_prefix('@') {
            UnixListener::bind_addr(&net::SocketAddr::from_abstract_name(name)?)?
        } else {
            // One that was killed leaves its socket behind.
            let refused = |error: io::Error| error.kind() == ErrorKind::ConnectionRefused;
            let is_socket = std::fs::metadata(path).is_ok_and(|it| it.file_type().is_socket());
            if is_socket && UnixStream::connect(path).is_err_and(refused) {
                std::fs::remove_file(path)?;
            }
            UnixListener::bind(path)?
        };
        listener.set_nonblocking(true)?;
        let fd = register(listener.into(), Interest::READABLE)?;
        let (ticker, unseen_since) = (Some(Ticker::shared()), Mutex::new(Some(Instant::now())));
        Ok(Self { fd, is_private: path.starts_with('@'), ticker, unseen_since })
    }

    pub(crate) async fn accept(&self) -> io::Result<Socket> {
        loop {
            let ready = poll_fn(|cx| {
                let ready = self.fd.poll_read_ready(cx);
                if ready.is_pending() {
                    *self.unseen_since.lock().unwrap() = None;
                }
                ready
            });
            let mut ready = ready.await?;
            if let Ok(accepted) = ready.try_io(|_| self.accept_waiting()) {
                return accepted;
            }
        }
    }

    /// Asks the kernel, which may have connections that tokio has not heard of yet.
    pub(crate) fn accept_waiting(&self) -> io::Result<Socket> {
        let (fd, from) = acceptfrom_with(&self.fd, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC)?;
        let from = from.and_then(|it| SocketAddr::try_from(it).ok());
        if self.is_private && socket_peercred(&fd)?.uid != rustix::process::geteuid() {
            return Err(ErrorKind::ConnectionAborted.into());
        }
        let fd = register(fd, Interest::READABLE | Interest::WRITABLE)?;
        let now = Instant::now();
        let opened = match &self.ticker {
            Some(it) => *self.unseen_since.lock().unwrap().get_or_insert(it.last()),
            None => now.checked_sub(age_of_new(fd.as_fd())).unwrap_or(now),
        };
        Ok(Socket {
            fd: fd.into(),
            reads: Arc::new(ReadState::new(from.map(|it| Peer::at(it.ip())).unwrap_or_default())),
            arrivals: ArrivalLog::new(opened),
            is_tcp: self.ticker.is_none(),
            writing: Writing::Free,
            has_encrypted: false,
        })
    }
}
