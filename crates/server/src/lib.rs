//! The model server: a driver around the core's [`Server`](tailcut_core::server::Server).
//!
//! One thread runs the serving loop (`driver`), which owns every link and never blocks. A job goes
//! from there to its `model`, on the loop itself or on one of the `workers`, and then through a
//! `gate`. All that is slow or rare (accepting, loading, signals) happens elsewhere and reaches the
//! loop through a [`Handle`]. The `manager` holds the bundles that the fleet wants.
//! A model is `embedded`, under a `watchdog`, or else the workers pass each job to a `backend`.
//! Either way its `examiner` keeps checking that it answers its `probes` as it did when it loaded,
//! which was as the version's known answers say. One that fails a recheck stays out, in `fences`.
//! Weights that we cannot see are held to a `reference` on real queries too.

mod backend;
mod cancellation;
mod code;
mod command;
mod draws;
mod driver;
mod embedded;
mod engine;
mod examiner;
mod fences;
mod gate;
mod handle;
mod idle_time;
mod label_budget;
mod mailbox;
mod manager;
mod meter;
mod model;
mod priority;
mod probes;
mod readers;
mod reference;
mod send_queue;
mod settings;
mod spare_time;
mod tolerance;
mod turns;
mod watchdog;
mod workers;

pub use command::{Args, run, run_with};
pub use gate::{Gate, Open};
pub use handle::{Handle, start};
pub use model::{Inference, Model, Outcome};
pub use priority::Priority;
pub use settings::Settings;
pub use watchdog::exit;
