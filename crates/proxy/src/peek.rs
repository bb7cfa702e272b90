//! What a proxy must know of a request that it passes on unread: its model, version and `timeout`.
//! A mistake in either is for the frontend to explain.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hyper::header::CONTENT_ENCODING;
use hyper::http::request::Parts;
use tailcut_transport::body::Encoding;
use tailcut_transport::grpc::{self, Peeked};
use tailcut_transport::memory::SMALL_BYTES;
use tailcut_transport::models::{longest_timeout, models_in};
use tailcut_transport::{Due, Protocol, http, json};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

use crate::requests::Proxy;

/// Each thread keeps memory of its own, and takes CPU from the one that serves queries.
const THREADS: usize = 2;

/// For bodies that are small, or large, once they are decompressed.
static SMALL: LazyLock<Lane> = LazyLock::new(|| Lane::new("small bodies"));
static LARGE: LazyLock<Lane> = LazyLock::new(|| Lane::new("large bodies"));

/// Call it before listening, so that no request waits for them.
pub fn start_threads() {
    _ = [&SMALL, &LARGE].map(LazyLock::force);
}

/// A few threads for work that is too slow for the one that serves queries.
struct Lane {
    threads: Runtime,
    /// Each job holds a clone until it ends.
    jobs: Arc<()>,
}

impl Lane {
    fn new(name: &str) -> Self {
        let threads = Builder::new_multi_thread().worker_threads(THREADS).thread_name(name).build();
        Self { threads: threads.expect("threads can be started"), jobs: Arc::default() }
    }

    /// Leaves `work` undone if all threads are taken, and none comes free before `patience` ends.
    async fn run<T: Send + 'static>(
        &self,
        patience: impl Future<Output = ()>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let is_taken = Arc::strong_count(&self.jobs) > THREADS;
        let ((begin, begun), job) = (oneshot::channel(), self.jobs.clone());
        let outcome = self.threads.spawn(async move {
            let _job = job;
            begin.send(()).ok().map(|()| work())
        });
        tokio::select! {
            biased;
            begun = begun => begun.ok()?,
            () = patience, if is_taken => return None,
        }
        outcome.await.ok()?
    }
}

impl Proxy {
    /// A request that names no timeout is given its model's.
    pub async fn peek(
        &self,
        protocol: Protocol,
        head: &Parts,
        body: &Bytes,
        due: &Due,
    ) -> Option<Peeked> {
        let mut peeked = match protocol {
            Protocol::Http => self.peek_http(head, body, due).await?,
            Protocol::Grpc => self.peek_grpc(head, body, due).await?,
        };
        if peeked.timeout.is_none() && !body.is_empty() {
            self.tokens.learn_of_models(&head.headers).await;
        }
        let method = head.uri.path().trim_end_matches('/').rsplit('/').next();
        let usual = || match method? {
            "infer" | "classify" | "embed" | "ModelInfer" | grpc::stream::METHOD => {
                longest_timeout(&peeked.model, |model| self.client.deadline_of(model))
            }
            _ => Some(self.client.time_to_inform()),
        };
        peeked.timeout = peeked.timeout.or_else(usual);
        // Over gRPC, only a comma makes a list.
        if peeked.model.contains(',') || protocol == Protocol::Http && peeked.model.contains('/') {
            // If a frontend says that one of a list is unknown, this is the likeliest.
            let listed = models_in(&peeked.model).map(|it| (it.model, it.version.unwrap_or("")));
            let (model, version) = listed.min_by_key(|(model, version)| {
                let is_held = self.client.holder_of(model, version).is_some();
                (is_held, self.client.deadline_of(model).is_some())
            })?;
            (peeked.model, peeked.version) = (model.into(), version.into());
        }
        Some(peeked)
    }

