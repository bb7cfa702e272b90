//! All that the page shows, as it is sent to the browser.

use std::collections::BTreeMap;
use std::time::Instant;

use serde::Serialize;
use serde_json::{Value, json};
use tailcut_core::frontend::Health;
use tailcut_fleet::{Kind, Member, Status};

use super::history::History;
use super::targets::Targets;
use crate::metrics::{Agreement, FrontendSnapshot, Minutes, ServerSnapshot};
use crate::status::Traffic;

#[derive(Default, Serialize)]
pub struct View {
    /// As in `tailcut status --json`, each with its `rollout_line`.
    models: Vec<Value>,
    warnings: Vec<String>,
    store_error: Option<String>,
    frontends: usize,
    traffic: Traffic,
    causes: Vec<(String, f64, &'static str)>,
    advice: String,
    deadline_ms: Option<f64>,
    servers: BTreeMap<String, Server>,
    /// For each version, at the frontend where it is worst.
    agreement: Vec<Agreement>,
    history: History,
    #[serde(skip)]
    pub members: Vec<Member>,
    #[serde(skip)]
    pub targets: Targets,
    #[serde(skip)]
    last_heard: Minutes<ServerSnapshot>,
}

#[derive(Default, Serialize)]
struct Server {
    rack: String,
    /// The worst that any frontend says, if any uses it.
    health: Option<Health>,
    /// The share of its lanes in use, if it answered twice in a row.
    busy: Option<f64>,
    versions: Vec<(String, String)>,
}

impl View {
    pub fn take_status(&mut self, status: anyhow::Result<Status>) {
        self.store_error = status.as_ref().err().map(|error| format!("{error:#}"));
        let Ok(Status { models, warnings, nodes, frontends, left, .. }) = status else { return };
        let with_line = models.iter().map(|model| {
            let mut value = json!(model);
            value["rollout_line"] = json!(model.rollout_line());
            value
        });
        (self.models, self.warnings, self.frontends) = (with_line.collect(), warnings, frontends);
        self.members = nodes.into_iter().map(|node| node.member).collect();
        self.targets.update(&self.members, &left, Instant::now());
    }

    pub fn take_snapshots(
        &mut self,
        frontends: Minutes<FrontendSnapshot>,
        servers: Minutes<ServerSnapshot>,
    ) {
        self.traffic = Traffic::new(&self.members, &frontends, &servers);
        (self.causes, self.advice) = (self.traffic.causes(), self.traffic.advice(&self.warnings));
        self.deadline_ms =
            frontends.values().next().map(|it| it.now.deadline_ms).or(self.deadline_ms);
        self.servers = self.describe_servers(&frontends, &servers);
        self.last_heard = servers;

        self.agreement = frontends.values().flat_map(|it| it.now.agreements()).cloned().collect();
        self.agreement.sort_by(|a, b| {
            let version = (&a.model, &a.version).cmp(&(&b.model, &b.version));
            version.then(b.withheld.cmp(&a.withheld)).then(a.live.total_cmp(&b.live))
        });
        self.agreement.dedup_by(|a, b| (&a.model, &a.version) == (&b.model, &b.version));
        self.history.add(frontends);
    }

    fn describe_servers(
        &self,
        frontends: &Minutes<FrontendSnapshot>,
        snapshots: &Minutes<ServerSnapshot>,
    ) -> BTreeMap<String, Server> {
        let mut servers = BTreeMap::<String, Server>::new();
        for Member { name, rack, .. } in self.members.iter().filter(|it| it.kind == Kind::Server) {
            let [now, before] = [snapshots, &self.last_heard].map(|all| Some(&all.get(name)?.now));
            let busy = now.zip(before).and_then(|(now, before)| {
                let ran_s = now.jobs.ran.sum_us.checked_sub(before.jobs.ran.sum_us)? as f64 / 1e6;
                let lane_s = (now.uptime_s - before.uptime_s) * f64::from(now.lanes);
                Some((ran_s / lane_s).clamp(0.0, 1.0))
            });
            let versions = now.map(|now| now.versions.clone()).unwrap_or_default();
            servers
                .insert(name.clone(), Server { rack: rack.clone(), health: None, busy, versions });
        }
        // Frontends remember a dead server for longer than the store does.
        for seen in frontends.values().flat_map(|frontend| &frontend.now.servers) {
            let server = servers.entry(seen.name.clone()).or_default();
            (server.rack, server.health) =
                (seen.rack.clone(), server.health.max(Some(seen.health)));
        }
        servers
    }
}
