//! What the core's client carries for us, and never looks into.

use std::sync::Weak;

use bytes::Bytes;
use hyper::{HeaderMap, StatusCode};
use tailcut_core::client::{Payload, Reply};
use tailcut_transport::error::Error;
use tailcut_transport::relay::RequestHead;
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
