//! `tailcut survey`: what a fleet that does not run tailcut misses today, and what each policy would.
//!
//! A `tap` relays the fleet's own traffic and writes a `log`, unless there is one already. `fit`
//! turns the log into a workload, `forecast` simulates that, and `report` says what it means.

mod command;
mod fit;
mod forecast;
mod http1;
mod http2;
mod log;
mod picture;
mod recording;
mod report;
mod tap;
mod upstream;

pub use command::{Args, run};
