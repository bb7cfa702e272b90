//! Where deployed bundles are kept: a folder or an S3 bucket, with a subfolder for each digest.
//! A version's known answers lie in that subfolder too.
//!
//! Whoever can write there may have put anything in a bundle's place. So files pass through in
//! pieces, and none is kept or held in memory before its SHA-256 is known to be right.

use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3ConfigKey;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, RetryConfig};
use rustix::fs::{FallocateFlags, FsWord, fallocate, fstatfs};
use rustix::io::retry_on_intr;
use sha2::{Digest as _, Sha256};
use tailcut_bundle::answers::KnownAnswers;
use tailcut_bundle::memory::{in_turn, room_after};
use tailcut_bundle::{Bundle, BundleError, MANIFEST_FILE, Manifest};
use tailcut_core::Digest;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::cache;
use super::shared_folder::call_apart;
use crate::files::draft_in;
use crate::store::Address;
use crate::validation::check_name;

/// No ONNX file can be larger.
const LARGEST_FILE: u64 = 2 << 30;
/// A transfer may take any time, so long as it is never still for this long.
const LONGEST_SILENCE: Duration = Duration::from_secs(30);
/// An upload does not show its progress, so it is given the time that it takes at this rate.
const SLOWEST_UPLOAD_BYTES_PER_S: u64 = 20_000;
const READS_AT_ONCE: usize = 32;

pub struct BundleStore {
    location: String,
    pub(super) objects: Box<dyn ObjectStore>,
}

/// The stored bundle itself is bad, so trying again or on another node will not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadBundle(pub String);

#[derive(Debug, thiserror::Error)]
#[error(
    "`{0}` is missing, or we may not read it\n\
     hint: check our right to `s3:GetObject`; with `s3:ListBucket` too, S3 says which of the two it is"
)]
struct Denied(String);

/// Whether a place has answered that a file is missing or damaged, as an empty mount point does too.
pub fn is_lacking(error: &anyhow::Error) -> bool {
    error.is::<BadBundle>() || error.is::<Denied>()
}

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

/// Whether the place has that bundle, sound or damaged.
pub async fn is_stored(location: &str, digest: &str) -> Result<bool> {
    Ok(are_stored(location, vec![digest.into()]).await?[0])
}

/// The same for each of any number, with a bounded number of connections.
pub async fn are_stored(location: &str, digests: Vec<String>) -> Result<Vec<bool>> {
    if !location.contains("://") {
        let look = move |folder: &Path| digests.iter().map(|it| folder.join(it).is_dir()).collect();
        return call_apart(location, look).await;
    }
    let store = &BundleStore::open(location)?;
    let look = |digest: String| async move {
        let path = format!("{digest}/{MANIFEST_FILE}").into();
        match store.read(&path, store.objects.get(&path)).await {
            Err(error) if is_lacking(&error) => Ok(false),
            found => found.map(|_| true),
        }
    };
    stream::iter(digests).map(look).buffered(READS_AT_ONCE).try_collect().await
}

/// A file on a tmpfs counts against the cgroup's limit, at which the kernel would kill the node.
fn take_memory(file: &File, bytes: u64) -> Result<()> {
    const TMPFS: FsWord = 0x0102_1994;

    if bytes == 0 || fstatfs(file)?.f_type != TMPFS {
        return Ok(());
    }
    in_turn(|| {
        room_after(bytes).map_err(|error| BadBundle(error.to_string()))?;
        Ok(retry_on_intr(|| fallocate(file, FallocateFlags::KEEP_SIZE, 0, bytes))?)
    })
}

impl BundleStore {
    /// [Opens](Self::open) it without blocking this thread.
    pub async fn open_apart(location: String) -> Result<Self> {
        call_apart(&location.clone(), move |_| Self::open(&location)).await?
    }

