use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::task::{Context, Waker};

#[test]
fn a_vital_tasks_panic_ends_the_process() {
    const NAME: &str = "a_vital_tasks_panic_ends_the_process";
    if std::env::var_os(NAME).is_some() {
        let task = || {
            let task = std::pin::pin!(tailcut_wire::vital(async { panic!("on purpose") }));
            task.poll(&mut Context::from_waker(Waker::noop()))
        };
        return drop(std::thread::spawn(task).join());
    }
    let child = Command::new(std::env::current_exe().unwrap()).arg(NAME).env(NAME, "1").output();
    assert_eq!(child.unwrap().status.signal(), Some(rustix::process::Signal::ABORT.as_raw()));
}
