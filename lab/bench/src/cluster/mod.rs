//! A fleet of real processes on this machine, and the faults that can be done to it.

mod control;
pub mod die_with_parent;
mod launch;
mod port;
mod process;
mod proxies;
mod relay;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde_json::{Value, json};
use tailcut_bundle::Bundle;
use tailcut_core::frontend::Policy;
use tailcut_fleet::store::Address;
use tailcut_workload::{Change, Client, FaultEvent, Node, Workload};

use self::control::ControlPlane;
pub use self::launch::rack_name;
use self::launch::{Home, Launcher};
use self::port::Addresses;
use self::process::Process;
use self::proxies::Proxies;
use crate::footprint::{self, Footprint};
use crate::hardware::Hardware;
use crate::record::Usage;
use crate::split::{Kind, Part, Split, share};
use crate::{interrupt, load};

const READY_LIMIT: Duration = Duration::from_secs(60);

pub struct Setup<'a> {
    pub workload: &'a Workload,
    pub policy: Policy,
    /// As for `tailcut configure`.
    pub most_rebuilt: Option<f32>,
    pub client: Client,
    /// A shell command that stands in for `tailcut proxy`.
    pub other_proxy: Option<&'a str>,
    /// The build of tailcut that the nodes run, if not this one.
    pub program: Option<&'a Path>,
    /// The fleet starts on the first.
    pub bundles: &'a [Bundle],
    /// For the nodes' files and logs.
    pub dir: &'a Path,
    /// Whether nodes keep the logs that the checker needs, which grow with every query.
    pub audited: bool,
    /// Whether each node is drained and started again, in turn, during the measured time.
    pub rolling_restart: bool,
    /// One query in so many asks for a trace.
    pub trace_every: Option<NonZeroU32>,
    /// `None` if the whole fleet runs here.
    pub split: Option<&'a Split>,
}

impl<'a> Setup<'a> {
    /// A whole fleet on this machine, under the default policy, with stock clients and no audit.
    pub fn new(workload: &'a Workload, bundles: &'a [Bundle], dir: &'a Path) -> Self {
        Self {
            workload,
            policy: Policy::default(),
            most_rebuilt: None,
            client: Client::Stock,
            other_proxy: None,
            program: None,
            bundles,
            dir,
            audited: false,
            rolling_restart: false,
            trace_every: None,
            split: None,
        }
    }

    /// All model servers that run under this policy.
    pub fn servers(&self) -> usize {
        self.workload.fleet.grown_by(self.policy.spare(self.workload.fleet.spare))
    }

    pub fn servers_here(&self) -> Vec<Node> {
        (0..self.servers()).map(Node::Server).filter(|&node| self.is_here(node)).collect()
    }

    pub fn frontends_here(&self) -> Range<usize> {
        share(self.parts(), Kind::Frontends, self.workload)
    }

    /// Whose shares of the traffic are played on this host.
    pub fn clients_here(&self) -> Range<usize> {
        share(self.parts(), Kind::of_clients(self.client), self.workload)
    }

    pub fn is_here(&self, node: Node) -> bool {
        let racks = share(self.parts(), Kind::Racks, self.workload);
        match node {
            Node::Server(index) => racks.contains(&self.workload.fleet.rack_of(index)),
            Node::Frontend(index) => self.frontends_here().contains(&index),
            Node::Control(_) => self.split.is_none(),
        }
    }

    fn program(&self) -> std::io::Result<PathBuf> {
        self.program.map_or_else(std::env::current_exe, std::path::absolute)
    }

    /// Whether frontends take only TLS, which proxies speak and the load generator does not.
    fn has_edge_tls(&self) -> bool {
        self.workload.fleet.tls && self.client == Client::Tailcut
    }

    /// Starts the machines for all that runs on this host.
    pub(crate) fn hardware(&self, faults: &[FaultEvent]) -> Result<Hardware> {
        let mut nodes = self.servers_here();
        nodes.extend(self.frontends_here().map(Node::Frontend));
        let proxies = self.clients_here().filter(|_| self.client == Client::Tailcut);
        Hardware::start(self.workload, &nodes, proxies, faults)
    }

    pub fn parts(&self) -> &[Part] {
        self.split.map_or(&[], |split| &split.parts)
    }
}

/// Clients hold a connection for each query that waits.
pub fn raise_open_file_limit() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

/// Every process ends when this is dropped, or when the thread that made it does.
pub struct Cluster {
    running: BTreeMap<Node, Process>,
    /// Reaping waits until the restart, so that killing a rack takes no time.
    killed: BTreeMap<Node, Process>,
    /// Told to drain, and started again once they have.
    restarting: BTreeSet<Node>,
    /// What each node's earlier processes used.
    spent: BTreeMap<Node, Footprint>,
    homes: BTreeMap<Node, Home>,
    launcher: Launcher,
    proxies: Proxies,
    control: ControlPlane,
    pub(crate) hardware: Hardware,
}

