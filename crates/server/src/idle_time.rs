//! A thread that runs only while a core has nothing else to do, and gives way at once.
//!
//! On a busy machine it may hardly run at all, so nothing waits for it without a limit.

use std::sync::Mutex;
use std::thread::{self, JoinHandle};

use tailcut_wire::Vital;

use crate::process::enter_idle_class;

#[derive(Default)]
pub struct IdleThread(Mutex<Option<JoinHandle<()>>>);

impl IdleThread {
    /// Drops the work undone if the last has not ended, or if there can be no such thread.
    pub fn start(&self, work: impl FnOnce() + Send + 'static) {
        let last = &mut *self.0.lock().unwrap();
        if last.as_ref().is_none_or(JoinHandle::is_finished) {
            let lowered = || {
                let _vital = Vital::default();
                if enter_idle_class(None) {
                    work();
                }
            };
            *last = thread::Builder::new().name("idle-time".into()).spawn(lowered).ok();
        }
    }
}
