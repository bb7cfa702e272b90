//! Clients' sockets, which know when their bytes reached this machine.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::{self, UnixListener, UnixStream};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant, SystemTime};

use nix::libc;
use nix::sys::socket::{setsockopt, sockopt};
use rustix::net::sockopt::socket_peercred;
use rustix::net::{RecvFlags, Shutdown, SocketFlags, acceptfrom_with};
use socket2::{SockRef, TcpKeepalive};
use tailcut_secure::TlsStream;
use tokio::io::unix::{AsyncFd, AsyncFdReadyGuard};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, Ready};
use tokio::net::TcpSocket;

use crate::arrival::{Arrival, ArrivalLog, FastTicks, Ticker};
use crate::records::{ENCRYPTED, Records};
use crate::rota::Peer;
use crate::runtime::register;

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
    ticker: Option<FastTicks>,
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
        tell_of_unread_bytes(socket.as_fd());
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
        let (ticker, unseen_since) = (Some(FastTicks::new()), Mutex::new(Some(Instant::now())));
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
        let (fd, from) = acceptfrom_with(self, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC)?;
        let from = from.and_then(|it| SocketAddr::try_from(it).ok());
        if self.is_private && socket_peercred(&fd)?.uid != rustix::process::geteuid() {
            return Err(ErrorKind::ConnectionAborted.into());
        }
        let fd = register(fd, Interest::READABLE | Interest::WRITABLE)?;
        let now = Instant::now();
        let opened = match &self.ticker {
            Some(_) => *self.unseen_since.lock().unwrap().get_or_insert(Ticker::shared().last()),
            None => now.checked_sub(age_of_new(fd.as_fd())).unwrap_or(now),
        };
        let reads = Arc::new(ReadState {
            peer: from.map(|it| Peer::at(it.ip())).unwrap_or_default(),
            reads: Mutex::new(Reads { last: Arrival::at(now), turn: None }),
            records: Mutex::default(),
            stamps: Mutex::new(Stamps::Untried(FastTicks::new())),
        });
        Ok(Socket {
            fd,
            reads,
            arrivals: ArrivalLog::new(opened),
            is_tcp: self.ticker.is_none(),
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

/// What a socket shares with those who read it through TLS.
pub(crate) struct ReadState {
    pub peer: Peer,
    reads: Mutex<Reads>,
    /// For HTTP/1 in TLS, the only kind whose stamps we believe and whose bytes we do not all see.
    records: Mutex<Option<Records>>,
    stamps: Mutex<Stamps>,
}

/// Whether the kernel's stamps tell when a connection's requests came.
#[expect(dead_code, reason = "they are only held")]
enum Stamps {
    Untried(FastTicks),
    Suffice,
    FallShort(FastTicks),
}

#[derive(Clone, Copy)]
struct Reads {
    last: Arrival,
    /// For a connection that reads in turns: how much more it may, and whether it has read in this one.
    turn: Option<(usize, bool)>,
}

impl ReadState {
    /// When the bytes of the last read came, or those of the last turn.
    pub fn last(&self) -> Arrival {
        self.reads.lock().unwrap().last
    }

    /// One request that has no stamp of its own makes the ticker fast for the connection's life.
    pub fn note_request(&self, has_own_stamp: bool) {
        let stamps = &mut *self.stamps.lock().unwrap();
        match stamps {
            Stamps::FallShort(_) => {}
            _ if has_own_stamp => *stamps = Stamps::Suffice,
            _ => *stamps = Stamps::FallShort(FastTicks::new()),
        }
    }

    /// One that has been open for a while is taken to send one request at a time, until it does not.
    pub fn note_silence(&self) {
        self.note_request(true);
    }

    /// `h2` would read all that there is before it tells of any call, and [`last`](Self::last)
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
    pub(crate) reads: Arc<ReadState>,
    arrivals: ArrivalLog,
    is_tcp: bool,
    writing: Writing,
    /// Its last write looked like it held an encrypted TLS record.
    has_encrypted: bool,
}

/// A gRPC client that takes no responses is not read either, or `h2` would queue ever more of them.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Writing {
    Free,
    Blocked,
    /// It has been read once since, and may not be again until a write succeeds.
    Stuck,
}

impl Socket {
    pub(crate) fn unseen_since(&self) -> Instant {
        self.arrivals.unseen_since()
    }

    /// Its reader runs on another thread, of which our ticker proves nothing.
    pub(crate) fn waits_elsewhere(&mut self) {
        self.arrivals.forget_awaiting();
    }

    pub(crate) fn has_encrypted(&self) -> bool {
        self.has_encrypted
    }

    /// The start of what has come, which is left unread.
    pub(crate) fn peek<'a>(&self, buffer: &'a mut [MaybeUninit<u8>]) -> &'a [u8] {
        rustix::net::recv(&self.fd, buffer, RecvFlags::PEEK).map_or(&[], |((bytes, _), _)| bytes)
    }

    /// As [`peek`](Self::peek), once anything has come, and with when it did.
    pub(crate) fn poll_peek(
        &mut self,
        cx: &mut Context,
        buf: &mut ReadBuf,
    ) -> Poll<io::Result<Arrival>> {
        loop {
            let mut ready = ready!(poll_readable(&self.fd, &mut self.arrivals, cx))?;
            let (before, room) = (Instant::now(), buf.remaining());
            let peek =
                |fd: &AsyncFd<OwnedFd>| receive(fd.as_fd(), self.is_tcp, buf, room, libc::MSG_PEEK);
            match ready.try_io(peek) {
                Ok(received) => return Poll::Ready(Ok(self.arrivals.take(0, received?.stamp))),
                Err(_) => self.arrivals.mark(0, before),
            }
        }
    }

    pub async fn first_byte(&self) -> io::Result<u8> {
        let mut byte = [0];
        let peek = |fd: &OwnedFd| Ok(rustix::net::recv(fd, &mut byte[..], RecvFlags::PEEK)?);
        self.fd.async_io(Interest::READABLE, peek).await?;
        Ok(byte[0])
    }
}

