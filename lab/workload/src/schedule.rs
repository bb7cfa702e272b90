//! Expands a workload's faults into what happens to which node, and when.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand_distr::{Exp1, LogNormal};
use serde::{Deserialize, Serialize};

use crate::{Count, Fault, FaultKind, Node, Target, Thief, Workload};

/// A change in one node's state. Overlapping faults are already merged, so a player keeps no
/// counts: each pair alternates, and a dead node is never paused, resumed or slowed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Also ends a pause and a slowdown. If they outlast the death they follow the `Restart` again.
    Kill,
    Restart {
        wipe: bool,
    },
    Pause,
    Resume,
    /// The compute delay is from now on this many times the normal one. 1 ends a slowdown.
    Slow {
        factor: f64,
    },
    /// The network's doing, so it lasts through a death and a restart.
    Cut,
    Reconnect,
    /// Inference stands still, but the process keeps talking. A death ends it, as it does a pause.
    StallModel,
    ResumeModel,
    /// The node loses this share of each of its cores. 0 ends that, and so does a death.
    Starve {
        share: f64,
        by: Thief,
    },
    /// What its link loses and carries from now on, on top of the network's own limits. Like a
    /// cut, this lasts through a death.
    Link {
        loss: f64,
        mbit: Option<f64>,
    },
    /// A dead server gets a new machine, with a new name and address. The old one stays silent.
    Replace,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultEvent {
    pub at: Duration,
    pub node: Node,
    pub change: Change,
}

/// A lognormal has no longest draw, but a `Duration` does.
const LONGEST_OVERRUN_S: f64 = 3600.0;

/// One fault beginning or ending on one node.
struct Edge<'a> {
    at_s: f64,
    begins: bool,
    fault: &'a Fault,
}

impl Workload {
    /// Every fault event in order of time, for a fleet of `servers` model servers (all that run)
    /// and `control` members of the control plane. Faults may end after the run does.
    pub fn fault_schedule(&self, servers: usize, control: usize) -> Vec<FaultEvent> {
        let mut edges = BTreeMap::<Node, Vec<Edge>>::new();
        for (index, fault) in self.faults.iter().enumerate() {
            let mut add = |node, from_s, until_s: Option<f64>| {
                let edges = edges.entry(node).or_default();
                edges.push(Edge { at_s: from_s, begins: true, fault });
                edges.extend(until_s.map(|at_s| Edge { at_s, begins: false, fault }));
            };
            let from_s = fault.at_s.unwrap_or(0.0);
            let until_s = fault.for_s.map(|for_s| from_s + for_s);
            let units = self.units(fault, servers, control);
            for unit in self.victims(index, units.len()) {
                if fault.kind == FaultKind::Stalls {
                    for (from_s, until_s) in self.stalls(index, unit, from_s, until_s) {
                        units[unit].iter().for_each(|&node| add(node, from_s, Some(until_s)));
                    }
                } else {
                    units[unit].iter().for_each(|&node| add(node, from_s, until_s));
                }
            }
        }

        let mut events = Vec::new();
        for (node, edges) in edges {
            merge(edges, self.has_real_model(), |at_s, change| {
                events.push(FaultEvent { at: self.moment(at_s), node, change })
            });
        }
        events.sort_by_key(|event| event.at);
        events
    }

    /// All that a fault can strike, each as the nodes that go down together.
    pub(crate) fn units(&self, fault: &Fault, servers: usize, control: usize) -> Vec<Vec<Node>> {
        let singly = |count, node: fn(usize) -> Node| (0..count).map(|at| vec![node(at)]).collect();
        let rack = |rack| {
            let members = (0..servers).filter(|&server| self.fleet.rack_of(server) == rack);
            members.map(Node::Server).collect()
        };
        let zone = |zone| {
            let nodes = (0..servers).map(Node::Server).chain((0..control).map(Node::Control));
            let nodes = nodes.chain((0..self.fleet.frontends).map(Node::Frontend));
            nodes.filter(|&node| self.fleet.zone_of(node) == zone).collect()
        };
        let mut units: Vec<Vec<Node>> = match fault.target.unwrap_or(Target::Server) {
            Target::Server | Target::Model => singly(servers, Node::Server),
            Target::Frontend => singly(self.fleet.frontends, Node::Frontend),
            Target::Control => singly(control, Node::Control),
            Target::Rack => (0..self.fleet.racks).map(rack).collect(),
            Target::Zone => (0..self.fleet.zones).map(zone).collect(),
        };
        if let Some(zone) = fault.zone {
            units.retain(|nodes| nodes.iter().all(|&node| self.fleet.zone_of(node) == zone));
        }
        units
    }

