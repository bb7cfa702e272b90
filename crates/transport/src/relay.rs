//! What a proxy and a frontend send each other.
//!
//! A connection begins as HTTP/1.1 on the frontend's HTTP port, and is upgraded to [`PROTOCOL`].
//! From then on each frame is two lengths of four little-endian bytes, a head in postcard's
//! encoding, and a body: that of the request or the response that the head describes.
//!
//! Two CRC-32s follow the lengths: the body's, and that of all
//! else. TCP's own checksum is weak, and a damaged tensor would be a wrong answer marked exact.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use crc32fast::Hasher;
use hyper::header::{HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, Request, Uri};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::Protocol;

/// Any change to the frames needs a new number here, or a header by which both ends agree to it.
pub const PROTOCOL: &str = "tailcut-relay/2";
/// A header of the response that agrees to it, from a frontend that has `--tokens`.
pub const NEEDS_TOKENS: &str = "tailcut-needs-tokens";
/// A header that the request and the response must both have.
pub const CHECKSUMS: &str = "tailcut-checksums";
/// A header of a relayed response: how many photos wait at its frontend for a core, if any do.
pub const DECODING: &str = "tailcut-decoding";

/// Room for a request's head and the receipt of a large batch.
const MOST_HEAD_BYTES: usize = 256 << 10;
/// More than either HTTP lets a caller send. Each costs far more memory and time than its bytes.
const MOST_HEADERS: usize = 512;
const PREFIX_BYTES: usize = 16;
const READ_BYTES: usize = 16 << 10;
/// A body is read in pieces of up to this, and is copied into a shared write if it is no larger.
const CHUNK_BYTES: usize = 64 << 10;

/// What comes before a frame's head.
pub fn prefix(head: &[u8], body: &[u8]) -> [u8; PREFIX_BYTES] {
    let start = [head.len() as u32, body.len() as u32, crc32fast::hash(body)].map(u32::to_le_bytes);
    let (start, mut prefix) = (start.as_flattened(), [0; PREFIX_BYTES]);
    prefix[..12].copy_from_slice(start);
    prefix[12..].copy_from_slice(&head_checksum(start, head).to_le_bytes());
    prefix
}

/// Of the `start` of a frame, which is its lengths and its body's checksum, and of its head.
fn head_checksum(start: &[u8], head: &[u8]) -> u32 {
    let mut hasher = Hasher::new();
    hasher.update(start);
    hasher.update(head);
    hasher.finalize()
}

fn damaged() -> io::Error {
    malformed("a frame was damaged on the way")
}

/// Times are in nanoseconds on the proxy's clock.
#[derive(Serialize, Deserialize)]
pub enum FromProxy {
    Call { id: u64, arrived: u64, sent_at: u64, receipt: Option<Bytes>, request: RequestHead },
    Cancel { id: u64 },
    Ping { sent_at: u64 },
}

/// The body of an `Alive`: each model's deadline for a request that names none. The model that
/// answers at `/classify` is also there with an empty name.
pub type Deadlines = BTreeMap<String, Duration>;

/// Follows the [`Deadlines`].
pub type Inventory = BTreeMap<String, Versions>;

/// Follows the [`Inventory`], and is empty if the frontend names none.
pub type Zone = String;

