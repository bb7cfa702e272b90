//! Tells the operator what the core knows: in the log as it happens, and in a snapshot when asked.

use std::time::{Duration, Instant};

use tailcut_bundle::{Bundle, Manifest};
use tailcut_core::Code;
use tailcut_core::frontend::{Disconnect, Finding, ServerInfo, Status, VersionStatus};
use tailcut_observe::metrics::{Agreement, FrontendSnapshot, ServerHealth, ServiceTime};
use tailcut_wire::LinkError;

/// For how long `tailcut status` tells of a dispute that was not settled.
const UNSETTLED_FOR: Duration = Duration::from_hours(1);

pub struct Reporter {
    started: Instant,
    cut_offs: [(Disconnect, u64); 4],
    unsettled: Option<(Instant, String)>,
}

impl Reporter {
    pub fn new() -> Self {
        use Disconnect::{Garbage, NoGreeting, Stuck, WrongBundle};
        let cut_offs = [NoGreeting, Stuck, WrongBundle, Garbage].map(|why| (why, 0));
        Self { started: Instant::now(), cut_offs, unsettled: None }
    }

    pub fn disconnected(&mut self, server: &str, why: Disconnect) {
        let reason = why.reason();
        match why {
            // A server that is down is tried again and again, and shows as `out` meanwhile.
            Disconnect::Unneeded | Disconnect::NoGreeting => {
                tracing::debug!(server, reason, "left a server: {why}");
            }
            _ => tracing::warn!(server, reason, "cut off a server: {why}"),
        }
        self.count(why);
    }

    /// For a server whose bytes never became a message for the core to judge.
    pub fn unreadable(&mut self, server: &str, why: &LinkError) {
        tracing::warn!(server, reason = Disconnect::Garbage.reason(), "cut off a server: {why}");
        self.count(Disconnect::Garbage);
    }

    fn count(&mut self, why: Disconnect) {
        if let Some((_, count)) = self.cut_offs.iter_mut().find(|(known, _)| *known == why) {
            *count += 1;
        }
    }

    pub fn found(&mut self, finding: Finding, servers: &[ServerInfo], bundle: &Bundle) {
        let Manifest { model, version, .. } = bundle.manifest();
        let mut names = Vec::from_iter(servers.iter().map(|server| &*server.name));
        names.sort_unstable();
        let servers = names.join(", ");
        let what = match finding {
            Finding::Differed => {
                "two servers gave different outputs for one input, and both will reload; if one \
                 keeps being named, check its hardware and its backend"
            }
            Finding::Contradicted => {
                "other servers contradict this one, so it gets no queries until it has \
                 loaded afresh and agrees with them"
            }
            Finding::NoMajority => {
                "these servers differ, and too few others answered to show which is \
                 right, so two must agree on each answer; add a server"
            }
        };
        tracing::warn!(servers, model, version, "{what}");
        if finding == Finding::NoMajority {
            let dispute = format!("{servers} on version {version} of `{model}`: {what}");
            self.unsettled = Some((Instant::now(), dispute));
        }
    }

    pub fn crossed_floor(&self, status: &VersionStatus<Bundle>) {
        let Agreement { model, version, live, floor, withheld, .. } = agreement(status);
        let [agreement, floor] = [live, floor].map(|share| (f64::from(share) * 1e3).round() / 1e3);
        if withheld {
            tracing::warn!(
                model,
                version,
                agreement,
                floor,
                "stopped serving reconstructions: too few agree with the model, in all or for one \
                 class, or none could be checked; if the inputs have changed for good, run \
                 `tailcut train` on recent ones"
            );
        } else {
            tracing::info!(model, version, agreement, floor, "resumed serving reconstructions");
        }
    }

    /// All but what the [`Meter`](super::Meter) counts.
    pub fn snapshot(&self, status: Status<Bundle>) -> FrontendSnapshot {
        let Status { mut stats, cover, servers, versions } = status;
        // Each series is there from the start, since Prometheus sees no rise in one that begins at 1.
        let largest = versions.iter().map(|version| version.code.group_size()).max().unwrap_or(0);
        for counts in [&mut stats.groups_by_size, &mut stats.groups_by_losses] {
            counts.resize(counts.len().max(largest + 1), 0);
        }
        let servers = servers.into_iter().map(|(server, health)| ServerHealth {
            name: server.name.to_string(),
            rack: server.rack.to_string(),
            health,
        });
        let unsettled = self.unsettled.as_ref().filter(|it| it.0.elapsed() < UNSETTLED_FOR);
        FrontendSnapshot {
            unsettled: unsettled.map(|it| it.1.clone()),
            uptime_s: self.started.elapsed().as_secs_f64(),
            agreement: versions.iter().map(agreement).collect(),
            service_times: versions.iter().filter_map(service_time).collect(),
            stats,
            cut_offs: self.cut_offs.map(|(why, count)| (why.reason().into(), count)).into(),
            cover,
            servers: servers.collect(),
            ..FrontendSnapshot::default()
        }
    }
}

fn service_time(status: &VersionStatus<Bundle>) -> Option<ServiceTime> {
    let manifest = status.code.manifest();
    Some(ServiceTime {
        median_ms: status.service_time?.as_secs_f64() * 1e3,
        model: manifest.model.clone(),
        version: manifest.version.clone(),
    })
}

fn agreement(status: &VersionStatus<Bundle>) -> Agreement {
    Agreement {
        model: status.code.manifest().model.clone(),
        version: status.code.manifest().version.clone(),
        live: status.agreement,
        trained: status.code.measured_agreement(),
        floor: status.agreement_floor,
        checks: status.agreement_checks,
        withheld: status.withheld,
    }
}
