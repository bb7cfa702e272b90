//! The store for a fleet on one machine: a folder for each section, and a file for each key.
//!
//! Files are only ever replaced whole, by renaming. A file's first line is its lease and that
//! lease's length, or empty; renewing sets the file's modification time. So nodes take no lock to
//! register or to read, and a frozen one holds nobody up.
//!
//! Reading changes nothing. What the dead leave behind is swept by nodes, as they register.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use async_trait::async_trait;
use tailcut_wire::vital;
use tokio::sync::watch;
use tokio::time::sleep;

use super::api::{Entries, Entry, Lease, Section, Store};
use crate::files::{create_dir_durably, replace_file};
use crate::validation::check_name;

/// Watches poll, because Linux allows a user only 128 inotify instances by default.
const POLL: Duration = Duration::from_millis(100);
/// File times come from a coarse clock, so two changes this close together can look like one.
const CLOCK_GRAIN: Duration = Duration::from_millis(50);
/// Writing over a file, as restoring a backup may, leaves its folder's time as it was.
const RESCAN: Duration = Duration::from_secs(2);
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const SWEEP_AFTER: Duration = Duration::from_secs(600);

const LOCK_FILE: &str = "lock";
/// Every release has made all of these.
const FIRST_SECTIONS: [&str; 5] = ["models", "settings", "members", "reports", "suspects"];

#[derive(Clone)]
pub struct Folder {
    dir: PathBuf,
    leases: Arc<Mutex<BTreeMap<Lease, LeasedFiles>>>,
}

struct LeasedFiles {
    ttl: Duration,
    files: BTreeSet<PathBuf>,
}

/// One key's file.
struct KeyFile {
    value: String,
    term: Option<Term>,
}

/// How long a leased key lasts.
#[derive(Clone, Copy)]
struct Term {
    lease: Lease,
    ttl: Duration,
    /// How far its renewal is from now, either way. One that is far ahead was made before the
    /// clock was set back, and a holder that lives soon makes another.
    age: Duration,
}

impl Term {
    fn left(self) -> Option<Duration> {
        self.ttl.checked_sub(self.age)
    }
}

impl KeyFile {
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
        let age = renewed.elapsed().unwrap_or_else(|ahead| ahead.duration());
        let (header, value) = text.split_once('\n').unwrap_or_default();
        let term = header.split_once(' ').and_then(|(id, ttl_ms)| {
            let ttl = Duration::from_millis(ttl_ms.parse().ok()?);
            Some(Term { lease: Lease(id.parse().ok()?), ttl, age })
        });
        let value = value.to_owned();
        Ok(Some(Self { value, term }))
    }

    fn is_live(&self) -> bool {
        self.term.is_none_or(|term| term.left().is_some())
    }

    /// Whether it holds what tailcut stores: a JSON object or list, after the first line.
    fn is_ours(&self) -> bool {
        let json = serde_json::from_str::<serde_json::Value>(&self.value);
        json.is_ok_and(|json| json.is_object() || json.is_array())
    }
}

/// The names in a folder, but for hidden ones.
fn names_in(dir: &Path) -> io::Result<Vec<String>> {
    let names = fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into()));
    let mut names = names.collect::<io::Result<Vec<String>>>()?;
    names.retain(|name| !name.starts_with('.'));
    Ok(names)
}

/// Something in `dir` which shows that it is not a store, nor what is left of one.
fn foreign_file(dir: &Path) -> Option<PathBuf> {
    if FIRST_SECTIONS.iter().all(|section| dir.join(section).is_dir()) {
        return None;
    }
    names_in(dir).ok()?.into_iter().find_map(|name| {
        let path = dir.join(&name);
        if !Section::ALL.iter().any(|section| section.name() == name) {
            return (![LOCK_FILE, "bundles", "lost+found"].contains(&&*name)).then_some(path);
        }
        let mut files = names_in(&path).ok()?.into_iter().map(|key| path.join(key));
        files.find(|file| !KeyFile::read(file).is_ok_and(|it| it.is_none_or(|it| it.is_ours())))
    })
}

impl Folder {
    pub fn open_existing(dir: &Path) -> Result<Self> {
        ensure!(
            dir.join(Section::Models.name()).is_dir() && foreign_file(dir).is_none(),
            "there is no fleet in `{}`\n\
             hint: pass the `--store` that the nodes use; after `tailcut up` it is `store` in fleet.json",
            dir.display()
        );
        Ok(Self { dir: dir.to_owned(), leases: Arc::default() })
    }

    pub fn open(dir: &Path) -> Result<Self> {
        if let Some(file) = foreign_file(dir) {
            bail!(
                "`{}` is not a store, and holds other things, such as `{}`\n\
                 hint: pass the `--store` that the nodes use, or a new folder to start a fleet",
                dir.display(),
                file.display()
            );
        }
        for section in Section::ALL {
            create_dir_durably(&dir.join(section.name()))
                .with_context(|| format!("cannot keep the fleet's state in `{}`", dir.display()))?;
        }
        Self::open_existing(dir)
    }

    fn path(&self, section: Section, key: &str) -> Result<PathBuf> {
        check_name(key)?;
        Ok(self.dir.join(section.name()).join(key))
    }

