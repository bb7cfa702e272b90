//! Where tasks wait: for a short queue in the [backlog](super::backlog), or for their [copies](super::copies).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::task::{CopyKey, QueueId, Reason};
use crate::frontend::api::Tenant;
use crate::frontend::servers::{Holdings, TaskId};
use crate::protocol::Priority;
use crate::{Fingerprint, Time};

/// A job cannot go where its task has another, so a free lane is tried on this many of each queue.
const LOOK_AHEAD: usize = 3;
/// So many queues are looked at after every event. The others may have servers of their own, and take turns.
const URGENT_QUEUES: usize = 4;
/// So are this many whose tenants are smallest.
const SMALLEST_QUEUES: usize = 2;
const TURN_EVERY: Duration = Duration::from_micros(500);
/// An answer shows an input to be harmless for this long, or up to twice that.
const TRUSTED_FOR: Duration = Duration::from_secs(5);

/// Where a task stands in its queue: by its priority, and then by when it is due.
pub type Rank = (Priority, Time, TaskId);

/// Which queue goes first: work that yields comes last, and before that the largest tenant.
type Standing = (Option<Priority>, u32);

fn standing(queue: &QueueId, holdings: &Holdings, now: Time) -> Standing {
    let size = holdings.size(queue.tenant.0, queue.yields_as.unwrap_or_default(), false, now);
    (queue.yields_as, size.millilanes)
}

#[derive(Default)]
struct Queue {
    ranks: BTreeSet<Rank>,
    /// As of its last change.
    standing: Standing,
}

#[derive(Default)]
pub struct Backlog {
    /// Each is removed once it is empty.
    queues: BTreeMap<QueueId, Queue>,
    /// The first of each queue.
    heads: BTreeSet<(Rank, QueueId)>,
    standings: BTreeSet<(Standing, QueueId)>,
    /// The queue that last had its [turn](Self::candidates).
    last_turn: Option<QueueId>,
    /// When some server's queue will be short enough for one of them.
    pub wake_at: Option<Time>,
    /// From 0 to 1, and drawn afresh whenever a task leaves. It keeps frontends from sending in step.
    pub jitter: f32,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// How many wait in the queue, if a task of this rank would go behind them all.
    pub fn ahead_of_last(&self, queue: QueueId, rank: Rank) -> Option<usize> {
        let ranks = &self.queues.get(&queue)?.ranks;
        (ranks.last() < Some(&rank)).then_some(ranks.len())
    }

    pub fn insert(&mut self, queue: QueueId, rank: Rank, holdings: &Holdings, now: Time) {
        self.change(queue, |it| it.insert(rank), holdings, now);
    }

    pub fn remove(&mut self, queue: QueueId, rank: Rank, holdings: &Holdings, now: Time) {
        self.change(queue, |it| it.remove(&rank), holdings, now);
    }

    fn change(
        &mut self,
        id: QueueId,
        change: impl FnOnce(&mut BTreeSet<Rank>) -> bool,
        holdings: &Holdings,
        now: Time,
    ) {
        let queue = self.queues.entry(id).or_default();
        if let Some(&head) = queue.ranks.first() {
            self.heads.remove(&(head, id));
            self.standings.remove(&(queue.standing, id));
        }
        change(&mut queue.ranks);
        let Some(&head) = queue.ranks.first() else {
            self.queues.remove(&id);
            return;
        };
        queue.standing = standing(&id, holdings, now);
        self.heads.insert((head, id));
        self.standings.insert((queue.standing, id));
    }

    /// The first few of the most urgent queues, of the smallest tenants', and of the one whose turn it is, in
    /// the order in which they may go. So an event costs as much however many priorities, models and tenants wait.
    pub fn candidates(&self, holdings: &Holdings, now: Time) -> SmallVec<[TaskId; 24]> {
        let urgent = self.heads.iter().take(URGENT_QUEUES).map(|it| &it.1);
        let smallest = self.standings.iter().take(SMALLEST_QUEUES).map(|it| &it.1);
        let first_of = |id| {
            let standing = standing(id, holdings, now);
            self.queues[id].ranks.iter().take(LOOK_AHEAD).map(move |&rank| (standing, rank))
        };
        let queues = urgent.chain(smallest).chain(self.next_turn());
        let mut first = SmallVec::<[_; 24]>::from_iter(queues.flat_map(first_of));
        first.sort_unstable();
        first.dedup();
        first.into_iter().map(|(_, (.., id))| id).collect()
    }

    /// `None` while there are too few queues to take turns.
    fn next_turn(&self) -> Option<&QueueId> {
        let after = self.last_turn.map_or(Bound::Unbounded, Bound::Excluded);
        let mut queues = self.queues.range((after, Bound::Unbounded)).chain(&self.queues);
        queues.next().map(|it| it.0).filter(|_| self.queues.len() > URGENT_QUEUES)
    }

    /// No candidate could leave, so the next queue has its turn: at the next event, or soon.
    pub fn pass_turn(&mut self, now: Time) {
        self.last_turn = self.next_turn().copied();
        let soon = self.last_turn.map(|_| now + TURN_EVERY);
        self.wake_at = self.wake_at.into_iter().chain(soon).min();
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
