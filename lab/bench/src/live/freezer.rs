//! Stops servers with SIGSTOP for a while, on request and at random.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::seq::IndexedRandom;
use tailcut_workload::{Change, Node};

use crate::cluster::{Cluster, Setup, rack_name};
use crate::interrupt;

const TICK: Duration = Duration::from_millis(10);
/// With these, each of 20 servers is stalled about 2% of the time.
const STALL: Duration = Duration::from_millis(150);
const STALL_CHANCE_PER_TICK: f64 = 0.027;

pub struct Freezer {
    cluster: RefCell<Cluster>,
    /// Each server, with its rack's name.
    servers: Vec<(Node, String)>,
    frozen_until: RefCell<BTreeMap<Node, Instant>>,
    pub stalls: Cell<bool>,
}

impl Freezer {
    pub fn new(cluster: Cluster, setup: &Setup) -> Self {
        let server = |index| (Node::Server(index), rack_name(setup.workload, index));
        Self {
            cluster: cluster.into(),
            servers: (0..setup.servers()).map(server).collect(),
            frozen_until: RefCell::default(),
            stalls: true.into(),
        }
    }

    pub fn servers(&self) -> &[(Node, String)] {
        &self.servers
    }

    /// Freezes the server or the rack of this name, and says whether there is one.
    pub fn freeze(&self, name: &str, time: Duration) -> Result<bool> {
        let mut found = false;
        for &(node, _) in
            self.servers.iter().filter(|(node, rack)| rack == name || node.to_string() == name)
        {
            self.cluster.borrow_mut().apply(node, Change::Pause)?;
            let until = Instant::now() + time;
            self.frozen_until
                .borrow_mut()
                .entry(node)
                .and_modify(|at| *at = until.max(*at))
                .or_insert(until);
            found = true;
        }
        Ok(found)
    }

    pub fn any_server(&self) -> &(Node, String) {
        self.servers.choose(&mut rand::rng()).expect("the fleet has servers")
    }

    /// Thaws and stalls servers until interrupted.
    pub async fn run(&self) -> Result<()> {
        while !interrupt::requested() {
            tokio::time::sleep(TICK).await;
            let now = Instant::now();
            for (node, _) in self.frozen_until.borrow_mut().extract_if(.., |_, until| *until <= now)
            {
                self.cluster.borrow_mut().apply(node, Change::Resume)?;
            }
            if self.stalls.get() && rand::random_bool(STALL_CHANCE_PER_TICK) {
                self.freeze(&self.any_server().0.to_string(), STALL)?;
            }
        }
        Ok(())
    }
}
