//! The store for a fleet of many machines.
//!
//! A node talks to one member at a time and moves to the next when a call fails. The client
//! library's own balancer would keep sending a share of the calls to a frozen member.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use async_trait::async_trait;
use etcd_client::{
    Certificate, Client, Compare, CompareOp, ConnectOptions, Error, EventType, GetOptions,
    Identity, KeyValue, PutOptions, TlsOptions, Txn, TxnOp, TxnOpResponse, WatchOptions,
};
use futures::future::join_all;
use tailcut_secure::{Pems, Reloading};
use tailcut_wire::vital;
use tokio::sync::{Mutex, OnceCell, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::Code;

use super::etcd_release::{self, Needs};
use super::{Credentials, Entries, Entry, Lease, Section, Snapshot, Store, View};
use crate::backoff::{Backoff, jittered};

/// The etcd user whose password is the admin token. Without the token, the user is the common name
/// of the certificate.
const ADMIN_USER: &str = "tailcut-admin";
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A member whose disk hangs answers pings and renews leases, and its watches say nothing. Only a
/// read shows that, since no member serves one before it has caught up.
const PROVE_EVERY: Duration = Duration::from_secs(5);
/// A section of ten thousand nodes is over gRPC's default of 4 MB.
const LARGEST_REPLY: usize = 64 << 20;

#[derive(Clone)]
pub struct Etcd(Arc<Shared>);

struct Shared {
    endpoints: Vec<String>,
    cluster: String,
    /// A bad file is an error at the start. Later, the last good ones stay in use.
    pems: Option<Reloading<Pems>>,
    credentials: Credentials,
    /// Set once no member in reach has been found to lose writes.
    keeps_writes: OnceCell<()>,
    /// Counts moves from member to member. Watches follow it, which is how they leave a member
    /// that went silent without closing the connection.
    turn: watch::Sender<usize>,
    client: Mutex<Option<(usize, Client)>>,
}

impl Etcd {
    pub fn new(endpoints: &[String], cluster: &str, credentials: &Credentials) -> Result<Self> {
        Ok(Self(Arc::new(Shared {
            endpoints: endpoints.to_vec(),
            cluster: cluster.to_owned(),
            pems: credentials.cluster_tls.as_deref().map(Pems::follow).transpose()?,
            credentials: credentials.clone(),
            keeps_writes: OnceCell::new(),
            turn: watch::Sender::new(rand::random_range(0..endpoints.len())),
            client: Mutex::default(),
        })))
    }

    fn prefix(&self, section: Section) -> String {
        format!("/{}/{}/", self.0.cluster, section.name())
    }

    /// The outer error is etcd's. The inner one is our refusal to use it.
    async fn client(&self, turn: usize) -> Result<Result<Client>, Error> {
        let mut cached = self.0.client.lock().await;
        if let Some((_, client)) = cached.as_ref().filter(|(made_in, _)| *made_in >= turn) {
            return Ok(Ok(client.clone()));
        }
        let endpoint = &self.0.endpoints[turn % self.0.endpoints.len()];
        let client = self.connect(endpoint).await?;
        if self.0.pems.is_some() {
            let release = self.release_of(endpoint, client.clone()).await?;
            if let Err(refusal) = self.check(endpoint, &release, false) {
                return Ok(Err(refusal));
            }
        }
        Ok(Ok(cached.insert((turn, client)).1.clone()))
    }

    async fn connect(&self, endpoint: &str) -> Result<Client, Error> {
        let mut options = ConnectOptions::new()
            .with_connect_timeout(CALL_TIMEOUT)
            .with_keep_alive(Duration::from_secs(15), CALL_TIMEOUT)
            // Otherwise a member cut off from its peers keeps a watch open and never feeds it.
            .with_require_leader(true);
        if let Some(pems) = self.0.pems.as_ref().map(Reloading::get) {
            let tls = TlsOptions::new().ca_certificate(Certificate::from_pem(&pems.authority));
            options =
                options.with_tls(tls.identity(Identity::from_pem(&pems.certificate, &pems.key)));
        }
        if let Some(token) = &self.0.credentials.admin_token {
            options = options.with_user(ADMIN_USER, token).with_auto_token_refresh(true);
        }
        Client::connect([endpoint], Some(options)).await
    }

    async fn release_of(&self, endpoint: &str, mut client: Client) -> Result<String, Error> {
        if let Some(pems) = self.0.pems.as_ref().map(Reloading::get)
            && let Ok(release) = etcd_release::ask(endpoint, &pems).await
        {
            return Ok(release);
        }
        match client.status().await {
            Err(Error::GRpcStatus(status)) if is_forbidden(&status) => {
                Ok(etcd_release::UNKNOWN.to_owned())
            }
            status => Ok(status?.version().to_owned()),
        }
    }

    fn check(&self, endpoint: &str, release: &str, lasting_writes: bool) -> Result<()> {
        let needs = Needs { lasting_writes, roles: self.0.pems.is_some() };
        etcd_release::check(endpoint, release, needs, &self.0.credentials.allow_etcd)
    }

    /// Where the members say that they are. The address may name only some, or a balancer.
    async fn members(&self) -> Vec<String> {
        let reply = self.call(|mut client| async move { client.member_list().await }).await;
        let members = reply.iter().flat_map(|reply| reply.members());
        let urls = members.filter_map(|member| member.client_urls().first()?.split_once("://"));
        urls.map(|(_, endpoint)| endpoint.to_owned()).collect()
    }

    /// Asks every member, since nodes may follow any. One that is down is passed over.
    async fn check_that_writes_last(&self) -> Result<()> {
        let ask = async |endpoint: &String| {
            let release = async { self.release_of(endpoint, self.connect(endpoint).await?).await };
            let release = timeout(CALL_TIMEOUT, release).await.ok()?.ok()?;
            Some(self.check(endpoint, &release, true))
        };
        let others = async {
            let mut others = self.members().await;
            others.retain(|it| !self.0.endpoints.contains(it));
            join_all(others.iter().map(ask)).await
        };
        let (mut verdicts, others) =
            tokio::join!(join_all(self.0.endpoints.iter().map(ask)), others);
        if verdicts.iter().all(Option::is_none) {
            // The usual way says best what is wrong.
            let ask = |client| self.release_of(self.endpoint_in_use(), client);
            return self.check(self.endpoint_in_use(), &self.call(ask).await?, true);
        }
        verdicts.extend(others);
        verdicts.into_iter().flatten().collect()
    }

    fn endpoint_in_use(&self) -> &str {
        &self.0.endpoints[*self.0.turn.borrow() % self.0.endpoints.len()]
    }

    /// Moves on to the next member, unless another failed call already has.
    fn give_up_on(&self, failed: usize) {
        self.0.turn.send_if_modified(|turn| {
            let current = *turn == failed;
            *turn += usize::from(current);
            current
        });
    }

    /// Tries each member once.
    async fn call<T, F>(&self, request: impl Fn(Client) -> F + Sync) -> Result<T>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (mut problem, mut refusal) = (String::new(), None);
        for _ in &self.0.endpoints {
            let turn = *self.0.turn.borrow();
            // Connecting is a call too, when it logs in.
            let attempt = async {
                match self.client(turn).await? {
                    Ok(client) => request(client).await.map(Ok),
                    Err(refusal) => Ok(Err(refusal)),
                }
            };
            problem = match timeout(CALL_TIMEOUT, attempt).await {
                Ok(Ok(Ok(reply))) => return Ok(reply),
                // While etcd is being upgraded, another member may do.
                Ok(Ok(Err(error))) => refusal.insert(error).to_string(),
                // Every member would say the same.
                Ok(Err(Error::GRpcStatus(status))) if is_forbidden(&status) => bail!(
                    "etcd refused: {}\n\
                     hint: changing a model takes TAILCUT_ADMIN_TOKEN, and a node needs a \
                     certificate that names its etcd user; see docs/security.md",
                    status.message()
                ),
                Ok(Err(Error::GRpcStatus(status))) => status.message().to_owned(),
                Ok(Err(error)) => error.to_string(),
                Err(_) => "no answer in time".to_owned(),
            };
            self.give_up_on(turn);
        }
        refusal.map_or(Ok(()), Err)?;
        Err(anyhow!(
            "cannot use etcd at {}: {problem}\n\
             hint: check `--store` and `--cluster-tls`, and that most of etcd's members are up",
            self.0.endpoints.join(",")
        ))
    }

    /// The first `most` keys under `prefix` that begin with `start`, and the revision they were read at.
    async fn read(&self, prefix: &str, start: &str, most: usize) -> Result<(Entries, i64)> {
        // To etcd, a limit of 0 is none.
        let options = &GetOptions::new().with_prefix().with_limit(most.try_into().unwrap_or(0));
        let reply = self
            .call(|client| async move {
                let mut keys = client.kv_client().max_decoding_message_size(LARGEST_REPLY);
                keys.get([prefix, start].concat(), Some(options.clone())).await
            })
            .await?;
        let entries = reply.kvs().iter().map(|pair| entry(prefix, pair)).collect();
        Ok((entries, reply.header().context("no header")?.revision()))
    }

    /// Reads everything under `prefix` and then follows it, until the connection fails or the
    /// node moves to another member.
    ///
    /// A watch is never resumed from its last revision. After a wipe or a restore etcd gives the
    /// same revisions to another history, and nothing in its replies says so.
    async fn follow(&self, section: Section, view: &watch::Sender<View>) -> Result<()> {
        let prefix = &*self.prefix(section);
        let mut turns = self.0.turn.subscribe();
        // The watch comes first: if the snapshot is then of another etcd, the watch has broken.
        let mut stream = self
            .call(|client| async move {
                let mut watches = client.watch_client().max_decoding_message_size(LARGEST_REPLY);
                let options = WatchOptions::new().with_prefix();
                let mut stream = watches.watch(prefix, Some(options)).await?;
                // etcd's first reply says that the watch is in place.
                stream
                    .message()
                    .await
                    .map(|reply| reply.filter(|it| !it.canceled()).and(Some(stream)))
            })
            .await?
            .context("etcd refused the watch")?;
        turns.mark_unchanged();
        let (entries, mut revision) = self.read(prefix, "", usize::MAX).await?;
        view.send(View::read(entries))?;
        let mut prove_at = Instant::now() + jittered(PROVE_EVERY);
        loop {
            let reply = tokio::select! {
                reply = stream.message() => reply?.filter(|reply| !reply.canceled()),
                _ = turns.changed() => return Ok(()),
                // The leased sections are large, and their watches move with the others.
                () = sleep_until(prove_at), if !section.is_leased() => {
                    let (entries, read_at) = self.read(prefix, "", usize::MAX).await?;
                    if view.borrow().entries != entries {
                        view.send(View::read(entries))?;
                    }
                    (revision, prove_at) = (read_at, Instant::now() + jittered(PROVE_EVERY));
                    continue;
                }
            };
            for event in reply.context("etcd ended the watch")?.events() {
                let pair = event.kv().context("an event without a key")?;
                let (key, value) = entry(prefix, pair);
                if pair.mod_revision() > revision {
                    view.send_modify(|view| match event.event_type() {
                        EventType::Put => _ = view.entries.insert(key, value),
                        EventType::Delete => _ = view.entries.remove(&key),
                    });
                }
            }
        }
    }
}

