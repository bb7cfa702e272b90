//! When a client's bytes reached this machine.
//!
//! A frontend that is frozen, or behind, reads a request long after it came. If its deadline counted
//! from then, it would be answered late where it should have been refused.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::os::fd::{AsFd, AsRawFd};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::{Instant, SystemTime};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

/// Room for one timestamp and its header.
const CONTROL_BYTES: usize = 64;

/// Has the kernel note when each packet comes, on all the connections that this listener accepts.
/// Where it cannot, bytes count as having come when they are read.
pub fn stamp_packets(listener: &impl AsFd) {
    _ = setsockopt(listener, sockopt::ReceiveTimestampns, &true);
}

/// When the newest bytes came that have been read from one connection.
#[derive(Clone, Default)]
pub struct Arrival(Arc<Mutex<Option<Instant>>>);

impl Arrival {
    pub fn at(time: Instant) -> Self {
        Self(Arc::new(Mutex::new(Some(time))))
    }

    pub fn get(&self) -> Instant {
        self.0.lock().unwrap().unwrap_or_else(Instant::now)
    }

    /// It never goes back, so what has been read already counts from `time` too.
    pub fn advance_to(&self, time: Instant) {
        let mut arrival = self.0.lock().unwrap();
        *arrival = Some(time).max(*arrival);
    }
}

/// A client's socket, whose reads keep its [`Arrival`] up to date.
pub struct Stamped {
    socket: TcpStream,
    arrival: Arrival,
}

impl Stamped {
    pub fn new(socket: TcpStream) -> (Self, Arrival) {
        let arrival = Arrival::default();
        (Self { socket, arrival: arrival.clone() }, arrival)
    }

    pub async fn peek(&self, buffer: &mut [u8]) -> io::Result<usize> {
        self.socket.peek(buffer).await
    }

    fn receive(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let (mut buffers, mut control) = ([IoSliceMut::new(buffer)], [0; CONTROL_BYTES]);
        let (socket, flags) = (self.socket.as_raw_fd(), MsgFlags::empty());
        let received = recvmsg::<()>(socket, &mut buffers, Some(&mut control), flags)?;
        // The kernel's stamp is by the wall clock, so we trust it only for this short wait.
        let waited = received.cmsgs()?.find_map(|message| match message {
            ControlMessageOwned::ScmTimestampns(stamp) => {
                (SystemTime::UNIX_EPOCH + stamp.into()).elapsed().ok()
            }
            _ => None,
        });
        let now = Instant::now();
        self.arrival.advance_to(waited.and_then(|it| now.checked_sub(it)).unwrap_or(now));
        Ok(received.bytes)
    }
}

impl AsyncRead for Stamped {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut read = None;
        while read.is_none() {
            ready!(self.socket.poll_read_ready(cx))?;
            let attempt = self.socket.try_io(Interest::READABLE, || {
                let bytes = *read.insert(self.receive(buf.initialize_unfilled())?);
                // A short read has emptied the socket. Telling tokio so saves the read that would
                // find nothing.
                let is_short = 0 < bytes && bytes < buf.remaining();
                if is_short { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            attempt
                .or_else(|it| if it.kind() == ErrorKind::WouldBlock { Ok(()) } else { Err(it) })?;
        }
        buf.advance(read.unwrap_or_default());
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stamped {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
