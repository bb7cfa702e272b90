//! The system calls that have no safe binding.

#![expect(unsafe_code, reason = "they are all gathered here")]

use std::time::Duration;
use std::{fs, io};

use rustix::process::{Pid, WaitOptions, getpid, wait};

/// The thread then runs only while a core has nothing else to do. Only a privileged process could undo that.
pub fn enter_idle_class(thread: Option<Pid>) -> bool {
    // SAFETY: zeros are valid parameters, and they outlive the call.
    unsafe {
        libc::sched_setscheduler(Pid::as_raw(thread), libc::SCHED_IDLE, &std::mem::zeroed()) == 0
    }
}

/// Of all of a process's threads, or zero if it has gone.
pub fn cpu_time(process: Pid) -> Duration {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: each call writes only to the variable that it is given.
    unsafe {
        if libc::clock_getcpuclockid(process.as_raw_pid(), &mut clock) == 0 {
            libc::clock_gettime(clock, &mut time);
        }
    }
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// What it holds in memory, apart from files. It is zero if the process has gone.
pub fn resident_bytes(process: Pid) -> u64 {
    status_bytes(process, "RssAnon:")
}

/// About the most that it has held so.
pub fn peak_bytes(process: Pid) -> u64 {
    status_bytes(process, "VmHWM:").saturating_sub(status_bytes(process, "RssFile:"))
}

fn status_bytes(process: Pid, field: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{process}/status")).unwrap_or_default();
    let line = status.lines().find_map(|it| it.strip_prefix(field)?.strip_suffix("kB"));
    line.and_then(|it| it.trim().parse().ok()).unwrap_or(0_u64) << 10
}

/// Of a process that is ending. It is false once its parent has waited for it.
pub fn was_killed(process: Pid) -> bool {
    /// In proc_pid_stat(5), counted from the state.
    const EXIT_CODE: usize = 49;

    let fields = fs::read_to_string(format!("/proc/{process}/stat")).unwrap_or_default();
    let code = fields.rsplit_once(')').and_then(|it| it.1.split_whitespace().nth(EXIT_CODE));
    code.is_some_and(|it| it.parse() == Ok(libc::SIGKILL))
}

/// Returns true in the child. No other thread may be at work, as the child would inherit its locks.
pub fn fork() -> io::Result<bool> {
    // SAFETY: the caller sees to that.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        child => Ok(child == 0),
    }
}

/// A container's first process inherits the workers of each loader that is killed. They become children
/// of its main thread, which must be the one to run this, and which starts none of its own.
pub async fn reap_orphans() {
    let options = WaitOptions::from_bits_retain((libc::WNOHANG | libc::__WNOTHREAD) as u32);
    while getpid().is_init() {
        while let Ok(Some(_)) = wait(options) {}
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// With no handler, the signal is ignored. A handler may only set flags.
pub fn on_signal(signal: libc::c_int, handler: Option<extern "C" fn(libc::c_int)>) {
    // SAFETY: it is a function of the type that the C library expects.
    unsafe { libc::signal(signal, handler.map_or(libc::SIG_IGN, |it| it as usize)) };
}

/// A fresh server fetches its bundles again, and frontends notice a dead one at once.
pub fn exit_to_restart(why: &str) -> ! {
    tracing::error!("exiting, to be restarted: {why}");
    tailcut_observe::log::flush();
    exit(1)
}

/// An ordinary exit would run ONNX Runtime's destructors, which other threads can make crash.
pub fn exit(status: i32) -> ! {
    // SAFETY: it has no preconditions.
    unsafe { libc::_exit(status) }
}
