//! What a run needs of the system under test, be it a tailcut [`Cluster`] or another.

use std::net::SocketAddr;

use anyhow::Result;
use tailcut_workload::{Change, Node};

use crate::cluster::Cluster;
use crate::hardware::Hardware;
use crate::record::Usage;

pub trait System {
    /// The HTTP address of each frontend, or of the proxy that stands for it, by index.
    fn frontends(&self) -> Vec<SocketAddr>;

    fn apply(&mut self, node: Node, change: Change) -> Result<()>;

    /// What all nodes have used since the start.
    fn usage(&mut self) -> Result<Usage>;

    fn hardware(&self) -> &Hardware;

    /// Only our own fleet has rollouts, rolling restarts, crash reports and audit logs.
    fn cluster(&mut self) -> Option<&mut Cluster> {
        None
    }
}

impl System for Cluster {
    fn frontends(&self) -> Vec<SocketAddr> {
        self.endpoints()
    }

    fn apply(&mut self, node: Node, change: Change) -> Result<()> {
        Cluster::apply(self, node, change)
    }

    fn usage(&mut self) -> Result<Usage> {
        Cluster::usage(self)
    }

    fn hardware(&self) -> &Hardware {
        &self.hardware
    }

    fn cluster(&mut self) -> Option<&mut Cluster> {
        Some(self)
    }
}