fn poll_readable<'a>(
    fd: &'a AsyncFd<OwnedFd>,
    arrivals: &mut ArrivalLog,
    cx: &mut Context,
) -> Poll<io::Result<AsyncFdReadyGuard<'a, OwnedFd>>> {
    let ready = fd.poll_read_ready(cx);
    if ready.is_ready() {
        arrivals.stop_awaiting()
    } else {
        arrivals.await_bytes()
    }
    ready
}

/// A connection, with or without TLS.
pub trait Io: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Io for S {}

/// One that a client has opened.
pub(crate) trait ClientIo: Io {
    fn plain(&mut self) -> Option<&mut Socket> {
        None
    }
}

impl ClientIo for TlsStream<Socket> {}

impl ClientIo for Box<Socket> {
    fn plain(&mut self) -> Option<&mut Socket> {
        Some(self)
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
            let mut ready = ready!(poll_readable(&this.fd, &mut this.arrivals, cx))?;
            match (this.reads.left_in_turn(), this.writing) {
                (None, _) | (Some(1..), Writing::Free) => {}
                (_, Writing::Stuck) => return Poll::Pending,
                (Some(1..), Writing::Blocked) => this.writing = Writing::Stuck,
                (Some(0), _) => {
                    cx.waker().wake_by_ref();
                    return Poll::Pending;
                }
            }
            let (before, room) = (Instant::now(), buf.remaining().min(this.arrivals.of_one_age()));
            let (start, is_limited) = (buf.filled().len(), room < buf.remaining());
            let Ok(received) = ready.try_io(|fd| receive(fd.as_fd(), this.is_tcp, buf, room, 0))
            else {
                this.arrivals.mark(0, before);
                continue;
            };
            let (Received { stamp, unread }, read) = (received?, &buf.filled()[start..]);
            let is_full = read.len() == room;
            // Newer bytes must not share a turn with these.
            let spent = if is_limited && is_full { usize::MAX } else { read.len() };
            this.reads.note(this.arrivals.take(read.len(), stamp), spent);
            this.reads.with_records(|records| records.follow(read));
            let ask = || unread.or_else(|| rustix::io::ioctl_fionread(&this.fd).ok());
            if let Some(unread) = if is_full { ask() } else { Some(0) } {
                this.arrivals.mark(unread, before);
                // Telling tokio that the socket is empty saves the read that would find nothing.
                if unread == 0 && !read.is_empty() {
                    ready.clear_ready_matching(Ready::READABLE);
                }
            }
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

/// What the kernel says with a read, on a TCP socket.
#[derive(Default)]
struct Received {
    /// When the last of the bytes came.
    stamp: Option<Instant>,
    unread: Option<u64>,
}

#[expect(unsafe_code, reason = "no crate of ours has a safe binding for `TCP_INQ`")]
fn tell_of_unread_bytes(socket: BorrowedFd) {
    let (on, size): (libc::c_int, _) = (1, size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the kernel reads `size` bytes of `on`.
    unsafe {
        let on = (&raw const on).cast();
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INQ, on, size);
    }
}

/// Reads at most `room` bytes. A Unix socket gets no room for messages, which could bring descriptors.
#[expect(unsafe_code, reason = "the safe bindings would have us zero the buffer before each read")]
fn receive(
    socket: BorrowedFd,
    is_tcp: bool,
    buf: &mut ReadBuf,
    room: usize,
    flags: libc::c_int,
) -> io::Result<Received> {
    let (mut control, mut received) = ([0_u64; 8], Received::default());
    // SAFETY: the kernel writes no more than `room` bytes of `buf`, says how many, and leaves whole
    // messages in `control`, each with the type that its name stands for.
    unsafe {
        let unfilled = &mut buf.unfilled_mut()[..room];
        let mut slice = libc::iovec { iov_base: unfilled.as_mut_ptr().cast(), iov_len: room };
        let mut header: libc::msghdr = std::mem::zeroed();
        (header.msg_iov, header.msg_iovlen) = (&raw mut slice, 1);
        header.msg_control = control.as_mut_ptr().cast();
        header.msg_controllen = if is_tcp { size_of_val(&control) as _ } else { 0 };
        let read = libc::recvmsg(socket.as_raw_fd(), &raw mut header, flags);
        let read = usize::try_from(read).map_err(|_| io::Error::last_os_error())?;
        buf.assume_init(read);
        buf.advance(read);
        let mut next = libc::CMSG_FIRSTHDR(&header);
        while let Some(message) = next.as_ref() {
            let data = libc::CMSG_DATA(next);
            match (message.cmsg_level, message.cmsg_type) {
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                    let time = data.cast::<libc::timespec>().read_unaligned();
                    let time = Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
                    // It is by the wall clock, so we trust it only for this short wait.
                    let waited = (SystemTime::UNIX_EPOCH + time).elapsed().ok();
                    received.stamp = waited.and_then(|it| Instant::now().checked_sub(it));
                }
                (libc::SOL_TCP, libc::TCP_CM_INQ) => {
                    received.unread = Some(data.cast::<u32>().read_unaligned().into());
                }
                _ => {}
            }
            next = libc::CMSG_NXTHDR(&header, next);
        }
    }
    Ok(received)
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
                assert!(socket.reads.last().earliest < woke - PAUSE / 2);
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
        assert!(socket.reads.last().earliest <= sent);
    }

    #[tokio::test]
    async fn what_comes_after_a_pause_does_not_count_from_its_start_though_a_backlog_is_unread() {
        let (mut client, mut socket, sent) = after_a_pause(PAUSE).await;
        client.write_all(b"d").unwrap();
        let mut bytes = Vec::new();
        while !bytes.ends_with(b"d") {
            socket.read_buf(&mut bytes).await.unwrap();
        }
        assert!(socket.reads.last().earliest >= sent + PAUSE);
    }
}
