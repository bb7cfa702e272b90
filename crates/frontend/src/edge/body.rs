//! Reads and decompresses request bodies, within their tenant's memory.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use hyper::body::Body;
use tailcut_core::frontend::Tenant;
use tailcut_transport::Origin;
use tailcut_transport::body::{Encoding, read, too_large};
use tailcut_transport::error::Error;
use tailcut_transport::memory::Memory;

use super::Edge;
use super::workers::Work;

/// Decompressing this much takes a few milliseconds.
const SMALL_INFLATED_BYTES: usize = 1 << 20;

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
        tenant: Tenant,
        deadline: Instant,
    ) -> Result<Bytes, Error> {
        if encoding == Encoding::Identity {
            return Ok(body);
        }
        let attempt = |work, limit| {
            let (body, lease) = (body.clone(), self.memory_of(tenant).lease());
            let job = move || encoding.decode(&body, limit, lease);
            Box::pin(self.workers.run(work, tenant, deadline, job))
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
