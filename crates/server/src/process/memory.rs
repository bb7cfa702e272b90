//! The memory limit of the server's cgroup. At that limit, Kubernetes has the kernel end every process
//! of the container, so we end the one that is growing a little before.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

const ROOT: &str = "/sys/fs/cgroup";
/// More than a process can take between two looks, or this part of a smaller limit.
const MARGIN_BYTES: u64 = 96 << 20;
const MARGIN_PART: u64 = 8;

/// The names in one version of the kernel's interface.
struct Names {
    controller: &'static str,
    limit: &'static str,
    usage: &'static str,
    /// In `memory.stat`, the pages that the kernel can take back.
    caches: [&'static str; 2],
}

const VERSIONS: [Names; 2] = [
    Names {
        controller: "memory",
        limit: "memory.limit_in_bytes",
        usage: "memory.usage_in_bytes",
        caches: ["total_active_file", "total_inactive_file"],
    },
    Names {
        controller: "",
        limit: "memory.max",
        usage: "memory.current",
        caches: ["active_file", "inactive_file"],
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

/// The limit in MiB, if it is nearly reached.
pub fn nearly_reached_limit() -> Option<u64> {
    LIMITED.iter().find_map(|(dir, names)| {
        let limit = number(dir, names.limit)?;
        let most = limit - MARGIN_BYTES.min(limit / MARGIN_PART);
        let excess = number(dir, names.usage)?.checked_sub(most)?;
        let statistics = fs::read_to_string(dir.join("memory.stat")).ok()?;
        let caches = statistics.lines().filter_map(|line| {
            line.split_once(' ').filter(|it| names.caches.contains(&it.0))?.1.parse::<u64>().ok()
        });
        (excess > caches.sum()).then_some(limit >> 20)
    })
}

fn number(dir: &Path, file: &str) -> Option<u64> {
    fs::read_to_string(dir.join(file)).ok()?.trim().parse().ok()
}
