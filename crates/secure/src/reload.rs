//! Values made from files, which follow changes to them.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, Result};
use arc_swap::{ArcSwap, Guard};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Files count as written once they have stayed the same for this long.
const SETTLE: Duration = Duration::from_millis(100);

pub struct Reloading<T>(Arc<ArcSwap<T>>);

impl<T: Send + Sync + 'static> Reloading<T> {
    /// Runs `load` now, and again whenever one of `files` changes. A later failure leaves the last
    /// good value in place, since a certificate and its key are seldom replaced at the same instant,
    /// and is tried again, since one from a machine whose clock is ahead is soon valid.
    pub(crate) fn new(
        files: Vec<PathBuf>,
        load: impl Fn() -> Result<T> + Send + 'static,
    ) -> Result<Self> {
        // By content, because Kubernetes swaps a secret's files behind links.
        let name = files[0].display().to_string();
        let contents = move || files.iter().map(|file| fs::read(file).ok()).collect::<Vec<_>>();
        let mut in_use = contents();
        let value = Arc::new(ArcSwap::from_pointee(load()?));
        let wanted = Arc::downgrade(&value);
        thread::Builder::new().name("reload".into()).spawn(move || {
            let mut refused = None;
            while let Some(value) = wanted.upgrade() {
                let now = contents();
                if now != in_use {
                    let loaded = load();
                    // Half a file of tokens, or an emptied one, would parse.
                    thread::sleep(SETTLE);
                    match loaded {
                        _ if contents() != now => {}
                        Ok(new) => {
                            value.store(Arc::new(new));
                            (in_use, refused) = (now, None);
                            tracing::info!("reloaded `{name}`");
                        }
                        Err(_) if refused.as_ref() == Some(&now) => {}
                        Err(error) => {
                            tracing::warn!("kept the old `{name}`: {error:#}");
                            refused = Some(now);
                        }
                    }
                }
                drop(value);
                thread::sleep(LOOK_EVERY);
            }
        })?;
        Ok(Self(value))
    }

    pub(crate) fn never(value: T) -> Self {
        Self(ArcSwap::from_pointee(value).into())
    }

    pub fn get(&self) -> Guard<Arc<T>> {
        self.0.load()
    }
}

impl<T> Clone for Reloading<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// A text file's content without byte-order marks, of which files that were joined have several,
/// and whether any bytes were malformed.
fn decode(file: &Path) -> io::Result<(String, bool)> {
    let bytes = fs::read(file)?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    Ok((text.replace('\u{feff}', ""), is_malformed))
}

/// For settings, where a replaced character would name another file.
pub fn read_text(file: &Path) -> io::Result<String> {
    match decode(file)? {
        (text, false) => Ok(text),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "it is not UTF-8; save it as that")),
    }
}

/// For tokens and keys, which are ASCII whatever the comments around them are in.
pub fn read(file: &Path) -> Result<String> {
    decode(file).map(|(text, _)| text).with_context(|| {
        format!("cannot read `{}`\nhint: docs/security.md shows how to make it", file.display())
    })
}
