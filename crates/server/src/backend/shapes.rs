//! Keeps requests of different shapes from being in a backend together.
//!
//! A parity query's shape depends on its size. MLServer batches whatever it has, and gives the batch
//! its first request's shape, so one group's tiles could end up in another's.

use std::sync::{Condvar, Mutex};

use tailcut_core::Role;

/// Requests go in the order in which they came, and as many together as have one role.
#[derive(Default)]
pub struct OneShape {
    queue: Mutex<Queue>,
    moved: Condvar,
}

#[derive(Default)]
struct Queue {
    came: u64,
    entered: u64,
    left: u64,
    /// That of the last to enter.
    role: Option<Role>,
}

/// Dropping it says that the request has ended.
pub struct Inside<'a>(&'a OneShape);

impl OneShape {
    pub fn enter(&self, role: Role) -> Inside<'_> {
        let mut queue = self.queue.lock().unwrap();
        let place = queue.came;
        queue.came += 1;
        let must_wait =
            |it: &mut Queue| it.entered < place || it.left < place && it.role != Some(role);
        let mut queue = self.moved.wait_while(queue, must_wait).unwrap();
        (queue.entered, queue.role) = (place + 1, Some(role));
        self.moved.notify_all();
        Inside(self)
    }
}

impl Drop for Inside<'_> {
    fn drop(&mut self) {
        self.0.queue.lock().unwrap().left += 1;
        self.0.moved.notify_all();
    }
}