    /// One unit's stalls: lognormal lengths, with exponential gaps that make up the share.
    fn stalls(
        &self,
        index: usize,
        unit: usize,
        from_s: f64,
        until_s: Option<f64>,
    ) -> Vec<(f64, f64)> {
        let Fault { share: Some(share), median_ms: Some(median_ms), sigma: Some(sigma), .. } =
            self.faults[index]
        else {
            unreachable!("checked at load");
        };
        let median_s = median_ms / 1e3;
        let length_s = LogNormal::new(median_s.ln(), sigma).expect("checked at load");
        let mean_gap_s = median_s * (sigma * sigma / 2.0).exp() * (1.0 - share) / share;
        let until_s = until_s.unwrap_or(self.duration_s + LONGEST_OVERRUN_S);

        let mut rng = crate::stream(self.seed, [1, index, unit]);
        let mut stalls = Vec::new();
        let mut awake_s = from_s;
        loop {
            let start_s = awake_s + mean_gap_s * rng.sample::<f64, _>(Exp1);
            if start_s >= until_s.min(self.duration_s) {
                return stalls;
            }
            awake_s = (start_s + rng.sample(length_s)).min(until_s);
            stalls.push((start_s, awake_s));
        }
    }

    fn victims(&self, index: usize, among: usize) -> impl Iterator<Item = usize> {
        let Fault { kind, count, .. } = self.faults[index];
        let usual = if kind == FaultKind::Stalls { Count::All } else { Count::Some(1) };
        let count = match count.unwrap_or(usual) {
            Count::Some(count) => count.min(among),
            Count::All => among,
        };
        rand::seq::index::sample(&mut crate::stream(self.seed, [2, index, 0]), among, count)
            .into_iter()
    }
}

/// What all the faults that are on a node at one moment add up to.
#[derive(Clone, Copy)]
struct State {
    dead: bool,
    paused: bool,
    model_stalled: bool,
    cut: bool,
    factor: f64,
    starved: (f64, Thief),
    link: (f64, Option<f64>),
    vanished: bool,
}

impl State {
    fn under(faults: &[&Fault], has_real_model: bool) -> Self {
        let any = |kind| faults.iter().any(|fault| fault.kind == kind);
        let stalls = |of_model| {
            let is_of_model = |fault: &Fault| fault.target == Some(Target::Model);
            faults
                .iter()
                .any(|fault| fault.kind == FaultKind::Stalls && is_of_model(fault) == of_model)
        };
        let vanished = any(FaultKind::Vanish);
        let dead = vanished || any(FaultKind::Kill);
        let on_process = if dead { &[] } else { faults };

        let thefts = on_process.iter().filter(|fault| fault.kind == FaultKind::Starve);
        let thefts = thefts.filter_map(|fault| Some((fault.share?, fault.by.unwrap_or_default())));
        let factor: f64 = on_process.iter().filter_map(|fault| fault.factor).product();
        // A real model has no delay to multiply, and slows when a neighbour takes its cores.
        let (factor, neighbour) =
            if has_real_model { (1.0, 1.0 - 1.0 / factor) } else { (factor, 0.0) };
        let thefts = thefts.chain([(neighbour, Thief::Neighbour)]);

        let delivered: f64 = faults.iter().filter_map(|it| Some(1.0 - it.loss?)).product();
        Self {
            dead,
            vanished,
            factor,
            starved: thefts.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or_default(),
            paused: !dead && (any(FaultKind::Pause) || stalls(false)),
            model_stalled: !dead && stalls(true),
            cut: vanished || any(FaultKind::Cut),
            link: (1.0 - delivered, faults.iter().filter_map(|it| it.mbit).reduce(f64::min)),
        }
    }
}

/// Turns one node's overlapping faults into changes of its state.
fn merge(mut edges: Vec<Edge>, has_real_model: bool, mut emit: impl FnMut(f64, Change)) {
    edges.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    let mut active: Vec<&Fault> = Vec::new();
    let mut before = State::under(&active, has_real_model);
    let mut wipe = false;
    for edges in edges.chunk_by(|a, b| a.at_s == b.at_s) {
        for edge in edges {
            if edge.begins {
                active.push(edge.fault);
                wipe |= edge.fault.wipe == Some(true) || edge.fault.kind == FaultKind::Vanish;
            } else if let Some(at) =
                active.iter().position(|&fault| std::ptr::eq(fault, edge.fault))
            {
                active.remove(at);
            }
        }
        let now = State::under(&active, has_real_model);
        let mut emit = |change| emit(edges[0].at_s, change);
        if before.vanished && !now.vanished {
            emit(Change::Replace);
        }
        if now.link != before.link {
            let (loss, mbit) = now.link;
            emit(Change::Link { loss, mbit });
        }
        if now.cut != before.cut {
            emit(if now.cut { Change::Cut } else { Change::Reconnect });
        }
        if now.dead != before.dead {
            emit(if now.dead {
                Change::Kill
            } else {
                Change::Restart { wipe: std::mem::take(&mut wipe) }
            });
        }
        if !now.dead && now.factor != before.factor {
            emit(Change::Slow { factor: now.factor });
        }
        if !now.dead && now.starved != before.starved {
            let (share, by) = now.starved;
            emit(Change::Starve { share, by });
        }
        if !now.dead && now.model_stalled != before.model_stalled {
            emit(if now.model_stalled { Change::StallModel } else { Change::ResumeModel });
        }
        if !now.dead && now.paused != before.paused {
            emit(if now.paused { Change::Pause } else { Change::Resume });
        }
        before = now;
    }
}
