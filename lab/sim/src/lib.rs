//! Plays a workload in virtual time, on the same frontend and server code that production runs.
//!
//! What is modelled: the network's delay and rate, inference time, stolen CPU, faults, and a rollout's
//! timetable. What is not: decoding, lost packets, and the control plane's own failures.
//!
//! Each module uses only those before it: `events` and `nodes` are data, which the `world` holds.
//! The `network` and `steal` delay, and `clients` judge. Then come the drivers (`servers`, `frontends`
//! and `proxies`), what happens to them (`traffic`, `rollout` and `faults`), and last the loop, `run`.

mod agenda;
mod clients;
pub mod command;
mod events;
mod faults;
mod frontends;
mod lending;
mod network;
mod nodes;
pub mod plan;
mod proxies;
pub mod random;
mod rollout;
mod run;
mod servers;
mod settings;
pub mod sizing;
mod steal;
mod symbols;
mod traffic;
mod world;

pub use run::Report;
pub use settings::{BadSpell, Harm, Machines, Outage, Poison, Sender, Settings};
use tailcut_workload::Workload;

/// The same workload and settings always give the same report.
pub fn simulate(workload: &Workload, settings: &Settings) -> Report {
    world::World::new(workload, settings).run()
}
