//! The model server: a driver around the core's [`Server`](tailcut_core::server::Server).
//!
//! One thread runs the serving loop (`driver`), which owns every link and never blocks. A job goes
//! from there to its `model`, as one of the loop's `jobs`, and then through a
//! `gate`. All that is slow or rare (accepting, loading, signals) happens elsewhere and reaches the
//! loop through a [`Handle`]. The `manager` holds the bundles that the fleet wants.
//! A model is `embedded`, where each job runs in another `process`, or else it is in a `backend`.
//! Either way its `examiner` keeps checking that it answers its `probes` as it did when it loaded,
//! which was as the version's known answers say. One that fails a recheck stays out, in `fences`.
//! Weights that we cannot see are held to a `reference` on real queries too.

mod arithmetic;
mod backend;
mod command;
mod draws;
mod driver;
mod embedded;
mod engine;
mod evidence;
mod examiner;
mod fences;
mod gate;
mod handle;
mod idle_time;
mod jobs;
mod known_photos;
mod label_budget;
mod load_order;
mod mailbox;
mod manager;
mod meter;
mod model;
mod overdue;
mod priority;
mod probes;
mod process;
mod reference;
mod samples;
mod send_queue;
mod settings;
mod spare_time;
mod tolerance;

pub use command::{Args, run, run_with};
pub use gate::{Gate, Open};
pub use handle::{Handle, start};
pub use model::{Inference, Model, Outcome};
pub use priority::Priority;
pub use process::{exit, run_loader};
pub use settings::Settings;
