//! A little HTTP, for scrapers and browsers. Clients' queries never come this way.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use hyper::server::conn::http1;
use hyper::service::service_fn;
pub use hyper::{Method, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
pub use reqwest::Client;
use tailcut_secure::serve_strangers;
use tokio::net::TcpListener;

pub type Request = hyper::Request<Incoming>;
pub type Response = hyper::Response<Full<Bytes>>;

/// So that this port cannot use up the descriptors that queries need.
const MOST_CONNECTIONS: usize = 128;
/// Closes a connection that is idle, or slow to say what it wants.
const HEAD_TIMEOUT: Duration = Duration::from_secs(5);
/// The browser refuses anything from elsewhere, and lets no other site frame the page.
const ONLY_OURSELVES: &str = "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'";

/// Answers requests, all on the calling task, until it is dropped.
pub async fn serve<F: Future<Output = Response>>(
    listener: TcpListener,
    respond: impl Fn(Request) -> F,
) -> Infallible {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT);
    let service = service_fn(|request| async { Ok::<_, Infallible>(respond(request).await) });
    let serve = |socket| http.serve_connection(TokioIo::new(socket), service);
    serve_strangers(listener, MOST_CONNECTIONS, serve).await
}

pub fn ok(content_type: &'static str, body: impl Into<Bytes>) -> Response {
    hyper::Response::builder()
        .header(CONTENT_TYPE, content_type)
        .header(CACHE_CONTROL, "no-store")
        .header(CONTENT_SECURITY_POLICY, ONLY_OURSELVES)
        .header(X_CONTENT_TYPE_OPTIONS, "nosniff")
        .body(Full::new(body.into()))
        .expect("the headers are constants")
}

pub fn json(value: &impl serde::Serialize) -> Response {
    ok("application/json", serde_json::to_vec(value).expect("all keys are strings"))
}

pub fn error(status: StatusCode, advice: &str) -> Response {
    let mut response = json(&serde_json::json!({ "error": advice }));
    *response.status_mut() = status;
    response
}

/// A client for plain HTTP to our own nodes. It needs no certificates, and ignores any proxy.
pub fn client(timeout: Duration) -> Client {
    let builder = Client::builder().tls_certs_only([]).no_proxy().timeout(timeout);
    builder.build().expect("there is nothing to load")
}

pub async fn read_body(request: Request, most_bytes: usize) -> Option<Bytes> {
    Some(Limited::new(request.into_body(), most_bytes).collect().await.ok()?.to_bytes())
}
