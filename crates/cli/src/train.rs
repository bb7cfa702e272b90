//! `tailcut train` hands over to the Python package that is installed with this executable.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, bail};
use tailcut_bundle::bare::training::Step;
use tailcut_bundle::python_prefixes;

/// Prints the first module that training needs and cannot find, without the cost of importing any.
const FIND_MISSING: &str = "from importlib.util import find_spec
print(next((m for m in ('tailcut', 'onnx', 'PIL', 'matplotlib') if not find_spec(m)), ''))";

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
    let python = python_prefixes()
        .into_iter()
        .map(|prefix| prefix.join("bin/python3"))
        .find(|python| python.is_file())
        .unwrap_or_else(|| PathBuf::from("python3"));
    check_packages(&python)?;
    // `-P` keeps a folder named `tailcut` in the working directory from hiding the package.
    let error = Command::new(&python)
        .env("TAILCUT", std::env::current_exe()?)
        .args(["-P", "-m", "tailcut.train"])
        .args(args.arguments)
        .exec();
    Err(error).with_context(|| format!("cannot run `{}`", python.display()))
}

fn check_packages(python: &Path) -> anyhow::Result<()> {
    let shown = python.display();
    let output = Command::new(python)
        .args(["-P", "-c", FIND_MISSING])
        .output()
        .with_context(|| format!("training needs Python, and `{shown}` cannot be run"))?;
    if !output.status.success() {
        bail!("training needs Python 3.11 or later, and `{shown}` is older or broken");
    }
    match String::from_utf8_lossy(&output.stdout).trim() {
        "" => Ok(()),
        module => bail!(
            "training needs the `train` extra, and `{shown}` has no \
             `{module}`\nhint: in a checkout run `make train-deps`; with a wheel run \
             `{shown} -m pip install 'WHEEL[train]'`"
        ),
    }
}
