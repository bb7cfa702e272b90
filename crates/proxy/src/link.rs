//! One connection to a frontend: the core's messages as frames, both ways.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use hyper::{HeaderMap, StatusCode};
use tailcut_core::client::{CallId, FromClient, FromFrontend};
use tailcut_frontend::edge::relay::frames::{
    self, FromProxy, PROTOCOL, Reader, ResponseHead, ToProxy, malformed,
};
use tailcut_frontend::edge::relay::intake::refusal_in;
use tailcut_secure::CallerTls;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::driver::Relayed;

const MOST_GREETING_BYTES: usize = 16 << 10;

pub struct Request {
    pub head: frames::RequestHead,
    pub body: Bytes,
}

pub struct Response {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Bytes,
    pub trailers: Option<HeaderMap>,
}

/// Runs until the connection fails. `tls` is with the name that the certificate must have.
pub async fn run(
    address: Arc<str>,
    tls: Option<(CallerTls, String)>,
    outgoing: UnboundedReceiver<FromClient<Relayed>>,
    hear: impl Fn(FromFrontend<Relayed>),
) -> io::Result<()> {
    let socket = TcpStream::connect(&*address).await?;
    socket.set_nodelay(true)?;
    match tls {
        None => talk(socket, &address, outgoing, hear).await,
        Some((tls, host)) => {
            talk(tls.connect(&host, socket).await?, &address, outgoing, hear).await
        }
    }
}

async fn talk(
    mut socket: impl AsyncRead + AsyncWrite + Unpin,
    address: &str,
    outgoing: UnboundedReceiver<FromClient<Relayed>>,
    hear: impl Fn(FromFrontend<Relayed>),
) -> io::Result<()> {
    upgrade(&mut socket, address).await?;
    let (reader, writer) = tokio::io::split(socket);
    let reading = async {
        let mut reader = Reader::new(reader);
        loop {
            hear(decode(reader.head().await?, reader.body().await?)?);
        }
    };
    tokio::select! {
        biased;
        read = reading => read,
        written = frames::write_all(writer, outgoing, encode) => written,
    }
}

/// A frontend says nothing after its response until we speak, so nothing more can be read here.
async fn upgrade(socket: &mut (impl AsyncRead + AsyncWrite + Unpin), host: &str) -> io::Result<()> {
    let request = format!(
        "GET /v2/health/live HTTP/1.1\r\nhost: {host}\r\nconnection: upgrade\r\n\
         upgrade: {PROTOCOL}\r\n\r\n"
    );
    socket.write_all(request.as_bytes()).await?;
    socket.flush().await?;
    let mut response = Vec::with_capacity(512);
    while response.len() < MOST_GREETING_BYTES && socket.read_buf(&mut response).await? > 0 {
        let (wanted, length) = (b"HTTP/1.1 101 ", response.len().min(13));
        if response[..length] != wanted[..length] {
            let said = String::from_utf8_lossy(&response);
            return Err(malformed(format!(
                "it answered {:.200?}, and not as a frontend does; name the HTTP ports of \
                 frontends of release 0.2 or later, with `https://` if they have `--tls`",
                said.lines().next().unwrap_or_default()
            )));
        }
        if response.ends_with(b"\r\n\r\n") {
            return Ok(());
        }
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}

fn encode(message: FromClient<Relayed>) -> (FromProxy, Bytes) {
    match message {
        FromClient::Call { id: CallId(id), request, receipt, arrived, sent_at } => {
            let (arrived, sent_at, body) = (arrived.as_nanos(), sent_at.as_nanos(), &request.body);
            let request = request.head.clone();
            (FromProxy::Call { id, arrived, sent_at, receipt, request }, body.clone())
        }
        FromClient::Cancel(CallId(id)) => (FromProxy::Cancel { id }, Bytes::new()),
        FromClient::Ping { sent_at } => {
            (FromProxy::Ping { sent_at: sent_at.as_nanos() }, Bytes::new())
        }
    }
}

fn decode(head: ToProxy, body: Bytes) -> io::Result<FromFrontend<Relayed>> {
    Ok(match head {
        ToProxy::Alive { ready, usual_timeout } => FromFrontend::Alive { ready, usual_timeout },
        ToProxy::Receipt { id, receipt, timeout } => {
            FromFrontend::Receipt { id: CallId(id), receipt, timeout }
        }
        ToProxy::Response { id, response: ResponseHead { status, headers, trailers } } => {
            let (status, headers) = (status.try_into().map_err(malformed)?, headers.parse()?);
            let trailers = trailers.map(|trailers| trailers.parse()).transpose()?;
            let refusal = refusal_in(status, &headers);
            let response = Response { status, headers, body, trailers };
            FromFrontend::Response { id: CallId(id), response, refusal }
        }
    })
}
