//! The fleet's store: a folder, a real etcd when a fault has to reach it, or the etcd of a split run.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use tailcut_fleet::commands::deploy::deploy_to;
use tailcut_fleet::store::{Address, Credentials, LocalEtcd};
use tailcut_fleet::{Kind, Model, Report, Settings};
use tailcut_runtime::recorder;
use tailcut_workload::{Change, FaultEvent, Node};
use tokio::runtime::Runtime;

use super::port::LOOPBACK;
use super::process::Process;
use super::relay::Relay;
use super::{READY_LIMIT, Setup, die_with_parent};
use crate::certificates::Authority;
use crate::interrupt;

pub struct ControlPlane {
    pub address: Address,
    /// Holds the store, the deployed bundles and each node's disk.
    pub dir: PathBuf,
    logs: PathBuf,
    etcd: Option<LocalEtcd>,
    /// The folder of our own etcd's certificate.
    etcd_tls: Option<PathBuf>,
    /// For a workload with `fleet.tls`.
    pub authority: Option<Authority>,
    members: BTreeMap<usize, Process>,
    paused: BTreeSet<usize>,
    cut: BTreeSet<usize>,
    runtime: Runtime,
}

/// Gives our own etcd a certificate, and `address` the means to use it. Returns that certificate's folder.
fn secure(etcd: &LocalEtcd, authority: &Authority, address: &mut Address) -> Result<PathBuf> {
    let version = Command::new(etcd.command(0).get_program()).arg("--version").output()?.stdout;
    let version = String::from_utf8(version)?;
    let release = version.split_whitespace().nth(2).context("etcd does not say its release")?;
    if let Address::Etcd { credentials, .. } = address {
        credentials.cluster_tls = Some(authority.dir.join("operator"));
        // It is thrown away with the run, so neither its roles nor its release's flaws matter.
        credentials.allow_etcd = vec![Credentials::NO_ROLES.into(), release.into()];
    }
    authority.certify("etcd", [etcd.endpoint(0).parse::<SocketAddr>()?.ip(), LOOPBACK.ip()])
}

impl ControlPlane {
    /// Returns with the bundles deployed, and the first of each model serving.
    pub fn start(setup: &Setup, faults: &[FaultEvent]) -> Result<Self> {
        let base = std::path::absolute(setup.dir)?;
        // `up` finds what was deployed to it before, and a measured run always starts afresh.
        let dir = if setup.audited { base.join(".fleet") } else { base.clone() };
        if setup.audited && dir.exists() {
            fs::remove_dir_all(&dir)?;
        }
        let logs = base.join("logs");
        fs::create_dir_all(&logs)
            .with_context(|| format!("cannot write to `{}`", base.display()))?;

        // No relay can cut a node off from a folder.
        let needs_etcd = |event: &FaultEvent| {
            matches!(event.node, Node::Control(_)) || event.change == Change::Cut
        };
        let own_etcd = setup.split.is_none() && faults.iter().any(needs_etcd);
        let etcd = own_etcd.then(|| LocalEtcd::new(&dir)).transpose()?;
        let (mut address, bundle_store) = match (setup.split, &etcd) {
            (Some(split), _) => {
                (split.store.clone().confirming_nothing(), Some(split.bundle_store.clone()))
            }
            (None, Some(etcd)) => (etcd.address(), Some(dir.join("bundles"))),
            (None, None) => (Address::Folder(dir.join("store")), None),
        };
        let tls = setup.workload.fleet.tls;
        let authority = tls.then(|| Authority::create(&dir.join("certificates"))).transpose()?;
        let etcd_tls = authority.as_ref().zip(etcd.as_ref());
        let etcd_tls = etcd_tls.map(|(it, etcd)| secure(etcd, it, &mut address)).transpose()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (members, paused, cut) = Default::default();
        let mut control =
            Self { address, dir, logs, etcd, etcd_tls, authority, members, paused, cut, runtime };
        if control.etcd.is_some() {
            (0..LocalEtcd::MEMBERS).try_for_each(|member| control.launch(member, false))?;
            control.wait_for_quorum()?;
        }

        let bundle_store = bundle_store.as_ref().and_then(|dir| dir.to_str());
        for bundle in setup.bundles {
            let bundle = &recorder::record_apart(bundle, recorder::DEFAULT_TIMEOUT)?;
            // Each host of a split run has a bundle store of its own to fill.
            let (address, refill) = (&control.address, setup.split.is_some());
            let deploy =
                async { deploy_to(&*address.open()?, address, bundle, bundle_store, refill).await };
            control.runtime.block_on(deploy).with_context(|| {
                format!(
                    "cannot add `{}` to the fleet in `{}`",
                    bundle.dir().display(),
                    base.display()
                )
            })?;
        }
        if let (Some(share), Some(bundle)) = (setup.most_rebuilt, setup.bundles.first()) {
            let (store, model) = (control.address.open()?, &bundle.manifest().model);
            let allow = |settings: &mut Settings| settings.defaults.most_rebuilt = Some(share);
            control.runtime.block_on(Settings::update(&*store, model, allow))?;
        }
        Ok(control)
    }

