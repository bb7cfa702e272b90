//! File operations that leave nothing half done after a crash.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Puts a whole new file at `path`. Until then it has a name that starts with a dot.
pub fn replace_file(
    path: &Path,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> anyhow::Result<()> {
    let replace = || {
        let mut draft = tempfile::Builder::new()
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(path.parent().unwrap_or(path))?;
        write(draft.as_file_mut())?;
        draft.persist(path).map(drop).map_err(io::Error::from)
    };
    replace().map_err(|error| anyhow::anyhow!("cannot write `{}`: {error}", path.display()))
}

/// Like `create_dir_all`, and each new folder survives a loss of power.
pub fn create_dir_durably(dir: &Path) -> io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let missing = dir.ancestors().take_while(|dir| !dir.is_dir()).count();
    fs::create_dir_all(&dir)?;
    let mut parents = dir.ancestors().skip(1).take(missing);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}
