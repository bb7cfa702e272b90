//! `--max-buffered-mb`: the bytes that all requests under way may hold.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::error::Error;

/// Bodies above this may not use the last quarter of the memory, so that a flood of large
/// uploads cannot shut out ordinary queries.
pub const SMALL_BYTES: usize = 256 << 10;

pub struct Memory {
    held: AtomicUsize,
    limit: usize,
}

/// A part of the [`Memory`], given back when dropped.
pub struct Lease {
    memory: Arc<Memory>,
    bytes: usize,
}

/// Bytes, and the lease that ends when the last slice of them is dropped.
struct Leased {
    bytes: Bytes,
    _lease: Lease,
}

impl Memory {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { held: AtomicUsize::new(0), limit })
    }

    pub fn lease(self: &Arc<Self>) -> Lease {
        Lease { memory: self.clone(), bytes: 0 }
    }

    /// Counts `bytes` for as long as they live: a worker, a job or a group may outlast their request.
    pub fn hold(self: &Arc<Self>, bytes: Bytes) -> Result<Bytes, Error> {
        self.lease().attach(bytes)
    }
}

impl Lease {
    pub fn grow_to(&mut self, bytes: usize) -> Result<(), Error> {
        let Some(more @ 1..) = bytes.checked_sub(self.bytes) else { return Ok(()) };
        let Memory { held, limit } = &*self.memory;
        let limit = if bytes <= SMALL_BYTES { *limit } else { limit / 4 * 3 };
        held.fetch_update(Relaxed, Relaxed, |held| (held + more <= limit).then_some(held + more))
            .map(|_| self.bytes = bytes)
            .map_err(|_| {
                Error::overloaded(
                    "this frontend holds too many request bodies; retry later, \
                     or raise `--max-buffered-mb`",
                )
            })
    }

    /// As [`Memory::hold`], for bytes that were counted while they grew.
    pub fn attach(mut self, bytes: Bytes) -> Result<Bytes, Error> {
        self.grow_to(bytes.len())?;
        Ok(Bytes::from_owner(Leased { bytes, _lease: self }))
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.memory.held.fetch_sub(self.bytes, Relaxed);
    }
}

impl AsRef<[u8]> for Leased {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_bodies_leave_room_for_small_ones_and_count_until_their_last_slice_is_gone() {
        let memory = Memory::new(4 << 20);
        let row = memory.hold(vec![0; 3 << 20].into()).unwrap().slice(..784);
        assert!(memory.lease().grow_to(SMALL_BYTES + 1).is_err());
        memory.lease().grow_to(SMALL_BYTES).unwrap();
        drop(row);
        assert_eq!(memory.held.load(Relaxed), 0);
    }
}
