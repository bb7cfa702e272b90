//! `tailcut tag`: a line of JSON for each file in a folder, or object in a bucket.
//!
//! [`source`] finds them, [`fleet`] asks for each photo's tags as background work, and the [`output`]
//! takes a line as each ends. That file is the only state, so a run that is stopped can be repeated.

mod args;
mod checked;
mod command;
mod done;
mod file;
mod fleet;
mod index;
mod line;
mod output;
mod source;
mod window;

pub use args::Args;
pub use command::run;
