//! What a node has used, with the processes that it has started: a server runs its models in those.

use std::fs;
use std::time::Duration;

#[derive(Clone, Copy, Default)]
pub struct Footprint {
    pub cpu: Duration,
    pub peak_rss_kib: u64,
}

impl Footprint {
    /// To its own peak of memory, its descendants add the largest of their peaks.
    pub fn of(pid: u32) -> Self {
        let all = with_descendants(pid);
        let descendants = all[1..].iter().map(|&it| peak_kib(it)).max().unwrap_or(0);
        Self {
            cpu: all.iter().map(|&it| cpu_time(it)).sum(),
            peak_rss_kib: peak_kib(pid) + descendants,
        }
    }

    pub fn plus(self, other: Self) -> Self {
        Self { cpu: self.cpu + other.cpu, ..self.max(other) }
    }

    pub fn max(self, other: Self) -> Self {
        Self {
            cpu: self.cpu.max(other.cpu),
            peak_rss_kib: self.peak_rss_kib.max(other.peak_rss_kib),
        }
    }
}

/// Its own peak of memory, and what its descendants now hold together. A page that they share counts once.
/// The kernel walks all their pages for this, which takes too long to do while faults are due.
pub fn held_together_kib(pid: u32) -> u64 {
    let all = with_descendants(pid);
    let each = |file, key| all[1..].iter().map(move |&it| kib(&read(it, file), key));
    peak_kib(pid)
        + each("smaps_rollup", &["Pss_Anon:", "Pss_Shmem:"][..]).sum::<u64>()
        + each("status", &["RssFile:"]).max().unwrap_or(0)
}

fn peak_kib(pid: u32) -> u64 {
    kib(&read(pid, "status"), &["VmHWM:"])
}

/// The process comes first.
pub fn with_descendants(pid: u32) -> Vec<u32> {
    let lists = Vec::from_iter(threads(pid).map(|it| read(pid, &format!("task/{it}/children"))));
    let children = lists.iter().flat_map(|it| it.split_whitespace()).flat_map(str::parse);
    [pid].into_iter().chain(children.flat_map(with_descendants)).collect()
}

pub fn threads(pid: u32) -> impl Iterator<Item = i32> {
    let entries = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    entries.flat_map(|it| it.file_name().to_string_lossy().parse())
}

/// With that of the children that it has waited for.
fn cpu_time(pid: u32) -> Duration {
    let stat = read(pid, "stat");
    // See proc_pid_stat(5): the four times are the 12th to 15th fields after the name.
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    let [own, children] = [11, 13].map(|place| {
        let ticks = fields.clone().skip(place).take(2).flat_map(str::parse::<u64>).sum();
        Duration::from_secs(ticks) / rustix::param::clock_ticks_per_second() as u32
    });
    // Those are rounded down, which adds up over many workers. This is exact, for its first thread.
    let nanos = read(pid, "schedstat").split(' ').next().and_then(|it| it.parse().ok());
    own.max(Duration::from_nanos(nanos.unwrap_or(0))) + children
}

fn kib(text: &str, keys: &[&str]) -> u64 {
    let value = |key: &&str| text.split_once(key)?.1.split_whitespace().next()?.parse::<u64>().ok();
    keys.iter().filter_map(value).sum()
}

fn read(pid: u32, file: &str) -> String {
    fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default()
}
