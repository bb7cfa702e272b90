//! The operator's commands. They give their orders only to the store.

pub mod answers;
mod common;
pub mod configure;
pub mod deploy;
mod interface;
mod lost;
mod once;
pub mod rollout;
mod standby;
pub mod undeploy;
pub mod unfence;
