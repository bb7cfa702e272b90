//! Which running job has which lanes (journal 4100).
//!
//! A job *holds* the lanes that its frontend has planned for it, and no job starts until those that run
//! have theirs. Lanes that are still idle are *lent* to jobs that are short of time, until others want them.

use super::Server;
use super::api::Action;
use super::job::Running;
use crate::Time;

impl<I, O: Clone> Server<I, O> {
    pub(super) fn share_lanes(&mut self, now: Time) {
        let borrows = |it: &Running| it.borrows_at().is_some_and(|at| at <= now);
        let may_change = |it: &Running| it.job.width > 1 || it.share.lanes > 1 || borrows(it);
        let mut jobs = Vec::from_iter(self.lanes.iter().filter(|it| may_change(it.1)));
        jobs.sort_by_key(|(_, it)| it.started);
        // A thread that shared its core with a check would hold up all the others of its job.
        let mut idle = self.lanes.count().saturating_sub(self.lanes.in_use() + self.checking);
        let mut shares = Vec::from_iter(jobs.into_iter().map(|(lane, it)| {
            let more = idle.min(usize::from(it.job.width) - 1);
            idle -= more;
            (lane, it, 1 + more as u8)
        }));
        for _ in 0..idle {
            let borrowers = shares.iter_mut().filter(|it| borrows(it.1) && it.2 < it.1.job.widest);
            match borrowers.min_by_key(|(_, it, lanes)| (*lanes, it.job.borrows_at)) {
                Some((.., lanes)) => *lanes += 1,
                None => break,
            }
        }
        let changed = shares.into_iter().filter(|(_, it, lanes)| it.share.lanes != *lanes);
        for (lane, lanes) in Vec::from_iter(changed.map(|it| (it.0, it.2))) {
            self.lanes.resize(lane, lanes, now);
            self.outbox.push_back(Action::Resize { lane, lanes });
        }
    }

    /// When a job will begin to borrow a lane that is idle now, or lose those that it holds.
    pub(super) fn next_loan(&self) -> Option<Time> {
        let due = self.lanes.iter().filter_map(|(_, it)| it.borrows_at());
        let loans = due.filter(|&at| at > self.last_tick && self.lanes.room() > 0);
        loans.chain(self.lanes.iter().filter_map(|(_, it)| it.overdue_at())).min()
    }
}
