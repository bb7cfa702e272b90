//! The calls that need no token, since load balancers and kubelets probe without one: the
//! protocol's own, and gRPC's standard health service.

use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use http_body_util::{BodyExt, Limited};
use hyper::HeaderMap;
use tailcut_transport::grpc::{RequestBody, Response, frame, proto, respond, unframe};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use super::{SERVICE, decode, ok};
use crate::edge::Edge;
use tailcut_transport::error::{Error, Reason};

/// A probe's message is empty, or holds a service's name.
const MOST_BYTES: usize = 256;
const WATCH_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub enum Probe {
    Live,
    Ready,
    Check,
    Watch,
}

impl Probe {
    pub fn at(service: &str, method: &str) -> Option<Self> {
        match (service, method) {
            (SERVICE, "ServerLive") => Some(Self::Live),
            (SERVICE, "ServerReady") => Some(Self::Ready),
            ("grpc.health.v1.Health", "Check") => Some(Self::Check),
            ("grpc.health.v1.Health", "Watch") => Some(Self::Watch),
            _ => None,
        }
    }

    pub async fn answer(self, edge: &Edge, body: impl RequestBody) -> Result<Response, Error> {
        // Even if its message is of no use, answering before the call has ended would reset it.
        let reading = Limited::new(body, MOST_BYTES).collect();
        let body = tokio::time::timeout(edge.settings.limits.read_timeout(), reading).await;
        let body = body.ok().and_then(Result::ok).unwrap_or_default().to_bytes();
        Ok(match self {
            Self::Live => ok(proto::ServerLiveResponse { live: true }),
            Self::Ready => ok(proto::ServerReadyResponse { ready: edge.is_ready().await }),
            Self::Check if is_about_us(body.clone())? => ok(health(true, edge.is_ready().await)),
            Self::Check => {
                let advice = format!("there is no such service; leave it out, or name `{SERVICE}`");
                return Err(Error::new(Reason::UnknownModel, advice));
            }
            Self::Watch => watch(edge, is_about_us(body)?).await,
        })
    }
}

fn is_about_us(body: Bytes) -> Result<bool, Error> {
    let HealthCheckRequest { service } = decode(unframe(&HeaderMap::new(), body)?.0)?;
    Ok(["", SERVICE].contains(&&*service))
}

fn health(is_about_us: bool, is_ready: bool) -> HealthCheckResponse {
    let status = match is_about_us {
        true if is_ready => ServingStatus::Serving,
        true => ServingStatus::NotServing,
        false => ServingStatus::ServiceUnknown,
    };
    HealthCheckResponse { status: status.into() }
}

/// The state now, and then each change of it.
async fn watch(edge: &Edge, is_about_us: bool) -> Response {
    edge.note_readiness().await;
    let changes = edge.readiness.subscribe();
    edge.watched.notify_one();
    respond(stream::unfold((changes, None), move |(mut changes, said)| async move {
        loop {
            let now = health(is_about_us, *changes.borrow_and_update());
            if said != Some(now) {
                return Some((frame(&now), (changes, Some(now))));
            }
            changes.changed().await.ok()?;
        }
    }))
}

impl Edge {
    /// One look serves all who watch, or a stranger's idle streams could keep the dispatcher busy.
    pub(in crate::edge) async fn tell_watchers(&self) {
        loop {
            self.watched.notified().await;
            while self.readiness.receiver_count() > 0 {
                tokio::time::sleep(WATCH_EVERY).await;
                self.note_readiness().await;
            }
        }
    }

    async fn note_readiness(&self) {
        let is_ready = self.is_ready().await;
        self.readiness.send_if_modified(|was| std::mem::replace(was, is_ready) != is_ready);
    }
}
