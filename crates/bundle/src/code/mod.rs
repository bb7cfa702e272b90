//! The arithmetic of parity coding.
//!
//! A [`Query`] makes a parity query out of a group's images, and [`decode`] gets a lost member's
//! output back from the parity model's. Each has a twin in `python/tailcut/train`, and
//! `tests/twins.json` holds both to the same pixels and scores.

mod average;
pub mod confidence;
mod decode;
mod filter;
mod grid;
mod query;
mod window;

pub use self::decode::{adds, decode, is_steered, parity_output};
pub use self::query::Query;
