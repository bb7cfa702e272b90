//! Bundles' files: in the bundle store, and in a node's cache.

mod cache;
mod shared_folder;
mod small_files;
mod storage;

pub use cache::{Cache, Pin};
pub(crate) use small_files::{SmallFile, SmallFiles};
pub use storage::{
    BadBundle, BundleStore, are_stored, is_lacking, is_stored, location, open_cached,
    with_cached_answers,
};
