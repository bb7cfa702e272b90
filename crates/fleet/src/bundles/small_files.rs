//! Small files beside the bundles, which several processes may replace.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use object_store::{Error, ObjectStoreExt, PutMode, UpdateVersion};
use tokio::task::spawn_blocking;

use super::storage::BundleStore;
use crate::files::draft_in;

/// Whoever can write there may have put anything in such a file's place.
const LARGEST_FILE: u64 = 64 << 20;
const LOCK_FILE: &str = ".orders.lock";

pub struct SmallFile {
    pub content: Vec<u8>,
    version: UpdateVersion,
}

impl BundleStore {
    /// `None` if it is missing or we may not read it. S3 tells those apart only for those who may list.
    pub async fn get_small(&self, name: &str) -> Result<Option<SmallFile>> {
        let found = match self.objects.get(&name.into()).await {
            Err(Error::NotFound { .. } | Error::PermissionDenied { .. }) => return Ok(None),
            found => found.map_err(|error| anyhow!("{error}"))?,
        };
        ensure!(found.meta.size <= LARGEST_FILE, "`{name}` is larger than it can be; delete it");
        let version = UpdateVersion { e_tag: found.meta.e_tag.clone(), version: None };
        Ok(Some(SmallFile { content: found.bytes().await?.into(), version }))
    }

    pub async fn put_small(&self, name: &str, content: Vec<u8>) -> Result<()> {
        let stored = self.objects.put(&name.into(), content.into()).await;
        stored.map(drop).map_err(|error| anyhow!("{error}"))
    }

    /// Durably writes `new` if the file is still the `old` one, and says whether it did.
    pub async fn swap_small(
        &self,
        name: &str,
        old: Option<SmallFile>,
        new: Vec<u8>,
    ) -> Result<bool> {
        if !self.location.contains("://") {
            let (dir, name) = (self.location.clone(), name.to_owned());
            let old = old.map(|it| it.content);
            return spawn_blocking(move || swap_in_folder(dir.as_ref(), &name, old, &new)).await?;
        }
        let mode = match old {
            None => PutMode::Create,
            Some(old) if old.version.e_tag.is_some() => PutMode::Update(old.version),
            Some(_) => PutMode::Overwrite,
        };
        match self.objects.put_opts(&name.into(), new.clone().into(), mode.into()).await {
            Ok(_) => Ok(true),
            Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => Ok(false),
            // Not every S3 has conditional writes.
            Err(error)
                if matches!(error, Error::NotImplemented { .. })
                    || error.to_string().contains("501 Not Implemented") =>
            {
                self.put_small(name, new).await.map(|()| true)
            }
            Err(error) => Err(anyhow!("{error}")),
        }
    }
}

fn swap_in_folder(dir: &Path, name: &str, old: Option<Vec<u8>>, new: &[u8]) -> Result<bool> {
    // A process that freezes with the lock holds the others up, so no sync is done under it.
    let mut draft = draft_in(dir)?;
    draft.write_all(new).and_then(|()| draft.as_file().sync_all())?;
    // NFS grants an exclusive lock only to a writer, and the next one may be another user.
    let lock = File::options().append(true).create(true).open(dir.join(LOCK_FILE))?;
    let _ = lock.set_permissions(Permissions::from_mode(0o666));
    lock.lock()?;
    let now = match fs::read(dir.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        read => Some(read?),
    };
    if now != old {
        return Ok(false);
    }
    draft.persist(dir.join(name))?;
    drop(lock);
    File::open(dir)?.sync_all()?;
    Ok(true)
}
