//! `tailcut status`

use std::io::{self, BufWriter, Write};
use std::time::Duration;

use anyhow::{Result, bail};
use serde_json::Value;
use tailcut_fleet::hints::complete;
use tailcut_fleet::store::StoreArgs;
use tailcut_fleet::{Kind, Member, Report, Status};

use super::timings::VersionTiming;
use super::traffic::Traffic;
use super::zones::Zones;
use crate::metrics::ask;
use crate::web;

/// How long a frozen node keeps the operator waiting.
const PATIENCE: Duration = Duration::from_secs(1);
const STORE_IS_FULL: &str = "the store is full, so it takes no order and no new node; make room on \
                             a folder's disk, or compact and defragment etcd, and run `etcdctl \
                             alarm disarm`";

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreArgs,
    /// Print one JSON object, which also lists every node
    // Gives output that a program can parse. Off, as people read the usual form more easily: use it
    // in scripts. Nothing was measured, and it has no journal entry.
    #[arg(long)]
    json: bool,
    /// Print a line for each node: its kind, name, address, rack, release and zone
    // Shows who is in the fleet. Off, as a large one would fill the screen. Use it to follow an
    // upgrade or find a node. Nothing was measured, and it has no journal entry.
    #[arg(long, conflicts_with = "json")]
    nodes: bool,
    /// Fail unless every version that has traffic is loaded on a server and on all frontends, every node
    /// has joined, the frontends answer and reach their servers, and the store has room. A version
    /// that is named must be serving, or be a canary
    // Lets a script, such as `helm test`, tell a fleet that serves. Off, as a look at a fleet in trouble
    // has not failed. Nothing was measured (journal 1522).
    #[arg(long, conflicts_with = "nodes", value_name = "MODEL/VERSION", require_equals = true)]
    check: Option<Option<String>>,
}

/// The nodes are kept apart, as a large fleet's would take seconds to pass through a `Value`.
#[derive(serde::Serialize)]
struct Output {
    #[serde(flatten)]
    status: Value,
    #[serde(flatten)]
    zones: Zones,
    traffic: Traffic,
    advice: String,
    nodes: Vec<Report>,
}

pub fn run(args: Args) -> Result<()> {
    // It opens a connection to every node.
    tailcut_wire::raise_open_file_limit();
    tokio::runtime::Runtime::new()?.block_on(show(args))
}

async fn show(args: Args) -> Result<()> {
    let store = args.store.address().open_existing()?;
    let (mut status, is_full) = (Status::read(&*store).await?, store.is_full().await);
    status.warnings.splice(..0, is_full.then(|| STORE_IS_FULL.into()));
    if args.nodes {
        for Report { member, release, .. } in &status.nodes {
            let Member { kind, name, address, rack, zone, .. } = member;
            let (kind, rack) =
                if *kind == Kind::Server { ("server", &**rack) } else { ("frontend", "-") };
            let line =
                format!("{kind:8}  {name:24}  {address:21}  {rack:16}  {}  {zone}", release.name);
            println!("{}", line.trim_end());
        }
        return Ok(());
    }
    let members = Vec::from_iter(status.nodes.iter().map(|node| node.member.clone()));
    let (frontends, servers) = ask(&web::client(PATIENCE), &members).await;
    let mut timings = VersionTiming::all(&frontends, |name| {
        status.models.iter().find(|it| it.model.name == name)?.settings.defaults.deadline_ms()
    });
    for timing in &mut timings {
        let model = status.models.iter().find(|it| it.model.name == timing.model);
        let version = model.and_then(|it| it.model.versions.get(&timing.version));
        timing.place = version.and_then(|it| it.place(&args.store.address()));
    }
    let traffic = Traffic { timings, ..Traffic::new(&members, &frontends, &servers) };
    let advice = traffic.advice(&status.warnings);
    let models = Vec::from_iter(status.models.iter().map(|it| &*it.model.name));
    let zones = Zones::new(&status.nodes, &models, [traffic.servers.busy, traffic.frontends.busy]);
    let fault = fault(&status, &traffic)
        .or_else(|| lack(&status, args.check.as_ref()?.as_ref()?))
        .or(is_full.then(|| "the store is full".into()))
        .filter(|_| args.check.is_some());
    if args.json {
        let nodes = std::mem::take(&mut status.nodes);
        let mut status = serde_json::to_value(&status)?;
        status.as_object_mut().and_then(|fields| fields.remove("nodes"));
        let mut out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
        serde_json::to_writer(&mut out, &Output { status, zones, traffic, advice, nodes })?;
        writeln!(out).and_then(|()| out.flush())?;
    } else {
        println!("{}", complete(&format!("{status}{zones}{traffic}\n{advice}")));
    }
    fault.map_or(Ok(()), |fault| bail!("the check failed: {fault}"))
}

fn fault(status: &Status, traffic: &Traffic) -> Option<String> {
    let unready = status.nodes.iter().find(|it| it.joining || it.unreached);
    let refusing = status.nodes.iter().find(|it| it.refuses_key);
    let faults = [
        refusing.map(|it| format!("{} follows no order", it.member.name)),
        status.models.is_empty().then(|| "no model is deployed".into()),
        status.outage(),
        status.is_damaged.then(|| "the store is damaged".into()),
        (status.frontends == 0).then(|| "no frontend is running".into()),
        unready.map(|it| format!("{} is not ready", it.member.name)),
        traffic.unheard_frontends.first().map(|name| format!("{name} does not answer")),
        traffic.expired.first().map(|name| format!("the certificate of {name} has expired")),
        traffic.lost_servers.first().map(|name| format!("frontends cannot reach {name}")),
    ];
    faults.into_iter().flatten().next()
}

fn lack(status: &Status, wanted: &str) -> Option<String> {
    let models = status.models.iter().map(|it| &it.model);
    let mut live =
        models.flat_map(|model| model.live_by_name().map(|it| format!("{}/{}", model.name, it.0)));
    (!live.any(|it| it == wanted)).then(|| format!("{wanted} is not serving"))
}
