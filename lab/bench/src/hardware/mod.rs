//! The machines that a run's nodes stand on, all made out of this one, and the faults that strike them.
//!
//! A machine has cores of its own if the workload says how many. It has an address and a link of its
//! own if the workload needs a network: it is then a [`namespace`] that is joined to the others by a
//! [`switch`]. Any system can run on them, tailcut or another.

mod burst;
mod cores;
mod namespace;
mod starve;
mod switch;

use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use tailcut_workload::{Change, FaultEvent, Node, Thief, Workload};

use self::namespace::{CANNOT, Namespace};
use self::starve::Starved;
use self::switch::{Port, Switch};
use crate::record::Packets;

/// Call this first, since it may start the program again. Afterwards this thread may have no network.
pub fn prepare_for(workload: &Workload) -> Result<()> {
    if workload.needs_network() { namespace::claim_rights().context(CANNOT) } else { Ok(()) }
}

pub struct Machine {
    /// Its node's, which a replacement does not keep.
    pub name: String,
    pub address: Ipv4Addr,
    /// With its port on the switch.
    network: Option<(Namespace, usize)>,
    /// Empty if it shares the runner's.
    cores: Vec<usize>,
}

impl Machine {
    /// The sockets and processes that `work` makes are on this machine.
    pub fn run<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let on_its_cores = || {
            if self.cores.is_empty() {
                return work();
            }
            let before = cores::allowed()?;
            cores::pin_this_thread(&self.cores)?;
            let result = work();
            cores::pin_this_thread(&before).and(result)
        };
        match &self.network {
            Some((namespace, _)) => namespace.within(on_its_cores),
            None => on_its_cores(),
        }
    }

    /// What another program puts before a command to run it on this machine.
    pub fn command_prefix(&self) -> Vec<String> {
        let mut words = Vec::new();
        if let Some((namespace, _)) = &self.network {
            words.extend(["nsenter".into(), format!("--net={}", namespace.path())]);
        }
        if !self.cores.is_empty() {
            let list = Vec::from_iter(self.cores.iter().map(usize::to_string)).join(",");
            words.extend(["taskset".into(), "--cpu-list".into(), list]);
        }
        words
    }

    /// Whether a process is where [`Self::command_prefix`] would have put it.
    pub fn holds(&self, pid: u32) -> Result<bool> {
        let is_inside = self.network.as_ref().map_or(Ok(true), |(it, _)| it.holds(pid))?;
        Ok(is_inside && (self.cores.is_empty() || cores::of(pid)? == self.cores))
    }
}

/// The thread that made it is on the runner's machine from then on, with the cores that no node has.
pub struct Hardware {
    /// The machine in use comes first, and then those that will replace it.
    machines: BTreeMap<Node, VecDeque<Rc<Machine>>>,
    /// By the frontend whose share of the traffic each has.
    proxies: BTreeMap<usize, Machine>,
    switch: Option<Switch>,
    starved: BTreeMap<Node, Starved>,
    all_cores: Vec<usize>,
    /// How many cores a server is starved on, if it has none of its own.
    server_width: usize,
}

impl Hardware {
    pub fn start(
        workload: &Workload,
        nodes: &[Node],
        proxies: impl Iterator<Item = usize>,
        faults: &[FaultEvent],
    ) -> Result<Self> {
        let (fleet, all_cores) = (&workload.fleet, cores::allowed()?);
        let width = |&node: &Node| match node {
            Node::Server(_) => fleet.server_cores.unwrap_or(0),
            _ => fleet.frontend_cores.unwrap_or(0),
        };
        let (wanted, mut left) = (nodes.iter().map(width).sum::<usize>(), all_cores.clone());
        ensure!(
            wanted < left.len(),
            "the nodes need {wanted} cores of their own and the clients one more, and there are {}\n\
             hint: use a smaller fleet, or leave out `fleet.server_cores` and `fleet.frontend_cores`",
            left.len()
        );

        let mut wiring = workload.needs_network().then(Wiring::new).transpose().context(CANNOT)?;
        let mut machine = |name, zone, cores| -> Result<Machine> {
            let network = wiring.as_mut().map(|it| it.add(zone)).transpose().context(CANNOT)?;
            let address = network.as_ref().map(|&(_, port)| switch::address_of(port));
            Ok(Machine { name, address: address.unwrap_or(Ipv4Addr::LOCALHOST), network, cores })
        };
        let mut machines = BTreeMap::new();
        for &node in nodes {
            let cores = left.split_off(left.len() - width(&node));
            let replacements =
                faults.iter().filter(|it| it.node == node && it.change == Change::Replace);
            let later = (1..=replacements.count()).map(|turn| format!("{node}-new-{turn}"));
            let names = [node.to_string()].into_iter().chain(later);
            let each = names.map(|name| machine(name, fleet.zone_of(node), cores.clone()));
            machines.insert(node, each.map(|it| it.map(Rc::new)).collect::<Result<_>>()?);
        }
        let proxy = |home| {
            let zone = fleet.zone_of(Node::Frontend(home));
            Ok((home, machine(format!("proxy-{home}"), zone, Vec::new())?))
        };
        let proxies = proxies.map(proxy).collect::<Result<_>>()?;

        cores::pin_this_thread(&left)?;
        let switch = wiring.map(|it| Switch::start(it.ports, workload.network, workload.seed));
        Ok(Self {
            machines,
            proxies,
            switch: switch.transpose()?,
            starved: BTreeMap::new(),
            all_cores,
            server_width: if workload.has_real_model() { workload.service.lanes.into() } else { 1 },
        })
    }

