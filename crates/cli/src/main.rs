//! The `tailcut` command. Each subcommand lives in the crate that does its work.

mod allocator;
mod copies;
mod deploy;
#[cfg_attr(not(feature = "lab"), path = "no_lab.rs")]
mod lab;
mod log;
#[cfg(feature = "lab")]
mod plan;
mod settings;
mod train;

use std::io::Write;
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};
use tailcut_fleet::commands;

/// Prediction serving that holds its deadline while servers stall.
#[derive(Parser)]
#[command(name = "tailcut", version)]
enum Command {
    /// Runs a model server.
    Server(lab::server::Args),
    /// Runs a frontend, which answers clients over HTTP and gRPC.
    Frontend(tailcut_frontend::Args),
    /// Runs beside a caller, speaks what a frontend speaks, and hides frontends' faults.
    Proxy(tailcut_proxy::Args),
    /// Tags a folder or a bucket of photos in the background, and carries on if it is run again.
    Tag(tailcut_tag::Args),
    /// Stores a bundle or a bare ONNX model durably, as a version that the fleet can serve.
    Deploy(deploy::Args),
    /// Moves a model's traffic to another version, or back.
    Rollout(commands::rollout::Args),
    /// Shows the fleet, what it missed in the last minute and why, and what to do.
    Status(tailcut_observe::status::command::Args),
    /// Sets a model's default deadline and confidence, and the servers that hold it.
    Configure(commands::configure::Args),
    /// Removes a version, or a whole model, from the fleet.
    Undeploy(commands::undeploy::Args),
    /// Gives etcd back the orders that it has lost, and makes those durable that only etcd has.
    Sync(commands::sync::Args),
    /// Lets a machine that was fenced for wrong outputs serve again.
    Unfence(commands::unfence::Args),
    /// Records the outputs that servers must reproduce for a stored version, on this machine.
    RecordAnswers(deploy::AnswersArgs),
    /// Serves a live web page of the fleet, and its nodes as targets for Prometheus.
    Watch(tailcut_observe::live::command::Args),
    /// Finds the cheapest way to serve your model, writes its bundle, and sizes a fleet.
    Tune(train::TuneArgs),
    /// Trains the parity model for your model, and writes a bundle.
    Train(train::Args),
    /// Measures a bundle's reconstructions on held-out images.
    Eval(tailcut_runtime::eval::Args),
    /// Prints a shell's completion script, as in `source <(tailcut completions bash)`.
    Completions { shell: clap_complete::Shell },
    /// Runs a model for `deploy`, in a process of its own.
    #[command(hide = true)]
    RunProbes(tailcut_runtime::recorder::RecorderArgs),
    /// Keeps a copy of objects for `train`.
    #[command(hide = true)]
    CopyObjects(copies::Args),
    /// Loads a model for a server, and starts its workers.
    #[command(hide = true)]
    LoadModel,
    /// Decodes photos that need C libraries or much memory, in a process of its own.
    #[command(hide = true)]
    DecodeHeif,
    #[command(flatten)]
    Lab(lab::Command),
}

fn run(command: Command) -> anyhow::Result<()> {
    // A loader forks, and so must have no other thread.
    if !matches!(command, Command::Lab(_) | Command::LoadModel) {
        allocator::start()?;
    }
    match command {
        Command::Lab(command) => lab::run(command),
        Command::Tune(args) => train::tune(args),
        Command::Train(args) => train::run(args),
        Command::Eval(args) => copies::eval(args),
        Command::Deploy(args) => deploy::run(args),
        Command::RecordAnswers(args) => deploy::record_answers(args),
        Command::RunProbes(args) => tailcut_runtime::recorder::run_recorder(args),
        Command::CopyObjects(args) => copies::keep(args),
        Command::LoadModel => tailcut_server::run_loader(allocator::keep_freed_memory),
        Command::DecodeHeif => tailcut_photo::run_decoder(),
        Command::Undeploy(args) => commands::undeploy::run(args),
        Command::Sync(args) => commands::sync::run(args),
        Command::Unfence(args) => commands::unfence::run(args),
        Command::Configure(args) => commands::configure::run(args),
        Command::Rollout(args) => commands::rollout::run(args),
        Command::Status(args) => tailcut_observe::status::command::run(args),
        Command::Watch(args) => tailcut_observe::live::command::run(args),
        Command::Server(args) => lab::server::run(args),
        Command::Frontend(args) => {
            allocator::keep_room_for_photos();
            tailcut_frontend::run(args)
        }
        Command::Proxy(args) => tailcut_proxy::run(args),
        Command::Tag(args) => tailcut_tag::run(args),
        Command::Completions { shell } => print_completions(shell),
    }
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    let mut command = settings::with_environment(Command::command());
    clap_complete::generate(shell, &mut command, "tailcut", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}

fn parse() -> anyhow::Result<Command> {
    // This runs for each photo, and making the parser would take much of a small one's time.
    if std::env::args_os().skip(1).eq(["decode-heif"]) {
        return Ok(Command::DecodeHeif);
    }
    let parser = settings::with_environment(lab::set_apart(Command::command()));
    let arguments = settings::arguments(&parser)?;
    let matches =
        parser.try_get_matches_from(arguments).map_err(|error| match lab::left_out(&error) {
            Some(word) => anyhow::anyhow!(
                "`{word}` is for trying tailcut out, and this build is for production\n\
             hint: use the wheel's `tailcut`, or .venv/bin/tailcut after `make build`"
            ),
            None => error.exit(),
        })?;
    Ok(Command::from_arg_matches(&matches)?)
}

fn main() -> ExitCode {
    // Or ONNX Runtime starts a thread to upload telemetry, which may hold a lock as a loader forks.
    #[expect(unsafe_code, reason = "the runtime takes this setting in no other way")]
    // SAFETY: there is no other thread yet.
    unsafe {
        std::env::set_var("ORT_DISABLE_TELEMETRY", "1");
    }
    let command = parse();
    let is_server = matches!(command, Ok(Command::Server(_)));
    let serves_queries =
        matches!(command, Ok(Command::Server(_) | Command::Frontend(_) | Command::Proxy(_)));
    let runs_a_server = is_server || matches!(command, Ok(Command::LoadModel));
    let result = log::start(serves_queries, runs_a_server).and_then(|()| run(command?));
    let result = result.inspect_err(log::fatal);
    tailcut_observe::log::flush();
    if is_server {
        tailcut_server::exit(result.is_err().into());
    }
    if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
