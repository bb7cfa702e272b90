//! File operations that leave nothing half done after a crash.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::NamedTempFile;

/// A new file whose name starts with a dot, and which goes unless it is given another.
pub fn draft_in(dir: &Path) -> io::Result<NamedTempFile> {
    tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(dir)
}

/// Puts a whole new file at `path`. Until then it has a name that starts with a dot.
pub fn replace_file(
    path: &Path,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> anyhow::Result<()> {
    let replace = || {
        let mut draft = draft_in(path.parent().unwrap_or(path))?;
        write(draft.as_file_mut())?;
        draft.persist(path).map(drop).map_err(io::Error::from)
    };
    replace().map_err(|error| anyhow::anyhow!("cannot write `{}`: {error}", path.display()))
}

/// Like `create_dir_all`, and the whole path survives a loss of power, whoever made it.
pub fn create_dir_durably(dir: &Path) -> io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let missing = dir.ancestors().take_while(|dir| !dir.is_dir()).count();
    fs::create_dir_all(&dir)?;
    for (height, parent) in fs::canonicalize(dir)?.ancestors().skip(1).enumerate() {
        let synced = File::open(parent).and_then(|parent| parent.sync_all());
        // One that we did not write to may be closed to us, or on a disk that cannot be written.
        if height < missing {
            synced?;
        }
    }
    Ok(())
}
