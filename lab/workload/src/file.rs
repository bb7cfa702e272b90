//! The workload file, key for key. `workloads/README.md` says what each one means.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use rand::Rng;
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::service::{Service, one};

#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error("cannot read workload `{}`: {reason}", path.display())]
    Unreadable { path: PathBuf, reason: std::io::Error },
    #[error("workload `{}`: {problem}\nhint: workloads/README.md describes the format", path.display())]
    InFile { path: PathBuf, problem: Box<WorkloadError> },
    #[error("{0}")]
    Syntax(String),
    #[error("`{key}` {problem}")]
    Impossible { key: String, problem: String },
}

impl From<toml::de::Error> for WorkloadError {
    fn from(error: toml::de::Error) -> Self {
        Self::Syntax(error.to_string().trim_end().to_owned())
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(default = "default_seed")]
    pub seed: u64,
    pub duration_s: f64,
    #[serde(default = "default_warmup_s")]
    pub warmup_s: f64,
    pub deadline_ms: f64,
    pub fleet: Fleet,
    pub service: Service,
    pub traffic: Traffic,
    #[serde(default)]
    pub network: Network,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub rollouts: Vec<Rollout>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fleet {
    pub servers: usize,
    pub spare: f64,
    pub frontends: usize,
    pub racks: usize,
    #[serde(default = "one_zone")]
    pub zones: usize,
    /// How many cores each has to itself. With `None`, they share whatever is left.
    pub server_cores: Option<usize>,
    pub frontend_cores: Option<usize>,
    #[serde(default)]
    pub tls: bool,
}

/// What lies between nodes, on top of what the machine or the simulator has anyway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Network {
    pub round_trip_ms: f64,
    pub jitter_ms: f64,
    pub zone_round_trip_ms: f64,
    /// The share of packets between two nodes that are lost.
    pub loss: f64,
    /// What each node's link carries in a second, each way.
    pub mbit: Option<f64>,
    pub packet_us: f64,
    pub frontend_us: f64,
}

impl Network {
    /// Draws one message's delay.
    pub fn delay(&self, crosses_zones: bool, rng: &mut impl Rng) -> Duration {
        let mut ms =
            (self.round_trip_ms + self.zone_round_trip_ms * f64::from(crosses_zones)) / 2.0;
        if self.jitter_ms > 0.0 {
            ms += self.jitter_ms * rng.sample::<f64, _>(Exp1);
        }
        Duration::from_secs_f64(ms / 1e3)
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    /// `(second, queries per second)` points, joined by straight lines.
    pub qps: Vec<(f64, f64)>,
    #[serde(default)]
    pub frontend_zipf: f64,
    #[serde(default = "one")]
    pub image_zipf: f64,
    #[serde(default = "one")]
    pub burst: f64,
    /// How busy each zone's frontends are, beside the others'.
    #[serde(default)]
    pub zone_weights: Vec<f64>,
    /// How often a client sends a query again that was refused, or whose connection broke.
    #[serde(default)]
    pub retries: u8,
    #[serde(default)]
    pub retry_after_ms: f64,
    /// Empty if all queries are alike.
    #[serde(default)]
    pub streams: Vec<Stream>,
}

/// One kind of query, with its own arrivals and its own results.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    pub name: String,
    /// Replaces the traffic's.
    pub qps: Option<Vec<(f64, f64)>>,
    /// Multiplies the rate.
    #[serde(default = "one")]
    pub share: f64,
    pub deadline_ms: Option<f64>,
    /// A glob pattern for the names of the photos that it sends.
    pub files: Option<String>,
    pub tenant: Option<String>,
}

/// One `[[faults]]` table. Which keys must or may be present depends on `kind`; loading checks it.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    pub at_s: Option<f64>,
    pub for_s: Option<f64>,
    pub target: Option<Target>,
    pub count: Option<Count>,
    pub zone: Option<usize>,
    pub wipe: Option<bool>,
    pub factor: Option<f64>,
    pub share: Option<f64>,
    pub median_ms: Option<f64>,
    pub sigma: Option<f64>,
    pub by: Option<Thief>,
    pub loss: Option<f64>,
    pub mbit: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FaultKind {
    Stalls,
    Kill,
    Pause,
    Slow,
    Cut,
    Starve,
    Link,
    Vanish,
}

