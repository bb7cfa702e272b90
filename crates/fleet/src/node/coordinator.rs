//! What the first frontend by name does for the whole fleet: it publishes the layout and the cells,
//! counts the [rounds](crate::processes), and adds missing checksums. Two may do so at once for a
//! moment, which does no harm.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join, try_join_all};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::cleanup::sweep_interval;
use super::context::Context;
use super::view::View;
use crate::processes::{Processes, ROUND, parse_or_default, read_round};
use crate::records::{
    CELL_KEYS, FleetSize, Kind, Layout, Member, add_missing_checksums, cells, layout,
};
use crate::server_link::push;
use crate::store::{Entries, MOST_WRITES, Section, Store};

const SHORTEST_REST: Duration = Duration::from_millis(500);
const LONGEST_REST: Duration = Duration::from_secs(5);
/// Between those, it rests this many times as long as it has worked.
const REST_FACTOR: u32 = 60;
const WRITES_AT_ONCE: usize = 16 * MOST_WRITES;
const SHRINK_EVERY: Duration = Duration::from_secs(120);

pub struct Coordinator {
    pub context: Arc<Context>,
    pub split_above: usize,
}

impl Coordinator {
    pub async fn run(self) {
        let mut rank = self.context.rank.subscribe();
        while rank.wait_for(|it| *it == Some(0)).await.is_ok() {
            let (has_lost, layout) =
                (watch::Sender::new(false), watch::Sender::new(self.context.session.layout()));
            tokio::select! {
                _ = join(self.publish(&has_lost, &layout), self.count_rounds(&has_lost, &layout)) => {}
                () = self.add_checksums() => {}
                _ = rank.wait_for(|it| *it != Some(0)) => {}
            }
        }
    }

    async fn add_checksums(&self) {
        let store = &*self.context.session.store;
        let mut changes = store.changes();
        while changes.changed().await.is_ok() {
            if let Err(error) = add_missing_checksums(store).await {
                tracing::debug!("cannot add checksums: {error:#}");
            }
            sleep(LONGEST_REST).await;
        }
    }

    async fn publish(&self, has_lost: &watch::Sender<bool>, published: &watch::Sender<Layout>) {
        let (store, mut view) = (&*self.context.session.store, self.context.view.subscribe());
        let _ = view.wait_for(|it| it.asked_at.is_some()).await;
        let needs = |view: &View| (view.placements(), view.models.len());
        let mut watches = [
            (Section::Members, ""),
            (Section::Reports, CELL_KEYS),
            (Section::Reports, layout::KEY),
        ]
        .map(|(section, start)| store.watch(section, start));
        for watch in &mut watches {
            let _ = watch.changed().await;
        }
        let [members, cells, layouts] = &mut watches;
        let (mut staying, mut shrunk_at) = (BTreeSet::<String>::new(), Instant::now());
        loop {
            let began = Instant::now();
            let (placements, models) = needs(&view.borrow_and_update());
            let stored = layouts.borrow_and_update().get(layout::KEY).cloned();
            let old: Layout = parse_or_default(stored.as_ref());
            let shrink_every = SHRINK_EVERY + 2 * old.check_interval();
            let may_shrink = shrunk_at.elapsed() >= shrink_every;
            if may_shrink {
                shrunk_at = began;
            }
            let (new, writes) = {
                let (entries, stored) = (members.borrow_and_update(), cells.borrow_and_update());
                let all = entries
                    .iter()
                    .filter_map(|(key, json)| Some((key, json, Member::parse(json)?)));
                let all = Vec::from_iter(all);
                if staying.iter().any(|key| !entries.contains_key(key)) {
                    has_lost.send_replace(true);
                }
                let present = all.iter().filter(|(.., member)| !member.leaving);
                staying = present.clone().map(|(key, ..)| (*key).clone()).collect();
                let size = FleetSize {
                    nodes: staying.len(),
                    frontends: present.filter(|it| it.2.kind == Kind::Frontend).count(),
                    models,
                };
                let new = old.next(size, self.split_above, may_shrink);
                (new, difference(&stored, cells::assign(new, &all, &placements, &stored)))
            };
            published.send_replace(new);
            let rest = (REST_FACTOR * began.elapsed()).clamp(SHORTEST_REST, LONGEST_REST);
            let (puts, removals) = writes.split_at(writes.partition_point(|it| it.1.is_some()));
            let written = async {
                // The size goes first, since a store that is too busy needs the nodes to slow down.
                let resized = Layout { cells: old.cells, ..new };
                write_layout(store, old, resized).await?;
                write(store, puts).await?;
                write_layout(store, resized, new).await?;
                write(store, removals).await
            };
            let written = written.await;
            sleep(rest).await;
            if let Err(error) = written {
                tracing::debug!("cannot publish the layout: {error:#}");
                continue;
            }
            let known = (placements, models);
            let is_news = |now: &View| needs(now) != known;
            tokio::select! {
                Ok(()) = members.changed() => {}
                Ok(()) = cells.changed() => {}
                Ok(()) = layouts.changed() => {}
                true = async { view.wait_for(is_news).await.is_ok() } => {}
                () = sleep(shrink_every) => {}
            }
        }
    }

