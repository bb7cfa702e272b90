//! The commands of `lab/`. A production build has `no_lab.rs` in place of this file.

use clap::Subcommand;
use tailcut_bench::cluster::die_with_parent;
use tailcut_bench::commands::{bench, check, demo, up};
pub use tailcut_delay as server;

#[derive(Subcommand)]
pub enum Command {
    /// Runs a small fleet under stalls, and compares no redundancy, re-sending and parity.
    Demo(demo::Args),
    /// Starts a fleet on this machine, and keeps it running until interrupted.
    Up(up::Args),
    /// Plays a workload on real processes, checks every response, and prints the summary.
    Bench(Box<bench::Args>),
    /// Checks the saved record of a benchmark again.
    Check(check::Args),
    /// Plays a workload in virtual time, on the same core as production.
    Sim(tailcut_sim::command::Args),
    /// Draws random workloads, and prints those on which `auto` loses to a simpler policy.
    SimRandom(tailcut_sim::random::Args),
    /// Sizes a fleet for a bundle and a rate, or finds the fewest servers that each policy needs for a workload.
    Plan(crate::plan::Args),
    /// Watches your present servers, or reads a log of them, and forecasts what each policy would miss.
    Survey(tailcut_survey::Args),
    #[command(hide = true)]
    DieWithParent(die_with_parent::Args),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    // An `exec` ends all other threads, and a SIGSTOP that one of them has just taken is lost with it.
    if !matches!(command, Command::DieWithParent(_)) {
        crate::allocator::start()?;
    }
    match command {
        Command::Sim(args) => tailcut_sim::command::run(args),
        Command::SimRandom(args) => tailcut_sim::random::run(args),
        Command::Plan(args) => crate::plan::run(args),
        Command::Survey(args) => tailcut_survey::run(args),
        Command::Demo(args) => demo::run(args),
        Command::Up(args) => up::run(args),
        Command::Bench(args) => bench::run(*args),
        Command::Check(args) => check::run(args),
        Command::DieWithParent(args) => die_with_parent::run(args),
    }
}

/// Lists these commands under a heading of their own, which clap has no setting for.
pub fn set_apart(all: clap::Command) -> clap::Command {
    let heading = all.get_styles().get_header();
    let mut lab = Command::augment_subcommands(clap::Command::new("lab"))
        .disable_help_subcommand(true)
        .help_template(format!(
            "{heading}Trying it out, and measuring:{heading:#}\n{{subcommands}}"
        ));
    all.mut_subcommands(
        |it| if Command::has_subcommand(it.get_name()) { it.hide(true) } else { it },
    )
    .after_help(lab.render_help())
}

pub fn left_out(_: &clap::Error) -> Option<String> {
    None
}
