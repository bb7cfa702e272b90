//! gRPC streams. Each message travels as a stream of its own, so it can move like any request, and
//! the caller's stream outlives every frontend.

use std::convert::Infallible;
use std::future::ready;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::channel::oneshot;
use futures::{Stream, StreamExt, stream};
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::HeaderMap;
use hyper::body::{Frame, Incoming};
use hyper::header::{CONTENT_TYPE, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use prost::Message;
use tailcut_frontend::edge::Protocol;
use tailcut_frontend::edge::relay::intake::{Error, Reason, error_response};

use super::{Proxy, Response, boxed};

/// A flag for compression, and the message's length.
const PREFIX_BYTES: usize = 5;
const MESSAGES_AT_ONCE: usize = 1024;
static GRPC_STATUS: HeaderName = HeaderName::from_static("grpc-status");

/// Of `ModelInferRequest` and of `ModelInferResponse`.
#[derive(Message)]
struct Identified {
    #[prost(string, tag = "3")]
    id: String,
}

/// A `ModelStreamInferResponse`.
#[derive(Message)]
struct Failure {
    #[prost(string, tag = "1")]
    error_message: String,
    #[prost(message, optional, tag = "2")]
    infer_response: Option<Identified>,
}

pub fn is_stream(path: &str) -> bool {
    ["/ModelStreamInfer", "/ServerReflectionInfo", "Health/Watch"]
        .iter()
        .any(|it| path.ends_with(it))
}

pub fn handle(proxy: Arc<Proxy>, mut head: Parts, body: Incoming) -> Response {
    if head.uri.path().ends_with("/Watch") {
        let error =
            Error::new(Reason::UnknownPath, "a proxy's health cannot be watched; call Check");
        return boxed(error_response(Protocol::Grpc, &error));
    }
    // It is for the whole stream, and the caller's library keeps it.
    head.headers.remove("grpc-timeout");
    let (head, (ended, mut ending)) = (Arc::new(head), oneshot::channel());
    let mut ended = Some(ended);
    let read = messages(proxy.clone(), body).filter_map(move |message| {
        ready(message.map_err(|error| ended.take().map(|it| it.send(failure(&error)))).ok())
    });
    // As at a frontend, a response with an `id` leaves at once, and the others keep their order.
    let (_, mut last_in_line) = oneshot::channel::<()>();
    let exchanges = read.map(move |message| {
        let id = Identified::decode(&message[PREFIX_BYTES..]).unwrap_or_default();
        let turn = id.id.is_empty().then(|| {
            let (done, next) = oneshot::channel();
            (std::mem::replace(&mut last_in_line, next), done)
        });
        let exchange = exchange(proxy.clone(), head.clone(), message, id);
        async move {
            let frame = exchange.await;
            if let Some((before, _done)) = turn {
                _ = before.await;
            }
            frame
        }
    });
    let success = || HeaderMap::from_iter([(GRPC_STATUS.clone(), HeaderValue::from(0))]);
    let ending =
        async move { Frame::trailers(ending.try_recv().ok().flatten().unwrap_or_else(success)) };
    let frames = exchanges.buffer_unordered(MESSAGES_AT_ONCE).chain(stream::once(ending));
    let mut response =
        Response::new(StreamBody::new(frames.map(Ok::<_, Infallible>)).boxed_unsync());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    response
}

/// The response to one message, or else the trailers that end the stream.
async fn exchange(
    proxy: Arc<Proxy>,
    head: Arc<Parts>,
    message: Bytes,
    id: Identified,
) -> Frame<Bytes> {
    match proxy.call(Protocol::Grpc, &head, message, tailcut_wire::now()).await {
        Ok(reply) if reply.response.body.is_empty() => {
            Frame::trailers(reply.response.trailers.unwrap_or(reply.response.headers))
        }
        Ok(reply) => Frame::data(reply.response.body),
        Err(error) if head.uri.path().ends_with("/ModelStreamInfer") => {
            let failure = Failure { error_message: error.to_string(), infer_response: Some(id) };
            let mut framed = vec![0];
            framed.put_u32(failure.encoded_len() as u32);
            framed.extend(failure.encode_to_vec());
            Frame::data(framed.into())
        }
        Err(error) => Frame::trailers(failure(&error)),
    }
}

fn failure(error: &Error) -> HeaderMap {
    error_response(Protocol::Grpc, error).into_parts().0.headers
}

/// Each message with its prefix. One that is too large is not waited for.
fn messages(proxy: Arc<Proxy>, body: Incoming) -> impl Stream<Item = Result<Bytes, Error>> {
    stream::try_unfold((proxy, body, BytesMut::new()), |(proxy, mut body, mut buffer)| async {
        loop {
            if let Some(mut length) = buffer.get(1..PREFIX_BYTES) {
                let length = PREFIX_BYTES + length.get_u32() as usize;
                proxy.intake.check_size(length)?;
                if length <= buffer.len() {
                    let message =
                        proxy.intake.read(Full::new(buffer.split_to(length).freeze())).await?;
                    return Ok(Some((message, (proxy, body, buffer))));
                }
            }
            match body.frame().await {
                Some(Ok(frame)) => buffer.put(frame.into_data().unwrap_or_default()),
                None if buffer.is_empty() => return Ok(None),
                _ => {
                    return Err(Error::bad_input(
                        "the stream ends within a message; send all of it",
                    ));
                }
            }
        }
    })
}
