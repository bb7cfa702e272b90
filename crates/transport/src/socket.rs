//! Clients' sockets, which know when their bytes reached this machine.
//!
//! A process that is frozen, or behind, reads a request long after it came. If its deadline counted
//! from then, it would be answered late where it should have been refused.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::{self, UnixListener, UnixStream};
use std::pin::Pin;
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant, SystemTime};

use nix::libc;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use rustix::net::sockopt::socket_peercred;
use rustix::net::{RecvFlags, Shutdown, SocketFlags};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, Ready};
use tokio::net::TcpSocket;

use crate::runtime::register;

/// A dropped handshake costs its client a second. Linux trims this to `net.core.somaxconn`.
pub const BACKLOG: u32 = 65_535;
/// Room for one timestamp and its header.
const CONTROL_BYTES: usize = 64;
const BEAT: Duration = Duration::from_millis(4);
/// The beat before last is two beats old at most, and timers are a little late.
const PAUSE: Duration = Duration::from_millis(15);

pub struct Listener {
    fd: AsyncFd<OwnedFd>,
    /// Whether it serves only this user.
    is_private: bool,
}

impl Listener {
    /// Returns the address too, which differs if its port was 0.
    pub fn tcp(address: SocketAddr) -> io::Result<(Self, SocketAddr)> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        // Connections inherit both of these. Nagle's algorithm and a delayed acknowledgement would
        // hold a response for 40 ms. Without stamps, bytes count as having come when they are read.
        socket.set_nodelay(true)?;
        _ = setsockopt(&socket, sockopt::ReceiveTimestampns, &true);
        socket.bind(address)?;
        let listener = socket.listen(BACKLOG)?.into_std()?;
        let address = listener.local_addr()?;
        let fd = register(listener.into(), Interest::READABLE)?;
        Ok((Self { fd, is_private: false }, address))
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
        Ok(Self { fd, is_private: path.starts_with('@') })
    }

    pub(crate) async fn accept(&self) -> io::Result<Socket> {
        loop {
            let mut ready = poll_fn(|cx| self.fd.poll_read_ready(cx)).await?;
            if let Ok(accepted) = ready.try_io(|_| self.accept_waiting()) {
                return accepted;
            }
        }
    }

    /// Asks the kernel, which may have connections that tokio has not heard of yet.
    pub(crate) fn accept_waiting(&self) -> io::Result<Socket> {
        let fd = rustix::net::accept_with(self, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC)?;
        if self.is_private && socket_peercred(&fd)?.uid != rustix::process::geteuid() {
            return Err(ErrorKind::ConnectionAborted.into());
        }
        let fd = register(fd, Interest::READABLE | Interest::WRITABLE)?;
        let (arrival, emptied) = (Arrival::default(), Instant::now());
        Ok(Socket { fd, arrival, emptied, left_since: None, pulse: None })
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_fd()
    }
}

/// When the newest bytes came that have been read from one connection.
#[derive(Clone, Default)]
pub struct Arrival(Arc<Mutex<Option<Instant>>>);

impl Arrival {
    pub fn get(&self) -> Instant {
        self.0.lock().unwrap().unwrap_or_else(Instant::now)
    }

    /// It never goes back, so what has been read already counts from `time` too.
    pub fn advance_to(&self, time: Instant) {
        let mut arrival = self.0.lock().unwrap();
        *arrival = Some(time).max(*arrival);
    }
}

pub struct Socket {
    fd: AsyncFd<OwnedFd>,
    pub arrival: Arrival,
    /// When nothing was last known to be waiting in it.
    emptied: Instant,
    /// The start of a pause of ours, if what waits in it may have come during that.
    left_since: Option<Instant>,
    pulse: Option<Arc<Pulse>>,
}

impl Socket {
    /// The kernel joins packets that wait, and keeps only the last one's stamp. That is no harm where
    /// one request waits at a time. Where there may be many, all that we find after a pause of our
    /// own must count from the pause's start.
    pub fn carries_many_requests(&mut self) {
        self.pulse = Some(Pulse::shared());
        // It may have been opened, and written to, long before we accepted it.
        if rustix::io::ioctl_fionread(&self.fd).is_ok_and(|bytes| bytes > 0) {
            let age = age_of_new(self.fd.as_fd());
            self.left_since = Instant::now().checked_sub(age).filter(|_| age > PAUSE);
        }
    }