impl Cluster {
    /// Returns once every frontend is ready.
    pub fn start(setup: &Setup, faults: &[FaultEvent]) -> Result<Self> {
        raise_open_file_limit()?;

        let servers = setup.servers_here();
        let frontends: Vec<_> = setup.frontends_here().map(Node::Frontend).collect();
        let hardware = setup.hardware(faults)?;
        let control = ControlPlane::start(setup, faults)?;
        let (mut homes, mut addresses) = (BTreeMap::new(), Addresses::new(setup.split));
        for &node in servers.iter().chain(&frontends) {
            let will_be_cut =
                faults.iter().any(|event| event.node == node && event.change == Change::Cut);
            let (machine, is_relayed) =
                (hardware.machine(node).clone(), will_be_cut && !hardware.has_network());
            let home = Home::reserve(node, machine, is_relayed, setup, &control, &mut addresses)
                .with_context(|| format!("cannot get a port for {node}"));
            homes.insert(node, home?);
        }

        let launcher = Launcher::new(setup, &homes, &control)?;
        let mut cluster = Self {
            running: BTreeMap::new(),
            killed: BTreeMap::new(),
            restarting: BTreeSet::new(),
            spent: BTreeMap::new(),
            homes,
            launcher,
            proxies: Proxies::default(),
            control,
            hardware,
        };
        cluster.start_all(&servers)?;
        cluster.start_all(&frontends)?;
        let path = if cluster.monitors() == cluster.frontends() { load::READY } else { "/ready" };
        cluster.wait_until_ready(cluster.monitors(), path)?;
        if setup.client == Client::Tailcut && !setup.clients_here().is_empty() {
            let frontends = match setup.split {
                Some(_) => cluster.control.wait_for_frontends(setup.workload.fleet.frontends)?,
                None => cluster.frontends().iter().map(ToString::to_string).collect(),
            };
            let edge = cluster.launcher.edge.as_deref();
            cluster.proxies = Proxies::start(setup, &cluster.hardware, &frontends, edge)?;
            cluster.wait_until_ready(cluster.proxies.addresses(), load::READY)?;
        }
        Ok(cluster)
    }

