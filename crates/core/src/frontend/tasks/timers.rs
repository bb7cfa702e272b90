use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::Time;
use crate::frontend::groups::GroupId;
use crate::frontend::servers::TaskId;
use crate::protocol::Priority;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    /// The group's parity query can wait no longer.
    Seal(GroupId),
    /// The query gets the second job or the seat that was planned for it.
    Cover(TaskId),
    /// A second job or a parity query has waited for the rest of its request's rows.
    Spare(TaskId),
    /// The query is overdue, and a reconstruction may answer it.
    Rebuild(TaskId),
    /// A query no longer has time to be stopped and run again, or to wait for a job that could be.
    /// It takes this priority.
    RestorePriority(TaskId, Priority),
    /// There may be a server, or a re-send to spare, by now.
    Retry(TaskId),
    Expire(TaskId),
    /// One of many jobs that ran into trouble at once, and whether its server had stalled.
    Trouble(TaskId, bool),
    /// Nobody has come to fill a group that must be full, and its inputs should be let go.
    Discard(GroupId),
}

/// Timers are never cancelled. One whose subject has gone is skipped.
#[derive(Default)]
pub struct Timers(BinaryHeap<Reverse<(Time, Timer)>>);

impl Timers {
    pub fn set(&mut self, at: Time, timer: Timer) {
        self.0.push(Reverse((at, timer)));
    }

    pub fn first(&self) -> Option<(Time, Timer)> {
        self.0.peek().map(|entry| entry.0)
    }

    pub fn remove_first(&mut self) {
        self.0.pop();
    }
}
