//! The store for a fleet on one machine: a folder for each section, and a file for each key.
//!
//! Files are only ever replaced whole, by renaming. A file's first line is its lease and that
//! lease's length, or empty; renewing sets the file's modification time. So nodes take no lock to
//! register or to read, and a frozen one holds nobody up.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{Entries, Entry, Lease, Section, Store, View};
use crate::files::{create_dir_durably, replace_file};

/// Watches poll, because Linux allows a user only 128 inotify instances by default.
const POLL: Duration = Duration::from_millis(100);
/// File times come from a coarse clock, so two changes this close together can look like one.
const CLOCK_GRAIN: Duration = Duration::from_millis(50);
/// Writing over a file, as restoring a backup may, leaves its folder's time as it was.
const RESCAN: Duration = Duration::from_secs(2);
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const SWEEP_AFTER: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub struct Folder {
    dir: PathBuf,
    leases: Arc<Mutex<BTreeMap<Lease, Held>>>,
}

struct Held {
    ttl: Duration,
    files: BTreeSet<PathBuf>,
}

/// One key's file.
struct Record {
    file: File,
    value: String,
    lease: Option<(Lease, SystemTime)>,
}

impl Record {
    fn read(path: &Path) -> io::Result<Option<Self>> {
        let mut file = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        // One rotten file must not make the whole section unreadable.
        let text = String::from_utf8_lossy(&bytes);
        let renewed = file.metadata()?.modified()?;
        let (header, value) = text.split_once('\n').unwrap_or_default();
        let lease = header.split_once(' ').and_then(|(id, ttl_ms)| {
            let ttl = Duration::from_millis(ttl_ms.parse().ok()?);
            Some((Lease(id.parse().ok()?), renewed + ttl))
        });
        let value = value.to_owned();
        Ok(Some(Self { file, value, lease }))
    }
}

impl Folder {
    pub fn exists(dir: &Path) -> bool {
        dir.join(Section::Models.name()).is_dir()
    }

    pub fn open(dir: &Path) -> Result<Self> {
        for section in Section::ALL {
            create_dir_durably(&dir.join(section.name()))
                .with_context(|| format!("cannot keep the fleet's state in `{}`", dir.display()))?;
        }
        Ok(Self { dir: dir.to_owned(), leases: Arc::default() })
    }

    fn path(&self, section: Section, key: &str) -> Result<PathBuf> {
        crate::check_name(key)?;
        Ok(self.dir.join(section.name()).join(key))
    }

    /// The section's live keys, and the earliest time at which one of them can expire.
    fn scan(&self, section: Section) -> Result<(Entries, Option<SystemTime>)> {
        let dir = self.dir.join(section.name());
        let now = SystemTime::now();
        let (mut entries, mut expiries) = (Entries::new(), Vec::new());
        if section == Section::Lasting && !dir.try_exists()? && Self::exists(&self.dir) {
            return Ok((entries, None));
        }
        for file in fs::read_dir(&dir).with_context(|| format!("reading `{}`", dir.display()))? {
            let key = file?.file_name().to_string_lossy().into_owned();
            let path = dir.join(&key);
            if key.starts_with('.') || path.is_dir() {
                continue;
            }
            let Some(record) = Record::read(&path)? else {
                continue;
            };
            match record.lease {
                Some((_, expiry)) if expiry + SWEEP_AFTER <= now => drop(fs::remove_file(path)),
                Some((_, expiry)) if expiry <= now => {}
                lease => {
                    expiries.extend(lease.map(|(_, expiry)| expiry));
                    entries.insert(key, record.value);
                }
            }
        }
        Ok((entries, expiries.into_iter().min()))
    }

