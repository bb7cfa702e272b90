use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use tailcut_core::{Output, Role};

use super::*;
use crate::engine::Mishap;

/// It is set in the copy of this test that is to die.
const IS_VICTIM: &str = "TAILCUT_TEST_IS_VICTIM";

struct Panicking {
    _until_dropped: SyncSender<()>,
}

impl Engine for Panicking {
    fn run(&self, _: Role, _: &[u8]) -> Result<Output, Mishap> {
        unreachable!("it gets no jobs")
    }

    fn loads(&self) -> u64 {
        0
    }

    fn probes(&self) -> &[Probe] {
        &[]
    }

    fn check(&self, _: &[&Probe]) -> Result<()> {
        panic!("a check has a bug")
    }

    fn reload(&self, _: &[&Probe], _: Priority) -> Result<()> {
        Ok(())
    }

    fn give_up(&self, _: &Error) {}
}

#[test]
fn a_panic_in_a_check_ends_the_process() {
    if std::env::var_os(IS_VICTIM).is_none() {
        let mut copy = Command::new(std::env::current_exe().unwrap());
        let ended = copy.arg("a_panic_in_a_check").env(IS_VICTIM, "1").output().unwrap();
        return assert_eq!(ended.status.signal(), Some(libc::SIGABRT));
    }
    let bundle = Bundle::open(concat!(env!("CARGO_MANIFEST_DIR"), "/../../demo/bundles/1"));
    let (_until_dropped, engine_is_gone) = mpsc::sync_channel(0);
    let engine = Arc::new(Panicking { _until_dropped });
    let examiner =
        Examiner::start(&bundle.unwrap().into(), Tolerance::None, engine, None, drop).unwrap();
    examiner.check_soon();
    engine_is_gone.recv().unwrap_err();
    // The thread lets go of the engine just before it ends.
    thread::sleep(Duration::from_secs(30));
}
