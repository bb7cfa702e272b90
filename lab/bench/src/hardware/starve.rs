//! Takes a share of its cores away from a node, in the two ways that real machines do.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use anyhow::{Context, Result};
use tailcut_workload::Thief;

use super::cores;
use crate::footprint::with_descendants;

/// Kubernetes's.
const PERIOD_US: f64 = 100_000.0;
const CGROUPS: &str = "/sys/fs/cgroup";

/// Lasts until it is dropped.
pub struct Starved {
    pid: u32,
    means: Means,
}

enum Means {
    Quota { cgroup: PathBuf, home: PathBuf },
    Neighbour { _spins_while: Arc<()>, cores_before: Vec<usize> },
}

impl Starved {
    pub fn start(pid: u32, cores: &[usize], share: f64, by: Thief) -> Result<Self> {
        let means = match by {
            Thief::Quota => limit(pid, cores.len() as f64 * (1.0 - share)).context(
                "cannot set a CPU quota\n\
                 hint: that needs root and the `cpu` cgroup controller; `by = \"neighbour\"` does not",
            )?,
            Thief::Neighbour => crowd(pid, cores, share)?,
        };
        Ok(Self { pid, means })
    }
}

impl Drop for Starved {
    /// The node may have died, so any of this may fail.
    fn drop(&mut self) {
        match &self.means {
            Means::Quota { cgroup, home } => {
                _ = move_to(home, self.pid);
                _ = fs::remove_dir(cgroup);
            }
            Means::Neighbour { cores_before, .. } => cores::pin(self.pid, cores_before),
        }
    }
}

/// Puts the node in a cgroup of its own, under either version of the kernel's interface.
fn limit(pid: u32, cores: f64) -> Result<Means> {
    let groups = fs::read_to_string(format!("/proc/{pid}/cgroup"))?;
    let group_of = |controller| {
        let mut lines = groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"));
        lines.find(|(names, _)| names.split(',').any(|it| it == controller)).map(|(_, path)| path)
    };
    let (name, root) = (format!("tailcut-{pid}"), Path::new(CGROUPS));
    let (home, cgroup, file) = match (group_of("cpu"), group_of("")) {
        (Some(path), _) => {
            let home = root.join("cpu").join(path);
            (home.clone(), home.join(name), "cpu.cfs_quota_us")
        }
        // In the second version, a group with processes can have no children with limits.
        (None, path) => (root.join(path.unwrap_or_default()), root.join(name), "cpu.max"),
    };
    fs::create_dir(&cgroup)?;
    let quota_us = (cores * PERIOD_US).max(1000.0).round();
    fs::write(cgroup.join(file), quota_us.to_string())
        .and_then(|()| move_to(&cgroup, pid))
        .inspect_err(|_| _ = fs::remove_dir(&cgroup))?;
    Ok(Means::Quota { cgroup, home })
}

/// Keeps the node to these cores, beside threads that never sleep and are due `share` of each.
fn crowd(pid: u32, cores: &[usize], share: f64) -> Result<Means> {
    let cores_before = cores::of(pid)?;
    cores::pin(pid, cores);

    // Against the node's weight of 1. Each step of niceness takes a fifth off a thread's weight.
    let weight = share / (1.0 - share);
    let niceness = (weight.ceil() / weight).log(1.25).round() as i32;
    let spins_while = Arc::new(());
    for core in cores.repeat(weight.ceil() as usize) {
        let wanted: Weak<()> = Arc::downgrade(&spins_while);
        std::thread::spawn(move || {
            _ = (cores::pin_this_thread(&[core]), rustix::process::nice(niceness));
            while wanted.strong_count() > 0 {}
        });
    }
    Ok(Means::Neighbour { _spins_while: spins_while, cores_before })
}

fn move_to(cgroup: &Path, pid: u32) -> std::io::Result<()> {
    let enter = |pid: u32| fs::write(cgroup.join("cgroup.procs"), pid.to_string());
    enter(pid).map(|()| with_descendants(pid).into_iter().skip(1).for_each(|it| _ = enter(it)))
}
