//! Sees an order through: waits for the nodes to hear of it, pushes it to the servers that do not, and
//! finds out who could still answer against it.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tailcut_secure::Dialer;
use tokio::time::{Instant, sleep};

use crate::processes::{Process, Processes, with_partners, without_outvoted};
use crate::records::{CommandMemory, Contents, GRACE, Kind, Member, Reconciler, Report, VOTE_TERM};
use crate::server_link::{Reply, push};
use crate::status::warnings;
use crate::store::Store;

/// How long the nodes have to hear of it from the store.
const PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A server looks for what it should let go a few times in each [`GRACE`].
const LETTING_GO: Duration = Duration::from_millis(500);

/// Nodes only read the bundle store, so nothing can name those that a wipe has lost.
pub const LOST_NODES: &str = "etcd was wiped, and knows only the nodes that have reached it since, \
                              so any that are cut off from it may serve on unseen";

/// What an order has put an end to, of one model.
#[derive(Clone, Copy, PartialEq)]
pub enum Ended<'a> {
    /// Whichever are not live now.
    Versions,
    Version(&'a str),
    /// A canary's larger share.
    Share(&'a str),
    /// The defaults on which its live versions served.
    Terms,
}

/// An order's effect on one model, as the store has it.
struct OrderEffect<'a> {
    model: &'a str,
    ended: Ended<'a>,
    contents: Contents,
}

impl OrderEffect<'_> {
    fn is_known_to(&self, node: &Report) -> bool {
        let Self { model, contents, .. } = self;
        let settings = contents.settings.get(*model).filter(|_| self.ended == Ended::Terms);
        match contents.models.get(*model) {
            Some(record) => {
                node.has_seen(model, record.epoch)
                    && settings.is_none_or(|it| node.settings_epoch(model) >= it.epoch)
            }
            None => !node.epochs.contains_key(*model) && !node.is_blank(),
        }
    }

    fn concerns(&self, model: &str, digest: &str) -> bool {
        let record = self.contents.models.get(model);
        let is_live = record.is_some_and(|it| it.live().any(|it| it.digest == digest));
        let is_named =
            |name| self.contents.versions(model).any(|it| it.0 == name && it.1 == digest);
        model == self.model
            && match self.ended {
                Ended::Versions => !is_live,
                Ended::Version(name) => !is_live && is_named(name),
                Ended::Share(name) => is_named(name),
                Ended::Terms => is_live,
            }
    }

    fn concerns_process(&self, process: &Process) -> bool {
        process.record.bundles.as_ref().is_none_or(|bundles| {
            bundles.get(self.model).into_iter().flatten().any(|it| self.concerns(self.model, it))
        })
    }

    /// Says what to do if it concerns nodes that follow another store's record of the model.
    fn foreign(&self, processes: &Processes) -> Option<String> {
        let concerned = processes
            .running()
            .filter(|it| self.ended == Ended::Terms || self.concerns_process(it));
        let nodes = Vec::from_iter(concerned.filter_map(|it| it.report.clone()));
        warnings::foreign(self.contents.models.get(self.model)?, &nodes)
    }

    /// Those of the `unheard` that nothing but a vote can stop.
    fn unconfirmed<'a>(&self, processes: &Processes, unheard: &[&'a Process]) -> Vec<&'a Process> {
        let paired = with_partners(unheard, |model, digest| self.concerns(model, digest));
        let keys = BTreeSet::from_iter(paired.into_iter().map(|it| &it.key));
        // While one has a lease, it also serves with those whose records were swept.
        let may_have_partner = |it: &Process| it.report.is_some() && processes.round > 0;
        unheard
            .iter()
            .copied()
            .filter(|it| keys.contains(&it.key) || may_have_partner(it))
            .collect()
    }
}

/// The nodes that have not confirmed an order.
pub struct Unconfirmed {
    /// These may still be answering against it.
    answering: Vec<Member>,
    /// These have a lease, and may still have what was withdrawn.
    behind: Vec<Member>,
    /// So may [nodes that nothing names](LOST_NODES).
    has_unknown: bool,
}

impl Unconfirmed {
    /// For a wipe that etcd has no note of, as it has none until it is refilled.
    pub fn after_a_wipe(self, was_wiped: bool) -> Self {
        Self { has_unknown: self.has_unknown || was_wiped, ..self }
    }

    /// Of those that may still be answering against it.
    pub fn names(&self) -> Option<String> {
        let names = |kind| warnings::names_of(self.answering.iter().filter(|it| it.kind == kind));
        let both = [Kind::Frontend, Kind::Server].into_iter().filter_map(names);
        both.reduce(|frontends, servers| format!("{frontends}, with {servers},"))
    }

    /// Fails if any may be answering. `how` says in what way their answers would be out of date.
    pub fn ensure_none(&self, how: &str) -> Result<()> {
        let Some(names) = self.names() else {
            ensure!(
                !self.has_unknown,
                "the order is stored and the rest of the fleet follows it, but {LOST_NODES}, and go \
                 on answering {how}\n\
                 hint: once `tailcut status` lists every node that is running, the work is done: run \
                 this again with `--forget-absent`"
            );
            if let Some(names) = warnings::names_of(self.behind.iter()) {
                eprintln!(
                    "warning: for all we know it still runs on {names}, which cannot answer from it \
                     alone; a node lets go once it reaches the store"
                );
            }
            return Ok(());
        };
        bail!(
            "the order is stored and the rest of the fleet follows it, but {names} may go on \
             answering {how}: they have not confirmed it, and may be cut off, frozen or behind a \
             firewall\n\
             hint: stop them, or let them reach the store; `tailcut status` lists them. If they are \
             down for good, the work is done: run this again with `--forget-absent`"
        )
    }
}