    /// The records whose keys begin with `start`.
    fn records(&self, section: Section, start: &str) -> Result<Vec<(String, KeyFile)>> {
        let dir = self.dir.join(section.name());
        let keys = match names_in(&dir) {
            // A backup may leave out empty folders.
            Err(error) if error.kind() == io::ErrorKind::NotFound && self.dir.is_dir() => vec![],
            keys => keys.with_context(|| format!("reading `{}`", dir.display()))?,
        };
        let mut records = Vec::new();
        for key in keys.into_iter().filter(|key| key.starts_with(start) && !dir.join(key).is_dir())
        {
            records.extend(KeyFile::read(&dir.join(&key))?.map(|record| (key, record)));
        }
        Ok(records)
    }

    /// The live keys that begin with `start`, and how soon one of them can expire.
    fn scan(&self, section: Section, start: &str) -> Result<(Entries, Option<Duration>)> {
        let mut live = self.records(section, start)?;
        live.retain(|(_, record)| record.is_live());
        let soonest = live.iter().filter_map(|(_, record)| record.term?.left()).min();
        Ok((live.into_iter().map(|(key, record)| (key, record.value)).collect(), soonest))
    }

    /// Removes the keys of nodes that are long dead.
    fn sweep(&self) {
        for section in Section::ALL.into_iter().filter(|section| section.is_leased()) {
            for (key, record) in self.records(section, "").unwrap_or_default() {
                if record.term.is_some_and(|it| it.age > it.ttl + SWEEP_AFTER) && record.is_ours() {
                    let _ = fs::remove_file(self.dir.join(section.name()).join(key));
                }
            }
        }
    }

    async fn lock(&self) -> Result<File> {
        let path = self.dir.join(LOCK_FILE);
        let file = File::options().append(true).create(true).open(&path);
        let file = file.with_context(|| format!("writing `{}`", path.display()))?;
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

    async fn follow(self, section: Section, start: String, view: watch::Sender<Entries>) {
        let dir = self.dir.join(section.name());
        let (mut scanned, mut due, mut is_first) = (None, Instant::now(), true);
        while !view.is_closed() {
            let now = Instant::now();
            let modified = fs::metadata(&dir).and_then(|dir| dir.modified()).ok();
            let is_settled = |time: &SystemTime| time.elapsed().is_ok_and(|age| age > CLOCK_GRAIN);
            let settled = modified.filter(is_settled);
            let stale = settled.is_none() || settled != scanned || due <= now;
            if stale && let Ok((entries, soonest_expiry)) = self.scan(section, &start) {
                (scanned, due) = (settled, now + soonest_expiry.unwrap_or(RESCAN));
                if std::mem::take(&mut is_first) || *view.borrow() != entries {
                    view.send_replace(entries);
                }
            }
            // Scanning a large fleet that keeps changing takes a twentieth of a core at most.
            sleep((20 * now.elapsed()).clamp(POLL, 10 * POLL)).await;
        }
    }
}

#[async_trait]
impl Store for Folder {
    async fn list_some(&self, section: Section, start: &str, most: usize) -> Result<Entries> {
        Ok(self.scan(section, start)?.0.into_iter().take(most).collect())
    }

    async fn get_all(&self, keys: &[(Section, &str)]) -> Result<Vec<Option<String>>> {
        let get = |&(section, key)| {
            let record = KeyFile::read(&self.path(section, key)?)?;
            Ok(record.filter(KeyFile::is_live).map(|record| record.value))
        };
        keys.iter().map(get).collect()
    }

    async fn write_if(&self, read: &[Entry<'_>], writes: &[Entry<'_>]) -> Result<bool> {
        let _lock = self.lock().await?;
        for &(section, key, old) in read {
            if KeyFile::read(&self.path(section, key)?)?.map(|it| it.value).as_deref() != old {
                return Ok(false);
            }
        }
        for &(section, key, new) in writes {
            let (dir, path) = (self.dir.join(section.name()), self.path(section, key)?);
            if !dir.is_dir() {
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
        self.sweep();
        let (lease, files) = (Lease(rand::random()), BTreeSet::new());
        self.leases.lock().unwrap().insert(lease, LeasedFiles { ttl, files });
        Ok(lease)
    }

    async fn put(&self, section: Section, key: &str, value: &str, lease: Lease) -> Result<()> {
        let path = self.path(section, key)?;
        if lease == Lease::NONE {
            return replace_file(&path, |file| write!(file, "\n{value}"));
        }
        let mut leases = self.leases.lock().unwrap();
        let held = leases.get_mut(&lease).context("the lease has expired")?;
        let text = format!("{} {}\n{value}", lease.0, held.ttl.as_millis());
        replace_file(&path, |file| file.write_all(text.as_bytes()))?;
        held.files.insert(path);
        Ok(())
    }

    async fn is_full(&self) -> bool {
        let written = tempfile::tempfile_in(&self.dir).and_then(|mut it| it.write_all(&[0; 4096]));
        written.is_err_and(|it| {
            matches!(it.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
        })
    }

    async fn renew(&self, lease: Lease) -> Result<bool> {
        let mut leases = self.leases.lock().unwrap();
        let Some(held) = leases.get(&lease) else {
            return Ok(false);
        };
        for path in &held.files {
            match KeyFile::read(path)?.and_then(|it| it.term).filter(|it| it.left().is_some()) {
                // As in etcd, a key that another lease has written since is no longer ours.
                Some(term) if term.lease != lease => {}
                Some(_) => File::open(path)?.set_modified(SystemTime::now())?,
                _ => {
                    leases.remove(&lease);
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    fn watch(&self, section: Section, start: &str) -> watch::Receiver<Entries> {
        let (view, receiver) = watch::channel(Entries::new());
        tokio::spawn(vital(self.clone().follow(section, start.into(), view)));
        receiver
    }
}
