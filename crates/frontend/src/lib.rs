//! The frontend process. A request enters at the [`edge`], the [`catalog`] names the version that
//! must answer it, and [`dispatch`] gets that answer from the model servers.
//!
//! All of it shares one thread, so a query changes hands without a wake-up. While that thread is
//! busy, `dispatch` takes a second. For more cores than two, run more frontends.

pub mod catalog;
mod command;
pub mod dispatch;
pub mod edge;

pub use command::{Args, run};
