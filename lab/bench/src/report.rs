//! A run's figures: the summary that the simulator also gives, and what only real processes have.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use tailcut_bundle::Bundle;
use tailcut_workload::{Counts, Row, Summary, Tally, Workload, table};

use crate::check::{Verdict, check};
use crate::record::{LinkTraffic, Packets, Record, Usage};
use crate::split::{Kind, share};

#[derive(Serialize)]
pub struct Report {
    pub policy: String,
    pub seed: u64,
    #[serde(flatten)]
    pub summary: Summary,
    pub frontend_cpu_us: f64,
    pub server_cpu_us: f64,
    pub frontend_rss_mb: f64,
    pub server_rss_mb: f64,
    /// Between frontends and servers, both ways. Another system does not say.
    pub bytes_per_query: Option<f64>,
    /// Zero with stock clients.
    pub proxy_cpu_us: f64,
    pub proxy_rss_mb: f64,
    pub generator_lag_p999_ms: f64,
    /// `None` if the nodes talked over loopback.
    pub network: Option<NetworkReport>,
    /// For each rollout that finished, the time from its order to its end.
    pub rollout_s: Vec<f64>,
    pub crashes: Vec<String>,
    pub hosts: Vec<Host>,
    #[serde(skip)]
    pub verdict: Verdict,
}

/// Of the packets between nodes, from the fleet's start.
#[derive(Serialize)]
pub struct NetworkReport {
    pub packets: u64,
    /// Shares of those.
    pub lost: f64,
    pub overflowed: f64,
    /// How long after it was due a packet was handed over, on average.
    pub lag_ms: f64,
}

impl NetworkReport {
    fn new(Packets { sent, lost, overflowed, lag }: Packets) -> Option<Self> {
        (sent > 0).then(|| Self {
            packets: sent,
            lost: lost as f64 / sent as f64,
            overflowed: overflowed as f64 / sent as f64,
            lag_ms: lag.as_secs_f64() * 1e3 / (sent - lost - overflowed).max(1) as f64,
        })
    }
}

#[derive(Serialize)]
pub struct Host {
    /// Empty if the run was not split.
    pub parts: Vec<String>,
    /// From its start until all of its nodes were ready.
    pub ready_s: f64,
    /// Shares of all its cores' measured time.
    pub busy: f64,
    pub stolen: f64,
    pub in_kernel: f64,
    /// What its servers, frontends and proxies used, in their own code and in the kernel.
    pub in_nodes: f64,
    pub core_seconds: f64,
    /// The queries that its clients sent.
    #[serde(flatten)]
    pub counts: Counts,
}

impl Host {
    fn new(record: &Record, workload: &Workload, tally: &Tally) -> Self {
        let Usage { frontend_cpu, server_cpu, proxy_cpu, .. } = record.usage;
        let core_seconds = record.machine.seconds();
        Self {
            parts: record.parts.iter().map(ToString::to_string).collect(),
            ready_s: record.startup.as_secs_f64(),
            busy: record.machine.busy(),
            stolen: record.machine.stolen(),
            in_kernel: record.machine.in_kernel(),
            in_nodes: (frontend_cpu + server_cpu + proxy_cpu).as_secs_f64() / core_seconds,
            core_seconds,
            counts: tally.of_frontends(share(
                &record.parts,
                Kind::of_clients(record.client),
                workload,
            )),
        }
    }
}

