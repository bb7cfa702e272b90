//! Clients' sockets, which know when their bytes reached this machine.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::{self, UnixListener, UnixStream};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::{Duration, Instant, SystemTime};

use nix::libc;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use rustix::net::sockopt::socket_peercred;
use rustix::net::{RecvFlags, Shutdown, SocketFlags, acceptfrom_with};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, Ready};
use tokio::net::TcpSocket;

use crate::arrival::{Arrival, Ledger, Pulse};
use crate::records::{ENCRYPTED, Records};
use crate::rota::Peer;
use crate::runtime::register;

/// A dropped handshake costs its client a second. Linux trims this to `net.core.somaxconn`.
pub const BACKLOG: u32 = 65_535;
/// Room for one timestamp and its header.
const CONTROL_BYTES: usize = 64;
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
    pulse: Option<Arc<Pulse>>,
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
        _ = setsockopt(&socket, sockopt::ReceiveTimestampns, &true);
        SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
        _ = SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES);
        socket.bind(address)?;
        let address = socket.local_addr()?;
        Ok((Self(socket), address))
    }

    /// Call it only when about to serve, since a request's time runs while it waits to be accepted.
    pub fn listen(self) -> io::Result<Listener> {
        let fd = register(self.0.listen(BACKLOG)?.into_std()?.into(), Interest::READABLE)?;
        Ok(Listener { fd, is_private: false, pulse: None, unseen_since: Mutex::default() })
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
        let (pulse, unseen_since) = (Some(Pulse::shared()), Mutex::new(Some(Instant::now())));
        Ok(Self { fd, is_private: path.starts_with('@'), pulse, unseen_since })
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
        let (fd, from) = acceptfrom_with(self, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC)?;
        let from = from.and_then(|it| SocketAddr::try_from(it).ok());
        if self.is_private && socket_peercred(&fd)?.uid != rustix::process::geteuid() {
            return Err(ErrorKind::ConnectionAborted.into());
        }
        let fd = register(fd, Interest::READABLE | Interest::WRITABLE)?;
        let now = Instant::now();
        let opened = match &self.pulse {
            Some(pulse) => *self.unseen_since.lock().unwrap().get_or_insert_with(|| pulse.last()),
            None => now.checked_sub(age_of_new(fd.as_fd())).unwrap_or(now),
        };
        let intake = Arc::new(Intake {
            peer: from.map(|it| Peer::at(it.ip())).unwrap_or_default(),
            reads: Mutex::new(Reads { last: Arrival::at(now), turn: None }),
            records: Mutex::default(),
        });
        Ok(Socket {
            fd,
            intake,
            ledger: Ledger::new(opened),
            writing: Writing::Free,
            has_encrypted: false,
        })
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_fd()
    }
}

/// What a socket shares with those who read it through TLS and hyper.
pub(crate) struct Intake {
    pub peer: Peer,
    reads: Mutex<Reads>,
    /// For HTTP/1 in TLS, the only kind whose stamps we believe and whose bytes we do not all see.
    records: Mutex<Option<Records>>,
}

#[derive(Clone, Copy)]
struct Reads {
    last: Arrival,
    /// For a connection that reads in turns: how much more it may, and whether it has read in this one.
    turn: Option<(usize, bool)>,
}

impl Intake {
    /// When the bytes of the last read came, or those of the last turn.
    pub fn last(&self) -> Arrival {
        self.reads.lock().unwrap().last
    }

    /// Hyper would read all that there is before it tells of any call, and [`last`](Self::last)
    /// would then be about other bytes. So a gRPC connection reads in turns, each of which ends once
    /// it has this many `bytes`.
    pub fn begin_turn(&self, bytes: usize) {
        self.reads.lock().unwrap().turn = Some((bytes, false));
    }

    /// Without this, a read after the last turn would wait for the next for ever, and spin.
    pub fn end_turns(&self) {
        self.reads.lock().unwrap().turn = None;
    }

    /// When the bytes came that `read` takes. They do not count as read until they are [noted](Self::note).
    pub fn aside(&self, read: impl FnOnce()) -> Arrival {
        let before = *self.reads.lock().unwrap();
        self.begin_turn(usize::MAX);
        read();
        std::mem::replace(&mut *self.reads.lock().unwrap(), before).last
    }

    pub fn follow_records(&self) {
        *self.records.lock().unwrap() = Some(Records::default());
    }

