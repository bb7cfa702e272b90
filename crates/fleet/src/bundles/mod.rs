//! Bundles' files: in the bundle store, and in a node's cache.

mod cache;
mod small_files;
mod storage;

pub use cache::{Cache, Pin};
pub use storage::{BadBundle, BundleStore, is_stored, location, open_cached, with_cached_answers};
