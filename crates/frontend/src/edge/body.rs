//! Reads and decompresses request bodies, within their tenant's memory.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hyper::body::Body;
use tailcut_core::frontend::Tenant;
use tailcut_transport::Origin;
use tailcut_transport::body::{Encoding, read, too_large};
use tailcut_transport::error::Error;
use tailcut_transport::memory::Memory;

use super::workers::{TIMER_SLACK, Work};
use super::{Caller, Edge};

/// Decompressing this much takes a few milliseconds.
const SMALL_INFLATED_BYTES: usize = 1 << 20;

/// What the start of a compressed body says of its time.
pub(super) enum Allowed {
    Known(Duration),
    /// Its `timeout`, if it has one, is further in. This is what its model usually has.
    Usually(Duration),
}

impl Edge {
    pub(super) fn memory_of(&self, tenant: Tenant) -> &Arc<Memory> {
        self.memory_parts.get(&tenant).unwrap_or(&self.memory)
    }

    pub(super) async fn read_body(
        &self,
        body: impl Body<Data = Bytes>,
        tenant: Tenant,
        origin: &mut Origin,
    ) -> Result<Bytes, Error> {
        read(body, &self.settings.limits, self.memory_of(tenant).lease(), origin).await
    }

    /// A body's size says little of what it holds. So each gets one try as small work, and one that
    /// turns out to be large, as a bomb does, starts again behind the other large ones.
    pub(super) async fn decompress(
        &self,
        body: Bytes,
        encoding: Encoding,
        caller: &Caller,
        peek: impl FnOnce(&Bytes) -> Allowed,
    ) -> Result<Bytes, Error> {
        if encoding == Encoding::Identity {
            return Ok(body);
        }
        // It may be a photo, whose deadline is the later one.
        let (tenant, since) = (caller.tenant, caller.uploaded);
        let (start_by, end_by) = match peek(&encoding.start_of(&body)) {
            Allowed::Known(timeout) => {
                caller.due.set(since + timeout);
                if since + timeout <= Instant::now() {
                    return Err(caller.too_late("decoded", since + timeout));
                }
                (since + timeout - TIMER_SLACK, since + timeout - TIMER_SLACK)
            }
            // A refusal for waiting must be in time even if it is not a patient request.
            Allowed::Usually(timeout) => {
                (since + timeout * 3 / 4, since + timeout.max(self.settings.limits.read_timeout()))
            }
        };
        let attempt = |work, limit| {
            let (body, lease) = (body.clone(), self.memory_of(tenant).lease());
            let job = move || encoding.decode(&body, limit, lease);
            Box::pin(self.workers.run_between(start_by, end_by, work, tenant, job))
        };
        if body.len() <= SMALL_INFLATED_BYTES
            && let Some(plain) = attempt(Work::Tensor, SMALL_INFLATED_BYTES).await?
        {
            return Ok(plain);
        }
        let limit = self.settings.limits.max_body_bytes();
        let plain = attempt(Work::LargeTensor, limit).await?;
        plain.ok_or_else(|| too_large("the body decompresses to", limit))
    }
}
