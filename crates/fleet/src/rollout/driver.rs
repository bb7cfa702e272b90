use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::advance;
use crate::store::{Section, Store};
use crate::{Model, Report};

const STEP_INTERVAL: Duration = Duration::from_millis(200);

/// Moves rollouts along. Any number of drivers may run at once: they agree or lose the swap.
#[derive(Default)]
pub struct Driver {
    /// For each model, the epoch last seen and since when.
    seen: BTreeMap<String, (u64, Instant)>,
    last_step_took: Duration,
}

impl Driver {
    /// Takes each rollout's next step if it is due. Returns the reports that it went by.
    pub async fn step(&mut self, store: &dyn Store) -> Result<Vec<Report>> {
        let began = Instant::now();
        let stepped = self.try_step(store, began).await;
        self.last_step_took = began.elapsed();
        if stepped.is_err() {
            // Nodes could not report during an outage either, so it does not count as waiting.
            self.seen.clear();
        }
        stepped
    }

    /// How long to rest between steps: longer when the fleet is large or the store is slow.
    pub fn rest(&self) -> Duration {
        (10 * self.last_step_took).clamp(STEP_INTERVAL, 10 * STEP_INTERVAL)
    }

    async fn try_step(&mut self, store: &dyn Store, now: Instant) -> Result<Vec<Report>> {
        let models = store.list(Section::Models).await?;
        let fleet = Report::list(store).await?;
        for (name, stored) in &models {
            // A record that we cannot read must not hold up the other models.
            let Ok(model) = Model::parse(name, stored) else { continue };
            let seen = self.seen.entry(name.clone()).or_insert((model.epoch, now));
            if seen.0 != model.epoch {
                *seen = (model.epoch, now);
            }
            if let Some(mut next) = advance(&model, &fleet, now - seen.1) {
                next.epoch += 1;
                let json = serde_json::to_string(&next)?;
                store.swap(Section::Models, name, Some(stored), &json).await?;
            }
        }
        Ok(fleet)
    }
}
