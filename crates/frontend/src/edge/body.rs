//! Reads, checks and decompresses request bodies, within their tenant's memory.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hyper::body::Body;
use tailcut_core::frontend::Tenant;
use tailcut_transport::body::{Encoding, read, too_large};
use tailcut_transport::digest::ContentDigest;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::memory::Memory;
use tailcut_transport::triage::wait_turn;
use tailcut_transport::{HiddenTimeouts, MAX_TIMEOUT, Origin, TIMER_SLACK};

use super::workers::{Work, busy};
use super::{Caller, Edge};

/// Hashing this much takes tens of microseconds, and stays on the runtime's thread.
const LIGHT_HASHED_BYTES: usize = 16 << 10;
/// Decompressing or hashing this much takes a few milliseconds.
const SMALL_INFLATED_BYTES: usize = 1 << 20;

/// What the start of a compressed body says of its time.
#[derive(Clone, Copy)]
pub(super) enum Allowed {
    Known(Duration),
    /// Its `timeout`, if it has one, is further in. This is what its model usually has.
    Usually(Duration),
}

impl Edge {
    pub(super) fn memory_of(&self, tenant: Tenant) -> Arc<Memory> {
        self.memory.of(self.access.holder(tenant))
    }

    pub(super) fn background_of(&self, tenant: Tenant) -> Arc<Memory> {
        self.background.of(self.access.holder(tenant))
    }

    pub(super) fn read_body(
        &self,
        body: impl Body<Data = Bytes>,
        tenant: Tenant,
        origin: &mut Origin,
    ) -> impl Future<Output = Result<Bytes, Error>> {
        read(body, &self.settings.limits, self.memory_of(tenant).lease(), origin)
    }

    /// Checks a `digest` against the bytes that were sent, and decompresses the `body` in those.
    pub(super) async fn unpack(
        &self,
        digest: Option<(ContentDigest, Bytes)>,
        (body, encoding): (Bytes, Encoding),
        caller: &Caller,
        peek: impl Fn(&Bytes) -> Allowed,
    ) -> Result<Bytes, Error> {
        if digest.is_none() && encoding == Encoding::Identity {
            return Ok(body);
        }
        let unpack = async move {
            let (body, encoding) = match encoding.decode_if_light(&body) {
                Some(plain) if encoding != Encoding::Identity => {
                    (self.memory_of(caller.tenant).hold(plain)?, Encoding::Identity)
                }
                _ => (body, encoding),
            };
            let allowed = match peek(&encoding.start_of(&body)) {
                Allowed::Usually(timeout) if encoding == Encoding::Identity => {
                    Allowed::Known(timeout)
                }
                allowed => allowed,
            };
            if let Some((digest, sent)) = digest {
                self.check_digest(digest, sent, caller, allowed).await?;
            }
            let plain = self.decompress(body, encoding, caller, allowed).await;
            let found = match (&plain, allowed) {
                (_, Allowed::Known(_)) | (Err(Error { reason: Reason::Refused(_), .. }), _) => {
                    return plain;
                }
                (plain, _) => plain.as_ref().ok().map(peek),
            };
            let timeout = if let Some(Allowed::Known(it)) = found { Some(it) } else { None };
            self.hidden_timeouts_of(caller.tenant).note(timeout);
            plain
        };
        Box::pin(unpack).await
    }

    async fn check_digest(
        &self,
        digest: ContentDigest,
        body: Bytes,
        caller: &Caller,
        allowed: Allowed,
    ) -> Result<(), Error> {
        let work = match body.len() {
            ..LIGHT_HASHED_BYTES => return digest.check(&body),
            _ if matches!(allowed, Allowed::Known(MAX_TIMEOUT)) => Work::BackgroundDigest,
            LIGHT_HASHED_BYTES..=SMALL_INFLATED_BYTES => Work::Tensor,
            _ => Work::LargeTensor,
        };
        self.run_unparsed(work, caller, allowed, move || digest.check(&body)).await
    }

    fn hidden_timeouts_of(&self, tenant: Tenant) -> Arc<HiddenTimeouts> {
        self.hidden_timeouts.lock().unwrap().entry(tenant).or_default().clone()
    }

    /// Runs a job on a body that has not been parsed.
    async fn run_unparsed<T: Send + 'static>(
        &self,
        work: Work,
        caller: &Caller,
        allowed: Allowed,
        job: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        // It may be a photo, whose deadline is the later one.
        let (since, tenant) = (caller.uploaded, caller.tenant);
        let usual = match allowed {
            Allowed::Usually(usual) => usual,
            Allowed::Known(timeout) => {
                caller.due.set(since + timeout);
                if since + timeout <= Instant::now() {
                    return Err(caller.too_late("decoded", since + timeout));
                }
                wait_turn(|| (since + timeout).saturating_duration_since(Instant::now())).await;
                let end_by = since + timeout - TIMER_SLACK;
                return self.workers.run_between(end_by, end_by, work, tenant, job).await;
            }
        };
        let has_begun = Arc::new(OnceLock::new());
        let begin = has_begun.clone();
        let job = move || {
            _ = begin.set(());
            job()
        };
        // A refusal for waiting must be in time even if it is not a patient request.
        let waits_too_long = async {
            self.hidden_timeouts_of(tenant).run_out(since, usual, 0.75).await;
            has_begun.get().is_none() && self.workers.has_backlog(tenant, work)
        };
        let end_by = since + usual.max(self.settings.limits.read_timeout());
        tokio::select! {
            biased;
            outcome = self.workers.run_between(end_by, end_by, work, tenant, job) => outcome,
            true = waits_too_long => Err(busy()),
        }
    }

    /// A body's size says little of what it holds. So each gets one try as small work, and one that
    /// turns out to be large, as a bomb does, starts again behind the other large ones.
    async fn decompress(
        &self,
        body: Bytes,
        encoding: Encoding,
        caller: &Caller,
        allowed: Allowed,
    ) -> Result<Bytes, Error> {
        if encoding == Encoding::Identity {
            return Ok(body);
        }
        let tenant = caller.tenant;
        let attempt = |work, limit| {
            let (body, lease) = (body.clone(), self.memory_of(tenant).lease());
            let job = move || encoding.decode(&body, limit, lease);
            self.run_unparsed(work, caller, allowed, job)
        };
        if body.len() <= SMALL_INFLATED_BYTES
            && let Some(plain) = attempt(Work::Tensor, SMALL_INFLATED_BYTES).await?
        {
            return Ok(plain);
        }
        let limit = self.settings.limits.max_body_bytes();
        let plain = attempt(Work::LargeTensor, limit).await?;
        plain.ok_or_else(|| too_large("the body decompresses to", limit))
    }
}
