//! Children that work in idle time are stopped while jobs need every core (journal 6201).
//!
//! The idle class alone is not enough. A core that runs such work is not idle, so Linux does not hand it
//! a job that is waiting behind another.

use std::sync::Mutex;

use rustix::process::{Pid, Signal, kill_process};

pub static IDLERS: Idlers = Idlers::new();

pub struct Idlers(Mutex<State>);

struct State {
    children: Vec<Pid>,
    are_cores_full: bool,
}

/// The child counts as one until this is dropped.
pub struct Idler<'a>(&'a Idlers, Pid);

impl Idlers {
    const fn new() -> Self {
        Self(Mutex::new(State { children: Vec::new(), are_cores_full: false }))
    }

    pub fn are_cores_full(&self) -> bool {
        self.0.lock().unwrap().are_cores_full
    }

    pub fn set_cores_full(&self, are_full: bool) {
        let state = &mut *self.0.lock().unwrap();
        if std::mem::replace(&mut state.are_cores_full, are_full) != are_full {
            let signal = if are_full { Signal::STOP } else { Signal::CONT };
            state.children.iter().for_each(|&child| _ = kill_process(child, signal));
        }
    }

    pub(super) fn add(&self, child: Pid) -> Idler<'_> {
        let state = &mut *self.0.lock().unwrap();
        state.children.push(child);
        if state.are_cores_full {
            _ = kill_process(child, Signal::STOP);
        }
        Idler(self, child)
    }
}

impl Drop for Idler<'_> {
    fn drop(&mut self) {
        let state = &mut *self.0.0.lock().unwrap();
        state.children.retain(|&child| child != self.1);
        if state.are_cores_full {
            _ = kill_process(self.1, Signal::CONT);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use rustix::process::{WaitOptions, waitpid};

    use super::*;

    #[test]
    fn a_child_is_stopped_only_while_it_works_in_idle_time_and_the_cores_are_full() {
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let (idlers, pid) = (Idlers::new(), Pid::from_child(&child));
        let stops = || {
            let changes = WaitOptions::UNTRACED | WaitOptions::CONTINUED;
            waitpid(Some(pid), changes).unwrap().unwrap().1.stopped()
        };
        idlers.set_cores_full(true);
        let idler = idlers.add(pid);
        assert!(stops());
        for are_full in [false, true] {
            idlers.set_cores_full(are_full);
            assert_eq!(stops(), are_full);
        }
        drop(idler);
        assert!(!stops());
        [false, true].into_iter().for_each(|it| idlers.set_cores_full(it));
        assert!(child.wait().unwrap().success());
    }
}
