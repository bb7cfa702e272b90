//! Starting and stopping a node's tasks.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tailcut_core::frontend::ServerId;
use tailcut_wire::vital;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::context::Context;
use super::coordinator::Coordinator;
use super::follower::Follower;
use super::host::Host;
use super::loader::Loader;
use super::readiness::become_ready;
use super::{cleanup, membership, orders, sync, votes};
use crate::bundles::Cache;
use crate::processes::{Liveness, LivenessGuard, ProcessRecord};
use crate::records::{Announcement, Kind, Member};
use crate::session::{Inputs, JoinState, Registration, Session};
use crate::store::{Credentials, StoreArgs};
use crate::validation::check_name;

/// How long a node that is leaving tries to say so. Peers also find out from its connections.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
pub struct NodeArgs {
    #[command(flatten)]
    pub store: StoreArgs,
    /// Where fetched bundles are kept. It is checked at every start, so it can be shared or lost.
    /// It holds those in use, those that a rollback would load, and the last two others
    /// [default: tailcut/bundles in the user's cache folder]
    #[arg(long, env = "TAILCUT_CACHE", value_name = "DIR")]
    pub cache: Option<PathBuf>,
    /// The availability zone that it runs in, such as us-east-1a. Traffic stays within a zone while
    /// that has room
    // About 1% of rows then leave their zone, in place of two thirds. Unset, as only you know the
    // zones, and a zone that loses half its servers misses about twice as much in simulation. Set it
    // if traffic between zones costs money (journal 1502).
    #[arg(long, env = "TAILCUT_ZONE", value_name = "NAME")]
    pub zone: Option<String>,
    /// For frontends: a fleet of more nodes than this is split into cells, and each frontend then
    /// knows only the servers of its own
    #[arg(long, env = "TAILCUT_SPLIT_ABOVE", value_name = "NODES", default_value_t = Self::SPLIT_ABOVE)]
    pub split_above: NonZeroUsize,
}

impl NodeArgs {
    const SPLIT_ABOVE: NonZeroUsize = NonZeroUsize::new(1500).unwrap();

    pub fn new(store: StoreArgs, cache: PathBuf) -> Self {
        Self { store, cache: Some(cache), zone: None, split_above: Self::SPLIT_ABOVE }
    }

    pub fn cache(&self) -> PathBuf {
        let home = || Some(std::env::home_dir()?.join(".cache"));
        let base = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or_else(home);
        let default = base.unwrap_or_else(std::env::temp_dir).join("tailcut/bundles");
        self.cache.clone().unwrap_or(default)
    }
}

/// Dropping it stops the thread without a word to the store, as a crash would.
pub struct Node {
    context: Arc<Context>,
    /// See [`become_ready`].
    readiness: JoinHandle<()>,
    _stop: watch::Sender<()>,
    _held: LivenessGuard,
}