/// What a frontend has of one model.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Versions {
    /// That of the model's settings. It grows when the model is undeployed, or deployed again.
    pub epoch: u64,
    /// None, if the store says that it was undeployed.
    pub versions: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub enum ToProxy {
    Alive { ready: bool, usual_timeout: Duration, point: u64 },
    Receipt { id: u64, receipt: Bytes, held: Duration, server: u64, timeout: Duration },
    Response { id: u64, response: ResponseHead },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RequestHead {
    pub protocol: Protocol,
    method: Bytes,
    target: Bytes,
    headers: Headers,
}

impl RequestHead {
    pub fn new(protocol: Protocol, head: &Parts) -> Self {
        let target = head.uri.path_and_query().map_or("/", |target| target.as_str());
        let [method, target] = [head.method.as_str(), target].map(|text| text.to_owned().into());
        Self { protocol, method, target, headers: Headers::new(&head.headers) }
    }

    pub fn to_request<B>(&self, body: B) -> io::Result<Request<B>> {
        let mut request = Request::new(body);
        *request.method_mut() = Method::from_bytes(&self.method).map_err(malformed)?;
        // What follows the host in `http://host?a` is no URI. One caller's odd target must not end
        // the connection for all, so it is left to find nothing at `/`.
        *request.uri_mut() = Uri::from_maybe_shared(self.target.clone()).unwrap_or_default();
        *request.headers_mut() = self.headers.parse()?;
        Ok(request)
    }
}

#[derive(Serialize, Deserialize)]
pub struct ResponseHead {
    pub status: u16,
    pub headers: Headers,
    pub trailers: Option<Headers>,
}

impl From<&crate::http::Response> for ResponseHead {
    fn from(it: &crate::http::Response) -> Self {
        Self { status: it.status.as_u16(), headers: Headers::of(it.fields()), trailers: None }
    }
}

/// Lines of `name:value`, as neither can hold a line's end.
#[derive(Clone, Serialize, Deserialize)]
pub struct Headers(Bytes);

impl Headers {
    pub fn new(headers: &HeaderMap) -> Self {
        Self::of(headers.iter().map(|(name, value)| (name.as_ref(), value.as_bytes())))
    }

    /// Leaves out those that are about one connection.
    fn of<'a>(fields: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Self {
        let mut lines = Vec::with_capacity(256);
        for (name, value) in fields {
            if !matches!(name, b"connection" | b"upgrade" | b"transfer-encoding" | b"expect") {
                [name, b":", value, b"\n"].iter().for_each(|part| lines.extend(*part));
            }
        }
        Self(Bytes::copy_from_slice(&lines))
    }

    pub fn add(&mut self, name: &str, value: usize) {
        self.0 = [&self.0, format!("{name}:{value}\n").as_bytes()].concat().into();
    }

    pub fn parse(&self) -> io::Result<HeaderMap> {
        let mut headers = HeaderMap::new();
        for line in self.0.split(|&byte| byte == b'\n').filter(|line| !line.is_empty()) {
            if headers.len() == MOST_HEADERS {
                return Err(malformed("a frame has too many headers"));
            }
            let mut parts = line.splitn(2, |&byte| byte == b':');
            let name = HeaderName::from_bytes(parts.next().unwrap_or_default());
            let value = HeaderValue::from_bytes(parts.next().unwrap_or_default());
            let added = headers.try_append(name.map_err(malformed)?, value.map_err(malformed)?);
            added.map_err(malformed)?;
        }
        Ok(headers)
    }
}

