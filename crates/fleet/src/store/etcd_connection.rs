//! The connection to etcd.
//!
//! A node talks to one member at a time and moves to the next when a call fails. The client
//! library's own balancer would keep sending a share of the calls to a frozen member.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use etcd_client::{
    Certificate, Client, Compare, CompareOp, ConnectOptions, Error, Identity, LeaseKeepAliveStream,
    LeaseKeeper, TlsOptions, Txn, TxnOp, WatchOptions, WatchResponse, WatchStream,
};
use futures::future::{self, BoxFuture, FutureExt, join_all};
use tailcut_secure::{Pems, Reloading};
use tokio::sync::{Mutex, Notify, OnceCell, watch};
use tokio::time::timeout;
use tonic::{Code, Status};

use super::credentials::Credentials;
use super::etcd_release;
use super::etcd_release::Needs;

/// The etcd user whose password is the admin token. Without the token, the user is the common name
/// of the certificate.
const ADMIN_USER: &str = "tailcut-admin";
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A page of large reports is over gRPC's default of 4 MB.
pub const LARGEST_REPLY: usize = 256 << 20;

#[derive(Debug, thiserror::Error)]
#[error(
    "etcd refused: {0}\n\
     hint: changing a model takes TAILCUT_ADMIN_TOKEN, and a node needs a certificate that names \
     its etcd user; see docs/security.md"
)]
pub struct Forbidden(String);

#[derive(Debug, thiserror::Error)]
#[error(
    "etcd refused: {0}\n\
     hint: a model's record grows with its versions, so remove old ones with `tailcut undeploy \
     MODEL/VERSION`, or raise etcd's `--max-request-bytes`"
)]
pub struct TooLarge(String);

/// The outer error is etcd's. The inner one is our refusal to use it.
type Connecting = future::Shared<BoxFuture<'static, Result<Result<Client, String>, Status>>>;

#[derive(Clone)]
pub struct Connection(Arc<Shared>);

struct Shared {
    /// Begins the keys of the models, which only the admin may write.
    models: String,
    endpoints: Vec<String>,
    /// A bad file is an error at the start. Later, the last good ones stay in use.
    pems: Option<Reloading<Pems>>,
    credentials: Credentials,
    /// Set once no member in reach has been found to lose writes.
    keeps_writes: OnceCell<()>,
    may_batch_reads: AtomicBool,
    /// Counts moves from member to member. Watches follow it, which is how they leave a member
    /// that went silent without closing the connection.
    turn: watch::Sender<usize>,
    /// Ends the calls' wait for a member that we have left.
    has_left: Notify,
    /// With the turn in which it was begun.
    client: Mutex<Option<(usize, Connecting)>>,
    /// As in [`Store::set_spread`](super::Store::set_spread).
    spread: watch::Sender<Duration>,
    renewals: Mutex<Option<(usize, LeaseKeeper, LeaseKeepAliveStream)>>,
}

impl Connection {
    pub fn new(endpoints: &[String], credentials: &Credentials, models: String) -> Result<Self> {
        credentials.check_admin_token()?;
        Ok(Self(Arc::new(Shared {
            models,
            endpoints: endpoints.to_vec(),
            pems: credentials.cluster_tls.as_deref().map(Pems::follow).transpose()?,
            credentials: credentials.clone(),
            keeps_writes: OnceCell::new(),
            may_batch_reads: AtomicBool::new(true),
            turn: watch::Sender::new(rand::random_range(0..endpoints.len())),
            has_left: Notify::new(),
            client: Mutex::default(),
            spread: watch::Sender::default(),
            renewals: Mutex::default(),
        })))
    }

    pub fn spread(&self) -> Duration {
        *self.0.spread.borrow()
    }

    pub fn set_spread(&self, spread: Duration) {
        self.0.spread.send_replace(spread);
    }

    pub fn admin_token(&self) -> Option<&str> {
        self.0.credentials.admin_token.as_deref()
    }

    /// Whether every member that we have met [survives](etcd_release::survives_batched_reads) that.
    /// Ask within a [call](Self::call), which may have met a new one.
    pub fn may_batch_reads(&self) -> bool {
        self.0.may_batch_reads.load(Relaxed)
    }

    /// Fails if a write that is confirmed to a user could be lost.
    pub async fn ensure_writes_last(&self) -> Result<()> {
        if !self.0.credentials.confirms_nothing {
            self.0.keeps_writes.get_or_try_init(|| self.check_that_writes_last()).await?;
        }
        Ok(())
    }

