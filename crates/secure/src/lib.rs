//! Who may talk to a node.

mod exposure;

pub use exposure::Exposure;