impl Report {
    /// Checks and merges the records of one run.
    pub fn new(records: &[Record], bundles: &[Bundle]) -> Result<Self> {
        let verdict = check(records, bundles)?;
        let workload = records[0].workload()?;
        let usage = records.iter().map(|record| record.usage).fold(Usage::default(), Usage::plus);
        let rollouts = records.iter().flat_map(|record| &record.rollouts);
        let rollout_s: Vec<_> = rollouts.map(Duration::as_secs_f64).collect();
        let total = |count: fn(&LinkTraffic) -> u64| {
            records.iter().flat_map(|record| &record.traffic).map(count).sum::<u64>() as f64
        };
        let summary = Summary {
            cross_zone: total(|it| it.cross_zone_rows) / total(|it| it.rows).max(1.0),
            violations: verdict.violations.count(),
            rollouts_finished: rollout_s.len(),
            ..verdict
                .tally
                .summary(usage.inference, records.iter().map(|record| record.servers).sum())
        };
        let per_query_us = |cpu: Duration| summary.counts.per_query(cpu.as_secs_f64() * 1e6);
        let (bytes, queries) = (total(|it| it.bytes), total(|it| it.queries));
        Ok(Self {
            bytes_per_query: (queries > 0.0).then(|| bytes / queries),
            network: NetworkReport::new(records[0].packets),
            policy: records[0].policy.clone(),
            seed: records[0].seed,
            frontend_cpu_us: per_query_us(usage.frontend_cpu),
            server_cpu_us: per_query_us(usage.server_cpu),
            frontend_rss_mb: usage.frontend_rss_kib as f64 / 1024.0,
            server_rss_mb: usage.server_rss_kib as f64 / 1024.0,
            generator_lag_p999_ms: verdict.generator_lag.quantile_ms(0.999).unwrap_or(0.0),
            proxy_cpu_us: per_query_us(usage.proxy_cpu),
            proxy_rss_mb: usage.proxy_rss_kib as f64 / 1024.0,
            rollout_s,
            crashes: records.iter().flat_map(|record| record.crashes.clone()).collect(),
            hosts: records
                .iter()
                .map(|record| Host::new(record, &workload, &verdict.tally))
                .collect(),
            summary,
            verdict,
        })
    }

    pub fn rows(&self) -> Vec<Row> {
        let mut rows = self.summary.rows();
        let slowest = self.rollout_s.iter().copied().reduce(f64::max);
        let most = |figure: fn(&Host) -> f64| self.hosts.iter().map(figure).fold(0.0, f64::max);
        rows.extend([
            ("slowest rollout", slowest.map_or("-".into(), |seconds| format!("{seconds:.1} s"))),
            ("frontend CPU per query", format!("{:.0} us", self.frontend_cpu_us)),
            ("server CPU per query", format!("{:.0} us", self.server_cpu_us)),
            (
                "between nodes, per query",
                self.bytes_per_query.map_or("-".into(), |bytes| format!("{:.1} kB", bytes / 1e3)),
            ),
            ("largest frontend", format!("{:.0} MB", self.frontend_rss_mb)),
            ("largest server", format!("{:.0} MB", self.server_rss_mb)),
            ("time to be ready", format!("{:.1} s", most(|host| host.ready_s))),
            ("busiest machine", format!("{:.0}%", most(|host| host.busy) * 100.0)),
            ("generator lag, p99.9", format!("{:.2} ms", self.generator_lag_p999_ms)),
        ]);
        if let Some(NetworkReport { lost, overflowed, lag_ms, .. }) = self.network {
            rows.push(("network lag, mean", format!("{lag_ms:.2} ms")));
            rows.push(("packets lost", format!("{:.2}%", lost * 100.0)));
            rows.push(("packets overflowed", format!("{:.2}%", overflowed * 100.0)));
        }
        if self.proxy_rss_mb > 0.0 {
            rows.push(("proxy CPU per query", format!("{:.0} us", self.proxy_cpu_us)));
            rows.push(("largest proxy", format!("{:.0} MB", self.proxy_rss_mb)));
        }
        rows
    }

    pub fn print(&self, json: bool) -> Result<()> {
        if json {
            println!("{}", serde_json::to_string(self)?);
        } else {
            print!("{}", table(&[(&self.policy, self.rows())]));
            let streams = self.summary.streams.iter().map(|(name, it)| (name.as_str(), it.rows()));
            print!("{}", table(&Vec::from_iter(streams)));
        }
        Ok(())
    }

    /// Warns of crashes, and fails if a promise was broken.
    pub fn conclude(&self) -> Result<()> {
        self.crashes.iter().for_each(|crash| eprintln!("warning: no fault killed it, yet {crash}"));
        let violations = &self.verdict.violations;
        ensure!(violations.count() == 0, "policy {} broke its promises:{violations}", self.policy);
        Ok(())
    }
}
