//! Makes sure that versions which have ended answer nowhere.
//!
//! An answer takes a frontend and a server, so one of them that has heard is enough. Servers that
//! do not hear it from the store are told on their own port.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Result, bail};
use tailcut_core::protocol::{Recall, ToFrontend, ToServer, Update};
use tailcut_core::{Digest, Output};
use tailcut_secure::Dialer;
use tailcut_wire::Link;
use tokio::time::{Instant, sleep, timeout};

use crate::absent::{RollCall, Trace, those_that};
use crate::reading::{Reading, parse_all};
use crate::recall_key::RecallKey;
use crate::status::warnings;
use crate::store::{Section, Store};
use crate::{Kind, Member, Model, Report, Settings};

/// How long the nodes have to hear of it from the store, and then a server to let go.
const PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How long a server gives its store to contradict a recall.
pub const TIME_TO_CONTRADICT: Duration = Duration::from_secs(2);
/// By then a server has acted on a recall, and offers nothing that it was still loading.
const TIME_TO_HEED: Duration = TIME_TO_CONTRADICT.saturating_add(Duration::from_millis(500));
/// A server of an older release takes up to 15 s to call a version that it is asked for a stray.
const TIME_TO_NAME_STRAYS: Duration = Duration::from_secs(17);

/// The nodes that may be running, and have not been seen to let go.
#[derive(Default)]
pub struct Holdouts {
    frontends: Vec<Member>,
    servers: Vec<Member>,
    /// Servers of older releases that have heard. They keep a version for as long as it gets
    /// queries, and frontends of those releases leave no trace.
    older: Vec<Member>,
    /// One of the frontends had such servers, which nothing else shows if they are cut off too.
    may_have_untraced: bool,
    ended: BTreeSet<String>,
}

impl Holdouts {
    /// Fails if a server of an older release shows that some frontend has not heard.
    pub async fn watch_older_servers(&self, store: &dyn Store) -> Result<()> {
        let is_asked = |node: &&Report| !node.findings.strays.is_disjoint(&self.ended);
        let began = Instant::now();
        while !self.older.is_empty() && began.elapsed() < TIME_TO_NAME_STRAYS {
            if let Some(names) = warnings::names(Report::list(store).await?.iter().filter(is_asked))
            {
                bail!(
                    "the order is stored and the rest of the fleet follows it, but a frontend that \
                     has not heard still gets answers from what was withdrawn, on {names}\n\
                     hint: upgrade or restart those servers, or find the frontend that \
                     `tailcut status` lacks, and stop it or let it reach the store"
                );
            }
            sleep(5 * LOOK_EVERY).await;
        }
        if let Some(names) = warnings::names_of(self.older.iter()) {
            eprintln!(
                "warning: an older release runs on {names}, and keeps what was withdrawn until it \
                 has had no query for a minute; `tailcut status` says if a frontend still asks for it"
            );
        }
        Ok(())
    }

    /// An error if they can answer between them, and a warning if not.
    pub fn tell_operator(&self) -> Result<()> {
        let Some(names) = warnings::names_of(self.frontends.iter().chain(&self.servers)) else {
            return Ok(());
        };
        let untraced = || self.may_have_untraced.then(|| "servers of an older release".into());
        let servers = warnings::names_of(self.servers.iter()).or_else(untraced);
        if let Some((frontends, servers)) = warnings::names_of(self.frontends.iter()).zip(servers) {
            let trace = Trace::key_of(&self.frontends[0]);
            bail!(
                "the order is stored and the rest of the fleet follows it, but {frontends} may go \
                 on answering from what was withdrawn, with {servers}: they have not confirmed it, \
                 and may be cut off, frozen or behind a firewall\n\
                 hint: stop them, or let them reach the store. If they are down for good, the work is \
                 done: run this again with `--forget-absent`, or delete the store's key for each, \
                 such as `reports/{trace}`"
            );
        }
        eprintln!(
            "warning: for all we know it still runs on {names}, which cannot answer from it alone; \
             a node lets go once it reaches the store, and `--forget-absent` forgets one that is \
             down for good"
        );
        Ok(())
    }
}

/// What the store says has ended of one model.
struct Ended<'a> {
    name: &'a str,
    /// `None` if the whole model has gone.
    epoch: Option<u64>,
    digests: BTreeSet<String>,
    key: Option<RecallKey>,
}

impl<'a> Ended<'a> {
    async fn read(store: &'a dyn Store, name: &'a str) -> Result<Self> {
        let reading = Reading::of(store, name).await?;
        let model = reading.model()?;
        let retired = reading.settings().unwrap_or_default().retired;
        let mut digests = BTreeSet::from_iter(retired.into_values());
        if let Some(model) = &model {
            digests.extend(model.versions.values().map(|version| version.digest.clone()));
            digests.retain(|digest| model.live().all(|version| version.digest != *digest));
        }
        Ok(Self { name, epoch: model.map(|it| it.epoch), digests, key: reading.recall_key() })
    }

    fn recalls(&self, store: &dyn Store) -> Result<Vec<Recall>> {
        let digests = Vec::from_iter(self.digests.iter().filter_map(|hex| parse_digest(hex)));
        match &self.key {
            Some(key) => key.sign(&digests, store.admin_token()),
            None => Ok(digests.into_iter().map(Recall::unsigned).collect()),
        }
    }

    fn is_known_to(&self, node: &Report) -> bool {
        match self.epoch {
            Some(epoch) => node.has_seen(self.name, epoch),
            None => !node.epochs.contains_key(self.name) && !node.is_blank(),
        }
    }
}