    /// Gives `None` if they are not followed.
    pub fn with_records<T>(&self, work: impl FnOnce(&mut Records) -> T) -> Option<T> {
        self.records.lock().unwrap().as_mut().map(work)
    }

    pub fn left_in_turn(&self) -> Option<usize> {
        self.reads.lock().unwrap().turn.map(|(left, _)| left)
    }

    pub fn note(&self, mut arrival: Arrival, bytes: usize) {
        let Reads { last, turn } = &mut *self.reads.lock().unwrap();
        if let Some((left, has_read)) = turn {
            *left = left.saturating_sub(bytes);
            if std::mem::replace(has_read, true) {
                arrival.earliest = arrival.earliest.min(last.earliest);
            }
        }
        *last = arrival;
    }
}

pub struct Socket {
    fd: AsyncFd<OwnedFd>,
    pub(crate) intake: Arc<Intake>,
    ledger: Ledger,
    writing: Writing,
    /// Its last write looked like it held an encrypted TLS record.
    has_encrypted: bool,
}

/// A gRPC client that takes no responses is not read either, or hyper would queue ever more of them.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Writing {
    Free,
    Blocked,
    /// It has been read once since, and may not be again until a write succeeds.
    Stuck,
}

impl Socket {
    pub(crate) fn unseen_since(&self) -> Instant {
        self.ledger.unseen_since()
    }

    /// Its reader runs on another thread, of which our pulse proves nothing.
    pub(crate) fn waits_elsewhere(&mut self) {
        self.ledger.forget_awaiting();
    }

    pub(crate) fn has_encrypted(&self) -> bool {
        self.has_encrypted
    }

    /// The start of what has come, which is left unread.
    pub(crate) fn peek<'a>(&self, buffer: &'a mut [MaybeUninit<u8>]) -> &'a [u8] {
        rustix::net::recv(&self.fd, buffer, RecvFlags::PEEK).map_or(&[], |((bytes, _), _)| bytes)
    }

    pub async fn first_byte(&self) -> io::Result<u8> {
        let mut byte = [0];
        let peek = |fd: &OwnedFd| Ok(rustix::net::recv(fd, &mut byte[..], RecvFlags::PEEK)?);
        self.fd.async_io(Interest::READABLE, peek).await?;
        Ok(byte[0])
    }

    /// The bytes read, and the kernel's stamp on the last of them.
    fn receive(&self, buffer: &mut [u8]) -> io::Result<(usize, Option<Instant>)> {
        let (mut buffers, mut control) = ([IoSliceMut::new(buffer)], [0; CONTROL_BYTES]);
        let (fd, flags) = (self.fd.as_raw_fd(), MsgFlags::empty());
        let received = recvmsg::<()>(fd, &mut buffers, Some(&mut control), flags)?;
        // The kernel's stamp is by the wall clock, so we trust it only for this short wait.
        let waited = received.cmsgs()?.find_map(|message| match message {
            ControlMessageOwned::ScmTimestampns(stamp) => {
                (SystemTime::UNIX_EPOCH + stamp.into()).elapsed().ok()
            }
            _ => None,
        });
        Ok((received.bytes, waited.and_then(|it| Instant::now().checked_sub(it))))
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        loop {
            let Poll::Ready(mut ready) = this.fd.poll_read_ready(cx)? else {
                this.ledger.await_bytes();
                return Poll::Pending;
            };
            this.ledger.stop_awaiting();
            match (this.intake.left_in_turn(), this.writing) {
                (None, _) | (Some(1..), Writing::Free) => {}
                (_, Writing::Stuck) => return Poll::Pending,
                (Some(1..), Writing::Blocked) => this.writing = Writing::Stuck,
                (Some(0), _) => {
                    cx.waker().wake_by_ref();
                    return Poll::Pending;
                }
            }
            let (before, room) = (Instant::now(), buf.remaining().min(this.ledger.of_one_age()));
            let Ok(received) = ready.try_io(|_| this.receive(buf.initialize_unfilled_to(room)))
            else {
                this.ledger.mark(0, before);
                continue;
            };
            let (bytes, stamp) = received?;
            // Newer bytes must not share a turn with these.
            let spent = if room < buf.remaining() && bytes == room { usize::MAX } else { bytes };
            let arrival = this.ledger.take(bytes, stamp);
            this.intake.note(arrival, spent);
            let read = buf.initialize_unfilled_to(bytes);
            this.intake.with_records(|records| records.follow(read));
            // A short read has emptied the socket. Telling tokio so saves the read that would find
            // nothing.
            if 0 < bytes && bytes < room {
                ready.clear_ready_matching(Ready::READABLE);
                this.ledger.mark(0, before);
            } else if let Ok(waiting) = rustix::io::ioctl_fionread(&this.fd) {
                this.ledger.mark(waiting, before);
            }
            buf.advance(bytes);
            return Poll::Ready(Ok(()));
        }
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        loop {
            let Poll::Ready(mut ready) = this.fd.poll_write_ready(cx)? else {
                if this.writing == Writing::Free {
                    this.writing = Writing::Blocked;
                }
                return Poll::Pending;
            };
            if let Ok(written) = ready.try_io(|fd| Ok(rustix::io::writev(fd, bufs)?)) {
                this.has_encrypted = bufs.iter().any(|it| it.first() == Some(&ENCRYPTED));
                if std::mem::replace(&mut this.writing, Writing::Free) == Writing::Stuck {
                    cx.waker().wake_by_ref();
                }
                return Poll::Ready(written);
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(rustix::net::shutdown(&self.fd, Shutdown::Write)?))
    }
}

