//! From a caller's request to its response.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, stream};
use http_body_util::Limited;
use hyper::body::{Body, Frame};
use hyper::header::{AUTHORIZATION, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, Version};
use tailcut_core::client::{Reply, Stats};
use tailcut_core::frontend::{Cause, Refusal};
use tailcut_observe::{metrics, web};
use tailcut_transport::body;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::gate::Gate;
use tailcut_transport::grpc::stream::{Reader, Received};
use tailcut_transport::grpc::{CallBody, Peeked};
use tailcut_transport::memory::{Memory, TenantMemory};
use tailcut_transport::relay::RequestHead;
use tailcut_transport::runtime::Owned;
use tailcut_transport::{
    Due, HiddenTimeouts, Limits, Origin, Protocol, Service, TIMER_SLACK, grpc, http,
};

use crate::driver::Driver;
use crate::link::Response;
use crate::look_ahead::{LookAhead, run_out};
use crate::tokens::Tokens;

/// The address of the frontend that responded.
static FRONTEND: HeaderName = HeaderName::from_static("tailcut-frontend");
/// These gRPC methods need no token, and so may have only a short message.
const PROBES: [&str; 3] = ["ServerLive", "ServerReady", "Check"];
const PROBE_BYTES: usize = 1 << 10;

/// How many requests we have failed ourselves, by reason. No frontend counts those, and it has counted
/// as answered one whose answer was too late here.
#[derive(Default)]
pub struct Refusals(Mutex<BTreeMap<&'static str, u64>>);

impl Refusals {
    fn count(&self, error: &Error) {
        *self.0.lock().unwrap().entry(error.reason.word()).or_default() += 1;
    }
}

pub struct Proxy {
    pub limits: Limits,
    /// It listens beyond loopback, and has not been told that this is safe.
    pub is_exposed: bool,
    pub memory: TenantMemory,
    /// We cannot tell how long a response will be. If bodies could take its room, a proxy that is full
    /// of them would throw away their answers.
    pub response_memory: TenantMemory,
    pub gate: Arc<Gate>,
    pub client: Arc<Driver>,
    pub hidden_timeouts: HiddenTimeouts,
    pub tokens: Arc<Tokens>,
    pub refusals: Arc<Refusals>,
}

impl Service for Proxy {
    const NAME: &str = "proxy";

    async fn http(
        &self,
        head: &mut Parts,
        body: impl Body<Data = Bytes, Error = io::Error> + Send,
        origin: &mut Origin,
        gone: impl Future<Output = ()> + Send,
    ) -> http::Response {
        match (&head.method, head.uri.path()) {
            (&Method::GET, "/v2/health/live") => {
                return web::ok("application/json", r#"{"live":true}"#).into();
            }
            (&Method::GET, "/metrics") => {
                if self.is_exposed && !Box::pin(self.tokens.is_good(&head.headers)).await {
                    return http::describe(&Error::unauthenticated());
                }
                return web::ok(metrics::CONTENT_TYPE, self.metrics()).into();
            }
            _ => {}
        }
        let outcome = async {
            // Each step is boxed, so that a request that waits for its frontend keeps no room for it.
            let (body, _check) = Box::pin(self.read(Protocol::Http, head, body, origin)).await?;
            origin.add_trailers_to(&mut head.headers);
            tokio::select! {
                biased;
                outcome = self.call(Protocol::Http, head, body, origin) => outcome,
                () = gone => Err(Error::gone()),
            }
        };
        outcome.await.inspect_err(|error| self.refusals.count(error)).map_or_else(
            |error| http::describe(&error),
            |it| http::Response::new(it.status, it.body).headers(&it.headers),
        )
    }

    async fn grpc(self: Arc<Self>, request: grpc::Request, origin: Origin) -> grpc::Response {
        let (head, body) = request.into_parts();
        let outcome = match head.uri.path().rsplit('/').next().unwrap_or_default() {
            "Watch" => Err(Error::new(
                Reason::UnknownPath,
                "a proxy's health cannot be watched; call Check",
            )),
            grpc::stream::METHOD | "ServerReflectionInfo" => {
                self.clone().stream(head, body, origin).await
            }
            _ => self.unary(head, body, origin).await,
        };
        let outcome = outcome.inspect_err(|error| self.refusals.count(error));
        outcome.unwrap_or_else(|error| grpc::describe(&error))
    }

    fn is_authorized(&self, headers: &HeaderMap) -> bool {
        !self.client.needs_tokens() || self.tokens.was_taken(headers)
    }

    fn may_be_authorized(&self, headers: &HeaderMap) -> bool {
        headers.contains_key(AUTHORIZATION)
    }

    fn memory(&self) -> Option<Arc<Memory>> {
        Some(self.memory.whole.clone())
    }

    fn usual_timeout(&self, model: &str) -> Option<Duration> {
        self.client.deadline_of(model)
    }

    fn turned_away(&self, error: &Error) {
        self.refusals.count(error);
    }
}

impl Proxy {
    pub(crate) fn memory_of(&self, headers: &HeaderMap) -> Arc<Memory> {
        self.memory.of(self.tokens.holder(headers))
    }

    /// Also gives the check of a token that has had no verdict yet. It must last as long as the request,
    /// or over a long path no token would ever become known.
    async fn read(
        &self,
        protocol: Protocol,
        head: &Parts,
        body: impl Body<Data = Bytes, Error: std::error::Error + Send + Sync + 'static> + Send,
        origin: &mut Origin,
    ) -> Result<(Bytes, Option<Owned<Error>>), Error> {
        let (limits, lease) = (&self.limits, || self.memory_of(&head.headers).lease());
        let method = head.uri.path().rsplit('/').next().unwrap_or_default();
        let is_probe = head.version == Version::HTTP_2 && PROBES.contains(&method);
        if body.is_end_stream() || (self.client.needs_tokens() && is_probe) {
            let body = Limited::new(body, PROBE_BYTES);
            return Ok((body::read(body, limits, lease(), origin).await?, None));
        }
        let (body, mut is_late) = (pin!(body), false);
        let mut body = LookAhead::new(body);
        let time_is_up = async {
            origin.due.set(Box::pin(run_out(protocol, head, &mut body, origin.arrived)).await);
            is_late = true;
        };
        let refused = self.tokens.check(&head.headers, pin!(time_is_up)).await?;
        if is_late {
            // Other requests may be behind this one.
            return Err(tokio::select! {
                () = body::discard(body, limits) => origin.due.explain(Error::too_late("authorized")),
                refusal = refused => refusal,
            });
        }
        self.check_token_again(head, origin);
        let mut refused = Box::pin(refused);
        let body = tokio::select! {
            biased;
            body = body::read(body, limits, lease(), origin) => body?,
            refusal = &mut refused => return Err(refusal),
        };
        Ok((body, (!self.is_authorized(&head.headers)).then(|| Owned(tokio::spawn(refused)))))
    }

    async fn unary(
        &self,
        head: Parts,
        body: CallBody,
        mut origin: Origin,
    ) -> Result<grpc::Response, Error> {
        let (body, _check) = self.read(Protocol::Grpc, &head, body, &mut origin).await?;
        origin.take_turn_for(&head.headers, &body).await;
        let Response { headers, body, trailers, .. } =
            self.call(Protocol::Grpc, &head, body, &origin).await?;
        // A failure is a head and nothing else.
        let mut response = trailers.map_or_else(grpc::Response::default, |trailers| {
            grpc::respond(stream::iter([Frame::data(body), Frame::trailers(trailers)]))
        });
        *response.headers_mut() = headers;
        Ok(response)
    }

    /// Each message travels as a stream of its own, so it can move like any request, and the
    /// caller's stream outlives every frontend.
    async fn stream(
        self: Arc<Self>,
        mut head: Parts,
        body: CallBody,
        origin: Origin,
    ) -> Result<grpc::Response, Error> {
        let mut body = LookAhead::new(Box::pin(body));
        // Its first message is then refused as any late one is.
        let revoked = {
            let time_is_up = run_out(Protocol::Grpc, &head, &mut body, origin.arrived).map(drop);
            self.tokens.check(&head.headers, pin!(time_is_up)).await?
        };
        self.check_token_again(&head, &origin);
        // It is for the whole stream, and the caller's library keeps it.
        head.headers.remove("grpc-timeout");
        let head = Arc::new(head);
        let (this, own_head) = (self.clone(), head.clone());
        let memory = move || this.memory_of(&own_head.headers);
        let reader = Reader::new(&head.headers, body, origin, self.limits, memory);
        let answer = move |message| self.clone().exchange(head.clone(), message);
        Ok(grpc::stream::serve(reader, answer, revoked, |_| {}))
    }

    async fn exchange(
        self: Arc<Self>,
        head: Arc<Parts>,
        Received { framed, id, mut origin }: Received,
    ) -> Frame<Bytes> {
        let infers = head.uri.path().ends_with(grpc::stream::METHOD);
        if !infers {
            // The stream would put an inference's refusal in place of a late response.
            origin.due = Due::default();
        }
        let outcome = async { self.call(Protocol::Grpc, &head, framed?, &origin).await }.await;
        match outcome.inspect_err(|error| self.refusals.count(error)) {
            // The frontend could not take this one. Others of the caller's may be under way.
            Ok(Response { body, trailers: Some(it), .. }) if infers && body.is_empty() => {
                Frame::data(grpc::stream::response(id, Err(grpc::message_in(&it))))
            }
            Ok(it) if it.body.is_empty() => Frame::trailers(it.trailers.unwrap_or(it.headers)),
            Ok(it) => Frame::data(it.body),
            Err(error) if infers => Frame::data(grpc::stream::response(id, Err(error))),
            Err(error) => grpc::ending(Err(&error)),
        }
    }

    async fn call(
        &self,
        protocol: Protocol,
        head: &Parts,
        body: Bytes,
        origin: &Origin,
    ) -> Result<Response, Error> {
        self.check_token_again(head, origin);
        let Peeked { model, version, timeout, .. } =
            Box::pin(self.peek(protocol, head, &body, &origin.due)).await.unwrap_or_default();
        if origin.turn.is_shed(timeout.unwrap_or_else(|| self.gate.deadline())) {
            return Err(Error::shed(Self::NAME).because(Cause::Client));
        }
        let request = (RequestHead::new(protocol, head), body);
        timeout.inspect(|&timeout| origin.due.set(origin.arrived + timeout));
        let memory = Some(self.response_memory.of(self.tokens.holder(&head.headers)));
        let reply = self.client.call(request, origin.arrived, timeout, memory).await;
        self.check_token_again(head, origin);
        let Reply { frontend, mut response } = reply.map_err(|error| origin.due.explain(error))?;
        response.no_room.take().map_or(Ok(()), Err)?;
        // The frontend was told only the earliest time at which the request can have come.
        let reason = response.headers.get("reason");
        if reason.is_some_and(|it| it == Refusal::Deadline.reason()) && origin.due.is_in_doubt() {
            return Err(origin.due.explain(Error::too_late("answered")));
        }
        if reason.is_some_and(|it| it == Reason::Unauthenticated.word()) {
            self.tokens.forget(head.headers.get(AUTHORIZATION));
        }
        let unknown = [(Reason::UnknownModel, ""), (Reason::UnknownVersion, &*version)];
        if let Some((_, version)) =
            unknown.iter().find(|(why, _)| reason.is_some_and(|it| it == why.word()))
            && !model.is_empty()
        {
            let left = timeout
                .unwrap_or(self.gate.deadline())
                .saturating_sub(origin.arrived.elapsed() + TIMER_SLACK);
            Box::pin(self.confirm_unknown(&model, version, left)).await?;
        }
        if reason.is_none() {
            let refusals = self.refusals.clone();
            origin.due.on_leaving(move |late| _ = late.inspect(|it| refusals.count(it)));
        }
        let frontend = HeaderValue::from_str(&frontend).expect("an address is plain text");
        response.headers.insert(&FRONTEND, frontend);
        Ok(*response)
    }

    /// Fails if a frontend that has not answered may have this model, or this `version` unless that is empty.
    async fn confirm_unknown(
        &self,
        model: &str,
        version: &str,
        left: Duration,
    ) -> Result<(), Error> {
        let unheard = self.client.unheard(model, left).await;
        let name = if version.is_empty() { model.into() } else { format!("{model}/{version}") };
        Err(Error::unavailable(match (self.client.holder_of(model, version), unheard) {
            (Some(it), _) => format!("frontend {it} has `{name}`, but has not answered; retry"),
            (None, Some(it)) => format!(
                "the frontends that answered have no `{name:.128}`, but {it} is silent and may have \
                 it; check the name, or retry"
            ),
            (None, None) => return Ok(()),
        }))
    }

    /// A frontend may have taken its token since the acceptor looked.
    fn check_token_again(&self, head: &Parts, origin: &Origin) {
        origin.connection.as_ref().inspect(|connection| self.note_token(connection, &head.headers));
    }

    pub fn metrics(&self) -> String {
        let status = self.client.status();
        let Stats { calls, pings, cross_zone, silences, collected, resent } = status.stats;
        let refusals = self.refusals.0.lock().unwrap().clone();
        metrics::render(move |text| {
            text.gauge("tailcut_proxy_frontends_ready", "Frontends that would be given a request.")
                .value(status.ready);
            text.counter("tailcut_proxy_requests_total", "Requests taken.").value(calls);
            text.counter(
                "tailcut_proxy_sent_total",
                "Times that a request was sent to a frontend.",
            )
            .with(&[("zone", "own")], (calls + collected + resent).saturating_sub(cross_zone))
            .with(&[("zone", "other")], cross_zone);
            text.counter("tailcut_proxy_pings_total", "Pings for an overdue receipt or response.")
                .value(pings);
            text.counter("tailcut_proxy_silences_total", "Pings that went unanswered.")
                .value(silences);
            text.counter("tailcut_proxy_moves_total", "Requests sent to one more frontend.")
                .with(&[("receipt", "yes")], collected)
                .with(&[("receipt", "no")], resent);
            let mut refused =
                text.counter("tailcut_proxy_refusals_total", "Requests that it failed itself.");
            for (reason, count) in &refusals {
                refused.with(&[("reason", reason)], *count);
            }
        })
    }
}
