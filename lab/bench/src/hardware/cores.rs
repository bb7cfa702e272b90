//! Which cores a process may run on.

use anyhow::Result;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::footprint::{threads, with_descendants};

/// Those of this thread, in order.
pub fn allowed() -> Result<Vec<usize>> {
    of(0)
}

pub fn of(pid: u32) -> Result<Vec<usize>> {
    let set = sched_getaffinity(Pid::from_raw(pid as i32))?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect())
}

/// The threads and processes that this thread starts from now on get the same.
pub fn pin_this_thread(cores: &[usize]) -> Result<()> {
    Ok(sched_setaffinity(None, &set_of(cores))?)
}

/// With all its threads and descendants, as far as they are still there.
pub fn pin(pid: u32, cores: &[usize]) {
    for thread in with_descendants(pid).into_iter().flat_map(threads) {
        _ = sched_setaffinity(Pid::from_raw(thread), &set_of(cores));
    }
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}
