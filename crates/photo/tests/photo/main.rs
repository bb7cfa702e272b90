//! The crate as its users see it.

mod datasets;
mod lanes;
mod photos;
#[path = "../../../bundle/tests/bundle/support.rs"]
mod support;
