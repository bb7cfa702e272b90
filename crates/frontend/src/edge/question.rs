//! What a request asks, apart from its images.

use std::sync::Arc;

use tailcut_bundle::Bundle;

use super::options::Options;
use super::selection::Selection;
use tailcut_transport::error::Error;

/// An id is kept while its query lives, and is written to the audit log.
const MAX_ID_BYTES: usize = 256;

pub struct Question {
    pub bundle: Arc<Bundle>,
    pub id: Option<Arc<str>>,
    pub options: Options,
    pub selection: Selection,
}

impl Question {
    pub fn new(
        bundle: Arc<Bundle>,
        id: Option<&str>,
        mut options: Options,
        selection: Selection,
    ) -> Result<Self, Error> {
        if id.is_some_and(|id| id.len() > MAX_ID_BYTES) {
            return Err(Error::bad_input(format!(
                "the `id` is too long; keep it to {MAX_ID_BYTES} bytes"
            )));
        }
        options.exact_only |= selection.needs_exact();
        Ok(Self { bundle, id: id.filter(|id| !id.is_empty()).map(Arc::from), options, selection })
    }
}
