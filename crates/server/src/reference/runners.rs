//! The reference's workers, which share one load of the model.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Condvar, Mutex};

use anyhow::Result;

use crate::process::{Runner, Source};

pub struct Runners {
    source: Mutex<Arc<Source>>,
    /// The last to have worked is the next, so the others fork no worker until they are needed.
    free: Mutex<Vec<Runner>>,
    returned: Condvar,
}

/// A runner that goes back when this is dropped.
pub struct Turn<'a>(&'a Runners, Option<Runner>);

impl Runners {
    pub fn new(first: Runner, count: usize) -> Self {
        let (source, limits) = (first.source.clone(), first.limits);
        let others = (1..count).map(|_| Runner::of(source.clone(), limits));
        let free = Mutex::new(others.chain([first]).collect());
        Self { source: source.into(), free, returned: Condvar::new() }
    }

    /// Waits until one is free.
    pub fn take(&self) -> Turn<'_> {
        let free = self.free.lock().unwrap();
        let runner = self.returned.wait_while(free, |it| it.is_empty()).unwrap().pop();
        self.turn_of(runner.expect("one is free"))
    }

    pub fn try_take(&self) -> Option<Turn<'_>> {
        let runner = self.free.lock().unwrap().pop()?;
        Some(self.turn_of(runner))
    }

    /// If the present load is spoilt, later turns use the one that `load` gives for that reason.
    pub fn mend(&self, load: impl FnOnce(anyhow::Error) -> Result<Arc<Source>>) -> Result<()> {
        let source = &mut *self.source.lock().unwrap();
        source.check().or_else(|why| load(why).map(|fresh| *source = fresh))
    }

    fn turn_of(&self, runner: Runner) -> Turn<'_> {
        let source = self.source.lock().unwrap().clone();
        let is_current = Arc::ptr_eq(&source, &runner.source);
        Turn(self, Some(if is_current { runner } else { Runner::of(source, runner.limits) }))
    }
}

impl Deref for Turn<'_> {
    type Target = Runner;

    fn deref(&self) -> &Runner {
        self.1.as_ref().expect("it is there until the end")
    }
}

impl DerefMut for Turn<'_> {
    fn deref_mut(&mut self) -> &mut Runner {
        self.1.as_mut().expect("it is there until the end")
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.free.lock().unwrap().extend(self.1.take());
        self.0.returned.notify_one();
    }
}
