//! Everything that a run leaves behind. It holds what was seen and passes no judgement.

mod packing;

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tailcut_workload::{Client, FaultEvent, Spent, Workload};

use crate::assets::Images;
use crate::machine::Ticks;
pub use crate::query_id::QueryId;
use crate::split::Part;

/// A record file is this line, then a [`Saved`] in postcard's encoding, under zstd.
const MAGIC: &[u8] = b"tailcut record 12\n";

/// One host's part of a run. Its times count from the run's start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// The workload file as written, and the seed that replaced its own.
    pub workload: String,
    pub seed: u64,
    pub policy: String,
    pub client: Client,
    /// Whether another system answered. It has no bundles, and so owes no digests.
    pub is_external: bool,
    /// The digests of the bundles that may have answered.
    pub bundles: Vec<String>,
    /// The file of a split run's record has only their digest.
    pub images: Images,
    pub images_digest: [u8; 32],
    /// For a split run, what this host played, and the start time that names the run.
    pub parts: Vec<Part>,
    pub start_at: Option<u64>,
    /// How long this host's nodes took to be ready.
    pub startup: Duration,
    /// What the clients saw, one log for each thread of load.
    pub logs: Vec<Log>,
    /// What the frontends wrote about their reconstructions.
    pub audit_logs: Vec<String>,
    /// The faults, at the times when they really happened.
    pub faults: Vec<FaultEvent>,
    /// Nodes that exited though no fault killed them.
    pub crashes: Vec<String>,
    pub servers: usize,
    /// How long each rollout that finished took.
    pub rollouts: Vec<Duration>,
    /// What the nodes used in the measured time.
    pub usage: Usage,
    pub machine: Ticks,
    /// From each frontend and proxy that was there at the end.
    pub traffic: Vec<LinkTraffic>,
    pub packets: Packets,
}

/// What became of the packets between nodes, if the workload has a network. Cuts are left out.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Packets {
    pub sent: u64,
    pub lost: u64,
    /// Dropped by a capped link whose queue was full.
    pub overflowed: u64,
    /// How long after they were due they were handed over, added up.
    pub lag: Duration,
}

impl Packets {
    pub fn plus(self, other: Self) -> Self {
        Self {
            sent: self.sent + other.sent,
            lost: self.lost + other.lost,
            overflowed: self.overflowed + other.overflowed,
            lag: self.lag + other.lag,
        }
    }
}

/// What one frontend or proxy has counted since it started.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LinkTraffic {
    pub queries: u64,
    /// To and from its servers.
    pub bytes: u64,
    /// The jobs or the requests that it sent.
    pub rows: u64,
    pub cross_zone_rows: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub inference: Spent,
    pub frontend_cpu: Duration,
    pub server_cpu: Duration,
    pub proxy_cpu: Duration,
    /// The most that any one process has held.
    pub frontend_rss_kib: u64,
    pub server_rss_kib: u64,
    pub proxy_rss_kib: u64,
}

impl Usage {
    pub fn since(self, earlier: Self) -> Self {
        Self {
            inference: self.inference.since(earlier.inference),
            frontend_cpu: self.frontend_cpu.saturating_sub(earlier.frontend_cpu),
            server_cpu: self.server_cpu.saturating_sub(earlier.server_cpu),
            proxy_cpu: self.proxy_cpu.saturating_sub(earlier.proxy_cpu),
            ..self
        }
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            inference: self.inference.plus(other.inference),
            frontend_cpu: self.frontend_cpu + other.frontend_cpu,
            server_cpu: self.server_cpu + other.server_cpu,
            frontend_rss_kib: self.frontend_rss_kib.max(other.frontend_rss_kib),
            server_rss_kib: self.server_rss_kib.max(other.server_rss_kib),
            proxy_cpu: self.proxy_cpu + other.proxy_cpu,
            proxy_rss_kib: self.proxy_rss_kib.max(other.proxy_rss_kib),
        }
    }
}

