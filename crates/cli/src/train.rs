//! `tailcut train` and `tailcut tune` hand over to the Python package that is installed with this executable.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;

use anyhow::Context;
use tailcut_bundle::python::Extra;
use tailcut_runtime::bare::training::Step;

const TRAIN: Extra = Extra {
    name: "train",
    purpose: "training",
    modules: &["onnx", "PIL", "matplotlib"],
    in_checkout: "make train-deps",
};

#[derive(clap::Args)]
#[command(disable_help_flag = true, disable_help_subcommand = true)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    step: Option<Step>,
    /// Passed to the trainer. See `tailcut train --help`.
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct TuneArgs {
    /// Passed to the tuner. See `tailcut tune --help`.
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.step {
        Some(step) => step.run(),
        None => hand_over(&TRAIN, "tailcut.train", args.arguments),
    }
}

pub fn tune(args: TuneArgs) -> anyhow::Result<()> {
    let modules = &["onnx", "PIL", "matplotlib", "tqdm"];
    hand_over(
        &Extra { name: "tune", purpose: "tuning", modules, ..TRAIN },
        "tailcut.tune",
        args.arguments,
    )
}

/// Python takes this process's place, signals and exit status.
fn hand_over(extra: &Extra, module: &str, arguments: Vec<OsString>) -> anyhow::Result<()> {
    let mut python = extra.command(module)?;
    let error = python.args(arguments).exec();
    Err(error).with_context(|| format!("cannot run `{}`", python.get_program().display()))
}