    fn launch(&mut self, member: usize, wipe: bool) -> Result<()> {
        let etcd = self.etcd.as_ref().context("this fleet has no etcd")?;
        let plain = etcd.command(member);
        let mut command = die_with_parent::command(plain.get_program())?;
        // The client's URL comes twice, and members talk to each other without TLS.
        let url = format!("http://{}", etcd.endpoint(member));
        let scheme = if self.etcd_tls.is_some() { "https:" } else { "http:" };
        for argument in plain.get_args() {
            match argument == &*url {
                true => command.arg(url.replace("http:", scheme)),
                false => command.arg(argument),
            };
        }
        if let Some(folder) = &self.etcd_tls {
            ensure!(!wipe, "with `fleet.tls`, a member of etcd cannot be wiped");
            command.arg("--cert-file").arg(folder.join("tls.crt"));
            command.arg("--key-file").arg(folder.join("tls.key"));
        }
        if wipe {
            command.args(self.runtime.block_on(etcd.wipe(member))?);
        }
        let log = self.logs.join(format!("{}.log", Node::Control(member)));
        self.members.insert(member, Process::spawn(command, &log)?);
        Ok(())
    }

    fn wait_for_quorum(&mut self) -> Result<()> {
        let (store, started) = (self.address.open()?, Instant::now());
        while let Err(error) = self.runtime.block_on(Model::list(&*store)) {
            interrupt::check()?;
            if let Some(crash) = self.crashes().pop() {
                return Err(error.context(crash));
            } else if started.elapsed() > READY_LIMIT {
                return Err(error);
            }
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }

    /// The addresses of all hosts' frontends, once that many have joined.
    pub fn wait_for_frontends(&self, count: usize) -> Result<Vec<String>> {
        let (store, started) = (self.address.open()?, Instant::now());
        loop {
            let is_overdue = started.elapsed() > 2 * READY_LIMIT;
            // The store is at its busiest just now, with the whole fleet joining.
            let reports = match self.runtime.block_on(Report::list(&*store)) {
                Err(_) if !is_overdue => Vec::new(),
                reports => reports?,
            };
            let members = reports.into_iter().map(|it| it.member);
            let found =
                Vec::from_iter(members.filter(|it| it.kind == Kind::Frontend).map(|it| it.address));
            if found.len() >= count {
                return Ok(found);
            } else if is_overdue {
                bail!(
                    "only {} of {count} frontends have joined\nhint: start every part",
                    found.len()
                );
            }
            interrupt::check()?;
            std::thread::sleep(Duration::from_millis(500));
        }
    }

    /// One relay to each member of etcd, for a node that will be cut off.
    pub fn relays(&self) -> Result<Vec<Relay>> {
        let Address::Etcd { endpoints, .. } = &self.address else {
            bail!("this fleet has no etcd")
        };
        let relay = |endpoint: &String| {
            let member = endpoint.to_socket_addrs()?.find(SocketAddr::is_ipv4);
            Ok(Relay::start(LOOPBACK, member.context("etcd has no IPv4 address")?)?)
        };
        endpoints.iter().map(relay).collect()
    }

    /// All that a node keeps on disk.
    pub fn disk(&self, node: Node) -> PathBuf {
        self.dir.join("cache").join(node.to_string())
    }

    /// A member that is cut off is frozen: to its peers and clients the two are the same.
    pub fn apply(&mut self, member: usize, change: Change) -> Result<()> {
        match change {
            Change::Kill => _ = (self.members.remove(&member), self.paused.remove(&member)),
            Change::Restart { wipe } => self.launch(member, wipe)?,
            Change::Pause => _ = self.paused.insert(member),
            Change::Resume => _ = self.paused.remove(&member),
            Change::Cut => _ = self.cut.insert(member),
            Change::Reconnect => _ = self.cut.remove(&member),
            Change::Slow { .. }
            | Change::Starve { .. }
            | Change::Link { .. }
            | Change::Replace
            | Change::StallModel
            | Change::ResumeModel => {}
        }
        let silent = self.paused.contains(&member) || self.cut.contains(&member);
        match self.members.get_mut(&member) {
            Some(process) if silent => process.pause(),
            Some(process) => process.signal(Signal::CONT),
            None => Ok(()),
        }
    }

    /// Reports each member that has exited by itself since the last call.
    pub fn crashes(&mut self) -> Vec<String> {
        let mut crashes = Vec::new();
        self.members.retain(|&member, process| {
            let Some(crash) = process.crash() else { return true };
            crashes.push(format!("{} ended with {crash}", Node::Control(member)));
            false
        });
        crashes
    }
}
