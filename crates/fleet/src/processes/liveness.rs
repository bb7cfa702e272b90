//! Proof from a process's own kernel that it has ended.
//!
//! A process holds a lock on a file and a socket, both named for its record, and only its end releases
//! them. Whoever shares its disk can try the lock, even after a reboot, and whoever shares its network
//! namespace can try the socket.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempPath};

/// By `statfs`, ext4, XFS, Btrfs, ZFS, tmpfs and overlayfs. On a file system that machines share, one
/// may not see another's locks.
const LOCAL_FILE_SYSTEMS: [u32; 6] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, 0x0102_1994, 0x794c_7630];

/// Where to look for what a process holds.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Liveness {
    /// The folder with its lock file.
    locks: Option<PathBuf>,
    /// The kernel's boot and the network namespace, outside of which its socket's name means nothing.
    network: Option<String>,
}

/// What this process holds, until it is dropped.
pub struct LivenessGuard {
    _lock: Option<(TempPath, File)>,
    _socket: Option<UnixDatagram>,
}

impl Liveness {
    /// Takes what it can. Without either, nobody beside this process can prove its end.
    pub fn take(cache: &Path, key: &str) -> (Self, LivenessGuard) {
        let locks = std::path::absolute(cache.join(".processes")).ok();
        let lock = locks.as_ref().and_then(|dir| lock(dir, key));
        let socket = socket_of(key).and_then(|name| UnixDatagram::bind_addr(&name)).ok();
        let network = NETWORK.clone().filter(|_| socket.is_some());
        let handles = Self { locks: locks.filter(|_| lock.is_some()), network };
        (handles, LivenessGuard { _lock: lock, _socket: socket })
    }

    /// Whether our kernel shows that the process whose record has this key has ended.
    pub fn are_released(&self, key: &str) -> bool {
        let is_unbound = || {
            let probe = UnixDatagram::unbound().and_then(|it| it.connect_addr(&socket_of(key)?));
            probe.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
        };
        if self.network.is_some() && self.network == *NETWORK {
            return is_unbound();
        }
        self.locks.as_ref().is_some_and(|dir| is_unlocked(&dir.join(key)))
    }

    /// The lock files that ended processes have left beside ours.
    pub fn left_behind(&self) -> Vec<PathBuf> {
        let files = self.locks.iter().flat_map(fs::read_dir).flatten().flatten();
        let files = files.filter(|file| !file.file_name().as_encoded_bytes().starts_with(b"."));
        files.map(|file| file.path()).filter(|path| is_unlocked(path)).collect()
    }
}

static NETWORK: LazyLock<Option<String>> =
    LazyLock::new(|| Some(format!("{} {}", boot()?, network_namespace()?)));

fn boot() -> Option<String> {
    Some(fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().to_owned())
}

fn network_namespace() -> Option<String> {
    Some(fs::read_link("/proc/self/ns/net").ok()?.to_str()?.to_owned())
}

fn socket_of(key: &str) -> std::io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("tailcut/{key}"))
}

/// The file gets its name only once it is locked.
fn lock(dir: &Path, key: &str) -> Option<(TempPath, File)> {
    fs::create_dir_all(dir).ok()?;
    let kind = rustix::fs::statfs(dir).ok()?.f_type as u32;
    let draft = LOCAL_FILE_SYSTEMS.contains(&kind).then(|| NamedTempFile::new_in(dir))?.ok()?;
    draft.as_file().try_lock().ok()?;
    let file = draft.persist(dir.join(key)).ok()?;
    Some((TempPath::try_from_path(dir.join(key)).ok()?, file))
}

fn is_unlocked(path: &Path) -> bool {
    path.is_file() && File::open(path).is_ok_and(|file| file.try_lock_shared().is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_file_that_is_missing_proves_nothing() {
        let (cache, key) = (tempfile::tempdir().unwrap(), &rand::random::<u64>().to_string());
        let (handles, _held) = Liveness::take(cache.path(), key);
        let distant = Liveness { network: Some("another boot".into()), ..handles.clone() };
        assert!(!handles.are_released(key) && !distant.are_released(key));
        cache.close().unwrap();
        assert!(!handles.are_released(key) && !distant.are_released(key));
    }
}