    async fn count_rounds(&self, has_lost: &watch::Sender<bool>, layout: &watch::Sender<Layout>) {
        let (store, mut due) = (&*self.context.session.store, Instant::now());
        loop {
            let round = read_round(store).await.ok();
            // Every process that is present must have read a round by its end. Some may still go by
            // the last layout, whose interval and lease were at most a third longer.
            let interval = || {
                layout.borrow().check_interval().max(self.context.session.layout().check_interval())
            };
            let at_first = interval();
            sleep(ROUND).await;
            sleep(at_first.max(interval()) * 2).await;
            let is_news = has_lost.send_replace(false);
            if is_news || due <= Instant::now() {
                let is_settled = self.end_round(round).await;
                let is_settled =
                    is_settled.inspect_err(|it| tracing::debug!("cannot end a round: {it:#}"));
                // On a folder, a lost member's report can outlast its key by a few seconds.
                let may_rest = is_settled.unwrap_or(false) && !is_news;
                let wait = may_rest.then(|| sweep_interval(&self.context.session));
                due = Instant::now() + wait.unwrap_or_default();
            }
        }
    }

    /// Ends the `round` if it is still under way, and says whether more rounds would change nothing.
    async fn end_round(&self, round: Option<u64>) -> Result<bool> {
        let store = &*self.context.session.store;
        let processes = Processes::read(store).await?;
        let servers = processes.absent().filter(|it| it.is_server()).map(|it| &it.record.node);
        push(store, &self.context.dialer, &Vec::from_iter(servers)).await?;
        if !processes.is_settled() && round == Some(processes.round) {
            processes.end_round(store).await?;
        }
        processes.sweep(store, Kind::Frontend.keys()).await?;
        // Where we lack the right to this, a server does it.
        let _ = processes.sweep(store, Kind::Server.keys()).await;
        Ok(processes.is_settled())
    }
}

/// The puts and then the removals that turn `stored` into `wanted`.
fn difference(stored: &Entries, wanted: Entries) -> Vec<(String, Option<String>)> {
    let gone = stored.keys().filter(|key| !wanted.contains_key(*key));
    let gone = Vec::from_iter(gone.map(|key| (key.clone(), None)));
    let new = wanted.into_iter().filter(|(key, json)| stored.get(key) != Some(json));
    new.map(|(key, json)| (key, Some(json))).chain(gone).collect()
}

async fn write_layout(store: &dyn Store, old: Layout, new: Layout) -> Result<()> {
    let json = Some(serde_json::to_string(&new)?).filter(|_| new != Layout::default());
    write(store, &Vec::from_iter((new != old).then(|| (layout::KEY.into(), json)))).await
}

async fn write(store: &dyn Store, writes: &[(String, Option<String>)]) -> Result<()> {
    let writes = writes.iter().map(|(key, json)| (Section::Reports, key.as_str(), json.as_deref()));
    for some in Vec::from_iter(writes).chunks(WRITES_AT_ONCE) {
        try_join_all(Vec::from_iter(some.chunks(MOST_WRITES).map(|it| store.write_if(&[], it))))
            .await?;
    }
    Ok(())
}