/// Waits for the nodes to hear which of the model's versions have ended, and tells the servers that
/// do not. `before` are the nodes that were there when the order was given. The absent that do not
/// confirm are forgotten if the operator says that they `are_dead`.
pub async fn recall(
    store: &dyn Store,
    dialer: &Dialer,
    model: &str,
    before: &[Report],
    are_dead: bool,
) -> Result<Holdouts> {
    let (first, began) = (Ended::read(store, model).await?, Instant::now());
    if first.digests.is_empty() && first.epoch.is_some() && !are_dead {
        return Ok(Holdouts::default());
    }
    let roll = loop {
        let nodes = RollCall::take(store, "", before).await?;
        if nodes.present.iter().all(|it| first.is_known_to(it)) || began.elapsed() >= PATIENCE {
            break nodes;
        }
        sleep(LOOK_EVERY).await;
    };
    // A later order may have brought a version back.
    let now = Ended::read(store, model).await?;
    let has_heard = |node: &Report| first.is_known_to(node) || now.is_known_to(node);
    let (heard, behind): (Vec<_>, Vec<_>) = roll.present.iter().cloned().partition(has_heard);
    let unheard = behind.into_iter().map(|node| node.member).chain(roll.absent.iter().cloned());
    let mut may_run = roll.those_that_may_run(unheard.collect()).await;
    let (mut servers, mut frontends): (Vec<_>, Vec<_>) =
        may_run.iter().cloned().partition(|it| it.kind == Kind::Server);
    let older = heard.into_iter().filter(|node| node.is_server() && node.life.is_none());
    let mut older = roll.those_that_may_run(older.map(|node| node.member).collect()).await;
    if !frontends.is_empty() {
        // They keep a version for as long as such a frontend uses it.
        servers.append(&mut older);
    }
    let (recalls, alive) = (&now.recalls(store)?, &OnceLock::new());
    let (absent, known) = (&roll.absent, &known_bundles(store).await?);
    let holds_out = |server: Member| async move {
        let mut has_spoken = false;
        // There are no recalls if the store had lost the model.
        let holds_out = recalls.is_empty() || {
            let told = tell(dialer, &server.address, recalls, known, &mut has_spoken);
            !matches!(timeout(PATIENCE, told).await, Ok(Ok(())))
        };
        if holds_out && has_spoken && absent.contains(&server) {
            alive.get_or_init(|| server);
        }
        holds_out
    };
    let mut servers = those_that(servers, holds_out).await;

    if are_dead {
        if let Some(server) = alive.get() {
            bail!(
                "the order is stored, but no node was forgotten: {} is not down, since {} answers \
                 and still offers what was withdrawn, or what the store does not know\n\
                 hint: stop it, or let it reach the store. If that is another fleet's server now, \
                 delete the store's key `reports/{}`",
                server.name,
                server.address,
                Trace::key_of(server)
            );
        }
        may_run.retain(|it| !servers.contains(it) && !frontends.contains(it));
        servers.retain(|it| !roll.absent.contains(it));
        frontends.retain(|it| !roll.absent.contains(it));
    }
    match roll.forget_all_but(store, &may_run).await {
        Err(error) if are_dead => return Err(error),
        // A frontend may lack the right, and then a command will do it.
        Err(error) => tracing::debug!("cannot forget the nodes that are dead: {error:#}"),
        Ok(()) => {}
    }
    let may_have_untraced = frontends.iter().any(|it| roll.has_older_servers(it));
    Ok(Holdouts { frontends, servers, older, may_have_untraced, ended: now.digests })
}

/// Of all the models, whether they are deployed or not.
async fn known_bundles(store: &dyn Store) -> Result<Vec<Digest>> {
    let versions = Model::list(store).await?.into_iter().flat_map(|it| it.versions.into_values());
    let settings = parse_all(&store.list(Section::Settings).await?, Settings::parse);
    let retired = settings.into_values().flat_map(|it| it.retired.into_values());
    Ok(versions.map(|it| it.digest).chain(retired).filter_map(|hex| parse_digest(&hex)).collect())
}

/// Ends once the server has had time to heed the recalls, and offers none of their bundles. Nor may
/// it offer one that is not `known`, which could be a version that the store lost when it was restored.
async fn tell(
    dialer: &Dialer,
    address: &str,
    recalls: &[Recall],
    known: &[Digest],
    has_spoken: &mut bool,
) -> Result<()> {
    let mut link = Link::dialled(dialer.dial(address).await?);
    let (mut untold, mut has_let_go, mut scratch) = (recalls, false, vec![0; 1 << 16]);
    let mut told_at = None::<Instant>;
    while !(has_let_go && told_at.is_some_and(|at| at.elapsed() >= TIME_TO_HEED)) {
        sleep(LOOK_EVERY).await;
        link.receive(&mut scratch, |message: ToFrontend<Output>| {
            if let Update::Serving { bundles, .. } = message.update {
                *has_spoken = true;
                has_let_go = !recalls.iter().any(|it| bundles.contains(&it.bundle))
                    && bundles.iter().all(|it| known.contains(it));
            }
        })?;
        if link.version().is_some() {
            for &recall in std::mem::take(&mut untold) {
                link.send(&ToServer::<&[u8]>::Recall(recall))?;
            }
        }
        link.flush()?;
        if untold.is_empty() && link.is_flushed() {
            told_at.get_or_insert_with(Instant::now);
        }
    }
    Ok(())
}

fn parse_digest(hex: &str) -> Option<Digest> {
    let byte = |at: usize| u8::from_str_radix(hex.get(2 * at..2 * at + 2)?, 16).ok();
    Some(Digest((0..32).map(byte).collect::<Option<Vec<_>>>()?.try_into().ok()?))
}
