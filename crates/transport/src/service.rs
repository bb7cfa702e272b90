//! What a frontend or a proxy gives the transport.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::HeaderMap;
use hyper::body::Body;
use hyper::http::request::Parts;

use crate::error::Error;
use crate::memory::Memory;
use crate::{Connection, Io, Origin, grpc, http};

/// What answers the requests that an [`Acceptor`](crate::Acceptor) takes.
pub trait Service: Send + Sync + 'static {
    /// What refusals call this process.
    const NAME: &str;

    /// `gone` ends if the client goes. Poll it only once the body has been read.
    fn http(
        &self,
        head: &mut Parts,
        body: impl Body<Data = Bytes, Error = io::Error> + Send,
        origin: &mut Origin,
        gone: impl Future<Output = ()> + Send,
    ) -> impl Future<Output = http::Response> + Send;

    fn grpc(
        self: Arc<Self>,
        request: grpc::Request,
        origin: Origin,
    ) -> impl Future<Output = grpc::Response> + Send;

    /// Takes over a connection whose response switched protocols, until `_stop`.
    fn upgraded(
        self: &Arc<Self>,
        _socket: impl Io,
        _asked: &HeaderMap,
        _connection: &Arc<Connection>,
        _stop: impl Future<Output = ()> + Send,
    ) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// Whether a request with these headers has a token, or needs none.
    fn is_authorized(&self, _headers: &HeaderMap) -> bool {
        true
    }

    /// Whether it has a token on which another process has yet to give its verdict.
    fn may_be_authorized(&self, _headers: &HeaderMap) -> bool {
        false
    }

    /// One request with a token makes its connection [anonymous](crate::anonymous) no longer.
    fn note_token(&self, connection: &Connection, headers: &HeaderMap) {
        connection
            .note_token(headers, self.may_be_authorized(headers), |it| self.is_authorized(it));
    }

    /// Where it keeps bodies, if it does. They and the connections have a limit in common.
    fn memory(&self) -> Option<Arc<Memory>> {
        None
    }

    /// Whether clients should move elsewhere, though they are still served.
    fn is_draining(&self) -> bool {
        false
    }

    /// For a request that names none, if that is known. The model at `/classify` has an empty name.
    fn usual_timeout(&self, model: &str) -> Option<Duration>;

    /// The acceptor has refused a request by itself, or a connection and so the request that it was opened for.
    fn turned_away(&self, _error: &Error) {}

    /// Ends once all requests so far have been sent on their way, if another task does that.
    fn catch_up(&self) -> impl Future<Output = ()> + Send {
        async {}
    }
}
