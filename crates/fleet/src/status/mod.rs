//! The fleet as the store has it, and what is wrong with it.

mod arithmetic;
mod fences;
mod fleet;
mod model;
mod orders;
mod outages;
pub mod warnings;

pub use fences::FenceStatus;
pub use fleet::Status;
pub use model::ModelStatus;
pub use outages::is_serving;
