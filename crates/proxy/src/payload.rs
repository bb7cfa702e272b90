//! What the core's client carries for us, and never looks into.

use std::sync::Weak;

use bytes::Bytes;
use hyper::{HeaderMap, StatusCode};
use tailcut_core::client::{CallId, FromFrontend, Payload, Reply};
use tailcut_frontend::edge::relay::frames::RequestHead;
use tailcut_frontend::edge::relay::intake::{Error, refusal_in};
use tokio::sync::oneshot;

pub struct Relayed;

impl Payload for Relayed {
    type Caller = oneshot::Sender<Outcome>;
    /// Its caller owns it, so one that has ended is neither kept for a frozen frontend nor sent.
    type Request = Weak<Request>;
    type Receipt = Bytes;
    type Response = Response;
}

pub type Outcome = Result<Reply<Relayed>, Error>;

pub struct Request {
    pub head: RequestHead,
    pub body: Bytes,
}

pub struct Response {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Bytes,
    pub trailers: Option<HeaderMap>,
}

impl Response {
    pub fn answering(self, id: CallId) -> FromFrontend<Relayed> {
        FromFrontend::Response {
            id,
            refusal: refusal_in(self.status, &self.headers),
            response: self,
        }
    }
}
