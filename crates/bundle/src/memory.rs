//! The memory that this process's cgroup has left for models. At its limit, Kubernetes has the kernel end
//! every process of the container, so a load must stop a little before.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex};

const ROOT: &str = "/sys/fs/cgroup";
/// This much is kept free, or this part of a smaller limit.
const MARGIN_BYTES: u64 = 96 << 20;
const MARGIN_PART: u64 = 8;
/// No sound job takes this part of the limit.
const GREEDY_PART: u64 = 4;

/// The names in one version of the kernel's interface.
struct Names {
    controller: &'static str,
    limit: &'static str,
    usage: &'static str,
    /// In `memory.stat`, the pages that the kernel can take back.
    caches: &'static [&'static str],
}

const VERSIONS: [Names; 2] = [
    Names {
        controller: "memory",
        limit: "memory.limit_in_bytes",
        usage: "memory.usage_in_bytes",
        caches: &["total_active_file", "total_inactive_file"],
    },
    Names {
        controller: "",
        limit: "memory.max",
        usage: "memory.current",
        caches: &["active_file", "inactive_file", "slab_reclaimable"],
    },
];

/// Our own cgroup and those above it, if they have a limit. A container sees its own at the root.
static LIMITED: LazyLock<Vec<(PathBuf, &Names)>> = LazyLock::new(|| {
    let ours = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let mut limited = Vec::new();
    for (controller, path) in ours.lines().filter_map(|it| it.split_once(':')?.1.split_once(":/")) {
        for names in VERSIONS.iter().filter(|it| it.controller == controller) {
            let dirs =
                Path::new(path).ancestors().map(|it| Path::new(ROOT).join(controller).join(it));
            // The first version writes the lack of a limit as a huge number.
            let has_limit = |dir: &PathBuf| number(dir, names.limit).is_some_and(|it| it < 1 << 60);
            limited.extend(dirs.filter(has_limit).map(|dir| (dir, names)));
        }
    }
    limited
});

#[derive(Debug, thiserror::Error)]
#[error(
    "it needs more memory than is left of this node's limit of {limit_mib} MiB\n\
     hint: raise the container's memory limit, or place fewer models on it"
)]
pub struct NoMemory {
    limit_mib: u64,
}

impl NoMemory {
    /// Whether a job that has taken so many bytes is itself the cause.
    pub fn is_caused_by(&self, bytes: u64) -> bool {
        bytes >> 20 > self.limit_mib / GREEDY_PART
    }
}

/// Fails unless there is room for so many more bytes. It returns about how many more would fit after those.
pub fn room_after(bytes: u64) -> Result<u64, NoMemory> {
    let mut rooms = LIMITED.iter().filter_map(|(dir, names)| {
        let limit = number(dir, names.limit)?;
        let statistics = fs::read_to_string(dir.join("memory.stat")).ok()?;
        let caches = statistics.lines().filter_map(|line| {
            line.split_once(' ').filter(|it| names.caches.contains(&it.0))?.1.parse::<u64>().ok()
        });
        let needed = number(dir, names.usage)? + bytes + MARGIN_BYTES.min(limit / MARGIN_PART);
        let room = (limit + caches.sum::<u64>()).checked_sub(needed);
        Some(room.ok_or(NoMemory { limit_mib: limit >> 20 }))
    });
    rooms.try_fold(u64::MAX, |least, room| Ok(least.min(room?)))
}

/// Under a limit, threads take turns to use much memory for a while, or all would count on the same room.
pub fn in_turn<T>(work: impl FnOnce() -> T) -> T {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = (!LIMITED.is_empty()).then(|| TURN.lock());
    work()
}

fn number(dir: &Path, file: &str) -> Option<u64> {
    fs::read_to_string(dir.join(file)).ok()?.trim().parse().ok()
}