impl FaultKind {
    /// As in the file.
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

/// What takes a starved node's CPU.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Thief {
    #[default]
    Neighbour,
    Quota,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Target {
    Server,
    Rack,
    /// Its servers, its frontends and its members of the control plane.
    Zone,
    Frontend,
    Control,
    /// A server's inference, while its process keeps talking.
    Model,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub enum Count {
    Some(usize),
    All,
}

impl TryFrom<toml::Value> for Count {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        match value {
            toml::Value::Integer(count) if count > 0 => Ok(Self::Some(count as usize)),
            toml::Value::String(word) if word == "all" => Ok(Self::All),
            other => Err(format!("`count` must be at least 1, or \"all\", but is {other}")),
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rollout {
    pub at_s: f64,
    pub to: String,
}

fn default_seed() -> u64 {
    1
}

fn one_zone() -> usize {
    1
}

fn default_warmup_s() -> f64 {
    5.0
}

impl FromStr for Workload {
    type Err = WorkloadError;

    fn from_str(text: &str) -> Result<Self, WorkloadError> {
        let workload: Self = toml::from_str(text)?;
        workload.validate()?;
        Ok(workload)
    }
}

impl Workload {
    pub fn deadline(&self) -> Duration {
        Duration::from_secs_f64(self.deadline_ms / 1e3)
    }

    /// The deadline of the queries of one of `traffic.streams`.
    pub fn deadline_of(&self, stream: u16) -> Duration {
        let own = self.traffic.streams.get(usize::from(stream)).and_then(|it| it.deadline_ms);
        Duration::from_secs_f64(own.unwrap_or(self.deadline_ms) / 1e3)
    }

    pub fn longest_deadline(&self) -> Duration {
        let streams = 0..self.traffic.streams.len() as u16;
        streams.map(|stream| self.deadline_of(stream)).max().unwrap_or(self.deadline())
    }

    /// Whether only the model takes time, with no delay injected.
    pub fn has_real_model(&self) -> bool {
        self.service.median_ms == 0.0
    }

    /// Whether packets are to be delayed or lost, which loopback does not do.
    pub fn needs_network(&self) -> bool {
        let of_packets = Network { packet_us: 0.0, frontend_us: 0.0, ..self.network };
        of_packets != Network::default()
            || self.faults.iter().any(|it| matches!(it.kind, FaultKind::Link | FaultKind::Vanish))
    }

    /// This workload, with the first zone lost as measuring starts. No other has more nodes.
    pub fn losing_a_zone(&self) -> Self {
        let loss = "kind = 'kill'\ntarget = 'zone'\nzone = 0\nat_s = 0";
        let mut workload = self.clone();
        workload.faults.push(toml::from_str(loss).expect("it is a fault"));
        workload
    }

    /// When measuring starts.
    pub fn warmup(&self) -> Duration {
        self.moment(0.0)
    }

    /// When measuring and traffic end.
    pub fn end(&self) -> Duration {
        self.moment(self.duration_s)
    }

    /// The moment of the run that an `at_s` in the file names.
    pub fn moment(&self, at_s: f64) -> Duration {
        Duration::from_secs_f64(self.warmup_s + at_s)
    }
}

impl Fleet {
    /// Servers and spares together.
    pub fn with_spares(&self) -> usize {
        self.grown_by(self.spare)
    }

    /// Servers and spares together, if the share of spares were `spare`.
    pub fn grown_by(&self, spare: f64) -> usize {
        // Without the nudge, 10% of 50 would round up to 6.
        self.servers + (self.servers as f64 * spare - 1e-9).ceil() as usize
    }

    /// Servers are dealt over the racks like cards, so any number of them is spread evenly.
    pub fn rack_of(&self, server: usize) -> usize {
        server % self.racks
    }

    /// Racks, frontends and members of the control plane are dealt over the zones in the same way.
    pub fn zone_of(&self, node: Node) -> usize {
        match node {
            Node::Server(index) => self.rack_of(index) % self.zones,
            Node::Frontend(index) | Node::Control(index) => index % self.zones,
        }
    }

    /// What the node's `--zone` says. A fleet of one zone names none.
    pub fn zone_name(&self, node: Node) -> Option<String> {
        (self.zones > 1).then(|| format!("zone-{}", self.zone_of(node)))
    }
}

impl Traffic {
    /// The share of all queries that goes to one of `frontends`.
    pub fn share_of(&self, frontend: usize, frontends: usize) -> f64 {
        let zones = &self.zone_weights;
        let weight = |index: usize| {
            let of_zone = index.checked_rem(zones.len()).map_or(1.0, |zone| zones[zone]);
            of_zone * ((index + 1) as f64).powf(-self.frontend_zipf)
        };
        weight(frontend) / (0..frontends).map(weight).sum::<f64>()
    }

    /// Each stream's `qps`, with its share applied. A workload that names no stream has one.
    pub fn rates(&self) -> Vec<Vec<(f64, f64)>> {
        let scaled = |stream: &Stream| {
            let points = stream.qps.as_ref().unwrap_or(&self.qps);
            points.iter().map(|&(second, rate)| (second, rate * stream.share)).collect()
        };
        match &self.streams[..] {
            [] => vec![self.qps.clone()],
            streams => streams.iter().map(scaled).collect(),
        }
    }

    /// If all streams had their peaks together.
    pub fn peak_qps(&self) -> f64 {
        let peak = |points: &Vec<(f64, f64)>| points.iter().map(|it| it.1).fold(0.0, f64::max);
        self.rates().iter().map(peak).sum()
    }
}