    async fn lock(&self) -> Result<File> {
        let path = self.dir.join("lock");
        let file = File::create(&path).with_context(|| format!("writing `{}`", path.display()))?;
        let began = Instant::now();
        loop {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => sleep(Duration::from_millis(5)).await,
                locked => return Ok(locked.map(|()| file)?),
            }
            ensure!(
                began.elapsed() < LOCK_TIMEOUT,
                "another process holds `{}`\nhint: wake or end it; `fuser` shows which it is",
                path.display()
            );
        }
    }

    async fn follow(self, section: Section, view: watch::Sender<View>) {
        let dir = self.dir.join(section.name());
        let (mut scanned, mut due) = (None, SystemTime::now());
        while !view.is_closed() {
            let now = SystemTime::now();
            let modified = fs::metadata(&dir).and_then(|dir| dir.modified()).ok();
            let stale = modified != scanned || due <= now;
            if stale && let Ok((entries, next_expiry)) = self.scan(section) {
                scanned = modified.filter(|&modified| modified + CLOCK_GRAIN < now);
                due = next_expiry.unwrap_or(now + RESCAN);
                if view.borrow().read_at.is_none() || view.borrow().entries != entries {
                    view.send_replace(View::read(entries));
                }
            }
            // Scanning a large fleet that keeps changing takes a twentieth of a core at most.
            let cost = now.elapsed().unwrap_or_default();
            sleep((20 * cost).clamp(POLL, 10 * POLL)).await;
        }
    }
}

#[async_trait]
impl Store for Folder {
    async fn list_some(&self, section: Section, start: &str, most: usize) -> Result<Entries> {
        let all = self.scan(section)?.0.into_iter();
        Ok(all.filter(|(key, _)| key.starts_with(start)).take(most).collect())
    }

    async fn write_if(&self, read: &[Entry<'_>], writes: &[Entry<'_>]) -> Result<bool> {
        let _lock = self.lock().await?;
        for &(section, key, old) in read {
            if Record::read(&self.path(section, key)?)?.map(|it| it.value).as_deref() != old {
                return Ok(false);
            }
        }
        for &(section, key, new) in writes {
            let (dir, path) = (self.dir.join(section.name()), self.path(section, key)?);
            if section == Section::Lasting {
                create_dir_durably(&dir)?;
            }
            match new {
                Some(new) => replace_file(&path, |file| {
                    write!(file, "\n{new}").and_then(|()| file.sync_all())
                })?,
                None => fs::remove_file(path)?,
            }
            File::open(dir)?.sync_all()?;
        }
        Ok(true)
    }

    async fn grant(&self, ttl: Duration) -> Result<Lease> {
        let (lease, files) = (Lease(rand::random()), BTreeSet::new());
        self.leases.lock().unwrap().insert(lease, Held { ttl, files });
        Ok(lease)
    }

    async fn put(&self, section: Section, key: &str, value: &str, lease: Lease) -> Result<()> {
        let path = self.path(section, key)?;
        let mut leases = self.leases.lock().unwrap();
        let held = leases.get_mut(&lease).context("the lease has expired")?;
        let text = format!("{} {}\n{value}", lease.0, held.ttl.as_millis());
        replace_file(&path, |file| file.write_all(text.as_bytes()))?;
        held.files.insert(path);
        Ok(())
    }

    async fn renew(&self, lease: Lease) -> Result<bool> {
        let mut leases = self.leases.lock().unwrap();
        let Some(held) = leases.get(&lease) else {
            return Ok(false);
        };
        let now = SystemTime::now();
        for path in &held.files {
            match Record::read(path)?.map(|record| (record.lease, record.file)) {
                // As in etcd, a key that another lease has written since is no longer ours.
                Some((Some((holder, expiry)), _)) if holder != lease && expiry > now => {}
                Some((Some((_, expiry)), file)) if expiry > now => file.set_modified(now)?,
                _ => {
                    leases.remove(&lease);
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    fn watch(&self, section: Section) -> watch::Receiver<View> {
        let (view, receiver) = watch::channel(View::default());
        tokio::spawn(self.clone().follow(section, view));
        receiver
    }
}
