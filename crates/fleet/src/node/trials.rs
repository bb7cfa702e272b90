//! The canaries and mirrors that a node is counting for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::records::{Counts, Model, Phase, Plan, Rollout, Stage};
use crate::rollout::Trial;

/// A trial's counts are reported at each of this many reviews, and then at one in this many until
/// its hold ends. A canary can be held for days, and each report is a revision that etcd has to keep.
const YOUNG: u32 = 30;
/// A driver waits a minute at most for the canary's last requests. There is a review each second.
const TIME_TO_JUDGE_S: u64 = 90;

#[derive(Default)]
pub struct Trials {
    by_model: BTreeMap<String, Running>,
    /// The server's total, as far as it has been counted.
    lost_backends: u64,
}

struct Running {
    rollout: Rollout,
    /// The model's.
    epoch: u64,
    /// The new version's.
    group_size: usize,
    trial: Arc<Trial>,
    reviews: u32,
    /// As last reported.
    counts: Counts,
    /// Our own counts have condemned the canary.
    stopped: bool,
}

impl Running {
    /// Whether any driver would have ended it by now. Each of a driver's steps starts the reviews anew.
    fn is_overdue(&self) -> bool {
        let Plan { hold_s, load_timeout_s, .. } = self.rollout.plan;
        let longest = hold_s.map(|it| it.saturating_add(load_timeout_s.max(TIME_TO_JUDGE_S)));
        longest.is_some_and(|seconds| u64::from(self.reviews) > seconds)
    }
}

impl Trials {
    /// Counts start afresh when a share changes. Otherwise a bad minute for the whole fleet would
    /// weigh more in the version that had the larger share just then.
    pub fn follow<'a>(&mut self, models: impl Iterator<Item = &'a Model>) {
        let terms = |Rollout { to, began, plan, .. }: &Rollout| {
            (to.clone(), *began, plan.canary_share, plan.mirror_share)
        };
        let mut before = std::mem::take(&mut self.by_model);
        for Model { name, epoch, rollout, versions, .. } in models {
            let Some(rollout @ Rollout { phase: Phase::Canary, plan, .. }) = rollout else {
                continue;
            };
            let same = before.remove(name).filter(|old| terms(&old.rollout) == terms(rollout));
            // A report that names a new epoch holds the counts of that moment. That is how whoever
            // is about to promote the version asks for fresh ones.
            let kept = same.map(|old| {
                let reported = (old.epoch == *epoch).then_some((old.reviews, old.counts));
                (old.trial, reported, old.stopped)
            });
            let (trial, reported, stopped) = kept.unwrap_or_default();
            trial.enter(rollout.stage(), rollout.pauses.round);
            let (reviews, counts) = reported.unwrap_or((0, trial.counts()));
            if plan.canary_share > 0.0 || plan.mirror_share > 0.0 {
                let group_size = versions[&rollout.to].group_size;
                let (rollout, epoch) = (rollout.clone(), *epoch);
                self.by_model.insert(
                    name.clone(),
                    Running { rollout, epoch, group_size, trial, reviews, counts, stopped },
                );
            }
        }
    }

    /// Takes note of the server's `total`. A backend serves every model, so it counts for each trial.
    pub fn count_lost_backends(&mut self, total: u64) {
        let lost = total.saturating_sub(std::mem::replace(&mut self.lost_backends, total));
        self.by_model.values().for_each(|running| running.trial.count_lost_backends(lost));
    }

    /// Stops each canary that is worse by this frontend's counts alone, or is overdue, and says whether
    /// there was one. A rollback needs the store, and a right to write there that frontends may not have.
    pub fn review(&mut self) -> bool {
        let mut any = false;
        for (model, running) in &mut self.by_model {
            let was_overdue = running.is_overdue();
            let Running { rollout, group_size, trial, reviews, counts: reported, stopped, .. } =
                running;
            trial.tick();
            let counts = trial.counts();
            if !*stopped && !rollout.plan.keep_if_worse && counts.is_worse_alone(*group_size) {
                let why = counts.summary().unwrap_or_default();
                tracing::warn!(model, version = rollout.to, "stopped the canary: {why}");
                (*stopped, any) = (true, true);
            }
            if counts.is_alarmed && !reported.is_alarmed {
                let missed = counts.running;
                tracing::warn!(
                    model,
                    version = rollout.to,
                    "paused the canary: we missed {missed}"
                );
            }
            let troubles = |it: &Counts| (it.is_alarmed, it.running.lost_backends > 0);
            let is_news =
                rollout.stage() == Stage::Watching && troubles(&counts) != troubles(reported);
            *reviews += 1;
            let ran = rollout.pauses.ran(Duration::from_secs((*reviews).into()));
            let is_due = rollout.plan.hold_s.is_some_and(|it| ran.as_secs() >= it);
            if *stopped || is_news || is_due || *reviews <= YOUNG || reviews.is_multiple_of(YOUNG) {
                *reported = counts;
            }
            if running.is_overdue() && !was_overdue {
                tracing::warn!(model, "stopped the canary, since nobody carries its rollout on");
                any = true;
            }
        }
        any
    }

    pub fn running(&self, model: &str) -> Option<(Plan, Arc<Trial>)> {
        let running = self.by_model.get(model).filter(|it| !it.stopped && !it.is_overdue())?;
        Some((running.rollout.plan, running.trial.clone()))
    }

    /// Leaves out those with nothing counted, as most are on a server.
    pub fn counts(&self) -> BTreeMap<String, Counts> {
        let all = self.by_model.iter().map(|(model, running)| (model.clone(), running.counts));
        all.filter(|(_, counts)| *counts != Counts::default()).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.by_model.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Version;

    fn in_canary(plan: Plan) -> Model {
        let version = Version::default();
        let mut model = Model::new("m", "1", version.clone());
        model.versions.insert("2".into(), version);
        model = model.start("2", plan, 1).unwrap();
        model.rollout.as_mut().unwrap().phase = Phase::Canary;
        model
    }

    #[test]
    fn a_canary_that_nobody_ends_loses_its_traffic_unless_it_is_held() {
        for hold_s in [Some(10), None] {
            let (mut model, mut trials) =
                (in_canary(Plan { hold_s, ..Plan::DEFAULT }), Trials::default());
            trials.follow([&model].into_iter());
            assert_eq!((0..1000).position(|_| trials.review()), hold_s.map(|_| 310));
            assert_eq!(trials.running("m").is_some(), hold_s.is_none());
            model.epoch += 1;
            trials.follow([&model].into_iter());
            assert!(trials.running("m").is_some());
        }
    }

    #[test]
    fn a_new_epoch_is_answered_with_the_latest_counts() {
        let (mut model, mut trials) = (in_canary(Plan::DEFAULT), Trials::default());
        trials.follow([&model].into_iter());
        trials.running("m").unwrap().1.open_request(true);
        trials.follow([&model].into_iter());
        assert!(trials.counts().is_empty());
        model.epoch += 1;
        trials.follow([&model].into_iter());
        assert_eq!(trials.counts()["m"].open, 1);
    }
}