impl Record {
    pub fn workload(&self) -> Result<Workload> {
        Ok(Workload { seed: self.seed, ..self.workload.parse()? })
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let write = || -> Result<()> {
            let (workload, count) = (self.workload()?, self.images.each.len());
            let logs = self.logs.iter().map(|log| packing::pack(log, &workload, count));
            // Every host has the same images, and they would be half of each one's record.
            let each = if self.parts.is_empty() { self.images.each.clone() } else { Vec::new() };
            let images = Images { each, ..self.images.clone() };
            let saved = Saved {
                record: Self { images, logs: Vec::new(), ..self.clone() },
                logs: logs.collect::<Result<_>>()?,
                image_count: count,
            };
            let mut file = File::create(path)?;
            file.write_all(MAGIC)?;
            let mut body = zstd::Encoder::new(file, zstd::DEFAULT_COMPRESSION_LEVEL)?;
            body.include_checksum(true)?;
            body.write_all(&postcard::to_stdvec(&saved)?)?;
            Ok(body.finish()?.sync_all()?)
        };
        write().with_context(|| format!("cannot write `{}`", path.display()))
    }

    pub fn is_at(path: &Path) -> bool {
        fs::read(path).is_ok_and(|file| file.starts_with(b"tailcut record "))
    }

    pub fn load(path: &Path) -> Result<Self> {
        let read = || -> Result<Self> {
            let file = fs::read(path)?;
            let zipped = file
                .strip_prefix(MAGIC)
                .context("it is not from this version of `tailcut bench --out`")?;
            let body = zstd::decode_all(zipped)?;
            let Saved { record, logs, image_count } = postcard::from_bytes(&body)?;
            let workload = record.workload()?;
            let logs = logs.iter().map(|log| packing::unpack(log, &workload, image_count));
            Ok(Self { logs: logs.collect::<Result<_>>()?, ..record })
        };
        read().with_context(|| format!("cannot read the record `{}`", path.display()))
    }
}

#[derive(Serialize, Deserialize)]
struct Saved {
    record: Record,
    logs: Vec<packing::Packed>,
    image_count: usize,
}

pub fn digest_of(images: &Images) -> [u8; 32] {
    images.each.iter().fold(Sha256::new(), Sha256::chain_update).finalize().into()
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Entry<'a> {
    /// `frontend` is `None` if the client had nowhere to send it.
    Sent {
        query: QueryId,
        due: Duration,
        at: Duration,
        image: u32,
        stream: u16,
        frontend: Option<u32>,
    },
    /// The `query` that is sent next is another attempt at `of`.
    Retry { query: QueryId, of: QueryId },
    /// A response, on the connection that last carried `query`.
    Received {
        query: QueryId,
        at: Duration,
        #[serde(borrow)]
        response: Response<'a>,
    },
    /// The connection failed while `query` waited on it. Its query before that was due at
    /// `last_used`, or else it was opened then.
    Broken { query: QueryId, at: Duration, last_used: Duration },
    /// The start of some bytes that were no response, or that nobody had asked for.
    Stray { frontend: u32, bytes: &'a [u8] },
}

/// What a response said. Anything may be missing, and the checker decides whether that matters.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Response<'a> {
    pub status: u16,
    pub id: Option<&'a str>,
    pub version: Option<&'a str>,
    pub digest: Option<&'a str>,
    pub kind: Option<&'a str>,
    pub group: Option<&'a str>,
    pub confidence: Option<f32>,
    pub reason: Option<&'a str>,
    pub cause: Option<&'a str>,
    /// Little-endian FP32.
    pub scores: &'a [u8],
}

/// Entries in the order they happened: about 190 bytes for a query of the demo model.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Log(Bytes);

impl Log {
    pub fn entries(&self) -> impl Iterator<Item = Result<Entry<'_>>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let bytes = Some(std::mem::take(&mut rest)).filter(|bytes| !bytes.is_empty())?;
            let taken = postcard::take_from_bytes(bytes).context("the record is damaged");
            Some(taken.map(|(entry, after)| {
                rest = after;
                entry
            }))
        })
    }
}

#[derive(Default)]
pub struct LogWriter(Vec<u8>);

impl LogWriter {
    /// Touches the memory now, so that no query's time includes a page fault.
    pub fn with_room(bytes: usize) -> Self {
        let mut buffer = std::hint::black_box(vec![1; bytes]);
        buffer.clear();
        Self(buffer)
    }

    pub fn push(&mut self, entry: Entry) {
        postcard::to_io(&entry, &mut self.0).expect("memory takes any write");
    }

    pub fn finish(self) -> Log {
        Log(self.0.into())
    }
}
