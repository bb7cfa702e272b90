//! It has a process to itself, since it lets that start no more threads.

use std::time::Duration;

use procfs_core::FromRead;
use procfs_core::process::Stat;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tailcut_transport::runtime;

/// A limit on processes does not hold for root. One on memory that leaves no room for a stack does.
fn with_no_thread_to_be_had<T>(work: impl FnOnce() -> T) -> T {
    let (usual, size) =
        (getrlimit(Resource::As), Stat::from_file("/proc/self/stat").unwrap().vsize);
    setrlimit(Resource::As, Rlimit { current: Some(size + (1 << 20)), ..usual }).unwrap();
    let outcome = work();
    setrlimit(Resource::As, usual).unwrap();
    outcome
}

#[test]
fn blocking_work_is_done_though_no_thread_can_be_started() {
    let runtimes = [runtime::build().unwrap(), runtime::on_one_thread("second")];
    // A thread maps memory of its own as it starts, which must be over first.
    let has_started = || {
        let threads = std::fs::read_dir("/proc/self/task").unwrap();
        let states = threads.map(|it| Stat::from_file(it.unwrap().path().join("stat")).unwrap());
        states.filter(|it| it.state != 'S').count() == 1
    };
    while !has_started() {
        std::thread::yield_now();
    }
    for runtime in &runtimes {
        let done = with_no_thread_to_be_had(|| {
            assert!(std::thread::Builder::new().spawn(|| ()).is_err());
            runtime.spawn_blocking(|| 7)
        });
        let done = async { tokio::time::timeout(Duration::from_secs(30), done).await };
        assert_eq!(runtime.block_on(done).unwrap().unwrap(), 7);
    }
}