    async fn peek_http(&self, head: &Parts, body: &Bytes, due: &Due) -> Option<Peeked> {
        let encoding = Encoding::from_header(head.headers.get(CONTENT_ENCODING)).ok()?;
        let timeout_in = |it: &Bytes| http::peek_timeout(head, it);
        let is_enough = |start: &Bytes| http::has_all_json(head, start);
        let body = self.enough_of((head, body), encoding, due, timeout_in, is_enough).await;
        let timeout = match http::json_in_doubt(head, &body) {
            Some(it) => {
                let found = LARGE.run(self.patience(), move || json::timeout(&it)).await;
                self.learn(found, due)
            }
            None => timeout_in(&body),
        };
        if let Some(list) = http::listed_models(head) {
            return Some(Peeked { model: list.into(), timeout, ..Peeked::default() });
        }
        let mut parts = head.uri.path().strip_prefix("/v2/models/").unwrap_or_default().split('/');
        let model = parts.next().unwrap_or_default().into();
        let version = parts.next().filter(|&it| it == "versions").and(parts.next());
        Some(Peeked {
            model,
            version: version.unwrap_or_default().into(),
            timeout,
            id: String::new(),
        })
    }

    async fn peek_grpc(&self, head: &Parts, body: &Bytes, due: &Due) -> Option<Peeked> {
        let (message, encoding) = grpc::unframe(&head.headers, body.clone()).ok()?;
        let timeout_in = |start: &Bytes| {
            let Peeked { model, timeout, .. } = grpc::peek(start);
            timeout.filter(|_| !model.is_empty())
        };
        let message = self.enough_of((head, &message), encoding, due, timeout_in, |_| false).await;
        // Each of these methods' messages begins with its model's name.
        let has_model = head.uri.path().contains("/Model");
        let peeked = if has_model { grpc::peek(&message) } else { Peeked::default() };
        let of_call = grpc::call_timeout(&head.headers).ok()?;
        Some(Peeked { timeout: peeked.timeout.into_iter().chain(of_call).min(), ..peeked })
    }

    /// The start of a body, if that will do or the rest cannot be had.
    async fn enough_of(
        &self,
        (head, body): (&Parts, &Bytes),
        encoding: Encoding,
        due: &Due,
        timeout_in: impl Fn(&Bytes) -> Option<Duration>,
        is_enough: impl Fn(&Bytes) -> bool,
    ) -> Bytes {
        if let Some(whole) = encoding.decode_if_light(body) {
            return whole;
        }
        let start = encoding.start_of(body);
        if is_enough(&start) || timeout_in(&start).is_some() {
            return start;
        }
        let plain = Box::pin(self.plain(head, body, encoding)).await;
        self.learn(plain.as_ref().map(|it| it.as_ref().and_then(timeout_in)), due);
        plain.flatten().unwrap_or(start)
    }

    /// Takes note of what was `found`. If there was no time to look, no refusal may say `deadline`.
    fn learn(&self, found: Option<Option<Duration>>, due: &Due) -> Option<Duration> {
        match found {
            Some(timeout) => self.hidden_timeouts.note(timeout),
            None => due.call_a_guess(),
        }
        found?
    }

    /// Each body that may be small is first tried as that, so that those never wait behind large ones.
    /// A long one takes long even if it unpacks to nothing. Gives `None` if it found no thread in time.
    async fn plain(&self, head: &Parts, body: &Bytes, encoding: Encoding) -> Option<Option<Bytes>> {
        let lanes = [(&*SMALL, SMALL_BYTES), (&*LARGE, self.limits.max_body_bytes())];
        for (lane, limit) in lanes.into_iter().filter(|&(_, limit)| body.len() <= limit) {
            let (body, lease) = (body.clone(), self.memory_of(&head.headers).lease());
            let decoded = lane.run(self.patience(), move || encoding.decode(&body, limit, lease));
            if let Some(ended) = decoded.await?.transpose() {
                return Some(ended.ok());
            }
        }
        Some(None)
    }

    /// Its own deadline cannot be seen yet, and it may have to wait three times.
    fn patience(&self) -> impl Future<Output = ()> {
        self.hidden_timeouts.run_out(Instant::now(), self.gate.deadline(), 0.25)
    }
}
