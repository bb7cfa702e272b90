//! Photos and models in S3, or in a store that speaks its protocol.
//!
//! `tag` lists and reads a [`Bucket`] as it goes. Commands that read their files many times work on
//! a [`Local`] copy. Every call blocks, and any number of threads may share a bucket.
//!
//! The `object_store` library finds the keys, signs and connects. Its own listing is not used, since
//! it ends at the first key such as `a//b.jpg`, and gives `/a.jpg` as `a.jpg` (journal 4350).

mod bucket;
mod listing;
mod local;
mod mirror;
mod model;
mod reader;
mod sample;
mod settings;

pub use bucket::{Bucket, Error, Object, is_url};
pub use local::Local;
pub use reader::Reader;
pub use settings::s3_builder;