fn is_forbidden(status: &tonic::Status) -> bool {
    status.code() == Code::PermissionDenied || status.message().contains("authentication failed")
}

fn entry(prefix: &str, pair: &KeyValue) -> (String, String) {
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    (text(&pair.key()[prefix.len()..]), text(pair.value()))
}

#[async_trait]
impl Store for Etcd {
    async fn list_some(&self, section: Section, start: &str, most: usize) -> Result<Entries> {
        Ok(self.read(&self.prefix(section), start, most).await?.0)
    }

    async fn write_if(&self, read: &[Entry<'_>], writes: &[Entry<'_>]) -> Result<bool> {
        if !self.0.credentials.confirms_nothing {
            self.0.keeps_writes.get_or_try_init(|| self.check_that_writes_last()).await?;
        }
        let unchanged = read.iter().map(|&(section, key, old)| match old {
            Some(old) => Compare::value(self.prefix(section) + key, CompareOp::Equal, old),
            None => Compare::version(self.prefix(section) + key, CompareOp::Equal, 0),
        });
        let writes = writes.iter().map(|&(section, key, new)| match new {
            Some(new) => TxnOp::put(self.prefix(section) + key, new, None),
            None => TxnOp::delete(self.prefix(section) + key, None),
        });
        let write = &Txn::new().when(Vec::from_iter(unchanged)).and_then(Vec::from_iter(writes));
        let reply = self.call(|mut client| async move { client.txn(write.clone()).await });
        Ok(reply.await?.succeeded())
    }

