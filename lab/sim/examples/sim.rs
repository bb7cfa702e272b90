//! `tailcut sim` alone, which builds in a small part of the whole program's time.

use clap::Parser;
use tailcut_sim::command::{Args, run};

#[derive(Parser)]
enum Command {
    Sim(Args),
}

fn main() -> anyhow::Result<()> {
    let Command::Sim(args) = Command::parse();
    run(args)
}
