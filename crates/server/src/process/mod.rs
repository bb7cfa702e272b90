//! Models run in child processes, so that no bundle and no input can end the server (journal 1620).
//!
//! A *loader* loads one bundle and then only forks *workers*, which share its weights and run one job at
//! a time. `child` is their code, and the rest is the server's side. A `source` gives out workers, a `pool`
//! keeps some ready for queries, and a `runner` has one for a thread that can wait.

mod channel;
mod child;
mod failure;
mod footprint;
mod idlers;
mod loader;
mod messages;
mod pool;
mod runner;
mod source;
mod system;
mod term;
mod timer;
mod worker;

pub use child::run_loader;
pub use failure::{Damaged, Failure, LoaderEnded, is_the_machines};
pub use footprint::Footprint;
pub use idlers::IDLERS;
pub use loader::{CannotImitate, is_for_memory, is_unloading, record_answers};
pub use messages::Reply;
pub use pool::{Lease, Pool, Prober, Wake};
pub use runner::Runner;
pub use source::Source;
pub use system::{enter_idle_class, exit, exit_to_restart, reap_orphans};
pub use timer::Limits;
