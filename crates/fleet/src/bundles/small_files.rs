//! Small files beside the bundles, which several processes may replace.

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use tempfile::NamedTempFile;
use tokio::time::sleep;

use super::shared_folder::call_apart;
use super::storage::BundleStore;
use crate::files::draft_in;

/// Whoever can write there may have put anything in such a file's place.
const LARGEST_FILE: u64 = 64 << 20;
const LOCK_FILE: &str = ".orders.lock";
/// Some stores take one write a second for each name, and the library's own retries end sooner.
const THROTTLED_PAUSE: Duration = Duration::from_millis(500);
const THROTTLED_TRIES: u32 = 5;

/// Those of one bundle store. No call blocks its thread, so each can be given up.
pub enum SmallFiles {
    Folder(String),
    Bucket(Box<dyn ObjectStore>),
}

pub struct SmallFile {
    pub content: Vec<u8>,
    e_tag: Option<String>,
}

impl SmallFiles {
    pub fn open(location: &str) -> Result<Self> {
        Ok(match location.contains("://") {
            true => Self::Bucket(BundleStore::open(location)?.objects),
            false => Self::Folder(location.into()),
        })
    }

    /// `None` if it is missing, or S3 refuses it. S3 tells those apart only for those who may list.
    pub async fn get(&self, name: &str) -> Result<Option<SmallFile>> {
        match self {
            Self::Folder(dir) => {
                let name = name.to_owned();
                let content = call_apart(dir, move |dir| read_in_folder(dir, &name)).await??;
                Ok(content.map(|content| SmallFile { content, e_tag: None }))
            }
            Self::Bucket(objects) => {
                let found = match objects.get(&name.into()).await {
                    Err(Error::NotFound { .. } | Error::PermissionDenied { .. }) => {
                        return Ok(None);
                    }
                    found => found.map_err(|error| anyhow!("{error}"))?,
                };
                check_size(name, found.meta.size)?;
                let e_tag = found.meta.e_tag.clone();
                Ok(Some(SmallFile { content: found.bytes().await?.into(), e_tag }))
            }
        }
    }

    pub async fn put(&self, name: &str, content: Vec<u8>) -> Result<()> {
        match self {
            Self::Folder(dir) => {
                let name = name.to_owned();
                let put = move |dir: &Path| {
                    synced_draft(dir, &content)?.persist(dir.join(name))?;
                    Ok(File::open(dir)?.sync_all()?)
                };
                call_apart(dir, put).await?
            }
            Self::Bucket(objects) => {
                let stored = put_in_bucket(objects, name, &content, PutMode::Overwrite).await;
                stored.map_err(|error| anyhow!("{error}"))
            }
        }
    }

    /// Durably writes `new` if the file is still the `old` one, and says whether it did. An S3 that
    /// has no conditional writes takes it in any case.
    pub async fn swap(&self, name: &str, old: Option<SmallFile>, new: Vec<u8>) -> Result<bool> {
        let objects = match self {
            Self::Bucket(objects) => objects,
            Self::Folder(dir) => {
                let (name, old) = (name.to_owned(), old.map(|it| it.content));
                return call_apart(dir, move |dir| swap_in_folder(dir, &name, old, &new)).await?;
            }
        };
        let if_match = |e_tag: &str| {
            PutMode::Update(UpdateVersion { e_tag: Some(e_tag.into()), version: None })
        };
        let e_tag = old.as_ref().map(|it| it.e_tag.as_deref());
        let mode = e_tag.map_or(PutMode::Create, |it| it.map_or(PutMode::Overwrite, if_match));
        let mut stored = put_in_bucket(objects, name, &new, mode).await;
        // A refusal means a lost race only if the file has changed. Ceph matches only bare tags.
        if let (Err(Error::Precondition { .. }), Some(Some(e_tag))) = (&stored, e_tag)
            && self.get(name).await?.is_some_and(|now| now.e_tag.as_deref() == Some(e_tag))
        {
            stored = put_in_bucket(objects, name, &new, if_match(e_tag.trim_matches('"'))).await;
        }
        match stored {
            Ok(()) => Ok(true),
            Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => Ok(false),
            Err(error) if is_not_implemented(&error) => self.put(name, new).await.map(|()| true),
            Err(error) => Err(anyhow!("{error}")),
        }
    }
}

async fn put_in_bucket(
    objects: &dyn ObjectStore,
    name: &str,
    content: &[u8],
    mode: PutMode,
) -> Result<(), Error> {
    let put =
        async || objects.put_opts(&name.into(), content.to_vec().into(), mode.clone().into()).await;
    for _ in 1..THROTTLED_TRIES {
        match put().await {
            Err(error) if says(&error, "429 Too Many Requests") => sleep(THROTTLED_PAUSE).await,
            stored => return stored.map(drop),
        }
    }
    put().await.map(drop)
}

/// Stores say so by their status, or by S3's code with some other status.
fn is_not_implemented(error: &Error) -> bool {
    matches!(error, Error::NotImplemented { .. })
        || says(error, "501 Not Implemented")
        || says(error, "<Code>NotImplemented</Code>")
}

/// The library gives a response's status and body only as text.
fn says(error: &Error, words: &str) -> bool {
    error.to_string().contains(words)
}

fn check_size(name: &str, bytes: u64) -> Result<()> {
    ensure!(bytes <= LARGEST_FILE, "`{name}` is larger than it can be; delete it");
    Ok(())
}

fn read_in_folder(dir: &Path, name: &str) -> Result<Option<Vec<u8>>> {
    let file = match File::open(dir.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        opened => opened.with_context(|| format!("cannot open `{name}`"))?,
    };
    let mut content = Vec::new();
    file.take(LARGEST_FILE + 1).read_to_end(&mut content)?;
    check_size(name, content.len() as u64)?;
    Ok(Some(content))
}

/// Whoever may read the folder may read this too, whatever our umask, since nodes must.
fn synced_draft(dir: &Path, content: &[u8]) -> Result<NamedTempFile> {
    let readers = fs::metadata(dir).context("there is no such folder here")?.permissions().mode();
    let mut draft = draft_in(dir)?;
    let mode = draft.as_file().metadata()?.permissions().mode() | readers & 0o044;
    // Some mounts have no modes.
    let _ = draft.as_file().set_permissions(Permissions::from_mode(mode));
    draft.write_all(content).and_then(|()| draft.as_file().sync_all())?;
    Ok(draft)
}

fn swap_in_folder(dir: &Path, name: &str, old: Option<Vec<u8>>, new: &[u8]) -> Result<bool> {
    // A process that freezes with the lock holds the others up, so no sync is done under it.
    let draft = synced_draft(dir, new)?;
    // NFS grants an exclusive lock only to a writer, and the next one may be another user.
    let lock = File::options().append(true).create(true).open(dir.join(LOCK_FILE))?;
    let _ = lock.set_permissions(Permissions::from_mode(0o666));
    lock.lock()?;
    if read_in_folder(dir, name)? != old {
        return Ok(false);
    }
    draft.persist(dir.join(name))?;
    drop(lock);
    File::open(dir)?.sync_all()?;
    Ok(true)
}
