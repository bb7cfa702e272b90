//! What a production build has in place of `lab.rs`.

use clap::error::ContextKind::{InvalidArg, InvalidSubcommand};
pub use tailcut_server as server;

const WORDS: [&str; 9] =
    ["sim", "sim-random", "plan", "survey", "demo", "up", "bench", "check", "--work-log"];

#[derive(clap::Subcommand)]
pub enum Command {}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {}
}

pub fn set_apart(all: clap::Command) -> clap::Command {
    all
}

/// The command or flag that was not understood, if a build with the lab would have it.
pub fn left_out(error: &clap::Error) -> Option<String> {
    let word = error.get(InvalidSubcommand).or(error.get(InvalidArg))?.to_string();
    (WORDS.contains(&&*word) || word.starts_with("--inject-")).then_some(word)
}
