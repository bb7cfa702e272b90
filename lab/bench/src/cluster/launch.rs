//! How nodes are started and how they find each other. Nothing else knows their command lines.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::process::Command;
use std::rc::Rc;

use anyhow::{Context, Result, bail};
use rustix::fs::{MemfdFlags, memfd_create};
use tailcut_core::frontend::Policy;
use tailcut_fleet::store::Address;
use tailcut_workload::{Client, Node, Spent, WorkLog, Workload};

use super::control::ControlPlane;
use super::port::{Addresses, LOOPBACK, Port};
use super::process::Process;
use super::relay::Relay;
use super::{Setup, die_with_parent};
use crate::hardware::Machine;
use crate::tenants;

/// Where a node lives. It stays the same through restarts.
pub struct Home {
    machine: Rc<Machine>,
    /// A server's one port, or a frontend's for HTTP.
    main: Port,
    pub grpc: Option<Port>,
    /// For a frontend whose `main` port needs TLS or a token.
    pub metrics: Option<Port>,
    /// In front of `main`, for a node that will be cut off though there is no switch to do it.
    relay: Option<Relay>,
    /// Between that node and each member of etcd.
    store_relays: Vec<Relay>,
    store: Address,
    /// For a node that other hosts reach.
    host: Option<String>,
    pub disk: PathBuf,
}

impl Home {
    pub fn reserve(
        node: Node,
        machine: Rc<Machine>,
        is_relayed: bool,
        setup: &Setup,
        control: &ControlPlane,
        addresses: &mut Addresses,
    ) -> Result<Self> {
        // A frontend's stock clients are on its own host.
        let is_reached = matches!(node, Node::Server(_)) || setup.client == Client::Tailcut;
        let host = addresses.host.clone().filter(|_| is_reached);
        let public = if host.is_some() { addresses.next() } else { (machine.address, 0).into() };
        let main = if is_relayed { LOOPBACK } else { public };
        let is_frontend = matches!(node, Node::Frontend(_));
        let is_guarded = setup.has_edge_tls() || !tenants::tokens(setup.workload).is_empty();
        let port_if = |wanted: bool| wanted.then(|| Port::reserve_on(&machine)).transpose();
        let mut home = Self {
            main: machine.run(|| Ok(Port::reserve_at(main)?))?,
            grpc: port_if(is_frontend)?,
            metrics: port_if(is_frontend && is_guarded)?,
            relay: None,
            store_relays: Vec::new(),
            store: control.address.clone(),
            disk: control.disk(node),
            host,
            machine,
        };
        if is_relayed {
            home.relay = Some(Relay::start(public, home.main.address)?);
            home.store_relays = control.relays()?;
            let endpoints = home.store_relays.iter().map(|relay| relay.address.to_string());
            if let Address::Etcd { endpoints: direct, .. } = &mut home.store {
                *direct = endpoints.collect();
            }
        }
        Ok(home)
    }

    /// For a server that is replaced.
    pub fn move_to(&mut self, machine: Rc<Machine>) -> Result<()> {
        (self.main, self.machine) = (Port::reserve_on(&machine)?, machine);
        Ok(())
    }

    pub fn set_cut(&self, cut: bool) -> Result<()> {
        let relay = self.relay.as_ref().context("this cut was not in the schedule")?;
        self.store_relays.iter().chain([relay]).for_each(|relay| relay.set_cut(cut));
        Ok(())
    }

    /// Where others reach it.
    pub fn address(&self) -> SocketAddr {
        self.relay.as_ref().map_or(self.main.address, |relay| relay.address)
    }

    fn advertised(&self) -> String {
        let address = self.address();
        self.host.as_ref().map_or(address.to_string(), |host| format!("{host}:{}", address.port()))
    }
}

pub struct Launcher {
    workload: Workload,
    policy: Policy,
    dir: PathBuf,
    audited: bool,
    program: PathBuf,
    certificates: Option<PathBuf>,
    /// The folder of the certificate that frontends show to proxies.
    pub edge: Option<PathBuf>,
    tokens: Option<PathBuf>,
    /// Each server keeps its totals in a file, so that they survive SIGKILL. These are
    /// in memory, where no write waits for a disk. Each server has its own, as writers share a
    /// file's lock: one that lost its core while holding it would stall all the others.
    work_logs: BTreeMap<Node, File>,
    launches: u64,
}

