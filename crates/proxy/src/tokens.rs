//! Keeps strangers' bodies out of a proxy's memory. It has no tokens of its own, so before it reads
//! a body it shows the caller's to a frontend, and remembers which were taken.
//!
//! This never lets a request in: its frontend checks each one all the same.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{Either, select};
use hyper::header::{AUTHORIZATION, HeaderValue};
use hyper::{HeaderMap, Request, StatusCode, Uri};
use tailcut_secure::token_in;
use tailcut_transport::Protocol;
use tailcut_transport::error::Error;
use tailcut_transport::relay::RequestHead;
use tokio::time::{sleep, timeout};

use crate::driver::Driver;

/// The longest that a body waits for its token's verdict, since its deadline may not show.
const PATIENCE: Duration = Duration::from_millis(20);
/// How often the token of a stream, or of a slow upload, is shown again.
const RECHECK_EVERY: Duration = Duration::from_secs(1);
/// A frontend that asks for no tokens takes any.
const MOST_KNOWN: usize = 65_536;

pub struct Tokens {
    client: Arc<Driver>,
    hasher: RandomState,
    /// When a frontend last took each.
    known: Mutex<HashMap<u64, Instant>>,
}

impl Tokens {
    pub fn new(client: Arc<Driver>) -> Arc<Self> {
        Arc::new(Self { client, hasher: RandomState::new(), known: Mutex::default() })
    }

    /// Ends when a body may be read, or its request's `time_is_up`. What it returns ends if the token
    /// is refused after that.
    pub async fn check(
        self: &Arc<Self>,
        headers: &HeaderMap,
        time_is_up: Pin<&mut (dyn Future<Output = ()> + Send + '_)>,
    ) -> Result<impl Future<Output = Error> + use<>, Error> {
        let (this, token) = (self.clone(), headers.get(AUTHORIZATION).cloned());
        let mut awaited = None;
        if self.client.needs_tokens() && !self.was_taken(headers) {
            let mut verdict = Box::pin(self.clone().show(token.clone()));
            match timeout(PATIENCE, select(&mut verdict, time_is_up)).await {
                Ok(Either::Left((verdict, _))) => verdict?,
                _ => awaited = Some(verdict),
            }
        }
        Ok(async move {
            let mut verdict = if let Some(verdict) = awaited { verdict.await } else { Ok(()) };
            loop {
                if let Err(refusal) = verdict {
                    return refusal;
                }
                sleep(RECHECK_EVERY).await;
                let taken_at = this.taken_at(token.as_ref());
                if this.client.needs_tokens()
                    && taken_at.is_none_or(|it| it.elapsed() > RECHECK_EVERY)
                {
                    verdict = Box::pin(this.clone().show(token.clone())).await;
                }
            }
        })
    }

    /// For a request that has its model's deadline. New links hear of that only after a token.
    pub async fn learn_of_models(self: &Arc<Self>, headers: &HeaderMap) {
        if self.client.needs_tokens() && !self.client.hears_of_models() && self.was_taken(headers) {
            let shown = self.clone().show(headers.get(AUTHORIZATION).cloned());
            _ = Box::pin(timeout(PATIENCE, shown)).await;
        }
    }

    /// For a request that no frontend will see. While none answers, the last verdict holds.
    pub async fn is_good(self: &Arc<Self>, headers: &HeaderMap) -> bool {
        _ = self.clone().show(headers.get(AUTHORIZATION).cloned()).await;
        self.was_taken(headers)
    }

    pub fn was_taken(&self, headers: &HeaderMap) -> bool {
        self.taken_at(headers.get(AUTHORIZATION)).is_some()
    }

    /// A frontend has refused this token.
    pub fn forget(&self, token: Option<&HeaderValue>) {
        self.known.lock().unwrap().remove(&self.key(token));
    }

    /// Whose a request's memory is. Callers whose tokens no frontend has taken count as one.
    pub fn holder(&self, headers: &HeaderMap) -> Option<u64> {
        let token = || headers.get(AUTHORIZATION).filter(|_| self.was_taken(headers));
        self.client.needs_tokens().then(|| self.key(token()))
    }

    /// The same however the token is spelt, or one tenant could crowd out all the others.
    fn key(&self, header: Option<&HeaderValue>) -> u64 {
        self.hasher.hash_one(header.and_then(|it| token_in(it.as_bytes())))
    }

    fn taken_at(&self, token: Option<&HeaderValue>) -> Option<Instant> {
        self.known.lock().unwrap().get(&self.key(token)).copied()
    }

    /// Fails only if a frontend says so. While none answers, honest callers must not be blamed.
    async fn show(self: Arc<Self>, token: Option<HeaderValue>) -> Result<(), Error> {
        let (mut head, ()) = Request::new(()).into_parts();
        head.uri = Uri::from_static("/v2");
        head.headers.extend(token.clone().map(|it| (AUTHORIZATION, it)));
        let request = (RequestHead::new(Protocol::Http, &head), Bytes::new());
        let reply = self
            .client
            .call(request, Instant::now(), Some(self.client.time_to_inform()), None)
            .await;
        match reply.map(|it| it.response.status) {
            Ok(StatusCode::UNAUTHORIZED) => {
                self.forget(token.as_ref());
                return Err(Error::unauthenticated());
            }
            Ok(StatusCode::OK) => {
                let known = &mut *self.known.lock().unwrap();
                if known.len() >= MOST_KNOWN {
                    known.clear();
                }
                known.insert(self.key(token.as_ref()), Instant::now());
            }
            _ => {}
        }
        Ok(())
    }
}
