//! A server's or a frontend's side of the control plane.
//!
//! It runs on a thread of its own and only ever pushes to its [`Host`]. While the store is out of
//! reach it pushes nothing, and the node serves on from its last view.

mod announcing;
mod cleanup;
mod contact;
mod coordinator;
mod finishing;
mod follower;
mod loader;
mod membership;
mod pushes;
mod records;
mod ring;
mod roster;
mod slots;
mod suspects;
mod trials;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tailcut_bundle::Bundle;
use tailcut_core::frontend::{FailedRecheck, Ring, Suspect};
use tailcut_secure::Dialer;
use tailcut_wire::vital;
use tokio::sync::{Notify, oneshot, watch};

use crate::cache::Cache;
use crate::epoch::{Announcement, GRACE};
use crate::processes::Record;
use crate::processes::exit::{Handles, Held};
use crate::rollout::Trial;
use crate::session::{Inputs, Partners, Registered, Registration, Session, Standing};
use crate::store::StoreArgs;
use crate::{Defaults, Findings, Kind, Member, Report};
use contact::Contact;
use coordinator::Coordinator;
use finishing::Intake;
use follower::{Follower, State};
use loader::Loader;
pub use pushes::Pushes;

/// How long a node that is leaving tries to say so. Peers also find out from its connections.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
pub struct NodeArgs {
    #[command(flatten)]
    pub store: StoreArgs,
    /// Where fetched bundles are kept. It is checked at every start, so it can be shared or lost.
    /// It holds those in use, and the last two that were
    /// [default: tailcut/bundles in the user's cache folder]
    #[arg(long, env = "TAILCUT_CACHE", value_name = "DIR")]
    pub cache: Option<PathBuf>,
    /// The availability zone that it runs in, such as us-east-1a. Traffic stays within a zone while
    /// that has room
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

    fn cache(&self) -> PathBuf {
        let home = || Some(std::env::home_dir()?.join(".cache"));
        let base = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or_else(home);
        let default = base.unwrap_or_else(std::env::temp_dir).join("tailcut/bundles");
        self.cache.clone().unwrap_or(default)
    }
}

/// The server or frontend that a [`Node`] keeps up to date. A server needs the methods up to
/// `announce`, and a frontend those from `findings` on.
pub trait Host: Send + Sync + 'static {
    /// The digests of the bundles that are `wanted` here. None is loaded before it is listed here.
    /// Those that are wanted `elsewhere` may stay, for frontends that have not heard of their move.
    fn keep(&self, _wanted: BTreeSet<String>, _elsewhere: BTreeSet<String>) {}

    fn pushes(&self) -> Pushes {
        Pushes::default()
    }

    /// The digests that a rollback would want again. It comes before each [`keep`](Self::keep).
    fn expect_rollbacks(&self, _to: BTreeSet<String>) {}

    /// Blocks until a fetch and a load may begin, and says whether they must give way to queries.
    /// The `turn` is from 0 for the fleet's first node to 1 for its last. An urgent load has none.
    fn wait_for_turn(&self, turn: Option<f64>) -> bool {
        turn.is_some()
    }

    /// Makes a verified bundle ready for queries. It may block. An error stops the rollout.
    fn load(&self, _bundle: &Arc<Bundle>, _gives_way: bool) -> Result<()> {
        Ok(())
    }

    fn findings(&self) -> watch::Receiver<Findings> {
        watch::Sender::default().subscribe()
    }

    fn partners(&self) -> Partners {
        Partners::default()
    }

    /// A server sends this on its links, and a frontend compares it with what they send.
    fn announce(&self, _ours: Announcement) {}

    /// Whether it uses a server only while one of the two has its lease.
    fn needs_store(&self) -> bool {
        false
    }

    /// What to serve from now on: one entry for each model that has a loaded version. `missing`
    /// names the others.
    fn serve(&self, _models: &[Served], _missing: &[String]) {}

    /// Follows each [`serve`](Self::serve), with the settings of the models that there are or were.
    fn take_stock(&self, _settings: &BTreeMap<String, crate::Settings>) {}

    /// The fleet's members, whenever they change.
    fn route(&self, _ring: Ring) {}

    /// The inputs that the other frontends should beware of.
    fn suspects(&self) -> watch::Receiver<Vec<Suspect>> {
        watch::Sender::default().subscribe()
    }

    /// Those that they have named, whenever that changes.
    fn set_suspects(&self, _suspects: Vec<Suspect>) {}

    /// The servers that should be fenced.
    fn failed_rechecks(&self) -> watch::Receiver<Vec<FailedRecheck>> {
        watch::Sender::default().subscribe()
    }
}

/// One model's loaded versions.
#[derive(Clone, Debug)]
pub struct Served {
    /// Answers the queries that name no version, but for the canary's share.
    pub default: Arc<Bundle>,
    /// The other end of a rollout. Clients may pin it.
    pub other: Option<Arc<Bundle>>,
    /// The share of the queries naming no version that goes to `other`.
    pub canary_share: f64,
    /// The share of them that `default` answers and `other` is asked as well.
    pub mirror_share: f64,
    /// Where to count how they fare, while either share is above 0.
    pub trial: Option<Arc<Trial>>,
    pub defaults: Defaults,
    /// Of the fleet's models, loaded or not. It answers the requests that name none.
    pub is_oldest: bool,
    /// A request holds this until it ends, and a rollout waits for that.
    pub intake: Intake,
}

impl Served {
    /// One version, with all the traffic.
    pub fn only(default: Arc<Bundle>) -> Self {
        let (other, canary_share, mirror_share, trial, defaults, intake) = Default::default();
        let is_oldest = true;
        Self { default, other, canary_share, mirror_share, trial, defaults, is_oldest, intake }
    }
}

