//! Another serving system in place of tailcut, to meet the same traffic, faults and checker.
//!
//! A program of the user's runs that system. `docs/benchmarking.md` has the JSON lines that we
//! exchange with it on its stdin and stdout.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tailcut_workload::{Change, FaultEvent, Node, Spent};

use crate::certificates::Authority;
use crate::cluster::{Setup, raise_open_file_limit};
use crate::hardware::{Hardware, Machine};
use crate::record::Usage;
use crate::system::System;
use crate::tenants;

const GONE: &str = "the `--external` program has ended\nhint: its own message is above";

pub struct External {
    program: Child,
    replies: BufReader<ChildStdout>,
    ready: Ready,
    hardware: Hardware,
}

#[derive(Default, Deserialize)]
struct Ready {
    name: String,
    frontends: Vec<SocketAddr>,
    /// By node. They are needed to starve one, and to see that it is on its machine.
    #[serde(default)]
    pids: BTreeMap<String, u32>,
    /// Whether it uses the certificates.
    #[serde(default)]
    tls: bool,
}

fn describe(machine: &Machine) -> Value {
    json!({"address": machine.address, "prefix": machine.command_prefix()})
}

#[derive(Deserialize)]
struct Used {
    inferences: u64,
    frontend_cpu_ms: u64,
    server_cpu_ms: u64,
    frontend_rss_kib: u64,
    server_rss_kib: u64,
}

impl External {
    /// Runs `command` in a shell, and returns once it says that its system is ready.
    pub fn start(command: &str, setup: &Setup, faults: &[FaultEvent]) -> Result<Self> {
        let workload = setup.workload;
        ensure!(workload.rollouts.is_empty(), "`--external` cannot play a workload with rollouts");
        raise_open_file_limit()?;
        std::fs::create_dir_all(setup.dir)?;
        let hardware = setup.hardware(faults)?;
        let mut nodes = setup.servers_here();
        nodes.extend(setup.frontends_here().map(Node::Frontend));
        let machines = nodes.iter().map(|&it| (it.to_string(), describe(hardware.machine(it))));
        let machines = BTreeMap::from_iter(machines);
        let authority =
            workload.fleet.tls.then(|| Authority::create(&setup.dir.join("certificates")));

        // It is not killed with us, since it has processes of its own to stop. Its stdin ends when we do.
        let mut shell = Command::new("sh");
        shell.args(["-c", command]).stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
        let mut program = shell.spawn().context("cannot start the `--external` program")?;
        let replies = BufReader::new(program.stdout.take().expect("piped"));
        let mut external = Self { program, replies, ready: Ready::default(), hardware };
        external.ready = external.ask(json!({
            "do": "start",
            "servers": setup.servers(),
            "frontends": workload.fleet.frontends,
            "lanes": workload.service.lanes,
            "median_ms": workload.service.median_ms,
            "sigma": workload.service.sigma,
            "fixed_share": workload.service.fixed_share,
            "crowding": workload.service.crowding,
            "slow_share": workload.service.slow_share,
            "slow_factor": workload.service.slow_factor,
            "batches": workload.service.batches,
            "deadline_ms": workload.deadline_ms,
            "seed": workload.seed,
            "bundle": std::path::absolute(setup.bundles[0].dir())?,
            "dir": std::path::absolute(setup.dir)?,
            "machines": machines,
            "certificates": authority.transpose()?.map(|it| it.dir),
            "tokens": tenants::tokens(workload),
        }))?;
        let (given, wanted) = (external.ready.frontends.len(), workload.fleet.frontends);
        ensure!(given == wanted, "the `--external` program gave {given} frontends, not {wanted}");
        ensure!(
            external.ready.tls || !workload.fleet.tls,
            "the `--external` program does not say that it uses TLS\nhint: pass `--set fleet.tls=false`"
        );
        for node in nodes {
            let machine = external.hardware.machine(node);
            ensure!(
                machine.command_prefix().is_empty() || machine.holds(external.pid(node)?)?,
                "the `--external` program did not start {node} with its machine's `prefix`"
            );
        }
        Ok(external)
    }

    fn pid(&self, node: Node) -> Result<u32> {
        self.ready.pids.get(&node.to_string()).copied().with_context(|| {
            format!(
                "this workload needs the pid of {node}, and the `--external` program has given none \
                 since it last started\nhint: see docs/benchmarking.md"
            )
        })
    }

    pub fn name(&self) -> &str {
        &self.ready.name
    }

    fn tell(&mut self, order: Value) -> Result<()> {
        let stdin = self.program.stdin.as_mut().expect("piped");
        stdin.write_all(format!("{order}\n").as_bytes()).context(GONE)
    }

    fn ask<T: DeserializeOwned>(&mut self, order: Value) -> Result<T> {
        self.tell(order)?;
        let mut line = String::new();
        ensure!(self.replies.read_line(&mut line)? > 0, GONE);
        serde_json::from_str(&line).with_context(|| {
            format!(
                "the `--external` program replied `{}`\nhint: see docs/benchmarking.md",
                line.trim_end()
            )
        })
    }
}

impl System for External {
    fn frontends(&self) -> Vec<SocketAddr> {
        self.ready.frontends.clone()
    }

    fn apply(&mut self, node: Node, change: Change) -> Result<()> {
        let pid = matches!(change, Change::Starve { .. }).then(|| self.pid(node)).transpose()?;
        self.hardware.apply(node, change, pid)?;
        let is_on_switch = self.hardware.has_network() && !matches!(node, Node::Control(_));
        let mut order = match change {
            Change::Starve { .. } | Change::Link { .. } => return Ok(()),
            Change::Cut | Change::Reconnect if is_on_switch => return Ok(()),
            Change::Kill => {
                self.ready.pids.remove(&node.to_string());
                json!({"do": "kill"})
            }
            Change::Replace => {
                json!({"do": "replace", "machine": describe(self.hardware.machine(node))})
            }
            Change::Restart { wipe } => json!({"do": "restart", "wipe": wipe}),
            Change::Pause => json!({"do": "pause"}),
            Change::Resume => json!({"do": "resume"}),
            Change::Slow { factor } => json!({"do": "slow", "factor": factor}),
            Change::Cut => json!({"do": "cut"}),
            Change::Reconnect => json!({"do": "reconnect"}),
            Change::StallModel => json!({"do": "stall_model"}),
            Change::ResumeModel => json!({"do": "resume_model"}),
        };
        order["node"] = node.to_string().into();
        self.tell(order)
    }

    fn hardware(&self) -> &Hardware {
        &self.hardware
    }

    fn usage(&mut self) -> Result<Usage> {
        let used: Used = self.ask(json!({"do": "usage"}))?;
        Ok(Usage {
            // It has no parity, so each inference costs one query.
            inference: Spent { query_runs: used.inferences, ..Spent::default() },
            frontend_cpu: Duration::from_millis(used.frontend_cpu_ms),
            server_cpu: Duration::from_millis(used.server_cpu_ms),
            frontend_rss_kib: used.frontend_rss_kib,
            server_rss_kib: used.server_rss_kib,
            ..Usage::default()
        })
    }
}

impl Drop for External {
    /// Waiting closes the program's stdin first, which tells it to stop.
    fn drop(&mut self) {
        self.hardware.stop_starving();
        let _ = self.program.wait();
    }
}
