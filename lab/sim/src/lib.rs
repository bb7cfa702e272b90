//! Plays a workload in virtual time, on the same frontend and server code that production runs.
//!
//! What is modelled: the network's delay, inference time, faults, and a rollout's timetable.
//! What is not: CPU time, the operating system's hiccups, and the control plane's own failures.

mod agenda;
mod clients;
pub mod command;
mod faults;
mod frontends;
mod network;
pub mod plan;
mod poison;
mod proxies;
pub mod random;
mod rollout;
mod servers;
mod symbols;
mod world;

use std::time::Duration;

pub use poison::{Harm, Poison};
use serde::Serialize;
use tailcut_core::ParitySize;
use tailcut_core::frontend::Policy;
use tailcut_workload::{Client, Job, Summary, Workload};

/// Everything about a run that its workload leaves open.
#[derive(Clone, Debug)]
pub struct Settings {
    pub policy: Policy,
    pub client: Client,
    pub group_size: usize,
    pub losses_covered: usize,
    /// The share of reconstructions that have the model's own label.
    pub agreement: f64,
    /// The ways to run the parity model: as the frontends see each, and as a server does.
    pub sizes: Vec<(ParitySize, Job)>,
    /// The least time that a message and its reply take between two nodes.
    pub round_trip: Duration,
    /// The mean of an exponential extra delay on each message.
    pub jitter: Duration,
    /// The largest share of answers that may be rebuilt for want of room.
    pub most_rebuilt: f32,
    /// Whether cancelling a job also stops it once it has started.
    pub abortable: bool,
    /// Whether queries of one image have the same input. Real uploads never do.
    pub repeat_images: bool,
    pub poison: Option<Poison>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub summary: Summary,
    /// Messages that only said that a server was alive, per query offered.
    pub health_messages: f64,
    /// Jobs sent, and so copies of an input on the network, per query offered.
    pub jobs: f64,
    /// All messages between frontends and servers, per query offered.
    pub messages: f64,
    /// With tailcut's client: its pings, and the calls that it sent again with a receipt and
    /// without one, per query offered.
    pub pings: f64,
    pub collected: f64,
    pub resent: f64,
    pub most_frontend_links: usize,
    pub most_server_links: usize,
    /// When a server took the poison.
    #[serde(skip)]
    pub poisonings: Vec<Duration>,
    /// The last time that any other input was refused as `quarantined`.
    #[serde(skip)]
    pub last_wrongly_quarantined: Option<Duration>,
    /// The first few broken promises, in words.
    pub violation_examples: Vec<String>,
}

/// The same workload and settings always give the same report.
pub fn simulate(workload: &Workload, settings: &Settings) -> Report {
    world::World::new(workload, settings).run()
}