    pub fn machine(&self, node: Node) -> &Rc<Machine> {
        &self.machines[&node][0]
    }

    pub fn proxy(&self, home: usize) -> &Machine {
        &self.proxies[&home]
    }

    /// Whether there is a switch. Without one, making a cut is left to the system.
    pub fn has_network(&self) -> bool {
        self.switch.is_some()
    }

    pub fn packets(&self) -> Packets {
        self.switch.as_ref().map(Switch::packets).unwrap_or_default()
    }

    /// Does the machine's part of a change. `pid` is the node's, if it is running.
    pub fn apply(&mut self, node: Node, change: Change, pid: Option<u32>) -> Result<()> {
        let Some(machines) = self.machines.get_mut(&node) else { return Ok(()) };
        let link =
            |machine: &Machine| Some(self.switch.as_ref()?.link(machine.network.as_ref()?.1));
        match (change, link(&machines[0])) {
            (Change::Cut | Change::Reconnect, Some(mut link)) => link.cut = change == Change::Cut,
            (Change::Link { loss, mbit }, Some(mut link)) => (link.loss, link.mbit) = (loss, mbit),
            (Change::Replace, Some(old)) => {
                machines.pop_front();
                *link(&machines[0]).expect("it is on the same switch") = *old;
            }
            (Change::Kill, _) => _ = self.starved.remove(&node),
            (Change::Starve { share, by }, link) => {
                drop(link);
                self.starved.remove(&node);
                if let Some(pid) = pid.filter(|_| share > 0.0) {
                    self.starved.insert(node, self.starve(node, pid, share, by)?);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Nodes without cores of their own are starved on different ones, while there are enough.
    fn starve(&self, node: Node, pid: u32, share: f64, by: Thief) -> Result<Starved> {
        let (number, width) = match node {
            Node::Server(number) => (number, self.server_width),
            Node::Frontend(number) | Node::Control(number) => (number, 1),
        };
        let mut cores = self.machine(node).cores.clone();
        if cores.is_empty() {
            let shared = cores::allowed()?;
            let in_turn = shared.iter().rev().cycle().skip(number * width);
            cores.extend(in_turn.take(width.min(shared.len())));
        }
        Starved::start(pid, &cores, share, by)
    }

    /// Call this before the nodes are killed.
    pub fn stop_starving(&mut self) {
        self.starved.clear();
    }
}

impl Drop for Hardware {
    fn drop(&mut self) {
        _ = cores::pin_this_thread(&self.all_cores);
    }
}

/// The switch's ports, while machines are being added.
struct Wiring {
    runner: Namespace,
    ports: Vec<Port>,
}

impl Wiring {
    fn new() -> Result<Self> {
        let (runner, device) = Namespace::create(switch::address_of(0))?;
        Ok(Self { runner, ports: vec![Port::new(device, 0)] })
    }

    fn add(&mut self, zone: usize) -> Result<(Namespace, usize)> {
        let port = self.ports.len();
        let (namespace, device) = Namespace::create(switch::address_of(port))?;
        self.runner.enter()?;
        self.ports.push(Port::new(device, zone));
        Ok((namespace, port))
    }
}