pub fn malformed(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

pub struct Reader<R> {
    socket: R,
    buffer: BytesMut,
    /// Of the current frame's body.
    unread: usize,
    /// The checksum of that body so far, and what it must come to.
    checksum: (Hasher, u32),
}

impl<R: AsyncRead + Unpin> Reader<R> {
    pub fn new(socket: R) -> Self {
        Self { socket, buffer: BytesMut::new(), unread: 0, checksum: Default::default() }
    }

    /// Ends once the next frame has begun. Whatever is left of the last one's body is skipped.
    pub async fn next_frame(&mut self) -> io::Result<()> {
        while self.chunk().await?.is_some() {}
        if self.buffer.is_empty() && self.buffer.try_reclaim(2 * CHUNK_BYTES) {
            // One long head must not cost its memory for as long as the connection lasts.
            self.buffer = BytesMut::new();
        }
        self.fill(1).await
    }

    /// The next frame's head.
    pub async fn head<H: DeserializeOwned>(&mut self) -> io::Result<H> {
        self.next_frame().await?;
        self.fill(PREFIX_BYTES).await?;
        let length = (&self.buffer[..]).get_u32_le() as usize;
        if length > MOST_HEAD_BYTES {
            return Err(malformed("a frame's head is too long"));
        }
        self.fill(PREFIX_BYTES + length).await?;
        let (prefix, head) = self.buffer[..PREFIX_BYTES + length].split_at(PREFIX_BYTES);
        let number = |place: usize| (&prefix[4 * place..]).get_u32_le();
        if number(3) != head_checksum(&prefix[..12], head) {
            return Err(damaged());
        }
        self.checksum = (Hasher::new(), number(2));
        let head = postcard::from_bytes(head).map_err(malformed)?;
        self.unread = number(1) as usize;
        self.buffer.advance(PREFIX_BYTES + length);
        Ok(head)
    }

    pub fn unread(&self) -> usize {
        self.unread
    }

    /// The next piece of the body. A small one is copied, or it would keep the whole buffer alive.
    /// The last piece of a damaged body is an error, so nobody ever has all of it.
    pub async fn chunk(&mut self) -> io::Result<Option<Bytes>> {
        if self.unread == 0 {
            return Ok(None);
        }
        self.fill(1).await?;
        let length = self.unread.min(self.buffer.len());
        self.unread -= length;
        let (hasher, right) = &mut self.checksum;
        hasher.update(&self.buffer[..length]);
        if self.unread == 0 && hasher.clone().finalize() != *right {
            return Err(damaged());
        }
        if length >= READ_BYTES {
            return Ok(Some(self.buffer.split_to(length).freeze()));
        }
        let chunk = Bytes::copy_from_slice(&self.buffer[..length]);
        self.buffer.advance(length);
        Ok(Some(chunk))
    }

    /// Between its pieces, `progress` is told how many bytes have come and how many are left.
    pub async fn body(&mut self, progress: impl Fn(usize, usize)) -> io::Result<Bytes> {
        let first = self.chunk().await?.unwrap_or_default();
        if self.unread == 0 {
            return Ok(first);
        }
        let mut whole = Vec::from(first);
        while self.unread > 0 {
            progress(whole.len(), self.unread);
            whole.extend_from_slice(&self.chunk().await?.unwrap_or_default());
        }
        Ok(whole.into())
    }

    async fn fill(&mut self, bytes: usize) -> io::Result<()> {
        while self.buffer.len() < bytes {
            self.buffer.reserve(self.unread.clamp(READ_BYTES / 4, CHUNK_BYTES));
            if self.socket.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }
}

/// Writes the frame of each message that has one, until there are no senders. Those that wait share a write.
pub async fn write_all<M, H: Serialize>(
    mut socket: impl AsyncWrite + Unpin,
    mut messages: UnboundedReceiver<M>,
    frame: impl Fn(M) -> Option<(H, Bytes)>,
) -> io::Result<()> {
    let mut out = Vec::new();
    while let Some(message) = messages.recv().await {
        let mut large = Bytes::new();
        if let Some((head, body)) = frame(message) {
            put_head(&mut out, &head, &body)?;
            if body.len() > CHUNK_BYTES { large = body } else { out.extend_from_slice(&body) }
        }
        if messages.is_empty() || out.len() + large.len() > CHUNK_BYTES {
            socket.write_all_buf(&mut Buf::chain(&out[..], large)).await?;
            socket.flush().await?;
            out.clear();
        }
    }
    Ok(())
}

fn put_head(out: &mut Vec<u8>, head: &impl Serialize, body: &[u8]) -> io::Result<()> {
    let start = out.len();
    out.resize(start + PREFIX_BYTES, 0);
    postcard::to_io(head, &mut *out).map_err(malformed)?;
    let (blank, head) = out[start..].split_at_mut(PREFIX_BYTES);
    blank.copy_from_slice(&prefix(head, body));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn read(frame: &[u8]) -> io::Result<(u64, Bytes)> {
        let mut reader = Reader::new(frame);
        Ok((reader.head().await?, reader.body(|_, _| {}).await?))
    }

    #[tokio::test]
    async fn no_flipped_bit_of_a_frame_goes_unseen() {
        for body in [vec![], vec![7; 3], vec![7; READ_BYTES / 2]] {
            let mut frame = Vec::new();
            put_head(&mut frame, &1234_u64, &body).unwrap();
            frame.extend(&body);
            assert_eq!(read(&frame).await.unwrap(), (1234, body.into()));
            for bit in 0..8 * frame.len() {
                frame[bit / 8] ^= 1 << (bit % 8);
                assert!(read(&frame).await.is_err(), "bit {bit}");
                frame[bit / 8] ^= 1 << (bit % 8);
            }
        }
    }
}
