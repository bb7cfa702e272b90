//! The store for a fleet of many machines.
//!
//! A watch is never resumed from its last revision, and a snapshot is read whole after each break in the
//! connection. After a wipe or a restore etcd gives the same revisions to another history, and nothing in
//! its replies says so.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use etcd_client::{
    Client, Compare, CompareOp, EventType, GetOptions, GetResponse, KeyValue, KvClient,
    LeaseGrantOptions, PutOptions, ResponseHeader, Txn, TxnOp, TxnOpResponse, TxnResponse,
};
use tailcut_wire::vital;
use tokio::sync::watch;
use tokio::time::sleep;

use super::api::{Entries, Entry, Lease, Put, Section, Snapshot, Store};
use super::credentials::Credentials;
use super::election::Election;
use super::etcd_connection::{Connection, LARGEST_REPLY, TooLarge};
use crate::backoff::Backoff;

/// How many keys are read at once, so that each reply comes in time however large the fleet is.
const PAGE: usize = 2000;

type Get = (String, GetOptions);
type Replies = Result<(Vec<GetResponse>, Option<ResponseHeader>), etcd_client::Error>;

#[derive(Clone)]
pub struct Etcd {
    connection: Connection,
    cluster: Arc<str>,
    /// The value of [`Store::changes`]. It is odd while that watch is in place.
    generation: Arc<AtomicU64>,
}

impl Etcd {
    pub fn new(endpoints: &[String], cluster: &str, credentials: &Credentials) -> Result<Self> {
        let models = format!("/{cluster}/{}/", Section::Models.name());
        let connection = Connection::new(endpoints, credentials, models)?;
        Ok(Self { connection, cluster: cluster.into(), generation: Arc::default() })
    }

    fn key(&self, section: Section, key: &str) -> String {
        format!("/{}/{}/{key}", self.cluster, section.name())
    }

    async fn run(&self, txn: Txn) -> Result<TxnResponse> {
        self.connection.call(|client| async { keys(client).txn(txn.clone()).await }).await
    }