/// Dropping it stops the thread without a word to the store, as a crash would.
pub struct Node {
    registered: watch::Receiver<Registered>,
    contact: watch::Receiver<Contact>,
    leaving: watch::Sender<bool>,
    _stop: oneshot::Sender<()>,
    _held: Held,
}

impl Node {
    pub fn start(args: &NodeArgs, mut me: Member, host: impl Host) -> Result<Self> {
        crate::check_name(&me.name)?;
        me.zone = args.zone.clone().unwrap_or_default();
        let address = args.store.address().confirming_nothing();
        let store = address.open()?;
        let dialer = Dialer::new(args.store.credentials.cluster_tls.as_deref())?;
        let host: Arc<dyn Host> = Arc::new(host);

        let (process, needs_store) =
            (format!("{:016x}", rand::random::<u64>()), host.needs_store());
        me.process = Some(process.clone());
        let (handles, held) = Handles::take(&args.cache(), &Record::key_of(&me));
        let announced = Announcement { process, needs_store, ..Announcement::default() };
        host.announce(announced.clone());

        let session = Session::new(store.clone(), me.clone());
        let (cache, tried) = (Cache(args.cache()), Notify::new());
        let loader = Loader { address, session: session.clone(), cache, host: host.clone(), tried };
        let registration =
            Registration::new(session.clone()).of_process(handles.clone(), needs_store);
        let registered = registration.registered();
        let (leaving, is_leaving) = watch::channel(false);
        let (has_ring, waits_for_ring) = watch::channel(me.kind == Kind::Server);
        let (follower, states) = Follower::new(me.clone(), loader);
        let (tell_contact, contact) = watch::channel(Contact::Awaited);
        let (tell_report, report) = watch::channel(Report::new(me.clone()));
        let (declare, bundles) = watch::channel(Default::default());
        let (tell_records, records) = watch::channel(Default::default());
        let (findings, pushes, partners) = (host.findings(), host.pushes(), host.partners());
        let inputs =
            Inputs { report, bundles, suspects: host.suspects(), partners: partners.clone() };
        let (delay, has_read) =
            (if me.kind == Kind::Server { GRACE } else { Duration::ZERO }, Arc::new(Notify::new()));

        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.spawn(vital(assemble_reports(
            states.clone(),
            contact.clone(),
            findings.clone(),
            is_leaving,
            tell_report,
        )));
        runtime.spawn(vital(registration.keep(inputs)));
        runtime.spawn(cleanup::retire_predecessors(store.clone(), handles));
        runtime.spawn(vital(contact::await_frontend(
            store.clone(),
            findings,
            registered.clone(),
            tell_contact,
        )));
        runtime.spawn(vital(announcing::follow(
            host.clone(),
            announced,
            delay,
            states.clone(),
            registered.clone(),
            records.clone(),
            has_read.clone(),
        )));
        let follows = records::follow(
            session.clone(),
            tell_records.clone(),
            has_read,
            declare,
            registered.clone(),
        );
        let first = session.clone();
        runtime.spawn(vital(async move {
            first.wait_for_layout().await;
            follows.await
        }));
        runtime.spawn(vital(follower.run(records.clone(), waits_for_ring)));
        if me.kind == Kind::Frontend {
            let (tell_rank, rank) = watch::channel(None);
            runtime.spawn(vital(records::heed_servers(session.clone(), partners, records.clone())));
            runtime.spawn(vital(membership::follow(
                session.clone(),
                dialer.clone(),
                host,
                has_ring,
                tell_rank,
                states,
            )));
            let split_above = args.split_above.get();
            runtime.spawn(vital(Coordinator { session, dialer, split_above, records }.run(rank)));
        } else {
            runtime.spawn(vital(cleanup::report_ends(store, pushes.ends())));
            runtime.spawn(vital(pushes::follow(pushes, tell_records, session.clone())));
            runtime.spawn(vital(cleanup::sweep_servers(session)));
        }
        let (stop, stopped) = oneshot::channel();
        std::thread::Builder::new()
            .name("fleet".into())
            .spawn(move || runtime.block_on(stopped))?;
        Ok(Self { registered, contact, leaving, _stop: stop, _held: held })
    }

    /// Waits until the node has caught up with the store and is registered there.
    pub async fn joined(&self) {
        self.reach(Standing::Joined).await;
    }

    /// Whether it has joined, and a frontend has got through to it, or there was none to wait for.
    pub fn is_ready(&self) -> bool {
        self.registered.borrow().standing == Standing::Joined
            && *self.contact.borrow() == Contact::Settled
    }

    /// Tells frontends to forget this node now, instead of when they tire of its silence.
    pub async fn leave(&self) {
        self.leaving.send_replace(true);
        let _ = tokio::time::timeout(LEAVE_TIMEOUT, self.reach(Standing::Left)).await;
    }

    async fn reach(&self, standing: Standing) {
        let mut changes = self.registered.clone();
        changes.wait_for(|now| now.standing == standing).await.expect("the fleet thread has died");
    }
}

async fn assemble_reports(
    mut states: watch::Receiver<State>,
    mut contact: watch::Receiver<Contact>,
    mut findings: watch::Receiver<Findings>,
    mut is_leaving: watch::Receiver<bool>,
    reports: watch::Sender<Report>,
) {
    loop {
        let mut report = states.borrow_and_update().report.clone();
        report.unreached = *contact.borrow_and_update() == Contact::Overdue;
        report.member.leaving = *is_leaving.borrow_and_update();
        report.findings = findings.borrow_and_update().clone();
        reports.send_replace(report);
        tokio::select! {
            Ok(()) = states.changed() => {}
            Ok(()) = contact.changed() => {}
            Ok(()) = findings.changed() => {}
            Ok(()) = is_leaving.changed() => {}
            else => return,
        }
    }
}
