//! The memory that one request takes, and whether it may have that.

use std::sync::Arc;

use tailcut_core::frontend::Priority;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::memory::{Lease, Memory, SMALL_BYTES};

use super::request::Request;

pub struct Footprint<'a> {
    memory: &'a Memory,
    rows: usize,
    /// Of all rows, as the model takes them.
    input_bytes: usize,
    is_background: bool,
    /// So much for the outputs needs no further check, or finished work would be lost for a few bytes.
    allowed: usize,
    /// For the outputs, and then for the response.
    pub lease: Lease,
}

impl<'a> Footprint<'a> {
    pub fn of(request: &Request, memory: &'a Arc<Memory>) -> Self {
        let rows = request.rows.len();
        let input_bytes = match request.is_photos {
            true => rows * request.target.bundle.manifest().input.size().values(),
            false => request.bytes(),
        };
        let is_background = request.options.priority == Priority::BACKGROUND;
        Self { memory, rows, input_bytes, is_background, allowed: 0, lease: memory.lease() }
    }

    /// For a request that holds `file_bytes` of photos, of which it has `decoded` so many.
    pub fn check_decoding(&self, file_bytes: usize, decoded: usize) -> Result<(), Error> {
        let each = self.input_bytes / self.rows;
        self.check(file_bytes + decoded * each, file_bytes + self.input_bytes, each)
    }

    /// Sets aside this much in all for the outputs.
    pub fn reserve(&mut self, bytes: usize) -> Result<(), Error> {
        if bytes > self.allowed {
            self.check(self.input_bytes + self.lease.bytes(), self.input_bytes + bytes, bytes)?;
            self.allowed = bytes + SMALL_BYTES;
        }
        self.lease.grow_to(bytes)
    }

    /// The same for the outputs of the first few `rows`. A refusal goes by what all would take.
    pub fn reserve_for(&mut self, rows: usize, bytes: usize) -> Result<(), Error> {
        self.reserve(bytes).or_else(|_| self.reserve(bytes * self.rows / rows))
    }

    /// Whether it may go from the bytes that it has to those that it `needs`, in pieces of this size.
    /// Background work takes only the first half of the memory, so that others find the rest.
    fn check(&self, has: usize, needs: usize, piece: usize) -> Result<(), Error> {
        let half = self.memory.for_large() / 2;
        let most = match self.is_background && self.rows > 1 {
            true => half,
            false if piece <= SMALL_BYTES => self.memory.limit(),
            false => self.memory.for_large(),
        };
        if needs > most {
            let (mib, rows) = (needs.div_ceil(1 << 20), (most * self.rows / needs).max(1));
            let advice = format!(
                "the request and its response would take {mib} MiB or more; send at most {rows} \
                 rows, or raise `--max-buffered-mb`"
            );
            return Err(Error::new(Reason::TooLarge, advice));
        }
        // One row cannot be split, so it goes by what others hold if it is over that half by itself.
        let own = if needs > half { 0 } else { needs };
        let is_half_full = |it: &Memory| it.held().saturating_sub(has) + own > it.for_large() / 2;
        if self.is_background && self.memory.and_whole().any(is_half_full) {
            return Err(Error::overloaded(
                "this frontend holds as much background work as it may; retry later",
            ));
        }
        Ok(())
    }
}
