//! Running the Python package that is installed with this executable.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

use crate::library::python_prefixes;

/// Prints the first module that it cannot find, without the cost of importing any.
const FIND_MISSING: &str = "import sys
from importlib.util import find_spec
print(next((module for module in sys.argv[1:] if not find_spec(module)), ''))";

/// One of the wheel's optional sets of dependencies.
pub struct Extra {
    pub name: &'static str,
    /// What needs it, in words.
    pub purpose: &'static str,
    pub modules: &'static [&'static str],
    /// The command that installs it in a checkout.
    pub in_checkout: &'static str,
}

impl Extra {
    /// The command that runs `module`, if the extra is installed.
    pub fn command(&self, module: &str) -> Result<Command> {
        let Self { name, purpose, modules, in_checkout } = self;
        let python = python_prefixes()
            .into_iter()
            .map(|prefix| prefix.join("bin/python3"))
            .find(|python| python.is_file())
            .unwrap_or_else(|| PathBuf::from("python3"));
        let shown = python.display();
        // `-P` keeps a folder named `tailcut` in the working directory from hiding the package.
        let output = Command::new(&python)
            .args(["-P", "-c", FIND_MISSING, "tailcut"])
            .args(*modules)
            .output()
            .with_context(|| format!("{purpose} needs Python, and `{shown}` cannot be run"))?;
        ensure!(
            output.status.success(),
            "{purpose} needs Python 3.11 or later, and `{shown}` is older or broken"
        );
        if let Some(missing) = String::from_utf8_lossy(&output.stdout).split_whitespace().next() {
            bail!(
                "{purpose} needs the `{name}` extra, and `{shown}` has no `{missing}`\n\
                 hint: in a checkout run `{in_checkout}`; with a wheel run \
                 `{shown} -m pip install 'WHEEL[{name}]'`"
            );
        }
        let mut command = Command::new(python);
        command.env("TAILCUT", std::env::current_exe()?).args(["-P", "-m", module]);
        Ok(command)
    }
}