    async fn snapshot(&self) -> Result<Snapshot> {
        let prefixes = Snapshot::SECTIONS.map(|section| self.prefix(section));
        let get = |prefix| TxnOp::get(prefix, Some(GetOptions::new().with_prefix()));
        let read = &Txn::new().and_then(prefixes.clone().map(get));
        let reply = self.call(|client| async move {
            client.kv_client().max_decoding_message_size(LARGEST_REPLY).txn(read.clone()).await
        });
        let mut replies = reply.await?.op_responses().into_iter();
        let [models, settings, lasting] = prefixes.map(|prefix| match replies.next() {
            Some(TxnOpResponse::Get(got)) => {
                Ok(got.kvs().iter().map(|pair| entry(&prefix, pair)).collect())
            }
            _ => Err(anyhow!("etcd did not send `{prefix}`")),
        });
        Ok(Snapshot { models: models?, settings: settings?, lasting: lasting? })
    }

    fn admin_token(&self) -> Option<&str> {
        self.0.credentials.admin_token.as_deref()
    }

    async fn grant(&self, ttl: Duration) -> Result<Lease> {
        let seconds = ttl.as_secs().try_into()?;
        let reply = self.call(|mut client| async move { client.lease_grant(seconds, None).await });
        Ok(Lease(reply.await?.id()))
    }

    async fn put(&self, section: Section, key: &str, value: &str, lease: Lease) -> Result<()> {
        let key = &*(self.prefix(section) + key);
        self.call(|mut client| async move {
            let options = PutOptions::new().with_lease(lease.0);
            client.put(key, value, Some(options)).await.map(drop)
        })
        .await
    }

    async fn renew(&self, lease: Lease) -> Result<bool> {
        self.call(|mut client| async move {
            match client.lease_keep_alive(lease.0).await {
                Ok(_) => Ok(true),
                Err(Error::LeaseKeepAliveError(_)) => Ok(false),
                Err(error) => Err(error),
            }
        })
        .await
    }

    fn watch(&self, section: Section) -> watch::Receiver<View> {
        let (view, receiver) = watch::channel(View::default());
        let (etcd, prefix) = (self.clone(), self.prefix(section));
        tokio::spawn(vital(async move {
            let mut backoff = Backoff::default();
            loop {
                let ended = tokio::select! {
                    ended = etcd.follow(section, &view) => ended,
                    () = view.closed() => return,
                };
                if let Err(error) = ended {
                    tracing::debug!("watching {prefix} again: {error:#}");
                }
                sleep(backoff.next()).await;
            }
        }));
        receiver
    }
}
