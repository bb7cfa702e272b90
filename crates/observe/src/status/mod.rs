//! The fleet's last minute, as `tailcut status` and the live page tell it.
//!
//! It is read from the nodes' metrics ports. In the store, figures that never stop changing would
//! fill etcd's history.

mod advice;
pub mod command;
mod rates;
mod timings;
mod traffic;
mod usage;
mod zones;

pub use rates::Rates;
pub use traffic::Traffic;
