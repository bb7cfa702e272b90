//! A server's or a frontend's side of the control plane.
//!
//! It runs on a thread of its own and only ever pushes to its [`Host`]. While the store is out of
//! reach it pushes nothing, and the node serves on from its last view.

mod announcing;
pub(crate) mod cache;
mod contact;
mod finishing;
mod follower;
mod loader;
mod membership;
mod partners;
mod pushes;
mod records;
mod registration;
mod ring;
mod roll_call;
mod roster;
mod slots;
mod suspects;
mod trials;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tailcut_bundle::Bundle;
use tailcut_core::frontend::{FailedRecheck, Ring, Suspect};
use tailcut_secure::Dialer;
use tailcut_wire::vital;
use tokio::sync::{Notify, oneshot, watch};

use crate::epoch::{Announcement, GRACE};
use crate::processes::Record;
use crate::processes::exit::{Handles, Held};
use crate::rollout::Trial;
use crate::store::StoreArgs;
use crate::{Defaults, Findings, Kind, Member};
use cache::Cache;
use contact::{Contact, Standing};
use finishing::Intake;
use follower::Follower;
use loader::Loader;
pub use partners::Partners;
pub use pushes::Pushes;
use registration::News;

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
}

impl NodeArgs {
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
    fn wait_for_turn(&self, _is_urgent: bool) -> bool {
        false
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
    standing: watch::Receiver<Standing>,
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
        let (cache, tried) = (Cache(args.cache()), Notify::new());
        let needs_answers = me.kind == Kind::Server;
        let loader = Loader { store: address, cache, host: host.clone(), needs_answers, tried };

        let (process, needs_store) =
            (format!("{:016x}", rand::random::<u64>()), host.needs_store());
        me.process = Some(process.clone());
        let (handles, held) = Handles::take(&args.cache(), &Record::key_of(&me));
        let record = Record { handles: handles.clone(), needs_store, ..Record::of(me.clone()) };
        let announced = Announcement { process, needs_store, ..Announcement::default() };
        host.announce(announced.clone());

        let (leaving, is_leaving) = watch::channel(false);
        let (tell_standing, standing) = watch::channel(Standing::Joining);
        let (has_ring, waits_for_ring) = watch::channel(me.kind == Kind::Server);
        let (follower, states) = Follower::new(me.clone(), loader);
        let (tell_contact, contact) = watch::channel(Contact::Awaited);
        let (findings, suspects, pushes) = (host.findings(), host.suspects(), host.pushes());
        let greeted = contact::await_frontend(
            store.clone(),
            findings.clone(),
            standing.clone(),
            tell_contact,
        );
        let (declare, bundles) = watch::channel(Default::default());
        let (tell_registered, registered) = watch::channel(Default::default());
        let news = News {
            states: states.clone(),
            contact: contact.clone(),
            findings,
            suspects,
            is_leaving,
            bundles,
            partners: host.partners(),
        };
        let delay = if me.kind == Kind::Server { GRACE } else { Duration::ZERO };
        let (tell_records, records) = watch::channel(Default::default());
        let (prompt, has_read) = (Arc::new(Notify::new()), Arc::new(Notify::new()));
        let announces = announcing::follow(
            host.clone(),
            announced,
            delay,
            states.clone(),
            registered.clone(),
            records.clone(),
            has_read.clone(),
        );

        let (stop, stopped) = oneshot::channel();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let run = async move {
            if me.kind == Kind::Frontend {
                tokio::spawn(vital(records::prompt_regularly(prompt.clone())));
                tokio::spawn(vital(membership::follow(
                    store.clone(),
                    dialer,
                    me,
                    host,
                    has_ring,
                    states,
                )));
            } else {
                tokio::spawn(vital(roll_call::sweep_servers(store.clone(), me)));
                tokio::spawn(vital(roll_call::report_ends(store.clone(), pushes.ends())));
            }
            tokio::spawn(roll_call::retire_predecessors(store.clone(), handles));
            tokio::spawn(vital(pushes::follow(pushes, tell_records.clone(), prompt.clone())));
            tokio::spawn(vital(records::follow(
                store.clone(),
                tell_records,
                prompt,
                has_read,
                declare,
                registered,
            )));
            tokio::spawn(vital(follower.run(records, waits_for_ring)));
            tokio::spawn(vital(greeted));
            tokio::spawn(vital(announces));
            tokio::spawn(vital(registration::keep(
                store,
                record,
                news,
                tell_standing,
                tell_registered,
            )));
            let _ = stopped.await;
        };
        std::thread::Builder::new().name("fleet".into()).spawn(move || runtime.block_on(run))?;
        Ok(Self { standing, contact, leaving, _stop: stop, _held: held })
    }

    /// Waits until the node has caught up with the store and is registered there.
    pub async fn joined(&self) {
        self.reach(Standing::Joined).await;
    }

    /// Whether it has joined, and a frontend has got through to it, or there was none to wait for.
    pub fn is_ready(&self) -> bool {
        *self.standing.borrow() == Standing::Joined && *self.contact.borrow() == Contact::Settled
    }

    /// Tells frontends to forget this node now, instead of when they tire of its silence.
    pub async fn leave(&self) {
        self.leaving.send_replace(true);
        let _ = tokio::time::timeout(LEAVE_TIMEOUT, self.reach(Standing::Left)).await;
    }

    async fn reach(&self, standing: Standing) {
        let mut changes = self.standing.clone();
        changes.wait_for(|now| *now == standing).await.expect("the fleet thread has died");
    }
}
