//! `tailcut tag`: a line of JSON for each file in a folder.
//!
//! [`files`] walks the folder, [`fleet`] asks for each photo's tags as background work, and the [`output`]
//! takes a line as each ends. That file is the only state, so a run that is stopped can be repeated.

mod checked;
mod command;
mod done;
mod files;
mod fleet;
mod line;
mod output;
mod window;

pub use command::{Args, run};
