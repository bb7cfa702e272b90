//! Thousands of members in one process, for `benchmarks/large_fleet.py`.
//!
//! Each has a connection to etcd of its own, and runs a real node's registration, replica and directory
//! on it. It loads no model and takes no query, and the members parse each state of the store only once
//! between them. Every fifth is a frontend.
//!
//! Each line on stdin is `start`, `leave` or `vanish` with the members' numbers, or `tell`, which
//! prints how far they have followed.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use clap::Parser;
use serde::Serialize;
use tailcut_fleet::rollout::Phase;
use tailcut_fleet::session::{
    Bundles, Directory, Inputs, JoinState, Registered, Registration, Replica, Session,
};
use tailcut_fleet::store::{Address, Snapshot};
use tailcut_fleet::{Kind, Member, Model, ModelSummary, Report, Settings};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::sleep;

/// A real node begins a load at random within this time, unless it is for a rollback.
const LOAD_TIME: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Args {
    store: Address,
    /// The model whose rollouts are followed.
    model: String,
    /// What a real server's and a real frontend's metrics ports said.
    #[arg(num_args = 2)]
    snapshots: Vec<PathBuf>,
}

struct Process {
    args: Args,
    responses: Vec<Arc<[u8]>>,
    states: Mutex<Vec<(Snapshot, Arc<State>)>>,
}

/// What follows from one snapshot.
struct State {
    /// For a server and for a frontend.
    reports: [Report; 2],
    bundles: Arc<Bundles>,
    model: Model,
}

/// Times are in seconds since 1970.
#[derive(Clone, Default, Serialize)]
struct Progress {
    is_frontend: bool,
    renewed_at: f64,
    read_at: f64,
    listed_at: f64,
    members_known: usize,
    /// When it first had each of the model's epochs, and the version that then served.
    epochs: BTreeMap<u64, (f64, String)>,
}

fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

impl Process {
    fn state(&self, snapshot: &Snapshot) -> Result<Arc<State>> {
        let mut states = self.states.lock().unwrap();
        if let Some((_, state)) =
            states.iter().rev().find(|it| it.0.sections() == snapshot.sections())
        {
            return Ok(state.clone());
        }
        let blank = Report { joining: false, ..Report::new(Member::server("", "", "")) };
        let (mut reports, mut bundles) = ([blank.clone(), blank], Bundles::new());
        for (name, json) in &snapshot.models {
            let model: Model = serde_json::from_str(json)?;
            let settings: Settings = serde_json::from_str(&snapshot.settings[name])?;
            let live = BTreeSet::from_iter(model.live().map(|it| it.digest.clone()));
            for (report, holds) in
                reports.iter_mut().zip([settings.placement.is_everywhere(), true])
            {
                Arc::make_mut(&mut report.epochs).insert(name.clone(), model.epoch);
                Arc::make_mut(&mut report.settings).insert(name.clone(), settings.epoch);
                Arc::make_mut(&mut report.memories)
                    .insert(name.clone(), ModelSummary::of(&model, &settings));
                match holds {
                    true => Arc::make_mut(&mut report.loaded).extend(live.clone()),
                    false => _ = Arc::make_mut(&mut report.elsewhere).insert(name.clone()),
                }
            }
            bundles.insert(name.clone(), live);
        }
        let model = serde_json::from_str(&snapshot.models[&self.args.model])?;
        let state = Arc::new(State { reports, bundles: bundles.into(), model });
        states.push((snapshot.clone(), state.clone()));
        Ok(state)
    }
}

struct Node {
    process: Arc<Process>,
    report: watch::Sender<Report>,
    progress: Mutex<Progress>,
}