    async fn write_when(&self, conditions: Vec<Compare>, writes: &[Entry<'_>]) -> Result<bool> {
        self.connection.ensure_writes_last().await?;
        let writes = writes.iter().map(|&(section, key, new)| match new {
            Some(new) => TxnOp::put(self.key(section, key), new, None),
            None => TxnOp::delete(self.key(section, key), None),
        });
        Ok(self
            .run(Txn::new().when(conditions).and_then(Vec::from_iter(writes)))
            .await?
            .succeeded())
    }

    /// Compares the old values here, and sends only their revisions.
    async fn write_by_revisions(&self, read: &[Entry<'_>], writes: &[Entry<'_>]) -> Result<bool> {
        let gets =
            read.iter().map(|&(section, key, _)| (self.key(section, key), GetOptions::new()));
        let (replies, _) = self.get_each(&Vec::from_iter(gets)).await?;
        let mut unchanged = Vec::new();
        for (&(section, key, old), got) in read.iter().zip(&replies) {
            let now = got.kvs().first();
            if now.map(|it| entry("", it).1).as_deref() != old {
                return Ok(false);
            }
            let revision = now.map_or(0, KeyValue::mod_revision);
            unchanged.push(Compare::mod_revision(
                self.key(section, key),
                CompareOp::Equal,
                revision,
            ));
        }
        self.write_when(unchanged, writes).await
    }

    /// The replies to several reads at one revision, and the header that names it.
    async fn get_each(&self, gets: &[Get]) -> Result<(Vec<GetResponse>, ResponseHeader)> {
        let get = |client| async {
            if self.connection.may_batch_reads() {
                get_together(keys(client), gets).await
            } else {
                get_in_turn(keys(client), gets).await
            }
        };
        let (replies, header) = self.connection.call(get).await?;
        ensure!(replies.len() == gets.len(), "etcd left out a reply");
        Ok((replies, header.context("no header")?))
    }

    /// The first `most` keys that begin with `start` and with none of `skipped`, and the revision that
    /// they were read at.
    async fn read(
        &self,
        section: Section,
        start: &str,
        skipped: &[&str],
        most: usize,
    ) -> Result<(Entries, i64)> {
        let (root, key) = (self.key(section, ""), |key| self.key(section, key).into_bytes());
        let mut bounds = vec![key(start)];
        bounds.extend(skipped.iter().flat_map(|it| [key(it), after_prefix(key(it))]));
        bounds.push(after_prefix(key(start)));
        // To etcd, revision 0 is the latest.
        let (mut entries, mut revision) = (Entries::new(), 0);
        for range in bounds.chunks(2) {
            let mut from = Some(range[0].clone());
            while let Some(first) = from.as_ref().filter(|_| entries.len() < most) {
                let options = GetOptions::new().with_range(&*range[1]).with_revision(revision);
                let options = options.with_limit(PAGE.min(most - entries.len()).try_into()?);
                let get =
                    |client| async { keys(client).get(first.clone(), Some(options.clone())).await };
                let page = self.connection.call(get).await?;
                if revision == 0 {
                    revision = page.header().context("no header")?.revision();
                }
                entries.extend(page.kvs().iter().map(|pair| entry(&root, pair)));
                from =
                    page.kvs().last().filter(|_| page.more()).map(|it| [it.key(), &[0]].concat());
            }
        }
        Ok((entries, revision))
    }

    /// Reads into `snapshot` the keys that have changed `since` a revision, and says whether any had.
    /// `None` if that is not enough, as some were removed or the store has gone back.
    async fn read_since(
        &self,
        snapshot: &mut Snapshot,
        since: Option<i64>,
    ) -> Result<Option<bool>> {
        let options =
            GetOptions::new().with_prefix().with_min_mod_revision(since.map_or(0, |it| it + 1));
        let roots = Snapshot::SECTIONS.map(|section| self.key(section, ""));
        let gets = roots.iter().map(|root| (root.clone(), options.clone()));
        let generation = self.generation.load(Relaxed);
        let (replies, header) = self.get_each(&Vec::from_iter(gets)).await?;
        let revision = header.revision();
        let read = roots
            .iter()
            .zip(&replies)
            .map(|(root, got)| got.kvs().iter().map(|it| entry(root, it)).collect());
        let read: Vec<Entries> = read.collect();
        // The count is of all the keys in the range, whether they have changed or not.
        let is_whole = |((new, old), got): ((&Entries, &Entries), &GetResponse)| {
            old.len() + new.keys().filter(|key| !old.contains_key(*key)).count()
                == got.count() as usize
        };
        if since
            .is_some_and(|since| revision < since || self.generation.load(Relaxed) != generation)
            || since.is_some() && !read.iter().zip(snapshot.sections()).zip(&replies).all(is_whole)
        {
            return Ok(None);
        }
        let mut has_changed = false;
        let Snapshot { models, settings, metadata, .. } = snapshot;
        for (old, new) in [models, settings, metadata].into_iter().zip(read) {
            has_changed |= if since.is_some() { !new.is_empty() } else { *old != new };
            old.retain(|_, _| since.is_some());
            old.extend(new);
        }
        snapshot.revision = Some((generation, revision));
        let (cluster, term) = (header.cluster_id(), header.raft_term());
        snapshot.election = Some(Election { cluster, term });
        Ok(Some(has_changed))
    }

    async fn follow_keys(
        &self,
        section: Section,
        start: &str,
        view: &watch::Sender<Entries>,
    ) -> Result<()> {
        // The watch comes first: if the reading is then of another etcd, the watch has broken.
        let mut watch = self.connection.watch(&[self.key(section, start)]).await?;
        let (entries, revision) = self.read(section, start, &[], usize::MAX).await?;
        view.send(entries)?;
        let root = self.key(section, "");
        loop {
            for event in watch.next().await?.events() {
                let pair = event.kv().context("an event without a key")?;
                let (key, value) = entry(&root, pair);
                if pair.mod_revision() > revision {
                    view.send_modify(|entries| match event.event_type() {
                        EventType::Put => _ = entries.insert(key, value),
                        EventType::Delete => _ = entries.remove(&key),
                    });
                }
            }
        }
    }

    async fn follow_changes(&self, changes: &watch::Sender<u64>) -> Result<()> {
        let roots = Snapshot::SECTIONS.map(|section| self.key(section, ""));
        let mut watch = self.connection.watch(&roots).await?;
        let generation = self.generation.fetch_add(1, Relaxed) + 1;
        loop {
            changes.send_replace(generation);
            watch.next().await.inspect_err(|_| _ = self.generation.fetch_add(1, Relaxed))?;
        }
    }
}

fn keys(client: Client) -> KvClient {
    client.kv_client().max_decoding_message_size(LARGEST_REPLY)
}

async fn get_together(mut keys: KvClient, gets: &[Get]) -> Replies {
    let gets = gets.iter().cloned().map(|(key, options)| TxnOp::get(key, Some(options)));
    let reply = keys.txn(Txn::new().and_then(Vec::from_iter(gets))).await?;
    let replies = reply.op_responses().into_iter().filter_map(|reply| match reply {
        TxnOpResponse::Get(got) => Some(got),
        _ => None,
    });
    Ok((replies.collect(), reply.header().cloned()))
}

/// The later ones are read at the revision of the first.
async fn get_in_turn(mut keys: KvClient, gets: &[Get]) -> Replies {
    let (mut replies, mut first) = (Vec::new(), None);
    for (key, options) in gets {
        let options =
            options.clone().with_revision(first.as_ref().map_or(0, ResponseHeader::revision));
        let got = keys.get(&**key, Some(options)).await?;
        first = first.or(got.header().cloned());
        replies.push(got);
    }
    Ok((replies, first))
}

/// The first key after all that begin with this text, in which no byte is 255.
fn after_prefix(mut prefix: Vec<u8>) -> Vec<u8> {
    prefix.last_mut().into_iter().for_each(|last| *last += 1);
    prefix
}

fn entry(root: &str, pair: &KeyValue) -> (String, String) {
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    (text(&pair.key()[root.len()..]), text(pair.value()))
}

/// Has `follow` feed a channel, and begin again whenever it fails, until the receiver is dropped.
fn keep_following<T, F>(
    connection: Connection,
    follow: impl Fn(watch::Sender<T>) -> F + Send + 'static,
) -> watch::Receiver<T>
where
    T: Default + Send + Sync + 'static,
    F: Future<Output = Result<()>> + Send,
{
    let (sender, receiver) = watch::channel(T::default());
    tokio::spawn(vital(async move {
        let mut backoff = Backoff::default();
        loop {
            let following = follow(sender.clone());
            tokio::select! {
                Err(error) = following => tracing::debug!("watching etcd again: {error:#}"),
                () = sender.closed() => return,
            }
            sleep(backoff.next_in_fleet(connection.spread())).await;
        }
    }));
    receiver
}

#[async_trait]
impl Store for Etcd {
    async fn list_some(&self, section: Section, start: &str, most: usize) -> Result<Entries> {
        Ok(self.read(section, start, &[], most).await?.0)
    }

