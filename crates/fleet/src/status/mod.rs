//! The fleet as the store has it, and what is wrong with it.

mod fences;
mod fleet;
mod model;
pub mod warnings;

pub use fleet::Status;
pub use model::ModelStatus;
