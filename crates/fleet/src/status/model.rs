//! How far the nodes have followed one model's record.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::records::{Counts, Model, Outcome, Pauses, Phase, Report, Rollout, Settings, Stage};
use crate::rollout::Progress;

#[derive(Debug, Serialize)]
pub struct ModelStatus {
    #[serde(flatten)]
    pub model: Model,
    pub settings: Settings,
    /// How many servers it is placed on.
    pub servers: usize,
    /// For each live version, the servers that have it loaded and in service.
    pub loaded_on: BTreeMap<String, usize>,
    /// Of the rollout's phase.
    pub progress: Option<Progress>,
    /// Of its canary or mirror.
    pub trial: Counts,
}

impl ModelStatus {
    pub fn new(model: Model, nodes: &[Report]) -> Self {
        let servers = nodes.iter().filter(|node| node.is_server_of(&model.name));
        let loaded_on = model.live_by_name().map(|(name, version)| {
            let holders = servers.clone().filter(|node| {
                node.loaded.contains(&version.digest)
                    && !node.findings.withdrawn.contains_key(&version.digest)
            });
            (name.clone(), holders.count())
        });
        let progress = model.rollout.as_ref().map(|rollout| Progress::of(&model, rollout, nodes));
        let trial = Counts::of(&model, nodes);
        let (loaded_on, servers) = (loaded_on.collect(), servers.count());
        Self { settings: Settings::default(), servers, loaded_on, progress, trial, model }
    }

    /// One line on the rollout under way, or on how the last one ended.
    pub fn rollout_line(&self) -> Option<String> {
        let Model { current, rollout, outcome, .. } = &self.model;
        let Some((rollout @ Rollout { to, phase, plan, .. }, progress)) =
            rollout.as_ref().zip(self.progress)
        else {
            return Some(match outcome.as_ref()? {
                Outcome::Finished { from, to } => format!("rolled out {from} -> {to}"),
                Outcome::RolledBack { version, reason } => {
                    format!("rolled back {version} -> {current}: {reason}")
                }
            });
        };
        let [percent, mirrored] =
            [plan.canary_share, plan.mirror_share].map(|it| (it * 1e4).round() / 1e2);
        let doing = match (phase, plan.hold_s) {
            (Phase::Loading, _) => "loading".to_owned(),
            (Phase::Canary, None) if plan.mirror_share > 0.0 => {
                format!("mirroring {mirrored}% until `rollout canary` or `rollout promote`")
            }
            (Phase::Canary, Some(seconds)) if seconds == 0 || rollout.pauses.is_closing => {
                format!("canary at {percent}% until the nodes' last counts are in")
            }
            (Phase::Canary, Some(seconds)) => format!("canary at {percent}% for {seconds} s"),
            (Phase::Canary, None) if rollout.pauses.is_unproven => format!(
                "canary at {percent}% until `rollout promote`, as nothing showed it to be harmless"
            ),
            (Phase::Canary, None) => format!("canary at {percent}% until `rollout promote`"),
            (Phase::Promoting, _) => "promoting".to_owned(),
            (Phase::RollingBack { .. }, _) => "rolling back".to_owned(),
        };
        let Progress { servers, frontends } = progress;
        let mut line = format!(
            "rollout {current} -> {to}: {doing} (servers {}/{}, frontends {}/{})",
            servers.done, servers.of, frontends.done, frontends.of
        );
        if let Phase::RollingBack { reason } = phase {
            line += &format!(": {reason}");
        } else if let Some(note) = self.note_on_pauses(rollout) {
            line += &format!(": {note}");
        }
        Some(line)
    }

    /// It holds no counts, since a command prints the line each time that it changes.
    fn note_on_pauses(&self, rollout: &Rollout) -> Option<String> {
        let Pauses { stage, suspicion, cleared, .. } =
            rollout.is_judged().then_some(rollout.pauses)?;
        let trouble = match self.trial.running.lost_backends {
            0 => "misses",
            _ => "crashes or hangs of backends",
        };
        Some(match (stage, suspicion) {
            (Stage::Draining | Stage::Paused, _) => {
                format!("paused, to see whether the {trouble} stop without it")
            }
            (Stage::Watching, _) if self.trial.is_alarmed => {
                "paused at a frontend, for its misses".into()
            }
            (Stage::Watching, Some(_)) => "resumed, to see whether the trouble comes back".into(),
            (Stage::Excused, _) if cleared > 0 => {
                "resumed, since the trouble went on without it".into()
            }
            (Stage::Watching | Stage::Excused, _) => return None,
        })
    }
}