    async fn list_except(&self, section: Section, skipped: &[&str]) -> Result<Entries> {
        Ok(self.read(section, "", skipped, usize::MAX).await?.0)
    }

    async fn get_all(&self, keys: &[(Section, &str)]) -> Result<Vec<Option<String>>> {
        let gets = keys.iter().map(|&(section, key)| (self.key(section, key), GetOptions::new()));
        let (replies, _) = self.get_each(&Vec::from_iter(gets)).await?;
        Ok(replies.iter().map(|got| Some(entry("", got.kvs().first()?).1)).collect())
    }

    async fn write_if(&self, read: &[Entry<'_>], writes: &[Entry<'_>]) -> Result<bool> {
        match self.write_leaving_room(read, writes).await {
            Err(error) if error.is::<TooLarge>() => self.write_by_revisions(read, writes).await,
            ended => ended,
        }
    }

    /// The request holds the old values beside the new ones, so it takes twice the room that it must.
    async fn write_leaving_room(&self, read: &[Entry<'_>], writes: &[Entry<'_>]) -> Result<bool> {
        let unchanged = read.iter().map(|&(section, key, old)| match old {
            Some(old) => Compare::value(self.key(section, key), CompareOp::Equal, old),
            None => Compare::version(self.key(section, key), CompareOp::Equal, 0),
        });
        self.write_when(unchanged.collect(), writes).await
    }