    fn start_all(&mut self, nodes: &[Node]) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.launch(node))?;
        for (node, process) in &mut self.running {
            process.wait_until_listening().with_context(|| format!("{node} did not start"))?;
        }
        Ok(())
    }

    fn launch(&mut self, node: Node) -> Result<()> {
        self.running.insert(node, self.launcher.launch(node, &self.homes[&node])?);
        Ok(())
    }

    fn wait_until_ready(&mut self, addresses: Vec<SocketAddr>, path: &str) -> Result<()> {
        let started = Instant::now();
        for address in addresses {
            while !load::is_ready(address, path) {
                interrupt::check()?;
                if let Some(crash) = self.crashes().pop() {
                    bail!(crash);
                }
                ensure!(
                    started.elapsed() < READY_LIMIT,
                    "the frontend or proxy at {address} is not ready after {READY_LIMIT:?}"
                );
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        Ok(())
    }

    pub fn store(&self) -> &Address {
        &self.control.address
    }

    /// The HTTP address of each frontend on this host, in order.
    pub fn frontends(&self) -> Vec<SocketAddr> {
        self.homes
            .range(Node::Frontend(0)..Node::Control(0))
            .map(|(_, home)| home.address())
            .collect()
    }

    /// Where each of them shows its metrics to anyone.
    pub fn monitors(&self) -> Vec<SocketAddr> {
        let frontends = self.homes.range(Node::Frontend(0)..).map(|(_, home)| home);
        frontends
            .map(|home| home.metrics.as_ref().map_or(home.address(), |it| it.address))
            .collect()
    }

    pub fn proxies(&self) -> Vec<SocketAddr> {
        self.proxies.addresses()
    }

    /// Where this host's clients connect, in order.
    pub fn endpoints(&self) -> Vec<SocketAddr> {
        Some(self.proxies.addresses())
            .filter(|it| !it.is_empty())
            .unwrap_or_else(|| self.frontends())
    }

    /// The contents of `fleet.json`.
    pub fn describe(&self, setup: &Setup, model: &str) -> Value {
        let (mut servers, mut frontends) = (Vec::new(), Vec::new());
        for (node, process) in &self.running {
            let (pid, home) = (process.pid(), &self.homes[node]);
            if let &Node::Server(index) = node {
                servers.push(json!({"pid": pid, "rack": rack_name(setup.workload, index), "address": home.address()}));
            } else if let Some(grpc) = &home.grpc {
                frontends.push(json!({"pid": pid, "http": home.address(), "grpc": grpc.address}));
            }
        }
        let bundles: BTreeMap<_, _> =
            setup.bundles.iter().map(|bundle| (&bundle.manifest().version, bundle.dir())).collect();
        let store = self.store().to_string();
        json!({"model": model, "store": store, "bundles": bundles, "frontends": frontends, "servers": servers})
    }

    pub fn apply(&mut self, node: Node, change: Change) -> Result<()> {
        if let Node::Control(member) = node {
            return self.control.apply(member, change);
        }
        self.hardware.apply(node, change, self.running.get(&node).map(Process::pid))?;
        match (change, self.running.get_mut(&node)) {
            (Change::Starve { .. } | Change::Link { .. }, _) => {}
            (Change::Cut | Change::Reconnect, _) if self.hardware.has_network() => {}
            (Change::Replace, _) => {
                let home = self.homes.get_mut(&node).expect("it runs on this host");
                home.move_to(self.hardware.machine(node).clone())?
            }
            (Change::Cut | Change::Reconnect, _) => {
                self.homes[&node].set_cut(change == Change::Cut)?
            }
            (Change::Restart { wipe }, _) => {
                self.killed.remove(&node);
                if wipe && self.homes[&node].disk.exists() {
                    std::fs::remove_dir_all(&self.homes[&node].disk)?;
                }
                self.launch(node)?;
            }
            // It has crashed, and `crashes` has said so.
            (_, None) => {}
            (Change::Pause, Some(process)) => {
                process.pause().with_context(|| format!("cannot pause {node}"))?
            }
            (Change::Resume, Some(process)) => process.signal(Signal::CONT)?,
            (Change::Slow { factor }, Some(process)) => process.tell(&format!("slow {factor}")),
            (Change::StallModel, Some(process)) => process.tell("stall"),
            (Change::ResumeModel, Some(process)) => process.tell("resume"),
            (Change::Kill, Some(process)) => {
                let spent = self.spent.entry(node).or_default();
                *spent = spent.plus(process.footprint());
                process.signal(Signal::KILL)?;
                self.restarting.remove(&node);
                self.killed.extend(self.running.remove_entry(&node));
            }
        }
        Ok(())
    }

    /// Sends SIGTERM. [`Self::relaunch_drained`] starts the node again.
    pub fn drain(&mut self, node: Node) -> Result<()> {
        let Some(process) = self.running.get(&node) else { return Ok(()) };
        self.restarting.insert(node);
        process.signal(Signal::TERM)
    }

    pub fn relaunch_drained(&mut self) -> Result<()> {
        for node in self.restarting.clone() {
            let process = self.running.get_mut(&node).expect("a draining node is running");
            let footprint = process.footprint();
            if let Some(status) = process.exit_status() {
                ensure!(status.success(), "{node} did not drain cleanly: {status}");
                let spent = self.spent.entry(node).or_default();
                *spent = spent.plus(footprint);
                self.restarting.remove(&node);
                self.launch(node)?;
            }
        }
        Ok(())
    }

    /// Reports each node that has exited by itself since the last call.
    pub fn crashes(&mut self) -> Vec<String> {
        let mut crashes = self.control.crashes();
        crashes.extend(self.proxies.crashes());
        self.running.retain(|node, process| {
            if self.restarting.contains(node) {
                return true;
            }
            let Some(crash) = process.crash() else { return true };
            crashes.push(format!("{node} ended with {crash}"));
            false
        });
        crashes
    }

    /// What all nodes have used since the start, killed ones included.
    pub fn usage(&self) -> Result<Usage> {
        let inference = self.launcher.spent()?;
        let (mut servers, mut frontends) = (Footprint::default(), Footprint::default());
        let running = self.running.iter().map(|(&node, process)| (node, process.footprint()));
        for (node, footprint) in running.chain(self.spent.clone()) {
            match node {
                Node::Server(_) => servers = servers.plus(footprint),
                Node::Frontend(_) => frontends = frontends.plus(footprint),
                Node::Control(_) => {}
            }
        }
        let proxies = self.proxies.footprint();
        Ok(Usage {
            proxy_cpu: proxies.cpu,
            proxy_rss_kib: proxies.peak_rss_kib,
            inference,
            frontend_cpu: frontends.cpu,
            server_cpu: servers.cpu,
            frontend_rss_kib: frontends.peak_rss_kib,
            server_rss_kib: servers.peak_rss_kib,
        })
    }

    /// The memory of the largest server with all its workers. This is slow, so it is for after the run.
    pub fn largest_server_kib(&self) -> u64 {
        let servers = self.running.range(..Node::Frontend(0));
        servers.map(|(_, it)| footprint::held_together_kib(it.pid())).max().unwrap_or(0)
    }

    pub fn audit_logs(&self) -> Result<Vec<String>> {
        let read = |(&node, _)| std::fs::read_to_string(self.launcher.audit_log(node));
        self.homes
            .range(Node::Frontend(0)..Node::Control(0))
            .map(read)
            .collect::<Result<_, _>>()
            .context("cannot read an audit log")
    }
}

impl Drop for Cluster {
    /// Kills all before each is waited for, so that they die side by side.
    fn drop(&mut self) {
        self.hardware.stop_starving();
        for process in self.running.values().rev() {
            let _ = process.signal(Signal::KILL);
        }
    }
}