impl Node {
    pub fn start(args: &NodeArgs, mut me: Member, host: impl Host) -> Result<Self> {
        check_name(&me.name)?;
        let process = format!("{:016x}", rand::random::<u64>());
        (me.zone, me.process) = (args.zone.clone().unwrap_or_default(), Some(process.clone()));
        me.gossips = true;
        let (address, needs_store) =
            (args.store.address().confirming_nothing(), host.needs_store());
        let session = Session::new(address.open()?, me.clone());
        let (handles, held) = Liveness::take(&args.cache(), &ProcessRecord::key_of(&me));
        let registration =
            Registration::new(session.clone()).of_process(handles.clone(), needs_store);
        let machine = me.machine.clone().map(|it| (ServerId::of(&me.address), it));
        let announced = Announcement { process, machine, needs_store, ..Announcement::default() };
        host.announce(announced.clone());
        let Credentials { cluster_tls, admin_token, .. } = &args.store.credentials;
        let may_write = cluster_tls.is_none() || admin_token.is_some();
        let bundle_store = args.store.bundle_store()?.filter(|_| may_write);
        let dialer = args.store.dialer()?;
        let context = Context::new(session.clone(), host, dialer, registration.registered());
        let (declare, bundles) = watch::channel(Arc::default());
        let ((share, suspects), partners) = (watch::channel(Vec::new()), context.host.partners());
        let (report, quorum) = (context.report.subscribe(), context.quorum.subscribe());
        let inputs = Inputs { report, bundles, quorum, suspects, partners: partners.clone() };
        let loader = Loader::new(context.clone(), address, Cache(args.cache()));

        let stop = watch::Sender::new(());
        // At a limit on processes, blocking work waits for a thread if there is any, and else it panics.
        let runtime = Builder::new_current_thread()
            .thread_keep_alive(std::time::Duration::MAX)
            .enable_all()
            .build()?;
        runtime.spawn_blocking(|| ());
        runtime.spawn(vital(report_findings(context.clone())));
        runtime.spawn(vital(registration.keep(inputs)));
        runtime.spawn(cleanup::retire_predecessors(session.store.clone(), handles));
        let readiness = runtime.spawn(vital(become_ready(context.clone())));
        runtime.spawn(vital(sync::follow_store(context.clone(), declare)));
        runtime.spawn(vital(orders::reconcile(context.clone(), bundle_store)));
        runtime.spawn(vital(Follower::new(loader).run()));
        if session.me.kind == Kind::Frontend {
            // These must go on while a store in a folder holds the other thread up.
            let apart = Builder::new_current_thread().enable_all().build()?;
            apart.spawn(vital(sync::announce(context.clone(), announced)));
            apart.spawn(vital(votes::collect(context.clone())));
            run_until_dropped(apart, &stop)?;
            runtime.spawn(vital(sync::follow_servers(context.clone(), partners)));
            let (host, (listed, own)) = (&context.host, watch::channel(Vec::new()));
            let (peers, writers) = (context.peers.subscribe(), context.suspect_lists.subscribe());
            let lists = (host.suspects(), host.failed_inputs());
            runtime.spawn(vital(super::failed_inputs::add_to_list(lists, peers, listed)));
            runtime.spawn(vital(super::suspects::pace(own, writers, share)));
            runtime.spawn(vital(membership::follow(context.clone())));
            let split_above = args.split_above.get();
            runtime.spawn(vital(Coordinator { context: context.clone(), split_above }.run()));
        } else {
            runtime.spawn(vital(sync::announce(context.clone(), announced)));
            let pushes = context.host.pushes();
            runtime
                .spawn(vital(cleanup::report_ends(session.store.clone(), pushes.ends.subscribe())));
            runtime.spawn(vital(sync::follow_pushes(context.clone(), pushes)));
            runtime.spawn(vital(cleanup::sweep_servers(session)));
        }
        run_until_dropped(runtime, &stop)?;
        Ok(Self { context, readiness, _stop: stop, _held: held })
    }

    /// Waits until the node has caught up with the store and is registered there.
    pub async fn joined(&self) {
        self.reach(JoinState::Joined).await;
    }

    /// Whether a rolling update may go on to the next server.
    pub fn is_ready(&self) -> bool {
        self.context.registered.borrow().state == JoinState::Joined && self.readiness.is_finished()
    }

    /// Tells frontends to forget this node now, instead of when they tire of its silence.
    pub async fn leave(&self) {
        self.context.report.send_modify(|report| report.member.leaving = true);
        let _ = tokio::time::timeout(LEAVE_TIMEOUT, self.reach(JoinState::Left)).await;
    }

    async fn reach(&self, state: JoinState) {
        let mut changes = self.context.registered.clone();
        changes.wait_for(|now| now.state == state).await.expect("the fleet thread has died");
    }
}

fn run_until_dropped(runtime: Runtime, stop: &watch::Sender<()>) -> Result<()> {
    let mut stopped = stop.subscribe();
    std::thread::Builder::new()
        .name("fleet".into())
        .spawn(move || runtime.block_on(stopped.changed()))?;
    Ok(())
}

async fn report_findings(context: Arc<Context>) {
    let mut findings = context.host.findings();
    findings.mark_changed();
    while findings.changed().await.is_ok() {
        let mut findings = findings.borrow_and_update().clone();
        let doubts = findings
            .confirmed
            .iter()
            .filter_map(|(digest, it)| Some((digest.clone(), it.clone().err()?)));
        findings.withdrawn.extend(doubts);
        context.report.send_modify(|report| report.findings = findings);
    }
}