    /// It blocks if a folder hangs.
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
                let s3 = tailcut_objects::s3_builder()?
                    .with_bucket_name(bucket)
                    .with_retry(retry)
                    .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "7days");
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
        let files = bundle.manifest().files.iter().map(|(file, sha256)| (&**file, sha256));
        for (file, sha256) in files.chain([(MANIFEST_FILE, &digest)]) {
            // This may replace the only sound copy, so it is checked as it will be written.
            let content = read_unchanged(&bundle.dir().join(file), sha256)?;
            self.write(&digest, file, content).await?;
        }
        if !self.location.contains("://") {
            let dir = Path::new(&self.location).join(&digest);
            cache::unmark(&dir).with_context(|| {
                format!("cannot take `{}` from the node whose cache it is in", dir.display())
            })?;
        }
        self.fetch(&digest, tempfile::tempdir()?.path()).await.map(drop)
    }

    /// Does the same for its known answers, if it has any, and returns their SHA-256.
    pub async fn put_answers(&self, bundle: &Bundle) -> Result<Option<String>> {
        let Some(content) = bundle.answers().map(KnownAnswers::to_bytes) else { return Ok(None) };
        let sha256 = tailcut_bundle::sha256(&content).to_string();
        self.write(bundle.digest_hex(), &answers_file(&sha256), content).await?;
        self.fetch_answers(bundle.digest_hex(), &sha256, tempfile::tempdir()?.path()).await?;
        Ok(Some(sha256))
    }

    /// Sees that this store has those that were put in the one `before`, which may be the same.
    pub async fn keep_answers(&self, before: &str, digest: &str, sha256: &str) -> Result<()> {
        let (dir, file) = (tempfile::tempdir()?, answers_file(sha256));
        if self.fetch_answers(digest, sha256, dir.path()).await.is_ok() {
            return Ok(());
        }
        Self::open(before)?.fetch_answers(digest, sha256, dir.path()).await?;
        self.write(digest, &file, read_unchanged(&dir.path().join(&file), sha256)?).await?;
        self.fetch_answers(digest, sha256, tempfile::tempdir()?.path()).await
    }

    /// Copies them into `dir`, for [`with_cached_answers`].
    pub async fn fetch_answers(&self, digest: &str, sha256: &str, dir: &Path) -> Result<()> {
        check_name(sha256)?;
        self.copy(digest, &answers_file(sha256), sha256, dir).await
    }

    async fn write(&self, digest: &str, file: &str, content: Vec<u8>) -> Result<()> {
        let patience_s = content.len() as u64 / SLOWEST_UPLOAD_BYTES_PER_S;
        let path = format!("{digest}/{file}").into();
        let stored = self.objects.put(&path, content.into());
        let stored = timeout(LONGEST_SILENCE + Duration::from_secs(patience_s), stored).await;
        let stored = stored.map_err(anyhow::Error::from).and_then(|stored| Ok(stored?));
        stored.map(drop).map_err(|error| anyhow!("cannot write to `{}`: {error}", self.location))
    }

    /// A stored bundle's manifest, without its other files.
    pub async fn manifest(&self, digest: &str) -> Result<Manifest> {
        let dir = tempfile::tempdir()?;
        self.copy(digest, MANIFEST_FILE, digest, dir.path()).await?;
        Ok(serde_json::from_slice(&fs::read(dir.path().join(MANIFEST_FILE))?)?)
    }

    /// Copies a bundle into `dir`, over whatever is there, and verifies it. It does not make the folder,
    /// since a cache would not know that one for its own.
    pub async fn fetch(&self, digest: &str, dir: &Path) -> Result<Bundle> {
        self.copy(digest, MANIFEST_FILE, digest, dir).await?;
        let manifest = serde_json::from_slice::<Manifest>(&fs::read(dir.join(MANIFEST_FILE))?);
        for (file, sha256) in &manifest.map_err(|error| self.damaged(digest, error))?.files {
            check_name(file).map_err(|error| self.damaged(digest, error))?;
            self.copy(digest, file, sha256, dir).await?;
        }
        let dir = dir.to_owned();
        match spawn_blocking(|| in_turn(|| Bundle::open(dir))).await? {
            Ok(bundle) if bundle.digest_hex() == digest => Ok(bundle),
            Ok(bundle) => Err(self.damaged(digest, format!("its digest is {}", bundle.digest()))),
            Err(BundleError::NoMemory(error)) => Err(BadBundle(error.to_string()).into()),
            Err(error @ BundleError::Unreadable { .. }) => Err(error.into()),
            Err(error) => Err(self.damaged(digest, error)),
        }
    }

    /// Puts one file in `dir`, if it is the one that `sha256` names.
    async fn copy(&self, digest: &str, file: &str, sha256: &str, dir: &Path) -> Result<()> {
        let path = format!("{digest}/{file}").into();
        let stored = self.read(&path, self.objects.get(&path)).await?;
        let too_large = || self.damaged(digest, format!("`{file}` is larger than any can be"));
        if stored.meta.size > LARGEST_FILE {
            return Err(too_large());
        }
        let cannot_write = || format!("cannot write `{}`", dir.join(file).display());
        let mut draft = draft_in(dir).with_context(cannot_write)?;
        let (empty, size) = (draft.as_file().try_clone()?, stored.meta.size);
        spawn_blocking(move || take_memory(&empty, size)).await?.with_context(cannot_write)?;
        let (mut hash, mut left, mut pieces) = (Sha256::new(), LARGEST_FILE, stored.into_stream());
        while let Some(piece) = self.read(&path, pieces.try_next()).await? {
            left = left.checked_sub(piece.len() as u64).ok_or_else(too_large)?;
            hash.update(&piece);
            draft.write_all(&piece).with_context(cannot_write)?;
        }
        let found = Digest(hash.finalize().into());
        if found.to_string() != sha256 {
            let problem = format!("the SHA-256 of `{file}` is {found}, and should be {sha256}");
            return Err(self.damaged(digest, problem));
        }
        // The folder may be the bundle store's own, whose files must last.
        let synced = draft.as_file().try_clone()?;
        spawn_blocking(move || synced.sync_all()).await?.with_context(cannot_write)?;
        draft.persist(dir.join(file)).map(drop).with_context(cannot_write)
    }

    async fn read<T>(
        &self,
        path: &object_store::path::Path,
        reading: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        match timeout(LONGEST_SILENCE, reading).await {
            Ok(Ok(read)) => Ok(read),
            Ok(Err(object_store::Error::NotFound { .. })) => bail!(BadBundle(format!(
                "`{}/{path}` is missing\nhint: run `tailcut deploy` on the original again",
                self.location
            ))),
            Ok(Err(object_store::Error::PermissionDenied { .. })) => {
                bail!(Denied(format!("{}/{path}", self.location)))
            }
            Ok(Err(error)) => bail!("cannot read from `{}`: {error}", self.location),
            Err(_) => bail!("cannot read from `{}`: it has stopped sending", self.location),
        }
    }

    fn damaged(&self, digest: &str, problem: impl std::fmt::Display) -> anyhow::Error {
        anyhow!(BadBundle(format!(
            "the copy in `{}/{digest}` is damaged: {}\n\
             hint: run `tailcut deploy` on the original again",
            self.location,
            problem.to_string().lines().next().unwrap_or_default()
        )))
    }
}

