//! The memory that this process's cgroup has left for models. At its limit, Kubernetes has the kernel end
//! every process of the container, so a load must stop a little before.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex, Weak};

const ROOT: &str = "/sys/fs/cgroup";
/// This much is kept free, or this part of a smaller limit.
const MARGIN_BYTES: u64 = 96 << 20;
const MARGIN_PART: u64 = 8;
/// No sound job takes this part of the limit.
const GREEDY_PART: u64 = 4;
const PIECE_BYTES: usize = 2 << 20;

/// The names in one version of the kernel's interface.
struct Names {
    controller: &'static str,
    limit: &'static str,
    usage: &'static str,
    events: &'static str,
    /// In `memory.stat`, the pages that the kernel can take back.
    caches: &'static [&'static str],
}

const VERSIONS: [Names; 2] = [
    Names {
        controller: "memory",
        limit: "memory.limit_in_bytes",
        usage: "memory.usage_in_bytes",
        events: "memory.oom_control",
        caches: &["total_active_file", "total_inactive_file"],
    },
    Names {
        controller: "",
        limit: "memory.max",
        usage: "memory.current",
        events: "memory.events",
        caches: &["active_file", "inactive_file", "slab_reclaimable"],
    },
];

static OURS: LazyLock<Cgroups> = LazyLock::new(|| {
    Cgroups::find(Path::new(ROOT), &fs::read_to_string("/proc/self/cgroup").unwrap_or_default())
});

/// A process's cgroup and those above it, if they have a limit. A container sees its own at the root.
#[derive(Default)]
struct Cgroups {
    limited: Vec<(PathBuf, &'static Names)>,
    /// The nearest file that counts kills, though there be no limit.
    events: Option<PathBuf>,
    reserves: Mutex<Vec<Weak<u64>>>,
    turn: Mutex<()>,
}

/// While this is held, loads leave room for jobs. Models share their lanes, so only the largest counts.
pub struct Reserve {
    _bytes: Arc<u64>,
}

#[derive(Clone, Debug, thiserror::Error, serde::Serialize, serde::Deserialize)]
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

/// Fails unless a load has room for so many more bytes. It returns about how many more would fit after those.
pub fn room_after(bytes: u64) -> Result<u64, NoMemory> {
    OURS.room_after(bytes + OURS.reserved())
}

/// The same for jobs, which may use what is [reserved](reserve).
pub fn room_for_jobs(bytes: u64) -> Result<u64, NoMemory> {
    OURS.room_after(bytes)
}

/// Has `take` bring in so many bytes for a job, a piece at a time, while there is room for the rest.
/// Other processes count on the same room, and so each can go beyond it by one piece at most.
pub fn take_for_job(bytes: usize, mut take: impl FnMut(Range<usize>)) -> Result<(), NoMemory> {
    (0..bytes).step_by(PIECE_BYTES).try_for_each(|start| {
        room_for_jobs((bytes - start) as u64).map(|_| take(start..bytes.min(start + PIECE_BYTES)))
    })
}

pub fn reserve(bytes: u64) -> Result<Reserve, NoMemory> {
    OURS.reserve(bytes)
}

/// How many processes of this cgroup the kernel has killed for want of memory.
pub fn oom_kills() -> Option<u64> {
    OURS.oom_kills()
}

pub fn is_limited() -> bool {
    !OURS.limited.is_empty()
}

/// Under a limit, threads take turns to use much memory for a while, or all would count on the same room.
pub fn in_turn<T>(work: impl FnOnce() -> T) -> T {
    OURS.in_turn(work)
}

impl Cgroups {
    fn find(root: &Path, memberships: &str) -> Self {
        let (mut limited, mut events) = (Vec::new(), None);
        for (controller, path) in
            memberships.lines().filter_map(|it| it.split_once(':')?.1.split_once(":/"))
        {
            for names in VERSIONS.iter().filter(|it| it.controller == controller) {
                let dirs = Path::new(path).ancestors().map(|it| root.join(controller).join(it));
                events =
                    events.or(dirs.clone().map(|it| it.join(names.events)).find(|it| it.exists()));
                // The first version writes the lack of a limit as a huge number.
                let has_limit =
                    |dir: &PathBuf| number(dir, names.limit).is_some_and(|it| it < 1 << 60);
                limited.extend(dirs.filter(has_limit).map(|dir| (dir, names)));
            }
        }
        Self { limited, events, ..Self::default() }
    }

