//! The live page. It only reads: the fleet's store, and each node's metrics port.

pub mod command;
mod history;
mod page;
mod targets;
mod view;

pub use page::{Page, SCRIPT, refuse_foreign_host};
