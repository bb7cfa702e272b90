//! A body whose first piece can be seen before it is read, and the deadline that this gives.

use std::future::pending;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::{CONTENT_ENCODING, EXPECT};
use hyper::http::request::Parts;
use tailcut_transport::body::Encoding;
use tailcut_transport::{Origin, Protocol, TIMER_SLACK, grpc, http};
use tokio::time::sleep_until;

type Piece<B> = Result<Frame<Bytes>, <B as Body>::Error>;

pub struct LookAhead<B: Body> {
    first: Option<Box<Piece<B>>>,
    rest: B,
}

impl<B: Body<Data = Bytes> + Unpin> LookAhead<B> {
    pub fn new(body: B) -> Self {
        Self { first: None, rest: body }
    }

    pub async fn start(&mut self) -> Option<Bytes> {
        if self.first.is_none() {
            self.first = self.rest.frame().await.map(Box::new);
        }
        self.seen().cloned()
    }

    fn seen(&self) -> Option<&Bytes> {
        self.first.as_deref()?.as_ref().ok()?.data_ref()
    }
}

impl<B: Body<Data = Bytes> + Unpin> Body for LookAhead<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Option<Piece<B>>> {
        match self.first.take() {
            Some(first) => Poll::Ready(Some(*first)),
            None => Pin::new(&mut self.rest).poll_frame(cx),
        }
    }

    fn is_end_stream(&self) -> bool {
        self.first.is_none() && self.rest.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let seen = self.seen().map_or(0, Bytes::len) as u64;
        self.rest.size_hint().exact().map(|it| SizeHint::with_exact(it + seen)).unwrap_or_default()
    }
}

/// Ends when an unread request must be refused, if its head or the start of its body says when that is.
pub async fn run_out(
    protocol: Protocol,
    head: &Parts,
    body: &mut LookAhead<impl Body<Data = Bytes> + Unpin>,
    origin: &Origin,
) {
    // To look would tell its client to send it all.
    let start = if head.headers.contains_key(EXPECT) { None } else { body.start().await };
    let Some(timeout) = timeout_at_start(protocol, head, &start.unwrap_or_default()) else {
        return pending().await;
    };
    let deadline = origin.arrived + timeout;
    sleep_until((deadline - TIMER_SLACK.min(timeout / 2)).into()).await;
    origin.due.set(deadline);
}

fn timeout_at_start(protocol: Protocol, head: &Parts, start: &Bytes) -> Option<Duration> {
    match protocol {
        Protocol::Http => {
            let encoding = Encoding::from_header(head.headers.get(CONTENT_ENCODING)).ok()?;
            http::peek_timeout(head, &encoding.start_of(start))
        }
        Protocol::Grpc => {
            let encoding = Encoding::from_header(head.headers.get("grpc-encoding")).ok()?;
            let own = grpc::peek_start(start, encoding).timeout;
            own.into_iter().chain(grpc::call_timeout(&head.headers).ok()?).min()
        }
    }
}
