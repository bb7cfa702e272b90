//! What a proxy must know of a request that it passes on unread: its model and its `timeout`.
//! A mistake in either is for the frontend to explain.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use hyper::header::CONTENT_ENCODING;
use hyper::http::request::Parts;
use tailcut_transport::body::Encoding;
use tailcut_transport::grpc::{self, Peeked};
use tailcut_transport::memory::SMALL_BYTES;
use tailcut_transport::{MAX_TIMEOUT, Protocol, http};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::requests::Proxy;

/// Each thread keeps memory of its own, and takes CPU from the one that serves queries.
const THREADS: usize = 2;

/// For bodies that are small, or large, once they are decompressed.
static SMALL: LazyLock<Lane> = LazyLock::new(|| Lane::new("small bodies"));
static LARGE: LazyLock<Lane> = LazyLock::new(|| Lane::new("large bodies"));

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

    /// Leaves `work` undone if all threads are taken, and none comes free within `patience`.
    async fn run<T: Send + 'static>(
        &self,
        patience: Duration,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let is_taken = Arc::strong_count(&self.jobs) > THREADS;
        let ((begin, begun), job) = (oneshot::channel(), self.jobs.clone());
        let outcome = self.threads.spawn(async move {
            let _job = job;
            begin.send(()).ok().map(|()| work())
        });
        timeout(if is_taken { patience } else { MAX_TIMEOUT }, begun).await.ok()?.ok()?;
        outcome.await.ok()?
    }
}

impl Proxy {
    /// A request that names no timeout is given its model's.
    pub async fn peek(&self, protocol: Protocol, head: &Parts, body: &Bytes) -> Option<Peeked> {
        let mut peeked = match protocol {
            Protocol::Http => self.peek_http(head, body).await?,
            Protocol::Grpc => self.peek_grpc(head, body).await?,
        };
        peeked.timeout = peeked.timeout.or_else(|| self.client.deadline_of(&peeked.model));
        Some(peeked)
    }

    async fn peek_http(&self, head: &Parts, body: &Bytes) -> Option<Peeked> {
        let encoding = Encoding::from_header(head.headers.get(CONTENT_ENCODING)).ok()?;
        let body = self.plain(body, encoding).await.unwrap_or_else(|| {
            // The start may end within a number, so the last value is left out.
            let start = encoding.start_of(body);
            start.slice(..start.iter().rposition(|byte| b",}".contains(byte)).unwrap_or(0))
        });
        let parsed = match http::json_in_doubt(head, &body) {
            Some(json) => LARGE.run(self.patience(), move || http::parse_timeout(&json)).await,
            None => None,
        };
        let timeout = parsed.flatten().unwrap_or_else(|| http::peek_timeout(head, &body));
        let model = head.uri.path().strip_prefix("/v2/models/").and_then(|it| it.split('/').next());
        Some(Peeked { model: model.unwrap_or_default().into(), timeout, ..Peeked::default() })
    }

    async fn peek_grpc(&self, head: &Parts, body: &Bytes) -> Option<Peeked> {
        let (message, encoding) = grpc::unframe(&head.headers, body.clone()).ok()?;
        let plain = self.plain(&message, encoding).await;
        let message = plain.unwrap_or_else(|| encoding.start_of(&message));
        // Each of these methods' messages begins with its model's name.
        let has_model = head.uri.path().contains("/Model");
        let peeked = if has_model { grpc::peek(&message) } else { Peeked::default() };
        let of_call = grpc::call_timeout(&head.headers).ok()?;
        Some(Peeked { timeout: peeked.timeout.into_iter().chain(of_call).min(), ..peeked })
    }

    /// Each body is first tried as a small one, so that those never wait behind large ones.
    async fn plain(&self, body: &Bytes, encoding: Encoding) -> Option<Bytes> {
        if encoding == Encoding::Identity {
            return Some(body.clone());
        }
        let lanes = [(&*SMALL, SMALL_BYTES), (&*LARGE, self.limits.max_body_bytes())];
        for (lane, limit) in lanes {
            let (body, lease) = (body.clone(), self.memory.lease());
            let decoded = lane.run(self.patience(), move || encoding.decode(&body, limit, lease));
            if let Some(plain) = decoded.await?.ok()? {
                return Some(plain);
            }
        }
        None
    }

    /// Its own deadline cannot be seen yet, and it may have to wait three times.
    fn patience(&self) -> Duration {
        self.gate.deadline() / 4
    }
}
