//! One run from start to finish: the load on its threads, and the faults on this one.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tailcut_fleet::store::LocalEtcd;
use tailcut_workload::{Change, Client, FaultEvent, Node};

use crate::assets::Images;
use crate::cluster::{Cluster, Setup};
use crate::external::External;
use crate::interrupt;
use crate::load::{Load, Player, Progress, link_traffic};
use crate::machine::Ticks;
use crate::record::{Record, Usage, digest_of};
use crate::rollouts::Operator;
use crate::system::System;

/// Time for the frontends to accept the clients' connections before the first query.
const SETTLE: Duration = Duration::from_millis(300);
/// How long a host of a split run stays after the last deadline, for hosts whose clocks are behind.
const STAY_ON: Duration = Duration::from_secs(2);

/// `workload_text` is the file that `setup.workload` came from.
pub fn run(setup: &Setup, workload_text: &str, images: &Images) -> Result<Record> {
    let workload = setup.workload;
    let mut faults = workload.fault_schedule(setup.servers(), LocalEtcd::MEMBERS);
    faults.retain(|event| setup.is_here(event.node));
    let (servers, homes) = (setup.servers_here().len(), setup.frontends_here());
    eprintln!(
        "starting a fleet (servers: {servers}, frontends: {}, policy: {})",
        homes.len(),
        setup.policy
    );
    let launched = Instant::now();
    let mut cluster = Cluster::start(setup, &faults)?;
    let startup = launched.elapsed();
    let mut record =
        Record { startup, ..play(&mut cluster, setup, &faults, workload_text, images)? };
    record.crashes.extend(cluster.crashes());
    record.usage.server_rss_kib = record.usage.server_rss_kib.max(cluster.largest_server_kib());
    let proxies =
        (setup.client == Client::Tailcut && setup.other_proxy.is_none()).then(|| cluster.proxies());
    let nodes = cluster.monitors().into_iter().chain(proxies.into_iter().flatten());
    record.traffic = nodes.filter_map(link_traffic).collect();
    record.audit_logs = cluster.audit_logs()?;
    Ok(record)
}

/// Like [`run`], on the system that `command` starts.
pub fn run_external(
    command: &str,
    setup: &Setup,
    workload_text: &str,
    images: &Images,
) -> Result<Record> {
    let faults = setup.workload.fault_schedule(setup.servers(), LocalEtcd::MEMBERS);
    eprintln!("starting `{command}`");
    let mut external = External::start(command, setup, &faults)?;
    let record = play(&mut external, setup, &faults, workload_text, images)?;
    Ok(Record { policy: external.name().into(), is_external: true, ..record })
}

fn play(
    system: &mut dyn System,
    setup: &Setup,
    faults: &[FaultEvent],
    workload_text: &str,
    images: &Images,
) -> Result<Record> {
    let (workload, homes) = (setup.workload, setup.clients_here());
    if workload.network.packet_us + workload.network.frontend_us > 0.0 {
        eprintln!(
            "warning: `packet_us` and `frontend_us` are left out, as real nodes have their own"
        );
    }
    let manifest = setup.bundles[0].manifest();
    let load = Load {
        workload,
        manifest,
        images,
        frontends: system.frontends(),
        first_frontend: homes.start,
        trace_every: setup.trace_every,
        progress: Progress::default(),
    };
    let out_of_sockets =
        "the clients cannot connect\nhint: if they are out of files, raise `ulimit -n`";
    let players = load.players(&Vec::from_iter(homes.clone())).context(out_of_sockets)?;
    let mut record = Record {
        workload: workload_text.into(),
        seed: workload.seed,
        policy: setup.policy.to_string(),
        client: setup.client,
        bundles: setup.bundles.iter().map(|bundle| bundle.digest().to_string()).collect(),
        images: images.clone(),
        images_digest: digest_of(images),
        parts: setup.parts().to_vec(),
        start_at: setup.split.map(|split| split.start_at),
        servers: setup.servers_here().len(),
        ..Record::default()
    };

    let store = system.cluster().map(|cluster| cluster.store().clone());
    let operator = store.filter(|_| homes.contains(&0)).map(|store| Operator {
        workload,
        store,
        model: &manifest.model,
        servers: setup.servers(),
    });

    let (start, stop) = (wait_for_start(setup)?, &load.progress.stop);
    thread::scope(|scope| {
        let play = |player: Player| player.play(start).inspect_err(|_| stop.store(true, Relaxed));
        let threads: Vec<_> =
            players.into_iter().map(|player| scope.spawn(move || play(player))).collect();
        let rollouts = operator.map(|operator| scope.spawn(move || operator.play(start, stop)));
        let director =
            Director { setup, start, system, record: &mut record, progress: &load.progress };
        director.direct(faults).inspect_err(|_| stop.store(true, Relaxed))?;
        for thread in threads {
            record
                .logs
                .push(thread.join().expect("a load thread panicked").context(out_of_sockets)?);
        }
        if let Some(rollouts) = rollouts {
            record.rollouts = rollouts.join().expect("the operator's thread panicked")?;
        }
        interrupt::check()
    })?;
    Ok(Record { packets: system.hardware().packets(), ..record })
}

/// Returns the run's start, shortly before it comes.
fn wait_for_start(setup: &Setup) -> Result<Instant> {
    let Some(split) = setup.split else { return Ok(Instant::now() + SETTLE) };
    ensure!(
        Instant::now() < split.start,
        "this host was ready {:.1?} after the start time\n\
         hint: start all hosts again with a later `--start-at`",
        split.start.elapsed()
    );
    eprintln!("ready, with {:.1?} to go", split.start - Instant::now());
    while Instant::now() + SETTLE < split.start {
        interrupt::check()?;
        thread::sleep(interrupt::POLL_EVERY);
    }
    Ok(split.start)
}

