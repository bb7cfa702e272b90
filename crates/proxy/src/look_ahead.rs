//! A body whose first piece can be seen before it is read.

use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};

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
