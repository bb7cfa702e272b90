//! Plays a workload on real processes, and checks what came back against the promises.
//!
//! A run ([`run`]) starts a [`cluster`] on simulated `hardware`, sends it [`load`] through the public
//! protocol and injects the workload's faults.
//! All it leaves is a [`record`]. The checker ([`check`]) is a pure function
//! of records, and every figure in the [`report`] comes from it. A large run is [`split`] over hosts.

pub mod assets;
mod certificates;
pub mod check;
pub mod cluster;
pub mod commands;
mod external;
mod footprint;
mod hardware;
mod interrupt;
mod live;
pub mod load;
mod machine;
mod plot;
mod query_id;
pub mod record;
pub mod report;
mod rollouts;
pub mod run;
pub mod split;
mod stamp;
mod system;
mod tenants;
