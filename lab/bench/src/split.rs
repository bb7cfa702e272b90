//! A run that is split over hosts. Each is started by its owner, and none talks to another: they
//! share only the workload file, an etcd and a start time.
//!
//! Stock clients run beside their frontends, and proxies beside their clients, so every time that
//! the checker compares comes from one clock.
//! If hosts' clocks differ, that only shifts one's faults against another's traffic.

use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tailcut_fleet::store::Address;
use tailcut_workload::{Client, Target, Workload};

#[derive(clap::Args, Debug)]
#[command(next_help_heading = "Splitting a run over hosts")]
#[group(id = "split")]
pub struct Args {
    /// This host's part, counted from 0: `racks:2/30` is the third of 30 shares of the racks, and
    /// `frontends:0/8` the first of 8 shares of the frontends, with their clients. With
    /// `--client tailcut`, the clients and their proxies are a part of their own: `clients:0/4`.
    /// A host can take one of each kind.
    #[arg(long = "part", value_name = "KIND:I/N", requires_all = ["store", "start_at", "out"])]
    parts: Vec<Part>,
    /// The etcd that all hosts share: `etcd://HOST:PORT,HOST:PORT`.
    #[arg(long, value_name = "ADDRESS", requires = "parts")]
    store: Option<Address>,
    /// When the warm-up begins, in seconds since 1970, the same on all hosts. Leave them time to
    /// start their nodes: `$(($(date +%s) + 60))`.
    #[arg(long, value_name = "TIME", requires = "parts")]
    start_at: Option<u64>,
    /// The name or address by which other hosts reach this one. Its servers then listen on every
    /// interface [default: loopback, for parts that share a machine].
    #[arg(long, value_name = "HOST", requires = "parts")]
    host: Option<String>,
    /// Uses mutual TLS between nodes and to etcd. The folder holds `server`, `frontend` and
    /// `operator`, as step 1 of docs/security.md makes them.
    #[arg(long, value_name = "DIR", requires = "parts")]
    certificates: Option<PathBuf>,
    /// Lets traffic cross the network unencrypted: all of it, or with `--certificates` only that
    /// from proxies to frontends. Only for a network that you trust.
    // Saves certificates, and the 40% more CPU that TLS and tokens cost a frontend. Off, as anyone
    // on the network could send queries. Use it on a private one (journals 053 and 068).
    #[arg(long, requires = "host")]
    insecure: bool,
    /// This host's servers take the ports from this one up [default: any].
    #[arg(long, value_name = "PORT", requires = "host")]
    first_port: Option<u16>,
    /// A folder that each host fills with the bundles for its own nodes. Its path is the same on all.
    #[arg(long, value_name = "DIR", default_value = "/tmp/tailcut-bundles")]
    bundle_store: PathBuf,
}

/// What one host knows of a split run.
pub struct Split {
    pub parts: Vec<Part>,
    /// Has a cluster name of the run's own, so that runs never meet each other's keys.
    pub store: Address,
    pub start_at: u64,
    /// Read from the wall clock once, so that setting that clock does not disturb the run.
    pub start: Instant,
    pub host: Option<String>,
    pub first_port: Option<u16>,
    pub bundle_store: PathBuf,
    pub certificates: Option<PathBuf>,
}

