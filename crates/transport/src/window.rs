//! HTTP/2 flow control: how much a gRPC client may send that we have not read.
//!
//! A unary call is read as it comes, so only streams leave anything unread. While a connection has
//! one, its whole window is reserved in the [budget](crate::memory::budget). What backed-up streams have
//! filled is granted again if there is room, so that they hold up no other call.

use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use h2::{FlowControl, RecvStream};
use hyper::body::{Body, Frame};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::memory::budget::{Charge, WindowBytes};

/// The protocol gives every connection this much, unasked.
const NARROW_BYTES: usize = 65_535;
/// What one call may leave unread, and what a busy connection may have on its way. `h2` may put off
/// granting a third of it again, which leaves 1 MiB for each round trip.
pub(crate) const WIDE_BYTES: usize = 3 << 19;
/// A connection is busy once it has sent this much within this time. On a long link that is before
/// TCP's slow start has used up the narrow window.
const BUSY_BYTES: usize = 8 << 10;
const BUSY_WITHIN: Duration = Duration::from_millis(100);
/// No connection is given more than one in so many parts of the room that is left.
const SHARES: usize = 32;
/// With less than this open, a request could not count on getting through.
const SHUT_BYTES: usize = 16 << 10;

/// One connection's window.
pub(crate) struct Window {
    bytes: usize,
    /// How much of it should be open.
    wanted: usize,
    /// Held while it is wide for no other reason.
    wide_start: Option<OwnedSemaphorePermit>,
    /// Since when the connection has sent how much.
    recent: (Instant, usize),
    /// Each lasts as long as its [`CallBody`].
    streams: Vec<Weak<FlowControl>>,
}

impl Window {
    /// A wide start saves a large first call a round trip. But with no room to reserve it, it would get
    /// the connection's first stream refused.
    pub fn new(wide_starts: &Arc<Semaphore>, charge: &Charge) -> Self {
        let wide_start = wide_starts.clone().try_acquire_owned().ok();
        let wide_start = wide_start.filter(|_| charge.room_for_windows() > 0);
        let wanted = if wide_start.is_some() { WIDE_BYTES } else { NARROW_BYTES };
        Self { bytes: wanted, wanted, wide_start, recent: (Instant::now(), 0), streams: Vec::new() }
    }

    pub fn bytes(&self) -> u32 {
        self.bytes.min(1 << 30) as u32
    }

    /// Whether a new stream would have to reserve a wide window.
    pub fn is_wide_and_unreserved(&self) -> bool {
        self.streams.is_empty() && self.bytes > NARROW_BYTES
    }

    pub fn note_read(&mut self, bytes: usize) {
        if self.recent.1 < BUSY_BYTES && bytes > 0 {
            if self.recent.0.elapsed() > BUSY_WITHIN {
                self.recent = (Instant::now(), 0);
            }
            self.recent.1 += bytes;
            if self.recent.1 >= BUSY_BYTES {
                (self.wanted, self.wide_start) = (WIDE_BYTES, None);
            }
        }
    }

    pub fn body_of(&mut self, mut data: RecvStream, is_stream: bool) -> CallBody {
        let stream = is_stream.then(|| Arc::new(data.flow_control().clone()));
        self.streams.extend(stream.as_ref().map(Arc::downgrade));
        CallBody { data, stream, taken: 0, was_drained: false }
    }

    /// Reserves the window, and returns it. Call it before each write, which may grant it.
    pub fn reserve(&mut self, charge: &Charge) -> WindowBytes {
        let (had_streams, mut filled) = (!self.streams.is_empty(), 0);
        self.streams.retain(|it| it.upgrade().inspect(|it| filled += it.used_capacity()).is_some());
        let mut window = WindowBytes { filled, open: self.wanted };
        if !self.streams.is_empty() {
            let allowed = match charge.room_for_windows() {
                0 => 0,
                room => NARROW_BYTES.max(room / SHARES),
            };
            // What has been granted cannot be taken back.
            window.open = self.wanted.min(allowed.max(self.bytes.saturating_sub(filled)));
            charge.set_window(window);
        } else if had_streams {
            charge.set_window(WindowBytes::default());
        }
        self.bytes = window.filled + window.open;
        window
    }
}

impl WindowBytes {
    pub fn is_shut(self) -> bool {
        self.open < SHUT_BYTES
    }
}

/// What the client of a gRPC call sends.
pub struct CallBody {
    data: RecvStream,
    stream: Option<Arc<FlowControl>>,
    /// Handed on, and still counted in the window.
    taken: usize,
    was_drained: bool,
}

impl CallBody {
    fn release(&mut self) {
        if let taken @ 1.. = std::mem::take(&mut self.taken) {
            // It fails only for a call that has been reset.
            _ = self.data.flow_control().release_capacity(taken);
        }
    }
}

impl Body for CallBody {
    type Data = Bytes;
    type Error = h2::Error;

    /// A stream's reader takes all that has come, and is back only when it has used that up.
    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        if self.was_drained {
            self.release();
        }
        let data = self.data.poll_data(cx);
        self.was_drained = data.is_pending();
        if let Poll::Ready(Some(Ok(data))) = &data {
            self.taken += data.len();
        }
        if self.stream.is_none() {
            self.release();
        }
        data.map_ok(Frame::data)
    }

    fn is_end_stream(&self) -> bool {
        self.data.is_end_stream()
    }
}

impl Drop for CallBody {
    fn drop(&mut self) {
        self.release();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Protocol;
    use crate::memory::Memory;
    use crate::memory::budget::Budget;

    #[test]
    fn a_connection_starts_wide_only_while_its_stream_could_reserve_that() {
        let budget = Budget::new(256 << 20, Memory::new(80 << 20));
        let open = || budget.open(Protocol::Grpc, Some(1)).unwrap();
        let is_wide = || Window::new(&Semaphore::new(1).into(), &open()).is_wide_and_unreserved();
        assert!(is_wide());
        let others = open();
        others.set_window(WindowBytes { filled: 0, open: 230 << 20 });
        assert!(!is_wide());
    }
}
