//! Passes an HTTP/1 connection on byte for byte, and reads along to see where each message ends.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::sync::Mutex;

use httparse::{EMPTY_HEADER, Header, Status, parse_chunk_size};
use hyper::StatusCode;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};

use crate::recording::{Entry, Recorder};

const MOST_HEADERS: usize = 200;
/// For a head, or a line between chunks. Whatever follows a longer one passes untimed.
const MOST_HELD: usize = 1 << 20;
pub const READ_BYTES: usize = 16 << 10;

/// A request whose response has not ended.
struct Asked {
    is_head: bool,
    entry: Option<Entry>,
}

type Unanswered = Mutex<VecDeque<Asked>>;

/// Runs until the server hangs up, or either connection fails. `start` has come from the client.
pub async fn relay(start: Vec<u8>, mut client: TcpStream, mut server: TcpStream, log: &Recorder) {
    let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
    let mut requests = Flow::new(from_client, to_server, start);
    let mut responses = Flow::new(from_server, to_client, Vec::new());
    let (unanswered, mut client_has_left) = (Unanswered::default(), false);
    let asking = async {
        _ = requests.follow_requests(&unanswered, log).await;
        _ = requests.pass_rest().await;
        // A client that has only stopped sending is still owed its responses.
        client_has_left = !requests.has_lost_receiver;
        _ = requests.to.shutdown().await;
        std::future::pending().await
    };
    let answering = async {
        _ = responses.follow_responses(&unanswered).await;
        _ = responses.pass_rest().await;
    };
    tokio::select! {
        biased;
        () = answering => {}
        () = asking => {}
    }
    if !client_has_left && !responses.has_lost_receiver {
        let entries = unanswered.into_inner().unwrap().into_iter().filter_map(|it| it.entry);
        entries.for_each(|entry| entry.end(StatusCode::BAD_GATEWAY));
    }
}

enum Body {
    Bytes(u64),
    Chunks,
}

impl Body {
    fn stated(headers: &[Header]) -> Option<Self> {
        let named = |name| headers.iter().find(|it| it.name.eq_ignore_ascii_case(name));
        if named("transfer-encoding").is_some() {
            return Some(Self::Chunks);
        }
        str::from_utf8(named("content-length")?.value).ok()?.parse().ok().map(Self::Bytes)
    }
}

/// One direction of a connection. It parses all that it has, and passes it on before it reads more.
struct Flow<'a> {
    from: ReadHalf<'a>,
    to: WriteHalf<'a>,
    held: Vec<u8>,
    /// How many of those bytes.
    parsed: usize,
    passed: usize,
    has_lost_receiver: bool,
}

impl<'a> Flow<'a> {
    fn new(from: ReadHalf<'a>, to: WriteHalf<'a>, held: Vec<u8>) -> Self {
        Self { from, to, held, parsed: 0, passed: 0, has_lost_receiver: false }
    }

    /// Goes on until the connection ends, or holds something other than HTTP/1.
    async fn follow_requests(
        &mut self,
        all: &Unanswered,
        log: &Recorder,
    ) -> io::Result<Infallible> {
        loop {
            let (asked, body) = (self.parse(|bytes| {
                let mut headers = [EMPTY_HEADER; MOST_HEADERS];
                let mut head = httparse::Request::new(&mut headers);
                let Status::Complete(length) = head.parse(bytes).ok()? else {
                    return Some(Status::Partial);
                };
                let entry = log.begin_if_inference(head.path?.split('?').next()?);
                let asked = Asked { is_head: head.method? == "HEAD", entry };
                Some(Status::Complete((length, (asked, Body::stated(head.headers)))))
            }))
            .await?;
            all.lock().unwrap().push_back(asked);
            self.skip_body(body.unwrap_or(Body::Bytes(0))).await?;
        }
    }

    async fn follow_responses(&mut self, all: &Unanswered) -> io::Result<Infallible> {
        loop {
            let (status, body) = (self.parse(|bytes| {
                let mut headers = [EMPTY_HEADER; MOST_HEADERS];
                let mut head = httparse::Response::new(&mut headers);
                let Status::Complete(length) = head.parse(bytes).ok()? else {
                    return Some(Status::Partial);
                };
                let status = StatusCode::from_u16(head.code?).ok()?;
                Some(Status::Complete((length, (status, Body::stated(head.headers)))))
            }))
            .await?;
            if status.is_informational() {
                continue;
            }
            let is_head = all.lock().unwrap().front().is_some_and(|it| it.is_head);
            match body {
                _ if is_head || matches!(status.as_u16(), 204 | 304) => {}
                Some(body) => self.skip_body(body).await?,
                None => self.pass_rest().await?,
            }
            let answered = all.lock().unwrap().pop_front();
            answered.and_then(|it| it.entry).into_iter().for_each(|entry| entry.end(status));
        }
    }

    async fn skip_body(&mut self, body: Body) -> io::Result<()> {
        if let Body::Bytes(length) = body {
            return self.skip(length).await;
        }
        while let length @ 1.. = self.parse(|bytes| parse_chunk_size(bytes).ok()).await? {
            self.skip(length.saturating_add("\r\n".len() as u64)).await?;
        }
        self.parse(|bytes| {
            Some(match httparse::parse_headers(bytes, &mut [EMPTY_HEADER; MOST_HEADERS]).ok()? {
                Status::Complete((length, _trailers)) => Status::Complete((length, ())),
                Status::Partial => Status::Partial,
            })
        })
        .await
    }

    /// `parser` gives what it found and its length, or nothing if the bytes are malformed.
    async fn parse<T>(
        &mut self,
        parser: impl Fn(&[u8]) -> Option<Status<(usize, T)>>,
    ) -> io::Result<T> {
        loop {
            let unparsed = &self.held[self.parsed..];
            match parser(unparsed) {
                Some(Status::Complete((length, found))) => {
                    self.parsed += length;
                    return Ok(found);
                }
                Some(Status::Partial) if unparsed.len() < MOST_HELD => self.read_more().await?,
                _ => return Err(ErrorKind::InvalidData.into()),
            }
        }
    }

    async fn skip(&mut self, mut length: u64) -> io::Result<()> {
        loop {
            let here = length.min((self.held.len() - self.parsed) as u64);
            (self.parsed, length) = (self.parsed + here as usize, length - here);
            if length == 0 {
                return Ok(());
            }
            self.read_more().await?;
        }
    }

    async fn read_more(&mut self) -> io::Result<()> {
        let written = self.to.write_all(&self.held[self.passed..]).await;
        self.held.drain(..std::mem::take(&mut self.parsed));
        (self.passed, self.has_lost_receiver) = (self.held.len(), written.is_err());
        written?;
        self.held.reserve(READ_BYTES);
        match self.from.read_buf(&mut self.held).await? {
            0 => Err(ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }

    /// Until the sender hangs up.
    async fn pass_rest(&mut self) -> io::Result<()> {
        while !self.has_lost_receiver {
            self.parsed = self.held.len();
            match self.read_more().await {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => break,
                outcome => outcome?,
            }
        }
        Ok(())
    }
}