    /// All the calls of a turn share one attempt. If each made its own, one after another, each would
    /// have only the time that its wait had left, and a slow etcd would never be reached.
    async fn client(&self, turn: usize) -> Result<Result<Client>, Error> {
        let mut cached = self.0.client.lock().await;
        cached.take_if(|(begun_in, attempt)| {
            *begun_in < turn || !matches!(attempt.peek(), None | Some(Ok(Ok(_))))
        });
        let this = self.clone();
        let attempt = async move {
            match this.open(turn).await {
                Ok(client) => Ok(client.map_err(|refusal| refusal.to_string())),
                Err(Error::GRpcStatus(status)) => Err(status),
                Err(error) => Err(Status::unavailable(error.to_string())),
            }
        };
        let attempt = cached.get_or_insert_with(|| (turn, attempt.boxed().shared())).1.clone();
        drop(cached);
        Ok(attempt.await?.map_err(anyhow::Error::msg))
    }

    async fn open(&self, turn: usize) -> Result<Result<Client>, Error> {
        let endpoint = &self.0.endpoints[turn % self.0.endpoints.len()];
        let client = self.connect(endpoint).await?;
        let release = self.release_of(endpoint, client.clone()).await?;
        if self.0.pems.is_some()
            && let Err(refusal) = self.check(endpoint, &release, false)
        {
            return Ok(Err(refusal));
        }
        let Credentials { confirms_nothing: is_node, admin_token, allow_etcd, .. } =
            &self.0.credentials;
        if self.0.pems.is_some()
            && *is_node
            && admin_token.is_none()
            && !allow_etcd.iter().any(|it| it == Credentials::NO_ROLES)
            && self.try_no_write(client.clone()).await.is_ok()
        {
            return Ok(Err(anyhow!(
                "etcd at {endpoint} lets this node's certificate change a model\n\
                 hint: set up its roles, as in step 4 of docs/security.md"
            )));
        }
        self.0.may_batch_reads.fetch_and(etcd_release::survives_batched_reads(&release), Relaxed);
        Ok(Ok(client))
    }

    /// Asks for a write on a condition that never holds. etcd checks our rights and its room all the same.
    async fn try_no_write(&self, mut client: Client) -> Result<(), Error> {
        let key = &*self.0.models;
        let never = Compare::version(key, CompareOp::Less, 0);
        client.txn(Txn::new().when([never]).and_then([TxnOp::put(key, "", None)])).await.map(drop)
    }

    pub async fn is_full(&self) -> bool {
        let reply = self.call(|client| async { Ok(self.try_no_write(client).await) }).await;
        matches!(reply, Ok(Err(Error::GRpcStatus(it))) if it.message().contains("space exceeded"))
    }

    pub fn endpoints(&self) -> &[String] {
        &self.0.endpoints
    }

    async fn connect(&self, endpoint: &str) -> Result<Client, Error> {
        let mut options = ConnectOptions::new()
            .with_connect_timeout(CALL_TIMEOUT)
            .with_keep_alive(Duration::from_secs(15), CALL_TIMEOUT + 3 * self.spread())
            // Otherwise a member cut off from its peers keeps a watch open and never feeds it.
            .with_require_leader(true);
        if let Some(pems) = self.0.pems.as_ref().map(Reloading::get) {
            let tls = TlsOptions::new().ca_certificate(Certificate::from_pem(&pems.authority));
            options =
                options.with_tls(tls.identity(Identity::from_pem(&pems.certificate, &pems.key)));
        }
        if let Some(token) = &self.0.credentials.admin_token {
            let as_admin =
                options.clone().with_user(ADMIN_USER, token).with_auto_token_refresh(true);
            match Client::connect([endpoint], Some(as_admin)).await {
                Err(Error::GRpcStatus(status)) if self.can_do_without_token(&status) => {
                    tracing::warn!(
                        "etcd refuses our admin token, so we go by our certificate, and cannot carry a \
                     rollout on; restart this node with the current token"
                    )
                }
                connected => return connected,
            }
        }
        Client::connect([endpoint], Some(options)).await
    }