    async fn snapshot(&self) -> Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        self.read_since(&mut snapshot, None).await?;
        Ok(snapshot)
    }

    async fn refresh(&self, snapshot: &mut Snapshot) -> Result<bool> {
        let generation = self.generation.load(Relaxed);
        if let Some((_, since)) =
            snapshot.revision.filter(|it| it.0 == generation && generation % 2 == 1)
            && let Some(has_changed) = self.read_since(snapshot, Some(since)).await?
        {
            return Ok(has_changed);
        }
        Ok(self.read_since(snapshot, None).await? != Some(false))
    }

    fn set_spread(&self, spread: Duration) {
        self.connection.set_spread(spread);
    }

    fn move_on(&self) {
        self.connection.move_on();
    }

    fn fleet_name(&self) -> Option<&str> {
        Some(&self.cluster)
    }

    fn addresses(&self) -> BTreeSet<String> {
        let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let in_full = |it: &String| {
            let is_local =
                ["localhost:", "127.", "[::1]"].iter().any(|start| it.starts_with(start));
            if is_local { format!("{it} on {host}") } else { it.clone() }
        };
        self.connection.endpoints().iter().map(in_full).collect()
    }

    async fn advertised(&self) -> BTreeSet<String> {
        self.connection.members().await.into_iter().collect()
    }

    /// When a lease will end that nobody renews. Each new leader gives it its whole time again.
    async fn run_mark(&self) -> Result<u64> {
        const LEASE: i64 = i64::from_be_bytes(*b"tailcut\0");
        const TEN_YEARS_S: i64 = 10 * 365 * 24 * 3600;
        let ask = |mut client: Client| async move {
            let left = client.lease_time_to_live(LEASE, None).await?;
            if left.ttl() > 0 {
                return Ok(left);
            }
            // It fails if another node has just done the same.
            let named = LeaseGrantOptions::new().with_id(LEASE);
            let _ = client.lease_grant(TEN_YEARS_S, Some(named)).await;
            client.lease_time_to_live(LEASE, None).await
        };
        let left_s = u64::try_from(self.connection.call(ask).await?.ttl());
        let left_s = left_s.context("etcd has granted no lease")?;
        Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64 + 1000 * left_s)
    }

    fn admin_token(&self) -> Option<&str> {
        self.connection.admin_token()
    }

    async fn grant(&self, ttl: Duration) -> Result<Lease> {
        let seconds = ttl.as_secs().try_into()?;
        let grant = |mut client: Client| async move { client.lease_grant(seconds, None).await };
        Ok(Lease(self.connection.call(grant).await?.id()))
    }

    async fn put(&self, section: Section, key: &str, value: &str, lease: Lease) -> Result<()> {
        self.put_all(&[], &[Put { section, key: key.into(), value: value.into(), lease }])
            .await
            .map(drop)
    }

    async fn put_all(&self, needed: &[(Section, &str)], puts: &[Put]) -> Result<bool> {
        let exists =
            |&(section, key)| Compare::version(self.key(section, key), CompareOp::Greater, 0);
        let puts = puts.iter().map(|Put { section, key, value, lease }| {
            TxnOp::put(
                self.key(*section, key),
                &**value,
                Some(PutOptions::new().with_lease(lease.0)),
            )
        });
        let txn = Txn::new()
            .when(Vec::from_iter(needed.iter().map(exists)))
            .and_then(Vec::from_iter(puts));
        Ok(self.run(txn).await?.succeeded())
    }

    async fn is_full(&self) -> bool {
        self.connection.is_full().await
    }

    async fn renew(&self, lease: Lease) -> Result<bool> {
        self.connection.renew(lease.0).await
    }

    fn watch(&self, section: Section, start: &str) -> watch::Receiver<Entries> {
        let (etcd, start) = (self.clone(), Arc::<str>::from(start));
        keep_following(self.connection.clone(), move |view| {
            let (etcd, start) = (etcd.clone(), start.clone());
            async move { etcd.follow_keys(section, &start, &view).await }
        })
    }

    fn changes(&self) -> watch::Receiver<u64> {
        let etcd = self.clone();
        keep_following(self.connection.clone(), move |changes| {
            let etcd = etcd.clone();
            async move { etcd.follow_changes(&changes).await }
        })
    }
}
