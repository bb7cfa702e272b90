//! Where tasks wait: for a short queue in the [backlog](super::backlog), or for their [copies](super::copies).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::task::{CopyKey, QueueId, Reason};
use crate::frontend::api::Tenant;
use crate::frontend::servers::TaskId;
use crate::protocol::Priority;
use crate::{Fingerprint, Time};

/// A job cannot go where its task has another, so a free lane is tried on this many of each queue.
const LOOK_AHEAD: usize = 3;
/// An answer shows an input to be harmless for this long, or up to twice that.
const TRUSTED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Backlog {
    /// Each is sorted by when its tasks are due, and is removed once it is empty.
    pub queues: BTreeMap<QueueId, BTreeSet<(Time, TaskId)>>,
    /// When some server's queue will be short enough for one of them.
    pub wake_at: Option<Time>,
    /// From 0 to 1, and drawn afresh whenever a task leaves. It keeps frontends from sending in step.
    pub jitter: f32,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// The first few of each queue, the most urgent first.
    pub fn first(&self) -> SmallVec<[(Priority, Time, TaskId); 8]> {
        let mut first = SmallVec::from_iter(self.queues.iter().flat_map(|(queue, jobs)| {
            jobs.iter().take(LOOK_AHEAD).map(|&(due, id)| (queue.0, due, id))
        }));
        first.sort_unstable();
        first
    }
}

#[derive(Default)]
pub struct Copies {
    pub by_input: BTreeMap<CopyKey, Queries>,
    /// The inputs whose waiting queries may be able to leave.
    pub changed: Vec<CopyKey>,
    /// Inputs lately answered, in a newer and an older set. Each tenant has its own, or its timing would show what others have sent.
    pub answered: [FxHashSet<(Tenant, Fingerprint)>; 2],
    newer_since: Time,
}

#[derive(Default)]
pub struct Queries {
    pub sent: SmallVec<[TaskId; 2]>,
    /// All that have asked for a job and not yet ended, and those of them that were told to wait.
    pub unanswered: BTreeSet<TaskId>,
    pub waiting: BTreeMap<TaskId, Reason>,
}

impl Copies {
    pub fn is_empty(&self) -> bool {
        self.by_input.is_empty()
    }

    pub fn forget_old_answers(&mut self, now: Time) {
        for _ in 0..((now - self.newer_since).div_duration_f32(TRUSTED_FOR) as usize).min(2) {
            self.answered.swap(0, 1);
            self.answered[0].clear();
            self.newer_since = now;
        }
    }

    pub fn was_answered(&self, tenant: Tenant, input: Fingerprint) -> bool {
        self.answered.iter().any(|it| it.contains(&(tenant, input)))
    }
}
