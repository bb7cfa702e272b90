//! What a frontend reports.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailcut_core::frontend::{Health, Stats};

use super::histogram::Histogram;
use super::snapshot::Snapshot;
use super::text::Text;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct FrontendSnapshot {
    pub uptime_s: f64,
    /// For requests that set none.
    pub deadline_ms: f64,
    #[serde(skip)]
    pub is_ready: bool,
    /// Its certificate for clients has, so that none can connect.
    pub has_expired: bool,
    /// Of live queries.
    pub outcomes: Vec<Outcomes>,
    pub background: Vec<Outcomes>,
    pub usage: Vec<Usage>,
    /// Requests that got an error response, by its reason.
    pub errors: BTreeMap<String, u64>,
    pub agreement: Vec<Agreement>,
    #[serde(default)]
    pub service_times: Vec<ServiceTime>,
    #[serde(flatten)]
    pub stats: Stats,
    pub cut_offs: BTreeMap<String, u64>,
    pub cover: f32,
    /// The time for which the traffic has filled this frontend.
    pub demand_s: f64,
    /// On the links to servers.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Only those that this frontend uses.
    pub servers: Vec<ServerHealth>,
    /// The latest dispute after which a server that may be wrong stayed in service, if it is recent.
    pub unsettled: Option<String>,
    pub rollouts: Vec<RolloutState>,
}

/// A model's canary, and how its latest rollout ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RolloutState {
    pub model: String,
    /// The version on trial, and whether it is paused.
    pub canary: Option<(String, bool)>,
    /// The version that was rolled back, and why.
    pub rolled_back: Option<(String, String)>,
}

/// How long a version's queries take on servers, once enough have been timed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServiceTime {
    pub model: String,
    pub version: String,
    pub median_ms: f64,
}

/// What became of one version's queries. Those that failed before it was known have empty names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcomes {
    pub model: String,
    pub version: String,
    pub exact: u64,
    pub reconstructed: u64,
    /// By cause.
    pub refused: BTreeMap<String, u64>,
    /// Of answers only. A quick refusal would flatter it.
    pub latency: Histogram,
}

/// One tenant's queries for one version. The tenant is empty where there are no tokens.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub model: String,
    pub version: String,
    pub tenant: String,
    pub answered: u64,
    /// Background work that was refused counts as neither.
    pub missed: u64,
    /// Each answer counts as the version's median time on a lane.
    pub server_s: f64,
}

