//! Ties a child's life to the runner's, so that not even SIGKILL leaves an orphan.
//!
//! Only the child can ask the kernel for that. Asking between `fork` and `exec` would need a real
//! fork, which stalls the load threads while their memory is mapped for copying. So every node is
//! spawned cheaply as `tailcut die-with-parent`, which asks, and then becomes the node.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::process::{CommandExt, parent_id};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};

#[derive(clap::Args, Debug)]
pub struct Args {
    parent: u32,
    program: OsString,
    #[arg(last = true)]
    arguments: Vec<OsString>,
}

/// A command that runs `program`, and dies with the *thread* that spawns it. It prints one empty
/// line once that is certain.
pub fn command(program: impl AsRef<OsStr>) -> io::Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("die-with-parent").arg(std::process::id().to_string()).arg(program).arg("--");
    Ok(command)
}

pub fn run(args: Args) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(parent_id() == args.parent, "the runner has already gone");
    println!();
    let error = Command::new(&args.program).args(args.arguments).exec();
    Err(error).with_context(|| format!("cannot run `{}`", args.program.display()))
}
