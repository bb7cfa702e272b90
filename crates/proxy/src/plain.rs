//! A link to a frontend of release 0.1, which knows nothing of proxies, so that callers and
//! frontends can be upgraded in either order.
//!
//! It is HTTP/1.1, with a readiness probe for a ping. There are no receipts, so a call that moves
//! is run again.

use std::io;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http_body_util::{BodyExt, Full};
use hyper::StatusCode;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{CONNECTION, UPGRADE};
use hyper_util::rt::TokioIo;
use tailcut_core::Point;
use tailcut_core::client::{FromClient, FromFrontend};
use tailcut_core::frontend::Refusal;
use tailcut_frontend::edge::Protocol;
use tailcut_frontend::edge::relay::frames::{PROTOCOL, malformed};
use tailcut_frontend::edge::relay::intake::{Error, Reason, error_response};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::payload::{Relayed, Request, Response};
use crate::target::Target;

type Body = Full<Bytes>;

struct Pool<'a> {
    target: &'a Target,
    idle: Mutex<Vec<SendRequest<Body>>>,
    /// A newer frontend has taken its place, so this link should end once its calls have.
    is_outdated: AtomicBool,
}

/// Runs until any of its connections fails.
pub async fn run(
    target: &Target,
    mut outgoing: UnboundedReceiver<FromClient<Relayed>>,
    hear: impl Fn(FromFrontend<Relayed>),
) -> io::Result<()> {
    let pool = Pool { target, idle: Mutex::default(), is_outdated: AtomicBool::new(false) };
    let mut exchanges = FuturesUnordered::new();
    while !(exchanges.is_empty() && pool.is_outdated.load(Relaxed)) {
        tokio::select! {
            Some(message) = outgoing.recv() => exchanges.push(pool.deliver(message, &hear)),
            Some(exchanged) = exchanges.next() => exchanged?,
            else => return Ok(()),
        }
    }
    Err(io::Error::other("it has been upgraded"))
}

impl Pool<'_> {
    async fn deliver(
        &self,
        message: FromClient<Relayed>,
        hear: &impl Fn(FromFrontend<Relayed>),
    ) -> io::Result<()> {
        let alive = |ready| {
            hear(FromFrontend::Alive { ready, usual_timeout: None, point: Point::default() })
        };
        match message {
            FromClient::Ping { .. } => {
                let probe = hyper::Request::get("/v2/health/ready").header(UPGRADE, PROTOCOL);
                let status =
                    self.exchange(probe.body(Body::default()).map_err(malformed)?).await?.status;
                self.is_outdated.fetch_or(status == StatusCode::SWITCHING_PROTOCOLS, Relaxed);
                alive(status == StatusCode::OK);
            }
            FromClient::Call { id, request, .. } => {
                let Some(request) = request.upgrade() else { return Ok(()) };
                let Request { head, body } = &*request;
                if head.protocol == Protocol::Grpc {
                    let advice =
                        "gRPC through a proxy needs frontends of release 0.2; upgrade them";
                    let error = Error::new(Reason::Refused(Refusal::Unavailable), advice);
                    hear(whole(error_response(Protocol::Grpc, &error)).await?.answering(id));
                    return Ok(());
                }
                let mut response = self.exchange(head.to_request(body.clone().into())?).await?;
                // That is how it says that it drains.
                if response.headers.remove(CONNECTION).is_some() {
                    alive(false);
                }
                hear(response.answering(id));
            }
            FromClient::Cancel(_) => {}
        }
        Ok(())
    }

    async fn exchange(&self, request: hyper::Request<Body>) -> io::Result<Response> {
        let mut sender = self.connection().await?;
        let response = whole(sender.send_request(request).await.map_err(io::Error::other)?).await?;
        self.idle.lock().unwrap().push(sender);
        Ok(response)
    }

    async fn connection(&self) -> io::Result<SendRequest<Body>> {
        let take_idle = || self.idle.lock().unwrap().pop();
        while let Some(mut sender) = take_idle() {
            if sender.ready().await.is_ok() {
                return Ok(sender);
            }
        }
        let socket = TokioIo::new(self.target.dial().await?);
        let (sender, connection) = http1::handshake(socket).await.map_err(io::Error::other)?;
        tokio::spawn(connection);
        Ok(sender)
    }
}

async fn whole<B>(response: hyper::Response<B>) -> io::Result<Response>
where
    B: hyper::body::Body<Data = Bytes, Error: std::error::Error + Send + Sync + 'static>,
{
    let (head, body) = response.into_parts();
    let body = body.collect().await.map_err(io::Error::other)?.to_bytes();
    Ok(Response { status: head.status, headers: head.headers, body, trailers: None })
}
