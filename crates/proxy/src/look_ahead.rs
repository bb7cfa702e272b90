//! A body whose start can be seen before it is read, and the deadline that this gives.

use std::future::pending;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::{CONTENT_ENCODING, EXPECT};
use hyper::http::request::Parts;
use tailcut_transport::body::Encoding;
use tailcut_transport::{Protocol, TIMER_SLACK, grpc, http};
use tokio::time::sleep_until;

type Piece<B> = Result<Frame<Bytes>, <B as Body>::Error>;

/// What a connection may hold before it has shown a token.
const MOST_SEEN: usize = 48 << 10;

pub struct LookAhead<B: Body> {
    seen: Bytes,
    /// What came after that in place of more bytes: trailers, an error or the end.
    ending: Option<Option<Box<Piece<B>>>>,
    rest: B,
}

impl<B: Body<Data = Bytes> + Unpin> LookAhead<B> {
    pub fn new(body: B) -> Self {
        Self { seen: Bytes::new(), ending: None, rest: body }
    }

    /// At least so many `bytes` of it, or all that it has.
    async fn start(&mut self, bytes: usize) -> &Bytes {
        while self.seen.len() < bytes && self.ending.is_none() {
            match self.rest.frame().await.map(|it| it.map(Frame::into_data)) {
                Some(Ok(Ok(data))) if self.seen.is_empty() => self.seen = data,
                Some(Ok(Ok(data))) => {
                    let mut seen = BytesMut::from(std::mem::take(&mut self.seen));
                    seen.extend_from_slice(&data);
                    self.seen = seen.freeze();
                }
                Some(Ok(Err(trailers))) => self.ending = Some(Some(Box::new(Ok(trailers)))),
                Some(Err(error)) => self.ending = Some(Some(Box::new(Err(error)))),
                None => self.ending = Some(None),
            }
        }
        &self.seen
    }
}

impl<B: Body<Data = Bytes> + Unpin> Body for LookAhead<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Option<Piece<B>>> {
        if !self.seen.is_empty() {
            return Poll::Ready(Some(Ok(Frame::data(std::mem::take(&mut self.seen)))));
        }
        match &mut self.ending {
            Some(ending) => Poll::Ready(ending.take().map(|it| *it)),
            None => Pin::new(&mut self.rest).poll_frame(cx),
        }
    }

    fn is_end_stream(&self) -> bool {
        self.seen.is_empty()
            && self.ending.as_ref().map_or_else(|| self.rest.is_end_stream(), Option::is_none)
    }

    fn size_hint(&self) -> SizeHint {
        let seen = self.seen.len() as u64;
        self.rest.size_hint().exact().map(|it| SizeHint::with_exact(it + seen)).unwrap_or_default()
    }
}

/// Ends when an unread request that `arrived` then must be refused, if its head or the start of its body
/// says when that is. Gives its deadline.
pub async fn run_out(
    protocol: Protocol,
    head: &Parts,
    body: &mut LookAhead<impl Body<Data = Bytes> + Unpin>,
    arrived: Instant,
) -> Instant {
    // To look would tell its client to send it all.
    let looks = if head.headers.contains_key(EXPECT) { [0, 0] } else { [1, MOST_SEEN] };
    for bytes in looks {
        if let Some(timeout) = timeout_at_start(protocol, head, body.start(bytes).await) {
            sleep_until((arrived + timeout - TIMER_SLACK.min(timeout / 2)).into()).await;
            return arrived + timeout;
        }
    }
    pending().await
}

fn timeout_at_start(protocol: Protocol, head: &Parts, start: &Bytes) -> Option<Duration> {
    match protocol {
        Protocol::Http => {
            let encoding = Encoding::from_header(head.headers.get(CONTENT_ENCODING)).ok()?;
            let plain = encoding.decode_if_light(start).unwrap_or_else(|| encoding.start_of(start));
            http::peek_timeout(head, &plain)
        }
        Protocol::Grpc => {
            let encoding = Encoding::from_header(head.headers.get("grpc-encoding")).ok()?;
            let own = grpc::peek_start(start, encoding).timeout;
            own.into_iter().chain(grpc::call_timeout(&head.headers).ok()?).min()
        }
    }
}
