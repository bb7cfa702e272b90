//! What faults do to nodes. As in production, the cores are never told.

use std::time::Duration;

use anyhow::{Result, ensure};
use tailcut_workload::{Change, Node, Thief, Workload};

use crate::events::Event;
use crate::world::World;

const BOOT_TIME: Duration = Duration::from_millis(100);
/// What a node with an empty disk needs on top of that, to fetch its bundles.
const FETCH_TIME: Duration = Duration::from_millis(200);
/// A new frontend fails its readiness probe until its links are up.
const CONNECT_TIME: Duration = Duration::from_millis(100);

/// Refuses a workload with anything that is not simulated.
pub fn playable(workload: Workload) -> Result<Workload> {
    let Workload { fleet, network, traffic, faults, .. } = &workload;
    let keys = [
        ("`fleet.tls`", fleet.tls),
        ("`network.loss`", network.loss > 0.0),
        ("`traffic.retries`", traffic.retries > 0),
        ("`link` faults with `loss`", faults.iter().any(|fault| fault.loss.is_some())),
        ("`starve` faults by quota", faults.iter().any(|fault| fault.by == Some(Thief::Quota))),
    ];
    let refused = Vec::from_iter(keys.into_iter().filter(|it| it.1).map(|it| it.0));
    ensure!(
        refused.is_empty(),
        "the simulator cannot play {}\nhint: use `tailcut bench`, or change the workload with `--set`",
        refused.join(", or ")
    );
    Ok(workload)
}

impl World<'_> {
    /// The node whose fault keeps this event from happening now.
    pub fn held_up_by(&mut self, event: &Event) -> Option<Node> {
        let (crosses, reaches) = match *event {
            Event::Packet { connection, ref packet } => {
                let connection = &self.connections[connection];
                let ends = [Node::Frontend(connection.frontend), Node::Server(connection.server)];
                (ends.map(Some), ends[usize::from(packet.is_for_server())])
            }
            Event::Request { frontend, .. } => {
                ([Some(Node::Frontend(frontend)), None], Node::Frontend(frontend))
            }
            Event::Relayed { channel, ref message } => {
                let node = Node::Frontend(self.channels[channel].frontend);
                let (is_inbound, condition) = (message.is_for_frontend(), self.condition(node));
                return (condition.cut || (condition.is_deaf() && is_inbound)).then_some(node);
            }
            Event::Suspects(index) => ([Some(Node::Frontend(index)), None], Node::Frontend(index)),
            Event::Rollout(node) => ([Some(node), None], node),
            Event::Finished { server, .. } => ([None; 2], Node::Server(server)),
            Event::Tick(node) | Event::Boot(node) => ([None; 2], node),
            Event::Due { .. }
            | Event::Idle(_)
            | Event::Steal(_)
            | Event::GiveBack(_)
            | Event::Poison(_)
            | Event::ProxyTick(_)
            | Event::Fault(..) => {
                return None;
            }
        };
        let cut = crosses.into_iter().flatten().find(|&node| self.condition(node).cut);
        cut.or_else(|| self.condition(reaches).is_deaf().then_some(reaches))
    }

    pub fn apply_fault(&mut self, node: Node, change: Change) {
        let now = self.now;
        let condition = self.condition(node);
        match change {
            Change::Pause => (condition.paused, condition.held_up_at) = (true, now),
            Change::Cut => (condition.cut, condition.held_up_at) = (true, now),
            Change::Slow { factor } => condition.slowdown = Some(factor),
            Change::Starve { share, .. } => {
                condition.starved = share;
                self.plan_theft(node);
            }
            Change::Link { mbit, .. } => condition.link.mbit = mbit,
            // The new server takes the old one's place among the frontends' links.
            Change::Replace => {}
            Change::StallModel | Change::ResumeModel => {
                condition.is_model_stalled = change == Change::StallModel
            }
            Change::Resume => condition.paused = false,
            Change::Reconnect => (condition.cut, condition.reconnected_at) = (false, now),
            Change::Kill => {
                (condition.dead, condition.paused, condition.slowdown) = (true, false, None);
                condition.starved = 0.0;
                condition.is_model_stalled = false;
                match node {
                    Node::Frontend(index) => self.kill_frontend(index),
                    Node::Server(index) => self.kill_server(index),
                    Node::Control(_) => {}
                }
            }
            Change::Restart { wipe } => {
                condition.dead = false;
                self.agenda.add(now + BOOT_TIME + FETCH_TIME * u32::from(wipe), Event::Boot(node));
            }
        }
        self.set_model_clock(node);
    }

    pub fn boot(&mut self, node: Node) -> Option<Node> {
        let ready_at = self.now + CONNECT_TIME;
        if self.condition(node).dead {
            return None;
        }
        match node {
            Node::Frontend(index) if self.frontends[index].core.is_none() => {
                self.boot_frontend(index)
            }
            Node::Server(index) if self.servers[index].core.is_none() => self.boot_server(index),
            _ => return None,
        }
        self.condition(node).ready_at = ready_at;
        self.follow_rollouts(node)
    }
}