impl Usage {
    pub fn labels(&self) -> [(&str, &str); 3] {
        [("model", &self.model), ("version", &self.version), ("tenant", &self.tenant)]
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Agreement {
    pub model: String,
    pub version: String,
    pub live: f32,
    pub trained: f32,
    pub floor: f32,
    pub checks: u64,
    pub withheld: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerHealth {
    pub name: String,
    pub rack: String,
    pub health: Health,
}

fn word(health: Health) -> &'static str {
    match health {
        Health::Healthy => "healthy",
        Health::Slow => "slow",
        Health::Silent => "silent",
        Health::Out => "out",
    }
}

impl Snapshot for FrontendSnapshot {
    fn is_ready(&self) -> bool {
        self.is_ready
    }

    fn write(&self, text: &mut Text) {
        self.write_outcomes(text);
        self.write_usage(text);
        self.write_groups(text);
        self.write_agreement(text);
        self.write_servers(text);
        self.write_trust(text);
        self.write_rollouts(text);
    }
}

impl FrontendSnapshot {
    /// A version with no parity model has none.
    pub fn agreements(&self) -> impl Iterator<Item = &Agreement> {
        self.agreement.iter().filter(|it| it.trained > 0.0)
    }

    /// Each with its labels: the model, the version and the priority.
    fn labelled_outcomes(&self) -> impl Iterator<Item = ([(&str, &str); 3], &Outcomes)> {
        let live = self.outcomes.iter().map(|it| ("live", it));
        live.chain(self.background.iter().map(|it| ("background", it))).map(|(priority, it)| {
            ([("model", &*it.model), ("version", &*it.version), ("priority", priority)], it)
        })
    }

    fn write_outcomes(&self, text: &mut Text) {
        let mut queries = text.counter("tailcut_queries_total", "Queries, one for each row.");
        for (labels, Outcomes { exact, reconstructed, refused, .. }) in self.labelled_outcomes() {
            let mut count = |more: &[_], count| _ = queries.with(&[&labels, more].concat(), count);
            count(&[("kind", "exact")], *exact);
            count(&[("kind", "reconstructed")], *reconstructed);
            for (cause, refused) in refused {
                count(&[("kind", "refused"), ("cause", &**cause)], *refused);
            }
        }
        let mut durations = text.histogram(
            "tailcut_query_duration_seconds",
            "From a request's arrival to its answer. Refusals are left out.",
        );
        for (labels, outcomes) in self.labelled_outcomes() {
            durations.buckets(&labels, &outcomes.latency);
        }
        let mut errors = text.counter(
            "tailcut_request_errors_total",
            "Requests of any kind that got an error response.",
        );
        for (reason, count) in &self.errors {
            errors.with(&[("reason", reason)], *count);
        }
        text.counter(
            "tailcut_frontend_demand_seconds_total",
            "Time at work, or waiting for CPU. Its summed rate is the frontends that traffic fills.",
        )
        .value(self.demand_s);
    }

    fn write_usage(&self, text: &mut Text) {
        let each = |mut family: super::text::Family, value: fn(&Usage) -> f64| {
            self.usage.iter().for_each(|it| _ = family.with(&it.labels(), value(it)));
        };
        let help = "Queries, by model and tenant, without refused background work.";
        each(text.counter("tailcut_usage_queries_total", help), |it| {
            (it.answered + it.missed) as f64
        });
        let help = "Those of them that were missed.";
        each(text.counter("tailcut_usage_missed_total", help), |it| it.missed as f64);
        let help = "The lane time of those that were answered, each at its version's median.";
        each(text.counter("tailcut_usage_server_seconds_total", help), |it| it.server_s);
    }

    fn write_groups(&self, text: &mut Text) {
        let mut sizes = text.counter("tailcut_groups_total", "Groups that sent a parity query.");
        for (size, count) in self.stats.groups_by_size.iter().enumerate().skip(1) {
            sizes.with(&[("size", &size.to_string())], *count);
        }
        let mut ended = text.counter(
            "tailcut_groups_ended_total",
            "Groups that have ended, by how many members' outputs never came.",
        );
        for (losses, count) in self.stats.groups_by_losses.iter().enumerate() {
            ended.with(&[("losses", &losses.to_string())], *count);
        }
        text.counter("tailcut_extra_jobs_total", "Jobs sent beyond one for each query.")
            .with(&[("kind", "parity")], self.stats.groups_by_size.iter().sum::<u64>())
            .with(&[("kind", "copy")], self.stats.copies)
            .with(&[("kind", "resend")], self.stats.resends);
        text.counter(
            "tailcut_rebuilt_for_room_total",
            "Answers that a smaller job gave, as the servers were full.",
        )
        .value(self.stats.rebuilt_for_room);
        text.counter(
            "tailcut_jobs_sent_total",
            "Jobs sent to servers, by whose zone those are in.",
        )
        .with(&[("zone", "own")], self.stats.jobs_by_zone[0])
        .with(&[("zone", "other")], self.stats.jobs_by_zone[1]);
        text.counter("tailcut_reroutes_total", "Jobs sent on because a server had no room.")
            .value(self.stats.reroutes);
        text.counter(
            "tailcut_collected_total",
            "Queries finished for a frontend that fell silent.",
        )
        .value(self.stats.collected);
        text.gauge("tailcut_cover_ratio", "The share of queries that get parity or a copy.")
            .value(self.cover);
        text.gauge("tailcut_certificate_expired", "1 if the certificate for clients has expired.")
            .value(u64::from(self.has_expired));
    }

    fn write_agreement(&self, text: &mut Text) {
        let each = |mut family: super::text::Family, value: fn(&Agreement) -> f64| {
            for it in self.agreements() {
                family.with(&[("model", &it.model), ("version", &it.version)], value(it));
            }
        };
        let help = "The recent share of checked reconstructions with the model's own label.";
        each(text.gauge("tailcut_agreement_ratio", help), |it| it.live.into());
        let help = "The agreement measured in training.";
        each(text.gauge("tailcut_agreement_trained_ratio", help), |it| it.trained.into());
        let help = "The agreement below which reconstructions are withheld.";
        each(text.gauge("tailcut_agreement_floor_ratio", help), |it| it.floor.into());
        let help = "Reconstructions that were compared with the model's own output.";
        each(text.counter("tailcut_agreement_checks_total", help), |it| it.checks as f64);
        let help = "1 while agreement is too low for reconstructions to be served.";
        each(text.gauge("tailcut_reconstructions_withheld", help), |it| it.withheld.into());
    }

    fn write_rollouts(&self, text: &mut Text) {
        let help = "For each canary or mirror, 1 while trouble in the fleet has paused it.";
        let mut paused = text.gauge("tailcut_canary_paused", help);
        for RolloutState { model, canary, .. } in &self.rollouts {
            if let Some((version, is_paused)) = canary {
                paused.with(&[("model", model), ("version", version)], u64::from(*is_paused));
            }
        }
        let help = "1 for each model whose latest rollout was rolled back, with the reason.";
        let mut verdicts = text.gauge("tailcut_rolled_back", help);
        for RolloutState { model, rolled_back, .. } in &self.rollouts {
            if let Some((version, reason)) = rolled_back {
                verdicts.with(&[("model", model), ("version", version), ("reason", reason)], 1);
            }
        }
    }

    fn write_trust(&self, text: &mut Text) {
        let checks = &self.stats.checks;
        text.counter("tailcut_cross_checks_total", "Comparisons of servers' outputs, by result.")
            .with(&[("result", "agreed")], checks.agreed)
            .with(&[("result", "differed")], checks.differed);
        text.counter(
            "tailcut_unsettled_disputes_total",
            "Differences after which a server that may be wrong stayed in service.",
        )
        .value(checks.unsettled);
        text.gauge(
            "tailcut_fenced_servers",
            "The fleet's servers that a failed recheck keeps out.",
        )
        .with(&[("state", "fenced")], self.stats.fenced)
        .with(&[("state", "suspended")], self.stats.suspended);
        text.gauge(
            "tailcut_quarantined_inputs",
            "Inputs that are refused for now, having cost servers.",
        )
        .value(self.stats.quarantined);
        text.gauge("tailcut_flagged_inputs", "Inputs that were lately in a backend as it failed.")
            .value(self.stats.flagged);
    }

    fn write_servers(&self, text: &mut Text) {
        let mut bytes =
            text.counter("tailcut_link_bytes_total", "Bytes to and from model servers.");
        bytes.with(&[("direction", "sent")], self.bytes_sent);
        bytes.with(&[("direction", "received")], self.bytes_received);
        let mut servers = text.gauge("tailcut_servers", "The servers that this frontend uses.");
        for health in [Health::Healthy, Health::Slow, Health::Silent, Health::Out] {
            let count = self.servers.iter().filter(|server| server.health == health).count();
            servers.with(&[("health", word(health))], count);
        }
        // A series for every pair of frontend and server would be thousands that all say "fine".
        let mut suspects =
            text.gauge("tailcut_suspected_server", "1 for each server that is not healthy.");
        for ServerHealth { name, rack, health } in &self.servers {
            if *health != Health::Healthy {
                suspects.with(&[("server", name), ("rack", rack), ("health", word(*health))], 1);
            }
        }
        text.counter("tailcut_suspicions_total", "Times that a server stalled or kept failing.")
            .value(self.stats.suspicions);
        let mut cut_offs =
            text.counter("tailcut_cut_offs_total", "Connections closed on a server at fault.");
        for (reason, count) in &self.cut_offs {
            cut_offs.with(&[("reason", reason)], *count);
        }
    }
}