impl Args {
    pub fn resolve(self, workload: &Workload, client: Client) -> Result<Option<Split>> {
        let Self { parts, store, start_at, host, first_port, bundle_store, certificates, insecure } =
            self;
        let Some((store, start_at)) = store.zip(start_at) else { return Ok(None) };
        let Address::Etcd { endpoints, cluster, mut credentials } = store else {
            bail!("hosts cannot share a folder\nhint: pass `--store etcd://HOST:PORT`");
        };
        ensure!(
            host.is_none() || insecure || (certificates.is_some() && client == Client::Stock),
            "with `--host`, traffic would cross the network unencrypted\n\
             hint: pass `--certificates DIR`, or `--insecure` on a network that you trust; proxies need that in any case"
        );
        let certificates = certificates.map(std::path::absolute).transpose()?;
        credentials.cluster_tls = certificates.as_ref().map(|dir| dir.join("operator"));
        // Our nodes inherit it.
        let allowed = std::env::var("TAILCUT_ALLOW_ETCD").unwrap_or_default();
        credentials.allow_etcd = allowed.split(',').map(str::to_owned).collect();
        credentials.allow_etcd.push(tailcut_fleet::store::Credentials::NO_ROLES.into());
        let store =
            Address::Etcd { endpoints, cluster: format!("{cluster}-{start_at}"), credentials };
        ensure!(
            workload.faults.iter().all(|fault| fault.target != Some(Target::Control)),
            "a split run cannot fault an etcd that it did not start\n\
             hint: take the faults on `control` out of the workload, and make them by hand"
        );
        ensure!(
            !workload.needs_network(),
            "a split run has a real network, so it cannot play `[network]`, `link` or `vanish`\n\
             hint: take them out of the workload, as with `--set network={{}}`"
        );
        ensure!(
            !workload.fleet.tls,
            "the hosts of a split run cannot each make their own certificates\n\
             hint: pass `--set fleet.tls=false` and `--certificates DIR`"
        );
        for (place, part) in parts.iter().enumerate() {
            ensure!(
                part.kind != Kind::Clients || client == Client::Tailcut,
                "stock clients run beside their frontends\nhint: pass `--client tailcut` with `{part}`"
            );
            ensure!(
                parts[..place].iter().all(|other| other.kind != part.kind),
                "a host takes one part of each kind, and `{part}` is a second"
            );
            ensure!(
                !part.range(workload).is_empty(),
                "`{part}` is empty in this workload\nhint: split it into fewer parts"
            );
        }
        let now = SystemTime::UNIX_EPOCH.elapsed()?;
        let wait = Duration::from_secs(start_at).checked_sub(now);
        let start = wait.and_then(|wait| Instant::now().checked_add(wait)).with_context(|| {
            format!(
                "`--start-at` is {start_at}, and by this host's clock it is already {}\n\
                 hint: start all hosts again with a later time",
                now.as_secs()
            )
        })?;
        Ok(Some(Split {
            parts,
            store,
            start_at,
            start,
            host,
            first_port,
            bundle_store,
            certificates,
        }))
    }
}

/// The racks or the frontends that run on a host with these parts. With none, it runs them all.
pub fn share(parts: &[Part], kind: Kind, workload: &Workload) -> Range<usize> {
    match parts.iter().find(|part| part.kind == kind) {
        Some(part) => part.range(workload),
        None if parts.is_empty() => 0..kind.count(workload),
        None => 0..0,
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Racks,
    Frontends,
    Clients,
}

impl Kind {
    const ALL: [Self; 3] = [Self::Racks, Self::Frontends, Self::Clients];

    /// The kind of part that plays the traffic.
    pub fn of_clients(client: Client) -> Self {
        match client {
            Client::Stock => Self::Frontends,
            Client::Tailcut => Self::Clients,
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Racks => "racks",
            Self::Frontends => "frontends",
            Self::Clients => "clients",
        }
    }

    fn count(self, workload: &Workload) -> usize {
        match self {
            Self::Racks => workload.fleet.racks,
            Self::Frontends | Self::Clients => workload.fleet.frontends,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    kind: Kind,
    index: u16,
    of: u16,
}

impl Part {
    fn range(self, workload: &Workload) -> Range<usize> {
        let edge = |index| usize::from(index) * self.kind.count(workload) / usize::from(self.of);
        edge(self.index)..edge(self.index + 1)
    }
}

/// The racks and frontends that none of `parts` played. It is an error if two played the same.
pub fn unplayed(parts: &[Part], workload: &Workload, client: Client) -> Result<Vec<String>> {
    let mut unplayed = Vec::new();
    for kind in
        Kind::ALL.into_iter().filter(|&kind| kind != Kind::Clients || client == Client::Tailcut)
    {
        let name = |index| format!("{}-{index}", kind.name().trim_end_matches('s'));
        let of_kind = parts.iter().filter(|part| part.kind == kind);
        let mut played: Vec<_> = of_kind.map(|part| part.range(workload)).collect();
        played.sort_by_key(|range| range.start);
        played.push(kind.count(workload)..usize::MAX);
        let mut next = 0;
        for Range { start, end } in played {
            match start.checked_sub(next) {
                None => bail!("two records hold {}\nhint: pass each record once", name(start)),
                Some(0) => {}
                Some(1) => unplayed.push(name(next)),
                Some(_) => unplayed.push(format!("{} to {}", name(next), name(start - 1))),
            }
            next = end;
        }
    }
    Ok(unplayed)
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (name, share) = text.split_once(':')?;
            let kind = Kind::ALL.into_iter().find(|kind| kind.name() == name)?;
            let (index, of) = share.split_once('/')?;
            Some(Self { kind, index: index.parse().ok()?, of: of.parse().ok()? })
        };
        let part = parse().filter(|part| part.index < part.of);
        part.context("write `racks:I/N`, `frontends:I/N` or `clients:I/N`, with I from 0 to N-1")
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}/{}", self.kind.name(), self.index, self.of)
    }
}
