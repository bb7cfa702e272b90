//! Whether a frontend still has requests that it took before a model's latest change.
//!
//! They may have been given the old version, and need it for as long as they last: a job whose
//! server dies is sent again. So a rollout does not end, and servers do not let go, before they have.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use crate::records::{Model, Phase};

/// Each request holds a clone of the one that its model had when it was taken.
pub type RequestGuard = Arc<()>;

/// By model.
#[derive(Default)]
pub struct InFlight(BTreeMap<String, Periods>);

#[derive(Default)]
struct Periods {
    epoch: u64,
    present: RequestGuard,
    past: Vec<Weak<()>>,
}

impl InFlight {
    pub fn follow<'a>(&mut self, models: impl Iterator<Item = &'a Model>) {
        let mut before = std::mem::take(&mut self.0);
        for model in models {
            let mut periods = before.remove(&model.name).unwrap_or_default();
            periods.past.retain(|intake| intake.strong_count() > 0);
            if std::mem::replace(&mut periods.epoch, model.epoch) != model.epoch {
                periods.past.push(Arc::downgrade(&std::mem::take(&mut periods.present)));
            }
            self.0.insert(model.name.clone(), periods);
        }
    }

    pub fn present(&self, model: &Model) -> RequestGuard {
        self.0.get(&model.name).map(|periods| periods.present.clone()).unwrap_or_default()
    }

    /// Only the last step of a rollout or an undeploy asks, so nothing is reported at other times.
    pub fn is_finishing(&self, model: &Model) -> bool {
        let mut past = self.0.get(&model.name).into_iter().flat_map(|periods| &periods.past);
        (model.closing || model.rollout.as_ref().is_some_and(|it| it.phase == Phase::Promoting))
            && past.any(|intake| intake.strong_count() > 0)
    }
}
