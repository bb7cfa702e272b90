//! The memory that one request takes, and whether it may have that.

use std::sync::Arc;

use tailcut_core::frontend::{Cause, Priority, Tenant};
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::memory::{Lease, Memory, SMALL_BYTES};

use super::Edge;
use super::request::Request;

pub struct Footprint {
    memory: Arc<Memory>,
    rows: usize,
    /// Of all rows, as the model takes them.
    input_bytes: usize,
    /// For background work: all that it will need, so that none is refused when it is half done.
    promised: Option<Lease>,
    /// So much for the outputs needs no further check, or finished work would be lost for a few bytes.
    allowed: usize,
    /// For the outputs, and then for the response.
    pub lease: Lease,
}

impl Footprint {
    pub fn of(request: &mut Request, edge: &Edge, tenant: Tenant) -> Self {
        let mut it = Self::new(request.rows.len(), request.input_bytes(), request, edge, tenant);
        if let Some(lease) = request.set_aside.take() {
            (it.allowed, it.lease) = (lease.bytes() + SMALL_BYTES, lease);
        }
        it
    }

    fn new(rows: usize, input_bytes: usize, like: &Request, edge: &Edge, tenant: Tenant) -> Self {
        let memory = edge.memory_of(tenant);
        let is_background = like.options.priority == Priority::BACKGROUND;
        let promised = is_background.then(|| edge.background_of(tenant).second_lease());
        Self { lease: memory.lease(), memory, rows, input_bytes, promised, allowed: 0 }
    }

    /// For an album's `requests`, which are one for each of so many `photos` and each model. It gives
    /// each the room for its outputs. Also returns how many photos may be held decoded at once.
    pub fn of_album(
        requests: &mut [&mut Request],
        photos: usize,
        edge: &Edge,
        tenant: Tenant,
    ) -> Result<(Self, usize), Error> {
        let sum = |of: fn(&Request) -> usize| requests.iter().map(|it| of(it)).sum::<usize>();
        // All models share a photo's file.
        let files = sum(Request::bytes) / (requests.len() / photos);
        let (decoded, outputs) = (sum(Request::input_bytes) / photos, sum(Request::output_bytes));
        let mut it = Self::new(photos, 0, requests[0], edge, tenant);
        let piece = decoded.max(outputs);
        // Half of what is left will do, since photos are decoded in turns.
        let at_once =
            (it.most(piece).saturating_sub(files + outputs) / 2 / decoded).clamp(1, photos);
        it.check(files, files + outputs + at_once * decoded, piece)?;
        it.lease.grow_to(outputs)?;
        for request in requests {
            request.set_aside = Some(it.lease.split_off(request.output_bytes()));
        }
        Ok((it, at_once))
    }

    /// For a request that holds `file_bytes` of photos.
    pub fn check_decoding(&mut self, file_bytes: usize) -> Result<(), Error> {
        self.check(file_bytes, file_bytes + self.input_bytes, self.input_bytes / self.rows)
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

    /// What it may take at most, in pieces of this size. Background work takes only the first half of
    /// the memory, so that others find the rest.
    fn most(&self, piece: usize) -> usize {
        match self.promised.is_some() && self.rows > 1 {
            true => self.memory.most_alone(false) / 2,
            false => self.memory.most_alone(piece <= SMALL_BYTES),
        }
    }

    /// Whether it may go from the bytes that it has to those that it `needs`, in pieces of this size.
    fn check(&mut self, has: usize, needs: usize, piece: usize) -> Result<(), Error> {
        let (most, half) = (self.most(piece), self.memory.most_alone(false) / 2);
        if needs > most {
            let (mib, rows) = (needs.div_ceil(1 << 20), (most * self.rows / needs).max(1));
            let advice = format!(
                "the request and its response would take {mib} MiB or more; send at most {rows} \
                 rows, or raise `--max-buffered-mb`"
            );
            return Err(Error::new(Reason::TooLarge, advice));
        }
        let Some(promised) = &mut self.promised else { return Ok(()) };
        let is_half_full = self.memory.held().saturating_sub(has) > self.memory.most(false) / 2;
        let is_crowded = promised.bytes() == 0 && is_half_full;
        // One row cannot be split, so it may be over that half if it is alone.
        if is_crowded || promised.grow_to(needs.min(half)).is_err() {
            let advice = "this frontend holds as much background work as it may; retry later";
            // A backfill sends until it hears this, so it is no sign of a frontend in trouble.
            return Err(Error::overloaded(advice).because(Cause::Client));
        }
        Ok(())
    }
}