/// How long ago a TCP connection was opened, if we have sent nothing on it. Zero for any other socket.
#[expect(unsafe_code, reason = "no crate of ours has a safe binding for `TCP_INFO`")]
fn age_of_new(socket: BorrowedFd) -> Duration {
    let (fd, mut size) = (socket.as_raw_fd(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: it is all integers, and the kernel writes no more than `size` bytes of it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(fd, libc::SOL_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut size);
        info
    };
    Duration::from_millis(info.tcpi_last_data_sent.into())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use tokio::io::AsyncReadExt;

    use super::*;

    const PAUSE: Duration = Duration::from_millis(150);

    #[tokio::test]
    async fn all_that_came_in_a_pause_counts_from_its_start_however_late_it_is_accepted_or_read() {
        for is_accepted_first in [true, false] {
            let (listener, address) = Listener::tcp(([127, 0, 0, 1], 0).into()).unwrap();
            let mut client = std::net::TcpStream::connect(address).unwrap();
            let accept = async || listener.accept().await.unwrap();
            let accepted = if is_accepted_first { Some(accept().await) } else { None };
            std::thread::sleep(PAUSE);
            let woke = Instant::now();
            client.write_all(b"abc").unwrap();
            let mut socket = if let Some(socket) = accepted { socket } else { accept().await };
            for _ in 0..3 {
                socket.read_u8().await.unwrap();
                assert!(socket.intake.last().earliest < woke - PAUSE / 2);
                tokio::time::sleep(PAUSE / 8).await;
            }
        }
    }

    /// Sends a byte at the start of a `pause` and one at its end, and reads the first.
    async fn after_a_pause(pause: Duration) -> (std::net::TcpStream, Socket, Instant) {
        let (listener, address) = Listener::tcp(([127, 0, 0, 1], 0).into()).unwrap();
        let mut client = std::net::TcpStream::connect(address).unwrap();
        client.set_nodelay(true).unwrap();
        let mut socket = listener.accept().await.unwrap();
        tokio::time::timeout(PAUSE / 8, socket.read_u8()).await.unwrap_err();
        client.write_all(b"a").unwrap();
        let sent = Instant::now();
        std::thread::sleep(pause);
        client.write_all(b"bc").unwrap();
        socket.read_exact(&mut [0; 2]).await.unwrap();
        (client, socket, sent)
    }

    #[tokio::test]
    async fn a_short_pause_counts_too() {
        let (_client, socket, sent) = after_a_pause(Duration::from_millis(5)).await;
        assert!(socket.intake.last().earliest <= sent);
    }

    #[tokio::test]
    async fn what_comes_after_a_pause_does_not_count_from_its_start_though_a_backlog_is_unread() {
        let (mut client, mut socket, sent) = after_a_pause(PAUSE).await;
        client.write_all(b"d").unwrap();
        let mut bytes = Vec::new();
        while !bytes.ends_with(b"d") {
            socket.read_buf(&mut bytes).await.unwrap();
        }
        assert!(socket.intake.last().earliest >= sent + PAUSE);
    }
}
