//! The calls that need no token, since load balancers and kubelets probe without one: the
//! protocol's own, and gRPC's standard health service.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use http_body_util::{BodyExt, Limited};
use hyper::HeaderMap;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use super::{RequestBody, Response, SERVICE, decode, many, ok, proto, unframe};
use crate::edge::Edge;
use crate::edge::error::{Error, Reason};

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

    pub async fn answer(self, edge: &Arc<Edge>, body: impl RequestBody) -> Result<Response, Error> {
        // Even if its message is of no use, answering before the call has ended would reset it.
        let reading = Limited::new(body, MOST_BYTES).collect();
        let body = tokio::time::timeout(edge.settings.read_timeout(), reading).await;
        let body = body.ok().and_then(Result::ok).unwrap_or_default().to_bytes();
        Ok(match self {
            Self::Live => ok(proto::ServerLiveResponse { live: true }),
            Self::Ready => ok(proto::ServerReadyResponse { ready: edge.is_ready().await }),
            Self::Check if is_about_us(body.clone())? => ok(health(edge, true).await),
            Self::Check => {
                let advice = format!("there is no such service; leave it out, or name `{SERVICE}`");
                return Err(Error::new(Reason::UnknownModel, advice));
            }
            Self::Watch => watch(edge.clone(), is_about_us(body)?),
        })
    }
}

fn is_about_us(body: Bytes) -> Result<bool, Error> {
    let HealthCheckRequest { service } = decode(unframe(&HeaderMap::new(), body)?.0)?;
    Ok(["", SERVICE].contains(&&*service))
}

async fn health(edge: &Edge, is_about_us: bool) -> HealthCheckResponse {
    let status = match is_about_us {
        true if edge.is_ready().await => ServingStatus::Serving,
        true => ServingStatus::NotServing,
        false => ServingStatus::ServiceUnknown,
    };
    HealthCheckResponse { status: status.into() }
}

/// The state now, and then each change of it.
fn watch(edge: Arc<Edge>, is_about_us: bool) -> Response {
    many(stream::unfold((edge, None), move |(edge, said)| async move {
        loop {
            let now = health(&edge, is_about_us).await;
            if said != Some(now) {
                return Some((Ok(now), (edge, Some(now))));
            }
            tokio::time::sleep(WATCH_EVERY).await;
        }
    }))
}
