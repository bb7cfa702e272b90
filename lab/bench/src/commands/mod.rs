//! The subcommands. Each has its `Args` and its `run`.

pub mod bench;
pub mod check;
pub mod demo;
pub mod up;