    /// Whether etcd has refused the token of a node, which needs only its certificate to follow the store.
    fn can_do_without_token(&self, status: &Status) -> bool {
        self.0.credentials.confirms_nothing && is_wrong_password(status)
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
    pub async fn members(&self) -> Vec<String> {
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

    pub fn move_on(&self) {
        if self.0.endpoints.len() > 1 {
            self.0.turn.send_modify(|turn| *turn += 1);
            self.0.has_left.notify_waiters();
        }
    }

    /// Tries each member once. In a large fleet it tries only one, and leaves the next to the next call,
    /// or an election would be met by a storm of new connections.
    pub async fn call<T, F>(&self, request: impl Fn(Client) -> F + Sync) -> Result<T>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (mut problem, mut refusal) = (String::new(), None);
        for _ in 0..if self.spread().is_zero() { self.0.endpoints.len() } else { 1 } {
            let turn = *self.0.turn.borrow();
            // Connecting is a call too, when it logs in.
            let attempt = async {
                match self.client(turn).await? {
                    Ok(client) => request(client).await.map(Ok),
                    Err(refusal) => Ok(Err(refusal)),
                }
            };
            let outcome = tokio::select! {
                biased;
                outcome = attempt => Ok(outcome),
                _ = timeout(CALL_TIMEOUT + 3 * self.spread(), self.0.has_left.notified()) => Err(()),
            };
            problem = match outcome {
                Ok(Ok(Ok(reply))) => return Ok(reply),
                // While etcd is being upgraded, another member may do.
                Ok(Ok(Err(error))) => refusal.insert(error).to_string(),
                // The token was replaced since we connected.
                Ok(Err(Error::GRpcStatus(status))) if self.can_do_without_token(&status) => {
                    status.message().to_owned()
                }
                // Every member would say the same.
                Ok(Err(Error::GRpcStatus(status))) if is_forbidden(&status) => {
                    bail!(Forbidden(status.message().into()))
                }
                // As for a lease that has ended. To move would cost etcd a fresh reading of everything.
                Ok(Err(Error::GRpcStatus(status))) if status.code() == Code::NotFound => {
                    bail!("etcd refused: {}", status.message())
                }
                Ok(Err(Error::GRpcStatus(status))) if is_too_large(&status) => {
                    bail!(TooLarge(status.message().into()))
                }
                Ok(Err(Error::GRpcStatus(status))) => status.message().to_owned(),
                Ok(Err(error)) => error.to_string(),
                Err(()) => "no answer in time".to_owned(),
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

    /// Renews a lease on a stream that stays open, which costs etcd less than a new one each time.
    pub async fn renew(&self, lease: i64) -> Result<bool> {
        self.call(|mut client| async move {
            // Taken, so that a stream whose reply may still come is never used again.
            let kept = self.0.renewals.lock().await.take();
            let turn = *self.0.turn.borrow();
            let stream = match kept.filter(|it| it.0 == turn && it.1.id() == lease) {
                Some((_, mut requests, mut replies)) => {
                    requests.keep_alive().await?;
                    let ended = || Error::WatchError("etcd ended the renewals".into());
                    let is_held = replies.message().await?.ok_or_else(ended)?.ttl() > 0;
                    is_held.then_some((requests, replies))
                }
                None => match client.lease_keep_alive(lease).await {
                    Err(Error::LeaseKeepAliveError(_)) => None,
                    opened => Some(opened?),
                },
            };
            let Some((requests, replies)) = stream else { return Ok(false) };
            *self.0.renewals.lock().await = Some((turn, requests, replies));
            Ok(true)
        })
        .await
    }

    /// Watches the keys with these prefixes, until the connection fails or moves to another member. What
    /// changes before this returns may be missed.
    pub async fn watch(&self, prefixes: &[String]) -> Result<Watch> {
        let mut turns = self.0.turn.subscribe();
        let options = || Some(WatchOptions::new().with_prefix());
        let open = |client: Client| async move {
            let mut watches = client.watch_client().max_decoding_message_size(LARGEST_REPLY);
            let mut stream = watches.watch(&*prefixes[0], options()).await?;
            for prefix in &prefixes[1..] {
                stream.watch(&**prefix, options()).await?;
            }
            let mut created = 0;
            while created < prefixes.len() {
                let Some(reply) = stream.message().await?.filter(|it| !it.canceled()) else {
                    return Ok(None);
                };
                created += usize::from(reply.created());
            }
            Ok(Some(stream))
        };
        let stream = self.call(open).await?.context("etcd refused the watch")?;
        turns.mark_unchanged();
        Ok(Watch { stream, turns })
    }
}

pub struct Watch {
    stream: WatchStream,
    turns: watch::Receiver<usize>,
}

impl Watch {
    pub async fn next(&mut self) -> Result<WatchResponse> {
        tokio::select! {
            reply = self.stream.message() => reply?.filter(|it| !it.canceled()).context("etcd ended the watch"),
            _ = self.turns.changed() => bail!("moving to another member"),
        }
    }
}

fn is_forbidden(status: &Status) -> bool {
    status.code() == Code::PermissionDenied || is_wrong_password(status)
}

fn is_too_large(status: &Status) -> bool {
    ["request is too large", "received message larger"]
        .iter()
        .any(|it| status.message().contains(it))
}

fn is_wrong_password(status: &Status) -> bool {
    status.message().contains("authentication failed")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn calls_that_give_up_leave_their_attempt_to_connect_to_the_next() {
        let slow = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoints = [slow.local_addr().unwrap().to_string()];
        let etcd = Connection::new(&endpoints, &Credentials::default(), String::new()).unwrap();
        for _ in 0..10 {
            let _ = timeout(Duration::from_millis(50), etcd.client(0)).await;
        }
        slow.set_nonblocking(true).unwrap();
        assert!(slow.incoming().map_while(Result::ok).count() <= 2);
    }
}