    fn room_after(&self, bytes: u64) -> Result<u64, NoMemory> {
        let mut rooms = self.limited.iter().filter_map(|(dir, names)| {
            let limit = number(dir, names.limit)?;
            let statistics = fs::read_to_string(dir.join("memory.stat")).ok()?;
            let caches = statistics.lines().filter_map(|line| {
                line.split_once(' ')
                    .filter(|it| names.caches.contains(&it.0))?
                    .1
                    .parse::<u64>()
                    .ok()
            });
            let needed = number(dir, names.usage)? + bytes + MARGIN_BYTES.min(limit / MARGIN_PART);
            let room = (limit + caches.sum::<u64>()).checked_sub(needed);
            Some(room.ok_or(NoMemory { limit_mib: limit >> 20 }))
        });
        rooms.try_fold(u64::MAX, |least, room| Ok(least.min(room?)))
    }

    /// The root cgroup has no count but the machine's.
    fn oom_kills(&self) -> Option<u64> {
        let counts =
            fs::read_to_string(self.events.as_deref().unwrap_or("/proc/vmstat".as_ref())).ok()?;
        counts.lines().find_map(|it| it.strip_prefix("oom_kill ")?.parse().ok())
    }

    fn reserved(&self) -> u64 {
        let reserves = &mut *self.reserves.lock().unwrap();
        reserves.retain(|it| it.strong_count() > 0);
        reserves.iter().filter_map(|it| it.upgrade().as_deref().copied()).max().unwrap_or(0)
    }

    fn reserve(&self, bytes: u64) -> Result<Reserve, NoMemory> {
        let bytes = Arc::new(bytes);
        self.reserves.lock().unwrap().push(Arc::downgrade(&bytes));
        self.room_after(self.reserved()).map(|_| Reserve { _bytes: bytes })
    }

    fn in_turn<T>(&self, work: impl FnOnce() -> T) -> T {
        let _turn = (!self.limited.is_empty()).then(|| self.turn.lock());
        work()
    }
}

fn number(dir: &Path, file: &str) -> Option<u64> {
    fs::read_to_string(dir.join(file)).ok()?.trim().parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The parent of its cgroup has a limit of 1,000 MiB. It uses 900, of which 300 are caches.
    fn nearly_full(root: &Path) -> Cgroups {
        let mib = |count: u64| (count << 20).to_string();
        let kinds = ["active_file", "inactive_file", "slab_reclaimable", "slab_unreclaimable"];
        let statistics = kinds.map(|kind| format!("{kind} {}\n", mib(100))).concat();
        fs::create_dir_all(root.join("pod/server")).unwrap();
        for (file, text) in [
            ("pod/server/memory.max", "max".into()),
            ("pod/server/memory.events", "oom 9\noom_kill 7\n".into()),
            ("pod/memory.events", "oom_kill 8\n".into()),
            ("pod/memory.max", mib(1000)),
            ("pod/memory.current", mib(900)),
            ("pod/memory.stat", statistics),
        ] {
            fs::write(root.join(file), text).unwrap();
        }
        Cgroups::find(root, "0::/pod/server")
    }

    #[test]
    fn caches_that_the_kernel_can_take_back_count_as_room() {
        let root = tempfile::tempdir().unwrap();
        let cgroups = nearly_full(root.path());
        assert_eq!(cgroups.room_after(0).unwrap(), (400 << 20) - MARGIN_BYTES);
        assert!(cgroups.room_after(400 << 20).is_err());
    }

    #[test]
    fn the_largest_reserve_counts_for_as_long_as_it_is_held() {
        let root = tempfile::tempdir().unwrap();
        let cgroups = nearly_full(root.path());
        let [_small, large] = [200, 300].map(|mib| cgroups.reserve(mib << 20).unwrap());
        assert!(cgroups.reserve(400 << 20).is_err());
        assert_eq!(cgroups.reserved(), 300 << 20);
        drop(large);
        assert_eq!(cgroups.reserved(), 200 << 20);
    }

    #[test]
    fn kills_in_other_containers_are_not_counted() {
        let root = tempfile::tempdir().unwrap();
        assert_eq!(nearly_full(root.path()).oom_kills(), Some(7));
    }

    #[test]
    fn threads_take_turns_only_under_a_limit() {
        let root = tempfile::tempdir().unwrap();
        let must_wait = |cgroups: Cgroups| cgroups.in_turn(|| cgroups.turn.try_lock().is_err());
        assert!(must_wait(nearly_full(root.path())));
        assert!(!must_wait(Cgroups::find(root.path(), "0::/")));
    }
}