impl Node {
    fn start(process: Arc<Process>, number: usize) -> Result<(Arc<Self>, JoinHandle<()>)> {
        let (is_frontend, host) =
            (number.is_multiple_of(5), format!("127.77.{}.{}", number / 250, 1 + number % 250));
        let port = std::net::TcpListener::bind((&*host, 0))?;
        port.set_nonblocking(true)?;
        let address = port.local_addr()?.to_string();
        let member = match is_frontend {
            true => Member::frontend(&format!("tailcut-frontend-5f7c9d8b64-{number:05}"), &address),
            false => Member {
                machine: Some(format!("ip-10-{}.ec2.internal", number / 8)),
                class: Some("ONNX Runtime 1.23.0 on x86_64 with avx2, avx512f, avx512vnni".into()),
                ..Member::server(
                    &format!("tailcut-server-6d4b8c7f95-{number:05}"),
                    &address,
                    &format!("ip-10-{}", number / 8),
                )
            },
        };
        let (zone, id) =
            (format!("zone-{}", number % 3), format!("{:016x}", rand::random::<u64>()));
        let me = Member { zone, process: Some(id), metrics: Some(address), ..member };
        let session =
            Session::new(process.args.store.clone().confirming_nothing().open()?, me.clone());
        let progress = Mutex::new(Progress { is_frontend, ..Progress::default() });
        let node =
            Arc::new(Self { process, report: watch::Sender::new(Report::new(me)), progress });
        Ok((node.clone(), tokio::spawn(node.run(session, TcpListener::from_std(port)?))))
    }

    async fn run(self: Arc<Self>, session: Arc<Session>, port: TcpListener) {
        let (registration, (declare, bundles)) =
            (Registration::new(session.clone()), watch::channel(Arc::default()));
        let (registered, mut renewals) = (registration.registered(), registration.registered());
        let (suspects, partners) = (watch::Sender::default().subscribe(), Default::default());
        let quorum = watch::Sender::default().subscribe();
        let inputs =
            Inputs { report: self.report.subscribe(), bundles, quorum, suspects, partners };
        let note_renewals = async {
            let mut last = None;
            while renewals.changed().await.is_ok() {
                let Registered { until, state, .. } = *renewals.borrow();
                if state == JoinState::Joined && std::mem::replace(&mut last, until) != until {
                    self.progress.lock().unwrap().renewed_at = now();
                }
            }
        };
        let is_frontend = self.report.borrow().member.kind == Kind::Frontend;
        let (tell_state, states) = watch::channel(None);
        tokio::select! {
            () = registration.keep(inputs) => {}
            () = note_renewals => {}
            Err(error) = self.follow_models(session.clone(), declare, registered, tell_state) => panic!("{error:#}"),
            () = self.report_on(states, is_frontend) => {}
            () = self.follow_members(session), if is_frontend => {}
            () = serve(port, self.process.responses[usize::from(is_frontend)].clone()) => {}
        }
    }

    /// As a real node does, it acts on no bundle before its record has it.
    async fn follow_models(
        &self,
        session: Arc<Session>,
        declare: watch::Sender<Arc<Bundles>>,
        mut registered: watch::Receiver<Registered>,
        states: watch::Sender<Option<Arc<State>>>,
    ) -> Result<()> {
        session.wait_for_layout().await;
        let (mut replica, mut is_new) = (Replica::open(session).await, false);
        loop {
            is_new |= replica.read().await.1;
            self.progress.lock().unwrap().read_at = now();
            if is_new {
                let state = self.process.state(&replica.snapshot)?;
                declare.send_if_modified(|it| std::mem::replace(it, state.bundles.clone()) != *it);
                if !registered.borrow().covers(&state.bundles) {
                    registered.wait_for(|it| it.covers(&state.bundles)).await?;
                    continue;
                }
                let serving = state.reports[0].memories[&state.model.name].serving.clone();
                self.progress.lock().unwrap().epochs.insert(state.model.epoch, (now(), serving));
                states.send_replace(Some(state));
                is_new = false;
            }
            replica.wait().await;
        }
    }

