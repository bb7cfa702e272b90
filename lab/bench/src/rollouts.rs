//! Plays a workload's rollouts as an operator would who gives the order and walks away: the nodes
//! do all the rest.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tailcut_fleet::rollout::Plan;
use tailcut_fleet::store::{Address, Store};
use tailcut_fleet::{Model, Outcome};
use tailcut_workload::Workload;
use tokio::time::{sleep, sleep_until};

use crate::interrupt::POLL_EVERY;

const LOOK_EVERY: Duration = Duration::from_millis(100);

pub struct Operator<'a> {
    pub workload: &'a Workload,
    pub store: Address,
    pub model: &'a str,
    pub servers: usize,
}

impl Operator<'_> {
    /// For each rollout that finished before the run's end, how long after it was due.
    pub fn play(&self, start: Instant, stop: &AtomicBool) -> Result<Vec<Duration>> {
        let store = self.store.open()?;
        let mut rollouts: Vec<_> = self.workload.rollouts.iter().collect();
        rollouts.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        let mut finished = Vec::new();
        let in_turn = async {
            for rollout in rollouts {
                let due = start + self.workload.moment(rollout.at_s);
                sleep_until(due.into()).await;
                match self.roll_out(&*store, &rollout.to).await {
                    Some(Outcome::RolledBack { version, reason }) => {
                        eprintln!("warning: version {version} was rolled back: {reason}");
                    }
                    _ => finished.push(due.elapsed()),
                }
            }
        };
        let run_ends = async {
            while Instant::now() < start + self.workload.end() && !stop.load(Relaxed) {
                sleep(POLL_EVERY).await;
            }
        };
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            tokio::select! {
                () = in_turn => {}
                () = run_ends => {}
            }
        });
        Ok(finished)
    }

    /// Keeps trying while the store is down.
    async fn roll_out(&self, store: &dyn Store, to: &str) -> Option<Outcome> {
        let order = |model: Option<Model>| {
            model.context("the store has lost the model")?.start(to, Plan::DEFAULT, self.servers)
        };
        while Model::update(store, self.model, order).await.is_err() {
            sleep(LOOK_EVERY).await;
        }
        loop {
            if let Ok(Model { rollout: None, outcome, .. }) =
                Model::find(store, Some(self.model)).await
            {
                return outcome;
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
