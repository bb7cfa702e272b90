//! From a caller's request to its response.

mod streams;

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{CONNECTION, CONTENT_TYPE, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use tailcut_core::Time;
use tailcut_core::client::{Reply, Stats};
use tailcut_frontend::edge::Protocol;
use tailcut_frontend::edge::relay::frames::RequestHead;
use tailcut_frontend::edge::relay::intake::{Intake, error_response};
use tailcut_observe::metrics;
use tailcut_observe::web;

use crate::driver::Handle;
use crate::payload::{self, Outcome, Relayed};

pub type Response = hyper::Response<UnsyncBoxBody<Bytes, Infallible>>;

/// The address of the frontend that responded.
static FRONTEND: HeaderName = HeaderName::from_static("tailcut-frontend");

pub struct Proxy {
    pub intake: Intake,
    pub client: Handle,
}

impl Proxy {
    pub async fn handle(
        self: Arc<Self>,
        request: hyper::Request<Incoming>,
        arrived: Time,
    ) -> Response {
        let (head, body) = request.into_parts();
        let kind = head.headers.get(CONTENT_TYPE).map_or(&[][..], HeaderValue::as_bytes);
        let protocol =
            if kind.starts_with(b"application/grpc") { Protocol::Grpc } else { Protocol::Http };
        let is_get = head.method == hyper::Method::GET;
        match head.uri.path() {
            "/v2/health/live" if is_get => {
                return boxed(web::ok("application/json", r#"{"live":true}"#));
            }
            "/metrics" if is_get => {
                return boxed(web::ok(metrics::CONTENT_TYPE, self.metrics().await));
            }
            path if streams::is_stream(path) => return streams::handle(self, head, body),
            _ => {}
        }
        let body = match self.intake.read(body).await {
            Ok(body) => body,
            Err(error) => {
                let mut response = boxed(error_response(protocol, &error));
                if protocol == Protocol::Http {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                return response;
            }
        };
        match self.call(protocol, &head, body, arrived).await {
            Ok(reply) => pass_on(reply),
            Err(error) => boxed(error_response(protocol, &error)),
        }
    }

    pub async fn call(&self, protocol: Protocol, head: &Parts, body: Bytes, at: Time) -> Outcome {
        let timeout = self.intake.timeout(protocol, head, &body).await;
        let head = RequestHead::new(protocol, head);
        self.client.call(payload::Request { head, body }, at, timeout).await
    }

    async fn metrics(&self) -> String {
        let status = self.client.status().await;
        let Stats { calls, pings, silences, collected, resent } = status.stats;
        metrics::render(move |text| {
            text.gauge("tailcut_proxy_frontends_ready", "Frontends that would be given a request.")
                .value(status.ready);
            text.counter("tailcut_proxy_requests_total", "Requests taken.").value(calls);
            text.counter("tailcut_proxy_pings_total", "Pings for an overdue receipt or response.")
                .value(pings);
            text.counter("tailcut_proxy_silences_total", "Pings that went unanswered.")
                .value(silences);
            text.counter("tailcut_proxy_moves_total", "Requests sent to one more frontend.")
                .with(&[("receipt", "yes")], collected)
                .with(&[("receipt", "no")], resent);
        })
    }
}

fn pass_on(Reply { frontend, response }: Reply<Relayed>) -> Response {
    let payload::Response { status, mut headers, body, trailers } = response;
    headers.insert(&FRONTEND, HeaderValue::from_str(&frontend).expect("an address is plain text"));
    let body = Full::new(body);
    let mut response = Response::new(match trailers {
        Some(trailers) => body.with_trailers(std::future::ready(Some(Ok(trailers)))).boxed_unsync(),
        None => body.boxed_unsync(),
    });
    (*response.status_mut(), *response.headers_mut()) = (status, headers);
    response
}

pub fn boxed(response: hyper::Response<Full<Bytes>>) -> Response {
    response.map(BodyExt::boxed_unsync)
}
