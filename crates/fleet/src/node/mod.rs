//! A server's or a frontend's side of the control plane.
//!
//! It runs on a thread of its own and only ever pushes to its [`Host`]. While the store is out of
//! reach it pushes nothing, and the node serves on from its last view.

mod checked_term;
mod cleanup;
mod contact;
mod context;
mod coordinator;
mod failed_inputs;
mod follower;
mod handle;
mod host;
mod in_flight;
mod loader;
mod loads;
mod membership;
mod orders;
mod pushes;
mod readiness;
mod ring;
mod roster;
mod suspects;
mod sync;
mod trials;
mod trust;
mod view;
mod votes;

pub use failed_inputs::FailedInputs;
pub use handle::{Node, NodeArgs};
pub use host::{Host, Served};
pub use pushes::Pushes;
