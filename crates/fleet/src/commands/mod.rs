//! The operator's commands. They give their orders only to the store.

pub mod answers;
mod common;
pub mod configure;
pub mod deploy;
mod durable;
mod interface;
mod once;
mod refill;
pub mod rollout;
mod standby;
pub mod sync;
pub mod undeploy;
pub mod unfence;
