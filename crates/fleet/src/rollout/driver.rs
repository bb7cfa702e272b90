use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use tailcut_secure::Dialer;

use super::advance::{PATIENCE, advance, is_barely_tried, present};
use super::cut_off::cut_off_servers;
use crate::records::{Model, Phase, Report};
use crate::store::{Forbidden, Section, Store};

const STEP_INTERVAL: Duration = Duration::from_millis(200);
/// How long another driver has to take a step that this one has no right to.
const TIME_FOR_OTHERS: Duration = Duration::from_secs(15);

/// Moves rollouts along. Any number of drivers may run at once: they agree or lose the swap.
pub struct Driver {
    dialer: Dialer,
    /// By model.
    seen: BTreeMap<String, Seen>,
    last_step_took: Duration,
    /// When the last step that succeeded began, and whether one has failed since.
    last_success: Option<(Instant, bool)>,
}

/// A model's state, and since when the driver has waited in it.
struct Seen {
    epoch: u64,
    /// The most frontends that have acted on it at once.
    frontends: usize,
    since: Instant,
    /// When its next step was first due, if the driver has no right to take it.
    refused_at: Option<Instant>,
}

impl Driver {
    pub fn new(dialer: Dialer) -> Self {
        let (seen, last_step_took, last_success) = Default::default();
        Self { dialer, seen, last_step_took, last_success }
    }

    /// Takes each rollout's next step if it is due. Returns the reports that it went by.
    pub async fn step(&mut self, store: &dyn Store) -> Result<Vec<Report>> {
        let began = Instant::now();
        let stepped = self.try_step(store, began).await;
        self.last_step_took = began.elapsed();
        self.last_success = match stepped {
            Ok(_) => Some((began, false)),
            Err(_) => self.last_success.map(|(at, _)| (at, true)),
        };
        stepped
    }

    /// The models whose rollouts nobody with the right is carrying on.
    pub fn stalled(&self) -> BTreeSet<String> {
        let is_stalled =
            |seen: &Seen| seen.refused_at.is_some_and(|it| it.elapsed() > TIME_FOR_OTHERS);
        self.seen.iter().filter(|(_, seen)| is_stalled(seen)).map(|it| it.0.clone()).collect()
    }

    /// How long to rest between steps: `factor` times as long as one takes, within bounds.
    pub fn rest(&self, factor: u32) -> Duration {
        (factor * self.last_step_took).clamp(STEP_INTERVAL, STEP_INTERVAL * factor.max(5))
    }

    async fn try_step(&mut self, store: &dyn Store, now: Instant) -> Result<Vec<Report>> {
        let models = store.list(Section::Models).await?;
        let (mut fleet, mut has_looked) = (Report::list(store).await?, false);
        if let Some((last, true)) = self.last_success {
            // Nodes could not report during an outage either, so it does not count as waiting, and
            // they get time to catch up. A long canary keeps the rest of what it has run.
            for seen in self.seen.values_mut() {
                seen.since = now - (last - seen.since).saturating_sub(PATIENCE);
            }
        }
        for (name, stored) in &models {
            // A record that we cannot read must not hold up the other models.
            let Ok(model) = Model::parse(name, stored) else { continue };
            if model.rollout.is_none() {
                self.seen.remove(name);
                continue;
            }
            let (epoch, frontends) = (model.epoch, present(&model, &fleet).count());
            let afresh = || Seen { epoch, frontends, since: now, refused_at: None };
            let seen = self.seen.entry(name.clone()).or_insert_with(afresh);
            // A canary's time does not pass while the frontends that would try it have not heard of it.
            let is_canary = model.rollout.as_ref().is_some_and(|it| it.phase == Phase::Canary);
            let has_more = is_canary && frontends > seen.frontends;
            if seen.epoch != epoch || has_more && is_barely_tried(&model, &fleet) {
                *seen = afresh();
            }
            let mut next = advance(&model, &fleet, now - seen.since);
            if next.as_ref().is_some_and(|it| gives_more_traffic(&model, it))
                && !std::mem::replace(&mut has_looked, true)
            {
                fleet.extend(cut_off_servers(store, &self.dialer).await?);
                next = advance(&model, &fleet, now - seen.since);
            }
            if let Some(mut next) = next {
                next.epoch += 1;
                let json = next.to_json()?;
                match store.swap(Section::Models, name, Some(stored), &json).await {
                    Err(error) if error.is::<Forbidden>() => _ = seen.refused_at.get_or_insert(now),
                    swapped => _ = swapped?,
                }
            }
        }
        Ok(fleet)
    }
}

/// Whether this step begins a canary or a promotion. A withdrawal waits for no lost server.
fn gives_more_traffic(before: &Model, after: &Model) -> bool {
    let [old, new] = [before, after].map(|it| it.rollout.as_ref().map(|it| &it.phase));
    old != new && new.is_some() && after.withdrawn().is_none()
}