impl Launcher {
    pub fn new(
        setup: &Setup,
        homes: &BTreeMap<Node, Home>,
        control: &ControlPlane,
    ) -> Result<Self> {
        let authority = control.authority.as_ref();
        let frontends = homes.range(Node::Frontend(0)..).map(|(_, home)| home.address().ip());
        let edge =
            authority.filter(|_| setup.has_edge_tls()).map(|it| it.certify("edge", frontends));
        let given = setup.split.and_then(|split| split.certificates.clone());

        let lines = tenants::tokens(setup.workload).into_iter();
        let lines = String::from_iter(lines.map(|(tenant, token)| format!("{tenant} {token}\n")));
        let tokens = (!lines.is_empty()).then(|| control.dir.join("tokens"));
        if let Some(file) = &tokens {
            std::fs::create_dir_all(&control.dir)?;
            std::fs::write(file, lines)?;
        }

        let mut work_logs = BTreeMap::new();
        for &node in homes.keys().filter(|node| setup.audited && matches!(node, Node::Server(_))) {
            work_logs.insert(node, memfd_create("work-log", MemfdFlags::CLOEXEC)?.into());
        }
        let launcher = Self {
            workload: setup.workload.clone(),
            policy: setup.policy,
            dir: std::path::absolute(setup.dir)?,
            audited: setup.audited,
            program: setup.program()?,
            certificates: authority.map(|it| it.dir.clone()).or(given),
            edge: edge.transpose()?,
            tokens,
            work_logs,
            launches: 0,
        };
        launcher
            .lay_out(homes)
            .with_context(|| format!("cannot write to `{}`", setup.dir.display()))?;
        Ok(launcher)
    }

    /// A measured run empties the logs that an earlier one left in the same folder. `up` adds to them.
    fn lay_out(&self, homes: &BTreeMap<Node, Home>) -> Result<()> {
        for &node in homes.keys().filter(|_| self.audited) {
            File::create(self.log(node))?;
            if matches!(node, Node::Frontend(_)) {
                File::create(self.audit_log(node))?;
            }
        }
        Ok(())
    }

    pub fn launch(&mut self, node: Node, home: &Home) -> Result<Process> {
        self.launches += 1;
        let mut command = die_with_parent::command(&self.program)?;
        match (node, &home.grpc) {
            (Node::Server(index), _) => self.server(&mut command, index, home),
            (Node::Frontend(_), Some(grpc)) => self.frontend(&mut command, node, home, grpc),
            _ => bail!("this fleet has no {node}"),
        }
        command.args([format!("--name={}", home.machine.name), format!("--store={}", home.store)]);
        command.arg(format!("--advertise={}", home.advertised()));
        command.args(self.workload.fleet.zone_name(node).map(|zone| format!("--zone={zone}")));
        if let Some(certificates) = &self.certificates {
            let kind = if matches!(node, Node::Server(_)) { "server" } else { "frontend" };
            command.arg("--cluster-tls").arg(certificates.join(kind));
            if let Address::Etcd { credentials, .. } = &home.store {
                command.env("TAILCUT_ALLOW_ETCD", credentials.allow_etcd.join(","));
            }
        }
        // Whatever this leaves unprotected, `--host` was given with the same flag.
        command.args(home.host.as_ref().map(|_| "--insecure"));
        command.arg("--cache").arg(&home.disk);
        home.machine
            .run(|| Process::spawn(command, &self.log(node)))
            .with_context(|| format!("cannot start {node}"))
    }

    fn server(&self, command: &mut Command, index: usize, home: &Home) {
        let service = &self.workload.service;
        command.args([
            "server".into(),
            format!("--listen={}", home.main.address),
            format!("--rack={}", rack_name(&self.workload, index)),
            format!("--lanes={}", service.lanes),
        ]);
        command.env("TAILCUT_MACHINE", &home.machine.name);
        if let Some(log) = self.work_logs.get(&Node::Server(index)) {
            command.arg(format!("--work-log=/proc/{}/fd/{}", std::process::id(), log.as_raw_fd()));
        }
        command.args(service.batches.then_some("--batches"));
        let seed = self.workload.seed.rotate_left(40) ^ (self.launches << 20) ^ index as u64;
        command.args([
            format!("--inject-service={}", serde_json::json!(service)),
            format!("--seed={seed}"),
        ]);
    }

    fn frontend(&self, command: &mut Command, node: Node, home: &Home, grpc: &Port) {
        command.args([
            "frontend".into(),
            format!("--http={}", home.main.address),
            format!("--grpc={}", grpc.address),
            format!("--deadline-ms={}", self.workload.deadline_ms),
            format!("--policy={}", self.policy),
            format!("--spare={}", self.workload.fleet.spare),
        ]);
        command.args(home.metrics.as_ref().map(|port| format!("--metrics={}", port.address)));
        for (flag, path) in [("--tls", &self.edge), ("--tokens", &self.tokens)] {
            if let Some(path) = path {
                command.arg(flag).arg(path);
            }
        }
        if self.audited {
            command.arg("--audit-log").arg(self.audit_log(node));
        }
    }

    pub fn spent(&self) -> Result<Spent> {
        let add = |sum: Spent, log| Ok(sum.plus(WorkLog::read(log)?));
        self.work_logs.values().try_fold(Spent::default(), add)
    }

    pub fn audit_log(&self, node: Node) -> PathBuf {
        self.log(node).with_extension("audit.jsonl")
    }

    fn log(&self, node: Node) -> PathBuf {
        self.dir.join("logs").join(format!("{node}.log"))
    }
}

pub fn rack_name(workload: &Workload, server: usize) -> String {
    format!("rack-{}", workload.fleet.rack_of(server))
}
