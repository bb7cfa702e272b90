//! `tailcut train` hands over to the Python package that is installed with this executable.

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

/// The trainer takes this process's place, signals and exit status.
pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(step) = args.step {
        return step.run();
    }
    let mut trainer = TRAIN.command("tailcut.train")?;
    let error = trainer.args(args.arguments).exec();
    Err(error).with_context(|| format!("cannot run `{}`", trainer.get_program().display()))
}