    pub async fn first_byte(&self) -> io::Result<u8> {
        let mut byte = [0];
        let peek = |fd: &OwnedFd| Ok(rustix::net::recv(fd, &mut byte[..], RecvFlags::PEEK)?);
        self.fd.async_io(Interest::READABLE, peek).await?;
        Ok(byte[0])
    }

    /// The bytes read, and when the last of them came.
    fn receive(&self, buffer: &mut [u8]) -> io::Result<(usize, Instant)> {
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
        let now = Instant::now();
        Ok((received.bytes, waited.and_then(|it| now.checked_sub(it)).unwrap_or(now)))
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
            let mut ready = ready!(this.fd.poll_read_ready(cx))?;
            let Ok(received) = ready.try_io(|_| this.receive(buf.initialize_unfilled())) else {
                (this.emptied, this.left_since) = (Instant::now(), None);
                continue;
            };
            let (bytes, stamp) = received?;
            if let (Some(pulse), None) = (&this.pulse, this.left_since) {
                let unheard_since = this.emptied.max(pulse.beat_before_last());
                this.left_since = Some(unheard_since).filter(|it| it.elapsed() > PAUSE);
            }
            this.arrival.advance_to(this.left_since.map_or(stamp, |since| since.min(stamp)));
            // A short read has emptied the socket. Telling tokio so saves the read that would find
            // nothing.
            if 0 < bytes && bytes < buf.remaining() {
                ready.clear_ready_matching(Ready::READABLE);
                (this.emptied, this.left_since) = (Instant::now(), None);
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
        loop {
            let mut ready = ready!(self.fd.poll_write_ready(cx))?;
            if let Ok(written) = ready.try_io(|fd| Ok(rustix::io::writev(fd, bufs)?)) {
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

/// The last two times at which this thread was seen to run. It beats only while a socket needs it.
struct Pulse(Mutex<[Instant; 2]>);

impl Pulse {
    fn shared() -> Arc<Self> {
        static CURRENT: Mutex<Weak<Pulse>> = Mutex::new(Weak::new());
        let mut current = CURRENT.lock().unwrap();
        current.upgrade().unwrap_or_else(|| {
            let pulse = Arc::new(Self(Mutex::new([Instant::now(); 2])));
            *current = Arc::downgrade(&pulse);
            tokio::spawn(Self::beat(current.clone()));
            pulse
        })
    }

    async fn beat(pulse: Weak<Self>) {
        while let Some(pulse) = pulse.upgrade() {
            tokio::time::sleep(BEAT).await;
            let beats = &mut *pulse.0.lock().unwrap();
            *beats = [beats[1], Instant::now()];
        }
    }

    /// All that came before this has been read. The last beat may be the first since a pause.
    fn beat_before_last(&self) -> Instant {
        self.0.lock().unwrap()[0]
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn all_that_came_in_a_pause_counts_from_its_start_however_late_it_is_accepted_or_read() {
        for is_accepted_first in [true, false] {
            let (listener, address) = Listener::tcp(([127, 0, 0, 1], 0).into()).unwrap();
            let mut client = std::net::TcpStream::connect(address).unwrap();
            let accept = async || {
                let mut socket = listener.accept().await.unwrap();
                socket.carries_many_requests();
                socket
            };
            let accepted = if is_accepted_first { Some(accept().await) } else { None };
            std::thread::sleep(10 * PAUSE);
            let woke = Instant::now();
            client.write_all(b"abc").unwrap();
            let mut socket = if let Some(socket) = accepted { socket } else { accept().await };
            for _ in 0..3 {
                socket.read_u8().await.unwrap();
                assert!(socket.arrival.get() < woke - 5 * PAUSE);
                tokio::time::sleep(5 * BEAT).await;
            }
        }
    }
}
