//! gRPC streams. Each message travels as a stream of its own, so it can move like any request, and
//! the caller's stream outlives every frontend.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::{Stream, StreamExt, stream};
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::HeaderMap;
use hyper::body::{Frame, Incoming};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::http::request::Parts;
use prost::Message;
use tailcut_frontend::edge::Protocol;
use tailcut_frontend::edge::relay::intake::{Error, Reason, error_response};

use crate::requests::{Proxy, Response, boxed};

/// A flag for compression, and the message's length.
const PREFIX_BYTES: usize = 5;
const MESSAGES_AT_ONCE: usize = 1024;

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
    let head = Arc::new(head);
    let exchanges = messages(proxy.clone(), body)
        .map(move |message| exchange(proxy.clone(), head.clone(), message));
    let mut success = HeaderMap::new();
    success.insert("grpc-status", HeaderValue::from_static("0"));
    // Nothing is read from a body after its trailers, so the first failure ends the stream.
    let frames =
        exchanges.buffered(MESSAGES_AT_ONCE).chain(stream::iter([Frame::trailers(success)]));
    let mut response =
        Response::new(StreamBody::new(frames.map(Ok::<_, Infallible>)).boxed_unsync());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    response
}

/// The response to one message, or else the trailers that end the stream.
async fn exchange(
    proxy: Arc<Proxy>,
    head: Arc<Parts>,
    message: Result<Bytes, Error>,
) -> Frame<Bytes> {
    let ending =
        |error| Frame::trailers(error_response(Protocol::Grpc, &error).into_parts().0.headers);
    let message = match message {
        Ok(message) => message,
        Err(error) => return ending(error),
    };
    match proxy.call(Protocol::Grpc, &head, message.clone(), tailcut_wire::now()).await {
        Ok(reply) if reply.response.body.is_empty() => {
            Frame::trailers(reply.response.trailers.unwrap_or(reply.response.headers))
        }
        Ok(reply) => Frame::data(reply.response.body),
        Err(error) if head.uri.path().ends_with("/ModelStreamInfer") => {
            let infer_response = Identified::decode(&message[PREFIX_BYTES..]).ok();
            let failure = Failure { error_message: error.to_string(), infer_response };
            let mut framed = vec![0];
            framed.put_u32(failure.encoded_len() as u32);
            framed.extend(failure.encode_to_vec());
            Frame::data(framed.into())
        }
        Err(error) => ending(error),
    }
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
