//! The subcommands. Each has its `Args` and its `run`.

pub mod bench;
pub mod check;
pub mod demo;
pub mod up;

/// Refuses a folder in which somebody else has one of the `names` that we would write over.
fn check_unused(dir: &std::path::Path, names: &[&str], flag: &str) -> anyhow::Result<()> {
    for path in names.iter().map(|name| dir.join(name)) {
        let is_empty_folder = path.read_dir().is_ok_and(|mut files| files.next().is_none());
        anyhow::ensure!(
            path.symlink_metadata().is_err() || is_empty_folder,
            "`{}` is not tailcut's, and would be written over\nhint: pass a new folder to `{flag}`",
            path.display()
        );
    }
    Ok(())
}
