//! Where deployed bundles are kept: a folder or an S3 bucket, with a subfolder for each digest.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use tailcut_bundle::{Bundle, BundleError, MANIFEST_FILE, Manifest};

use crate::files::replace_file;
use crate::store::Address;

pub struct BundleStore {
    location: String,
    objects: Box<dyn ObjectStore>,
}

/// The stored bundle itself is bad, so trying again or on another node will not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadBundle(pub String);

/// Resolves [`Version::stored_in`](crate::Version::stored_in).
pub fn location(stored_in: Option<&str>, store: &Address) -> Result<String> {
    match (stored_in, store) {
        (Some(location), _) => Ok(location.to_owned()),
        (None, Address::Folder(dir)) => Ok(dir.join("bundles").display().to_string()),
        (None, Address::Etcd { .. }) => bail!(
            "etcd holds no bundles, so they need a place that every node can read\n\
             hint: pass `--bundle-store s3://BUCKET/PREFIX`, or a shared folder; it is remembered"
        ),
    }
}

impl BundleStore {
    pub fn open(location: &str) -> Result<Self> {
        let objects: Box<dyn ObjectStore> = match location.split_once("://") {
            None => {
                let folder = LocalFileSystem::new_with_prefix(location).map_err(|_| {
                    anyhow!(
                        "there is no folder `{location}` here\n\
                         hint: mount it, or deploy again with a `--bundle-store` that every node sees"
                    )
                })?;
                Box::new(folder.with_fsync(true))
            }
            Some(("s3", path)) => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                // Nodes retry for ever by themselves, and should report trouble soon.
                let retry_timeout = Duration::from_secs(10);
                let retry = RetryConfig { max_retries: 3, retry_timeout, ..Default::default() };
                let s3 = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
                Box::new(PrefixStore::new(s3.build()?, prefix))
            }
            Some((scheme, _)) => bail!(
                "`{scheme}://` is not a kind of bundle store\n\
                 hint: give a folder or `s3://BUCKET/PREFIX`"
            ),
        };
        Ok(Self { location: location.to_owned(), objects })
    }

    /// Stores a bundle durably, or mends a stored copy, and proves it by reading it back.
    pub async fn put(&self, bundle: &Bundle) -> Result<()> {
        let digest = bundle.digest().to_string();
        for file in bundle.manifest().files.keys().map(String::as_str).chain([MANIFEST_FILE]) {
            let content = fs::read(bundle.dir().join(file))?;
            let stored = self.objects.put(&format!("{digest}/{file}").into(), content.into()).await;
            stored.map_err(|error| anyhow!("cannot write to `{}`: {error}", self.location))?;
        }
        self.fetch(&digest, tempfile::tempdir()?.path()).await.map(drop)
    }

    /// Copies a bundle into `dir`, over whatever is there, and verifies it.
    pub async fn fetch(&self, digest: &str, dir: &Path) -> Result<Bundle> {
        let damaged = |problem: &dyn std::fmt::Display| {
            BadBundle(format!(
                "the copy in `{}/{digest}` is damaged: {}\n\
                 hint: run `tailcut deploy` on the original again",
                self.location,
                problem.to_string().lines().next().unwrap_or_default()
            ))
        };
        let json = self.get(digest, MANIFEST_FILE).await?;
        let manifest: Manifest = serde_json::from_slice(&json).map_err(|error| damaged(&error))?;
        fs::create_dir_all(dir).with_context(|| format!("cannot make `{}`", dir.display()))?;
        for file in manifest.files.keys() {
            crate::check_name(file).map_err(|error| damaged(&error))?;
            let content = self.get(digest, file).await?;
            replace_file(&dir.join(file), |file| file.write_all(&content))?;
        }
        replace_file(&dir.join(MANIFEST_FILE), |file| file.write_all(&json))?;
        match open(dir).await {
            Ok(bundle) if bundle.digest().to_string() == digest => Ok(bundle),
            Ok(bundle) => Err(damaged(&format!("its digest is {}", bundle.digest())).into()),
            Err(error @ BundleError::Unreadable { .. }) => Err(error.into()),
            Err(error) => Err(damaged(&error).into()),
        }
    }

    async fn get(&self, digest: &str, file: &str) -> Result<Bytes> {
        let path = format!("{digest}/{file}").into();
        let content = async { self.objects.get(&path).await?.bytes().await };
        content.await.map_err(|error| match error {
            object_store::Error::NotFound { .. } => anyhow!(BadBundle(format!(
                "`{}/{path}` is missing\nhint: run `tailcut deploy` on the original again",
                self.location
            ))),
            error => anyhow!("cannot read from `{}`: {error}", self.location),
        })
    }
}

/// Hashing a large model takes long enough to make a lease's renewal late, so it runs elsewhere.
pub async fn open(dir: &Path) -> Result<Bundle, BundleError> {
    let dir = dir.to_owned();
    tokio::task::spawn_blocking(|| Bundle::open(dir)).await.expect("opening a bundle panicked")
}