enum Step {
    Fault(Node, Change),
    Drain(Node),
    StartMeasuring,
    StopMeasuring,
    ShowProgress,
    Leave,
}

/// Does what the run's timeline says, on time.
struct Director<'a> {
    setup: &'a Setup<'a>,
    start: Instant,
    system: &'a mut dyn System,
    record: &'a mut Record,
    progress: &'a Progress,
}

impl Director<'_> {
    fn direct(mut self, faults: &[FaultEvent]) -> Result<()> {
        let (mut before, mut ticks) = (Usage::default(), Ticks::default());
        for (at, step) in self.timeline(faults) {
            while let Some(wait) = (self.start + at).checked_duration_since(Instant::now()) {
                interrupt::check()?;
                self.system.cluster().map_or(Ok(()), Cluster::relaunch_drained)?;
                thread::sleep(wait.min(interrupt::POLL_EVERY));
            }
            if self.progress.stop.load(Relaxed) {
                break;
            }
            match step {
                Step::Fault(node, change) => self.inject(node, change)?,
                Step::Drain(node) => self
                    .system
                    .cluster()
                    .context("only a tailcut fleet can be drained")?
                    .drain(node)?,
                Step::StartMeasuring => (before, ticks) = (self.system.usage()?, Ticks::now()),
                Step::StopMeasuring => {
                    self.record.usage = self.system.usage()?.since(before);
                    self.record.machine = Ticks::now().since(ticks);
                }
                Step::ShowProgress => self.show_progress(at),
                Step::Leave => {}
            }
        }
        Ok(())
    }

    fn timeline(&mut self, faults: &[FaultEvent]) -> Vec<(Duration, Step)> {
        let workload = self.setup.workload;
        let mut steps =
            vec![(workload.warmup(), Step::StartMeasuring), (workload.end(), Step::StopMeasuring)];
        let seconds = (1..).map(Duration::from_secs).take_while(|&at| at < workload.end());
        steps.extend(seconds.chain([workload.end()]).map(|at| (at, Step::ShowProgress)));

        if self.setup.rolling_restart {
            let servers = (0..self.setup.servers()).map(Node::Server).collect();
            let frontends = (0..workload.fleet.frontends).map(Node::Frontend).collect();
            for nodes in [servers, frontends] as [Vec<_>; 2] {
                let gap_s = workload.duration_s / nodes.len() as f64;
                let turn =
                    |(index, node)| (workload.moment(index as f64 * gap_s), Step::Drain(node));
                let turns = nodes.into_iter().enumerate();
                steps.extend(turns.filter(|&(_, node)| self.setup.is_here(node)).map(turn));
            }
        }

        // Once the last deadline has passed, every frontend is woken and reconnected. From then on
        // none has an excuse for a query that it took and never answered.
        let last_deadline = workload.end() + workload.longest_deadline();
        let (mut paused, mut cut) = (BTreeMap::new(), BTreeMap::new());
        for &FaultEvent { at, node, change } in
            faults.iter().take_while(|event| event.at < last_deadline)
        {
            steps.push((at, Step::Fault(node, change)));
            match change {
                Change::Pause => paused.insert(node, Change::Resume),
                Change::Resume | Change::Kill => paused.remove(&node),
                Change::Cut => cut.insert(node, Change::Reconnect),
                Change::Reconnect => cut.remove(&node),
                Change::Restart { .. }
                | Change::Slow { .. }
                | Change::Starve { .. }
                | Change::Link { .. }
                | Change::Replace
                | Change::StallModel
                | Change::ResumeModel => None,
            };
        }
        // Another system never promised to answer while a server is frozen, so its servers wake too.
        let is_external = self.system.cluster().is_none();
        let cures = paused
            .into_iter()
            .chain(cut)
            .filter(|(node, _)| is_external || matches!(node, Node::Frontend(_)));
        steps.extend(cures.map(|(node, cure)| (last_deadline, Step::Fault(node, cure))));
        steps.extend(self.setup.split.map(|_| (last_deadline + STAY_ON, Step::Leave)));
        steps.sort_by_key(|&(at, _)| at);
        steps
    }

    fn inject(&mut self, node: Node, change: Change) -> Result<()> {
        self.record.faults.push(FaultEvent { at: self.start.elapsed(), node, change });
        self.system.apply(node, change)
    }

    fn show_progress(&mut self, at: Duration) {
        self.record.crashes.extend(self.system.cluster().into_iter().flat_map(Cluster::crashes));
        let workload = self.setup.workload;
        let (sent, missed) = (self.progress.sent.load(Relaxed), self.progress.missed.load(Relaxed));
        let filled = (at.div_duration_f64(workload.end()) * 30.0) as usize;
        let line = format!(
            "  [{:<30}] {:>3} of {} s, {sent} queries, {missed} missed{}",
            "#".repeat(filled),
            at.as_secs(),
            workload.end().as_secs(),
            if at <= workload.warmup() { " (warming up)" } else { "" },
        );
        let is_last = at == workload.end();
        if io::stderr().is_terminal() {
            eprint!("\r{line}\x1b[K{}", if is_last { "\n" } else { "" });
        } else if is_last || at.as_secs().is_multiple_of(5) {
            eprintln!("{line}");
        }
    }
}
