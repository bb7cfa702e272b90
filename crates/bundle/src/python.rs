//! Running the Python package that is installed with this executable.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

/// The Python environments that may belong to this executable, best first: the one that it is
/// installed in, then the `.venv` of the checkout that it was built in.
pub fn python_prefixes() -> Vec<PathBuf> {
    let Ok(executable) = env::current_exe() else { return Vec::new() };
    let installed = executable.ancestors().nth(2).map(Path::to_path_buf);
    // Cargo names the crate when it runs a test, whose executable may lie outside the checkout.
    let source = env::var_os("CARGO_MANIFEST_DIR").map_or_else(|| executable.clone(), Into::into);
    let checkout = source.ancestors().find(|dir| dir.join("Cargo.lock").is_file());
    installed.into_iter().chain(checkout.map(|dir| dir.join(".venv"))).collect()
}

/// Prints the first module that it cannot find, without the cost of importing any.
const FIND_MISSING: &str = "import sys
from importlib.util import find_spec
print(next((module for module in sys.argv[1:] if not find_spec(module)), ''))";

/// PyPI's PyTorch for x86 brings 4 GB of CUDA, and a wheel cannot name another index itself.
const CPU_TORCH: &str = "https://download.pytorch.org/whl/cpu";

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
                 `{shown} -m pip install 'WHEEL[{name}]' --extra-index-url {CPU_TORCH}`"
            );
        }
        let mut command = Command::new(python);
        command.env("TAILCUT", env::current_exe()?).args(["-P", "-m", module]);
        Ok(command)
    }
}