    /// A frontend counts ten requests a second in a canary.
    async fn report_on(&self, mut states: watch::Receiver<Option<Arc<State>>>, is_frontend: bool) {
        let (life, mut counted) = (Some(rand::random()), None::<String>);
        loop {
            tokio::select! {
                _ = states.changed() => {}
                () = sleep(Duration::from_secs(1)), if counted.is_some() => {
                    self.report.send_modify(|report| {
                        let counts = report.trials.entry(counted.clone().unwrap_or_default()).or_default();
                        (counts.old.all, counts.new.all) = (counts.old.all + 9, counts.new.all + 1);
                    });
                    continue;
                }
            }
            let Some(state) = states.borrow_and_update().clone() else { continue };
            let (wanted, old) =
                (&state.reports[usize::from(is_frontend)], self.report.borrow().clone());
            let is_canary =
                state.model.rollout.as_ref().is_some_and(|it| it.phase == Phase::Canary);
            counted = (is_canary && is_frontend).then(|| state.model.name.clone());
            let trials = if is_canary { old.trials } else { BTreeMap::new() };
            let loading = BTreeSet::from_iter(wanted.loaded.difference(&old.loaded).cloned());
            let next = Report { member: old.member, life, trials, ..wanted.clone() };
            if !loading.is_empty()
                && state.model.fallback().is_none_or(|it| !loading.contains(&it.digest))
            {
                self.report.send_replace(Report {
                    loaded: old.loaded,
                    loading,
                    joining: old.joining,
                    ..next.clone()
                });
                sleep(LOAD_TIME.mul_f64(rand::random())).await;
            }
            self.report.send_modify(|it| *it = Report { member: it.member.clone(), ..next });
        }
    }

    async fn follow_members(&self, session: Arc<Session>) {
        let mut directory = Directory::open(session).await;
        loop {
            directory.changed().await;
            if let Some(known) = directory.with_members(|members| members.count()) {
                let mut progress = self.progress.lock().unwrap();
                (progress.listed_at, progress.members_known) = (now(), known);
            }
        }
    }
}

/// Answers `status`, and hangs up on a frontend that takes it for a server.
async fn serve(port: TcpListener, response: Arc<[u8]>) {
    while let Ok((mut socket, _)) = port.accept().await {
        let (mut request, response) = (vec![0; 1024], response.clone());
        tokio::spawn(async move {
            let read =
                tokio::time::timeout(Duration::from_secs(5), socket.read(&mut request)).await;
            if read.is_ok() && request.starts_with(b"GET /snapshot") {
                let _ = socket.write_all(&response).await;
            }
        });
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    tailcut_wire::raise_open_file_limit();
    let args = Args::parse();
    let response = |path| {
        let body = std::fs::read_to_string(path)?;
        let head =
            format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}", body.len());
        anyhow::Ok(format!("{head}\r\n\r\n{body}").into_bytes().into())
    };
    let responses = args.snapshots.iter().map(response).collect::<Result<_>>()?;
    let process = Arc::new(Process { args, responses, states: Mutex::default() });
    let (send, mut lines) = mpsc::unbounded_channel();
    std::thread::spawn(move || std::io::stdin().lines().try_for_each(|line| send.send(line)));

    let mut nodes = BTreeMap::new();
    while let Some(line) = lines.recv().await {
        let line = line?;
        let (verb, numbers) = line.split_once(' ').unwrap_or((&line, ""));
        for number in numbers.split_whitespace() {
            let number = number.parse()?;
            match (verb, nodes.remove(&number)) {
                ("start", None) => _ = nodes.insert(number, Node::start(process.clone(), number)?),
                ("leave", Some((node, _))) => {
                    node.report.send_modify(|it| it.member.leaving = true)
                }
                ("vanish", Some((_, task))) => task.abort(),
                _ => bail!("cannot {verb} member {number}"),
            }
        }
        if verb == "tell" {
            let all = nodes.values().map(|(node, _)| {
                let mut progress = node.progress.lock().unwrap();
                while progress.epochs.len() > 4 {
                    progress.epochs.pop_first();
                }
                progress.clone()
            });
            println!("{}", serde_json::to_string(&Vec::from_iter(all))?);
        }
    }
    Ok(())
}
