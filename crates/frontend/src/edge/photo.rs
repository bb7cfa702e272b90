//! Decodes photos, so that a damaged one is refused before it can join a group.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use tailcut_bundle::{Bundle, is_small_photo};
use tailcut_core::frontend::Tenant;

use super::Edge;
use super::error::Error;
use super::workers::Work;

impl Edge {
    /// Turns a JPEG or PNG file into one row for the model.
    pub(super) async fn decode_photo(
        &self,
        bundle: Arc<Bundle>,
        file: Bytes,
        tenant: Tenant,
        deadline: Instant,
    ) -> Result<Bytes, Error> {
        let work = if is_small_photo(&file) { Work::Photo } else { Work::LargePhoto };
        self.workers.run(work, tenant, deadline, move || Ok(bundle.input_from_photo(&file)?)).await
    }
}
