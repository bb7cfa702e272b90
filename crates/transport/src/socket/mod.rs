//! Clients' sockets, which know when their bytes reached this machine.

pub(crate) mod arrival;
pub(crate) mod handshake;
pub(crate) mod listener;
pub(crate) mod reads;
mod records;
mod sys;

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use rustix::net::{RecvFlags, SendAncillaryBuffer, SendFlags, Shutdown, sendmsg};
use tailcut_secure::TlsStream;
use tokio::io::unix::{AsyncFd, AsyncFdReadyGuard};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, Ready};

use self::arrival::{Arrival, ArrivalLog};
use self::reads::ReadState;
use self::records::ENCRYPTED;
use self::sys::receive;

pub struct Socket {
    fd: Arc<AsyncFd<OwnedFd>>,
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

    /// Tells how many bytes wait to be read, wherever this socket has gone by then.
    pub(crate) fn unread(&self) -> impl Fn() -> u64 + use<> {
        let fd = Arc::downgrade(&self.fd);
        move || fd.upgrade().and_then(|fd| rustix::io::ioctl_fionread(&fd).ok()).unwrap_or(0)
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
                Ok(received) => return Poll::Ready(Ok(self.arrivals.take(0, &received?))),
                Err(_) => self.arrivals.mark(0, before),
            }
        }
    }

    /// A pause between the look at the clock and the system call makes an answer late, so nothing is there.
    fn poll_send(
        &mut self,
        cx: &mut Context,
        bufs: &[IoSlice],
        deadline: Option<Instant>,
    ) -> Poll<io::Result<usize>> {
        loop {
            let Poll::Ready(mut ready) = self.fd.poll_write_ready(cx)? else {
                if self.writing == Writing::Free {
                    self.writing = Writing::Blocked;
                }
                return Poll::Pending;
            };
            if let Ok(written) = ready.try_io(|fd| {
                check(deadline)?;
                Ok(sendmsg(fd, bufs, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL)?)
            }) {
                self.has_encrypted = bufs.iter().any(|it| it.first() == Some(&ENCRYPTED));
                if std::mem::replace(&mut self.writing, Writing::Free) == Writing::Stuck {
                    cx.waker().wake_by_ref();
                }
                return Poll::Ready(written);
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
    fn fd(&self) -> &Arc<AsyncFd<OwnedFd>>;

    fn plain(&mut self) -> Option<&mut Socket> {
        None
    }

    /// Fails with `TimedOut` if the `deadline` has passed.
    fn poll_write_by(
        &mut self,
        cx: &mut Context,
        bufs: &[IoSlice],
        deadline: Option<Instant>,
    ) -> Poll<io::Result<usize>> {
        if let Some(socket) = self.plain() {
            return socket.poll_send(cx, bufs, deadline);
        }
        // What has been encrypted cannot be taken back.
        check(deadline)?;
        Pin::new(self).poll_write_vectored(cx, bufs)
    }
}

fn check(deadline: Option<Instant>) -> io::Result<()> {
    let is_late = deadline.is_some_and(|it| it <= Instant::now());
    if is_late { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
}

impl ClientIo for TlsStream<Socket> {
    fn fd(&self) -> &Arc<AsyncFd<OwnedFd>> {
        &self.get_ref().0.fd
    }
}

impl ClientIo for Box<Socket> {
    fn fd(&self) -> &Arc<AsyncFd<OwnedFd>> {
        &self.fd
    }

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
            let (received, read) = (received?, &buf.filled()[start..]);
            let is_full = read.len() == room;
            this.reads.note(
                this.arrivals.take(read.len(), &received),
                read.len(),
                is_limited && is_full,
            );
            this.reads.with_records(|records| records.follow(read));
            let ask = || received.unread.or_else(|| rustix::io::ioctl_fionread(&this.fd).ok());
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
        self.get_mut().poll_send(cx, bufs, None)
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

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::time::Duration;

    use tokio::io::AsyncReadExt;

    use super::listener::Listener;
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