/// For an order that is stored. Waits a while for each server that it concerns, even one that is absent.
pub async fn is_heard_by_servers(store: &dyn Store, model: &str, ended: Ended<'_>) -> Result<bool> {
    let (order, began) =
        (OrderEffect { model, ended, contents: Contents::read(store).await? }, Instant::now());
    loop {
        let (asked_at, processes) = (Instant::now(), Processes::read(store).await?);
        let is_heard = processes
            .running()
            .filter(|it| it.is_server() && order.concerns_process(it))
            .all(|it| it.report.as_ref().is_some_and(|it| order.is_known_to(it)));
        if is_heard || began.elapsed() >= PATIENCE {
            return Ok(is_heard);
        }
        sleep(LOOK_EVERY.max(asked_at.elapsed())).await;
    }
}

/// For an order that is stored. If the operator says that the absent `are_down`, they are forgotten.
pub async fn confirm(
    store: &dyn Store,
    dialer: &Dialer,
    model: &str,
    ended: Ended<'_>,
    are_down: bool,
) -> Result<Unconfirmed> {
    let read = async || {
        let contents = Contents::of(&CommandMemory::read(store, model).await?);
        anyhow::Ok(OrderEffect { model, ended, contents })
    };
    let (given, began) = (read().await?, Instant::now());
    // By their records' keys, once the order has been pushed.
    let mut acknowledged = None::<BTreeSet<String>>;
    loop {
        // A later order may have brought a version back.
        let (asked_at, now, mut processes) =
            (Instant::now(), read().await?, Processes::read(store).await?);
        let rest = LOOK_EVERY.max(asked_at.elapsed());
        if let Some(advice) = now.foreign(&processes) {
            ensure!(began.elapsed() < PATIENCE, advice);
            sleep(rest).await;
            continue;
        }
        let has_heard = |node: &Report| given.is_known_to(node) || now.is_known_to(node);
        let is_unheard =
            |it: &&Process| now.concerns_process(it) && !it.report.as_ref().is_some_and(has_heard);
        let is_present = |it: &&Process| it.report.is_some();
        let Some(acknowledged) = &acknowledged else {
            let unheard = Vec::from_iter(processes.running().filter(is_unheard));
            if unheard.iter().any(is_present) && began.elapsed() < PATIENCE {
                sleep(rest).await;
            } else {
                acknowledged = Some(tell_servers(store, dialer, unheard, are_down).await?);
            }
            continue;
        };
        let relies_on_servers = processes.running().filter(is_unheard).any(|it| !it.is_server());
        if are_down {
            processes.write_off_absent();
        }
        let unaware = processes.running().filter(|it| !it.report.as_ref().is_some_and(has_heard));
        let mut unheard = Vec::from_iter(unaware.filter(|it| !acknowledged.contains(&it.key)));
        // A server may vote though it never had what has ended.
        let mut unstopped = without_outvoted(&unheard);
        let has_present_voter = unheard.iter().any(|it| it.is_server() && is_present(it));
        unheard.retain(|it| now.concerns_process(it));
        unstopped.retain(|it| now.concerns_process(it));
        let unconfirmed = now.unconfirmed(&processes, &unstopped);
        let may_settle = unconfirmed.iter().any(|it| has_present_voter || is_present(it));
        // One that has only just died may be no cause for doubt once its lease has ended.
        if may_settle && began.elapsed() < processes.time_to_be_missed() {
            sleep(rest).await;
            continue;
        }
        match processes.sweep(store, "").await {
            Err(error) if are_down => return Err(error),
            Err(error) => tracing::debug!("cannot sweep the records of the dead: {error:#}"),
            Ok(()) => {}
        }
        let mut has_unknown = now.contents.has_lost_nodes();
        if has_unknown && are_down {
            Reconciler::again(store).write_off_lost_nodes().await?;
            has_unknown = false;
        } else if has_unknown && ended == Ended::Terms {
            // Scripts that set a fleet up give its defaults again, and must get through a recovery.
            eprintln!("warning: {LOST_NODES}, by the old settings");
            has_unknown = false;
        }
        if relies_on_servers && unconfirmed.is_empty() {
            let relies_on_votes = !now.unconfirmed(&processes, &unheard).is_empty();
            sleep(GRACE + LETTING_GO + VOTE_TERM * u32::from(relies_on_votes)).await;
        }
        let node = |it: &Process| it.record.node.clone();
        let behind = unheard.into_iter().filter(|it| is_present(it) && ended != Ended::Terms);
        let answering = unconfirmed.into_iter().map(node).collect();
        return Ok(Unconfirmed { answering, behind: behind.map(node).collect(), has_unknown });
    }
}

/// Returns the keys of those that acknowledged it.
async fn tell_servers(
    store: &dyn Store,
    dialer: &Dialer,
    mut unheard: Vec<&Process>,
    are_down: bool,
) -> Result<BTreeSet<String>> {
    unheard.retain(|it| it.is_server());
    let servers = Vec::from_iter(unheard.iter().map(|it| &it.record.node));
    let mut acknowledged = BTreeSet::new();
    for (reply, server) in push(store, dialer, &servers).await?.into_iter().zip(unheard) {
        let Member { name, address, .. } = &server.record.node;
        match reply {
            Reply::Acknowledged => _ = acknowledged.insert(server.key.clone()),
            Reply::Ignored if are_down && server.report.is_none() => bail!(
                "no node was forgotten: {name} is not down, since it answers at {address}, and it \
                 does not follow the order\n\
                 hint: stop it, or let it reach the store"
            ),
            Reply::Ignored | Reply::None => {}
        }
    }
    Ok(acknowledged)
}
