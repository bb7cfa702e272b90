//! Passes an HTTP/2 connection's calls on. Each client's connection has one of its own to the server,
//! so the server's limits apply as they would without us.

use std::error::Error;
use std::io::Cursor;

use bytes::Bytes;
use http_body_util::{BodyExt, Collected, Either};
use hyper::body::Incoming;
use hyper::client::conn::http2::{SendRequest, handshake};
use hyper::server::conn::http2::Builder;
use hyper::service::service_fn;
use hyper::{HeaderMap, Request, Response, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tailcut_transport::PlainAuthority;
use tokio::io::{AsyncReadExt, join};
use tokio::net::TcpStream;

use crate::recording::Recorder;

type Body = Either<Incoming, Collected<Bytes>>;
type Failure = Box<dyn Error + Send + Sync>;

/// The client's connection ends when the server's does. `start` has come from the client.
pub async fn relay(start: Vec<u8>, client: TcpStream, server: TcpStream, log: &Recorder) {
    let Ok((sender, upstream)) = handshake(TokioExecutor::new(), TokioIo::new(server)).await else {
        return;
    };
    let upstream = tokio::spawn(upstream);
    let service = service_fn(|request| pass(log.clone(), sender.clone(), request));
    let mut http = Builder::new(TokioExecutor::new());
    // Calls expire unseen during a pause of ours, and twenty would close the connection.
    http.max_concurrent_streams(None).max_pending_accept_reset_streams(usize::MAX);
    let (reading, writing) = client.into_split();
    let client = PlainAuthority::new(join(Cursor::new(start).chain(reading), writing));
    let mut serving = std::pin::pin!(http.serve_connection(TokioIo::new(client), service));
    tokio::select! {
        _ = &mut serving => return,
        _ = upstream => {}
    }
    serving.as_mut().graceful_shutdown();
    _ = serving.await;
}

/// If the server gives no response, nor do we.
async fn pass(
    log: Recorder,
    sender: SendRequest<Incoming>,
    request: Request<Incoming>,
) -> Result<Response<Body>, Failure> {
    let entry = log.begin_if_inference(request.uri().path());
    let passed = forward(sender, request, entry.is_some()).await;
    let status = passed.as_ref().map_or(StatusCode::BAD_GATEWAY, |it| it.1);
    entry.into_iter().for_each(|entry| entry.end(status));
    Ok(passed?.0)
}

/// An inference's response is read `whole`, to time its end and see how it went. Any other may be a stream.
async fn forward(
    mut sender: SendRequest<Incoming>,
    request: Request<Incoming>,
    whole: bool,
) -> Result<(Response<Body>, StatusCode), Failure> {
    // gRPC sends a call elsewhere if it is told that it never reached the server.
    let response = sender.try_send_request(request).await.map_err(|error| match error.message() {
        Some(_) => Failure::from(h2::Error::from(h2::Reason::REFUSED_STREAM)),
        None => error.into_error().into(),
    });
    let (head, body) = response?.into_parts();
    let grpc_in_head = grpc_status(&head.headers);
    let status = grpc_in_head.unwrap_or(head.status);
    // A gRPC error that comes in the head must go on as a head alone.
    if !whole || grpc_in_head.is_some() {
        return Ok((Response::from_parts(head, Either::Left(body)), status));
    }
    let body = body.collect().await?;
    let status = body.trailers().and_then(grpc_status).unwrap_or(status);
    Ok((Response::from_parts(head, Either::Right(body)), status))
}

/// As the HTTP status that the log would have for the same outcome.
fn grpc_status(headers: &HeaderMap) -> Option<StatusCode> {
    Some(match headers.get("grpc-status")?.as_bytes() {
        b"0" => StatusCode::OK,
        // Invalid argument, not found, permission denied, and unauthenticated.
        b"3" | b"5" | b"7" | b"16" => StatusCode::BAD_REQUEST,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    })
}