fn read_unchanged(path: &Path, sha256: &str) -> Result<Vec<u8>> {
    let content = fs::read(path).with_context(|| format!("cannot read `{}`", path.display()))?;
    ensure!(
        tailcut_bundle::sha256(&content).to_string() == sha256,
        "`{}` has changed since the bundle was opened, so it was not stored\n\
         hint: run this again once nothing writes to that folder",
        path.display()
    );
    Ok(content)
}

/// The bundle in `dir`, if it is whole and is the one that `digest` names.
/// One that was `opened` before is only verified, which takes no memory.
pub async fn open_cached(digest: &str, dir: &Path, opened: Option<Bundle>) -> Option<Bundle> {
    let (digest, dir) = (digest.to_owned(), dir.to_owned());
    let open = move || {
        check_file(&dir.join(MANIFEST_FILE), &digest)?;
        let manifest = fs::read(dir.join(MANIFEST_FILE)).ok()?;
        let files = serde_json::from_slice::<Manifest>(&manifest).ok()?.files;
        files.iter().try_for_each(|(file, sha256)| check_file(&dir.join(file), sha256))?;
        opened
            .or_else(|| in_turn(|| Bundle::open(dir)).ok())
            .filter(|bundle| bundle.digest_hex() == digest)
    };
    // Hashing a large model takes long enough to make a lease's renewal late.
    spawn_blocking(open).await.ok()?
}

/// The bundle with the known answers that `sha256` names, if its folder has them whole.
pub async fn with_cached_answers(bundle: Bundle, sha256: &str) -> Result<Bundle> {
    let (path, sha256) = (bundle.dir().join(answers_file(sha256)), sha256.to_owned());
    spawn_blocking(move || {
        check_file(&path, &sha256).with_context(|| format!("`{}` has gone", path.display()))?;
        let answers = KnownAnswers::from_bytes(&bundle, &read_unchanged(&path, &sha256)?);
        let answers = answers.map_err(|error| BadBundle(format!("{error:#}")))?;
        Ok(bundle.with_stored_answers(answers, sha256))
    })
    .await?
}

/// By their content, so that a second `deploy` never replaces those that the store still names.
fn answers_file(sha256: &str) -> String {
    format!("answers-{sha256:.16}")
}

fn check_file(path: &Path, sha256: &str) -> Option<()> {
    fs::metadata(path).ok().filter(|it| it.is_file() && it.len() <= LARGEST_FILE)?;
    let mut hash = Sha256::new();
    io::copy(&mut BufReader::with_capacity(1 << 16, File::open(path).ok()?), &mut hash).ok()?;
    (Digest(hash.finalize().into()).to_string() == sha256).then_some(())
}
